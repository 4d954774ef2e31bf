//! Copies a partition to files. Its rows are read as a merchant's are, with every check. Those that no answer shows (G2) are left out.

use super::{Housekeeper, Pause, go_on};
use crate::files::lines::Line;
use crate::files::{StoredBlock, Volume, Writer};
use crate::index::keys::{Key, Parts, Rows, Table, key};
use crate::index::rows::{Moved, Stored};
use crate::index::{View, next_page, under};
use crate::progress::{Coverage, Progress};
use crate::query::{Change, Searcher, StreamPlace, attest, does_not_add_up, records_of};
use crate::sums::Sum;
use crate::{ArchivedTransfer, Error, Origin};
use protocol::{Address, Anchor, Height, Outcome, ShardId, StreamCounts, codec};
use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

const MOVEMENTS_AT_ONCE: u32 = 16_384;
const BLOCKS_AT_ONCE: u32 = 128;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Housekeeper {
    /// Says whether it could begin.
    pub(super) fn write_partition(&self, number: u64, pause: Pause) -> Result<bool, Error> {
        let (heights, ends, is_settled) = self.ask(|view, coverage| {
            let contents = &coverage.catalog.contents;
            let (heights, settled) =
                (&contents.closed[(number - contents.dropped) as usize].heights, Settled::load(view, coverage)?);
            let is_settled =
                (0..).zip(heights).all(|(shard, &last)| settled.require(ShardId(shard), Height(last)).is_ok());
            Ok((heights.clone(), Ends::of(view, coverage, number)?, is_settled))
        })?;
        if !is_settled {
            return Ok(false);
        }
        let (mut writer, mut transfers) = (Writer::create(&self.path, Volume { first: number, last: number })?, 0);
        let (mut keys, mut last) = (under(key![number, Rows::Movements]), None);
        while !keys.is_empty() {
            let lines;
            (lines, keys) = self.patiently(pause, |searcher| lines_of(searcher, number, keys.clone(), last))?;
            last = lines.last().map(|it| (it.account, it.change)).or(last);
            lines.iter().try_for_each(|line| writer.add_line(line, |place| ends.may_land_later(place)))?;
        }
        let mut keys = under(key![number, Rows::Anchors]);
        while !keys.is_empty() {
            for (block, rows) in self.patiently(pause, |searcher| blocks_of(searcher, &mut keys))? {
                transfers += rows.len() as u64;
                writer.add_block(block)?;
                let mut others = rows.into_iter().filter(|it| !matches!(it.settlement.outcome, Outcome::Paid(_)));
                others.try_for_each(|archived| writer.add_line(&Line::of_other(archived), |_| false))?;
            }
        }
        self.publish(&writer.finish(transfers, self.genesis.network)?, heights, pause)?;
        tracing::info!("partition {number}, with {transfers} transfers, is in {}", self.path.display());
        Ok(true)
    }

    /// It waits for as long as the shard of some credit's payer is behind.
    fn patiently<T>(&self, pause: Pause, mut question: impl FnMut(Searcher) -> Result<T, Error>) -> Result<T, Error> {
        go_on(pause)?;
        loop {
            match self.ask(|view, coverage| question(Searcher { view, coverage })) {
                Err(why) if why.is_too_soon() && pause(RETRY_PAUSE) => {}
                answer => return answer,
            }
        }
    }
}

/// Where a closed partition has left the shards' streams.
pub(super) struct Ends {
    /// By shard.
    counts: Vec<Vec<StreamCounts>>,
    forwarded: HashSet<StreamPlace>,
}

impl Ends {
    pub fn of(view: &View, coverage: &Coverage, number: u64) -> Result<Self, Error> {
        let counts = coverage.shards.iter().map(|it| coverage.catalog.counts_at(view, it.shard, number));
        let mut forwarded = HashSet::new();
        for (key, value) in view.all(under(key![Table::Forwards]))?.iter() {
            let (_, sender, position): (Address, _, _) = codec::decode(value)?;
            forwarded.insert(StreamPlace { sender, receiver: Parts::of_table(key)?.shard()?, position });
        }
        Ok(Self { counts: counts.collect::<Result<_, _>>()?, forwarded })
    }

