//! Deletes the history that is older than an operator wants it kept.

use super::{DAY, Housekeeper, Keeping, Pause, go_on};
use crate::catalog::Contents;
use crate::files::failed;
use crate::horizon::Horizon;
use crate::index::keys::{Key, Parts, Table, key};
use crate::index::{Pairs, next_page, under};
use crate::record::{Base, Record};
use crate::{Error, Indexer, calendar, lock, timeline};
use protocol::{Genesis, Idempotency, Time};
use std::ops::Range;
use std::time::Duration;

/// With no confirmation, no more go at once. A setting that is mistyped, or clocks that jump, would take many.
const MAX_STEPS: u32 = 7;
const KEYS_AT_ONCE: u32 = 16_384;

#[derive(Clone, Copy, Debug)]
pub struct Retention {
    span: Duration,
    /// An operator has said that all before this may go at once.
    confirmed: Time,
}

impl Retention {
    /// I6: a check of an idempotency key reads back for a day longer than a key lives, and one of a refund for less.
    const LEAST_DAYS: u32 = Idempotency::MAX_DAYS as u32 + 2;

    /// A demo network takes any `span`.
    pub fn new(genesis: &Genesis, span: Duration, confirmed: Option<Time>) -> Result<Self, Error> {
        let (least, why) = match genesis.derived_keys {
            true => (Duration::from_secs(8), "8 seconds".into()),
            false => (
                Self::LEAST_DAYS * DAY,
                format!("{} days, since checks of keys and refunds read so far back", Self::LEAST_DAYS),
            ),
        };
        if span < least {
            return Err(Error::Setup(format!("history must be kept for at least {why}. Say 7y, 18months or 500d")));
        }
        if confirmed > Some(calendar::now() + DAY - span) {
            return Err(Error::Setup(format!(
                "--confirm-delete names a later day than --delete-after reaches, which keeps all since {}",
                calendar::show(calendar::now() - span)
            )));
        }
        Ok(Self { span, confirmed: confirmed.unwrap_or_default() })
    }

    pub(crate) fn span(self) -> Duration {
        self.span
    }

    /// A volume goes only as a whole, so none may hold much of the history.
    pub(super) fn allows_volume_of(self, partitions: u64) -> bool {
        partitions * DAY.as_secs() <= self.span.as_secs() / 8
    }
}

impl Keeping {
    /// The record has a snapshot of each, and history goes by so much at a time.
    pub(crate) fn step(&self) -> Duration {
        self.retention.map_or(DAY, |it| DAY.min(Duration::from_secs(it.span.as_secs() / 8)))
    }
}

impl Housekeeper {
    /// Takes the steps that are due. Each ends before the next begins.
    pub fn delete_old(&self, record: &Record, pause: Pause) -> Result<(), Error> {
        let Some(retention) = self.keeping.retention else { return Ok(()) };
        loop {
            let base = record.base()?;
            if let Some(base) = base.as_ref().filter(|it| it.time > *lock(&self.deleted_before)) {
                Indexer::begin_at(&self.database, record, &self.genesis, base)?;
                if !record.delete_before(base, &|| go_on(pause))? {
                    return Ok(());
                }
                self.delete_hidden_keys(&Contents::load(&self.database.view())?.horizon, pause)?;
                *lock(&self.deleted_before) = base.time;
                tracing::info!("the history before {} is deleted", calendar::show(base.time));
            }
            let kept_since = base.map_or(self.genesis.time, |it| it.time);
            let Some(next) = self.next_base(record, retention, kept_since)? else { return Ok(()) };
            // Its snapshots are read and verified before anything depends on them.
            Indexer::begin_at(&self.database, record, &self.genesis, &next)?;
            record.declare(&next)?;
        }
    }

