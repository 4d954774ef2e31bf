//! What a timed run reports. A field that `report.json` has too means the same there.

use super::LOAD_BEGINS;
use super::taps::Ended;
use crate::report::{Percentiles, Restart, Ruling, Wait};
use crate::sim::world::World;
use crate::workload::Op;
use crate::wrapped::is_fast_receipt;
use consensus::Note;
use protocol::wire::{ConsensusMessage, PeerMessage};
use protocol::{Epoch, Kind, Moment, ShardId, View};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;
use validator::{Event, Output};

/// Over the window.
#[derive(Default)]
pub struct Counts {
    pub turns: u64,
    pub syncs: u64,
    pub validator_checks: u64,
    pub gateway_checks: u64,
    pub validator_time: Duration,
    pub packets_between_validators: u64,
    pub packets_to_gateways: u64,
    pub packets_from_gateways: u64,
    /// Of the ledger shards.
    blocks: BTreeSet<protocol::Hash>,
    views: BTreeSet<(ShardId, Epoch, View)>,
    /// The pacer's, at each of those blocks.
    windows: Vec<usize>,
    /// From a restart to the first vote, over the whole run.
    first_votes: Vec<(Moment, Wait)>,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Figures {
    pub verdict: Ruling,
    pub violations: Vec<String>,
    /// By outcome, and `offered`.
    pub pays: BTreeMap<&'static str, u64>,
    pub fast_share: f64,
    pub final_per_s: f64,
    pub wait_ms: Percentiles,
    pub wait_ms_by_op: BTreeMap<&'static str, Percentiles>,
    /// Of the pays that got a receipt.
    pub served_wait_ms: Percentiles,
    pub given_up_ms: Percentiles,
    /// The longest time in which some pay was waiting and none got a receipt.
    pub longest_stop_ms: Wait,
    pub read_ms: Percentiles,
    pub credit_ms: Percentiles,
    /// From each restart to that validator's first vote.
    pub restart_ms: Percentiles,
    pub restarts: Vec<Restart>,
    /// The views that any validator entered, whether or not a block became final in them.
    pub view_changes: u64,
    pub block_interval_ms: f64,
    /// How many entries leaders let await their votes: the `least`, the `median` and the `most`, over all blocks.
    pub window_entries: BTreeMap<&'static str, usize>,
    pub per_fare: BTreeMap<&'static str, f64>,
    /// The waits of the taps of each second of the load, the window or not.
    pub wait_ms_by_second: Vec<Percentiles>,
}

impl World {
    pub(super) fn watch_outputs(&mut self, machine: usize, outputs: &[Output]) {
        let (now, shard) = (self.now(), self.machines[machine].who.shard);
        let entries = self.machines[machine].validator().map(|it| it.replica().pacer().window());
        let super::Timed { counts, wires, script, window, .. } = self.timed();
        let conditions = &mut wires.conditions[machine];
        conditions.is_mute |= conditions.gagged && outputs.iter().any(is_fast_receipt);
        for output in outputs {
            match output {
                Output::Event(Event::Consensus(Note::EnteredView(it))) if window.contains(&now) => {
                    counts.views.insert((shard, it.epoch, it.view));
                }
                Output::Send(_, PeerMessage::Consensus(ConsensusMessage::Proposal(it)))
                    if window.contains(&now) && shard != ShardId::GOVERNANCE =>
                {
                    let is_new = counts.blocks.insert(it.ballot.statement.block.hash);
                    counts.windows.extend(entries.filter(|_| is_new));
                }
                Output::Send(_, PeerMessage::Consensus(ConsensusMessage::SignedStatement(it)))
                    if it.statement.kind == Kind::Vote =>
                {
                    counts.first_votes.extend(script.restarted.remove(&machine).map(|at| (at, Wait(now.0 - at.0))));
                }
                _ => {}
            }
        }
    }

