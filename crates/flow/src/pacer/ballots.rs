//! L1: the budget of ballots that go straight to clients. Each client that a block names costs seven packets, or fourteen
//! with a second round, however few of its fares are in the block. See `journal/decisions/a-budget-of-ballots.md`.

use crate::TokenBucket;
use protocol::Moment;
use std::time::Duration;

/// So many clients of a block get its ballots however full the machine is: a gateway in each of a few sites.
const FEW: usize = 6;
/// What naming a client takes of the budget while nothing queues.
const LEAST_PRICE: Duration = Duration::from_nanos(1_000_000_000 / 1_200);
/// Otherwise so many are named in the interval that the queues ask for.
const NAMES_PER_INTERVAL: u32 = 4;
/// How long an unspent budget is kept, so that a block which happens to be large finds some.
const SAVED: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(super) struct BallotBudget(TokenBucket);

/// A full link delays votes, and so lengthens the interval `for_machines` as a full processor does.
fn price(for_machines: Duration) -> Duration {
    LEAST_PRICE.max(for_machines / NAMES_PER_INTERVAL)
}

impl BallotBudget {
    /// How many clients the next block may name.
    pub fn room(&self, for_machines: Duration, now: Moment) -> usize {
        FEW.max(SAVED.saturating_sub(self.0.debt(now)).div_duration_f64(price(for_machines)) as usize)
    }

    pub fn spend(&mut self, clients: usize, for_machines: Duration, now: Moment) {
        self.0.charge(price(for_machines) * clients as u32, now);
        self.0.cap_debt(SAVED, now);
    }
}
