//! For tests.

use crate::handshake::Identity;
use crate::hello::Role;
use protocol::{NetworkId, SecretKey};
use std::future::poll_fn;
use tokio::net::TcpListener;

/// Answers every hello as a validator of link version 5 answers a stranger.
pub async fn last_release(key: SecretKey, network: NetworkId, listener: TcpListener) {
    let identity = Identity::new(&key, network, Role::Validator);
    while let Ok((socket, _)) = listener.accept().await {
        if let Ok(mut caller) = identity.answer(socket).await {
            caller.link.outbox().extend([&b"ridgeline\x05\x00"[..], &network.0, b"n"].concat());
            drop(poll_fn(|context| caller.link.poll_flush(context)).await);
        }
    }
}
