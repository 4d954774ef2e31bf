//! X6: an audit on request, one at a time, on a thread of its own.

use crate::json::Time;
use archive::calendar;
use audit::{Progress, Report};
use client::Connector;
use serde::Serialize;
use std::sync::{Arc, Mutex, MutexGuard};
use utoipa::ToSchema;

#[derive(Clone, Default, Serialize, ToSchema)]
pub(crate) struct Audit {
    /// Of the audit that is under way, if one is.
    running: Option<Step>,
    /// Of the last that ended.
    last: Option<Finding>,
}

#[derive(Clone, Serialize, ToSchema)]
struct Step {
    #[schema(example = "verifying shards")]
    step: &'static str,
    done: usize,
    total: usize,
}

#[derive(Clone, Serialize, ToSchema)]
struct Finding {
    verdict: Verdict,
    time: Time,
    /// What does not add up, or why it could not tell.
    remarks: Vec<String>,
    /// Null if a shard could not be read.
    books: Option<Books>,
}

#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Verdict {
    Balanced,
    Unbalanced,
    Unknown,
}

/// They balance if `balances + in_flight - counted_twice = supply`. Sums are decimal text, and may exceed 64 bits.
#[derive(Clone, Serialize, ToSchema)]
struct Books {
    supply: String,
    balances: String,
    in_flight: String,
    /// Money that moved between the readings of two shards, and is in the balances of both.
    counted_twice: String,
    accounts: String,
    streams: usize,
}

#[derive(Clone)]
pub(crate) struct Audits {
    connector: Connector,
    state: Arc<Mutex<Audit>>,
}

impl Audits {
    pub fn new(connector: Connector) -> Self {
        Self { connector, state: Arc::default() }
    }

    pub fn state(&self) -> MutexGuard<'_, Audit> {
        self.state.lock().expect("nothing panics under this lock")
    }

    /// Unless one is under way.
    pub fn start(&self) -> std::io::Result<()> {
        let (mut state, audits) = (self.state(), self.clone());
        if state.running.is_none() {
            std::thread::Builder::new().name("audit".into()).spawn(move || audits.run())?;
            state.running = Some(Step { step: "asking governance for the shards", done: 0, total: 1 });
        }
        Ok(())
    }

    fn run(&self) {
        let note = |Progress { step, done, total }| self.state().running = Some(Step { step, done, total });
        let (verdict, remarks, books) = match audit::run(&self.connector, &note) {
            Ok(report) => {
                let (verdict, remarks) = judge(&report);
                (verdict, remarks, Some(Books::of(&report)))
            }
            Err(why) => (Verdict::Unknown, vec![why.to_string()], None),
        };
        let last = Finding { verdict, time: calendar::now().into(), remarks, books };
        *self.state() = Audit { running: None, last: Some(last) };
    }
}

fn judge(report: &Report) -> (Verdict, Vec<String>) {
    if report.is_balanced() {
        (Verdict::Balanced, Vec::new())
    } else if report.discrepancies.is_empty() {
        let count = report.streams_unmatched.len();
        (Verdict::Unknown, vec![format!("the two ends of {count} streams were never seen at one position")])
    } else {
        (Verdict::Unbalanced, report.discrepancies.iter().map(ToString::to_string).collect())
    }
}

impl Books {
    fn of(report: &Report) -> Self {
        Self {
            supply: report.supply.to_string(),
            balances: report.balances.to_string(),
            in_flight: report.in_flight.to_string(),
            counted_twice: report.counted_twice.to_string(),
            accounts: report.shards.iter().map(|shard| u128::from(shard.accounts)).sum::<u128>().to_string(),
            streams: report.streams_matched,
        }
    }
}
