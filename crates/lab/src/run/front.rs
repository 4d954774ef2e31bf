//! A gate's side of the gateways: its connection, and the spare that it turns to when its own gateway fails it.

use crate::workload::{Party, Sites};
use anyhow::{Context, Result};
use futures_util::future::{Either, select};
use rustix::io::Errno;
use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

/// The name in the gateways' certificate.
pub const SERVER_NAME: &str = "localhost";

/// What all the gates of a run have in common.
#[derive(Default)]
pub struct Front {
    /// Gateway `n` is in site `n % sites`.
    pub addresses: Vec<String>,
    pub sites: Sites,
    pub tls: Option<TlsConnector>,
    /// Dealt round the gates.
    pub bearers: Vec<String>,
    /// None for gates that wait for their own gateway for as long as the connection stands.
    pub spare_after: Option<Duration>,
    pub gates_made: AtomicUsize,
}

/// Of one thread's gates.
#[derive(Default)]
pub struct Troubles {
    pub broken_connections: AtomicU64,
    /// How often a spare answered in place of a gate's own gateway.
    pub failovers: AtomicU64,
}

/// It has one connection, and one request at a time.
pub struct Gate {
    number: usize,
    site: usize,
    gateway: usize,
    spare: usize,
    /// None while a request is under way, so that one which is given up takes its connection with it.
    connection: Option<Connection>,
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

type Connection = BufReader<Box<dyn Stream>>;

/// The gateway that gave it, and the connection to that.
struct Reply {
    gateway: usize,
    connection: Connection,
    body: Vec<u8>,
}

impl Front {
    /// The `nth` of a thread of that site. Its spare is in another site, if there is one.
    pub async fn connect_gate(&self, site: usize, nth: usize) -> Result<Gate> {
        let number = self.gates_made.fetch_add(1, Ordering::Relaxed);
        let (near, far): (Vec<_>, Vec<_>) = (0..self.addresses.len()).partition(|&it| self.site_of(it) == site);
        let gateway = near[nth % near.len()];
        let spare = if far.is_empty() { near[(nth + 1) % near.len()] } else { far[nth % far.len()] };
        let connection = self.connect(gateway).await.context("cannot connect a gate: see --gates and ulimit -n")?;
        Ok(Gate { number, site, gateway, spare, connection: Some(connection) })
    }

    /// Returns the body of the first answer, or none if neither gateway can be reached. The gate stays with the one that answered.
    pub async fn exchange(
        &self,
        gate: &mut Gate,
        (line, read_token, body): (&str, &str, &str),
        troubles: &Troubles,
    ) -> Result<Option<Vec<u8>>> {
        let (bearer, length) = (&self.bearers[gate.number % self.bearers.len()], body.len());
        let request = format!(
            "{line} HTTP/1.1\r\nHost: lab\r\nAuthorization: Bearer {bearer}\r\nRead-Token: {read_token}\r\n\
             Content-Length: {length}\r\n\r\n{body}"
        );
        let Gate { site, gateway, spare, .. } = *gate;
        let ask = |gateway, connection| self.ask((site, gateway), connection, &request, troubles);
        let mut own = pin!(ask(gateway, gate.connection.take()));
        let early = match self.spare_after.filter(|_| spare != gateway) {
            Some(patience) => tokio::time::timeout(patience, &mut own).await.ok(),
            None => Some(own.as_mut().await),
        };
        let reply = match early.transpose()? {
            Some(Some(reply)) => Some(reply),
            Some(None) => ask(spare, None).await?,
            None => match select(own, pin!(ask(spare, None))).await {
                Either::Left((Ok(None), other)) | Either::Right((Ok(None), other)) => other.await?,
                Either::Left((reply, _)) | Either::Right((reply, _)) => reply?,
            },
        };
        let Some(reply) = reply else { return Ok(None) };
        if reply.gateway != gateway {
            (gate.gateway, gate.spare) = (spare, gateway);
            troubles.failovers.fetch_add(1, Ordering::Relaxed);
        }
        gate.connection = Some(reply.connection);
        Ok(Some(reply.body))
    }

    /// None if the gateway refuses or breaks the connection. An error is the lab's own.
    async fn ask(
        &self,
        (site, gateway): (usize, usize),
        connection: Option<Connection>,
        request: &str,
        troubles: &Troubles,
    ) -> Result<Option<Reply>> {
        let exchange = async {
            let mut connection = match connection {
                Some(connection) => connection,
                None => {
                    // TCP and TLS 1.3 take a round trip each.
                    self.travel(site, gateway, if self.tls.is_some() { 4 } else { 2 }).await;
                    self.connect(gateway).await?
                }
            };
            self.travel(site, gateway, 1).await;
            let body = send_and_read(&mut connection, request).await?;
            self.travel(site, gateway, 1).await;
            io::Result::Ok(Reply { gateway, connection, body })
        };
        match exchange.await {
            Ok(reply) => Ok(Some(reply)),
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::ADDRNOTAVAIL)) => {
                Err(error).context("cannot connect a gate: see --gates and ulimit -n")
            }
            Err(_) => {
                troubles.broken_connections.fetch_add(1, Ordering::Relaxed);
                Ok(None)
            }
        }
    }

    async fn connect(&self, gateway: usize) -> io::Result<Connection> {
        let stream = TcpStream::connect(&self.addresses[gateway]).await?;
        stream.set_nodelay(true)?;
        Ok(BufReader::new(match &self.tls {
            Some(tls) => Box::new(tls.connect(SERVER_NAME.try_into().expect("it is a name"), stream).await?),
            None => Box::new(stream),
        }))
    }

    /// The gateways of a gate's own site are no distance from it.
    async fn travel(&self, site: usize, gateway: usize, trips: u32) {
        if self.site_of(gateway) != site {
            tokio::time::sleep(trips * self.sites.one_way(Party::Gate(site), Party::Gate(gateway))).await;
        }
    }

    fn site_of(&self, gateway: usize) -> usize {
        self.sites.site_of(Party::Gate(gateway))
    }
}

/// Returns the body of the answer.
async fn send_and_read(connection: &mut Connection, request: &str) -> io::Result<Vec<u8>> {
    connection.write_all(request.as_bytes()).await?;
    connection.flush().await?;
    let (mut line, mut length) = (String::new(), 0);
    while line != "\r\n" {
        line.clear();
        if connection.read_line(&mut line).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if let Some(given) = line.strip_prefix("content-length: ") {
            length = given.trim().parse().map_err(io::Error::other)?;
        }
    }
    let mut body = vec![0; length];
    connection.read_exact(&mut body).await?;
    Ok(body)
}
