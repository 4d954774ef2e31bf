//! The parts of a request. Whatever is wrong with one comes back as a problem, and never as axum's plain text.

use crate::json::Outcome;
use crate::problem::{Kind, Problem};
use axum::body::to_bytes;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::header::{CONNECTION, CONTENT_LENGTH, EXPECT};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Uri};
use axum::response::{IntoResponse, Response};
use client::{ReadToken, Unknown};
use serde::de::DeserializeOwned;
use std::error::Error;
use std::io::{self, ErrorKind::InvalidData, ErrorKind::InvalidInput};
use std::time::Duration;

const MAX_BODY_BYTES: usize = 4096;
const BODY_PATIENCE: Duration = Duration::from_secs(10);
const MAX_WAIT_MS: u32 = 30_000;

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
        Self::of(&parts.uri)
    }
}

impl<T: DeserializeOwned> Query<T> {
    fn of(uri: &Uri) -> Result<Self, Problem> {
        let query = axum::extract::Query::try_from_uri(uri);
        query.map(|query| Self(query.0)).map_err(|why| Problem::new(Kind::Malformed, why))
    }
}

/// A transfer to submit. JSON, whatever its `Content-Type` says.
pub(crate) struct Body<T, const MAX_BYTES: usize = MAX_BODY_BYTES>(pub T);

impl<S: Send + Sync, T: DeserializeOwned, const MAX_BYTES: usize> FromRequest<S> for Body<T, MAX_BYTES> {
    type Rejection = Response;

    async fn from_request(request: Request, _: &S) -> Result<Self, Response> {
        // What is left of the body would be taken for the next request, so that needs a new connection.
        let closing = |problem| ([(CONNECTION, "close")], problem).into_response();
        // Reading would say `100 Continue`, and a caller that is cut off while it sends may never see the answer.
        let declared = request.headers().get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse::<usize>().ok());
        if request.headers().contains_key(EXPECT) && declared > Some(MAX_BYTES) {
            return Err(closing(too_large(MAX_BYTES)));
        }
        let read = tokio::time::timeout(BODY_PATIENCE, to_bytes(request.into_body(), MAX_BYTES)).await;
        // The link may be slow, or this process may have been paused. The caller has nothing to mend, and sends it again.
        let late = |_| Problem::from(Unknown::TimedOut).with_outcome(Outcome::Unknown);
        let bytes =
            read.map_err(late).and_then(|bytes| bytes.map_err(|why| unreadable(&why, MAX_BYTES))).map_err(closing)?;
        // It heeds a byte order mark, and copies nothing that has none.
        let body = serde_json::from_str(&encoding_rs::UTF_8.decode(&bytes).0);
        body.map(Self).map_err(|why| Problem::malformed("the body", why).into_response())
    }
}

/// Only the limit on its length fails a body without an error of the connection.
fn unreadable(why: &(dyn Error + 'static), max_bytes: usize) -> Problem {
    let causes = || std::iter::successors(Some(why), |&it| it.source());
    match causes().find_map(|it| it.downcast_ref::<io::Error>()) {
        Some(why) if matches!(why.kind(), InvalidInput | InvalidData) => Problem::malformed("the body", why),
        _ if causes().any(|it| it.is::<hyper::Error>()) => {
            Problem::new(Kind::Unknown, "the body was cut short").with_outcome(Outcome::Unknown)
        }
        _ => too_large(max_bytes),
    }
}

fn too_large(max_bytes: usize) -> Problem {
    Problem::new(Kind::TooLarge, format!("a body has at most {max_bytes} bytes"))
}

/// Q2: the caller's read token. One who forgets it must hear of that, and not be given an answer that lacks what it has seen.
pub(crate) struct Seen(pub ReadToken);

impl<S: Send + Sync> FromRequestParts<S> for Seen {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        Self::of(&parts.headers)
    }
}

impl Seen {
    pub fn of(headers: &HeaderMap) -> Result<Self, Problem> {
        const MISSING: &str = "this header is missing. Send the `read_token` of your last answer, or `Read-Token: none` if \
                               you have seen no transfer or balance yet";
        if !headers.contains_key("read-token") {
            return Err(Problem::malformed("Read-Token", MISSING));
        }
        // HTTP lets a header be repeated, and a proxy may join the values with commas. The caller has seen them all.
        let values = headers.get_all("read-token").iter().flat_map(|it| it.to_str().unwrap_or_default().split(','));
        let mut seen = ReadToken::default();
        for text in values.map(|it| it.trim().trim_matches('"')).filter(|it| !it.eq_ignore_ascii_case("none")) {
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

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Wait {
    /// How long the gateway may wait for what was asked.
    #[param(maximum = 30_000, default = 5_000, nullable = false)]
    wait_ms: Option<u32>,
}

/// What [`Wait`] says.
pub(crate) struct Patience(pub Duration);

impl Patience {
    pub fn in_query(uri: &Uri) -> Result<Self, Problem> {
        Self::of(Query::<Wait>::of(uri)?.0.wait_ms)
    }

    pub fn of(wait_ms: Option<u32>) -> Result<Self, Problem> {
        match wait_ms.unwrap_or(5_000) {
            wait @ 0..=MAX_WAIT_MS => Ok(Self(Duration::from_millis(wait.into()))),
            _ => Err(Problem::malformed("wait_ms", format!("at most {MAX_WAIT_MS}"))),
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

    async fn status_of(body: Vec<u8>) -> u16 {
        let read = Body::<Bytes>::from_request(Request::new(body.into()), &()).await;
        let decoded = read.map(|Body(bytes)| bytes.decode::<[u8; 3]>());
        decoded.map_or_else(|refusal| refusal.status().as_u16(), |bytes| if bytes.is_ok() { 200 } else { 400 })
    }

    #[tokio::test]
    async fn a_body_that_is_declared_too_large_is_not_asked_for() {
        let unsent = axum::body::Body::from_stream(futures_util::stream::pending::<io::Result<Vec<u8>>>());
        let request = Request::builder()
            .header(EXPECT, "100-continue")
            .header(CONTENT_LENGTH, MAX_BODY_BYTES + 1)
            .body(unsent)
            .unwrap();
        assert_eq!(Body::<Bytes>::from_request(request, &()).await.err().unwrap().status(), 413);
    }

    #[tokio::test]
    async fn a_body_may_have_a_byte_order_mark_and_is_malformed_if_it_is_not_text() {
        let utf_16 = |text: &str| text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        for body in ["\"AAAA\"\r\n".into(), "\u{feff}\"AAAA\"".into(), utf_16("\u{feff}\"AAAA\"")] {
            assert_eq!(status_of(body).await, 200);
        }
        for body in [b"\"AA\xffAA\"".into(), b"\"AAAA\"\xff".into(), utf_16("\"AAAA\"")] {
            assert_eq!(status_of(body).await, 400);
        }
    }
}
