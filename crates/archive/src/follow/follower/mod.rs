//! The thread that keeps one shard written.

mod gaps;
mod vouching;

use super::checkpoints::Checkpoint;
use super::notice::Notice;
use super::salvage::Salvage;
use super::signing::{self, Signing};
use super::source::Source;
use super::{STOP_PATIENCE, Shared, Stop};
use crate::{Error, IfMissing, Indexer, calendar};
use chain::Chain;
use protocol::wire::{Archived, FinalRun};
use protocol::{Charter, Committees, Height, Invalid, SEATS, ShardId, Time, Verified, Warrant, Zip215, codec};
use std::fmt::Display;
use std::time::{Duration, Instant};

/// Once it has caught up, it asks this often. Each request and each transaction then serves many blocks.
const PACE: Duration = Duration::from_millis(250);
const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(2);
const RETIRED_PAUSE: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Governance is asked a second after a ledger shard's news.
const CONFIRMED_WITHIN: Duration = Duration::from_secs(10);
const MARK_INTERVAL: Duration = Duration::from_secs(5);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(30);

pub(super) struct Follower<'a> {
    shared: &'a Shared,
    stop: &'a Stop,
    shard: ShardId,
    source: Source<'a>,
    governance: Source<'a>,
    salvage: Salvage<'a>,
    notice: Notice<'a>,
    checkpoint: Checkpoint,
    signing: Signing,
    is_retired: bool,
    /// Whether the database has all of the retired shard.
    has_ended: bool,
    /// What the last mark was told.
    served_at: Time,
    disputed_since: Option<Instant>,
    complained_at: Option<Instant>,
}

impl<'a> Follower<'a> {
    pub fn new(shared: &'a Shared, stop: &'a Stop, shard: ShardId) -> Self {
        let source = Source::new(shared.client.clone(), shared.runtime.clone(), stop, shard);
        Self {
            shared,
            stop,
            shard,
            source,
            governance: Source::new(shared.client.clone(), shared.runtime.clone(), stop, ShardId::GOVERNANCE),
            salvage: Salvage::new(shared.client.clone(), shared.runtime.clone(), stop, shared.genesis.clone(), shard),
            notice: Notice::new(shared.client.clone(), shared.runtime.clone(), stop, shard),
            checkpoint: Checkpoint::at(Height(0)),
            signing: Signing::default(),
            is_retired: false,
            has_ended: false,
            served_at: Time(0),
            disputed_since: None,
            complained_at: None,
        }
    }

    /// Until it is told to stop. A database that fails is waited for. It ends well only if that has its last checkpoint.
    pub fn run(mut self) -> Result<(), Error> {
        loop {
            let error = match self.follow() {
                Err(error @ (Error::Database(_) | Error::Rewound(_))) => error,
                ended => return ended,
            };
            self.complain(&error);
            self.stop.sleep(RETRY_PAUSE);
            if self.stop.is_asked() {
                return Err(error);
            }
        }
    }

    fn follow(&mut self) -> Result<(), Error> {
        let mut scribe = self.resume()?;
        while !self.stop.is_asked() {
            match self.step(&mut scribe).and_then(|()| self.remind()).and_then(|()| self.mark()) {
                Ok(()) => {}
                // The state in memory is kept, since the validators may no longer have the blocks since the checkpoint.
                Err(error @ Error::Database(_)) => {
                    self.complain(&error);
                    self.stop.sleep(RETRY_PAUSE);
                }
                Err(error) => return Err(error),
            }
        }
        let Some(mut scribe) = scribe.filter(|_| !self.has_ended) else { return Ok(()) };
        let stopped_at = Instant::now();
        loop {
            match self.checkpoint_unless_held(&mut scribe) {
                Err(Error::Database(_)) if stopped_at.elapsed() < STOP_PATIENCE => std::thread::sleep(PACE),
                ended => return ended,
            }
        }
    }

    /// The database is asked, since a failover may have lost the last one.
    fn checkpoint_unless_held(&self, scribe: &mut Indexer) -> Result<(), Error> {
        let held = Indexer::checkpoint_height(&self.shared.database, self.shard)?;
        if held < scribe.height() { scribe.checkpoint() } else { Ok(()) }
    }

    fn resume(&mut self) -> Result<Option<Indexer>, Error> {
        (self.signing, self.has_ended) = Default::default();
        let scribe = Indexer::resume(self.shared.database.clone(), self.shared.genesis.clone(), self.shard)?;
        self.checkpoint = Checkpoint::at(scribe.as_ref().map_or(Height(0), Indexer::height));
        self.source.succeeded();
        tracing::info!("following shard {} from height {}", self.shard, self.checkpoint.height);
        Ok(scribe)
    }

