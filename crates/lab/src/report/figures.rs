//! From a run's findings to its figures. `docs/lab.md` defines each.

use super::waits::{Percentiles, Wait};
use super::{Answer, Findings, Landing, Return, Word};
use crate::workload::Op;
use protocol::{ShardId, Time};
use rayon::prelude::*;
use serde::Serialize;
use std::collections::{BTreeMap, HashMap};

pub const WINDOW_US: u64 = 5_000_000;
/// The plots have at most this many points, a round time apart.
const MAX_BINS: u64 = 150;
const BIN_MS: [u64; 9] = [100, 250, 500, 1_000, 2_000, 5_000, 10_000, 30_000, 60_000];

/// A distinct transfer or operation, with the first answer to any of its sendings that told its outcome.
#[derive(Clone, Copy)]
pub struct Fare<'a> {
    pub op: Op,
    pub at_us: u64,
    pub answer: &'a Answer,
}

impl Fare<'_> {
    /// An invalid transfer needs no receipt, and is no wait of anybody's.
    pub fn wait(&self) -> Option<Wait> {
        match self.answer.word {
            Word::Invalid => None,
            Word::Unknown => Some(Wait::FOR_EVER),
            _ => Some(Wait(self.answer.ended_us.saturating_sub(self.at_us))),
        }
    }

    fn receipt_us(&self) -> Option<u64> {
        self.answer.proven.map(|_| self.answer.ended_us)
    }

    fn is_fast(&self) -> bool {
        self.answer.proven.is_some_and(|proven| proven.is_fast)
    }
}

/// `answers` are sorted by row, and so are the fares.
pub fn fares(answers: &[Answer]) -> Vec<Fare<'_>> {
    let rank = |answer: &Answer| (answer.word == Word::Unknown, answer.ended_us);
    let mut resends: HashMap<u32, &Answer> = HashMap::new();
    for resend in answers.iter().filter(|answer| answer.op == Op::Resend) {
        let best = resends.entry(resend.original).or_insert(resend);
        *best = std::cmp::min_by_key(*best, resend, |answer| rank(answer));
    }
    let pays = answers.par_iter().filter(|answer| answer.op.signs());
    pays.map(|pay| {
        let answer = resends.get(&pay.row).copied().filter(|resend| rank(resend) < rank(pay)).unwrap_or(pay);
        Fare { op: pay.op, at_us: pay.at_us, answer }
    })
    .collect()
}

#[derive(Clone, Debug, Serialize)]
pub struct Pays {
    pub offered: u64,
    pub paid: u64,
    pub declined: u64,
    pub done: u64,
    pub denied: u64,
    pub invalid: u64,
    pub expired: u64,
    pub unknown: u64,
    pub fast_share: f64,
    pub cross_shard_share: f64,
    /// What the closing resends made of the unknown.
    pub resent_at_close: BTreeMap<String, u64>,
}

impl Pays {
    pub fn of(fares: &[Fare], findings: &Findings) -> Self {
        let count = |test: &(dyn Fn(&Fare) -> bool + Sync)| fares.par_iter().filter(|fare| test(fare)).count() as u64;
        let [paid, declined, done, denied, invalid, expired, unknown] =
            [Word::Paid, Word::Declined, Word::Done, Word::Denied, Word::Invalid, Word::Expired, Word::Unknown]
                .map(|word| count(&|fare| fare.answer.word == word));
        let crosses =
            |answer: &Answer| answer.proven.and_then(|it| it.credit).is_some_and(|it| it.shard != answer.shard);
        Self {
            offered: fares.len() as u64,
            paid,
            declined,
            done,
            denied,
            invalid,
            expired,
            unknown,
            fast_share: ratio(count(&|fare| fare.is_fast()), paid + declined + done + denied + expired),
            cross_shard_share: ratio(count(&|fare| crosses(fare.answer)), paid),
            resent_at_close: findings.resent_at_close.clone(),
        }
    }

    pub fn receipts(&self) -> u64 {
        self.paid + self.declined + self.done + self.denied + self.expired
    }
}

/// Zero of nothing is zero.
pub fn ratio(part: u64, whole: u64) -> f64 {
    if whole == 0 { 0.0 } else { part as f64 / whole as f64 }
}

pub fn final_per_s(fares: &[Fare], span_us: u64) -> f64 {
    let in_time = fares.par_iter().filter(|fare| fare.receipt_us().is_some_and(|at_us| at_us <= span_us)).count();
    1e6 * ratio(in_time as u64, span_us)
}

#[derive(Clone, Debug, Serialize)]
pub struct Waits {
    #[serde(flatten)]
    pub overall: Percentiles,
    pub worst_shard_window_p99: Wait,
    pub worst_shard: Option<ShardId>,
    pub worst_window_from_s: u64,
    /// Of all shards together, for the taps of each 5 s that has any, by its first second.
    pub window_p99: Vec<(u64, Wait)>,
}

impl Waits {
    pub fn of(fares: &[Fare]) -> Self {
        let windows: Vec<_> = fares.chunk_by(|a, b| a.at_us / WINDOW_US == b.at_us / WINDOW_US).collect();
        let from_s = |window: &[Fare]| window[0].at_us / WINDOW_US * WINDOW_US / 1_000_000;
        let p99 = |window: &[Fare]| Percentiles::of(window.iter().filter_map(Fare::wait).collect()).p99;
        let window_p99 = windows.par_iter().map(|window| (from_s(window), p99(window))).collect();
        let worst_in = |window: &&[Fare]| {
            let mut by_shard: BTreeMap<ShardId, Vec<Wait>> = BTreeMap::new();
            for fare in *window {
                by_shard.entry(fare.answer.shard).or_default().extend(fare.wait());
            }
            let from_s = from_s(window);
            by_shard.into_iter().map(|(shard, waits)| (Percentiles::of(waits).p99, Some(shard), from_s)).max()
        };
        let (worst_shard_window_p99, worst_shard, worst_window_from_s) =
            windows.par_iter().filter_map(worst_in).max().unwrap_or_default();
        let overall = Percentiles::of(fares.par_iter().filter_map(Fare::wait).collect());
        Self { overall, worst_shard_window_p99, worst_shard, worst_window_from_s, window_p99 }
    }
}

