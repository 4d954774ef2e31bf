//! What an operator sees. It costs nothing until someone looks, and then it has a thread and links of its own, so that
//! no fare waits for it.

mod audits;
mod names;
mod overview;
mod shards;
mod waits;

pub(crate) use audits::{Audit, Audits};
pub(crate) use overview::Overview;
pub(crate) use waits::Waits;

use axum::body::Bytes;
use client::{Client, Connector, Options};
use futures_util::future::{OptionFuture, join_all};
use names::Names;
use overview::{Governance, Sample};
use protocol::{Committee, Directory, Epoch, Seat, ShardId};
use shards::Track;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::sync::watch;
use tokio::time::MissedTickBehavior;

const INTERVAL: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_millis(900);
/// The first round must also dial every validator.
const FIRST_PATIENCE: Duration = Duration::from_secs(3);
/// Validators report to governance no more often.
const GOVERNANCE_EVERY: u64 = 2;
const MAX_SAMPLES: usize = 300;
/// With nobody looking for this long, the watching stops.
const LINGER: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub(crate) struct Survey {
    connector: Connector,
    waits: Arc<Waits>,
    running: Arc<Mutex<Option<Running>>>,
}

struct Running {
    looked_at: Instant,
    /// An [`Overview`] as JSON, made once for all who look. Empty until the first round is over.
    latest: watch::Receiver<Bytes>,
}

impl Survey {
    pub fn new(connector: Connector, waits: Arc<Waits>) -> Self {
        Self { connector, waits, running: Arc::default() }
    }

    pub async fn overview(&self) -> std::io::Result<Bytes> {
        let mut latest = self.look()?;
        let json = latest.wait_for(|json| !json.is_empty()).await.expect("it does not stop while someone looks");
        Ok(json.clone())
    }

    fn look(&self) -> std::io::Result<watch::Receiver<Bytes>> {
        let mut running = self.running.lock().expect("nothing panics under this lock");
        let latest = match running.take() {
            Some(running) => running.latest,
            None => {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                let (survey, (sender, latest)) = (self.clone(), watch::channel(Bytes::new()));
                std::thread::Builder::new()
                    .name("survey".into())
                    .spawn(move || runtime.block_on(survey.run(sender)))?;
                latest
            }
        };
        Ok(running.insert(Running { looked_at: Instant::now(), latest }).latest.clone())
    }

    fn stop_if_unwanted(&self) -> bool {
        let mut running = self.running.lock().expect("nothing panics under this lock");
        running.take_if(|running| running.looked_at.elapsed() > LINGER).is_some()
    }

    async fn run(self, latest: watch::Sender<Bytes>) {
        let client = self.connector.connect(Options::default());
        let (mut tracks, mut samples, mut governed) = (BTreeMap::<ShardId, Track>::new(), VecDeque::new(), None);
        let mut names = Names::default();
        names.learn_directory(&self.connector.genesis.directory);
        let mut ticks = tokio::time::interval(INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        self.waits.take();
        let mut sampled_at = Instant::now();

        for round in (0..).take_while(|_| !self.stop_if_unwanted()) {
            ticks.tick().await;
            let (waited, span) = (self.waits.take(), std::mem::replace(&mut sampled_at, Instant::now()).elapsed());
            let patience = if round == 0 { FIRST_PATIENCE } else { PATIENCE };
            let directory = client.directory().await.expect("the client runs on this thread");
            let ask = |shard| client.statuses(Seat::all().map(move |seat| (shard, seat)), patience);
            let governance = OptionFuture::from((round % GOVERNANCE_EVERY == 0).then(|| client.governance(patience)));
            let (answers, governance) = tokio::join!(join_all(directory.shards().map(ask)), governance);
            if let Some(Ok(answer)) = governance {
                for shard in directory.shards() {
                    let past = client.introductions(shard, Epoch(0)).await.unwrap_or_default();
                    past.iter().for_each(|introduction| names.learn_committee(introduction.committee()));
                }
                names.learn_directory(answer.state.directory());
                governed = Some((answer.state, Instant::now()));
            }

            let current = governed.as_ref().filter(|(_, at)| at.elapsed() < overview::CURRENT).map(|(state, _)| state);
            let shards = committees(&client, &directory).await.into_iter().zip(answers).map(|(committee, statuses)| {
                let now = Instant::now();
                let track = tracks.entry(committee.shard()).or_insert_with(|| Track::new(now));
                track.update(statuses, now);
                track.show(&committee, &directory, current)
            });
            let shards: Vec<_> = shards.collect();
            if round > 0 {
                samples.push_back(Sample::new(&shards, &waited, span));
                samples.drain(..samples.len().saturating_sub(MAX_SAMPLES));
            }
            let governance = governed.as_ref().map(|(state, _)| Governance::new(state, current.is_some(), &names));
            let overview = Overview::new(shards, governance, samples.iter().cloned().collect());
            latest.send_replace(serde_json::to_vec(&overview).expect("an overview is JSON").into());
        }
    }
}

/// Those whom the client has asked. It learns of a new committee from the shard, before the directory lists it.
async fn committees(client: &Client, directory: &Directory) -> Vec<Committee> {
    let latest = async |listed: &Committee| {
        let later = client.introductions(listed.shard(), listed.epoch).await.unwrap_or_default();
        later.last().map_or(listed, |introduction| introduction.committee()).clone()
    };
    join_all(directory.sitting().map(latest)).await
}
