//! How far the archive has each shard, and so what it may say that it has not found.

use crate::catalog::{Catalog, KnownCatalog};
use crate::horizon::Horizon;
use crate::index::keys::{Table, key};
use crate::index::{View, under};
use crate::{Error, Freshness, calendar};
use borsh::{BorshDeserialize, BorshSerialize};
use client::ReadToken;
use protocol::{
    CLOCK_TOLERANCE, ClosedExpiries, Epoch, GRACE, Genesis, Height, NetworkId, Position, ShardId, StreamCounts, Time,
    codec,
};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// If our own clock goes back by no more than this, we go on, and date all movements after the days that are closed.
const MAX_SETBACK: Duration = Duration::from_secs(86_400);

/// The last block of a shard that is written. All before it are written too, or are in a recorded gap.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub shard: ShardId,
    pub height: Height,
    /// The time up to which the shard is written. It is that block's time, if our own clock bears it out. Otherwise the
    /// block may be from clocks that were ahead, and blocks of earlier times may follow (L6). Then it is `steady_time`.
    pub time: Time,
    /// The earlier of that block's time and its steady clock's (M3).
    pub(crate) steady_time: Time,
    /// The highest that this has been, as far as our own clock bore it out. No later movement is dated before it.
    pub(crate) passed: Time,
    /// G2: all its blocks that touched money are written or in a recorded gap, and nothing more will come of it.
    pub retired: bool,
    /// G2: it has retired, and its notice does not prove what is written yet.
    pub(crate) is_in_doubt: bool,
    pub(crate) epoch: Epoch,
    /// Once it is `retired`, that of a directory of governance which says so.
    pub(crate) directory_version: u64,
    pub(crate) counts: Vec<StreamCounts>,
    /// Q5: by slot, the heights that its directory lists.
    pub(crate) flushed: Vec<Height>,
    pub(crate) dependencies: Vec<(ShardId, Height)>,
    pub(crate) closed: ClosedExpiries,
    /// It holds no bucket.
    pub is_empty: bool,
}

impl Progress {
    /// Whether it has applied all that `sender` had sent to it by then.
    pub fn has_received_all_of(&self, sender: &Self) -> bool {
        self.retired || self.counts(sender.shard).received >= sender.counts(self.shard).sent
    }

    /// Whether no later movement of the shard can be dated before `time`.
    pub(crate) fn has_closed(&self, time: Time) -> bool {
        self.retired || self.passed >= time + 2 * protocol::CLOCK_TOLERANCE
    }

    pub(crate) fn none(shard: ShardId) -> Self {
        let (height, time, epoch, directory_version, counts, flushed, closed) = Default::default();
        Self {
            shard,
            height,
            time,
            steady_time: time,
            passed: time,
            retired: false,
            is_in_doubt: false,
            epoch,
            directory_version,
            counts,
            flushed,
            dependencies: Vec::new(),
            closed,
            is_empty: false,
        }
    }

    /// With the `time` that our clock bears out now. It is stored as its block has it.
    fn up_to_now(self) -> Self {
        let is_borne_out = self.time.distance(calendar::now()) <= 2 * CLOCK_TOLERANCE;
        Self { time: if is_borne_out { self.time } else { self.steady_time }, ..self }
    }

    /// Fails if days are closed that are far ahead of our clock, and of the shard's next block if there is one. Going on would
    /// either open them again, or put all movements on a day that is far off.
    pub(crate) fn require_no_setback(&self, next_block: Option<Time>) -> Result<(), Error> {
        if self.passed.since(calendar::now().max(next_block.unwrap_or_default())) <= MAX_SETBACK {
            return Ok(());
        }
        Err(Error::Unfit(format!(
            "it has closed the days of shard {} up to {}, and this machine's clock shows {}. If the clock is wrong now, \
             put it right. If the archive's was ahead then, run `ridgeline archive --reopen-days`",
            self.shard,
            calendar::show(self.passed),
            calendar::show(calendar::now())
        )))
    }

    /// G2: as it was at some moment when the shard is known to have still served.
    pub(crate) fn confirmed(view: &View, shard: ShardId) -> Result<Self, Error> {
        Ok(Marks::load(view, shard)?.confirmed.map_or(Self::none(shard), Self::up_to_now))
    }

    /// No later movement is dated before this, however far behind the clocks were.
    pub(crate) fn start_of_gap(&self) -> Time {
        self.steady_time.max(self.passed)
    }

    pub(crate) fn counts(&self, peer: ShardId) -> StreamCounts {
        self.counts.get(peer.slot()).copied().unwrap_or_default()
    }

