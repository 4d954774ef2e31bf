//! What the archive says after a stall, and under clocks that stay wrong.

use crate::world::*;
use client::ReadToken;
use protocol::fixtures::expected_failure;
use protocol::{Time, Transfer};
use ridgeline_archive::{Absence, Error, Indexer, calendar};
use std::time::Duration;

const MINUTE: Duration = Duration::from_secs(60);

/// Every clock is right. The network is started a day after its genesis was made, and has run for two hours.
fn a_fare_that_expired_ten_minutes_ago_is_denied(shards_in_use: usize) {
    let mut world = World::new();
    let mut books = Books::new(&world);
    world.time += DAY;
    world.live(MINUTE * 60);
    for payer in SHARDS.map(|shard| world.wallet_in(shard)).into_iter().take(shards_in_use) {
        world.pay(payer, WALLETS, 1, "");
    }
    world.live(MINUTE * 50);
    let unsent = world.transfer(world.wallet_in(SHARDS[0]), WALLETS, 5, "").transfer;
    world.live(MINUTE * 10);
    books.catch_up(&world, SHARDS);
    assert_eq!(books.archive.transfer(unsent.id(), Absence::Expired(unsent.expiry), &ReadToken::default()), Ok(None));
}

#[test]
fn a_shard_that_runs_no_transfer_does_not_hold_up_never_executed() {
    a_fare_that_expired_ten_minutes_ago_is_denied(2);
}

/// More outages than a shard keeps ranges of closed expiries, some of them too close together to get over.
#[test]
fn idle_shards_deny_promptly_half_an_hour_after_the_last_of_many_outages() {
    for seed in 0..3 {
        let (mut world, mut random) = (World::new(), fastrand::Rng::with_seed(seed));
        let mut books = Books::new(&world);
        for _ in 0..random.u32(1..40) {
            world.time += Duration::from_secs(1 << random.u32(4..18));
            world.live(Duration::from_secs(1 << random.u32(3..12)));
        }
        world.live(MINUTE * 30);
        let expiry = world.time;
        world.live(MINUTE + Duration::from_secs(15));
        books.catch_up(&world, SHARDS);
        let unsent = world.transfer(0, 1, 1, "").transfer.id();
        assert_eq!(books.archive.transfer(unsent, Absence::Expired(expiry), &ReadToken::default()), Ok(None), "{seed}");
    }
}

#[test]
fn control_never_executed_comes_once_every_shard_has_run_a_transfer() {
    a_fare_that_expired_ten_minutes_ago_is_denied(3);
}

/// At one in the morning, the shard's clocks are put back by two hours.
#[test]
fn a_closed_statement_never_changes_though_clocks_stay_behind() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let rider = world.wallet_in(SHARDS[0]);
    world.pay(rider, WALLETS, 1, "");
    world.pass(DAY + MINUTE * 45);
    books.catch_up(&world, SHARDS);
    let closed = books.money(rider, FIRST_DAY).unwrap();
    assert_eq!(closed, ["opening,,,1000", "debit,1,,999", "closing,1,0,999"]);

    world.time = world.time - MINUTE * 120;
    world.live(MINUTE * 20);
    world.pay(rider, WALLETS, 500, "");
    world.pass(MINUTE * 120);
    books.catch_up(&world, SHARDS);
    assert_eq!(books.money(rider, FIRST_DAY).unwrap(), closed);
}

/// The first day is closed. Then the clocks go back into it, and stay there until the steady clock has followed.
fn set_back_into_a_closed_day(world: &mut World, rider: u64) {
    world.pay(rider, WALLETS, 1, "");
    world.pass(DAY + MINUTE * 45);
    world.time = world.time - MINUTE * 120;
    world.live(MINUTE * 20);
}

/// Another archive, or this one after a crash, may be given the same blocks in one piece.
#[test]
fn a_closed_statement_is_the_same_in_an_archive_that_gets_all_the_blocks_at_once() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let rider = world.wallet_in(SHARDS[0]);
    set_back_into_a_closed_day(&mut world, rider);
    world.pay(rider, WALLETS, 500, "");
    world.pass(DAY + MINUTE * 120);
    books.catch_up(&world, SHARDS);
    assert_eq!(books.money(rider, FIRST_DAY).unwrap(), ["opening,,,1000", "debit,1,,999", "closing,1,0,999"]);
    assert_eq!(books.money(rider, SECOND_DAY).unwrap(), ["opening,,,999", "debit,500,,499", "closing,500,0,499"]);
}

