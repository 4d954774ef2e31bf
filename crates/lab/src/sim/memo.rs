//! Real signatures, each verified once a seed instead of once by every validator.

use protocol::{Check, Verifier, Zip215};
use std::collections::HashSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

#[derive(Default)]
pub struct Memo {
    valid: Mutex<HashSet<Check>>,
    checks: AtomicU64,
}

impl Memo {
    /// How many it has been asked for, remembered or not.
    pub fn checks(&self) -> u64 {
        self.checks.load(Ordering::Relaxed)
    }
}

impl Verifier for Memo {
    fn all_valid(&self, checks: &[Check]) -> bool {
        self.checks.fetch_add(checks.len() as u64, Ordering::Relaxed);
        let mut valid = self.valid.lock().expect("one thread plays a seed");
        let new: Vec<_> = checks.iter().filter(|check| !valid.contains(check)).copied().collect();
        let holds = Zip215.all_valid(&new);
        if holds {
            valid.extend(new);
        }
        holds
    }
}
