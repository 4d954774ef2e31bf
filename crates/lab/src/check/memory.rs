//! M3, done again by hand: which results a shard still remembers, and which of them a block attests anew.
//!
//! The checker needs this only to foresee a block's records, and the simulator to foresee a handover's parcels. That no
//! transfer runs twice, both check directly.

use chain::{MAX_RENEWED, MAX_STEP, MAX_STEP_WHILE_AHEAD, PROBATION};
use protocol::{GRACE, MAX_LIFETIME, Time};
use std::collections::VecDeque;

/// Of one shard. `T` stands for a result, and each comes with its transfer's expiry.
pub struct Memory<T> {
    /// With their times, oldest first. The last is the block in hand.
    blocks: VecDeque<(Time, Vec<(Time, T)>)>,
    /// The steady clock, in microseconds.
    steady: i128,
    /// The lead that is on probation, and for how long it has been.
    probation: (i128, u128),
    pub tally: Tally,
}

/// A remembered result.
pub struct Remembered<T> {
    pub result: T,
    /// How many records the shard had before it.
    pub number: usize,
    /// Its block's place among the remembered ones.
    pub block: usize,
    /// Whether its grace is not over.
    pub is_needed: bool,
}

/// What has happened so far: to block time, and to results.
#[derive(Default)]
pub struct Tally {
    pub setbacks: usize,
    pub forgotten: usize,
    pub renewed: usize,
}

impl<T> Default for Memory<T> {
    fn default() -> Self {
        Self { blocks: VecDeque::new(), steady: 0, probation: (0, 0), tally: Tally::default() }
    }
}

impl<T: Copy> Memory<T> {
    pub fn begin_block(&mut self, time: Time, genesis: Time) {
        if self.blocks.is_empty() {
            self.steady = genesis.0.into();
        }
        self.step(self.blocks.back().map_or(genesis, |&(parent, _)| parent), time);
        self.blocks.push_back((time, Vec::new()));
    }

    fn step(&mut self, parent: Time, time: Time) {
        let step = time.since(parent).as_micros();
        self.tally.setbacks += usize::from(time < parent);
        let most = if self.steady > parent.0.into() { MAX_STEP_WHILE_AHEAD } else { MAX_STEP };
        self.steady += if step <= MAX_STEP.as_micros() { step.min(most.as_micros()) as i128 } else { 0 };
        let (lead, (earlier, waited)) = (i128::from(time.0) - self.steady, self.probation);
        if lead.signum() * earlier.signum() != 1 {
            self.probation = (lead, 0);
            return;
        }
        let kept = lead.signum() * lead.abs().min(earlier.abs());
        self.probation = (kept, waited + step.min(MAX_STEP.as_micros()));
        if self.probation.1 >= PROBATION.as_micros() {
            self.steady += kept;
            self.probation = (lead - kept, 0);
        }
    }

    /// What a title of the block in hand must carry.
    pub fn steady_time(&self) -> Time {
        self.times().0
    }

    pub fn steady_clock(&self) -> Time {
        Time(self.steady as u64)
    }

    /// The block in hand takes a title.
    pub fn follow(&mut self, steady_time: Time) {
        let block = self.blocks.back().expect("a block has begun").0;
        self.steady = self.steady.max(steady_time.min(block).0.into());
    }

    /// A record of the block in hand.
    pub fn note(&mut self, expiry: Time, result: T) {
        self.blocks.back_mut().expect("a block has begun").1.push((expiry, result));
    }

    /// Forgets old blocks. Returns those of their results that the block in hand attests anew, in order.
    pub fn end_block(&mut self) -> Vec<T> {
        let ((earlier, later), mut renewed) = (self.times(), Vec::new());
        while self.blocks.len() > 1 && renewed.len() < MAX_RENEWED {
            let (time, results) = &self.blocks[0];
            let last_expiry = results.iter().map(|&(expiry, _)| expiry).fold(*time, Time::max);
            if *time <= later && earlier <= last_expiry.min(*time + MAX_LIFETIME) + GRACE {
                break;
            }
            let (kept, forgotten): (Vec<_>, Vec<_>) =
                results.iter().copied().partition(|&(expiry, _)| earlier <= expiry + GRACE);
            self.tally.forgotten += forgotten.len();
            self.tally.renewed += kept.len();
            renewed.extend(kept);
            self.blocks.pop_front();
        }
        renewed.iter().for_each(|&(expiry, result)| self.note(expiry, result));
        renewed.into_iter().map(|(_, result)| result).collect()
    }

    /// The remembered results whose grace is not over. One may come several times.
    pub fn needed(&self) -> impl Iterator<Item = T> {
        self.records_from(0).filter(|it| it.is_needed).map(|it| it.result)
    }

    /// All that are remembered, from the one of that number on.
    pub fn records_from(&self, number: usize) -> impl Iterator<Item = Remembered<T>> {
        let (gone, (earlier, _)) = (self.tally.forgotten + self.tally.renewed, self.times());
        let all =
            self.blocks.iter().enumerate().flat_map(|(block, (_, results))| results.iter().map(move |it| (block, it)));
        (gone..).zip(all).skip(number.saturating_sub(gone)).map(move |(number, (block, &(expiry, result)))| {
            Remembered { result, number, block, is_needed: earlier <= expiry + GRACE }
        })
    }

    /// The time of the block in hand and that of the steady clock, the earlier first.
    fn times(&self) -> (Time, Time) {
        let (block, steady) = (self.blocks.back().expect("a block has begun").0, self.steady_clock());
        (block.min(steady), block.max(steady))
    }
}
