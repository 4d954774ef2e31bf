//! N3: a whole archive that must accept a gap, against validators that only answer its questions.

use crate::world::*;
use chain::Snapshot;
use client::{Checkpoint, Connector, Subject, Unknown};
use net::{Event, Links};
use protocol::wire::{MAX_RUN_BLOCKS, PartId, Refusal, Reply, Request, SnapshotPart};
use protocol::{
    Action, Change, Committee, Directory, Epoch, Header, Height, HistoryRoot, QUORUM, Reading, Receipt, SEATS, Scope,
    Seat, SecretKey, ShardId, Time, Verified, codec, fixtures,
};
use ridgeline_archive::record::Record;
use ridgeline_archive::{Absence, Error, IfMissing, Indexer, Progress, Settings, calendar};
use std::cell::Cell;
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};
use tokio::sync::watch;

const A: ShardId = SHARDS[0];
const PATIENCE: Duration = Duration::from_secs(180);
/// How long an archive is given to make a mistake that it would make at once.
const MOMENT: Duration = Duration::from_secs(5);

/// How many requests of each kind a validator refuses at first.
#[derive(Clone, Copy, Default)]
struct Busy<'a> {
    saved: usize,
    blocks: usize,
    /// So many requests for blocks are answered before those.
    first_blocks: usize,
    /// Of a saved snapshot.
    later_parts: usize,
    /// It does not refuse them, but answers nothing, as if it were frozen or cut off.
    is_mute: bool,
    /// It gives the blocks of this world instead.
    branch: Option<&'a World>,
    /// It gives one block at a time, each after so long.
    drip: Option<Duration>,
    /// After every so many answers, it refuses two requests for blocks.
    hiccup_after: Option<usize>,
    /// It shows this copy of the directory to whoever reads.
    copy: Option<&'a (Directory, Reading)>,
    /// How long it takes to begin giving its present state.
    lag: Option<Duration>,
    /// How long it takes to give the first part of a saved snapshot.
    saved_lag: Option<Duration>,
    /// And a whole run of blocks.
    run_lag: Option<Duration>,
    /// The archive has a key, and this is the highest height that it has signed for.
    signed: Option<&'a Cell<Height>>,
    /// It holds back its answers about saved snapshots and the directory until this opens.
    gate: Option<&'a Gate>,
    /// The operator has not given it up with `--without`.
    is_awaited: bool,
}

/// It opens just after five validators have been asked for a saved snapshot. All that wait then answer at the same moment.
#[derive(Default)]
struct Gate {
    asked: Cell<usize>,
    opens_at: watch::Sender<Option<Instant>>,
}

impl Gate {
    fn open(&self) {
        self.opens_at.send_modify(|at| _ = at.get_or_insert(Instant::now() + Duration::from_millis(20)));
    }

    async fn pass(&self, request: &Request) {
        match request {
            Request::SavedSnapshot { .. } if self.asked.replace(self.asked.get() + 1) + 1 == QUORUM => self.open(),
            Request::SavedSnapshot { .. } | Request::Directory { .. } => {}
            _ => return,
        }
        let at = self.opens_at.subscribe().wait_for(Option::is_some).await.unwrap().unwrap();
        tokio::time::sleep_until(at.into()).await;
    }
}

fn all_busy_for(requests: usize) -> impl Fn(Seat) -> Busy<'static> {
    move |_| Busy { saved: requests, blocks: requests, ..Busy::default() }
}

/// It keeps these snapshots, and the blocks after the first. The last is its present state.
async fn serve(
    world: &World,
    saved: &[Snapshot],
    mut busy: Busy<'_>,
    (shard, seat): (ShardId, Seat),
    listener: TcpListener,
    highest_asked: &Cell<Height>,
) {
    listener.set_nonblocking(true).unwrap();
    let mut links = Links::validator(&fixtures::validator_key(shard, seat), world.genesis.network, listener).unwrap();
    links.set_roster([], &[fixtures::access_key().public()]);
    let part_of = |snapshot: Option<&Snapshot>, ticket, index| {
        let (id, bytes) = (PartId { height: snapshot?.height(), index }, snapshot?.part(index)?);
        Some(Reply::Snapshot { ticket, part: SnapshotPart { id, bytes } })
    };
    let (world, most) = (busy.branch.unwrap_or(world), busy.drip.map_or(MAX_RUN_BLOCKS, |_| 1));
    let mut given = 0;
    loop {
        links.ready().await;
        let mut questions = Vec::new();
        links.receive(|event| {
            if let Event::Frame(from, bytes) = event {
                questions.push((from, codec::decode(bytes)?));
            }
            Ok(())
        });
        for (asker, request) in questions {
            if let Request::Blocks { from, .. } = request {
                highest_asked.set(highest_asked.get().max(from));
                if let Some(delay) = busy.drip {
                    tokio::time::sleep(delay).await;
                }
            }
            if let Some(lag) = busy.lag
                && matches!(request, Request::Snapshot { part: PartId { index: 0, .. }, .. })
            {
                tokio::time::sleep(lag).await;
            }
            if let Some(lag) = busy.saved_lag
                && matches!(request, Request::SavedSnapshot { part: PartId { index: 0, .. }, .. })
            {
                tokio::time::sleep(lag).await;
            }
            if let Some(gate) = busy.gate {
                gate.pass(&request).await;
            }
            if let (Request::Archived { word, .. }, Some(signed)) = (&request, busy.signed) {
                signed.set(signed.get().max(word.height));
            }
            let is_spared = matches!(request, Request::Blocks { .. }) && busy.first_blocks > 0;
            busy.first_blocks -= usize::from(is_spared);
            let reply = match request {
                Request::Snapshot { ticket, part } => part_of(saved.last(), ticket, part.index),
                Request::SavedSnapshot { ticket, .. } if busy.saved > 0 => {
                    busy.saved -= 1;
                    Some(Reply::Refused { ticket, why: Refusal::Busy })
                }
                Request::SavedSnapshot { ticket, part } if part.index > 0 && busy.later_parts > 0 => {
                    busy.later_parts -= 1;
                    Some(Reply::Refused { ticket, why: Refusal::Busy })
                }
                Request::Blocks { ticket, .. } if busy.blocks > 0 && !is_spared => {
                    busy.blocks -= 1;
                    Some(Reply::Refused { ticket, why: Refusal::Busy })
                }
                Request::SavedSnapshot { ticket, part } => {
                    part_of(saved.iter().find(|it| it.height() >= part.height), ticket, part.index)
                }
                Request::Blocks { ticket, from } if from > saved[0].height() => {
                    if let Some(lag) = busy.run_lag {
                        tokio::time::sleep(lag).await;
                    }
                    given += 1;
                    busy.blocks += 2 * usize::from(busy.hiccup_after.is_some_and(|most| given % most == 0));
                    world.run_after(shard, Height(from.0 - 1), most).map(|run| Reply::Blocks { ticket, run })
                }
                Request::Blocks { ticket, .. } => Some(Reply::Refused { ticket, why: Refusal::Gone }),
                Request::Read { ticket, .. } => {
                    busy.copy.map(|(_, reading)| Reply::Reading { ticket, reading: Box::new(reading.clone()) })
                }
                Request::Directory { ticket } => busy.copy.cloned().map(|(directory, reading)| Reply::Directory {
                    ticket,
                    reading: Box::new(reading),
                    directory: Box::new(directory),
                }),
                _ => None,
            };
            let is_kept_back =
                |reply: &Reply| busy.is_mute && matches!(reply, Reply::Refused { why: Refusal::Busy, .. });
            if let Some(reply) = reply.filter(|reply| !is_kept_back(reply)) {
                links.send(asker, &codec::encode(&reply));
            }
        }
    }
}

