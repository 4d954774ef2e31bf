//! L6: block time that jumps and comes back leaves every answer true.

use crate::world::*;
use client::ReadToken;
use protocol::{Entry, ShardId, Time, Transfer, fixtures};
use ridgeline_archive::{Absence, Cursor, Error, Watch, calendar};
use std::io::{Read, Write};
use std::time::Duration;

const YEAR: Duration = Duration::from_secs(365 * 86_400);
const HOUR: Duration = Duration::from_secs(3600);

impl World {
    /// All clocks show `time` for that while, and then go on from where they were.
    pub fn at<T>(&mut self, time: Time, meanwhile: impl FnOnce(&mut Self) -> T) -> T {
        let true_time = std::mem::replace(&mut self.time, time);
        let result = meanwhile(self);
        self.time = true_time;
        result
    }
}

/// Later rules date nothing of a new owner before the old owner's time.
fn under_rules_8() -> World {
    let time = World::new().genesis.time;
    World::founded(|genesis| (genesis.version, genesis.time) = (protocol::Rules::V8.0, time))
}

#[test]
fn the_feed_and_statements_keep_the_order_in_which_a_balance_changed() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let [payer, shop, _] = SHARDS.map(|shard| world.wallet_in(shard));
    let (mut fed, mut cursor) = (Vec::new(), Cursor::START);
    let now = world.time;
    // Each fare is paid at the true time, and its credit lands under the clocks given.
    for (amount, landing) in [(1, now), (2, now + YEAR), (3, now), (4, now - YEAR), (5, now)] {
        world.pay(payer, shop, amount, "");
        // X5: after a jump, the shard takes credits only once governance has heard of it.
        world.at(landing, |world| world.block(SHARDS[1], []));
        world.block(ShardId::GOVERNANCE, world.slice(SHARDS[1], ShardId::GOVERNANCE));
        world.at(landing, |world| world.block(SHARDS[1], world.slice(ShardId::GOVERNANCE, SHARDS[1])));
        world.at(landing, |world| world.block(SHARDS[1], world.slice(SHARDS[0], SHARDS[1])));
        books.catch_up(&world, SHARDS);
        let page = books.archive.feed(fixtures::address(shop), cursor, 9).unwrap();
        fed.extend(page.items.iter().map(|movement| movement.amount.0));
        cursor = page.next.unwrap();
    }
    assert_eq!(fed, [1, 2, 3, 4, 5]);
    assert!(books.history(shop, &ReadToken::default()).unwrap().iter().map(|it| it.amount.0).eq(fed));

    world.pass(2 * DAY);
    books.catch_up(&world, SHARDS);
    let first_day = books.money(shop, FIRST_DAY).unwrap();
    assert_eq!((first_day.len(), &*first_day[0], &*first_day[6]), (7, "opening,,,1000", "closing,0,15,1015"));
    assert_eq!(books.money(shop, SECOND_DAY).unwrap(), ["opening,,,1015", "closing,0,0,1015"]);
}

#[test]
fn blocks_from_clocks_that_were_ahead_neither_end_a_day_nor_show_that_a_transfer_will_never_run() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let payer = world.wallet_in(ShardId(0));
    let late = world.transfer(payer, payer, 5, "");
    let look = |books: &Books, absence| books.archive.transfer(late.transfer.id(), absence, &ReadToken::default());
    world.deliver();
    world.at(world.time + YEAR, World::deliver);
    books.catch_up(&world, SHARDS);

    for absence in [Absence::Expired(late.transfer.expiry), Absence::AsOf(world.inquire())] {
        assert!(matches!(look(&books, absence), Err(Error::Behind { .. })));
    }
    assert!(matches!(books.statement(payer, FIRST_DAY), Err(Error::Behind { .. })));

    world.block(ShardId(0), [Entry::Transfer(late.clone())]);
    books.catch_up(&world, SHARDS);
    assert!(look(&books, Absence::Expired(late.transfer.expiry)).unwrap().is_some());
}

