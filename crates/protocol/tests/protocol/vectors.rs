//! N4: `vectors.json` pins every format and hash, for this crate and for implementations in other languages.
//!
//! What it holds may only be added to: a change would void what networks and clients have stored. To write the file
//! anew, run this test with `UPDATE_VECTORS=1`.

use crate::governance::{command, founding, health};
use crate::merkle::leaves;
use crate::samples::*;
use crate::signatures::small_order_encodings;
use borsh::BorshSerialize;
use ridgeline_protocol::fixtures::{self, certify, finalize};
use ridgeline_protocol::merkle::Log;
use ridgeline_protocol::wire::*;
use ridgeline_protocol::*;
use serde_json::{Value, json};
use std::sync::Arc;

const TICKET: u64 = 0x77;
const PART: PartId = PartId { height: Height(5), index: 2 };
const LEADERSHIP: Leadership = Leadership { epoch: Epoch(1), view: View(9), leader: Seat::new(2) };

fn block() -> Arc<Block> {
    Arc::new(Block { header: header(), body: body() })
}

fn final_run() -> FinalRun {
    FinalRun { blocks: vec![block()], certificate: finalize(&header()).certificate }
}

fn snapshot_part() -> SnapshotPart {
    SnapshotPart { id: PART, bytes: vec![1, 2, 3] }
}

pub fn requests() -> Vec<(&'static str, Request)> {
    let floor = Floor { height: Height(5), counts: vec![(PEER, counts()[PEER.slot()])] };
    vec![
        ("pay", Request::Pay(transfer())),
        ("read", Request::Read { ticket: TICKET, account: Some(fixtures::address(0)), floor }),
        ("successions", Request::Successions { ticket: TICKET, known: Epoch(1) }),
        ("directory", Request::Directory { ticket: TICKET }),
        ("status", Request::Status { ticket: TICKET }),
        ("blocks", Request::Blocks { ticket: TICKET, from: Height(5) }),
        ("hashes", Request::Hashes { ticket: TICKET, from: Height(5) }),
        ("snapshot", Request::Snapshot { ticket: TICKET, part: PART }),
        ("governance", Request::Governance { ticket: TICKET, command: Some(Box::new(command())) }),
        (
            "archived",
            Request::Archived { ticket: TICKET, word: Archived::sign(&committee(0).scope, Height(5), &key(0)) },
        ),
        ("saved_snapshot", Request::SavedSnapshot { ticket: TICKET, part: PART }),
        (
            "attest_balance",
            Request::AttestBalance { ticket: TICKET, proof: Box::new(BalanceProof::of(&reading()).unwrap()) },
        ),
        (
            "witnessed",
            Request::Witnessed { ticket: TICKET, word: Witnessed::sign(&committee(0).scope, Height(5), &key(0)) },
        ),
        ("pay_for", Request::PayFor { caller: CallerId(7), age_ms: 120, signed: transfer().into() }),
        ("subscribe", Request::Subscribe { name: 9 }),
        ("short_muster", Request::ShortMuster { ticket: TICKET, command: Box::new(command()) }),
        ("attest_absence", Request::AttestAbsence { ticket: TICKET, claim: AbsenceClaim::of(&transfer().into()) }),
    ]
}

