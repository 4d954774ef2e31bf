//! M7: reading in turns. Validators go first, each link gets a bounded share, and clients have a bounded share between
//! them. What is not read stays in the kernel, where TCP slows its sender down.

use super::silence::{Pulse, Silence};
use super::{Event, Links, Open, Remote};
use crate::LinkError;
use crate::wakeups::Source;
use protocol::PublicKey;
use protocol::codec::Malformed;
use protocol::wire::{MAX_FRAME_BYTES, MAX_REQUEST_BYTES};
use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::Duration;
use std::{io, mem};
use tokio::time::Instant;

pub(super) const READ_BYTES: usize = 64 << 10;
const VALIDATOR_TURN_BYTES: usize = 256 << 10;
const CLIENT_TURN_BYTES: usize = 64 << 10;
const ALL_CLIENTS_TURN_BYTES: usize = 128 << 10;

impl Links {
    /// Flushes, and then waits until there may be something to [`receive`](Self::receive). It is safe to cancel.
    pub async fn ready(&mut self) {
        self.flush();
        if self.has_unread() {
            // The runtime must look at the sockets even so, or a flood would hide the links that were quiet.
            tokio::task::yield_now().await;
        } else {
            poll_fn(|context| self.wakeups.poll_any(context)).await;
        }
    }

    /// Blocks the thread for at most so long. Only the links to these validators end that early, and other sockets cost no
    /// wake-up, which they would in the runtime.
    pub fn sleep_but_for(&self, validators: &[PublicKey], longest: Duration) -> io::Result<()> {
        let ids = validators.iter().filter_map(|key| self.peers.get(key)).flat_map(|peer| &peer.links);
        // Another link may be left unread, and would end every sleep.
        let listed = ids.map(|id| &self.open[id]).filter(|open| open.is_listed_validator);
        let mut sockets = Vec::from_iter(listed.map(|open| open.link.poll_fd()));
        rustix::event::poll(&mut sockets, Some(&longest.try_into().map_err(io::Error::other)?))?;
        Ok(())
    }

    /// Whether anything is known to be waiting for [`receive`](Self::receive).
    pub fn has_unread(&self) -> bool {
        let in_line = self.readable_validators.len() + self.readable_clients.len();
        in_line > 0 || !self.notices.is_empty() || self.wakeups.any()
    }

    /// Hands over one turn's events without waiting. If `handle` finds a frame malformed, that link is closed and
    /// nothing more of it is handed over.
    pub fn receive(&mut self, mut handle: impl FnMut(Event) -> Result<(), Malformed>) {
        for source in self.wakeups.take() {
            match source {
                Source::Link(id) => self.line_up(id),
                Source::Door => {
                    self.finish_dials();
                    self.answer_door();
                }
            }
        }
        self.give_notices(&mut handle);
        for _ in 0..self.readable_validators.len() {
            let id = self.readable_validators.pop_front().expect("it was counted");
            self.give_turn(id, &mut handle);
        }
        let (mut clients, mut bytes) = (self.readable_clients.len(), 0);
        while clients > 0 && bytes < ALL_CLIENTS_TURN_BYTES {
            let id = self.readable_clients.pop_front().expect("it was counted");
            bytes += self.give_turn(id, &mut handle);
            clients -= 1;
        }
        self.give_notices(&mut handle);
    }

    fn give_notices(&mut self, handle: &mut impl FnMut(Event) -> Result<(), Malformed>) {
        for notice in self.notices.drain(..) {
            // Only a frame can be malformed.
            let _ = handle(notice);
        }
    }

    pub(super) fn line_up(&mut self, id: u64) {
        if let Some(open) = self.open.get_mut(&id)
            && !mem::replace(&mut open.in_line, true)
        {
            let line =
                if open.is_listed_validator { &mut self.readable_validators } else { &mut self.readable_clients };
            line.push_back(id);
        }
    }

    /// Returns how many bytes it read.
    fn give_turn(&mut self, id: u64, handle: &mut impl FnMut(Event) -> Result<(), Malformed>) -> usize {
        let Some(open) = self.open.get_mut(&id) else { return 0 };
        open.in_line = false;
        match open.take_turn(&mut self.scratch, handle) {
            Ok(Turn { bytes, more }) => {
                if bytes > 0 {
                    open.pulse = Pulse::Heard(Instant::now());
                    if let Remote::Validator(key) = open.remote
                        && let Some(peer) = self.peers.get_mut(&key)
                    {
                        peer.silence = Silence::default();
                    }
                }
                if more {
                    self.line_up(id);
                }
                bytes
            }
            Err(why) => {
                self.close(id, why);
                0
            }
        }
    }
}

struct Turn {
    bytes: usize,
    /// It used up its share. Otherwise its waker is set.
    more: bool,
}

impl Open {
    fn take_turn(
        &mut self,
        scratch: &mut [u8],
        handle: &mut impl FnMut(Event) -> Result<(), Malformed>,
    ) -> Result<Turn, LinkError> {
        let context = &mut Context::from_waker(&self.waker);
        let blocked = self.link.poll_flush(context)?.is_pending();
        let (share, frame_limit) = match self.is_listed_validator {
            true => (VALIDATOR_TURN_BYTES, MAX_FRAME_BYTES),
            // A client that does not read its replies gets to ask for no more.
            false if blocked => return Ok(Turn { bytes: 0, more: false }),
            false => (CLIENT_TURN_BYTES, MAX_REQUEST_BYTES),
        };
        let (mut bytes, mut has_frame) = (0, false);
        loop {
            // Frames first: some may have come with the hello.
            self.link.take_frames(context, frame_limit, |frame| {
                has_frame = true;
                Ok(handle(Event::Frame(self.remote, frame))?)
            })?;
            if bytes >= share {
                return Ok(Turn { bytes, more: true });
            }
            match self.link.poll_fill(context, scratch)? {
                Poll::Ready(read) => bytes += read,
                Poll::Pending => break,
            }
        }
        if bytes > 0 && !has_frame {
            self.link.show_life(context)?;
        }
        Ok(Turn { bytes, more: false })
    }
}
