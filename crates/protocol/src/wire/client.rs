//! Between a client and one validator. Only proofs are believed; all else is advice.

use super::{Archived, FinalRun, FloorCheck, PartId, SignedArchiveReport, SnapshotPart, Witnessed};
use crate::merkle::Proof;
use crate::{
    AbsenceClaim, AccessRole, Address, Anchor, BalanceProof, Directory, Epoch, Floor, Hash, Header, Height,
    Introduction, Invalid, Owners, Process, PublicKey, Reading, Seat, Settlement, ShardId, Signature, SignedCommand,
    SignedOperation, SignedStatement, SignedTransfer, StreamCounts, Time, Transaction, TransferId, View,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A `ticket` is the client's own number for a request, and comes back in the answer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Execute it, or show what became of it. A follower passes it to the leader, and holds the leader to it (L3).
    Pay(SignedTransfer),
    /// Answered once the validator has come as far as `floor`. Without an account, it reads only the stream counts.
    Read {
        ticket: u64,
        account: Option<Address>,
        floor: Floor,
    },
    /// The shard's changes of committee after `known`, oldest first. A long list comes in several goes.
    Successions {
        ticket: u64,
        known: Epoch,
    },
    /// The shard's copy of the directory.
    Directory {
        ticket: u64,
    },
    Status {
        ticket: u64,
    },
    /// Final blocks from a height on, answered once there is one.
    Blocks {
        ticket: u64,
        from: Height,
    },
    /// The hashes of this validator's final blocks from a height on, as far back as it remembers them.
    Hashes {
        ticket: u64,
        from: Height,
    },
    Snapshot {
        ticket: u64,
        part: PartId,
    },
    /// To governance: its state. With a command, once that has been decided, or at once if it cannot be.
    Governance {
        ticket: u64,
        command: Option<Box<SignedCommand>>,
    },
    /// N3. Refused as invalid by a validator that is not configured to wait for that archive.
    Archived {
        ticket: u64,
        word: Archived,
    },
    /// N3: a part of a snapshot on the validator's disk, from which its log goes on. Part 0 is of the oldest of that
    /// height or above.
    SavedSnapshot {
        ticket: u64,
        part: PartId,
    },
    /// Q7: sign what this proves. Refused as behind until its block is final here.
    AttestBalance {
        ticket: u64,
        proof: Box<BalanceProof>,
    },
    /// R7. Answered and refused as [`Request::Archived`] is.
    Witnessed {
        ticket: u64,
        word: Witnessed,
    },
    /// L1: send me your ballots for the blocks that hold my transfers. It goes to all seven, under one name.
    /// [`NO_NAME`](super::NO_NAME) ends that.
    Subscribe {
        name: u64,
    },
    /// P8: as [`Request::Pay`].
    Submit(Arc<SignedOperation>),
    /// R8: the operators' [leave](crate::Action::ShortMuster) for this validator's present wait. Answered with its status.
    /// Refused as gone once it has expired, and with `NoQuorum` if too few operators have signed.
    ShortMuster {
        ticket: u64,
        command: Box<SignedCommand>,
    },
    /// N3, to governance: the archives' reports. An archive hands in its own, which is refused as invalid
    /// unless it is listed, and as gone unless it is recent.
    ArchiveReports {
        ticket: u64,
        own: Option<Box<SignedArchiveReport>>,
    },
    /// M9: sign this, or else that it was paid. Refused as behind until its expiry is closed, and as gone if
    /// neither is certain.
    AttestAbsence {
        ticket: u64,
        claim: AbsenceClaim,
    },
    /// M7: as [`Request::Pay`], only to a validator that has sent [`Reply::Greeting`].
    PayFor {
        caller: CallerId,
        /// L3: for how long the client has been seeing to it. What was final before that is a resend.
        age_ms: u16,
        signed: Transaction,
    },
}

impl Request {
    /// U6: says that the client knows [`Refusal::Limited`]. A validator that does not know that answers with its status.
    pub const GREETING: Self = Self::Status { ticket: u64::MAX };

    pub fn is_fare(&self) -> bool {
        matches!(self, Self::Pay(_) | Self::Submit(_) | Self::PayFor { .. })
    }