#[test]
fn a_transfer_that_ran_in_a_gap_under_wrong_clocks_is_not_said_to_have_never_run() {
    for are_ahead in [true, false] {
        let mut world = World::new();
        let mut books = Books::new(&world);
        let payer = world.wallet_in(SHARDS[0]);
        world.deliver();
        world.pass(4 * HOUR);
        books.catch_up(&world, SHARDS);

        let wrong_time = if are_ahead { world.time + 2 * HOUR } else { world.time - 2 * HOUR };
        let lost = world.at(wrong_time, |world| world.pay(payer, payer, 5, "")).transfer.clone();
        world.deliver();
        books.skip(&world, SHARDS[0]).unwrap();
        let unsent = [world.time - 3 * HOUR, world.time + HOUR, world.time + 3 * HOUR]
            .map(|time| world.at(time, |world| world.transfer(payer, payer, 5, "")).transfer);
        world.live(8 * HOUR);
        books.catch_up(&world, SHARDS);

        let look = |it: &Transfer| books.archive.transfer(it.id(), Absence::Expired(it.expiry), &ReadToken::default());
        assert!(matches!(look(&lost), Err(Error::Gap { .. })), "{:?}", look(&lost));
        assert_eq!(unsent.each_ref().map(look), [Ok(None), Ok(None), Ok(None)]);
    }
}

#[test]
fn a_transfer_that_expired_in_an_outage_is_denied_only_once_no_clock_can_revive_it() {
    for (lived, is_denied) in [(Duration::ZERO, false), (HOUR, true)] {
        let mut world = World::new();
        let mut books = Books::new(&world);
        let (payer, tapped) = (world.wallet_in(SHARDS[0]), world.time + HOUR / 2);
        let fare = world.at(tapped, |world| world.transfer(payer, payer, 5, ""));
        world.pass(HOUR);
        world.live(lived);
        books.catch_up(&world, SHARDS);

        let (id, absence) = (fare.transfer.id(), Absence::Expired(fare.transfer.expiry));
        let answer = books.archive.transfer(id, absence, &ReadToken::default());
        world.at(tapped, |world| world.block(SHARDS[0], [Entry::Transfer(fare.clone())]));
        assert_eq!(world.receipt(SHARDS[0], &fare.transfer).is_none(), is_denied);
        assert_eq!(answer, if is_denied { Ok(None) } else { Err(Error::StillOpen(SHARDS[0])) });
    }
}

#[test]
fn a_first_block_from_the_future_does_not_misdate_the_movements_after_it() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let payer = world.wallet_in(SHARDS[0]);
    world.at(world.time + YEAR, World::deliver);
    world.pay(payer, WALLETS, 5, "");
    books.catch_up(&world, SHARDS);
    assert_eq!(books.history(payer, &ReadToken::default()).unwrap()[0].time(), world.time);
}

#[test]
fn movements_keep_their_order_when_an_account_moves_to_a_shard_whose_clocks_are_behind() {
    let mut world = under_rules_8();
    let mut books = Books::new(&world);
    let rider = world.wallet_in(SHARDS[0]);
    world.deliver();
    world.at(world.time + Duration::from_secs(4), |world| world.pay(rider, rider, 1, ""));
    world.move_to(rider, SHARDS[1]);
    world.pay(rider, rider, 2, "");
    books.catch_up(&world, SHARDS);

    let history = books.history(rider, &ReadToken::default()).unwrap();
    assert!(history[0].time() > history[3].time());
    assert!(history.iter().map(|movement| movement.amount.0).eq([1, 1, 2, 2]));
}

