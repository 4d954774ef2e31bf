//! Which verifier a process uses, and N2: more threads when given cores. A large batch of signatures is cut into a chunk for each.

use protocol::{Check, Hint, Verifier, Zip215};
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::sync::Arc;
use std::{env, io};

/// A smaller chunk is not worth waking a thread for, and loses most of what batching gains.
const MIN_CHUNK: usize = 16;
/// A smaller batch is done about as soon without help, and a thread that was woken for it spins before it sleeps again.
const MIN_SHARED_BATCH: usize = 64;

/// Its own committee's, and a few more. Tables for all of a network's keys would take 20 MB in every validator.
const KEYS_WITH_TABLES: usize = 16;

const VARIABLE: &str = "RIDGELINE_VERIFIER";

/// Obeys `RIDGELINE_VERIFIER`, which is for measuring what another processor would do. Call it before anything else.
pub fn choose_verifier() -> Result<(), String> {
    let Some(name) = env::var_os(VARIABLE).filter(|name| !name.is_empty()) else { return Ok(()) };
    let name = name.to_string_lossy();
    Zip215::choose(&name).map_err(|known| format!("{VARIABLE} is `{name}`: unset it, or give {}", known.join(" or ")))
}

pub(crate) fn with_threads(threads: usize) -> io::Result<Arc<dyn Verifier>> {
    Zip215::keep_tables_for(KEYS_WITH_TABLES);
    if threads == 0 {
        return Ok(Arc::new(Zip215));
    }
    let pool = ThreadPoolBuilder::new().num_threads(threads).thread_name(|index| format!("verify-{index}")).build();
    Ok(Arc::new(Threaded(pool.map_err(io::Error::other)?)))
}

struct Threaded(ThreadPool);

impl Threaded {
    /// The calling thread takes the first chunk.
    fn by_chunks<T: Clone + Default + Send>(
        &self,
        checks: &[Check],
        hints: &mut [Hint],
        verify: fn(&Zip215, &[Check], &mut [Hint]) -> T,
    ) -> Vec<T> {
        let count = (checks.len() / MIN_CHUNK).min(self.0.current_num_threads() + 1);
        if count < 2 || checks.len() < MIN_SHARED_BATCH {
            return vec![verify(&Zip215, checks, hints)];
        }
        assert_eq!(checks.len(), hints.len());
        let size = checks.len().div_ceil(count);
        let chunks = checks.chunks(size).zip(hints.chunks_mut(size));
        let mut verdicts = vec![T::default(); chunks.len()];
        self.0.in_place_scope(|scope| {
            let mut work = chunks.zip(&mut verdicts);
            let ((own_chunk, own_hints), own_verdict) = work.next().expect("there are several chunks");
            work.for_each(|((chunk, hints), verdict)| scope.spawn(move |_| *verdict = verify(&Zip215, chunk, hints)));
            *own_verdict = verify(&Zip215, own_chunk, own_hints);
        });
        verdicts
    }
}

impl Verifier for Threaded {
    fn all_valid(&self, checks: &[Check]) -> bool {
        self.all_valid_with(checks, &mut vec![Hint::default(); checks.len()])
    }

    fn each_valid(&self, checks: &[Check]) -> Vec<bool> {
        self.each_valid_with(checks, &mut vec![Hint::default(); checks.len()])
    }

    fn all_valid_with(&self, checks: &[Check], hints: &mut [Hint]) -> bool {
        !self.by_chunks(checks, hints, Zip215::all_valid_with).contains(&false)
    }

    fn each_valid_with(&self, checks: &[Check], hints: &mut [Hint]) -> Vec<bool> {
        self.by_chunks(checks, hints, Zip215::each_valid_with).concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::Hash;
    use protocol::fixtures::wallet;

    #[test]
    fn a_bad_signature_is_found_in_any_chunk() {
        let verifier = with_threads(3).unwrap();
        let check = |number| {
            let key = wallet(number);
            Check { key: key.public(), digest: Hash::ZERO, signature: key.sign(&Hash::ZERO) }
        };
        for count in [0, 1, 31, 32, 63, 64, 67] {
            let good: Vec<_> = (0..count).map(check).collect();
            assert!(verifier.all_valid(&good));
            for bad in 0..good.len() {
                let mut checks = good.clone();
                checks[bad].digest = Hash([1; 32]);
                assert!(!verifier.all_valid(&checks));
                assert_eq!(verifier.each_valid(&checks), Vec::from_iter((0..good.len()).map(|index| index != bad)));
            }
        }
    }
}
