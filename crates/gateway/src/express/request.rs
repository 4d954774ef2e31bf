//! Which requests are plain. This never refuses one: whatever is unusual or wrong is left to hyper and the extractors.

use crate::access::{Access, Bearer};
use crate::extract::Patience;
use crate::routes::{FARES, OPERATIONS, Submitted};
use axum::body::Body;
use axum::extract::Request;
use client::ReadToken;
use httparse::{Header, Status};
use std::mem::MaybeUninit;
use std::time::Duration;

/// Head and body. So no plain request makes its connection heavy, or has too large a body.
const MAX_BYTES: usize = 4096;
const MAX_HEADERS: usize = 32;

#[expect(clippy::large_enum_variant, reason = "nearly all are fares, which must not allocate for it")]
pub(super) enum Plain {
    Fare(Fare),
    /// A gate also reads, and its connection should stay here when it does.
    Get(Box<Request>),
}

pub(super) struct Fare {
    pub bearer: Bearer,
    pub patience: Duration,
    pub token: ReadToken,
    pub submission: Submitted,
}

/// The first request of `input`, and its length. None if it is not plain.
pub(super) fn parse(input: &[u8], access: &Access) -> Option<Status<(Plain, usize)>> {
    let (mut head, mut headers) = (httparse::Request::new(&mut []), [MaybeUninit::uninit(); MAX_HEADERS]);
    let Status::Complete(start) = head.parse_with_uninit_headers(input, &mut headers).ok()? else {
        return (input.len() < MAX_BYTES).then_some(Status::Partial);
    };
    let (target, known) = (head.path?, Known::of(head.headers)?);
    match (head.method?, head.version?, known.length) {
        ("POST", 1, Some(length)) => {
            let (query, submitted): (_, fn(_) -> _) = match target.strip_prefix(FARES) {
                Some(query) => (query, Submitted::Transfer),
                None => (target.strip_prefix(OPERATIONS)?, Submitted::Operation),
            };
            let wait_ms = match query {
                "" => None,
                query => Some(number(query.strip_prefix("?wait_ms=")?.as_bytes())?),
            };
            let end = Some(start + number(length)? as usize).filter(|&end| end <= MAX_BYTES)?;
            let Patience(patience) = Patience::of(wait_ms).ok()?;
            let bearer = access.recognize(known.authorization).ok()?;
            let token = match known.read_token? {
                b"none" => ReadToken::default(),
                text => str::from_utf8(text).ok()?.parse().ok()?,
            };
            let Some(body) = input.get(start..end) else { return Some(Status::Partial) };
            let submission = submitted(serde_json::from_slice(body).ok()?);
            Some(Status::Complete((Plain::Fare(Fare { bearer, patience, token, submission }), end)))
        }
        ("GET", 1, None | Some(b"0")) if start <= MAX_BYTES => {
            let request = head.headers.iter().fold(Request::get(target), |all, it| all.header(it.name, it.value));
            let request = request.body(Body::empty()).ok().filter(|it| has_short_answer(it.uri().path()))?;
            Some(Status::Complete((Plain::Get(request.into()), start)))
        }
        _ => None,
    }
}

/// Answers are sent in one piece here, and a statement is a stream of any length.
fn has_short_answer(path: &str) -> bool {
    let ends = ["/genesis", "/directory", "/committees", "/history-proof", "/reading", "/balance"];
    let is_known =
        path.starts_with(FARES) || path.starts_with(OPERATIONS) || ends.iter().any(|end| path.ends_with(end));
    path.starts_with("/v1/") && (is_known || path.contains("/absences/") || path.contains("/payments/"))
}

#[derive(Default)]
struct Known<'a> {
    length: Option<&'a [u8]>,
    authorization: Option<&'a [u8]>,
    read_token: Option<&'a [u8]>,
}

impl<'a> Known<'a> {
    /// None if one of them is repeated, or another header bears on where the request or the connection ends.
    fn of(headers: &[Header<'a>]) -> Option<Self> {
        let mut known = Self::default();
        for &Header { name, value } in headers {
            let is = |wanted| name.eq_ignore_ascii_case(wanted);
            let is_unusual = if is("content-length") {
                known.length.replace(value).is_some()
            } else if is("authorization") {
                known.authorization.replace(value).is_some()
            } else if is("read-token") {
                known.read_token.replace(value).is_some()
            } else if is("connection") {
                !value.eq_ignore_ascii_case(b"keep-alive")
            } else {
                is("transfer-encoding") || is("expect") || is("upgrade")
            };
            if is_unusual {
                return None;
            }
        }
        Some(known)
    }
}

/// Digits alone, with no sign.
fn number(digits: &[u8]) -> Option<u32> {
    str::from_utf8(digits).ok()?.parse().ok().filter(|_| digits[0].is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use super::*;

    const FARE: &str =
        "POST /v1/transfers?wait_ms=70 HTTP/1.1\r\nRead-Token: none\r\nContent-Length: 16\r\n\r\n{\"bytes\":\"AAAA\"}";

    fn length(input: &str) -> Option<Status<usize>> {
        let access = Access::new("no-such-tokens.json".into(), vec![crate::Scope::Pay]).unwrap();
        parse(input.as_bytes(), &access).map(|parsed| match parsed {
            Status::Complete((_, length)) => Status::Complete(length),
            Status::Partial => Status::Partial,
        })
    }

    #[test]
    fn a_plain_request_ends_where_it_says_however_it_arrives() {
        for request in
            [FARE, &FARE.replace(FARES, OPERATIONS), "GET /v1/genesis HTTP/1.1\r\nConnection: keep-alive\r\n\r\n"]
        {
            (0..request.len()).for_each(|cut| assert_eq!(length(&request[..cut]), Some(Status::Partial)));
            assert_eq!(length(&request.repeat(2)), Some(Status::Complete(request.len())));
        }
    }

    #[test]
    fn a_read_is_plain_if_it_declares_an_empty_body_and_not_if_it_has_one() {
        let read = "GET /v1/genesis HTTP/1.1\r\nContent-Length: 0\r\n\r\n";
        assert_eq!(length(&read.repeat(2)), Some(Status::Complete(read.len())));
        assert_eq!(length(&read.replace('0', "4").repeat(2)), None);
    }

    #[test]
    fn whatever_is_unusual_is_left_to_hyper() {
        let headers = "Transfer-Encoding: chunked|Content-Length: 16|Read-Token: none|Connection: close|Upgrade: h2c|\
                       Expect: 100-continue|Authorization: Bearer unknown";
        for header in headers.split('|') {
            assert_eq!(length(&FARE.replacen("\r\n", &format!("\r\n{header}\r\n"), 1)), None, "{header}");
        }
        let changes = [("16", "+16"), ("16", "5000"), ("16", ""), ("1.1", "1.0"), ("70", "30001"), ("70", "7&a=1")];
        for (from, to) in changes.into_iter().chain([("POST", "GET"), ("none", "seen"), ("bytes", "bites")]) {
            assert_eq!(length(&FARE.replace(from, to)), None, "{to}");
        }
        for end in ["?zone=/balance", "#/balance"] {
            assert_eq!(length(&format!("GET /v1/accounts/a/statements/2027-01-08{end} HTTP/1.1\r\n\r\n")), None);
        }
        assert_eq!(length(&format!("GET /v1/{}", "a".repeat(MAX_BYTES))), None);
    }
}
