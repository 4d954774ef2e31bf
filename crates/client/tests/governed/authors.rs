//! X5: a shard that is added or rescued takes governance's committee from its charter. Keys that have left can sign other
//! successions that lead to the keys which sit, and those must not decide whom it obeys.

use crate::gate::address;
use crate::network::{A, B, C, GOV, Network, Setting, millis, secs, standby};
use protocol::merkle::Log;
use protocol::wire::{Oversight, PeerMessage, Relay};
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

/// The victims restart, and remember who sits. A liar is the first to answer them. Its bulletin is true, but by its successions
/// the first keys handed over to seven of the thief's, and those to the true ones only after every charter. Returns the thief's.
fn show_a_detour(network: &mut Network, victims: &[PublicKey]) -> Committee {
    let (present, model) = (network.committee(GOV), network.foremost(GOV).chain().bulletin().unwrap().at.header);
    let members = Seat::all().map(|seat| key_of_thief(seat).1).collect::<Vec<_>>().try_into().unwrap();
    let thieves = Committee { epoch: Epoch(present.epoch.0 - 1), members, ..present.clone() };
    let hand_over = |last: &Committee, next: &Committee, directory_version, key: &dyn Fn(Seat) -> SecretKey| {
        let (epoch, signers, successor) = (Epoch(next.epoch.0 - 1), last.signers(), Some(next.hash()));
        let header = Header { epoch, signers, successor, directory_version, ..model.clone() };
        let statement = Statement { kind: Kind::Commit, epoch, view: View(0), block: header.id() };
        // Of the first keys, these are the three that have left, and two liars.
        let signatures = [0, 1, 2, 5, 6].map(Seat::new).map(|it| (it, statement.sign(&last.scope, &key(it)).signature));
        let end = FinalHeader { header, certificate: Certificate { statement, signatures: signatures.into() } };
        Introduction::from(Succession { end, next: next.clone() })
    };
    let detour = vec![
        hand_over(&fixtures::committee(GOV), &thieves, 0, &|seat| fixtures::validator_key(GOV, seat)),
        hand_over(&thieves, &present, 1 << 40, &|seat| key_of_thief(seat).0),
    ];
    let (liar, listed) = (present.keys()[6], victims.to_vec());
    network.kill(victims.to_vec());
    network.meddle(move |from, to, message| match message {
        PeerMessage::Oversight(Oversight::Bulletin(bulletin)) if listed.contains(&to) => {
            bulletin.introductions = detour.clone();
            from == liar
        }
        _ => true,
    });
    network.boot(victims.to_vec());
    network.wait(secs(15));
    network.meddle(|_, _, _| true);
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
    let mut source = AttestedHeader { header, view: View(0), signatures: Vec::new() };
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
    let thieves = show_a_detour(&mut network, &founders);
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
    let thieves = show_a_detour(&mut network, &rescuers);
    let rescue = network.order(Action::Rescue { shard: A, survivors: seated[3..].to_vec() });
    network.until("it runs", |network| network.foremost(A).chain().lineage().latest().epoch == Epoch(2));
    network.wait(secs(3));
    assert_no_money_is_made(&mut network, A, &thieves);
    network.see_through(rescue);
    network.open_gates();
    network.audit();
}
