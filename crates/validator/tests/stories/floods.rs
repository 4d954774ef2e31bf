//! M7: whoever has a key may send anything, as often as its link allows. It must cost its victim little.

use crate::stage::{HONEST, SHARD, Shard, fare, key, neighbour, own_transfer};
use protocol::Kind::{Commit, Vote};
use protocol::wire::{ConsensusMessage, PeerMessage, Proposal, Refusal, Relay, Reply, Request};
use protocol::{
    Block, Body, Certificate, ClosedExpiries, Entry, Epoch, Floor, Header, Height, Kind, MAX_BLOCK_BYTES, PublicKey,
    Seat,
};
use protocol::{Parcel, StreamEntry, Time};
use protocol::{ShardId, Signature, SignedTransfer, Slice, Statement, Suspect, View, ViewProof, codec, fixtures};
use ridgeline_validator::{ClientId, Config, Core, Input};
use std::iter::repeat_with;
use std::sync::Arc;
use std::time::Duration;

/// About as many small messages as a link hands over in one turn.
const TURN: usize = 3000;

fn many(count: usize, from: PublicKey, message: PeerMessage) -> impl Iterator<Item = Input> {
    repeat_with(move || Input::Message(from, message.clone())).take(count)
}

fn relayed(slice: Box<Slice>) -> PeerMessage {
    PeerMessage::Relay(Relay::Slice(slice))
}

fn knows_neighbours_epoch(shard: &Shard) -> bool {
    shard.validator(0).chain().tip().peer_committee(ShardId::GOVERNANCE).unwrap().epoch > Epoch(0)
}

#[test]
fn endless_future_views_and_forged_suspicions_are_mostly_not_even_checked() {
    let mut shard = Shard::with_two_liars();
    let signature = fare(0, 1).signature;
    let signatures: Vec<_> = Seat::all().map(|seat| (seat, signature)).collect();
    let statement = Statement { kind: Vote, epoch: Epoch(0), view: View(u64::MAX), block: shard.origin().id() };
    let forgeries = [
        ConsensusMessage::ViewProof(ViewProof::Suspected {
            epoch: Epoch(0),
            left: View(9),
            signatures: signatures.clone(),
        }),
        ConsensusMessage::Certificate(Certificate { statement, signatures }),
        ConsensusMessage::Suspect(Suspect { epoch: Epoch(0), view: View(0), signature }),
    ];
    for forgery in forgeries {
        let checked = shard.flood(2, many(TURN, key(1), PeerMessage::Consensus(forgery)));
        assert!(checked < TURN / 3, "{checked} signatures");
    }
    assert_eq!(shard.status(2).leadership.view, View(0));
}

#[test]
fn a_repeated_lock_does_not_make_a_validator_drop_its_own_vote() {
    let mut shard = Shard::with_two_liars();
    let origin = shard.origin();
    let first = shard.propose(0, &origin, [fare(0, 1)], HONEST);
    shard.show(Vote, 0, &first, HONEST);
    let second = shard.block(0, &first, [fare(0, 2)]);

    let lock = Certificate { signatures: Vec::new(), ..shard.certificate(Vote, 0, &first) };
    let statement = Statement { kind: Kind::Propose, block: second.id(), ..lock.statement };
    let ballot = statement.sign(&fixtures::committee(SHARD).scope, &fixtures::validator_key(SHARD, Seat::new(0)));
    let proposal = ConsensusMessage::Proposal(Proposal { ballot, block: second.block().unwrap().clone() });
    let locks = many(5000, key(1), PeerMessage::Consensus(ConsensusMessage::Certificate(lock)));
    shard.flood(2, locks.chain(many(1, key(0), PeerMessage::Consensus(proposal))));

    assert_eq!(shard.signers(Commit, 0, &first), [2], "the flood is answered");
    assert_eq!(shard.signers(Vote, 0, &second), [2]);
}

