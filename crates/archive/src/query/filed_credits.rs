//! D5: what an export that ends at a gap needs to know of the credits that have moved to history files.

use super::{Forward, Replay, StreamPlace};
use crate::Error;
use crate::catalog::Home;
use crate::files::schema::{Column, Kind};
use crate::files::{Table, Volume};
use crate::progress::Coverage;
use crate::sql::{Connection, Format, Row, values};
use protocol::{Amount, CLOCK_TOLERANCE, Credit, Height, ShardId, StreamCounts, Time, codec};
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, HashMap, HashSet};
use std::iter::successors;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

/// PostgreSQL ends a session that is idle in a transaction, and one file may take many minutes.
const QUERY_EVERY: Duration = Duration::from_secs(1);

/// A file does not keep the place in its stream of a credit whose transfer is in a gap.
pub struct FiledCredit {
    /// Without `sent_to`, it is only the likeliest.
    pub sender: ShardId,
    /// The shard that it was first sent to, and its position.
    pub sent_to: Option<(ShardId, u64)>,
    pub landed_in: ShardId,
    pub credit: Credit,
}

struct Gap {
    shard: ShardId,
    after: Height,
    from: Time,
    until: Time,
}

/// With the block in which it landed.
type Unplaced = (Time, (ShardId, Height), Credit);

/// L6: two shards' block times can differ.
fn earliest_landing(paid_at: Time) -> Time {
    Time(paid_at.0.saturating_sub(2 * CLOCK_TOLERANCE.as_micros() as u64))
}

/// Each counted credit stands for the first equal one that landed after it was paid, however late that was.
fn without_counted(mut landed: Vec<Unplaced>, counted: &[(Time, Credit)]) -> Vec<Unplaced> {
    let mut awaited = HashMap::<_, BinaryHeap<_>>::new();
    counted.iter().for_each(|&(time, it)| awaited.entry((it.payee, it.amount)).or_default().push(Reverse(time)));
    landed.sort_by_key(|it| it.0);
    landed.retain(|&(time, _, it)| {
        let due = awaited.get_mut(&(it.payee, it.amount));
        due.filter(|paid| paid.peek().is_some_and(|first| earliest_landing(first.0) <= time))
            .and_then(BinaryHeap::pop)
            .is_none()
    });
    landed
}

impl Replay {
    /// The blocks whose transfers it lacks.
    pub fn gaps(&self) -> Result<Vec<(ShardId, RangeInclusive<Height>)>, Error> {
        let span = |mut row: Row| {
            let (shard, after) = (row.shard()?, Height(row.number()?));
            Ok((shard, after.next()..=self.next_block(shard, after)?.unwrap_or(Height(u64::MAX))))
        };
        self.scan("SELECT shard, from_height FROM gaps")?.into_iter().map(span).collect()
    }

    /// Those that were paid above the height at which `end` cuts their shard short, if it does. With them come the
    /// database's credits that equal one without a place, so that each is known for another.
    ///
    /// `counted` are the credits of the debits that other sources have in this one's [gaps](Self::gaps), with their times.
    /// What has landed without a place up to each shard's `judged` height is left out.
    pub fn credits_in_files(
        &self,
        end: impl Fn(ShardId) -> Option<Height>,
        counted: &[(Time, Credit)],
        judged: &[Height],
    ) -> Result<Vec<FiledCredit>, Error> {
        let mut gaps = Vec::new();
        for mut row in self.scan("SELECT shard, from_height, from_time, until_time FROM gaps ORDER BY until_time")? {
            let (shard, after) = (row.shard()?, Height(row.number()?));
            gaps.push(Gap { shard, after, from: Time(row.number()?), until: Time(row.number()?) });
        }
        let is_left_out = |gap: &&Gap| end(gap.shard).is_some_and(|end| end <= gap.after);
        let Some(since) = gaps.iter().filter(|it| end(it.shard).is_some()).map(|it| it.from).min() else {
            return Ok(Vec::new());
        };
        // Of the gaps that have begun when it lands, the one that ends last, and in another shard if there is one. None if it
        // may be counted.
        let sender_at = |time: Time, landed_in: ShardId| {
            let begun = || gaps.iter().filter(move |it| it.from <= time);
            let last = begun().next_back().filter(is_left_out)?;
            let likeliest = begun().filter(is_left_out).rfind(|it| it.shard != landed_in).unwrap_or(last);
            begun().filter(|it| time <= it.until).all(|it| is_left_out(&it)).then_some(likeliest.shard)
        };
        let since = counted.iter().map(|it| earliest_landing(it.0)).fold(since, Time::min);
        self.ask_patiently(|sql, coverage| {
            let (mut found, mut unplaced) = (Vec::new(), Vec::new());
            each_credit(sql, coverage, coverage.catalog.volumes(), |credits, row| {
                let time = Time(credits.number(row, Column::Time as usize)?);
                if time < since {
                    return Ok(());
                }
                let line = credits.line(row, coverage.network)?;
                let (credit, landed_in) =
                    (Credit { payee: line.account, amount: line.change.amount }, line.change.shard);
                let Some(paid) = line.transfer else {
                    unplaced.push((time, (landed_in, Height(line.change.cursor.position()[1])), credit));
                    return Ok(());
                };
                let is_beyond =
                    |at: &StreamPlace| end(at.sender).is_some_and(|end| end < paid.settlement.position.height);
                if let Some(StreamPlace { sender, receiver, position }) = StreamPlace::of(&paid).filter(is_beyond) {
                    found.push(FiledCredit { sender, sent_to: Some((receiver, position)), landed_in, credit });
                }
                Ok(())
            })?;
            for (time, (landed_in, height), credit) in without_counted(unplaced, counted) {
                if judged.get(usize::from(landed_in.0)).is_some_and(|&until| height <= until) {
                    continue;
                }
                found.extend(sender_at(time, landed_in).map(|sender| FiledCredit {
                    sender,
                    sent_to: None,
                    landed_in,
                    credit,
                }));
            }
            let unplaced = found.iter().filter(|it| it.sent_to.is_none()).map(|it| (it.credit.payee, it.credit.amount));
            let unplaced = HashSet::<_>::from_iter(unplaced);
            let senders = gaps.iter().filter(|_| !unplaced.is_empty());
            for sender in BTreeSet::from_iter(senders.map(|it| it.shard)) {
                let query = format!(
                    "SELECT shard, height, position, account, amount FROM movements
                     WHERE is_credit = 1 AND sender = $1 AND position IS NOT NULL AND time >= $2{}",
                    coverage.and_shows("movements")
                );
                for mut row in sql.query(&query, &values![sender, since])? {
                    let (landed_in, height, position) = (row.shard()?, Height(row.number()?), row.number()?);
                    let credit = Credit { payee: row.address()?, amount: Amount(row.number()?) };
                    if unplaced.contains(&(credit.payee, credit.amount))
                        && self.last_blocks().any(|last| last.0 == landed_in && height <= last.1)
                        && !matches!(coverage.catalog.home_of_block(landed_in, height), Home::Files(_))
                    {
                        found.push(FiledCredit { sender, sent_to: Some((landed_in, position)), landed_in, credit });
                    }
                }
            }
            Ok(found)
        })
    }

