//! G2: readers stop waiting for a retired shard only when all that it did with money is written, or is in a gap.

use crate::world::*;
use client::ReadToken;
use protocol::{Action, Committees, GRACE, Height, Invalid, Receipt, ShardId, Transfer, Verified, Zip215, fixtures};
use ridgeline_archive::{
    Absence, Archive, ArchivedTransfer, Cursor, Error, IfMissing, Indexer, Movement, Origin, calendar,
};

const RETIRING: ShardId = SHARDS[0];
const OTHERS: [ShardId; 2] = [SHARDS[1], SHARDS[2]];

fn drain(world: &mut World, open: impl Fn(ShardId, ShardId) -> bool) {
    world.deliver_only(&open);
    assert!(world.order(Action::Drain { shard: RETIRING }));
    world.deliver_until(open, |directory| directory.placement.count_of(RETIRING) == 0);
}

/// And a day passes, so that every transfer is past its grace.
fn retire(world: &mut World) {
    world.deliver();
    assert!(world.order(Action::Retire { shard: RETIRING }));
    world.deliver_until(|_, _| true, |directory| directory.is_retired(RETIRING));
    world.pass(DAY);
    world.deliver();
}

fn close(books: &Books, world: &World, if_missing: IfMissing) -> Result<bool, Error> {
    Indexer::retire(&books.database, world.directory(), RETIRING, if_missing, calendar::now())
}

fn look_up(books: &Books, receipt: &Verified<Receipt>) -> Result<Option<ArchivedTransfer>, Error> {
    books.archive.transfer(receipt.settlement.id, Absence::Expired(receipt.transfer.expiry), &ReadToken::default())
}

#[test]
fn a_shard_that_was_last_seen_drained_may_have_been_refilled_before_it_retired() {
    let mut world = World::new();
    let (mut books, rider) = (Books::new(&world), world.wallet_in(RETIRING));
    drain(&mut world, |_, _| true);
    books.catch_up(&world, SHARDS);
    assert!(world.order(Action::Refill { shard: RETIRING }));
    world.deliver_until(|_, _| true, |directory| directory.shard_of(&fixtures::address(rider)) == RETIRING);
    let paid = world.pay(rider, WALLETS, 250, "");
    assert_eq!(paid.settlement.position.shard, RETIRING);
    retire(&mut world);
    books.catch_up(&world, OTHERS);

    assert_eq!(close(&books, &world, IfMissing::Wait), Ok(false));
    assert!(matches!(look_up(&books, &paid), Err(Error::Behind { shard: RETIRING, .. })));
    assert_eq!(close(&books, &world, IfMissing::RecordGap), Ok(true));
    assert!(matches!(look_up(&books, &paid), Err(Error::Gap { shard: RETIRING, .. })));
    assert!(matches!(books.money(rider, FIRST_DAY), Err(Error::Gap { shard: RETIRING, .. })));
}

#[test]
fn a_transfer_that_ran_under_wrong_clocks_in_the_lost_blocks_of_a_retired_shard_is_not_said_to_have_never_run() {
    let mut world = World::new();
    let (mut books, rider) = (Books::new(&world), world.wallet_in(RETIRING));
    world.deliver();
    world.pass(10 * DAY);
    books.catch_up(&world, SHARDS);
    let paid = world.at(world.time - 5 * DAY, |world| world.pay(rider, WALLETS, 250, ""));
    drain(&mut world, |_, _| true);
    retire(&mut world);
    books.catch_up(&world, OTHERS);

    assert_eq!(close(&books, &world, IfMissing::RecordGap), Ok(true));
    assert!(matches!(look_up(&books, &paid), Err(Error::Gap { shard: RETIRING, .. })));
}

#[test]
fn a_drained_shard_is_not_complete_without_the_credits_that_it_forwarded_later() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let [shop, rider, _] = SHARDS.map(|shard| world.wallet_in(shard));
    let paid = world.pay(rider, shop, 5, "");
    drain(&mut world, |from, to| (from, to) != (SHARDS[1], RETIRING));
    books.catch_up(&world, SHARDS);
    retire(&mut world);
    books.catch_up(&world, OTHERS);

    assert_eq!(close(&books, &world, IfMissing::Wait), Ok(false));
    assert!(matches!(books.history(shop, &token_of(&paid)), Err(Error::Behind { shard: RETIRING, .. })));
    books.catch_up(&world, [RETIRING]);
    assert_eq!(close(&books, &world, IfMissing::Wait), Ok(true));
    let credit = books.history(shop, &token_of(&paid)).unwrap().remove(0);
    assert!(matches!(credit.origin, Origin::Known(archived) if archived.transfer == paid.transfer));
}

#[test]
fn a_shard_without_buckets_delays_no_denial_unless_it_has_been_sent_some() {
    for is_refilled in [false, true] {
        let mut world = World::new();
        let mut books = Books::new(&world);
        let never_sent = world.transfer(0, 1, 5, "").transfer;
        drain(&mut world, |_, _| true);
        books.catch_up(&world, [RETIRING]);
        if is_refilled {
            assert!(world.order(Action::Refill { shard: RETIRING }));
            world.deliver_until(|_, _| true, |directory| directory.placement.count_of(RETIRING) > 0);
        }
        world.live(2 * GRACE);
        books.catch_up(&world, OTHERS);

        match books.archive.transfer(never_sent.id(), Absence::Expired(never_sent.expiry), &ReadToken::default()) {
            Err(Error::Behind { shard: RETIRING, .. }) => assert!(is_refilled),
            answer => assert_eq!((answer, is_refilled), (Ok(None), false)),
        }
    }
}

#[test]
fn the_empty_blocks_of_a_drained_shard_are_not_needed() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let never_sent = world.transfer(0, 1, 5, "").transfer;
    drain(&mut world, |_, _| true);
    books.catch_up(&world, SHARDS);
    assert_eq!(close(&books, &world, IfMissing::RecordGap), Ok(false), "it has not retired yet");
    retire(&mut world);
    books.catch_up(&world, OTHERS);

    assert_eq!(close(&books, &world, IfMissing::Wait), Ok(true));
    let absence = Absence::Expired(never_sent.expiry);
    assert_eq!(books.archive.transfer(never_sent.id(), absence, &ReadToken::default()), Ok(None));
}

#[test]
fn a_history_that_the_retired_keys_signed_instead_of_the_true_one_is_not_taken_for_it() {
    let [mut world, mut forged] = [World::new(), World::new()];
    let mut books = Books::new(&world);
    let paid = world.pay(world.wallet_in(RETIRING), WALLETS, 250, "");
    retire(&mut world);
    while forged.chain(RETIRING).tip().id().height < world.chain(RETIRING).tip().id().height {
        forged.block(RETIRING, []);
    }
    books.catch_up(&forged, [RETIRING]);
    books.catch_up(&world, OTHERS);

    assert!(matches!(close(&books, &world, IfMissing::RecordGap), Err(Error::Damaged(_))));
    assert!(matches!(look_up(&books, &paid), Err(Error::Behind { shard: RETIRING, .. })));
}

