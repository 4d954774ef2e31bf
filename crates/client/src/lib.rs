//! Pays and reads on a Ridgeline network, and believes nothing that it has not verified.
//!
//! [`Session`] holds all the logic and has no I/O, so the simulator runs the same code as a gate. [`Client`] is
//! a thin shell that drives one over real links.

mod code;
pub mod fresh;
pub mod gate;
mod operation;
mod outgoing;
mod saved;
mod session;
mod shell;
mod signing;
mod submission;
mod token;

pub use code::ErrorCode;
pub use operation::{CommandError, Done, Governed, OpId, Operation, Payment, Question, Read, Subject, Unknown};
pub use outgoing::{outgoing_proxy, outgoing_tls};
pub use saved::{
    AnyReceipt, BadReceipt, LegSummary, MAX_INTRODUCTION_BYTES, OperationSummary, SavedReceipt, Summary, TermsSummary,
};
pub use session::{Checkpoint, Counters, Options, Output, Session};
pub use shell::{AttestedRead, Client, Connector, Lane, TokenShortener, lock_folder};
pub use signing::now;
pub use signing::{new_operation, random_nonce};
pub use submission::Submission;
pub use token::{BadToken, ReadToken};
