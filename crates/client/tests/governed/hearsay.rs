//! G1: a ledger shard's copy of the directory is hearsay. Its keys may have left, and then sign whatever they like.

use crate::network::{A, B, GOV, Network, Setting, millis, secs, standby};
use protocol::merkle::Log;
use protocol::wire::{CatchUp, Membership, PartId, PeerMessage, Relay, SnapshotPart};
use protocol::*;
use validator::Input;

/// By five of B's first keys.
fn false_copy(network: &Network, changes: &[Change]) -> Bulletin {
    false_copy_after(network, 1_000, changes)
}

fn false_copy_after(network: &Network, version: u64, changes: &[Change]) -> Bulletin {
    let Bulletin { at, roots, other_books, directory, .. } = network.foremost(B).chain().bulletin().unwrap();
    let mut directory = Directory { version, ..directory };
    changes.iter().for_each(|change| directory.apply(change));
    let roots = StateRoots { directory: directory.hash(), ..roots };
    let header = Header { state: roots.hash(), ..at.header };
    let statement = Statement { kind: Kind::Commit, block: header.id(), ..at.certificate.statement };
    let at = FinalHeader { header, certificate: fixtures::certify(B, statement, [0, 1, 2, 5, 6]) };
    Bulletin { introductions: Vec::new(), at, roots, other_books, directory }
}

/// For a minute the victims hear nobody but each other, and the thief. It answers in the name of those five.
fn tell(network: &mut Network, victims: [PublicKey; SEATS], bulletin: Bulletin) {
    network.meddle(move |from, to, _| victims.contains(&from) == victims.contains(&to));
    network.boot(victims);
    let message = PeerMessage::Membership(Membership::Bulletin(Box::new(bulletin)));
    for _ in 0..240 {
        for (victim, seat) in victims.into_iter().flat_map(|it| [0, 1, 2, 5, 6].map(|seat| (it, seat))) {
            let thief = fixtures::committee(B).key(Seat::new(seat));
            network.give(victim, Input::Message(thief, message.clone()), millis(1));
        }
        network.wait(millis(250));
    }
    network.meddle(|_, _, _| true);
    assert_eq!(victims.map(|key| network.machines[&key].retired), [false; SEATS], "erased keys");
}

/// One directory has A erase its keys. The other has it listen to the thief alone.
fn lies() -> [Vec<Change>; 2] {
    let members = std::array::from_fn(|seat| standby(100 + seat as u64).1);
    let usurp = |shard| Committee { epoch: Epoch(99), members: members.clone(), ..fixtures::committee(shard) };
    let forget = [A, GOV].map(|shard| fixtures::committee(shard).keys()).concat().into_iter().map(Change::Forget);
    let keep_key = fixtures::committee(A).members.map(Change::Standby);
    let seats = [GOV, A].map(usurp).map(Change::Committee);
    [vec![Change::Retire(A, HistoryRoot::default())], seats.into_iter().chain(forget).chain(keep_key).collect()]
}

fn assert_a_is_still_governed(network: &mut Network) {
    network.until("A is heard", |network| network.state().is_beating(A));
    network.carry_out(Action::Replace { validator: network.leader(A), standby: None });
}

/// A holds all the accounts. It has heard that B is closed, which lets B's keys leave, and is cut off before the notice comes.
#[test]
fn a_retired_shards_keys_neither_erase_nor_deafen_a_shard_that_has_heard_only_of_the_closing() {
    for changes in lies() {
        let mut network = Network::start(Setting::paused(2, 1));
        network.is_quiet = true;
        network.carry_out(Action::Drain { shard: B });
        let (victims, bulletin) = (network.committee(A).keys(), false_copy(&network, &changes));
        network.meddle(move |_, to, message| {
            let is_notice =
                |it: &StreamEntry| matches!(it, StreamEntry::Change(it) if matches!(**it, Change::Retire(..)));
            let PeerMessage::Relay(Relay::Slice(slice)) = message else { return true };
            !(victims.contains(&to) && slice.entries.iter().any(is_notice))
        });
        network.order(Action::Retire { shard: B });
        network.until("B's keys have left", |network| network.state().directory().is_retired(B));
        tell(&mut network, victims, bulletin);
        assert_a_is_still_governed(&mut network);
    }
}