    /// Lengths of its senders' streams that the shard had read by this height, as far as closed partitions and files show.
    pub(super) fn received_in_files(&self, shard: ShardId, height: Height) -> Result<Vec<(ShardId, u64)>, Error> {
        let steps = |it: Forward| ((it.from.0, it.shard, it.from.1), (it.shard, it.to.0, it.to.1));
        let forwards = HashMap::<_, _>::from_iter(self.forwards()?.into_iter().map(steps));
        self.ask_patiently(|sql, coverage| {
            if coverage.format < Format::FILES {
                return Ok(Vec::new());
            }
            let query =
                "SELECT counts FROM partition_shards WHERE shard = $1 AND height <= $2 ORDER BY number DESC LIMIT 1";
            let counts: Vec<StreamCounts> = match sql.query(query, &values![shard, height])?.pop() {
                Some(mut row) => codec::decode(&row.bytes()?)?,
                None => Vec::new(),
            };
            let mut lengths =
                HashMap::<_, _>::from_iter((0..).map(ShardId::from_slot).zip(counts.iter().map(|it| it.received)));
            let volume = match *coverage.catalog.home_of_block(shard, height) {
                Home::Files(volume) => Some(volume),
                _ => None,
            };
            each_credit(sql, coverage, volume, |credits, row| {
                let change = credits.change(row)?;
                if change.shard != shard || change.cursor.position()[1] > height.0 {
                    return Ok(());
                }
                let first = credits.line(row, coverage.network)?.transfer.as_ref().and_then(StreamPlace::of);
                let places =
                    successors(first.map(|at| (at.sender, at.receiver, at.position)), |at| forwards.get(at).copied());
                if let Some((sender, _, position)) = places.take(forwards.len() + 1).last().filter(|at| at.1 == shard) {
                    let length = lengths.entry(sender).or_default();
                    *length = (position + 1).max(*length);
                }
                Ok(())
            })?;
            Ok(Vec::from_iter(lengths))
        })
    }
}

fn each_credit(
    sql: &mut dyn Connection,
    coverage: &Coverage,
    volumes: impl IntoIterator<Item = Volume>,
    mut visit: impl FnMut(&mut Table, u64) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut last_query = Instant::now();
    for volume in volumes {
        let mut credits = coverage.catalog.read(sql, volume, coverage.network).open(Kind::Credits)?;
        for row in credits.rows() {
            if last_query.elapsed() >= QUERY_EVERY {
                sql.query("SELECT count(*) FROM archive", &[])?;
                last_query = Instant::now();
            }
            visit(&mut credits, row)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_counted_credit_stands_for_one_equal_landing_and_for_none_from_before_it_was_paid() {
        let fare = |amount| Credit { payee: protocol::fixtures::address(0), amount: Amount(amount) };
        let at = |minute: u64| Time(minute * 60_000_000);
        let landed = [(90, 7), (10, 7), (31, 8), (31, 7)]
            .map(|(minute, amount)| (at(minute), (ShardId(0), Height(minute)), fare(amount)));
        let left = without_counted(landed.into(), &[(at(30), fare(7)), (at(99), fare(7))]);
        assert_eq!(
            Vec::from_iter(left.iter().map(|it| (it.0, it.2.amount.0))),
            [(at(10), 7), (at(31), 8), (at(90), 7)]
        );
    }
}
