//! Watches the network from outside, as any client could: one verified copy of every shard's final blocks, and every
//! validator's own account of its hashes and its standing. Of several parts, each watches its own share of the shards.

use super::clock::calendar;
use super::precedence::Precedence;
use super::scene::Scene;
use super::{Access, Share, runtime};
use crate::record::Recorder;
use crate::report::{GovernanceFindings, Landing};
use anyhow::{Context, Result, bail, ensure};
use client::{Client, Question, ReadToken, Subject};
use futures_util::future::{join, join_all, join3};
use governance::Governance;
use protocol::wire::{Archived, FinalRun, Reply, Witnessed};
use protocol::{
    BlockId, Committee, Entry, Epoch, FinalHeader, Height, Introduction, Lineage, SEATS, Seat, SecretKey, ShardId,
    StreamEntry, Verifier, Zip215,
};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

/// Each shard is asked for its blocks once in this long for every shard that there is: about a thousand certificates
/// a second in all. `credit_ms` errs on the long side by up to that period.
const PACE_PER_SHARD: Duration = Duration::from_millis(1);
/// A source that has nothing for this long is left for the next. It doubles until somebody answers.
const FIRST_PATIENCE: Duration = Duration::from_millis(250);
const LAST_PATIENCE: Duration = Duration::from_secs(4);
const ROUND: Duration = Duration::from_secs(1);

/// As [`PACE_PER_SHARD`], for governance's state, which grows with the network.
const GOVERNANCE_PACE_PER_SHARD: Duration = Duration::from_millis(20);
/// As [`PACE_PER_SHARD`], for telling the validators how far their log is recorded.
const ARCHIVE_PACE_PER_SHARD: Duration = Duration::from_millis(5);

pub struct Observer<'a> {
    access: &'a Access,
    recorder: &'a Recorder,
    /// If the validators wait for the observer as for an archive.
    archive_key: Option<&'a SecretKey>,
    /// By slot, with room for the shards that the run will add.
    scenes: Vec<OnceLock<Mutex<Scene>>>,
    /// The latest state, and what was seen of the earlier ones.
    governance: Mutex<(Arc<Governance>, GovernanceFindings)>,
    stopping: AtomicBool,
}

impl<'a> Observer<'a> {
    pub fn new(
        access: &'a Access,
        recorder: &'a Recorder,
        archive_key: Option<&'a SecretKey>,
        shards_to_come: usize,
    ) -> Self {
        let founded = access.genesis.directory.committees.iter().map(|first| Mutex::new(Scene::new(first)).into());
        let scenes = founded.chain((0..shards_to_come).map(|_| OnceLock::new())).collect();
        let governance = Mutex::new((Arc::new(Governance::from_genesis(&access.genesis)), Default::default()));
        Self { access, recorder, archive_key, scenes, governance, stopping: AtomicBool::new(false) }
    }