/// All seven have the same base, as they may once they have fetched it from each other.
#[tokio::test]
async fn a_base_from_the_middle_of_a_move_does_not_put_the_later_blocks_in_the_gap() {
    assert_later_fare_is_found(SEATS, MAX_RUN_BLOCKS, 0).await;
}

#[tokio::test]
async fn validators_that_are_busy_while_a_move_is_passed_do_not_widen_the_gap() {
    assert_later_fare_is_found(SEATS, MAX_RUN_BLOCKS, 4).await;
}

/// The first run of blocks after the liar's base goes past the others' base, and past the fare.
#[tokio::test]
async fn a_liars_base_from_the_middle_of_a_move_does_not_widen_the_gap() {
    assert_later_fare_is_found(1, 0, 0).await;
}

/// So many seats have a base from the middle of a move, and the rest one from just after. The fare is so many blocks later.
async fn assert_later_fare_is_found(mid_move: usize, blocks_between: usize, busy_for: usize) {
    let (mut world, listeners) = found(day(FIRST_DAY).start);
    let rider = world.wallet_in(A);
    let route = |directory: &Directory| directory.placement.route(fixtures::address(rider).bucket());
    world.deliver();
    assert!(world.order_move(rider, SHARDS[1]));
    world.deliver();
    let deaf_to_governance = |from, to| (from, to) != (ShardId::GOVERNANCE, A);
    world.deliver_until(deaf_to_governance, |directory| route(directory).shard == SHARDS[1]);
    assert!(world.order_move(rider, A));
    world.deliver_until(deaf_to_governance, |directory| route(directory).shard == A);
    let mut books = Books::new(&world);
    assert!(matches!(books.skip(&world, A), Err(Error::Behind { .. })), "no gap can end at the base");
    let base = world.chain(A).snapshot().unwrap();

    world.deliver();
    let after_the_move = world.chain(A).snapshot().unwrap();
    (0..blocks_between).for_each(|_| world.block(A, []));
    let paid = world.pay(rider, WALLETS, 7, "");
    world.deliver();
    books.catch_up(&world, [SHARDS[1], SHARDS[2]]);
    let present = world.chain(A).snapshot().unwrap();
    let saved = [base, after_the_move].map(|base| [base, present.clone()]);
    let saved_by = |seat: Seat| &saved[usize::from(seat.index() >= mid_move)][..];
    assert_found(&world, listeners, &books, saved_by, all_busy_for(busy_for), &paid).await;
}

#[tokio::test]
async fn validators_that_are_all_busy_for_a_while_do_not_widen_the_gap() {
    let (mut world, listeners) = found(day(FIRST_DAY).start);
    world.deliver();
    let base = world.chain(A).snapshot().unwrap();
    let (books, paid, present) = pay(&mut world);
    let saved = [base, present];
    assert_found(&world, listeners, &books, |_| &saved, all_busy_for(3), &paid).await;
}

#[tokio::test]
async fn an_archive_catches_up_though_every_answer_takes_longer_than_its_first_patience() {
    let (world, listeners, books, paid, saved) = pay_ahead_of_the_archive();
    let slow = |_| Busy { drip: Some(Duration::from_millis(3_500)), ..Busy::default() };
    assert_found(&world, listeners, &books, |_| &saved, slow, &paid).await;
}

/// The archive's clock is too far behind for 20 s, which is longer than three tries take. One seat has the base.
#[tokio::test]
async fn an_archive_whose_clock_is_behind_for_a_while_does_not_widen_the_gap() {
    let (mut world, listeners) = found(first_too_late(calendar::now()) + Duration::from_secs(19));
    world.deliver();
    let base = world.chain(A).snapshot().unwrap();
    let (books, paid, present) = pay(&mut world);
    let saved = [base, present];
    assert_found(&world, listeners, &books, |seat| &saved[seat.index().min(1)..], all_busy_for(0), &paid).await;
}

fn first_too_late(now: Time) -> Time {
    (0..).map(|s| now + Duration::from_secs(s)).find(|time| time.is_in_future(now)).unwrap()
}

/// The archive's clock is right, so it must not wait for the base's date.
#[tokio::test]
async fn a_base_from_clocks_that_were_ahead_does_not_put_the_later_blocks_in_the_gap() {
    let (mut world, listeners) = found(day(FIRST_DAY).start);
    world.deliver();
    world.at(calendar::now() + 365 * DAY, |world| world.block(A, []));
    let base = world.chain(A).snapshot().unwrap();
    (0..MAX_RUN_BLOCKS).for_each(|_| world.block(A, []));
    let (books, paid, present) = pay(&mut world);
    let saved = [base, present];
    assert_found(&world, listeners, &books, |_| &saved, all_busy_for(0), &paid).await;
}

#[tokio::test]
async fn a_base_whose_fetches_all_break_off_for_a_while_does_not_widen_the_gap() {
    assert_base_is_used(3, Busy { later_parts: 3, ..Busy::default() }).await;
}

#[tokio::test]
async fn two_liars_who_never_give_the_rest_of_a_base_do_not_hold_the_archive_up() {
    let (mut world, listeners) = found(day(FIRST_DAY).start);
    world.block(A, []);
    let older = world.chain(A).snapshot().unwrap();
    world.deliver();
    world.block(A, []);
    let base = world.chain(A).snapshot().unwrap();
    let (books, paid, present) = pay(&mut world);
    let (saved, lies) = ([older, base, present], |seat: Seat| seat.index() < 2);
    let busy = |seat| Busy { later_parts: if lies(seat) { usize::MAX } else { 0 }, ..Busy::default() };
    assert_found(&world, listeners, &books, |seat| &saved[usize::from(!lies(seat))..], busy, &paid).await;
}

#[tokio::test]
async fn a_base_that_only_two_silent_validators_hold_is_waited_for() {
    assert_base_is_used(2, Busy { saved: 30, is_awaited: true, ..Busy::default() }).await;
}

#[tokio::test]
async fn the_last_holder_of_a_base_is_waited_for_while_it_breaks_off() {
    assert_base_is_used(1, Busy { later_parts: 6, is_awaited: true, ..Busy::default() }).await;
}

/// It says at once that it has no snapshot to offer but the present one.
#[tokio::test]
async fn the_last_holder_of_the_next_blocks_is_waited_for() {
    let (world, listeners, books, paid, saved) = pay_ahead_of_the_archive();
    let busy =
        |seat: Seat| Busy { blocks: if seat.index() == 0 { 20 } else { 0 }, is_awaited: true, ..Busy::default() };
    assert_found(&world, listeners, &books, |seat| &saved[seat.index().min(1)..], busy, &paid).await;
}

#[tokio::test]
async fn a_base_is_used_though_every_offer_takes_longer_than_the_first_patience() {
    assert_base_is_used(SEATS, Busy { saved_lag: Some(Duration::from_millis(3_500)), ..Busy::default() }).await;
}

#[tokio::test]
async fn a_retired_shards_base_is_proven_though_every_run_takes_longer_than_the_first_patience() {
    assert_retired_base_is_used(false, |_| Busy { run_lag: Some(Duration::from_millis(3_500)), ..Busy::default() })
        .await;
}

