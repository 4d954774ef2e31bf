//! A report in a dozen lines, for the terminal and the top of the page.

use super::{Pays, Percentiles, Report, Ruling, RunSetup};
use indicatif::{HumanCount, HumanFloatCount};
use std::fmt;

/// Rounded, with its thousands set apart.
pub fn whole(value: f64) -> String {
    HumanFloatCount(value.round()).to_string()
}

impl Report {
    pub(super) fn summary(&self) -> Vec<(&'static str, String)> {
        let Self { setup, pays, wait_ms, lab, checked, .. } = self;
        let RunSetup { shards, validator_processes, build, cores, rtt_ms, .. } = setup;
        let wallets = HumanCount(setup.wallets.into());
        let noun = if *shards == 1 { "shard" } else { "shards" };
        let verifying = if setup.verify_each { "for every fare" } else { "once" };
        let Pays { offered, paid, declined, invalid, expired, unknown, .. } = *pays;
        let outcomes =
            [(paid, "paid"), (declined, "declined"), (invalid, "invalid"), (expired, "expired"), (unknown, "unknown")];
        let of_operations = [(pays.done, "done"), (pays.denied, "denied")].into_iter().filter(|&(count, _)| count > 0);
        let outcomes = Vec::from_iter(outcomes.into_iter().chain(of_operations));
        let (rate, changes) = (whole(self.final_per_s), self.view_changes);
        let (fast, crossing) = (100.0 * pays.fast_share, 100.0 * pays.cross_shard_share);
        let validators = match (self.cpu_us_per_transfer.validators, self.rss_bytes.validators) {
            (Some(us), Some(bytes)) => {
                format!("; validators {} µs, and {:.1} GB at their peaks", whole(us), bytes as f64 / 1e9)
            }
            _ => String::new(),
        };
        let (late, busy) = (lab.late_ms, 100.0 * lab.busiest_thread);
        let evidence = [
            (checked.receipts, "receipts"),
            (checked.reads, "reads"),
            (checked.blocks, "blocks"),
            (checked.credits, "credits"),
            (checked.closing_balances, "closing balances"),
        ];
        vec![
            ("Network", format!("{shards} {noun}, {validator_processes} processes ({build}), {wallets} wallets")),
            ("Machine", format!("{cores} cores, {rtt_ms} ms added to round trips, certificates verified {verifying}")),
            ("Pays", format!("{} offered: {}", HumanCount(offered), listed(&outcomes))),
            (
                "Final",
                format!("{rate} a second; {fast:.1}% fast, {crossing:.1}% between shards; {changes} view changes"),
            ),
            ("Waits", format!("{}; worst shard's p99 in 5 s {}", wait_ms.overall, wait_ms.worst_shard_window_p99)),
            ("Credits", self.credit_ms.to_string()),
            ("Reads", self.read_ms.to_string()),
            ("Cost", format!("clients {} µs a transfer{validators}", whole(self.cpu_us_per_transfer.clients))),
            ("Lab", format!("taps late by p99 {}, max {}; busiest thread {busy:.0}%", late.p99, late.max)),
            ("Checked", listed(&evidence)),
        ]
    }

    pub(super) fn remarks(&self) -> impl Iterator<Item = (&'static str, String)> {
        let unknown =
            self.unknown_because.iter().map(|(why, &count)| ("Unknown", format!("{}: {why}", HumanCount(count))));
        let warnings = self.warnings.iter().map(|warning| ("Warning", warning.clone()));
        let void = self.void.iter().map(|why| ("Void", why.clone()));
        let violations = self.violations.iter().map(|it| ("Violation", it.to_string()));
        let restarts = Percentiles::of(self.restarts.iter().map(|it| it.vote_ms).collect());
        let restarts = (restarts.count > 0).then(|| ("Restarts", format!("{} voted after {restarts}", restarts.count)));
        let archives = self.archive_lag_ms.iter();
        let archives =
            archives.flat_map(|it| [("Archived", it.kept.to_string()), ("Indexed", it.searchable.to_string())]);
        let syncs = (self.sync_ms.count > 0).then(|| ("Syncs", self.sync_ms.to_string()));
        syncs
            .into_iter()
            .chain(archives)
            .chain(self.governed())
            .chain(restarts)
            .chain(unknown)
            .chain(warnings)
            .chain(void)
            .chain(violations)
    }

    fn governed(&self) -> impl Iterator<Item = (&'static str, String)> {
        let (buckets, seats, decisions) = (self.buckets_moved, self.seats_replaced, self.governance.decisions.len());
        let totals = format!("{decisions} decisions, {buckets} buckets moved, {seats} seats replaced");
        let waits = self.governance.wait_ms.iter();
        let waits = waits.flat_map(|it| [("Moving", &it.moving), ("Others", &it.others), ("Usually", &it.usual)]);
        (decisions > 0)
            .then_some(("Governed", totals))
            .into_iter()
            .chain(waits.map(|(label, it)| (label, it.to_string())))
    }

    pub(super) fn ruling(&self) -> String {
        match self.verdict {
            Ruling::Passed => "PASSED: all five promises held".into(),
            Ruling::Violated => format!("FAILED: {} violations", self.violation_count),
            Ruling::Void => "VOID: this run shows nothing".into(),
        }
    }
}

fn listed(counts: &[(u64, &str)]) -> String {
    counts.iter().map(|&(count, what)| format!("{} {what}", HumanCount(count))).collect::<Vec<_>>().join(", ")
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (label, text) in self.summary().into_iter().chain(self.remarks()) {
            writeln!(f, "{label:10}{text}")?;
        }
        f.write_str(&self.ruling())
    }
}