    /// Fails unless it is far enough, or is all that there will ever be.
    pub(crate) fn require(&self, far_enough: bool) -> Result<(), Error> {
        if far_enough || self.retired { Ok(()) } else { Err(Error::Behind { shard: self.shard, time: self.time }) }
    }
}

/// Blocks of a shard that no validator had any more.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gap {
    pub shard: ShardId,
    /// Of the last block that was written before it.
    pub after: Height,
    pub from: Time,
    pub until: Time,
    /// None of its transfers has one of these expiries...
    pub closed_before: ClosedExpiries,
    /// ...and each has one of these, which were closed or remembered at its end.
    pub used_after: ClosedExpiries,
}

/// It changes in the same batch as the rows that it accounts for.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ShardState {
    pub progress: Progress,
    pub gaps: Vec<Gap>,
    pub transfers: u64,
    /// The last block that has one.
    pub last_transfer: Height,
}

impl ShardState {
    pub fn load(view: &View, shard: ShardId) -> Result<Self, Error> {
        let none =
            || Self { progress: Progress::none(shard), gaps: Vec::new(), transfers: 0, last_transfer: Height(0) };
        Ok(view.get(key![Table::Shards, shard])?.unwrap_or_else(none))
    }

    pub fn load_all(view: &View) -> Result<Vec<Self>, Error> {
        view.all(under(key![Table::Shards]))?.iter().map(|(_, value)| Ok(codec::decode(value)?)).collect()
    }
}

/// G2: copies of a shard's progress. One is confirmed once governance shows that the shard still served after it was set.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Marks {
    pub confirmed: Option<Progress>,
    /// With when it was set.
    pub unconfirmed: Option<(Progress, Time)>,
}

impl Marks {
    pub fn load(view: &View, shard: ShardId) -> Result<Self, Error> {
        Ok(view.get(key![Table::Marks, shard])?.unwrap_or_default())
    }
}

/// G2: written blocks of a retired shard that its notice does not prove. They may be a thief's, so no answer shows their rows.
struct Unproven {
    /// They come after this.
    mark: Progress,
    last: Height,
}

/// Of all ledger shards, in one view of the index.
pub(crate) struct Coverage {
    pub network: NetworkId,
    /// D8: when the network opened, if it continues another. No list is whole before that.
    pub continued_at: Option<Time>,
    pub catalog: Arc<Catalog>,
    /// As far as answers may rest on them.
    pub shards: Vec<Progress>,
    /// With the blocks that are in doubt.
    pub written: Vec<Progress>,
    gaps: Vec<Gap>,
    unproven: Vec<Unproven>,
}

impl Coverage {
    pub fn load(view: &View, genesis: &Genesis, known: &KnownCatalog) -> Result<Self, Error> {
        let (mut written, mut gaps, mut version) = (Vec::new(), Vec::new(), 0);
        let tables = Vec::from([Table::Shards, Table::CatalogVersion].map(|table| under(key![table])));
        for (key, value) in view.scan(tables, false, u32::MAX)?.iter() {
            if key == [Table::CatalogVersion as u8] {
                version = codec::decode(value)?;
            } else {
                let state: ShardState = codec::decode(value)?;
                written.push(state.progress.up_to_now());
                gaps.extend(state.gaps);
            }
        }
        written.iter().try_for_each(|shard| shard.require_no_setback(None))?;
        let catalog = known.refresh(view, version)?;
        gaps.retain(|gap: &Gap| gap.after.0 + 1 >= catalog.contents.horizon.first_kept(gap.shard));
        // A new shard has no transfers until an older one, which must know of it, has given it buckets.
        let slots = written.iter().map(|shard| shard.counts.len()).fold(genesis.openings.len() + 1, usize::max);
        let mut shards: Vec<_> = (1..slots).map(ShardId::from_slot).map(Progress::none).collect();
        for progress in written {
            shards.get_mut(usize::from(progress.shard.0)).into_iter().for_each(|place| place.clone_from(&progress));
        }
        let written = shards.clone();
        let confirmed = |shard| Progress::confirmed(view, shard);
        let mut unproven = Vec::new();
        for progress in &mut shards {
            let last_gap = gaps.iter().filter(|gap| gap.shard == progress.shard).map(|gap| gap.after).max();
            if progress.is_in_doubt {
                *progress = confirmed(progress.shard)?;
                unproven.push(Unproven { mark: progress.clone(), last: Height(i64::MAX as u64) });
            } else if let Some(last) = last_gap.filter(|_| progress.retired) {
                let mark = confirmed(progress.shard)?;
                unproven.extend((mark.height < last).then_some(Unproven { mark, last }));
            }
        }
        Ok(Self {
            catalog,
            network: genesis.network,
            continued_at: (!genesis.continues.is_empty()).then_some(genesis.time),
            shards,
            written,
            gaps,
            unproven,
        })
    }

