//! Where a fare goes, when, and how many copies of it.

use crate::forge::*;
use crate::stage::{PATIENCE_MS, Stage};
use protocol::wire::Refusal;
use protocol::*;
use ridgeline_client::*;
use std::collections::{HashSet, VecDeque};

const NOBODY: [usize; 0] = [];

fn fares(nonces: std::ops::Range<u64>) -> Vec<SignedTransfer> {
    let SignedTransfer { transfer, .. } = fare(0);
    let key = fixtures::wallet(wallet_in(A));
    nonces.map(|nonce| Transfer { nonce: u128::from(nonce).to_le_bytes(), ..transfer.clone() }.sign(&key)).collect()
}

#[test]
fn a_fare_goes_to_the_leader_alone_and_only_its_shard_is_dialled() {
    let mut stage = Stage::new();
    stage.pay(&fare(0));
    stage.wait_ms(119);
    assert_eq!(stage.paid_to(), [0]);
    assert_eq!(stage.connected.len(), SEATS);
    assert!(fixtures::committee(A).members.iter().all(|member| stage.connected.contains_key(&member.key)));
}

#[test]
fn a_censored_fare_reaches_every_follower_and_only_ever_as_the_same_bytes() {
    let mut stage = Stage::new();
    let op = stage.pay(&fare(0));
    stage.wait_ms(120);
    assert_eq!(stage.paid_to(), [0, 1, 2, 3, 4, 5, 6]);

    stage.wait_ms(PATIENCE_MS);
    let later = stage.pays();
    assert!(later.iter().any(|&(seat, _)| seat == 0) && later.iter().all(|(_, signed)| *signed == fare(0)));
    assert_eq!(stage.payment(op), &Payment::Unknown(Unknown::TimedOut));
}

#[test]
fn a_censor_that_says_busy_is_soon_disbelieved() {
    let mut stage = Stage::new();
    let op = stage.pay(&fare(0));
    let mut seats = Vec::new();
    for _ in 0..60 {
        for seat in stage.paid_to() {
            seats.push(seat);
            if seat == 0 {
                stage.refuse_fare(0, &fare(0), Refusal::Busy);
            }
        }
        stage.wait_ms(10);
    }
    assert_eq!(seats[..3], [0, 0, 0]);
    assert!((1..7).all(|follower| seats.contains(&follower)));

    stage.refuse_fare(0, &fare(0), Refusal::Busy);
    stage.wait_ms(2000);
    assert_eq!(stage.done(op), None, "the followers hold it");
}

#[test]
fn a_fare_that_all_turn_away_ends_as_busy_within_a_second() {
    let mut stage = Stage::new();
    let op = stage.pay(&fare(0));
    for _ in 0..=100 {
        for seat in stage.paid_to() {
            stage.refuse_fare(seat, &fare(0), Refusal::Busy);
        }
        stage.wait_ms(10);
    }
    assert_eq!(stage.payment(op), &Payment::Unknown(Unknown::Refused(Refusal::Busy)));
}

/// So many `seats`, the leader first, say `Busy` to every copy of that many fares, and the others keep what they get.
/// Returns how many are still open after `ms`, and the session's counters.
fn open_when_seats_say_busy(seats: usize, count: u64, ms: u64) -> (usize, Counters) {
    let mut stage = Stage::new();
    let ops = Vec::from_iter(fares(0..count).iter().map(|fare| stage.pay(fare)));
    for _ in 0..=ms / 10 {
        let refused = stage.pays().into_iter().filter(|&(seat, _)| seat < seats);
        refused.for_each(|(seat, fare)| stage.refuse_fare(seat, &fare, Refusal::Busy));
        stage.wait_ms(10);
    }
    (ops.iter().filter(|&&op| stage.done(op).is_none()).count(), stage.session.counters())
}

#[test]
fn a_censors_few_victims_outlast_its_busy_while_they_wait_their_turn_for_the_followers() {
    let (open, Counters { hedges, .. }) = open_when_seats_say_busy(1, 40, 1500);
    assert!(hedges < 40, "the budget held nobody back");
    assert_eq!(open, 40);
}