/// Governance shows that the shard still served after all that is written.
fn confirm(books: &Books) {
    (0..2).for_each(|_| {
        Indexer::mark(&books.database, RETIRING, calendar::now() + DAY, (Height(u64::MAX), calendar::now())).unwrap()
    });
}

/// The archive has a true first day. The thief's branch lacks a fare of the third, and goes on for two days.
/// The archive takes it before it hears of the retirement.
fn assert_only_the_first_day_counts(
    books: impl FnOnce(&World) -> Books,
    is_longer: bool,
    judge: impl FnOnce(&Books, &World, &dyn Fn(&Books) -> [Option<Error>; 2]),
) {
    let mut world = World::new();
    let (mut books, rider) = (books(&world), world.wallet_in(RETIRING));
    world.pay(rider, rider, 1, "");
    world.pass(2 * DAY);
    books.catch_up(&world, SHARDS);
    confirm(&books);
    let (first_day, mut forged) = (books.money(rider, FIRST_DAY).unwrap(), world.clone());
    let paid = world.pay(rider, WALLETS, 250, "");
    forged.pass(2 * DAY);
    let height = |world: &World| world.chain(RETIRING).tip().id().height;
    while height(&world) < height(&forged) {
        world.block(RETIRING, []);
    }
    retire(&mut world);
    world.pass(DAY);
    while is_longer && height(&forged) < height(&world) {
        forged.block(RETIRING, []);
    }
    let misled_at = calendar::now();
    books.catch_up(&forged, [RETIRING]);
    // The first of these confirms the mark that was waiting. The next was set after governance's word.
    (0..3).for_each(|_| {
        Indexer::mark(&books.database, RETIRING, misled_at, (Height(u64::MAX), calendar::now())).unwrap()
    });
    books.catch_up(&world, OTHERS);

    judge(&books, &world, &|books| {
        assert_eq!(books.money(rider, FIRST_DAY).as_ref(), Ok(&first_day));
        [books.money(rider, "2020-03-03").err(), look_up(books, &paid).err()]
    });
}

fn are_behind(refusals: [Option<Error>; 2]) -> bool {
    refusals.iter().all(|it| matches!(it, Some(Error::Behind { shard: RETIRING, .. })))
}

fn are_gaps(refusals: [Option<Error>; 2]) -> bool {
    refusals.iter().all(|it| matches!(it, Some(Error::Gap { shard: RETIRING, .. })))
}

#[test]
fn false_blocks_that_stop_short_of_the_notice_deny_no_fare_and_close_no_day() {
    let judge = |books: &Books, world: &World, ask: &dyn Fn(&Books) -> [Option<Error>; 2]| {
        assert_eq!(close(books, world, IfMissing::Wait), Ok(false));
        assert!(are_behind(ask(books)), "{:?}", ask(books));
        assert_eq!(close(books, world, IfMissing::RecordGap), Ok(true));
        assert!(are_gaps(ask(books)), "{:?}", ask(books));
    };
    assert_only_the_first_day_counts(Books::new, false, judge);
}

#[test]
fn false_blocks_that_contradict_the_notice_deny_no_fare_and_close_no_day() {
    assert_only_the_first_day_counts(Books::new, true, |books, world, ask| {
        assert!(matches!(close(books, world, IfMissing::RecordGap), Err(Error::Damaged(_))));
        assert!(are_behind(ask(books)), "{:?}", ask(books));
    });
}

/// The thief's state is dated before the fare, so the gap that leads to it would not seem to hold that.
#[test]
fn a_false_state_above_the_notice_denies_no_fare() {
    let [mut world, mut forged] = [World::new(), World::new()];
    let mut books = Books::new(&world);
    world.pass(DAY);
    let paid = world.pay(world.wallet_in(RETIRING), WALLETS, 250, "");
    retire(&mut world);
    let length = 2 * world.chain(RETIRING).history().len();
    while forged.chain(RETIRING).history().len() < length.next_power_of_two() {
        forged.block(RETIRING, []);
    }
    books.skip(&forged, RETIRING).unwrap();
    books.catch_up(&world, OTHERS);

    assert_eq!(close(&books, &world, IfMissing::Wait), Ok(true));
    assert!(matches!(look_up(&books, &paid), Err(Error::Gap { shard: RETIRING, .. })));
}

/// The true shard has a fare on the first day, and then retires. The thief's branch is shorter, lacks the fare, and closes
/// that day. The archive has taken it, and has then heard of the retirement. `meanwhile` is for the true shard to go on.
fn mislead(
    books: impl FnOnce(&World) -> Books,
    meanwhile: impl FnOnce(&mut World, &mut World),
) -> (World, Books, Verified<Receipt>) {
    let mut world = World::new();
    let (mut books, mut forged) = (books(&world), world.clone());
    let paid = world.pay(world.wallet_in(RETIRING), WALLETS, 250, "");
    [&mut world, &mut forged].into_iter().for_each(|it| it.pass(2 * DAY));
    meanwhile(&mut world, &mut forged);
    retire(&mut world);
    books.catch_up(&forged, [RETIRING]);
    books.catch_up(&world, OTHERS);
    assert_eq!(close(&books, &world, IfMissing::Wait), Ok(false));
    (world, books, paid)
}

/// The false blocks are then too few to make up a subtree that the root needs.
fn outgrow(world: &mut World, forged: &World) {
    while world.chain(RETIRING).history().len() < (forged.chain(RETIRING).history().len() + 1).next_power_of_two() {
        world.block(RETIRING, []);
    }
}

/// The archive goes on from a true base, and is asked, or dies, before it has ended the shard.
#[test]
fn a_gap_takes_in_the_blocks_in_doubt_as_soon_as_it_is_recorded() {
    let rider = World::new().wallet_in(RETIRING);
    let mut base = None;
    let (world, mut books, _) = mislead(Books::new, |world, forged| {
        outgrow(world, forged);
        base = Some(world.clone());
    });
    books.skip(&base.unwrap(), RETIRING).unwrap();
    books.catch_up(&world, [RETIRING]);

    let statement = books.money(rider, FIRST_DAY);
    assert!(matches!(statement, Err(Error::Gap { shard: RETIRING, .. })), "{statement:?}");
    assert_eq!(close(&books, &world, IfMissing::Wait), Ok(true));
    assert_eq!(books.money(rider, FIRST_DAY), statement);
}

/// The thief's blocks obey governance's true order to drain, so they hand the rider on to a shard that is not in doubt.
#[test]
fn a_handover_that_is_in_doubt_closes_no_day() {
    let rider = World::new().wallet_in(RETIRING);
    let (_, books, _) = mislead(Books::new, |world, forged| {
        drain(forged, |_, _| true);
        outgrow(world, forged);
    });

    let statement = books.money(rider, FIRST_DAY);
    assert!(matches!(statement, Err(Error::Behind { shard: RETIRING, .. })), "{statement:?}");
    let feed = books.archive.feed(fixtures::address(rider), Cursor::START, 9).unwrap();
    assert!(feed.freshness.as_of <= day(FIRST_DAY).start, "it lacks the fare: {feed:?}");
}

