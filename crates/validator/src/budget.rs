//! N3: how much of the disk a backfill may spend on blocks that no archive needs.
//!
//! They are not worth a refused transfer. A very old [base](crate::base) may be the last one, or a liar's way to fill
//! the disk, and the two look the same. So it is followed as far as there is room to spare.

use borsh::{BorshDeserialize, BorshSerialize};
use protocol::PublicKey;
use std::collections::BTreeMap;

/// What one peer costs for one purpose leaves this many times as much free. So two liars leave some for an honest base.
const LEFT_FOR_ONE: u64 = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    /// The run brings no unarchived block.
    Base,
    /// It brings some, but consists mostly of others.
    Unarchived,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Expense {
    pub peer: PublicKey,
    pub purpose: Purpose,
    pub bytes: u64,
}

pub struct Budget {
    /// The bytes that can be written before transfers are refused.
    pub room: u64,
    /// Since it last lacked neither a base nor a block.
    spent: BTreeMap<(PublicKey, Purpose), u64>,
}

impl Default for Budget {
    fn default() -> Self {
        Self { room: u64::MAX, spent: BTreeMap::new() }
    }
}

impl Budget {
    /// Says whether the run fits. A base leaves at least its own size free. Unarchived blocks have no such joint
    /// limit, or others could use it up and hold up the last holder's blocks.
    pub fn spend(&mut self, expense @ Expense { peer, purpose, bytes }: Expense) -> bool {
        let left = self.room.saturating_sub(bytes);
        let by_one = self.spent.get(&(peer, purpose)).unwrap_or(&0);
        let by_all: u64 = self.spent.iter().filter(|&(&(_, it), _)| it == purpose).map(|(_, bytes)| bytes).sum();
        let fits = by_one + bytes <= left / LEFT_FOR_ONE && (purpose == Purpose::Unarchived || by_all + bytes <= left);
        if fits {
            self.room = left;
            self.note(expense);
        }
        fits
    }

    pub fn note(&mut self, Expense { peer, purpose, bytes }: Expense) {
        *self.spent.entry((peer, purpose)).or_default() += bytes;
    }

    pub fn clear(&mut self) {
        self.spent.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::SecretKey;

    /// Six peers in turn, each as much as it can.
    fn exhaust(budget: &mut Budget, purpose: Purpose) -> Vec<usize> {
        let peers = (0..6).map(|number| SecretKey::derived("peer", number).public());
        peers.map(|peer| (0..).take_while(|_| budget.spend(Expense { peer, purpose, bytes: 1 })).count()).collect()
    }

    #[test]
    fn a_base_leaves_half_the_room_and_no_peer_uses_up_what_another_needs_for_unarchived_blocks() {
        let mut budget = Budget { room: 1000, ..Budget::default() };
        assert_eq!(exhaust(&mut budget, Purpose::Base), [200, 160, 128, 12, 0, 0]);
        assert_eq!(exhaust(&mut budget, Purpose::Unarchived), [100, 80, 64, 51, 41, 32]);
    }
}
