//! G5: a rescued shard goes on from the block that governance's charter names, under the charter's committee.
//!
//! That block may never get a certificate of its own. It is treated as the lock with which the new epoch begins (S8),
//! and becomes final with its first child. Only then does the warrant join the lineage.

use crate::Chain;
use protocol::{BlockId, Charter, Committee, Directory, Epoch, Introduction, Verified, Warrant};

impl Chain {
    /// X5: governance's committee by an added shard's charter, while `directory` is older than that. It stands in for the
    /// one that the directory lists.
    pub fn governance_beyond(&self, directory: &Directory) -> Option<&Committee> {
        let founding = self.lineage.warrants().next().filter(|_| directory.committee(self.shard()).is_none())?;
        Some(&founding.charter.author)
    }

    /// Whether the charter is the next of this shard's rescues that the chain has not been told of.
    pub fn lacks(&self, charter: &Charter) -> bool {
        let known = self.warrants.last().map_or(self.lineage.latest(), |warrant| &warrant.charter.committee);
        charter.committee.scope == known.scope && charter.committee.epoch > known.epoch && charter.start.is_some()
    }

    /// The charter comes into force once its start is held. One that the chain does not lack changes nothing.
    pub fn expect(&mut self, warrant: Verified<Warrant>) {
        if self.lacks(&warrant.charter) {
            self.warrants.push(warrant);
        }
    }

    /// M5: no root covers the warrants in a stranger's snapshot, and a snapshot cannot be read if two of its warrants disagree
    /// on governance's successions. So they give way to those of `ours`, or else of `other`. None if one is lacking.
    pub fn with_warrants(self, ours: &Self, other: impl FnMut(&Warrant) -> Option<Verified<Warrant>>) -> Option<Self> {
        Some(Self { lineage: self.lineage.with_warrants(&ours.lineage, other)?, ..self })
    }

    /// The next charter to come into force, if all that it waits for is its start.
    pub fn awaited_charter(&self) -> Option<&Charter> {
        let next = &self.warrants.get(self.charters_in_force().count())?.charter;
        (self.committee().epoch >= next.last_reported_epoch()).then_some(next)
    }

    /// The number of the latest charter that is in force, or has been. Zero if there is none.
    pub fn charter_number(&self) -> u64 {
        let past = self.lineage.since(Epoch(0)).iter().filter_map(|introduction| match introduction {
            Introduction::Warrant(warrant) => Some(&warrant.charter),
            Introduction::Succession(_) => None,
        });
        past.chain(self.charters_in_force()).last().map_or(0, |charter| charter.number)
    }

    /// Oldest first. There is more than one only if a shard was rescued again before it finalized a block.
    pub fn charters_in_force(&self) -> impl Iterator<Item = &Charter> {
        let mut reached = self.lineage.latest().epoch;
        self.warrants.iter().map(|warrant| &warrant.charter).take_while(move |charter| {
            let is_held = charter.start.is_some_and(|start| self.get(&start.hash).is_some());
            std::mem::replace(&mut reached, charter.committee.epoch) >= charter.last_reported_epoch() && is_held
        })
    }

    /// The warrant of the charter whose committee signs the children of `parent`, if that is where one starts.
    pub(crate) fn warrant_after(&self, parent: BlockId) -> Option<&Verified<Warrant>> {
        self.warrants[..self.charters_in_force().count()].iter().rfind(|it| it.charter.start == Some(parent))
    }

    /// A block of this epoch has become final.
    pub(crate) fn enrol_charters(&mut self, epoch: Epoch) {
        for warrant in self.warrants.extract_if(.., |warrant| warrant.charter.committee.epoch <= epoch) {
            self.lineage.rescue(warrant).expect("a charter is in force only after the committees before it");
        }
    }
}