#[test]
fn roll_calls_are_not_answered_without_end() {
    let mut shard = Shard::with_two_liars();
    shard.meddling.sent.clear();
    shard.flood(2, many(TURN, key(1), PeerMessage::Consensus(ConsensusMessage::RollCall { nonce: [0; 16] })));
    assert!((1..TURN / 10).contains(&shard.meddling.sent.len()), "{} answers", shard.meddling.sent.len());
}

/// L3: two that flood give no votes. So the leader needs every other one, however far the flood has set that validator back.
#[test]
fn two_flooding_liars_and_a_follower_that_lags_for_it_depose_no_leader() {
    let mut shard = Shard::with_liars(&[5, 6], Config::default());
    shard.tamper(|_, to, _| Some(Duration::from_millis(if to == 3 { 300 } else { 1 })));
    let call = PeerMessage::Consensus(ConsensusMessage::RollCall { nonce: [0; 16] });
    for number in 0..60 {
        for (liar, victim) in [5, 6].into_iter().flat_map(|liar| (0..5).map(move |victim| (liar, victim))) {
            shard.flood(victim, many(150, key(liar), call.clone()));
        }
        if number % 20 == 0 {
            shard.submit(&own_transfer(number), [0]);
        }
        shard.wait(Duration::from_millis(100));
    }
    assert_eq!((shard.status(2).leadership.view, shard.settlements.len()), (View(0), 3));
}

#[test]
fn proposals_too_large_for_a_block_are_not_kept() {
    let mut shard = Shard::with_two_liars();
    let origin = shard.origin();
    let header = Header { height: Height(5), ..shard.block(0, &origin, []).block().unwrap().header.clone() };
    let body = Body { proposer: Seat::new(0), entries: vec![Entry::Transfer(fare(0, 1)); 20_000] };
    let block = Arc::new(Block { header, body });
    let statement = Statement { kind: Kind::Propose, epoch: Epoch(0), view: View(0), block: block.header.id() };
    let ballot = protocol::SignedStatement { statement, signature: Signature([0; 64]) };

    let proposal = ConsensusMessage::Proposal(Proposal { ballot, block: block.clone() });
    shard.flood(2, many(1, key(0), PeerMessage::Consensus(proposal)));

    assert_eq!(Arc::strong_count(&block), 1);
}

#[test]
fn forged_slices_cost_one_check_a_liar_and_reach_no_leader() {
    let mut shard = Shard::honest();
    let mut forged = shard.neighbours_slice();
    forged.source.signatures[0].1 = fare(0, 1).signature;

    for victim in [0, 3] {
        for round in 0..3 {
            let checked = shard.flood(victim, many(30, neighbour(0), relayed(forged.clone())));
            assert!(checked <= if round == 0 { 14 } else { 0 }, "{checked} signatures at seat {victim}");
        }
    }
    assert!(!shard.meddling.sent.iter().any(|(_, _, message)| matches!(message, PeerMessage::Forward(_))));

    shard.flood(3, many(1, neighbour(1), relayed(shard.neighbours_slice())));
    shard.wait_until("a true slice gets in", knows_neighbours_epoch);
}

#[test]
fn a_slice_padded_with_old_successions_does_not_fill_a_block() {
    let mut shard = Shard::honest();
    let mut padded = shard.neighbours_slice();
    let mut old = padded.successions[0].clone();
    old.next.epoch = Epoch(0);
    let copies = MAX_BLOCK_BYTES / codec::encoded_len(&old) - 3;
    padded.successions.splice(..0, vec![old; copies]);

    shard.flood(0, many(1, neighbour(0), relayed(padded)));
    shard.wait(Duration::from_millis(100));

    assert!(shard.log_records(2).iter().all(|record| record.len() < 10_000));
}

#[test]
fn many_connections_together_cannot_have_listings_without_end() {
    let mut shard = Shard::honest();
    shard.wait(Duration::from_millis(100));
    let clients = (1..=100).map(ClientId);
    shard.flood(2, clients.clone().map(|client| Input::Connected(client, fixtures::access_key().public())));

    let ask = |client| Input::Request(client, Request::Directory { ticket: 0 });
    shard.flood(2, clients.cycle().take(50_000).map(ask));

    let bytes: usize = shard.meddling.replies.iter().map(|(_, reply)| codec::encoded_len(reply)).sum();
    assert!(bytes < 20 << 20, "{bytes} bytes");
    shard.flood(2, [ask(ClientId(0))]);
    assert!(matches!(shard.meddling.replies.last(), Some((ClientId(0), Reply::Directory { .. }))));
}

