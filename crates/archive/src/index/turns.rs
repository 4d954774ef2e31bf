//! There are more shards and merges than cores. If all of them ran at once, each step of a question would queue behind them.

use crate::lock;
use std::sync::{Condvar, Mutex};

/// For readers, and for the keeper.
const SPARE_CORES: usize = 2;
const MIN_TURNS: usize = 2;
const NICENESS: i32 = 5;

/// A thread that will write the index calls this once, so that readers and the keeper go before it and before its threads.
pub fn give_way() {
    // They are only slower if this is refused.
    let _ = rustix::process::nice(NICENESS);
}

pub(crate) struct Turns {
    free: Mutex<usize>,
    was_freed: Condvar,
}

pub(crate) struct Turn<'a>(&'a Turns);

impl Default for Turns {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self { free: cores.saturating_sub(SPARE_CORES).max(MIN_TURNS).into(), was_freed: Condvar::new() }
    }
}

impl Turns {
    /// Its holder must not wait for anything that needs another.
    pub fn take(&self) -> Turn<'_> {
        *self.was_freed.wait_while(lock(&self.free), |free| *free == 0).expect("nothing panics under this lock") -= 1;
        Turn(self)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        *lock(&self.0.free) += 1;
        self.0.was_freed.notify_one();
    }
}
