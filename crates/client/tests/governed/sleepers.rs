//! M5: a whole shard is down while keys leave governance. A thief has five that sat together, which the shard has never
//! known, and one that it knows, with which to connect. The thief is the first to speak to it.

use crate::network::{A, B, GOV, Network, Setting, millis, secs, standby};
use protocol::merkle::{Log, Proof};
use protocol::wire::{Membership, PeerMessage, Relay};
use protocol::*;
use std::sync::mpsc;
use validator::Input;

struct Thief {
    keys: Vec<(Seat, SecretKey)>,
    /// A true one, from the time when those keys sat.
    bulletin: Bulletin,
    successions: Vec<Succession>,
    /// The shard's place in governance's stream.
    cursor: u64,
}

impl Thief {
    fn sign(&self, digest: Hash) -> Vec<(Seat, Signature)> {
        self.keys.iter().map(|(seat, key)| (*seat, key.sign(&digest))).collect()
    }

    /// It says that the shard has retired.
    fn false_bulletin(&self) -> PeerMessage {
        let mut bulletin = self.bulletin.clone();
        bulletin.directory.version = 1_000;
        bulletin.directory.apply(&Change::Retire(A, HistoryRoot::default()));
        bulletin.roots.directory = bulletin.directory.hash();
        let FinalHeader { header, certificate } = &mut bulletin.at;
        header.state = bulletin.roots.hash();
        certificate.statement = Statement { kind: Kind::Commit, block: header.id(), ..certificate.statement };
        certificate.signatures = self.sign(certificate.statement.digest(&fixtures::committee(GOV).scope));
        PeerMessage::Membership(Membership::Bulletin(Box::new(bulletin)))
    }

    /// It founds a shard of the thief's, and orders all buckets handed over to that.
    fn false_slice(&self) -> PeerMessage {
        let members = std::array::from_fn(|seat| standby(100 + seat as u64).1);
        let (run, route) = (Run::covering(Bucket::all())[0], Route { shard: B, generation: Generation(1) });
        let entries = vec![
            StreamEntry::Change(Box::new(Change::Committee(Committee { members, ..fixtures::committee(B) }))),
            StreamEntry::Order(Box::new(Order::HandOver { run, to: B })),
            StreamEntry::Change(Box::new(Change::Routes(vec![(run, route)]))),
        ];
        let log: Log = (0..self.cursor).map(|_| Hash::ZERO).chain(entries.iter().map(StreamEntry::hash)).collect();
        let sent = self.cursor + entries.len() as u64;
        let (counts, stream) = (StreamCounts { sent, received: 0 }, log.root());
        let link = Link { peer: A, counts, stream, sent_value: 0, received_value: 0, peer_epoch: Epoch(0) };
        let links: Log = [link.hash()].into_iter().collect();
        let mut source = fixtures::attest(&Header { links: links.root(), ..self.bulletin.at.header.clone() });
        source.signatures = self.sign(source.attestation().digest(&fixtures::committee(GOV).scope));
        let (link_proof, entries_proof) = (links.prove(0..1, 1), log.prove(self.cursor..sent, sent));
        let slice = Slice { successions: self.successions.clone(), source, link, link_proof, entries, entries_proof };
        PeerMessage::Relay(Relay::Slice(Box::new(slice)))
    }
}

fn replace_five_of_governance(network: &mut Network, first_standby: u64) {
    for (number, &validator) in (first_standby..).zip(&network.committee(GOV).keys()[..QUORUM]) {
        let (key, member) = standby(number);
        network.order(Action::AddStandby { member, site: None });
        network.install(key, None);
        network.until("it is spare", |network| !network.state().spares().is_empty());
        network.carry_out(Action::Replace { validator, standby: None });
    }
    network.wait(secs(2));
}

/// The shard holds all the accounts.
fn sleep_while_keys_leave() -> (Network, Thief) {
    let mut network = Network::start(Setting::paused(1, 0));
    network.is_quiet = true;
    network.wait(secs(2));
    let cursor = network.foremost(A).chain().tip().counts(GOV).received;
    network.kill(fixtures::committee(A).keys());
    network.order(Action::GoOnWithout { shard: A });
    replace_five_of_governance(&mut network, 0);
    let chain = network.foremost(GOV).chain();
    let seats = Seat::all().zip(chain.committee().keys()).take(QUORUM);
    let thief = Thief {
        keys: seats.map(|(seat, key)| (seat, network.machines[&key].key.clone())).collect(),
        bulletin: chain.bulletin().unwrap(),
        successions: chain.slice(A, cursor, Epoch(0)).unwrap().successions,
        cursor,
    };
    replace_five_of_governance(&mut network, 5);
    (network, thief)
}

/// For half a minute the validators hear the thief, and at most each other. Then they have a minute with the true governance.
fn wake(network: &mut Network, thief: &Thief, hear_each_other: bool, lies: &[PeerMessage]) {
    let (sleepers, known) = (fixtures::committee(A).keys(), fixtures::committee(GOV).keys()[0]);
    let speakers = Vec::from_iter(thief.keys.iter().map(|(_, key)| key.public()).chain([known]));
    network.meddle(move |from, to, _| match (sleepers.contains(&from), sleepers.contains(&to)) {
        (true, true) => hear_each_other,
        (one, other) => one == other,
    });
    network.boot(sleepers);
    for _ in 0..120 {
        for (to, lie) in sleepers.into_iter().flat_map(|to| lies.iter().map(move |lie| (to, lie))) {
            for &from in &speakers {
                if network.machines[&to].admits(from) {
                    network.give(to, Input::Message(from, lie.clone()), millis(1));
                }
            }
        }
        network.wait(millis(250));
    }
    network.meddle(|_, _, _| true);
    network.wait(secs(60));
}

