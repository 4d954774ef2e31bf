//! L4: after a pause, the leader's link holds all that we missed. Verifying and voting on that would be wasted, so it is
//! sifted first: the newest final certificate stands for all below it. See `journal/decisions/catching-up.md`.

use protocol::wire::ConsensusMessage;
use protocol::{Moment, Now, PublicKey, Statement, WINDOW};
use std::collections::VecDeque;
use std::time::Duration;

/// A proposal that is older than this has been waiting for us.
const STALE: Duration = Duration::from_millis(350);
/// We go on this long after the last stale proposal, and then some, so that not all go on at once.
const SETTLING: Duration = Duration::from_millis(20);
const SPREAD: Duration = Duration::from_millis(60);
/// To a clock that is ahead, every proposal is stale.
const LONGEST: Duration = Duration::from_secs(1);
const MAX_KEPT: usize = 4 * WINDOW;

#[derive(Default)]
pub struct Waking {
    until: Moment,
    latest: Moment,
    settling: Duration,
    kept: VecDeque<(PublicKey, ConsensusMessage)>,
}

impl Waking {
    pub fn begin(&mut self, dice: u8, now: Moment) {
        self.settling = SETTLING + SPREAD * u32::from(dice) / 256;
        (self.until, self.latest) = (now + self.settling, now + LONGEST);
    }

    pub fn end(&mut self) {
        self.until = Moment(0);
    }

    pub fn goes_on(&self, now: Moment) -> bool {
        now < self.until
    }

    /// Says whether it has taken this message of the leader's, which agreement then hears later or never.
    pub fn takes(&mut self, leader: PublicKey, message: &ConsensusMessage, now: Now) -> bool {
        let Some(new) = statement(message).filter(|_| self.goes_on(now.moment)) else { return false };
        let is_passed = |old: &ConsensusMessage| {
            statement(old).is_some_and(|old| old.epoch == new.epoch && old.block.height <= new.block.height)
        };
        match message {
            ConsensusMessage::Certificate(it) if it.is_final() => self.kept.retain(|(_, old)| !is_passed(old)),
            ConsensusMessage::Proposal(it) if now.time.since(it.block.header.time) > STALE => {
                self.until = self.latest.min(now.moment + self.settling);
            }
            _ => {}
        }
        self.kept.drain(..(self.kept.len() + 1).saturating_sub(MAX_KEPT));
        self.kept.push_back((leader, message.clone()));
        true
    }

    /// What is left for agreement to hear, once it is over.
    pub fn release(&mut self, now: Moment) -> Option<(PublicKey, ConsensusMessage)> {
        self.kept.pop_front_if(|_| now >= self.until)
    }

    pub fn deadline(&self) -> Moment {
        if self.kept.is_empty() { Moment::NEVER } else { self.until }
    }
}

fn statement(message: &ConsensusMessage) -> Option<Statement> {
    match message {
        ConsensusMessage::Proposal(proposal) => Some(proposal.ballot.statement),
        ConsensusMessage::Certificate(certificate) => Some(certificate.statement),
        _ => None,
    }
}
