//! For tests.

use crate::handshake::Identity;
use crate::hello::Role;
use protocol::{NetworkId, SecretKey};
use std::future::poll_fn;
use tokio::net::TcpListener;

/// Answers a stranger as the release of this link version does. That of version 6 knows rules 7, and that of version 5
/// knows no question about rules.
pub async fn older_build(version: u16, key: SecretKey, network: NetworkId, listener: TcpListener) {
    let identity = Identity::new(&key, network, Role::Validator);
    while let Ok((socket, _)) = listener.accept().await {
        if let Ok((mut link, _, hello)) = identity.hear_out(socket).await {
            let word: &[u8] = match hello.last() {
                Some(b'v' | b'c') => b"n",
                _ if version == 6 => b"r\x07\x00",
                _ => b"m",
            };
            link.outbox().extend([&b"ridgeline"[..], &version.to_le_bytes(), &network.0, word].concat());
            drop(poll_fn(|context| link.poll_flush(context)).await);
        }
    }
}
