//! Why a job stopped. After any of these it is safe to run the same job again.

use archive::calendar::show;
use client::ErrorCode;
use protocol::{Address, Amount, Denial, Invalid, OperationId, Time, TransferId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Its last debit may have been paid.
    #[error(transparent)]
    Unknown(#[from] client::Unknown),
    #[error(transparent)]
    Archive(#[from] archive::Error),
    #[error("the archive lacks blocks from before {}, so it cannot tell whether this was paid already", show(*.0))]
    Gap(Time),
    #[error("the ledger does not remember all the time in which this may have been paid, so only the archive can tell")]
    Forgotten,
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

    #[error("the archive has no fare {0}")]
    NoSuchFare(TransferId),
    #[error(
        "this network has no fare {0}, and cannot tell whether the network before it had one, or refunded it. Search \
         the old archive for that reference, and the export's shortfalls.csv for a credit that the rider has kept, as \
         a `credit-without-debit`. Send only what is still due after both, as a plain payment"
    )]
    MayBeOldFare(TransferId),
    #[error("a refund needs rules 6, under which the ledger checks it. See `ridgeline admin upgrade --help`")]
    NeedsUpgrade,
    #[error("that fare paid nothing to {0}")]
    NotItsPayee(Address),
    #[error("that fare paid {paid} to this account, of which {refunded} was refunded already")]
    ExceedsFare { paid: u128, refunded: u128 },
    #[error("this idempotency key has refunded {0} of that fare. Another refund needs another key")]
    KeyReused(Amount),

    #[error("these lines were prepared before, and their hold {0} has been used or closed")]
    SeenBefore(OperationId),
    #[error("the archive does not have the holds of such a payout from this account")]
    NeverPrepared,
    #[error("these are not the lines that were prepared: the file has been edited, or the plan is another's")]
    Edited,
    #[error(
        "this network opened from an export at {}, and cannot tell what the old one has paid. If these lines were \
         prepared there, run that plan",
        show(*.opened)
    )]
    MayBeOldPayout { opened: Time },
    #[error("these lines were only partly prepared, so none was paid, and their hold {0} is closed")]
    Abandoned(OperationId),
    #[error(
        "{cause}. No line is paid, and {reserved} stays reserved. Mend that and prepare again with this key, or close \
         these holds and prepare under another name: {}",
        Vec::from_iter(.holds.iter().map(ToString::to_string)).join(", ")
    )]
    PartlyPrepared { holds: Vec<OperationId>, reserved: Amount, cause: Box<Error> },
    #[error(
        "{cause}. This key may make no hold, so the ledger cannot say whether any line is paid. Close these holds, and \
         prepare the same lines under the same name with a key that may: {}",
        Vec::from_iter(.holds.iter().map(ToString::to_string)).join(", ")
    )]
    Unconfirmed { holds: Vec<OperationId>, cause: Box<Error> },
    /// `unpaid` and `unknown` have the numbers of lines. The holds of the first were closed, and `cause` hides the others' fate.
    #[error("{paid} lines are known to be paid, {} stay unpaid, and {} may or may not be paid: {cause}", .unpaid.len(), .unknown.len())]
    Unfinished { paid: usize, unpaid: Vec<u64>, unknown: Vec<u64>, cause: Box<Error> },
    #[error(
        "their holds were lost with the old network, but each of their payees has kept a credit of that amount. Unless \
         another payer's receipt claims it, the line is paid, and you owe it to the account that bore the shortfalls"
    )]
    MayBeAdvanced,
    #[error("the hold {0} does not fit its lines: something other than this payout has made or debited it")]
    Tampered(OperationId),
}

impl Error {
    /// M10.
    pub(crate) fn hidden(what: &str) -> Self {
        archive::Error::Damaged(format!("it leaves out {what} that the ledger remembers")).into()
    }

    pub fn code(&self) -> ErrorCode {
        match self {
            Self::Unknown(why) => (*why).into(),
            Self::Archive(why) => why.code(),
            Self::Gap(_)
            | Self::Forgotten
            | Self::MayBeAdvanced
            | Self::NotCarriedOver(_)
            | Self::MayBeOldFare(_)
            | Self::MayBeOldPayout { .. } => ErrorCode::Gap,
            Self::PartlyPrepared { cause, .. } | Self::Unconfirmed { cause, .. } | Self::Unfinished { cause, .. } => {
                cause.code()
            }
            Self::Denied(_) | Self::Tampered(_) | Self::NoSuchAuthorization(_) => ErrorCode::Denied,
            Self::Declined => ErrorCode::Declined,
            Self::Expired => ErrorCode::Expired,
            Self::Invalid(_) => ErrorCode::Invalid,
            Self::NoSuchFare(_) => ErrorCode::NotFound,
            _ => ErrorCode::Other,
        }
    }
}