/// It has no checkpoint of the false blocks, so after the crash it executes the true ones. They lead to the notice's root.
#[test]
fn true_blocks_that_are_taken_after_a_crash_do_not_vouch_for_false_ones_below_them() {
    let (world, mut books, paid) = mislead(Books::new, |world, forged| outgrow(world, forged));
    books.crash(&world, RETIRING);
    let scribe = books.scribe(RETIRING);
    while let Some(run) = world.run_for(scribe, 9) {
        take(scribe, run).unwrap();
    }
    let written = scribe.write();
    let ended = close(&books, &world, IfMissing::Wait);

    let answer = look_up(&books, &paid);
    assert!(matches!(answer, Err(Error::Behind { shard: RETIRING, .. })), "{answer:?}");
    assert!(matches!((&written, &ended), (Err(Error::Damaged(_)), Ok(false))), "{written:?}, {ended:?}");
}

/// The archive goes on from a later state before it hears of the retirement, so it is in no doubt yet.
#[test]
fn a_gap_from_before_the_doubt_takes_in_the_blocks_in_doubt() {
    let mut world = World::new();
    let (mut books, mut forged, rider) = (Books::new(&world), world.clone(), world.wallet_in(RETIRING));
    world.pay(rider, WALLETS, 250, "");
    [&mut world, &mut forged].into_iter().for_each(|it| it.pass(2 * DAY));
    world.move_to(rider, SHARDS[1]);
    outgrow(&mut world, &forged);
    books.catch_up(&forged, [RETIRING]);
    books.skip(&world, RETIRING).unwrap();
    retire(&mut world);
    books.catch_up(&world, OTHERS);

    assert_eq!(close(&books, &world, IfMissing::Wait), Ok(false));
    let statement = books.money(rider, FIRST_DAY);
    assert!(matches!(statement, Err(Error::Gap { shard: RETIRING, .. })), "{statement:?}");
}

/// The thief's state is at an odd height, so no peak of its history is its own block. A second archive has the true blocks.
#[test]
fn true_blocks_do_not_vouch_for_a_false_state_at_the_end_of_a_gap() {
    let mut world = World::new();
    let (mut books, mut forged) = (Books::new(&world), world.clone());
    forged.block(RETIRING, []);
    world.pay(world.wallet_in(RETIRING), WALLETS, 250, "");
    world.block(RETIRING, []);
    books.skip(&forged, RETIRING).unwrap();

    let mut second = Indexer::new(books.database.clone(), world.opening(RETIRING));
    take(&mut second, world.run_after(RETIRING, Height(0), 9).unwrap()).unwrap();
    assert!(matches!(second.write(), Err(Error::Damaged(_))));
}

/// Nobody lies. Two archives share a database. Each lags, crashes and goes on from later states at random.
#[test]
fn an_honest_retirement_ends_whatever_befalls_the_archives() {
    for seed in 0..6 {
        let (mut rng, mut world) = (fastrand::Rng::with_seed(seed), World::new());
        let (mut books, mut paid, loses_blocks) = (Books::new(&world), Vec::new(), seed % 2 == 1);
        let mut standby = Indexer::new(books.database.clone(), world.opening(RETIRING));
        let mut stumble = |books: &mut Books, world: &World, rng: &mut fastrand::Rng| {
            match rng.u8(..12) {
                0 => books.crash(world, RETIRING),
                1 => books.scribe(RETIRING).checkpoint().unwrap(),
                2 => std::mem::swap(books.scribe(RETIRING), &mut standby),
                3 if !world.directory().is_retired(RETIRING) => confirm(books),
                4 if loses_blocks && !world.directory().is_retired(RETIRING) => {
                    let skipped = books.skip(world, RETIRING);
                    assert!(matches!(skipped, Ok(()) | Err(Error::Behind { .. })), "seed {seed}: {skipped:?}");
                }
                _ => {
                    let scribe = books.scribe(RETIRING);
                    world.run_for(scribe, rng.usize(1..3)).into_iter().for_each(|run| take(scribe, run).unwrap());
                    scribe.write().unwrap();
                }
            }
            close(books, world, IfMissing::Wait).unwrap()
        };
        world.deliver();
        assert!(world.order(Action::Retire { shard: RETIRING }));
        while !world.directory().is_retired(RETIRING) {
            for _ in 0..3 {
                let (payer, payee) = (rng.u64(..WALLETS), rng.u64(..WALLETS));
                paid.extend(world.holder(payer).map(|_| world.pay(payer, payee, 1, "")));
            }
            stumble(&mut books, &world, &mut rng);
            world.deliver();
        }
        world.pass(2 * DAY);
        books.catch_up(&world, OTHERS);
        assert!((0..2000).any(|_| stumble(&mut books, &world, &mut rng)), "seed {seed}: it never ends the shard");

        let is_fine = |error: Option<Error>| error.is_none_or(|it| loses_blocks && matches!(it, Error::Gap { .. }));
        for receipt in &paid {
            let answer = look_up(&books, receipt);
            assert!(answer != Ok(None) && is_fine(answer.clone().err()), "seed {seed}: {answer:?}");
        }
        for wallet in 0..WALLETS {
            let statement = books.money(wallet, FIRST_DAY);
            assert!(is_fine(statement.clone().err()), "seed {seed}: {statement:?}");
            let history = books.history(wallet, &ReadToken::default()).unwrap();
            let feed = books.archive.feed(fixtures::address(wallet), Cursor::START, 999).unwrap();
            assert_eq!(feed.items, history, "seed {seed}");
            assert!(loses_blocks || history.iter().all(|it| it.transfer().is_some()), "seed {seed}");
        }
    }
}

