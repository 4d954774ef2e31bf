//! Reads every listed file from the disk, over and over, so that damage is found while another copy can still mend it.

use super::{Housekeeper, Pause, go_on};
use crate::catalog::Contents;
use crate::files::FileName;
use crate::{Error, Findings, calendar, lock};
use std::time::Instant;

/// It rests so many times as long as it has read.
const REST: u32 = 19;

impl Housekeeper {
    /// One pass. It begins at any volume, or an archive that is often restarted would never reach the last ones.
    pub fn scrub(&self, findings: &Findings, pause: Pause) -> Result<(), Error> {
        let listed = || {
            Ok::<_, Error>(Vec::from_iter(
                Contents::load(&self.database.view())?.volumes.iter().flat_map(|it| it.files),
            ))
        };
        let (mut files, path) = (listed()?, |file: &FileName| file.volume.path(&self.path, file.kind));
        let is_ours = |damaged: &std::path::PathBuf| damaged.starts_with(&self.path);
        lock(&findings.damaged_files).retain(|it| !is_ours(it) || files.iter().any(|file| path(file) == *it));
        let first = calendar::now().0 as usize % files.len().max(1);
        files.rotate_left(first);
        for file in &files {
            let mut began = Instant::now();
            let mut rest = || {
                pause(began.elapsed() * REST);
                began = Instant::now();
                go_on(pause)
            };
            match self.verify(*file, &mut rest) {
                Ok(()) => drop(lock(&findings.damaged_files).remove(&path(file))),
                // It has been merged meanwhile.
                Err(_) if !listed()?.contains(file) => {}
                Err(why @ Error::File { .. }) => {
                    tracing::error!("{why}");
                    lock(&findings.damaged_files).insert(path(file));
                }
                Err(why) => return Err(why),
            }
        }
        Ok(())
    }
}
