//! R6: a standby whose machine has ever rebooted is in doubt. Seating it must not cost its shard the quorum.

use crate::network::{A, B, GOV, Network, Setting, millis, secs, standby};
use crate::stolen_keys::replace_three;
use protocol::wire::{CatchUp, Membership, PeerMessage, Relay, ValidatorState};
use protocol::{Action, Entry, Height, PublicKey, ShardId, StreamEntry};
use std::sync::{Arc, Mutex};
use validator::Input;

/// They are still in doubt when they are given a shard.
fn with_rebooted_standbys(count: u64) -> Network {
    let mut network = Network::start(Setting::paused(1, count));
    network.keeps_spares_in_doubt = true;
    reboot_standbys(network, count)
}

fn reboot_standbys(mut network: Network, count: u64) -> Network {
    network.is_quiet = true;
    let keys = Vec::from_iter((0..count).map(|number| standby(number).1.key));
    network.crash(keys.clone(), true);
    network.boot(keys);
    network.wait(secs(5));
    network
}

fn standing(network: &Network, key: PublicKey) -> ValidatorState {
    network.validator(key).unwrap().status().standing
}

fn runs(network: &mut Network, shard: ShardId) -> bool {
    network.wait(secs(30));
    network.now().time.since(network.foremost(shard).chain().tip().time()) < secs(3)
}

#[test]
fn a_standby_that_has_rebooted_takes_a_sound_seat_beside_two_faults() {
    for shard in [A, GOV] {
        let mut network = with_rebooted_standbys(1);
        let first = network.committee(shard).keys();
        network.order(Action::Replace { validator: first[2], standby: None });
        network.kill([first[5], first[6]]);
        assert!(runs(&mut network, shard), "the newcomer waits for a rejoin that needs its own vote");
        assert_eq!(network.state().totals().seats_replaced, 1);
        network.open_gates();
        network.audit();
    }
}

/// Two of A are dead, and the order to seat the standby is made and held up. Returns the standby.
fn hold_up_the_seating(network: &mut Network) -> PublicKey {
    let first = network.committee(A).keys();
    let is_seat =
        |it: &StreamEntry| matches!(it, StreamEntry::Order(it) if matches!(**it, protocol::Order::Seat { .. }));
    network
        .meddle(move |_, _, it| !matches!(it, PeerMessage::Relay(Relay::Slice(it)) if it.entries.iter().any(is_seat)));
    network.order(Action::Replace { validator: first[2], standby: None });
    network.kill([first[5], first[6]]);
    network.until("the seat is to change", |it| it.state().seatings()[0].ordered);
    network.wait(millis(100));
    standby(0).1.key
}

#[test]
fn so_does_one_that_is_killed_after_its_seating_was_ordered() {
    let mut network = with_rebooted_standbys(1);
    let newcomer = hold_up_the_seating(&mut network);
    network.kill([newcomer]);
    network.boot([newcomer]);
    network.meddle(|_, _, _| true);
    assert!(runs(&mut network, A));
    assert_eq!(standing(&network, newcomer), ValidatorState::Active);
}

/// It may sit and sign before governance hears of that.
#[test]
fn a_standby_that_follows_a_shard_is_not_called_spare() {
    let mut network = with_rebooted_standbys(1);
    let newcomer = hold_up_the_seating(&mut network);
    let nonce = network.state().report(&newcomer).unwrap().rejoin.unwrap();
    assert!(!network.state().is_spare_since(&newcomer, nonce));
}

/// The copy holds the very nonce that the seating names, and none of the votes.
#[test]
fn a_seating_clears_no_copy_of_the_newcomers_disk_after_a_reboot() {
    let mut network = with_rebooted_standbys(1);
    let newcomer = hold_up_the_seating(&mut network);
    let copy = network.machine(newcomer).disk.clone();
    network.meddle(|_, _, _| true);
    assert!(runs(&mut network, A) && network.is_active(newcomer));
    // No peer gives it away.
    network.meddle(|_, _, it| !matches!(it, PeerMessage::Consensus(protocol::wire::ConsensusMessage::RollAnswer(_))));
    network.crash([newcomer], true);
    network.machine(newcomer).disk = copy;
    network.boot([newcomer]);
    assert!(!runs(&mut network, A));
    assert_eq!(standing(&network, newcomer), ValidatorState::InDoubt);
}

