//! D4: the index of a stopped archive may have lost its last writes, which its record has.

use crate::Remains;
use anyhow::{Context, Result, ensure};
use archive::record::Record;
use archive::{Archive, Location};
use fleet::{Network, OnProgress};
use std::path::{Path, PathBuf};

impl Remains {
    /// Adds the records that were `named`, and the one beside each index that ends before it. Returns what the operator must be
    /// told. See [`Self::add_records`] for `scratch`.
    pub fn add_needed_records(
        &mut self,
        named: &[PathBuf],
        network: &Network,
        scratch: &Path,
        progress: OnProgress,
    ) -> Result<Vec<String>> {
        let (indexes, mut warnings) = (self.archives.clone(), Vec::new());
        self.add_records(named, network, scratch, progress)?;
        for (number, index) in indexes.iter().enumerate().filter(|(_, it)| matches!(it, Location::Local(_))) {
            let (archive, beside) = (Archive::new(index.clone(), network.genesis().clone()), index.record()?);
            let ending = archive.is_cut_short().with_context(|| format!("cannot use the archive {index}"))?;
            let Some(is_cut_short) = ending.filter(|_| !named.iter().any(|it| is_same(it, &beside))) else { continue };
            let damage = is_cut_short
                .then(|| format!("the end of {index} is damaged, so it may lack payments that it has shown"));
            let loss = match lacks_payments(&archive, &beside) {
                Ok(Some(false)) => None,
                Ok(Some(true)) => {
                    let scratch = scratch.join(format!("beside-{number}"));
                    std::fs::create_dir(&scratch)?;
                    warnings.push(format!("{index} lacks its last payments, so {} is read too", beside.display()));
                    self.add_records(&[beside], network, &scratch, progress).err().map(|why| format!("{why:#}"))
                }
                Ok(None) => damage,
                Err(why) => {
                    warnings.push(format!("cannot tell whether {} has more than {index}: {why}", beside.display()));
                    damage
                }
            };
            if let Some(why) = loss {
                ensure!(
                    self.accepts_gaps || !named.is_empty(),
                    "{why}. Add an archive's --record, or --accept-gaps if none is left"
                );
                warnings.push(why);
            }
        }
        Ok(warnings)
    }
}

fn is_same(one: &Path, other: &Path) -> bool {
    one.canonicalize().is_ok_and(|one| other.canonicalize().is_ok_and(|other| one == other))
}

/// None if there is no record there.
fn lacks_payments(archive: &Archive, place: &Path) -> Result<Option<bool>, archive::Error> {
    let record = Record::open(place, archive.genesis().network)?;
    (!record.shards_with_snapshots()?.is_empty()).then(|| archive.lacks_payments_of(&record)).transpose()
}