/// By the word of each kind of row that there is among them.
pub fn waits_by_op(fares: &[Fare]) -> BTreeMap<&'static str, Percentiles> {
    let of = |op| Percentiles::of(fares.par_iter().filter(|fare| fare.op == op).filter_map(Fare::wait).collect());
    Op::ALL.into_iter().map(|op| (op.word(), of(op))).filter(|(_, waits)| waits.count > 0).collect()
}

pub fn read_waits(answers: &[Answer]) -> Percentiles {
    let wait = |read: &Answer| if read.word == Word::Read { Wait(read.ended_us - read.at_us) } else { Wait::FOR_EVER };
    Percentiles::of(answers.par_iter().filter(|answer| answer.op == Op::Read).map(wait).collect())
}

pub fn given_up(fares: &[Fare]) -> Percentiles {
    let unknown = fares.par_iter().filter(|fare| fare.answer.word == Word::Unknown);
    Percentiles::of(unknown.map(|fare| Wait(fare.answer.ended_us.saturating_sub(fare.at_us))).collect())
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Restart {
    /// When its process was started, from the start of the load.
    pub started_ms: u64,
    /// From then until its vote counted.
    pub vote_ms: Wait,
}

pub fn restarts(findings: &Findings) -> Vec<Restart> {
    let restart = |it: &Return| {
        let started = it.started?;
        let vote_ms = it.voting.map_or(Wait::FOR_EVER, |voting| Wait(voting.since(started).as_micros() as u64));
        Some(Restart { started_ms: started.since(findings.began).as_millis() as u64, vote_ms })
    };
    findings.shards.iter().flat_map(|shard| &shard.returns).filter_map(restart).collect()
}

/// When each stream's cursor was seen to advance: by receiver and sender, in order.
pub struct Cursors {
    streams: HashMap<(ShardId, ShardId), Vec<Landing>>,
    began: Time,
}

impl Cursors {
    pub fn of(findings: &Findings) -> Self {
        let mut streams: HashMap<_, Vec<Landing>> = HashMap::new();
        for (slot, shard) in findings.shards.iter().enumerate() {
            for landing in &shard.landings {
                let stream = streams.entry((ShardId::from_slot(slot), landing.sender)).or_default();
                // X2: a slice that overlaps or repeats moves nothing back.
                if stream.last().is_none_or(|last| last.end < landing.end) {
                    stream.push(*landing);
                }
            }
        }
        Self { streams, began: findings.began }
    }

    /// From the receipt until the credit was spendable. Within one shard that is at once.
    fn wait(&self, fare: &Fare) -> Option<Wait> {
        let route = fare.answer.proven?.credit?;
        let Some(position) = route.position else { return Some(Wait(0)) };
        let stream = self.streams.get(&(route.shard, fare.answer.shard)).map_or(&[][..], Vec::as_slice);
        let landing = stream.get(stream.partition_point(|landing| landing.end <= position));
        Some(landing.map_or(Wait::FOR_EVER, |it| Wait(it.seen.0.saturating_sub(self.began.0 + fare.answer.ended_us))))
    }

    pub fn waits(&self, fares: &[Fare]) -> Percentiles {
        Percentiles::of(fares.par_iter().filter_map(|fare| self.wait(fare)).collect())
    }
}

/// One stretch of the run. Waits are of the taps in it; the rate and the fast share, of the receipts.
#[derive(Clone, Debug, Serialize)]
pub struct Bin {
    pub from_ms: u64,
    pub offered_per_s: f64,
    pub final_per_s: f64,
    pub fast_share: Option<f64>,
    pub wait_ms: Percentiles,
    pub credit_ms: Percentiles,
}

/// Returns the width of a bin too.
pub fn over_time(fares: &[Fare], cursors: &Cursors, span_us: u64) -> (u64, Vec<Bin>) {
    let end_us = fares.par_iter().filter_map(Fare::receipt_us).max().unwrap_or(0).max(span_us);
    let bin_ms = BIN_MS.into_iter().find(|ms| end_us / (ms * 1000) <= MAX_BINS).unwrap_or(end_us / 1000 / MAX_BINS);
    let bin_us = bin_ms * 1000;
    let mut receipts = vec![(0, 0); (end_us / bin_us) as usize + 1];
    for (fare, at_us) in fares.iter().filter_map(|fare| Some((fare, fare.receipt_us()?))) {
        let (all, fast) = &mut receipts[(at_us / bin_us) as usize];
        (*all, *fast) = (*all + 1, *fast + u64::from(fare.is_fast()));
    }
    let bin = |(index, &(all, fast)): (usize, &(u64, u64))| {
        let [from, to] = [index, index + 1].map(|edge| fares.partition_point(|it| it.at_us < edge as u64 * bin_us));
        let taps = &fares[from..to];
        Bin {
            from_ms: index as u64 * bin_ms,
            offered_per_s: 1e6 * ratio(taps.len() as u64, bin_us),
            final_per_s: 1e6 * ratio(all, bin_us),
            fast_share: (all > 0).then(|| ratio(fast, all)),
            wait_ms: Percentiles::of(taps.iter().filter_map(Fare::wait).collect()),
            credit_ms: cursors.waits(taps),
        }
    };
    (bin_ms, receipts.par_iter().enumerate().map(bin).collect())
}