pub fn replies() -> Vec<(&'static str, Reply)> {
    let Receipt { settlement, proof, anchor, .. } = late_receipt();
    let status = Status {
        key: fixtures::validator_key(SHARD, Seat::new(1)).public(),
        process: fixtures::PROCESS,
        shard: SHARD,
        seat: Some(Seat::new(1)),
        standing: ValidatorState::Active,
        leadership: LEADERSHIP,
        final_height: Height(5),
        final_time: fixtures::START,
        signed_height: Height(7),
        fast_certificates: 11,
        commit_certificates: 12,
        view_changes: 13,
        pool: 14,
        backlog: 15,
        refuses_transfers: false,
        waits_for: vec![Seat::new(4)],
        is_backfilling: false,
        may_leave_out_peers: false,
        floor: FloorCheck {
            seen_more: vec![Outsider::Shard(PEER)],
            is_rolled_back: true,
            awaited: vec![Outsider::Archive(key(0).public())],
        },
    };
    let (counts_only, directory) = (Box::new(Reading { account: None, ..reading() }), Box::new(genesis().directory));
    vec![
        ("settled", Reply::Settled { anchor: Box::new(anchor), settlements: vec![(settlement, proof.clone())] }),
        ("not_taken", Reply::NotTaken { id: settlement.id, why: Refusal::Moved(PEER) }),
        ("leadership", Reply::Leadership(LEADERSHIP)),
        ("reading", Reply::Reading { ticket: TICKET, reading: Box::new(reading()) }),
        ("successions", Reply::Successions { ticket: TICKET, successions: vec![succession(1).into()] }),
        ("successions_of_a_new_shard", Reply::Successions { ticket: TICKET, successions: vec![founding()] }),
        ("directory", Reply::Directory { ticket: TICKET, reading: counts_only, directory }),
        ("status", Reply::Status { ticket: TICKET, status }),
        ("blocks", Reply::Blocks { ticket: TICKET, run: final_run() }),
        ("hashes", Reply::Hashes { ticket: TICKET, from: Height(5), hashes: vec![header().hash()] }),
        ("snapshot", Reply::Snapshot { ticket: TICKET, part: snapshot_part() }),
        ("refused", Reply::Refused { ticket: TICKET, why: Refusal::Behind }),
        ("archived", Reply::Archived { ticket: TICKET }),
        (
            "moving",
            Reply::Moving {
                ticket: TICKET,
                moving: Box::new(Moving {
                    owners: Owners::of(&[ShardId(0), ShardId(1)]),
                    directory_version: 3,
                    height: Height(9),
                    counts: vec![StreamCounts { sent: 1, received: 2 }],
                }),
            },
        ),
        ("absence_attested", Reply::AbsenceAttested { ticket: TICKET, signature: key(0).sign(&Hash::ZERO) }),
        ("balance_attested", Reply::BalanceAttested { ticket: TICKET, signature: key(0).sign(&Hash::ZERO) }),
        ("proposed", Reply::Proposed { header: Box::new(header()), settlements: vec![(settlement, proof)] }),
        ("greeting", Reply::Greeting),
        ("ballot", Reply::Ballot(ballot(Kind::Vote))),
    ]
}