#[test]
fn a_crowd_that_the_leader_and_three_followers_turn_away_is_down_to_a_few_within_a_second() {
    let (open, _) = open_when_seats_say_busy(4, 2000, 1000);
    assert!(open <= 256, "{open}");
}

#[test]
fn a_crowd_that_the_leader_and_two_followers_turn_away_stays_and_its_copies_keep_within_the_budgets() {
    let (open, Counters { hedges, resends, .. }) = open_when_seats_say_busy(3, 2000, 4990);
    assert_eq!(open, 2000);
    assert!(hedges <= 8 + 5 * 10 && resends <= 256 + 5 * 100, "{hedges}, {resends}");
}

#[test]
fn one_claim_is_believed_only_until_three_are_heard() {
    let mut stage = Stage::new();
    stage.connect(A);
    stage.reply(A, 6, leadership(0, 699_999));
    assert_eq!(stage.session.leader(A), Some(Seat::new(6)));

    stage.reply(A, 5, leadership(0, 699_999));
    stage.reply(A, 1, leadership(0, 2));
    assert_eq!(stage.session.leader(A), Some(Seat::new(2)));
}

#[test]
fn a_certificate_outranks_two_liars_and_an_old_one_takes_nothing_back() {
    let mut stage = Stage::new();
    stage.pay(&fare(0));
    stage.pay(&fare(1));
    stage.reply(A, 0, Settled::paying(&[fare(0)]).signed(Kind::Commit, 3, 0..5));
    stage.reply(A, 5, leadership(0, 5));
    stage.reply(A, 6, leadership(0, 5));
    stage.reply(A, 0, Settled::paying(&[fare(1)]).fast());
    assert_eq!(stage.session.leader(A), Some(Seat::new(3)));
}

#[test]
fn a_forged_certificate_names_no_leader() {
    let mut stage = Stage::new();
    stage.pay(&fare(0));
    stage.reply(A, 0, Settled::paying(&[fare(0)]).signed(Kind::Commit, 3, 0..4));
    assert_eq!(stage.session.leader(A), Some(Seat::new(0)));
}

#[test]
fn a_new_leader_gets_all_that_is_pending_at_once_and_in_order() {
    let mut stage = Stage::new();
    let pending = fares(0..5000);
    pending.iter().for_each(|fare| _ = stage.pay(fare));
    (0..SEATS).for_each(|seat| stage.reply(A, seat, leadership(0, 0)));
    stage.sent();

    stage.reply(A, 2, leadership(0, 1));
    stage.reply(A, 3, leadership(0, 1));
    assert_eq!(stage.paid_to(), NOBODY);
    stage.reply(A, 4, leadership(0, 1));
    assert_eq!(stage.pays(), pending.into_iter().map(|fare| (1, fare)).collect::<Vec<_>>());
}

#[test]
fn when_the_leaders_link_fails_fares_go_at_once_to_the_next_in_line_and_the_followers() {
    let mut stage = Stage::new();
    stage.pay(&fare(0));
    stage.link_down(A, 1);
    stage.sent();

    stage.link_down(A, 0);
    assert_eq!(stage.paid_to(), [2, 3, 4, 5, 6]);
    stage.link_up(A, 0);
    assert_eq!(stage.paid_to(), [0], "a new link may lead to a new process");
}

#[test]
fn with_no_link_the_reason_says_so() {
    let mut stage = Stage::new();
    let op = stage.pay(&fare(0));
    (0..SEATS).for_each(|seat| stage.link_down(A, seat));
    stage.wait_ms(PATIENCE_MS);
    assert_eq!(stage.payment(op), &Payment::Unknown(Unknown::Unreachable(A)));
}

