//! An archive's metrics, health and readiness. Those of its index are read as any reader does, so they tell what is really written.

use crate::progress::ShardState;
use crate::{Archive, Error, Freshness, Progress, Settings, Share, calendar, lock, within};
use monitor::{Sheet, Subject};
use protocol::{Genesis, Height, ShardId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(3);

/// What the process has found out, and its index does not say.
#[derive(Default)]
pub struct Findings {
    /// N3: whether it is a copy of the history that validators may count.
    pub(crate) may_sign: Mutex<bool>,
    pub(crate) damaged_files: Mutex<BTreeSet<PathBuf>>,
    pub(crate) damaged_record: Mutex<BTreeSet<PathBuf>>,
    /// Whether the last try to delete old history has failed, or was refused.
    pub(crate) is_not_deleting: Mutex<bool>,
    /// The last block of each running shard that is on the record's disk.
    pub(crate) kept: Mutex<BTreeMap<ShardId, (Height, Time)>>,
    /// Of the newest block that is sealed and stored.
    pub(crate) stored_until: Mutex<Option<Time>>,
    /// While the index is far behind the record: what it does, and how many of how many steps are done.
    pub(crate) catching_up: Mutex<Option<(&'static str, u64, u64)>>,
}

impl Findings {
    pub fn catching_up(&self) -> Option<(&'static str, u64, u64)> {
        *lock(&self.catching_up)
    }

    /// Of a file of the record. It is logged once.
    pub(crate) fn note_damage(&self, path: PathBuf, why: String) {
        if lock(&self.damaged_record).insert(path.clone()) {
            tracing::error!("{}", Error::File { path, why });
        }
    }

    pub(crate) fn damaged(&self) -> usize {
        lock(&self.damaged_files).len() + lock(&self.damaged_record).len()
    }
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

    /// Of the shards that it should be following. Each has its last block's own time, which answers stop trusting once it is
    /// old. Only a block that is dated ahead goes by the steady clock (M3), since it would hide any lag.
    fn progress(&self) -> Result<Vec<Progress>, String> {
        let ask = || self.archive.ask(|view, coverage| Ok((coverage.written.clone(), ShardState::load_all(view)?)));
        let (mut shards, stored) = within(PATIENCE, ask).map_err(|why| why.to_string())?;
        for last in stored.iter().map(|it| &it.progress).filter(|it| it.time <= calendar::now()) {
            shards.iter_mut().filter(|it| it.shard == last.shard).for_each(|it| it.time = last.time);
        }
        shards.retain(|progress| self.share.has(progress.shard) && !progress.retired);
        Ok(shards)
    }
}

impl Subject for Watch {
    /// It outlasts its disk and its validators, and ends by itself when it cannot go on.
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
        // The record is kept while the index is away, so its figures are given too.
        let (shards, now) = (self.progress(), calendar::now());
        sheet.gauge("ridgeline_archive_index_down", "1 while its index does not answer", f64::from(shards.is_err()));
        let (shards, kept) = (shards.unwrap_or_default(), lock(&self.findings.kept).clone());
        let heights = kept.iter().map(|(&shard, (height, _))| (shard, height.0 as f64));
        sheet.gauges("ridgeline_archive_kept_height", "Of the last block on the record's disk", "shard", heights);
        let lags = kept.iter().map(|(&shard, &(_, time))| (shard, now.since(time).as_secs_f64()));
        sheet.gauges("ridgeline_archive_kept_lag_seconds", "The age of that block", "shard", lags);
        let lag = lock(&self.findings.stored_until).map_or(0.0, |time| now.since(time).as_secs_f64());
        sheet.gauge(
            "ridgeline_archive_stored_lag_seconds",
            "The age of the newest block that is sealed and stored",
            lag,
        );
        let heights = shards.iter().map(|progress| (progress.shard, progress.height.0 as f64));
        sheet.gauges("ridgeline_archive_height", "Of the last block indexed", "shard", heights);
        let lags = shards.iter().map(|progress| (progress.shard, now.since(progress.time).as_secs_f64()));
        sheet.gauges("ridgeline_archive_lag_seconds", "The age of the last block indexed", "shard", lags);
        let help = "1 while it signs for nothing, since it is not known to be a separate copy";
        sheet.gauge("ridgeline_archive_not_apart", help, f64::from(self.has_key && !*lock(&self.findings.may_sign)));
        let help = "1 while old history is due and is not deleted, as until --confirm-delete is given";
        sheet.gauge("ridgeline_archive_not_deleting", help, f64::from(*lock(&self.findings.is_not_deleting)));
        let damaged = self.findings.damaged();
        sheet.gauge("ridgeline_archive_damaged_files", "History files that are damaged or missing", damaged as f64);
        Ok(())
    }
}