/// Only so many seats have the base, and only they are busy.
async fn assert_base_is_used(holders: usize, busy: Busy<'_>) {
    let (mut world, listeners) = found(day(FIRST_DAY).start);
    world.deliver();
    let base = world.chain(A).snapshot().unwrap();
    let (books, paid, present) = pay(&mut world);
    let (saved, holds) = ([base, present], |seat: Seat| seat.index() < holders);
    let busy = |seat| if holds(seat) { busy } else { Busy::default() };
    assert_found(&world, listeners, &books, |seat| &saved[usize::from(!holds(seat))..], busy, &paid).await;
}

/// A retired shard has no present state to show that the archive's clock is right.
#[tokio::test]
async fn a_liars_base_from_clocks_that_were_ahead_does_not_hold_up_a_retired_shard() {
    let (mut world, listeners) = found_with(day(FIRST_DAY).start, &[A, ShardId::GOVERNANCE]);
    world.deliver();
    world.at(calendar::now() + 365 * DAY, |world| world.block(A, []));
    let ahead = world.chain(A).snapshot().unwrap();
    world.block(A, []);
    let base = world.chain(A).snapshot().unwrap();
    let (mut books, paid, _) = pay(&mut world);
    retire(&mut world, &mut books);
    let saved = [ahead, base, world.chain(A).snapshot().unwrap()];
    assert_found(&world, listeners, &books, |seat| &saved[seat.index().min(1)..], all_busy_for(0), &paid).await;
}

/// The archive's clock is right, and the shard's were ahead at the base and at the fare. But that date soon comes.
#[tokio::test]
async fn a_base_from_clocks_that_were_a_little_ahead_is_waited_for_though_its_shard_has_retired() {
    let (mut world, listeners) = found_with(calendar::now(), &[A, ShardId::GOVERNANCE]);
    world.deliver();
    let (rider, mut made) = (world.wallet_in(A), None);
    world.at(first_too_late(calendar::now()) + Duration::from_secs(25), |world| {
        world.block(A, []);
        made = Some(([world.chain(A).snapshot().unwrap()], world.pay(rider, rider, 7, "")));
    });
    let ((saved, paid), mut books) = (made.unwrap(), Books::new(&world));
    retire(&mut world, &mut books);
    assert_found(&world, listeners, &books, |_| &saved, all_busy_for(0), &paid).await;
}

#[tokio::test]
async fn an_archive_whose_clock_is_hours_behind_passes_no_base() {
    assert_no_base_is_passed(false).await;
}

/// Two of governance's validators give a state from before the retirement, whose date is not in the future.
#[tokio::test]
async fn an_archive_whose_clock_is_hours_behind_passes_no_base_of_a_retired_shard() {
    assert_no_base_is_passed(true).await;
}

async fn assert_no_base_is_passed(is_retired: bool) {
    let (mut world, listeners) = found_with(calendar::now(), &[A, ShardId::GOVERNANCE]);
    world.deliver();
    let old = [world.chain(ShardId::GOVERNANCE).snapshot().unwrap()];
    world.live(DAY / 12);
    world.deliver();
    let base = world.chain(A).snapshot().unwrap();
    let (mut books, _, present) = pay(&mut world);
    if is_retired {
        retire(&mut world, &mut books);
    }
    let (saved, governed) = ([base, present], [world.chain(ShardId::GOVERNANCE).snapshot().unwrap()]);
    let governed_by = |seat: Seat| if seat.index() < 2 { &old[..] } else { &governed };
    let patience = Duration::from_secs(20);
    let (went_on, asked) =
        follow(&world, listeners, &books, (|_| &saved, governed_by), all_busy_for(0), patience).await;
    // A retired shard's base is proven by the first run after it.
    assert!(!went_on && asked <= saved[0].height().next(), "it executes past the base");
}

#[tokio::test]
async fn a_retired_shards_validators_are_waited_for_while_they_refuse_to_offer_a_base() {
    assert_retired_base_is_used(false, |_| Busy { saved: 6, ..Busy::default() }).await;
}

#[tokio::test]
async fn a_retired_shards_validators_are_waited_for_while_they_break_off_a_base() {
    assert_retired_base_is_used(false, |_| Busy { later_parts: 3, ..Busy::default() }).await;
}

#[tokio::test]
async fn a_retired_shards_validators_are_waited_for_while_they_refuse_the_blocks_that_prove_a_base() {
    assert_retired_base_is_used(false, |_| Busy { blocks: 30, ..Busy::default() }).await;
}

#[tokio::test]
async fn a_retired_shards_validators_are_waited_for_while_they_refuse_the_blocks_after_a_base() {
    assert_retired_base_is_used(false, busy_once_the_base_is_proven).await;
}

#[tokio::test]
async fn a_retired_shards_validators_are_waited_for_while_they_refuse_the_blocks_after_a_future_base() {
    assert_retired_base_is_used(true, busy_once_the_base_is_proven).await;
}

fn busy_once_the_base_is_proven(seat: Seat) -> Busy<'static> {
    Busy { blocks: 6, first_blocks: usize::from(seat.index() == 0), ..Busy::default() }
}

/// The other five have left.
#[tokio::test]
async fn two_liars_who_are_busy_for_ever_do_not_hold_up_a_retired_shard() {
    let busy = |seat: Seat| Busy { saved: usize::MAX, is_mute: seat.index() >= 2, ..Busy::default() };
    let (world, listeners, books, _, saved) = retire_after_a_fare(false);
    let governed = [world.chain(ShardId::GOVERNANCE).snapshot().unwrap()];
    let (went_on, _) = follow(&world, listeners, &books, (|_| &saved, |_| &governed), busy, PATIENCE).await;
    assert!(went_on, "the archive does not go on");
}

/// The other four give the base and its blocks. But the archive sees just what it would if three honest validators were busy,
/// and one of them had an older base.
#[test]
fn a_thief_who_is_busy_for_ever_at_three_seats_does_not_hold_up_a_retired_shard() {
    let busy = |seat: Seat| if seat.index() < 3 { all_busy_for(usize::MAX)(seat) } else { Busy::default() };
    let (world, listeners, books, _, saved) = retire_after_a_fare(false);
    let went_on = goes_on_soon(&world, listeners, &books, |_| &saved, busy);
    fixtures::expected_failure("archive-x28", "it does not go on", || assert!(went_on, "it does not go on"));
}

#[tokio::test]
async fn a_retired_shards_validators_are_waited_for_while_they_answer_nothing() {
    assert_retired_base_is_used(false, |_| Busy { saved: 30, is_mute: true, is_awaited: true, ..Busy::default() })
        .await;
}

async fn assert_retired_base_is_used(is_in_future: bool, busy: impl Fn(Seat) -> Busy<'static>) {
    let (world, listeners, books, paid, saved) = retire_after_a_fare(is_in_future);
    assert_found(&world, listeners, &books, |_| &saved, busy, &paid).await;
}

/// The base from before the fare may be dated in the future.
fn retire_after_a_fare(is_in_future: bool) -> (World, Vec<TcpListener>, Books, Verified<Receipt>, [Snapshot; 1]) {
    let (mut world, listeners) = found_with(day(FIRST_DAY).start, &[A, ShardId::GOVERNANCE]);
    world.deliver();
    if is_in_future {
        world.at(calendar::now() + 365 * DAY, |world| world.block(A, []));
    }
    let base = world.chain(A).snapshot().unwrap();
    (0..MAX_RUN_BLOCKS * usize::from(is_in_future)).for_each(|_| world.block(A, []));
    let (mut books, paid, _) = pay(&mut world);
    retire(&mut world, &mut books);
    (world, listeners, books, paid, [base])
}