#[test]
fn a_closed_day_gains_no_movement_from_a_new_owner_whose_clocks_are_a_little_behind() {
    let mut world = under_rules_8();
    let mut books = Books::new(&world);
    let (rider, midnight) = (world.wallet_in(SHARDS[0]), day(FIRST_DAY).end);
    world.pay(rider, WALLETS, 1, "");
    world.pass(DAY - Duration::from_secs(2400));
    while midnight.since(world.time) > Duration::from_secs(2) {
        world.time += Duration::from_secs(1);
        world.deliver();
    }
    world.at(midnight + Duration::from_secs(1), |world| world.block(SHARDS[0], []));
    books.catch_up(&world, SHARDS);
    let early = books.money(rider, FIRST_DAY);

    world.move_to(rider, SHARDS[1]);
    world.pay(rider, WALLETS, 2, "");
    world.pass(DAY);
    books.catch_up(&world, SHARDS);
    let late = books.money(rider, FIRST_DAY).unwrap();
    assert_eq!(late.last().unwrap(), "closing,3,0,997");
    assert!(matches!(early, Err(Error::Behind { .. })), "it closed the day as {early:?}");
}

/// These blocks show a late start, and then clocks that go back. Or they show clocks that were ahead from the start, and
/// are put right. No rule can tell which, so the probation decides.
#[test]
fn a_time_dates_later_movements_only_once_it_has_served_its_probation() {
    for (age_s, is_on_probation) in [(0, true), (300, true), (910, false)] {
        let mut world = World::new();
        let mut books = Books::new(&world);
        let payer = world.wallet_in(SHARDS[0]);
        world.time += 4 * DAY;
        world.deliver();
        world.live(Duration::from_secs(age_s));
        world.at(world.time - 2 * DAY, |world| world.pay(payer, WALLETS, 5, ""));
        books.catch_up(&world, SHARDS);
        let dated = books.history(payer, &ReadToken::default()).unwrap()[0].time();
        let expected = if is_on_probation { world.time - 2 * DAY } else { world.time };
        assert!(dated.distance(expected) < Duration::from_secs(1), "after {age_s} s");
    }
}

/// The archive's own clock bears the blocks out, as it does while it follows a live shard.
#[test]
fn a_day_is_closed_only_when_clocks_that_go_back_can_no_longer_add_to_it() {
    for (age_s, is_closed) in [(0, false), (300, false), (910, true)] {
        let age = Duration::from_secs(age_s);
        let mut world = World::founded_at(calendar::now() - 4 * DAY - age);
        let mut books = Books::new(&world);
        let (payer, midday) = (world.wallet_in(SHARDS[0]), world.time + 2 * DAY);
        let statement = |books: &Books| {
            let span = midday - DAY / 2..midday + DAY / 2;
            books.archive.statement(fixtures::address(payer), span, &ReadToken::default())?.next_piece()
        };
        world.pay(payer, WALLETS, 1, "");
        world.time += 4 * DAY;
        world.deliver();
        world.live(age);
        world.time = world.time.max(calendar::now());
        world.deliver();
        books.catch_up(&world, SHARDS);
        let before = statement(&books);
        assert_eq!(matches!(&before, Ok(Some(text)) if text.contains(",closing,")), is_closed, "{age_s} s: {before:?}");

        world.at(midday, |world| world.pay(payer, WALLETS, 5, ""));
        world.pass(Duration::ZERO);
        books.catch_up(&world, SHARDS);
        let after = statement(&books);
        assert_eq!(after == before, is_closed);
        assert_eq!(after.unwrap().unwrap().contains(",debit,5,"), !is_closed, "after {age_s} s");
    }
}

/// The new owner has been down since the first day, so its steady clock is still there.
#[test]
fn a_closed_day_gains_no_movement_from_a_new_owner_whose_clocks_are_back_in_that_day() {
    for is_handover_lost in [false, true] {
        let mut world = World::new();
        let mut books = Books::new(&world);
        let (rider, midday) = (world.wallet_in(SHARDS[0]), world.time + DAY / 2);
        world.pay(rider, WALLETS, 1, "");
        world.time += DAY + HOUR;
        for _ in 0..70 {
            world.time += Duration::from_secs(15);
            world.block(SHARDS[0], []);
        }
        books.catch_up(&world, SHARDS);
        let closed = books.money(rider, FIRST_DAY).unwrap();
        assert_eq!(closed.last().unwrap(), "closing,1,0,999");

        world.at(midday, |world| {
            world.move_to(rider, SHARDS[1]);
            world.pay(rider, WALLETS, 2, "");
        });
        if is_handover_lost {
            books.skip(&world, SHARDS[0]).unwrap();
        }
        world.pass(DAY);
        books.catch_up(&world, SHARDS);
        assert_eq!(books.money(rider, FIRST_DAY).unwrap(), closed);
        if !is_handover_lost {
            assert_eq!(books.money(rider, SECOND_DAY).unwrap(), ["opening,,,999", "debit,2,,997", "closing,2,0,997"]);
        }
    }
}

