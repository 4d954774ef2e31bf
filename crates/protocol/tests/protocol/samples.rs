//! One true value of each kind. `vectors.json` pins their bytes, and other tests spoil them.

use ridgeline_protocol::fixtures::{self, START, address, certify, finalize, validator_key};
use ridgeline_protocol::merkle::Log;
use ridgeline_protocol::*;

pub const SHARD: ShardId = ShardId(0);
pub const PEER: ShardId = ShardId(1);

/// Stands for a hash whose origin does not matter. Each differs, so that swapped fields show.
pub fn filler(byte: u8) -> Hash {
    Hash([byte; 32])
}

pub fn genesis() -> Genesis {
    let openings = vec![
        Opening { accounts: 2, total: Amount(20_000), root: filler(0xa0) },
        Opening { accounts: 1, total: Amount(10_000), root: filler(0xa1) },
    ];
    Genesis { version: Rules::V4.0, ..fixtures::genesis(openings) }
}

pub fn committee(epoch: u64) -> Committee {
    Committee { epoch: Epoch(epoch), ..fixtures::committee(SHARD) }
}

pub fn key(seat: usize) -> SecretKey {
    validator_key(SHARD, Seat::new(seat))
}

pub fn transfer() -> SignedTransfer {
    let plain = fixtures::transfer(0, 1, 250, 0x0102_0304).transfer;
    Transfer { reference: "gate 7".parse().unwrap(), ..plain }.sign(&fixtures::wallet(0))
}

pub fn settlement() -> Settlement {
    let transfer = transfer().transfer;
    Settlement {
        id: transfer.id(),
        expiry: transfer.expiry,
        position: Position { shard: SHARD, height: Height(5), index: 1 },
        outcome: Outcome::Paid(CreditRoute { shard: PEER, position: Some(4), generation: Generation(2) }),
        balance: Amount(9750).into(),
        bucket: transfer.payer.bucket(),
        generation: Generation(1),
    }
}

fn records() -> Log {
    [filler(0xb0), Record::Settlement(settlement()).hash(), filler(0xb2)].into_iter().collect()
}

pub fn credit(position: u64) -> StreamEntry {
    StreamEntry::Credit(Credit { payee: address(1), amount: Amount(246 + position) })
}

fn stream() -> Log {
    (0..5).map(|position| credit(position).hash()).collect()
}

pub fn counts() -> Vec<StreamCounts> {
    vec![StreamCounts::default(), StreamCounts::default(), StreamCounts { sent: 5, received: 3 }]
}

pub fn link() -> Link {
    let counts = counts()[PEER.slot()];
    Link { peer: PEER, counts, stream: stream().root(), sent_value: 1240, received_value: 30, peer_epoch: Epoch(6) }
}

fn links() -> Log {
    [filler(0xc0), filler(0xc1), link().hash()].into_iter().collect()
}

pub fn account_proof() -> AccountProof {
    AccountProof {
        account: address(0),
        page: vec![(address(0), Amount(9750))],
        within_bucket: vec![filler(0xd0), filler(0xd1)],
        records: PageRecords::default(),
        owners: Owners { generation: Generation(3), shards: vec![PEER, SHARD] },
        above_bucket: std::array::from_fn(|depth| filler(depth as u8)),
    }
}

/// Works the root out from the top down, with the bits taken straight from the place's hash.
pub fn roots() -> StateRoots {
    fn descend(proof: &AccountProof, depth: usize) -> Hash {
        let siblings = [&proof.above_bucket[..], &proof.within_bucket].concat();
        let place = u32::from_be_bytes(*Hash::of(Domain::Place, &proof.account).0.first_chunk().unwrap());
        let hash = match siblings.get(depth) {
            None => page_hash(&proof.page),
            Some(sibling) if place << depth >> 31 == 1 => Hash::node(sibling, &descend(proof, depth + 1)),
            Some(sibling) => Hash::node(&descend(proof, depth + 1), sibling),
        };
        if depth == Bucket::BITS { BucketHead { owners: proof.owners.clone(), accounts: hash }.hash() } else { hash }
    }
    StateRoots {
        machine: descend(&account_proof(), 0),
        counts: StreamCounts::hash_table(&counts()),
        directory: genesis().directory.hash(),
        bookkeeping: filler(0xe0),
    }
}

