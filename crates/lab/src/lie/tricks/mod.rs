//! Tricks of leaders that sign nothing wrong, and only serve badly. They show under a real shard's load, so the
//! simulator plays them in its rushes.

mod bury;
mod trickle;

use super::{Stage, Tactic, forgery};
use protocol::wire::{Oversight, PeerMessage, Refusal, Reply, Request};
use protocol::{Condition, Moment};
use std::time::Duration;
use validator::Input;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trick {
    /// Takes fares from its followers alone. Clients are told `Busy`, or nothing.
    ServeOnlyFollowers { says_busy: bool },
    /// Lets one slice through now and then, both ways.
    Trickle,
    /// Makes only empty blocks, and buries its followers in their certificates by turns.
    Bury { blocks_a_turn: usize },
    /// Leads in the same way, but fills its blocks with slices that repeat what has landed. No honest leader does (X2).
    RepeatCredits,
    /// Ends the epoch as often as it may, and suspects every honest leader.
    EndEpochs,
    /// In governance: answers the reports of standbys, and puts them in no block.
    HideReports,
}

impl Trick {
    pub(super) fn tactic(self) -> Box<dyn Tactic> {
        match self {
            Self::ServeOnlyFollowers { says_busy } => Box::new(ServeOnlyFollowers { says_busy }),
            Self::Trickle => Box::<trickle::Trickle>::default(),
            Self::Bury { blocks_a_turn } => Box::new(bury::Bury::new(blocks_a_turn)),
            Self::RepeatCredits => Box::new(bury::Bury::repeating_credits()),
            Self::EndEpochs => Box::<EndEpochs>::default(),
            Self::HideReports => Box::new(HideReports),
        }
    }
}

struct ServeOnlyFollowers {
    says_busy: bool,
}

impl Tactic for ServeOnlyFollowers {
    fn hear(&mut self, input: Input, stage: &mut Stage) -> Option<Input> {
        let Input::Request(client, Request::Pay(signed)) = &input else { return Some(input) };
        if self.says_busy {
            stage.reply(*client, Reply::NotTaken { id: signed.transfer.id(), why: Refusal::Busy });
        }
        None
    }
}

#[derive(Default)]
struct EndEpochs {
    due: Moment,
}

impl Tactic for EndEpochs {
    fn scheme(&mut self, stage: &mut Stage) {
        if stage.every(Duration::from_millis(200), &mut self.due) {
            forgery::suspect_honest_leader(stage);
            if stage.is_ours(&stage.leader()) {
                forgery::needless_rejoin(stage);
            }
        }
    }
}

struct HideReports;

impl Tactic for HideReports {
    fn hear(&mut self, input: Input, stage: &mut Stage) -> Option<Input> {
        match &input {
            Input::Message(from, PeerMessage::Oversight(Oversight::Health(report)))
                if !matches!(report.health.condition, Condition::Seated { .. }) =>
            {
                stage.send(vec![*from], PeerMessage::Oversight(Oversight::Heard(stage.leadership())));
                None
            }
            _ => Some(input),
        }
    }
}
