//! G4: every decision is recorded with its reason and its evidence.

use crate::{Act, Governance, Refused, Seating};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Caught, Command, PublicKey, ShardId, Time};
use std::fmt;
use std::sync::Arc;

/// Older ones follow from governance's blocks, and are in its validators' logs.
const DECISIONS_KEPT: usize = 256;
/// More, since work that is called off may be older than any decision that is kept.
const CALLED_OFF_KEPT: usize = 4 * DECISIONS_KEPT;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    /// From 1.
    pub number: u64,
    pub time: Time,
    pub cause: Cause,
    pub outcome: Result<Vec<Act>, Refused>,
}

/// Who reported what figure, the highest first.
pub type Witnesses = Vec<(PublicKey, u32)>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Cause {
    Command {
        command: Box<Command>,
        signers: Vec<PublicKey>,
    },
    /// The witnesses are of its own committee, or else of governance's.
    Stalled {
        shard: ShardId,
        ms: Witnesses,
    },
    Resumed {
        shard: ShardId,
        beating: Vec<PublicKey>,
    },
    Dead {
        validator: PublicKey,
        absent_ms: Witnesses,
    },
    Lied(Box<Caught>),
    /// Each witness has checked a proposal of that validator's, and found a forged signature in its block.
    Forged {
        validator: PublicKey,
        witnesses: Vec<PublicKey>,
    },
    /// Its shard has certified that it signed this many rejoins (R3) that were not forgiven yet.
    KeepsRejoining {
        validator: PublicKey,
        rejoins: u32,
    },
    NeverCaughtUp {
        standby: PublicKey,
    },
    Slow {
        shard: ShardId,
        delay_ms: Witnesses,
    },
    StaysStalled {
        shard: ShardId,
        since: Time,
    },
    KeepsStalling {
        shard: ShardId,
        at: Vec<Time>,
    },
    Well {
        shard: ShardId,
        since: Time,
    },
    Overloaded {
        shard: ShardId,
        transfers_per_s: Witnesses,
    },
    /// G5: the epochs and heights that the survivors hold.
    Testified {
        shard: ShardId,
        heads: Vec<(PublicKey, protocol::Epoch, protocol::Height)>,
    },
    /// G2: every credit that was ever routed to it has landed.
    Settled {
        shard: ShardId,
    },
    /// It was to be replaced as dead, and these hear it again.
    Back {
        validator: PublicKey,
        witnesses: Vec<PublicKey>,
    },
}

impl Governance {
    /// The latest few hundred, oldest first.
    pub fn decisions(&self) -> impl DoubleEndedIterator<Item = &Decision> {
        self.decisions.iter().map(Arc::as_ref)
    }

    /// Whether nothing that a decision began is left to do: it was carried out, or [called off](Self::is_called_off).
    pub fn is_done(&self, decision: u64) -> bool {
        self.pending_decisions().all(|it| it != decision)
    }

    /// Those of which work is left, whether or not they are still [kept](Self::decisions). One may come several times.
    pub fn pending_decisions(&self) -> impl Iterator<Item = u64> {
        let to_all_shards = [self.suspension_under_way(), self.upgrade_under_way()];
        let restless = self.ledger_shards().filter(|&shard| !self.is_at_rest(shard));
        (self.moves.iter().map(|it| it.decision))
            .chain(self.seatings.iter().map(|it| it.decision))
            .chain(self.departures.iter().map(|it| it.decision))
            .chain(self.rescues.iter().map(|it| it.decision))
            .chain(to_all_shards.into_iter().flatten().map(|(it, _)| it))
            .chain(restless.map(|shard| self.shard(shard).decision))
    }

    /// Whether some of a decision's work was dropped before it was done.
    pub fn is_called_off(&self, decision: u64) -> bool {
        self.called_off.contains(&decision)
    }

    pub(crate) fn call_off(&mut self, decisions: impl IntoIterator<Item = u64>) {
        for decision in decisions {
            if !self.is_called_off(decision) {
                self.called_off.push_back(decision);
            }
        }
        self.called_off.drain(..self.called_off.len().saturating_sub(CALLED_OFF_KEPT));
    }

    pub(crate) fn call_off_seatings(&mut self, is_dropped: impl Fn(&Seating) -> bool) {
        let dropped: Vec<_> = self.seatings.extract_if(.., |it| is_dropped(it)).map(|it| it.decision).collect();
        self.call_off(dropped);
    }

