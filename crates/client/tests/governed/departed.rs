//! G3: a validator that comes back after the directory has forgotten it erases its key, and learns nothing else.

use crate::network::{A, B, Disk, GATE, GOV, Network, Setting, millis, secs, standby};
use protocol::wire::{Archived, CatchUp, Membership, PartId, PeerMessage, Request};
use protocol::{Action, Epoch, Height, NetworkId, PublicKey, SecretKey, ShardId};
use std::sync::mpsc;
use validator::{Acquaintances, Input};

fn start(shards: usize, standbys: u64) -> Network {
    let mut network = Network::start(Setting::paused(shards, standbys));
    network.is_quiet = true;
    network
}

fn pass_an_hour(network: &mut Network) {
    network.leap(secs(3700));
    network.until("they are forgotten", |network| network.state().directory().notices.leaving.is_empty());
    network.wait(secs(2));
}

fn assert_erased_on_return(mut network: Network, keys: &[PublicKey]) {
    pass_an_hour(&mut network);
    network.boot(keys.to_vec());
    network.wait(secs(30));
    for (key, machine) in &network.machines {
        assert!(machine.retired || !keys.contains(key), "it has kept its key");
        assert!(!machine.retired || network.state().directory().validators().all(|it| it.key != *key));
    }
}

fn replace_while_down(network: &mut Network, shard: ShardId) -> PublicKey {
    let validator = network.committee(shard).keys()[3];
    network.kill([validator]);
    network.carry_out(Action::Replace { validator, standby: None });
    validator
}

#[test]
fn a_validator_that_is_down_for_over_an_hour_after_its_replacement_erases_its_key() {
    let mut network = start(1, 3);
    // The second is not in the genesis's committee, and the third is governance's own.
    let keys = [A, A, GOV].map(|shard| replace_while_down(&mut network, shard));
    assert_erased_on_return(network, &keys);
}

#[test]
fn so_does_one_that_the_genesis_lacks_and_whose_disk_is_empty_or_was_never_used() {
    let mut network = start(1, 0);
    let add = |network: &mut Network, number| {
        let (key, member) = standby(number);
        network.order(Action::AddStandby { member, site: None });
        network.install(key.clone(), None);
        network.until("it is spare", |it| it.state().spares().iter().any(|spare| spare.key == key.public()));
        key.public()
    };
    let seated = add(&mut network, 0);
    replace_while_down(&mut network, A);
    add(&mut network, 1);
    assert_eq!(replace_while_down(&mut network, A), seated);
    network.machine(seated).disk = Disk::default();
    let spare = add(&mut network, 2);
    network.wait(secs(2));
    network.kill([spare]);
    network.carry_out(Action::RemoveStandby { key: spare });
    assert_erased_on_return(network, &[seated, spare]);
}

#[test]
fn so_do_those_of_a_shard_that_retired() {
    let mut network = start(2, 0);
    let keys = network.committee(B).keys();
    network.kill(keys[5..].to_vec());
    network.carry_out(Action::Retire { shard: B });
    assert_erased_on_return(network, &keys[5..]);
}

#[test]
fn so_does_one_that_knows_nobody_in_governance_once_it_has_contacts() {
    let mut network = start(1, 1);
    let sleeper = replace_while_down(&mut network, A);
    for (number, validator) in (1..).zip(network.committee(GOV).keys()) {
        let (key, member) = standby(number);
        network.order(Action::AddStandby { member, site: None });
        network.install(key, None);
        network.until("it is spare", |network| !network.state().spares().is_empty());
        network.carry_out(Action::Replace { validator, standby: None });
    }
    network.machine(sleeper).contacts = network.committee(GOV).members.to_vec();
    pass_an_hour(&mut network);
    network.boot([sleeper]);
    network.until("it has erased its key", |network| network.machines[&sleeper].retired);
}

