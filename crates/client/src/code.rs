//! The codes of `docs/errors.md`. Programs rely on them, so none is ever renamed.

use crate::{Client, Unknown, now};
use protocol::wire::Refusal;
use protocol::{Outcome, Time};

macro_rules! codes {
    ($($name:ident $word:literal,)*) => {
        /// Why something did not succeed, in the same word from the gateway, the command and the SDKs.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
        pub enum ErrorCode {
            $(#[serde(rename = $word)] $name,)*
        }

        impl ErrorCode {
            pub const ALL: &[Self] = &[$(Self::$name,)*];

            pub fn word(self) -> &'static str {
                match self {
                    $(Self::$name => $word,)*
                }
            }
        }
    };
}

codes! {
    Declined "declined",
    Denied "denied",
    Expired "expired",
    Invalid "invalid",
    NeverExecuted "never-executed",
    Unauthorized "unauthorized",
    Forbidden "forbidden",
    WrongClock "wrong-clock",
    Malformed "malformed",
    TooLarge "too-large",
    NoSuchRoute "no-such-route",
    WrongMethod "wrong-method",
    NeedsUpgrade "needs-upgrade",
    OtherNetwork "other-network",
    Busy "busy",
    Unreachable "unreachable",
    TimedOut "timed-out",
    Stalled "stalled",
    Suspended "suspended",
    AwaitingCredit "awaiting-credit",
    PastGrace "past-grace",
    Stale "stale",
    BadAnswer "bad-answer",
    RetiredKeys "retired-keys",
    NotFound "not-found",
    Behind "behind",
    Gap "gap",
    NoArchive "no-archive",
    ArchiveDown "archive-down",
    Other "other",
}

impl ErrorCode {
    /// None for a success.
    pub fn of_outcome(outcome: Outcome) -> Option<Self> {
        match outcome {
            Outcome::Paid(_) | Outcome::Done => None,
            Outcome::Declined => Some(Self::Declined),
            Outcome::Denied(_) => Some(Self::Denied),
            Outcome::Expired => Some(Self::Expired),
        }
    }

    /// Of an answer over HTTP that is no success. `body` is null unless it is JSON, as on a proxy's own page.
    pub fn of_answer(status: u16, body: &serde_json::Value) -> Self {
        Self::ALL.iter().copied().find(|code| body["code"] == code.word()).unwrap_or(match status {
            400 | 422 => Self::Malformed,
            401 => Self::Unauthorized,
            403 => Self::Forbidden,
            404 => Self::NoSuchRoute,
            405 => Self::WrongMethod,
            413 => Self::TooLarge,
            _ if body.is_null() => Self::Unreachable,
            _ => Self::Other,
        })
    }

    /// For a transfer with this expiry. If its shard has forgotten what is still live here, the clocks differ.
    pub fn given_expiry(self, expiry: Time) -> Self {
        if self == Self::PastGrace && now() <= expiry { Self::WrongClock } else { self }
    }
}

impl From<Unknown> for ErrorCode {
    fn from(why: Unknown) -> Self {
        match why {
            Unknown::Refused(Refusal::Busy | Refusal::Limited(_) | Refusal::NotReady | Refusal::Moved(_)) => Self::Busy,
            Unknown::Overloaded | Unknown::Shed(_) => Self::Busy,
            Unknown::Refused(Refusal::TooEarly) | Unknown::WrongClock => Self::WrongClock,
            Unknown::Refused(Refusal::PastGrace) => Self::PastGrace,
            Unknown::Refused(Refusal::Behind) | Unknown::Stale => Self::Stale,
            Unknown::Refused(Refusal::Lacks(_) | Refusal::Withheld { .. }) => Self::Forbidden,
            Unknown::Refused(Refusal::NeedsUpgrade) => Self::NeedsUpgrade,
            Unknown::Refused(Refusal::Suspended) => Self::Suspended,
            Unknown::Refused(Refusal::Invalid(_)) | Unknown::BadAnswer(_) => Self::BadAnswer,
            Unknown::Unreachable(_) => Self::Unreachable,
            Unknown::TimedOut => Self::TimedOut,
            Unknown::Stalled(_) => Self::Stalled,
            Unknown::OtherNetwork => Self::OtherNetwork,
            Unknown::TooLarge => Self::TooLarge,
            Unknown::AwaitingCredit | Unknown::NotLanded => Self::AwaitingCredit,
            Unknown::Refused(Refusal::Gone) | Unknown::NoSuchShard(_) | Unknown::Stopped => Self::Other,
        }
    }
}

impl Client {
    /// It tells an access key that validators turn away from a network that is down.
    pub async fn code_of(&self, why: Unknown) -> ErrorCode {
        match why {
            Unknown::Unreachable(shard) if self.is_key_refused(shard).await => ErrorCode::Unauthorized,
            _ => why.into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{DEFAULT_LIFETIME, GRACE};

    #[test]
    fn the_catalogue_gives_every_code_a_cause_and_a_remedy_and_has_no_other() {
        let rows = include_str!("../../../docs/errors.md").lines().filter_map(|line| line.strip_prefix("| `"));
        let listed = rows.map(|row| {
            assert_eq!(row.split('|').filter(|cell| !cell.trim().is_empty()).count(), 3, "{row}");
            row.split('`').next().unwrap()
        });
        assert_eq!(Vec::from_iter(listed), Vec::from_iter(ErrorCode::ALL.iter().map(|code| code.word())));
    }

    #[test]
    fn a_live_transfer_that_its_shard_has_forgotten_shows_a_wrong_clock() {
        assert_eq!(ErrorCode::PastGrace.given_expiry(now() + DEFAULT_LIFETIME * 100), ErrorCode::WrongClock);
        assert_eq!(ErrorCode::PastGrace.given_expiry(now() - GRACE), ErrorCode::PastGrace);
    }
}
