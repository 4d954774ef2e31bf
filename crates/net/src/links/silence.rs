//! A proxy or a tunnel may acknowledge all that it is sent and pass nothing on. The kernel never finds fault with such a link.

use super::Links;
use crate::LinkError;
use protocol::PublicKey;
use std::time::Duration;
use tokio::time::Instant;

const MAX_UNANSWERED: u32 = 8;
/// Just under the interval of heartbeats.
const COUNTED_EVERY: Duration = Duration::from_millis(900);
/// A call counts for the intervals since the last, since reports are further apart than heartbeats.
/// It counts for no more than these, so that a stall of our own closes no link.
const MOST_FOR_ONE_CALL: u32 = MAX_UNANSWERED / 2;

/// A client that has been quiet for this long may be pinged, and then has as long to answer.
const PING_PATIENCE: Duration = Duration::from_secs(2);

/// What a link last showed of the other side's life.
#[derive(Clone, Copy)]
pub(super) enum Pulse {
    Heard(Instant),
    Pinged(Instant),
}

impl Pulse {
    /// None if it has not answered a ping yet.
    pub fn heard_at(self) -> Option<Instant> {
        if let Self::Heard(at) = self { Some(at) } else { None }
    }
}

/// Since the last byte that came from a peer.
#[derive(Default)]
pub(super) struct Silence {
    unanswered: u32,
    counted_at: Option<Instant>,
}

impl Links {
    /// Closes a client's link if it has left a ping unanswered, and pings it if it is quiet. Only a newcomer that wants
    /// its place makes us ask, so idle links cost no wake-up (N2).
    pub(super) fn close_if_dead(&mut self, id: u64) -> bool {
        let open = self.open.get_mut(&id).expect("the link is open");
        match open.pulse {
            Pulse::Pinged(at) if at.elapsed() >= PING_PATIENCE => {
                self.close(id, LinkError::TimedOut);
                return true;
            }
            Pulse::Heard(at) if at.elapsed() >= PING_PATIENCE => {
                open.pulse = Pulse::Pinged(Instant::now());
                open.link.ping();
                // Its turn begins with a flush.
                self.line_up(id);
            }
            _ => {}
        }
        false
    }

    /// For one who may send a validator more than its link carries in seconds. From now on the kernel waits longer for it.
    pub fn bear_with_slowness(&mut self, key: PublicKey) {
        if let Some(peer) = self.peers.get_mut(&key).filter(|peer| !peer.may_be_slow) {
            peer.may_be_slow = true;
            peer.links.iter().for_each(|id| self.open[id].link.bear_with_slowness());
        }
    }

    /// Whether word has been expected of a validator, and not a byte has come since.
    pub fn awaits_word(&self, key: PublicKey) -> bool {
        self.peers.get(&key).is_some_and(|peer| !peer.links.is_empty() && peer.silence.unanswered > 0)
    }

    /// For one who is about to send a validator something, and has reason to expect word from it. If not a byte has come
    /// through some seconds of that, its links are closed, so that a new one is made.
    pub fn expect_word(&mut self, key: PublicKey) {
        let Some(peer) = self.peers.get_mut(&key).filter(|peer| !peer.links.is_empty()) else { return };
        let (silence, now) = (&mut peer.silence, Instant::now());
        let intervals = silence.counted_at.map_or(1, |at| (now - at).div_duration_f64(COUNTED_EVERY) as u32);
        if intervals > 0 {
            (silence.unanswered, silence.counted_at) =
                (silence.unanswered + intervals.min(MOST_FOR_ONE_CALL), Some(now));
        }
        if silence.unanswered > MAX_UNANSWERED {
            self.hang_up(key);
        }
    }
}