pub fn peer_messages() -> Vec<(&'static str, PeerMessage)> {
    let lock = certify(SHARD, statement(Kind::Open, 2), 1..6);
    let heartbeat = Heartbeat {
        epoch: Epoch(1),
        view: View(2),
        final_height: Height(5),
        active: true,
        proposal: Some(ballot(Kind::Propose)),
        sent_at: Moment(7),
        echo: Some(Moment(8)),
        ballot_ms: 0,
    };
    let roll_answer = RollAnswer {
        nonce: [0x55; 16],
        ballots: vec![ballot(Kind::Commit)],
        report: Some((report().claim, report().signature)),
        final_height: Height(5),
        certificates: vec![lock.clone()],
    };
    let muster_answer = MusterAnswer {
        nonce: [0x55; 16],
        process: [0x66; 16],
        is_lost: false,
        epoch: lock.statement.epoch,
        view: View(3),
        lock: Some(lock.clone()),
        tail: report().claim.tail,
    };
    let clients = vec![Subscriber { access_key: 8, name: 9 }];
    let audience = Audience { vote: ballot(Kind::Vote).statement, clients, all_seats: true };
    let (agreement, catch_up, relay) = (PeerMessage::Consensus, PeerMessage::CatchUp, PeerMessage::Relay);
    vec![
        ("proposal", agreement(ConsensusMessage::Proposal(Proposal { ballot: ballot(Kind::Propose), block: block() }))),
        ("audience", agreement(ConsensusMessage::Audience(audience))),
        (
            "hints",
            agreement(ConsensusMessage::Hints(
                Height(5),
                codec::decode(&codec::encode(&vec![(7_u32, [[1_u8; 32], [2; 32]])])).unwrap(),
            )),
        ),
        ("ballot", agreement(ConsensusMessage::SignedStatement(ballot(Kind::Vote)))),
        ("certificate", agreement(ConsensusMessage::Certificate(lock))),
        ("suspect", agreement(ConsensusMessage::Suspect(Suspect::sign(&committee(0), View(2), &key(0))))),
        ("view_proof", agreement(ConsensusMessage::ViewProof(suspected(&[0, 1, 2, 4, 6])))),
        ("report", agreement(ConsensusMessage::Report(report()))),
        ("new_view", agreement(ConsensusMessage::NewView(Box::new(std::array::from_fn(|_| report()))))),
        ("equivocation", agreement(ConsensusMessage::Equivocation(equivocation()))),
        ("heartbeat", agreement(ConsensusMessage::Heartbeat(heartbeat))),
        ("clock", agreement(ConsensusMessage::Clock(Time(9)))),
        ("clock_call", agreement(ConsensusMessage::ClockCall { asked: Moment(7) })),
        ("clock_answer", agreement(ConsensusMessage::ClockAnswer { asked: Moment(7), time: Time(9) })),
        ("roll_call", agreement(ConsensusMessage::RollCall { nonce: [0x55; 16] })),
        ("roll_answer", agreement(ConsensusMessage::RollAnswer(roll_answer))),
        ("muster_call", agreement(ConsensusMessage::MusterCall { nonce: [0x55; 16] })),
        ("muster_answer", agreement(ConsensusMessage::MusterAnswer(muster_answer))),
        ("forward", PeerMessage::Forward(vec![Entry::Slice(Box::new(slice_of(5..5)))])),
        ("want_final", catch_up(CatchUp::WantFinal { from: Height(5) })),
        ("final", catch_up(CatchUp::Final(final_run()))),
        ("gone", catch_up(CatchUp::Gone)),
        ("want_branch", catch_up(CatchUp::WantBranch { tip: header().id(), above: Height(3) })),
        ("branch", catch_up(CatchUp::Branch(vec![block()]))),
        ("want_part", catch_up(CatchUp::WantPart(PART))),
        ("part", catch_up(CatchUp::Part(snapshot_part()))),
        ("want_past", catch_up(CatchUp::WantPast { from: Height(5), top: Some(Height(8)) })),
        ("archived", catch_up(CatchUp::Archived(vec![Archived::sign(&committee(0).scope, Height(5), &key(0))]))),
        ("past", catch_up(CatchUp::Past(final_run()))),
        ("no_past", catch_up(CatchUp::NoPast { from: Height(5), next: Height(9) })),
        ("want_base", catch_up(CatchUp::WantBase(PART))),
        ("base", catch_up(CatchUp::Base(Some(snapshot_part())))),
        ("want_word", catch_up(CatchUp::WantWord(header().id()))),
        ("word", catch_up(CatchUp::Word { block: header().id(), word: ridgeline_protocol::wire::Word::Forgotten })),
        ("slice", relay(Relay::Slice(Box::new(slice())))),
        ("want_slice", relay(Relay::WantSlice { from: 2, known: Epoch(1) })),
        ("leadership", relay(Relay::Leadership(LEADERSHIP))),
        (
            "want_payees",
            relay(Relay::WantPayees { round: 3, from: 4, payees: vec![PayeeTag::of(&fixtures::address(0))] }),
        ),
        ("payees", relay(Relay::Payees { round: 3, payees: vec![PayeeTag::of(&fixtures::address(0))] })),
        ("want_view", relay(Relay::WantView(Epoch(1), View(2)))),
        ("view", relay(Relay::View(suspected(&[0, 1, 2, 4, 6])))),
        ("want_attested", relay(Relay::WantAttested(slice().source.attestation()))),
        ("attested", relay(Relay::Attested(slice().source.attestation(), slice().source.signatures[0].1))),
        ("preview", relay(Relay::Preview(Box::new(slice())))),
        ("health", PeerMessage::Membership(Membership::Health(Box::new(health())))),
        ("heard", PeerMessage::Membership(Membership::Heard(LEADERSHIP))),
        ("probe", PeerMessage::Membership(Membership::Probe)),
        (
            "want_bulletin",
            PeerMessage::Membership(Membership::WantBulletin { version: 3, known: [Epoch(1), Epoch(2)] }),
        ),
        ("page", PeerMessage::Membership(Membership::Page(ShardId(1), Vec::new()))),
        ("floor_call", PeerMessage::Floor(FloorMessage::Call { shard: SHARD, nonce: [7; 16] })),
        (
            "floor_answer",
            PeerMessage::Floor(FloorMessage::Answer {
                nonce: [7; 16],
                height: Height(5),
                counts: counts()[PEER.slot()],
            }),
        ),
    ]
}

fn stream_entries() -> Vec<(&'static str, StreamEntry)> {
    let (run, generation) = (Run { first: Bucket::new(3), len: 4 }, Generation(2));
    let mut closed = ClosedExpiries::default();
    closed.close(fixtures::START - GRACE..=fixtures::START, fixtures::START);
    let parcel = |parcel| StreamEntry::Parcel(Box::new(parcel));
    vec![
        ("accounts", parcel(Parcel::Accounts(vec![(fixtures::address(0), Amount(5))]))),
        ("memory", parcel(Parcel::Memory(vec![settlement()]))),
        (
            "title",
            parcel(Parcel::Title {
                rules: None,
                fingerprints_since: None,
                closed,
                steady_time: fixtures::START + GRACE,
                buckets: vec![(run.first, Owners::of(&[SHARD, PEER]))],
            }),
        ),
        ("routes", StreamEntry::Change(Box::new(Change::Routes(vec![(run, Route { shard: PEER, generation })])))),
        ("flushed", StreamEntry::Change(Box::new(Change::Flushed { heights: vec![Height(7)], settled: vec![run] }))),
        ("hand_over", StreamEntry::Order(Box::new(Order::HandOver { run, to: PEER }))),
        ("holds", StreamEntry::Confirmation(Box::new(Confirmation::Holds(vec![(run.first, generation)])))),
    ]
}

