//! Files are read long before anyone needs them, so that damage is found while a backup or another archive can mend it.

use super::Record;
use super::files::{SNAPSHOTS, segment_name};
use super::frame::Kind;
use super::snapshots::block_in;
use crate::Error;
use std::path::PathBuf;

impl Record {
    /// Reads every sealed file. `found` is told of each, with its size or what is wrong with it, and says whether to go on.
    pub fn scrub(&self, mut found: impl FnMut(PathBuf, Result<u64, String>) -> bool) -> Result<(), Error> {
        let mut files = Vec::from_iter(self.sealed()?.into_iter().flatten().map(|it| (segment_name(it), it)));
        for folder in self.list(SNAPSHOTS)? {
            files.extend(self.list(&folder)?.into_iter().filter_map(|it| Some((it.clone(), block_in(&it)?.height.0))));
        }
        let mut seal = None;
        for (name, number) in files {
            let previous = seal.take();
            let checked = self.frames(&name, number).and_then(|frames| {
                let frames = frames.ok_or_else(|| self.missing(&name))?;
                seal =
                    Some(
                        frames
                            .scan(|frame| match (frame.kind, previous) {
                                (Kind::Head, Some(seal)) if frame.head()?.previous != seal => Err(frames
                                    .error("it does not follow the segment before it, so one is of another record")),
                                _ => Ok(()),
                            })?
                            .check,
                    );
                Ok(frames.len)
            });
            let verdict = match checked {
                Err(Error::File { why, .. }) => Err(why),
                checked => Ok(checked?),
            };
            if !found(self.path_of(&name), verdict) {
                break;
            }
        }
        Ok(())
    }
}