    pub fn horizon(&self) -> &Horizon {
        &self.catalog.contents.horizon
    }

    /// Whether the transfer at this place may be shown.
    pub fn shows(&self, Position { shard, height, .. }: Position) -> bool {
        height.0 >= self.horizon().first_kept(shard) && !self.doubts(shard, height)
    }

    /// G2: whether that block may be a thief's.
    pub fn doubts(&self, shard: ShardId, height: Height) -> bool {
        self.unproven.iter().any(|it| it.mark.shard == shard && it.mark.height < height && height <= it.last)
    }

    pub fn shows_block(&self, shard: ShardId, height: u64) -> bool {
        self.shows(Position { shard, height: Height(height), index: 0 })
    }

    /// The same for a credit that was sent on. Its row has no height, so none after the mark is shown.
    pub fn shows_forward(&self, shard: ShardId, receiver: ShardId, position: u64) -> bool {
        !self.unproven.iter().any(|it| it.mark.shard == shard && it.mark.counts(receiver).sent <= position)
    }

    /// Whether the shard is ended, and a handover of this time by it may be in blocks that its notice does not prove.
    pub fn doubts_handover(&self, shard: ShardId, time: Time) -> bool {
        self.unproven.iter().any(|it| it.mark.shard == shard && time >= it.mark.passed) && self.of(shard).retired
    }

    pub fn of(&self, shard: ShardId) -> Progress {
        self.shards.get(usize::from(shard.0)).cloned().unwrap_or_else(|| Progress::none(shard))
    }

    /// Whether the sender is written as far as that place of its stream.
    pub fn has_sent(&self, sender: ShardId, receiver: ShardId, position: u64) -> bool {
        self.shards.get(usize::from(sender.0)).is_some_and(|it| it.retired || it.counts(receiver).sent > position)
    }

    /// Q2: every transfer that the token has seen, itself or through a balance, is written. Its credit may not be.
    pub fn require_transfers(&self, token: &ReadToken) -> Result<(), Error> {
        let known = self.shards.iter().map(|progress| progress.shard);
        for shard in known.chain(token.shards().filter(|&shard| shard != ShardId::GOVERNANCE)) {
            let (progress, floor) = (self.of(shard), token.floor(shard));
            let all_sent = floor.counts.iter().all(|&(peer, least)| progress.counts(peer).sent >= least.sent);
            progress.require(progress.height >= floor.height && all_sent)?;
        }
        self.require_flushed(token.directory_version())
    }

    /// Q5: a token holds what it has seen of settled moves and retired shards only as a version of the directory. That
    /// stands for the heights which the directory lists. Any later directory lists the same heights, or higher ones.
    pub fn require_flushed(&self, version: u64) -> Result<(), Error> {
        if version == 0 {
            return Ok(());
        }
        let informed = self.shards.iter().filter(|progress| progress.directory_version >= version);
        let Some(Progress { flushed, .. }) = informed.min_by_key(|progress| progress.directory_version) else {
            let Progress { shard, time, .. } = self.slowest();
            return Err(Error::Behind { shard, time });
        };
        let ledger_shards = flushed.iter().enumerate().skip(1);
        ledger_shards
            .map(|(slot, &least)| (self.of(ShardId::from_slot(slot)), least))
            .try_for_each(|(progress, least)| progress.require(progress.height >= least))
    }

    /// The shard that is furthest behind. Every block of any shard from before its time is written.
    pub fn slowest(&self) -> Progress {
        let running = self.shards.iter().filter(|progress| !progress.retired);
        running.min_by_key(|progress| progress.time).cloned().unwrap_or_else(|| self.of(ShardId(0)))
    }

    /// Of a list to which any shard may add.
    pub fn freshness(&self) -> Freshness {
        Freshness { as_of: self.slowest().time, whole_since: self.whole_since(|_| true).max(self.continued_at) }
    }

    /// G2: the confirmed marks of the shards that are in doubt. What those did later may be missing, even if their rows
    /// say that they have handed a bucket on.
    pub fn in_doubt(&self) -> impl Iterator<Item = &Progress> {
        self.shards.iter().zip(&self.written).filter(|(_, written)| written.is_in_doubt).map(|(mark, _)| mark)
    }

    /// All of `span` is kept, and is unbroken.
    pub fn require_whole(&self, span: Range<Time>, matter: impl Fn(ShardId) -> bool) -> Result<(), Error> {
        self.horizon().require(span.start).and_then(|()| self.require_unbroken(span, matter))
    }

