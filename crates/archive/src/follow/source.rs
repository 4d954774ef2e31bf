//! One shard's validators, asked in turn. What they say is for the caller to verify.

use super::Stop;
use super::turns::Turns;
use crate::calendar;
use chain::{Chain, Restore};
use client::{Client, Question, ReadToken, Subject, Unknown};
use flow::Patience;
use flow::tuning::MAX_PATIENCE;
use protocol::wire::{Archived, FinalRun, MAX_RUN_BYTES, PartId, Refusal};
use protocol::{
    BlockId, CLOCK_TOLERANCE, Committees, Directory, FAULTS, Genesis, Hash, Header, Height, SEATS, Seat, ShardId, Time,
    WEAK_QUORUM, Zip215,
};
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::timeout;

/// Longer than an idle shard takes to make a block.
pub(super) const PATIENCE: Duration = Duration::from_secs(3);
/// A seat that has failed us is left alone for this long, unless all have.
const SHUNNED_FOR: Duration = Duration::from_secs(30);
/// Well above a round trip between sites.
const HEDGE_AFTER: Duration = Duration::from_millis(150);
const ROUNDS_BEFORE_GIVING_UP: usize = 3;

/// With the seat that gave it, and how long it took.
type Answer = (Seat, Duration, Result<FinalRun, Unknown>);

pub(super) struct Source<'a> {
    stop: &'a Stop,
    client: Client,
    runtime: Handle,
    shard: ShardId,
    turns: Turns,
    turn_began: Instant,
    failed_at: [Option<Instant>; SEATS],
    /// Since the last success.
    failures: usize,
    said_gone: [bool; SEATS],
    searches_cut_short: [u32; SEATS],
    /// In its latest answer.
    said_busy: [bool; SEATS],
    /// The order in which seats are asked to back a block. One that does not goes last.
    backers: Vec<Seat>,
    /// Two liars may keep silent, and that says nothing about the link.
    patience: Patience<{ FAULTS as u32 }>,
    /// The height that was last asked for, and the answers that are still awaited.
    awaited: (Height, JoinSet<Answer>),
    /// The seats of a hedged request that were asked before the one that answered.
    unanswered: Vec<(Seat, AbortHandle)>,
    leader: Option<Seat>,
}

impl<'a> Source<'a> {
    pub fn new(client: Client, runtime: Handle, stop: &'a Stop, shard: ShardId) -> Self {
        let (turns, failed_at, failures, said_gone, said_busy, searches_cut_short) = Default::default();
        let (turn_began, backers) = (Instant::now(), Seat::all().collect());
        Self {
            stop,
            client,
            runtime,
            shard,
            turns,
            turn_began,
            failed_at,
            failures,
            said_gone,
            searches_cut_short,
            said_busy,
            backers,
            patience: Patience::default(),
            awaited: Default::default(),
            unanswered: Vec::new(),
            leader: None,
        }
    }

    /// The late answer of a seat that was asked before counts too, and makes it that seat's turn.
    ///
    /// At the shard's tip an answer is short and prompt. So a request is `hedged` then: more seats are asked while none
    /// answers, and a seat that is cut off costs a moment.
    pub fn blocks(&mut self, from: Height, is_hedged: bool) -> Result<FinalRun, Unknown> {
        if self.awaited.0 != from {
            // Those have had as long as the seat that answered, and the pause since.
            let silent = Vec::from_iter(self.unanswered.drain(..).filter(|(_, task)| !task.is_finished()));
            silent.into_iter().for_each(|(seat, _)| self.failed_at[seat.index()] = Some(Instant::now()));
            self.awaited = (from, JoinSet::new());
        }
        self.next_seat();
        let (client, shard, wait) = (self.client.clone(), self.shard, self.wait());
        let ask = |answers: &mut JoinSet<Answer>, seat| {
            let (client, began) = (client.clone(), Instant::now());
            let asking = async move {
                let answer = client.unless_disputed(shard, client.blocks(shard, seat, from, MAX_PATIENCE)).await;
                (seat, began.elapsed(), answer)
            };
            answers.spawn_on(asking, &self.runtime)
        };
        let is_spare = |&seat: &Seat| is_hedged && seat != self.turns.seat && Some(seat) != self.leader;
        let mut spares = Vec::from_iter(self.turns.seat.round().filter(is_spare));
        spares.sort_by_key(|&seat| !self.is_good(seat));
        let mut spares = spares.into_iter().take(FAULTS);
        let (answers, unanswered) = (&mut self.awaited.1, &mut self.unanswered);
        let latest = ask(answers, self.turns.seat);
        *unanswered = Vec::from_iter(is_hedged.then(|| (self.turns.seat, latest.clone())));
        let first = async {
            loop {
                match timeout(HEDGE_AFTER, answers.join_next_with_id()).await {
                    Ok(None) => return None,
                    Ok(Some(Ok((id, given)))) if id == latest.id() || given.2.is_ok() => return Some(given),
                    Ok(_) => {}
                    Err(_) => unanswered.extend(spares.next().map(|seat| (seat, ask(answers, seat)))),
                }
            }
        };
        let Ok(Some((seat, took, answer))) = self
            .runtime
            .block_on(unless_stopping(self.stop, async { timeout(wait, first).await.or(Err(Unknown::TimedOut)) }))
        else {
            return self.note(Err(Unknown::TimedOut));
        };
        if matches!(answer, Ok(_) | Err(Unknown::Refused(_))) {
            self.patience.answered(took, PATIENCE);
        }
        self.turns.seat = seat;
        // One that was asked later may be on its way.
        self.unanswered.truncate(self.unanswered.iter().position(|it| it.0 == seat).unwrap_or(0));
        self.note(answer)
    }

