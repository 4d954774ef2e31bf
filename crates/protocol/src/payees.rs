//! M1: whether a payee's key is a point of the curve. Finding out takes a square root in the field. Most fares go to
//! a few thousand merchants, so the keys that passed are cached.
//!
//! The cache saves time and never changes an answer: it holds whole keys, and only those that passed. So validators
//! agree whatever their caches hold. journal/decisions/payees.md has the costs.

use crate::verifier::are_points;
use crate::{PublicKey, prefetch};
use std::cell::RefCell;

/// 16,384 keys in 512 KiB, for each thread that checks transfers.
const SETS: usize = 4096;
const WAYS: usize = 4;

/// The most recently used first. An unused place holds the all-zero key, which is weak and so is never looked up.
type Set = [PublicKey; WAYS];

thread_local! {
    static CACHE: RefCell<Vec<Set>> = RefCell::new(vec![[PublicKey([0; 32]); WAYS]; SETS]);
}

/// The same answer as [`PublicKey::is_usable`].
pub(crate) fn is_usable(key: &PublicKey) -> bool {
    !key.is_weak() && CACHE.with_borrow_mut(|sets| check_in(&mut sets[set_of(key)], key, || key.is_usable()))
}

/// Before [`is_usable`]. The keys that the cache lacks share their square roots, one in each lane of a vector.
pub(crate) fn warm<'a>(keys: impl Iterator<Item = &'a PublicKey> + Clone) {
    CACHE.with_borrow_mut(|sets| {
        keys.clone().for_each(|key| prefetch::value(&sets[set_of(key)]));
        let lacking = Vec::from_iter(keys.filter(|key| !sets[set_of(key)].contains(key)).map(|key| key.0));
        for (key, is_point) in lacking.iter().copied().map(PublicKey).zip(are_points(&lacking).unwrap_or_default()) {
            check_in(&mut sets[set_of(&key)], &key, || is_point && !key.is_weak());
        }
    });
}

/// Keys are evenly spread already. A payer who aims at one set gains nothing over paying new keys each time.
fn set_of(key: &PublicKey) -> usize {
    usize::from(u16::from_le_bytes([key.0[0], key.0[1]])) % SETS
}

fn check_in(set: &mut Set, key: &PublicKey, is_usable: impl Fn() -> bool) -> bool {
    let way = match set.iter().position(|cached| cached == key) {
        Some(way) => way,
        None if is_usable() => WAYS - 1,
        None => return false,
    };
    set.copy_within(..way, 1);
    set[0] = *key;
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_are_warmed_together_get_their_own_answers() {
        let key = |number: u64| PublicKey(crate::Hash::of(crate::Domain::Derived, &number).0);
        for count in 0..40 {
            let weak = [PublicKey([0; 32]), PublicKey([0xff; 32])];
            let keys = Vec::from_iter((100 * count..101 * count).map(key).chain(weak));
            warm(keys.iter());
            keys.iter().for_each(|key| assert_eq!(is_usable(key), key.is_usable(), "{key}"));
        }
    }

    #[test]
    fn the_answer_does_not_depend_on_what_was_asked_before() {
        // They all fall in one set, and differ in one byte. Some are points, and the first is the all-zero key.
        let keys: Vec<_> =
            (0..24).map(|byte| PublicKey(std::array::from_fn(|at| if at == 20 { byte } else { 0 }))).collect();
        let usable = keys.iter().filter(|key| key.is_usable()).count();
        assert!(usable > WAYS && usable < keys.len() - WAYS);
        for first in &keys {
            for second in &keys {
                for key in [first, second, second, first] {
                    assert_eq!(is_usable(key), key.is_usable(), "{key}");
                }
            }
        }
    }
}
