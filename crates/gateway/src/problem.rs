//! Every answer but success is an RFC 9457 problem. Only five of them have an `outcome`, and M4 gives its meaning.

use crate::json;
use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use client::{ErrorCode, Unknown};
use protocol::wire::Refusal;
use serde::Serialize;
use utoipa::ToSchema;

pub(crate) const MEDIA_TYPE: &str = "application/problem+json";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Declined,
    Denied,
    Expired,
    Invalid,
    Unknown,
    Malformed,
    Unauthorized,
    Forbidden,
    NotFound,
    NoSuchRoute,
    WrongMethod,
    TooLarge,
    HeadTooLarge,
    Gap,
    Behind,
    NoArchive,
    ArchiveDown,
}

impl Kind {
    /// Its status, its code and its title.
    fn particulars(self) -> (u16, ErrorCode, &'static str) {
        match self {
            Self::Declined => (402, ErrorCode::Declined, "Declined: final, and no money moved"),
            Self::Denied => (402, ErrorCode::Denied, "Denied: final, and nothing changed"),
            Self::Expired => (410, ErrorCode::Expired, "Expired: final, and no money moved"),
            Self::Invalid => (422, ErrorCode::Invalid, "Invalid: these bytes can never be paid"),
            Self::Unknown => (504, ErrorCode::Other, "No proof came in time"),
            Self::Malformed => (400, ErrorCode::Malformed, "The request is malformed"),
            Self::Unauthorized => (401, ErrorCode::Unauthorized, "The request needs a valid token"),
            Self::Forbidden => (403, ErrorCode::Forbidden, "The token lacks a scope"),
            Self::NotFound => (404, ErrorCode::NotFound, "There is no such thing"),
            Self::NoSuchRoute => (404, ErrorCode::NoSuchRoute, "The gateway has no such path"),
            Self::WrongMethod => (405, ErrorCode::WrongMethod, "The path does not take this method"),
            Self::TooLarge => (413, ErrorCode::TooLarge, "The request is too large"),
            Self::HeadTooLarge => (431, ErrorCode::TooLarge, "The request is too large"),
            Self::Gap => (409, ErrorCode::Gap, "The archive lacks the blocks that would tell"),
            Self::Behind => (503, ErrorCode::Behind, "The archive is behind"),
            Self::NoArchive => (501, ErrorCode::NoArchive, "This gateway has no archive"),
            Self::ArchiveDown => (503, ErrorCode::ArchiveDown, "The archive cannot be read"),
        }
    }
}

/// Why a request did not succeed (RFC 9457).
#[derive(Debug, Serialize, ToSchema)]
#[schema(as = Problem)]
pub(crate) struct Body {
    /// The kind of problem.
    #[schema(example = "urn:ridgeline:problem:declined")]
    r#type: String,
    /// What a program should look at. docs/errors.md gives each code's cause, and what to do.
    #[schema(example = "declined")]
    code: &'static str,
    title: &'static str,
    status: u16,
    /// For people.
    detail: String,
    /// What became of a submitted transfer or operation. A problem without it says nothing of that.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    outcome: Option<json::Outcome>,
    /// The last thing that stood in the way of a proof. It proves nothing.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    reason: Option<Reason>,
    /// The proof of `declined`, `denied` or `expired`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    receipt: Option<json::Proof>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    read_token: Option<String>,
    #[serde(skip)]
    asks_to_wait: bool,
}

#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
enum Reason {
    Busy,
    /// The shard no longer remembers transfers this old: look it up in the archive.
    PastGrace,
    TooEarly,
    Unreachable,
    TimedOut,
    Stalled,
    /// The read token has seen a credit to the payer that its shard has not shown yet. This request was not passed on.
    AwaitingCredit,
    Other,
}

#[derive(Debug)]
pub(crate) struct Problem(Box<Body>);

