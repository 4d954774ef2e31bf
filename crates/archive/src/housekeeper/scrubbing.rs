//! Reads every listed file from the disk, over and over, so that damage is found while another copy can still mend it.

use super::folder::{Folder, Pause};
use crate::files::Volume;
use crate::files::schema::Kind;
use crate::{Error, Findings, calendar, lock};
use std::time::Instant;

/// It rests so many times as long as it has read.
const REST: u32 = 19;

impl Folder {
    /// One pass. It begins at any volume, or an archive that is often restarted would never reach the last ones.
    pub fn scrub(&self, findings: &Findings, pause: Pause) -> Result<(), Error> {
        let mut files = Vec::from_iter(self.volumes()?.into_iter().flat_map(|it| Kind::ALL.map(|kind| (it, kind))));
        let path = |&(volume, kind): &(Volume, Kind)| volume.path(&self.path, kind);
        lock(&findings.damaged_files).retain(|damaged| files.iter().any(|it| path(it) == *damaged));
        let first = calendar::now().0 as usize % files.len().max(1);
        files.rotate_left(first);
        for file in &files {
            let (manifest, mut began, mut goes_on) = (self.manifest(file.0), Instant::now(), true);
            let verdict = manifest.and_then(|manifest| {
                manifest.scrub(&self.path, file.1, || {
                    goes_on = pause(began.elapsed() * REST);
                    began = Instant::now();
                    goes_on
                })
            });
            match verdict {
                Ok(()) if !goes_on => break,
                Ok(()) => drop(lock(&findings.damaged_files).remove(&path(file))),
                // It has been merged meanwhile.
                Err(_) if !self.volumes()?.contains(&file.0) => {}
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
