//! How long a wrapped validator has waited for each sync. A disk that others stall sets the tail of the fares' waits.

use protocol::{Moment, Now, Time};
use std::fs::{self, File};
use std::io::Write;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use validator::{Input, Output};

/// In the validator's folder: for each sync, when it ended and how many microseconds it took.
const FILE: &str = "syncs";
const SAVED_EVERY: Duration = Duration::from_secs(1);

pub struct SyncWaits {
    path: PathBuf,
    unsynced_since: Option<Instant>,
    unsaved: Vec<u8>,
    saved_at: Moment,
}

impl SyncWaits {
    pub fn new(folder: &Path) -> Self {
        Self { path: folder.join(FILE), unsynced_since: None, unsaved: Vec::new(), saved_at: Moment(0) }
    }

    /// The node makes a turn's writes as soon as that has ended.
    pub fn note_outputs(&mut self, outputs: &[Output]) {
        if outputs.iter().any(|output| matches!(output, Output::Write(..))) {
            self.unsynced_since.get_or_insert_with(Instant::now);
        }
    }

    pub fn note_input(&mut self, input: &Input, now: Now) {
        let Some(since) = self.unsynced_since.take_if(|_| matches!(input, Input::Synced(_))) else { return };
        self.unsaved.extend([now.time.0, since.elapsed().as_micros() as u64].map(u64::to_le_bytes).as_flattened());
        if now.moment >= self.saved_at + SAVED_EVERY {
            // A run may fill the disk on purpose.
            let _ =
                File::options().append(true).create(true).open(&self.path).map(|mut it| it.write_all(&self.unsaved));
            (self.unsaved, self.saved_at) = (Vec::new(), now.moment);
        }
    }
}

/// In microseconds. Those of the last second may be missing.
pub fn sync_waits(folder: &Path, ended: RangeInclusive<Time>) -> Vec<u64> {
    let bytes = fs::read(folder.join(FILE)).unwrap_or_default();
    let syncs = bytes.as_chunks().0.as_chunks().0.iter().map(|sync| sync.map(u64::from_le_bytes));
    syncs.filter(|&[at, _]| ended.contains(&Time(at))).map(|[_, wait]| wait).collect()
}
