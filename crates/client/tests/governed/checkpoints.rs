//! A client that starts from what another has verified.

use crate::gate::patient;
use crate::network::{A, GOV, Network, Setting, standby};
use protocol::{Action, Introduction, Invalid, Seat, Zip215};
use ridgeline_client::{Checkpoint, Done, Operation, Options, Session};
use std::sync::Arc;
use std::time::Duration;

#[test]
fn a_checkpoint_finds_a_network_whose_genesis_validators_are_all_gone_and_a_forged_one_misleads_nobody() {
    let mut network = Network::start(Setting::paused(1, 14));
    let first = [network.committee(GOV).keys(), network.committee(A).keys()].concat();
    let early = network.gate.session.checkpoint();
    for &validator in &first {
        network.carry_out(Action::Replace { validator, standby: None });
    }
    network.until("all the old keys are erased", |it| first.iter().all(|key| it.machines[key].retired));
    assert!(matches!(network.perform(Operation::Govern(None)), Done::Govern(Ok(_))));
    let checkpoint = network.gate.session.checkpoint();

    network.replace_session(patient());
    assert!(matches!(network.perform(Operation::Govern(None)), Done::Govern(Err(_))), "the genesis was enough");
    let now = network.now().moment;
    network.gate.session.restore(checkpoint.clone(), now).unwrap();
    network.gate.session.restore(early, now).unwrap();
    assert_eq!(network.gate.session.checkpoint(), checkpoint);
    network.open_gates();
    network.audit();

    let impostor = standby(99).1;
    let restore = |change: &dyn Fn(&mut Checkpoint)| {
        let (mut forged, mut session) =
            (checkpoint.clone(), Session::new(&network.genesis, patient(), Arc::new(Zip215)));
        change(&mut forged);
        let verdict = session.restore(forged, now);
        assert_eq!(**session.directory(), network.genesis.directory);
        assert_ne!(session.committees().lineage(GOV).unwrap().latest().member(Seat::new(0)), &impostor);
        verdict.unwrap_err()
    };
    let in_the_directory =
        |it: &mut Checkpoint| it.directory.as_mut().unwrap().0.committees[0].members[0] = impostor.clone();
    assert_eq!(restore(&in_the_directory), Invalid::BadProof);
    restore(&|it| {
        in_the_directory(it);
        let (directory, reading) = it.directory.as_mut().unwrap();
        reading.roots.directory = directory.hash();
        reading.at.header.state = reading.roots.hash();
    });
    restore(&|it| {
        let Introduction::Succession(succession) = &mut it.introductions[0] else { panic!() };
        succession.next.members[0] = impostor.clone();
    });
    restore(&|it| it.introductions.clear());
}

#[test]
fn a_lagging_validator_cannot_show_a_directory_that_is_older_than_the_checkpoint() {
    let mut network = Network::start(Setting::paused(1, 1));
    let lagging = network.leader(GOV);
    network.meddle(move |from, to, _| from != lagging && to != lagging);
    network.carry_out(Action::Replace { validator: network.leader(A), standby: None });
    let version = network.state().directory().version;
    while network.gate.session.directory().version < version {
        network.perform(Operation::Govern(None));
    }
    let checkpoint = network.gate.session.checkpoint();

    network.replace_session(Options { max_header_age: Duration::from_secs(3600), ..patient() });
    network.gate.session.restore(checkpoint, network.now().moment).unwrap();
    let Done::Govern(Ok(governed)) = network.perform(Operation::Govern(None)) else { panic!("nobody answered") };
    assert!(governed.state.directory().version >= version);
}