/// A liar shows it a true directory from before it was admitted, which does not list it either.
#[test]
fn an_old_directory_erases_no_key() {
    let mut network = start(1, 1);
    network.carry_out(Action::GrantAccess { key: standby(9).1.key });
    let old = network.foremost(GOV).chain().bulletin().unwrap();
    let (secret, member) = standby(1);
    network.order(Action::AddStandby { member, site: None });
    network.install(secret.clone(), None);
    network.until("it is spare", |network| network.state().spares().len() == 2);
    network.wait(secs(2));

    let ((told, lies), key) = (mpsc::channel(), secret.public());
    network.kill([key]);
    network.meddle(move |_, to, message| {
        if let (true, PeerMessage::Membership(Membership::Bulletin(bulletin))) = (to == key, message) {
            **bulletin = old.clone();
            told.send(()).unwrap();
        }
        true
    });
    network.boot([key]);
    network.wait(secs(5));
    assert!(lies.try_iter().count() > 0 && !network.machines[&key].retired);
}

/// Its folder was first used in another network, which listed it in an earlier version than this one does.
#[test]
fn the_acquaintances_of_another_network_erase_no_key() {
    let mut network = start(1, 1);
    (8..10).for_each(|number| _ = network.carry_out(Action::GrantAccess { key: standby(number).1.key }));
    let old = network.foremost(GOV).chain().bulletin().unwrap();
    let (secret, member) = standby(1);
    let (key, (told, lies)) = (secret.public(), mpsc::channel());
    network.order(Action::AddStandby { member: member.clone(), site: None });
    network.install(secret, None);
    network.kill([key]);
    network.machine(key).acquaintances = Acquaintances {
        network: Some(NetworkId([9; 16])),
        directory_version: 1,
        validators: vec![member],
        committee: None,
        handover: None,
    };
    network.meddle(move |_, to, message| {
        if let (true, PeerMessage::Membership(Membership::Bulletin(bulletin))) = (to == key, message) {
            **bulletin = old.clone();
            told.send(()).unwrap();
        }
        true
    });
    network.boot([key]);
    network.wait(secs(5));
    assert!(lies.try_iter().count() > 0);
    assert!(!network.machines[&key].retired, "it has erased a key that is listed");
}

/// N3: nobody else has the shard's last blocks.
#[test]
fn the_forgotten_validators_of_a_retired_shard_keep_their_keys_until_the_archive_has_its_blocks() {
    let mut network = start(2, 0);
    let (archive, keys) = (SecretKey::derived("archive", 0), network.committee(B).keys());
    network.order(Action::AddArchive { key: archive.public() });
    network.wait(secs(3));
    network.kill(keys[5..].to_vec());
    network.carry_out(Action::Retire { shard: B });
    network.kill(keys[..3].to_vec());
    pass_an_hour(&mut network);
    network.boot(keys);
    network.wait(secs(30));
    assert_eq!(keys.map(|key| network.machines[&key].retired), [false; 7]);

    let height = network.state().directory().retirement(B).unwrap().history.height;
    let word = Archived::sign(&network.committee(B).scope, height, &archive);
    for key in keys {
        network.give(key, Input::Connected(GATE, protocol::fixtures::access_key().public()), millis(1));
        network.give(key, Input::Request(GATE, Request::Archived { ticket: 0, word }), secs(1));
    }
    network.until("all have erased their keys", |network| keys.iter().all(|key| network.machines[key].retired));
}

fn want_bulletin() -> PeerMessage {
    PeerMessage::Membership(Membership::WantBulletin { version: 0, known: [Epoch(0); 2] })
}

#[test]
fn a_thief_with_four_retired_keys_does_not_keep_a_fifth_from_being_erased() {
    let mut network = start(1, 5);
    let [sleeper, stolen @ ..] = [A; 5].map(|shard| replace_while_down(&mut network, shard));
    pass_an_hour(&mut network);
    let governance = network.committee(GOV).keys();
    for step in 0..10_000 {
        for (to, thief) in governance.into_iter().flat_map(|to| stolen.map(|thief| (to, thief))) {
            network.give(to, Input::Message(thief, want_bulletin()), millis(1));
        }
        network.wait(millis(1));
        network.boot((step == 100).then_some(sleeper));
    }
    assert!(network.machines[&sleeper].retired, "it has kept its key");
}

