//! G4: the policy asks before it acts. Liars can neither answer with old reports, nor keep the question from a shard.

use crate::network::{A, B, GOV, Network, Setting, millis, secs};
use crate::shifted;
use governance::Cause;
use protocol::wire::{Membership, PeerMessage};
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
        if let PeerMessage::Membership(Membership::Health(report)) = message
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
            network.give(leader, Input::Message(from, PeerMessage::Membership(Membership::Health(report))), millis(0));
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
            !matches!(message, PeerMessage::Membership(Membership::Health(it)) if it.health.directory_version > 0)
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

/// Governance's `wrong` seats are suspended for a minute with their clocks, just after it has asked about a dead validator.
/// That one comes back. The network holds every later report for that minute, and then gives it to all of governance.
fn is_late_under_wrong_clocks(wrong: impl IntoIterator<Item = usize>) -> bool {
    let mut network = settled_network(1);
    let (governors, victim) = (network.committee(GOV).keys(), network.committee(A).key(Seat::new(4)));
    let leader = governors.iter().position(|&key| key == network.leader(GOV)).unwrap();
    let (hold, held) = mpsc::channel();
    network.meddle(move |from, _, message| match message {
        PeerMessage::Membership(Membership::Health(it))
            if !governors.contains(&from) && it.health.directory_version > 0 =>
        {
            hold.send(it.clone()).unwrap();
            false
        }
        _ => true,
    });
    network.kill([victim]);
    network.until("it asks", |network| network.state().directory().version > 0);
    network.wait(secs(1));
    let wrong = wrong.into_iter().map(|seat| governors[(leader + seat) % SEATS]);
    let suspended = Vec::from_iter(wrong.map(|key| (key, network.machine(key).validator.take())));
    network.wait(secs(3));
    network.boot([victim]);
    network.wait(secs(57));
    for (key, validator) in suspended {
        network.set_clock(key, -60_000);
        let machine = network.machine(key);
        (machine.validator, machine.frozen_for) = (validator, secs(60));
    }
    let mut kept = Vec::new();
    for _ in 0..300 {
        network.wait(millis(200));
        kept.extend(held.try_iter());
        let then = shifted(network.now().time, -60_000);
        for report in kept.extract_if(.., |it| it.health.time <= then) {
            let message = PeerMessage::Membership(Membership::Health(report.clone()));
            for to in governors {
                network.give(to, Input::Message(report.health.validator, message.clone()), millis(0));
            }
        }
    }
    network.causes().iter().any(|cause| matches!(cause, Cause::Dead { .. }))
}

/// L6: a block needs five votes, and so three right clocks that bear out its time. By that time the answers are too old.
#[test]
fn two_wrong_clocks_make_no_decision_late() {
    for pair in [[0, 1], [0, 6], [1, 2], [3, 5]] {
        assert!(!is_late_under_wrong_clocks(pair), "{pair:?}, counted from the leader");
    }
    assert!(is_late_under_wrong_clocks(0..SEATS), "not even seven make it late, so this shows nothing");
}

/// Five are suspended with the answers on their way, so a standby is chosen. The liars send its reports, and keep back those that would call it off.
#[test]
fn liars_that_hide_a_validators_return_from_a_suspended_governance_do_not_cost_it_its_seat() {
    fn victim() -> PublicKey {
        fixtures::validator_key(A, Seat::new(4)).public()
    }
    let selections: [fn(&Health) -> bool; 2] = [
        |it| it.validator != victim(),
        |it| it.observations().is_none_or(|it| it.shard != A || it.absent_ms.iter().any(|&(_, ms)| ms > 5_000)),
    ];
    let replaced = selections.map(|is_sent| {
        let mut network = settled_network(1);
        network.meddle(|_, _, message| {
            !matches!(message, PeerMessage::Membership(Membership::Health(it)) if it.health.directory_version > 0)
        });
        network.kill([victim()]);
        network.until("it asks", |network| network.state().directory().version > 0);
        network.wait(secs(1));
        let outage = |network: &mut Network| {
            network.wait(secs(3));
            network.boot([victim()]);
            network.wait(secs(57));
        };
        suspend_governance_and_replay(&mut network, is_sent, outage, |_| ());
        assert!(network.causes().iter().any(|it| matches!(it, Cause::Dead { .. })), "so this shows nothing");
        network.committee(GOV).keys().into_iter().for_each(|key| network.set_clock(key, 0));
        network.until("no replacement is under way", |network| network.state().seatings().is_empty());
        network.state().totals().seats_replaced
    });
    assert_eq!(replaced, [0, 0]);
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
    assert!(!is_standby_dismissed_after(secs(20)), "a standby that is well is dismissed");
}

