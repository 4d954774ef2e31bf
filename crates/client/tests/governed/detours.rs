//! M5, X5: keys that have left governance can sign other successions that lead to the keys which sit. A warrant that is true
//! in all else may hold those. They must neither decide whom an added or rescued shard obeys, nor spoil its snapshots.

use crate::gate::address;
use crate::network::{A, B, C, GATE, GOV, Network, Setting, millis, secs, standby};
use chain::{Chain, Restore};
use protocol::merkle::Log;
use protocol::wire::{Archived, CatchUp, Membership, PeerMessage, Relay, Request};
use protocol::*;
use validator::Input;

fn key_of_thief(seat: Seat) -> (SecretKey, Member) {
    standby(100 + seat.index() as u64)
}

fn after_three_keys_have_left_governance(spares: u64) -> Network {
    let mut network = Network::start(Setting::paused(2, 3 + spares));
    network.is_quiet = true;
    for validator in network.committee(GOV).keys().into_iter().take(3) {
        network.carry_out(Action::Replace { validator, standby: None });
    }
    network.wait(secs(3));
    network
}

/// By these successions the first keys handed over to seven of the thief's, and those to the true ones in `epoch`, but
/// only after every charter. The headers list `padding` dependencies.
fn detour(network: &Network, epoch: Epoch, padding: usize) -> [Succession; 2] {
    let present = Committee { epoch, ..network.committee(GOV) };
    let model = network.foremost(GOV).chain().bulletin().unwrap().at.header;
    let members = Seat::all().map(|seat| key_of_thief(seat).1).collect::<Vec<_>>().try_into().unwrap();
    let thieves = Committee { epoch: Epoch(epoch.0 - 1), members, ..present.clone() };
    let hand_over = |last: &Committee, next: &Committee, directory_version, key: &dyn Fn(Seat) -> SecretKey| {
        let (epoch, signers, successor) = (Epoch(next.epoch.0 - 1), last.signers(), Some(next.hash()));
        let dependencies = vec![(A, Height(0)); padding];
        let header = Header { epoch, signers, successor, directory_version, dependencies, ..model.clone() };
        let statement = Statement { kind: Kind::Commit, epoch, view: View(0), block: header.id() };
        // Of the first keys, these are the three that have left, and two liars.
        let signatures = [0, 1, 2, 5, 6].map(Seat::new).map(|it| (it, statement.sign(&last.scope, &key(it)).signature));
        let end = FinalHeader { header, certificate: Certificate { statement, signatures: signatures.into() } };
        Succession { end, next: next.clone() }
    };
    [
        hand_over(&fixtures::committee(GOV), &thieves, 0, &|seat| fixtures::validator_key(GOV, seat)),
        hand_over(&thieves, &present, 1 << 40, &|seat| key_of_thief(seat).0),
    ]
}

/// The victims restart, and remember who sits. A liar is the first to answer them. Its bulletin is true, but for the
/// successions. Returns the thief's committee.
fn show_a_detour(network: &mut Network, victims: &[PublicKey], padding: usize) -> Committee {
    let detour = detour(network, network.committee(GOV).epoch, padding);
    let (thieves, liar, listed) = (detour[0].next.clone(), network.committee(GOV).keys()[6], victims.to_vec());
    network.kill(victims.to_vec());
    network.meddle(move |from, to, message| match message {
        PeerMessage::Membership(Membership::Bulletin(bulletin)) if listed.contains(&to) => {
            bulletin.introductions = detour.clone().map(Introduction::from).into();
            from == liar
        }
        _ => true,
    });
    network.boot(victims.to_vec());
    network.wait(secs(15));
    network.meddle(|_, _, _| true);
    let have_reported = |network: &Network| victims.iter().all(|key| network.state().report(key).is_some());
    network.until("they have reported", have_reported);
    thieves
}

