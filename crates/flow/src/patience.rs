//! L4: how long to wait for something large. On a slow link a fixed wait ends before the answer can come, and each new try
//! then queues behind the last.

use crate::tuning::{MAX_PATIENCE, SLOWEST_PACE_PER_BYTE};
use std::time::Duration;

/// It doubles with each try that fails, after the first `FREE`, and comes down as far as the answers allow.
#[derive(Clone, Copy, Debug, Default)]
pub struct Patience<const FREE: u32 = 0> {
    failures: u32,
}

impl<const FREE: u32> Patience<FREE> {
    pub fn after(failures: u32) -> Self {
        Self { failures: failures.min(FREE + MAX_PATIENCE.as_millis().ilog2()) }
    }

    /// It grows no further than `bytes` take on the slowest link. So what is small and was lost soon goes again.
    pub fn wait(self, least: Duration, bytes: usize) -> Duration {
        let longest = SLOWEST_PACE_PER_BYTE.mul_f64(bytes as f64).min(MAX_PATIENCE);
        least.saturating_mul(1 << self.failures.saturating_sub(FREE)).min(longest).max(least)
    }

    pub fn ran_out(&mut self) {
        *self = Self::after(self.failures + 1);
    }

    /// It keeps twice what the answer `took`, and never grows by it: a liar gains nothing by answering slowly.
    pub fn answered(&mut self, took: Duration, least: Duration) {
        let enough = (0..self.failures).find(|&doublings| least.saturating_mul(1 << doublings) >= took * 2);
        self.failures = match enough {
            Some(0) => 0,
            Some(doublings) => self.failures.min(FREE + doublings),
            None => self.failures,
        };
    }
}

#[test]
fn it_grows_as_far_as_the_size_warrants_and_comes_down_with_quicker_answers() {
    let (mut patience, second) = (Patience::<1>::default(), Duration::from_secs(1));
    let rising = [(); 8].map(|()| {
        patience.ran_out();
        patience.wait(second, 8 << 20).as_secs()
    });
    assert_eq!((rising, patience.wait(second, 500)), ([1, 2, 4, 8, 16, 32, 60, 60], second));
    let falling = [3_000, 50_000, 900, 400].map(|took_ms| {
        patience.answered(Duration::from_millis(took_ms), second);
        patience.wait(second, 8 << 20).as_secs()
    });
    assert_eq!(falling, [8, 8, 2, 1]);
}
