//! M7: how much of our time another validator may take. A link hands over thousands of small messages in one turn, and
//! each of these kinds costs a signature check or a long answer. Honest validators send a few a second, and resend what
//! gets no answer (L4), so the excess is dropped unread. Each kind has its own ration: a liar that provokes an honest
//! peer into sending one kind cannot silence it in another.

use flow::TokenBucket;
use protocol::wire::ConsensusMessage;
use protocol::{Moment, PublicKey};
use std::collections::BTreeMap;
use std::time::Duration;

/// M7: how far ahead of its rate a peer or a client may get. It covers a resend of everything after a view change.
pub const RATE_LIMIT_BURST: Duration = Duration::from_millis(500);
/// M7: what one rate-limited message of a peer is charged, so 200 a second of each kind. Honest peers send a few.
const PEER_MESSAGE_COST: Duration = Duration::from_millis(5);
const _: () = assert!(RATE_LIMIT_BURST.as_micros() >= 100 * PEER_MESSAGE_COST.as_micros());

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rationed {
    Certificate,
    Suspect,
    ViewProof,
    Report,
    NewView,
    Equivocation,
    Heartbeat,
    RollCall,
    Muster,
    Rejoin,
    /// A request to attest a block.
    Attestation,
    /// A forwarded transfer that we hold under another signature.
    Rival,
    /// Forwarded commands and health reports too.
    Membership,
    Floor,
    /// An archive's word that we have not asked for.
    Archived,
    Payees,
}

impl Rationed {
    /// What comes with every block is free: ballots cost nothing until they count, and a leader that wastes our time is
    /// soon no leader (L3).
    pub fn of(message: &ConsensusMessage, from_leader: bool) -> Option<Self> {
        match message {
            ConsensusMessage::Certificate(_) if !from_leader => Some(Self::Certificate),
            ConsensusMessage::Suspect(_) => Some(Self::Suspect),
            ConsensusMessage::ViewProof(_) => Some(Self::ViewProof),
            ConsensusMessage::Report(_) => Some(Self::Report),
            ConsensusMessage::NewView(_) => Some(Self::NewView),
            ConsensusMessage::Equivocation(_) | ConsensusMessage::Forgery(_) => Some(Self::Equivocation),
            ConsensusMessage::Heartbeat(_) => Some(Self::Heartbeat),
            ConsensusMessage::RollCall { .. } | ConsensusMessage::RollAnswer(_) => Some(Self::RollCall),
            ConsensusMessage::MusterCall { .. } | ConsensusMessage::MusterAnswer(_) => Some(Self::Muster),
            _ => None,
        }
    }
}

/// Only keys of the roster get a link, which bounds it.
#[derive(Default)]
pub struct PeerRateLimits(BTreeMap<(PublicKey, Rationed), TokenBucket>);

impl PeerRateLimits {
    pub fn allow(&mut self, from: PublicKey, kind: Rationed, now: Moment) -> bool {
        self.0.entry((from, kind)).or_default().try_charge(PEER_MESSAGE_COST, RATE_LIMIT_BURST, now)
    }
}