/// A shard that has retired after a fare, and a thief's branch of it, which is as long and has the older base.
struct Robbed {
    world: World,
    forged: World,
    books: Books,
    paid: Verified<Receipt>,
    base: [Snapshot; 1],
    false_base: [Snapshot; 1],
}

/// The fare is so many blocks after the true base.
fn rob(blocks_between: usize) -> (Robbed, Vec<TcpListener>) {
    let (mut world, listeners) = found_with(day(FIRST_DAY).start, &[A, ShardId::GOVERNANCE]);
    let mut forged = world.clone();
    forged.pay(forged.wallet_in(A), WALLETS, 99, "");
    let false_base = [forged.chain(A).snapshot().unwrap()];
    (0..2).for_each(|_| world.deliver());
    let base = [world.chain(A).snapshot().unwrap()];
    (0..blocks_between).for_each(|_| world.block(A, []));
    let (mut books, paid, _) = pay(&mut world);
    retire(&mut world, &mut books);
    while forged.chain(A).tip().id().height < world.chain(A).tip().id().height {
        forged.block(A, []);
    }
    (Robbed { world, forged, books, paid, base, false_base }, listeners)
}

/// The thief answers at three seats, so a count of seats would not help.
#[tokio::test]
async fn a_false_base_by_the_last_keys_of_a_retired_shard_is_not_used() {
    let ((Robbed { world, forged, books, paid, base, false_base }, listeners), lies) =
        (rob(0), |it: Seat| it.index() < 3);
    let busy = |seat| Busy { branch: lies(seat).then_some(&forged), ..Busy::default() };
    assert_found(&world, listeners, &books, |seat| if lies(seat) { &false_base } else { &base }, busy, &paid).await;
}

/// The thief's blocks follow from the true base. Only two seats give the true ones.
#[tokio::test]
async fn false_blocks_by_the_last_keys_of_a_retired_shard_do_not_displace_the_true_ones() {
    let (mut world, listeners) = found_with(day(FIRST_DAY).start, &[A, ShardId::GOVERNANCE]);
    world.deliver();
    let (base, mut forged) = ([world.chain(A).snapshot().unwrap()], world.clone());
    (0..3 * MAX_RUN_BLOCKS).for_each(|_| forged.block(A, []));
    let (mut books, paid, _) = pay(&mut world);
    (0..MAX_RUN_BLOCKS).for_each(|_| world.block(A, []));
    retire(&mut world, &mut books);
    let busy = |seat: Seat| Busy { branch: (![3, 4].contains(&seat.index())).then_some(&forged), ..Busy::default() };
    assert_found(&world, listeners, &books, |_| &base, busy, &paid).await;
}

/// The archive took a false block before it heard of the retirement, and then goes on from a true base.
#[tokio::test]
async fn a_true_base_of_a_retired_shard_does_not_vouch_for_the_blocks_before_its_gap() {
    let (mut world, listeners) = found_with(day(FIRST_DAY).start, &[A, ShardId::GOVERNANCE]);
    let (mut forged, rider) = (world.clone(), world.wallet_in(A));
    world.pay(rider, WALLETS, 250, "");
    forged.pass(2 * DAY);
    world.pass(2 * DAY);
    // The false blocks are then too few to make up a subtree that the root needs.
    while world.chain(A).history().len() < (forged.chain(A).history().len() + 1).next_power_of_two() {
        world.block(A, []);
    }
    let base = [world.chain(A).snapshot().unwrap()];
    let (mut books, paid, _) = pay(&mut world);
    retire(&mut world, &mut books);
    books.catch_up(&forged, [A]);
    assert_found(&world, listeners, &books, |_| &base, all_busy_for(0), &paid).await;
    let statement = books.money(rider, FIRST_DAY);
    assert!(matches!(statement, Err(Error::Gap { shard: A, .. })), "{statement:?}");
}

/// Its word would let the validators drop the true blocks at those heights.
#[tokio::test]
async fn an_archive_does_not_sign_for_blocks_that_are_in_doubt() {
    let (Robbed { world, forged, mut books, base, .. }, listeners) = rob(0);
    take(books.scribe(A), forged.run_after(A, Height(0), 1).unwrap()).unwrap();
    books.scribe(A).checkpoint().unwrap();
    let signed = Cell::new(Height(0));
    let busy = |seat| Busy { signed: Some(&signed), ..all_busy_for(usize::MAX)(seat) };
    let governed = [world.chain(ShardId::GOVERNANCE).snapshot().unwrap()];
    follow(&world, listeners, &books, (|_| &base, |_| &governed), busy, MOMENT).await;
    assert_ne!(signed.get(), Height(1), "it has signed for the false block");
}

/// The archive has the shard up to just before a fare, and forty blocks later it retires. Returns the world as it was
/// half way, too. The snapshots are from the archive's height, and from after the retirement.
fn retire_ahead_of_the_archive() -> ([World; 2], Vec<TcpListener>, Books, Verified<Receipt>, [Snapshot; 2]) {
    let (mut world, listeners) = found_with(day(FIRST_DAY).start, &[A, ShardId::GOVERNANCE]);
    world.deliver();
    let (base, mut books) = (world.chain(A).snapshot().unwrap(), Books::new(&world));
    books.catch_up(&world, [A]);
    books.scribe(A).checkpoint().unwrap();
    let paid = world.pay(world.wallet_in(A), WALLETS, 7, "");
    (0..20).for_each(|_| world.block(A, []));
    let half_way = world.clone();
    (0..20).for_each(|_| world.block(A, []));
    retire(&mut world, &mut books);
    let saved = [base, world.chain(A).snapshot().unwrap()];
    world.block(A, []);
    ([half_way, world], listeners, books, paid, saved)
}

/// Nobody lies. It never gives all the blocks up to the notice's height without a refusal.
#[tokio::test]
async fn the_last_holder_of_a_retired_shards_blocks_may_be_busy_now_and_then() {
    let ([_, world], listeners, books, paid, saved) = retire_ahead_of_the_archive();
    let busy = |_| Busy { drip: Some(Duration::ZERO), hiccup_after: Some(15), ..Busy::default() };
    assert_found(&world, listeners, &books, |seat| &saved[seat.index().min(1)..], busy, &paid).await;
}

/// While the last holder is busy, a liar adds blocks to its search, and they stop short of the notice's height.
#[tokio::test]
async fn a_search_that_a_liar_has_led_to_a_dead_end_is_begun_again() {
    let ([mut forged, world], listeners, books, paid, saved) = retire_ahead_of_the_archive();
    forged.pay(forged.wallet_in(A), WALLETS, 99, "");
    let holder = Busy { drip: Some(Duration::ZERO), first_blocks: 10, blocks: 2, ..Busy::default() };
    let liar = Busy { branch: Some(&forged), ..Busy::default() };
    let busy = |seat: Seat| [holder, liar].get(seat.index()).copied().unwrap_or_default();
    assert_found(&world, listeners, &books, |seat| &saved[usize::from(seat.index() > 1)..], busy, &paid).await;
}