fn assert_keys_are_kept(network: &Network) {
    let erased = fixtures::committee(A).keys().iter().filter(|key| network.machines[key].retired).count();
    assert!(erased == 0, "{erased} have erased their keys");
}

#[test]
fn a_shard_that_slept_keeps_its_keys_whatever_bulletin_old_keys_sign() {
    let (mut network, thief) = sleep_while_keys_leave();
    wake(&mut network, &thief, false, &[thief.false_bulletin()]);
    fixtures::expected_failure("money-x26", "7 have erased their keys", || assert_keys_are_kept(&network));
}

/// No key is erased here, so no rule on erasing can mend it.
#[test]
fn a_shard_that_slept_keeps_its_accounts_whatever_orders_old_keys_give() {
    let (mut network, thief) = sleep_while_keys_leave();
    wake(&mut network, &thief, true, &[thief.false_slice()]);
    assert_keys_are_kept(&network);
    let links = network.foremost(A).chain().links();
    let given: u128 = links.filter(|link| link.peer == B).map(|link| link.sent_value).sum();
    let all: u128 = crate::gate::funding().map(|(_, amount)| u128::from(amount.0)).sum();
    fixtures::expected_failure("money-x26", "100% of the money", || {
        assert!(given == 0, "its final blocks have given the thief {}% of the money", given * 100 / all);
    });
}

/// Its own final blocks show that it is empty by the time that it is told that it has retired.
#[test]
fn a_shard_that_slept_keeps_its_keys_though_old_keys_empty_it_first() {
    let (mut network, thief) = sleep_while_keys_leave();
    wake(&mut network, &thief, true, &[thief.false_slice(), thief.false_bulletin()]);
    fixtures::expected_failure("money-x26", "7 have erased their keys", || assert_keys_are_kept(&network));
}

/// Nobody goes on without A. Once it has set one key aside, it hears of governance only through a liar there. That one
/// passes on previews and true successions, but no entry, so A's directory goes on listing the first keys.
fn three_keys_are_to_leave_while_a_runs(misses_the_first: bool) {
    let mut network = Network::start(Setting::paused(1, 3));
    network.is_quiet = true;
    network.wait(secs(2));
    let ([of_a, first], bulletin) =
        ([A, GOV].map(|shard| network.committee(shard).keys()), network.foremost(GOV).chain().bulletin().unwrap());
    let replace = |seat: usize| Action::Replace { validator: first[seat], standby: Some(standby(seat as u64).1.key) };
    let mut last;
    if misses_the_first {
        // A's answer to that word is late. When it arrives, the word lapses.
        let is_slice = |it: &PeerMessage| matches!(it, PeerMessage::Relay(Relay::Slice(_)));
        network.meddle(move |from, _, it| !(is_slice(it) && of_a.contains(&from)));
        network.order(Action::GoOnWithout { shard: A });
        let version = network.state().directory().version;
        network.until("A has heard", |it| it.foremost(A).chain().directory().version == version);
        network.meddle(move |from, to, _| of_a.contains(&from) == of_a.contains(&to));
        last = network.order(replace(0));
        network.see_seated(last);
    } else {
        last = network.order(replace(0));
        network.until("A has heard", |it| it.foremost(A).chain().tip().counts(GOV).sent > 0);
    }
    let (overheard, slices) = mpsc::channel();
    network.meddle(move |from, to, message| {
        let is_cut = of_a.contains(&to) && !of_a.contains(&from);
        if is_cut && let PeerMessage::Relay(Relay::Slice(slice)) = message {
            overheard.send(slice.clone()).unwrap();
        }
        !is_cut
    });
    for seat in [1, 2, 3] {
        for _ in 0..200 {
            network.wait(millis(100));
            for slice in slices.try_iter() {
                let entries_proof = Proof { len: slice.link.counts.sent, start: 0, outside: vec![slice.link.stream] };
                let empty = Box::new(Slice { entries: Vec::new(), entries_proof, ..Slice::clone(&slice) });
                let lie =
                    if slice.previewed().is_some() && seat > 1 { Relay::Preview(slice) } else { Relay::Slice(empty) };
                network.give(network.leader(A), Input::Message(first[6], PeerMessage::Relay(lie)), millis(1));
            }
        }
        if seat < 3 {
            let is_seated = network.committee(GOV).keys()[seat - 1] == standby(seat as u64 - 1).1.key;
            assert!(is_seated, "replacement {seat} waits");
            last = network.order(replace(seat));
        }
    }
    assert_eq!(network.foremost(A).chain().directory().committee(GOV).unwrap().keys(), first);

    let is_stolen =
        |(seat, key): &(Seat, PublicKey)| seat.index() >= 5 || network.committee(GOV).seat_of(key).is_none();
    let keys = Seat::all().zip(first).filter(is_stolen).map(|(seat, key)| (seat, network.machines[&key].key.clone()));
    let thief = Thief { keys: keys.collect(), bulletin, successions: Vec::new(), cursor: 0 };
    wake(&mut network, &thief, false, &[thief.false_bulletin()]);
    assert_keys_are_kept(&network);
    network.see_through(last);
    network.audit();
}

#[test]
fn a_shard_that_runs_lets_no_three_keys_leave_the_governance_in_its_directory() {
    three_keys_are_to_leave_while_a_runs(false);
}

/// It has set no key aside for the first change, and only a slice without entries has shown it.
#[test]
fn nor_if_the_first_left_under_a_word_that_has_lapsed_since() {
    three_keys_are_to_leave_while_a_runs(true);
}