/// The thief's seven send `shard` a credit for an account of B, in governance's name.
fn assert_no_money_is_made(network: &mut Network, shard: ShardId, thieves: &Committee) {
    let payee = (0..).map(address).find(|it| network.genesis.directory.shard_of(it) == B).unwrap();
    let entry = StreamEntry::Credit(Credit { payee, amount: Amount(1_000_000_000) });
    let cursor = network.foremost(shard).chain().tip().counts(GOV).received;
    let model = network.foremost(GOV).chain().slice(shard, 0, Epoch(0)).unwrap();
    let stream: Log = (0..cursor).map(|_| Hash::ZERO).chain([entry.hash()]).collect();
    let received = network.foremost(shard).chain().tip().counts(GOV).sent;
    let link = Link { counts: StreamCounts { sent: cursor + 1, received }, stream: stream.root(), ..model.link };
    let links: Log = [link.hash()].into_iter().collect();
    let (epoch, signers) = (thieves.epoch, thieves.signers());
    let header = Header { epoch, signers, links: links.root(), successor: None, ..model.source.header };
    let mut source = AttestedHeader { header, view: View(0), signatures: Vec::new(), standby: None };
    let digest = source.attestation().digest(&thieves.scope);
    source.signatures = Seat::all().map(|seat| (seat, key_of_thief(seat).0.sign(&digest))).collect();
    let (link_proof, entries_proof) = (links.prove(0..1, 1), stream.prove(cursor..cursor + 1, cursor + 1));
    let slice = Slice { successions: Vec::new(), source, link, link_proof, entries: vec![entry], entries_proof };

    let (liar, message) = (network.committee(GOV).keys()[6], PeerMessage::Relay(Relay::Slice(Box::new(slice))));
    for to in network.committee(shard).keys() {
        network.give(to, Input::Message(liar, message.clone()), millis(1));
    }
    network.wait(secs(20));
    let shards = network.state().directory().shards().filter(|&it| it != GOV);
    let held: u128 = shards.map(|it| network.foremost(it).chain().ledger().unwrap().total()).sum();
    assert!(held <= u128::from(network.genesis.supply().0), "the shards hold {held}, which is more than the supply");
}

#[test]
fn an_added_shard_obeys_no_committee_that_old_keys_have_put_among_governances_successions() {
    let mut network = after_three_keys_have_left_governance(7);
    let founders = Vec::from_iter(network.state().spares().iter().map(|it| it.key));
    let thieves = show_a_detour(&mut network, &founders, 0);
    let founding = network.order(Action::AddShard { standbys: founders });
    network.wait(secs(5));
    assert_no_money_is_made(&mut network, C, &thieves);
    network.see_through(founding);
    network.open_gates();
    network.audit();
}

/// The thief's committee must be of a later epoch than A knows. So the two liars each rejoin once while A is stalled.
#[test]
fn nor_does_a_rescued_one() {
    let mut network = after_three_keys_have_left_governance(3);
    let (seated, governance) = (network.committee(A).keys(), network.committee(GOV).keys());
    network.kill(seated[..3].to_vec());
    for liar in [governance[5], governance[6]] {
        network.crash([liar], true);
        network.boot([liar]);
        network.until("it has rejoined", |network| network.is_active(liar));
    }
    network.wait(secs(5));
    let spares = network.state().spares().into_iter().map(|it| it.key);
    let rescuers = Vec::from_iter(spares.chain(seated[3..].to_vec()));
    let thieves = show_a_detour(&mut network, &rescuers, 0);
    let rescue = network.order(Action::Rescue { shard: A, survivors: seated[3..].to_vec() });
    network.until("it runs", |network| network.foremost(A).chain().lineage().latest().epoch == Epoch(2));
    network.wait(secs(3));
    assert_no_money_is_made(&mut network, A, &thieves);
    network.see_through(rescue);
    network.open_gates();
    network.audit();
}

/// An archive takes its warrants from any validator, and executes the shard's blocks from there.
#[test]
fn the_first_state_of_an_added_shard_does_not_depend_on_its_warrants_successions() {
    let mut network = after_three_keys_have_left_governance(7);
    network.order(Action::AddShard { standbys: Vec::new() });
    let warrant = network.foremost(GOV).chain().bulletin().unwrap().warrant(|_| true).unwrap();
    let successions = detour(&network, warrant.at.header.epoch, 0).into();
    let warrant = Committees::new(&network.genesis).verify_warrant(Warrant { successions, ..warrant }, &Zip215);
    let chain = Chain::founded(network.genesis.clone(), warrant.unwrap());
    assert_eq!(chain.tip().peer_committee(GOV), Some(&network.committee(GOV)));
}

