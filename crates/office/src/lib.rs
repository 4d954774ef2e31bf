//! A back office's jobs (P13, P16 to P18). `docs/payments.md` is the manual.
//!
//! None keeps a journal. Each reads an authorization's `total`, and debits with that as `expected` (P11), or gives what it
//! sends an idempotency key (I1). So each may be killed at any point and run again, or run twice at once, and moves its
//! money once.

mod collect;
mod desk;
mod error;
mod liens;
pub mod past;
pub mod payout;
mod reconcile;
mod refund;
mod release;

pub use collect::Collected;
pub use error::Error;
pub use past::{earlier_of, earlier_refunds};
pub use refund::Refunded;

use archive::Archive;
use client::{Client, ReadToken};
use protocol::{Address, NetworkId, OperationId, SecretKey};
use std::time::Duration;

#[derive(Clone)]
pub struct Office {
    /// Its access key needs the role `read`.
    pub client: Client,
    pub archive: Archive,
    pub network: NetworkId,
    /// For a whole job. Running a payout and releasing holds can be of any size, so there it is for each answer.
    pub patience: Duration,
    /// Q2: every job adds what it sees, also if it fails.
    pub token: ReadToken,
}

/// An authorization, and the key that may debit under it.
#[derive(Clone, Copy)]
pub struct Authority<'a> {
    pub account: Address,
    pub id: OperationId,
    pub key: &'a SecretKey,
}

/// A key that may spend from an account: its owner's, or that of a card.
#[derive(Clone, Copy)]
pub struct Spender<'a> {
    pub account: Address,
    /// None for the owner.
    pub under: Option<OperationId>,
    pub key: &'a SecretKey,
}

impl<'a> From<Authority<'a>> for Spender<'a> {
    fn from(Authority { account, id, key }: Authority<'a>) -> Self {
        Self { account, under: Some(id), key }
    }
}
