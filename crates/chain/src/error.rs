use governance::BadCommand;
use ledger::BadPiece;
use ledger::opening::OpeningError;
use protocol::codec::Malformed;
use protocol::version::{self, SNAPSHOT_LAYOUT};
use protocol::wire::Refusal;
use protocol::{Invalid, Rules, ShardId};

/// Why an entry cannot be the next in a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    #[error("the block has no room for it")]
    Full,
    #[error("the transfer has been executed already")]
    Duplicate,
    /// Never [`Refusal::Invalid`].
    #[error("{0}")]
    Refused(Refusal),
    #[error("{0}")]
    Invalid(#[from] Invalid),
    /// A slice that brings no new entry, acknowledgement or committee, or that is signed by a committee older than the
    /// one known (X5); a rejoin of another epoch; or a health report that is old, or a stranger's.
    #[error("it brings nothing new, or belongs to another epoch")]
    Stale,
    #[error(
        "the slice starts above the cursor, follows from blocks that this branch lacks, or its sender has just changed"
    )]
    Gap,
    /// X5: a slice or a page, if this shard has stood still, its sender is halted, or a key of its sender is set aside.
    #[error("its keys may have left, and governance has yet to say whose keys sit")]
    AwaitsGovernance,
    /// A rejoin of a seat that has just rejoined.
    #[error("it cannot go in a block of so early a time")]
    TooSoon,
    #[error("{0}")]
    Command(#[from] BadCommand),
    /// U6: a slice that would switch the shard.
    #[error("it is of rules {0}, and this build knows only those up to {newest}; run a newer one", newest = Rules::NEWEST)]
    TooNew(Rules),
}

impl From<Refusal> for Rejected {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Invalid(invalid) => Self::Invalid(invalid),
            other => Self::Refused(other),
        }
    }
}

/// Why a block cannot follow a parent. All but the first three show that its proposer lied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadBlock {
    #[error("this validator has no state to execute it on")]
    NoState,
    #[error("its parent does not descend from the newest final block")]
    Detached,
    #[error("its parent ends an epoch, and is not final yet")]
    EpochEnded,
    #[error("its time is a little before its parent's")]
    TimeGoesBack,
    #[error("it has more entries or bytes than a block may")]
    TooLarge,
    #[error("a signature in it does not match")]
    BadSignature,
    #[error("it creates money: a balance exceeds any possible supply")]
    Overflow,
    #[error("its entry {index} cannot execute: {why}")]
    Entry { index: usize, why: Rejected },
    #[error("its header has the wrong `{0}`")]
    Header(&'static str),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadOpening {
    #[error("the genesis has no shard {0}; check the configuration")]
    NoSuchShard(ShardId),
    #[error("governance holds no accounts, so it takes no opening balances; remove them from its configuration")]
    Governance,
    #[error("the opening balances are unusable: {0}")]
    File(#[from] OpeningError),
}

/// The remedy is always to get the snapshot from somewhere else.
#[derive(Debug, thiserror::Error)]
pub enum BadSnapshot {
    #[error("the snapshot {}", version::mismatch(.0, SNAPSHOT_LAYOUT))]
    Version(u16),
    #[error("the snapshot holds a {0}")]
    Malformed(#[from] Malformed),
    #[error("the snapshot's block is not shown to be final in this shard: {0}")]
    NotFinal(#[from] Invalid),
    #[error("the snapshot differs from what its block certifies or the genesis fixes, in its {0}")]
    Mismatch(&'static str),
    #[error("the snapshot's accounts are wrong: {0}")]
    Accounts(#[from] BadPiece),
    #[error("a part of the snapshot is out of order, empty, or one too many")]
    OutOfOrder,
    #[error("the snapshot ends before its state is whole")]
    Incomplete,
}

pub(crate) fn certified(holds: bool, what: &'static str) -> Result<(), BadSnapshot> {
    if holds { Ok(()) } else { Err(BadSnapshot::Mismatch(what)) }
}
