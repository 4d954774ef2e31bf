//! Pays and reads on a Ridgeline network, and believes nothing that it has not verified.
//!
//! [`Session`] holds all the logic and has no I/O, so the simulator runs the same code as a gate. [`Client`] is
//! a thin shell that drives one over real links.

pub mod gate;
mod operation;
mod saved;
mod session;
mod shell;
mod submission;
mod token;

pub use operation::{CommandError, Done, Governed, OpId, Operation, Payment, Question, Read, Subject, Unknown};
pub use saved::{BadReceipt, MAX_INTRODUCTION_BYTES, SavedReceipt, Summary};
pub use session::{Checkpoint, Counters, Options, Output, Session};
pub use shell::{AttestedRead, Client, Connector, Lane, TokenShortener, lock_folder};
pub use submission::Submission;
pub use token::{BadToken, ReadToken};