/// The liar does so whenever the last holder is busy, which it is more than once on the way to the notice's height.
#[tokio::test]
async fn a_liar_cannot_undo_what_the_last_holder_has_given_to_a_search() {
    let ([mut forged, world], listeners, books, paid, saved) = retire_ahead_of_the_archive();
    forged.pay(forged.wallet_in(A), WALLETS, 99, "");
    let holder = Busy { drip: Some(Duration::ZERO), hiccup_after: Some(15), ..Busy::default() };
    let liar = Busy { branch: Some(&forged), ..Busy::default() };
    let busy = |seat: Seat| [holder, liar].get(seat.index()).copied().unwrap_or_default();
    assert_found(&world, listeners, &books, |seat| &saved[usize::from(seat.index() > 1)..], busy, &paid).await;
}

/// Nobody lies. Their blocks end at two heights before the notice's, and they say nothing when asked for more.
#[tokio::test]
async fn validators_that_slept_through_the_retirement_do_not_put_off_an_accepted_gap_for_good() {
    let ([half_way, world], listeners, books, _, saved) = retire_ahead_of_the_archive();
    let mut further = half_way.clone();
    (0..5).for_each(|_| further.block(A, []));
    let busy = |seat: Seat| Busy { branch: [&half_way, &further].get(seat.index()).copied(), ..Busy::default() };
    let governed = [world.chain(ShardId::GOVERNANCE).snapshot().unwrap()];
    let saved_by = |seat: Seat| &saved[usize::from(seat.index() > 1)..];
    let (went_on, _) = follow(&world, listeners, &books, (saved_by, |_| &governed), busy, PATIENCE).await;
    assert!(went_on, "the archive does not go on");
}

#[test]
fn a_slow_liar_with_a_false_base_does_not_hold_the_archive_up() {
    let ((Robbed { world, forged, books, base, false_base, .. }, listeners), lies) =
        (rob(200), |it: Seat| it.index() == 0);
    let liar = Busy { branch: Some(&forged), drip: Some(Duration::from_secs(1)), ..Busy::default() };
    let busy = |seat| if lies(seat) { liar } else { Busy::default() };
    let went_on = goes_on_soon(&world, listeners, &books, |seat| if lies(seat) { &false_base } else { &base }, busy);
    fixtures::expected_failure("archive-x32", "it does not go on", || assert!(went_on, "it does not go on"));
}

/// Only the first seat has the older base, and it gives one block a second. A fare follows that base, and the other seats
/// have a base from sixty blocks later. Also returns the world as it was just short of their base.
fn retire_with_a_slow_holder() -> ([World; 2], Vec<TcpListener>, Books, [Snapshot; 2]) {
    let (mut world, listeners) = found_with(day(FIRST_DAY).start, &[A, ShardId::GOVERNANCE]);
    world.deliver();
    let older = world.chain(A).snapshot().unwrap();
    let (mut books, ..) = pay(&mut world);
    (0..59).for_each(|_| world.block(A, []));
    let just_short = world.clone();
    world.block(A, []);
    let saved = [older, world.chain(A).snapshot().unwrap()];
    retire(&mut world, &mut books);
    ([just_short, world], listeners, books, saved)
}

/// It needs no keys. For the first minute it sends just what the honest holder of the next test does.
#[test]
fn a_slow_liar_who_keeps_back_its_last_block_does_not_hold_the_archive_up() {
    let ([just_short, world], listeners, books, saved) = retire_with_a_slow_holder();
    let liar = Busy { branch: Some(&just_short), drip: Some(Duration::from_secs(1)), ..Busy::default() };
    let busy = |seat: Seat| if seat.index() == 0 { liar } else { Busy::default() };
    let went_on = goes_on_soon(&world, listeners, &books, |seat| &saved[seat.index().min(1)..], busy);
    fixtures::expected_failure("archive-x32", "it does not go on", || assert!(went_on, "it does not go on"));
}

#[test]
fn a_slow_last_holder_is_not_given_up() {
    let ([_, world], listeners, books, saved) = retire_with_a_slow_holder();
    let holder = Busy { drip: Some(Duration::from_secs(1)), ..Busy::default() };
    let busy = |seat: Seat| if seat.index() == 0 { holder } else { Busy::default() };
    assert!(
        !goes_on_soon(&world, listeners, &books, |seat| &saved[seat.index().min(1)..], busy),
        "its blocks are lost"
    );
}

fn goes_on_soon<'a, 'c>(
    world: &World,
    listeners: Vec<TcpListener>,
    books: &Books,
    saved_by: impl Fn(Seat) -> &'a [Snapshot],
    busy: impl Fn(Seat) -> Busy<'c>,
) -> bool {
    let governed = [world.chain(ShardId::GOVERNANCE).snapshot().unwrap()];
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(follow(world, listeners, books, (saved_by, |_| &governed), busy, Duration::from_secs(40))).0
}

/// One seat has the base. The record refuses the gap more often than that seat has tries.
#[tokio::test]
async fn a_disk_that_fails_for_a_while_does_not_widen_the_gap() {
    let (mut world, listeners) = found(day(FIRST_DAY).start);
    world.deliver();
    let base = world.chain(A).snapshot().unwrap();
    let (books, paid, present) = pay(&mut world);
    // A file lies where the folder of the snapshots belongs.
    let in_the_way = books.location.record().unwrap().join("snapshots").join(A.to_string());
    std::fs::create_dir_all(in_the_way.parent().unwrap()).and_then(|()| std::fs::write(&in_the_way, "")).unwrap();
    tokio::spawn(async move {
        tokio::time::sleep(Duration::from_secs(35)).await;
        std::fs::remove_file(in_the_way).unwrap();
    });
    let saved = [base, present];
    assert_found(&world, listeners, &books, |seat| &saved[seat.index().min(1)..], all_busy_for(0), &paid).await;
}

/// Five keys have left the second shard, and the archive has not heard of that. They sign a copy of the directory in which the
/// first has retired. Governance is out of reach for a while, and then the copy is dropped.
#[tokio::test]
async fn no_shard_is_ended_by_a_ledger_shards_copy_of_the_directory() {
    let (world, listeners, books, paid, saved) = pay_ahead_of_the_archive();
    let mut copy = world.directory().clone();
    copy.apply(&Change::Retire(A, HistoryRoot::default()));
    let (known, shown) = ((world.directory().clone(), Some(copy)), (|_| &saved[..], |_| &saved[..]));
    let unused = vec![TcpListener::bind("127.0.0.1:0").unwrap()];
    let (has_ended, _) = follow_knowing(&world, known, unused, &books, shown, all_busy_for(0), MOMENT).await;
    assert!(!has_ended, "it has ended the shard");
    assert_found(&world, listeners, &books, |_| &saved, all_busy_for(0), &paid).await;
}

/// Governance has said that five keys have left the first shard too. The copy lists them again, and they answer at its addresses.
#[tokio::test]
async fn nor_does_such_a_copy_bring_back_keys_that_are_known_to_have_left() {
    let (forged, listeners, books, _, saved) = pay_ahead_of_the_archive();
    let (mut listed, first) = (forged.directory().clone(), forged.chain(A).committee().clone());
    let mut present = Committee { epoch: Epoch(5), ..first.clone() };
    (0..5).for_each(|seat| present.members[seat].key = SecretKey::derived("standby", seat as u64).public());
    listed.apply(&Change::Committee(present));
    let mut copy = listed.clone();
    copy.apply(&Change::Committee(Committee { epoch: Epoch(6), ..first }));
    let (known, shown) = ((listed, Some(copy)), (|_| &saved[..], |_| &saved[..]));
    let (is_misled, _) = follow_knowing(&forged, known, listeners, &books, shown, all_busy_for(0), MOMENT).await;
    assert!(!is_misled, "it has taken the blocks of keys that have left");
}