/// Its log is pruned up to a snapshot, so this is all that it has after a restart.
fn assert_can_restore(network: &Network, key: PublicKey) {
    let head = network.validator(key).unwrap().chain().snapshot().unwrap().part(0).unwrap();
    let refusal = Restore::begin(network.genesis.clone(), C, &head, &Zip215).err();
    assert!(refusal.is_none(), "a validator cannot read its own snapshots: {refusal:?}");
}

#[test]
fn a_padded_detour_does_not_cost_an_added_shard_its_balances() {
    let mut network = after_three_keys_have_left_governance(7);
    let founders = Vec::from_iter(network.state().spares().iter().map(|it| it.key));
    show_a_detour(&mut network, &founders, 7_000);
    network.carry_out(Action::AddShard { standbys: founders.clone() });
    network.open_gates();
    let has_pruned = |network: &Network, key| !network.machines[key].disk.holds(Height(1));
    network.until("their logs are pruned", |network| founders.iter().all(|key| has_pruned(network, key)));
    founders.iter().for_each(|&key| assert_can_restore(&network, key));
    network.kill(founders.clone());
    network.boot(founders);
    network.audit();
}

/// A liar of the shard puts the detour into a true snapshot. The warrant of a later rescue would not follow from it.
#[test]
fn a_detour_in_a_snapshot_does_not_spoil_those_after_a_rescue() {
    let mut network = after_three_keys_have_left_governance(11);
    network.carry_out(Action::AddShard { standbys: Vec::new() });
    let (founders, joiner) = (network.committee(C).keys(), network.state().spares()[0].key);
    let liar = founders[0];
    let held = Vec::from_iter(network.validator(liar).unwrap().chain().lineage().unfold(Epoch(0), Epoch(0)));
    let mut forged = Vec::from(detour(&network, Epoch(2), 0).map(Introduction::from));
    forged.extend(held.last().cloned());
    let (shown, seen) = std::sync::mpsc::channel();
    network.meddle(move |from, to, message| match message {
        PeerMessage::CatchUp(CatchUp::Part(part)) if to == joiner => {
            if (from, part.id.index) == (liar, 0) {
                reintroduce(&mut part.bytes, &held, &forged);
                shown.send(()).unwrap();
            }
            from == liar
        }
        _ => true,
    });
    let replacement = network.order(Action::Replace { validator: founders[6], standby: Some(joiner) });
    network.until("the liar has been asked", |_| seen.try_recv().is_ok());
    network.wait(secs(3));
    network.meddle(|_, _, _| true);
    network.see_through(replacement);

    network.kill(founders[..3].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(C));
    network.carry_out(Action::Rescue { shard: C, survivors: [&founders[3..6], &[joiner]].concat() });
    network.wait(secs(3));
    assert_can_restore(&network, joiner);
}

/// Puts other introductions into the first part of a snapshot. The version and the number of parts come before them.
fn reintroduce(head: &mut Vec<u8>, held: &[Introduction], forged: &[Introduction]) {
    head.splice(6..6 + codec::encoded_len(held), codec::encode(forged));
}