    /// Whether a credit that was sent by then may be a movement of a later partition.
    pub fn may_land_later(&self, place: &StreamPlace) -> bool {
        let counts = self.counts.get(usize::from(place.receiver.0)).and_then(|it| it.get(place.sender.slot()));
        counts.is_none_or(|it| it.received <= place.position) || self.forwarded.contains(place)
    }
}

/// G2: of each shard, the height up to which no block can come to be doubted.
struct Settled<'a>(&'a Coverage, Vec<Height>);

impl<'a> Settled<'a> {
    fn load(view: &View, coverage: &'a Coverage) -> Result<Self, Error> {
        let confirmed = coverage.shards.iter().map(|it| Progress::confirmed(view, it.shard).map(|mark| mark.height));
        Ok(Self(coverage, confirmed.collect::<Result<_, _>>()?))
    }

    fn require(&self, shard: ShardId, height: Height) -> Result<(), Error> {
        if self.1.get(usize::from(shard.0)) >= Some(&height) { Ok(()) } else { self.0.of(shard).require(false) }
    }
}

/// The next movements after the `last`, and the keys that are left.
fn lines_of(
    searcher: Searcher,
    partition: u64,
    mut keys: Range<Key>,
    mut last: Option<(Address, Change)>,
) -> Result<(Vec<Line>, Range<Key>), Error> {
    let Searcher { view, coverage } = searcher;
    let (pairs, settled) = (next_page(view, &mut keys, MOVEMENTS_AT_ONCE)?, Settled::load(view, coverage)?);
    let mut rows = pairs.iter().map(Moved::read).collect::<Result<Vec<_>, _>>()?;
    rows.retain(|it| coverage.shows_block(it.change.shard, it.change.cursor.position()[1]));
    let mut lines = Vec::with_capacity(rows.len());
    for (&Moved { account, change, place, .. }, movement) in rows.iter().zip(searcher.movements(partition, &rows)?) {
        if last.replace((account, change)).is_some_and(|it| it.0 == account && !may_follow(coverage, it.1, change)) {
            return Err(does_not_add_up(account, change.cursor.time()));
        }
        let transfer = match movement.origin {
            Origin::Known(archived) => Some(*archived),
            Origin::Lost => None,
            Origin::Awaited(shard) => return Err(Error::Behind { shard, time: coverage.of(shard).time }),
        };
        transfer
            .iter()
            .try_for_each(|it| settled.require(it.settlement.position.shard, it.settlement.position.height))?;
        lines.push(Line { account, change, transfer, landed_from: place });
    }
    Ok((lines, keys))
}

/// Of one account. Between two generations there may be movements of another partition.
fn may_follow(coverage: &Coverage, earlier: Change, later: Change) -> bool {
    let ([generation, from, _], [later_generation, until, _]) = (earlier.cursor.position(), later.cursor.position());
    generation != later_generation
        || Sum::of(later.direction, later.amount).leads(earlier.balance, later.balance)
        || coverage.lacks_blocks_after(from..until, |shard| shard == later.shard)
}

/// The next that have transfers, each with those.
fn blocks_of(searcher: Searcher, keys: &mut Range<Key>) -> Result<Vec<(StoredBlock, Vec<ArchivedTransfer>)>, Error> {
    let mut blocks = Vec::new();
    for (key, anchor) in next_page(searcher.view, keys, BLOCKS_AT_ONCE)?.iter() {
        let mut parts = Parts::of_rows(key)?;
        let (shard, height) = (parts.shard()?, Height(parts.number()?));
        if searcher.coverage.shows_block(shard, height.0) {
            let rows = searcher.in_blocks(shard, &(height..=height))?;
            let own = records_of(&rows);
            let records = searcher.records((shard, height), || Ok(own.clone()))?;
            if own.is_empty() || !attest(codec::decode::<Anchor>(anchor)?.header(), &records, &own) {
                return Err(Error::Damaged(format!("it has lost a transfer of block {height} of shard {shard}")));
            }
            let records = if records == own { Vec::new() } else { codec::encode(&records) };
            let transfers = codec::encode(&Vec::from_iter(rows.iter().map(Stored::of)));
            blocks.push((StoredBlock { shard, height, anchor: anchor.into(), records, transfers }, rows));
        }
    }
    Ok(blocks)
}
