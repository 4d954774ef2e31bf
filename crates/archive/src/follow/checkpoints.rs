//! When a shard's state is written to the database.

use protocol::ShardId;
use std::time::{Duration, Instant};

const USUAL_BYTES: u64 = 64 << 20;
const USUAL_INTERVAL: Duration = Duration::from_secs(600);
/// A large state would otherwise cost more to write than the fares themselves.
const BLOCK_BYTES_PER_BYTE: u64 = 4;

pub(super) struct Checkpoint {
    taken_at: Instant,
    /// Of blocks.
    pub bytes_since: u64,
}

impl Checkpoint {
    pub fn now() -> Self {
        Self { taken_at: Instant::now(), bytes_since: 0 }
    }

    /// Whether the next is due, given this one's size, and what the operator has asked for.
    pub fn is_old(&self, shard: ShardId, size: u64, every_bytes: Option<u64>) -> bool {
        // The shards' turns are spread, since they all fill at the same rate.
        let (every, turn) = (every_bytes.unwrap_or(USUAL_BYTES), u64::from(shard.0 % 64));
        let is_wanted = self.bytes_since >= every - every / 128 * turn || self.taken_at.elapsed() > USUAL_INTERVAL;
        is_wanted && (every_bytes.is_some() || self.bytes_since >= BLOCK_BYTES_PER_BYTE * size + size / 64 * turn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_state_waits_for_four_times_its_size_unless_the_operator_says_otherwise() {
        let is_old = |mib: u64, size: u64, every| {
            Checkpoint { bytes_since: mib << 20, ..Checkpoint::now() }.is_old(ShardId(0), size << 20, every)
        };
        assert_eq!([is_old(63, 1, None), is_old(64, 1, None)], [false, true]);
        assert_eq!([is_old(999, 250, None), is_old(1000, 250, None)], [false, true]);
        assert!(is_old(1, 250, Some(1 << 20)));
    }
}
