//! The thread that keeps one shard recorded.

mod checking;
mod gaps;
mod refetching;
mod retiring;
mod vouching;

pub(super) use refetching::keep_mending;

use super::indexing::Inheritance;
use super::keeper::Keeper;
use super::notice::Notice;
use super::salvage::Salvage;
use super::signing::{self, Signing};
use super::source::Source;
use super::{Complaints, Shared, Stop};
use crate::record::{Entry, Tip, Writer};
use crate::{Error, IfMissing, calendar, lock};
use chain::Chain;
use protocol::wire::Archived;
use protocol::{Charter, Committees, Height, SEATS, ShardId, Time, Verified, Warrant, Zip215};
use std::fmt::Display;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

/// Once it has caught up, it asks this often. Each request and each frame then serves many blocks.
const PACE: Duration = Duration::from_millis(250);
const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(2);
const RETIRED_PAUSE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Governance is asked a second after a ledger shard's news.
const CONFIRMED_WITHIN: Duration = Duration::from_secs(10);
const MARK_INTERVAL: Duration = Duration::from_secs(5);
/// With so much waiting for the disk, nothing more is fetched.
const MAX_UNSYNCED_BYTES: usize = 32 << 20;

pub(super) struct Follower<'a> {
    keeper: &'a Keeper,
    shared: &'a Shared,
    writer: &'a Writer,
    stop: &'a Stop,
    shard: ShardId,
    source: Source<'a>,
    governance: Source<'a>,
    salvage: Salvage<'a>,
    notice: Notice<'a>,
    /// As the client last knew them.
    committees: Committees,
    signing: Signing,
    /// It can begin only from a validator's snapshot.
    lacks_opening: bool,
    is_retired: bool,
    /// Whether this process has recorded that.
    has_noted_notice: bool,
    /// What the last mark was told.
    served_at: Time,
    disputed_since: Option<Instant>,
    complaints: Complaints,
}

impl<'a> Follower<'a> {
    pub fn new(keeper: &'a Keeper, stop: &'a Stop, shard: ShardId) -> Self {
        let shared = &*keeper.shared;
        Self {
            keeper,
            shared,
            writer: &keeper.writer,
            stop,
            shard,
            source: Source::new(shared.client.clone(), shared.runtime.clone(), stop, shard),
            governance: Source::new(shared.client.clone(), shared.runtime.clone(), stop, ShardId::GOVERNANCE),
            salvage: Salvage::new(shared.client.clone(), shared.runtime.clone(), stop, shared.genesis.clone(), shard),
            notice: Notice::new(shared.client.clone(), shared.runtime.clone(), stop, shard),
            committees: Committees::new(&shared.genesis),
            signing: Signing::default(),
            lacks_opening: false,
            is_retired: false,
            has_noted_notice: false,
            served_at: Time(0),
            disputed_since: None,
            complaints: Complaints::default(),
        }
    }