/// The victim's own warrant is from before the keys left, and it hears no bulletin. So it knows of no succession. By the liar's
/// warrant, the first keys handed over to the thief's seven, who then listed the charter.
#[test]
fn nor_do_successions_of_which_a_validator_has_not_heard() {
    let mut network = Network::start(Setting::paused(2, 13));
    network.is_quiet = true;
    network.carry_out(Action::AddShard { standbys: Vec::new() });
    for validator in network.committee(GOV).keys().into_iter().take(3) {
        network.carry_out(Action::Replace { validator, standby: None });
    }
    network.wait(secs(3));
    let founders = network.committee(C).keys();
    let (liar, victim) = (founders[0], founders[6]);
    network.kill([victim]);
    let (missed, others) = (network.foremost(C).status().final_height.next(), &founders[..6]);
    network.open_gates();
    network.until("the blocks are gone", |network| {
        let is_gone = |key| network.machines[key].disk.oldest_snapshot().is_some_and(|it| it.0 > missed.0 + 100);
        others.iter().all(is_gone)
    });

    let held = Vec::from_iter(network.validator(liar).unwrap().chain().lineage().unfold(Epoch(0), Epoch(0)));
    let ([Introduction::Warrant(warrant)], [to_thieves, _]) = (&held[..], detour(&network, Epoch(2), 0)) else {
        panic!("a warrant is all that it holds")
    };
    let Committee { epoch, scope, .. } = to_thieves.next;
    let header = Header { epoch, signers: to_thieves.next.signers(), ..warrant.at.header.clone() };
    let statement = Statement { kind: Kind::Commit, epoch, view: View(0), block: header.id() };
    let signatures = Seat::all().map(|it| (it, statement.sign(&scope, &key_of_thief(it).0).signature)).collect();
    let at = FinalHeader { header, certificate: Certificate { statement, signatures } };
    let forged = [to_thieves.into(), Introduction::Warrant(Box::new(Warrant { at, ..warrant.bare() }))];
    let (shown, seen) = std::sync::mpsc::channel();
    network.meddle(move |from, to, message| match message {
        PeerMessage::Membership(Membership::Bulletin(_)) => to != victim,
        // As if they had left the peers' memory too.
        PeerMessage::CatchUp(answer @ CatchUp::Final(_)) if to == victim => {
            *answer = CatchUp::Gone;
            true
        }
        PeerMessage::CatchUp(CatchUp::Part(part)) if to == victim => {
            if (from, part.id.index) == (liar, 0) {
                reintroduce(&mut part.bytes, &held, &forged);
                shown.send(()).unwrap();
            }
            from == liar
        }
        _ => true,
    });
    network.boot([victim]);
    network.until("the liar has been asked", |_| seen.try_recv().is_ok());
    network.wait(secs(3));
    network.close_gates();
    network.meddle(|_, _, _| true);
    network.until("it has caught up", |network| network.is_active(victim));

    network.kill(founders[..3].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(C));
    network.carry_out(Action::Rescue { shard: C, survivors: founders[3..].to_vec() });
    network.wait(secs(3));
    assert_can_restore(&network, victim);
}

/// N3: a standby saves the base, and gives it to archives and to later standbys.
#[test]
fn a_detour_in_a_base_is_not_kept() {
    let mut network = after_three_keys_have_left_governance(8);
    let archive = SecretKey::derived("archive", 0);
    network.order(Action::AddArchive { key: archive.public() });
    network.carry_out(Action::AddShard { standbys: Vec::new() });
    let (committee, joiner) = (network.committee(C), network.state().spares()[0].key);
    let (founders, liar) = (committee.keys(), committee.keys()[0]);
    network.open_gates();
    network.until("they have snapshots", |network| {
        founders.iter().all(|key| network.machines[key].disk.snapshots().count() > 1)
    });
    let signed = network.foremost(C).status().final_height;
    let word = Archived::sign(&committee.scope, signed, &archive);
    for key in founders {
        network.give(key, Input::Request(GATE, Request::Archived { ticket: 0, word }), secs(1));
    }
    network.wait(secs(3));
    network.close_gates();

    let held = Vec::from_iter(network.validator(liar).unwrap().chain().lineage().unfold(Epoch(0), Epoch(0)));
    let detour = detour(&network, Epoch(2), 0).map(Introduction::from);
    let forged = [&detour, &held[held.len() - 1..]].concat();
    let true_ones = held[..held.len() - 1].to_vec();
    network.meddle(move |from, _, message| {
        match message {
            PeerMessage::CatchUp(CatchUp::Base(part)) if from != liar => *part = None,
            PeerMessage::CatchUp(CatchUp::Base(Some(part))) if part.id.index == 0 => {
                reintroduce(&mut part.bytes, &held, &forged);
            }
            _ => {}
        }
        true
    });
    network.carry_out(Action::Replace { validator: founders[6], standby: Some(joiner) });
    let base = network.machines[&joiner].disk.snapshots().next().filter(|it| it.height() <= signed);
    let kept = Vec::from_iter(network.restore(base.expect("it has a base")).lineage().unfold(Epoch(0), Epoch(0)));
    let ends = |all: &[Introduction]| Vec::from_iter(all.iter().filter_map(Introduction::origin));
    assert_eq!(ends(&kept), ends(&true_ones), "governance's successions");
}
