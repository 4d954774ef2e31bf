//! N3: a validator's write-ahead log and its snapshots. Both hold opaque bytes, in the checksummed pages of `page.rs`.
//!
//! Everything here works on a [`Disk`] and has no threads or clocks, so the simulator runs the same recovery as
//! production does. Work that must stay off the voting path is handed out as values ([`Chore`], [`LogRead`],
//! [`SnapshotWriter`]), which the owner runs where it likes.

mod disk;
mod error;
mod ext4;
mod folder;
mod log;
#[cfg(feature = "fixtures")]
mod memory;
mod page;
mod ring;
mod snapshot;

pub use disk::{Disk, DiskFile, FileKind, PAGE_BYTES, Page, Write};
pub use error::Error;
pub use folder::{Folder, FolderFile};
pub use log::{Chore, ChoreDone, Config, Damage, END_FILES, Log, LogRead, SegmentSurvey};
#[cfg(feature = "fixtures")]
pub use memory::{MemoryDisk, MemoryFile};
pub use snapshot::{SnapshotReader, SnapshotWriter, changes, prune_changes, prune_snapshots, snapshot_part, snapshots};
