//! Replies made by hand, under the fixtures' real keys.

use protocol::fixtures::{self, START};
use protocol::merkle::Log;
use protocol::wire::{Leadership, Reply};
use protocol::*;

pub const A: ShardId = ShardId(0);
pub const B: ShardId = ShardId(1);
pub const C: ShardId = ShardId(2);

pub fn genesis() -> Genesis {
    fixtures::genesis(vec![Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO }; 3])
}

/// The number of the first wallet that the genesis places in `shard`.
pub fn wallet_in(shard: ShardId) -> u64 {
    (0..).find(|&number| Placement::even(3).route(fixtures::address(number).bucket()).shard == shard).unwrap()
}

pub fn account_in(shard: ShardId) -> Address {
    fixtures::address(wallet_in(shard))
}

/// From shard A to shard B.
pub fn fare(nonce: u64) -> SignedTransfer {
    fixtures::transfer(wallet_in(A), wallet_in(B), 250, nonce)
}

pub fn header(shard: ShardId, height: u64) -> Header {
    Header {
        shard,
        epoch: Epoch(0),
        signers: fixtures::committee(shard).signers(),
        height: Height(height),
        parent: Hash::ZERO,
        time: START,
        body: Hash::ZERO,
        records: Hash::ZERO,
        state: Hash::ZERO,
        links: Hash::ZERO,
        history: Hash::ZERO,
        directory_version: 0,
        dependencies: Vec::new(),
        successor: None,
    }
}

pub fn statement(kind: Kind, view: u64, header: &Header) -> Statement {
    Statement { kind, epoch: header.epoch, view: View(view), block: header.id() }
}

pub fn leadership(epoch: u64, view: u64) -> Reply {
    Reply::Leadership(Leadership { epoch: Epoch(epoch), view: View(view), leader: Seat::new(0).after(view) })
}

/// A block that settles some transfers.
#[derive(Clone)]
pub struct Settled {
    pub header: Header,
    pub settlements: Vec<(Settlement, merkle::Proof)>,
}

impl Settled {
    /// In shard A at height 5, with their credits from position 40 of the stream to B.
    pub fn paying(fares: &[SignedTransfer]) -> Self {
        let credit =
            |index: u32| CreditRoute { shard: B, position: Some(40 + u64::from(index)), generation: Generation(1) };
        Self::new(header(A, 5), fares, |index| Outcome::Paid(credit(index)))
    }

    pub fn new(header: Header, fares: &[SignedTransfer], outcome: impl Fn(u32) -> Outcome) -> Self {
        let settle = |(index, SignedTransfer { transfer, .. }): (u32, &SignedTransfer)| Settlement {
            id: transfer.id(),
            expiry: transfer.expiry,
            position: Position { shard: header.shard, height: header.height, index },
            outcome: outcome(index),
            balance: Amount(9750).into(),
            bucket: transfer.payer.bucket(),
            generation: Generation(1),
        };
        let settlements: Vec<_> = (0..).zip(fares).map(settle).collect();
        let log: Log = settlements.iter().map(|&settlement| Record::Settlement(settlement).hash()).collect();
        let proofs = (0..).map(|index| log.prove(index..index + 1, fares.len() as u64));
        Self {
            header: Header { records: log.root(), ..header },
            settlements: settlements.into_iter().zip(proofs).collect(),
        }
    }

    pub fn in_epoch(mut self, epoch: u64) -> Self {
        (self.header.epoch, self.header.signers) = (Epoch(epoch), committee_in(epoch).signers());
        self
    }

    pub fn under(&self, certificate: Certificate) -> Reply {
        let certified = FinalHeader { header: self.header.clone(), certificate };
        Reply::Settled { anchor: Box::new(Anchor { certified, ancestor: None }), settlements: self.settlements.clone() }
    }

    pub fn signed(&self, kind: Kind, view: u64, seats: impl IntoIterator<Item = usize>) -> Reply {
        self.under(certify(&self.header, statement(kind, view, &self.header), seats))
    }

    pub fn fast(&self) -> Reply {
        self.signed(Kind::Vote, 0, 0..SEATS)
    }
}

/// One shard's state at one height.
#[derive(Clone)]
pub struct State {
    pub header: Header,
    counts: Vec<StreamCounts>,
    pub account: Option<AccountProof>,
    directory: Hash,
}

