//! Dialling validators: only when there is something to send (N2), and never in a tight loop.

use super::admitting::Visit;
use super::silence::Silence;
use super::{Event, Links, Remote};
use crate::LinkError;
use crate::hello::Role;
use crate::link::Link;
use protocol::{Member, PublicKey};
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};

const FIRST_PAUSE: Duration = Duration::from_millis(10);
/// A closed port costs little to try, and a validator that is back should be reached at once.
const MAX_PAUSE: Duration = Duration::from_millis(100);
/// A refusal costs both sides a whole handshake.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(1);
/// While an access key has too many holders, which lasts until an operator acts.
const MAX_PAUSE_WHEN_FULL: Duration = Duration::from_secs(16);
/// So that more busy clients than a key has places take turns, and do not spend their time on handshakes.
const PAUSE_AFTER_INSISTING: Duration = Duration::from_secs(1);

pub(super) struct Dialled {
    key: PublicKey,
    has_insisted: bool,
    result: Result<Link, LinkError>,
}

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
    dialling: Option<AbortHandle>,
    is_insisting: bool,
    insisted_at: Option<Instant>,
    /// It has had no room for us even when we insisted, and we have had no link since.
    keeps_us_out: bool,
    pause: Duration,
    not_before: Option<Instant>,
}

impl Peer {
    /// Returns the links that it had before.
    pub fn gain_link(&mut self, id: u64) -> Vec<u64> {
        let earlier = self.links.clone();
        self.links.push(id);
        (self.pause, self.silence, self.keeps_us_out) = Default::default();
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
        if peer.links.is_empty() && peer.dialling.is_none() {
            let not_before = peer.not_before;
            self.begin_dial(key, not_before, false);
        }
    }

    /// M7: for a client that a validator has told [`LinkError::Full`], and that has work to do. It may be called at any
    /// rate. The validator closes another link of the access key.
    pub fn insist(&mut self, key: PublicKey) {
        let Some(peer) = self.peers.get_mut(&key).filter(|it| it.links.is_empty() && !it.is_insisting) else { return };
        if peer.dialling.as_ref().is_some_and(AbortHandle::is_finished) {
            return;
        }
        peer.dialling.iter().for_each(AbortHandle::abort);
        let not_before = peer.insisted_at.map(|at| at + PAUSE_AFTER_INSISTING);
        self.begin_dial(key, not_before, true);
    }

    /// Whether even [`Self::insist`] has found no room there.
    pub fn is_kept_out(&self, key: PublicKey) -> bool {
        self.peers.get(&key).is_some_and(|peer| peer.keeps_us_out)
    }

    fn begin_dial(&mut self, key: PublicKey, not_before: Option<Instant>, has_insisted: bool) {
        let (identity, peer) = (self.identity.clone(), self.peers.get_mut(&key).expect("it is on the roster"));
        let member = Member { key, endpoint: peer.endpoint.clone() };
        peer.is_insisting = has_insisted;
        peer.dialling = Some(self.dials.spawn(async move {
            if let Some(moment) = not_before {
                sleep_until(moment).await;
            }
            let result = if has_insisted { identity.insist(&member).await } else { identity.dial(&member).await };
            Dialled { key, has_insisted, result }
        }));
        self.door_waker.wake_by_ref();
    }

    pub(super) fn finish_dials(&mut self) {
        while let Poll::Ready(Some(dial)) = self.dials.poll_join_next(&mut Context::from_waker(&self.door_waker)) {
            // A dial is cancelled with its runtime, or for one that insists.
            let Ok(Dialled { key, has_insisted, result }) = dial else { continue };
            let Some(peer) = self.peers.get_mut(&key) else { continue };
            (peer.dialling, peer.is_insisting) = (None, false);
            if has_insisted {
                (peer.insisted_at, peer.keeps_us_out) = (Some(Instant::now()), matches!(result, Err(LinkError::Full)));
            }
            match result {
                Ok(link) => self.adopt(link, key, Role::Validator, None),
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
