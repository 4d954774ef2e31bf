//! L3: a follower watches 16 entries at a time, and the rest wait for a place. Liars can make that queue long.

use crate::network::{A, GOV, Network, Setting, millis, secs, standby};
use crate::oversight::{leave_out, report};
use crate::shifted;
use crate::silences::Silences;
use protocol::wire::{Membership, PeerMessage};
use protocol::*;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use validator::Input;

/// Two in each of 47 other shards. Standbys' keys stand in for theirs, which spares running those shards.
const LIARS: u64 = 94;

fn network_with_liars() -> (Network, Vec<SecretKey>) {
    let mut network = Network::quiet(Setting::paused(1, LIARS));
    let liars = Vec::from_iter((0..LIARS).map(|number| standby(number).0));
    network.kill(liars.iter().map(SecretKey::public));
    (network, liars)
}

/// Each gives governance's followers a true report, and dates it as far ahead as they allow.
fn report_to_followers(network: &mut Network, liars: &[SecretKey]) {
    let (leader, time) = (network.leader(GOV), shifted(network.now().time, 4_900));
    for liar in liars {
        let report = report(liar, time, Condition::Spare);
        for follower in network.committee(GOV).keys().into_iter().filter(|&it| it != leader) {
            network.give(follower, Input::Message(liar.public(), report.clone()), millis(1));
        }
    }
}

/// The leader teaches its followers a long timeout, and takes the liars' reports just in time. It takes none of A's.
#[test]
fn a_shard_is_heard_though_governances_leader_lets_its_reports_expire_in_the_followers_queues() {
    let (mut network, liars) = network_with_liars();
    let (leader, accomplice, hidden) =
        (network.leader(GOV), network.committee(GOV).keys()[1], network.committee(A).keys());
    let held = Rc::<RefCell<BTreeMap<PublicKey, Entry>>>::default();
    let (holder, is_hiding) = (held.clone(), Rc::new(RefCell::new(false)));
    let hides = is_hiding.clone();
    let mut silences = Silences::begin(&mut network, GOV, move |from, to, message| {
        match message {
            _ if to != leader => {}
            PeerMessage::Membership(Membership::Health(_)) if *hides.borrow() && hidden.contains(&from) => {
                leave_out(message)
            }
            PeerMessage::Forward(entries) => entries.retain(|entry| {
                let Entry::Health(report) = entry else { return true };
                if hidden.contains(&report.health.validator) {
                    return !*hides.borrow();
                }
                holder.borrow_mut().insert(report.health.validator, entry.clone());
                false
            }),
            _ => {}
        }
        true
    });
    let (mut turns, mut heard_at) = (0, 0);
    for millisecond in 0..45_000 {
        silences.tick(&mut network);
        *is_hiding.borrow_mut() = millisecond > 5_000;
        if silences.elapsed_ms() == 0 && millisecond > 4_000 {
            report_to_followers(&mut network, &liars);
            turns += 1;
            if turns % 5 == 0 {
                let reports = PeerMessage::Forward(held.take().into_values().collect());
                network.give(leader, Input::Message(accomplice, reports), millis(0));
            }
        }
        if millisecond % 100 == 0 && network.state().is_beating(A) {
            heard_at = millisecond;
        }
        network.wait(millis(1));
    }
    let leads = network.leader(GOV) == leader;
    assert!(heard_at > 40_000, "the shard was last heard at {heard_at} ms of 45,000; the liar still leads: {leads}");
}

/// They report as often as governance hears them, and only to the followers. The leader's clock is nearly 5 s wrong.
#[test]
fn liars_that_fill_the_followers_queues_cannot_depose_governances_honest_leader() {
    for (offset_ms, delay_ms) in [(4_800, 0), (-4_800, 40)] {
        let (mut network, liars) = network_with_liars();
        network.set_clock(network.leader(GOV), offset_ms);
        network.committee(GOV).keys().into_iter().for_each(|key| network.machine(key).delay = millis(delay_ms));
        network.wait(secs(10));
        let before = network.foremost(GOV).status().view_changes;
        for _ in 0..100 {
            report_to_followers(&mut network, &liars);
            network.wait(millis(100));
        }
        assert_eq!(network.foremost(GOV).status().view_changes, before, "{offset_ms} ms wrong, {delay_ms} ms away");
    }
}
