//! D4, D5: from a base through all that the sources prove, and on to what they only show.

use crate::books::{Base, Closed};
use crate::debts::{self, Beyond};
use crate::records::Records;
use crate::rolling::{self, Route, Source};
use crate::sources::Sources;
use crate::streams::Streams;
use crate::{Remains, closing, histories, tail};
use anyhow::{Context, Result, ensure};
use archive::{Effective, Signed};
use fleet::{Carried, Claims, Debt, DebtKind, Export, KeptHistory, Meter, OnProgress, ShardEnd, Step};
use protocol::{AccountAction, AccountOperation, Bucket, Genesis, OperationId, ShardId};
use rayon::prelude::*;
use std::collections::{BTreeSet, HashSet};

pub(crate) fn count(
    genesis: &Genesis,
    base: Base,
    sources: &Sources,
    remains: &Remains,
    progress: OnProgress,
) -> Result<Export> {
    let Base { books, ends: starts, histories, mut carried, went_on, mut listed_credits, mut doubts, tail } = base;
    let (all, (mut ends, routes)) = (sources.all(), sources.plan(&starts)?);
    sources.require_one_history(&ends)?;
    let mut gaps = sources.gaps(&ends);
    if !remains.accepts_gaps
        && let Some((_, why)) = gaps.pop_first()
    {
        return Err(why);
    }
    let histories = keep_histories(histories, &starts, &routes, sources)?;
    let (owners, payee_lists) = (last_owners(genesis, &carried, &all)?, std::mem::take(&mut carried.payee_lists));
    carried.received.resize(ends.len(), Vec::new());
    for (source, last) in routes.iter().filter_map(|it| it.last()) {
        let received = source.received(last.shard, last.until).with_context(|| source.to_string())?;
        carried.received[usize::from(last.shard.0)] = received;
    }
    // A base has counted or listed each credit that had landed, unless it is of layout 5 and lists some.
    let judged = if listed_credits.is_empty() { &starts[..] } else { &[] };
    // Such an archive shows them all again, and with their places.
    let has_base = |it: &dyn Source| it.last_blocks().iter().zip(&starts).all(|(last, start)| last.1 >= start.height);
    if sources.archives.iter().any(|it| has_base(it)) {
        listed_credits.clear();
    }
    let streams = Streams::new(carried, listed_credits, &all)?;

    let blocks = routes.iter().flatten().map(|(_, it)| it.until.0 - it.after.0).sum();
    let meter = Meter::start(Step::RollingForward, blocks, progress);
    let count = |effective: Effective| {
        streams.count(&effective);
        books.count(effective);
    };
    let follow = |(route, end)| rolling::follow(route, end, count, |blocks| meter.add(blocks));
    routes.par_iter().zip(&mut ends).try_for_each(follow)?;
    let after_gap = |(&shard, _): (&ShardId, _)| rolling::after_gap(shard, ends[usize::from(shard.0)].height, &all);
    let after_gaps = gaps.par_iter().map(after_gap).collect::<Result<Vec<_>>>()?.concat();

    let mut cut_short = unreached(&ends);
    let (orphans, mut unplaced, carried) = streams.close(&ends, &cut_short, &all)?;
    unplaced.retain(|it| judged.get(usize::from(it.shard.0)).is_none_or(|end| end.height < it.height));
    doubts.extend(
        unplaced.iter().map(|it| Debt { payee: Some(it.payee), ..Debt::new(DebtKind::CreditUnplaced, it.amount) }),
    );
    orphans.iter().map(|it| it.credit.payee).chain(remains.bearer).for_each(|address| books.sums.add(address, 0));
    let mut books = books.close(payee_lists);
    if remains.bearer.is_none() {
        let misfits: usize = books.buckets.iter().map(|it| it.misfits).sum();
        // Balances add up in any order. Authorizations do not, so no later export could put these right.
        if let Some(shard) = cut_short.first() {
            ensure!(
                misfits == 0 && books.buckets.iter().all(|it| it.authorized.is_empty()),
                "the sources lack the blocks in which shard {shard} handed accounts to another. Export again once the \
                 archives have them. If they are lost, give --shortfalls-from"
            );
        }
        ensure!(
            misfits == 0,
            "{misfits} operations do not follow from those before them, so a source has lost some. Leave it out"
        );
    }
    let is_as_in_base = |shard: &ShardId| {
        let (start, end) = (starts.get(usize::from(shard.0)), ends.get(usize::from(shard.0)));
        start.zip(end).is_some_and(|(start, end)| start.height == end.height && !end.retired)
    };
    let went_on = went_on.into_iter().filter(is_as_in_base).chain(sources.went_on(&ends)).collect();
    cut_short.extend(gaps.into_keys());
    let is_more_shown = !cut_short.is_empty() || sources.later_snapshots(&ends).next().is_some();
    if is_more_shown && remains.bearer.is_some() {
        let closed: HashSet<_> = after_gaps.iter().filter_map(closed_by).collect();
        books.buckets.par_iter_mut().for_each(|it| it.revoke(|id, _| closed.contains(&id)));
        sources.adopt_later_states(&mut books, &starts, &ends)?;
        impose_changes_of_control(&mut books, &after_gaps);
    }

    let beyond = Beyond { orphans, after_gaps, cut_short, went_on, owners };
    let mut debts = debts::list(&books, &ends, &beyond)?;
    debts.extend(doubts);
    let carried = Carried { owners: beyond.owners, ..carried };
    let (tail, claims) =
        (tail::of(&ends, sources, &tail)?, Claims { bearer: remains.bearer, debts, histories, carried });
    Ok(Export { tail, ..closing::close(genesis, books, ends, claims)? })
}

