//! G3.

use crate::gate::patient;
use crate::network::{A, B, Disk, GOV, Network, Setting, millis, secs, standby};
use governance::{Cause, Refused};
use protocol::wire::{ConsensusMessage, PeerMessage, Relay, ValidatorState};
use protocol::{
    Action, Committees, Epoch, Header, Introduction, Invalid, MAX_SUCCESSIONS, PublicKey, SEATS, Seat, Zip215, codec,
    fixtures,
};
use ridgeline_client::{BadReceipt, Operation, SavedReceipt};

fn replace(validator: PublicKey) -> Action {
    Action::Replace { validator, standby: None }
}

#[test]
fn all_seven_seats_are_replaced_and_old_receipts_still_verify() {
    let mut network = Network::start(Setting::paused(1, 7));
    network.open_gates();
    let (first, old_receipt) = (network.committee(A), network.gate.fares[0].answer.clone().unwrap().0);
    let began = network.now().moment;
    for key in first.keys() {
        assert!(network.carry_out(replace(key)) < secs(5));
    }
    network.until("all the old keys are erased", |it| first.keys().iter().all(|key| it.machines[key].retired));
    assert!(network.gate.longest_wait(began, network.now().moment) < secs(1));
    let fast = network.foremost(A).status().fast_certificates;
    network.until("all seven sign", |network| network.foremost(A).status().fast_certificates > fast + 50);
    network.audit();

    let mut committees = network.gate.session.committees().clone();
    let new_receipt = network.gate.fares.last().unwrap().answer.clone().unwrap().0;
    for (receipt, has_left) in [(old_receipt, true), (new_receipt, false)] {
        SavedReceipt::new(&receipt, &committees).verify(&network.genesis).unwrap();
        let verdict = SavedReceipt::new(&receipt, &committees).verify_knowing(network.genesis.network, &mut committees);
        assert_eq!(verdict, if has_left { Err(BadReceipt::RetiredKeys(Box::new(receipt))) } else { Ok(receipt) });
    }
    let tip = network.foremost(A).chain().final_header().unwrap().header.clone();
    let by_the_old_keys = fixtures::finalize(&Header { epoch: first.epoch, signers: first.signers(), ..tip });
    assert!(Committees::new(&network.genesis).verify(by_the_old_keys.clone(), &Zip215).is_ok());
    assert!(matches!(committees.verify(by_the_old_keys, &Zip215), Err(Invalid::OutsideEpoch(_))));

    // A client that knows only the genesis finds nobody at home, and turns to governance.
    network.replace_session(patient());
    network.open_gates();
    network.audit();
}

#[test]
fn governance_replaces_all_its_own_and_a_late_standby_still_finds_it() {
    let mut network = Network::start(Setting::paused(2, 7));
    network.open_gates();
    let first = network.committee(GOV).keys();
    first.into_iter().for_each(|key| _ = network.carry_out(replace(key)));
    network.until("all the old keys are erased", |it| first.iter().all(|key| it.machines[key].retired));

    let (key, member) = standby(7);
    network.order(Action::AddStandby { member, site: None });
    network.install(key, None);
    network.until("it reports", |network| network.state().spares().len() == 1);
    network.carry_out(replace(network.leader(A)));
    network.audit();

    network.replace_session(patient());
    network.order(Action::Resume);
}

#[test]
fn a_standby_may_restart_at_any_step_even_on_an_empty_disk() {
    for (step, loses_its_disk) in (0..5).flat_map(|step| [(step, false), (step, true)]) {
        let mut network = Network::start(Setting::paused(1, 1));
        network.open_gates();
        let (incoming, outgoing) = (standby(0).1.key, network.committee(A).key(Seat::new(3)));
        let decision = network.order(replace(outgoing));
        network.until("the step is reached", |network| {
            let validator = network.validator(incoming).unwrap();
            match step {
                0 => true,
                1 => validator.status().standing == ValidatorState::Unseated,
                2 => validator.chain().has_state(),
                3 => validator.status().seat.is_some(),
                _ => validator.status().fast_certificates > 20,
            }
        });
        network.kill([incoming]);
        if loses_its_disk {
            network.machine(incoming).disk = Disk::default();
        }
        network.wait(millis(300));
        network.boot([incoming]);
        network.see_through(decision);
        network.until("it signs", |network| network.is_active(incoming));
        let rejoined = network.foremost(A).chain().tip().last_rejoin(Seat::new(3)).is_some();
        assert_eq!(rejoined, loses_its_disk, "R3, at step {step}");
        network.audit();
    }
}

#[test]
fn a_standby_that_dies_while_catching_up_is_dismissed_and_its_key_is_never_taken_again() {
    let mut network = Network::start(Setting::paused(1, 1));
    let (before, member) = (network.committee(A), standby(0).1);
    let decision = network.order(replace(before.key(Seat::new(2))));
    network.kill([member.key]);
    network.see_through(decision);

    assert_eq!(network.committee(A), before);
    assert_eq!(network.state().decisions().last().unwrap().cause, Cause::NeverCaughtUp { standby: member.key });
    let again = Action::AddStandby { member: member.clone(), site: None };
    assert_eq!(network.state().plan(&again), Err(Refused::KeyTaken(member.key)));
    network.boot([member.key]);
    network.until("it has erased its key", |network| network.machines[&member.key].retired);
}