/// Nothing is wrong with A, so its reports go to governance's leader alone. The standby's never reach the log.
#[test]
fn liars_get_no_standby_of_a_well_shard_dismissed_however_far_governance_is_behind() {
    let is_dismissed = |&behind_s: &u64| {
        let mut network = settled_network(1);
        let validator = network.committee(A).key(Seat::new(4));
        network.order(Action::Replace { validator, standby: None });
        network.until("a standby is chosen", |network| !network.state().seatings().is_empty());
        let outage = |network: &mut Network| network.wait(secs(behind_s));
        suspend_governance_and_replay(&mut network, |it| it.observations().is_some(), outage, |_| ());
        network.causes().iter().any(|cause| matches!(cause, Cause::NeverCaughtUp { .. }))
    };
    assert_eq!(Vec::from_iter([12, 20, 33].into_iter().filter(is_dismissed)), [0; 0]);
}

/// Governance hears the shard unaided. But its followers cannot hold their leader to reports that are 7 s ahead (L3).
#[test]
fn a_leader_gets_no_standby_dismissed_by_a_governance_that_is_7_s_behind() {
    let mut network = settled_network(1);
    let (governors, validator) = (network.committee(GOV).keys(), network.committee(A).key(Seat::new(4)));
    governors.into_iter().for_each(|key| network.set_clock(key, -7_000));
    network.wait(secs(20));
    let liar = network.leader(GOV);
    network.meddle(move |_, to, message| {
        let PeerMessage::Membership(Membership::Health(report)) = message else { return true };
        to != liar || !matches!(report.health.condition, Condition::Following { .. })
    });
    network.order(Action::Replace { validator, standby: None });
    network.wait(secs(150));
    assert_eq!(network.erased_keys(), 0, "the standby has erased its key");

    governors.into_iter().for_each(|key| network.set_clock(key, 0));
    network.until("it is seated", |network| network.state().totals().seats_replaced == 1);
}

/// Two of A have clocks that are a minute ahead, and one of governance has one that is 9 s behind.
#[test]
fn a_few_wrong_clocks_put_no_replacement_off() {
    let mut network = settled_network(1);
    let members = network.committee(A).keys();
    members[4..6].iter().for_each(|&key| network.set_clock(key, 60_000));
    network.set_clock(network.committee(GOV).key(Seat::new(6)), -9_000);
    network.wait(secs(10));
    network.kill([members[6]]);
    network.until("it asks", |network| network.state().directory().version > 0);
    let waited = network.until("it decides", |network| !network.causes().is_empty());
    assert!(waited < secs(3), "{waited:?}");
}

/// Two of governance say that every validator is ahead. Neither of them leads.
fn let_two_say_all_are_ahead(network: &mut Network) {
    let liars = [1, 2].map(|seat| network.committee(GOV).key(Seat::new(seat)));
    let (keys, id) = (liars.map(|it| network.machine(it).key.clone()), network.committee(GOV).scope.network);
    network.meddle(move |_, _, message| {
        if let PeerMessage::Membership(Membership::Health(report)) = message
            && let Some(liar) = liars.iter().position(|&it| it == report.health.validator)
            && let Condition::Seated(observed) = &mut report.health.condition
        {
            observed.ahead_s = vec![(GOV, [u8::MAX; SEATS]), (A, [u8::MAX; SEATS])];
            **report = report.health.clone().sign(id, &keys[liar]);
        }
        true
    });
}

/// Five of governance stand still for 12 s, and then read new reports under the time from before.
#[test]
fn two_liars_and_machines_that_stood_still_put_no_replacement_off() {
    let mut network = settled_network(1);
    let_two_say_all_are_ahead(&mut network);
    network.kill([network.committee(A).key(Seat::new(4))]);
    network.wait(secs(3));
    let still = [0, 3, 4, 5, 6].map(|seat| network.committee(GOV).key(Seat::new(seat)));
    let suspended = still.map(|key| (key, network.machine(key).validator.take()));
    network.wait(secs(12));
    for (key, validator) in suspended {
        network.machine(key).validator = validator;
        network.set_clock(key, -12_000);
    }
    network.wait(millis(2_500));
    let misjudges =
        |key| network.state().report(key).and_then(Health::observations).unwrap().ahead_s.iter().any(|it| it.0 == A);
    assert!(still.iter().all(misjudges), "they found nobody ahead, so this shows nothing");
    still.into_iter().for_each(|key| network.set_clock(key, 0));
    let waited = network.until("it is replaced", |network| network.state().totals().seats_replaced == 1);
    assert!(waited < secs(5), "{waited:?}");
}