/// X5: a shard that has stood still is safe from a rescue's lost keys.
#[test]
fn nor_do_the_lost_keys_of_a_rescue_harm_a_shard_that_was_switched_off() {
    let mut network = Network::start(Setting::paused(2, 4));
    network.is_quiet = true;
    let (victims, first) = (network.committee(A).keys(), network.committee(B).keys());
    let bulletin = false_copy(&network, &[Change::Retire(A, HistoryRoot::default())]);
    network.kill([&victims[..], &first[..3]].concat());
    network.until("it is marked", |network| network.state().directory().is_stalled(B));
    network.order(Action::GoOnWithout { shard: A });
    network.carry_out(Action::Rescue { shard: B, survivors: first[3..].to_vec() });
    network.wait(secs(30));
    tell(&mut network, victims, bulletin);
    assert_a_is_still_governed(&mut network);
}

/// It has no log, and has not heard governance yet.
#[test]
fn a_standby_that_has_just_started_erases_its_key_on_no_ledger_shards_word() {
    let mut network = Network::start(Setting::paused(2, 7));
    network.is_quiet = true;
    let victims = std::array::from_fn(|number| standby(number as u64).1.key);
    network.carry_out(Action::Drain { shard: B });
    let bulletin = false_copy(&network, &victims.map(Change::Dismiss));
    network.carry_out(Action::Retire { shard: B });
    network.kill(victims);
    tell(&mut network, victims, bulletin);
}

/// The lie would have it take up B. Governance's true word then says that B has retired.
#[test]
fn nor_because_hearsay_had_assigned_it_to_a_shard_that_has_retired() {
    let mut network = Network::start(Setting::paused(2, 7));
    network.is_quiet = true;
    let victims = std::array::from_fn(|number| standby(number as u64).1.key);
    network.carry_out(Action::Drain { shard: B });
    let bulletin = false_copy_after(&network, 0, &victims.map(|key| Change::Assign(key, B)));
    network.carry_out(Action::Retire { shard: B });
    network.kill(victims);
    tell(&mut network, victims, bulletin);
    assert!(victims.iter().all(|&key| network.validator(key).unwrap().chain().shard() != B), "one was misled");
    network.wait(secs(10));
    assert_eq!(victims.map(|key| network.machines[&key].retired), [false; SEATS], "erased keys");
}

/// B's state, with one more change in its directory. A snapshot does not show who sent that.
fn false_state(network: &Network, change: Change) -> chain::Snapshot {
    struct Gullible;
    impl Verifier for Gullible {
        fn all_valid(&self, _: &[Check]) -> bool {
            true
        }
    }
    let mut chain = network.restore(&network.foremost(B).chain().snapshot().unwrap());
    let (cursor, entry) = (chain.tip().counts(GOV).received, StreamEntry::Change(Box::new(change)));
    let model = network.foremost(GOV).chain().slice(B, cursor, Epoch(0)).unwrap();
    let stream: Log = (0..cursor).map(|_| Hash::ZERO).chain([entry.hash()]).collect();
    let link =
        Link { counts: StreamCounts { sent: cursor + 1, ..model.link.counts }, stream: stream.root(), ..model.link };
    let links = Log::from_iter([link.hash()]);
    let slice = Slice {
        successions: Vec::new(),
        source: fixtures::attest(&Header { links: links.root(), ..model.source.header }),
        link,
        link_proof: links.prove(0..1, 1),
        entries: vec![entry],
        entries_proof: stream.prove(cursor..cursor + 1, cursor + 1),
    };
    let mut draft = chain.draft(chain.tip(), chain.tip().time(), Seat::new(0));
    draft.add(Entry::Slice(Box::new(slice)), &Gullible).unwrap();
    let executed = draft.finish();
    let header = chain.insert(executed).block().unwrap().header.clone();
    chain.finalize(&fixtures::finalize(&header).certificate.verify(chain.committee(), &Zip215).unwrap());
    chain.snapshot().unwrap()
}

