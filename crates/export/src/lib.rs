//! D2 to D5: a height for each shard, and the balances and authorizations after exactly the transactions up to there.
//!
//! An export begins from a base, and rolls forward through archives and backups. [`fleet::Export`] is its folder.

mod archived;
mod backed_up;
mod books;
mod closing;
mod rolling;
mod snapshots;
mod sums;

pub use closing::Exported;

use anyhow::{Context, Result, ensure};
use archive::Location;
use archived::Archived;
use backed_up::{BackedUp, Reader};
use books::{Base, Books};
use client::Client;
use fleet::{Export, Meter, Network, OnProgress, ShardEnd, Step};
use futures_util::{StreamExt, TryStreamExt, stream};
use protocol::{Address, Genesis, ShardId};
use rayon::prelude::*;
use rolling::Source;
use snapshots::Remainder;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

/// Each is a whole shard in memory.
const SNAPSHOTS_AT_ONCE: usize = 16;

/// What is left of a network.
pub struct Remains {
    /// An earlier export. Without one, the base is the backups if they fit, or else the genesis.
    pub from: Option<PathBuf>,
    pub archives: Vec<Location>,
    pub backups: Vec<PathBuf>,
    /// D5: what no source has is lost, and this account bears the shortfalls.
    pub bearer: Option<Address>,
    /// A shard then ends before its first gap.
    pub accepts_gaps: bool,
}

/// From the validators of a network in which no money moves. Says too whether it is suspended (D1).
pub async fn from_validators(
    client: &Client,
    genesis: &Arc<Genesis>,
    patience: audit::Patience,
    progress: OnProgress<'_>,
) -> Result<(Exported, bool)> {
    let governance = audit::pull(client, genesis, ShardId::GOVERNANCE, patience).await?;
    let shards = Vec::from_iter(governance.directory().shards().filter(|&shard| shard != ShardId::GOVERNANCE));
    let (books, meter) = (Books::default(), Meter::start(Step::VerifyingShards, shards.len() as u64, progress));
    let is_suspended = governance.governance().is_some_and(|it| it.is_suspended());
    let pulls = stream::iter(shards).map(async |shard| match is_suspended {
        true => audit::pull_suspended(client, genesis, shard, governance.tip().time(), patience).await,
        false => audit::pull(client, genesis, shard, patience).await,
    });
    let count = |chain: chain::Chain| {
        chain.ledger().iter().for_each(|ledger| books.add_ledger(ledger));
        meter.add(1);
        (Remainder::of(&chain), chain.tip().is_suspended())
    };
    let states: Vec<_> = pulls.buffer_unordered(SNAPSHOTS_AT_ONCE).map_ok(count).try_collect().await?;
    let help = "money is moving. Run `ridgeline admin suspend` and wait a few seconds, or export from an archive";
    let (books, ends) = snapshots::fit(books, states.iter().map(|(state, _)| state)).context(help)?;
    ensure!(states.iter().all(|it| it.1 == is_suspended), "the network has just been suspended or reopened; try again");
    Ok((closing::close(genesis, books, ends, &[], None)?, is_suspended))
}

/// No validator is asked, and no source is changed. Backups are copied into `scratch` while they are read.
pub fn from_remains(network: &Network, remains: &Remains, scratch: &Path, progress: OnProgress) -> Result<Exported> {
    let open = |at| Archived::open(at, network.genesis()).with_context(|| format!("cannot use the archive {at}"));
    let archives = remains.archives.iter().map(open).collect::<Result<Vec<_>>>()?;
    let (backups, fitted) = read_backups(network, &remains.backups, scratch, progress)?;
    let (books, mut ends) = match (&remains.from, fitted) {
        (Some(path), _) => Export::read(path, progress)
            .and_then(|export| Books::of_export(export, network))
            .with_context(|| format!("cannot begin from {}", path.display()))?,
        (None, Ok(base)) => base,
        (None, Err(why)) if archives.is_empty() && remains.bearer.is_none() => {
            return Err(why.context("the backups alone make no export; give an archive too"));
        }
        (None, Err(_)) => Books::at_genesis(network)?,
    };
    let archives = archives.iter().map(|it| it as &dyn Source);
    let sources = Vec::from_iter(archives.chain(backups.iter().map(|it| it as &dyn Source)));

    let last_blocks =
        Vec::from_iter(sources.iter().flat_map(|&it| it.last_blocks().into_iter().map(move |at| (it, at))));
    let slots = backups.iter().map(|it| it.state.end.sent.len() - 1);
    let shards = last_blocks.iter().map(|(_, (shard, _))| shard.slot()).chain(slots).fold(ends.len(), usize::max);
    ends.resize(shards, ShardEnd::default());
    let plan = |(shard, end)| rolling::plan(ShardId(shard), end, &sources);
    let routes = (0..).zip(&mut ends).map(plan).collect::<Result<Vec<_>>>()?;
    for (source, (shard, last)) in last_blocks {
        let end = &ends[usize::from(shard.0)];
        ensure!(
            end.height >= last || end.retired || remains.accepts_gaps,
            "{source} has shard {shard} up to height {last}, but no source goes on from height {}. Give one that does. \
             If there is none, --accept-gaps gives up all that the shard did later",
            end.height
        );
    }

    let blocks = routes.iter().flatten().map(|(_, it)| it.until.0 - it.after.0).sum();
    let meter = Meter::start(Step::RollingForward, blocks, progress);
    let follow = |(route, end)| rolling::follow(route, end, &books, |blocks| meter.add(blocks));
    routes.par_iter().zip(&mut ends).try_for_each(follow)?;
    let last_words = |source: &&dyn Source| {
        source.check().and_then(|()| source.credits_beyond(&ends)).with_context(|| source.to_string())
    };
    let mut credits = sources.par_iter().map(last_words).collect::<Result<Vec<_>>>()?.concat();
    credits.sort_by_key(|it| (it.sender, it.receiver, it.position));
    credits.dedup();
    closing::close(network.genesis(), books, ends, &credits, remains.bearer)
}

/// Those of ledger shards, and the base that the newest of each shard make, if they fit.
fn read_backups<'a>(
    network: &'a Network,
    paths: &'a [PathBuf],
    scratch: &'a Path,
    progress: OnProgress,
) -> Result<(Vec<BackedUp<'a>>, Result<Base>)> {
    let meter = (!paths.is_empty()).then(|| Meter::start(Step::VerifyingBackups, paths.len() as u64, progress));
    let newest = Mutex::new(BTreeMap::new());
    let open = |path: &'a PathBuf| {
        let (backup, chain) = BackedUp::open(Reader { path, network, scratch })?;
        meter.iter().for_each(|meter| meter.add(1));
        let Some(ledger) = chain.ledger() else { return Ok(None) };
        let (mut newest, height) = (newest.lock().expect("nothing panics with it"), backup.state.end.height);
        if newest.get(&chain.shard()).is_none_or(|&(other, _)| other < height) {
            newest.insert(chain.shard(), (height, ledger));
        }
        Ok(Some(backup))
    };
    let backups = paths.par_iter().map(open).filter_map(Result::transpose).collect::<Result<Vec<_>>>()?;
    let (newest, books) = (newest.into_inner().expect("nothing panics with it"), Books::default());
    newest.par_iter().for_each(|(_, (_, ledger))| books.add_ledger(ledger));
    let states = backups.iter().map(|it| &it.state).filter(|state| newest[&state.shard].0 == state.end.height);
    let fitted = snapshots::fit(books, states);
    Ok((backups, fitted))
}