    fn next_base(&self, record: &Record, retention: Retention, kept_since: Time) -> Result<Option<Base>, Error> {
        let (step, Retention { span, confirmed }) = (self.keeping.step(), retention);
        self.ask(|view, coverage| {
            // M3: every shard's steady clock must bear out our own.
            let running = coverage.shards.iter().filter(|it| !it.retired);
            let due = running.map(|it| it.passed).fold(calendar::now(), Time::min) - span;
            let time = Time(due.0 - due.0 % step.as_micros() as u64);
            let Some(base) = (time > kept_since).then(|| record.base_before(&self.genesis, time)).transpose()?.flatten() else {
                if time > kept_since + step * MAX_STEPS
                    && kept_since == self.genesis.time
                    && view.first(under(key![Table::Migrated]))?.first().is_some()
                {
                    return Err(Error::Setup(format!(
                        "the history before {} is due, but what was migrated can go only as a whole, once --delete-after \
                         reaches the day of the migration",
                        calendar::show(time)
                    )));
                }
                return Ok(None);
            };
            if time > kept_since.max(confirmed + DAY * u32::from(confirmed > Time(0))) + step * MAX_STEPS {
                return Err(Error::Setup(format!(
                    "--delete-after would take all from {} to {} at once. If that is meant, and the clocks are right, add \
                     --confirm-delete {:.10}",
                    calendar::show(kept_since),
                    calendar::show(time),
                    calendar::show(time)
                )));
            }
            for (&shard, start) in base.starts.iter().filter(|(_, it)| it.ended_at.is_none()) {
                let height = start.snapshot.expect("a shard that runs has one").height;
                let is_misdated = timeline::first_height_from(view, shard, time)?.is_some_and(|it| it <= height);
                if is_misdated || coverage.of(shard).height < height || coverage.doubts(shard, height) {
                    return Ok(None);
                }
            }
            Ok(Some(base))
        })
    }

    /// Says whether the oldest volume was all hidden, and has gone.
    pub(super) fn delete_hidden_volume(&self) -> Result<bool, Error> {
        let contents = Contents::load(&self.database.view())?;
        let Some(oldest) = contents.volumes.first() else { return Ok(false) };
        if oldest.volume().last >= contents.dropped || !contents.horizon.hides_all(&oldest.heights) {
            return Ok(false);
        }
        self.database.change_catalog(|view, contents, batch| contents.volumes.remove(0).forget(view, batch))?;
        self.database.flush()?;
        let mut paths = oldest.files.iter().map(|file| file.volume.path(&self.path, file.kind));
        paths.try_for_each(|path| std::fs::remove_file(&path).map_err(failed(&path))).map(|()| true)
    }

    /// Of the tables that outlast partitions, and grow with the blocks or name accounts.
    fn delete_hidden_keys(&self, horizon: &Horizon, pause: Pause) -> Result<(), Error> {
        let delete = |keys, is_due: &dyn Fn(Parts) -> Result<bool, Error>| self.delete_keys(keys, is_due, pause);
        delete(key![Table::Carried]..key![Table::Carried, horizon.time], &|_| Ok(true))?;
        delete(under(key![Table::Sums]), &|parts| {
            let mut parts = parts.skip(size_of::<protocol::Address>())?;
            Ok(parts.numbers::<3>()?[1] < horizon.first_kept(parts.shard()?))
        })?;
        for (&shard, edge) in &horizon.shards {
            delete(key![Table::Timeline, shard]..timeline::key_of(shard, horizon.time - DAY), &|_| Ok(true))?;
            let kept = key![Table::OldTransfers, shard, horizon.first_kept(shard)];
            delete(key![Table::OldTransfers, shard]..kept, &|_| Ok(true))?;
            // Later proofs need the last whole subtree of each level.
            for level in 0..u64::from(u64::BITS) {
                let last = ((edge.height + 1) >> level).saturating_sub(1);
                delete(key![Table::Subtrees, shard, level]..key![Table::Subtrees, shard, level, last], &|_| Ok(true))?;
            }
        }
        Ok(())
    }

    fn delete_keys(
        &self,
        mut keys: Range<Key>,
        is_due: &dyn Fn(Parts) -> Result<bool, Error>,
        pause: Pause,
    ) -> Result<(), Error> {
        while !keys.is_empty() {
            go_on(pause)?;
            let mut batch = Pairs::default();
            for (key, _) in next_page(&self.database.view(), &mut keys, KEYS_AT_ONCE)?.iter() {
                if is_due(Parts::of_table(key)?)? {
                    batch.push(key, None);
                }
            }
            self.database.write(&batch)?;
        }
        Ok(())
    }
}
