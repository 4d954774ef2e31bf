//! For tests.

use crate::handshake::Identity;
use crate::hello::Role;
use protocol::{NetworkId, SecretKey};
use std::future::poll_fn;
use tokio::net::TcpListener;

/// Answers a stranger as the builds of this link version did that knew no question about rules. `4eb78bfe` has version 5,
/// and `58c35c7f` version 6.
pub async fn older_build(version: u16, key: SecretKey, network: NetworkId, listener: TcpListener) {
    let identity = Identity::new(&key, network, Role::Validator);
    while let Ok((socket, _)) = listener.accept().await {
        if let Ok((mut link, _, hello)) = identity.hear_out(socket).await {
            let word = if matches!(hello.last(), Some(b'v' | b'c')) { b"n" } else { b"m" };
            link.outbox().extend([&b"ridgeline"[..], &version.to_le_bytes(), &network.0, word].concat());
            drop(poll_fn(|context| link.poll_flush(context)).await);
        }
    }
}
