//! Governance's state or a shard's header, with all that was final when the call began; or the next best thing.

use crate::{Client, ReadToken, Subject, Unknown};
use governance::Governance;
use protocol::{Directory, Header, Height, HistoryRoot, ShardId, Time};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use tokio::task::JoinSet;

/// Governance makes a block at least once a second. Any longer, and it is our clock that is ahead.
const MAX_WAIT: Duration = Duration::from_secs(3);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// Any validator may answer, and a follower hears of finality a little late. So an operator's next command could miss
/// the last one, unless it waits for a block that is younger than itself.
pub async fn governance(client: &Client, patience: Duration) -> Result<Governance, Unknown> {
    let (began, began_at) = (Instant::now(), Time::from(SystemTime::now()));
    loop {
        let state = client.governance(time_left(began, patience)).await?.state;
        if state.time() >= began_at || began.elapsed() > MAX_WAIT {
            return Ok(state);
        }
        tokio::time::sleep(ASK_AGAIN_AFTER).await;
    }
}

/// Governance's state in a block that is dated after `time`. Unlike [`governance`], it settles for nothing less.
pub async fn governance_after(time: Time, client: &Client, patience: Duration) -> Result<Governance, Unknown> {
    let ask = |left| async move { Ok(client.governance(left).await?.state) };
    ask_until(ask, |state| state.time() > time, patience).await
}

/// A shard's final header that is dated after `time`.
pub async fn header_after(time: Time, client: &Client, shard: ShardId, patience: Duration) -> Result<Header, Unknown> {
    let ask = |left| async move {
        let read = client.read(Subject::Counts(shard), &mut ReadToken::default(), left).await?;
        Ok(read.reading.into_inner().at.header)
    };
    ask_until(ask, |header| header.time > time, patience).await
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum NoHistory {
    #[error("{0} gave no answer: {1}")]
    Unheard(&'static str, Unknown),
    #[error("it is dated ahead of this machine's clock, and its shard has not shown a block as late")]
    DatedAhead,
}

/// M5: the history in which a header must be found. That is the one in the shard's retirement notice, or else under its
/// present keys. None if those are the header's own. Keys that left within the last `leeway` may pass as present.
pub async fn history_for(
    signed: &Header,
    leeway: Duration,
    client: &Client,
    patience: Duration,
) -> Result<Option<HistoryRoot>, NoHistory> {
    let began = Instant::now();
    match governance_after(Time::from(SystemTime::now()) - leeway, client, patience).await {
        Ok(state) => {
            history_by(
                state.directory(),
                signed,
                leeway + began.elapsed(),
                client,
                patience.saturating_sub(began.elapsed()),
            )
            .await
        }
        Err(why) => Err(NoHistory::Unheard("governance", why)),
    }
}

/// The same, but while governance is silent it goes by its last word, as a fare or a balance does.
pub async fn history_by_last_word(
    signed: &Header,
    leeway: Duration,
    client: &Client,
    patience: Duration,
) -> Result<Option<HistoryRoot>, NoHistory> {
    let began = Instant::now();
    let directory =
        match governance_after(Time::from(SystemTime::now()) - leeway, client, MAX_WAIT.min(patience / 2)).await {
            Ok(state) => state.directory().clone(),
            Err(_) => client.governances_directory().await.map_err(|why| NoHistory::Unheard("governance", why))?,
        };
    history_by(&directory, signed, leeway + began.elapsed(), client, patience.saturating_sub(began.elapsed())).await
}

async fn history_by(
    directory: &Directory,
    signed: &Header,
    leeway: Duration,
    client: &Client,
    patience: Duration,
) -> Result<Option<HistoryRoot>, NoHistory> {
    // Only a header that is younger than this call shows which keys sit. If our clock is behind, it must also be
    // younger than the receipt, or its history could end before a true block.
    let now = Time::from(SystemTime::now());
    let since = now - leeway;
    let after = if signed.time.is_in_future(now) { since } else { since.max(signed.time) };
    if let Some(notice) = directory.retirement(signed.shard) {
        return Ok(Some(notice.history));
    }
    // The directory may still list these keys, since governance hears of a change only after the shard has made it.
    let present = match header_after(after, client, signed.shard, patience).await {
        Ok(header) => header,
        Err(why) => return Err(NoHistory::Unheard("its shard", why)),
    };
    if present.signers != signed.signers && present.height <= signed.height && signed.time > after {
        return Err(NoHistory::DatedAhead);
    }
    let history = HistoryRoot { height: Height(present.height.0.saturating_sub(1)), root: present.history };
    Ok((present.signers != signed.signers).then_some(history))
}

/// A question that is asked at all gets a second, or `patience` if that is less.
pub fn time_left(began: Instant, patience: Duration) -> Duration {
    patience.saturating_sub(began.elapsed()).max(patience.min(Duration::from_secs(1)))
}

async fn ask_until<T, F: Future<Output = Result<T, Unknown>>>(
    ask: impl Fn(Duration) -> F,
    is_fresh: impl Fn(&T) -> bool,
    patience: Duration,
) -> Result<T, Unknown> {
    let began = Instant::now();
    while began.elapsed() < patience {
        let answer = ask(time_left(began, patience)).await?;
        if is_fresh(&answer) {
            return Ok(answer);
        }
        tokio::time::sleep(ASK_AGAIN_AFTER).await;
    }
    Err(Unknown::Stale)
}

/// For when governance is down: the newest copy that a ledger shard shows. The client fetches it only after a header has
/// named it, and until then has that of the genesis.
pub async fn directory_of_the_shards(client: &Client, patience: Duration) -> Result<Arc<Directory>, Unknown> {
    let version_in = |shard| {
        let client = client.clone();
        async move {
            let read = client.read(Subject::Counts(shard), &mut ReadToken::default(), patience).await.ok()?;
            Some((read.reading.at.header.directory_version, shard))
        }
    };
    let versions = JoinSet::from_iter(client.directory().await?.shards().skip(1).map(version_in)).join_all().await;
    if let Some((version, shard)) = versions.into_iter().flatten().max() {
        let fetched = async {
            while client.directory().await.is_ok_and(|directory| directory.version < version) {
                tokio::time::sleep(ASK_AGAIN_AFTER).await;
                version_in(shard).await;
            }
        };
        let _ = tokio::time::timeout(patience, fetched).await;
    }
    client.directory().await
}
