//! What the checker found.

use protocol::{Address, Height, Outcome, ShardId};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;
use std::mem::{self, Discriminant};
use std::sync::{Mutex, MutexGuard};

/// One wrong balance spoils all that follow it. So only the earliest of each sort are kept, and the rest are counted.
const KEPT_OF_EACH_SORT: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Promise {
    /// A transfer is final on 7 votes or 5 commits, and is then never lost, reversed or reordered.
    Finality,
    /// Honest validators never hold different transactions at one position.
    Agreement,
    /// No money is created or destroyed. A credit lands exactly once, and only if its debit is final.
    Money,
    /// A client's later reads include every transfer that it has seen final.
    Reads,
    /// A transfer may be delayed or refused, but never has conflicting results. A key has one success, and a fare's refunds
    /// stay within it.
    OneOutcome,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::Finality => "promise 1 (finality)",
            Self::Agreement => "promise 2 (agreement)",
            Self::Money => "promise 3 (money)",
            Self::Reads => "promise 4 (reads)",
            Self::OneOutcome => "promise 5 (one outcome)",
        })
    }
}

/// Where to start looking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum About {
    Block { shard: ShardId, height: Height },
    Stream { from: ShardId, to: ShardId, position: u64 },
    Request { row: u64 },
    Account(Address),
    Supply,
}

impl fmt::Display for About {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Block { shard, height } => write!(f, "block {height} of shard {shard}"),
            Self::Stream { from, to, position } => {
                write!(f, "entry {position} of the stream from shard {from} to {to}")
            }
            Self::Request { row } => write!(f, "request {row}"),
            Self::Account(account) => write!(f, "account {account}"),
            Self::Supply => write!(f, "the supply"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub about: About,
    pub seen: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}, {}: {}", self.promise, self.about, self.seen)
    }
}

/// How much was checked, so that a pass over nothing shows as one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Tally {
    pub requests: u64,
    pub receipts: u64,
    pub reads: u64,
    pub blocks: u64,
    /// With operations, and the further legs of debits.
    pub transfers: u64,
    pub operations: u64,
    /// Successes under a key, denials that named one, and refunds that were paid.
    pub keys: u64,
    pub repeats: u64,
    pub refunds: u64,
    pub credits: u64,
    /// Of those, how many came after their bucket had left, and followed it.
    pub credits_forwarded: u64,
    pub buckets_moved: u64,
    /// Receipts that a bucket's new owner gave, for transfers that ran before the move.
    pub receipts_inherited: u64,
    pub certificates: u64,
    pub validator_hashes: u64,
    pub closing_balances: u64,
}

#[derive(Clone, Debug)]
pub struct Verdict {
    /// The earliest of each sort.
    pub violations: Vec<Violation>,
    pub violation_count: u64,
    /// What the record lacks.
    pub void: Vec<String>,
    /// M3: the rows of pays that stayed unknown until past their grace, with their outcome in the final log, if any.
    pub settled_from_log: Vec<(u64, Option<Outcome>)>,
    pub tally: Tally,
}

impl Verdict {
    /// 0 if every promise held, 1 on a violation, and 2 if the run is void. A violation stands even in a void run.
    pub fn exit_code(&self) -> u8 {
        match (self.violation_count, self.void.len()) {
            (0, 0) => 0,
            (0, _) => 2,
            _ => 1,
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Tally { requests, receipts, reads, blocks, transfers, credits, certificates, .. } = self.tally;
        let Tally { validator_hashes, closing_balances, .. } = self.tally;
        writeln!(f, "Clients:    {requests} requests, {receipts} receipts, {reads} answered reads")?;
        writeln!(f, "Final logs: {blocks} blocks, {transfers} transfers, {credits} credits between shards")?;
        writeln!(
            f,
            "Evidence:   {certificates} certificates, {validator_hashes} validators' hashes, \
             {closing_balances} closing balances"
        )?;
        if let Tally { buckets_moved: buckets @ 1.., credits_forwarded, .. } = self.tally {
            writeln!(f, "Moves:      {buckets} buckets handed over, {credits_forwarded} credits sent on behind them")?;
        }
        if let Tally { keys, repeats, refunds, .. } = self.tally
            && keys + refunds > 0
        {
            writeln!(f, "Keys:       {keys} successes, {refunds} refunds, {repeats} repeats")?;
        }
        if !self.settled_from_log.is_empty() {
            let count = self.settled_from_log.len();
            writeln!(f, "{count} pays were past their grace and still unknown: the final logs settle them")?;
        }
        self.violations.iter().try_for_each(|violation| writeln!(f, "violation of {violation}"))?;
        self.void.iter().try_for_each(|why| writeln!(f, "incomplete record: {why}"))?;
        match self.exit_code() {
            0 => write!(f, "PASSED: all five promises held"),
            1 => write!(f, "FAILED: {} violations, {} shown", self.violation_count, self.violations.len()),
            _ => write!(f, "VOID: the record cannot show that the promises held"),
        }
    }
}

/// Where all threads report. The verdict does not depend on the order in which they do.
#[derive(Default)]
pub(super) struct Findings(Mutex<Found>);

#[derive(Default)]
struct Found {
    violations: HashMap<(Promise, Discriminant<About>), BTreeSet<Violation>>,
    violation_count: u64,
    void: BTreeSet<String>,
    settled_from_log: BTreeMap<u64, Option<Outcome>>,
}

impl Findings {
    pub fn violation(&self, promise: Promise, about: About, seen: impl Into<String>) {
        let mut found = self.found();
        found.violation_count += 1;
        let sort = found.violations.entry((promise, mem::discriminant(&about))).or_default();
        keep_earliest(sort, Violation { promise, about, seen: seen.into() });
    }

    pub fn void(&self, why: String) {
        keep_earliest(&mut self.found().void, why);
    }

    pub fn settled_from_log(&self, row: u64, outcome: Option<Outcome>) {
        self.found().settled_from_log.insert(row, outcome);
    }

    pub fn into_verdict(self, tally: Tally) -> Verdict {
        let found = mem::take(&mut *self.found());
        Verdict {
            violations: Vec::from_iter(found.violations.into_values().flatten().collect::<BTreeSet<_>>()),
            violation_count: found.violation_count,
            void: Vec::from_iter(found.void),
            settled_from_log: Vec::from_iter(found.settled_from_log),
            tally,
        }
    }

    fn found(&self) -> MutexGuard<'_, Found> {
        self.0.lock().expect("no thread panics while it reports")
    }
}

fn keep_earliest<T: Ord>(kept: &mut BTreeSet<T>, item: T) {
    kept.insert(item);
    if kept.len() > KEPT_OF_EACH_SORT {
        kept.pop_last();
    }
}