#[test]
fn a_queue_of_small_answers_does_not_wake_a_validator_for_each() {
    let mut shard = Shard::honest();
    shard.wait(Duration::from_secs(5));
    let clients = (1..=16).map(ClientId);
    shard.flood(2, clients.clone().map(|client| Input::Connected(client, fixtures::access_key().public())));
    let ask = |client| Input::Request(client, Request::Blocks { ticket: 0, from: Height(1) });
    let answered =
        |shard: &Shard| shard.meddling.replies.iter().filter(|(_, it)| matches!(it, Reply::Blocks { .. })).count();

    shard.flood(2, clients.cycle().take(256).map(ask));
    let (queued, mut wake_ups) = (256 - answered(&shard), 0);
    while answered(&shard) < 256 && wake_ups < 256 {
        shard.sleep(shard.validator(2).deadline().since(shard.now().moment));
        shard.flood(2, []);
        wake_ups += 1;
    }
    assert!(queued >= 100 && wake_ups <= queued / 10, "{wake_ups} wake-ups for {queued} answers");
}

#[test]
fn one_connection_cannot_take_all_the_places_for_reads_that_wait() {
    let mut shard = Shard::honest();
    let read = |client, height| {
        let floor = Floor { height, counts: Vec::new() };
        Input::Request(ClientId(client), Request::Read { ticket: 0, account: None, floor })
    };
    let next = shard.status(2).final_height.next();
    shard.flood(2, [Input::Connected(ClientId(1), fixtures::access_key().public())]);
    shard.flood(2, (0..5000).map(|_| read(1, Height(u64::MAX))).chain([read(0, next)]));

    shard.submit(&fare(0, 10), [0]);
    shard.wait(Duration::from_millis(100));

    assert!(shard.meddling.replies.iter().any(|reply| matches!(reply, (ClientId(0), Reply::Reading { .. }))));
}

#[test]
fn a_leader_that_turns_riders_away_leaves_reads_to_its_followers() {
    let mut shard = Shard::honest_with(Config { shard_rate: 2, ..Config::default() });
    shard.wait(Duration::from_millis(100));
    let rider = |number| Input::Request(ClientId(0), Request::Pay(own_transfer(number)));
    let read = |ticket| Input::Request(ClientId(0), Request::Read { ticket, account: None, floor: Floor::default() });

    shard.flood(0, [read(1)].into_iter().chain((0..4).map(rider)).chain([read(2)]));
    shard.flood(1, [read(3)]);

    let answers = shard.meddling.replies.iter().filter_map(|(_, reply)| match reply {
        Reply::Reading { ticket, .. } => Some((*ticket, None)),
        Reply::Refused { ticket, why } => Some((*ticket, Some(*why))),
        _ => None,
    });
    assert_eq!(Vec::from_iter(answers), [(1, None), (2, Some(Refusal::Busy)), (3, None)]);
}

#[test]
fn a_liar_that_keeps_asking_for_slices_does_not_use_up_the_answers_for_its_shard() {
    let mut shard = Shard::honest();
    shard.wait(Duration::from_millis(100));
    let ask = |seat| many(1, neighbour(seat), PeerMessage::Relay(Relay::WantSlice { from: 0, known: Epoch(0) }));

    shard.flood(2, ask(1).chain(ask(4)));

    assert!(shard.meddling.sent.iter().any(|&(_, to, _)| to == neighbour(4)));
}

#[test]
fn a_follower_that_forwards_forgeries_spoils_only_one_batch() {
    let mut shard = Shard::honest();
    let forged = |amount| Entry::Transfer(SignedTransfer { signature: fare(0, 1).signature, ..fare(1, amount) });
    let checked = [1, 100, 200].map(|first| {
        shard.wait(Duration::from_millis(100));
        shard.flood(0, many(1, key(6), PeerMessage::Forward((first..first + 32).map(forged).collect())))
    });
    assert_eq!(checked, [64, 0, 0]);
}

