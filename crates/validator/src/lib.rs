//! One validator's whole behaviour, with no sockets, files, threads or clocks: the node and the simulator both drive
//! this very code through [`Core`].
//!
//! A fare comes in at the `desk`, waits in the `pool`, is put in a block by the `proposer`, is agreed on by
//! [`consensus::Replica`] over the `block_tree`, is written down by `durability`, and leaves the `desk` again as a
//! receipt. Its credit goes on by the `relay`.

mod backfill;
mod base;
mod block_tree;
mod budget;
mod catch_up;
mod config;
mod crowding;
mod desk;
mod detours;
mod durability;
mod event;
mod forwarder;
mod intake;
mod io;
mod outbox;
mod oversight;
mod pacer;
mod pieces;
mod pool;
mod proposer;
mod rations;
mod relay;
mod replay;
mod retention;
mod roster;
mod server;
mod validator;

pub use config::Config;
pub use crowding::{Crowding, Restraint};
pub use event::Event;
pub use io::{Acquaintances, ClientId, Core, Handover, Input, LogRecord, Output, ReadId, Roster, WriteId};
pub use pieces::Piece;
pub use replay::{Replay, Setup, Stored, first_record};
pub use validator::Validator;
