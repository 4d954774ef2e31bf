//! Each movement is in one day, and in a feed from the time that was asked for, however near the edge it lies.

use crate::world::*;
use client::ReadToken;
use protocol::fixtures::address;
use protocol::{NetworkId, Time};
use ridgeline_archive::calendar::{self, Day};
use ridgeline_archive::{Archive, Cursor, Error, Layout};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

/// Of the days between these times: the kind, the debits and both balances.
fn totals(archive: &Archive, wallet: u64, edges: &[Time]) -> Result<Vec<String>, Error> {
    let days: Vec<_> = edges.windows(2).map(|it| Day { date: "day".into(), span: it[0]..it[1] }).collect();
    let mut totals = archive.totals(address(wallet), days, None, &ReadToken::default());
    while !totals.advance()? {}
    let columns = |line: &str| [1, 4, 7, 8].map(|it| line.split(',').nth(it).unwrap()).join(",");
    Ok(totals.into_text(Layout::Csv).lines().skip(1).map(columns).collect())
}

/// The archive goes by this machine's clock, so a scene counts only if it took less than five seconds.
fn within_moments<T>(scene: impl Fn(Time) -> T) -> T {
    loop {
        let began = calendar::now();
        let answer = scene(began);
        if calendar::now().since(began) < 5 * SECOND {
            return answer;
        }
    }
}

#[test]
fn a_new_day_has_no_fare_of_the_day_before_while_the_new_owner_lags() {
    let [lagging, caught_up] = within_moments(|now| {
        let (mut world, midnight) = (World::founded_at(now - 4 * SECOND), now - SECOND);
        let (mut books, rider) = (Books::new(&world), world.wallet_in(SHARDS[0]));
        world.deliver();
        books.catch_up(&world, SHARDS);
        world.pay(rider, WALLETS, 5, "");
        world.move_to(rider, SHARDS[1]);
        world.time = now;
        world.deliver();
        [SHARDS[0], SHARDS[1]].map(|shard| {
            books.catch_up(&world, [shard]);
            totals(&books.archive, rider, &[midnight, midnight + DAY])
        })
    });
    assert!(matches!(lagging, Err(Error::Behind { .. })), "{lagging:?}");
    assert_eq!(caught_up.unwrap(), ["so far,0,995,995"]);
}

#[test]
fn a_fare_by_a_clock_that_is_past_midnight_already_counts_in_one_day() {
    let [both, second] = within_moments(|now| {
        let (mut world, midnight) = (World::founded_at(now), now + 6 * SECOND);
        let mut books = Books::new(&world);
        world.time = midnight + SECOND;
        world.pay(0, WALLETS, 5, "");
        books.catch_up(&world, SHARDS);
        [0, 1].map(|first| totals(&books.archive, 0, &[midnight - DAY, midnight, midnight + DAY][first..]))
    });
    assert!(matches!(both, Err(Error::Behind { .. })), "the first day is over, and not closed yet: {both:?}");
    assert_eq!(second.unwrap(), ["so far,5,1000,995"]);
}

#[test]
fn the_last_day_of_a_network_that_has_stopped_is_given_on_request() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let edges = [0, 1, 2, 3].map(|days| world.time + DAY * days);
    world.pay(0, WALLETS, 5, "");
    world.pass(DAY);
    world.pay(0, WALLETS, 7, "");
    books.catch_up(&world, SHARDS);
    assert!(matches!(totals(&books.archive, 0, &edges), Err(Error::Behind { .. })));

    books.archive = books.archive.accepting_lag(true);
    assert_eq!(totals(&books.archive, 0, &edges).unwrap(), ["closing,5,1000,995", "so far,7,995,988"]);
    assert_eq!(books.money(0, SECOND_DAY).unwrap(), ["opening,,,995", "debit,7,,988", "so far,7,0,988"]);
}

#[test]
fn the_last_day_is_given_on_request_to_one_who_has_seen_blocks_that_are_lost() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    world.pay(0, WALLETS, 5, "");
    books.catch_up(&world, SHARDS);
    let token = token_of(&world.pay(0, WALLETS, 7, ""));
    assert!(books.archive.accepting_lag(true).statement(address(0), day(FIRST_DAY), &token).is_ok());
}

#[test]
fn a_feed_from_a_later_time_gives_nothing_that_is_written_meanwhile() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let (archive, from) = (books.archive.clone(), Cursor::before(world.time + DAY));
    std::thread::scope(|scope| {
        let writing = scope.spawn(|| {
            for _ in 0..200 {
                world.pay(0, WALLETS, 1, "");
                books.catch_up(&world, world.holder(0));
            }
        });
        while !writing.is_finished() {
            let page = archive.feed(address(0), from, 9).unwrap();
            assert_eq!((page.items.len(), page.next), (0, Some(from)));
        }
    });
}