    /// All shards may share one slow link, so even a short run may take the longest wait.
    fn wait(&self) -> Duration {
        self.patience.wait(PATIENCE, MAX_RUN_BYTES)
    }

    /// The hash of the shard's keys, if the directory shows that some of those who signed this header have left.
    pub fn keys_after(&self, header: &Header) -> Option<Hash> {
        let directory = self.runtime.block_on(self.client.governances_directory()).ok()?;
        let listed = directory.committee(self.shard)?;
        (listed.epoch > header.epoch && listed.signers() != header.signers).then(|| listed.signers())
    }

    /// Whether three seats give this block. One of them is honest.
    pub fn is_backed(&mut self, block: BlockId) -> bool {
        let mut count = 0;
        for seat in self.backers.clone() {
            let answer = self.ask(self.client.blocks(self.shard, seat, block.height, self.wait()));
            if answer.is_ok_and(|run| run.blocks.iter().any(|given| given.header.id() == block)) {
                count += 1;
                if count == WEAK_QUORUM {
                    return true;
                }
            } else {
                self.backers.sort_by_key(|&other| other == seat);
            }
        }
        false
    }

    /// The shard's present state, verified from the genesis.
    pub fn state(&mut self, genesis: &Arc<Genesis>) -> Result<Chain, String> {
        self.next_seat();
        let shard = self.shard;
        let known = self.runtime.block_on(self.client.governances_directory()).map_err(|why| why.to_string())?;
        let mut part = |height, index| {
            let asked = self.client.snapshot_part(shard, self.turns.seat, PartId { height, index }, self.wait());
            let answer = self.ask(asked);
            self.note(answer).map_err(|why| why.to_string())
        };
        let head = part(Height(0), 0)?;
        let mut restore = Restore::begin(genesis.clone(), shard, &head, &Zip215).map_err(|why| why.to_string())?;
        restore.require_present_keys(&known).map_err(|why| why.to_string())?;
        while let Some(index) = restore.next_part() {
            restore.add(&part(restore.height(), index)?).map_err(|why| why.to_string())?;
        }
        restore.finish().map_err(|why| why.to_string())
    }

    /// Has the client catch up with the shard's committees, as it must to verify a reading.
    pub fn committees(&self) -> Result<Committees, Unknown> {
        self.runtime.block_on(async {
            let _ = self.client.read(Subject::Counts(self.shard), &mut ReadToken::default(), PATIENCE).await;
            self.client.committees().await
        })
    }

    /// G1: until then, any keys of the genesis may have left, and the client takes their warrants. A read makes it ask.
    pub fn hears_governance(&self) -> bool {
        let has_heard = || self.runtime.block_on(self.client.has_heard_governance());
        has_heard() || (self.committees().is_ok() && has_heard())
    }

    /// G1: until governance has settled that, whoever answers for a seat may be a thief.
    pub fn is_disputed(&self) -> bool {
        self.runtime.block_on(self.client.is_disputed(self.shard))
    }

    /// N3: tells every validator, and waits for none.
    pub fn tell(&self, word: Archived) {
        for seat in Seat::all() {
            let (client, shard) = (self.client.clone(), self.shard);
            self.runtime.spawn(async move {
                if let Err(Unknown::Refused(Refusal::Invalid(_))) =
                    client.ask(shard, seat, Question::Archived(word), PATIENCE).await
                {
                    static ONCE: Once = Once::new();
                    ONCE.call_once(|| {
                        tracing::warn!(
                            "seat {seat} of shard {shard}, and perhaps others, will not keep blocks for this archive: \
                             run `ridgeline admin add-archive {}`",
                            word.archive
                        );
                    });
                }
            });
        }
    }

