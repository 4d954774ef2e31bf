//! One TLS connection and its two buffers. Neither buffer holds any memory while the link is idle (N2).

use crate::LinkError;
use rustix::event::{PollFd, PollFlags};
use rustls::Connection;
use std::io::{self, BufRead, IoSlice, Write};
use std::mem;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;

const LENGTH_BYTES: usize = 4;
/// In place of a frame's length, which is never as large. The other side answers the first with the second.
const PING: &[u8; LENGTH_BYTES] = b"ping";
const PONG: &[u8; LENGTH_BYTES] = b"pong";
/// N2: well within the silence for which a sender gives a link up.
const SIGN_OF_LIFE_EVERY: Duration = Duration::from_secs(3);

pub(crate) struct Link {
    socket: TcpStream,
    tls: Connection,
    /// Decrypted, and not taken yet. It grows with the bytes that arrive, never with a length that they claim.
    inbox: Vec<u8>,
    /// Not encrypted yet.
    outbox: Vec<u8>,
    /// The size of the last outbox, while the socket has not taken all of it.
    leaving_bytes: usize,
    /// Since when bytes have come that have made no whole frame, and that we have not answered.
    crossing_since: Option<Instant>,
}

/// Returns the length of what `write` has appended.
pub(crate) fn push_frame(queue: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) -> usize {
    queue.extend_from_slice(&[0; LENGTH_BYTES]);
    let start = queue.len();
    write(queue);
    let length = u32::try_from(queue.len() - start).expect("frames are far below 4 GiB");
    queue[start - LENGTH_BYTES..start].copy_from_slice(&length.to_le_bytes());
    length as usize
}

impl Link {
    pub fn new(socket: TcpStream, mut tls: Connection) -> io::Result<Self> {
        crate::socket::tune(&socket)?;
        // Our own limit is on the outbox, where whole frames can be dropped.
        tls.set_buffer_limit(None);
        Ok(Self { socket, tls, inbox: Vec::new(), outbox: Vec::new(), leaving_bytes: 0, crossing_since: None })
    }

    pub fn bear_with_slowness(&self) {
        crate::socket::bear_with_slowness(&self.socket);
    }

    pub fn tls(&self) -> &Connection {
        &self.tls
    }

    pub fn outbox(&mut self) -> &mut Vec<u8> {
        &mut self.outbox
    }

    pub fn ping(&mut self) {
        self.outbox.extend(PING);
    }

    pub fn unsent_bytes(&self) -> usize {
        self.outbox.len() + self.leaving_bytes
    }

    /// Ready when there is something to read, or room for what is unsent.
    pub fn poll_fd(&self) -> PollFd<'_> {
        PollFd::new(&self.socket, if self.unsent_bytes() > 0 { PollFlags::IN | PollFlags::OUT } else { PollFlags::IN })
    }

    /// Takes all the `pieces`, behind what is queued, and flushes.
    pub fn poll_send(&mut self, context: &mut Context, pieces: &[IoSlice]) -> Poll<io::Result<()>> {
        if self.unsent_bytes() == 0 {
            // Without a limit, it takes them whole.
            self.leaving_bytes = self.tls.writer().write_vectored(pieces)?;
        } else {
            pieces.iter().for_each(|piece| self.outbox.extend_from_slice(piece));
        }
        self.poll_flush(context)
    }

    /// Writes all that is queued: in one system call, unless the socket is full or there is over a megabyte.
    pub fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        loop {
            if self.leaving_bytes == 0 && !self.outbox.is_empty() {
                self.leaving_bytes = self.outbox.len();
                self.tls.writer().write_all(&mem::take(&mut self.outbox))?;
            }
            while self.tls.wants_write() {
                match self.tls.write_tls(&mut WithoutWaiting(&self.socket)) {
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                        ready!(self.socket.poll_write_ready(context))?;
                    }
                    written => drop(written?),
                }
            }
            self.leaving_bytes = 0;
            if self.outbox.is_empty() {
                return Poll::Ready(Ok(()));
            }
        }
    }

    /// Reads the socket once, through `scratch`, and says how many bytes came. After a read that did not fill
    /// `scratch`, tokio knows that the socket is empty, so the next call is pending without a system call.
    pub fn poll_fill(&mut self, context: &mut Context, scratch: &mut [u8]) -> Poll<Result<usize, LinkError>> {
        let mut buffer = ReadBuf::new(scratch);
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut buffer))?;
        Poll::Ready(self.decrypt(buffer.filled()).map(|()| buffer.filled().len()))
    }

    /// For when bytes have come, and no whole frame. On a slow link, its sender would take us for silent before we had anything to
    /// answer. A TLS key update is a few bytes that every peer accepts, and that are no frame.
    pub fn show_life(&mut self, context: &mut Context) -> Result<(), LinkError> {
        let since = self.crossing_since.get_or_insert_with(Instant::now);
        if since.elapsed() >= SIGN_OF_LIFE_EVERY {
            self.crossing_since = None;
            self.tls.refresh_traffic_keys()?;
            let _later_if_full = self.poll_flush(context)?;
        }
        Ok(())
    }

    fn decrypt(&mut self, mut encrypted: &[u8]) -> Result<(), LinkError> {
        self.inbox.reserve(encrypted.len());
        loop {
            if self.tls.read_tls(&mut encrypted)? == 0 {
                return Err(LinkError::Closed);
            }
            self.tls.process_new_packets()?;
            let mut reader = self.tls.reader();
            while let Ok(plain @ [_, ..]) = reader.fill_buf() {
                self.inbox.extend_from_slice(plain);
                let taken = plain.len();
                reader.consume(taken);
            }
            if encrypted.is_empty() {
                return Ok(());
            }
        }
    }

    pub fn take_bytes<const N: usize>(&mut self) -> Option<[u8; N]> {
        let bytes = *self.inbox.first_chunk()?;
        self.discard(N);
        Some(bytes)
    }

    /// Hands over each whole frame that has arrived, and answers pings.
    pub fn take_frames(
        &mut self,
        context: &mut Context,
        limit: usize,
        mut take: impl FnMut(&[u8]) -> Result<(), LinkError>,
    ) -> Result<(), LinkError> {
        let (mut rest, mut is_pinged) = (self.inbox.as_slice(), false);
        while let Some((length, after)) = rest.split_first_chunk::<LENGTH_BYTES>() {
            if [PING, PONG].contains(&length) {
                (rest, is_pinged) = (after, is_pinged || length == PING);
                continue;
            }
            let bytes = u32::from_le_bytes(*length) as usize;
            if bytes > limit {
                return Err(LinkError::FrameTooLarge { bytes, limit });
            }
            let Some((frame, after)) = after.split_at_checked(bytes) else { break };
            take(frame)?;
            rest = after;
        }
        self.discard(self.inbox.len() - rest.len());
        // Bytes that are on their way answer it as well.
        if is_pinged && self.unsent_bytes() == 0 {
            self.outbox.extend(PONG);
            let _later_if_full = self.poll_flush(context)?;
        }
        Ok(())
    }

    fn discard(&mut self, bytes: usize) {
        if bytes > 0 {
            (self.inbox, self.crossing_since) = (self.inbox[bytes..].to_vec(), None);
        }
    }
}

struct WithoutWaiting<'a>(&'a TcpStream);

impl Write for WithoutWaiting<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, records: &[IoSlice]) -> io::Result<usize> {
        match records {
            [one] => self.0.try_write(one),
            many => self.0.try_write_vectored(many),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
