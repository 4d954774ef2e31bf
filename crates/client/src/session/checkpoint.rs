//! What a session has verified, in a form that another can verify again. With it, a client starts from the present
//! validators, and needs none of those in the genesis.

use super::Session;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{
    Committee, Committees, Directory, Epoch, Genesis, Introduction, Invalid, Moment, Reading, ShardId, Verified, Zip215,
};
use std::sync::Arc;

/// It is all proofs that lead back to the genesis. But an old one hides changes of keys, and old keys can prove anything,
/// so take one only from a client that you trust.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// Each shard's, oldest first.
    pub introductions: Vec<Introduction>,
    /// With a reading whose roots hold its hash. If that is governance's, a client that starts from here need not wait
    /// to hear governance (G1), so it should be recent.
    pub directory: Option<(Directory, Reading)>,
    /// The same, of a newer one that governance has not vouched for.
    pub copy: Option<(Directory, Reading)>,
}

impl Checkpoint {
    /// The committees that it proves.
    pub fn committees(&self, genesis: &Genesis) -> Committees {
        let mut committees = Committees::new(genesis);
        self.introductions.iter().for_each(|introduction| _ = committees.admit(introduction, &Zip215));
        committees
    }
}

impl Session {
    pub fn checkpoint(&self) -> Checkpoint {
        let lineages = self.all_shards().filter_map(|shard| self.committees.lineage(shard));
        Checkpoint {
            introductions: lineages.flat_map(|lineage| lineage.since(Epoch(0))).cloned().collect(),
            directory: self.vouched.proof.clone().map(|proof| (Directory::clone(&self.vouched.directory), proof)),
            copy: self.copy_proof.clone().map(|proof| (Directory::clone(&self.directory), proof)),
        }
    }

    /// Changes whenever [`Self::checkpoint`] has something new, and is cheap to ask.
    pub fn checkpoint_version(&self) -> u64 {
        let epochs = self.all_shards().filter_map(|shard| Some(self.committees.lineage(shard)?.latest().epoch.0));
        let vouched = self.vouched.proof.as_ref().map(|_| self.vouched.directory.version.wrapping_add(1));
        epochs.chain(vouched).fold(self.directory.version, u64::wrapping_add)
    }

    /// Takes from it whatever is new and verifies, and returns its first flaw. Operations under way turn to the
    /// validators that it names.
    pub fn restore(&mut self, checkpoint: Checkpoint, now: Moment) -> Result<(), Invalid> {
        let Checkpoint { introductions, directory, copy } = checkpoint;
        let (mut committees, before) = (self.committees.clone(), self.checkpoint_version());
        let admitted = introductions.iter().map(|introduction| self.admit(&mut committees, introduction));
        let admitted = admitted.fold(Ok(()), Result::and);
        self.committees = committees;
        self.forget_false_lineages();
        // Its committees are adopted last: its warrants and its directories may be older than they are.
        let is_governed = |(_, proof): &(_, Reading)| proof.at.header.shard == ShardId::GOVERNANCE;
        let (governed, unvouched) = directory.into_iter().partition::<Vec<_>, _>(is_governed);
        let is_news =
            |(it, _): &(Directory, _)| self.vouched.proof.is_none() || it.version > self.vouched.directory.version;
        let governed = governed.into_iter().find(is_news).map(|it| self.verify_directory(it));
        let copy = copy.into_iter().chain(unvouched).find(|(it, _)| it.version > self.directory.version);
        let copy = copy.map(|it| self.verify_directory(it));

        // Governance's word comes second, so that it can refute the copy.
        let copied = copy.transpose().map(|it| it.into_iter().for_each(|(it, proof)| self.adopt_copy(it, proof, now)));
        let vouched = governed.transpose().map(|it| it.into_iter().for_each(|(it, proof)| self.vouch(it, proof, now)));
        self.directory.clone().shards().for_each(|shard| self.adopt_newest_committee(shard, now));
        let is_unconfirmed = |listed: &Committee| self.shards[listed.shard().slot()].committee != *listed;
        let has_hearsay = self.copy_proof.is_some() || self.vouched.directory.sitting().any(is_unconfirmed);
        if has_hearsay && self.checkpoint_version() != before {
            self.vouched.confirm_by(now);
        }
        admitted.and(vouched).and(copied)
    }

    fn verify_directory(
        &self,
        (directory, reading): (Directory, Reading),
    ) -> Result<(Arc<Directory>, Verified<Reading>), Invalid> {
        if directory.hash() != reading.roots.directory || !self.is_well_formed(&directory) {
            return Err(Invalid::BadProof);
        }
        let reading = reading.verify(&self.committees, &*self.verifier)?;
        self.require_present_keys(&self.committees, &reading.at.header)?;
        Ok((Arc::new(directory), reading))
    }

    /// Rises whenever an operation has waited for so long that the validators which it knows may be gone.
    pub fn doubts(&self) -> usize {
        self.doubts
    }

    /// Retired ones too.
    pub(super) fn all_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards.len()).map(ShardId::from_slot)
    }
}
