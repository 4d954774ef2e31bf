//! D3, D4: archives' records as sources. Each is indexed anew, from the snapshots below the base.

use crate::{Remains, States};
use anyhow::{Context, Result, ensure};
use archive::record::{Entry, Record};
use archive::{Archive, Location};
use fleet::{Cut, Network, OnProgress};
use protocol::{Genesis, Height, ShardId};
use std::path::{Path, PathBuf};
use std::sync::Arc;

impl Remains {
    /// `places` are records' folders, or their stores. Without an earlier export, the first one's snapshots stand for one.
    /// `scratch` must last as long as this does.
    pub fn add_records(
        &mut self,
        places: &[PathBuf],
        network: &Network,
        scratch: &Path,
        progress: OnProgress,
    ) -> Result<()> {
        for (number, place) in places.iter().enumerate() {
            let name = place.file_name().unwrap_or_default().to_string_lossy();
            let index = scratch.join(format!("{number}-{name}.index"));
            let mut add = || {
                let record = Record::open(place, network.genesis().network)?;
                // The folder may still have blocks that never reached the store.
                if let Some(stored) = record.successor()? {
                    self.add_record(stored, network, &index.with_extension("stored.index"), progress)?;
                }
                self.add_record(record, network, &index, progress)
            };
            add().with_context(|| format!("cannot use the record {}", place.display()))?;
        }
        Ok(())
    }

    fn add_record(&mut self, record: Record, network: &Network, index: &Path, progress: OnProgress) -> Result<()> {
        let genesis = network.genesis();
        ensure!(
            !record.shards_with_snapshots()?.is_empty(),
            "there is none, or it lacks its folder `snapshots`. If it has just been migrated, give its index with --archive instead"
        );
        if self.from.is_none() {
            let base = index.with_extension("base");
            std::fs::create_dir(&base)?;
            write_base(&record, genesis, &base, progress)?;
            self.from = Some(base);
        }
        let ends = self.from.as_deref().map(Cut::of_export).transpose()?.map(|it| it.shards).unwrap_or_default();
        let (base, mut location) = (Vec::from_iter(ends.iter().map(|it| it.height)), Location::Local(index.into()));
        // First, since its archive may still run.
        let mut heights = record.heights()?;
        archive::index_once(&record, genesis, &base, location.clone())?;
        let lower = below_notices(&record, &base, Archive::new(location.clone(), genesis.clone()))?;
        if lower != base {
            location = Location::Local(index.with_extension("again.index"));
            archive::index_once(&record, genesis, &lower, location.clone())?;
        }
        let written = Archive::new(location.clone(), genesis.clone()).progress()?;
        let has = |shard, height| written.iter().any(|it| it.shard == shard && (it.retired || it.height >= height));
        heights.retain(|&shard, &mut height| !has(shard, height));
        self.stranded.push((location.clone(), heights));
        self.archives.push(location);
        self.records.push(record);
        Ok(())
    }
}

/// An export of the record's newest snapshots that fit together, into an empty folder.
pub(crate) fn write_base(record: &Record, genesis: &Arc<Genesis>, folder: &Path, progress: OnProgress) -> Result<()> {
    let states = States::default();
    record.fitting_states(genesis)?.into_iter().for_each(|chain| states.add(&chain));
    states.export(genesis)?.write(folder, progress)
}

/// G2: an index can tie a retired shard to its notice only if it begins that shard no higher than the notice's height.
/// Lowers `base` for the shards that the `index` which began there could not.
fn below_notices(record: &Record, base: &[Height], index: Archive) -> Result<Vec<Height>> {
    let (written, replay, mut lower) = (index.progress()?, index.replay()?, base.to_vec());
    for (written, height) in written.iter().zip(&mut lower) {
        if written.retired && replay.retired_by(written.shard).is_none() {
            *height = notice_height(record, written.shard, *height)?.map_or(*height, |it| it.min(*height));
        }
    }
    Ok(lower)
}

fn notice_height(record: &Record, shard: ShardId, from: Height) -> Result<Option<Height>> {
    let mut reader = record.read_from(shard, from)?;
    while let Some(frame) = reader.next_past(|_| true)? {
        if frame.shard == shard
            && let Entry::End(directory) = frame.entry()?
        {
            return Ok(directory.retirement(shard).map(|it| it.history.height));
        }
    }
    Ok(None)
}