/// The new owner has been down since the first day, so it has never passed it.
#[test]
fn a_closed_statement_never_changes_though_the_account_moves_while_clocks_stay_behind() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let rider = world.wallet_in(SHARDS[0]);
    let live_alone = |world: &mut World| {
        for _ in 0..80 {
            world.time += MINUTE / 4;
            world.block(SHARDS[0], []);
        }
    };
    world.pay(rider, WALLETS, 1, "");
    world.time += DAY + MINUTE * 30;
    live_alone(&mut world);
    books.catch_up(&world, SHARDS);
    let closed = books.money(rider, FIRST_DAY).unwrap();
    assert_eq!(closed.last().unwrap(), "closing,1,0,999");

    world.time = world.time - MINUTE * 120;
    live_alone(&mut world);
    world.move_to(rider, SHARDS[1]);
    world.pay(rider, WALLETS, 500, "");
    world.pass(MINUTE * 120);
    books.catch_up(&world, SHARDS);
    assert_eq!(books.money(rider, FIRST_DAY).unwrap(), closed);
}

#[test]
fn a_gap_under_clocks_that_stay_behind_lies_after_the_closed_day() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let rider = world.wallet_in(SHARDS[0]);
    set_back_into_a_closed_day(&mut world, rider);
    books.catch_up(&world, SHARDS);
    world.pay(rider, WALLETS, 500, "");
    books.skip(&world, SHARDS[0]).unwrap();
    world.pass(DAY + MINUTE * 120);
    books.catch_up(&world, SHARDS);
    assert!(matches!(books.money(rider, SECOND_DAY), Err(Error::Gap { .. })));
    assert_eq!(books.money(rider, FIRST_DAY).unwrap(), ["opening,,,1000", "debit,1,,999", "closing,1,0,999"]);
}

/// Days were closed while all clocks, the archive's too, showed a time that now lies so far ahead. Then the shard's stay
/// at the present until the steady clock has followed, and a rider pays. The archive has yet to write that.
fn after_a_common_setback_of(setback: Duration) -> (World, Books, u64) {
    let mut world = World::founded_at(calendar::now() - MINUTE * 60);
    let mut books = Books::new(&world);
    let (rider, present) = (world.wallet_in(SHARDS[0]), world.time);
    world.pay(rider, WALLETS, 1, "");
    world.pass(MINUTE * 60 + setback);
    books.catch_up(&world, SHARDS);
    // A test cannot set the machine's clock. This is what the archive writes when that bears the blocks out.
    for shard in SHARDS {
        books.harm().pass(shard, |steady_time| steady_time);
    }

    world.time = present + MINUTE * 30;
    world.live(MINUTE * 20);
    world.pay(rider, WALLETS, 500, "");
    let scribe = books.scribe(SHARDS[0]);
    while let Some(run) = world.run_for(scribe, 100) {
        take(scribe, run).unwrap();
    }
    (world, books, rider)
}

fn date_of_the_last_fare(books: &Books, rider: u64) -> Time {
    let fare = books.history(rider, &ReadToken::default()).unwrap().into_iter().rfind(|it| it.amount.0 == 500);
    fare.unwrap().time()
}

#[test]
fn closed_days_stay_closed_though_the_archives_clock_goes_back_by_hours_too() {
    let (world, mut books, rider) = after_a_common_setback_of(MINUTE * 60 * 23);
    books.catch_up(&world, SHARDS);
    assert!(date_of_the_last_fare(&books, rider) >= world.time + MINUTE * 60 * 23, "closed days are open again");
}

#[test]
fn closed_days_stay_closed_though_the_archives_clock_goes_back_by_days_too() {
    let (world, mut books, rider) = after_a_common_setback_of(2 * DAY);
    let is_refusal = |error| matches!(error, Some(Error::Unfit(why)) if why.contains("--reopen-days"));
    assert!(is_refusal(books.scribe(SHARDS[0]).write().err()), "closed days are open again");
    assert!(is_refusal(books.statement(rider, FIRST_DAY).err()));

    assert_eq!(Indexer::reopen_days(&books.database, None, calendar::now()), Ok(3));
    books.catch_up(&world, SHARDS);
    assert_eq!(date_of_the_last_fare(&books, rider), world.time);
}

