//! N3: where an archive goes on that must accept a gap. Validators keep the blocks that it has not signed for, and a
//! snapshot to execute them on. It takes the oldest snapshot that is on offer, so the gap leaves those blocks out.
//!
//! A silent seat may have crashed for good, or hold the last copy. Only the operator can know, so each is awaited unless named.

use super::Stop;
use super::canvass::Canvass;
use super::source::is_busy;
use chain::{BadSnapshot, Chain, Restore};
use client::{Client, Question, Unknown};
use protocol::wire::{PartId, Refusal, Reply};
use protocol::{
    BlockId, Committees, FAULTS, FinalHeader, Genesis, Hash, Height, SEATS, Seat, ShardId, WEAK_QUORUM, Zip215,
};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

/// Of a seat that is not awaited, until the archive has caught up. A liar may offer any number of snapshots whose blocks nobody has.
const MAX_TRIES: u32 = 3;

pub(super) struct Salvage<'a> {
    canvass: Canvass<'a>,
    client: Client,
    runtime: Handle,
    genesis: Arc<Genesis>,
    shard: ShardId,
    tries: [u32; SEATS],
    /// Whether a seat's last try ended because it failed to answer.
    fell_silent: [bool; SEATS],
    /// Of the last snapshot at which no gap could end. Seats are asked for their next.
    passed_over: Height,
    /// The oldest state that the blocks after such snapshots have led to, or that waits for our clock.
    reached: Option<Chain>,
    /// Those that may have something to give, and have not given it at the last try.
    pub holders: Vec<Seat>,
}

impl<'a> Salvage<'a> {
    pub fn new(client: Client, runtime: Handle, stop: &'a Stop, genesis: Arc<Genesis>, shard: ShardId) -> Self {
        let (tries, fell_silent) = Default::default();
        Self {
            canvass: Canvass::new(runtime.clone(), stop),
            client,
            runtime,
            genesis,
            shard,
            tries,
            fell_silent,
            passed_over: Height(0),
            reached: None,
            holders: Vec::new(),
        }
    }

    pub fn caught_up(&mut self) {
        (self.tries, self.passed_over, self.reached) = ([0; SEATS], Height(0), None);
        self.holders.clear();
    }

    /// No gap can end at the snapshot of this height. A later state stands in for it, as one more offer.
    pub fn pass_over(&mut self, height: Height, later: Option<Chain>) {
        self.passed_over = height;
        later.into_iter().for_each(|state| self.keep(state));
    }

    /// This state is offered again, and costs no seat a try.
    pub fn keep(&mut self, state: Chain) {
        self.reached = self.reached.take().into_iter().chain([state]).min_by_key(height_of);
    }

    /// Whether an honest validator still gives the shard's first block.
    pub fn is_first_block_kept(&self) -> bool {
        self.ask_all(Question::Blocks(Height(1))).iter().filter(|(_, answer)| answer.is_ok()).count() >= WEAK_QUORUM
    }

    /// Those of the seats that do not say that this block is gone.
    pub fn may_hold(&self, height: Height, seats: &[Seat]) -> Vec<Seat> {
        let answers = self.ask(seats.iter().copied(), Question::Blocks(height)).into_iter();
        answers.filter(|(_, answer)| *answer != Err(Unknown::Refused(Refusal::Gone))).map(|(seat, _)| seat).collect()
    }

    /// Whether any validator gives the block at this height, or says that it is too busy to.
    pub fn is_offered(&self, height: Height) -> bool {
        self.ask_all(Question::Blocks(height)).iter().any(|(_, it)| it.is_ok() || is_busy(it.as_ref().err()))
    }

    /// The oldest saved state above this height, or none if no validator has one to give. After an error, call it again.
    pub fn oldest_state(
        &mut self,
        above: Height,
        awaited: &[Seat],
        committees: impl Fn() -> Result<Committees, Unknown>,
    ) -> Result<Option<Chain>, String> {
        self.reached.take_if(|reached| height_of(reached) <= above);
        let above = above.max(self.passed_over);
        let (mut offers, mut failure) = (Vec::new(), None);
        let known = self.runtime.block_on(self.client.governances_directory()).map_err(text)?;
        self.forgive_silence();
        awaited.iter().for_each(|seat| self.tries[seat.index()] = 0);
        // A retired shard's validators may have gone for good, unless they say that they are busy.
        let is_silent = if known.is_retired(self.shard) { is_busy } else { is_silence };
        let answers = self.ask_all(Question::SavedSnapshot(PartId { height: above.next(), index: 0 }));
        let silent =
            answers.iter().filter(|(seat, answer)| awaited.contains(seat) && is_silence(answer.as_ref().err()));
        self.holders = silent.map(|&(seat, _)| seat).collect();
        if !self.holders.is_empty() {
            return Err("not all of its validators say which snapshots they keep".into());
        }
        // So many are not all liars, and will be back.
        if answers.iter().filter(|(_, answer)| is_silent(answer.as_ref().err())).count() > FAULTS {
            return Err("too few of its validators say which snapshots they keep".into());
        }
        for (seat, answer) in answers {
            self.fell_silent[seat.index()] = is_silent(answer.as_ref().err());
            let begun = match answer {
                Ok(Reply::Snapshot { part, .. }) => {
                    Restore::begin(self.genesis.clone(), self.shard, &part.bytes, &Zip215).map_err(text)
                }
                Ok(_) | Err(Unknown::Refused(Refusal::Gone)) => continue,
                Err(why) => Err(text(why)),
            };
            match begun {
                Ok(restore) => offers.extend((restore.height() > above).then_some((seat, restore))),
                // It may be the only one to have an old snapshot.
                Err(why) => {
                    (failure, self.tries[seat.index()]) = (Some(why), self.tries[seat.index()] + 1);
                    self.holders.push(seat);
                }
            }
        }
        failure.map_or(Ok(()), Err)?;
        offers.retain(|(_, restore)| self.reached.as_ref().is_none_or(|it| restore.height() < height_of(it)));
        let Some((seat, mut restore)) = offers.into_iter().min_by_key(|(_, restore)| restore.height()) else {
            self.passed_over = Height(0);
            return Ok(self.reached.take());
        };
        self.tries[seat.index()] += 1;
        self.holders = vec![seat];
        let (committee, header) = known.committee(self.shard).zip(restore.header()).ok_or("its shard is not listed")?;
        if header.signers == committee.signers() && !known.is_retired(self.shard) {
            restore.require_present_keys(&known).map_err(text)?;
        } else {
            let committees = committees().map_err(text)?;
            self.follow_to_keys(seat, header.id(), committee.signers(), &committees, is_silent, Duration::MAX)?;
            // Old keys could go on with pages for ever.
            for _ in 0..committees.most_pages(self.shard) {
                if restore.is_paging() {
                    self.fetch_part(seat, &mut restore)?;
                }
            }
            if restore.is_paging() {
                return Err(text(BadSnapshot::Incomplete));
            }
        }
        while self.fetch_part(seat, &mut restore)? {}
        restore.finish().map(Some).map_err(text)
    }

