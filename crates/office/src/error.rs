//! Why a job stopped. After any of these it is safe to run the same job again.

use archive::calendar::show;
use client::ErrorCode;
use protocol::{Address, Amount, Denial, Invalid, OperationId, Outcome, Time, TransferId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Its last debit may have been paid.
    #[error(transparent)]
    Unknown(#[from] client::Unknown),
    #[error(transparent)]
    Archive(#[from] archive::Error),
    #[error("the archive lacks blocks from before {}, so it cannot tell whether this was paid already", show(*.0))]
    Gap(Time),
    /// I7, I8.
    #[error("the ledger may lack some of what this account has paid, so it cannot tell whether this was paid already")]
    Unreconciled,
    #[error("{0}")]
    Denied(Denial),
    #[error("the account has too little available")]
    Declined,
    #[error("an operation reached its shard after its expiry. Check this machine's clock, and run this again")]
    Expired,
    #[error("{0}")]
    Invalid(Invalid),
    #[error("the account has had no authorization {0}")]
    NoSuchAuthorization(OperationId),
    /// D6: only open ones are carried over.
    #[error(
        "this network has never had the authorization {0}. The network before it may have closed it, or lost it with \
         its last blocks"
    )]
    NotCarriedOver(OperationId),
    #[error("the authorization {0} is another key's")]
    WrongKey(OperationId),
    /// C5.
    #[error("the key {0} has debited under this mandate, and may have paid for something else")]
    OtherKey(Address),

    #[error("the archive has no fare {0}")]
    NoSuchFare(TransferId),
    #[error("this network has no fare {0}, and cannot tell whether the network before it had one")]
    MayBeOldFare(TransferId),
    #[error("that fare paid nothing to {0}")]
    NotItsPayee(Address),
    #[error("that fare paid {paid} to this account, of which {refunded} was refunded already")]
    ExceedsFare { paid: Amount, refunded: Amount },
    #[error("this idempotency key has refunded another amount of that fare. Another refund needs another key")]
    KeyReused,

    #[error("these lines were prepared before, and a hold of theirs has been used or closed")]
    SeenBefore,
    #[error("the archive does not have the holds of such a payout from this account")]
    NeverPrepared,
    #[error("these are not the lines that were prepared: the file has been edited, or the plan is another's")]
    Edited,
    #[error(
        "{cause}. Mend that, and prepare again with this key. These holds are unused, and reserve {reserved}: {}",
        Vec::from_iter(.holds.iter().map(ToString::to_string)).join(", ")
    )]
    PartlyPrepared { holds: Vec<OperationId>, reserved: Amount, cause: Box<Error> },
    /// `unpaid` and `unknown` have the numbers of lines. The holds of the first were closed, and `cause` hides the others' fate.
    #[error("{paid} lines are known to be paid, {} stay unpaid, and {} may or may not be paid: {cause}", .unpaid.len(), .unknown.len())]
    Unfinished { paid: usize, unpaid: Vec<u64>, unknown: Vec<u64>, cause: Box<Error> },
    /// Another run may pay the rest.
    #[error("at least {paid} of {lines} lines are paid, and the run has stopped: {cause}")]
    PartlyPaid { paid: usize, lines: usize, cause: Box<Error> },
    #[error("the total of the hold {0} counts them, but by debits of an earlier network that have left no key")]
    DebitedEarlier(OperationId),
    #[error(
        "their holds were lost with the old network, but each of their payees has kept a credit of that amount. Unless \
         another payer's receipt claims it, the line is paid, and you owe it to the account that bore the shortfalls"
    )]
    MayBeAdvanced,
    #[error("the hold {0} does not fit its lines: something other than this payout has made or debited it")]
    Tampered(OperationId),
}

impl Error {
    pub(crate) fn of_failure(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Denied(Denial::Forgotten | Denial::Gap) => Self::Unreconciled,
            Outcome::Denied(why) => Self::Denied(why),
            Outcome::Declined => Self::Declined,
            Outcome::Expired => Self::Expired,
            Outcome::Paid(_) | Outcome::Done => unreachable!("its caller has dealt with a success"),
        }
    }

    pub(crate) fn hidden(what: &str) -> Self {
        archive::Error::Damaged(format!("it leaves out {what} that the ledger remembers")).into()
    }

    pub fn code(&self) -> ErrorCode {
        match self {
            Self::Unknown(why) => (*why).into(),
            Self::Archive(why) => why.code(),
            Self::Gap(_)
            | Self::OtherKey(_)
            | Self::Unreconciled
            | Self::MayBeAdvanced
            | Self::DebitedEarlier(_)
            | Self::NotCarriedOver(_)
            | Self::MayBeOldFare(_) => ErrorCode::Gap,
            Self::PartlyPrepared { cause, .. } | Self::PartlyPaid { cause, .. } | Self::Unfinished { cause, .. } => {
                cause.code()
            }
            Self::Denied(_) | Self::WrongKey(_) | Self::Tampered(_) | Self::NoSuchAuthorization(_) => ErrorCode::Denied,
            Self::Declined => ErrorCode::Declined,
            Self::Expired => ErrorCode::Expired,
            Self::Invalid(_) => ErrorCode::Invalid,
            Self::NoSuchFare(_) => ErrorCode::NotFound,
            _ => ErrorCode::Other,
        }
    }
}