    /// Governance's own.
    pub fn directory(&self) -> Arc<Directory> {
        self.runtime.block_on(self.client.governances_directory()).expect("a client runs as long as it has a handle")
    }

    /// Governance's own directory, if it lists the shard as retired.
    pub fn retirement(&self) -> Option<Arc<Directory>> {
        self.runtime
            .block_on(self.client.governances_directory())
            .ok()
            .filter(|directory| directory.is_retired(self.shard))
    }

    /// G2: a time of our clock by which the shard had not retired, unless we know that it has since.
    pub fn served_at(&self) -> Option<Time> {
        // The directory is read second, so it is no older than that header.
        let heard = self.runtime.block_on(self.client.governance_time()).ok()?.min(calendar::now());
        let directory = self.runtime.block_on(self.client.governances_directory()).ok()?;
        (!directory.is_retired(self.shard)).then(|| heard - 2 * CLOCK_TOLERANCE)
    }

    /// The one that was asked last.
    pub fn seat(&self) -> Seat {
        self.turns.seat
    }

    /// How long the blocks of the seat that was asked last may take to lead to the present keys.
    pub fn search_time(&self) -> Duration {
        PATIENCE.saturating_mul(2u32.saturating_pow(self.searches_cut_short[self.turns.seat.index()]))
    }

    /// It may be honest. So it gets twice as long next time, and no block is given up meanwhile.
    pub fn cut_search_short(&mut self) {
        self.searches_cut_short[self.turns.seat.index()] += 1;
        self.failures = 0;
    }

    pub fn succeeded(&mut self) {
        self.searches_cut_short = [0; SEATS];
        (self.failed_at[self.turns.seat.index()], self.failures, self.said_gone) = (None, 0, [false; SEATS]);
    }

    pub fn failed(&mut self) {
        self.failed_at[self.turns.seat.index()] = Some(Instant::now());
        self.failures += 1;
    }

    /// Whether every seat has failed just now.
    pub fn ends_round(&self) -> bool {
        self.failures > 0 && self.failures.is_multiple_of(SEATS)
    }

    pub fn is_exhausted(&self) -> bool {
        self.failures >= ROUNDS_BEFORE_GIVING_UP * SEATS
    }

    /// Whether nobody gives us the blocks, and an honest validator says that it no longer has them.
    pub fn has_dropped_them(&self) -> bool {
        self.is_exhausted() && self.said_gone.iter().filter(|&&gone| gone).count() >= WEAK_QUORUM
    }

    /// Whether an honest validator is there, and may give later what it refuses now.
    pub fn is_busy(&self) -> bool {
        self.said_busy.iter().filter(|&&busy| busy).count() >= WEAK_QUORUM
    }

    /// The leader is asked only once others have failed, since its time is the fares' time.
    fn next_seat(&mut self) {
        self.leader = self.runtime.block_on(self.client.leader(self.shard));
        let good = Vec::from_iter(Seat::all().filter(|&seat| self.is_good(seat)));
        // A turn that lasted longer was held up by something else, such as the disk.
        let lasted = std::mem::replace(&mut self.turn_began, Instant::now()).elapsed().min(PATIENCE);
        self.turns.pass(lasted, |seat| good.contains(seat));
    }

    fn is_good(&self, seat: Seat) -> bool {
        Some(seat) != self.leader && self.failed_at[seat.index()].is_none_or(|at| at.elapsed() > SHUNNED_FOR)
    }

    fn ask<T>(&self, asking: impl Future<Output = Result<T, Unknown>>) -> Result<T, Unknown> {
        self.runtime.block_on(unless_stopping(self.stop, self.client.unless_disputed(self.shard, asking)))
    }

    fn note<T>(&mut self, answer: Result<T, Unknown>) -> Result<T, Unknown> {
        self.said_gone[self.turns.seat.index()] |= matches!(answer, Err(Unknown::Refused(Refusal::Gone)));
        if matches!(answer, Err(Unknown::TimedOut)) {
            self.patience.ran_out();
        }
        self.said_busy[self.turns.seat.index()] = is_busy(answer.as_ref().err());
        answer
    }
}

/// An archive that is stopping waits no longer than its first patience.
pub(super) async fn unless_stopping<T>(
    stop: &Stop,
    asking: impl Future<Output = Result<T, Unknown>>,
) -> Result<T, Unknown> {
    let mut asking = std::pin::pin!(asking);
    loop {
        match timeout(PATIENCE, &mut asking).await {
            Ok(answer) => return answer,
            Err(_) if stop.is_asked() => return Err(Unknown::TimedOut),
            Err(_) => {}
        }
    }
}

pub(super) fn is_busy(failure: Option<&Unknown>) -> bool {
    matches!(failure, Some(Unknown::Refused(Refusal::Busy)))
}