impl Problem {
    pub fn new(kind: Kind, detail: impl ToString) -> Self {
        let (status, code, title) = kind.particulars();
        let name = if kind == Kind::Unknown { "unknown" } else { code.word() };
        let (r#type, detail) = (format!("urn:ridgeline:problem:{name}"), detail.to_string());
        Self(Box::new(Body {
            r#type,
            code: code.word(),
            title,
            status,
            detail,
            outcome: None,
            reason: None,
            receipt: None,
            read_token: None,
            asks_to_wait: status == 503,
        }))
    }

    pub fn malformed(what: &str, why: impl std::fmt::Display) -> Self {
        Self::new(Kind::Malformed, format!("{what}: {why}"))
    }

    /// Of something that was submitted.
    pub fn unknown_outcome(why: Unknown) -> Self {
        Self::from(why).with_outcome(json::Outcome::Unknown)
    }

    pub fn with_outcome(mut self, outcome: json::Outcome) -> Self {
        self.0.outcome = Some(outcome);
        self
    }

    pub fn with_receipt(mut self, settled: json::Settled) -> Self {
        (self.0.receipt, self.0.read_token) = (Some(settled.receipt), Some(settled.read_token));
        self.with_outcome(settled.outcome)
    }
}

impl From<Unknown> for Problem {
    fn from(unknown: Unknown) -> Self {
        let reason = match unknown {
            Unknown::Refused(Refusal::Busy | Refusal::Limited(_)) | Unknown::Overloaded | Unknown::Shed(_) => {
                Reason::Busy
            }
            Unknown::Refused(Refusal::PastGrace) => Reason::PastGrace,
            Unknown::Refused(Refusal::TooEarly) => Reason::TooEarly,
            Unknown::Unreachable(_) => Reason::Unreachable,
            Unknown::TimedOut => Reason::TimedOut,
            Unknown::Stalled(_) => Reason::Stalled,
            Unknown::AwaitingCredit | Unknown::NotLanded => Reason::AwaitingCredit,
            _ => Reason::Other,
        };
        let mut problem = Self::new(Kind::Unknown, unknown);
        (problem.0.reason, problem.0.code) = (Some(reason), ErrorCode::from(unknown).word());
        problem.0.asks_to_wait = matches!(unknown, Unknown::Shed(_));
        problem
    }
}

impl From<archive::Error> for Problem {
    fn from(error: archive::Error) -> Self {
        match error {
            _ if error.code() == ErrorCode::Behind => Self::new(Kind::Behind, error),
            archive::Error::Busy => Unknown::Overloaded.into(),
            archive::Error::OtherNetworksCursor => Self::malformed("cursor", error),
            archive::Error::NoSuchDay(_) => Self::malformed("day", error),
            archive::Error::TooManyPrefixes(_) => Self::malformed("delimiter", error),
            archive::Error::IsOperation(id) => Self::malformed("id", format!("{error}. Ask /v1/operations/{id}")),
            archive::Error::IsTransfer(id) => Self::malformed("id", format!("{error}. Ask /v1/transfers/{id}")),
            _ if error.code() == ErrorCode::Gap => Self::new(Kind::Gap, error),
            _ => {
                // It may name paths and hosts, which are the operator's business.
                static ARCHIVE_DOWN: monitor::Trouble = monitor::Trouble::new();
                ARCHIVE_DOWN.warn(error);
                Self::new(Kind::ArchiveDown, "try again later; the gateway's log says why")
            }
        }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.status).expect("every kind has a valid status");
        let asks_to_wait = self.0.asks_to_wait;
        let mut response = (status, [(header::CONTENT_TYPE, MEDIA_TYPE)], Json(self.0)).into_response();
        let hint = match status {
            StatusCode::UNAUTHORIZED => Some((header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))),
            _ => asks_to_wait.then(|| (header::RETRY_AFTER, HeaderValue::from(1))),
        };
        response.headers_mut().extend(hint);
        response
    }
}
