//! Hyper does not say when a connection is between two requests. This tells it from the bodies and the socket.

use super::connection::Stream;
use axum::body::{Body, Bytes, HttpBody};
use hyper::body::{Frame, Incoming, SizeHint};
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Of a connection's latest request.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Stage {
    /// Its head has not come whole.
    #[default]
    Awaiting,
    Answering,
    /// Hyper has all of the answer.
    Buffered,
    Sent,
}

#[derive(Default)]
pub(super) struct Progress(Mutex<State>);

#[derive(Default)]
struct State {
    stage: Stage,
    /// Of requests. Only hyper knows where one ends that was not read to its end.
    unfinished_bodies: usize,
    requests: u64,
    answers: u64,
}

impl Progress {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn stage(&self) -> Stage {
        self.state().stage
    }

    pub fn answers(&self) -> u64 {
        self.state().answers
    }

    /// Whether hyper knows nothing of the connection but the bytes that it has not parsed.
    pub fn is_at_rest(&self) -> bool {
        let state = self.state();
        state.stage == Stage::Sent && state.unfinished_bodies == 0
    }

    pub fn begin(self: &Arc<Self>, body: Incoming) -> Body {
        let mut state = self.state();
        (state.stage, state.requests) = (Stage::Answering, state.requests + 1);
        if body.is_end_stream() {
            return Body::empty();
        }
        state.unfinished_bodies += 1;
        Body::new(Asked(body, Some(self.clone())))
    }

    pub fn answer(self: &Arc<Self>, body: Body) -> Answer {
        Answer(body, self.clone(), self.state().requests)
    }
}

struct Asked(Incoming, Option<Arc<Progress>>);

impl HttpBody for Asked {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let frame = ready!(Pin::new(&mut self.0).poll_frame(context));
        match frame {
            Some(Ok(_)) => {}
            Some(Err(_)) => self.1 = None,
            None => self.1.take().into_iter().for_each(|progress| progress.state().unfinished_bodies -= 1),
        }
        Poll::Ready(frame)
    }
}

/// With the number of its request.
pub(super) struct Answer(Body, Arc<Progress>, u64);

impl HttpBody for Answer {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.0).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        let mut state = self.1.state();
        // Hyper may have begun the next request by now.
        if state.requests == self.2 {
            state.stage = Stage::Buffered;
        }
    }
}

/// A connection as hyper has it.
pub(super) struct Watched<'a> {
    stream: &'a mut dyn Stream,
    /// It comes before what the stream has.
    pub unread: Bytes,
    progress: &'a Progress,
}

impl<'a> Watched<'a> {
    pub fn new(stream: &'a mut dyn Stream, unread: Bytes, progress: &'a Progress) -> Self {
        progress.state().stage = Stage::Awaiting;
        Self { stream, unread, progress }
    }
}

impl AsyncRead for Watched<'_> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            return Pin::new(&mut *self.stream).poll_read(context, buffer);
        }
        let count = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread.split_to(count));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Watched<'_> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// Hyper flushes only once it has written all that it holds.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut *self.stream).poll_flush(context))?;
        let mut state = self.progress.state();
        if state.stage == Stage::Buffered {
            (state.stage, state.answers) = (Stage::Sent, state.answers + 1);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        // It is over, though that may take a while.
        self.progress.state().stage = Stage::Awaiting;
        Pin::new(&mut *self.stream).poll_shutdown(context)
    }
}
