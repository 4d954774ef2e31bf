//! `closing`, `whole_since` and "checked" are said only of what was counted, whatever the reader's clock and files.

use crate::world::*;
use client::ReadToken;
use protocol::fixtures::address;
use protocol::{Address, Time};
use ridgeline_archive::{Archive, Cursor, ProvenBalance, calendar};
use std::ops::Range;
use std::time::Duration;

/// How far one leader's clock is ahead. Voters allow five seconds.
pub const SKEW: Duration = Duration::from_secs(4);

/// The kind, debit, credit and balance of each line.
fn money(archive: &Archive, account: Address, span: Range<Time>, token: &ReadToken) -> Vec<String> {
    let text = archive.statement(account, span, token).unwrap().next_piece().unwrap().unwrap();
    text.lines().skip(1).map(|line| Vec::from_iter(line.split(',').skip(1).take(4)).join(",")).collect()
}

fn amounts_from(books: &Books, wallet: u64, time: Time) -> Vec<u64> {
    let page = books.archive.feed(address(wallet), Cursor::before(time), 9).unwrap();
    page.items.iter().map(|it| it.amount.0).collect()
}

#[test]
fn a_closed_day_of_an_account_that_has_never_moved_has_its_balance_and_never_changes() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    world.pass(DAY * 2);
    books.catch_up(&world, SHARDS);
    let read = |books: &Books| (books.money(0, FIRST_DAY).unwrap(), books.totals(0, "00:00", None).unwrap().remove(0));
    let closed = read(&books);
    assert_eq!(closed.0, ["opening,,,1000", "closing,0,0,1000"]);
    assert_eq!(closed.1, "2020-03-01,closing,,0,0,0,0,1000,1000");
    assert_eq!(books.money(WALLETS, FIRST_DAY).unwrap(), ["opening,,,0", "closing,0,0,0"]);

    world.pay(0, WALLETS, 250, "");
    books.catch_up(&world, SHARDS);
    assert_eq!(read(&books), closed);
}

#[test]
fn a_day_whose_balance_a_gap_hides_is_neither_closed_nor_checked() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let rider = world.wallet_in(SHARDS[0]);
    world.pay(rider, WALLETS, 250, "");
    books.skip(&world, SHARDS[0]).unwrap();
    world.pass(DAY * 3);
    books.catch_up(&world, SHARDS);
    assert_eq!(books.money(rider, SECOND_DAY).unwrap(), ["opening,,,", "so far,0,0,"]);
    let statement = books.archive.statement(address(rider), day(SECOND_DAY), &ReadToken::default()).unwrap();
    let proven = ProvenBalance { shard: SHARDS[0], height: Default::default(), balance: world.balance(rider) };
    assert!(statement.newest().is_some_and(|it| !it.is_start_checked(&proven)));
}

#[test]
fn a_reader_with_only_the_genesis_checks_an_account_that_opened_with_money() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    world.pay(0, WALLETS, 250, "");
    world.pass(DAY * 2);
    books.catch_up(&world, SHARDS);
    for wallet in 0..WALLETS {
        let (archive, account, none) = (&books.archive, address(wallet), ReadToken::default());
        let shard = world.holder(wallet).unwrap();
        let height = world.chain(shard).tip().id().height;
        let proven = ProvenBalance { shard, height, balance: world.balance(wallet) };
        let history = archive.history(account, Cursor::END, 9, &none).unwrap().newest;
        for newest in [history, archive.statement(account, day(FIRST_DAY), &none).unwrap().newest()] {
            assert!(newest.is_some_and(|it| it.agrees_with(&proven) && it.is_start_checked(&proven)), "{wallet}");
        }
    }
}

#[test]
fn a_feed_from_whole_since_lacks_nothing() {
    let mut world = World::new();
    let (mut whole, mut books) = (Books::new(&world), Books::new(&world));
    let rider = world.wallet_in(SHARDS[0]);
    world.pay(rider, WALLETS, 1, "");
    books.skip(&world, SHARDS[0]).unwrap();
    world.pay(rider, WALLETS, 2, "");
    [&mut whole, &mut books].into_iter().for_each(|it| it.catch_up(&world, SHARDS));
    let since = books.archive.feed(address(rider), Cursor::START, 9).unwrap().freshness.whole_since.unwrap();
    assert_eq!([&whole, &books].map(|it| amounts_from(it, rider, since)), [[2], [2]].map(Vec::from));
}

#[test]
fn a_feed_from_a_time_skips_nothing_after_a_move_to_a_shard_whose_clock_is_behind() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    // After a late start, the steady clocks lag.
    world.time += DAY / 24;
    let (rider, began) = (world.wallet_in(SHARDS[0]), world.time);
    world.deliver();
    world.at(began + SKEW, |world| world.pay(rider, WALLETS, 1, ""));
    world.at(began + SKEW + SKEW / 8, |world| world.block(SHARDS[0], []));
    // A reader whose clock bears this block out is told that nothing from before it is missing.
    let as_of = world.chain(SHARDS[0]).tip().time();

    world.move_to(rider, SHARDS[1]);
    world.pay(rider, WALLETS, 2, "");
    books.catch_up(&world, SHARDS);
    assert!(books.history(rider, &ReadToken::default()).unwrap()[1].time() < began + SKEW / 2);
    assert_eq!([began + SKEW / 2, as_of].map(|it| amounts_from(&books, rider, it)), [vec![1, 2], vec![2]]);
}

#[test]
fn a_day_that_the_ledger_has_begun_has_its_movements_though_the_readers_clock_is_behind() {
    let mut world = World::founded_at(calendar::now());
    let (mut books, rider) = (Books::new(&world), world.wallet_in(SHARDS[0]));
    world.pay(rider, WALLETS, 1, "");
    let midnight = calendar::now() + SKEW;
    world.time = midnight;
    let token = token_of(&world.pay(rider, WALLETS, 2, ""));
    world.deliver();
    books.catch_up(&world, SHARDS);
    let today = money(&books.archive, address(rider), midnight..midnight + DAY, &token);
    assert_eq!(today, ["opening,,,999", "debit,2,,997", "so far,2,0,997"]);
}

#[test]
fn a_closed_day_stays_closed_for_a_reader_whose_clock_is_still_in_it() {
    let mut world = World::founded_at(calendar::now());
    let (mut books, rider) = (Books::new(&world), world.wallet_in(SHARDS[0]));
    let midnight = world.time + DAY / 24;
    world.pay(rider, WALLETS, 1, "");
    world.live(DAY / 12);
    world.pay(rider, WALLETS, 2, "");
    books.catch_up(&world, SHARDS);
    // This is what an archive writes whose own clock bears the blocks out.
    books.harm().pass(SHARDS[0], |steady_time| steady_time);
    let read = |span| money(&books.archive, address(rider), span, &ReadToken::default());
    assert_eq!(read(midnight - DAY..midnight), ["opening,,,1000", "debit,1,,999", "closing,1,0,999"]);
    assert_eq!(read(midnight..midnight + DAY), ["opening,,,999", "debit,2,,997", "so far,2,0,997"]);
}