#[test]
fn a_shard_that_is_slow_for_everyone_is_given_longer() {
    let mut stage = Stage::new();
    for wait_ms in (100..300).step_by(10) {
        stage.pay(&fare(wait_ms));
        stage.wait_ms(wait_ms);
        stage.reply(A, 0, Settled::paying(&[fare(wait_ms)]).fast());
    }
    assert_eq!(stage.session.counters().hedges, 0);

    stage.pay(&fare(0));
    stage.wait_ms(500);
    assert_eq!(stage.session.counters().hedges, 1);
}

/// Offers one shard's share of rush hour for two seconds. `react` plays the validators, given what they were sent in
/// each 20 ms. Returns the copies sent per fare.
fn copies_at_rush_hour(stage: &mut Stage, mut react: impl FnMut(&mut Stage, Vec<(usize, SignedTransfer)>)) -> f64 {
    let offered = fares(0..2500);
    for batch in offered.chunks(25) {
        batch.iter().for_each(|fare| _ = stage.pay(fare));
        stage.wait_ms(20);
        let pays = stage.pays();
        react(stage, pays);
    }
    let copies = stage.session.counters().transfers_sent as f64 / offered.len() as f64;
    println!("{copies:.2} copies a fare");
    copies
}

#[test]
fn a_frozen_shard_gets_few_extra_copies() {
    assert!(copies_at_rush_hour(&mut Stage::new(), |_, _| ()) < 1.3);
}

#[test]
fn a_shard_with_a_dead_leader_gets_few_extra_copies() {
    assert!(copies_at_rush_hour(&mut Stage::new(), |stage, _| stage.link_down(A, 0)) < 1.3);
}

#[test]
fn a_shard_at_twice_its_capacity_gets_fewer_than_two_copies_a_fare() {
    let copies = copies_at_rush_hour(&mut Stage::new(), |stage, pays| {
        let (mut to_leader, mut taken) = (0, Vec::new());
        for (seat, fare) in pays {
            to_leader += usize::from(seat == 0);
            if seat == 0 && to_leader <= 12 {
                taken.push(fare);
            } else {
                stage.refuse_fare(seat, &fare, Refusal::Busy);
            }
        }
        stage.reply(A, 0, Settled::paying(&taken).fast());
    });
    assert!(copies < 2.0);
}

#[test]
fn thousands_of_fares_that_a_leader_lost_are_all_resent_once_it_answers_again() {
    let mut stage = Stage::new();
    let ops: Vec<_> = fares(0..5000).iter().map(|fare| stage.pay(fare)).collect();
    stage.sent();
    for _ in 0..50 {
        stage.wait_ms(20);
        let to_leader: Vec<_> = stage.pays().into_iter().filter(|&(seat, _)| seat == 0).map(|(_, fare)| fare).collect();
        stage.reply(A, 0, Settled::paying(&to_leader).fast());
    }
    assert_eq!(ops.iter().filter(|&&op| stage.done(op).is_none()).count(), 0);
}

#[test]
fn a_leader_that_takes_only_what_followers_forward_holds_no_fare_up_for_long() {
    let (mut stage, mut paid) = (Stage::new(), 0);
    let offered = fares(0..5000);
    for (step, batch) in offered.chunks(25).enumerate() {
        batch.iter().for_each(|fare| _ = stage.pay(fare));
        for _ in 0..2 {
            stage.wait_ms(10);
            let forwarded: Vec<_> =
                stage.pays().into_iter().filter(|&(seat, _)| seat == 1).map(|(_, fare)| fare).collect();
            paid += forwarded.len();
            stage.reply(A, 1, Settled::paying(&forwarded).fast());
        }
        assert!(stage.session.pending() <= 1250, "a second's fares wait at step {step}, and {paid} are paid");
    }
}

#[test]
fn a_leader_that_refuses_clients_and_takes_what_followers_forward_does_not_cap_a_gate() {
    let mut stage = Stage::new();
    let ops: Vec<_> = fares(0..1000).iter().map(|fare| stage.pay(fare)).collect();
    for _ in 0..50 {
        let mut forwarded = Vec::new();
        for (seat, fare) in stage.pays() {
            match seat {
                0 => stage.refuse_fare(0, &fare, Refusal::NotReady),
                1 => forwarded.push(fare),
                _ => {}
            }
        }
        stage.wait_ms(20);
        if !forwarded.is_empty() {
            stage.reply(A, 1, Settled::paying(&forwarded).fast());
        }
    }
    assert_eq!(ops.iter().filter(|&&op| matches!(stage.done(op), Some(Done::Pay(Payment::Paid(_))))).count(), 1000);
}