/// All that the archive shows of these wallets and of a transfer, as text.
fn all_that_is_shown(books: &Books, wallets: [u64; 2], receipt: &Verified<Receipt>) -> [(&'static str, String); 5] {
    let (Transfer { payee, reference, .. }, none) = (&receipt.transfer, ReadToken::default());
    let feeds = wallets.map(|it| books.archive.feed(fixtures::address(it), Cursor::START, 9).unwrap());
    [
        ("look-up", format!("{:?}", look_up(books, receipt))),
        (
            "by reference",
            format!("{:?}", books.archive.by_reference(*payee, reference, Cursor::END, 9, &none).unwrap()),
        ),
        ("history", format!("{:?}", wallets.map(|it| books.history(it, &none).unwrap()))),
        ("feed", format!("{feeds:?}")),
        ("statement", format!("{:?}", wallets.map(|it| books.statement(it, FIRST_DAY)))),
    ]
}

fn assert_not_shown(books: &Books, wallets: [u64; 2], receipt: &Verified<Receipt>) {
    let shown = all_that_is_shown(books, wallets, receipt).into_iter();
    let wrong = Vec::from_iter(shown.filter(|(_, text)| text.contains("forged")).map(|(place, _)| place));
    assert!(wrong.is_empty(), "a false transfer is shown in {wrong:?}");
}

/// A false transfer has the same place in the stream to the shop's shard as a true one, and perhaps its amount.
#[test]
fn the_false_transfers_of_a_retired_shard_are_not_shown() {
    for (has_true_base, amounts) in [(false, [5, 7]), (true, [5, 7]), (false, [98, 99]), (true, [98, 99])] {
        let mut world = World::new();
        let (mut books, [rider, shop, _]) = (Books::new(&world), SHARDS.map(|shard| world.wallet_in(shard)));
        let early = world.pay(rider, shop, 1, "early");
        books.catch_up(&world, SHARDS);
        confirm(&books);
        let mut forged = world.clone();
        let [lie, _] = amounts.map(|amount| forged.pay(rider, shop, amount, "forged"));
        world.pay(rider, shop, 5, "lost");
        outgrow(&mut world, &forged);
        let base = world.clone();
        let late = world.pay(rider, shop, 7, "late");
        world.deliver();
        world.pass(2 * DAY);
        retire(&mut world);
        books.catch_up(&forged, [RETIRING]);
        books.catch_up(&world, OTHERS);
        if amounts == [5, 7] {
            let shown = all_that_is_shown(&books, [rider, shop], &lie);
            assert!(shown.iter().all(|(_, text)| text.contains("forged")), "it has not heard yet: {shown:?}");
        } else {
            assert!(matches!(books.history(shop, &ReadToken::default()), Err(Error::Damaged(_))));
        }

        assert_eq!(close(&books, &world, IfMissing::Wait), Ok(false));
        assert_not_shown(&books, [rider, shop], &lie);
        if has_true_base {
            books.skip(&base, RETIRING).unwrap();
            books.catch_up(&world, [RETIRING]);
        }
        assert_eq!(close(&books, &world, IfMissing::RecordGap), Ok(true));
        assert_not_shown(&books, [rider, shop], &lie);

        let credits = books.history(shop, &ReadToken::default()).unwrap();
        let origins = Vec::from_iter(credits.iter().map(|it| it.transfer().map(|it| &it.transfer)));
        assert_eq!(origins, [Some(&early.transfer), None, has_true_base.then_some(&late.transfer)]);
        assert_eq!(books.archive.feed(fixtures::address(shop), Cursor::START, 9).unwrap().items, credits);
        assert!(books.money(shop, FIRST_DAY).is_ok());
    }
}

/// The thief's blocks send a true credit on, at the place in the stream where the true blocks have a fare.
#[test]
fn a_false_forward_names_no_payer() {
    let mut world = World::new();
    let (mut books, rider) = (Books::new(&world), world.wallet_in(RETIRING));
    let (shop, payer) = (world.wallet_in(SHARDS[1]), world.wallet_in(SHARDS[2]));
    world.deliver();
    let mut forged = world.clone();
    let other = world.pay(payer, rider, 3, "other");
    forged.pay(payer, rider, 3, "other");
    let is_open = |from, to| (from, to) != (SHARDS[2], RETIRING);
    assert!(forged.order_move(rider, SHARDS[1]));
    forged.deliver_until(is_open, |directory| directory.shard_of(&fixtures::address(rider)) == SHARDS[1]);
    forged.deliver();
    (0..9).for_each(|_| drop(world.pay(rider, shop, 5, "")));
    outgrow(&mut world, &forged);
    retire(&mut world);
    books.catch_up(&forged, [RETIRING]);
    books.catch_up(&world, OTHERS);
    let names_other = |books: &Books| {
        let credits = books.history(shop, &ReadToken::default());
        credits.map(|it| it.iter().filter_map(Movement::transfer).any(|it| it.transfer == other.transfer))
    };

    assert!(matches!(names_other(&books), Err(Error::Damaged(_))), "it has not heard yet, and meets the false row");
    assert_eq!(close(&books, &world, IfMissing::RecordGap), Ok(true));
    assert_eq!(names_other(&books), Ok(false));
}

/// The archive has all the true blocks, and then goes on from a thief's state, in which the shard still has money.
#[test]
fn false_transfers_above_the_notice_are_not_shown() {
    let [mut world, mut forged] = [World::new(), World::new()];
    let (mut books, [rider, shop, _]) = (Books::new(&world), SHARDS.map(|shard| world.wallet_in(shard)));
    retire(&mut world);
    books.catch_up(&world, SHARDS);
    outgrow(&mut forged, &world);
    books.skip(&forged, RETIRING).unwrap();
    let lie = forged.pay(rider, shop, 99, "forged");
    books.catch_up(&forged, [RETIRING]);

    assert_eq!(close(&books, &world, IfMissing::Wait), Ok(true));
    assert_not_shown(&books, [rider, shop], &lie);
}

/// The false handover would lead the feed on to the new owner's movements, and its reader would never see the fare.
#[test]
fn a_feed_does_not_pass_blocks_that_are_in_doubt() {
    let rider = World::new().wallet_in(RETIRING);
    let (mut world, mut books, _) = mislead(Books::new, |world, forged| {
        drain(forged, |_, _| true);
        outgrow(world, forged);
    });
    world.pay(rider, WALLETS, 1, "");
    books.catch_up(&world, OTHERS);
    assert_eq!(books.archive.feed(fixtures::address(rider), Cursor::START, 9).unwrap().items, []);
}

/// The thief's blocks have sent more, and handed more over, than the true base. The true blocks need those rows' keys.
#[test]
fn false_rows_do_not_keep_out_the_true_ones_after_a_gap() {
    [true, false].into_iter().for_each(assert_true_rows_follow_the_gap);
}

fn assert_true_rows_follow_the_gap(has_heard: bool) {
    let mut world = World::new();
    let (mut books, [rider, shop, _]) = (Books::new(&world), SHARDS.map(|shard| world.wallet_in(shard)));
    let mut forged = world.clone();
    forged.pay(rider, shop, 99, "forged");
    drain(&mut forged, |_, _| true);
    outgrow(&mut world, &forged);
    let base = world.clone();
    let paid = world.pay(rider, shop, 5, "");
    retire(&mut world);
    books.catch_up(&forged, [RETIRING]);
    if has_heard {
        assert_eq!(close(&books, &world, IfMissing::Wait), Ok(false));
    }

    books.skip(&base, RETIRING).unwrap();
    // A new connection checks that no table has lost all its rows by accident.
    assert!(Archive::new(books.location.clone(), world.genesis.clone()).progress().is_ok());
    books.catch_up(&world, SHARDS);
    assert_eq!(close(&books, &world, IfMissing::Wait), Ok(true));
    let credit = books.history(shop, &ReadToken::default()).unwrap().remove(0);
    assert_eq!(credit.transfer().map(|it| &it.transfer), Some(&paid.transfer));
}

/// Nobody lies. A second archive on the database has not heard that the shard is ended, and goes on from a later state.
#[test]
fn a_gap_that_comes_after_the_end_denies_no_fare() {
    let mut world = World::new();
    let (mut books, rider) = (Books::new(&world), world.wallet_in(RETIRING));
    let paid = world.pay(rider, WALLETS, 250, "");
    world.pass(2 * DAY);
    retire(&mut world);
    books.catch_up(&world, SHARDS);
    assert_eq!(close(&books, &world, IfMissing::Wait), Ok(true));
    let ask = |books: &Books| (look_up(books, &paid).map(|it| it.is_some()), books.money(rider, FIRST_DAY));
    let before = ask(&books);
    assert!(matches!(before, (Ok(true), Ok(_))), "{before:?}");

    world.block(RETIRING, []);
    books.skip(&world, RETIRING).unwrap();
    assert_eq!(ask(&books), before);
}

/// A second archive on the database has not heard of the retirement, so it believes the thief.
#[test]
fn no_block_is_written_after_the_end() {
    let mut world = World::new();
    let (mut books, [rider, shop, _]) = (Books::new(&world), SHARDS.map(|shard| world.wallet_in(shard)));
    let mut forged = world.clone();
    let lie = forged.pay(rider, shop, 99, "forged");
    world.pay(rider, shop, 5, "lost");
    retire(&mut world);
    books.catch_up(&world, OTHERS);
    assert_eq!(close(&books, &world, IfMissing::RecordGap), Ok(true));

    books.catch_up(&forged, [RETIRING]);
    assert_not_shown(&books, [rider, shop], &lie);
    assert_eq!(books.scribe(RETIRING).checkpoint(), Err(Error::Rewound(RETIRING)), "it must not sign for them");
}

/// The thief's blocks send a credit on, at a place in the stream that the true blocks never reach.
#[test]
fn a_false_forward_is_not_awaited_for_ever() {
    assert_false_forward_is_not_awaited(|_| ());
}

/// A thief's state can list any shards. These are the rows that its blocks would then give.
#[test]
fn nor_is_one_to_a_shard_that_does_not_exist() {
    assert_false_forward_is_not_awaited(|harm| harm.forward_to(ShardId(9)));
}

#[test]
fn nor_is_a_handover_to_such_a_shard() {
    assert_false_forward_is_not_awaited(|harm| {
        harm.forward_to(ShardId(9));
        harm.hand_over_to(ShardId(9));
    });
}

/// The thief's blocks give the rider to one shard, and the true ones to the other. The archive is behind with that one.
#[test]
fn a_false_handover_closes_no_day_after_the_end() {
    assert_true_owner_is_awaited(|books, forged| books.catch_up(forged, [RETIRING]));
}

#[test]
fn nor_does_the_owner_that_a_false_state_names() {
    assert_true_owner_is_awaited(|books, forged| books.skip(forged, RETIRING).unwrap());
}

fn assert_true_owner_is_awaited(mislead: impl FnOnce(&mut Books, &World)) {
    let mut world = World::new();
    let (mut books, rider) = (Books::new(&world), world.wallet_in(RETIRING));
    let mut forged = world.clone();
    forged.move_to(rider, SHARDS[1]);
    world.move_to(rider, SHARDS[2]);
    outgrow(&mut world, &forged);
    mislead(&mut books, &forged);
    books.skip(&world, RETIRING).unwrap();
    retire(&mut world);
    books.catch_up(&world, SHARDS);
    assert_eq!(close(&books, &world, IfMissing::Wait), Ok(true));

    world.pay(rider, WALLETS, 250, "");
    world.pass(2 * DAY);
    books.catch_up(&world, [SHARDS[1]]);
    let statement = books.money(rider, SECOND_DAY);
    assert!(matches!(statement, Err(Error::Behind { shard, .. }) if shard == SHARDS[2]), "{statement:?}");
    books.catch_up(&world, OTHERS);
    assert_eq!(books.money(rider, SECOND_DAY).map(|lines| lines.len()), Ok(3));
}

fn assert_false_forward_is_not_awaited(amend: fn(Harm)) {
    let mut world = World::new();
    let (mut books, rider, payer) = (Books::new(&world), world.wallet_in(RETIRING), world.wallet_in(SHARDS[2]));
    world.deliver();
    let mut forged = world.clone();
    let paid = world.pay(payer, rider, 3, "");
    (0..99).for_each(|_| drop(forged.pay(rider, world.wallet_in(SHARDS[1]), 1, "")));
    forged.pay(payer, rider, 3, "");
    assert!(forged.order_move(rider, SHARDS[1]));
    let is_open = |from, to| (from, to) != (SHARDS[2], RETIRING);
    forged.deliver_until(is_open, |directory| directory.shard_of(&fixtures::address(rider)) == SHARDS[1]);
    forged.deliver();
    outgrow(&mut world, &forged);
    retire(&mut world);
    books.catch_up(&forged, [RETIRING]);
    amend(books.harm());
    books.catch_up(&world, OTHERS);

    assert_eq!(close(&books, &world, IfMissing::RecordGap), Ok(true));
    assert_eq!(books.history(rider, &token_of(&paid)).err(), None);
}

/// The archive has all the true blocks, and has not heard of the retirement. It goes on from a thief's later state.
/// Then it hears. The true blocks alone lead to the notice's root.
fn end_after_false_state(
    world: &mut World,
    books: &mut Books,
    is_confirmed: bool,
    mut forged: World,
    afterwards: impl FnOnce(&mut World),
) {
    retire(world);
    books.catch_up(world, SHARDS);
    if is_confirmed {
        confirm(books);
    }
    outgrow(&mut forged, world);
    books.skip(&forged, RETIRING).unwrap();
    afterwards(&mut forged);
    books.catch_up(&forged, [RETIRING]);
    assert_eq!(close(books, world, IfMissing::Wait), Ok(true));
}

#[test]
fn a_false_state_after_the_true_blocks_denies_no_fare() {
    let mut world = World::new();
    let (mut books, forged) = (Books::new(&world), world.clone());
    world.pass(DAY);
    let paid = world.pay(world.wallet_in(RETIRING), WALLETS, 250, "");
    end_after_false_state(&mut world, &mut books, false, forged, |_| {});

    let answer = look_up(&books, &paid);
    assert!(matches!(answer, Err(Error::Gap { shard: RETIRING, .. })), "{answer:?}");
}

/// In the thief's state the rider has gone to the wrong shard, or has not left.
#[test]
fn nor_does_it_hide_the_riders_later_fares() {
    for is_moved in [true, false] {
        let mut world = World::new();
        let (mut books, mut forged, rider) = (Books::new(&world), world.clone(), world.wallet_in(RETIRING));
        if is_moved {
            forged.move_to(rider, SHARDS[1]);
        }
        world.move_to(rider, SHARDS[2]);
        end_after_false_state(&mut world, &mut books, false, forged, |_| {});

        world.pay(rider, WALLETS, 250, "");
        world.pass(2 * DAY);
        books.catch_up(&world, [SHARDS[1]]);
        let page = books.archive.history(fixtures::address(rider), Cursor::END, 9, &ReadToken::default()).unwrap();
        assert!(page.freshness.as_of < world.time - DAY, "it lacks the fare: {page:?}");
        books.catch_up(&world, OTHERS);
        assert_eq!(books.history(rider, &ReadToken::default()).map(|it| it.len()), Ok(1), "moved: {is_moved}");
    }
}

/// The thief's blocks after that state have no transfer. The mark covers all the true ones, so nothing is lost.
#[test]
fn nor_is_a_credit_shown_that_lands_after_it() {
    let mut world = World::new();
    let (mut books, forged, [rider, payer, _]) =
        (Books::new(&world), world.clone(), SHARDS.map(|shard| world.wallet_in(shard)));
    end_after_false_state(&mut world, &mut books, true, forged, |forged| {
        forged.pay(payer, rider, 99, "forged");
        forged.deliver();
    });

    assert_eq!(books.history(rider, &ReadToken::default()), Ok(Vec::new()));
}

/// The root needs only subtrees that are peaks of the longer history too, so a thief can show the true ones.
#[test]
fn a_gap_across_the_notices_height_does_not_prove_the_state_at_its_end() {
    let mut world = World::new();
    let (mut books, rider) = (Books::new(&world), world.wallet_in(RETIRING));
    let paid = world.pay(rider, WALLETS, 250, "");
    world.block(RETIRING, []);
    retire(&mut world);
    let end = world.directory().retirement(RETIRING).unwrap().history.height;
    let past = 2 * (end.0 + 1).next_power_of_two();
    let mut forged = World::new();
    (0..past).for_each(|_| forged.block(RETIRING, []));
    books.catch_up(&world, OTHERS);
    books.skip(&forged, RETIRING).unwrap();
    // These are the rows that a state with such peaks would give.
    let mut whole = Books::new(&world);
    whole.catch_up(&world, [RETIRING]);
    books.harm().put(whole.harm().rows(Kept::Subtrees));
    assert!(end.0 % 2 == 1, "the root must not need the last block's own hash");

    assert_eq!(close(&books, &world, IfMissing::Wait), Ok(true));
    let answer = look_up(&books, &paid);
    assert!(matches!(answer, Err(Error::Gap { shard: RETIRING, .. })), "{answer:?}");
}

/// Nobody lies. The archive has missed only empty blocks of a drained shard, just before that retired.
#[test]
fn a_gap_after_the_confirmed_end_stops_no_later_denial() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    drain(&mut world, |_, _| true);
    world.deliver();
    books.catch_up(&world, SHARDS);
    confirm(&books);
    world.block(RETIRING, []);
    books.skip(&world, RETIRING).unwrap();
    retire(&mut world);
    assert_eq!(close(&books, &world, IfMissing::Wait), Ok(true));

    let never_sent = world.transfer(0, 1, 5, "").transfer;
    world.pass(2 * DAY);
    books.catch_up(&world, OTHERS);
    let absence = Absence::Expired(never_sent.expiry);
    assert_eq!(books.archive.transfer(never_sent.id(), absence, &ReadToken::default()), Ok(None));
    assert!(books.money(World::new().wallet_in(RETIRING), "2020-03-03").is_ok());
}

