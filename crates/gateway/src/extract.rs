//! The parts of a request. Whatever is wrong with one comes back as a problem, and never as axum's plain text.

use crate::Gateway;
use crate::access::Caller;
use crate::json::Outcome;
use crate::problem::{Kind, Problem};
use crate::server::{BadBody, Request};
use axum::extract::FromRequestParts;
use axum::http::Uri;
use axum::http::request::Parts;
use bytes::Bytes;
use client::{ReadToken, Unknown};
use serde::de::DeserializeOwned;
use std::sync::Arc;
use std::time::Duration;

const MAX_WAIT_MS: u32 = 30_000;

/// As the server has read it.
fn request_of(parts: &Parts) -> &Request {
    parts.extensions.get().expect("the server has put it there")
}

/// What nearly every request has.
pub(crate) struct Asked {
    pub gateway: Arc<Gateway>,
    pub caller: Caller,
    pub patience: Duration,
    pub token: ReadToken,
}

impl FromRequestParts<Arc<Gateway>> for Asked {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Self, Problem> {
        let caller = Caller::from_request_parts(parts, gateway).await?;
        let (Patience(patience), Seen(token)) = (Patience::in_query(&parts.uri)?, Seen::of(request_of(parts))?);
        Ok(Self { gateway: gateway.clone(), patience: patience.saturating_sub(caller.reserved), caller, token })
    }
}

pub(crate) struct Path<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(|why| Problem::new(Kind::Malformed, why))
    }
}

pub(crate) struct Query<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        query.map(|query| Self(query.0)).map_err(|why| Problem::new(Kind::Malformed, why))
    }
}

/// JSON, whatever its `Content-Type` says.
pub(crate) fn json_in<T: DeserializeOwned>(body: &Result<Bytes, BadBody>) -> Result<T, Problem> {
    match body {
        // It heeds a byte order mark, and copies nothing that has none.
        Ok(bytes) => {
            serde_json::from_str(&encoding_rs::UTF_8.decode(bytes).0).map_err(|why| Problem::malformed("the body", why))
        }
        Err(BadBody::TooLarge(most)) => Err(Problem::new(Kind::TooLarge, format!("a body has at most {most} bytes"))),
        Err(BadBody::Malformed) => Err(Problem::malformed("the body", "its chunks are not well framed")),
        // The link may be slow, or this process may have been paused. The caller has nothing to mend, and sends it again.
        Err(BadBody::Late) => Err(Problem::unknown_outcome(Unknown::TimedOut)),
        Err(BadBody::CutShort) => {
            Err(Problem::new(Kind::Unknown, "the body was cut short").with_outcome(Outcome::Unknown))
        }
    }
}

/// Q2: the caller's read token. One who forgets it must hear of that, and not be given an answer that lacks what it has seen.
pub(crate) struct Seen(pub ReadToken);

impl<S: Send + Sync> FromRequestParts<S> for Seen {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        Self::of(request_of(parts))
    }
}

impl Seen {
    pub fn of(request: &Request) -> Result<Self, Problem> {
        const MISSING: &str = "this header is missing. Send the `read_token` of your last answer, or `Read-Token: none` if \
                               you have seen no transfer or balance yet";
        request.items("read-token").next().ok_or_else(|| Problem::malformed("Read-Token", MISSING))?;
        Self::if_any(request)
    }

    /// For a route whose answer does not depend on it.
    pub fn if_any(request: &Request) -> Result<Self, Problem> {
        let mut seen = ReadToken::default();
        let texts = request.items("read-token").map(|it| str::from_utf8(it).unwrap_or_default().trim_matches('"'));
        for text in texts.filter(|it| !it.eq_ignore_ascii_case("none")) {
            seen.merge(&text.parse().map_err(|why| Problem::malformed("Read-Token", why))?);
        }
        Ok(Self(seen))
    }
}

/// For the OpenAPI document.
#[derive(utoipa::IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code)]
pub(crate) struct SeenHeader {
    /// The `read_token` of the last answer, or `none` from a client that has seen nothing. The answer then includes all
    /// that the token has seen final.
    #[param(rename = "Read-Token", pattern = "^(none|seen[12]\\.[A-Za-z0-9_-]+)$", example = "none")]
    token: String,
}

#[derive(utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[expect(dead_code)]
pub(crate) struct Wait {
    /// How long the gateway may wait for what was asked.
    #[param(maximum = 30_000, default = 5_000, nullable = false)]
    wait_ms: Option<u32>,
}

/// What [`Wait`] says.
pub(crate) struct Patience(pub Duration);

impl Patience {
    pub fn in_query(uri: &Uri) -> Result<Self, Problem> {
        let fields = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
        let mut given = fields.filter(|(name, _)| name == "wait_ms").map(|(_, value)| value.parse::<u32>());
        match (given.next().unwrap_or(Ok(5_000)), given.next()) {
            (Ok(wait @ ..=MAX_WAIT_MS), None) => Ok(Self(Duration::from_millis(wait.into()))),
            _ => {
                Err(Problem::malformed("wait_ms", format!("give it once, as a whole number of at most {MAX_WAIT_MS}")))
            }
        }
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Patience {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        Self::in_query(&parts.uri)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::json::Bytes;

    fn status_of(body: Vec<u8>) -> u16 {
        let bytes =
            json_in::<Bytes>(&Ok(body.into())).map_err(|it| axum::response::IntoResponse::into_response(it).status());
        bytes.map_or_else(u16::from, |bytes| if bytes.decode::<[u8; 3]>().is_ok() { 200 } else { 400 })
    }

    #[test]
    fn a_body_may_have_a_byte_order_mark_and_is_malformed_if_it_is_not_text() {
        let utf_16 = |text: &str| text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        for body in ["\"AAAA\"\r\n".into(), "\u{feff}\"AAAA\"".into(), utf_16("\u{feff}\"AAAA\"")] {
            assert_eq!(status_of(body), 200);
        }
        for body in [b"\"AA\xffAA\"".into(), b"\"AAAA\"\xff".into(), utf_16("\"AAAA\"")] {
            assert_eq!(status_of(body), 400);
        }
    }
}
