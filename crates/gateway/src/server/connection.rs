//! One connection, once it is open: its requests in turn, its idle timeout, and its end when the server stops.
//!
//! A gate is idle nearly always, so a connection holds no buffer between requests. `journal/decisions/cheap-fares-at-the-gateway.md`
//! has the costs.

use super::Server;
use super::http1::{self, BadBody, BadHead, Framing, MAX_FIELDS, MAX_HEAD_BYTES, Request};
use super::places::Place;
use super::stop::{DRAIN_PATIENCE, IDLE_GRACE};
use axum::body::HttpBody;
use axum::http::{Method, StatusCode};
use axum::response::Response;
use bytes::{Bytes, BytesMut};
use futures_util::FutureExt;
use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::sync::watch;
use tokio::task::unconstrained;
use tokio::time::{Instant, Sleep, sleep, timeout};

/// More than a gate's request, which therefore takes one system call.
const READ_BYTES: usize = 4096;
/// A caller must take so much of its answer within the idle timeout.
const WRITE_BYTES: usize = 64 << 10;
const USUAL_ANSWER_BYTES: usize = 3072;
const BODY_PATIENCE: Duration = Duration::from_secs(10);
/// Closing a socket with unread bytes resets it, and the caller may then lose its last answer.
const LINGER: Duration = Duration::from_secs(1);

pub(super) trait Stream: AsyncRead + AsyncWrite + Unpin + Send + 'static {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + 'static> Stream for T {}

/// What answers a server's requests.
pub(crate) trait Service: Send + Sync + 'static {
    /// Of a request whose head has come. The server reads its body before it asks for the answer.
    fn max_body_bytes(&self, request: &Request) -> usize;

    /// It is dropped if the caller hangs up.
    fn answer(&self, request: Request, place: &Place) -> impl Future<Output = Response> + Send;

    /// For a request whose head cannot be read.
    fn refuse(&self, status: StatusCode, why: &'static str) -> Response;

    /// For a request that still waits when the server stops.
    fn last_answer(&self) -> Response;
}

pub(super) struct Connection {
    pub server: Arc<Server>,
    pub place: Arc<Place>,
    /// It changes when the port closes. The server waits until all of these are dropped.
    pub stopping: watch::Receiver<()>,
}

impl Connection {
    /// One that fails is its client's business.
    pub async fn serve(&self, stream: &mut dyn Stream, service: &impl Service) {
        let (mut stopping, timer) = (self.stopping.clone(), pin!(sleep(self.server.idle_timeout)));
        // They only wake the task. Polling them takes locks, so that is done once.
        let mut alarms = (pin!(unconstrained(stopping.changed())), pin!(self.place.lost()));
        poll_fn(|context| {
            Poll::Ready((alarms.0.poll_unpin(context).is_ready(), alarms.1.poll_unpin(context).is_ready()))
        })
        .await;
        let mut wire = Wire { stream, unread: BytesMut::new(), server: &self.server, timer };
        let mut serving = pin!(async { while wire.exchange(service, &self.place).await == Some(true) {} });
        poll_fn(|context| if self.place.is_lost() { Poll::Ready(()) } else { serving.poll_unpin(context) }).await;
    }
}

struct Wire<'a> {
    stream: &'a mut dyn Stream,
    unread: BytesMut,
    server: &'a Server,
    timer: Pin<&'a mut Sleep>,
}

/// A wait for the caller.
#[derive(Clone, Copy)]
struct Patience {
    since: Instant,
    usual: Duration,
    in_a_stop: Duration,
}

impl Patience {
    fn from_now(usual: Duration, in_a_stop: Duration) -> Self {
        Self { since: Instant::now(), usual, in_a_stop }
    }
}