/// The leader refuses every client, so only hedges get fares in. In each 20 ms the shard takes `room` of those that
/// followers hold, and their receipts come `delay` such steps later. The followers keep the others if they are `patient`, and
/// otherwise say `Busy`. Returns the number of receipts, and the session's counters.
fn rush_hour_with_a_refusing_leader(room: usize, delay: usize, patient: bool) -> (u64, Counters) {
    let (mut stage, mut paid) = (Stage::new(), 0);
    let (mut seen, mut held) = (HashSet::new(), Vec::new());
    let mut blocks = VecDeque::from(vec![Vec::new(); delay]);
    copies_at_rush_hour(&mut stage, |stage, pays| {
        for (seat, fare) in pays {
            match seat {
                0 => stage.refuse_fare(0, &fare, Refusal::NotReady),
                1 if (patient || held.len() < room) && seen.insert(fare.transfer.id()) => held.push(fare),
                _ if !seen.contains(&fare.transfer.id()) => stage.refuse_fare(seat, &fare, Refusal::Busy),
                _ => {}
            }
        }
        blocks.push_back(held.drain(..room.min(held.len())).collect());
        let block = blocks.pop_front().unwrap();
        paid += block.len() as u64;
        if !block.is_empty() {
            stage.reply(A, 1, Settled::paying(&block).fast());
        }
    });
    (paid, stage.session.counters())
}

#[test]
fn copies_that_bring_no_receipt_stay_within_the_budgets_when_the_leader_of_a_full_shard_refuses_clients() {
    for room in [0, 2, 6, 12, 20] {
        for (delay, patient) in [(0, false), (0, true), (3, false), (3, true)] {
            let (paid, Counters { hedges, resends, .. }) = rush_hour_with_a_refusing_leader(room, delay, patient);
            let case =
                format!("room {room}, delay {delay}, {patient}: {hedges} hedges, {resends} resends, {paid} receipts");
            // Time alone pays for 8 hedges at once and 10 a second, and for 256 resends at once and 100 a second.
            assert!(hedges - paid <= 28 + paid / 20 && resends <= 456 + paid / 4, "{case}");
            assert!(paid >= 30 * room as u64, "the gate is held back: {case}");
        }
    }
}

#[test]
fn a_refused_fare_is_not_hedged_again_while_its_first_hedge_is_on_its_way() {
    let mut stage = Stage::new();
    stage.pay(&fare(0));
    let mut to_a_follower = Vec::new();
    for step in 0..100 {
        for seat in stage.paid_to() {
            match seat {
                0 => stage.refuse_fare(0, &fare(0), Refusal::NotReady),
                1 => to_a_follower.push(10 * step),
                _ => {}
            }
        }
        stage.wait_ms(10);
    }
    assert!(matches!(to_a_follower[..], [first, again] if again - first >= 490), "at {to_a_follower:?} ms");
}

/// Twenty fares, 5 ms apart. Those that `served` names get their receipts in that order, one every 40 ms.
fn hedges_while_serving(served: impl Iterator<Item = usize>) -> u64 {
    let (mut stage, fares) = (Stage::new(), fares(0..20));
    for fare in &fares {
        stage.pay(fare);
        stage.wait_ms(5);
    }
    for number in served {
        stage.reply(A, 0, Settled::paying(&fares[number..=number]).fast());
        stage.wait_ms(40);
    }
    stage.session.counters().hedges
}

#[test]
fn a_late_fare_is_not_hedged_while_receipts_come_in_order_but_is_once_it_is_overtaken() {
    assert_eq!(hedges_while_serving(0..8), 0);
    assert!(hedges_while_serving(1..9) > 0);
}
