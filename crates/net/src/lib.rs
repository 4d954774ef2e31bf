//! N1, N2: authenticated links that carry frames of bytes.
//!
//! [`Links`] holds all of one process's connections, and is driven by its owner's loop on a tokio runtime:
//!
//! ```no_run
//! # async fn echo(mut links: ridgeline_net::Links) {
//! loop {
//!     links.ready().await;
//!     let mut frames = Vec::new();
//!     links.receive(|event| {
//!         if let ridgeline_net::Event::Frame(from, bytes) = event {
//!             frames.push((from, bytes.to_vec()));
//!         }
//!         Ok(())
//!     });
//!     for (to, bytes) in frames {
//!         links.send(to, &bytes);
//!     }
//! }
//! # }
//! ```
//!
//! Only handshakes run as tasks. An open link has no task and no channel: its frames go from the socket to the owner's
//! closure, and all that the owner sends to it in one turn leaves in one system call.
//!
//! On the wire a link is TLS 1.3 with raw Ed25519 keys on both sides, then one hello each way, then frames: a length
//! of four bytes, little-endian, and that many bytes. The bytes `ping` in place of a length are answered with `pong`.

mod error;
#[cfg(any(test, feature = "fixtures"))]
pub mod fixtures;
mod handshake;
mod hello;
mod link;
mod links;
mod socket;
mod tls;
mod wakeups;

pub use error::LinkError;
pub use handshake::{known_rules, probe};
pub use links::{Event, Links, Remote};
pub use socket::listen;
pub use tls::{Tls, proven_key};
