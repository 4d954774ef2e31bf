//! The options of our TCP sockets.

use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use std::io;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::time::Duration;
use tokio::net::TcpStream;

/// A whole network may dial one validator at once.
const BACKLOG: i32 = 1024;
const PROBE_WHEN_IDLE_FOR: Duration = Duration::from_secs(2);
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// A proxy in front of a slow link takes nothing for seconds at a time, which the kernel counts as no answer.
const SLOW_LINK_FAILS_AFTER: Duration = Duration::from_secs(30);

/// Binds `host:port`. It needs no runtime, so that a process can find its port taken before it changes anything.
pub fn listen(address: &str) -> io::Result<TcpListener> {
    let mut result = Err(io::Error::new(io::ErrorKind::NotFound, "the host name has no address"));
    for address in address.to_socket_addrs()? {
        result = result.or_else(|_| bind(address));
    }
    result
}

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// The kernel watches for silent death, which costs an idle process no wake-up (N2): the link fails when data or
/// probes have gone unanswered for four seconds.
pub(crate) fn tune(stream: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_WHEN_IDLE_FOR).with_interval(PROBE_EVERY))?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(PROBE_WHEN_IDLE_FOR + 2 * PROBE_EVERY))?;
    Ok(())
}

pub(crate) fn bear_with_slowness(stream: &TcpStream) {
    // A socket that refuses this is closed already.
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(stream).set_tcp_user_timeout(Some(SLOW_LINK_FAILS_AFTER));
}