/// Q5: the shards that end below a height which another's end follows.
fn unreached(ends: &[ShardEnd]) -> BTreeSet<ShardId> {
    let is_unreached = |&&(shard, height): &&(ShardId, _)| {
        ends.get(usize::from(shard.0)).is_some_and(|end| !end.retired && end.height < height)
    };
    ends.iter().flat_map(|end| &end.follows).filter(is_unreached).map(|&(shard, _)| shard).collect()
}

/// C6: money that is lost can be borne, but a stolen key must not come back to life.
fn impose_changes_of_control(books: &mut Closed, after_gaps: &[Effective]) {
    for Effective { signed, settlements, .. } in after_gaps {
        if let Signed::Operation(operation) = signed
            && operation.action.control_change().is_some()
        {
            books.list(operation.account);
            books.buckets[operation.account.bucket().index()].note_change(operation, &settlements[0]);
        }
    }
    books.buckets.par_iter_mut().for_each(Records::replay_changes);
}

fn closed_by(effective: &Effective) -> Option<OperationId> {
    let Signed::Operation(AccountOperation { action: AccountAction::Close(id), .. }) = effective.signed else {
        return None;
    };
    Some(id)
}

fn last_owners(genesis: &Genesis, base: &Carried, sources: &[&dyn Source]) -> Result<Vec<protocol::Route>> {
    let mut owners = Vec::from_iter(Bucket::all().map(|it| genesis.directory.placement.route(it)));
    let shown = sources.iter().map(|it| it.owners().with_context(|| it.to_string())).collect::<Result<Vec<_>>>()?;
    for (bucket, route) in shown.into_iter().flatten().chain(Bucket::all().zip(base.owners.iter().copied())) {
        if route.generation > owners[bucket.index()].generation {
            owners[bucket.index()] = route;
        }
    }
    Ok(owners)
}

fn keep_histories(
    mut kept: Vec<KeptHistory>,
    starts: &[ShardEnd],
    routes: &[Route],
    sources: &Sources,
) -> Result<Vec<KeptHistory>> {
    kept.resize(routes.len(), KeptHistory::default());
    kept.iter_mut().zip(starts).for_each(|(kept, it)| kept.roots.extend(it.history.map(|root| (it.height, root))));
    for ((shard, kept), route) in (0..).map(ShardId).zip(&mut kept).zip(routes) {
        for (source, stretch) in route {
            kept.roots.extend(source.history(shard, stretch.until)?.map(|root| (stretch.until, root)));
        }
        if let Some((_, first)) = route.first() {
            for archive in sources.archives {
                kept.roots.extend(archive.root_at_last_transfer(shard, first.after)?);
            }
        }
        histories::link(kept, shard, &sources.backups, sources.archives)?;
    }
    Ok(kept)
}
