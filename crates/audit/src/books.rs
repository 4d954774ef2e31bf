//! The arithmetic of an audit. It is given verified figures, and must survive any that a broken shard could certify.

use chain::{BadSnapshot, Chain, Restore};
use protocol::{Amount, Authorization, Directory, Genesis, Height, Link, ShardId, Time};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A shard's ends of all its streams, at one height.
pub(crate) struct Ends {
    shard: ShardId,
    height: Height,
    time: Time,
    /// By peer, with the values of the last entries sent.
    links: BTreeMap<ShardId, (Link, Vec<Amount>)>,
    /// By peer: a height of the peer's by which it had sent all that is received here.
    sent_by: BTreeMap<ShardId, Height>,
}

impl Ends {
    pub fn of(restore: &Restore) -> Result<Self, BadSnapshot> {
        let streams = restore.streams().ok_or(BadSnapshot::Incomplete)?;
        let links = streams.map(|(link, kept)| (link.peer, (link.clone(), kept.map(|entry| entry.value()).collect())));
        let header = restore.header().ok_or(BadSnapshot::Incomplete)?;
        let links: BTreeMap<_, _> = links.collect();
        let sent_by = links.keys().map(|&peer| (peer, restore.sent_by(peer))).collect();
        Ok(Self { shard: header.shard, height: header.height, time: header.time, links, sent_by })
    }

    fn total(&self, value: fn(&Link) -> u128) -> u128 {
        sum(self.links.values().map(|(link, _)| value(link)))
    }

    /// The length of the stream to `to`, and all the money in it.
    fn sent(&self, to: ShardId) -> (u64, u128) {
        self.links.get(&to).map_or((0, 0), |(link, _)| (link.counts.sent, link.sent_value))
    }

    fn received(&self, from: ShardId) -> (u64, u128) {
        self.links.get(&from).map_or((0, 0), |(link, _)| (link.counts.received, link.received_value))
    }

    /// The money in the first `count` entries of the stream to `to`, if all entries after them are kept.
    fn debited(&self, to: ShardId, count: u64) -> Option<u128> {
        let (sent, sent_value) = self.sent(to);
        let kept = self.links.get(&to).map_or(&[][..], |(_, kept)| kept);
        let first = (kept.len() as u64).checked_sub(sent.checked_sub(count)?)?;
        Some(sent_value.saturating_sub(sum(kept[first as usize..].iter().map(|value| value.0.into()))))
    }
}

/// A shard's whole state at one height, reduced to what is added up.
pub(crate) struct Cut {
    ends: Ends,
    accounts: u64,
    balances: u128,
    /// P14: how many accounts have more locked than their balance.
    overdrawn: usize,
    pub directory: Arc<Directory>,
}

