//! G4: the policy asks before it acts. Liars can neither answer with old reports, nor keep the question from a shard.

use crate::network::{A, B, GOV, Network, Setting, millis, secs};
use crate::shifted;
use governance::Cause;
use protocol::wire::{Oversight, PeerMessage};
use protocol::*;
use std::sync::mpsc;
use std::time::Duration;
use validator::Input;

/// Five of governance are suspended with their clocks, for as long as `outage` takes. The two others lie. They keep the
/// reports, the answers to challenges too, and send them to the leader that much later.
/// `watch` sees the 150 s after that.
fn suspend_governance_and_replay(
    network: &mut Network,
    is_kept: fn(&Health) -> bool,
    outage: impl FnOnce(&mut Network),
    mut watch: impl FnMut(&mut Network),
) {
    let (governors, (overhear, overheard)) = (network.committee(GOV).keys(), mpsc::channel());
    let suspended: Vec<_> = governors[2..].iter().map(|&key| (key, network.machine(key).validator.take())).collect();
    network.meddle(move |from, _, message| {
        if let PeerMessage::Oversight(Oversight::Health(report)) = message
            && !governors.contains(&from)
            && is_kept(&report.health)
        {
            overhear.send(report.clone()).unwrap();
        }
        true
    });
    let began = network.now().time;
    outage(network);
    let behind = network.now().time.since(began);
    let behind_ms = -(behind.as_millis() as i64);
    governors.into_iter().for_each(|key| network.set_clock(key, behind_ms));
    for (key, validator) in suspended {
        let machine = network.machine(key);
        (machine.validator, machine.frozen_for) = (validator, behind);
    }

    let mut kept = Vec::new();
    for _ in 0..750 {
        network.wait(millis(200));
        kept.extend(overheard.try_iter());
        let (then, leader) = (shifted(network.now().time, behind_ms), network.leader(GOV));
        for report in kept.extract_if(.., |it| it.health.time <= then) {
            let from = report.health.validator;
            network.give(leader, Input::Message(from, PeerMessage::Oversight(Oversight::Health(report))), millis(0));
        }
        watch(network);
    }
}

/// `lost` validators of A are down for the first 45 s of governance's outage. Returns what the policy decides after it.
fn decided_by_old_reports(mut network: Network, lost: usize) -> Vec<Cause> {
    let (victims, before, mut is_heard) =
        (network.committee(A).keys()[3..][..lost].to_vec(), network.causes().len(), false);
    let outage = |network: &mut Network| {
        network.kill(victims.clone());
        network.wait(secs(45));
        network.boot(victims);
        network.wait(secs(15));
    };
    suspend_governance_and_replay(
        &mut network,
        |_| true,
        outage,
        |it| is_heard |= it.state().assess(A).absent_ms[3] >= 30_000,
    );
    assert!(is_heard, "the reports of the outage were not heard, so this shows nothing");
    network.causes().split_off(before)
}

fn settled_network(standbys: u64) -> Network {
    let mut network = Network::quiet(Setting::unpaused(4, standbys));
    network.wait(secs(10));
    network
}

#[test]
fn a_governance_that_was_suspended_evicts_nobody_by_old_reports() {
    assert_eq!(decided_by_old_reports(settled_network(1), 1), []);
}

#[test]
fn a_governance_that_was_suspended_marks_and_drains_no_shard_by_old_reports() {
    assert_eq!(decided_by_old_reports(settled_network(1), 3), []);
}

/// The challenge was about a death in another shard. A's trouble both begins and ends in governance's outage.
#[test]
fn a_governance_that_was_suspended_just_after_a_challenge_evicts_nobody_by_old_reports() {
    let mut network = settled_network(2);
    network.kill([network.committee(B).key(Seat::new(4))]);
    network.until("it is replaced", |network| network.state().totals().seats_replaced == 1);
    let causes = decided_by_old_reports(network, 1);
    let is_evicted = causes.iter().any(|cause| matches!(cause, Cause::Dead { .. }));
    assert!(!is_evicted, "a validator that is well is replaced");
}

/// Nobody lies. Governance hears no report once its clocks are behind.
#[test]
fn a_governance_whose_clocks_are_behind_dismisses_no_standby_that_is_well() {
    let mut network = settled_network(1);
    network.kill([network.committee(A).key(Seat::new(4))]);
    network.until("a standby is chosen", |network| !network.state().seatings().is_empty());
    let governors = network.committee(GOV).keys();
    let suspended = governors.map(|key| (key, network.machine(key).validator.take()));
    network.wait(secs(60));
    for (key, validator) in suspended {
        network.set_clock(key, -60_000);
        let machine = network.machine(key);
        (machine.validator, machine.frozen_for) = (validator, secs(60));
    }
    network.wait(secs(40));
    assert_eq!(network.erased_keys(), 0, "the standby has erased its key");
}

/// A is marked before governance's outage. It runs for a while in that, and then stops again.
#[test]
fn old_reports_take_no_mark_off_a_shard_that_is_stalled() {
    let mut network = settled_network(0);
    let victims = network.committee(A).keys()[4..].to_vec();
    network.kill(victims.clone());
    network.until("it is marked", |network| network.state().directory().is_stalled(A));
    network.wait(secs(60));
    let outage = |network: &mut Network| {
        network.boot(victims.clone());
        network.wait(secs(30));
        network.kill(victims);
        network.wait(secs(30));
    };
    suspend_governance_and_replay(
        &mut network,
        |_| true,
        outage,
        |network| {
            assert!(network.state().directory().is_stalled(A), "its mark is off");
        },
    );
}