#[test]
fn a_new_endpoint_reaches_the_committee_the_directory_and_the_other_shards() {
    let mut network = Network::start(Setting::paused(2, 0));
    network.open_gates();
    let (seat, endpoint) = (Seat::new(0), String::from("elsewhere.invalid:7000"));
    let validator = network.committee(A).key(seat);
    network.carry_out(Action::SetEndpoint { validator, endpoint: endpoint.clone() });
    network.until("the other shard knows", |network| {
        let other = network.foremost(B).chain();
        other.directory().committee(A).unwrap().member(seat).endpoint == endpoint
    });
    assert!(network.is_active(validator) && network.state().totals().seats_replaced == 0);
    network.audit();
}

/// It never learns that it is replaced, and answers every report. So would one that lies.
#[test]
fn a_shard_that_missed_a_whole_new_governance_finds_it_though_one_of_the_old_still_answers() {
    let mut network = Network::start(Setting::paused(2, 7));
    let (sleepers, old) = (network.committee(A).keys(), network.committee(GOV).keys());
    network.kill(sleepers);
    network.order(Action::GoOnWithout { shard: A });
    network.meddle(move |from, to, _| {
        ![(from, to), (to, from)].iter().any(|(one, other)| *one == old[6] && !sleepers.contains(other))
    });
    old.into_iter().rev().for_each(|validator| _ = network.carry_out(replace(validator)));
    network.until("six have retired", |network| old[..6].iter().all(|key| network.machines[key].retired));

    network.boot(sleepers);
    network.open_gates();
    network.until("the shard hears from governance", |network| {
        network.foremost(A).chain().directory().committee(GOV) == Some(&network.committee(GOV))
    });
    assert!(network.is_active(old[6]));
    network.audit();
}

/// X5. One shard gets no slice meanwhile. Another is added afterwards, and has acknowledged nothing yet.
#[test]
fn shards_catch_up_page_by_page_with_more_changes_of_keys_than_a_slice_holds() {
    const CHANGES: usize = 2 * MAX_SUCCESSIONS + 3;
    let mut network = Network::start(Setting::paused(2, (CHANGES + SEATS) as u64));
    let known_to_a = |network: &Network| network.foremost(A).chain().tip().peer_committee(GOV).unwrap().epoch;
    let deaf = network.committee(A).keys();
    network.meddle(move |_, to, message| !(deaf.contains(&to) && matches!(message, PeerMessage::Relay(_))));
    network.order(Action::GoOnWithout { shard: A });
    for seat in (0..CHANGES).map(|change| Seat::new(change % SEATS)) {
        network.carry_out(replace(network.committee(GOV).key(seat)));
    }
    assert_eq!(known_to_a(&network), Epoch(0));

    network.meddle(|_, _, message| {
        let carried = match message {
            PeerMessage::Relay(Relay::Slice(slice)) => slice.successions.len(),
            PeerMessage::Relay(Relay::Successions(page)) => page.successions.len(),
            _ => 0,
        };
        assert!(carried <= MAX_SUCCESSIONS);
        true
    });
    network.until("it knows who governs", |network| known_to_a(network) == network.committee(GOV).epoch);
    network.carry_out(Action::AddShard { standbys: Vec::new() });
    network.open_gates();
    network.audit();
}

/// The arithmetic of "Successions in pages" in journal/decisions/epochs.md.
#[test]
fn a_shard_carries_its_own_changes_of_keys_and_with_its_warrant_all_of_governances() {
    let mut network = Network::start(Setting::paused(1, 3 + SEATS as u64 + 2));
    let replace_first = |network: &mut Network, shard, count| {
        network.committee(shard).keys().into_iter().take(count).for_each(|key| _ = network.carry_out(replace(key)));
    };
    replace_first(&mut network, GOV, 3);
    network.carry_out(Action::AddShard { standbys: Vec::new() });
    replace_first(&mut network, B, 2);

    let carried = network.foremost(B).chain().bulletin().unwrap().introductions;
    let [Introduction::Warrant(founding), own @ ..] = &carried[..] else { panic!("{carried:?}") };
    assert_eq!((founding.successions.len(), own.len()), (3, 2));
    for succession in founding.successions.iter().chain(own.iter().filter_map(Introduction::succession)) {
        let addresses: usize = succession.next.members.iter().map(|member| member.endpoint.len()).sum();
        let dependencies = 10 * succession.end.header.dependencies.len();
        assert!(codec::encoded_len(succession) - addresses - dependencies <= 1_273 - 21 * SEATS);
    }
}