    /// Until it is told to stop. A disk or a store that fails is waited for.
    pub fn run(mut self) -> Result<(), Error> {
        tracing::info!("following shard {} from height {}", self.shard, self.height());
        while !self.stop.is_asked() {
            match self.step().and_then(|()| self.remind()) {
                Ok(()) => self.mark(),
                Err(error @ (Error::Database(_) | Error::Storage(_) | Error::File { .. })) => {
                    self.complain(&error);
                    self.stop.sleep(RETRY_PAUSE);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn height(&self) -> Height {
        self.writer.tip(self.shard).map_or(Height(0), |tip| tip.id.height)
    }

    fn step(&mut self) -> Result<(), Error> {
        let tip = self.writer.tip(self.shard);
        if tip.as_ref().is_some_and(|tip| tip.has_ended) {
            // Its validators go when they are told so, and one of them may be down for long.
            self.stop.sleep(RETIRED_PAUSE);
            return Ok(());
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
        if (tip.is_none() || self.source.is_exhausted()) && self.inherits()? {
            return Ok(());
        }
        let accepts_gap = self.accepts_gap();
        // Not in the step that learns of the retirement, which has not looked for a snapshot.
        let gives_up = accepts_gap && self.is_retired && !self.source.is_busy();
        if gives_up && (tip.is_some() || self.lacks_opening) && self.salvages()? {
            return Ok(());
        }
        if self.has_retired(if gives_up { IfMissing::RecordGap } else { IfMissing::Wait })? {
            return Ok(());
        }
        match tip {
            None if self.lacks_opening => self.skip(),
            None => self.begin(),
            Some(_) if accepts_gap && self.source.has_dropped_them() => self.skip(),
            Some(tip) => self.advance(&tip),
        }
    }

    /// N3: a database may have history that the record lacks, and whose blocks have gone. The record goes on from its end.
    fn inherits(&mut self) -> Result<bool, Error> {
        let is_new = self.writer.tip(self.shard).is_none();
        let inheritance = match self.shared.index.inheritance(self.shared, self.shard, self.height()) {
            // Blocks may come again before the database does.
            Err(_) if !is_new && !self.shared.settings.accept_gaps => None,
            found => found?,
        };
        match (inheritance, self.source.retirement()) {
            (Some(Inheritance::State(chain)), _) if is_new || self.source.has_dropped_them() || self.is_retired => {
                self.writer.begin(&chain)?;
                let (shard, height) = (self.shard, self.height());
                tracing::info!("the segments of shard {shard} go on from its migrated history, at height {height}");
                self.source.succeeded();
            }
            (Some(Inheritance::Ended), Some(directory)) => self.append_urgently(&Entry::End(directory)),
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Without a state, no block is of use.
    fn accepts_gap(&mut self) -> bool {
        (self.shared.settings.accept_gaps && self.source.is_exhausted())
            && ((self.lacks_opening && self.height() == Height(0)) || self.is_gone_after(self.height()))
    }

    /// Records the shard as it was before its first block, unless a new shard's warrant cannot be had yet.
    fn begin(&mut self) -> Result<(), Error> {
        let (settings, path) = (&self.shared.settings, (self.shared.settings.opening)(self.shard));
        match self.opening() {
            Ok(Some(chain)) => self.writer.begin(&chain),
            Ok(None) => {
                self.miss(&"no validator of governance has shown its warrant");
                self.stop.sleep(RETRY_PAUSE);
                Ok(())
            }
            // N3: it would sign for blocks that it has left out, and they would go.
            Err(why) if settings.key.is_some() && self.salvage.is_first_block_kept() => Err(Error::Setup(format!(
                "cannot use the opening balances in {}: {why}. The validators still keep all their blocks, so copy that \
                 file from where the network was made, or from one of their machines",
                path.display()
            ))),
            Err(_) if settings.accept_gaps => {
                self.lacks_opening = true;
                Ok(())
            }
            Err(why) => Err(Error::Setup(format!(
                "cannot use the opening balances in {}: {why}. Copy that file from where the network was made, or \
                 start with --accept-gaps to archive only from now on",
                path.display()
            ))),
        }
    }

    /// The shard before its first block, unless a new one's warrant cannot be had yet. It fails for want of its balances.
    fn opening(&self) -> Result<Option<Chain>, String> {
        let (Shared { genesis, settings, .. }, shard) = (self.shared, self.shard);
        if genesis.directory.committee(shard).is_none() {
            let founding = self.warrants(|it| it.committee.shard() == shard && it.start.is_none()).pop();
            return Ok(founding.map(|it| Chain::founded(genesis.clone(), it)));
        }
        let file = std::fs::read((settings.opening)(shard)).map_err(|why| why.to_string())?;
        Chain::from_genesis(genesis.clone(), shard, &file).map(Some).map_err(|why| why.to_string())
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

    fn advance(&mut self, tip: &Tip) -> Result<(), Error> {
        if self.writer.unsynced_bytes() > MAX_UNSYNCED_BYTES {
            self.stop.sleep(PACE / 10);
            return Ok(());
        }
        let (asked_at, from) = (Instant::now(), tip.id.height.next());
        let is_hedged = calendar::now().since(tip.time) < CAUGHT_UP_WITHIN;
        let given = self.notice.kept_run(from).map_or_else(|| self.source.blocks(from, is_hedged), Ok);
        match given.map(|run| (self.check(tip, &run, self.source.search_time()), run)) {
            Err(unknown) => self.miss(&unknown),
            Ok((Err(why), _)) => {
                tracing::warn!("shard {}: {}; asking another validator", self.shard, Error::Forged(why));
                self.miss(&Error::Forged(why));
            }
            Ok((Ok(warrants), run)) => {
                self.source.succeeded();
                let last = run.blocks.last().expect("it is checked").header.clone();
                // G2: a drain is done only once we have signed for the shard's last block that touched money.
                let may_end_drain = self.source.directory().placement.count_of(self.shard) == 0
                    && run.blocks.iter().any(|block| !block.body.entries.is_empty());
                let entry = Entry::Blocks { warrants, run };
                if may_end_drain {
                    self.append_urgently(&entry)
                } else {
                    self.writer.append(self.shard, &entry)
                }
                // G2: until the shard is ended, readers are shown none of its last blocks.
                if self.end().is_some_and(|end| last.height >= end.height) {
                    self.has_retired(IfMissing::Wait)?;
                }
                if calendar::now().since(last.time) < CAUGHT_UP_WITHIN {
                    self.salvage.caught_up();
                    self.stop.sleep(PACE.saturating_sub(asked_at.elapsed()));
                }
            }
        }
        Ok(())
    }

    /// Somebody waits for our signature of it.
    fn append_urgently(&self, entry: &Entry) {
        self.writer.append(self.shard, entry);
        self.keeper.is_urgent.store(true, Ordering::Relaxed);
    }

    fn mark(&mut self) {
        let last = self.served_at;
        if let Some(served_at) = self.source.served_at().filter(|time| time.distance(last) >= MARK_INTERVAL)
            && self.height() > Height(0)
            && self.writer.unsynced_bytes() <= MAX_UNSYNCED_BYTES
        {
            self.writer.append(self.shard, &Entry::Mark { served_at });
            self.served_at = served_at;
        }
    }

    fn remind(&mut self) -> Result<(), Error> {
        let Shared { settings, genesis, .. } = self.shared;
        let Some(key) = &settings.key else { return Ok(()) };
        let stored = lock(&self.keeper.signable).get(&self.shard).map(|tip| (tip.id.height, tip.has_ended));
        let (height, has_ended) = stored.unwrap_or_default();
        // G2: what is stored may be a thief's blocks, and validators must keep the true ones at those heights.
        if !has_ended && self.end().is_some() {
            return Ok(());
        }
        let height = if has_ended { Height(u64::MAX) } else { height };
        if self.signing.is_due(height) {
            signing::claim(self.writer, key.public(), &self.source.directory().archives)
                .inspect_err(|_| self.signing.put_off())?;
            if *lock(&settings.findings.may_sign) {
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
                  record from an archive that has those blocks, or start with --accept-gaps",
            );
        } else if self.source.has_dropped_them() && !self.shared.settings.accept_gaps {
            self.complain(
                &"its validators no longer have the blocks that come next. Restore the record from an archive that \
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
        let advice = self.advice_on_holders();
        self.complaints.make(format_args!("shard {} is not being archived: {why}{advice}", self.shard));
    }
}