/// The shards' clocks bear the closed days out. Only a reader whose own clock is wrong is refused.
#[test]
fn an_archive_whose_clock_alone_goes_back_by_days_goes_on_writing() {
    let mut world = World::founded_at(calendar::now());
    let (mut books, rider) = (Books::new(&world), world.wallet_in(SHARDS[0]));
    world.pass(2 * DAY);
    books.catch_up(&world, SHARDS);
    books.harm().pass(SHARDS[0], |steady_time| steady_time);
    world.pay(rider, WALLETS, 500, "");
    books.catch_up(&world, SHARDS);
    books.scribe(SHARDS[0]).checkpoint().unwrap();
    assert!(matches!(books.history(rider, &ReadToken::default()), Err(Error::Unfit(_))));

    // This stands for a reader whose clock is right.
    books.harm().pass(SHARDS[0], |_| Time(0));
    assert_eq!(date_of_the_last_fare(&books, rider), world.time);
}

/// Or else wrong clocks in one shard could stop the archive.
#[test]
fn blocks_that_are_days_ahead_of_the_archives_clock_do_not_stop_it() {
    let mut world = World::founded_at(calendar::now() - MINUTE * 60);
    let (mut books, rider) = (Books::new(&world), world.wallet_in(SHARDS[0]));
    world.pass(2 * DAY);
    for _ in 0..2 {
        world.live(MINUTE * 20);
        world.pay(rider, WALLETS, 1, "");
        books.catch_up(&world, SHARDS);
    }
    assert_eq!(Indexer::reopen_days(&books.database, None, calendar::now()), Ok(0));
}

/// The network starts late, and has run for five minutes when its clocks go back by two days.
#[test]
fn clocks_that_go_back_soon_after_a_late_start_put_no_movement_on_an_earlier_day() {
    expected_failure("clocks-x3", "it is dated", || {
        let mut world = World::new();
        let mut books = Books::new(&world);
        let payer = world.wallet_in(SHARDS[0]);
        world.time += 4 * DAY;
        world.deliver();
        for _ in 0..30 {
            world.time += Duration::from_secs(10);
            world.deliver();
        }
        world.at(world.time - 2 * DAY, |world| world.pay(payer, WALLETS, 5, ""));
        books.catch_up(&world, SHARDS);
        let dated = books.history(payer, &ReadToken::default()).unwrap()[0].time();
        assert!(dated >= world.time - DAY, "it is dated {:?} early", world.time.since(dated));
    });
}

/// Each `pass` is an outage of four days, and the quarter of an hour after it.
#[test]
fn transfers_that_expired_in_long_outages_are_denied_soon_after_but_for_one_that_ran_in_a_gap() {
    for are_ahead in [true, false] {
        let mut world = World::new();
        let mut books = Books::new(&world);
        let payer = world.wallet_in(SHARDS[0]);
        world.deliver();
        world.pass(4 * DAY);
        books.catch_up(&world, SHARDS);

        let wrong_time = if are_ahead { world.time + 2 * DAY } else { world.time - 2 * DAY };
        let lost = world.at(wrong_time, |world| world.pay(payer, payer, 5, "")).transfer.clone();
        world.deliver();
        books.skip(&world, SHARDS[0]).unwrap();
        let unsent = [world.time - 3 * DAY, world.time + DAY, world.time + 3 * DAY]
            .map(|time| world.at(time, |world| world.transfer(payer, payer, 5, "")).transfer);
        world.pass(4 * DAY);
        books.catch_up(&world, SHARDS);

        let look = |it: &Transfer| books.archive.transfer(it.id(), Absence::Expired(it.expiry), &ReadToken::default());
        assert!(matches!(look(&lost), Err(Error::Gap { .. })), "{:?}", look(&lost));
        expected_failure("clocks-x5", "StillOpen", || {
            assert_eq!(unsent.each_ref().map(look), [Ok(None), Ok(None), Ok(None)]);
        });
    }
}