    fn step(&mut self, scribe: &mut Option<Indexer>) -> Result<(), Error> {
        let database = &self.shared.database;
        if let Some(ours) = scribe
            && let Err(error) = ours.write()
        {
            // G2: a thief's block can fail at every try, and the shard must be ended all the same.
            if !(matches!(error, Error::Database(_)) && self.end().is_some() && ours.is_kept_out()?) {
                return Err(error);
            }
            *scribe = self.resume()?;
        }
        if !self.source.hears_governance() {
            self.complain(
                &"no recent header of governance shows which keys sit. Check governance, and this machine's clock",
            );
            self.stop.sleep(RETRY_PAUSE);
            return Ok(());
        }
        if self.source.is_disputed() {
            if self.disputed_since.get_or_insert_with(Instant::now).elapsed() > CONFIRMED_WITHIN {
                self.complain(&"governance has not confirmed what a shard says of its validators. Check governance");
            }
            self.stop.sleep(PACE);
            return Ok(());
        }
        self.disputed_since = None;
        // Rows that the database has lost show at the next write. But a shard that has retired may give nothing more to write.
        if let Some(ours) = scribe
            && self.source.is_exhausted()
            && Indexer::written_height(database, self.shard)? < ours.height()
        {
            return Err(Error::Rewound(self.shard));
        }
        let accepts_gap = self.accepts_gap(scribe.as_ref());
        // Not in the step that learns of the retirement, which has not looked for a snapshot.
        let gives_up = accepts_gap && self.is_retired && !self.source.is_busy();
        if let Some(ours) = scribe
            && gives_up
            && self.salvages(ours)?
        {
            return Ok(());
        }
        if self.has_retired(if gives_up { IfMissing::RecordGap } else { IfMissing::Wait })? {
            // Its validators go when they are told so, and one of them may be down for long.
            self.stop.sleep(RETIRED_PAUSE);
            return Ok(());
        }
        let is_stuck = self.source.has_dropped_them();
        match scribe {
            None => *scribe = self.begin()?.map(|chain| Indexer::new(database.clone(), chain)),
            // N3: another archive on this database may have let the blocks go. Its checkpoint does instead of them.
            Some(ours) if is_stuck && Indexer::checkpoint_height(database, self.shard)? > ours.height() => {
                *scribe = self.resume()?;
            }
            Some(ours) if (is_stuck && accepts_gap) || !ours.chain().has_state() => self.skip(ours)?,
            Some(ours) => {
                if is_stuck {
                    self.adopt_written_state(ours)?;
                }
                self.advance(ours)?;
            }
        }
        Ok(())
    }

    /// N3: the blocks after our checkpoint go once two other archives have signed for them. If we had written them before a
    /// crash, a validator's snapshot of one of them does instead.
    fn adopt_written_state(&mut self, scribe: &mut Indexer) -> Result<(), Error> {
        let database = &self.shared.database;
        if self.end().is_some() || Indexer::written_height(database, self.shard)? <= scribe.height() {
            return Ok(());
        }
        let Ok(Some(chain)) = self.salvage.oldest_state(scribe.height(), &[], || self.source.committees()) else {
            return Ok(());
        };
        if !Indexer::has_written(database, &chain)? {
            self.salvage.keep(chain);
        } else if let Some(chain) = self.renew_warrants(chain, scribe.chain()) {
            *scribe = Indexer::new(database.clone(), chain);
            self.source.succeeded();
            scribe.checkpoint()?;
            self.checkpoint = Checkpoint::at(scribe.height());
        }
        Ok(())
    }

    /// G2, N3: ends a retired shard once its last blocks are written.
    fn has_retired(&mut self, if_missing: IfMissing) -> Result<bool, Error> {
        let Some(directory) = self.source.retirement() else { return Ok(false) };
        self.is_retired = true;
        if !Indexer::retire(&self.shared.database, &directory, self.shard, if_missing)? {
            return if self.has_ended { Err(Error::Rewound(self.shard)) } else { Ok(false) };
        }
        if !std::mem::replace(&mut self.has_ended, true) {
            tracing::info!("shard {} has retired", self.shard);
        }
        Ok(true)
    }

    /// Without a state, no block is of use.
    fn accepts_gap(&mut self, scribe: Option<&Indexer>) -> bool {
        (self.shared.settings.accept_gaps && self.source.is_exhausted() && !self.has_ended)
            && (scribe.is_some_and(|it| !it.chain().has_state())
                || self.is_gone_after(scribe.map_or(Height(0), Indexer::height)))
    }