/// Two liars in each of two shards ask all of governance as often as they are answered.
#[test]
fn nor_do_four_listed_keys() {
    let mut network = start(2, 1);
    let sleeper = replace_while_down(&mut network, A);
    pass_an_hour(&mut network);
    let liars = [A, B].map(|shard| network.committee(shard).keys()[..2].to_vec()).concat();
    let governance = network.committee(GOV).keys();
    for step in 0..40 {
        for (to, &liar) in governance.into_iter().flat_map(|to| liars.iter().map(move |liar| (to, liar))) {
            network.give(to, Input::Message(liar, want_bulletin()), millis(1));
        }
        network.wait(millis(100));
        network.boot((step == 1).then_some(sleeper));
        network.wait(millis(150));
    }
    assert!(network.machines[&sleeper].retired, "it has kept its key");
}

/// An answer that comes late is not taken, so the wait must not depend on who else asks, or has asked and gone.
#[test]
fn retired_keys_that_stay_connected_are_answered_within_half_a_second_and_at_most_16_a_second() {
    let mut network = start(1, 12);
    let keys = [A; 12].map(|shard| replace_while_down(&mut network, shard));
    pass_an_hour(&mut network);
    let ((overheard, answers), host) = (mpsc::channel(), network.committee(GOV).keys()[0]);
    network.meddle(move |from, to, _| {
        if from == host && keys.contains(&to) {
            overheard.send(to).unwrap();
        }
        !keys.contains(&from) && !keys.contains(&to)
    });
    network.boot(keys);

    keys.iter().for_each(|&key| network.give(host, Input::Message(key, want_bulletin()), millis(1)));
    keys[1..5].iter().for_each(|&key| network.give(host, Input::LinkDown(key), millis(1)));
    network.wait(millis(250));
    let mut answered = Vec::from_iter(answers.try_iter());
    assert_eq!(answered.len(), 4);
    network.wait(millis(250));
    answered.extend(answers.try_iter());
    assert_eq!(answered, [&keys[..1], &keys[5..]].concat());
}

#[test]
fn a_departed_key_gets_bulletins_from_governance_and_nothing_else_from_anyone() {
    let mut network = start(1, 2);
    let stolen = [A, GOV].map(|shard| replace_while_down(&mut network, shard));
    pass_an_hour(&mut network);
    let governance = network.committee(GOV).keys();
    let hosts = |key| Vec::from_iter(network.machines.iter().filter(|it| it.1.validator.is_some() && it.1.admits(key)));
    assert!(stolen.into_iter().flat_map(hosts).all(|(key, _)| governance.contains(key)));

    // The thief runs the old validators, and hears what is sent to them.
    let (overheard, answers) = mpsc::channel();
    network.meddle(move |from, to, message| {
        let is_theirs = stolen.contains(&to) && !stolen.contains(&from);
        is_theirs.then(|| overheard.send(message.clone()).unwrap()).is_none()
    });
    network.boot(stolen);
    let wants = [
        CatchUp::WantFinal { from: Height(1) },
        CatchUp::WantPast { from: Height(1), top: None },
        CatchUp::WantPart(PartId { height: Height(0), index: 0 }),
    ];
    for (thief, want) in stolen.into_iter().flat_map(|key| wants.clone().map(|want| (key, want))) {
        network.give(governance[0], Input::Message(thief, PeerMessage::CatchUp(want)), millis(1));
    }
    network.wait(secs(10));
    let answers: Vec<_> = answers.try_iter().collect();
    assert!(!answers.is_empty());
    assert!(answers.iter().all(|it| matches!(it, PeerMessage::Membership(Membership::Bulletin(_)))), "{answers:?}");
}
