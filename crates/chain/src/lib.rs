//! One shard's replicated state: it executes blocks, and knows nothing of how they are agreed on.
//!
//! A [`Chain`] is the final state and the tree of [`Executed`] blocks above it. Each of those has its own persistent
//! copy of all that execution reads, so speculation is undone by dropping it. What only grows at one end (the memory of
//! M3, the streams' backlogs) is kept once, for final blocks alone.
//!
//! Nothing here has a socket, a file, a thread or a clock.

mod absence;
mod admission;
mod backlog;
mod chain;
mod charters;
mod checking;
mod departure;
mod dependencies;
mod draft;
mod duties;
mod effects;
mod epoch;
mod error;
mod executed;
mod execution;
mod extension;
mod fingerprints;
mod handover;
mod ids;
mod keys;
mod machine;
mod marks;
mod memory;
mod operations;
mod orders;
mod places;
mod precedence;
mod proofs;
mod repeats;
mod sealing;
mod skimming;
mod snapshot;
mod standstill;
mod state;
mod streams;
mod vetting;

pub use admission::{Admission, Candidate};
pub use chain::{Chain, Finalized};
pub use departure::READ_PER_SENT;
pub use draft::Draft;
pub use effects::Effect;
pub use epoch::{KeyChanges, MAX_OPTIONAL_REJOINS, REJOIN_INTERVAL, Rejoined, TOO_MANY_REJOINS};
pub use error::{BadBlock, BadOpening, BadSnapshot, Rejected};
pub use executed::Executed;
pub use keys::MAX_SWEPT;
pub use ledger::Pipeline;
pub use memory::{MAX_RENEWED, MAX_STEP, MAX_STEP_WHILE_AHEAD, PROBATION, Recalled};
pub use skimming::Skimmable;
pub use snapshot::{Changes, LogNote, Preface, Restore, Snapshot, Unpacked, Unsaved, Update};
pub use streams::{Acknowledged, LONG_BACKLOG, MAX_BACKLOG, MAX_TOTAL_BACKLOG};
