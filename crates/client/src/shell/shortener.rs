//! Q8: keeps a read token short enough for an HTTP header. See `journal/decisions/read-token.md`.

use super::Client;
use crate::{ReadToken, Subject};
use futures_util::{StreamExt, stream};
use protocol::{Height, ShardId, StreamCounts};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

/// A shard is asked at most this often, however many tokens are long.
const REFRESH_INTERVAL: Duration = Duration::from_millis(50);
/// Longer than a credit takes between busy shards.
const PATIENCE: Duration = Duration::from_secs(1);
/// A shard that is down must leave time to ask the others again.
const READ_PATIENCE: Duration = Duration::from_millis(300);
const ASKED_AT_ONCE: usize = 32;

/// Keep one for all tokens of a network, since they share what it has read.
#[derive(Default)]
pub struct TokenShortener {
    shards: Mutex<BTreeMap<ShardId, Arc<Mutex<Latest>>>>,
}

/// A final height of a shard, and its counts there.
type Progress = (Height, Vec<StreamCounts>);

#[derive(Default)]
struct Latest {
    asked_at: Option<Instant>,
    progress: Option<Progress>,
}

impl TokenShortener {
    /// Brings the token's text under 3,600 characters, and it demands no less afterwards. A short one costs nothing. One that has seen
    /// many credits which do not land within a second stays longer.
    pub async fn shorten(&self, token: &mut ReadToken, client: &Client) {
        let read = |shard| async move {
            let read = client.read(Subject::Counts(shard), &mut ReadToken::default(), READ_PATIENCE).await.ok()?;
            Some((read.reading.at.header.height, read.reading.into_inner().counts))
        };
        let _ = timeout(PATIENCE, self.shorten_by(token, read)).await;
    }

    async fn shorten_by<F: Future<Output = Option<Progress>>>(
        &self,
        token: &mut ReadToken,
        read: impl Fn(ShardId) -> F,
    ) {
        while token.is_long() {
            let asked = stream::iter(token.shards_by_counts()).map(|shard| self.progress(shard, read(shard)));
            let mut answers = asked.buffer_unordered(ASKED_AT_ONCE);
            while let Some(answer) = answers.next().await {
                let Some((shard, (height, counts))) = answer else { continue };
                token.replace_counts(shard, height, &counts);
                if !token.is_long() {
                    return;
                }
            }
            sleep(REFRESH_INTERVAL).await;
        }
    }

    async fn progress(
        &self,
        shard: ShardId,
        read: impl Future<Output = Option<Progress>>,
    ) -> Option<(ShardId, Progress)> {
        let latest = self.shards.lock().await.entry(shard).or_default().clone();
        let mut latest = latest.lock().await;
        if latest.asked_at.is_none_or(|at| at.elapsed() >= REFRESH_INTERVAL) {
            latest.asked_at = Some(Instant::now());
            latest.progress = read.await.or(latest.progress.take());
        }
        latest.progress.clone().map(|progress| (shard, progress))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;
    use std::future::ready;

    const SLOTS: usize = 97;

    /// Each block sends every peer a credit, which lands two blocks later.
    fn at(height: u64) -> Progress {
        (Height(height), vec![StreamCounts { sent: height, received: height - 2 }; SLOTS])
    }

    fn observe(token: &mut ReadToken, slot: usize, (height, counts): Progress) {
        token.observe_credits(ShardId::from_slot(slot), height, &counts);
        token.observe_debits(ShardId::from_slot(slot), &counts);
    }

    #[tokio::test]
    async fn after_reads_of_96_shards_a_token_is_short_and_accepts_nothing_that_the_long_one_refuses() {
        let (mut long, mut short, height) = (ReadToken::default(), ReadToken::default(), Cell::new(10));
        let is_down = |shard| shard == ShardId(7);
        for slot in 1..SLOTS {
            observe(&mut long, slot, at(height.get()));
            observe(&mut short, slot, at(height.get()));
            let read = |shard| ready((slot > 20 || !is_down(shard)).then(|| at(height.get())));
            TokenShortener::default().shorten_by(&mut short, read).await;
            assert!(short.to_string().len() < 3600);

            for shard in (0..SLOTS).map(ShardId::from_slot) {
                let (long, short) = (long.floor(shard), short.floor(shard));
                for (at_height, counts) in (height.get() - 4..height.get() + 3).map(at) {
                    let is_met = short.is_met(at_height, &counts);
                    assert!(!is_met || long.is_met(at_height, &counts), "{shard} at {at_height}");
                    assert!(is_met || at_height.0 < height.get() + 2, "{shard} at {at_height}");
                }
            }
            height.set(height.get() + 2);
        }
        assert!(long.to_string().len() > 100_000);
    }

    #[tokio::test]
    async fn a_short_token_asks_nobody_and_false_ones_share_their_questions() {
        let (shortener, asked, mut token) = (TokenShortener::default(), Cell::new(0), ReadToken::default());
        let read = |_| async {
            asked.set(asked.get() + 1);
            Some(at(10))
        };
        observe(&mut token, 1, at(1000));
        shortener.shorten_by(&mut token, read).await;
        assert_eq!(asked.get(), 0);

        observe(&mut token, 2, at(1000));
        let (mut tokens, began) = (vec![token.clone(); 20], Instant::now());
        let all = futures_util::future::join_all(tokens.iter_mut().map(|token| shortener.shorten_by(token, read)));
        timeout(REFRESH_INTERVAL * 2, all).await.unwrap_err();
        let rounds = 1 + began.elapsed().div_duration_f64(REFRESH_INTERVAL) as usize;
        assert!((SLOTS..=SLOTS * rounds).contains(&asked.get()), "{} in {rounds} rounds", asked.get());
        assert!(tokens.iter().all(|it| *it == token));
    }
}
