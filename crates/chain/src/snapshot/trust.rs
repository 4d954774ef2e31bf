//! Whether a stranger's snapshot has a true head: its committees lead from the genesis to a certificate that covers all of it.

use super::{Head, Tip};
use crate::epoch::KeyChanges;
use crate::error::certified;
use crate::state::{State, other_books};
use crate::{BadSnapshot, Chain, extension};
use governance::Governance;
use ledger::Version;
use protocol::codec::{decode, encoded_len};
use protocol::merkle::Frontier;
use protocol::version::{self, SNAPSHOT_LAYOUT};
use protocol::{
    Committee, Committees, Directory, Epoch, FinalHeader, Genesis, Introduction, Invalid, Lineage, Link, ShardId,
    StateRoots, StreamCounts, Verifier,
};
use std::sync::Arc;

/// A true one has a few KB, if it is bare. But no root covers the rejoin before a rescue, so old keys could pad that.
const MAX_INTRODUCTION_BYTES: usize = 64 << 10;

pub(super) enum Trust {
    /// More pages are to come, and nothing vouches for the head yet.
    Paging(Paging),
    Vouched(Box<Lineage>),
}

pub(super) struct Paging {
    pub shard: ShardId,
    pub committees: Committees,
    /// How many introductions have come.
    pub count: usize,
    pub known: Option<Box<Directory>>,
}

impl Paging {
    /// After the last page.
    pub fn vouch(&self, head: &Head, genesis: &Arc<Genesis>, verifier: &dyn Verifier) -> Result<Trust, BadSnapshot> {
        let lineage = self.committees.lineage(self.shard).ok_or(Invalid::UnknownCommittee(self.shard, Epoch(0)))?;
        match &head.tip {
            Tip::Genesis(_) => head.verify_at_genesis(genesis, lineage)?,
            Tip::Final(tip) => head.verify_at(&*lineage.verify(FinalHeader::clone(tip), verifier)?, lineage)?,
        }
        certified(lineage.unfold(Epoch(0), Epoch(0)).count() == self.count, "successions")?;
        let is_small = |introduction| encoded_len(&introduction) <= MAX_INTRODUCTION_BYTES;
        certified(lineage.unfold(Epoch(0), Epoch(0)).all(is_small), "successions")?;
        if let Some(known) = &self.known {
            head.require_present_keys(lineage, known)?;
        }
        Ok(Trust::Vouched(Box::new(lineage.clone())))
    }
}

impl Head {
    pub fn decode(part_0: &[u8]) -> Result<Self, BadSnapshot> {
        let version = decode(part_0.get(..size_of_val(&SNAPSHOT_LAYOUT)).unwrap_or_default())?;
        if !version::reads(version, SNAPSHOT_LAYOUT) {
            return Err(BadSnapshot::Version(version));
        }
        let head: Self = decode(part_0)?;
        certified(head.extension.rules().0 == version, "version").map(|()| head)
    }

    /// M5: height 0 has no signers, but whoever starts there must believe the first keys for the blocks that follow.
    pub fn require_present_keys(&self, lineage: &Lineage, known: &Directory) -> Result<(), Invalid> {
        let first = lineage.latest();
        match (self.tip.header(), known.committee(first.shard())) {
            (Some(header), _) => lineage.require_present_keys(header, known),
            (None, Some(listed)) if listed.keys() != first.keys() => Err(Invalid::RetiredKeys(first.shard())),
            (None, _) => lineage.require_true_warrants(known),
        }
    }

    /// Ties all of it, but for the number of parts, to its final header.
    fn verify_at(&self, tip: &FinalHeader, lineage: &Lineage) -> Result<(), BadSnapshot> {
        let header = &tip.header;
        let ends_at_tip = match lineage.since(header.epoch) {
            [] => header.successor.is_none() && lineage.latest().epoch == header.epoch,
            [Introduction::Succession(succession)] => succession.end == *tip,
            _ => false,
        };
        certified(ends_at_tip, "successions")?;
        certified(self.roots.hash() == header.state, "roots")?;
        certified(self.links().map(Link::hash).collect::<Frontier>().root() == header.links, "links")?;
        self.verify_against_roots((lineage.latest(), KeyChanges::of(lineage, header.id())))
    }

    /// The same at height 0. There the genesis fixes the state, and the warrant of an added shard fixes its committee.
    fn verify_at_genesis(&self, genesis: &Arc<Genesis>, lineage: &Lineage) -> Result<(), BadSnapshot> {
        let (shard, introductions) = (lineage.latest().shard(), lineage.since(Epoch(0)));
        certified(self.tip.shard() == shard, "shard")?;
        let is_first_committee = introductions.iter().all(|introduction| introduction.origin().is_none());
        certified(is_first_committee, "successions")?;

        let opening = match (shard, genesis.openings.get(usize::from(shard.0))) {
            (ShardId::GOVERNANCE, _) => Governance::from_genesis(genesis).root(),
            (_, Some(opening)) => opening.root,
            (_, None) => Version::default().seal(),
        };
        let (machine, carried) = (self.roots.machine, self.extension.remembered());
        certified(carried.opening_root(machine) == opening, "roots")?;
        let stateless = Chain::at_genesis(lineage.clone(), genesis.clone(), None);
        let state = State { extension: extension::at_genesis(genesis, carried), ..stateless.tip().state.clone() };
        let bookkeeping = KeyChanges::NONE.bookkeeping(state.other_books());
        certified(self.roots == StateRoots { machine, bookkeeping, ..stateless.roots() }, "roots")?;
        certified(self.links().eq(stateless.links()), "links")?;
        self.verify_against_roots((lineage.latest(), KeyChanges::NONE))
    }

    pub fn links(&self) -> impl Iterator<Item = &Link> {
        self.peers.iter().map(|(link, ..)| link)
    }

    fn verify_against_roots(&self, (own, key_changes): (&Committee, KeyChanges)) -> Result<(), BadSnapshot> {
        certified(self.directory.hash() == self.roots.directory, "directory")?;
        let counts: Vec<_> = self.links().map(|link| link.counts).collect();
        certified(StreamCounts::hash_table(&counts) == self.roots.counts, "links")?;
        let books: Vec<_> = self.peers.iter().map(|(_, committee, acked)| (committee.hash(), *acked)).collect();
        let others = other_books(own, &self.horizon, &self.rejoins, &self.duties, &books, &self.extension);
        certified(key_changes.bookkeeping(others) == self.roots.bookkeeping, "bookkeeping")
    }
}