    /// A copy of what it submits.
    pub fn fare(&self) -> Option<Transaction> {
        match self {
            Self::Pay(signed) => Some(Transaction::Transfer(signed.clone())),
            Self::Submit(signed) => Some(Transaction::Operation(signed.clone())),
            Self::PayFor { signed, .. } => Some(signed.clone()),
            _ => None,
        }
    }
}

/// M7: a client's own number for one of its callers, such as a gateway's token. They take turns at what its connection gets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct CallerId(pub u32);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// What became of this client's transfers and operations in one block. The legs of a debit follow each other.
    Settled {
        anchor: Box<Anchor>,
        settlements: Vec<(Settlement, Proof)>,
    },
    /// This validator will not see to the transfer. It proves nothing: the outcome stays unknown (M4).
    NotTaken {
        id: TransferId,
        why: Refusal,
    },
    /// Sent on connecting, and whenever it changes.
    Leadership(Leadership),
    Reading {
        ticket: u64,
        reading: Box<Reading>,
    },
    Successions {
        ticket: u64,
        successions: Vec<Introduction>,
    },
    /// The reading's roots hold the directory's hash.
    Directory {
        ticket: u64,
        reading: Box<Reading>,
        directory: Box<Directory>,
    },
    Status {
        ticket: u64,
        status: Status,
    },
    Blocks {
        ticket: u64,
        run: FinalRun,
    },
    Hashes {
        ticket: u64,
        from: Height,
        hashes: Vec<Hash>,
    },
    Snapshot {
        ticket: u64,
        part: SnapshotPart,
    },
    Refused {
        ticket: u64,
        why: Refusal,
    },
    /// The encoded state, whose hash is the root of the reading's machine.
    Governance {
        ticket: u64,
        reading: Box<Reading>,
        state: Vec<u8>,
    },
    Archived {
        ticket: u64,
    },
    /// Of the [claim](BalanceProof::claim).
    BalanceAttested {
        ticket: u64,
        signature: Signature,
    },
    /// L1: to a subscriber, from the leader: all of a receipt but its certificate. It shows nothing until that is made.
    Proposed {
        header: Box<Header>,
        settlements: Vec<(Settlement, Proof)>,
    },
    /// L1: to a subscriber: this validator's vote or commit.
    Ballot(SignedStatement),
    ArchiveReports {
        ticket: u64,
        reports: Vec<SignedArchiveReport>,
    },
    AbsenceAttested {
        ticket: u64,
        signature: Signature,
    },
    /// Only to a connection that has sent [`Floor::ASKS_FOR_OWNERS`].
    Moving {
        ticket: u64,
        moving: Box<Moving>,
    },
    /// The answer to [`Request::GREETING`].
    Greeting,
}

/// V4: in place of an account whose bucket has earlier owners (Q3). It is one validator's word.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Moving {
    pub owners: Owners,
    pub directory_version: u64,
    pub height: Height,
    pub counts: Vec<StreamCounts>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    /// Of a fare: the shard has no room, whoever pays.
    #[error("the validator is busy; try again shortly")]
    Busy,
    #[error("the validator is still catching up; ask another")]
    NotReady,
    #[error("the account is not in this shard; the validator points to shard {0}")]
    Moved(ShardId),
    #[error("the expiry is more than two minutes ahead of the shard's time; check this machine's clock")]
    TooEarly,
    #[error("the transfer expired too long ago for the shard to remember it")]
    PastGrace,
    #[error("the validator has not come as far as the read token")]
    Behind,
    #[error("the validator no longer has that")]
    Gone,
    #[error("{0}")]
    Invalid(Invalid),
    #[error("this access key lacks the role `{0}`; use one that has it, or see `ridgeline admin set-roles --help`")]
    Lacks(AccessRole),
    /// V4, in place of an account. The validator meets the read's floor, holds the bucket with no earlier owner (Q3), and
    /// has this directory.
    #[error("this access key may not see the answer")]
    Withheld { directory_version: u64 },
    #[error("that needs newer rules than the network has; see `ridgeline admin upgrade --help`")]
    NeedsUpgrade,
    #[error("the operators have suspended the network; it takes no payment until they reopen it")]
    Suspended,
    /// M4: of a fare, though the shard has room for others. A client that has sent no [`Request::GREETING`] is told `Busy`.
    #[error("{0}; try again shortly")]
    Limited(Limit),
}