impl State {
    pub fn of(shard: ShardId, height: u64) -> Self {
        Self {
            header: header(shard, height),
            counts: vec![StreamCounts::default(); 4],
            account: None,
            directory: Hash::ZERO,
        }
    }

    pub fn sent(mut self, to: ShardId, count: u64) -> Self {
        self.counts[to.slot()].sent = count;
        self
    }

    pub fn received(mut self, from: ShardId, count: u64) -> Self {
        self.counts[from.slot()].received = count;
        self
    }

    pub fn holding(self, account: Address, balance: u64) -> Self {
        let owner = self.header.shard;
        self.inheriting(account, balance, &[owner])
    }

    pub fn inheriting(mut self, account: Address, balance: u64, owners: &[ShardId]) -> Self {
        self.account = Some(AccountProof {
            account,
            page: vec![(account, Amount(balance))],
            within_bucket: Vec::new(),
            records: PageRecords::default(),
            owners: Owners::of(owners),
            above_bucket: [Hash::ZERO; Bucket::BITS],
        });
        self
    }

    /// The bucket has settled with this shard, after so many owners.
    pub fn settled(self, account: Address, balance: u64, generation: u32) -> Self {
        let mut state = self.holding(account, balance);
        state.account.iter_mut().for_each(|proof| proof.owners.generation = Generation(generation));
        state
    }

    pub fn depending_on(mut self, shard: ShardId, height: u64) -> Self {
        self.header.dependencies.push((shard, Height(height)));
        self
    }

    pub fn knowing(mut self, directory: &Directory) -> Self {
        (self.header.directory_version, self.directory) = (directory.version, directory.hash());
        self
    }

    pub fn reading(&self) -> Reading {
        let machine = self.account.as_ref().map_or(Hash::ZERO, |proof| {
            let bucket = BucketHead { owners: proof.owners.clone(), accounts: page_hash(&proof.page) }.hash();
            (0..Bucket::BITS).rev().fold(bucket, |hash, depth| match proof.account.place().goes_right(depth) {
                true => Hash::node(&Hash::ZERO, &hash),
                false => Hash::node(&hash, &Hash::ZERO),
            })
        });
        let counts = StreamCounts::hash_table(&self.counts);
        let roots = StateRoots { machine, counts, directory: self.directory, bookkeeping: Hash::ZERO };
        let at = fixtures::finalize(&Header { state: roots.hash(), ..self.header.clone() });
        Reading { at, roots, counts: self.counts.clone(), account: self.account.clone() }
    }
}

/// Version 1 of the directory, in which one account's bucket has a new route.
pub fn directory_moving(account: Address, shard: ShardId, generation: u32) -> Directory {
    let old = genesis().directory;
    let moved = Route { shard, generation: Generation(generation) };
    let route = |bucket| (bucket, if bucket == account.bucket() { moved } else { old.placement.route(bucket) });
    let mut runs: Vec<_> = Bucket::all().map(route).collect();
    runs.dedup_by_key(|&mut (_, route)| route);
    Directory { version: 1, placement: runs.try_into().unwrap(), ..old }
}

/// Ends the epoch before `next`'s at `height`.
pub fn succession(next: &Committee, height: u64) -> Succession {
    let last = committee_in(next.epoch.0 - 1);
    let header =
        Header { epoch: last.epoch, signers: last.signers(), successor: Some(next.hash()), ..header(A, height) };
    let certificate = certify(&header, statement(Kind::Vote, 0, &header), 0..SEATS);
    Succession { end: FinalHeader { header, certificate }, next: next.clone() }
}

/// Of shard A. Each later epoch has a newcomer in seat 6.
pub fn committee_in(epoch: u64) -> Committee {
    let mut committee = Committee { epoch: Epoch(epoch), ..fixtures::committee(A) };
    if epoch > 0 {
        committee.members[6].key = newcomer(committee.epoch).public();
    }
    committee
}

fn newcomer(epoch: Epoch) -> SecretKey {
    SecretKey::derived("newcomer", epoch.0)
}

/// Under the keys that the header names.
fn certify(header: &Header, statement: Statement, seats: impl IntoIterator<Item = usize>) -> Certificate {
    let (mut certificate, first) =
        (fixtures::certify(header.shard, statement, seats), fixtures::committee(header.shard));
    for (seat, signature) in &mut certificate.signatures {
        if seat.index() == 6 && header.signers != first.signers() {
            *signature = newcomer(header.epoch).sign(&statement.digest(&first.scope));
        }
    }
    certificate
}