fn bytes(value: &impl BorshSerialize) -> String {
    hex::encode(codec::encode(value))
}

/// As they lie in a settlement of rules 4.
fn outcomes() -> Value {
    let entry = |outcome: Outcome| {
        let bytes = codec::encode(&Settlement { outcome, ..settlement() });
        (outcome.word(), hex::encode(&bytes[54..bytes.len() - 14]))
    };
    [settlement().outcome, Outcome::Declined, Outcome::Expired].map(entry).into_iter().collect()
}

pub fn table<T: BorshSerialize>(values: impl IntoIterator<Item = (&'static str, T)>) -> Value {
    values.into_iter().map(|(name, value)| (name, bytes(&value))).collect()
}

/// `hash` comes from the type's own method; `domain` and `value` say what it must be a hash of.
pub fn hashed(domain: Domain, value: &impl BorshSerialize, hash: Hash) -> Value {
    assert_eq!(Hash::of(domain, value), hash);
    json!({ "domain": domain as u8, "bytes": bytes(value), "hash": hash })
}

pub fn signed(domain: Domain, value: &impl BorshSerialize, key: &SecretKey, signature: Signature) -> Value {
    let digest = Hash::of(domain, value);
    assert!(Zip215.all_valid(&[Check { key: key.public(), digest, signature }]));
    let seed = hex::encode(key.seed());
    json!({ "domain": domain as u8, "bytes": bytes(value), "hash": digest, "seed": seed, "key": key.public(), "signature": signature })
}

fn vectors() -> Value {
    let SignedTransfer { transfer, signature } = transfer();
    let (genesis, header, scope, proof) = (genesis(), header(), committee(0).scope, account_proof());
    let account = |number| {
        let (key, address) = (fixtures::wallet(number), fixtures::address(number));
        json!({ "seed": hex::encode(key.seed()), "key": key.public(), "address": address, "bucket": address.bucket() })
    };
    let log = Log::from_iter(leaves(0..7));
    let run =
        |run: std::ops::Range<u64>| json!({ "start": run.start, "end": run.end, "outside": log.prove(run, 7).outside });
    let bucket = BucketHead { owners: proof.owners.clone(), accounts: filler(0xd2) };
    let record = Record::Settlement(settlement());
    let suspect = Suspect::sign(&committee(0), View(2), &key(0));
    let operator = fixtures::operator_key(0);
    let listing = Hash::of(Domain::Directory, &genesis.directory);
    assert_eq!(genesis.directory.hash(), Hash::node(&listing, &Hash::ZERO));

    json!({
        "about": [
            "Bytes are hexadecimal, and encode values by Borsh. The types are in crates/protocol/src.",
            "Every `hash` is SHA-256 of the `domain` byte and then `bytes`. A `signature` is Ed25519 of that hash.",
            "An inner node of a Merkle tree is SHA-256 of a zero byte and its two children. An empty tree is all zeros.",
            "An address is the key in bech32m. Its bucket is the first 14 bits of the key's hash under domain 8.",
            "A directory's hash is the inner node over its hash under domain 7 and the root of the log of its charters.",
            "The `receipts` verify against `genesis`, and prove `transfer`.",
        ],
        "version": ridgeline_protocol::Rules::V4,
        "accounts": [account(0), account(1)],
        "small_order_keys": small_order_encodings().iter().map(hex::encode).collect::<Vec<_>>(),
        "transfer": {
            "network": transfer.network, "payer": transfer.payer, "payee": transfer.payee, "amount": transfer.amount,
            "nonce": hex::encode(transfer.nonce), "reference": transfer.reference.as_str(), "expiry": transfer.expiry,
            "id": transfer.id(),
        },
        "header": {
            "shard": header.shard, "epoch": header.epoch, "signers": header.signers, "height": header.height,
            "parent": header.parent,
            "time": header.time, "body": header.body, "records": header.records, "state": header.state,
            "links": header.links, "history": header.history, "directory_version": header.directory_version,
            "dependencies": header.dependencies,
            "successor": header.successor,
        },
        "genesis": genesis,
        "merkle": {
            "leaves": leaves(0..7),
            "roots_by_length": (0..=7).map(|len| Log::from_iter(leaves(0..len)).root()).collect::<Vec<_>>(),
            "proofs": [run(0..1), run(6..7), run(2..5), run(3..3)],
        },
        "hashes": {
            "origin_of_shard_0": hashed(Domain::Genesis, &(&genesis, SHARD), genesis.origin(SHARD).hash),
            "header": hashed(Domain::Header, &header, header.hash()),
            "body": hashed(Domain::Body, &body(), body().hash()),
            "record": hashed(Domain::Record, &record, record.hash()),
            "state": hashed(Domain::State, &roots(), roots().hash()),
            "committee": hashed(Domain::Committee, &committee(1), committee(1).hash()),
            "directory": hashed(Domain::Directory, &genesis.directory, listing),
            "directory_with_its_charters": genesis.directory.hash(),
            "page": hashed(Domain::Page, &proof.page, page_hash(&proof.page)),
            "bucket": hashed(Domain::Bucket, &bucket, bucket.hash()),
            "stream_entry": hashed(Domain::StreamEntry, &credit(4), credit(4).hash()),
            "link": hashed(Domain::Link, &link(), link().hash()),
            "counts": hashed(Domain::Counts, &counts(), StreamCounts::hash_table(&counts())),
        },
        "signatures": {
            "transfer": signed(Domain::Transfer, &transfer, &fixtures::wallet(0), signature),
            "vote": signed(Domain::Statement, &(scope, statement(Kind::Vote, 2)), &key(2), ballot(Kind::Vote).signature),
            "report": signed(Domain::Report, &(scope, report().claim), &key(1), report().signature),
            "suspect": signed(Domain::Suspect, &(scope, suspect.epoch, suspect.view), &key(0), suspect.signature),
            "rejoin": signed(Domain::Rejoin, &(scope, rejoin().epoch, rejoin().nonce), &key(4), rejoin().signature),
            "command": signed(Domain::Command, &command().command, &operator, operator.sign(&command().command.id())),
            "health": signed(Domain::Health, &(fixtures::NETWORK, health().health), &key(0), health().signature),
        },
        "stream_entries": table(stream_entries()),
        "receipts": table([("fast", receipt()), ("commit_of_a_later_block", late_receipt())]),
        "outcomes": outcomes(),
        "refusals": table([
            ("busy", Refusal::Busy),
            ("backlog_to_shard_1", Refusal::Limited(Limit::Backlog(PEER))),
            ("moving", Refusal::Limited(Limit::Moving)),
            ("payer", Refusal::Limited(Limit::Payer)),
            ("caller", Refusal::Limited(Limit::Caller)),
            ("not_ready", Refusal::NotReady),
            ("moved_to_shard_1", Refusal::Moved(PEER)),
            ("too_early", Refusal::TooEarly),
            ("past_grace", Refusal::PastGrace),
            ("behind", Refusal::Behind),
            ("gone", Refusal::Gone),
            ("bad_signature", Refusal::Invalid(Invalid::BadSignature)),
            ("wrong_network", Refusal::Invalid(Invalid::WrongNetwork)),
            ("zero_amount", Refusal::Invalid(Invalid::ZeroAmount)),
            ("weak_key", Refusal::Invalid(Invalid::WeakKey)),
        ]),
        "requests": table(requests()),
        "replies": table(replies()),
        "peer_messages": table(peer_messages()),
        "format_5": crate::vectors_5::vectors(),
        "format_8": crate::vectors_8::vectors(),
    })
}

fn differences(path: &str, pinned: &Value, now: &Value) -> Vec<String> {
    match (pinned.as_object(), now.as_object()) {
        (Some(pinned), Some(now)) if pinned.keys().eq(now.keys()) => {
            now.keys().flat_map(|key| differences(&format!("{path}/{key}"), &pinned[key], &now[key])).collect()
        }
        _ => Vec::from_iter((pinned != now).then(|| path.to_owned())),
    }
}

#[test]
fn formats_and_hashes_are_as_pinned() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/vectors.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, format!("{:#}\n", vectors())).unwrap();
    }
    let pinned = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    let changed = differences("", &pinned, &vectors());
    assert!(
        changed.is_empty(),
        "these formats have changed: {changed:#?}\nIf that is meant, see the top of vectors.rs"
    );
}