    /// Panics unless it is one of [`Self::shards_ever`].
    pub fn scene(&self, shard: ShardId) -> MutexGuard<'_, Scene> {
        let scene = self.scenes[shard.slot()].get().expect("the shard is known");
        scene.lock().expect("no thread panics over a scene")
    }

    /// Governance first. The retired ones too.
    pub fn shards_ever(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.scenes.iter().take_while(|scene| scene.get().is_some()).count()).map(ShardId::from_slot)
    }

    /// Governance first.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        let directory = self.governance().directory().clone();
        self.shards_ever().filter(move |&shard| !directory.is_retired(shard))
    }

    /// Whether validators of a retired shard are still waiting for their last blocks to be recorded.
    pub fn is_awaited(&self) -> bool {
        let directory = self.governance().directory().clone();
        let answers = |shard| self.scene(shard).statuses.iter().any(Option::is_some);
        self.archive_key.is_some() && self.shards_ever().any(|shard| directory.is_retired(shard) && answers(shard))
    }

    pub fn governance(&self) -> Arc<Governance> {
        self.governance_and_findings().0.clone()
    }

    pub fn governance_findings(&self) -> GovernanceFindings {
        self.governance_and_findings().1.clone()
    }

    fn governance_and_findings(&self) -> MutexGuard<'_, (Arc<Governance>, GovernanceFindings)> {
        self.governance.lock().expect("no thread panics over governance's state")
    }

    /// Runs on the calling thread until [`Self::stop`].
    pub fn watch(&self, share: Share) -> Result<()> {
        let _precedence = Precedence::take();
        runtime()?.block_on(async {
            let client = self.access.client(false);
            let shards = (0..self.scenes.len()).map(ShardId::from_slot).filter(|&shard| share.observes(shard));
            let shards = shards.map(|shard| self.follow_shard(&client, shard));
            let stopped = async {
                while !self.stopping.load(Ordering::Relaxed) {
                    sleep(Duration::from_millis(50)).await;
                }
            };
            tokio::select! {
                _ = join(join_all(shards), self.follow_governance(&client)) => {}
                () = stopped => {}
            }
        });
        Ok(())
    }

    pub fn stop(&self) {
        self.stopping.store(true, Ordering::Relaxed);
    }

    async fn follow_governance(&self, client: &Client) {
        loop {
            let next_turn = Instant::now() + GOVERNANCE_PACE_PER_SHARD * self.scenes.len() as u32;
            if let Ok(governed) = client.governance(2 * ROUND).await {
                let (latest, findings) = &mut *self.governance_and_findings();
                if governed.state.time() != latest.time() {
                    findings.note(&governed.state);
                    *latest = Arc::new(governed.state);
                }
            }
            sleep_until(next_turn).await;
        }
    }

    /// From when it is founded.
    async fn follow_shard(&self, client: &Client, shard: ShardId) {
        while self.scenes[shard.slot()].get().is_none() {
            sleep(PACE_PER_SHARD * self.scenes.len() as u32).await;
            let founded =
                self.governance().directory().notices.charters.iter().find(|it| it.committee.shard() == shard).cloned();
            if let Some(charter) = founded
                && let Ok(lineage) = lineage_up_to(client, shard, charter.committee.epoch).await
            {
                self.record_introductions(&lineage, Epoch(0), charter.committee.epoch);
                self.scenes[shard.slot()].get_or_init(|| Mutex::new(Scene::new(&charter.committee)));
            }
        }
        let rounds = join_all(Seat::all().map(|seat| self.follow_validator(client, shard, seat)));
        let confirmations = join_all(Seat::all().map(|seat| self.confirm_log(client, shard, seat)));
        join3(self.follow_log(client, shard), rounds, confirmations).await;
    }

    /// N3: a validator of a retired shard stops as soon as it hears that the record reaches its last final block.
    async fn confirm_log(&self, client: &Client, shard: ShardId, seat: Seat) {
        let Some(key) = self.archive_key else { return };
        loop {
            let (scope, height) = (self.access.genesis.scope(shard), self.scene(shard).height);
            let _ = client.ask(shard, seat, Question::Archived(Archived::sign(&scope, height, key)), ROUND).await;
            // R7: one that has rebooted waits to hear from its archives.
            let status = self.scene(shard).statuses[seat.index()].clone();
            if let Some(status) = status.filter(|it| !it.takes_part()) {
                let word = Witnessed::sign_for(status.process.id, &scope, height, key);
                let _ = client.ask(shard, seat, Question::Witnessed(word), ROUND).await;
            }
            sleep(ARCHIVE_PACE_PER_SHARD * self.scenes.len() as u32).await;
        }
    }

    async fn follow_log(&self, client: &Client, shard: ShardId) {
        let pace = PACE_PER_SHARD * self.scenes.len() as u32;
        let mut tip = self.access.genesis.origin(shard);
        let (mut seat, mut patience) = (Seat::new(0), FIRST_PATIENCE);
        loop {
            let next_turn = Instant::now() + pace;
            seat = self.scene(shard).source(seat, patience == LAST_PATIENCE);
            let outcome = match client.blocks(shard, seat, tip.height.next(), patience).await {
                Ok(run) => self.take(client, shard, tip, run).await,
                Err(why) => Err(why.into()),
            };
            match outcome {
                Ok((new_tip, is_long)) => {
                    (tip, patience) = (new_tip, FIRST_PATIENCE);
                    if is_long {
                        continue;
                    }
                }
                Err(error) => {
                    self.scene(shard).findings.last_trouble = format!("seat {seat}: {error:#}");
                    (seat, patience) = (seat.after(1), LAST_PATIENCE.min(patience * 2));
                }
            }
            sleep_until(next_turn).await;
        }
    }

    /// Returns the new tip, and whether it is so old that there must be more.
    async fn take(&self, client: &Client, shard: ShardId, tip: BlockId, run: FinalRun) -> Result<(BlockId, bool)> {
        let seen = calendar();
        let last = &run.blocks.last().context("it sent no blocks")?.header;
        let known = self.scene(shard).committee.epoch;
        if last.epoch > known {
            let lineage = lineage_up_to(client, shard, last.epoch).await?;
            for committee in self.record_introductions(&lineage, known, last.epoch) {
                self.scene(shard).enter_epoch(committee, seen);
            }
        }
        let committee = self.scene(shard).committee.clone();
        let new_tip = verify(&run, tip, &committee)?;
        self.recorder.blocks(&run);

        let mut scene = self.scene(shard);
        for entry in run.blocks.iter().flat_map(|block| &block.body.entries) {
            match entry {
                Entry::Transfer(_) | Entry::Operation(_) => scene.last_payment = seen,
                Entry::Slice(slice) if !slice.entries.is_empty() => {
                    scene.findings.landings.push(Landing { sender: slice.sender(), end: slice.span().end, seen });
                    scene.note_steps_of_moves(slice);
                    if slice.entries.iter().any(|entry| matches!(entry, StreamEntry::Credit(_))) {
                        scene.last_payment = seen;
                    }
                }
                _ => {}
            }
        }
        scene.note_certificate(&run.certificate, last.time, seen);
        Ok((new_tip, seen.since(last.time) > ROUND))
    }

    /// Returns their committees.
    fn record_introductions(&self, lineage: &Lineage, after: Epoch, up_to: Epoch) -> Vec<Committee> {
        let record = |introduction: &Introduction| {
            match introduction {
                Introduction::Succession(succession) => self.recorder.committee(&succession.next),
                Introduction::Warrant(warrant) => self.recorder.warrant(warrant),
            }
            introduction.committee().clone()
        };
        lineage.since(after).iter().take_while(|it| it.committee().epoch <= up_to).map(record).collect()
    }

    async fn follow_validator(&self, client: &Client, shard: ShardId, seat: Seat) {
        // Spread over the round, so that the lab does not wake every validator in the same millisecond.
        sleep(ROUND * (shard.slot() * SEATS + seat.index()) as u32 / (self.scenes.len() * SEATS) as u32).await;
        loop {
            let next_turn = Instant::now() + ROUND;
            let (key, from) = {
                let scene = self.scene(shard);
                (scene.committee.key(seat), scene.told[seat.index()].next())
            };
            let hashes = client.ask(shard, seat, Question::Hashes(from), 2 * ROUND);
            let (status, hashes) = join(client.status(shard, seat, 2 * ROUND), hashes).await;
            if self.scene(shard).committee.key(seat) == key {
                let mut scene = self.scene(shard);
                if let Ok(Reply::Hashes { from, hashes, .. }) = hashes
                    && !hashes.is_empty()
                {
                    self.recorder.hashes(key, shard, from, &hashes);
                    scene.told[seat.index()] = Height(from.0.saturating_add(hashes.len() as u64 - 1));
                }
                if let Ok(status) = &status {
                    scene.findings.note(status);
                }
                scene.statuses[seat.index()] = status.ok();
            }
            sleep_until(next_turn).await;
        }
    }
}

/// A read makes the client follow the shard's successions up to the present.
async fn lineage_up_to(client: &Client, shard: ShardId, epoch: Epoch) -> Result<Lineage> {
    for _ in 0..2 {
        let committees = client.committees().await?;
        if let Some(lineage) = committees.lineage(shard).filter(|lineage| lineage.latest().epoch >= epoch) {
            return Ok(lineage.clone());
        }
        client.read(Subject::Counts(shard), &mut ReadToken::default(), ROUND).await?;
    }
    bail!("no succession leads to its epoch {epoch}")
}

/// Returns the last block, if the run continues from `tip` and its certificate makes it final.
fn verify(run: &FinalRun, mut tip: BlockId, committee: &Committee) -> Result<BlockId> {
    for block in &run.blocks {
        ensure!(block.header.parent_id() == tip, "its block {} is not the child of the last", block.header.height);
        ensure!(block.body.hash() == block.header.body, "its block {} has the wrong body", block.header.height);
        tip = block.header.id();
    }
    let header = run.blocks.last().context("it sent no blocks")?.header.clone();
    Zip215.require(&FinalHeader { header, certificate: run.certificate.clone() }.checks(committee)?)?;
    Ok(tip)
}
