//! M4, M7: a refusal that is not the shard's sheds nobody, and a full shard sheds the caller that fills it.

use crate::forge::*;
use crate::load::fares_of;
use crate::stage::Stage;
use protocol::wire::{CallerId, Limit, Refusal, Reply, Request};
use protocol::*;
use ridgeline_client::*;
use std::time::Duration;

fn gateway() -> Stage {
    Stage::with(Options { check_signatures: false, ..Options::of_gateway() })
}

fn pay_for(stage: &mut Stage, caller: u32, fare: &SignedTransfer) -> OpId {
    let op =
        stage.session.start_for(CallerId(caller), Operation::Pay(fare.clone()), Duration::from_secs(20), stage.now());
    stage.wait_ms(0);
    op
}

/// In each of 40 blocks, caller 1 sends 200 fares, of which the leader takes 40 and refuses the rest. Then caller 2 sends
/// five, which it takes. Returns how many of each caller's were shed.
fn shed_after(why: Refusal) -> [usize; 2] {
    let (mut stage, mut fares, mut ops) = (gateway(), fares_of(9_000), [Vec::new(), Vec::new()]);
    for _ in 0..40 {
        let mut block = Vec::new();
        for (caller, count, room) in [(1, 200, 40), (2, 5, 45)] {
            for fare in fares.by_ref().take(count) {
                ops[caller - 1].push(pay_for(&mut stage, caller as u32, &fare));
                for (_, sent) in stage.pays().into_iter().filter(|(seat, _)| *seat == 0) {
                    if sent == fare && block.len() < room { block.push(sent) } else { stage.refuse_fare(0, &sent, why) }
                }
            }
        }
        stage.wait_ms(50);
        stage.reply(A, 0, Settled::paying(&block).fast());
    }
    let shed = Done::Pay(Payment::Unknown(Unknown::Shed(A)));
    ops.map(|ops| ops.into_iter().filter(|&op| stage.done(op) == Some(&shed)).count())
}

#[test]
fn a_full_shard_sheds_the_caller_that_fills_it_and_no_other() {
    let [flooder, ordinary] = shed_after(Refusal::Busy);
    assert!(flooder > 5_000 && ordinary == 0, "{flooder} and {ordinary}");
}

#[test]
fn no_other_refusal_sheds_anybody() {
    for limit in [Limit::Backlog(A), Limit::Moving, Limit::Payer, Limit::Caller] {
        assert_eq!(shed_after(Refusal::Limited(limit)), [0, 0], "{limit:?}");
    }
}

#[test]
fn a_full_backlog_ends_a_fare_to_that_shard_as_unknown_on_the_word_of_three() {
    let payees_shard = gateway().session.directory().shard_of(&fare(0).transfer.payee);
    let ending = |seats: usize, to: ShardId| {
        let (mut stage, why) = (gateway(), Refusal::Limited(Limit::Backlog(to)));
        let op = stage.pay(&fare(0));
        for _ in 0..300 {
            let asked = stage.pays().into_iter().filter(|&(seat, _)| seat < seats);
            asked.for_each(|(seat, fare)| stage.refuse_fare(seat, &fare, why));
            stage.wait_ms(10);
        }
        stage.done(op).cloned()
    };
    let unknown = Payment::Unknown(Unknown::Refused(Refusal::Limited(Limit::Backlog(payees_shard))));
    assert_eq!(ending(SEATS, payees_shard), Some(Done::Pay(unknown)));
    assert_eq!((ending(2, payees_shard), ending(SEATS, ShardId(9))), (None, None));
}

/// U6.
#[test]
fn only_a_validator_that_has_answered_the_greeting_on_this_link_is_told_of_callers() {
    let mut stage = gateway();
    let is_told = |stage: &mut Stage, number| {
        stage.sent();
        pay_for(stage, 1, &fare(number));
        matches!(stage.only_request().request, Request::PayFor { caller: CallerId(1), .. })
    };
    assert!(!is_told(&mut stage, 0) && !is_told(&mut stage, 1));
    stage.reply(A, 0, Reply::Greeting);
    assert!(is_told(&mut stage, 2));
    stage.link_up(A, 0);
    assert!(!is_told(&mut stage, 3));
    assert_eq!(stage.greeted, [0, 0]);
}
