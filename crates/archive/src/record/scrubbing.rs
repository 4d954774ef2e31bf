//! Files are read long before anyone needs them, so that damage is found while a backup or another archive can mend it.

use super::Record;
use super::files::{SNAPSHOTS, segment_name};
use super::frame::{Kind, Position};
use super::snapshots::{block_in, pattern_of};
use crate::{Error, calendar};
use std::path::PathBuf;

const FILES_IN_A_ROW: usize = 1_000;

impl Record {
    /// Reads every sealed file. `found` is told of each, with its size or what is wrong with it, and says whether to go on.
    pub fn scrub(&self, mut found: impl FnMut(PathBuf, Result<u64, String>) -> bool) -> Result<(), Error> {
        let base = match self.base() {
            Err(Error::File { path, why }) => return Ok(_ = found(path, Err(why))),
            base => base?,
        };
        base.iter().for_each(|it| _ = found(self.path_of(&it.name()), Ok(0)));
        // No index can be made without these, and no listing shows that one is lost.
        for (&shard, start) in base.iter().flat_map(|it| &it.starts) {
            let Some(tip) = start.snapshot else { continue };
            let is_there = self.snapshots(shard)?.contains(&tip) || self.base()? != base;
            found(self.path_of(&pattern_of(shard, tip)), if is_there { Ok(0) } else { Err("it is missing".into()) });
        }
        let oldest = base.map_or(0, |it| it.segment);
        let numbers = self.sealed()?.into_iter().flat_map(|found| oldest..=*found.end());
        let mut files = Vec::from_iter(numbers.map(|it| (segment_name(it), it)));
        for folder in self.list(SNAPSHOTS)? {
            files
                .extend(self.list(&folder)?.into_iter().filter_map(|it| Some((it.clone(), block_in(&it)?.0.height.0))));
        }
        // It begins anywhere, or an archive that is often restarted would never reach the last.
        let first = calendar::now().0 as usize % files.len().max(1) / FILES_IN_A_ROW * FILES_IN_A_ROW;
        files.rotate_left(first);
        let mut last_seal = None;
        for (name, number) in files {
            let before = last_seal.take().filter(|it: &Position| it.segment + 1 == number);
            let checked = self.frames(&name, number).and_then(|frames| {
                let frames = frames.ok_or_else(|| self.missing(&name))?;
                let seal = frames.scan(|frame| match before.filter(|_| frame.kind == Kind::Head) {
                    Some(seal) => frames.require_to_follow(&frame.head()?, seal),
                    None => Ok(()),
                })?;
                last_seal = Some(seal).filter(|_| name == segment_name(number));
                Ok(frames.len)
            });
            let verdict = match checked {
                Err(Error::File { .. }) if self.base()?.is_some_and(|it| it.covers(&name)) => continue,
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