    /// None of the shards that `matter` has a gap within `span`, or blocks that are in doubt.
    pub fn require_unbroken(&self, span: Range<Time>, matter: impl Fn(ShardId) -> bool) -> Result<(), Error> {
        self.require_no_gap(|gap| matter(gap.shard) && gap.from < span.end && span.start <= gap.until)?;
        self.in_doubt().filter(|it| matter(it.shard)).try_for_each(|it| it.require(span.end <= it.start_of_gap()))
    }

    /// Whether a shard that `matters` has a gap that begins after one of these heights, or blocks in doubt.
    pub fn lacks_blocks_after(&self, heights: Range<u64>, matters: impl Fn(ShardId) -> bool) -> bool {
        let gaps = self.gaps.iter().map(|gap| (gap.shard, gap.after));
        let mut starts = gaps.chain(self.unproven.iter().map(|it| (it.mark.shard, it.mark.height)));
        starts.any(|(shard, after)| matters(shard) && heights.contains(&after.0))
    }

    /// From `after` on: the last block before a gap, or before blocks that no notice proves, and its time.
    pub fn next_break(&self, shard: ShardId, after: Height) -> Option<(Height, Time)> {
        let gaps = self.gaps.iter().filter(|gap| gap.shard == shard && gap.after >= after);
        let unproven = self.unproven.iter().filter(|it| it.mark.shard == shard && it.last > after);
        let breaks =
            gaps.map(|gap| (gap.after, gap.from)).chain(unproven.map(|it| (it.mark.height.max(after), it.mark.time)));
        breaks.filter(|&(height, _)| height < self.of(shard).height).min()
    }

    /// M3: if a transfer with this expiry is not written, it never ran and never will. No clock appears in the argument:
    /// each bucket is with a shard that has closed the expiry, or on its way to one, and titles pass that on.
    pub fn require_closed(&self, expiry: Time) -> Result<(), Error> {
        let open = || self.shards.iter().filter(|it| self.may_hold_buckets(it) && !it.closed.contains(expiry));
        open().try_for_each(|shard| shard.require(shard.time > expiry + GRACE))?;
        self.horizon().require_expiry(expiry)?;
        self.require_no_gap_with(expiry, |_| true)?;
        open().next().map_or(Ok(()), |it| Err(Error::StillOpen(it.shard)))
    }

    pub fn require_no_gap_with(&self, expiry: Time, matters: impl Fn(&Gap) -> bool) -> Result<(), Error> {
        // A gap's dates cannot rule a transfer out, since the blocks within it may have had any time (L6).
        self.require_no_gap(|gap| {
            matters(gap) && gap.used_after.contains(expiry) && !gap.closed_before.contains(expiry)
        })
    }

    fn may_hold_buckets(&self, shard: &Progress) -> bool {
        let is_sending = |peer: &Progress| peer.counts(shard.shard).sent > shard.counts(peer.shard).received;
        !shard.retired && (!shard.is_empty || self.shards.iter().any(is_sending))
    }

    fn require_no_gap(&self, matters: impl Fn(&Gap) -> bool) -> Result<(), Error> {
        match self.gaps.iter().find(|gap| matters(gap)) {
            Some(&Gap { shard, from, until, .. }) => Err(Error::Gap { shard, from, until }),
            None => Ok(()),
        }
    }

    /// For a reader that asks several times. Another archive may answer later, or an index that is being made again.
    pub fn require_all_of(&self, earlier: &Self) -> Result<(), Error> {
        for &Progress { shard, height, .. } in &earlier.shards {
            let holes = |of: &Self| {
                let gaps = of.gaps.iter().map(|it| (it.shard, it.after, it.until.0));
                let all = gaps.chain(of.unproven.iter().map(|it| (it.mark.shard, it.mark.height, it.last.0)));
                BTreeSet::from_iter(all.filter(|&(whose, after, _)| whose == shard && after < height))
            };
            if self.of(shard).height < height
                || holes(self) != holes(earlier)
                || self.horizon().time != earlier.horizon().time
            {
                return Err(Error::Database(format!(
                    "it no longer has the blocks of shard {shard} that it had at first, as after a failover or a rebuild; \
                     try again"
                )));
            }
        }
        Ok(())
    }

    /// The instant after the last lost block of the shards that `matter`, or the horizon.
    pub fn whole_since(&self, matter: impl Fn(ShardId) -> bool) -> Option<Time> {
        let last = self.gaps.iter().filter(|gap| matter(gap.shard)).map(|gap| gap.until).max();
        last.map(|it| Time(it.0.saturating_add(1))).max(self.horizon().since())
    }
}