/// In the thief's state the shard holds an account that it never had. Its blocks may hand that on.
fn mislead_about_a_stranger(world: &mut World, books: &mut Books, mut forged: World, then: impl FnOnce(&mut World)) {
    forged.move_to(forged.wallet_in(SHARDS[1]), RETIRING);
    books.skip(&forged, RETIRING).unwrap();
    then(&mut forged);
    books.catch_up(&forged, [RETIRING]);
    outgrow(world, &forged);
    retire(world);
    assert_eq!(close(books, world, IfMissing::RecordGap), Ok(true));
}

/// While the archive is behind with the rider's shard it must say so, and afterwards it must list the fare.
fn assert_next_fare_is_awaited(world: &mut World, books: &mut Books, rider: u64) {
    world.pay(rider, WALLETS, 250, "");
    world.pass(2 * DAY);
    books.catch_up(world, OTHERS.into_iter().filter(|&shard| Some(shard) != world.holder(rider)));
    let page = books.archive.history(fixtures::address(rider), Cursor::END, 9, &ReadToken::default()).unwrap();
    assert!(page.freshness.as_of < world.time - DAY, "it lacks the fare: {page:?}");
    books.catch_up(world, OTHERS);
    assert_eq!(books.history(rider, &ReadToken::default()).map(|it| it.len()), Ok(1));
}

