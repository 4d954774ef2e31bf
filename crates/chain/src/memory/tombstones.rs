//! M9: four bytes of each settlement that the memory has forgotten, so that a validator can say what never ran.
//!
//! They are no part of the replicated state, and are not stored. Two ids that share them only cost an answer.

use protocol::{ClosedExpiries, Time, TransferId};
use std::collections::BTreeMap;

/// So many take 16 MiB.
const MAX_TOMBSTONES: usize = 1 << 22;
/// What a second costs in the map, counted in tombstones.
const WEIGHT_OF_A_SECOND: usize = 24;
const SECOND_US: u64 = 1_000_000;

#[derive(Clone, Default)]
pub(crate) struct Tombstones {
    /// By the second of their expiry.
    seconds: BTreeMap<u64, Vec<[u8; 4]>>,
    weight: usize,
    /// The expiries of which a settlement may have been forgotten without a tombstone here.
    unknown: ClosedExpiries,
}

impl Tombstones {
    pub fn add(&mut self, id: &TransferId, expiry: Time) {
        let second = self.seconds.entry(expiry.0 / SECOND_US).or_default();
        self.weight += if second.is_empty() { WEIGHT_OF_A_SECOND + 1 } else { 1 };
        if second.len() == second.capacity() {
            second.reserve_exact(second.len() / 8 + 4);
        }
        second.push(tombstone(id));
        while self.weight > MAX_TOMBSTONES
            && let Some((oldest, dropped)) = self.seconds.pop_first()
        {
            self.weight -= WEIGHT_OF_A_SECOND + dropped.len();
            let start = oldest * SECOND_US;
            self.unknown.close(Time(start)..=Time(start.saturating_add(SECOND_US - 1)), expiry);
        }
    }

    /// Others have forgotten settlements of these expiries: the makers of a snapshot, or a bucket's earlier owners.
    pub fn lack(&mut self, closed: &ClosedExpiries, now: Time) {
        closed.ranges().for_each(|expiries| self.unknown.close(expiries, now));
    }

    pub fn may_hide(&self, id: &TransferId, expiry: Time) -> bool {
        let second = self.seconds.get(&(expiry.0 / SECOND_US));
        self.unknown.contains(expiry) || second.is_some_and(|it| it.contains(&tombstone(id)))
    }
}

fn tombstone(id: &TransferId) -> [u8; 4] {
    id.0.as_chunks().0[0]
}

#[test]
fn those_that_make_room_leave_their_expiries_unknown() {
    let id = |number: usize| TransferId(std::array::from_fn(|at| number.to_le_bytes()[at % 4]));
    let expiry = |number: usize| Time(number as u64 * 1_000);
    let (mut tombstones, last) = (Tombstones::default(), MAX_TOMBSTONES + 50_000);
    (0..=last).for_each(|number| tombstones.add(&id(number), expiry(number)));

    assert!(tombstones.seconds.values().map(Vec::len).sum::<usize>() <= MAX_TOMBSTONES);
    assert!((0..=last).step_by(999).all(|number| tombstones.may_hide(&id(number), expiry(number))));
    assert!(!tombstones.may_hide(&id(last + 1), expiry(last)));
}