/// The archive must accept a gap. While a liar keeps it waiting for the present state, another shows it a copy that gives the five
/// honest seats to impostors. Those keep no older snapshot. The shard's own keys stand in for those that any shard has lost.
#[tokio::test]
async fn nor_does_one_that_comes_while_a_gap_is_being_taken_widen_it() {
    let (mut world, listeners) = found(day(FIRST_DAY).start);
    world.deliver();
    let base = world.chain(A).snapshot().unwrap();
    let (books, paid, present) = pay(&mut world);
    let (saved, mut copy) = ([base, present], world.directory().clone());
    let (mut committee, unused) =
        (Committee { epoch: Epoch(1), ..world.chain(A).committee().clone() }, Cell::default());
    let impostors = Seat::all().skip(2).map(|seat| {
        let (listener, member) = (TcpListener::bind("127.0.0.1:0").unwrap(), &mut committee.members[seat.index()]);
        member.key = fixtures::validator_key(ShardId(9), seat).public();
        member.endpoint = listener.local_addr().unwrap().to_string();
        serve(
            &world,
            &saved[1..],
            Busy { blocks: usize::MAX, ..Busy::default() },
            (ShardId(9), seat),
            listener,
            &unused,
        )
    });
    let impostors = futures_util::future::join_all(impostors);
    copy.apply(&Change::Committee(committee));
    let copy = prove(&world, A, copy);
    let saved_by = |seat: Seat| &saved[usize::from(seat.index() < 2)..];
    let lying = |seat: Seat| match seat.index() {
        0 => Busy { copy: Some(&copy), ..Busy::default() },
        1 => Busy { lag: Some(Duration::from_millis(2_500)), ..Busy::default() },
        _ => Busy::default(),
    };
    let first = listeners.iter().map(|it| it.try_clone().unwrap()).collect();
    tokio::select! {
        _ = impostors => unreachable!("they serve for ever"),
        _ = follow(&world, first, &books, (saved_by, |_| &saved[..]), lying, 3 * MOMENT) => {}
    }
    assert_found(&world, listeners, &books, saved_by, all_busy_for(0), &paid).await;
}

/// The copy comes while the honest seats are slow to say what they keep, so the impostors are asked instead. Governance's
/// word comes together with their answers, and the copy is dropped.
#[tokio::test]
async fn nor_does_one_that_is_dropped_just_as_the_impostors_answer() {
    let (mut world, mut listeners) = found_with(day(FIRST_DAY).start, &[A, ShardId::GOVERNANCE]);
    world.deliver();
    let base = world.chain(A).snapshot().unwrap();
    let (books, paid, present) = pay(&mut world);
    let (saved, mut copy, gate) = ([base, present], world.directory().clone(), Gate::default());
    let (mut committee, unused) =
        (Committee { epoch: Epoch(1), ..world.chain(A).committee().clone() }, Cell::default());
    let impostors = Seat::all().skip(2).map(|seat| {
        let (listener, member) = (TcpListener::bind("127.0.0.1:0").unwrap(), &mut committee.members[seat.index()]);
        member.key = fixtures::validator_key(ShardId(9), seat).public();
        member.endpoint = listener.local_addr().unwrap().to_string();
        let busy = Busy { blocks: usize::MAX, gate: Some(&gate), ..Busy::default() };
        serve(&world, &saved[1..], busy, (ShardId(9), seat), listener, &unused)
    });
    let impostors = futures_util::future::join_all(impostors);
    copy.apply(&Change::Committee(committee));
    let news = prove(&world, ShardId::GOVERNANCE, Directory { version: copy.version, ..world.directory().clone() });
    let governance = Seat::all().zip(listeners.split_off(SEATS)).map(|(seat, listener)| {
        let busy = Busy { copy: Some(&news), gate: Some(&gate), ..Busy::default() };
        serve(&world, &saved, busy, (ShardId::GOVERNANCE, seat), listener, &unused)
    });
    // The copy may come at a moment when the impostors are asked nothing.
    let governance_speaks_anyway = async {
        tokio::time::sleep(4 * MOMENT).await;
        gate.open();
        std::future::pending::<()>().await
    };
    let copy = prove(&world, A, copy);
    let saved_by = |seat: Seat| &saved[usize::from(seat.index() < 2)..];
    let lying = |seat: Seat| match seat.index() {
        0 => Busy { copy: Some(&copy), ..Busy::default() },
        1 => Busy::default(),
        _ => Busy { saved: 1, is_mute: true, ..Busy::default() },
    };
    let others =
        futures_util::future::join3(impostors, futures_util::future::join_all(governance), governance_speaks_anyway);
    tokio::select! {
        _ = others => unreachable!("they serve for ever"),
        () = assert_found(&world, listeners, &books, saved_by, lying, &paid) => {}
    }
}

