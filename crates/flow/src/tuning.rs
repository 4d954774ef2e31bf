//! The timing constants, each with its reason. Relations between them are asserted.

use std::time::Duration;

/// M7: how far ahead of its rate a peer or a client may get. It covers a resend of everything after a view change.
pub const RATE_LIMIT_BURST: Duration = Duration::from_millis(500);

/// M7: what one rate-limited message of a peer is charged, so 200 a second of each kind. Honest peers send a few.
pub const PEER_MESSAGE_COST: Duration = Duration::from_millis(5);

/// M8: a leader that has used up its burst goes on with a block this often, so that no fare waits long for one. At a low
/// rate it takes up to 50 entries at a time, or the headers, which count as four each, would take over a tenth of that rate.
pub fn throttled_interval(per_entry: Duration) -> Duration {
    (per_entry * 50).clamp(Duration::from_millis(25), Duration::from_millis(125))
}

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

/// R7: a validator in doubt calls for floors once nothing has become final for this long. An idle shard takes half of it.
pub const FLOOR_CALL_WHEN_STILL_FOR: Duration = Duration::from_secs(2);

/// R7: between two batches of calls for floors. The validators of 48 shards are all called within 2.4 s.
pub const FLOOR_CALL_INTERVAL: Duration = Duration::from_millis(200);

/// R7: how long silent shards and archives are waited for. It is what each of them, when down, adds to a power cut.
pub const FLOOR_PATIENCE: Duration = Duration::from_secs(10);

/// R7: the turn that those who were silent for all that time get in each later muster of the same doubt. An archive that is
/// back speaks within 2 s of a shard's last block.
pub const FLOOR_PATIENCE_AGAIN: Duration = Duration::from_secs(3);

/// R10: a whole shard that restarts beside its bookmarks waits this long for another's floors.
pub const FLOOR_PATIENCE_AT_START: Duration = Duration::from_secs(2);

/// R7: while the doubt lasts, a validator that has answered is called again this often, since a slice may reach it later.
pub const FLOOR_REFRESH_INTERVAL: Duration = Duration::from_secs(5);

/// R8: a short muster leaves out a peer from which nothing has come for this long. One that runs speaks every second.
pub const LEAVE_OUT_WHEN_SILENT_FOR: Duration = Duration::from_secs(10);

const _: () = assert!(RATE_LIMIT_BURST.as_micros() >= 100 * PEER_MESSAGE_COST.as_micros());

/// L1: from this round trip on, ballots skip the leader. On a nearer network, the packets cost more than the trip saves.
pub const FAR_ROUND_TRIP: Duration = Duration::from_millis(2);

/// L1: a congested leader has ballots sent only to this many clients of a block, or to none. Each costs seven packets.
pub const MAX_SUBSCRIBERS_WHEN_CONGESTED: usize = 2;

/// L2: between the blocks that go ahead of a view's first lock. All clients resend at once, and the first must not cost the rest a turn.
pub const EARLY_BLOCK_INTERVAL: Duration = Duration::from_millis(1);

/// L3: an idle leader still makes a block this often, so that time advances.
pub const IDLE_BLOCK_INTERVAL: Duration = Duration::from_secs(1);

/// L3: a leader that has sent nothing for this long sends a heartbeat. The rest of the timeout is its margin.
pub(crate) fn heartbeat_interval(least_timeout: Duration) -> Duration {
    least_timeout * 2 / 3
}

/// L3: the same in a brisk shard, whose leader may be silent for three of these.
pub(crate) fn brisk_heartbeat_interval(least_timeout: Duration) -> Duration {
    least_timeout / 4
}

/// L3: a second round and the news of its end take two and a half round trips, and get two timeouts.
pub const ROUND_TRIPS_PER_TIMEOUT: u32 = 3;

/// L3: the leader's margin is this many times the worst delay that we have met lately. It has the most to do, and
/// among dozens of shards some leader always meets a worse delay than its followers have.
pub const DELAYS_PER_TIMEOUT: u32 = 4;

/// L3: a brisk shard has room, so a long delay there was a stall, and no sign of longer ones. Its leader may be silent
/// for at most this much more.
pub const MAX_BRISK_MARGIN: Duration = Duration::from_millis(90);

/// L3: for this long after a view change, a full machine works off what has waited...
pub const BACKLOG_TIME: Duration = Duration::from_millis(1_500);
/// ...and the new leader gets two more allowances, up to this.
pub const MAX_BACKLOG_MARGIN: Duration = Duration::from_millis(400);

/// L3: a delay counts for between one and two of these.
pub const DELAYS_REMEMBERED: Duration = Duration::from_millis(2_500);

/// L3: assumed until delays have been measured, since processes that start together are slow together.
pub const DELAY_AT_START: Duration = Duration::from_millis(40);

/// L3: a longer delay was a pause, and says no more about the next.
pub const MAX_DELAY: Duration = Duration::from_millis(250);

/// L3: the least timeout in a quiet shard, and for all that no rider waits for.
pub const LONG_TIMEOUT: Duration = Duration::from_millis(200);

/// L3: a shard is busy once its blocks have gained [`BUSY_AFTER`] on this interval.
pub const BUSY_BLOCK_INTERVAL: Duration = Duration::from_millis(50);
pub const BUSY_AFTER: Duration = Duration::from_millis(400);

/// L3: gaining on this one, it has riders enough to judge its leader's service and silence by. A full machine's blocks are too far apart to be busy.
pub const LOADED_BLOCK_INTERVAL: Duration = Duration::from_millis(100);

/// L1, L3: and brisk once they have gained as much on this one. Blocks are that close only on machines with room to spare,
/// so only a brisk shard spends packets on a shorter wait.
pub const BRISK_BLOCK_INTERVAL: Duration = Duration::from_millis(10);

/// L3: a view that is shorter than this has failed, and each such span of progress forgives one failure.
pub const SETTLING_TIME: Duration = Duration::from_secs(2);

/// L3: two liars can fail two views in a row, and that says nothing about the network.
pub const FREE_FAILURES: u32 = protocol::FAULTS as u32;

/// L3: up to about four seconds by default.
pub const MAX_DOUBLINGS: u32 = 6;

/// L3: a disk crawls if two syncs in a row have taken this long.
pub const CRAWLING_SYNC: Duration = Duration::from_millis(750);

/// L3: the timeout for a quorum's ballots while three disks crawl, so that no quorum does without one. A block gets two, which
/// covers two rounds of two syncs each at [`protocol::CLOCK_TOLERANCE`]. With slower syncs, proposals are too old for a vote (L6).
pub const CRAWLING_TIMEOUT: Duration = Duration::from_secs(15);

const _: () = assert!(BUSY_AFTER.as_micros() >= protocol::WINDOW as u128 * BUSY_BLOCK_INTERVAL.as_micros());
