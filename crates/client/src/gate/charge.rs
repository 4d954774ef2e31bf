//! How a tap ends.

use std::fmt;

/// What became of a tap, or of a fare. Only for the first two is a ride given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Charge {
    /// Also for a hold that was made, and for a ride that was owed from earlier.
    Paid,
    /// Nobody can tell whether it was paid, and the operator bears that risk.
    Honoured,
    Declined,
    /// The card is closed, has lapsed, or is over its limit.
    Denied,
    Expired,
    NeverExecuted,
    Invalid,
    /// The rider should tap again.
    Unknown,
    /// The card's earlier fare is damaged, or is in doubt and cannot be honoured.
    Barred,
    /// Rule 6: the gate needs its operator. [`Gate::advice`](super::Gate::advice) says whether the rider may use another.
    Refused,
}

impl fmt::Display for Charge {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Paid => "paid",
            Self::Honoured => "honoured",
            Self::Declined => "declined",
            Self::Denied => "denied",
            Self::Expired => "expired",
            Self::NeverExecuted => "never executed",
            Self::Invalid => "invalid",
            Self::Unknown => "unknown, tap again",
            Self::Barred => "barred until an earlier fare is settled, see staff",
            Self::Refused => "out of service, see staff before you pay elsewhere",
        })
    }
}
