//! G1, G5: committees that no predecessor introduces, because their shard is new or was rescued. Governance does.

use crate::error::require;
use crate::merkle::{Log, Proof};
use crate::{
    BlockId, Committee, Committees, Directory, Domain, Epoch, FinalHeader, Hash, Introduction, Invalid, ShardId,
    StateRoots, Succession, Verified, Verifier,
};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Charter {
    /// The version of the directory that first lists it.
    pub number: u64,
    pub committee: Committee,
    /// G5: the block from which a rescued shard goes on. None for a new shard.
    pub start: Option<BlockId>,
    /// X5: governance's committee when it made the charter, and the first that the shard obeys. A warrant's successions
    /// cannot tell that, since keys that have left can sign others that lead to the same keys.
    pub author: Committee,
}

impl Charter {
    /// A new shard's first. Whoever says that it knows epoch 0 of that shard thus asks for the charter too.
    pub const FOUNDING_EPOCH: Epoch = Epoch(1);

    pub fn hash(&self) -> Hash {
        Hash::of(Domain::Charter, self)
    }

    /// G5: the highest epoch that a survivor reported. The one between may have begun, and finalized nothing.
    pub fn last_reported_epoch(&self) -> Epoch {
        Epoch(self.committee.epoch.0.saturating_sub(2))
    }
}

/// Governance's certificate of a charter. It verifies from the genesis alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Warrant {
    pub charter: Charter,
    /// Governance's own changes of keys, from the genesis.
    pub successions: Vec<Succession>,
    pub at: FinalHeader,
    pub roots: StateRoots,
    /// The two halves of the directory's hash: of all of it, and of the log of its charters.
    pub directory: [Hash; 2],
    pub proof: Proof,
}

impl Warrant {
    /// Whether a verified warrant is signed by the keys of `known`, or by later keys that follow from those.
    pub fn is_signed_since(&self, known: &Committee) -> bool {
        let mut signed = self.successions.iter().map(|succession| &succession.end).chain([&self.at]);
        signed.any(|certified| certified.header.signers == known.signers())
    }

    /// Ties the charter to the header. That the header is final is for the caller to see.
    pub(crate) fn check_proof(&self) -> Result<(), Invalid> {
        let by_governance = self.at.header.shard == ShardId::GOVERNANCE;
        require(by_governance && self.charter.committee.shard() != ShardId::GOVERNANCE, Invalid::WrongSubject)?;
        let [all, charters] = &self.directory;
        require(self.roots.hash() == self.at.header.state, Invalid::BadProof)?;
        require(Hash::node(all, charters) == self.roots.directory, Invalid::BadProof)?;
        self.proof.verify(&[self.charter.hash()], charters)
    }
}

/// A shard's copy of the directory, with all that it takes to verify it from the genesis. It is how governance
/// reaches those whom no stream can: standbys, and the validators of a shard that finalizes nothing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bulletin {
    /// All of that shard's. On a link, only the last page of what the asker lacks.
    pub introductions: Vec<Introduction>,
    pub at: FinalHeader,
    pub roots: StateRoots,
    /// M5: the hash of all the bookkeeping but the changes of keys. With it, `roots` vouch for the introductions.
    pub other_books: Hash,
    pub directory: Directory,
}

impl Bulletin {
    pub fn verify(self, committees: &mut Committees, verifier: &dyn Verifier) -> Result<Verified<Self>, Invalid> {
        require(self.roots.hash() == self.at.header.state, Invalid::BadProof)?;
        require(self.directory.hash() == self.roots.directory, Invalid::BadProof)?;
        let is_its_own = |introduction: &Introduction| {
            [self.at.header.shard, ShardId::GOVERNANCE].contains(&introduction.committee().shard())
        };
        require(self.introductions.iter().all(is_its_own), Invalid::WrongCommittee)?;
        self.introductions.iter().try_for_each(|introduction| committees.admit(introduction, verifier))?;
        let at = committees.verify(self.at, verifier)?.into_inner();
        // What was known already has not been looked at, and must not be passed on.
        let lineage = committees.lineage(at.header.shard).expect("it has just vouched for the header");
        Ok(Verified(Self { introductions: lineage.since(Epoch(0)).to_vec(), at, ..self }))
    }

    pub fn is_from_governance(&self) -> bool {
        self.at.header.shard == ShardId::GOVERNANCE
    }

    /// Of the first charter that `is_wanted`. None unless the bulletin is governance's own.
    pub fn warrant(&self, is_wanted: impl Fn(&Charter) -> bool) -> Option<Warrant> {
        let charters = &self.directory.notices.charters;
        let index = charters.iter().position(is_wanted).filter(|_| self.is_from_governance())?;
        let log: Log = charters.iter().map(Charter::hash).collect();
        Some(Warrant {
            charter: charters[index].clone(),
            successions: self.introductions.iter().filter_map(Introduction::succession).cloned().collect(),
            at: self.at.clone(),
            roots: self.roots.clone(),
            directory: self.directory.halves(),
            proof: log.prove(index as u64..index as u64 + 1, charters.len() as u64),
        })
    }
}
