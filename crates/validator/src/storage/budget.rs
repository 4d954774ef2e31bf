//! N3: how much of the disk a backfill may spend on blocks that no archive needs.
//!
//! They are not worth a refused transfer. A very old [base](crate::history::base) may be the last one, or a liar's way to fill
//! the disk, and the two look the same. So it is followed as far as there is room to spare.

use borsh::{BorshDeserialize, BorshSerialize};
use protocol::PublicKey;
use std::collections::BTreeMap;

/// What one peer costs leaves this many times as much free. So two liars leave some for an honest base.
const LEFT_FOR_ONE: u64 = 4;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Expense {
    pub peer: PublicKey,
    pub bytes: u64,
}

pub struct Budget {
    /// The bytes that can be written before transfers are refused.
    pub room: u64,
    /// Since it last lacked neither a base nor a block.
    spent: BTreeMap<PublicKey, u64>,
}

impl Default for Budget {
    fn default() -> Self {
        Self { room: u64::MAX, spent: BTreeMap::new() }
    }
}

impl Budget {
    /// Says whether the run fits. A base leaves at least its own size free.
    pub fn spend(&mut self, expense @ Expense { peer, bytes }: Expense) -> bool {
        let left = self.room.saturating_sub(bytes);
        let (by_one, by_all) = (self.spent.get(&peer).unwrap_or(&0), self.spent.values().sum::<u64>());
        let fits = by_one + bytes <= left / LEFT_FOR_ONE && by_all + bytes <= left;
        if fits {
            self.room = left;
            self.note(expense);
        }
        fits
    }

    pub fn note(&mut self, Expense { peer, bytes }: Expense) {
        *self.spent.entry(peer).or_default() += bytes;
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
    #[test]
    fn a_base_leaves_half_the_room_and_one_peer_takes_a_fifth() {
        let mut budget = Budget { room: 1000, ..Budget::default() };
        let peers = (0..6).map(|number| SecretKey::derived("peer", number).public());
        let spent = peers.map(|peer| (0..).take_while(|_| budget.spend(Expense { peer, bytes: 1 })).count());
        assert_eq!(Vec::from_iter(spent), [200, 160, 128, 12, 0, 0]);
    }
}
