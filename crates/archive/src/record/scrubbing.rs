//! Files are read long before anyone needs them, so that damage is found while validators, a backup or another archive
//! can mend it.

use super::files::{Frames, SEGMENTS, SNAPSHOTS, Seal, number_in, segment_name, why_of};
use super::frame::Kind;
use super::snapshots::{block_in, height_in, pattern_of};
use super::{Entry, Record, Tips};
use crate::{Error, calendar};
use protocol::{Height, ShardId};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

const FILES_IN_A_ROW: usize = 1_000;
/// No entry that names a snapshot is longer, so longer ones need not be decoded.
const MAX_TIP_BYTES: u32 = 4 << 10;

/// A file without which the blocks after it cannot be executed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    Segment(u64),
    /// One that a base or a gap goes on from.
    Snapshot(ShardId, Height),
}

impl Need {
    pub fn name(self) -> String {
        match self {
            Self::Segment(number) => segment_name(number),
            Self::Snapshot(shard, height) => pattern_of(shard, height),
        }
    }

    pub(super) fn named(name: &str) -> Option<Self> {
        match Vec::from_iter(name.split('/'))[..] {
            [SEGMENTS, _, file] => number_in(file, ".segment").map(Self::Segment),
            [SNAPSHOTS, shard, file] if file.ends_with('*') => {
                Some(Self::Snapshot(shard.parse().ok()?, height_in(file)?))
            }
            _ => None,
        }
    }
}

/// Of a file that is whole.
#[derive(Default)]
pub(super) struct Reading {
    pub is_mended: bool,
    /// Those that its entries go on from.
    pub snapshots: Vec<Need>,
    /// Empty if the next segment does not tell.
    pub tips_after: Tips,
    heights: BTreeMap<ShardId, Height>,
    seal: Option<Seal>,
    bytes: u64,
}

impl Record {
    /// Reads every sealed file. `found` is told of each, with its size or what is wrong with it, and says whether to go on.
    /// It fails only while the store is away.
    pub fn scrub(&self, mut found: impl FnMut(PathBuf, Result<u64, String>) -> bool) -> Result<(), Error> {
        let mut base = None;
        if let Some(name) = self.name_of_base()? {
            let verdict = self.judge(&name, || self.base())?;
            found(self.path_of(&name), verdict.as_ref().map(|_| 0).map_err(|why| why_of(why.clone())));
            base = verdict.ok().flatten();
        }
        let starts = base.iter().flat_map(|it| &it.starts);
        let mut needs =
            Vec::from_iter(starts.filter_map(|(&it, start)| Some(Need::Snapshot(it, start.snapshot?.height))));
        let (oldest, sealed) = (self.first_segment()?, self.sealed()?);
        let end = self.unsealed()?.first().copied().max(sealed.map(|all| all.end() + 1)).unwrap_or_default();
        let mut files = Vec::from_iter((oldest..end).map(|it| (segment_name(it), it)));
        for folder in self.list(SNAPSHOTS)? {
            files
                .extend(self.list(&folder)?.into_iter().filter_map(|it| Some((it.clone(), block_in(&it)?.0.height.0))));
        }
        // It begins anywhere, or an archive that is often restarted would never reach the last.
        let first = calendar::now().0 as usize % files.len().max(1) / FILES_IN_A_ROW * FILES_IN_A_ROW;
        files.rotate_left(first);
        for (name, number) in files {
            let read_alone = || self.judge(&name, || self.read_whole(&name, number));
            let verdict = match Need::named(&name) {
                // Custody keeps a find only while `examine` agrees. Whether it fits a faulty neighbour says nothing of it.
                Some(segment) => match self.examine(segment)? {
                    Err(_) if number + 1 < end && self.lacks(Need::Segment(number + 1))? => read_alone()?,
                    verdict => verdict,
                },
                None => read_alone()?,
            };
            if let Ok(reading) = &verdict {
                needs.extend(&reading.snapshots);
            }
            if !found(self.path_of(&name), verdict.map(|it| it.bytes).map_err(why_of)) {
                break;
            }
            // No listing shows that one of these is lost.
            for need in needs.drain(..) {
                found(self.path_of(&need.name()), self.examine(need)?.map(|it| it.bytes).map_err(why_of));
            }
        }
        Ok(())
    }