impl Cut {
    pub fn new(ends: Ends, chain: &Chain) -> Self {
        let ledger = chain.ledger();
        let balances = ledger.iter().flat_map(|ledger| ledger.balances());
        let (accounts, balances) =
            balances.fold((0, 0), |(count, sum), (_, units)| (count + 1, sum + u128::from(units.0)));
        let authorized = ledger.iter().flat_map(|ledger| ledger.authorized());
        let overdrawn =
            authorized.filter(|(_, has, records)| Authorization::available(*has, records).is_none()).count();
        Self { ends, accounts, balances, overdrawn, directory: chain.directory().clone() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Report {
    pub supply: Amount,
    pub balances: u128,
    /// Debited before its sender's cut, and not credited before its receiver's.
    pub in_flight: u128,
    /// Debited after its sender's cut, and credited before its receiver's: it is in the balances of both.
    pub counted_twice: u128,
    pub shards: Vec<ShardReport>,
    pub retired: Vec<ShardId>,
    /// Between ledger shards. Governance's are compared too, but not counted, since chance decides which have begun (R9).
    pub streams_matched: usize,
    /// Sender and receiver of each stream whose ends were never seen at one position. Nothing is known against them.
    pub streams_unmatched: Vec<(ShardId, ShardId)>,
    pub discrepancies: Vec<Discrepancy>,
}

impl Report {
    /// Whether it is shown that no money was made or lost.
    pub fn is_balanced(&self) -> bool {
        self.discrepancies.is_empty() && self.streams_unmatched.is_empty()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ShardReport {
    pub shard: ShardId,
    pub height: Height,
    pub time: Time,
    pub accounts: u64,
    pub balances: u128,
    pub opening: Amount,
    pub sent: u128,
    pub received: u128,
}

/// Each is certified by a quorum, so it means a fault in the ledger itself, or more than two liars in a shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum Discrepancy {
    #[error("shard {shard} holds {balances}, but opened with {opening}, received {received} and sent {sent}")]
    Shard { shard: ShardId, balances: u128, opening: Amount, received: u128, sent: u128 },
    #[error("for {entries} entries of one stream, shard {from} debited {debited} and shard {to} credited {credited}")]
    Stream { from: ShardId, to: ShardId, entries: u64, debited: u128, credited: u128 },
    #[error(
        "shard {to} has credited {received} entries from shard {from}, which by the block that they came from had sent only {sent}"
    )]
    CreditWithoutDebit { from: ShardId, to: ShardId, sent: u64, received: u64 },
    #[error("the balances and the money in flight come to {found}, and the supply is {supply}")]
    Supply { supply: Amount, found: u128 },
    #[error("in shard {shard}, {accounts} accounts have more in deposits and holds than their balance")]
    Locked { shard: ShardId, accounts: usize },
}

pub(crate) struct Books {
    report: Report,
    /// The streams yet to be compared, by sender and receiver: the receiver's cursor at its first cut, and the sender's
    /// height by which that much was sent.
    open: BTreeMap<(ShardId, ShardId), (u64, Height)>,
    streams: usize,
}

impl Books {
    pub fn new(genesis: &Genesis, mut cuts: Vec<Cut>) -> Self {
        cuts.sort_by_key(|cut| cut.ends.shard);
        let shards: Vec<_> = cuts.iter().map(|cut| ShardReport::of(cut, genesis)).collect();
        let mut report = Report {
            supply: genesis.supply(),
            balances: sum(shards.iter().map(|shard| shard.balances)),
            in_flight: 0,
            counted_twice: 0,
            discrepancies: shards.iter().filter_map(ShardReport::discrepancy).collect(),
            shards,
            retired: Vec::new(),
            streams_matched: 0,
            streams_unmatched: Vec::new(),
        };

        for cut in cuts.iter().filter(|cut| cut.overdrawn > 0) {
            report.discrepancies.push(Discrepancy::Locked { shard: cut.ends.shard, accounts: cut.overdrawn });
        }

        let ends: Vec<_> = cuts.into_iter().map(|cut| cut.ends).collect();
        let mut open = BTreeMap::new();
        for (sender, receiver) in ends.iter().flat_map(|sender| ends.iter().map(move |receiver| (sender, receiver))) {
            let (from, to) = (sender.shard, receiver.shard);
            let ((sent, debited), (received, credited)) = (sender.sent(to), receiver.received(from));
            report.in_flight = report.in_flight.saturating_add(debited.saturating_sub(credited));
            report.counted_twice = report.counted_twice.saturating_add(credited.saturating_sub(debited));
            if carries_fares(from, to) || (sent, debited, received, credited) != (0, 0, 0, 0) {
                open.insert((from, to), (received, receiver.sent_by.get(&from).copied().unwrap_or_default()));
            }
        }
        let found = report.balances.saturating_add(report.in_flight).saturating_sub(report.counted_twice);
        if found != u128::from(report.supply.0) {
            report.discrepancies.push(Discrepancy::Supply { supply: report.supply, found });
        }

        let mut books = Self { report, streams: open.len(), open };
        books.compare(ends);
        books
    }

    /// Closes each open stream whose two ends, among these, show one position.
    pub fn compare(&mut self, readings: Vec<Ends>) {
        let readings: BTreeMap<_, _> = readings.iter().map(|ends| (ends.shard, ends)).collect();
        let report = &mut self.report;
        self.open.retain(|&(from, to), &mut (first_cursor, sent_by)| {
            let (sender, receiver) = (readings[&from], readings[&to]);
            let ((sent, _), (entries, credited)) = (sender.sent(to), receiver.received(from));
            // An earlier block shows nothing, however late it is dated and whoever serves it.
            if sent < first_cursor && sender.height >= sent_by {
                report.discrepancies.push(Discrepancy::CreditWithoutDebit { from, to, sent, received: first_cursor });
                return false;
            }
            // A position before the first cut would leave some of what was added up unchecked.
            match sender.debited(to, entries).filter(|_| entries >= first_cursor) {
                Some(debited) if debited == credited => report.streams_matched += usize::from(carries_fares(from, to)),
                Some(debited) => {
                    report.discrepancies.push(Discrepancy::Stream { from, to, entries, debited, credited })
                }
                None => return true,
            }
            false
        });
    }

    /// How many are, and how many there are.
    pub fn streams_compared(&self) -> (usize, usize) {
        (self.streams - self.open.len(), self.streams)
    }

    pub fn shards_to_read_again(&self) -> BTreeSet<ShardId> {
        self.open.keys().flat_map(|&(from, to)| [from, to]).collect()
    }

    pub fn close(self) -> Report {
        Report { streams_unmatched: self.open.into_keys().collect(), ..self.report }
    }
}

impl ShardReport {
    fn of(cut: &Cut, genesis: &Genesis) -> Self {
        let Ends { shard, height, time, .. } = cut.ends;
        let opening = genesis.openings.get(usize::from(shard.0)).map_or(Amount::ZERO, |opening| opening.total);
        let (sent, received) = (cut.ends.total(|link| link.sent_value), cut.ends.total(|link| link.received_value));
        Self { shard, height, time, accounts: cut.accounts, balances: cut.balances, opening, sent, received }
    }

    fn discrepancy(&self) -> Option<Discrepancy> {
        let Self { shard, balances, opening, sent, received, .. } = *self;
        let expected = received.checked_add(opening.0.into()).and_then(|had| had.checked_sub(sent));
        (expected != Some(balances)).then_some(Discrepancy::Shard { shard, balances, opening, received, sent })
    }
}

fn carries_fares(from: ShardId, to: ShardId) -> bool {
    from != to && from != ShardId::GOVERNANCE && to != ShardId::GOVERNANCE
}

fn sum(values: impl Iterator<Item = u128>) -> u128 {
    values.fold(0, u128::saturating_add)
}