pub fn body() -> Body {
    Body { proposer: Seat::new(3), entries: vec![Entry::Rejoin(rejoin()), Entry::Transfer(transfer())] }
}

/// The settlement, the stream and the account above are all proven against it.
pub fn header() -> Header {
    Header {
        shard: SHARD,
        epoch: Epoch(0),
        signers: committee(0).signers(),
        height: Height(5),
        parent: filler(0xf0),
        time: START,
        body: body().hash(),
        records: records().root(),
        state: roots().hash(),
        links: links().root(),
        history: filler(0xf1),
        directory_version: 9,
        dependencies: vec![(PEER, Height(8))],
        successor: None,
    }
}

pub fn statement(kind: Kind, view: u64) -> Statement {
    Statement { kind, epoch: Epoch(0), view: View(view), block: header().id() }
}

pub fn ballot(kind: Kind) -> SignedStatement {
    statement(kind, 2).sign(&committee(0).scope, &key(2))
}

pub fn equivocation() -> Equivocation {
    let rival = Statement { block: BlockId { height: Height(5), hash: filler(1) }, ..statement(Kind::Propose, 2) };
    Equivocation { seat: Seat::new(2), ballots: [ballot(Kind::Propose), rival.sign(&committee(0).scope, &key(2))] }
}

pub fn rejoin() -> Rejoin {
    Rejoin::sign(&committee(0), Seat::new(4), [0x44; 16], &key(4))
}

pub fn sign_report(claim: ReportClaim, lock: Option<Certificate>) -> Report {
    Report { seat: Seat::new(1), signature: key(1).sign(&claim.digest(&committee(0).scope)), claim, lock }
}

pub fn report() -> Report {
    let claim =
        ReportClaim { epoch: Epoch(0), view: View(3), lock_view: View(2), lock: header().id(), tail: vec![filler(6)] };
    sign_report(claim, Some(certify(SHARD, statement(Kind::Vote, 2), 0..5)))
}

/// `seats` wish to leave view 2.
pub fn suspected(seats: &[usize]) -> ViewProof {
    let sign = |&seat: &usize| (Seat::new(seat), Suspect::sign(&committee(0), View(2), &key(seat)).signature);
    ViewProof::Suspected { epoch: Epoch(0), left: View(2), signatures: seats.iter().map(sign).collect() }
}

pub fn header_at(epoch: u64, height: u64) -> Header {
    Header { epoch: Epoch(epoch), height: Height(height), ..header() }
}

/// Introduces the committee of `epoch`, at ten times that height.
pub fn succession(epoch: u64) -> Succession {
    let end = Header { successor: Some(committee(epoch).hash()), ..header_at(epoch - 1, 10 * epoch) };
    Succession { end: finalize(&end), next: committee(epoch) }
}

/// Under its own block's fast certificate.
pub fn receipt() -> Receipt {
    let anchor = Anchor { certified: finalize(&header()), ancestor: None };
    Receipt { transfer: transfer().transfer, settlement: settlement(), proof: records().prove(1..2, 3), anchor }
}

/// Under a later block's commit certificate.
pub fn late_receipt() -> Receipt {
    let history: Log = (0..7).map(|height| if height == 5 { header().hash() } else { filler(height) }).collect();
    let later = Header { history: history.root(), ..header_at(0, 7) };
    let certificate = certify(SHARD, Statement { block: later.id(), ..statement(Kind::Commit, 2) }, [0, 2, 3, 5, 6]);
    let ancestor = Some((header(), history.prove(5..6, 7)));
    Receipt { anchor: Anchor { certified: FinalHeader { header: later, certificate }, ancestor }, ..receipt() }
}

pub fn reading() -> Reading {
    Reading { at: finalize(&header()), roots: roots(), counts: counts(), account: Some(account_proof()) }
}

pub fn slice_of(run: std::ops::Range<u64>) -> Slice {
    Slice {
        successions: Vec::new(),
        source: fixtures::attest(&header()),
        link: link(),
        link_proof: links().prove(2..3, 3),
        entries: run.clone().map(credit).collect(),
        entries_proof: stream().prove(run, 5),
    }
}

/// With the succession that its source needs.
pub fn slice() -> Slice {
    Slice { successions: vec![succession(1)], source: fixtures::attest(&header_at(1, 11)), ..slice_of(2..4) }
}