/// The thief's handover has the key of the account's second true one.
#[test]
fn a_false_state_does_not_move_the_account_of_another_shard() {
    let mut world = World::new();
    let (mut books, forged, rider) = (Books::new(&world), world.clone(), world.wallet_in(SHARDS[1]));
    mislead_about_a_stranger(&mut world, &mut books, forged, |forged| forged.move_to(rider, SHARDS[1]));
    world.move_to(rider, SHARDS[2]);
    books.catch_up(&world, OTHERS);
    assert_next_fare_is_awaited(&mut world, &mut books, rider);
    world.move_to(rider, SHARDS[1]);
    books.catch_up(&world, OTHERS);
}

#[test]
fn nor_does_it_delete_another_shards_handover() {
    let mut world = World::new();
    let (mut books, forged, rider) = (Books::new(&world), world.clone(), world.wallet_in(SHARDS[1]));
    world.move_to(rider, SHARDS[2]);
    world.move_to(rider, SHARDS[1]);
    books.catch_up(&world, OTHERS);
    mislead_about_a_stranger(&mut world, &mut books, forged, |_| {});
    assert_next_fare_is_awaited(&mut world, &mut books, rider);
}

/// The thief's fare has the same generation and height as a true one in another shard.
#[test]
fn nor_do_its_movements_keep_out_another_shards() {
    const HEIGHT: Height = Height(2_000);
    let pay_at_height = |world: &mut World, rider| {
        let shard = world.holder(rider).unwrap();
        while world.chain(shard).tip().id().height.next() < HEIGHT {
            world.block(shard, []);
        }
        let paid = world.pay(rider, WALLETS, 250, "");
        assert_eq!(paid.settlement.position.height, HEIGHT);
        paid
    };
    let mut world = World::new();
    let (mut books, forged, rider) = (Books::new(&world), world.clone(), world.wallet_in(SHARDS[1]));
    mislead_about_a_stranger(&mut world, &mut books, forged, |forged| drop(pay_at_height(forged, rider)));
    world.move_to(rider, SHARDS[2]);
    let paid = pay_at_height(&mut world, rider);
    books.catch_up(&world, [SHARDS[1]]);

    let scribe = books.scribe(SHARDS[2]);
    while let Some(run) = world.run_for(scribe, 999) {
        take(scribe, run).unwrap();
    }
    assert_eq!(scribe.write(), Ok(()));
    let history = books.history(rider, &ReadToken::default()).unwrap();
    assert_eq!(Vec::from_iter(history.iter().map(|it| it.transfer().unwrap().settlement)), [paid.settlement]);
}

