//! How a tap ends, and how a fare that had no ride does.

use protocol::{Address, Amount, Denial, OperationId};
use serde::{Deserialize, Serialize};
use std::fmt;

/// What became of a tap, or of a fare. Only for the first is a ride given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Charge {
    /// Also for a hold that was made.
    Paid,
    Declined,
    /// The card is closed, has lapsed, or is over its limit; or its account is frozen.
    Denied,
    Expired,
    NeverExecuted,
    Invalid,
    /// The rider should tap again.
    Unknown,
    /// The gate needs its operator: its token, its clock or its settings are wrong.
    Refused,
    /// It was paid, had no ride, and has been paid back.
    Refunded,
    /// It was a hold that had no ride, and it holds nothing now.
    Released,
}

impl Charge {
    /// Rule 4: whether a fare that ends so has cost its rider nothing.
    pub fn costs_nothing(self) -> bool {
        !matches!(self, Self::Paid | Self::Invalid | Self::Unknown | Self::Refused)
    }
}

impl fmt::Display for Charge {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Paid => "paid",
            Self::Declined => "declined",
            Self::Denied => "denied",
            Self::Expired => "expired",
            Self::NeverExecuted => "never executed",
            Self::Invalid => "invalid",
            Self::Unknown => "unknown, tap again",
            Self::Refused => "out of service, use another gate",
            Self::Refunded => "refunded",
            Self::Released => "released",
        })
    }
}

/// The end of an unused fare.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settled {
    pub outcome: Charge,
    /// What this attempt has paid back. It is zero if an earlier one did.
    pub amount: Amount,
}

impl From<Charge> for Settled {
    fn from(outcome: Charge) -> Self {
        Self { outcome, amount: Amount::ZERO }
    }
}

/// Why an unused fare is not settled yet. The gate keeps it, and tries again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Setback {
    #[error("its file is damaged. Look up the id or the card in its name, `refund` what was paid, and delete the file")]
    Damaged,
    #[error("nothing proves yet whether it was paid")]
    Unproven,
    #[error(
        "the validators have not shown whether it was paid. If they are up, run `ridgeline lookup` for its id on an archive, \
         `refund` it if it was paid, and delete its file"
    )]
    LongUnproven,
    #[error("its refund has no receipt yet")]
    Unknown,
    #[error("the network refuses its refund. Run `ridgeline admin upgrade`, and check the clock and the access")]
    Refused,
    #[error("the merchant has too little to refund it")]
    Declined,
    #[error("its refund is denied: {0}")]
    Denied(Denial),
    #[error(
        "it may have been refunded before the upgrade. Only an archive can tell: give the refund service or `give-back` one"
    )]
    NeedsArchive,
    #[error(
        "its hold is closed, and may have been captured. Only an archive can tell: give the refund service or `give-back` one"
    )]
    MayBeCaptured,
    #[error(
        "its hold was captured by {0}, which paid other payees too. Have them `refund` their shares, and delete the file"
    )]
    SharedCapture(OperationId),
    #[error("with it, this gate's refunds would have taken half of what the service's card has left. Raise its limit")]
    OverShare,
    #[error("the archive has not caught up: {0}")]
    Behind(String),
    #[error("the archive cannot tell what became of it: {0}")]
    Archive(String),
    #[error("it is not a fare of the merchant {0}")]
    OtherMerchant(Address),
    #[error("it is of another network. If this one continues that, name its archive with --old-database")]
    OtherNetwork,
    #[error("only the key {0} can release this hold before it is overdue")]
    OtherHoldKey(Address),
    #[error("the refund service has not settled it: {0}")]
    Service(String),
    #[error("its refund is not signed: {0}")]
    Signer(String),
}

impl Setback {
    /// Whether it takes the operator, and not only time.
    pub fn is_lasting(&self) -> bool {
        !matches!(self, Self::Unproven | Self::Unknown | Self::Behind(_) | Self::Service(_) | Self::Signer(_))
    }
}
