//! What a session has verified, in a form that another can verify again. With it, a client starts from the present
//! validators, and needs none of those in the genesis.

use super::Session;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Committees, Directory, Epoch, Genesis, Introduction, Invalid, Moment, Reading, ShardId, Zip215};
use std::sync::Arc;

/// It is all proofs that lead back to the genesis, so it may come from anywhere.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// Each shard's, oldest first.
    pub introductions: Vec<Introduction>,
    /// With a reading whose roots hold its hash. None if the directory of the genesis is the newest that is known.
    pub directory: Option<(Directory, Reading)>,
}

impl Checkpoint {
    /// The committees that it proves, up to its first flaw.
    pub fn committees(&self, genesis: &Genesis) -> Committees {
        let mut committees = Committees::new(genesis);
        let _ = self.introductions.iter().try_for_each(|introduction| committees.admit(introduction, &Zip215));
        committees
    }
}

impl Session {
    pub fn checkpoint(&self) -> Checkpoint {
        let lineages = self.all_shards().filter_map(|shard| self.committees.lineage(shard));
        Checkpoint {
            introductions: lineages.flat_map(|lineage| lineage.since(Epoch(0))).cloned().collect(),
            directory: self.directory_proof.clone().map(|reading| (Directory::clone(&self.directory), reading)),
        }
    }

    /// Rises whenever [`Self::checkpoint`] has something new, and is cheap to ask.
    pub fn checkpoint_version(&self) -> u64 {
        let epochs = self.all_shards().filter_map(|shard| Some(self.committees.lineage(shard)?.latest().epoch.0));
        epochs.fold(self.directory.version, u64::saturating_add)
    }

    /// Takes from it whatever is new and verifies, up to its first flaw. Operations under way turn to the validators
    /// that it names.
    pub fn restore(&mut self, checkpoint: Checkpoint, now: Moment) -> Result<(), Invalid> {
        let Checkpoint { introductions, directory } = checkpoint;
        // Its committees are adopted last: its warrants and its directory may be older than they are.
        let admitted = introductions.iter().try_for_each(|introduction| self.admit(introduction));
        let verdict = admitted.and_then(|()| self.restore_directory(directory, now));
        self.directory.clone().shards().for_each(|shard| self.adopt_newest_committee(shard, now));
        verdict
    }

    fn restore_directory(&mut self, proven: Option<(Directory, Reading)>, now: Moment) -> Result<(), Invalid> {
        if let Some((directory, reading)) = proven.filter(|(it, _)| it.version > self.directory.version) {
            if directory.hash() != reading.roots.directory {
                return Err(Invalid::BadProof);
            }
            let reading = reading.verify(&self.committees, &*self.verifier)?;
            self.require_present_keys(&reading.at.header)?;
            self.adopt_directory(Arc::new(directory), reading, now);
        }
        Ok(())
    }

    /// Rises whenever an operation has waited for so long that the validators which it knows may be gone.
    pub fn doubts(&self) -> usize {
        self.doubts
    }

    /// Retired ones too.
    fn all_shards(&self) -> impl Iterator<Item = ShardId> {
        (0..self.shards.len()).map(ShardId::from_slot)
    }
}
