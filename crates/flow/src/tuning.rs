//! The timing constants that several parts share, each with its reason.

use std::time::Duration;

/// M8: a leader that has used up its burst goes on with a block this often, so that no fare waits long for one. At a low
/// rate it takes up to 50 entries at a time, or the headers, which count as four each, would take over a tenth of that rate.
pub fn throttled_interval(per_entry: Duration) -> Duration {
    (per_entry * 50).clamp(Duration::from_millis(25), Duration::from_millis(125))
}

/// L1: how often a validator learns how long it waits for a processor. That covers several turns of a busy one.
pub const QUEUE_SAMPLE_INTERVAL: Duration = Duration::from_millis(25);

/// L1, L3: a busy leader is due to run this often, whatever its timeout. It sees only so much less than all of a stall.
pub(crate) const STALL_WATCH_INTERVAL: Duration = Duration::from_millis(15);

/// M2: a client's pause between two attempts grows no further, so it soon finds a shard that is back.
pub const MAX_RETRY_PAUSE: Duration = Duration::from_secs(2);

/// L4: patience grows until a link of 128 kbit/s would have carried what is awaited...
pub const SLOWEST_PACE_PER_BYTE: Duration = Duration::from_nanos(62_500);
/// ...and no further than this.
pub const MAX_PATIENCE: Duration = Duration::from_secs(60);

/// L4: a message this large may well be still on its way when its answer is due, so it is not simply sent again.
pub const BULKY_BYTES: usize = 8 << 10;

/// G2: what a move may add to a block's round, unless rounds take longer than that anyway.
pub const MAX_DELAY_BY_PARCELS: Duration = Duration::from_millis(40);

/// L3: a leader's heartbeats may wait behind the copies of a move's parcels, for as long as those take at 4 Mbit/s.
pub const PARCEL_PACE_PER_BYTE: Duration = Duration::from_micros(2);

/// L3: an idle leader still makes a block this often, so that time advances.
pub const IDLE_BLOCK_INTERVAL: Duration = Duration::from_secs(1);

/// L3: the share of a timeout that a leader may use up. The rest is its margin.
pub(crate) fn heartbeat_interval(least_timeout: Duration) -> Duration {
    least_timeout * 2 / 3
}

/// L3: a second round and the news of its end take two and a half round trips, and get two timeouts.
pub const ROUND_TRIPS_PER_TIMEOUT: u32 = 3;

/// L3: the leader's margin is this many times the worst delay that we have met lately. It has the most to do, and
/// among dozens of shards some leader always meets a worse delay than its followers have.
pub const DELAYS_PER_TIMEOUT: u32 = 4;

/// L1, L3: a block of this many entries, as at rush hour on a full machine, takes no time to speak of.
pub const USUAL_ENTRIES: usize = 50;

/// L1, L3: what a larger block may add to a vote on an idle machine. Otherwise it would count as slow, and be made larger still.
pub(crate) fn work_for(entries: usize) -> Duration {
    Duration::from_micros(60) * entries.saturating_sub(USUAL_ENTRIES) as u32
}

/// L3: what each further entry may take a leader to check and to send six times, at 30 Mbit/s.
pub const LEADERS_TIME_PER_ENTRY: Duration = Duration::from_micros(350);

/// L3: a longer delay was a pause, and says no more about the next.
pub const MAX_DELAY: Duration = Duration::from_millis(250);

/// L3: the least timeout in a quiet shard, and for all that no rider waits for.
pub const LONG_TIMEOUT: Duration = Duration::from_millis(200);

/// L3: a shard with blocks further apart than this has few riders to lose, and gives too few delays to measure.
pub const QUIET_INTERVAL: Duration = Duration::from_millis(90);

/// L3: a view that is shorter than this has failed, and each such span of progress forgives one failure.
pub const SETTLING_TIME: Duration = Duration::from_secs(2);

/// L3: a leader that was slower than the network is forgotten after this.
pub const FULL_LINKS_LAPSE: Duration = Duration::from_secs(15);

/// L3: up to about four seconds by default.
pub const MAX_DOUBLINGS: u32 = 6;

/// L3: with slow disks that take this long for a round, fares outlast any client's patience, whoever leads.
pub(crate) const OUTLASTS_CLIENTS: Duration = Duration::from_millis(400);

/// L3: a ballot waits for the sync that is under way, and then for its own. The third is the margin.
pub const SYNCS_PER_ROUND: u32 = 3;
