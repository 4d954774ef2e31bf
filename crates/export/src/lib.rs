//! D2 to D5: a height for each shard, and the balances and authorizations after exactly the transactions up to there.
//!
//! An export begins from a base, and rolls forward through archives and backups. [`fleet::Export`] is its folder.

mod archived;
mod backed_up;
mod bases;
mod books;
mod closing;
mod counting;
mod debts;
mod histories;
mod keys;
mod recorded;
mod records;
mod rolling;
mod snapshots;
mod sources;
mod stopped;
mod streams;
mod sums;
mod tail;
mod voted;

use anyhow::{Context, Result, ensure};
use archive::Location;
use archive::record::Record;
use archived::Archived;
use books::{Base, Books, lock};
use chain::Chain;
use client::Client;
use fleet::{Claims, Export, Meter, Network, OnProgress, Step};
use futures_util::{StreamExt, TryStreamExt, stream};
use protocol::{Address, Genesis, Height, ShardId};
use snapshots::Remainder;
use sources::Sources;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

/// Each is a whole shard in memory.
const SNAPSHOTS_AT_ONCE: usize = 16;

/// What is left of a network.
#[derive(Default)]
pub struct Remains {
    /// An earlier export. Without one, the base is the backups if they fit, or else the genesis.
    pub from: Option<PathBuf>,
    pub archives: Vec<Location>,
    /// Each has an index among the archives.
    pub records: Vec<Record>,
    /// By a record's index: how far the record has each shard that the index cannot follow past a hole.
    pub stranded: Vec<(Location, BTreeMap<ShardId, Height>)>,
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
) -> Result<(Export, bool)> {
    let governance = audit::pull(client, genesis, ShardId::GOVERNANCE, patience).await?;
    let shards = Vec::from_iter(governance.directory().shards().filter(|&shard| shard != ShardId::GOVERNANCE));
    let (states, meter) = (States::default(), Meter::start(Step::VerifyingShards, shards.len() as u64, progress));
    let is_suspended = governance.governance().is_some_and(|it| it.is_suspended());
    let pulls = stream::iter(shards).map(async |shard| match is_suspended {
        true => audit::pull_suspended(client, genesis, shard, governance.tip().time(), patience).await,
        false => audit::pull(client, genesis, shard, patience).await,
    });
    let count = |chain: Chain| {
        states.add(&chain);
        meter.add(1);
        chain.tip().is_suspended()
    };
    let suspended: Vec<_> = pulls.buffer_unordered(SNAPSHOTS_AT_ONCE).map_ok(count).try_collect().await?;
    let export = states.export(genesis)?;
    ensure!(
        suspended.iter().all(|&it| it == is_suspended),
        "the network has just been suspended or reopened; try again"
    );
    Ok((export, is_suspended))
}

/// D3: one verified state of each ledger shard.
#[derive(Default)]
pub struct States {
    books: Books,
    remainders: Mutex<Vec<Remainder>>,
}

impl States {
    pub fn add(&self, chain: &Chain) {
        chain.ledger().iter().for_each(|ledger| self.books.add_ledger(ledger));
        lock(&self.remainders).push(Remainder::of(chain));
    }

    pub fn export(self, genesis: &Genesis) -> Result<Export> {
        let help = "money is moving. Run `ridgeline admin suspend` and wait a few seconds, or export from an archive";
        let Base { books, ends, histories, carried, .. } =
            snapshots::fit(self.books, &*lock(&self.remainders)).context(help)?;
        closing::close(genesis, books.close(Vec::new()), ends, Claims { histories, carried, ..Claims::default() })
    }
}

/// No validator is asked, and no source is changed. Backups are copied into `scratch` while they are read.
pub fn from_remains(network: &Network, remains: &Remains, scratch: &Path, progress: OnProgress) -> Result<Export> {
    let open = |at: &Location| {
        let stranded = remains.stranded.iter().find(|it| it.0 == *at).map(|it| it.1.clone()).unwrap_or_default();
        Archived::open(at, network.genesis(), stranded).with_context(|| format!("cannot use the archive {at}"))
    };
    let archives = remains.archives.iter().map(open).collect::<Result<Vec<_>>>()?;
    let mut sources = Sources::open(&archives, network, remains, scratch, progress)?;
    let base = bases::choose(&mut sources, network, remains, scratch, progress)?;
    counting::count(network.genesis(), base, &sources, remains, progress)
}