/// Two archives share a database. The first ends the shard with a gap. The second has not heard of the retirement, and
/// goes on taking the blocks, or a later state, until governance can be reached.
#[tokio::test]
async fn an_archive_whose_shard_another_has_ended_signs_for_it_once_it_hears() {
    for first_saved in [0, 1] {
        let ([half_way, world], mut listeners, books, _, saved) = retire_ahead_of_the_archive();
        assert_eq!(
            Indexer::retire(&books.database, world.directory(), A, IfMissing::RecordGap, calendar::now()),
            Ok(true)
        );
        let before = books.archive.progress().unwrap();
        let (signed, asked) = (Cell::new(Height(0)), Cell::new(Height(0)));
        let news = prove(&world, ShardId::GOVERNANCE, world.directory().clone());
        let show = |shard, busy, listeners: Vec<TcpListener>| {
            let serve = |(seat, it)| serve(&world, &saved[first_saved..], busy, (shard, seat), it, &asked);
            futures_util::future::join_all(Seat::all().zip(listeners).map(serve))
        };
        let folder = tempfile::tempdir().unwrap();
        let connector = connector(&world, (half_way.directory().clone(), None), folder.path());
        let settings = settings(&books, Some(SecretKey::derived("archive", 0)));
        let record = settings.record.clone();
        let wait_for = async |cell: &Cell<Height>, height| {
            while cell.get() < height {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        let governance = listeners.split_off(SEATS);
        let story = async {
            wait_for(&asked, saved[0].height()).await;
            tokio::time::sleep(3 * MOMENT).await;
            let mut reader = Record::open(&record, world.genesis.network).unwrap().read_after(None).unwrap();
            let frames = std::iter::from_fn(|| reader.next_frame().unwrap()).filter(|it| it.shard == A);
            assert!(signed.get() <= frames.last().unwrap().height, "it has signed for blocks that are not written");
            let busy = Busy { copy: Some(&news), ..Busy::default() };
            tokio::select! {
                _ = show(ShardId::GOVERNANCE, busy, governance) => unreachable!("they serve for ever"),
                () = wait_for(&signed, Height(u64::MAX)) => {}
            }
        };
        let story = async { tokio::time::timeout(PATIENCE, story).await.expect("it does not get there") };
        tokio::select! {
            _ = show(A, Busy { signed: Some(&signed), ..Busy::default() }, listeners) => unreachable!("they serve for ever"),
            ended = ridgeline_archive::follow(connector, settings, story) => ended.unwrap(),
        }
        assert_eq!(books.archive.progress().unwrap(), before);
    }
}

/// The thief's state holds an account of another shard. Its first fare is written. Its second has the key of a true
/// movement, so that write fails at every try. Then the archive hears of the retirement.
#[tokio::test]
async fn a_block_that_cannot_be_written_does_not_keep_a_thiefs_fare_on_show() {
    let (mut world, mut listeners) = found_with(day(FIRST_DAY).start, &[A, ShardId::GOVERNANCE]);
    let (mut books, mut forged, rider) = (Books::new(&world), world.clone(), world.wallet_in(SHARDS[1]));
    let reach = |world: &mut World, shard, height| {
        while world.chain(shard).tip().id().height < Height(height) {
            world.block(shard, []);
        }
    };
    forged.move_to(rider, A);
    books.skip(&forged, A).unwrap();
    let false_fare = forged.pay(rider, WALLETS, 99, "forged").settlement.id;
    reach(&mut forged, A, 200);
    books.catch_up(&forged, [A]);
    books.scribe(A).checkpoint().unwrap();
    let saved = [forged.chain(A).snapshot().unwrap()];
    forged.pay(rider, WALLETS, 250, "");

    world.move_to(rider, SHARDS[2]);
    let before = world.directory().clone();
    reach(&mut world, SHARDS[2], 200);
    assert_eq!(world.pay(rider, WALLETS, 250, "").settlement.position.height, Height(201));
    reach(&mut world, A, 300);
    retire(&mut world, &mut books);
    let is_shown = || {
        let answer = books.archive.transfer(false_fare, Absence::AsOf(Default::default()), &Default::default());
        matches!(answer, Ok(Some(_)))
    };
    assert!(is_shown());

    let (asked, news) = (Cell::default(), prove(&world, ShardId::GOVERNANCE, world.directory().clone()));
    let (present, governance) = ([world.chain(A).snapshot().unwrap()], listeners.split_off(SEATS));
    world.block(A, []);
    let show = |world, saved, shard, copy, listeners: &[TcpListener]| {
        let (busy, copies) = (Busy { copy, ..Busy::default() }, listeners.iter().map(|it| it.try_clone().unwrap()));
        let serve = |(seat, it)| serve(world, saved, busy, (shard, seat), it, &asked);
        futures_util::future::join_all(Vec::from_iter(Seat::all().zip(copies).map(serve)))
    };
    let wait_until = async |is_so: &dyn Fn() -> bool| {
        while !is_so() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let has_ended = || books.archive.progress().unwrap().iter().any(|it| it.shard == A && it.retired);
    let story = async {
        let has_tried = async {
            wait_until(&|| asked.get() > Height(200)).await;
            tokio::time::sleep(MOMENT).await;
        };
        tokio::select! {
            _ = show(&forged, &saved, A, None, &listeners) => unreachable!("they serve for ever"),
            () = has_tried => {}
        }
        tokio::select! {
            _ = show(&world, &present, A, None, &listeners) => unreachable!("they serve for ever"),
            _ = show(&world, &present, ShardId::GOVERNANCE, Some(&news), &governance) => unreachable!("so do they"),
            () = wait_until(&has_ended) => {}
        }
    };
    let (story, folder) = (async { drop(tokio::time::timeout(PATIENCE, story).await) }, tempfile::tempdir().unwrap());
    let connector = connector(&world, (before, None), folder.path());
    let ended = ridgeline_archive::follow(connector, settings(&books, None), story).await;
    assert_eq!((is_shown(), has_ended()), (false, true));
    ended.unwrap();
}

/// The archive asks in this way. Any answer from between the copy's coming and its going may be an impostor's.
#[tokio::test]
async fn no_answer_counts_if_a_copy_has_come_and_gone_since_the_question() {
    let (mut world, mut listeners) = found_with(day(FIRST_DAY).start, &[A, ShardId::GOVERNANCE]);
    world.deliver();
    let (mut copy, unused) = (world.directory().clone(), Cell::default());
    copy.apply(&Change::Committee(Committee { epoch: Epoch(1), ..world.chain(A).committee().clone() }));
    let news = prove(&world, ShardId::GOVERNANCE, Directory { version: copy.version, ..world.directory().clone() });
    let (copy, saved) = (prove(&world, A, copy), [world.chain(A).snapshot().unwrap()]);
    let show = |shard, copy, listeners: Vec<TcpListener>| {
        let busy = Busy { copy: Some(copy), ..Busy::default() };
        let seats = Seat::all().zip(listeners);
        futures_util::future::join_all(seats.map(|(seat, it)| serve(&world, &saved, busy, (shard, seat), it, &unused)))
    };
    let folder = tempfile::tempdir().unwrap();
    let client = connector(&world, (world.directory().clone(), None), folder.path()).connect(Default::default());
    let read_until = async |shard, is_disputed| {
        while client.is_disputed(A).await != is_disputed {
            let _ = client.read(Subject::Counts(shard), &mut Default::default(), Duration::from_secs(1)).await;
        }
    };
    let governance = listeners.split_off(SEATS);
    let asking = async {
        tokio::select! {
            _ = show(A, &copy, listeners) => unreachable!("they serve for ever"),
            () = read_until(A, true) => {}
        }
        tokio::select! {
            _ = show(ShardId::GOVERNANCE, &news, governance) => unreachable!("they serve for ever"),
            () = read_until(ShardId::GOVERNANCE, false) => Ok(()),
        }
    };
    let answer = tokio::time::timeout(PATIENCE, client.unless_disputed(A, asking)).await.unwrap();
    assert_eq!(answer, Err(Unknown::Refused(Refusal::Busy)));
    assert_eq!(client.unless_disputed(A, async { Ok(()) }).await, Ok(()));
}

/// A follower runs until the archive stops, and one whose shard has no warrant fetches governance's state every second.
#[test]
fn no_follower_is_started_for_a_shard_that_a_copy_invents() {
    let threads = Arc::new(AtomicUsize::new(0));
    let (mut runtime, count) = (tokio::runtime::Builder::new_current_thread(), threads.clone());
    let runtime = runtime.enable_all().on_thread_start(move || _ = count.fetch_add(1, Ordering::Relaxed));
    runtime.build().unwrap().block_on(async {
        let (world, _, books, _, saved) = pay_ahead_of_the_archive();
        let mut copy = Directory { version: u64::MAX, ..world.directory().clone() };
        let like = world.chain(A).committee().clone();
        for slot in copy.committees.len()..900 {
            let scope = Scope { shard: ShardId::from_slot(slot), ..like.scope };
            copy.committees.push(Committee { scope, ..like.clone() });
        }
        let (known, shown) = ((world.directory().clone(), Some(copy)), (|_| &saved[..], |_| &saved[..]));
        let unused = vec![TcpListener::bind("127.0.0.1:0").unwrap()];
        follow_knowing(&world, known, unused, &books, shown, all_busy_for(0), MOMENT).await;
    });
    // A third of them are in its share.
    assert!(threads.load(Ordering::Relaxed) < 150, "{threads:?} threads");
}

/// As when whoever runs it panics.
#[test]
fn an_archive_that_is_dropped_lets_its_runtime_end() {
    let (world, listeners, books, _, saved) = pay_ahead_of_the_archive();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let following = follow(&world, listeners, &books, (|_| &saved, |_| &saved), all_busy_for(usize::MAX), PATIENCE);
    runtime.block_on(async { tokio::time::timeout(MOMENT, following).await }).unwrap_err();
    let (ends, ended) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        drop(runtime);
        ends.send(())
    });
    ended.recv_timeout(PATIENCE).expect("a follower still runs");
}

/// The snapshots are from the archive's height, and from after the fare.
fn pay_ahead_of_the_archive() -> (World, Vec<TcpListener>, Books, Verified<Receipt>, [Snapshot; 2]) {
    let (mut world, listeners) = found(day(FIRST_DAY).start);
    world.deliver();
    let (base, mut books) = (world.chain(A).snapshot().unwrap(), Books::new(&world));
    books.catch_up(&world, [A]);
    books.scribe(A).checkpoint().unwrap();
    let paid = world.pay(world.wallet_in(A), WALLETS, 7, "");
    world.deliver();
    books.catch_up(&world, [SHARDS[1], SHARDS[2]]);
    let saved = [base, world.chain(A).snapshot().unwrap()];
    (world, listeners, books, paid, saved)
}

fn retire(world: &mut World, books: &mut Books) {
    assert!(world.order(Action::Drain { shard: A }));
    world.deliver_until(|_, _| true, |directory| directory.placement.count_of(A) == 0);
    world.deliver();
    assert!(world.order(Action::Retire { shard: A }));
    world.deliver_until(|_, _| true, |directory| directory.is_retired(A));
    world.deliver();
    books.catch_up(world, [SHARDS[1], SHARDS[2]]);
}

/// Only the validators of the first shard can be reached.
fn found(time: Time) -> (World, Vec<TcpListener>) {
    found_with(time, &[A])
}

fn found_with(time: Time, reachable: &[ShardId]) -> (World, Vec<TcpListener>) {
    let listeners = Vec::from_iter((0..reachable.len() * SEATS).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()));
    let world = World::founded(|genesis| {
        genesis.time = time;
        for committee in &mut genesis.directory.committees {
            let place = reachable.iter().position(|&shard| shard == committee.shard());
            for (seat, member) in committee.members.iter_mut().enumerate() {
                let port = place.map_or(1, |place| listeners[place * SEATS + seat].local_addr().unwrap().port());
                member.endpoint = format!("127.0.0.1:{port}");
            }
        }
    });
    (world, listeners)
}

