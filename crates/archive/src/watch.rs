//! An archive's metrics, health and readiness. They are read from its database, so they tell what is really written.

use crate::{Archive, Freshness, Progress, Settings, Share, calendar, lock, within};
use monitor::{Sheet, Subject};
use protocol::Genesis;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(3);

/// What the process has found out, and its database does not say.
#[derive(Default)]
pub struct Findings {
    /// N3: whether it is a copy of the history that validators may count.
    pub(crate) may_sign: Mutex<bool>,
    pub(crate) damaged_files: Mutex<BTreeSet<PathBuf>>,
}

pub struct Watch {
    findings: Arc<Findings>,
    has_key: bool,
    archive: Archive,
    share: Share,
}

impl Watch {
    pub fn new(genesis: Arc<Genesis>, settings: &Settings) -> Self {
        Self {
            archive: Archive::new(settings.database.clone(), genesis),
            share: settings.share,
            findings: settings.findings.clone(),
            has_key: settings.key.is_some(),
        }
    }

    /// Of the shards that it should be following.
    fn progress(&self) -> Result<Vec<Progress>, String> {
        let mut shards = within(PATIENCE, || self.archive.progress()).map_err(|why| why.to_string())?;
        shards.retain(|progress| self.share.has(progress.shard) && !progress.retired);
        Ok(shards)
    }
}

impl Subject for Watch {
    /// It outlasts its database and its validators, and ends by itself when it cannot go on.
    fn health(&self) -> Result<(), String> {
        Ok(())
    }

    fn readiness(&self) -> Result<(), String> {
        let is_behind = |progress: &Progress| Freshness { as_of: progress.time, whole_since: None }.is_behind();
        match self.progress()?.into_iter().find(is_behind) {
            Some(Progress { shard, height, .. }) => {
                Err(format!("it is behind: it has shard {shard} up to height {height}"))
            }
            None => Ok(()),
        }
    }

    fn metrics(&self, sheet: &mut Sheet) -> Result<(), String> {
        let (shards, now) = (self.progress()?, calendar::now());
        let heights = shards.iter().map(|progress| (progress.shard, progress.height.0 as f64));
        sheet.gauges("ridgeline_archive_height", "Of the last block written", "shard", heights);
        let lags = shards.iter().map(|progress| (progress.shard, now.since(progress.time).as_secs_f64()));
        sheet.gauges("ridgeline_archive_lag_seconds", "The age of the last block written", "shard", lags);
        let help = "1 while it signs for nothing, since it is not known to be a separate copy";
        sheet.gauge("ridgeline_archive_not_apart", help, f64::from(self.has_key && !*lock(&self.findings.may_sign)));
        let damaged = lock(&self.findings.damaged_files).len();
        sheet.gauge("ridgeline_archive_damaged_files", "History files that are damaged or missing", damaged as f64);
        Ok(())
    }
}