    /// The shard as it was before its first block. None while a new shard's warrant cannot be had.
    fn begin(&mut self) -> Result<Option<Chain>, Error> {
        let (Shared { genesis, settings, .. }, shard) = (self.shared, self.shard);
        if genesis.directory.committee(shard).is_none() {
            let founding = self.warrants(|it| it.committee.shard() == shard && it.start.is_none()).pop();
            if founding.is_none() {
                self.miss(&"no validator of governance has shown its warrant");
                self.stop.sleep(RETRY_PAUSE);
            }
            return Ok(founding.map(|warrant| Chain::founded(genesis.clone(), warrant)));
        }
        let path = (settings.opening)(shard);
        let open = |file: Vec<u8>| Chain::from_genesis(genesis.clone(), shard, &file).map_err(|why| why.to_string());
        match std::fs::read(&path).map_err(|why| why.to_string()).and_then(open) {
            Ok(chain) => Ok(Some(chain)),
            // N3: it would sign for blocks that it has left out, and they would go.
            Err(why) if settings.key.is_some() && self.salvage.is_first_block_kept() => Err(Error::Setup(format!(
                "cannot use the opening balances in {}: {why}. The validators still keep all their blocks, so copy that \
                 file from where the network was made, or from one of their machines",
                path.display()
            ))),
            Err(_) if settings.accept_gaps => Ok(Some(Chain::stateless(genesis.clone(), shard))),
            Err(why) => Err(Error::Setup(format!(
                "cannot use the opening balances in {}: {why}. Copy that file from where the network was made, or \
                 start with --accept-gaps to archive only from now on",
                path.display()
            ))),
        }
    }

    /// M5: keys that have left governance can sign other warrants of a true charter, or other successions in one. A checkpoint
    /// that held those might not be readable. So warrants are made anew from governance's state, which covers its successions.
    fn warrants(&self, is_wanted: impl Fn(&Charter) -> bool) -> Vec<Verified<Warrant>> {
        let Shared { client, runtime, genesis, .. } = self.shared;
        let mut governance = Source::new(client.clone(), runtime.clone(), self.stop, ShardId::GOVERNANCE);
        let mut tries = (0..SEATS).take_while(|_| !self.stop.is_asked()).map(|_| {
            let bulletin = governance.state(genesis).ok().and_then(|state| state.bulletin());
            governance.failed();
            let (Some(bulletin), mut known) = (bulletin, Committees::new(genesis)) else { return Vec::new() };
            let wanted = bulletin.directory.notices.charters.iter().filter(|it| is_wanted(it));
            let warrants = wanted.filter_map(|charter| bulletin.warrant(|it| it == charter));
            warrants.filter_map(|warrant| known.verify_warrant(warrant, &Zip215).ok()).collect()
        });
        tries.find(|warrants| !warrants.is_empty()).unwrap_or_default()
    }

    fn advance(&mut self, scribe: &mut Indexer) -> Result<(), Error> {
        let asked_at = Instant::now();
        let from = scribe.height().next();
        let given = self.notice.kept_run(from).map_or_else(|| self.source.blocks(from), Ok);
        match given.map(|run| self.take(scribe, run, self.source.search_time())) {
            Err(unknown) => self.miss(&unknown),
            Ok(Err(forged @ Error::Forged(_))) => {
                tracing::warn!("shard {}: {forged}; asking another validator", self.shard);
                self.miss(&forged);
            }
            Ok(taken) => {
                self.source.succeeded();
                taken.and_then(|()| scribe.write())?;
                self.checkpoint_if_due(scribe)?;
                // G2: until the shard is ended, readers are shown none of its last blocks.
                if self.end().is_some_and(|end| scribe.height() >= end.height) {
                    self.has_retired(IfMissing::Wait)?;
                }
                if calendar::now().since(scribe.chain().tip().time()) < CAUGHT_UP_WITHIN {
                    self.salvage.caught_up();
                    self.stop.sleep(PACE.saturating_sub(asked_at.elapsed()));
                }
            }
        }
        Ok(())
    }

