//! One validator's whole behaviour, with no sockets, files, threads or clocks: the node and the simulator both drive
//! this very code through [`Core`].
//!
//! A fare comes in at `clients`, waits in the `mempool`, is put in a block by the `proposer`, is agreed on by
//! [`consensus::Replica`], is written down by `storage`, and leaves `clients` again as a receipt. Its credit goes on by
//! the `relay`.

mod catch_up;
mod clients;
mod config;
mod event;
mod forwarder;
mod history;
mod intake;
mod io;
mod membership;
mod mempool;
mod outbox;
mod proposer;
mod rations;
mod relay;
mod replay;
mod server;
mod storage;
mod validator;

pub use config::Config;
pub use event::Event;
pub use io::{Acquaintances, ClientId, Core, Handover, Input, LogRecord, Output, ReadId, Roster, WriteId};
pub use replay::{Decoded, Replay, Setup};
pub use storage::pieces::Piece;
pub use storage::record::{Stored, first_record};
pub use validator::Validator;
