//! A proxy or a tunnel may acknowledge all that it is sent and pass nothing on. The kernel never finds fault with such a link.

use super::Links;
use protocol::PublicKey;
use std::time::Duration;
use tokio::time::Instant;

const MAX_UNANSWERED: u32 = 8;
/// Just under the interval of heartbeats. Calls are counted, and not time, so a stall of our own counts as one.
const COUNTED_EVERY: Duration = Duration::from_millis(900);

/// Since the last byte that came from a peer.
#[derive(Default)]
pub(super) struct Silence {
    unanswered: u32,
    counted_at: Option<Instant>,
}

impl Links {
    /// For one who is about to send a validator something, and has reason to expect word from it. If not a byte has come
    /// through some seconds of that, its links are closed, so that a new one is made.
    pub fn expect_word(&mut self, key: PublicKey) {
        let Some(peer) = self.peers.get_mut(&key).filter(|peer| !peer.links.is_empty()) else { return };
        let (silence, now) = (&mut peer.silence, Instant::now());
        if silence.counted_at.is_none_or(|at| now >= at + COUNTED_EVERY) {
            (silence.unanswered, silence.counted_at) = (silence.unanswered + 1, Some(now));
        }
        if silence.unanswered > MAX_UNANSWERED {
            self.hang_up(key);
        }
    }
}
