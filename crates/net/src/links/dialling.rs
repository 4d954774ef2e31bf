//! Dialling validators: only when there is something to send (N2), and never in a tight loop.

use super::admitting::Visit;
use super::silence::Silence;
use super::{Event, Links, Remote};
use crate::LinkError;
use crate::hello::Role;
use protocol::{Member, PublicKey};
use std::mem;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

const FIRST_PAUSE: Duration = Duration::from_millis(10);
/// A closed port costs little to try, and a validator that is back should be reached at once.
const MAX_PAUSE: Duration = Duration::from_millis(100);
/// A refusal costs both sides a whole handshake.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(1);
/// While an access key has too many holders, which lasts until an operator acts.
const MAX_PAUSE_WHEN_FULL: Duration = Duration::from_secs(16);

/// A validator on the roster.
#[derive(Default)]
pub(super) struct Peer {
    pub endpoint: String,
    /// G3: if it has departed. Then it is not on the roster, and is here only for as long as its link.
    pub visit: Option<Visit>,
    /// Oldest first.
    pub links: Vec<u64>,
    /// Frames that wait for the dial.
    pub waiting: Vec<u8>,
    pub silence: Silence,
    pub may_be_slow: bool,
    dialling: bool,
    pause: Duration,
    not_before: Option<Instant>,
}

impl Peer {
    /// Returns the links that it had before.
    pub fn gain_link(&mut self, id: u64) -> Vec<u64> {
        let earlier = self.links.clone();
        self.links.push(id);
        (self.pause, self.silence) = Default::default();
        earlier
    }

    pub fn lose_link(&mut self, id: u64) {
        self.links.retain(|&link| link != id);
        self.back_off(FIRST_PAUSE);
    }

    fn back_off(&mut self, pause: Duration) {
        self.pause = pause;
        self.not_before = Some(Instant::now() + pause);
    }
}

impl Links {
    /// Makes one attempt to reach a validator ahead of need, unless there is a link or an attempt already.
    pub fn dial(&mut self, key: PublicKey) {
        let Some(peer) = self.peers.get_mut(&key) else { return };
        if !peer.links.is_empty() || mem::replace(&mut peer.dialling, true) {
            return;
        }
        let (identity, not_before) = (self.identity.clone(), peer.not_before);
        let member = Member { key, endpoint: peer.endpoint.clone() };
        self.dials.spawn(async move {
            if let Some(moment) = not_before {
                sleep_until(moment).await;
            }
            (key, identity.dial(&member).await)
        });
        self.door_waker.wake_by_ref();
    }

    pub(super) fn finish_dials(&mut self) {
        while let Poll::Ready(Some(dial)) = self.dials.poll_join_next(&mut Context::from_waker(&self.door_waker)) {
            // A dial is cancelled only with its runtime.
            let Ok((key, result)) = dial else { continue };
            let Some(peer) = self.peers.get_mut(&key) else { continue };
            peer.dialling = false;
            match result {
                Ok(link) => self.adopt(link, key, Role::Validator),
                Err(_) if !peer.links.is_empty() => {}
                Err(why) => {
                    peer.back_off(match why {
                        LinkError::Full => (2 * peer.pause).clamp(PAUSE_AFTER_REFUSAL, MAX_PAUSE_WHEN_FULL),
                        _ if why.is_refusal() => PAUSE_AFTER_REFUSAL,
                        _ => (2 * peer.pause).clamp(FIRST_PAUSE, MAX_PAUSE),
                    });
                    peer.waiting = Vec::new();
                    self.notices.push_back(Event::Down(Remote::Validator(key), why));
                }
            }
        }
    }
}
