//! Fetching one shard's snapshot, from whichever of its validators gives one that verifies.

use crate::books::{Cut, Ends};
use crate::{Patience, Source};
use chain::{BadSnapshot, Chain, Restore};
use client::Unknown;
use futures_util::{StreamExt, stream};
use protocol::wire::{PartId, Refusal};
use protocol::{Genesis, Height, SEATS, Seat, ShardId, Time, WEAK_QUORUM, Zip215};
use std::sync::Arc;
use std::time::Duration;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

/// Q4: an old snapshot verifies too, and would let a liar hide all that has happened since.
const MAX_AGE: Duration = Duration::from_secs(20);
/// How often each validator is asked, at least, before the shard is given up.
const LAPS: usize = 3;
const BETWEEN_LAPS: Duration = Duration::from_millis(500);

#[derive(Debug, thiserror::Error)]
#[error("no validator of shard {shard} gave a snapshot that verifies. The last asked was seat {seat}: {why}")]
pub struct Unavailable {
    pub shard: ShardId,
    seat: Seat,
    why: Failure,
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Silent(#[from] Unknown),
    #[error(transparent)]
    Bad(#[from] BadSnapshot),
    #[error(
        "its newest block is dated {0} s from now; the shard has stalled, or its clocks or this machine's are wrong"
    )]
    Old(u64),
    #[error("it has not heard yet that another shard has retired")]
    Uninformed,
    #[error("it has no final block yet")]
    NoFinalBlock,
    #[error("its state is from before the suspension")]
    Unsuspended,
}

#[derive(Clone, Copy)]
enum Extent {
    Streams,
    /// Of a state that holds at least this version of the directory.
    Whole(u64),
    /// All of a state that is no older than this.
    Since(Time),
}

/// A shard's recent final state, verified from the genesis.
pub async fn pull(
    source: &impl Source,
    genesis: &Arc<Genesis>,
    shard: ShardId,
    patience: impl Into<Patience>,
) -> Result<Chain, Unavailable> {
    from_any(source, genesis, shard, 0, Extent::Whole(0), patience.into(), |it| Ok(it.finish()?)).await
}

/// D1: a state with all the shard's payments, if governance had the network suspended at the time `since`.
pub async fn pull_suspended(
    source: &impl Source,
    genesis: &Arc<Genesis>,
    shard: ShardId,
    since: Time,
    patience: Patience,
) -> Result<Chain, Unavailable> {
    let suspended = |it: Restore| Some(it.finish()?).filter(|it| it.tip().is_suspended()).ok_or(Failure::Unsuspended);
    from_any(source, genesis, shard, 0, Extent::Since(since), patience, suspended).await
}

/// Q3: in a shard that holds the version `settled_in`, all that retired shards sent has landed.
pub(crate) async fn pull_cut(
    source: &impl Source,
    genesis: &Arc<Genesis>,
    shard: ShardId,
    settled_in: u64,
    patience: Patience,
) -> Result<Cut, Unavailable> {
    let cut = |restore: Restore| Ok(Cut::new(Ends::of(&restore)?, &restore.finish()?));
    from_any(source, genesis, shard, 0, Extent::Whole(settled_in), patience, cut).await
}

/// Each `round` begins at another seat, since one may serve the same snapshot for a while.
pub(crate) async fn pull_ends(
    source: &impl Source,
    genesis: &Arc<Genesis>,
    shard: ShardId,
    round: usize,
    patience: Patience,
) -> Result<Ends, Unavailable> {
    let ends = |restore| Ok(Ends::of(&restore)?);
    from_any(source, genesis, shard, round % SEATS, Extent::Streams, patience, ends).await
}

async fn from_any<T: Send + 'static>(
    source: &impl Source,
    genesis: &Arc<Genesis>,
    shard: ShardId,
    skip: usize,
    extent: Extent,
    patience: Patience,
    digest: fn(Restore) -> Result<T, Failure>,
) -> Result<T, Unavailable> {
    let seats = patience.before_the_end(source.seats(shard)).await.unwrap_or(std::array::from_fn(Seat::new));
    let (started, mut asked) = (Instant::now(), 0);
    let mut forbidden = [false; SEATS];
    loop {
        let seat = seats[(skip + asked) % SEATS];
        let attempt = async {
            let restore = from_one(source, genesis, shard, seat, extent).await?;
            compute(move || digest(restore)).await
        };
        asked += 1;
        let pulled = patience.before_the_end(timeout(patience.each, attempt)).await.and_then(Result::ok);
        let pulled = pulled.unwrap_or(Err(Failure::Silent(Unknown::TimedOut)));
        // One that refuses is there, and may be busy. A new shard may have no final block yet.
        // Governance's news may take seconds to reach a shard, if either changes its leader just then.
        let is_early = matches!(
            pulled,
            Err(Failure::Silent(Unknown::Refused(_))
                | Failure::NoFinalBlock
                | Failure::Uninformed
                | Failure::Unsuspended)
        );
        let may_pass = is_early && started.elapsed() < patience.each;
        // V4: one of three is honest.
        forbidden[seat.index()] = matches!(pulled, Err(Failure::Silent(Unknown::Refused(Refusal::Lacks(_)))));
        let is_forbidden = forbidden.iter().filter(|&&said| said).count() >= WEAK_QUORUM;
        match pulled {
            Ok(pulled) => return Ok(pulled),
            Err(why) if is_forbidden || patience.is_over() || (asked >= LAPS * SEATS && !may_pass) => {
                return Err(Unavailable { shard, seat, why });
            }
            Err(_) if asked % SEATS == 0 => sleep(BETWEEN_LAPS).await,
            Err(_) => (),
        }
    }
}

async fn from_one(
    source: &impl Source,
    genesis: &Arc<Genesis>,
    shard: ShardId,
    seat: Seat,
    extent: Extent,
) -> Result<Restore, Failure> {
    let (asked_at, genesis) = (source.now(), genesis.clone());
    let head = source.part(shard, seat, PartId { height: Height(0), index: 0 }).await?;
    let mut restore = compute(move || Restore::begin(genesis, shard, &head, &Zip215)).await?;
    restore.require_present_keys(&*source.known_directory().await?)?;
    let header = restore.header().ok_or(Failure::NoFinalBlock)?;
    let age = asked_at.distance(header.time);
    if age > MAX_AGE {
        return Err(Failure::Old(age.as_secs()));
    }
    if matches!(extent, Extent::Whole(least) if header.directory_version < least) {
        return Err(Failure::Uninformed);
    }
    if matches!(extent, Extent::Since(least) if header.time < least) {
        return Err(Failure::Unsuspended);
    }
    let (height, wants_all) = (restore.height(), !matches!(extent, Extent::Streams));
    let questions = stream::iter(1..restore.parts()).map(|index| source.part(shard, seat, PartId { height, index }));
    let mut parts = questions.buffered(if wants_all { restore.parts_in_flight() as usize } else { 1 });
    while (wants_all || restore.streams().is_none())
        && let Some(part) = parts.next().await.transpose()?
    {
        restore = compute(move || restore.add(&part).map(|()| restore)).await?;
    }
    Ok(restore)
}

/// Hashing millions of accounts is spread over the cores, and kept off the client's thread.
async fn compute<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    spawn_blocking(work).await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
