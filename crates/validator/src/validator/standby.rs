//! G3: a validator that has no shard yet. It deals only with governance and answers clients' questions, over a chain
//! that knows nothing but the genesis.

use super::Validator;
use crate::Event;
use crate::storage::block_tree::BlockTree;
use chain::Chain;
use protocol::{Charter, Committee, Now, PublicKey, QUORUM};

impl Validator {
    pub(super) fn is_standby(&self) -> bool {
        self.standby.is_some()
    }

    /// R6: only for a disk in doubt that shows no shard. So no disk held the nonce, and this process drew it.
    fn spares_nonce(&self) -> Option<[u8; 16]> {
        self.standby.as_ref().filter(|found| found.doubted && found.voting.is_none())?;
        self.replica.voting().seating_nonce()
    }

    pub(super) fn unanswered_nonce(&self) -> Option<[u8; 16]> {
        self.spares_nonce().filter(|_| !self.is_vouched_for())
    }

    /// It is not written down, or a copy of the disk would repeat it.
    pub(super) fn on_still_spare(&mut self, from: PublicKey, nonce: [u8; 16], governance: &Committee) {
        if self.spares_nonce() == Some(nonce) {
            self.vouchers.insert(from);
            self.vouchers.retain(|key| governance.seat_of(key).is_some());
        }
    }

    /// R6: a key that had no shard after this process began has signed nothing, so its disk lacks nothing. That takes five
    /// of governance, as a charter does (G1). M5: they must still sit, since a standby starts from the keys of the genesis.
    fn is_vouched_for(&self) -> bool {
        self.governance_committee().keys().iter().filter(|key| self.vouchers.contains(key)).count() >= QUORUM
    }

    /// A standby becomes a validator of its shard, with or without a seat, as if it had just started there.
    pub(super) fn take_up_shard(&mut self, now: Now) {
        let (chain, directory) = (self.blocks.chain(), self.bulletins.directory(self.blocks.chain()));
        let seated = directory.seat_of(&self.key).map(|(shard, _)| shard);
        let Some(shard) = seated.or(directory.assignment(&self.key)).filter(|_| self.is_standby()) else { return };
        let (genesis, is_vouched_for) = (chain.genesis().clone(), self.is_vouched_for());
        self.blocks = if genesis.directory.committee(shard).is_some() {
            BlockTree::new(Chain::stateless(genesis, shard))
        } else {
            let founds = |charter: &Charter| charter.committee.shard() == shard;
            let Some(warrant) = self.bulletins.warrant(founds, &*self.verifier) else { return };
            match warrant.charter.committee.seat_of(&self.key) {
                Some(_) => BlockTree::found(genesis, warrant),
                None => BlockTree::new(Chain::founded_stateless(genesis, warrant)),
            }
        };
        let mut found = self.standby.take().expect("only a standby takes up a shard");
        found.doubted &= !is_vouched_for;
        self.replica = self.setup.replica(&self.blocks, found, now.moment);
        self.out.event(Event::TookUp(shard));
    }
}
