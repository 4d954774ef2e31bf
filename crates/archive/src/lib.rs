//! N3: searchable history belongs here, and not to the validators.
//!
//! [`follow`] fetches each shard's final blocks into the [`record`], executes them, and writes what they did to an index.
//! An [`Archive`] answers questions from that index, and knows when it is too far behind to answer them.
//! `docs/archive.md` is the manual.

mod archived;
mod balances;
mod busy;
pub mod calendar;
mod catalog;
mod deadline;
mod error;
mod files;
#[cfg(feature = "fixtures")]
pub mod fixtures;
mod follow;
mod holds;
mod horizon;
mod housekeeper;
mod index;
mod inquiry;
mod link;
mod location;
mod locked;
mod migration;
mod progress;
mod query;
pub mod record;
mod scribe;
mod subtrees;
mod sums;
mod timeline;
mod watch;

pub use archived::{ArchivedOperation, ArchivedTransfer};
pub use deadline::{MIN_PATIENCE, time_left, within};
pub use error::{Error, patiently, pause_after};
pub use follow::{Settings, Share, catch_up, follow, index_once, reindex};
pub use housekeeper::{Housekeeper, Keeping, Pause, Retention};
pub use index::{Database, give_way};
pub use inquiry::{Inquiry, Witnesses};
pub use link::{Listening, Readers};
pub use location::Location;
pub use migration::{Folders, Show};
pub use progress::Progress;
pub use query::{
    Absence, Archive, ArchivedAuthorization, Cursor, Direction, Freshness, Grouping, Layout, Movement, Newest, Origin,
    PROOF_PATIENCE, Page, ProvenBalance, Statement, Totals,
};
pub use query::{Cutoff, EventCursor, Events};
pub use query::{Effective, Forward, Landed, Reach, Replay, Signed, Stretch, Unplaced, follows};
pub use scribe::{IfMissing, Indexer};
pub use watch::{Findings, Watch};

fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}