/// M4: whose limit a fare has met.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Limit {
    /// X4.
    #[error("too many credits are waiting for the payee's shard {0}")]
    Backlog(ShardId),
    /// G2.
    #[error("the payer's account is moving to another shard")]
    Moving,
    #[error("the payer is over its rate")]
    Payer,
    #[error("this caller has sent too many resends, or too many transfers that cannot be paid")]
    Caller,
}

/// Who leads, as one validator sees it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Leadership {
    pub epoch: Epoch,
    pub view: View,
    pub leader: Seat,
}

/// What a validator may do, by the restart rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ValidatorState {
    /// R1: waiting to hear what its peers have seen it sign.
    Asking,
    /// R2: its disk is intact, and it is fetching what it missed.
    CatchingUp,
    /// R3: its disk was empty, damaged or old, and its rejoin is not final yet.
    Recovering,
    Active,
    /// It follows the shard without a seat in it.
    Unseated,
    /// G3: it waits to be given a shard.
    Standby,
    /// G5: it has stopped signing, and waits for the rescue's committee.
    Halted,
    /// R6: its machine has rebooted, so its disk may be old. It waits for its rejoin, or for all six peers.
    InDoubt,
}

impl ValidatorState {
    pub fn word(self) -> &'static str {
        match self {
            Self::Asking => "asking",
            Self::CatchingUp => "catching-up",
            Self::Recovering => "recovering",
            Self::Active => "active",
            Self::Unseated => "unseated",
            Self::Standby => "standby",
            Self::Halted => "halted",
            Self::InDoubt => "in-doubt",
        }
    }
}

/// One validator's own account of itself. The counters start with its process.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Status {
    pub key: PublicKey,
    pub process: Process,
    pub shard: ShardId,
    pub seat: Option<Seat>,
    pub standing: ValidatorState,
    pub leadership: Leadership,
    pub final_height: Height,
    pub final_time: Time,
    /// No block that it has helped to make final is higher, whether or not it knows yet that the block is final.
    pub signed_height: Height,
    pub fast_certificates: u64,
    pub commit_certificates: u64,
    pub view_changes: u64,
    /// Transfers that it holds and that are not final yet.
    pub pool: u64,
    /// Entries of its outgoing streams that are not acknowledged yet.
    pub backlog: u64,
    /// Whether it would turn a fresh transfer away: its disk is low (N3), its shard is suspended (D1), or such an
    /// expiry is closed (M3).
    pub refuses_transfers: bool,
    /// R6: the seats that hold up its muster, if it is calling one. Its own means that too few will leave its view.
    pub waits_for: Vec<Seat>,
    /// N3: it is still fetching older blocks that the archives lack, or their base.
    pub is_backfilling: bool,
    /// R7.
    pub floor: FloorCheck,
    /// R8: it is calling a muster that may do without silent peers.
    pub may_leave_out_peers: bool,
}

impl Status {
    /// Whether it takes part in agreement, and has a final header to answer reads with.
    pub fn takes_part(&self) -> bool {
        self.standing == ValidatorState::Active && self.final_height > Height(0)
    }

    /// R6.
    pub fn is_mustering(&self) -> bool {
        let is_held_up = !self.waits_for.is_empty() || self.floor != FloorCheck::default();
        self.standing == ValidatorState::InDoubt || self.standing == ValidatorState::Recovering && is_held_up
    }

    /// Whether it also holds its copy of the shard's history, so that an operator may go on to the next disk.
    pub fn is_ready(&self) -> bool {
        self.takes_part() && !self.is_backfilling
    }

    /// Whether three of its `shard`, and so an honest one, are 3 s ahead of it. One that is cut off does not know that.
    pub fn is_left_behind(&self, shard: &[Option<Self>]) -> bool {
        let is_ahead = |peer: &&Self| peer.final_time.since(self.final_time) >= std::time::Duration::from_secs(3);
        shard.iter().flatten().filter(is_ahead).count() >= crate::WEAK_QUORUM
    }
}
