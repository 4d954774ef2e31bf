//! The timing constants, each with its reason. Relations between them are asserted.

use std::time::Duration;

/// M7: how far ahead of its rate a peer or a client may get. It covers a resend of everything after a view change.
pub const RATE_LIMIT_BURST: Duration = Duration::from_millis(500);

/// M7: what one rate-limited message of a peer is charged, so 200 a second of each kind. Honest peers send a few.
pub const PEER_MESSAGE_COST: Duration = Duration::from_millis(5);

const _: () = assert!(RATE_LIMIT_BURST.as_micros() >= 100 * PEER_MESSAGE_COST.as_micros());