    pub(super) fn figures(mut self) -> Figures {
        let super::Timed { window, mut counts, taps, script, .. } = *self.timed.take().expect("the run is timed");
        let of = |is_wanted: fn(Op) -> bool| {
            Vec::from_iter(taps.ended.iter().filter(|it| is_wanted(it.op) && window.contains(&it.tapped)))
        };
        let waits = |ended: &[&Ended]| Percentiles::of(ended.iter().map(|it| it.wait).collect());
        let (pays, seconds) = (of(Op::signs), window.end.since(window.start).as_secs_f64());
        let valid = Vec::from_iter(pays.iter().copied().filter(|it| it.outcome != "invalid"));
        let served = Vec::from_iter(valid.iter().copied().filter(|it| it.wait != Wait::FOR_EVER));
        let of_op =
            |op: Op| (op.word(), Percentiles::of(valid.iter().filter(|it| it.op == op).map(|it| it.wait).collect()));
        let each = |total: u64| total as f64 / served.len().max(1) as f64;

        let all_pays = || taps.ended.iter().filter(|it| it.op.signs() && it.outcome != "invalid");
        let in_time = all_pays().filter(|it| window.contains(&Moment(it.tapped.0.saturating_add(it.wait.0))));
        let mut by_second = vec![Vec::new(); window.end.since(LOAD_BEGINS).as_secs_f64().ceil() as usize];
        for pay in all_pays() {
            by_second.get_mut(pay.tapped.since(LOAD_BEGINS).as_secs() as usize).into_iter().for_each(|it| it.push(pay));
        }
        let credits = taps.credits.iter().copied().chain(taps.lost_credits().map(|tapped| (tapped, Wait::FOR_EVER)));
        let count = |word| (word, pays.iter().filter(|it| it.outcome == word).count() as u64);
        let outcomes = ["paid", "declined", "done", "denied", "expired", "invalid", "unknown"].map(count);
        let votes = counts.first_votes.iter().copied().chain(script.restarted.values().map(|&at| (at, Wait::FOR_EVER)));
        let restarts = Vec::from_iter(
            votes.map(|(at, vote_ms)| Restart { started_ms: at.since(LOAD_BEGINS).as_millis() as u64, vote_ms }),
        );
        counts.windows.sort_unstable();
        let windows = [
            ("least", counts.windows.first()),
            ("median", counts.windows.get(counts.windows.len() / 2)),
            ("most", counts.windows.last()),
        ];
        Figures {
            window_entries: windows.into_iter().filter_map(|(name, it)| Some((name, *it?))).collect(),
            verdict: if self.checks.violation.is_some() { Ruling::Violated } else { Ruling::Passed },
            violations: self.checks.violation.iter().map(ToString::to_string).collect(),
            pays: outcomes.into_iter().chain([("offered", pays.len() as u64)]).collect(),
            fast_share: each(served.iter().filter(|it| it.is_fast).count() as u64),
            final_per_s: in_time.count() as f64 / seconds,
            wait_ms: waits(&valid),
            wait_ms_by_op: Op::ALL.into_iter().map(of_op).filter(|(_, waits)| waits.count > 0).collect(),
            served_wait_ms: waits(&served),
            given_up_ms: Percentiles::of(pays.iter().filter(|it| it.outcome == "unknown").map(|it| it.took).collect()),
            longest_stop_ms: longest_stop(&valid),
            read_ms: waits(&of(|op| op == Op::Read)),
            credit_ms: Percentiles::of(credits.filter(|it| window.contains(&it.0)).map(|it| it.1).collect()),
            restart_ms: Percentiles::of(restarts.iter().map(|it| it.vote_ms).collect()),
            restarts,
            view_changes: counts.views.len() as u64,
            block_interval_ms: seconds * 1e3 * self.mix.shards as f64 / counts.blocks.len().max(1) as f64,
            per_fare: BTreeMap::from([
                ("packets_between_validators", each(counts.packets_between_validators)),
                ("packets_to_gateways", each(counts.packets_to_gateways)),
                ("packets_from_gateways", each(counts.packets_from_gateways)),
                ("validator_checks", each(counts.validator_checks)),
                ("gateway_checks", each(counts.gateway_checks)),
                ("syncs", each(counts.syncs)),
                ("turns", each(counts.turns)),
                ("validator_us", each(counts.validator_time.as_micros() as u64)),
            ]),
            wait_ms_by_second: by_second.iter().map(|it| waits(it)).collect(),
        }
    }
}

fn longest_stop(pays: &[&Ended]) -> Wait {
    // A pay that is given up counts until then, and ends no stop.
    let mut ends =
        Vec::from_iter(pays.iter().map(|it| (it.tapped.0 + it.took.0, it.tapped.0, it.wait != Wait::FOR_EVER)));
    ends.sort_unstable();
    let (mut longest, mut served_at) = (0, 0);
    let mut by_tap = Vec::from_iter(ends.iter().map(|&(_, tapped, _)| tapped));
    // The oldest tap of those that end from each on.
    (1..by_tap.len()).rev().for_each(|at| by_tap[at - 1] = by_tap[at - 1].min(by_tap[at]));
    for ((ended, _, is_served), oldest) in ends.into_iter().zip(by_tap) {
        longest = longest.max(ended - oldest.max(served_at));
        if is_served {
            served_at = ended;
        }
    }
    Wait(longest)
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { wait_ms, read_ms, credit_ms, restart_ms, view_changes, block_interval_ms, final_per_s, .. } = self;
        let pays = Vec::from_iter(self.pays.iter().filter(|it| *it.1 > 0).map(|(word, n)| format!("{n} {word}")));
        let per_second = Vec::from_iter(self.wait_ms_by_second.iter().map(|it| it.p99.to_string()));
        let per_fare = Vec::from_iter(self.per_fare.iter().map(|(name, n)| format!("{name} {n:.2}")));
        writeln!(f, "pays      {}; {final_per_s:.0} a second, {:.0}% fast", pays.join(", "), 100.0 * self.fast_share)?;
        writeln!(f, "wait      {wait_ms}\nreads     {read_ms}\ncredits   {credit_ms}\nrestarts  {restart_ms}")?;
        writeln!(f, "p99 of each second  {}", per_second.join(", "))?;
        let stop = self.longest_stop_ms;
        writeln!(f, "blocks    {block_interval_ms:.1} ms apart; {view_changes} view changes; longest stop {stop}")?;
        writeln!(f, "a fare    {}", per_fare.join(", "))?;
        match self.violations.first() {
            Some(violation) => write!(f, "VIOLATED: {violation}"),
            None => write!(f, "Every invariant held."),
        }
    }
}
