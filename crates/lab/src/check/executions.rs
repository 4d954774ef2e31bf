//! Every transfer, operation and further leg in the final logs with its replayed result, found by its id.

use super::replay::Replay;
use protocol::{Address, Bucket, Outcome, Settlement, TransferId};
use rayon::prelude::*;
use std::sync::atomic::AtomicBool;

pub struct Execution {
    pub settlement: Settlement,
    pub payee: Bucket,
    /// Some client sent it, or it is from before the record. A liar is the client of its own empty accounts.
    pub sent: AtomicBool,
    /// Some client holds a receipt with exactly this result.
    pub told: AtomicBool,
}

impl Execution {
    pub fn new(settlement: Settlement, payee: Address, sent: bool) -> Self {
        Self { settlement, payee: payee.bucket(), sent: AtomicBool::new(sent), told: AtomicBool::new(false) }
    }
}

/// In order of id, then of position.
pub struct Executions(Vec<Execution>);

impl Executions {
    /// Takes them out of the replays, so that they are held only once.
    pub fn gather(replays: &mut [Replay]) -> Self {
        let mut all = Vec::with_capacity(replays.iter().map(|replay| replay.executions.len()).sum());
        for replay in replays {
            all.extend(std::mem::take(&mut replay.executions));
        }
        all.par_sort_unstable_by(|a, b| {
            let (a, b) = (&a.settlement, &b.settlement);
            (&a.id, &a.position).cmp(&(&b.id, &b.position))
        });
        Self(all)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// The first, should there be several.
    pub fn find(&self, id: &TransferId) -> Option<&Execution> {
        let first = self.0.partition_point(|execution| execution.settlement.id < *id);
        self.0.get(first).filter(|execution| execution.settlement.id == *id)
    }

    /// Each transfer's executions, of which there should be one.
    pub fn by_transfer(&self) -> impl Iterator<Item = &[Execution]> {
        self.0.chunk_by(|a, b| a.settlement.id == b.settlement.id)
    }
}

/// A result, for a violation's text.
pub fn describe(settlement: &Settlement) -> String {
    let Settlement { position, outcome, balance, .. } = settlement;
    let credit = match outcome {
        Outcome::Paid(route) => route.position.map(|at| format!(", credit {at} to shard {}", route.shard)),
        Outcome::Declined | Outcome::Expired | Outcome::Done | Outcome::Denied(_) => None,
    };
    let (word, credit) = (outcome.word(), credit.unwrap_or_default());
    format!(
        "{word} as entry {} of block {} of shard {} (balance {balance:?}{credit})",
        position.index, position.height, position.shard
    )
}
