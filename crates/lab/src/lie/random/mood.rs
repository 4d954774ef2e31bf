//! How the random liar behaves for a while. Like a seed's mix, a mood leaves most things alone and leans on a few.

use crate::lie::Stage;
use protocol::wire::{CatchUp, ConsensusMessage, PeerMessage};
use protocol::{FAULTS, Kind, PublicKey, SEATS};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    Proposal,
    SignedStatement,
    Lock,
    Finality,
    Suspect,
    ViewProof,
    Report,
    NewView,
    Accusation,
    Heartbeat,
    RollCall,
    RollAnswer,
    Forward,
    WantFinal,
    WantBranch,
    WantPart,
    Run,
    Branch,
    Part,
    Gone,
    /// Such as what passes between shards. The move of this name replays a message of any topic.
    Other,
}

impl Topic {
    pub const ALL: [Self; 21] = {
        use Topic::*;
        [
            Proposal,
            SignedStatement,
            Lock,
            Finality,
            Suspect,
            ViewProof,
            Report,
            NewView,
            Accusation,
            Heartbeat,
            RollCall,
            RollAnswer,
            Forward,
            WantFinal,
            WantBranch,
            WantPart,
            Run,
            Branch,
            Part,
            Gone,
            Other,
        ]
    };

    pub fn of(message: &PeerMessage) -> Self {
        match message {
            PeerMessage::Consensus(ConsensusMessage::Proposal(_)) => Self::Proposal,
            PeerMessage::Consensus(ConsensusMessage::SignedStatement(_)) => Self::SignedStatement,
            PeerMessage::Consensus(ConsensusMessage::Certificate(it)) if it.is_final() => Self::Finality,
            PeerMessage::Consensus(ConsensusMessage::Certificate(it)) if it.statement.kind == Kind::Open => {
                Self::NewView
            }
            PeerMessage::Consensus(ConsensusMessage::Certificate(_)) => Self::Lock,
            PeerMessage::Consensus(ConsensusMessage::Suspect(_)) => Self::Suspect,
            PeerMessage::Consensus(ConsensusMessage::ViewProof(_)) => Self::ViewProof,
            PeerMessage::Consensus(ConsensusMessage::Report(_)) => Self::Report,
            PeerMessage::Consensus(ConsensusMessage::NewView(_)) => Self::NewView,
            PeerMessage::Consensus(ConsensusMessage::Equivocation(_) | ConsensusMessage::Forgery(_)) => {
                Self::Accusation
            }
            PeerMessage::Consensus(ConsensusMessage::Heartbeat(_)) => Self::Heartbeat,
            PeerMessage::Consensus(ConsensusMessage::RollCall { .. } | ConsensusMessage::MusterCall { .. }) => {
                Self::RollCall
            }
            PeerMessage::Consensus(ConsensusMessage::RollAnswer(_) | ConsensusMessage::MusterAnswer(_)) => {
                Self::RollAnswer
            }
            PeerMessage::Forward(_) => Self::Forward,
            PeerMessage::CatchUp(CatchUp::WantFinal { .. }) => Self::WantFinal,
            PeerMessage::CatchUp(CatchUp::WantBranch { .. }) => Self::WantBranch,
            PeerMessage::CatchUp(CatchUp::WantPart(_)) => Self::WantPart,
            PeerMessage::CatchUp(CatchUp::Final(_)) => Self::Run,
            PeerMessage::CatchUp(CatchUp::Branch(_)) => Self::Branch,
            PeerMessage::CatchUp(CatchUp::Part(_)) => Self::Part,
            PeerMessage::CatchUp(CatchUp::Gone) => Self::Gone,
            _ => Self::Other,
        }
    }

    /// What the protocol may send after hearing this.
    pub fn answers(self) -> &'static [Self] {
        match self {
            Self::Proposal | Self::Lock | Self::NewView => &[Self::SignedStatement],
            Self::SignedStatement => &[Self::Lock, Self::Finality, Self::Proposal],
            Self::Suspect => &[Self::Suspect, Self::ViewProof],
            Self::ViewProof => &[Self::Report],
            Self::Report => &[Self::NewView],
            Self::Heartbeat => &[Self::Heartbeat, Self::ViewProof, Self::Lock, Self::Finality],
            Self::RollCall => &[Self::RollAnswer],
            Self::WantFinal => &[Self::Run, Self::Gone],
            Self::WantBranch => &[Self::Branch],
            Self::WantPart => &[Self::Part],
            _ => &[],
        }
    }

    /// Whether its sender waits for the answer before it says more.
    pub fn is_question(self) -> bool {
        matches!(self, Self::RollCall | Self::WantFinal | Self::WantBranch | Self::WantPart)
    }
}

