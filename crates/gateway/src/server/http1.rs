//! HTTP/1.1 without I/O (RFC 9112): what a head says, where its body ends, and the head of an answer. The syntax is httparse's.
//!
//! A proxy must not see other requests in the same bytes than we do. So any doubt of a length is refused, and ends the connection.

use axum::http::header::{CONTENT_LENGTH, HeaderName, HeaderValue};
use axum::http::{Method, StatusCode, Uri, response};
use bytes::{Bytes, BytesMut};
use std::cell::RefCell;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

/// A read token that has seen every stream of 49 shards takes 77 KB.
pub(super) const MAX_HEAD_BYTES: usize = 96 << 10;
pub(super) const MAX_FIELDS: usize = 100;

#[derive(Clone)]
pub(crate) struct Request {
    pub method: Method,
    pub uri: Uri,
    pub body: Result<Bytes, BadBody>,
    pub(super) is_1_0: bool,
    head: Bytes,
    /// Where each name and its value are in `head`.
    fields: Vec<[Range<usize>; 2]>,
}

/// The route says what that means to its caller. The connection closes after its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BadBody {
    /// It has more than so many bytes.
    TooLarge(usize),
    Late,
    CutShort,
    Malformed,
}

/// Why no route gets to see a request.
#[derive(Clone, Copy, Debug)]
pub(super) struct BadHead(pub StatusCode, pub &'static str);

pub(super) const LONG_HEAD: BadHead =
    BadHead(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, "a request's head has at most 96 KB and 100 fields");

fn malformed(why: &'static str) -> BadHead {
    BadHead(StatusCode::BAD_REQUEST, why)
}

/// Where a body ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Framing {
    Length(u64),
    Chunked,
}

impl Request {
    /// Takes a head from the start of `unread`, if it is there whole. The body is left empty.
    pub(super) fn parse(unread: &mut BytesMut) -> Result<Option<Self>, BadHead> {
        let (mut parsed, mut fields) = (httparse::Request::new(&mut []), [const { MaybeUninit::uninit() }; MAX_FIELDS]);
        let length = match parsed.parse_with_uninit_headers(unread, &mut fields) {
            Ok(httparse::Status::Complete(length @ ..=MAX_HEAD_BYTES)) => length,
            Ok(httparse::Status::Partial) if unread.len() < MAX_HEAD_BYTES => return Ok(None),
            Ok(_) | Err(httparse::Error::TooManyHeaders) => return Err(LONG_HEAD),
            Err(_) => return Err(malformed("this is not a well-formed request of HTTP/1.1")),
        };
        let range = |part: &[u8]| {
            // An empty value need not lie within the head.
            let start = if part.is_empty() { 0 } else { part.as_ptr().addr() - unread.as_ptr().addr() };
            start..start + part.len()
        };
        let fields = parsed.headers.iter().map(|it| [range(it.name.as_bytes()), range(it.value)]).collect();
        let method = parsed.method.unwrap_or_default().parse().map_err(|_| malformed("the method is malformed"))?;
        let (target, is_1_0) = (range(parsed.path.unwrap_or_default().as_bytes()), parsed.version == Some(0));
        let head = unread.split_to(length).freeze();
        let uri =
            Uri::from_maybe_shared(head.slice(target)).map_err(|_| malformed("the URL is malformed, or too long"))?;
        Ok(Some(Self { method, uri, body: Ok(Bytes::new()), is_1_0, head, fields }))
    }

    /// Of each field of that name.
    pub fn values(&self, name: &str) -> impl Iterator<Item = &[u8]> {
        let is_it = move |[own, _]: &&[Range<usize>; 2]| self.head[own.clone()].eq_ignore_ascii_case(name.as_bytes());
        self.fields.iter().filter(is_it).map(|[_, value]| &self.head[value.clone()])
    }

    /// A field may be repeated, and a proxy may join its values with commas.
    pub fn items(&self, name: &str) -> impl Iterator<Item = &[u8]> {
        self.values(name).flat_map(|value| value.split(|&it| it == b',')).map(<[u8]>::trim_ascii)
    }

