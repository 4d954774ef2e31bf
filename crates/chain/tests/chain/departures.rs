//! G2: the settlements of a busy payer go ahead of its bucket, in batches.

use crate::handovers::{Parties, RIDER, deliver, news};
use crate::network::*;
use crate::upgrades::ordered;
use protocol::fixtures::START;
use protocol::wire::Refusal;
use protocol::*;
use ridgeline_chain::{Chain, Effect, Rejected};
use std::ops::Range;

/// By the default policy.
const BATCH: usize = 4_444;

fn fare(nonce: u64) -> Transfer {
    transfer(RIDER, (A, 1), OPENING + 1, nonce)
}

fn settle(shard: &mut Chain, nonces: Range<u64>) {
    for some in Vec::from_iter(nonces).chunks(5_000) {
        shard.commit_unsigned(some.iter().copied().map(fare));
    }
}

/// The rider's shard has applied the order.
fn departing(mut all: Parties, settled: u64) -> Parties {
    settle(&mut all.a, 0..settled);
    all.order(B, START);
    deliver(&all.governance, &mut all.a, START);
    all
}

fn on_their_way(from: &Chain, to: ShardId) -> usize {
    let count = |entry: &StreamEntry| match entry {
        StreamEntry::Parcel(parcel) if let Parcel::Memory(settlements) = &**parcel => settlements.len(),
        _ => 0,
    };
    from.unacknowledged(to).map(count).sum()
}

/// All that is on its way lands, and is acknowledged. Returns how many settlements that was.
fn round_trip(from: &mut Chain, to: &mut Chain, time: Time) -> usize {
    let mut landed = 0;
    while to.tip().counts(from.shard()).received < from.tip().counts(to.shard()).sent {
        landed += deliver(from, to, time).len();
    }
    deliver(to, from, time);
    landed
}

fn finish_move(from: &mut Chain, to: &mut Chain, time: Time) -> usize {
    std::iter::from_fn(|| to.balance(&address(RIDER)).is_none().then(|| round_trip(from, to, time))).sum()
}

#[test]
fn no_block_sends_more_than_a_batch_of_one_payers_settlements_and_none_is_left_out() {
    let mut all = departing(Parties::new(), 30_000);
    assert_eq!(on_their_way(&all.a, B), BATCH);
    assert_eq!(all.a.commit([pay(RIDER, (B, 1), 7, 0)])[0].outcome.word(), "paid", "it is served meanwhile");
    all.a.commit([pay((A, 1), RIDER, 3, 0)]);
    assert_eq!((on_their_way(&all.a, B), all.a.tip().has_batch_due()), (2 * BATCH, false));

    let mut landed = 0;
    while all.b.balance(&address(RIDER)).is_none() {
        all.a = restore(A, &parts(&all.a)).unwrap();
        landed += round_trip(&mut all.a, &mut all.b, START);
        assert!(on_their_way(&all.a, B) <= BATCH);
        assert_eq!(all.money(), u128::from(genesis().supply().0));
    }
    assert_eq!((landed, all.b.holds(RIDER)), (30_001, OPENING - 4));
    assert!((0..30_000).all(|nonce| all.b.recall(&fare(nonce).id()).is_some()));
    assert_eq!(all.b.rejection(pay(RIDER, (B, 1), 7, 0)), Rejected::Duplicate);
}

#[test]
fn small_batches_do_not_wait_for_each_other_until_a_thousand_settlements_are_on_their_way() {
    let mut all = Parties::new();
    all.command(Action::SetPolicy { policy: Policy { step_bytes: 720, ..Policy::default() } }, START);
    settle(&mut all.a, 0..2_000);
    all.order(B, seconds(1));
    deliver(&all.governance, &mut all.a, START);
    while all.a.tip().has_batch_due() {
        all.a.commit([]);
    }
    assert_eq!(on_their_way(&all.a, B), 1024);
}

#[test]
fn rules_5_still_send_all_in_the_block_of_the_order() {
    let all = departing(ordered(), 10_000);
    assert_eq!((on_their_way(&all.a, B), all.a.balance(&address(RIDER))), (10_000, None));
}

#[test]
fn a_payer_who_outruns_the_batches_must_wait_and_its_neighbours_need_not() {
    let mut all = departing(Parties::new(), 10_000);
    settle(&mut all.a, 10_000..30_000);
    round_trip(&mut all.a, &mut all.b, START);
    assert_eq!(all.a.rejection(pay(RIDER, (A, 1), 1, 0)), Rejected::Refused(Refusal::Limited(wire::Limit::Moving)));
    assert_eq!(all.a.commit([pay((A, 1), RIDER, 3, 0)])[0].outcome.word(), "paid");
    finish_move(&mut all.a, &mut all.b, START);
    assert_eq!((all.b.memory_size().1, all.b.holds(RIDER)), (30_000, OPENING + 3));
}

