//! Sending in turns. A turn's frames are written once, into one buffer, however many links they go to. Each link encrypts
//! its own from there, and copies them only if its socket is full.

use super::{Links, Remote};
use crate::LinkError;
use crate::link::push_frame;
use protocol::wire::MAX_FRAME_BYTES;
use std::io::IoSlice;
use std::mem;
use std::ops::Range;
use std::task::{Context, Poll};

/// A link whose queue holds this much takes no more frames.
const QUEUE_BYTES: usize = 8 << 20;
/// What all clients together may leave unread. Past it, the worst of them is closed.
const ALL_CLIENTS_UNSENT_BYTES: usize = 64 << 20;
/// Of the buffer, between turns.
const KEPT_BYTES: usize = 64 << 10;

/// Where one link's frames are in the turn's buffer.
#[derive(Default)]
pub(super) struct Staged {
    ranges: Vec<Range<usize>>,
    bytes: usize,
}

impl Staged {
    fn push(&mut self, frame: Range<usize>) {
        self.bytes += frame.len();
        match self.ranges.last_mut() {
            Some(last) if last.end == frame.start => last.end = frame.end,
            _ => self.ranges.push(frame),
        }
    }
}

impl Links {
    /// Queues a frame, and dials if need be. It never waits: it returns false if it dropped the frame, because the
    /// queue is full, the frame is too large, or the remote is unknown or gone. True does not promise delivery.
    pub fn send(&mut self, to: Remote, frame: &[u8]) -> bool {
        self.send_to_each([to], |buffer| buffer.extend_from_slice(frame))
    }

    /// The same for the frame that `write` appends to a buffer. It returns whether any queue took it.
    pub fn send_to_each(&mut self, to: impl IntoIterator<Item = Remote>, write: impl FnOnce(&mut Vec<u8>)) -> bool {
        let (start, mut is_taken) = (self.frames.len(), false);
        if push_frame(&mut self.frames, write) <= MAX_FRAME_BYTES {
            to.into_iter().for_each(|remote| is_taken |= self.stage(remote, start..self.frames.len()).is_some());
        }
        if !is_taken {
            self.frames.truncate(start);
        }
        is_taken
    }

    fn stage(&mut self, to: Remote, frame: Range<usize>) -> Option<()> {
        let id = match to {
            Remote::Client(id) => id,
            // The newest link: an older one may lead to a process that is no more.
            Remote::Validator(key) => match self.peers.get(&key)?.links.last() {
                Some(&id) => id,
                None => {
                    self.dial(key);
                    let waiting = &mut self.peers.get_mut(&key)?.waiting;
                    return (waiting.len() < QUEUE_BYTES).then(|| waiting.extend_from_slice(&self.frames[frame]));
                }
            },
        };
        let open = self.open.get_mut(&id).filter(|open| open.remote == to)?;
        if !mem::replace(&mut open.unflushed, true) {
            self.unflushed.push(id);
        }
        (open.link.outbox().len() + open.staged.bytes < QUEUE_BYTES).then(|| open.staged.push(frame))
    }

    /// Writes what is queued, as far as the sockets take it; the rest follows in later turns.
    pub fn flush(&mut self) {
        let (mut blocked, mut frames, mut pieces) = (false, mem::take(&mut self.frames), Vec::new());
        for id in mem::take(&mut self.unflushed) {
            let Some(open) = self.open.get_mut(&id) else { continue };
            open.unflushed = false;
            pieces.clear();
            pieces.extend(mem::take(&mut open.staged).ranges.into_iter().map(|range| IoSlice::new(&frames[range])));
            match open.link.poll_send(&mut Context::from_waker(&open.waker), &pieces) {
                Poll::Ready(Ok(())) => {}
                Poll::Ready(Err(error)) => self.close(id, error.into()),
                Poll::Pending => blocked = true,
            }
        }
        frames.clear();
        frames.shrink_to(KEPT_BYTES);
        self.frames = frames;
        if blocked {
            self.shed_clients_that_do_not_read();
        }
    }

    fn shed_clients_that_do_not_read(&mut self) {
        let mut unsent: Vec<_> = self.clients().map(|(id, open)| (open.link.unsent_bytes(), id)).collect();
        let mut total: usize = unsent.iter().map(|(bytes, _)| bytes).sum();
        if total > ALL_CLIENTS_UNSENT_BYTES {
            unsent.sort_unstable();
            while total > ALL_CLIENTS_UNSENT_BYTES
                && let Some((bytes, id)) = unsent.pop()
            {
                total -= bytes;
                self.close(id, LinkError::NotReading);
            }
        }
    }
}
