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
    #[error("the authorization {0} is another key's")]
    WrongKey(OperationId),

    #[error("the archive has no fare {0}")]
    NoSuchFare(TransferId),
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
        "{paid} lines are paid. This network has never had the holds of {unknown} others. If it opened from an export, they \
         were paid or released before that: see the account's history in the old archive, and do not prepare them again"
    )]
    NotCarriedOver { paid: usize, unknown: usize },
    #[error("the hold {0} does not fit its lines: something other than this payout has made or debited it")]
    Tampered(OperationId),
}

impl Error {
    pub fn code(&self) -> ErrorCode {
        match self {
            Self::Unknown(why) => (*why).into(),
            Self::Archive(why) => why.code(),
            Self::Gap(_) => ErrorCode::Gap,
            Self::Denied(_) | Self::Tampered(_) | Self::NoSuchAuthorization(_) => ErrorCode::Denied,
            Self::Declined => ErrorCode::Declined,
            Self::Expired => ErrorCode::Expired,
            Self::Invalid(_) => ErrorCode::Invalid,
            Self::NoSuchFare(_) => ErrorCode::NotFound,
            _ => ErrorCode::Other,
        }
    }
}
