//! The file that `ridgeline contacts` prints: validators to ask for the directory, `KEY HOST:PORT` on each line.

use protocol::Member;
use std::io;
use std::net::Ipv6Addr;
use std::path::Path;

/// Each contact, or what is wrong with it. A file that does not exist holds none.
pub fn read(folder: &Path) -> Vec<Result<Member, String>> {
    let path = folder.join("contacts");
    let text = match input::read_text(&path) {
        Ok(text) => text,
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Vec::new(),
        Err(error) => return vec![Err(format!("cannot read {}: {error}", path.display()))],
    };
    let flaw =
        |line| format!("line {line} of {} is not `KEY HOST:PORT`, as `ridgeline contacts` prints it", path.display());
    input::entries(&text).map(|(line, entry)| parse(entry).ok_or_else(|| flaw(line))).collect()
}

fn parse(entry: &str) -> Option<Member> {
    let (key, endpoint) = entry.split_once(char::is_whitespace)?;
    Some(Member { key: key.parse().ok()?, endpoint: endpoint.trim().into() }).filter(|it| is_endpoint(&it.endpoint))
}

pub fn is_endpoint(text: &str) -> bool {
    let is_port = |port: &str| port.parse::<u16>().is_ok_and(|port| port > 0);
    text.rsplit_once(':').is_some_and(|(host, port)| is_host(host) && is_port(port))
}

pub fn is_host(host: &str) -> bool {
    match host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
        Some(ip) => ip.parse::<Ipv6Addr>().is_ok(),
        None => !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c)),
    }
}
