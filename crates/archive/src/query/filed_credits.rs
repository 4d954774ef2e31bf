//! D5: the credits without debits that have moved to history files. Only an export that ends at a gap has any.

use super::{Replay, StreamPlace};
use crate::Error;
use crate::files::schema::{Column, Kind};
use protocol::{Credit, Height, ShardId, Time};
use std::time::{Duration, Instant};

/// PostgreSQL ends a session that is idle in a transaction, and one file may take many minutes.
const QUERY_EVERY: Duration = Duration::from_secs(1);

/// A file does not keep the place in its stream of a credit whose transfer is in a gap.
pub struct FiledCredit {
    pub sender: ShardId,
    /// The shard that it was first sent to, and its position.
    pub sent_to: Option<(ShardId, u64)>,
    pub credit: Credit,
}

struct Gap {
    shard: ShardId,
    after: Height,
    from: Time,
    until: Time,
}

impl Replay {
    /// Those that were paid above the height at which `end` cuts their shard short, if it does.
    pub fn credits_in_files(&self, end: impl Fn(ShardId) -> Option<Height>) -> Result<Vec<FiledCredit>, Error> {
        let mut gaps = Vec::new();
        for mut row in self.scan("SELECT shard, from_height, from_time, until_time FROM gaps ORDER BY until_time")? {
            let (shard, after) = (row.shard()?, Height(row.number()?));
            gaps.push(Gap { shard, after, from: Time(row.number()?), until: Time(row.number()?) });
        }
        let is_left_out = |gap: &&Gap| end(gap.shard).is_some_and(|end| end <= gap.after);
        let Some(since) = gaps.iter().filter(|it| end(it.shard).is_some()).map(|it| it.from).min() else {
            return Ok(Vec::new());
        };
        // The gaps that last when it lands, or else the one that ended last. None if it may be counted.
        let sender_at = |time: Time| {
            let begun = || gaps.iter().filter(move |it| it.from <= time);
            let last = begun().next_back().filter(is_left_out)?;
            begun().filter(|it| time <= it.until).all(|it| is_left_out(&it)).then_some(last.shard)
        };
        self.ask_patiently(|sql, coverage| {
            let (mut found, mut last_query) = (Vec::new(), Instant::now());
            for volume in coverage.catalog.volumes() {
                let mut credits = coverage.catalog.read(sql, volume, coverage.network).open(Kind::Credits)?;
                for row in credits.rows() {
                    if last_query.elapsed() >= QUERY_EVERY {
                        sql.query("SELECT count(*) FROM archive", &[])?;
                        last_query = Instant::now();
                    }
                    let time = Time(credits.number(row, Column::Time as usize)?);
                    if time < since {
                        continue;
                    }
                    let line = credits.line(row, coverage.network)?;
                    let credit = Credit { payee: line.account, amount: line.change.amount };
                    found.extend(match line.transfer {
                        None => sender_at(time).map(|sender| FiledCredit { sender, sent_to: None, credit }),
                        Some(paid) => StreamPlace::of(&paid)
                            .filter(|at| end(at.sender).is_some_and(|end| end < paid.settlement.position.height))
                            .map(|at| FiledCredit {
                                sender: at.sender,
                                sent_to: Some((at.receiver, at.position)),
                                credit,
                            }),
                    });
                }
            }
            Ok(found)
        })
    }
}