    pub(crate) fn call_off_seatings_and_rescue(&mut self, shard: ShardId) {
        self.call_off_seatings(|seating| seating.shard == shard);
        let dropped: Vec<_> = self.rescues.extract_if(.., |it| it.shard == shard).map(|it| it.decision).collect();
        self.call_off(dropped);
    }

    pub(crate) fn decide(&mut self, cause: Cause, outcome: Result<Vec<Act>, Refused>) {
        self.totals.decisions += 1;
        let number = self.totals.decisions;
        outcome.iter().flatten().for_each(|act| self.carry_out(act, number));
        self.decisions.push_back(Arc::new(Decision { number, time: self.time, cause, outcome }));
        if self.decisions.len() > DECISIONS_KEPT {
            self.decisions.pop_front();
        }
    }
}

impl fmt::Display for Decision {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "decision {}: {}", self.number, self.cause)?;
        match &self.outcome {
            Ok(acts) => acts.iter().try_for_each(|act| write!(f, "; {act}")),
            Err(why) => write!(f, "; refused: {why}"),
        }
    }
}

impl Cause {
    /// For programs.
    pub fn word(&self) -> &'static str {
        match self {
            Self::Command { .. } => "command",
            Self::Stalled { .. } => "stalled",
            Self::Resumed { .. } => "resumed",
            Self::Dead { .. } => "dead",
            Self::Lied(_) => "lied",
            Self::Forged { .. } => "forged",
            Self::KeepsRejoining { .. } => "keeps-rejoining",
            Self::NeverCaughtUp { .. } => "never-caught-up",
            Self::Slow { .. } => "slow",
            Self::StaysStalled { .. } => "stays-stalled",
            Self::KeepsStalling { .. } => "keeps-stalling",
            Self::Well { .. } => "well",
            Self::Overloaded { .. } => "overloaded",
            Self::Testified { .. } => "testified",
            Self::Settled { .. } => "settled",
            Self::Back { .. } => "back",
        }
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Command { command, signers } => {
                write!(f, "command {}, signed by {signers:?}, says to {}", command.sequence, command.action)
            }
            Self::Stalled { shard, ms } => write!(f, "{shard:?} finalizes nothing ({})", figures(ms, "ms")),
            Self::Resumed { shard, beating } => write!(f, "{shard:?} finalizes again, say {beating:?}"),
            Self::Dead { validator, absent_ms } => write!(f, "{validator:?} is absent ({})", figures(absent_ms, "ms")),
            Self::Lied(caught) => {
                let statement = caught.ballots[0].statement;
                let (epoch, view, height) = (statement.epoch, statement.view, statement.block.height);
                write!(f, "{:?} signed two blocks for height {height} in view {view} of epoch {epoch}", caught.liar)
            }
            Self::Forged { validator, witnesses } => {
                write!(f, "{validator:?} proposed a forged signature, say {witnesses:?}")
            }
            Self::KeepsRejoining { validator, rejoins } => {
                write!(f, "{validator:?} has rejoined {rejoins} times of late")
            }
            Self::NeverCaughtUp { standby } => write!(f, "the standby {standby:?} has not caught up in time"),
            Self::Slow { shard, delay_ms } => write!(f, "{shard:?} stays slow ({})", figures(delay_ms, "ms")),
            Self::StaysStalled { shard, .. } => write!(f, "{shard:?} stays stalled"),
            Self::KeepsStalling { shard, at } => write!(f, "{shard:?} has stalled {} times of late", at.len()),
            Self::Well { shard, .. } => write!(f, "{shard:?} has been well for long enough"),
            Self::Overloaded { shard, transfers_per_s } => {
                write!(f, "{shard:?} stays overloaded ({})", figures(transfers_per_s, "a second"))
            }
            Self::Testified { shard, heads } => {
                write!(f, "the survivors of {shard:?} have halted")?;
                heads.iter().try_for_each(|(key, epoch, height)| write!(f, ", {key:?} at {height} in epoch {epoch}"))
            }
            Self::Back { validator, witnesses } => write!(f, "{validator:?} is back, say {witnesses:?}"),
            Self::Settled { shard } => write!(f, "every credit that was routed to {shard:?} has landed"),
        }
    }
}

fn figures(witnesses: &Witnesses, unit: &str) -> String {
    witnesses.iter().map(|(key, figure)| format!("{key:?} says {figure} {unit}")).collect::<Vec<_>>().join(", ")
}