/// The answers are true, and on their way when the outage begins. The validator comes back in it.
#[test]
fn a_validator_that_came_back_while_governance_was_suspended_keeps_its_seat() {
    fixtures::expected_failure("clocks-x2", "a validator that is well is replaced", || {
        let mut network = settled_network(1);
        let victim = network.committee(A).key(Seat::new(4));
        network.meddle(|_, _, message| {
            !matches!(message, PeerMessage::Oversight(Oversight::Health(it)) if it.health.directory_version > 0)
        });
        network.kill([victim]);
        network.until("it asks", |network| network.state().directory().version > 0);
        network.wait(secs(1));
        assert_eq!(network.causes(), []);
        let outage = |network: &mut Network| {
            network.wait(secs(3));
            network.boot([victim]);
            network.wait(secs(57));
        };
        suspend_governance_and_replay(&mut network, |_| true, outage, |_| ());
        assert_eq!(network.causes(), [], "a validator that is well is replaced");
    });
}

/// The liars send the reports of the shard, and keep back those of its standby. Returns whether that is dismissed.
fn is_standby_dismissed_after(outage: Duration) -> bool {
    let mut network = settled_network(1);
    network.kill([network.committee(A).key(Seat::new(4))]);
    network.until("a standby is chosen", |network| !network.state().seatings().is_empty());
    suspend_governance_and_replay(
        &mut network,
        |it| it.observations().is_some(),
        |network| network.wait(outage),
        |_| (),
    );
    network.causes().iter().any(|cause| matches!(cause, Cause::NeverCaughtUp { .. }))
}

#[test]
fn liars_get_no_standby_dismissed_by_a_governance_that_is_a_minute_behind() {
    assert!(!is_standby_dismissed_after(secs(60)));
}

/// The answers that they have kept come while the challenge is open.
#[test]
fn liars_get_no_standby_dismissed_by_a_governance_that_is_20_s_behind() {
    fixtures::expected_failure("clocks-x2", "a standby that is well is dismissed", || {
        assert!(!is_standby_dismissed_after(secs(20)), "a standby that is well is dismissed");
    });
}

/// Nothing is due before the outage. The validator dies in it, and comes back 3 s after governance has asked.
/// Returns whether it is replaced, by answers that are as old as the outage was long.
fn is_replaced_after_it_came_back(outage: Duration) -> bool {
    let mut network = settled_network(1);
    let (victim, mut is_back) = (network.committee(A).key(Seat::new(4)), false);
    let outage = |network: &mut Network| {
        network.kill([victim]);
        network.wait(outage);
    };
    let come_back = |network: &mut Network| {
        if !is_back && network.state().directory().version > 0 {
            network.wait(secs(3));
            assert_eq!(network.causes(), []);
            network.boot([victim]);
            is_back = true;
        }
    };
    suspend_governance_and_replay(&mut network, |_| true, outage, come_back);
    assert!(is_back, "governance did not ask, so this shows nothing");
    network.causes().iter().any(|cause| matches!(cause, Cause::Dead { .. }))
}

#[test]
fn liars_get_no_validator_replaced_late_by_a_governance_that_is_a_minute_behind() {
    assert!(!is_replaced_after_it_came_back(secs(60)));
}

#[test]
fn liars_get_no_validator_replaced_late_by_a_governance_that_is_30_s_behind() {
    fixtures::expected_failure("clocks-x2", "a validator that is well is replaced", || {
        assert!(!is_replaced_after_it_came_back(secs(30)), "a validator that is well is replaced");
    });
}

/// Governance's leader and the next in line give no bulletins, and no stream leaves governance. Two of A, which go on
/// voting, report nothing.
fn network_among_liars() -> Network {
    let mut network = settled_network(1);
    let (governors, members) = (network.committee(GOV).keys(), network.committee(A).keys());
    assert_eq!(network.leader(GOV), governors[0]);
    network.meddle(move |from, _, message| match message {
        PeerMessage::Relay(_) => !governors.contains(&from),
        PeerMessage::Oversight(Oversight::Bulletin(_)) => !governors[..2].contains(&from),
        PeerMessage::Oversight(Oversight::Health(_)) => !members[..2].contains(&from),
        _ => true,
    });
    network
}

/// Returns how long it takes from the challenge to a decision.
fn decides_among_liars(trouble: fn(&mut Network, &[PublicKey]), word: &str) -> Duration {
    let mut network = network_among_liars();
    let members = network.committee(A).keys();
    trouble(&mut network, &members);
    network.until("it asks", |network| network.state().directory().version > 0);
    network.until("it decides", |network| network.causes().iter().any(|cause| cause.word() == word))
}

#[test]
fn two_liars_of_governance_and_two_of_the_shard_put_no_decision_off_for_long() {
    let slow = |network: &mut Network, members: &[PublicKey]| {
        members[4..].iter().for_each(|&key| network.machine(key).delay = millis(200))
    };
    let waits = [
        decides_among_liars(|network, members| network.kill([members[6]]), "dead"),
        decides_among_liars(|network, members| network.kill(members[4..].to_vec()), "stalled"),
        decides_among_liars(slow, "slow"),
    ];
    assert!(waits.iter().all(|&it| it < secs(6)), "{waits:?}");
}

#[test]
fn two_liars_of_governance_and_two_of_the_shard_keep_no_mark_on_for_long() {
    let mut network = network_among_liars();
    let victims = network.committee(A).keys()[4..].to_vec();
    network.kill(victims.clone());
    network.until("it is marked", |network| network.state().directory().is_stalled(A));
    network.wait(secs(5));
    network.boot(victims);
    let waited = network.until("its mark is off", |network| !network.state().directory().is_stalled(A));
    assert!(waited < secs(6), "{waited:?}");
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