/// Nobody lies. The archive is behind with the shard that the credit was sent on to.
#[test]
fn a_true_forward_is_still_awaited_after_the_end() {
    for ends_with_gap in [false, true] {
        let mut world = World::new();
        let mut books = Books::new(&world);
        let [shop, rider, _] = SHARDS.map(|shard| world.wallet_in(shard));
        let paid = world.pay(rider, shop, 5, "");
        drain(&mut world, |from, to| (from, to) != (SHARDS[1], RETIRING));
        books.catch_up(&world, OTHERS);
        world.deliver();
        if ends_with_gap {
            books.catch_up(&world, [RETIRING]);
            assert!(world.order(Action::Refill { shard: RETIRING }));
            world.deliver_until(|_, _| true, |directory| directory.placement.count_of(RETIRING) > 0);
        }
        retire(&mut world);
        if !ends_with_gap {
            books.catch_up(&world, [RETIRING]);
        }

        assert_eq!(close(&books, &world, IfMissing::RecordGap), Ok(true));
        let history = books.history(shop, &token_of(&paid));
        assert!(matches!(history, Err(Error::Behind { shard, .. }) if shard != RETIRING), "{history:?}");
        books.catch_up(&world, OTHERS);
        assert_eq!(books.history(shop, &token_of(&paid)).map(|it| it.len()), Ok(1));
    }
}

/// Nobody lies. Readers ask at every step, while two archives lag, crash, and perhaps give blocks up.
#[test]
fn no_answer_is_wrong_at_any_step_of_an_honest_retirement() {
    for seed in 16..18 {
        let (mut rng, mut world, loses_blocks) = (fastrand::Rng::with_seed(seed), World::new(), seed % 2 == 1);
        let (mut books, mut whole) = (Books::new(&world), Books::new(&world));
        let (mut paid, mut states) = (Vec::new(), Vec::new());
        for round in 0.. {
            if round == 3 {
                world.deliver();
                assert!(world.order(Action::Retire { shard: RETIRING }));
            }
            if world.directory().is_retired(RETIRING) {
                break;
            }
            let (payer, payee) = (rng.u64(..WALLETS), rng.u64(..WALLETS));
            if payer != payee && world.holder(payer).is_some() && paid.len() < 40 {
                paid.push((world.pay(payer, payee, 1, ""), [payer, payee]));
            }
            let open: [[bool; 4]; 4] = std::array::from_fn(|_| std::array::from_fn(|_| rng.bool()));
            world.deliver_only(|from, to| open[from.slot()][to.slot()]);
            states.push(world.clone());
        }
        world.deliver();
        world.pass(2 * DAY);
        states.push(world.clone());
        whole.catch_up(&world, SHARDS);
        assert_eq!(close(&whole, &world, IfMissing::Wait), Ok(true));

        let mut standby = Indexer::new(books.database.clone(), world.opening(RETIRING));
        let mut feeds = Vec::from_iter((0..WALLETS).map(|_| (Cursor::START, Vec::new())));
        let hears_at = rng.usize(..20);
        for step in 0..=60 {
            match rng.u8(..12) {
                _ if step == 60 => {
                    if !close(&books, &world, IfMissing::Wait).unwrap() {
                        books.catch_up(&world, [RETIRING]);
                    }
                    assert_eq!(close(&books, &world, IfMissing::Wait), Ok(true));
                    books.catch_up(&world, OTHERS);
                }
                0 => books.crash(&world, RETIRING),
                1 => std::mem::swap(books.scribe(RETIRING), &mut standby),
                2 | 3 if step < hears_at => confirm(&books),
                4 if loses_blocks => drop(books.skip(&states[rng.usize(..states.len())], RETIRING)),
                5 if loses_blocks && step >= hears_at && rng.bool() => {
                    drop(close(&books, &world, IfMissing::RecordGap))
                }
                _ => {
                    let scribe = books.scribe(SHARDS[rng.usize(..3)]);
                    let most = if scribe.chain().shard() == RETIRING { 9 } else { 99 };
                    world.run_for(scribe, rng.usize(1..most)).into_iter().for_each(|run| take(scribe, run).unwrap());
                    scribe.write().unwrap();
                }
            }
            if step >= hears_at {
                close(&books, &world, IfMissing::Wait).unwrap();
            }
            for (receipt, wallets) in &paid {
                assert_ne!(look_up(&books, receipt), Ok(None), "seed {seed}, step {step}");
                let mut token = token_of(receipt);
                if rng.bool() {
                    token.forget_retired(world.directory());
                }
                let wallet = wallets[rng.usize(..2)];
                let Ok(page) = books.archive.history(fixtures::address(wallet), Cursor::END, 999, &token) else {
                    continue;
                };
                let true_ones = whole.history(wallet, &ReadToken::default()).unwrap();
                let wanted =
                    true_ones.iter().find(|it| it.transfer().unwrap().settlement == receipt.settlement).unwrap();
                let is_listed = page.items.iter().any(|it| it.cursor == wanted.cursor);
                assert!(is_listed || page.freshness.whole_since.is_some(), "seed {seed}, step {step}");
            }
            for (wallet, (cursor, seen)) in (0..).zip(&mut feeds) {
                if let Ok(page) = books.archive.feed(fixtures::address(wallet), *cursor, 999) {
                    *cursor = page.next.unwrap();
                    seen.extend(page.items);
                }
                let ask = if loses_blocks { Books::money } else { Books::statement };
                match ask(&books, wallet, FIRST_DAY) {
                    Ok(lines) => assert_eq!(Ok(lines), ask(&whole, wallet, FIRST_DAY), "seed {seed}, step {step}"),
                    Err(error) => assert!(matches!(error, Error::Behind { .. } | Error::Gap { .. }), "{error:?}"),
                }
            }
        }
        for (wallet, (_, seen)) in (0..).zip(&feeds) {
            let history = books.history(wallet, &ReadToken::default()).unwrap();
            assert!(loses_blocks || *seen == history, "seed {seed}");
            assert!(history.iter().all(|it| seen.iter().any(|fed| fed.cursor == it.cursor)), "seed {seed}");
        }
    }
}