/// R1: the bookmark is wrong, as when a machine is put back with its memory. Only the peers can tell.
#[test]
fn the_roll_call_exposes_such_a_copy_that_a_bookmark_vouches_for() {
    for has_rebooted in [false, true] {
        let mut network = if has_rebooted { with_rebooted_standbys(1) } else { Network::start(Setting::paused(1, 1)) };
        network.is_quiet = true;
        let newcomer = hold_up_the_seating(&mut network);
        let copy = network.machine(newcomer).disk.clone();
        network.meddle(|_, _, _| true);
        network.until("it signs", |it| it.is_active(newcomer));
        network.wait(secs(2));
        network.kill([newcomer]);
        network.machine(newcomer).disk = copy;
        network.boot([newcomer]);
        network
            .until("it is judged", |it| it.is_active(newcomer) || standing(it, newcomer) == ValidatorState::Recovering);
        assert_eq!(standing(&network, newcomer), ValidatorState::Recovering, "it had rebooted: {has_rebooted}");
    }
}

/// R3: its seating, or a rejoin that the same process has asked for since, shows that the snapshot is of its own branch.
#[test]
fn a_newcomer_that_its_seating_has_cleared_stays_cleared_by_a_restart_and_a_snapshot() {
    for rejoins_unawares in [false, true] {
        let mut network = with_rebooted_standbys(1);
        let (newcomer, first) = (standby(0).1.key, network.committee(A).keys());
        network.carry_out(Action::Replace { validator: first[2], standby: None });
        network.until("it signs", |it| it.is_active(newcomer));
        network.wait(secs(3));
        let rejoin = network.validator(newcomer).unwrap().replica().rejoin().unwrap();
        network.kill([newcomer]);
        network.wait(secs(1));
        if rejoins_unawares {
            let forward = PeerMessage::Forward(vec![Entry::Rejoin(rejoin.clone())]);
            network.give(network.leader(A), Input::Message(newcomer, forward), millis(1));
        } else {
            network.rejoin_needlessly(A, first[3]);
        }
        network.until("the epoch has ended", |it| it.committee(A).epoch > rejoin.epoch);
        network.open_gates();
        let gone = Height(network.foremost(A).chain().tip().id().height.0 + 50);
        network.until("only snapshots are left", |network| {
            let peers = network.committee(A).keys().into_iter().filter(|&key| key != newcomer);
            peers.map(|key| &network.machines[&key].disk).all(|it| it.oldest_snapshot() > Some(gone) && !it.holds(gone))
        });
        network.audit();
        network.meddle(move |_, to, message| {
            if let PeerMessage::CatchUp(answer) = message
                && matches!(answer, CatchUp::Final(run) if run.blocks.first().is_some_and(|it| it.header.height <= gone))
                && to == newcomer
            {
                *answer = CatchUp::Gone;
            }
            true
        });
        network.boot([newcomer]);
        network.until("it has a snapshot", |it| it.machines[&newcomer].disk.newest_snapshot() > Some(gone));
        assert!(network.validator(newcomer).unwrap().replica().voting().is_cleared(), "it must rejoin once more");
        network.until("it signs", |it| it.is_active(newcomer));
    }
}

/// One of the seven dies as it is chosen.
fn a_shard_is_added_with(mut network: Network) -> (Network, u64) {
    let decision = network.order(Action::AddShard { standbys: Vec::new() });
    network.kill([standby(6).1.key]);
    network.wait(secs(60));
    (network, decision)
}

#[test]
fn a_shard_is_added_from_standbys_that_have_rebooted_though_one_dies() {
    let mut network = Network::start(Setting::paused(1, 7));
    network.kill(network.committee(GOV).keys()[5..].to_vec());
    let (network, decision) = a_shard_is_added_with(reboot_standbys(network, 7));
    assert!(network.state().is_done(decision), "the six wait for the seventh");
}

#[test]
fn a_shard_is_rescued_by_standbys_that_have_rebooted_though_one_dies() {
    let mut network = reboot_standbys(Network::start(Setting::paused(1, 3)), 3);
    let first = network.committee(A).keys();
    network.kill(first[..3].to_vec());
    network.until("it is marked", |it| it.state().directory().is_stalled(A));
    let decision = network.order(Action::Rescue { shard: A, survivors: first[3..].to_vec() });
    network.kill([standby(2).1.key]);
    network.wait(secs(60));
    assert!(network.state().is_done(decision), "the six wait for the seventh");
    network.open_gates();
    network.audit();
}

