//! Where the validators of a new network listen.

use anyhow::{Context, Result, bail, ensure};
use node::contacts::{is_endpoint, is_host};
use std::collections::HashMap;
use std::net::{Ipv6Addr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};
use tokio::net::TcpSocket;

const LOOKUP_PATIENCE: Duration = Duration::from_secs(2);

/// Endpoints are handed out in order: governance's seven seats, then each shard's, then the standbys.
#[derive(Clone, Debug)]
pub enum Endpoints {
    /// One host, and a port each from `base_port` up.
    Consecutive { host: String, base_port: u16 },
    /// A file with one `host:port` a line, and after it the name of that validator's site, if it has one.
    Listed(PathBuf),
}

pub(crate) struct Place {
    pub endpoint: String,
    pub site: Option<String>,
}

/// A loopback address drawn at random, so that several networks on one machine do not compete for ports.
pub fn private_loopback_host() -> String {
    let [x, y, z] = [(); 3].map(|()| fastrand::u8(1..255));
    format!("127.{x}.{y}.{z}")
}

impl Endpoints {
    pub fn private_loopback() -> Self {
        Self::Consecutive { host: private_loopback_host(), base_port: 7000 }
    }

    pub(crate) fn assign(&self, count: usize) -> Result<Vec<Place>> {
        match self {
            Self::Consecutive { host, base_port } => {
                let host = host.parse::<Ipv6Addr>().map_or(host.clone(), |ip| format!("[{ip}]"));
                ensure!(is_host(&host), "`{host}` is neither a host name nor an IP address");
                let ports: Vec<_> = (*base_port..=u16::MAX).take(count).collect();
                ensure!(
                    *base_port > 0 && ports.len() == count,
                    "{count} validators need {count} ports, and those from {base_port} up are not all within 1 to 65535"
                );
                Ok(ports.iter().map(|port| Place { endpoint: format!("{host}:{port}"), site: None }).collect())
            }
            Self::Listed(path) => {
                read_list(path, count).with_context(|| format!("cannot use the endpoints in {}", path.display()))
            }
        }
    }
}

fn read_list(path: &Path, count: usize) -> Result<Vec<Place>> {
    let text = input::read_text(path)?;
    let mut lines_of = HashMap::new();
    let mut endpoints = Vec::new();
    for (line, text) in input::entries(&text) {
        let mut words = text.split_whitespace();
        let (Some(endpoint), site) = (words.next(), words.next()) else { continue };
        let well_formed = is_endpoint(endpoint) && words.next().is_none();
        ensure!(well_formed, "line {line}: expected `host:port`, perhaps with a site after it, and found `{text}`");
        if let Some(first) = lines_of.insert(endpoint.to_ascii_lowercase(), line) {
            bail!("line {line}: {endpoint} is already on line {first}");
        }
        endpoints.push(Place { endpoint: endpoint.into(), site: site.map(String::from) });
    }
    let found = endpoints.len();
    ensure!(
        found == count,
        "it has {found}, and needs {count}: 7 for governance, 7 for each shard, 1 for each standby"
    );
    Ok(endpoints)
}

/// Whether a validator could listen there now. It binds without listening, so it is never in that validator's way.
/// A name that is slow to look up passes, and is left to the validator.
pub(crate) fn probe(endpoint: &str) -> io::Result<()> {
    let (endpoint, (answer, answered)) = (endpoint.to_owned(), mpsc::channel());
    thread::Builder::new().spawn(move || answer.send(endpoint.to_socket_addrs()))?;
    let Ok(addresses) = answered.recv_timeout(LOOKUP_PATIENCE) else { return Ok(()) };
    let address = addresses?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)
}