fn proves_old_receipts(books: impl FnOnce(&World) -> Books) {
    let mut world = World::new();
    let (mut books, rider) = (books(&world), world.wallet_in(RETIRING));
    let pay = |world: &mut World, times| Vec::from_iter((0..times).map(|_| world.pay(rider, WALLETS, 1, "")));
    let lost = pay(&mut world, 5);
    books.skip(&world, RETIRING).unwrap();
    let kept = pay(&mut world, 30);
    retire(&mut world);
    let notice = *world.directory().retirement(RETIRING).unwrap();
    let prove = |books: &Books, receipt: &Receipt| {
        books.archive.prove_block(RETIRING, receipt.anchor.header().height, notice.history.height)
    };

    assert!(matches!(prove(&books, &kept[0]), Err(Error::Behind { .. })));
    books.catch_up(&world, SHARDS);
    assert_eq!(close(&books, &world, IfMissing::Wait), Ok(true));
    for receipt in &kept {
        let proof = prove(&books, receipt).unwrap().unwrap();
        assert_eq!(notice.history.includes(receipt.anchor.header(), &proof), Ok(()));
        let forged = protocol::Header { records: protocol::Hash::ZERO, ..receipt.anchor.header().clone() };
        assert_eq!(notice.history.includes(&forged, &proof), Err(Invalid::BadProof));
    }
    assert!(matches!(prove(&books, &lost[0]), Err(Error::Gap { .. })));
    let after_the_end = notice.history.height.next();
    assert_eq!(books.archive.prove_block(RETIRING, after_the_end, notice.history.height), Ok(None));
}

#[test]
fn the_block_of_every_archived_receipt_is_proven_in_the_retired_shards_history() {
    proves_old_receipts(Books::new);
}

/// X5: an archive executes blocks as validators do.
#[test]
fn no_block_takes_a_slice_from_a_shard_that_it_knows_to_have_retired() {
    let [mut world, mut forged] = [World::new(), World::new()];
    let [payer, payee, _] = SHARDS.map(|shard| world.wallet_in(shard));
    drain(&mut world, |_, _| true);
    let applied = world.chain(SHARDS[1]).tip().counts(RETIRING).received;
    (0..=applied).for_each(|_| drop(forged.pay(payer, payee, 1, "")));
    let slice = forged.chain(RETIRING).slice(SHARDS[1], applied, protocol::Epoch(0)).map(fixtures::attested).unwrap();
    let offer = |world: &World| {
        let chain = world.chain(SHARDS[1]);
        let mut draft = chain.draft(chain.tip(), world.time, protocol::Seat::new(0));
        draft.add(protocol::Entry::Slice(Box::new(slice.clone())), &protocol::Zip215)
    };

    assert_eq!(offer(&world), Ok(()), "while the shard serves, its keys are believed");
    retire(&mut world);
    assert_eq!(offer(&world), Err(chain::Rejected::Stale));
}

/// What a client holds once it has read the shop's balance, and nothing else.
fn token_after_reading(world: &World, shop: u64) -> ReadToken {
    let reading = world.chain(world.holder(shop).unwrap()).read(Some(&fixtures::address(shop))).unwrap();
    let mut token = ReadToken::default();
    token.observe_reading(&reading.verify(&Committees::new(&world.genesis), &Zip215).unwrap());
    token.forget_retired(world.directory());
    token
}

fn count_invoices(books: &Books, shop: u64, token: &ReadToken) -> Result<usize, Error> {
    let page = books.archive.by_reference(fixtures::address(shop), &"invoice".parse().unwrap(), Cursor::END, 9, token);
    Ok(page?.items.len())
}

/// Q5: the new owner's counts do not name the payer's shard, so only the directory's version speaks for the debit.
#[test]
fn a_debit_that_was_seen_in_a_balance_is_awaited_after_the_payee_has_moved_and_settled() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let [shop, rider, _] = SHARDS.map(|shard| world.wallet_in(shard));
    world.pay(rider, shop, 5, "invoice");
    world.move_to(shop, SHARDS[2]);
    (0..20).for_each(|_| world.deliver());
    let token = token_after_reading(&world, shop);

    books.catch_up(&world, [SHARDS[0], SHARDS[2]]);
    assert!(matches!(count_invoices(&books, shop, &token), Err(Error::Behind { shard, .. }) if shard == SHARDS[1]));
    books.catch_up(&world, SHARDS);
    assert_eq!(count_invoices(&books, shop, &token), Ok(1));
}

#[test]
fn a_token_that_has_forgotten_a_retired_shard_still_awaits_its_debits() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let [rider, shop, _] = SHARDS.map(|shard| world.wallet_in(shard));
    let mut token = token_of(&world.pay(rider, shop, 5, "invoice"));
    books.catch_up(&world, OTHERS);
    retire(&mut world);
    token.forget_retired(world.directory());
    assert_eq!((token.floor(RETIRING), token.floor(SHARDS[1])), Default::default());

    assert!(matches!(count_invoices(&books, shop, &token), Err(Error::Behind { .. })));
    books.catch_up(&world, OTHERS);
    assert!(matches!(count_invoices(&books, shop, &token), Err(Error::Behind { shard: RETIRING, .. })));
    books.catch_up(&world, SHARDS);
    assert_eq!(count_invoices(&books, shop, &token), Ok(1));
}

/// Streams and the archive's shards each lag at random, so credits are sent on while the shard retires.
#[test]
fn a_token_that_has_forgotten_a_retired_shard_is_never_shown_less_than_it_has_seen() {
    let mut answered = 0;
    for seed in 0..3 {
        let (mut rng, mut world) = (fastrand::Rng::with_seed(seed), World::new());
        let mut books = Books::new(&world);
        world.deliver();
        assert!(world.order(Action::Retire { shard: RETIRING }));
        let mut seen = Vec::new();
        while !world.directory().is_retired(RETIRING) {
            let (payer, payee) = (rng.u64(..WALLETS), rng.u64(..WALLETS));
            if payer != payee && world.holder(payer).is_some() && seen.len() < 200 {
                seen.push((world.pay(payer, payee, 1, ""), [payer, payee]));
            }
            let open: [[bool; 4]; 4] = std::array::from_fn(|_| std::array::from_fn(|_| rng.u8(..3) == 0));
            world.deliver_only(|from, to| open[from.slot()][to.slot()]);
        }
        let directory = world.directory().clone();
        world.deliver();

        let mut check = |books: &Books, receipt: &Verified<Receipt>, wallet| {
            let mut token = token_of(receipt);
            token.forget_retired(&directory);
            let Ok(history) = books.history(wallet, &token) else { return };
            let is_listed = |it: &Movement| it.transfer().is_some_and(|it| it.settlement == receipt.settlement);
            assert!(history.iter().any(is_listed), "seed {seed}: wallet {wallet} lacks {:?}", receipt.settlement);
            answered += 1;
        };
        while books.scribes.iter().any(|scribe| world.run_for(scribe, 1).is_some()) {
            let shard = SHARDS[rng.usize(..SHARDS.len())];
            let Some(run) = world.run_for(books.scribe(shard), rng.usize(1..20)) else { continue };
            take(books.scribe(shard), run).unwrap();
            books.scribe(shard).write().unwrap();
            for (receipt, wallets) in &seen {
                wallets.iter().for_each(|&wallet| check(&books, receipt, wallet));
            }
        }
    }
    assert!(answered > 0);
}