#[test]
fn the_forgers_of_one_access_key_share_an_allowance_and_its_other_connections_are_served() {
    let mut shard = Shard::honest();
    let forgers = (1..=63).map(ClientId);
    shard.flood(0, forgers.clone().map(|client| Input::Connected(client, fixtures::access_key().public())));
    let (model, mut nonces) = (fare(0, 1), 1_000u128..);
    let mut forge = |(number, client): (u64, _)| {
        let mut forged = model.clone();
        forged.transfer.payer.0 = fixtures::wallet(number % 4).public();
        forged.transfer.nonce = nonces.next().unwrap().to_le_bytes();
        Input::Request(client, Request::Pay(forged))
    };
    let checked = [1, 2, 3, 4].map(|amount| {
        shard.wait(Duration::from_millis(1_500));
        let honest = Input::Request(ClientId(0), Request::Pay(fare(1, amount)));
        shard.flood(0, (0..6300).zip(forgers.clone().cycle()).map(&mut forge).chain([honest]))
    });
    shard.wait(Duration::from_millis(100));

    let is_examined = |(_, reply): &&(_, Reply)| matches!(reply, Reply::NotTaken { why: Refusal::Invalid(_), .. });
    let examined = shard.meddling.replies.iter().filter(is_examined).count();
    assert!((1..1000).contains(&examined), "{examined} forgeries were checked");
    assert!(checked[0] < 1100 && checked[1..].iter().all(|&it| it < 100), "{checked:?}");
    assert_eq!(shard.settlements.len(), 4);
}

#[test]
fn a_resend_is_charged_for_all_the_records_of_its_block() {
    let mut shard = Shard::honest();
    shard.wait(Duration::from_millis(100));
    let pay = |number| Input::Request(ClientId(0), Request::Pay(fixtures::transfer(number % 4, 0, 1, number)));
    shard.flood(0, (0..400).map(pay));
    shard.wait(Duration::from_millis(100));
    shard.settlements.clear();

    (0..2000).for_each(|_| _ = shard.flood(2, [pay(0)]));

    assert!((100..1000).contains(&shard.settlements.len()), "{} proofs", shard.settlements.len());
}

/// Each may cost a square root, to find out whether its payee is on the curve.
#[test]
fn transfers_that_are_turned_away_are_charged_to_their_connection() {
    let mut shard = Shard::honest();
    shard.wait(Duration::from_millis(100));
    let mut burning = fare(0, 1);
    burning.transfer.payee.0 = PublicKey(std::array::from_fn(|at| if at == 0 { 2 } else { 0 }));

    shard.flood(2, repeat_with(|| Input::Request(ClientId(0), Request::Pay(burning.clone()))).take(40_000));

    let is_examined = |(_, reply): &&(_, Reply)| matches!(reply, Reply::NotTaken { why: Refusal::Invalid(_), .. });
    let examined = shard.meddling.replies.iter().filter(is_examined).count();
    assert!((1..30_000).contains(&examined), "{examined} payees");
}

#[test]
fn a_forged_handover_closes_no_expiry() {
    let mut shard = Shard::honest();
    shard.wait(Duration::from_millis(100));
    let mut forged = shard.neighbours_slice();
    let mut closed = ClosedExpiries::default();
    closed.close(Time(0)..=Time::NEVER, fixtures::START);
    forged.entries.push(StreamEntry::Parcel(Box::new(Parcel::Title {
        rules: None,
        fingerprints_since: None,
        closed,
        steady_time: fixtures::START,
        buckets: Vec::new(),
    })));
    let pay = Input::Request(ClientId(0), Request::Pay(fare(0, 1)));

    shard.flood(0, many(1, neighbour(0), relayed(forged)).chain([pay]));

    assert_eq!((shard.status(0).final_time, shard.settlements.len()), (fixtures::START + shard.elapsed(), 1));
}
