//! N3: searchable history belongs here, and not to the validators.
//!
//! [`follow`] fetches each shard's final blocks, verifies and executes them, and writes what they did to a SQL database.
//! An [`Archive`] answers questions from that database, and knows when it is too far behind to answer them.
//! `docs/archive.md` is the manual.

mod archived;
mod busy;
pub mod calendar;
mod catalog;
mod error;
mod files;
#[cfg(feature = "fixtures")]
pub mod fixtures;
mod follow;
mod holds;
mod housekeeper;
mod inquiry;
mod listings;
mod partitions;
mod progress;
mod query;
pub mod record;
mod scribe;
mod seal;
mod sql;
mod subtrees;
mod sums;
mod timeline;
mod watch;

pub use archived::{ArchivedOperation, ArchivedTransfer};
pub use error::{Error, patiently, pause_after};
pub use follow::{Settings, Share, follow, index_once};
pub use housekeeper::{Folder, Housekeeper, Keeping, MAX_PARTITIONS, Pause};
pub use inquiry::{Inquiry, Witnesses};
pub use progress::Progress;
pub use query::{
    Absence, Archive, ArchivedAuthorization, Cursor, Direction, Freshness, Grouping, Layout, MAX_PIECES_AT_ONCE,
    Movement, Newest, Origin, PROOF_PATIENCE, Page, ProvenBalance, Statement, Totals,
};
pub use query::{Effective, Forward, Landed, Reach, Replay, Signed, Stretch, Unplaced, follows};
pub use query::{EventCursor, Events};
pub use scribe::{IfMissing, Indexer};
pub use sql::{Database, Location, MAX_READERS, MIN_PATIENCE, restore, time_left, within};
pub use watch::{Findings, Watch};

fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}