/// A founder votes, and is put back to the disk that it had as a spare. It takes itself for one, since it gets no bulletin
/// until the end. No peer gives it away, and two of its shard are dead, so no rejoin clears it.
#[test]
fn the_disk_that_a_founder_had_as_a_spare_stays_in_doubt() {
    let mut network = Network::start(Setting::paused(1, 7));
    let (founder, governance) = (standby(0).1.key, network.committee(GOV).keys());
    let last_asked = Arc::new(Mutex::new(None));
    let note = last_asked.clone();
    network.meddle(move |from, _, it| {
        if let PeerMessage::Membership(Membership::AmSpare(nonce)) = it
            && from == founder
        {
            *note.lock().unwrap() = Some(*nonce);
        }
        true
    });
    let mut network = reboot_standbys(network, 7);
    let (copy, earlier) = (network.machine(founder).disk.clone(), last_asked.lock().unwrap().unwrap());
    network.carry_out(Action::AddShard { standbys: Vec::new() });
    assert!(runs(&mut network, B) && network.is_active(founder));
    network.kill([5, 6].map(|number| standby(number).1.key));

    let note = last_asked.clone();
    network.meddle(move |from, to, it| match it {
        PeerMessage::Membership(Membership::AmSpare(nonce)) if from == founder => {
            *note.lock().unwrap() = Some(*nonce);
            true
        }
        PeerMessage::Membership(Membership::Bulletin(_)) => to != founder,
        _ => true,
    });
    network.crash([founder], true);
    network.machine(founder).disk = copy;
    network.machine(founder).acquaintances = Default::default();
    network.boot([founder]);
    network.wait(secs(5));
    assert_eq!(standing(&network, founder), ValidatorState::Standby);
    let nonce = last_asked.lock().unwrap().unwrap();
    assert!(nonce != earlier && network.state().report(&founder).unwrap().rejoin == Some(nonce));
    // All seven repeat what they said to the earlier process, four lie, and so do those of another shard.
    let liars = governance[..4].iter().copied().chain(network.committee(A).keys()).map(|key| (key, nonce));
    for (from, nonce) in governance.map(|key| (key, earlier)).into_iter().chain(liars) {
        network.give(founder, Input::Message(from, PeerMessage::Membership(Membership::StillSpare(nonce))), millis(1));
    }
    network.wait(millis(10));
    network.meddle(|_, _, it| !matches!(it, PeerMessage::Consensus(protocol::wire::ConsensusMessage::RollAnswer(_))));
    assert!(!runs(&mut network, B));
    assert_eq!(standing(&network, founder), ValidatorState::InDoubt);
}

/// M5: the same, but three keys have left governance, as the founder's acquaintances show. They and two liars speak first.
#[test]
fn nor_do_old_keys_of_governance_clear_it_if_it_knows_that_they_have_left() {
    let mut network = Network::start(Setting::paused(1, 10));
    network.is_quiet = true;
    let first = network.committee(GOV).keys();
    replace_three(&mut network, GOV);
    let founders = Vec::from_iter(network.state().spares().iter().map(|it| it.key));
    let (founder, copy) = (founders[0], network.machine(founders[0]).disk.clone());
    network.carry_out(Action::AddShard { standbys: Vec::new() });
    assert!(runs(&mut network, B) && network.is_active(founder));
    network.kill(founders[5..].to_vec());

    let asked = Arc::new(Mutex::new(None));
    let note = asked.clone();
    network.meddle(move |from, to, it| {
        if let PeerMessage::Membership(Membership::AmSpare(nonce)) = it
            && (from, to) == (founder, first[6])
        {
            *note.lock().unwrap() = Some(*nonce);
        }
        to != founder
    });
    network.crash([founder], true);
    network.machine(founder).disk = copy;
    network.boot([founder]);
    network.until("a liar has the nonce", |_| asked.lock().unwrap().is_some());
    let answer = PeerMessage::Membership(Membership::StillSpare(asked.lock().unwrap().unwrap()));
    for from in [0, 1, 2, 5, 6].map(|seat| first[seat]) {
        assert!(network.machine(founder).admits(from));
        network.give(founder, Input::Message(from, answer.clone()), millis(1));
    }
    network.wait(millis(10));
    // No peer has seen its ballots.
    network.meddle(|_, _, it| {
        if let PeerMessage::Consensus(protocol::wire::ConsensusMessage::RollAnswer(answer)) = it {
            (answer.ballots, answer.report, answer.certificates) = Default::default();
        }
        true
    });
    assert!(!runs(&mut network, B), "a disk that has forgotten its votes signs again");
    assert_eq!(standing(&network, founder), ValidatorState::InDoubt);
}

/// Three of those who answered have left, so the standbys ask their successors.
#[test]
fn standbys_that_have_rebooted_found_a_shard_after_governance_has_changed() {
    let mut network = reboot_standbys(Network::start(Setting::paused(1, 10)), 10);
    replace_three(&mut network, GOV);
    network.wait(secs(5));
    let last = network.state().spares()[6].key;
    let decision = network.order(Action::AddShard { standbys: Vec::new() });
    network.kill([last]);
    network.see_through(decision);
}

/// The control, and the way out for founders that are chartered while they are in doubt.
#[test]
fn it_is_if_none_has_rebooted_or_once_the_seventh_is_back() {
    let (network, decision) = a_shard_is_added_with(Network::start(Setting::paused(1, 7)));
    assert!(network.state().is_done(decision));
    let (mut network, decision) = a_shard_is_added_with(with_rebooted_standbys(7));
    network.boot([standby(6).1.key]);
    network.see_through(decision);
}
