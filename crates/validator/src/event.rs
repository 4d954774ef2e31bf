use consensus::{Note, Reason};
use governance::Decision;
use protocol::wire::{Outsider, ValidatorState};
use protocol::{Height, PublicKey, ShardId};
use std::fmt;

/// What an operator would want to find in the log.
#[derive(Clone, Debug)]
pub enum Event {
    Consensus(Note),
    FetchingSnapshot {
        from: PublicKey,
        height: Height,
        parts: u32,
    },
    BadSnapshot {
        from: PublicKey,
        why: String,
    },
    InstalledSnapshot(Height),
    DiskLow(bool),
    /// N3: the log has been growing on its account for several snapshots.
    ArchiveBehind {
        archive: PublicKey,
        has: Height,
    },
    /// N3: no block leaves the log.
    TooFewArchives,
    TookUp(ShardId),
    Retired,
    /// In governance.
    Decided(Box<Decision>),
    /// R7: these have seen more of the shard than its disks hold.
    RolledBack(Vec<Outsider>),
}

impl Event {
    pub fn is_warning(&self) -> bool {
        matches!(
            self,
            Self::Consensus(
                Note::ValidatorState(ValidatorState::Recovering | ValidatorState::Halted)
                    | Note::Caught(_)
                    | Note::CaughtForging(..)
                    | Note::LeftOut(_)
                    | Note::Suspected(_, Reason::Lied)
            ) | Self::BadSnapshot { .. }
                | Self::DiskLow(true)
                | Self::RolledBack(_)
                | Self::ArchiveBehind { .. }
                | Self::TooFewArchives
        )
    }
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Consensus(Note::ValidatorState(standing)) => f.write_str(match standing {
                ValidatorState::Asking => "asking four peers what they have seen this validator sign",
                ValidatorState::CatchingUp => "the disk is intact; catching up",
                ValidatorState::Recovering => "the disk is empty, damaged or old; signing nothing until a rejoin is final",
                ValidatorState::Active => "taking part in agreement",
                ValidatorState::Unseated => "following the shard without a seat",
                ValidatorState::Standby => "waiting to be given a shard",
                ValidatorState::InDoubt => "nothing shows that the disk is the newest; signing nothing until a rejoin is final or all six peers have answered",
                ValidatorState::Halted => "halted for a rescue; signing nothing until its committee is chartered",
            }),
            Self::Consensus(Note::Suspected(of, reason)) => {
                write!(f, "suspecting seat {}, the leader of view {}: {reason}", of.leader, of.view)
            }
            Self::Consensus(Note::EnteredView(new)) => {
                write!(f, "entered view {}, led by seat {}", new.view, new.leader)
            }
            Self::Consensus(Note::BeganEpoch(new)) => {
                write!(f, "began epoch {}, led by seat {}", new.epoch, new.leader)
            }
            Self::Consensus(Note::Caught(proof)) => {
                let height = proof.ballots[0].statement.block.height;
                write!(f, "seat {} signed two blocks for height {height}", proof.seat)
            }
            Self::Consensus(Note::CaughtForging(seat, height)) => {
                write!(f, "seat {seat} proposed a block with a forged signature for height {height}")
            }
            Self::Consensus(Note::LeftOut(seat)) => write!(f, "a short muster has ended without seat {seat}, which is silent"),
            Self::FetchingSnapshot { from, height, parts } => {
                write!(f, "fetching the snapshot of height {height}, in {parts} parts, from {from:?}")
            }
            Self::BadSnapshot { from, why } => write!(f, "{from:?} sent a bad snapshot ({why}); asking another"),
            Self::InstalledSnapshot(height) => write!(f, "installed the snapshot of height {height}"),
            Self::TookUp(shard) => write!(f, "governance has given this standby to {shard:?}"),
            Self::Retired => f.write_str("governance has retired this validator's key"),
            Self::RolledBack(outsiders) => write!(
                f,
                "ROLLED BACK: the shard's disks lack blocks that were seen by {}; signing nothing until the newest \
                 disks are put back",
                Vec::from_iter(outsiders.iter().map(Outsider::to_string)).join(", ")
            ),
            Self::Decided(decision) => decision.fmt(f),
            Self::ArchiveBehind { archive, has } => write!(
                f,
                "keeping the log above height {has} for the archive {archive:?}, which is far behind or down; \
                 if the disk fills, transfers are refused"
            ),
            Self::TooFewArchives => f.write_str(protocol::archives::TOO_FEW),
            Self::DiskLow(true) => f.write_str("the disk is nearly full; refusing new transfers until space is freed"),
            Self::DiskLow(false) => f.write_str("the disk has room again"),
        }
    }
}
