//! The checker: it holds a recorded run to the five promises, account by account.
//!
//! It sees only the [`record`](crate::record), and shares no code with the ledger, the chain or the client. It first
//! works out what happened (`logs`, `replay`), and then each promise has a file that compares that with what clients
//! were told. `journal/decisions/checker.md` lists every check.

// What happened.
mod anchors;
pub(crate) mod authorizations;
mod certificates;
mod claims;
pub(crate) mod control;
pub(crate) mod copies;
pub(crate) mod departures;
mod executions;
mod handovers;
mod holdings;
pub(crate) mod keys;
mod logs;
mod opening;
mod replay;

// One file for each promise.
mod agreement;
mod finality;
pub(crate) mod memory;
mod money;
mod once;
mod outcomes;
mod reads;
mod reads_across_moves;

mod verdict;

#[cfg(test)]
mod tests;

pub use verdict::{About, Promise, Tally, Verdict, Violation};

use crate::record::{Heard, Part, Record, Subject};
use anchors::Anchors;
use anyhow::Result;
use certificates::Judge;
use executions::Executions;
use rayon::prelude::*;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use verdict::Findings;

/// Checks the run that was recorded in the folder `run`, on all cores.
pub fn check(run: &Path) -> Verdict {
    check_with(run, None)
}

/// The same. Given the network's folder of `openings`, it need not derive every account's key.
pub fn check_with(run: &Path, openings: Option<&Path>) -> Verdict {
    let (findings, mut tally) = (Findings::default(), Tally::default());
    if let Err(error) = check_all(run, openings, &findings, &mut tally) {
        findings.void(format!("{error:#}"));
    }
    findings.into_verdict(tally)
}

/// An error is a hole in the record. It ends the check, since what follows would blame the ledger for the hole.
fn check_all(run: &Path, openings: Option<&Path>, findings: &Findings, tally: &mut Tally) -> Result<()> {
    let record = Record::open(run)?;
    let judge = Judge::default();

    let witnesses = agreement::Witnesses::read(&record)?;
    let mut logs = logs::read(&record, &witnesses, &judge, findings)?;
    agreement::check(&record, &witnesses, &mut logs, findings, tally)?;

    let claims = claims::gather(&record, &logs, tally)?;
    let opening = opening::Balances::make(&record.setup, openings)?;
    let mut replays = replay::all(&record, &logs, &opening, claims, &judge, findings)?;
    let executions = Executions::gather(&mut replays);
    tally.blocks = logs.iter().map(|log| log.tip().0).sum();
    tally.operations = replays.iter().map(|replay| replay.operations).sum();
    tally.transfers = executions.len() as u64;

    let anchors = record.parts.iter().map(|part| Anchors::judge(part, &logs, &judge)).collect::<Result<Vec<_>>>()?;
    for (part, anchors) in record.parts.iter().zip(&anchors) {
        money::check_audit_anchors(part, anchors, findings)?;
    }
    money::check(&record.setup.genesis, &opening, &replays, findings, tally);
    once::check(&replays, findings, tally);
    reads::check_balances(&replays, findings);

    let late_credits = reads_across_moves::LateCredits::gather(&replays);
    let outcomes = outcomes::Outcomes::new(record.setup.genesis.network, &executions, findings);
    let receipts_inherited = AtomicU64::new(0);
    let lanes =
        record.parts.par_iter().zip(&anchors).flat_map(|of| (0..Part::LANES).into_par_iter().map(move |n| (of, n)));
    lanes.try_for_each(|((part, anchors), lane)| {
        let mut sightings = reads::Sightings::new(&replays);
        let mut across_moves = reads_across_moves::Sightings::new(&replays, &late_credits);
        part.requests(lane, |request| {
            let exchange = &request.exchange;
            match &request.subject {
                Subject::Pay { attempt, id, expiry, heard } => {
                    if let Some((legs, anchor)) = heard.receipt() {
                        let has_moved = |(shard, _)| legs.iter().any(|it| it.position.shard != shard);
                        receipts_inherited
                            .fetch_add(anchors.block(anchor).is_some_and(has_moved).into(), Ordering::Relaxed);
                        for (leg, settlement) in (0..).zip(legs) {
                            let (id, receipt) = (&id.of_leg(leg), (settlement, anchor));
                            let execution = executions.find(id);
                            finality::check_receipt(exchange.row, id, receipt, execution, anchors, &replays, findings);
                            sightings.receipt(exchange, settlement);
                            execution.iter().for_each(|execution| across_moves.receipt(exchange, execution));
                        }
                    }
                    if let Heard::Operated(legs, _) = heard {
                        finality::check_legs(exchange.row, id, legs.len(), &executions, findings);
                    }
                    outcomes.note(exchange, *attempt, id, *expiry, heard, executions.find(id));
                }
                Subject::Read { account, seen: Some(seen) } => {
                    reads::check_anchor(exchange.row, seen, anchors, findings);
                    sightings.read(exchange, seen);
                    across_moves.read(exchange, account.bucket(), seen);
                }
                Subject::Read { seen: None, .. } => {}
            }
        })?;
        sightings.check(findings);
        across_moves.check(findings);
        anyhow::Ok(())
    })?;
    outcomes.check();
    tally.receipts_inherited = receipts_inherited.into_inner();
    tally.certificates = judge.certificates_verified();
    Ok(())
}