#[test]
fn an_old_owner_whose_steady_clock_is_in_the_future_keeps_no_movement_out_of_its_day() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let (rider, ahead) = (world.wallet_in(SHARDS[0]), calendar::now() + YEAR);
    for step in 0..70 {
        world.at(ahead + Duration::from_secs(15) * step, |world| world.block(SHARDS[0], []));
        world.time += Duration::from_secs(15);
    }
    world.move_to(rider, SHARDS[1]);
    world.pay(rider, WALLETS, 2, "");
    world.pass(DAY);
    books.catch_up(&world, SHARDS);
    assert_eq!(books.money(rider, FIRST_DAY).unwrap(), ["opening,,,1000", "debit,2,,998", "closing,2,0,998"]);
}

/// The first blocks come an hour after the genesis, which leaves the steady clocks far behind.
#[test]
fn the_gauge_of_lag_is_the_age_of_the_last_block_unless_that_is_dated_ahead() {
    let began = calendar::now();
    let made_at = began - HOUR / 2;
    for (dated, is_believed) in [(made_at, true), (began + YEAR, false)] {
        let mut world = World::founded_at(made_at - HOUR);
        let mut books = Books::new(&world);
        world.at(dated, |world| world.block(SHARDS[0], []));
        books.catch_up(&world, SHARDS);
        let steady_time = world.chain(SHARDS[0]).tip().steady_time();
        assert!(steady_time < made_at - HOUR / 2 || !is_believed);
        assert_eq!(books.archive.progress().unwrap()[0].time, steady_time, "answers go by the steady clock");

        let watch = Watch::new(world.genesis.clone(), &crate::salvage::settings(&books, None));
        let monitor = monitor::Monitor::start("127.0.0.1:0", watch).unwrap();
        let mut stream = std::net::TcpStream::connect(monitor.url().split('/').nth(2).unwrap()).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        let mut sheet = String::new();
        stream.read_to_string(&mut sheet).unwrap();
        let lag = sheet.lines().find_map(|it| it.strip_prefix("ridgeline_archive_lag_seconds{shard=\"0\"} "));
        let lag: f64 = lag.expect(&sheet).parse().unwrap();
        let since = if is_believed { world.chain(SHARDS[0]).tip().time() } else { steady_time };
        let [least, most] = [began, calendar::now()].map(|now| now.since(since).as_secs_f64());
        assert!((least..=most).contains(&lag), "{lag} s, and not {least} to {most}");
    }
}

#[test]
fn after_a_move_no_movement_is_dated_before_an_earlier_pages_as_of() {
    let mut world = World::new();
    let (mut books, rider) = (Books::new(&world), world.wallet_in(SHARDS[0]));
    world.deliver();
    world.at(world.time + Duration::from_secs(4), |world| drop(world.pay(rider, rider, 1, "")));
    books.catch_up(&world, SHARDS);
    let first = books.archive.feed(fixtures::address(rider), Cursor::START, 9).unwrap();
    assert!(first.freshness.as_of > world.time);

    world.move_to(rider, SHARDS[1]);
    world.pay(rider, rider, 2, "");
    books.catch_up(&world, SHARDS);
    let later = books.archive.feed(fixtures::address(rider), first.next.unwrap(), 9).unwrap().items;
    assert!(later.len() == 2 && later.iter().all(|it| it.time() >= first.freshness.as_of), "{later:?}");
}
