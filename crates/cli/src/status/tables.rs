//! A survey, for people. A shard takes one line, and what needs an operator comes last, where the eye is.

use super::health::Health;
use super::survey::{Named, Shard, Standby, Survey};
use crate::terminal::grouped;
use protocol::wire::Status;
use protocol::{FAULTS, Rules, SEATS, Seat, ShardId};
use std::collections::BTreeMap;

/// Of a list that may be long. `--json` has all.
const MAX_LINES: usize = 12;

impl Shard {
    fn trouble(&self) -> Option<String> {
        let missing = Vec::from_iter(super::health::not_ready(&self.validators).map(|seat| seat.to_string()));
        let mut troubles = Vec::new();
        let verdict = self.assessed.as_ref().filter(|it| ["stalled", "slow", "overloaded"].contains(&&*it.verdict));
        troubles.extend(verdict.map(|it| format!("{} for {} s", it.verdict, it.for_s)));
        match (self.health, self.time_offset_s.unwrap_or_default()) {
            (Health::WrongTime, offset_s @ 0..) => troubles
                .push(format!("its blocks are dated {} s ahead of this machine's clock", grouped(offset_s as u64))),
            (Health::WrongTime | Health::Stalled, offset_s) => troubles.push(format!(
                "its newest block is {} s old by this machine's clock",
                grouped(offset_s.unsigned_abs())
            )),
            (Health::Refusing, _) => troubles.push("it refuses fresh transfers".into()),
            _ => {}
        }
        let sites = || self.members.iter().filter_map(|member| member.site.as_ref());
        let crowded =
            sites().find(|site| sites().filter(|other| governance::is_same_site(other, site)).count() > FAULTS);
        troubles.extend(crowded.map(|site| format!("it would stop with the site {site}; replace a seat there")));
        troubles.extend((!missing.is_empty()).then(|| format!("not ready: seat {}", missing.join(", "))));
        troubles.extend(self.not_voting().iter().map(|seat| format!("its peers miss the votes of seat {seat}")));
        troubles.extend(self.restart_trouble());
        (!troubles.is_empty()).then(|| format!("shard {}: {}", self.shard, troubles.join("; ")))
    }
}

pub fn by_shard(survey: &Survey) -> Vec<String> {
    let mut lines = table(survey);
    lines.extend(builds(survey));
    let troubles: Vec<_> = survey.shards.iter().filter_map(Shard::trouble).collect();
    lines.extend(list("Needs attention (see docs/runbooks.md, and `ridgeline status --shard N`)", troubles));
    lines.extend(footer(survey));
    lines
}

/// How many validators and standbys run each build, of those that answer.
fn builds(survey: &Survey) -> Vec<String> {
    let seated = survey.shards.iter().flat_map(|shard| shard.validators.iter().flatten()).map(|it| it.process.build);
    let standbys = survey.governance.iter().flat_map(|it| &it.standbys).filter_map(|standby| standby.build);
    let mut counts = BTreeMap::<_, usize>::new();
    seated.chain(standbys).for_each(|build| *counts.entry(build).or_default() += 1);
    list("Builds", counts.iter().map(|(build, count)| format!("{build} on {count} validators")).collect())
}

fn table(survey: &Survey) -> Vec<String> {
    let heading = "shard ready health role leader fast fares/s delay_ms backlog buckets height orders";
    let row = |shard: &Shard| {
        let (status, assessed) = (shard.furthest().map(|(_, status)| status), shard.assessed.as_ref());
        let orders =
            survey.governance.as_ref().map(|it| it.orders.iter().filter(|it| it.shards.contains(&shard.shard)));
        let cells = [
            Some(shard.shard.to_string()),
            Some(format!("{}/{SEATS}", shard.ready)),
            Some(shard.health.to_string()),
            assessed.map(|it| it.role.clone()),
            status.map(|it| it.leadership.leader.to_string()),
            shard.fast_share.map(|share| format!("{:.0}%", 100.0 * share)),
            assessed.map(|it| grouped(it.transfers_per_s)),
            assessed.map(|it| grouped(it.delay_ms)),
            status.map(|it| grouped(it.backlog)),
            Some(grouped(shard.buckets as u64)),
            status.map(|it| grouped(it.final_height.0)),
            orders.map(|orders| orders.count().to_string()),
        ];
        cells.map(|cell| cell.unwrap_or("-".into())).into()
    };
    columns(heading, 2..4, survey.shards.iter().map(row))
}

