//! What a caller can ask for, and how it can end.

use crate::{ReadToken, Submission};
use governance::{BadCommand, Decision, Governance};
use protocol::wire::{Archived, PartId, Refusal, Reply, SignedArchiveReport, Witnessed};
use protocol::{
    AbsenceClaim, AccountProof, Address, Amount, Authorization, BalanceProof, FinalHeader, Height, Invalid, Outcome,
    Reading, Receipt, Seat, ShardId, SignedCommand, SignedOperation, SignedTransfer, Transaction, Verified, Zip215,
};
use std::sync::Arc;

/// Names an operation within its session. Earlier operations have lower numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OpId(pub u64);

#[derive(Clone, Debug)]
pub enum Operation {
    /// M2: the same bytes may be paid any number of times, even at once. The money moves at most once.
    Pay(SignedTransfer),
    /// P8: the same for an operation on an account.
    Submit(Arc<SignedOperation>),
    /// Q2: the answer includes all that the token has seen.
    Read(Subject, ReadToken),
    /// Puts a question to one validator, and to no other.
    Ask(ShardId, Seat, Question),
    /// G1: reads governance's state. With a command, it ends once that is decided, or is shown not to be authorized.
    /// Sending one command any number of times is safe.
    Govern(Option<Box<SignedCommand>>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    Account(Address),
    /// Only a shard's header and stream counts.
    Counts(ShardId),
}

/// See the [`Request`](protocol::wire::Request) of the same name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Question {
    Status,
    Directory,
    Blocks(Height),
    Hashes(Height),
    Snapshot(PartId),
    SavedSnapshot(PartId),
    Archived(Archived),
    ArchiveReports(Option<Box<SignedArchiveReport>>),
    AttestAbsence(AbsenceClaim),
    AttestBalance(Box<BalanceProof>),
    Witnessed(Witnessed),
    ShortMuster(Box<SignedCommand>),
}

/// The end of the [`Operation`] of the same name. Every operation ends exactly once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Done {
    Pay(Payment),
    Submit(Submission),
    Read(Result<Box<Read>, Unknown>),
    /// A reply of the kind that was asked for. It is one validator's word, and has not been verified.
    Ask(Result<Box<Reply>, Unknown>),
    Govern(Result<Box<Governed>, Unknown>),
}

/// Governance's state, proven and recent (Q4).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Governed {
    pub at: FinalHeader,
    pub state: Governance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommandError {
    #[error("{0}")]
    Bad(#[from] BadCommand),
    #[error("the command may or may not have been decided ({0}); send the same one again to find out")]
    Unknown(#[from] Unknown),
}

impl Governed {
    /// What became of a command that this was the answer to.
    pub fn decision_on(&self, signed: &SignedCommand) -> Result<&Decision, CommandError> {
        self.state.decision_on(&signed.command).ok_or_else(|| {
            let verdict = self.state.authorize(signed, self.state.time(), &Zip215);
            verdict.map_or_else(CommandError::Bad, |()| Unknown::Stale.into())
        })
    }
}

/// M4: what a client can learn of a transfer.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "only `Paid` means that the money moved"]
pub enum Payment {
    Paid(Box<Verified<Receipt>>),
    /// Final: the payer had too little, unless the settlement has a [denial](protocol::Settlement::denial).
    Declined(Box<Verified<Receipt>>),
    /// Final: no money moved, and none will.
    Expired(Box<Verified<Receipt>>),
    /// No honest validator accepts these bytes. The client saw this for itself.
    Invalid(Invalid),
    /// It may have been paid, or may yet be. Pay the same bytes again to find out; never sign anew.
    Unknown(Unknown),
}

impl Payment {
    pub fn receipt(&self) -> Option<&Verified<Receipt>> {
        match self {
            Self::Paid(receipt) | Self::Declined(receipt) | Self::Expired(receipt) => Some(receipt),
            Self::Invalid(_) | Self::Unknown(_) => None,
        }
    }

    pub fn word(&self) -> &'static str {
        match self {
            Self::Paid(receipt) | Self::Declined(receipt) | Self::Expired(receipt) => receipt.settlement.outcome.word(),
            Self::Invalid(_) => "invalid",
            Self::Unknown(_) => "unknown",
        }
    }
}

impl From<Verified<Receipt>> for Payment {
    fn from(receipt: Verified<Receipt>) -> Self {
        match receipt.settlement.outcome {
            Outcome::Paid(_) => Self::Paid(Box::new(receipt)),
            Outcome::Declined => Self::Declined(Box::new(receipt)),
            Outcome::Expired => Self::Expired(Box::new(receipt)),
            Outcome::Done | Outcome::Denied(_) => unreachable!("no such receipt of a transfer verifies"),
        }
    }
}

/// An answer that is proven (Q1), covers the token (Q2, Q3) and is recent (Q4).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Read {
    pub reading: Verified<Reading>,
    /// The token that was passed in, and what was seen on the way.
    pub token: ReadToken,
}