    fn take(&mut self, scribe: &mut Indexer, run: FinalRun, search_time: Duration) -> Result<(), Error> {
        let (epoch, bytes) = (run.certificate.statement.epoch, codec::encoded_len(&run) as u64);
        let mut committee = scribe.chain().committee().clone();
        // G5: only a rescue's committee is not introduced by the blocks themselves.
        if epoch != committee.epoch {
            let unknown = || Error::Forged(Invalid::UnknownCommittee(self.shard, epoch));
            let charter = self.rescue_in(epoch).filter(|_| epoch > committee.epoch).ok_or_else(unknown)?;
            if scribe.chain().lacks(&charter) {
                self.warrants(|it| scribe.chain().lacks(it)).into_iter().for_each(|warrant| scribe.expect(warrant));
            }
            if scribe.chain().lacks(&charter) {
                return Err(unknown());
            }
            committee = charter.committee;
        }
        // Only a run that follows our tip is looked into, or a liar could lead us through the whole past at its own pace.
        if let Some(end) = self.end() {
            scribe.certified(&run, &committee).map_err(Error::Forged)?;
            if !self.is_run_in_notice(scribe.chain(), &run, end) {
                return Err(Error::Forged(Invalid::RetiredKeys(self.shard)));
            }
        } else if let Some(last) = run.blocks.last()
            && let Some(keys) = self.source.keys_after(&last.header)
            && !self.is_vouched_for(
                scribe.certified(&run, &committee).map_err(Error::Forged)?.header.id(),
                keys,
                search_time,
            )
        {
            return Err(Error::Forged(Invalid::RetiredKeys(self.shard)));
        }
        scribe.take(run, &committee).inspect(|()| self.checkpoint.bytes_since += bytes)
    }

    fn checkpoint_if_due(&mut self, scribe: &mut Indexer) -> Result<(), Error> {
        let every = self.shared.settings.checkpoint_every_bytes;
        // G2: a drain is done only once we have signed for the shard's last block that touched money.
        let chain = scribe.chain();
        let ends_drain =
            chain.passed_on_until() > self.checkpoint.height && chain.directory().placement.count_of(self.shard) == 0;
        if ends_drain || self.checkpoint.is_old(self.shard, scribe.checkpoint_bytes, every) {
            scribe.checkpoint()?;
            self.checkpoint = Checkpoint::at(scribe.height());
        }
        Ok(())
    }

    fn mark(&mut self) -> Result<(), Error> {
        let (database, last) = (&self.shared.database, self.served_at);
        if let Some(time) = self.source.served_at().filter(|time| time.distance(last) >= MARK_INTERVAL) {
            if Indexer::written_height(database, self.shard)? == Height(0) {
                return Ok(());
            }
            Indexer::mark(database, self.shard, time)?;
            self.served_at = time;
        }
        Ok(())
    }

    fn remind(&mut self) -> Result<(), Error> {
        let Shared { settings, database, genesis, client, runtime } = self.shared;
        let Some(key) = &settings.key else { return Ok(()) };
        // G2: the checkpoint may be of a thief's blocks, and validators must keep the true ones at those heights.
        if !self.has_ended && self.end().is_some() {
            return Ok(());
        }
        self.signing.note(if self.has_ended { Height(u64::MAX) } else { self.checkpoint.height });
        if let Some(height) = self.signing.due(settings.sign_after) {
            // It may have failed over to a replica since the last write.
            if self.has_ended {
                self.has_retired(IfMissing::Wait)?;
            } else if Indexer::checkpoint_height(database, self.shard)? < height {
                return Err(Error::Rewound(self.shard));
            }
            let Ok(directory) = runtime.block_on(client.governances_directory()) else { return Ok(()) };
            signing::claim(database, &settings.database, key.public(), &directory.archives)?;
            if !database.with(|sql| sql.syncs())? {
                self.complain(&"PostgreSQL has `fsync = off`, so this archive signs for no block, and validators keep them all. Switch it \
                     on, and run `sync` on its server");
                // What was written meanwhile gets its whole wait again.
                self.signing = Signing::default();
                self.signing.put_off();
            } else if *crate::lock(&settings.findings.may_sign) {
                self.source.tell(Archived::sign(&genesis.scope(self.shard), height, key));
            } else {
                self.signing.put_off();
            }
        }
        Ok(())
    }

    fn miss(&mut self, why: &dyn Display) {
        self.source.failed();
        if self.is_retired && self.source.is_exhausted() && !self.source.has_dropped_them() {
            self.complain(
                &"it has retired, and none of its validators gives its last blocks. Start them if their folders are \
                  left, and if they run, try an access key that could follow when it retired. If they are gone, restore the \
                  database from an archive that has those blocks, or start with --accept-gaps",
            );
        } else if self.source.has_dropped_them() && !self.shared.settings.accept_gaps {
            self.complain(
                &"its validators no longer have the blocks that come next. Restore the database from an archive that \
                  has them, or start with --accept-gaps to go on without them",
            );
        } else if self.source.is_exhausted() {
            self.complain(why);
        }
        if self.source.ends_round() {
            // Its seats may have changed hands.
            let _ = self.source.committees();
            self.stop.sleep(RETRY_PAUSE);
        }
    }

    fn complain(&mut self, why: &dyn Display) {
        if self.complained_at.is_none_or(|at| at.elapsed() > COMPLAINT_INTERVAL) {
            self.complained_at = Some(Instant::now());
            tracing::warn!("shard {} is not being archived: {why}{}", self.shard, self.advice_on_holders());
        }
    }
}
