//! A trial balance ends where the ledger and the read token say, and has the credit of each payment before that.

use crate::statements::SKEW;
use crate::world::*;
use client::ReadToken;
use protocol::Time;
use protocol::fixtures::address;
use ridgeline_archive::{Error, calendar};

#[test]
fn the_day_so_far_has_a_payment_that_is_dated_ahead_of_the_readers_clock() {
    let mut world = World::founded_at(calendar::now());
    let (mut books, end) = (Books::new(&world), world.time + DAY);
    world.time = calendar::now() + SKEW;
    let top_up = world.pay(world.wallet_in(SHARDS[0]), WALLETS, 900, "");
    assert!(matches!(books.archive.present(&token_of(&top_up)), Err(Error::Behind { .. })));

    books.catch_up(&world, SHARDS);
    let present = books.archive.present(&token_of(&top_up)).unwrap();
    assert!(matches!(books.archive.cutoff(end, present), Err(Error::Behind { .. })));
    world.time = present;
    world.deliver();
    books.catch_up(&world, SHARDS);
    let cutoff = books.archive.cutoff(end, present).unwrap();
    assert!(cutoff.until > top_up.anchor.header().time && !cutoff.is_closed);
}

#[test]
fn only_figures_that_reach_the_days_end_are_closed() {
    let mut world = World::new();
    let (mut books, end) = (Books::new(&world), day(FIRST_DAY).end);
    world.pass(DAY * 2);
    books.catch_up(&world, SHARDS);
    for (present, until, is_closed) in [(Time(end.0 - 1), Time(end.0 - 1), false), (end + SKEW, end, true)] {
        let cutoff = books.archive.cutoff(end, present).unwrap();
        assert_eq!((cutoff.until, cutoff.is_closed), (until, is_closed));
    }
}

/// The credit goes from the first shard to the second, on to the third, and back to the first. All other streams are open.
#[test]
fn a_credit_that_chases_two_moves_is_awaited() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let [rider, reserve] = [SHARDS[0], SHARDS[1]].map(|it| world.wallet_in(it));
    world.deliver();
    world.pay(rider, reserve, 300, "");
    world.pass(DAY * 2);
    books.catch_up(&world, SHARDS);
    let cutoff = books.archive.cutoff(day(FIRST_DAY).end, calendar::now()).unwrap();
    assert!(cutoff.is_closed);

    for (from, to, next_owner) in [(0, 1, Some(2)), (1, 2, Some(0)), (2, 0, None)] {
        let is_open = |sender, receiver| (sender, receiver) != (SHARDS[from], SHARDS[to]);
        if let Some(owner) = next_owner.map(|it| SHARDS[it]) {
            assert!(world.order_move(reserve, owner));
            world.deliver_until(is_open, |directory| directory.shard_of(&address(reserve)) == owner);
        }
        (0..5).for_each(|_| world.deliver_only(is_open));
        books.catch_up(&world, SHARDS);
        assert_eq!(books.history(reserve, &ReadToken::default()), Ok(Vec::new()));
        assert!(matches!(books.history(reserve, &cutoff.token), Err(Error::Behind { .. })), "from {from} to {to}");
        world.block(SHARDS[to], world.slice(SHARDS[from], SHARDS[to]));
    }
    books.catch_up(&world, SHARDS);
    assert_eq!(books.history(reserve, &cutoff.token).unwrap()[0].amount.0, 300);
}
