//! X6: balances + money in flight = the supply, shown on a running network without trusting any validator.
//!
//! No two shards can be read at the same instant, so the sum is shown in two steps that each hold exactly:
//!
//! 1. **Each shard, at its own cut.** Its accounts, added up again from a verified snapshot, equal its opening plus all
//!    that it certifies to have received, less all that it certifies to have sent.
//! 2. **Each stream, at one position.** What the receiver has credited for the first *n* entries equals what the sender
//!    debited for them. The sender shows that for any *n* from its last acknowledgement to the stream's end. If the
//!    receiver's cursor is outside that window, both ends are read again, without their accounts.
//!
//! A bucket on its way (G2) is money in a stream like any other. A retired shard cannot be read, and need not be: the
//! others add up to the supply only if it passed on all that it opened with and all that they sent it.

mod books;
mod patience;
mod pull;
mod source;

pub use books::{Discrepancy, Report, ShardReport};
pub use patience::Patience;
pub use pull::{Unavailable, pull, pull_suspended};
pub use source::Source;

use books::Books;
use client::{Connector, Options};
use protocol::{Directory, Genesis, ShardId};
use pull::{pull_cut, pull_ends};
use source::Informed;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

/// For all of an audit that nobody has given a limit.
const LIMIT: Duration = Duration::from_secs(600);
const BETWEEN_READINGS: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// In words, for a person who waits.
    pub step: &'static str,
    pub done: usize,
    pub total: usize,
}

/// [`audit`] with a client and a thread of its own. It blocks.
pub fn run(connector: &Connector, progress: &(dyn Fn(Progress) + Sync)) -> Result<Report, Unavailable> {
    let work = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.expect("a process can open a few files").block_on(async {
            audit(&connector.connect(Options::default()), &connector.genesis, Patience::in_all(LIMIT), progress).await
        })
    };
    std::thread::scope(|scope| scope.spawn(work).join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Fails only if a shard cannot be read. Books that do not balance are a [`Report`] that says so.
pub async fn audit(
    source: &impl Source,
    genesis: &Arc<Genesis>,
    patience: impl Into<Patience>,
    progress: &(dyn Fn(Progress) + Sync),
) -> Result<Report, Unavailable> {
    let patience = patience.into();
    let mut directory = pull(source, genesis, ShardId::GOVERNANCE, patience).await?.directory().clone();
    // The list of shards may come from a ledger shard's copy. Keys are judged by governance's word alone.
    let mut source = Informed { source: source.clone(), directory: directory.clone() };
    loop {
        let audited = audit_shards(&source, genesis, &mut directory, patience, progress).await;
        if audited.as_ref().is_ok_and(Report::is_balanced) {
            return audited;
        }
        let Ok(governance) = pull(&source, genesis, ShardId::GOVERNANCE, patience).await else { return audited };
        let later = governance.directory();
        // A shard that was added or retired meanwhile would explain it. So would a thief of keys that have left.
        let accuses = audited.as_ref().is_ok_and(|report| !report.discrepancies.is_empty());
        if !(has_other_shards(later, &directory) || (accuses && has_other_keys(later, &source.directory))) {
            return audited;
        }
        (directory, source.directory) = (later.clone(), later.clone());
    }
}

/// Only a later directory counts, or a liar could lead the audit back and forth.
fn has_other_shards(later: &Directory, known: &Directory) -> bool {
    later.version > known.version && !later.shards().eq(known.shards())
}

fn has_other_keys(later: &Directory, known: &Directory) -> bool {
    later.version > known.version && !later.sitting().map(|it| it.signers()).eq(known.sitting().map(|it| it.signers()))
}

async fn audit_shards(
    source: &impl Source,
    genesis: &Arc<Genesis>,
    directory: &mut Arc<Directory>,
    patience: Patience,
    progress: &(dyn Fn(Progress) + Sync),
) -> Result<Report, Unavailable> {
    let shards: BTreeSet<ShardId> = directory.shards().collect();
    let (retired, versions): (Vec<_>, Vec<_>) =
        directory.notices.retired.iter().map(|it| (it.shard, it.version)).unzip();
    let settled_in = versions.into_iter().max().unwrap_or_default();
    // Links first, so that the requests leave together and the cuts are close in time.
    let links = for_each(source, genesis, &shards, |source, _, shard| async move { source.seats(shard).await });
    patience.before_the_end(links.join_all()).await;

    let mut cuts = Vec::new();
    let mut pulls = for_each(source, genesis, &shards, |source, genesis, shard| async move {
        pull_cut(&source, &genesis, shard, settled_in, patience).await
    });
    progress(Progress { step: "verifying shards", done: 0, total: shards.len() });
    while let Some(pulled) = pulls.join_next().await {
        cuts.push(pulled.expect("a pull does not panic")?);
        progress(Progress { step: "verifying shards", done: cuts.len(), total: shards.len() });
    }

    // Governance's snapshot may be an old one. But whichever shard has dealt with an added shard knows of it.
    if let Some(cut) = cuts.iter().find(|cut| has_other_shards(&cut.directory, directory)) {
        *directory = cut.directory.clone();
        return Box::pin(audit_shards(source, genesis, directory, patience, progress)).await;
    }
    let mut books = Books::new(genesis, cuts);
    let started = Instant::now();
    for round in 1.. {
        let (done, total) = books.streams_compared();
        progress(Progress { step: "matching streams", done, total });
        if done == total || started.elapsed() > patience.each || patience.is_over() {
            break;
        }
        sleep(BETWEEN_READINGS).await;
        let readings = for_each(source, genesis, &books.shards_to_read_again(), |source, genesis, shard| async move {
            pull_ends(&source, &genesis, shard, round, patience).await
        });
        books.compare(readings.join_all().await.into_iter().collect::<Result<_, _>>()?);
    }
    Ok(Report { retired, ..books.close() })
}

fn for_each<S: Source, F: Future<Output: Send + 'static> + Send + 'static>(
    source: &S,
    genesis: &Arc<Genesis>,
    shards: &BTreeSet<ShardId>,
    task: impl Fn(S, Arc<Genesis>, ShardId) -> F,
) -> JoinSet<F::Output> {
    shards.iter().map(|&shard| task(source.clone(), genesis.clone(), shard)).collect()
}