    /// Reads it whole. A segment must also lead to the next one. It fails only while the store is away.
    pub(super) fn examine(&self, need: Need) -> Result<Result<Reading, Error>, Error> {
        let name = need.name();
        self.judge(&name, || match need {
            Need::Snapshot(shard, height) => {
                let found = self.named_snapshots(shard)?.into_iter().find(|it| it.0.height == height);
                self.read_whole(&found.ok_or_else(|| self.missing(&name))?.2, height.0)
            }
            Need::Segment(number) => {
                let mut reading = self.read_whole(&name, number)?;
                // If its head cannot be read, the next one is a hole itself.
                if let Ok(Some(next)) = self.head(number + 1) {
                    if Some(next.previous) != reading.seal.map(|it| it.check) {
                        let why = "the segment after it does not follow it, so one is of another record".into();
                        return Err(Error::File { path: self.path_of(&name), why });
                    }
                    // A segment that was made again has the lost one's checksum, but its blocks may end elsewhere.
                    let reached = |shard| reading.heights.get(shard).copied().unwrap_or_default();
                    for (shard, _) in next.tips.iter().filter(|(shard, tip)| reached(shard) < tip.id.height) {
                        if !self.end_of(number)?.1.get(shard).is_some_and(|it| it.has_ended) {
                            let why = format!("its blocks of shard {shard} end before those of the next one begin");
                            return Err(Error::File { path: self.path_of(&name), why });
                        }
                    }
                    reading.tips_after = next.tips;
                }
                Ok(reading)
            }
        })
    }

    /// A file is to blame only if it fails twice, with the store answering in between. One that is deleted is fine.
    pub(crate) fn judge<T: Default>(
        &self,
        name: &str,
        mut read: impl FnMut() -> Result<T, Error>,
    ) -> Result<Result<T, Error>, Error> {
        let answers = || self.store.as_ref().map_or(Ok(()), |store| store.require_answering());
        if let Ok(found) = read() {
            return Ok(Ok(found));
        }
        if self.is_deleted(name) {
            return Ok(Ok(T::default()));
        }
        answers()?;
        match read() {
            Err(why @ (Error::File { .. } | Error::Storage(_))) => answers().map(|()| Err(why)),
            read => read.map(Ok),
        }
    }

    fn read_whole(&self, name: &str, number: u64) -> Result<Reading, Error> {
        let frames: Frames = self.frames(name, number)?.ok_or_else(|| self.missing(name))?;
        let (mut snapshots, mut heights) = (Vec::new(), BTreeMap::new());
        let seal = frames.scan(|frame| {
            match frame.kind {
                Kind::Head => heights.extend(frame.head()?.tips.into_iter().map(|(shard, tip)| (shard, tip.id.height))),
                Kind::Entry => {
                    heights.insert(frame.shard, frame.height);
                    if frame.position.len <= MAX_TIP_BYTES
                        && let Entry::Base(tip) | Entry::Gap(tip) = frame.entry()?
                    {
                        snapshots.push(Need::Snapshot(frame.shard, tip.id.height));
                    }
                }
                Kind::Part | Kind::Seal => {}
            }
            Ok(())
        })?;
        Ok(Reading {
            is_mended: seal.is_mended,
            snapshots,
            tips_after: Tips::new(),
            heights,
            seal: Some(seal),
            bytes: frames.len,
        })
    }

    /// Whether it is missing or damaged now.
    pub fn lacks(&self, need: Need) -> Result<bool, Error> {
        self.examine(need).map(|verdict| verdict.is_err())
    }

    /// The need that a path of [`Record::scrub`] stands for.
    pub(crate) fn need_at(&self, path: &Path) -> Option<Need> {
        Need::named(path.strip_prefix(self.path_of("")).ok()?.to_str()?)
    }

    /// Whether it is in the folder, and is not to stay there.
    pub(super) fn awaits_store(&self, need: Need) -> Result<bool, Error> {
        let (names, number) = match need {
            Need::Segment(number) => (vec![need.name()], number),
            Need::Snapshot(shard, height) => {
                let names = self.list_local(&format!("{SNAPSHOTS}/{shard}"))?.into_iter();
                (names.filter(|name| height_in(name) == Some(height)).collect(), height.0)
            }
        };
        // A damaged one will never leave.
        Ok(names.iter().any(|name| self.is_on_its_way(name) && self.read_whole(name, number).is_ok()))
    }
}
