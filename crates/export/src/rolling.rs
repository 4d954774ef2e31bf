//! D4: adding a shard's later transactions, from whichever sources have them.

use anyhow::{Context, Result, ensure};
use archive::{Effective, Unplaced};
use fleet::{ShardEnd, StreamPlace};
use protocol::{Bucket, Credit, Hash, Height, Outcome, ShardId};
use std::collections::BTreeSet;
use std::fmt::Display;

/// An archive, or a validator's backup. It verifies all that it gives.
pub(crate) trait Source: Display + Sync {
    /// The last block that it has or names of each shard, whatever it lacks before that.
    fn last_blocks(&self) -> Vec<(ShardId, Height)>;

    /// How far it has every block from `after` on. None if it cannot go on from there.
    fn reach(&self, shard: ShardId, after: Height) -> Result<Option<ShardEnd>>;

    /// G2: a height that the shard reached, and above which it touched no money, if it has retired.
    fn retired_by(&self, shard: ShardId) -> Option<Height>;

    /// The lowest height above `after` from which it may go on.
    fn next_start(&self, shard: ShardId, after: Height) -> Result<Option<Height>>;

    /// The shard's cursors, by slot, at the end of a reach.
    fn received(&self, shard: ShardId, height: Height) -> Result<Vec<u64>>;

    /// G2: from where to where credits were sent on.
    fn forwards(&self) -> Result<Vec<(StreamPlace, StreamPlace)>>;

    /// G2: the owners that it knows buckets to have had.
    fn owners(&self) -> Result<Vec<(Bucket, protocol::Route)>>;

    /// The root of the shard's history, at a height from which it can go on.
    fn history(&self, shard: ShardId, height: Height) -> Result<Option<Hash>>;

    /// Gives all that took effect in the stretch, in order.
    fn replay(&self, stretch: Stretch, give: &mut dyn FnMut(Effective)) -> Result<()>;

    /// D5: the credits that it shows to have landed, from these positions on: by sender, and by the receiver's slot.
    fn credits_from(&self, floors: &[Vec<u64>]) -> Result<Shown>;
}

#[derive(Default)]
pub(crate) struct Shown {
    pub placed: Vec<(StreamPlace, Credit)>,
    /// Those of older history files, which may be from any position.
    pub unplaced: BTreeSet<Unplaced>,
}

pub(crate) use archive::Stretch;

/// What is to be read of one shard, in order.
pub(crate) type Route<'a> = Vec<(&'a dyn Source, Stretch)>;

/// Moves `end` as far as the sources lead. The one that ends first goes first, so that the next vouches for its history.
pub(crate) fn plan<'a>(shard: ShardId, end: &mut ShardEnd, sources: &[&'a dyn Source]) -> Result<Route<'a>> {
    let mut route = Route::new();
    while !end.retired {
        let mut further = Vec::new();
        for &source in sources {
            let Some(reach) = source.reach(shard, end.height).with_context(|| source.to_string())? else { continue };
            ensure!(
                end.history.is_none() || end.history == source.history(shard, end.height)?,
                "{source} has other blocks of shard {shard} up to height {} than {}. Leave out the one that is false",
                end.height,
                route.last().map_or("the base".into(), |(before, _)| before.to_string())
            );
            further.extend((reach.height > end.height || reach.retired).then_some((source, reach)));
        }
        let Some((source, reach)) = further.into_iter().min_by_key(|(_, reach)| reach.height) else { break };
        route.push((source, Stretch { shard, after: end.height, until: reach.height }));
        let sent = if reach.sent.is_empty() { std::mem::take(&mut end.sent) } else { reach.sent };
        let follows = if reach.follows.is_empty() { std::mem::take(&mut end.follows) } else { reach.follows };
        *end = ShardEnd { sent, follows, ..reach };
    }
    Ok(route)
}

/// D5: all that the sources show to have taken effect after a gap.
pub(crate) fn after_gap(shard: ShardId, mut after: Height, sources: &[&dyn Source]) -> Result<Vec<Effective>> {
    let mut found = Vec::new();
    loop {
        let Some(height) = next_start(shard, after, sources)? else { return Ok(found) };
        let mut end = ShardEnd { height, ..ShardEnd::default() };
        follow(&plan(shard, &mut end, sources)?, &mut end, |it| found.push(it), |_| ())?;
        after = end.height;
    }
}

/// The lowest height above `after` from which any source may go on.
pub(crate) fn next_start(shard: ShardId, after: Height, sources: &[&dyn Source]) -> Result<Option<Height>> {
    let starts = sources.iter().map(|it| it.next_start(shard, after).with_context(|| it.to_string()));
    Ok(starts.collect::<Result<Vec<_>>>()?.into_iter().flatten().min())
}

/// `advance` is told of the blocks that are done.
pub(crate) fn follow(
    route: &Route,
    end: &mut ShardEnd,
    mut give: impl FnMut(Effective),
    advance: impl Fn(u64),
) -> Result<()> {
    for &(source, stretch) in route {
        let mut told = stretch.after;
        let mut count = |effective: Effective| {
            let height = effective.settlements[0].position.height;
            if height > told {
                advance(height.0 - std::mem::replace(&mut told, height).0);
            }
            // Where a gap ends the shard, no source says how long its streams were.
            for settlement in &effective.settlements {
                if let Outcome::Paid(route) = settlement.outcome
                    && let Some(position) = route.position
                {
                    let slot = route.shard.slot();
                    end.sent.resize(end.sent.len().max(slot + 1), 0);
                    end.sent[slot] = end.sent[slot].max(position + 1);
                }
            }
            give(effective);
        };
        source.replay(stretch, &mut count).with_context(|| source.to_string())?;
        advance(stretch.until.0 - told.0);
    }
    Ok(())
}
