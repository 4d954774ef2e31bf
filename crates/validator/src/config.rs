use protocol::{Member, PublicKey};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Settings that bear on speed and cost. Only `short_muster` bears on safety, and a shard's validators need not agree on them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// L3: a leader of a busy shard may be silent for three quarters of this before it is suspected. It grows by itself
    /// on a wide network or a slow machine, and is at least 200 in a quiet shard.
    pub leader_timeout_ms: u32,
    /// The longest that a leader waits for the last two votes before it starts the second round, when both came in
    /// time just before. At 0 the second round always runs.
    pub longest_lock_hold_ms: u32,
    /// L1: blocks are spaced by the leader's wait for a processor, or by this times the delay that queues add to a vote...
    pub block_spacing_factor: u32,
    /// ...but at least this far apart, which saves processor time and lengthens waits, and so is 0. Set it where a host's
    /// processors are paid for by use (journal/decisions/pacing-by-the-run-queue.md)...
    pub shortest_block_interval_ms: u32,
    /// ...and at most this far while anything waits, or twice as far on a machine that cannot keep up.
    /// L3: above 40, either interval raises `leader_timeout_ms` to twice itself, up to 200. Neither counts for more than
    /// half of that timeout, or for more than 250.
    pub longest_block_interval_ms: u32,
    /// X3: how often each stream gets a slice when all of many streams are busy. With few, or with room, it is more often.
    pub slice_interval_ms: u32,
    /// M7: the transfers a second that one payer gets on one connection.
    pub payer_rate: u32,
    /// M8: the most entries a second that the shard takes. It bounds what a lying leader can cost in memory and on
    /// disk. A leader that has a higher one than its followers is deposed when it uses it.
    pub shard_rate: u32,
    /// N3: about how much log is written between whole snapshots. For a state of over 250 MB it is more, in proportion.
    pub snapshot_every_bytes: u64,
    /// L4: how much of the newest final blocks stays in memory for peers that are behind. The rest comes from disk.
    pub recent_blocks_bytes: usize,
    /// L4: it catches up gently even if it meets no queue for a processor. That spares other programs on its host, and leaves
    /// the shard short of a validator for longer, so it is off. Turn it on where the host has other work.
    /// See journal/decisions/catching-up.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub catch_up_gently: bool,
    /// N3: archives that must have a block before it may leave the log, besides those that the directory lists.
    pub archives: Vec<PublicKey>,
    /// Listed archives that it does not wait for. It is for disks that are too full for the shard to hear of a removal.
    /// It is empty, since those archives may then miss blocks for good. See journal/bugs/disks/disks-4-standbys-ignored-the-archive.md.
    pub ignored_archives: Vec<PublicKey>,
    /// N3: it drops blocks that fewer than two archives hold, as after `ridgeline admin lose-history`. That saves the
    /// disk and risks the history, so it is off. It is for disks that are too full for the shard to hear of that command.
    /// See journal/decisions/two-archives.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub lose_history: bool,
    /// R8: after a reboot it does without up to two silent peers, as after `ridgeline admin short-muster`. Its shard then
    /// needs no operator when a machine does not return. It is off, since with three old disks it can lose the last second's
    /// fares. Turn it on where no disk is ever put back from a copy. See journal/decisions/short-muster.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub short_muster: bool,
    /// G4: how often it reports to governance when there is no news. Keep it under half of the policy's
    /// `report_life_ms`.
    pub report_interval_ms: u32,
    /// G3: validators that a standby may ask for the directory, should all of those in the genesis be gone.
    pub contacts: Vec<Member>,
    /// G3: what an earlier process was told to remember. It is no setting.
    #[serde(skip)]
    pub acquaintances: crate::Acquaintances,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            leader_timeout_ms: 60,
            longest_lock_hold_ms: 100,
            block_spacing_factor: 6,
            shortest_block_interval_ms: 0,
            longest_block_interval_ms: 30,
            slice_interval_ms: 700,
            payer_rate: 10_000,
            shard_rate: 10_000,
            snapshot_every_bytes: 256 << 20,
            recent_blocks_bytes: 2 << 20,
            catch_up_gently: false,
            archives: Vec::new(),
            ignored_archives: Vec::new(),
            lose_history: false,
            short_muster: false,
            report_interval_ms: 2_000,
            contacts: Vec::new(),
            acquaintances: Default::default(),
        }
    }
}

impl Config {
    pub(crate) fn timing(&self) -> consensus::Timing {
        // L3: a fare that we forward may have to wait for the next block.
        let spacing = self.shortest_block_interval_ms.max(self.longest_block_interval_ms);
        let for_spacing = if spacing > 40 { spacing.min(100) * 2 } else { 10 };
        let leader_timeout_ms = self.leader_timeout_ms.max(for_spacing);
        // Clients turn to the followers after 500 ms at most, however long the timeout.
        let [shortest, longest] = [self.shortest_block_interval_ms, self.longest_block_interval_ms]
            .map(|setting| millis(setting.min((leader_timeout_ms / 2).clamp(40, 250))));
        consensus::Timing {
            leader_timeout: millis(leader_timeout_ms),
            longest_lock_hold: millis(self.longest_lock_hold_ms),
            spacing: flow::Spacing { factor: self.block_spacing_factor, shortest, longest },
        }
    }
}

pub(crate) fn millis(count: u32) -> Duration {
    Duration::from_millis(count.into())
}