#[test]
fn history_does_not_go_back_from_a_cursor_that_this_archive_has_not_reached() {
    let mut world = World::new();
    let mut lagging = Books::new(&world);
    let (mut fresh, none) = (Books::new(&world), ReadToken::default());
    world.pay(0, WALLETS, 1, "");
    lagging.catch_up(&world, SHARDS);
    [2, 3].into_iter().for_each(|amount| drop(world.pay(0, WALLETS, amount, "")));
    fresh.catch_up(&world, SHARDS);
    let next = fresh.archive.history(address(0), Cursor::END, 1, &none).unwrap().next.unwrap();
    assert!(matches!(lagging.archive.history(address(0), next, 9, &none), Err(Error::Behind { .. })));
    lagging.catch_up(&world, SHARDS);
    assert_eq!(lagging.archive.history(address(0), next, 9, &none).unwrap().items.len(), 2);
}

/// D8.
#[test]
fn a_feed_goes_on_from_a_cursor_of_the_network_before() {
    let mut world = World::founded(|genesis| {
        (genesis.time, genesis.continues) = (day(FIRST_DAY).start, vec![NetworkId([9; _])]);
    });
    let mut books = Books::new(&world);
    world.pay(0, WALLETS, 1, "");
    books.catch_up(&world, SHARDS);
    let old = format!("{}-1-5000-0", (world.genesis.time - DAY).0).parse().unwrap();
    assert_eq!(books.archive.feed(address(0), old, 9).unwrap().items.len(), 1);

    books.harm().movements(|it| {
        it.time.0 -= 3_600_000_000;
        true
    });
    let early = books.archive.feed(address(0), Cursor::START, 9).unwrap().next.unwrap();
    assert_eq!(books.archive.feed(address(0), early, 9).unwrap().items, [], "one that is dated early is given once");
}

#[test]
fn of_many_feeds_only_those_with_a_later_movement_have_news() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    for payee in [3, 299] {
        world.pay(0, payee, 1, "");
        world.deliver();
        books.catch_up(&world, SHARDS);
        books.roll().unwrap();
    }
    let mut feeds = Vec::from_iter((0..300).map(|wallet| (address(wallet), Cursor::START)));
    feeds[0].1 = books.archive.feed(address(0), Cursor::START, 9).unwrap().next.unwrap();
    let news = books.archive.have_news(&feeds).unwrap();
    assert_eq!(Vec::from_iter((0..300).filter(|&it| news[it])), [3, 299]);
}

#[test]
fn the_last_day_has_a_credit_whose_debit_the_archive_never_got() {
    let mut world = World::new();
    let (mut books, shop) = (Books::new(&world), world.wallet_in(SHARDS[1]));
    world.deliver();
    books.catch_up(&world, SHARDS);
    world.pay(world.wallet_in(SHARDS[0]), shop, 5, "");
    world.deliver();
    books.catch_up(&world, [SHARDS[1]]);
    books.archive = books.archive.accepting_lag(true);
    assert_eq!(books.money(shop, FIRST_DAY).unwrap(), ["opening,,,1000", "credit,,5,1005", "so far,0,5,1005"]);
}

#[test]
fn a_day_whose_credit_lacks_its_payer_is_not_closed() {
    let mut world = World::new();
    let (mut books, shop) = (Books::new(&world), world.wallet_in(SHARDS[1]));
    world.pay(world.wallet_in(SHARDS[0]), shop, 5, "bus/1");
    world.deliver();
    world.pass(2 * DAY);
    books.archive = books.archive.accepting_lag(true);
    for (shards, kind) in [(&SHARDS[1..], "so far"), (&SHARDS[..], "closing")] {
        books.catch_up(&world, shards.iter().copied());
        assert_eq!(books.money(shop, FIRST_DAY).unwrap()[2], format!("{kind},0,5,1005"));
        let totals = books.totals(shop, "00:00", Some(Default::default())).unwrap();
        assert!(totals.iter().any(|line| line.starts_with(&format!("{FIRST_DAY},{kind}"))), "{totals:?}");
    }
}

#[test]
fn a_recovered_networks_first_statement_opens_at_the_recovery() {
    let mut world = World::founded(|genesis| {
        (genesis.time, genesis.continues) = (day(FIRST_DAY).start + DAY / 2, vec![NetworkId([9; _])]);
    });
    let mut books = Books::new(&world);
    world.pay(0, WALLETS, 1, "");
    world.pass(2 * DAY);
    books.catch_up(&world, SHARDS);
    for (date, time) in [(FIRST_DAY, "12"), (SECOND_DAY, "00")] {
        let opening = books.statement(0, date).unwrap().remove(0);
        assert!(opening.starts_with(&format!("{date}T{time}:00:00.000000Z,opening")), "{opening}");
    }
}
