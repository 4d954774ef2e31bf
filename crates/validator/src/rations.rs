//! M7: how much of our time another validator may take. A link hands over thousands of small messages in one turn, and
//! each of these kinds costs a signature check or a long answer. Honest validators send a few a second, and resend what
//! gets no answer (L4), so the excess is dropped unread. Each kind has its own ration: a liar that provokes an honest
//! peer into sending one kind cannot silence it in another.

use protocol::wire::Agreement;
use protocol::{Moment, PublicKey};
use std::collections::BTreeMap;
use std::time::Duration;

/// 200 a second of each kind, and 100 at once.
const SPACING: Duration = Duration::from_millis(5);
const BURST: Duration = Duration::from_millis(500);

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
    Oversight,
}

impl Rationed {
    /// What comes with every block is free: ballots cost nothing until they count, and a leader that wastes our time is
    /// soon no leader (L3).
    pub fn of(message: &Agreement, from_leader: bool) -> Option<Self> {
        match message {
            Agreement::Certificate(_) if !from_leader => Some(Self::Certificate),
            Agreement::Suspect(_) => Some(Self::Suspect),
            Agreement::ViewProof(_) => Some(Self::ViewProof),
            Agreement::Report(_) => Some(Self::Report),
            Agreement::NewView(_) => Some(Self::NewView),
            Agreement::Equivocation(_) | Agreement::Forgery(_) => Some(Self::Equivocation),
            Agreement::Heartbeat(_) => Some(Self::Heartbeat),
            Agreement::RollCall { .. } | Agreement::RollAnswer(_) => Some(Self::RollCall),
            Agreement::MusterCall { .. } | Agreement::MusterAnswer(_) => Some(Self::Muster),
            _ => None,
        }
    }
}

/// Until when each ration is used up. Only keys of the roster get a link, which bounds it.
#[derive(Default)]
pub struct Rations(BTreeMap<(PublicKey, Rationed), Moment>);

impl Rations {
    pub fn allow(&mut self, from: PublicKey, kind: Rationed, now: Moment) -> bool {
        let used_until = self.0.entry((from, kind)).or_default();
        let allowed = used_until.since(now) < BURST;
        if allowed {
            *used_until = now.max(*used_until) + SPACING;
        }
        allowed
    }
}