#[test]
fn a_payer_that_is_held_back_pays_again_while_the_new_owner_is_stalled() {
    let mut all = departing(Parties::new(), 10_000);
    settle(&mut all.a, 10_000..30_000);
    round_trip(&mut all.a, &mut all.b, START);
    for time in [seconds(1), seconds(2), seconds(3)] {
        all.governance.commit_at(time, news(Some(B), time));
    }
    assert_eq!(all.a.rejection(pay(RIDER, (A, 1), 1, 0)), Rejected::Refused(Refusal::Limited(wire::Limit::Moving)));
    deliver(&all.governance, &mut all.a, seconds(3));
    assert!(all.a.directory().is_stalled(B));
    assert_eq!(all.a.commit_at(seconds(3), [pay(RIDER, (A, 1), 1, 0)])[0].outcome.word(), "paid");
    finish_move(&mut all.a, &mut all.b, seconds(3));
    assert_eq!((all.b.memory_size().1, all.b.holds(RIDER)), (30_001, OPENING - 1));
}

/// Orders a move of a run that so many accounts crowd. Returns those too.
fn order_crowded(run: Run, accounts: usize, step_bytes: u32) -> (Parties, Vec<Address>) {
    let mut all = Parties::new();
    all.command(Action::SetPolicy { policy: Policy { step_bytes, ..Policy::default() } }, START);
    let crowd = (0u64..).map(|it| Address(PublicKey(Hash::of(Domain::Bookkeeping, &it).0)));
    let crowd = crowd.filter(|it| run.contains(it.bucket()) && it.0.is_usable());
    let crowd = Vec::from_iter(crowd.take(accounts));
    all.a.commit_unsigned(crowd.iter().map(|&payee| Transfer { payee, amount: Amount(1), ..fare(0) }));
    all.command(Action::MoveRun { run, to: B }, seconds(1));
    (all, crowd)
}

/// Sees such a move through. Returns the most that one block sent.
fn move_crowded(run: Run, accounts: usize, step_bytes: u32) -> usize {
    let (mut all, crowd) = order_crowded(run, accounts, step_bytes);
    let count = |entry: &StreamEntry| match entry {
        StreamEntry::Parcel(parcel) if let Parcel::Accounts(accounts) = &**parcel => accounts.len(),
        StreamEntry::Parcel(parcel) if let Parcel::Copies(copies) = &**parcel => copies.len(),
        _ => 0,
    };
    let mut most = 0;
    for _ in 0..10 {
        if !all.governance.governance().unwrap().moves().is_empty() {
            deliver(&all.governance, &mut all.a, seconds(1));
            while all.a.unacknowledged(B).next().is_some() {
                most = most.max(all.a.unacknowledged(B).map(count).sum());
                round_trip(&mut all.a, &mut all.b, seconds(1));
            }
            deliver(&all.b, &mut all.governance, seconds(1));
        }
    }
    assert_eq!(all.governance.governance().unwrap().moves(), []);
    assert!(run.buckets().all(|bucket| all.governance.directory().placement.route(bucket).shard == B));
    assert!(crowd.iter().all(|it| (all.a.balance(it), all.b.balance(it)) == (None, Some(Amount(1)))));
    most
}

/// Governance sizes a step by what the shard has reported, as if all its buckets were alike. This one should have 100 accounts.
#[test]
fn no_block_hands_over_much_more_than_a_step_of_accounts() {
    let sent = move_crowded(Run { first: Bucket::new(0), len: 1024 }, 900, 4_000);
    assert!(sent <= 200, "{sent} accounts in one block");
}

#[test]
fn nor_does_it_if_they_crowd_one_bucket() {
    let sent = move_crowded(Run::of(Bucket::new(0)), 60, 800);
    assert!(sent <= 40, "{sent} accounts in one block");
}