    /// More than two seats that have lost their last try to silence are not all liars, so they get their tries back.
    fn forgive_silence(&mut self) {
        let silent = Vec::from_iter((0..SEATS).filter(|&seat| self.fell_silent[seat] && self.tries[seat] >= MAX_TRIES));
        if silent.len() > FAULTS {
            silent.into_iter().for_each(|seat| self.tries[seat] = 0);
        }
    }

    /// M5: keys that have left can sign any state. So such a snapshot counts only if its block is an ancestor of one that
    /// the shard's newest keys have signed. Says whether it got there in time.
    pub fn follow_to_keys(
        &mut self,
        first: Seat,
        mut at: BlockId,
        keys: Hash,
        committees: &Committees,
        is_silent: fn(Option<&Unknown>) -> bool,
        time: Duration,
    ) -> Result<bool, String> {
        let began = Instant::now();
        while began.elapsed() < time {
            let mut seats = [first].into_iter().chain(Seat::all());
            let next = seats.find_map(|seat| {
                let (_, answer) =
                    self.canvass.ask_for_blocks(&self.client, self.shard, [seat], at.height.next()).pop()?;
                if seat == first {
                    self.fell_silent[seat.index()] = is_silent(answer.as_ref().err());
                }
                let run = answer.ok()?;
                let mut headers = run.blocks.iter().map(|block| &block.header);
                headers.try_fold(at, |parent, header| (header.parent_id() == parent).then(|| header.id()))?;
                let header = run.blocks.last()?.header.clone();
                committees.verify(FinalHeader { header, certificate: run.certificate }, &Zip215).ok()
            });
            let header = &next.as_ref().ok_or("no blocks lead from a snapshot by old keys to the present ones")?.header;
            if header.signers == keys {
                return Ok(true);
            }
            at = header.id();
        }
        Ok(false)
    }

    /// Says whether there was another.
    fn fetch_part(&mut self, seat: Seat, restore: &mut Restore) -> Result<bool, String> {
        let Some(index) = restore.next_part() else { return Ok(false) };
        let question = Question::SavedSnapshot(PartId { height: restore.height(), index });
        let (_, answer) = self.ask([seat].into_iter(), question).remove(0);
        // Even in a retired shard: it has just offered this snapshot, so it had not left when the try began.
        self.fell_silent[seat.index()] = is_silence(answer.as_ref().err());
        match answer.map_err(text)? {
            Reply::Snapshot { part, .. } => restore.add(&part.bytes).map(|()| true).map_err(text),
            _ => Err(text(BadSnapshot::OutOfOrder)),
        }
    }

    /// At once, of the seats that have a try left.
    fn ask_all(&self, question: Question) -> Vec<(Seat, Result<Reply, Unknown>)> {
        self.ask(Seat::all().filter(|seat| self.tries[seat.index()] < MAX_TRIES), question)
    }

    fn ask(&self, seats: impl Iterator<Item = Seat>, question: Question) -> Vec<(Seat, Result<Reply, Unknown>)> {
        self.canvass.ask(seats, |seat, patience| {
            let (client, shard, question) = (self.client.clone(), self.shard, question.clone());
            async move { client.unless_disputed(shard, client.ask(shard, seat, question, patience)).await }
        })
    }
}

/// It neither gives what was asked for, nor says that it is gone.
pub(super) fn is_silence(failure: Option<&Unknown>) -> bool {
    !matches!(failure, None | Some(Unknown::Refused(Refusal::Gone)))
}

fn height_of(chain: &Chain) -> Height {
    chain.tip().id().height
}

fn text(why: impl ToString) -> String {
    why.to_string()
}
