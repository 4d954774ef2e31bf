//! D7: what the cut counts beyond the archives' ends.

use crate::rolling::{self, Source};
use crate::sources::Sources;
use anyhow::Result;
use archive::{Effective, Signed};
use fleet::{ShardEnd, ShardTail, Tail, TailBody, TailEntry};
use protocol::{Height, ShardId};
use rayon::prelude::*;

/// `base` is that of the export from which this one began, whose backups may be gone.
pub(crate) fn of(ends: &[ShardEnd], sources: &Sources, base: &Tail) -> Result<Tail> {
    let of_shard = |(number, end): (usize, &ShardEnd)| {
        let shard = ShardId(number as u16);
        of_shard(shard, end, sources, base.0.get(&shard)).map(|it| it.map(|it| (shard, it))).transpose()
    };
    ends.par_iter().enumerate().filter_map(of_shard).collect::<Result<_>>().map(Tail)
}

fn of_shard(shard: ShardId, end: &ShardEnd, sources: &Sources, base: Option<&ShardTail>) -> Result<Option<ShardTail>> {
    let archived = sources.archives.iter().flat_map(Source::last_blocks).filter(|it| it.0 == shard).map(|it| it.1);
    let archived = archived.min().unwrap_or_default();
    let backups = Vec::from_iter(sources.backups.iter().map(|it| it as &dyn Source));
    let (start, route) = last_run(shard, archived, end, &backups)?;
    let base = base.filter(|it| archived < start && it.after < start && start <= it.until());
    let after = base.map_or(start, |it| it.after.max(archived));
    if after >= end.height {
        return Ok(None);
    }
    let (mut tail, height_of) = (ShardTail::new(after, end), |it: &TailEntry| it.settlements[0].position.height);
    for entry in base.into_iter().flat_map(ShardTail::entries) {
        Some(entry?).filter(|it| after < height_of(it) && height_of(it) <= start).inspect(|it| tail.push(it));
    }
    let keep = |Effective { signed, settlements, time, .. }| {
        let body = match signed {
            Signed::Transfer(it) => TailBody::Transfer(it),
            Signed::Operation(it) => TailBody::Operation(it),
        };
        Some(TailEntry { body, settlements, time })
            .filter(|it| height_of(it) <= end.height)
            .inspect(|it| tail.push(it));
    };
    rolling::follow(&route, &mut ShardEnd::default(), keep, |_| ())?;
    Ok(Some(tail))
}

/// The lowest height, `from` or a later one, from which the backups have every block up to `end`, and how to read those.
fn last_run<'a>(
    shard: ShardId,
    from: Height,
    end: &ShardEnd,
    backups: &[&'a dyn Source],
) -> Result<(Height, rolling::Route<'a>)> {
    let mut next = Some(from);
    while let Some(height) = next.filter(|&it| it < end.height) {
        let mut reached = ShardEnd { height, ..ShardEnd::default() };
        let route = rolling::plan(shard, &mut reached, backups)?;
        for (backup, _) in &route {
            if backup.history(shard, end.height)? == end.history {
                return Ok((height, route));
            }
        }
        next = rolling::next_start(shard, reached.height, backups)?;
    }
    Ok((end.height, Vec::new()))
}
