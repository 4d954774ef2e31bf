//! A validator's figures, and their names. `deploy/prometheus/alerts.yml` depends on these.

use super::counters::{Counters, REASONS};
use governance::{Governance, Verdict};
use monitor::Sheet;
use protocol::wire::{Status, ValidatorState};
use protocol::{Committee, Seat, ShardId, Time};
use validator::Validator;

const STANDINGS: [ValidatorState; 8] = {
    use ValidatorState::*;
    [Asking, CatchingUp, Recovering, Active, Unseated, Standby, Halted, InDoubt]
};

/// Taken on the loop, so it is a plain copy; the monitor's thread makes text of it.
pub(super) struct Vitals {
    pub status: Status,
    missing_archives: usize,
    window: usize,
    counters: Counters,
    governing: Option<Governing>,
}

/// G4: what a validator of governance knows of the whole network.
struct Governing {
    paused: bool,
    spares: usize,
    decisions: u64,
    oldest_pending_s: f64,
    verdicts: Vec<(ShardId, Verdict)>,
    /// The most seats that each shard has in one site.
    seats_in_a_site: Vec<(ShardId, f64)>,
}

impl Vitals {
    pub fn take(validator: &Validator, counters: &Counters) -> Self {
        let status = validator.status();
        let state = validator.chain().governance().filter(|_| status.standing == ValidatorState::Active);
        let governing = state.map(|state| Governing::of(state));
        let (missing_archives, window) = (validator.missing_archives(), validator.replica().pacer().window());
        Self { status, missing_archives, window, counters: counters.clone(), governing }
    }

    pub fn write(&self, sheet: &mut Sheet) {
        let standings = STANDINGS.map(|standing| (standing.word(), f64::from(standing == self.status.standing)));
        sheet.gauges("ridgeline_standing", "1 for what the validator is now", "standing", standings);
        if self.status.standing != ValidatorState::Standby {
            sheet.label_all("shard", self.status.shard);
            self.write_agreement(sheet);
            self.write_work(sheet);
        }
        self.governing.as_ref().inspect(|governing| governing.write(sheet));
    }

    fn write_agreement(&self, sheet: &mut Sheet) {
        let Status { seat, leadership, final_height, final_time, view_changes, .. } = self.status;
        sheet.gauge("ridgeline_leading", "1 if it leads its shard", f64::from(seat == Some(leadership.leader)));
        let awaited = Seat::all().map(|seat| (seat, f64::from(self.status.waits_for.contains(&seat))));
        sheet.gauges("ridgeline_muster_waits_for", "1 for each seat that holds up its muster", "peer", awaited);
        let help = "1 while outsiders have seen more of its shard than the shard's disks hold";
        sheet.gauge("ridgeline_rolled_back", help, f64::from(self.status.floor.is_rolled_back));
        sheet.gauge("ridgeline_epoch", "Its epoch", leadership.epoch.0 as f64);
        sheet.gauge("ridgeline_view", "Its view, within the epoch", leadership.view.0 as f64);
        sheet.gauge("ridgeline_final_height", "Of its newest final block", final_height.0 as f64);
        sheet.gauge(
            "ridgeline_final_time_seconds",
            "Of its newest final block",
            final_time.since(Time(0)).as_secs_f64(),
        );
        let certificates = [("fast", self.status.fast_certificates), ("commit", self.status.commit_certificates)];
        sheet.counters("ridgeline_certificates_total", "Final certificates seen", "kind", certificates);
        sheet.counter("ridgeline_view_changes_total", "Views entered", view_changes as f64);
        sheet.counter(
            "ridgeline_liars_caught_total",
            "Proofs that a seat signed two blocks, or proposed a forged signature",
            self.counters.liars as f64,
        );
    }

    fn write_work(&self, sheet: &mut Sheet) {
        let Self { status, counters, .. } = self;
        sheet.counter("ridgeline_receipts_total", "Settlements sent to clients", counters.receipts as f64);
        let refusals = REASONS.into_iter().zip(counters.refusals);
        sheet.counters("ridgeline_refusals_total", "Transfers that it did not take", "reason", refusals);
        sheet.gauge(
            "ridgeline_refusing_transfers",
            "1 while it would turn a fresh transfer away",
            f64::from(status.refuses_transfers),
        );
        sheet.gauge("ridgeline_clients", "Connected clients", counters.clients as f64);
        sheet.gauge("ridgeline_pool_transfers", "Transfers that it holds, and that are not final", status.pool as f64);
        sheet.gauge("ridgeline_window_entries", "How many it lets await votes, as the leader", self.window as f64);
        sheet.gauge("ridgeline_backlog_entries", "Sent to other shards, and not acknowledged", status.backlog as f64);
        sheet.histogram(&counters.syncs);
        sheet.gauge(
            "ridgeline_disk_low",
            "1 while it refuses transfers for lack of space",
            f64::from(counters.disk_low),
        );
        let help = "How many more archives must be listed before it drops any block";
        sheet.gauge("ridgeline_missing_archives", help, self.missing_archives as f64);
        let help = "1 while it fetches older blocks that the archives still need";
        sheet.gauge("ridgeline_backfilling", help, f64::from(status.is_backfilling));
        sheet.counter("ridgeline_failed_snapshots_total", "Snapshots not saved", counters.failed_snapshots as f64);
    }
}

impl Governing {
    fn of(state: &Governance) -> Self {
        // One that is no longer kept is at least as old as the first that is.
        let made_at = |number| state.decisions().find(|it| it.number >= number).map(|it| it.time);
        let oldest_pending = state.pending_decisions().min().and_then(made_at);
        let shards = state.directory().sitting().map(|committee| committee.shard());
        let seats_in_a_site = |committee: &Committee| {
            let sites = || committee.members.iter().filter_map(|member| state.site(&member.key));
            let most = sites().map(|site| sites().filter(|other| governance::is_same_site(other, site)).count()).max();
            (committee.shard(), most.unwrap_or(0) as f64)
        };
        Self {
            seats_in_a_site: state.directory().sitting().map(seats_in_a_site).collect(),
            paused: state.policy().paused,
            spares: state.spares().len(),
            decisions: state.totals().decisions,
            oldest_pending_s: oldest_pending.map_or(0.0, |time| state.time().since(time).as_secs_f64()),
            verdicts: shards.filter_map(|shard| Some((shard, state.verdict(shard)?.0))).collect(),
        }
    }

    fn write(&self, sheet: &mut Sheet) {
        sheet.gauge("ridgeline_governance_paused", "1 while it does nothing unprompted", f64::from(self.paused));
        sheet.gauge("ridgeline_governance_spare_standbys", "Standbys that are free and ready", self.spares as f64);
        sheet.counter("ridgeline_governance_decisions_total", "Since the genesis", self.decisions as f64);
        let help = "The age of the oldest decision that is not carried out yet";
        sheet.gauge("ridgeline_governance_oldest_order_seconds", help, self.oldest_pending_s);
        let help = "The most seats that each shard has in one site";
        sheet.gauges("ridgeline_governance_seats_in_a_site", help, "of", self.seats_in_a_site.iter().copied());
        for (name, verdict) in
            [("stalled", Verdict::Stalled), ("slow", Verdict::Slow), ("overloaded", Verdict::Overloaded)]
        {
            let rows = self.verdicts.iter().map(|&(shard, passed)| (shard, f64::from(passed == verdict)));
            let help = format!("1 for each shard that it finds {name}");
            sheet.gauges(&format!("ridgeline_governance_{name}"), &help, "of", rows);
        }
    }
}
