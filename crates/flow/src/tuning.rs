//! The timing constants, each with its reason. Relations between them are asserted.

use std::time::Duration;

/// M7: how far ahead of its rate a peer or a client may get. It covers a resend of everything after a view change.
pub const RATE_LIMIT_BURST: Duration = Duration::from_millis(500);

/// M7: what one rate-limited message of a peer is charged, so 200 a second of each kind. Honest peers send a few.
pub const PEER_MESSAGE_COST: Duration = Duration::from_millis(5);

/// R7: a validator in doubt calls for floors once nothing has become final for this long. An idle shard takes half of it.
pub const FLOOR_CALL_WHEN_STILL_FOR: Duration = Duration::from_secs(2);

/// R7: between two batches of calls for floors. The validators of 48 shards are all called within 2.4 s.
pub const FLOOR_CALL_INTERVAL: Duration = Duration::from_millis(200);

/// R7: how long silent shards and archives are waited for. It is what each of them, when down, adds to a power cut.
pub const FLOOR_PATIENCE: Duration = Duration::from_secs(10);

/// R7: while the doubt lasts, a validator that has answered is called again this often, since a slice may reach it later.
pub const FLOOR_REFRESH_INTERVAL: Duration = Duration::from_secs(5);

const _: () = assert!(RATE_LIMIT_BURST.as_micros() >= 100 * PEER_MESSAGE_COST.as_micros());

/// L1: from this round trip on, ballots skip the leader. On a nearer network, the packets cost more than the trip saves.
pub const FAR_ROUND_TRIP: Duration = Duration::from_millis(2);

/// L1: a congested leader has ballots sent only to this many clients of a block, or to none. Each costs seven packets.
pub const MAX_SUBSCRIBERS_WHEN_CONGESTED: usize = 2;