/// What becomes of the messages of one topic.
#[derive(Clone, Default)]
pub struct Habit {
    /// The members who do not get them in time...
    pub shuns: Vec<PublicKey>,
    /// ...but up to this much later, or never.
    pub delay: Option<Duration>,
    /// Whether those members get a move in their place.
    pub misleads: bool,
    /// Whether a move takes the place of what the validator inside would say, for everyone.
    pub replaces: bool,
}

#[derive(Default)]
pub struct Mood {
    pub length: Duration,
    /// Between two moves that nothing has prompted.
    pub pace: Duration,
    /// One in so many of the messages that it hears prompts a move of any topic.
    pub calm: u32,
    /// Whether, while a liar leads, hardly anyone learns what the ballots add up to.
    pub keeps_secrets: bool,
    /// Whether it favours what the final log has ruled out over all else that it remembers.
    pub digs_up: bool,
    /// Whether it asks for rejoins. A new epoch makes most of its memory worthless.
    pub ends_epochs: bool,
    /// Whether it makes even those moves that cost it the lead at once.
    is_reckless: bool,
    moves: Vec<Topic>,
    habits: BTreeMap<Topic, Habit>,
    honesty: Habit,
}

impl Mood {
    pub fn draw(stage: &mut Stage) -> Self {
        // Topics share an audience, or a secret that is kept in one would nearly always leak in another.
        let [few, most] = [stage.rng.usize(1..=FAULTS), SEATS - stage.rng.usize(..=3)]
            .map(|count| (stage.some_honest(count), stage.one_in(4).then(|| doubled(stage, 20, 7))));
        let keeps_secrets = stage.rng.bool();
        let is_two_faced = !keeps_secrets && stage.rng.bool();
        let [shunning, replacing, moving] = [(); 3].map(|()| stage.rng.u8(1..=3));
        let (mut moves, mut habits) = (Vec::new(), BTreeMap::new());
        for topic in Topic::ALL {
            let audience = match topic {
                // It gathers signatures from a bare quorum.
                Topic::Proposal if keeps_secrets => Some(&few),
                Topic::Lock | Topic::Finality if keeps_secrets => Some(&most),
                Topic::Proposal | Topic::Lock | Topic::Finality if is_two_faced => Some(&few),
                _ => stage.rng.choice([&few, &most]).filter(|_| stage.rng.u8(..8) < shunning),
            };
            let (shuns, delay) = audience.cloned().unwrap_or_default();
            let would_tell = keeps_secrets && matches!(topic, Topic::Report | Topic::NewView | Topic::RollAnswer);
            habits.insert(
                topic,
                Habit {
                    shuns,
                    delay,
                    misleads: if is_two_faced { topic == Topic::Proposal } else { !keeps_secrets && stage.rng.bool() },
                    replaces: would_tell || stage.rng.u8(..4) < replacing,
                },
            );
            moves.extend((stage.rng.u8(..6) < moving).then_some(topic));
        }
        let (length, pace, calm) = (doubled(stage, 500, 2), doubled(stage, 15, 4), 2 << stage.rng.u8(..6));
        Self {
            length,
            pace,
            calm,
            keeps_secrets,
            digs_up: !stage.one_in(4),
            ends_epochs: stage.one_in(8),
            is_reckless: stage.one_in(5),
            moves,
            habits,
            honesty: Habit::default(),
        }
    }

    pub fn habit(&self, topic: Topic) -> &Habit {
        self.habits.get(&topic).unwrap_or(&self.honesty)
    }

    /// A leader can do most harm, so it mostly takes care to remain one.
    pub fn allows(&self, topic: Topic, stage: &Stage) -> bool {
        let costs_lead = matches!(topic, Topic::Proposal | Topic::Suspect | Topic::RollCall | Topic::Heartbeat);
        self.is_reckless || !costs_lead || !stage.validator.replica().is_leader()
    }

    pub fn any_move(&self, stage: &mut Stage) -> Option<Topic> {
        stage.rng.choice(&self.moves).copied()
    }
}

/// So many milliseconds, doubled up to so many times.
fn doubled(stage: &mut Stage, least_ms: u64, times: u32) -> Duration {
    Duration::from_millis(least_ms << stage.rng.u32(..=times))
}