/// Hearsay would have it take up B, and a snapshot by the same keys would give it a log. It would take that log's directory for governance's.
#[test]
fn nor_on_the_word_of_a_snapshot_that_hearsay_led_it_to() {
    let mut network = Network::start(Setting::paused(2, 1));
    network.is_quiet = true;
    let victim = standby(0).1.key;
    network.carry_out(Action::Drain { shard: B });
    network.wait(secs(3));
    let bulletin = false_copy_after(&network, 0, &[Change::Assign(victim, B)]);
    let snapshot = false_state(&network, Change::Dismiss(victim));
    network.carry_out(Action::Retire { shard: B });
    let part =
        |index| SnapshotPart { id: PartId { height: snapshot.height(), index }, bytes: snapshot.part(index).unwrap() };
    let parts = (0..snapshot.parts()).map(|index| PeerMessage::CatchUp(CatchUp::Part(part(index))));
    let lies = Vec::from_iter(parts.chain([PeerMessage::Membership(Membership::Bulletin(Box::new(bulletin)))]));

    network.kill([victim]);
    network.meddle(move |from, to, _| from != victim && to != victim);
    network.boot([victim]);
    for _ in 0..1_200 {
        for (thief, lie) in
            fixtures::committee(B).keys().into_iter().flat_map(|key| lies.iter().map(move |it| (key, it)))
        {
            network.give(victim, Input::Message(thief, lie.clone()), millis(1));
        }
        network.wait(millis(50));
    }
    assert!(!network.machines[&victim].retired, "it has erased its key");
}

/// Nobody lies. The validator hears of one change from B first, and of all else by its own log.
#[test]
fn a_lead_that_has_left_governance_since_is_not_let_in() {
    let mut network = Network::start(Setting::paused(2, 1));
    network.is_quiet = true;
    let (shard, governance) = (network.committee(A).keys(), network.committee(GOV).keys());
    let (told, heard) = std::sync::mpsc::channel();
    network.meddle(move |from, to, message| {
        if let PeerMessage::Membership(Membership::Bulletin(_)) = message
            && shard.contains(&to)
            && !governance.contains(&from)
        {
            told.send(to).unwrap();
        }
        !(shard.contains(&to) && governance.contains(&from))
    });
    network.order(Action::GrantAccess { key: standby(9).1.key });
    network.wait(secs(60));
    let listener = heard.try_recv().unwrap();
    let is_bulletin = |it: &PeerMessage| matches!(it, PeerMessage::Membership(Membership::Bulletin(_)));
    network.meddle(move |_, to, message| to != listener || !is_bulletin(message));
    network.wait(secs(10));
    network.carry_out(Action::Replace { validator: governance[3], standby: None });
    network.wait(secs(5));
    network.leap(secs(3700));
    network.until("it is forgotten", |network| network.state().directory().notices.leaving.is_empty());
    network.wait(secs(5));
    network.meddle(|_, _, _| true);
    network.wait(secs(30));
    assert!(!network.machines[&listener].admits(governance[3]));
}

/// One directory hides the true governance from it, and the other has it follow a shard to which it was never assigned.
#[test]
fn a_standby_is_neither_deafened_nor_led_to_a_shard_by_hearsay() {
    let victims: [_; SEATS] = std::array::from_fn(|number| standby(number as u64).1.key);
    let [_, usurpation] = lies();
    for changes in [usurpation, victims.map(|key| Change::Assign(key, A)).to_vec()] {
        let mut network = Network::start(Setting::paused(2, 7));
        network.is_quiet = true;
        network.carry_out(Action::Drain { shard: B });
        let bulletin = false_copy(&network, &changes);
        network.carry_out(Action::Retire { shard: B });
        network.kill(victims);
        victims.into_iter().for_each(|key| network.machine(key).acquaintances = Default::default());
        tell(&mut network, victims, bulletin);
        network.until("all are spare again", |network| network.state().spares().len() == SEATS);
        network.carry_out(Action::Replace { validator: network.leader(GOV), standby: Some(victims[0]) });
    }
}