impl Wire<'_> {
    /// One request and its answer. Says whether another may follow.
    async fn exchange(&mut self, service: &impl Service, place: &Place) -> Option<bool> {
        let patience = Patience::from_now(self.server.idle_timeout, IDLE_GRACE);
        if self.unread.is_empty() {
            self.unread = BytesMut::new();
            self.fill(patience).await.ok()?;
        }
        // Boxed, or every idle connection would have room for it.
        Box::pin(self.answer(service, place, patience)).await
    }

    async fn answer(&mut self, service: &impl Service, place: &Place, patience: Patience) -> Option<bool> {
        let refused = Manner { is_head: self.unread.starts_with(b"HEAD "), ..Manner::default() };
        let (response, manner) = match self.head(patience).await?.and_then(|it| Ok((it.framing()?, it))) {
            Ok((framing, mut request)) => {
                let must_ask = !request.is_1_0 && request.lists("expect", "100-continue");
                request.body = self.body(framing, service.max_body_bytes(&request), must_ask).await;
                let manner = Manner::of(&request);
                let response = self.unless_gone(pin!(service.answer(request, place)), manner).await?;
                (response.unwrap_or_else(|| service.last_answer()), manner)
            }
            Err(BadHead(status, why)) => (service.refuse(status, why), refused),
        };
        if self.send(response, manner).await? {
            return Some(true);
        }
        timeout(self.server.idle_timeout, self.stream.shutdown()).await.ok()?.ok()?;
        let patience = Patience::from_now(LINGER, LINGER);
        while patience.since.elapsed() < LINGER && self.fill(patience).await.is_ok() {
            self.unread.clear();
        }
        Some(false)
    }

    /// None if it does not come.
    async fn head(&mut self, patience: Patience) -> Option<Result<Request, BadHead>> {
        // Each try parses the head from its start. So there is one only for a new line, and no more than a head has lines.
        for _ in 0..2 * MAX_FIELDS {
            if let Some(parsed) = Request::parse(&mut self.unread).transpose() {
                return Some(parsed);
            }
            let mut seen = self.unread.len();
            while self.unread.len() < MAX_HEAD_BYTES && !self.unread[seen..].contains(&b'\n') {
                seen = self.unread.len();
                self.fill(patience).await.ok()?;
            }
        }
        Some(Err(http1::LONG_HEAD))
    }

    async fn body(&mut self, framing: Framing, most: usize, must_ask: bool) -> Result<Bytes, BadBody> {
        match framing {
            Framing::Length(length) if length > most as u64 => Err(BadBody::TooLarge(most)),
            Framing::Length(length) if length <= self.unread.len() as u64 => {
                Ok(self.unread.split_to(length as usize).freeze())
            }
            _ => Box::pin(self.await_body(framing, most, must_ask)).await,
        }
    }

    async fn await_body(&mut self, framing: Framing, most: usize, must_ask: bool) -> Result<Bytes, BadBody> {
        if must_ask {
            self.write(b"HTTP/1.1 100 Continue\r\n\r\n").await.ok_or(BadBody::CutShort)?;
        }
        let patience = Patience::from_now(BODY_PATIENCE, DRAIN_PATIENCE);
        if let Framing::Length(length) = framing {
            return self.take(length as usize, patience).await;
        }
        let (mut body, mut room_for_lines) = (Vec::new(), MAX_HEAD_BYTES);
        while let length @ 1.. = http1::chunk_length(&self.line(&mut room_for_lines, patience).await?)? {
            if length > (most - body.len()) as u64 {
                return Err(BadBody::TooLarge(most));
            }
            let chunk = self.take(length as usize + 2, patience).await?;
            body.extend_from_slice(chunk.strip_suffix(b"\r\n").ok_or(BadBody::Malformed)?);
        }
        while http1::is_trailer(&self.line(&mut room_for_lines, patience).await?)? {}
        Ok(body.into())
    }

    /// With its CRLF. A CR or an LF by itself is refused, since parsers differ on whether it ends a line.
    async fn line(&mut self, room: &mut usize, patience: Patience) -> Result<Bytes, BadBody> {
        let mut end = 0;
        while self.unread.get(end).is_none_or(|it| !b"\r\n".contains(it)) {
            if end == self.unread.len() {
                self.fill(patience).await?;
            } else {
                (end, *room) = (end + 1, room.checked_sub(1).ok_or(BadBody::Malformed)?);
            }
        }
        Some(self.take(end + 2, patience).await?).filter(|line| line.ends_with(b"\r\n")).ok_or(BadBody::Malformed)
    }

    async fn take(&mut self, length: usize, patience: Patience) -> Result<Bytes, BadBody> {
        while self.unread.len() < length {
            self.fill(patience).await?;
        }
        Ok(self.unread.split_to(length).freeze())
    }

    fn fill(&mut self, patience: Patience) -> impl Future<Output = Result<(), BadBody>> {
        poll_fn(move |context| {
            if let Poll::Ready(filled) = self.poll_fill(context) {
                return Poll::Ready(filled.ok_or(BadBody::CutShort));
            }
            let Patience { since, usual, in_a_stop } = patience;
            let stop = self.server.stop.began().map(|began| since.max(began.into()) + in_a_stop);
            self.poll_timer(context, stop.map_or(since + usual, |it| it.min(since + usual)))
                .map(|()| Err(BadBody::Late))
        })
    }

    /// None if the connection is over.
    fn poll_fill(&mut self, context: &mut Context) -> Poll<Option<()>> {
        let mut room = [MaybeUninit::uninit(); READ_BYTES];
        let mut buffer = ReadBuf::uninit(&mut room);
        let read = ready!(Pin::new(&mut *self.stream).poll_read(context, &mut buffer));
        self.unread.extend_from_slice(buffer.filled());
        Poll::Ready(read.ok().filter(|()| !buffer.filled().is_empty()))
    }

    fn poll_timer(&mut self, context: &mut Context, due: Instant) -> Poll<()> {
        if self.timer.deadline() != due {
            self.timer.as_mut().reset(due);
        }
        self.timer.poll_unpin(context)
    }

    /// None if the caller hangs up meanwhile. Within that, none if the server stops and its time is up.
    ///
    /// A caller that has sent its last request may shut its sending half, and still read (RFC 9112, 9.6).
    fn unless_gone<F: Future + Unpin>(
        &mut self,
        mut work: F,
        manner: Manner,
    ) -> impl Future<Output = Option<Option<F::Output>>> {
        poll_fn(move |context| {
            if let Poll::Ready(done) = work.poll_unpin(context) {
                return Poll::Ready(Some(Some(done)));
            }
            if self.unread.is_empty() && !manner.is_last {
                self.unread = BytesMut::new();
                if self.poll_fill(context) == Poll::Ready(None) {
                    return Poll::Ready(None);
                }
            }
            let Some(began) = self.server.stop.began() else { return Poll::Pending };
            self.poll_timer(context, (began + DRAIN_PATIENCE).into()).map(|()| Some(None))
        })
    }

    /// Says whether the connection stays. A body that fails is broken off, so that its caller does not take it for whole.
    async fn send(&mut self, response: Response, manner: Manner) -> Option<bool> {
        let ((head, mut body), mut out) = (response.into_parts(), Vec::with_capacity(USUAL_ANSWER_BYTES));
        let has_body = !manner.is_head && !matches!(head.status, StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED);
        let framing = body.size_hint().exact().map(Framing::Length).or((!manner.is_1_0).then_some(Framing::Chunked));
        let (framing, stays) = (framing.filter(|_| has_body), framing.is_some() || !has_body);
        let stays = stays && manner.stays && !self.server.stop.has_begun();
        let connection =
            if stays { &self.server.keep_alive[usize::from(manner.is_1_0)] } else { "connection: close\r\n" };
        http1::write_head(&mut out, &head, framing, connection);
        drop(head);
        let is_chunked = framing == Some(Framing::Chunked);
        while has_body && !body.is_end_stream() {
            let next = poll_fn(|context| Pin::new(&mut body).poll_frame(context));
            let Some(frame) = self.unless_gone(next, manner).await?? else { break };
            match frame.ok()?.into_data() {
                Ok(data) if !is_chunked => out.extend_from_slice(&data),
                Ok(data) if !data.is_empty() => {
                    out.extend([format!("{:x}\r\n", data.len()).as_bytes(), &data, b"\r\n"].concat())
                }
                _ => {}
            }
            if !body.is_end_stream() {
                self.write(&std::mem::take(&mut out)).await?;
            }
        }
        out.extend_from_slice(if is_chunked { b"0\r\n\r\n" } else { b"" });
        self.write(&out).await.map(|()| stays)
    }

    /// A caller that stops reading is idle too, and its answer may hold megabytes.
    async fn write(&mut self, bytes: &[u8]) -> Option<()> {
        for piece in bytes.chunks(WRITE_BYTES) {
            let writing = async {
                self.stream.write_all(piece).await?;
                self.stream.flush().await
            };
            timeout(self.server.idle_timeout, writing).await.ok()?.ok()?;
        }
        Some(())
    }
}

/// What a request settles of its answer's form.
#[derive(Clone, Copy, Default)]
struct Manner {
    is_head: bool,
    is_1_0: bool,
    stays: bool,
    /// It was read whole, and its caller has said that none follows.
    is_last: bool,
}

impl Manner {
    fn of(request: &Request) -> Self {
        let (is_head, stays) = (request.method == Method::HEAD, request.keeps_connection());
        Self { is_head, is_1_0: request.is_1_0, stays, is_last: !stays && request.body.is_ok() }
    }
}

#[cfg(test)]
#[path = "connection_tests.rs"]
mod tests;

#[cfg(test)]
#[path = "framing_tests.rs"]
mod framing_tests;
