//! Frames over a socket of either kind. No call waits for longer than [`time_left`].

use crate::time_left;
use protocol::PublicKey;
use socket2::Socket;
use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::time::Duration;
use tokio_rustls::rustls::{Connection, StreamOwned};

/// The largest is a part of a checkpoint, or the footer of a history file.
const MAX_FRAME_BYTES: u64 = 1 << 30;

struct Timed(Socket);

fn patience() -> io::Result<Option<Duration>> {
    // The socket would take less for no limit.
    Some(time_left()).filter(|left| left.as_micros() > 0).map(Some).ok_or(ErrorKind::WouldBlock.into())
}

impl Read for Timed {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.set_read_timeout(patience()?)?;
        self.0.read(buffer)
    }
}

impl Write for Timed {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.set_write_timeout(patience()?)?;
        // Without the signal, which would end a program that has not turned it off.
        self.0.send_with_flags(bytes, rustix::net::SendFlags::NOSIGNAL.bits().cast_signed())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

trait Duplex: Read + Write + Send {}
impl<T: Read + Write + Send> Duplex for T {}

pub(super) struct Stream(io::BufReader<Box<dyn Duplex>>);

impl Stream {
    pub fn plain(socket: Socket) -> Self {
        Self(io::BufReader::new(Box::new(Timed(socket))))
    }

    /// With the key that the other side has proven.
    pub fn secure(socket: Socket, mut tls: Connection) -> io::Result<(Self, PublicKey)> {
        socket.set_tcp_nodelay(true)?;
        let mut socket = Timed(socket);
        while tls.is_handshaking() {
            tls.complete_io(&mut socket)?;
        }
        let key = net::proven_key(&tls).map_err(io::Error::other)?;
        let stream: Box<dyn Duplex> = match tls {
            Connection::Client(tls) => Box::new(StreamOwned::new(tls, socket)),
            Connection::Server(tls) => Box::new(StreamOwned::new(tls, socket)),
        };
        Ok((Self(io::BufReader::new(stream)), key))
    }

    /// One frame, of all these parts.
    pub fn send(&mut self, parts: &[&[u8]]) -> io::Result<()> {
        let length = parts.iter().map(|part| part.len()).sum::<usize>() as u32;
        let stream = self.0.get_mut();
        stream.write_all(&[&[&length.to_le_bytes()[..]], parts].concat().concat())?;
        stream.flush()
    }

    /// Until the next frame begins.
    pub fn await_frame(&mut self) -> io::Result<()> {
        self.0.fill_buf().map(drop)
    }

    /// Appends the next frame.
    pub fn receive(&mut self, onto: &mut Vec<u8>) -> io::Result<()> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length)?;
        let length = u64::from(u32::from_le_bytes(length));
        if length > MAX_FRAME_BYTES {
            return Err(io::Error::other("it has sent a frame that is too long"));
        }
        let start = onto.len();
        onto.resize(start + length as usize, 0);
        self.0.read_exact(&mut onto[start..])
    }
}
