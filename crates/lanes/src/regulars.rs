//! What is kept for the keys that sign often.

use crate::field::Bytes;
use std::collections::HashMap;

/// Beyond this many keys, the counting begins again.
const MAX_COUNTED: usize = 2048;

pub struct Regulars<T> {
    /// Each with the number of the meeting at which it was last used.
    learnt: HashMap<Bytes, (T, u64)>,
    sightings: HashMap<Bytes, u8>,
    meetings: u64,
}

impl<T> Default for Regulars<T> {
    fn default() -> Self {
        Self { learnt: HashMap::new(), sightings: HashMap::new(), meetings: 0 }
    }
}

impl<T> Regulars<T> {
    /// Counts the keys, and learns those that are due. None unless it knows them all.
    pub fn meet<'a>(
        &mut self,
        keys: impl Iterator<Item = &'a Bytes> + Clone,
        learn_after: u8,
        max_keys: usize,
        learn: impl Fn(&Bytes) -> T,
    ) -> Option<Vec<&T>> {
        self.meetings += 1;
        for key in keys.clone() {
            if let Some((_, used)) = self.learnt.get_mut(key) {
                *used = self.meetings;
            } else if self.is_due(key, learn_after) {
                if self.learnt.len() >= max_keys
                    && let Some((&oldest, _)) = self.learnt.iter().min_by_key(|(_, (_, used))| *used)
                {
                    self.learnt.remove(&oldest);
                }
                self.learnt.insert(*key, (learn(key), self.meetings));
            }
        }
        keys.map(|key| self.learnt.get(key).map(|(learnt, _)| learnt)).collect()
    }

    fn is_due(&mut self, key: &Bytes, learn_after: u8) -> bool {
        if self.sightings.len() >= MAX_COUNTED {
            self.sightings.clear();
        }
        let sightings = self.sightings.entry(*key).or_default();
        *sightings += 1;
        *sightings >= learn_after && self.sightings.remove(key).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn meet(regulars: &mut Regulars<u8>, keys: &[u8]) -> Option<Vec<u8>> {
        let keys = Vec::from_iter(keys.iter().map(|&key| [key; 32]));
        regulars.meet(keys.iter(), 2, 3, |key| key[0]).map(|all| all.into_iter().copied().collect())
    }

    #[test]
    fn a_key_is_learnt_at_its_second_sighting_and_the_least_used_makes_way() {
        let regulars = &mut Regulars::default();
        assert_eq!(meet(regulars, &[1, 2, 3]), None);
        assert_eq!(meet(regulars, &[1, 2, 3]), Some(vec![1, 2, 3]));
        assert_eq!(meet(regulars, &[3, 1, 4]), None);
        assert_eq!(meet(regulars, &[4, 1, 3]), Some(vec![4, 1, 3]));
        assert_eq!((meet(regulars, &[2]), regulars.learnt.len()), (None, 3));
    }

    #[test]
    fn strangers_take_bounded_room() {
        let mut regulars = Regulars::default();
        for number in 0..3 * MAX_COUNTED as u16 {
            let key = std::array::from_fn(|at| number.to_le_bytes()[at % 2]);
            assert_eq!(regulars.meet([&key].into_iter(), 2, 3, |_| ()), None);
            assert!(regulars.sightings.len() <= MAX_COUNTED);
        }
    }
}