    pub fn lists(&self, name: &str, item: &str) -> bool {
        self.items(name).any(|it| it.eq_ignore_ascii_case(item.as_bytes()))
    }

    pub(super) fn keeps_connection(&self) -> bool {
        self.body.is_ok()
            && !self.lists("connection", "close")
            && (!self.is_1_0 || self.lists("connection", "keep-alive"))
    }

    pub(super) fn framing(&self) -> Result<Framing, BadHead> {
        let (mut lengths, mut codings) = (self.items("content-length"), self.items("transfer-encoding"));
        match (lengths.next(), codings.next()) {
            (None, None) => Ok(Framing::Length(0)),
            (Some(digits), None) if digits.iter().all(u8::is_ascii_digit) && lengths.all(|it| it == digits) => {
                str::from_utf8(digits).ok().and_then(|it| it.parse().ok()).map(Framing::Length).ok_or(())
            }
            (None, Some(coding)) if coding.eq_ignore_ascii_case(b"chunked") && codings.next().is_none() => {
                (!self.is_1_0).then_some(Framing::Chunked).ok_or(())
            }
            _ => Err(()),
        }
        .map_err(|()| malformed("send one Content-Length, or under HTTP/1.1 `Transfer-Encoding: chunked` alone"))
    }

    /// For a router. It has this as an extension, which says why a body that could not be read is empty.
    pub fn to_http(&self) -> axum::extract::Request {
        let mut request = axum::extract::Request::new(self.body.clone().unwrap_or_default().into());
        (*request.method_mut(), *request.uri_mut()) = (self.method.clone(), self.uri.clone());
        request.headers_mut().extend(self.fields.iter().cloned().filter_map(|[name, value]| {
            HeaderName::from_bytes(&self.head[name])
                .ok()
                .zip(HeaderValue::from_maybe_shared(self.head.slice(value)).ok())
        }));
        request.extensions_mut().insert(self.clone());
        request
    }
}

/// The `line` has its CRLF.
pub(super) fn chunk_length(line: &[u8]) -> Result<u64, BadBody> {
    match httparse::parse_chunk_size(line) {
        Ok(httparse::Status::Complete((_, length))) if line[0].is_ascii_hexdigit() => Ok(length),
        _ => Err(BadBody::Malformed),
    }
}

/// False for the empty line that ends them. No route reads them, but a proxy may take a line that is no field for a request.
pub(super) fn is_trailer(line: &[u8]) -> Result<bool, BadBody> {
    httparse::parse_headers(line, &mut [httparse::EMPTY_HEADER])
        .map(|it| it.is_partial())
        .map_err(|_| BadBody::Malformed)
}

/// Without `framing`, the answer has no body, or ends with the connection. `connection` is whole lines.
pub(super) fn write_head(out: &mut Vec<u8>, head: &response::Parts, framing: Option<Framing>, connection: &str) {
    let mut line = |parts: &[&[u8]]| parts.iter().chain([&&b"\r\n"[..]]).for_each(|it| out.extend_from_slice(it));
    let reason = head.status.canonical_reason().unwrap_or_default();
    line(&[b"HTTP/1.1 ", head.status.as_str().as_bytes(), b" ", reason.as_bytes()]);
    for (name, value) in head.headers.iter().filter(|(name, _)| *name != CONTENT_LENGTH || framing.is_none()) {
        line(&[name.as_str().as_bytes(), b": ", value.as_bytes()]);
    }
    match framing {
        Some(Framing::Length(length)) => line(&[b"content-length: ", itoa::Buffer::new().format(length).as_bytes()]),
        Some(Framing::Chunked) => line(&[b"transfer-encoding: chunked"]),
        None => {}
    }
    thread_local!(static DATE: RefCell<(u64, String)> = RefCell::default());
    DATE.with_borrow_mut(|(second, date)| {
        let now = SystemTime::now();
        let this_second = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        if std::mem::replace(second, this_second) != this_second {
            *date = httpdate::fmt_http_date(now);
        }
        line(&[b"date: ", date.as_bytes()]);
    });
    line(&[connection.as_bytes()]);
}