#[test]
fn a_spare_with_an_empty_disk_takes_a_dead_seat_and_is_counted_for_nothing_else() {
    let mut network = Network::start(Setting::unpaused(1, 1));
    let (spare, dead) = (standby(0).1.key, network.committee(A).keys()[6]);
    network.kill([spare]);
    network.machine(spare).disk = Disk::default();
    network.boot([spare]);
    network.wait(secs(10));
    assert!(network.state().spares().is_empty());

    network.kill([dead]);
    network
        .until("it has the seat", |network| network.committee(A).seat_of(&spare).is_some() && network.is_active(spare));
    network.open_gates();
    network.audit();
}

/// The only ledger shard is down while all of governance is replaced, by standbys that it knows or by later ones.
fn sleep_through_a_new_governance(knows_the_standbys: bool) -> Network {
    let mut network = Network::start(Setting::paused(1, if knows_the_standbys { 7 } else { 0 }));
    network.is_quiet = true;
    let (sleepers, old) = (network.committee(A).keys(), network.committee(GOV).keys());
    network.kill(sleepers);
    network.order(Action::GoOnWithout { shard: A });
    for (key, member) in (0..7).map(standby).filter(|_| !knows_the_standbys) {
        network.order(Action::AddStandby { member, site: None });
        network.install(key, None);
    }
    network.until("seven are spare", |network| network.state().spares().len() == 7);
    old.into_iter().for_each(|key| _ = network.carry_out(replace(key)));
    network.until("all have retired", |network| old.iter().all(|key| network.machines[key].retired));
    network
}

fn wake_and_find_governance(mut network: Network) {
    network.boot(protocol::fixtures::committee(A).keys());
    network.wait(secs(120));
    assert!(!network.state().directory().is_stalled(A), "two minutes later governance has not heard of the shard");
}

#[test]
fn a_lone_shard_finds_a_whole_new_governance_among_the_standbys_that_it_knew() {
    wake_and_find_governance(sleep_through_a_new_governance(true));
}

#[test]
fn a_lone_shard_finds_a_governance_of_strangers_by_its_contacts() {
    let mut network = sleep_through_a_new_governance(false);
    let contacts = network.committee(GOV).members.to_vec();
    protocol::fixtures::committee(A)
        .keys()
        .into_iter()
        .for_each(|key| network.machine(key).contacts = contacts.clone());
    wake_and_find_governance(network);
}

#[test]
fn a_lone_shard_finds_a_governance_of_strangers_by_itself() {
    let network = sleep_through_a_new_governance(false);
    protocol::fixtures::expected_failure("rescue-x1", "has not heard of the shard", || {
        wake_and_find_governance(network)
    });
}

/// Governance seats a newcomer. Only that one and seats 0 to 2 see the next block become final, and then they lose their disks.
fn stop_governance_on_a_handover() -> (Network, [PublicKey; SEATS]) {
    let mut network = Network::start(Setting::paused(2, 1));
    let (mut keys, newcomer) = (network.committee(GOV).keys(), standby(0).1.key);
    let leaving = std::mem::replace(&mut keys[6], newcomer);
    let emptied = [keys[0], keys[1], keys[2], newcomer];
    network.meddle(move |from, to, message| match message {
        _ if !emptied.contains(&from) || emptied.contains(&to) => true,
        PeerMessage::Consensus(ConsensusMessage::Certificate(it)) => it.statement.epoch == Epoch(0),
        _ => true,
    });
    let (command, now) = (network.endorse(replace(leaving)), network.now());
    network.gate.session.start(Operation::Govern(Some(Box::new(command))), secs(3), now);
    network.until("the newcomer remembers the new keys", |network| {
        network.machines[&newcomer].acquaintances.validators.get(6).is_some_and(|it| it.key == newcomer)
    });
    network.kill(emptied.into_iter().chain([leaving]));
    emptied.iter().for_each(|&key| network.machine(key).disk = Disk::admitted());
    network.wait(secs(1));
    network.meddle(|_, _, _| true);
    assert_eq!(network.foremost(GOV).chain().final_header().unwrap().header.epoch, Epoch(0));
    (network, keys)
}

#[test]
fn a_newcomer_without_a_disk_finds_a_governance_that_stopped_on_the_block_that_seated_it() {
    let (mut network, keys) = stop_governance_on_a_handover();
    network.boot(keys);
    network.wait(secs(120));
    let standing = network.validator(keys[6]).unwrap().status().standing;
    fixtures::expected_failure("muster-x22", "it is still a standby", || {
        assert!(standing != ValidatorState::Standby, "it is still a standby");
    });
}

/// The way out that the known issue names.
#[test]
fn that_newcomer_finds_governance_once_its_acquaintances_are_deleted() {
    let (mut network, keys) = stop_governance_on_a_handover();
    network.machine(keys[6]).acquaintances = Default::default();
    network.boot(keys);
    network.until("all seven sign", |network| keys.iter().all(|&key| network.is_active(key)));
    network.open_gates();
    network.audit();
}
