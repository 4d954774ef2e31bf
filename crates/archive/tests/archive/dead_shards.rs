//! P39: a shard dies whose last block has credited another, and has not reached the archive. Feeds go on without it.

use crate::operations::{debit, operate};
use crate::world::*;
use client::ReadToken;
use protocol::fixtures::address;
use protocol::{AccountAction, Idempotency, IdempotencyKey, Outcome, Pay};
use ridgeline_archive::{Cursor, Error, EventCursor, calendar};

/// In the healthy shard, a rider pays each of two shops. The first then gets that credit. Returns the rider and the shops.
fn after_the_death(world: &mut World) -> (Books, [u64; 3]) {
    let mut books = Books::new(world);
    let rider = world.wallet_in(SHARDS[0]);
    let mut near = (WALLETS..).filter(|&it| world.directory().shard_of(&address(it)) == SHARDS[0]);
    let [credited, other] = [(); 2].map(|()| near.next().unwrap());
    world.deliver();
    books.catch_up(world, SHARDS);
    [credited, other].into_iter().for_each(|shop| _ = world.pay(rider, shop, 1, ""));
    world.pay(world.wallet_in(SHARDS[1]), credited, 2, "");
    world.block(SHARDS[0], world.slice(SHARDS[1], SHARDS[0]));
    books.catch_up(world, [SHARDS[0]]);
    (books, [rider, credited, other])
}

fn amounts(books: &Books, shop: u64, after: Cursor, token: &ReadToken) -> Result<(Vec<u64>, Cursor), Error> {
    let (page, _) = books.archive.feed_and_token(address(shop), after, 9, token)?;
    Ok((page.items.iter().map(|it| it.amount.0).collect(), page.next.unwrap()))
}

#[test]
fn the_feed_of_a_shop_that_it_has_not_paid_goes_on() {
    let (books, [.., shop]) = after_the_death(&mut World::new());
    let balance = books.archive.token_of_account(address(shop)).unwrap();
    assert_eq!(amounts(&books, shop, Cursor::START, &balance).unwrap().0, [1]);
}

#[test]
fn a_feed_gives_all_before_its_credit_on_a_page_that_says_it_is_behind() {
    let (books, [_, shop, _]) = after_the_death(&mut World::new());
    let balance = books.archive.token_of_account(address(shop)).unwrap();
    let (page, _) = books.archive.feed_and_token(address(shop), Cursor::START, 9, &balance).unwrap();
    assert!(page.items.len() == 1 && page.freshness.is_behind());
    assert!(matches!(amounts(&books, shop, page.next.unwrap(), &balance), Err(Error::Behind { .. })));
}

#[test]
fn no_page_that_lacks_what_its_token_has_seen_passes_for_current() {
    let (books, [_, shop, _]) = after_the_death(&mut World::founded_at(calendar::now()));
    let balance = books.archive.token_of_account(address(shop)).unwrap();
    let feed = books.archive.feed_and_token(address(shop), Cursor::START, 9, &balance).map(|it| it.0.freshness);
    let events = books.archive.events_and_token(&EventCursor::Start, 9, false, &balance).map(|it| it.0.freshness);
    for page in [feed, events] {
        assert!(page.map_or_else(|why| why.is_too_soon(), |it| it.is_behind()));
    }
}

#[test]
fn events_go_on_after_a_repeat_and_after_a_balance() {
    let mut world = World::new();
    let (mut books, [rider, shop, _]) = after_the_death(&mut world);
    for _ in 0..2 {
        let AccountAction::Debit(debit) = debit(None, false, &[(shop, 5, "")]) else { panic!("it is a debit") };
        let idempotency = Idempotency::new(IdempotencyKey::of_text("order"));
        operate(&mut world, rider, rider, Pay { idempotency, all: false, debit }.into());
    }
    books.catch_up(&world, [SHARDS[0]]);
    let after = |books: &Books, cursor, token| books.archive.events_and_token(cursor, 9, false, token);
    let none = ReadToken::default();
    let (first, own) = after(&books, &EventCursor::Start, &none).unwrap();
    assert!(matches!(first.items.last().unwrap().settlement.outcome, Outcome::Denied(why) if why.is_repeat()));
    assert!(after(&books, &first.next, &own).unwrap().0.items.is_empty());

    let balance = books.archive.token_of_account(address(shop)).unwrap();
    assert!(matches!(after(&books, &first.next, &balance), Err(Error::Behind { .. })));
    world.pay(rider, shop, 3, "");
    books.catch_up(&world, [SHARDS[0]]);
    let (page, _) = after(&books, &first.next, &balance).unwrap();
    assert!(page.items.len() == 1 && page.freshness.is_behind());
}

#[test]
fn a_feed_waits_for_the_payers_block_of_a_credit_whose_receipt_its_token_has_seen() {
    let mut world = World::new();
    let (mut books, shop) = (Books::new(&world), world.wallet_in(SHARDS[0]));
    world.deliver();
    books.catch_up(&world, SHARDS);
    let token = token_of(&world.pay(world.wallet_in(SHARDS[1]), shop, 2, ""));
    world.block(SHARDS[0], world.slice(SHARDS[1], SHARDS[0]));
    books.catch_up(&world, [SHARDS[0]]);
    assert!(matches!(amounts(&books, shop, Cursor::START, &token), Err(Error::Behind { .. })));
    books.catch_up(&world, SHARDS);
    assert_eq!(amounts(&books, shop, Cursor::START, &token).unwrap().0, [2]);
}
