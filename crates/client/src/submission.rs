//! P8: how an operation on an account ends.

use crate::Unknown;
use protocol::{Denial, Invalid, OperationReceipt, Outcome, TransferId, Verified};

type Proven = Box<Verified<OperationReceipt>>;

/// What a client can learn of an operation, as a [`Payment`](crate::Payment) is of a transfer. All with a receipt are final.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "only `Paid` and `Done` mean that the account has changed"]
pub enum Submission {
    /// A debit, with all its legs.
    Paid(Proven),
    /// An authorization was made or closed.
    Done(Proven),
    /// I1: a repeat of an idempotency key is among these, and says that an earlier one has succeeded.
    Denied(Denial, Proven),
    /// Too little was available, unless the settlement has a [denial](protocol::Settlement::denial).
    Declined(Proven),
    Expired(Proven),
    /// No honest validator accepts these bytes. The client saw this for itself.
    Invalid(Invalid),
    /// It may have run, or may yet. Submit the same bytes again to find out. Sign anew only with the same idempotency key, or
    /// with `expected` (P11).
    Unknown(Unknown),
}

impl Submission {
    pub fn receipt(&self) -> Option<&Verified<OperationReceipt>> {
        match self {
            Self::Paid(it) | Self::Done(it) | Self::Denied(_, it) | Self::Declined(it) | Self::Expired(it) => Some(it),
            Self::Invalid(_) | Self::Unknown(_) => None,
        }
    }

    /// I1: if it is a repeat, the payment or the hold that has succeeded under its key.
    pub fn first(&self) -> Option<TransferId> {
        self.receipt()?.settlement().first()
    }

    pub fn word(&self) -> &'static str {
        let unsettled = if let Self::Invalid(_) = self { "invalid" } else { "unknown" };
        self.receipt().map_or(unsettled, |receipt| receipt.settlement().outcome.word())
    }
}

impl From<Verified<OperationReceipt>> for Submission {
    fn from(receipt: Verified<OperationReceipt>) -> Self {
        let receipt = Box::new(receipt);
        match receipt.settlement().outcome {
            Outcome::Paid(_) => Self::Paid(receipt),
            Outcome::Done => Self::Done(receipt),
            Outcome::Denied(why) => Self::Denied(why, receipt),
            Outcome::Declined => Self::Declined(receipt),
            Outcome::Expired => Self::Expired(receipt),
        }
    }
}
