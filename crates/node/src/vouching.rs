//! R6: the two things that an operator can say of a stopped validator's disk. Each is written down, and so acts once.

use crate::bookmark::{Bookmark, BookmarkFile, LogEnd};
use crate::folder::{OLD_COPY_FILE, lock_data, read_opening};
use crate::{DATA_FOLDER, Error, KEY_FILE, NodeConfig, Recovered, key_file};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use store::Disk;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word {
    /// This disk is the newest that its key has written. If that is wrong, the validator counts as a liar.
    Current,
    /// This disk is lost, but in its shard the liars and the lost or old disks are together at most four.
    Muster,
}

pub fn vouch(folder: &Path, word: Word) -> Result<(), Error> {
    let (config, key_path) = (NodeConfig::load(folder)?, folder.join(KEY_FILE));
    let key = key_file::read(&key_path)?.public();
    if std::fs::metadata(&key_path).is_ok_and(|it| it.uid() != rustix::process::geteuid().as_raw()) {
        return Err(Error::AnothersBookmark(folder.to_owned()));
    }
    let genesis = Arc::new(crate::read_genesis(&folder.join(&config.genesis))?);
    let disk = lock_data(folder, key)?;
    let opening = || read_opening(folder, &config, genesis.clone(), || ());
    let mut found = crate::recover(disk.clone(), config.store.clone(), &genesis, config.shard, opening, || ())?;
    let mark = folder.join(DATA_FOLDER).join(OLD_COPY_FILE);
    if mark.exists() {
        found.replay.distrust();
    }
    BookmarkFile::open(key, folder)?.change(|bookmark| found.vouch(word, bookmark))??;
    if mark.exists() {
        disk.remove(OLD_COPY_FILE).and_then(|()| disk.sync_names()).map_err(Error::file("remove", &mark))?;
    }
    Ok(())
}

impl<D: Disk> Recovered<D> {
    pub fn vouch(mut self, word: Word, bookmark: &mut Bookmark) -> Result<(), Error> {
        self.judge(bookmark);
        let record = match (word, self.replay.is_lost()) {
            (Word::Current, true) => return Err(Error::KnownLost),
            (Word::Muster, false) => return Err(Error::NotLost),
            (Word::Current, false) => self.replay.trusted(),
            (Word::Muster, true) => validator::Stored::Admitted,
        };
        let record = record.to_record();
        self.log.append([(record.height, &record.bytes[..])])?;
        bookmark.after_sync(LogEnd::new(self.log.batches(), &record.bytes));
        Ok(())
    }
}