/// Returns an archive of the other shards, the fare and the state after it.
fn pay(world: &mut World) -> (Books, Verified<Receipt>, Snapshot) {
    let rider = world.wallet_in(A);
    let paid = world.pay(rider, rider, 7, "");
    world.deliver();
    let mut books = Books::new(world);
    books.catch_up(world, [SHARDS[1], SHARDS[2]]);
    (books, paid, world.chain(A).snapshot().unwrap())
}

async fn assert_found<'a, 'c>(
    world: &World,
    listeners: Vec<TcpListener>,
    books: &Books,
    saved_by: impl Fn(Seat) -> &'a [Snapshot],
    busy: impl Fn(Seat) -> Busy<'c>,
    paid: &Verified<Receipt>,
) {
    let governed = [world.chain(ShardId::GOVERNANCE).snapshot().unwrap()];
    let (went_on, _) = follow(world, listeners, books, (saved_by, |_| &governed), busy, PATIENCE).await;
    assert!(went_on, "the archive does not go on");
    let answer = books.archive.transfer(paid.settlement.id, Absence::AsOf(world.inquire()), &token_of(paid));
    assert!(matches!(answer, Ok(Some(_))), "the fare is not found: {answer:?}");
}

/// Says whether the archive has caught up in that time, and the highest height from which it has asked for blocks.
async fn follow<'a, 'b, 'c>(
    world: &World,
    listeners: Vec<TcpListener>,
    books: &Books,
    (saved_by, governed_by): (impl Fn(Seat) -> &'a [Snapshot], impl Fn(Seat) -> &'b [Snapshot]),
    busy: impl Fn(Seat) -> Busy<'c>,
    patience: Duration,
) -> (bool, Height) {
    let known = (world.directory().clone(), None);
    follow_knowing(world, known, listeners, books, (saved_by, governed_by), busy, patience).await
}

fn prove(world: &World, shard: ShardId, directory: Directory) -> (Directory, Reading) {
    let mut reading = world.chain(shard).read(None).unwrap();
    reading.roots.directory = directory.hash();
    let (state, directory_version) = (reading.roots.hash(), directory.version);
    reading.at = fixtures::finalize(&Header { state, directory_version, ..reading.at.header });
    (directory, reading)
}

/// Its client has this directory from governance, and perhaps a newer copy from the second shard.
fn connector(world: &World, (directory, copy): (Directory, Option<Directory>), folder: &Path) -> Connector {
    let (genesis, access_key, path) = (world.genesis.clone(), fixtures::access_key(), folder.join("checkpoint"));
    let (directory, copy) =
        (Some(prove(world, ShardId::GOVERNANCE, directory)), copy.map(|it| prove(world, SHARDS[1], it)));
    std::fs::write(&path, codec::encode(&Checkpoint { introductions: Vec::new(), directory, copy })).unwrap();
    Connector { genesis, access_key, checkpoint_file: Some(path), contacts: Vec::new() }
}

pub fn settings(books: &Books, key: Option<SecretKey>) -> Settings {
    books.harm().hand_to_an_archive();
    Settings {
        listening: None,
        record: books.location.record().unwrap(),
        store: None,
        database: books.location.clone(),
        share: "1/3".parse().unwrap(),
        key,
        sign_after: Duration::ZERO,
        // With no opening balances it asks for a snapshot at once.
        opening: Box::new(|_| Default::default()),
        checkpoint_every_bytes: Some(u64::MAX),
        keeping: Default::default(),
        accept_gaps: true,
        without: Seat::all().map(|seat| (A, seat)).collect(),
        validators_device: None,
        findings: Arc::default(),
    }
}

async fn follow_knowing<'a, 'b, 'c>(
    world: &World,
    known: (Directory, Option<Directory>),
    listeners: Vec<TcpListener>,
    books: &Books,
    (saved_by, governed_by): (impl Fn(Seat) -> &'a [Snapshot], impl Fn(Seat) -> &'b [Snapshot]),
    busy: impl Fn(Seat) -> Busy<'c>,
    patience: Duration,
) -> (bool, Height) {
    let highest_asked = Cell::new(Height(0));
    let folder = tempfile::tempdir().unwrap();
    let connector = connector(world, known, folder.path());
    let mut settings = settings(books, busy(Seat::new(0)).signed.map(|_| SecretKey::derived("archive", 0)));
    settings.without.retain(|&(_, seat)| !busy(seat).is_awaited);
    let is_at_tip = |it: &Progress| it.shard == A && (it.retired || it.height == world.chain(A).tip().id().height);
    let has_caught_up = async {
        let began = Instant::now();
        // A retired shard's blocks are in doubt until its end, which is written after them.
        let is_done = |it: &Progress| is_at_tip(it) && (it.retired || !world.directory().is_retired(A));
        while !books.archive.progress().unwrap().iter().any(is_done) && began.elapsed() < patience {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let seats = [A, ShardId::GOVERNANCE].into_iter().flat_map(|shard| Seat::all().map(move |seat| (shard, seat)));
    let validators = seats.zip(listeners).map(|((shard, seat), listener)| {
        let (saved, busy) =
            if shard == A { (saved_by(seat), busy(seat)) } else { (governed_by(seat), Busy::default()) };
        serve(world, saved, busy, (shard, seat), listener, &highest_asked)
    });
    tokio::select! {
        _ = futures_util::future::join_all(validators) => unreachable!("they serve for ever"),
        ended = ridgeline_archive::follow(connector, settings, has_caught_up) => ended.unwrap(),
    }
    (books.archive.progress().unwrap().iter().any(is_at_tip), highest_asked.get())
}
