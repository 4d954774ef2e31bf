//! A validator's disk. The log, the snapshot files and start-up are the node's own, on a disk in memory.

use super::SHARD;
use chain::{Chain, Snapshot};
use node::{Bookmark, LogEnd, Word};
use protocol::{Genesis, Height};
use ridgeline_validator::{Input, Output, Replay};
use std::sync::Arc;
use store::{Log, MemoryDisk, SnapshotWriter};

pub type Disk = MemoryDisk;

pub struct Storage {
    pub disk: Disk,
    /// R5: in the memory of the machine that the disk is in.
    pub bookmark: Bookmark,
    log: Log<Disk>,
    saving: Option<Snapshot>,
}

fn config() -> store::Config {
    store::Config { segment_bytes: 256 << 10, ..store::Config::default() }
}

/// R3: a disk that is made together with its key. Any other empty disk is a lost one.
pub fn new_disk() -> (Disk, Bookmark) {
    let (disk, mut bookmark) = (Disk::default(), Bookmark::default());
    bookmark.after_sync(node::format(disk.clone(), config()).unwrap());
    (disk, bookmark)
}

/// The one that was in memory when this disk was the newest.
pub fn bookmark_of(disk: &Disk, genesis: &Arc<Genesis>) -> Bookmark {
    let (base, mut bookmark) = (Chain::stateless(genesis.clone(), SHARD), Bookmark::default());
    bookmark.after_sync(
        node::recover(disk.copy(), config(), genesis, Some(SHARD), || Ok(base.clone()), || ()).unwrap().end,
    );
    bookmark
}

impl Storage {
    /// Reads the newest snapshot, or else starts from `base`, and replays the log on it.
    pub fn recover(disk: Disk, mut bookmark: Bookmark, genesis: &Arc<Genesis>, base: Chain) -> (Self, Replay) {
        let mut found =
            node::recover(disk.clone(), config(), genesis, Some(SHARD), || Ok(base.clone()), || ()).unwrap();
        found.judge(&mut bookmark);
        (Self { disk, bookmark, log: found.log, saving: None }, found.replay)
    }

    /// The process must have stopped, and is started afresh from the disk and the bookmark.
    pub fn vouch(&mut self, word: Word, genesis: &Arc<Genesis>, base: Chain) -> Result<(), node::Error> {
        node::recover(self.disk.clone(), config(), genesis, Some(SHARD), || Ok(base.clone()), || ())?
            .vouch(word, &mut self.bookmark)
    }

    /// Does what an output asks of the disk, and gives the answer that the node gives at once.
    pub fn carry_out(&mut self, output: Output) -> Option<Input> {
        match output {
            Output::Write(id, records) => {
                self.log.append(records.iter().map(|record| (record.height, &record.bytes[..]))).unwrap();
                self.bookmark.after_sync(LogEnd::new(self.log.batches(), &records.last().unwrap().bytes));
                self.log.do_chore().unwrap();
                return Some(Input::Synced(id));
            }
            Output::ReadLog { id, from, max_bytes } => {
                return Some(Input::LogRead(id, self.log.read(from, max_bytes).run().unwrap()));
            }
            Output::ReadSnapshot(id, part) => {
                return Some(Input::SnapshotRead(id, store::snapshot_part(&self.disk, part.height, part.index).ok()));
            }
            Output::SaveSnapshot(snapshot) => assert!(self.saving.replace(snapshot).is_none()),
            Output::SaveChanges(changes) => node::save_changes(&self.disk, changes).unwrap(),
            Output::SurveyLog => return Some(Input::Surveyed(self.log.survey().run())),
            Output::Prune(height) => {
                self.log.prune(height);
                store::prune_snapshots(&self.disk, height).unwrap();
            }
            _ => {}
        }
        None
    }

    /// The node saves snapshots on another thread, so a story can strike before one is on disk.
    pub fn finish_snapshot(&mut self) -> Option<Input> {
        let snapshot = self.saving.take()?;
        let mut file = SnapshotWriter::begin(&self.disk, snapshot.height(), snapshot.parts()).unwrap();
        while let Some(index) = file.next_part() {
            file.add(&snapshot.part(index).unwrap()).unwrap();
        }
        file.finish().unwrap();
        Some(Input::SnapshotSaved(snapshot.height()))
    }

    pub fn records(&self) -> Vec<Vec<u8>> {
        self.log.read(Height(0), usize::MAX).run().unwrap()
    }
}