pub fn by_validator(survey: &Survey) -> Vec<String> {
    let shard = &survey.shards[0];
    let heading = "seat key endpoint site folder build standing height epoch view leader pool backlog";
    let row = |(seat, status): (Seat, &Option<Status>)| {
        let mut cells = [vec![seat.to_string()], names(&shard.members[seat.index()])].concat();
        let absent_ms = shard.assessed.as_ref().map_or(0, |it| it.absent_ms[seat.index()]);
        let absence = if absent_ms > 0 { format!(", absent {} s", absent_ms / 1000) } else { String::new() };
        let standing = status.as_ref().map_or("no answer", |status| status.standing.word());
        cells.push(status.as_ref().map_or("-".into(), |status| status.process.build.to_string()));
        let backfill = if status.as_ref().is_some_and(|it| it.is_backfilling) { ", backfilling" } else { "" };
        cells.push(format!("{standing}{backfill}{absence}"));
        cells.extend(status.iter().flat_map(|Status { final_height, leadership, pool, backlog, .. }| {
            [final_height.0, leadership.epoch.0, leadership.view.0, leadership.leader.index() as u64, *pool, *backlog]
                .map(grouped)
        }));
        cells
    };
    let mut lines = table(survey);
    lines.push(String::new());
    lines.extend(columns(heading, 1..7, Seat::all().zip(&shard.validators).map(row)));
    lines.extend(list("Needs attention (see docs/runbooks.md)", Vec::from_iter(shard.restart_trouble())));
    lines.extend(footer(survey));
    lines
}

pub fn standbys(survey: &Survey) -> Vec<String> {
    let row = |standby: &Standby| {
        let build = standby.build.map_or("-".into(), |build| build.to_string());
        [names(&standby.named), vec![build, standby.state.clone()]].concat()
    };
    let standbys = survey.governance.iter().flat_map(|overview| &overview.standbys);
    [columns("key endpoint site folder build state", 0..6, standbys.map(row)), footer(survey)].concat()
}

fn names(Named { key, endpoint, site, folder }: &Named) -> Vec<String> {
    let or_none = |name: &Option<String>| name.clone().unwrap_or("-".into());
    vec![format!("{key:?}"), endpoint.clone(), or_none(site), or_none(folder)]
}

fn footer(survey: &Survey) -> Vec<String> {
    let Some(overview) = &survey.governance else {
        return vec![String::new(), without_governance(&survey.shards)];
    };
    let is_shown = |shard| survey.shards.iter().any(|shown| shown.shard == shard);
    let orders = overview.orders.iter().filter(|order| order.shards.iter().copied().any(is_shown));
    let mut lines = list("Pending orders", orders.map(ToString::to_string).collect());
    let policy = if overview.paused { "PAUSED" } else { "acting unprompted" };
    let (spares, standbys, decisions) = (overview.spares, overview.standbys.len(), overview.decisions);
    lines.push(String::new());
    lines.push(format!(
        "Governance is {policy}. Spare standbys: {spares} of {standbys}. Decisions so far: {decisions}."
    ));
    lines.extend(overview.suspended.then(|| "SUSPENDED: nobody can pay until `ridgeline admin reopen`.".into()));
    lines.extend(overview.last_decision.iter().map(|last| format!("The last: {last}")));
    lines.push(match overview.rules {
        rules @ Rules::NEWEST => format!("Rules: {rules}."),
        rules => format!("Rules: {rules}. `ridgeline admin upgrade` switches to rules {}.", Rules::NEWEST),
    });
    lines.extend((!overview.retired.is_empty()).then(|| format!("Retired: {:?}", overview.retired)));
    lines
}

pub(super) fn without_governance(shards: &[Shard]) -> String {
    let ledger = || shards.iter().filter(|it| it.shard != ShardId::GOVERNANCE);
    let fares = match (ledger().filter(|it| it.takes_transfers()).count(), ledger().count()) {
        (_, 0) => "Nothing is replaced or moved".into(),
        (0, _) => "No shard above takes fares, and nothing is replaced or moved".into(),
        (flowing, all) if flowing == all => "Fares flow without it, but nothing is replaced or moved".into(),
        (flowing, all) => format!("Fares flow in only {flowing} of {all} shards, and nothing is replaced or moved"),
    };
    format!("GOVERNANCE DOES NOT ANSWER. {fares}.")
}

fn list(title: &str, items: Vec<String>) -> Vec<String> {
    if items.is_empty() {
        return items;
    }
    let mut lines = vec![String::new(), title.into()];
    lines.extend(items.iter().take(MAX_LINES).map(|item| format!("  {item}")));
    lines.extend((items.len() > MAX_LINES).then(|| format!("  and {} more", items.len() - MAX_LINES)));
    lines
}

/// Each column is as wide as its widest cell. Those of `words` are set to the left, and the figures to the right.
fn columns(heading: &str, words: std::ops::Range<usize>, rows: impl Iterator<Item = Vec<String>>) -> Vec<String> {
    let rows: Vec<Vec<String>> = [heading.split(' ').map(String::from).collect()].into_iter().chain(rows).collect();
    let width = |column: usize| rows.iter().filter_map(|row| row.get(column)).map(|cell| cell.chars().count()).max();
    let widths: Vec<_> = (0..rows[0].len()).map(|column| width(column).unwrap_or_default()).collect();
    let pad = |(column, cell): (usize, &String)| {
        if words.contains(&column) {
            format!("{cell:<0$}", widths[column])
        } else {
            format!("{cell:>0$}", widths[column])
        }
    };
    rows.iter().map(|row| row.iter().enumerate().map(pad).collect::<Vec<_>>().join("  ").trim_end().into()).collect()
}
