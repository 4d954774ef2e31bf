//! The whole network on one page, as JSON.

use super::names::Names;
use super::shards::Shard;
use super::waits::Waited;
use crate::json::{Number, Time};
use archive::calendar;
use serde::Serialize;
use std::time::Duration;
use utoipa::ToSchema;

/// Governance's figures are not shown once they are older than this.
pub(super) const CURRENT: Duration = Duration::from_secs(7);
const MAX_DECISIONS: usize = 50;

/// For people to look at. It carries no proof.
#[derive(Serialize, ToSchema)]
pub(crate) struct Overview {
    time: Time,
    /// Governance first, and none that has retired.
    shards: Vec<Shard>,
    /// Null until it has answered once.
    governance: Option<Governance>,
    /// One a second, oldest first: up to five minutes of them, from when somebody first asked.
    samples: Vec<Sample>,
}

impl Overview {
    pub(super) fn new(shards: Vec<Shard>, governance: Option<Governance>, samples: Vec<Sample>) -> Self {
        Self { time: calendar::now().into(), shards, governance, samples }
    }
}

#[derive(Clone, Serialize, ToSchema)]
pub(super) struct Sample {
    time: Time,
    /// In the whole network, as governance last heard.
    transfers_per_s: Option<u64>,
    /// The rest is of this gateway alone: the requests to pay that ended with a receipt.
    fares_per_s: u64,
    /// How many ended as `unknown`.
    unknown: u32,
    /// From a request's arrival to its answer, of both kinds. Null if there was none.
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    max_ms: Option<f64>,
}

impl Sample {
    pub fn new(shards: &[Shard], waited: &Waited, span: Duration) -> Self {
        let settled = waited.count().saturating_sub(waited.unknown.into());
        Self {
            time: calendar::now().into(),
            transfers_per_s: shards.iter().map(|shard| shard.transfers_per_s.map(u64::from)).sum(),
            fares_per_s: (settled as f64 / span.as_secs_f64()).round() as u64,
            unknown: waited.unknown,
            p50_ms: waited.percentile_ms(50),
            p99_ms: waited.percentile_ms(99),
            max_ms: waited.percentile_ms(100),
        }
    }
}

#[derive(Serialize, ToSchema)]
pub(super) struct Governance {
    /// If not, the rest is what it last said.
    answering: bool,
    /// Whether it has been told not to act unprompted.
    paused: bool,
    /// Standbys that are ready for a seat.
    spares: usize,
    /// The latest, newest first.
    decisions: Vec<Decision>,
}

#[derive(Serialize, ToSchema)]
struct Decision {
    number: Number,
    time: Time,
    #[schema(example = "dead")]
    kind: &'static str,
    reason: String,
    acts: Vec<String>,
    /// Why it did nothing.
    refused: Option<String>,
}

impl Governance {
    pub fn new(state: &governance::Governance, answering: bool, names: &Names) -> Self {
        let show = |decision: &governance::Decision| Decision {
            number: decision.number.into(),
            time: decision.time.into(),
            kind: decision.cause.word(),
            reason: names.reword(&decision.cause),
            acts: decision.outcome.iter().flatten().map(|act| names.reword(act)).collect(),
            refused: decision.outcome.as_ref().err().map(|why| names.reword(why)),
        };
        let decisions = state.decisions().rev().take(MAX_DECISIONS).map(show).collect();
        Self { answering, paused: state.policy().paused, spares: state.spares().len(), decisions }
    }
}