impl Read {
    /// Zero if the subject was not an account.
    pub fn balance(&self) -> Amount {
        self.reading.account.as_ref().map_or(Amount::ZERO, AccountProof::balance)
    }

    /// P14: the balance, less deposits and holds.
    pub fn available(&self) -> Amount {
        self.reading.account.as_ref().map_or(Amount::ZERO, AccountProof::available)
    }

    /// P15: all the account's open cards, mandates and holds, oldest first.
    pub fn authorizations(&self) -> &[Authorization] {
        self.reading.account.as_ref().map_or(&[], |proof| &proof.records.own)
    }

    /// C1: None if the account's address is its key, and it has no controller.
    pub fn control(&self) -> Option<protocol::Control> {
        self.authorizations().iter().find_map(Authorization::control)
    }
}

/// Why there is no answer. This is the last thing that went wrong, and proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unknown {
    #[error("could not reach shard {0}; check that the network is running, and that this access key is one of its own")]
    Unreachable(ShardId),
    #[error("no answer came in time")]
    TimedOut,
    #[error("refused: {0}")]
    Refused(Refusal),
    #[error("a validator's answer did not verify: {0}")]
    BadAnswer(Invalid),
    #[error("the answers were older than what this client or its read token has seen")]
    Stale,
    #[error("governance has marked shard {0} as stalled: it has no quorum at present")]
    Stalled(ShardId),
    #[error("this network has no shard {0}")]
    NoSuchShard(ShardId),
    #[error("the read token or the command is larger than any that a validator takes")]
    TooLarge,
    #[error("this client has too many operations under way; try again shortly")]
    Overloaded,
    #[error("shard {0} is overloaded; try again in a second")]
    Shed(ShardId),
    #[error("this client has stopped")]
    Stopped,
    #[error("no proof came that a top-up has reached the payer's shard, so the transfer was held back this time")]
    AwaitingCredit,
    #[error("the top-up has left the paying account, and no proof came that its payee's shard has the credit")]
    NotLanded,
    #[error(
        "the newest block is dated far from now; check this machine's clock, and then whether the shard has stopped"
    )]
    WrongClock,
    #[error(
        "it was signed for another network, and may have been paid there. If this one continues that, settle it with \
         `ridgeline pay --resend FILE --database OLD_ARCHIVE`"
    )]
    OtherNetwork,
}

impl From<Transaction> for Operation {
    fn from(transaction: Transaction) -> Self {
        match transaction {
            Transaction::Transfer(signed) => Self::Pay(signed),
            Transaction::Operation(signed) => Self::Submit(signed),
        }
    }
}

impl Operation {
    /// How it ends without an answer.
    pub fn unanswered(&self, why: Unknown) -> Done {
        match self {
            Self::Pay(_) => Done::Pay(Payment::Unknown(why)),
            Self::Submit(_) => Done::Submit(Submission::Unknown(why)),
            Self::Read(..) => Done::Read(Err(why)),
            Self::Ask(..) => Done::Ask(Err(why)),
            Self::Govern(_) => Done::Govern(Err(why)),
        }
    }
}
