//! D3, D4: archives' records as sources. Each is indexed anew, from the snapshots below the base.

use crate::{Remains, States};
use anyhow::{Context, Result, ensure};
use archive::Location;
use archive::record::Record;
use fleet::{Cut, Network, OnProgress};
use std::path::{Path, PathBuf};

impl Remains {
    /// `places` are records' folders, or their stores. Without an earlier export, the first one's snapshots are the base.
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
            let added = self.add_record(place, network, &index, progress);
            added.with_context(|| format!("cannot use the record {}", place.display()))?;
        }
        Ok(())
    }

    fn add_record(&mut self, place: &Path, network: &Network, index: &Path, progress: OnProgress) -> Result<()> {
        let (genesis, record) = (network.genesis(), Record::open(place, network.genesis().network)?);
        ensure!(!record.shards_with_snapshots()?.is_empty(), "there is none, or it lacks its folder `snapshots`");
        if self.from.is_none() {
            let (states, base) = (States::default(), index.with_extension("base"));
            record.fitting_states(genesis)?.into_iter().for_each(|chain| states.add(&chain));
            std::fs::create_dir(&base)?;
            states.export(genesis)?.write(&base, progress)?;
            self.from = Some(base);
        }
        let ends = self.from.as_deref().map(Cut::of_export).transpose()?.map(|it| it.shards).unwrap_or_default();
        let (base, location) = (Vec::from_iter(ends.iter().map(|it| it.height)), Location::Local(index.into()));
        archive::index_once(&record, genesis, &base, location.clone())?;
        self.archives.push(location);
        Ok(())
    }
}