/// A validator of A dies, and so does the first standby, while those seats of governance have wrong clocks. Says whether
/// the seat is filled in 100 s. It must be once the clocks are right.
fn is_seat_filled_under(mut network: Network, offsets_ms: &[(usize, i64)]) -> bool {
    let governors = network.committee(GOV);
    offsets_ms.iter().for_each(|&(seat, ms)| network.set_clock(governors.key(Seat::new(seat)), ms));
    network.wait(secs(20));
    network.kill([network.committee(A).key(Seat::new(4))]);
    let mut first = None;
    for _ in 0..5_000 {
        network.wait(millis(20));
        if let (None, Some(seating)) = (first, network.state().seatings().first()) {
            first = Some(seating.incoming.key);
            network.kill(first);
        }
    }
    let is_filled = network.state().totals().seats_replaced == 1;
    governors.keys().into_iter().for_each(|key| network.set_clock(key, 0));
    let waited = network.until("it is filled", |network| network.state().totals().seats_replaced == 1);
    assert!(waited < secs(30), "{waited:?}");
    is_filled
}

fn network_with_two_liars() -> Network {
    let mut network = settled_network(2);
    let_two_say_all_are_ahead(&mut network);
    network
}

#[test]
fn a_dead_standby_is_passed_over_beside_two_liars_or_two_wrong_clocks() {
    assert!(is_seat_filled_under(network_with_two_liars(), &[(0, -4_000), (6, -4_000)]));
    assert!(is_seat_filled_under(settled_network(2), &[(5, -7_000), (6, -7_000)]));
}

/// Nobody lies.
#[test]
fn a_dead_standby_is_passed_over_by_a_governance_that_is_7_s_behind() {
    let is_filled = is_seat_filled_under(settled_network(2), &Vec::from_iter((0..7).map(|seat| (seat, -7_000))));
    fixtures::expected_failure("clocks-x8", "the seat stays empty", || assert!(is_filled, "the seat stays empty"));
}

#[test]
fn a_dead_standby_is_passed_over_beside_two_liars_and_a_clock_that_is_7_s_behind() {
    let is_filled = is_seat_filled_under(network_with_two_liars(), &[(6, -7_000)]);
    fixtures::expected_failure("clocks-x8", "the seat stays empty", || assert!(is_filled, "the seat stays empty"));
}

/// The leader is honest. Its clock is 4 s behind, so it hears the one that is 12 s behind.
#[test]
fn a_dead_validator_is_replaced_beside_two_liars_and_a_clock_that_is_12_s_behind() {
    let is_filled = is_seat_filled_under(network_with_two_liars(), &[(0, -4_000), (6, -12_000)]);
    assert!(is_filled, "the seat stays empty");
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
    assert!(!is_replaced_after_it_came_back(secs(30)), "a validator that is well is replaced");
}

/// Every report takes as long to reach governance as its clocks are behind, so none comes before its date.
#[test]
fn a_validator_that_came_back_while_all_reports_took_30_s_keeps_its_seat() {
    fixtures::expected_failure("clocks-x2", "a validator that is well is replaced", || {
        let mut network = settled_network(1);
        let (governors, victim) = (network.committee(GOV).keys(), network.committee(A).key(Seat::new(4)));
        let (delay, delayed) = mpsc::channel();
        network.meddle(move |from, to, message| match message {
            PeerMessage::Membership(Membership::Health(report)) if !governors.contains(&from) => {
                delay.send((to, report.clone())).unwrap();
                false
            }
            _ => true,
        });
        let suspended: Vec<_> =
            governors[2..].iter().map(|&key| (key, network.machine(key).validator.take())).collect();
        network.kill([victim]);
        network.wait(secs(30));
        governors.into_iter().for_each(|key| network.set_clock(key, -30_000));
        for (key, validator) in suspended {
            let machine = network.machine(key);
            (machine.validator, machine.frozen_for) = (validator, secs(30));
        }
        let (mut on_the_way, mut asked_in) = (Vec::new(), None);
        for step in 0..500 {
            network.wait(millis(200));
            on_the_way.extend(delayed.try_iter());
            let then = shifted(network.now().time, -30_000);
            for (to, report) in on_the_way.extract_if(.., |(_, it)| it.health.time <= then) {
                let from = report.health.validator;
                network.give(to, Input::Message(from, PeerMessage::Membership(Membership::Health(report))), millis(0));
            }
            if network.state().directory().version > 0 && step == *asked_in.get_or_insert(step) + 15 {
                assert_eq!(network.causes(), []);
                network.boot([victim]);
            }
        }
        assert!(asked_in.is_some(), "governance did not ask, so this shows nothing");
        let is_replaced = network.causes().iter().any(|cause| matches!(cause, Cause::Dead { .. }));
        assert!(!is_replaced, "a validator that is well is replaced");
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
        PeerMessage::Membership(Membership::Bulletin(_)) => !governors[..2].contains(&from),
        PeerMessage::Membership(Membership::Health(_)) => !members[..2].contains(&from),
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
