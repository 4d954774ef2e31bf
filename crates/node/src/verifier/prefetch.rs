//! A leader's spare threads verify fares as they arrive, so that making a block waits only for the last few. Only whole
//! checks that have passed are kept, so no verdict depends on it. See `journal/decisions/lone-shard.md`.

use super::MIN_SHARED_BATCH;
use protocol::{Check, Hint, Verifier, Zip215};
use std::collections::HashMap;
use std::mem;
use std::sync::{Mutex, MutexGuard};

/// A block's own chunks queue behind at most these.
const MAX_RUNNING: usize = 16;
const MAX_KEPT: usize = 16 << 10;
/// A check that so many blocks have not asked for is forgotten.
const KEPT_FOR_BLOCKS: u64 = 8;

#[derive(Default)]
pub(super) struct Prefetcher(Mutex<State>);

#[derive(Default)]
struct State {
    /// Too few for a batch.
    gathered: Vec<Check>,
    running: usize,
    /// Each with the count of blocks at which it passed.
    valid: HashMap<Check, (Hint, u64), foldhash::fast::RandomState>,
    blocks: u64,
}

impl Prefetcher {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// Any batch that it returns must be given to [`Self::verify`].
    pub fn gather(&self, checks: &[Check]) -> Option<Vec<Check>> {
        let mut state = self.state();
        state.gathered.extend_from_slice(checks);
        let batch = (state.gathered.len() >= MIN_SHARED_BATCH).then(|| mem::take(&mut state.gathered))?;
        let has_room = state.running < MAX_RUNNING && state.valid.len() < MAX_KEPT;
        state.running += usize::from(has_room);
        has_room.then_some(batch)
    }

    pub fn verify(&self, batch: Vec<Check>) {
        let mut hints = vec![Hint::default(); batch.len()];
        let all_valid = Zip215.all_valid_with(&batch, &mut hints);
        let state = &mut *self.state();
        state.running -= 1;
        if all_valid {
            state.valid.extend(batch.into_iter().zip(hints).map(|(check, hint)| (check, (hint, state.blocks))));
        }
    }

    /// Says which of a block's checks are known to be valid, and fills in their hints.
    pub fn take_valid(&self, checks: &[Check], hints: &mut [Hint]) -> Vec<bool> {
        let State { gathered, valid, blocks, .. } = &mut *self.state();
        let take = |(check, hint): (_, &mut Hint)| valid.remove(check).map(|(found, _)| *hint = found).is_some();
        let known = checks.iter().zip(hints).map(take).collect();
        gathered.clear();
        *blocks += 1;
        valid.retain(|_, (_, passed_at)| *blocks < *passed_at + KEPT_FOR_BLOCKS);
        known
    }
}

#[cfg(test)]
mod tests {
    use super::super::Threaded;
    use super::*;
    use protocol::Hash;
    use protocol::fixtures::wallet;

    #[test]
    fn a_check_that_was_prefetched_vouches_for_no_other_and_a_forgery_for_none() {
        let check = |number| Check {
            key: wallet(number).public(),
            digest: Hash::ZERO,
            signature: wallet(number).sign(&Hash::ZERO),
        };
        let good = Vec::from_iter((0..64).map(check));
        let forged = [
            Check { key: good[1].key, ..good[0] },
            Check { digest: Hash([1; 32]), ..good[0] },
            Check { signature: good[1].signature, ..good[0] },
        ];
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
        let verifier = Threaded { pool, prefetcher: Default::default() };
        for batch in [good.clone(), [&forged[..], &good].concat()] {
            verifier.prefetcher.verify(verifier.prefetcher.gather(&batch).unwrap());
        }

        assert_eq!(verifier.prefetcher.take_valid(&[good[5], check(64)], &mut [Hint::default(); 2]), [true, false]);
        let asked = [forged[0], check(64), forged[1], forged[2], good[0]];
        assert_eq!(verifier.each_valid(&asked), [false, true, false, false, true]);
    }
}
