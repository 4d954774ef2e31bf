//! L3: a leader that keeps falling silent, and then speaks after all, raises its followers' timeout to nearly a second.

use crate::network::{Network, millis};
use protocol::wire::{ConsensusMessage, PeerMessage};
use protocol::{PublicKey, ShardId};
use std::cell::RefCell;
use std::rc::Rc;
use validator::Input;

/// It speaks for this long, and then is silent, each time a little longer.
pub const SPEAKS_MS: u32 = 20;
const MAX_SILENCE_MS: u32 = 365;
/// From one time that it speaks to the next, in the end.
pub const TURN_MS: u32 = SPEAKS_MS + MAX_SILENCE_MS;

pub struct Silences {
    leader: PublicKey,
    unsent: Rc<RefCell<Vec<(PublicKey, PeerMessage)>>>,
    silence_ms: u32,
    elapsed_ms: u32,
}

impl Silences {
    /// All other messages go to `meddler`.
    pub fn begin(
        network: &mut Network,
        shard: ShardId,
        mut meddler: impl FnMut(PublicKey, PublicKey, &mut PeerMessage) -> bool + 'static,
    ) -> Self {
        let (leader, unsent) = (network.leader(shard), Rc::<RefCell<Vec<_>>>::default());
        let kept = unsent.clone();
        network.meddle(move |from, to, message| match message {
            PeerMessage::Consensus(said) if from == leader => {
                // An echo would show how late it is.
                if let ConsensusMessage::Heartbeat(heartbeat) = said {
                    heartbeat.echo = None;
                }
                kept.borrow_mut().push((to, message.clone()));
                false
            }
            _ => meddler(from, to, message),
        });
        Self { leader, unsent, silence_ms: 60, elapsed_ms: 0 }
    }

    /// To be called every millisecond.
    pub fn tick(&mut self, network: &mut Network) {
        self.elapsed_ms += 1;
        if self.elapsed_ms == SPEAKS_MS + self.silence_ms {
            (self.elapsed_ms, self.silence_ms) = (0, MAX_SILENCE_MS.min(self.silence_ms + 80));
        }
        if self.elapsed_ms < SPEAKS_MS {
            for (to, message) in self.unsent.take() {
                network.give(to, Input::Message(self.leader, message), millis(1));
            }
        }
    }

    /// Since it last began to speak.
    pub fn elapsed_ms(&self) -> u32 {
        self.elapsed_ms
    }
}
