//! What governance begins with, besides the directory. Commands can change all of it.

use crate::PublicKey;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Constitution {
    /// Without any, no command ever passes.
    pub operators: Operators,
    pub policy: Policy,
    /// G3: the site of each validator that has one.
    pub sites: Vec<(PublicKey, String)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operators {
    pub keys: Vec<PublicKey>,
    /// How many of them must sign a command.
    pub threshold: u32,
}

impl Operators {
    pub const MOST: usize = 64;

    /// Whether it takes some of them, and no more than there are.
    pub fn can_command(&self) -> bool {
        let distinct: BTreeSet<_> = self.keys.iter().filter(|key| key.is_usable()).collect();
        distinct.len() == self.keys.len()
            && self.keys.len() <= Self::MOST
            && (1..=self.keys.len()).contains(&(self.threshold as usize))
    }
}

/// G4: the grace periods and rate limits with which governance acts unprompted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// While paused, governance only marks shards as stalled or not. Commands and work under way go on.
    pub paused: bool,
    /// For how long a health report counts. It should span two of the validators' report intervals.
    pub report_life_ms: u32,
    /// A shard that finalizes nothing for this long is marked stalled.
    pub stalled_after_ms: u32,
    /// A validator that is absent for this long is replaced.
    pub dead_after_ms: u32,
    /// The least time between two unprompted replacements in one shard.
    pub replace_every_ms: u32,
    /// A standby that has not caught up within this time is dismissed.
    pub catch_up_limit_ms: u32,
    /// A shard is slow if its delay is above this, and also well above the other shards'.
    pub slow_ms: u32,
    pub drain_slow_after_ms: u32,
    pub drain_stalled_after_ms: u32,
    /// A shard that was drained gets its share back once it has been well for this long.
    pub refill_after_ms: u32,
    /// A shard that executes more transfers a second than this is overloaded.
    pub capacity_per_s: u32,
    /// For how long it must be, before buckets are moved and again between two such moves.
    pub relieve_after_ms: u32,
    /// G2: about how much of a move is handed over at once. Four times as much, out of a shard that is slow anyway.
    pub step_bytes: u32,
}

impl Policy {
    /// What `capacity_per_s` is in a genesis of format 4, unless its operators chose another.
    pub const FORMAT_4_CAPACITY_PER_S: u32 = 10_000;

    /// What `init` and `deploy` write into a genesis. A host may be away for five minutes, and then has as long again to read
    /// its disks and catch up. See journal/decisions/maintenance.md.
    pub fn for_new_networks() -> Self {
        Self { dead_after_ms: 600_000, ..Self::default() }
    }
}

/// What the lab uses, and what a genesis means by a setting that it leaves out.
impl Default for Policy {
    fn default() -> Self {
        Self {
            paused: false,
            report_life_ms: 5_000,
            stalled_after_ms: 3_000,
            dead_after_ms: 10_000,
            replace_every_ms: 5_000,
            catch_up_limit_ms: 120_000,
            slow_ms: 50,
            drain_slow_after_ms: 4_000,
            drain_stalled_after_ms: 30_000,
            refill_after_ms: 60_000,
            capacity_per_s: 25_000,
            relieve_after_ms: 10_000,
            step_bytes: 400_000,
        }
    }
}

/// As an operator gives its settings: `NAME=VALUE`.
impl fmt::Display for Policy {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        // Operators read this before they sign, so a setting that is left out must not compile.
        macro_rules! write_all {
            ($($name:ident),*) => {{
                let Self { paused, $($name),* } = self;
                write!(f, "paused={paused}")?;
                $(write!(f, " {}={}", stringify!($name), $name)?;)*
            }};
        }
        write_all! {
            report_life_ms, stalled_after_ms, dead_after_ms, replace_every_ms, catch_up_limit_ms, slow_ms,
            drain_slow_after_ms, drain_stalled_after_ms, refill_after_ms, capacity_per_s, relieve_after_ms, step_bytes
        }
        Ok(())
    }
}
