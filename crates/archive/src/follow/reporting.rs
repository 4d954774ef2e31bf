//! N3: validators count keys, and cannot see what lies behind them. So archives compare reports, and one of a real network
//! signs only while it is a copy of its own: no other record uses its key, and it would not be lost with another archive.

use super::keeper::Keeper;
use super::{COMPLAINT_INTERVAL, Shared, Stop, signing, storage};
use crate::record::Writer;
use crate::{Error, calendar, lock};
use protocol::archives::{self, Fault};
use protocol::wire::ArchiveReport;
use protocol::{Hash, PublicKey, SecretKey, Time};
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(3);
/// A file of the record, which has our key while we are known to lie apart.
const APART: &str = "apart";
const UNHEARD: &str = "it has yet to hear that another listed archive lies apart from it. Start the other, and check \
                       governance and both machines' clocks";

pub(super) struct Reporter<'a> {
    shared: &'a Shared,
    writer: &'a Writer,
    key: &'a SecretKey,
    database: Option<Reported>,
}

#[derive(Clone, Copy)]
struct Reported {
    database: Hash,
    /// Since when some process has reported it, with no pause in which another could have begun to sign.
    since: Time,
    by_us_since: Time,
}

enum Verdict {
    Clear,
    Faulty(Fault),
    /// As `Unknown`. Nobody has compared it with the others, and validators take its word as soon as it is listed.
    Unlisted,
    /// The last verdict stands, also across a restart, or an outage of governance or of another archive would fill disks.
    Unknown,
}

impl<'a> Reporter<'a> {
    pub fn new(keeper: &'a Keeper, key: &'a SecretKey) -> Self {
        Self { shared: &keeper.shared, writer: &keeper.writer, key, database: None }
    }

    /// Until it is told to stop, or finds that its key was in use already.
    pub fn run(mut self, stop: &Stop) -> Result<(), Error> {
        let (findings, mut complained_at) = (&self.shared.settings.findings, Instant::now());
        while !stop.is_asked() {
            let why = match self.judge().and_then(|verdict| Ok((self.record(&verdict)?, verdict))) {
                Ok((may_sign, verdict)) => {
                    *lock(&findings.may_sign) = may_sign;
                    match verdict {
                        Verdict::Faulty(fault) => fault.to_string(),
                        Verdict::Unlisted => {
                            format!("it is not listed. Run `ridgeline admin add-archive {}`", self.key.public())
                        }
                        Verdict::Clear | Verdict::Unknown => UNHEARD.into(),
                    }
                }
                Err(error @ Error::Setup(_)) => return Err(error),
                Err(error) => error.to_string(),
            };
            if !*lock(&findings.may_sign) && complained_at.elapsed() > COMPLAINT_INTERVAL {
                complained_at = Instant::now();
                tracing::warn!("this archive signs for no block, so validators keep them all: {why}");
            }
            stop.sleep(INTERVAL);
        }
        Ok(())
    }

    fn judge(&mut self) -> Result<Verdict, Error> {
        let Shared { settings, genesis, client, runtime, .. } = self.shared;
        let Ok(directory) = runtime.block_on(client.governances_directory()) else { return Ok(Verdict::Unknown) };
        let archive = self.key.public();
        if !directory.archives.contains(&archive) {
            let is_informed = runtime.block_on(client.has_heard_governance());
            return Ok(if is_informed { Verdict::Unlisted } else { Verdict::Unknown });
        }
        let Some(storage) = storage::locate(self.writer, settings, &directory)? else { return Ok(Verdict::Unknown) };
        let time = calendar::now();
        self.database.take_if(|known| known.database != storage.database);
        let mut since = time;
        if self.database.is_none() {
            // A key that is about to be refused must not keep the rightful one from signing.
            signing::claim(self.writer, archive, &directory.archives)?;
            let asking = client.archive_reports(genesis.network, None, PATIENCE);
            let Some(earlier) = runtime.block_on(asking) else { return Ok(Verdict::Unknown) };
            let ours = earlier.iter().filter(|it| (it.archive, it.storage.database) == (archive, storage.database));
            since = ours.filter(|it| it.is_recent(time)).map(|it| it.since).fold(time, Time::min);
        }
        let Reported { since, by_us_since, .. } =
            *self.database.get_or_insert(Reported { database: storage.database, since, by_us_since: time });
        let has_damaged_files = settings.findings.damaged() > 0;
        let ours = ArchiveReport { archive, time, since, storage, has_damaged_files };
        let asking = client.archive_reports(genesis.network, Some(ours.sign(genesis.network, self.key)), PATIENCE);
        runtime
            .block_on(asking)
            .map_or(Ok(Verdict::Unknown), |all| self.compare(&ours, by_us_since, &all, &directory.archives))
    }

    fn compare(
        &self,
        ours: &ArchiveReport,
        began: Time,
        all: &[ArchiveReport],
        listed: &[PublicKey],
    ) -> Result<Verdict, Error> {
        let (genesis, us) = (&self.shared.genesis, ours.archive);
        let recent = || all.iter().filter(|it| it.is_recent(ours.time) && listed.contains(&it.archive));
        let is_elder = |it: &&ArchiveReport| it.storage.database != ours.storage.database && it.since <= ours.since;
        match recent().filter(|it| it.archive == us && !genesis.derived_keys).filter(is_elder).map(|it| it.time).max() {
            // No difference of clocks explains that. So this database is not just the other's successor.
            Some(time) if time > began + 2 * ArchiveReport::LIFETIME => {
                return Err(Error::Setup(format!("{}. This one came second, and stops", Fault::TwoDatabases(us))));
            }
            Some(_) => return Ok(Verdict::Faulty(Fault::TwoDatabases(us))),
            None => {}
        }
        let is_ours = |fault: &Fault| matches!(fault, Fault::NotApart(keys) if keys.contains(&us));
        if let Some(fault) = archives::faults(genesis, listed, all, ours.time).into_iter().find(is_ours) {
            return Ok(Verdict::Faulty(fault));
        }
        let needs_another = archives::keeps_history(genesis, listed) && listed.len() > 1;
        Ok(if needs_another && recent().all(|it| it.archive == us) { Verdict::Unknown } else { Verdict::Clear })
    }

    /// Says whether the archive may sign.
    fn record(&self, verdict: &Verdict) -> Result<bool, Error> {
        let (Shared { settings, genesis, .. }, key) = (self.shared, Some(self.key.public()));
        if genesis.derived_keys {
            return Ok(true);
        }
        match verdict {
            Verdict::Clear => storage::note(self.writer, APART, key).map(|()| true),
            Verdict::Unknown | Verdict::Unlisted => Ok(storage::noted(self.writer.folder(), APART)? == key),
            // The other may be this one before a restart of its machine, which has not moved it.
            Verdict::Faulty(Fault::TwoDatabases(_)) => Ok(false),
            Verdict::Faulty(_) => {
                *lock(&settings.findings.may_sign) = false;
                storage::note(self.writer, APART, None).map(|()| false)
            }
        }
    }
}