#[test]
fn a_crowded_bucket_is_served_while_it_is_copied_and_its_money_counts_once_throughout() {
    let (mut all, crowd) = order_crowded(Run::of(address(RIDER).bucket()), 60, 800);
    let (time, mut paid) = (seconds(1), 0);
    deliver(&all.governance, &mut all.a, time);
    while all.a.balance(&crowd[0]).is_some() {
        paid += 1;
        let fares = crowd.iter().map(|&payee| unsigned(Transfer { payee, amount: Amount(1), ..fare(paid) }));
        let mut draft = all.a.draft(all.a.tip(), time, Seat::new(0));
        let refused = fares.filter(|fare| draft.add(fare.clone(), &AlreadyChecked).is_err()).count();
        paid -= u64::from(refused > 0);
        all.a.adopt(draft.finish());
        if paid % 2 == 0 {
            deliver(&all.a, &mut all.b, time);
        }
        (all.a, all.b) = (restore(A, &parts(&all.a)).unwrap(), restore(B, &parts(&all.b)).unwrap());
        assert_eq!(all.money(), u128::from(genesis().supply().0));
        if refused > 0 {
            round_trip(&mut all.a, &mut all.b, time);
        }
    }
    finish_move(&mut all.a, &mut all.b, time);
    assert!(paid > 3 && crowd.iter().all(|it| all.b.balance(it) == Some(Amount(1 + paid))), "{paid}");
    assert_eq!((all.b.holds(RIDER), all.b.ledger().unwrap().copies().count()), (OPENING - 60 * (1 + paid), 0));
    assert_eq!(all.money(), u128::from(genesis().supply().0));
}

#[test]
fn a_cancellation_calls_off_the_rest_of_a_step_that_was_cut_short() {
    let run = Run { first: Bucket::new(0), len: 1024 };
    let (mut all, _) = order_crowded(run, 900, 4_000);
    all.command(Action::CancelMoves, seconds(2));
    let mut moved = Vec::new();
    for _ in 0..2 {
        if !all.governance.governance().unwrap().moves().is_empty() {
            deliver(&all.governance, &mut all.a, seconds(2));
            round_trip(&mut all.a, &mut all.b, seconds(2));
            deliver(&all.b, &mut all.governance, seconds(2));
        }
        moved.push(run.buckets().filter(|&it| all.governance.directory().placement.route(it).shard == B).count());
    }
    assert!((1..1024).contains(&moved[0]), "the step was not cut short: {moved:?}");
    assert!(moved[1] == moved[0], "more have left: {moved:?}");
    let state = all.governance.governance().unwrap();
    assert!(state.moves().is_empty() && (1..=state.totals().decisions).any(|it| state.is_called_off(it)));
}

#[test]
fn what_is_forgotten_before_its_batch_is_refused_by_the_new_owner() {
    let (mut all, later) = (departing(Parties::new(), 20_000), fare(0).expiry + GRACE + TICK);
    all.a.run_until(later);
    while all.b.balance(&address(RIDER)).is_none() {
        deliver(&all.a, &mut all.b, START);
        deliver(&all.b, &mut all.a, later);
    }
    assert_eq!(all.b.memory_size().1, 2 * BATCH);
    assert_eq!(all.b.rejection(signed(&fare(19_999))), Rejected::Refused(Refusal::PastGrace));
}

#[test]
fn a_bucket_that_goes_to_and_fro_takes_each_settlement_once() {
    let mut all = departing(Parties::new(), 10_000);
    for (time, to) in [(START, B), (seconds(1), A), (seconds(2), B), (seconds(3), A)] {
        if time > START {
            all.order(to, time);
        }
        let (old, new) = if to == A { (&mut all.b, &mut all.a) } else { (&mut all.a, &mut all.b) };
        if time > START {
            deliver(&all.governance, old, time);
        }
        assert_eq!(finish_move(old, new, time), 10_000);
        deliver(new, &mut all.governance, time);
    }
}

#[test]
fn whoever_skims_or_has_an_older_tip_agrees_and_an_archive_learns_of_the_block_that_hands_over() {
    let mut all = departing(Parties::new(), 6_000);
    let (lagging, mut parent) = (all.a.clone(), all.a.tip().as_ref().clone());
    let mut handed_over = Vec::new();
    for nonce in 0..2 {
        all.a.commit([pay((A, 1), RIDER, 1, nonce)]);
        let mut skimmer = lagging.clone();
        skimmer.insert(parent.clone());
        skimmer.adopt(skimmer.skim(&parent, block(all.a.tip())).unwrap());
        let (executed, effects) = lagging.execute_with_effects(&parent, block(all.a.tip()), &Zip215).unwrap();
        handed_over.push(effects.iter().filter(|it| matches!(it, Effect::HandedOver { .. })).count());
        parent = executed;
    }
    assert_eq!(handed_over, [1, 0]);
}
