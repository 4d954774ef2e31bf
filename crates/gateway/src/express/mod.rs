//! The fast path of HTTP, for the plain requests that gates send. It keeps almost nothing while a fare waits, whereas
//! hyper's and axum's state is large, and cold by the time that the receipt comes (`journal/decisions/paying-side.md`).
//!
//! Every connection begins here. At its first request that is not plain, it goes to hyper for good, with that request unread.

mod request;

use crate::desk::Desk;
use crate::routes::settle;
use crate::server::{Connection, DRAIN_PATIENCE, IDLE_GRACE, Server};
use axum::http::header::{CONNECTION, CONTENT_LENGTH};
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use httparse::Status;
use httpdate::HttpDate;
use request::{Fare, Plain};
use std::future::{pending, poll_fn};
use std::io::Write;
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, SystemTime};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep};

const USUAL_REQUEST_BYTES: usize = 1024;
/// A request that takes longer than this to arrive is not plain.
const ARRIVAL_PATIENCE: Duration = Duration::from_millis(100);

/// Returns the bytes that hyper is to begin with, or none if the connection is over.
pub(crate) async fn serve(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    desk: &Desk,
    connection: &Connection,
) -> Option<Vec<u8>> {
    let mut stopping = connection.stopping.clone();
    // It only wakes the task: when the gateway begins to stop, and when the time is up. Polling it takes a lock that all
    // threads share, so it is left alone in between.
    let mut alarm = pin!(unconstrained(stopping.changed().then(|_| sleep(DRAIN_PATIENCE))).fuse());
    let (mut serving, mut is_new) = (pin!(take_requests(stream, desk, connection)), true);
    poll_fn(|context| {
        if std::mem::take(&mut is_new) || desk.gateway.stop.has_begun() {
            let _ = alarm.poll_unpin(context);
        }
        serving.poll_unpin(context)
    })
    .await
}

async fn take_requests(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    desk: &Desk,
    connection: &Connection,
) -> Option<Vec<u8>> {
    let (mut input, stop) = (Vec::with_capacity(USUAL_REQUEST_BYTES), &desk.gateway.stop);
    let (mut timer, mut is_closing) = (pin!(sleep(connection.server.idle_timeout)), false);
    loop {
        if input.is_empty() {
            tokio::select! {
                biased;
                read = stream.read_buf(&mut input) => if read.ok()? == 0 { break },
                () = poll_fn(|_| if stop.has_begun() { Poll::Ready(()) } else { Poll::Pending }), if !is_closing => {
                    is_closing = true;
                    timer.as_mut().reset(Instant::now() + IDLE_GRACE);
                    continue;
                }
                () = &mut timer => return None,
            }
        }
        let mut is_timed = false;
        let (request, length) = loop {
            match request::parse(&input, &desk.gateway.access) {
                Some(Status::Complete(request)) => break request,
                Some(Status::Partial) => {}
                None => return Some(input),
            }
            if !std::mem::replace(&mut is_timed, true) {
                timer.as_mut().reset(Instant::now() + ARRIVAL_PATIENCE);
            }
            tokio::select! {
                biased;
                read = stream.read_buf(&mut input) => if !matches!(read, Ok(1..)) { return Some(input) },
                () = &mut timer => return Some(input),
            }
        };
        input.drain(..length);
        let answer = tokio::select! {
            biased;
            answer = answer(request, desk, connection) => answer?,
            () = hang_up(stream, &mut input) => return None,
        };
        stream.write_all(&answer.bytes).await.ok()?;
        stream.flush().await.ok()?;
        if answer.is_last {
            break;
        }
        timer.as_mut().reset(Instant::now() + connection.server.idle_timeout);
    }
    let _ = stream.shutdown().await;
    None
}

/// Completes if the caller hangs up before it sends more.
async fn hang_up(stream: &mut (impl AsyncRead + Unpin), input: &mut Vec<u8>) {
    if !input.is_empty() || matches!(stream.read_buf(input).await, Ok(1..)) {
        pending().await
    }
}

async fn answer(request: Plain, desk: &Desk, connection: &Connection) -> Option<Answer> {
    let (Desk { gateway, routes }, Connection { server, place, .. }) = (desk, connection);
    let response = match request {
        Plain::Fare(Fare { bearer, patience, token, submission }) => {
            let settling = pin!(async {
                let caller = gateway.access.admit(bearer).await?;
                let _paying = place.begin_fare(caller.holder.clone()).await;
                settle(gateway, caller, patience, token, submission).await
            });
            match routes.until_stopped(settling).await.and_then(|settled| settled) {
                Ok(paid) => return Some(Answer::new(&routes.paid_head, &paid.into_json(), false, server)),
                Err(problem) => routes.finish(problem.into_response(), true),
            }
        }
        // Boxed, since every fare would carry its state.
        Plain::Get(request) => Box::pin(desk.answer(*request, connection)).await.ok()?,
    };
    let (head, is_last) = (head_of(&response), response.headers().contains_key(CONNECTION));
    let body = axum::body::to_bytes(response.into_body(), usize::MAX).await.ok()?;
    Some(Answer::new(&head, &body, is_last, server))
}

/// Its status and its headers, but for those that [`Answer::new`] adds.
pub(crate) fn head_of(response: &Response) -> Vec<u8> {
    let mut head = format!("HTTP/1.1 {}\r\n", response.status()).into_bytes();
    for (name, value) in response.headers().iter().filter(|&(name, _)| name != CONNECTION && name != CONTENT_LENGTH) {
        head.extend([name.as_ref(), &b": "[..], value.as_bytes(), b"\r\n"].concat());
    }
    head
}

struct Answer {
    bytes: Vec<u8>,
    is_last: bool,
}

impl Answer {
    fn new(head: &[u8], body: &[u8], is_last: bool, server: &Server) -> Self {
        const ADDED_BYTES: usize = 96;
        let (is_last, date) = (is_last || server.stop.has_begun(), HttpDate::from(SystemTime::now()));
        let mut bytes = Vec::with_capacity(head.len() + ADDED_BYTES + body.len());
        let ending: [&[u8]; 2] =
            if is_last { [b"connection: ", b"close"] } else { [b"keep-alive: ", server.keep_alive.as_bytes()] };
        [head].into_iter().chain(ending).for_each(|piece| bytes.extend_from_slice(piece));
        write!(bytes, "\r\ncontent-length: {}\r\ndate: {date}\r\n\r\n", body.len()).expect("memory takes it");
        bytes.extend_from_slice(body);
        Self { bytes, is_last }
    }
}
