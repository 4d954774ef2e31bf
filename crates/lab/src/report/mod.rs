//! `report.json`, `report.html` and `requests.csv`. Scripts rely on their names: add, but never rename.

mod archiving;
mod caveats;
mod figures;
mod findings;
mod governing;
mod page;
mod plot;
mod requests;
mod summary;
#[cfg(test)]
mod tests;
mod waits;

pub use archiving::{ArchiveFindings, ArchiveLag, Stage};
pub use figures::{Bin, Pays, Restart, WINDOW_US, Waits};
pub use findings::{
    Answer, AppliedFault, Findings, GateFindings, Landing, Proven, RunSetup, ShardFindings, Usage, Word,
};
pub use findings::{Footprint, GovernanceFindings, Newcomer, Return, SeenDecision};
pub use governing::Governing;
pub use waits::{Percentiles, Wait};

use crate::check::{Tally, Verdict, Violation};
use anyhow::{Context, Result};
use figures::{Cursors, ratio};
use rayon::prelude::*;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

#[derive(Debug, Serialize)]
pub struct Report {
    pub verdict: Ruling,
    pub setup: RunSetup,
    pub pays: Pays,
    pub final_per_s: f64,
    pub wait_ms: Waits,
    pub wait_ms_by_op: BTreeMap<&'static str, Percentiles>,
    pub credit_ms: Percentiles,
    pub read_ms: Percentiles,
    pub sync_ms: Percentiles,
    pub archive_lag_ms: Option<ArchiveLag>,
    /// From the tap until the client gave up, of the pays that got no receipt.
    pub given_up_ms: Percentiles,
    pub restarts: Vec<Restart>,
    pub cpu_us_per_transfer: Cpu,
    /// None for validators that ran elsewhere.
    pub written_bytes_per_transfer: Option<f64>,
    pub rss_bytes: Rss,
    /// Of all validators, as the load ended. Unlike the sum of their peaks, it counts the program that they share once.
    pub closing_pss_bytes: Option<u64>,
    pub view_changes: u64,
    pub epoch_changes: u64,
    pub buckets_moved: u64,
    pub seats_replaced: u64,
    pub governance: Governing,
    pub largest_pool: u64,
    pub largest_backlog: u64,
    /// The earliest of each sort.
    pub violations: Vec<Violation>,
    pub violation_count: u64,
    pub void: Vec<String>,
    pub warnings: Vec<String>,
    /// Of requests of every kind, by the client's last reason.
    pub unknown_because: BTreeMap<String, u64>,
    pub lab: OwnPart,
    pub checked: Tally,
    pub faults: Vec<AppliedFault>,
    pub bin_ms: u64,
    pub over_time: Vec<Bin>,
    pub busy_cores: Vec<BusyCores>,
    pub footprints: Vec<Footprint>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Ruling {
    Passed = 0,
    Violated = 1,
    Void = 2,
}

/// For each distinct receipt. None for validators that ran elsewhere.
#[derive(Debug, Serialize)]
pub struct Cpu {
    pub validators: Option<f64>,
    pub gateways: f64,
    pub archives: f64,
    pub clients: f64,
}

#[derive(Debug, Serialize)]
pub struct Rss {
    pub validators: Option<u64>,
    pub largest_validator: Option<u64>,
    pub lab: Option<u64>,
}

/// How far the lab itself may be to blame.
#[derive(Debug, Serialize)]
pub struct OwnPart {
    /// From the scheduled tap until it was handed to the client library. The waits include it.
    pub late_ms: Percentiles,
    pub threads: usize,
    /// The share of the time for which the busiest thread of gates ran, while load was offered.
    pub busiest_thread: f64,
    /// Whether the scheduler put the gates before the validators.
    pub had_precedence: bool,
    /// How often a gate had to connect to its gateway again.
    pub reconnections: u64,
    /// How often a gate went over to its spare gateway.
    pub failovers: u64,
    /// How often one asked its spare as well, after a silence.
    pub hedges: u64,
    /// Those of them that the spare declined, since it was as slow itself.
    pub declined_hedges: u64,
    /// Riders who found every gate in use. More gates would have shortened their waits.
    pub queued: u64,
}

/// Since the sample before.
#[derive(Debug, Serialize)]
pub struct BusyCores {
    pub at_ms: u64,
    pub validators: f64,
    pub gateways: f64,
    pub archives: f64,
    pub lab: f64,
    pub machine: f64,
    pub steal: f64,
}

/// Writes all three files into `out`.
pub fn write(out: &Path, mut findings: Findings, verdict: Verdict) -> Result<Report> {
    let answers = take_answers(&mut findings);
    let report = Report::new(&answers, findings, verdict);
    let write = || {
        requests::write(&out.join("requests.csv"), &answers)?;
        fs::write(out.join("report.json"), serde_json::to_string_pretty(&report)? + "\n")?;
        fs::write(out.join("report.html"), page::Page(&report).to_string())
    };
    write().with_context(|| format!("cannot write the reports into {}", out.display()))?;
    Ok(report)
}

/// One part's own `requests.csv`.
pub fn write_requests(out: &Path, mut findings: Findings) -> Result<()> {
    let path = out.join("requests.csv");
    requests::write(&path, &take_answers(&mut findings)).with_context(|| format!("cannot write {}", path.display()))
}

/// In order of row.
fn take_answers(findings: &mut Findings) -> Vec<Answer> {
    let mut answers = Vec::with_capacity(findings.gates.iter().map(|gate| gate.answers.len()).sum());
    findings.gates.iter_mut().for_each(|gate| answers.extend(std::mem::take(&mut gate.answers)));
    answers.par_sort_unstable_by_key(|answer| answer.row);
    answers
}

impl Report {
    fn new(answers: &[Answer], findings: Findings, verdict: Verdict) -> Self {
        let span_us = (findings.setup.seconds * 1e6).round() as u64;
        let (fares, cursors) = (figures::fares(answers), Cursors::of(&findings));
        let pays = Pays::of(&fares, &findings);
        let (bin_ms, over_time) = figures::over_time(&fares, &cursors, span_us);
        let shards = || findings.shards.iter();
        let view_changes = shards().flat_map(|shard| &shard.view_changes);
        let view_changes = view_changes.filter(|(seen, _)| (findings.began..=findings.ended).contains(seen));
        let mut unknown_because = BTreeMap::new();
        for (why, count) in findings.gates.iter().flat_map(|gate| &gate.unknown_because) {
            *unknown_because.entry(why.clone()).or_default() += count;
        }
        let lab = OwnPart {
            late_ms: Percentiles::of(answers.par_iter().map(|answer| Wait(answer.late_us.into())).collect()),
            threads: findings.gates.len(),
            had_precedence: findings.gates.iter().all(|gate| gate.had_precedence),
            reconnections: findings.gates.iter().map(|gate| gate.reconnections).sum(),
            failovers: findings.gates.iter().map(|gate| gate.failovers).sum(),
            hedges: findings.gates.iter().map(|gate| gate.hedges).sum(),
            declined_hedges: findings.gates.iter().map(|gate| gate.declined_hedges).sum(),
            queued: findings.gates.iter().map(|gate| gate.queued).sum(),
            busiest_thread: ratio(findings.gates.iter().map(|gate| gate.offering_cpu_us).max().unwrap_or(0), span_us),
        };
        let void = [findings.void.clone(), verdict.void].concat();
        Self {
            verdict: match (verdict.violation_count, void.len()) {
                (0, 0) => Ruling::Passed,
                (0, _) => Ruling::Void,
                _ => Ruling::Violated,
            },
            final_per_s: figures::final_per_s(&fares, span_us),
            wait_ms: Waits::of(&fares),
            wait_ms_by_op: figures::waits_by_op(&fares),
            credit_ms: cursors.waits(&fares),
            read_ms: figures::read_waits(answers),
            sync_ms: Percentiles::of(findings.syncs_us.iter().copied().map(Wait).collect()),
            archive_lag_ms: ArchiveLag::of(&fares, &findings.archives, findings.began),
            cpu_us_per_transfer: Cpu::of(&findings, pays.receipts()),
            given_up_ms: figures::given_up(&fares),
            restarts: figures::restarts(&findings),
            written_bytes_per_transfer: local_usage(&findings).map(|spent| ratio(spent.written_bytes, pays.receipts())),
            closing_pss_bytes: findings.closing_pss_bytes,
            rss_bytes: Rss {
                validators: findings.peak_rss_bytes,
                largest_validator: findings.largest_rss_bytes,
                lab: findings.lab_rss_bytes,
            },
            view_changes: view_changes.map(|(_, count)| count).sum(),
            epoch_changes: shards().map(|shard| shard.epochs).sum(),
            buckets_moved: findings.governance.buckets_moved,
            seats_replaced: shards().map(|shard| shard.newcomers.len() as u64).sum(),
            governance: Governing::of(&findings, &fares),
            largest_pool: shards().map(|shard| shard.largest_pool).max().unwrap_or(0),
            largest_backlog: shards().map(|shard| shard.largest_backlog).max().unwrap_or(0),
            violations: verdict.violations,
            violation_count: verdict.violation_count,
            warnings: [findings.warnings.clone(), caveats::of(&findings, &lab)].concat(),
            checked: verdict.tally,
            busy_cores: findings.usage.windows(2).filter_map(|pair| BusyCores::between(pair[0], pair[1])).collect(),
            footprints: findings.footprints,
            faults: findings.faults,
            setup: findings.setup,
            pays,
            void,
            unknown_because,
            lab,
            bin_ms,
            over_time,
        }
    }
}

/// None if the validators ran elsewhere.
fn local_usage(findings: &Findings) -> Option<Usage> {
    findings.peak_rss_bytes.and(findings.usage_under_load())
}

impl Cpu {
    fn of(findings: &Findings, receipts: u64) -> Self {
        let spent = local_usage(findings);
        Self {
            validators: spent.map(|spent| ratio(spent.validators_us, receipts)),
            gateways: ratio(findings.gateways_us(), receipts),
            archives: ratio(spent.map_or(0, |spent| spent.archives_us), receipts),
            clients: ratio(findings.gates.iter().map(|gate| gate.cpu_us).sum(), receipts),
        }
    }
}

impl BusyCores {
    /// None if they are too close for the kernel's ticks.
    fn between(a: Usage, b: Usage) -> Option<Self> {
        let spent = Some(b.since(a)).filter(|spent| spent.at_us >= 250_000)?;
        Some(Self {
            at_ms: b.at_us / 1000,
            validators: ratio(spent.validators_us, spent.at_us),
            gateways: ratio(spent.gateways_us, spent.at_us),
            archives: ratio(spent.archives_us, spent.at_us),
            steal: ratio(spent.steal_us, spent.at_us),
            lab: ratio(spent.lab_us, spent.at_us),
            machine: ratio(spent.machine_us, spent.at_us),
        })
    }
}
