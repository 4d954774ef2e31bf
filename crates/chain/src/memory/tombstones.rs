//! M9: five bytes of each settlement that the memory has forgotten, so that a validator can say what never ran, and what was paid.
//!
//! They are no part of the replicated state, and are not stored. Each validator hashes ids under a secret of its own. So
//! nobody can make two ids share a tombstone, and a match by chance misleads only one, where a false proof takes three.

use protocol::{ClosedExpiries, Time, TransferId};
use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};

/// So many take 20 MiB.
const MAX_TOMBSTONES: usize = 1 << 22;
/// What a second costs in the map, counted in tombstones.
const WEIGHT_OF_A_SECOND: usize = 24;
const SECOND_US: u64 = 1_000_000;

#[derive(Clone, Default)]
pub(crate) struct Tombstones {
    key: RandomState,
    /// By the second of their expiry.
    seconds: BTreeMap<u64, Vec<[u8; 5]>>,
    weight: usize,
    /// The expiries of which a settlement may have been forgotten without a tombstone here.
    unknown: ClosedExpiries,
}

impl Tombstones {
    pub fn add(&mut self, id: &TransferId, expiry: Time, is_paid: bool) {
        let tombstone = self.tombstone(id, is_paid);
        let second = self.seconds.entry(expiry.0 / SECOND_US).or_default();
        self.weight += if second.is_empty() { WEIGHT_OF_A_SECOND + 1 } else { 1 };
        if second.len() == second.capacity() {
            second.reserve_exact(second.len() / 8 + 4);
        }
        second.push(tombstone);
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
        self.unknown.contains(expiry) || self.has(id, expiry, true) || self.has(id, expiry, false)
    }

    pub fn was_paid(&self, id: &TransferId, expiry: Time) -> bool {
        self.has(id, expiry, true)
    }

    fn has(&self, id: &TransferId, expiry: Time, is_paid: bool) -> bool {
        self.seconds.get(&(expiry.0 / SECOND_US)).is_some_and(|it| it.contains(&self.tombstone(id, is_paid)))
    }

    fn tombstone(&self, id: &TransferId, is_paid: bool) -> [u8; 5] {
        self.key.hash_one((id.0, is_paid)).to_le_bytes().as_chunks().0[0]
    }
}

#[test]
fn an_id_that_is_nearly_a_paid_ones_is_not_taken_for_paid() {
    let (mut tombstones, mut id) = (Tombstones::default(), TransferId([7; 32]));
    tombstones.add(&id, Time(0), true);
    assert!(tombstones.was_paid(&id, Time(0)));
    id.0[31] ^= 1;
    assert!(!tombstones.was_paid(&id, Time(0)));
}

#[test]
fn those_that_make_room_leave_their_expiries_unknown() {
    let id = |number: usize| TransferId(std::array::from_fn(|at| number.to_le_bytes()[at % 4]));
    let expiry = |number: usize| Time(number as u64 * 1_000);
    let (mut tombstones, last) = (Tombstones::default(), MAX_TOMBSTONES + 50_000);
    (0..=last).for_each(|number| tombstones.add(&id(number), expiry(number), number % 2 == 0));

    assert!(tombstones.seconds.values().map(Vec::len).sum::<usize>() <= MAX_TOMBSTONES);
    assert!((0..=last).step_by(999).all(|number| tombstones.may_hide(&id(number), expiry(number))));
    assert!(!tombstones.may_hide(&id(last + 1), expiry(last)));
}
