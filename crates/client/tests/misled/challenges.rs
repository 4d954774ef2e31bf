//! G4: the policy asks before it acts. Liars can neither answer with old reports, nor keep the question from a shard.

use crate::network::{A, GOV, Network, Setting, millis, secs};
use crate::shifted;
use governance::Cause;
use protocol::wire::{Oversight, PeerMessage};
use protocol::*;
use std::sync::mpsc;
use validator::Input;

/// Five of governance are suspended for a minute, with their clocks. Meanwhile `lost` validators of A are down for 45 s.
/// The two others lie. They keep every report, the answers to challenges too, and send it to the leader a minute late.
fn suspend_governance_and_replay(lost: usize) {
    const BEHIND_MS: i64 = -60_000;
    let mut network = Network::quiet(Setting::unpaused(4, 1));
    network.wait(secs(10));
    let (governors, victims) = (network.committee(GOV).keys(), network.committee(A).keys()[3..][..lost].to_vec());
    let (overhear, overheard) = mpsc::channel();
    let suspended: Vec<_> = governors[2..].iter().map(|&key| (key, network.machine(key).validator.take())).collect();
    network.meddle(move |from, _, message| {
        if let PeerMessage::Oversight(Oversight::Health(report)) = message
            && !governors.contains(&from)
        {
            overhear.send(report.clone()).unwrap();
        }
        true
    });
    network.kill(victims.clone());
    network.wait(secs(45));
    network.boot(victims);
    network.wait(secs(15));
    governors.into_iter().for_each(|key| network.set_clock(key, BEHIND_MS));
    for (key, validator) in suspended {
        let machine = network.machine(key);
        (machine.validator, machine.frozen_for) = (validator, millis(BEHIND_MS.unsigned_abs()));
    }

    let (mut kept, mut is_heard) = (Vec::new(), false);
    for _ in 0..750 {
        network.wait(millis(200));
        kept.extend(overheard.try_iter());
        let (then, leader) = (shifted(network.now().time, BEHIND_MS), network.leader(GOV));
        for report in kept.extract_if(.., |it| it.health.time <= then) {
            let from = report.health.validator;
            network.give(leader, Input::Message(from, PeerMessage::Oversight(Oversight::Health(report))), millis(0));
        }
        is_heard |= network.state().assess(A).absent_ms[3] >= 30_000;
    }
    assert!(is_heard, "the reports of the outage were not heard, so this shows nothing");
    assert_eq!(network.causes(), [], "every validator was back before governance was");
}

#[test]
fn a_governance_that_was_suspended_evicts_nobody_by_old_reports() {
    suspend_governance_and_replay(1);
}

#[test]
fn a_governance_that_was_suspended_marks_and_drains_no_shard_by_old_reports() {
    suspend_governance_and_replay(3);
}

/// This is more than leaders can do (X3).
#[test]
fn a_death_is_confirmed_at_once_though_governances_stream_is_held_back() {
    let mut network = Network::quiet(Setting::unpaused(1, 1));
    let governors = network.committee(GOV).keys();
    network.meddle(move |from, _, message| !(governors.contains(&from) && matches!(message, PeerMessage::Relay(_))));
    network.kill([network.committee(A).key(Seat::new(4))]);
    network.until("it asks", |network| network.state().directory().version > 0);
    let waited = network.until("it decides", |network| !network.causes().is_empty());
    assert!(matches!(network.causes()[..], [Cause::Dead { .. }]) && waited < secs(1), "after {waited:?}");
    assert_eq!(network.foremost(A).chain().directory().version, 0);
}
