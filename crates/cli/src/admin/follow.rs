//! Progress, from governance's certified state.

use super::Admin;
use crate::orders::{self, Order};
use crate::terminal::Code;
use governance::{Act, Cause, Decision, Governance};
use serde_json::json;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// With nothing new for this long, it says again what it is waiting for.
const REMINDER_INTERVAL: Duration = Duration::from_secs(10);

impl Admin<'_> {
    /// Returns the first state in which nothing of `decision` is left to do, or without one, nothing at all. None if
    /// --timeout is over first.
    pub(super) async fn follow(&self, decision: Option<u64>) -> Option<Governance> {
        match self.timeout {
            Some(_) => tokio::time::timeout(self.patience(), self.until_done(decision)).await.ok(),
            None => Some(self.until_done(decision).await),
        }
    }

    pub(super) fn leave_unfinished(&self, how_it_stands: &str) -> Code {
        let why = format!("the work was not seen to end within --timeout, or before Ctrl-C: {how_it_stands}");
        let text = format!("unknown: {why}. The work goes on, and `ridgeline admin watch` follows it.");
        self.terminal.result(json!({ "event": "unknown", "reason": why }), text);
        Code::Unknown
    }

    /// It outlasts governance's being down, as the work does.
    async fn until_done(&self, decision: Option<u64>) -> Governance {
        let (mut most_left, mut told, mut told_at) = (0, None, Instant::now());
        let mut newest = decision;
        loop {
            let state = match self.state().await {
                Ok(state) => state,
                Err(why) => {
                    self.terminal.warn(format!("{why:#}. Still waiting"));
                    tokio::time::sleep(POLL_INTERVAL).await;
                    continue;
                }
            };
            self.tell_of_decisions(&state, &mut newest);
            let mut pending = orders::pending(&state);
            // A state from before the decision has no work of it either.
            let is_done = |number| state.totals().decisions >= number && state.is_done(number);
            if decision.map_or(pending.is_empty(), is_done) {
                if most_left > 0 && !decision.is_some_and(|number| state.is_called_off(number)) {
                    self.terminal.progress("moving buckets", most_left, most_left);
                }
                return state;
            }
            pending.retain(|order| decision.is_none() || order.decision.is_none() || order.decision == decision);

            let left: u64 = pending.iter().map(|order| u64::from(order.buckets_left)).sum();
            most_left = most_left.max(left);
            let steps = pending.iter().filter(|order| order.buckets_left == 0).map(Order::to_string);
            let now = Some((left, steps.collect::<Vec<_>>()));
            let is_stuck = now == told && told_at.elapsed() > REMINDER_INTERVAL;
            if now != told || is_stuck {
                if left > 0 && !is_stuck {
                    self.terminal.progress("moving buckets", most_left - left, most_left);
                }
                let lines: Vec<_> = pending.iter().map(|order| format!("Pending: {order}")).collect();
                let json = json!({ "event": "progress", "buckets_left": left, "orders": pending });
                if (left == 0 || is_stuck) && !lines.is_empty() {
                    self.terminal.result(json, lines.join("\n"));
                } else {
                    self.terminal.for_programs(json);
                }
                (told, told_at) = (now, Instant::now());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Those that may hold the work up, or call it off.
    fn tell_of_decisions(&self, state: &Governance, newest: &mut Option<u64>) {
        let since = newest.unwrap_or(state.totals().decisions);
        let may_undo = |decision: &&Decision| {
            let undoes =
                |act: &Act| matches!(act, Act::CancelMoves | Act::Dismiss(_) | Act::SetRole(..) | Act::Halt { .. });
            matches!(decision.cause, Cause::Stalled { .. }) || decision.outcome.iter().flatten().any(undoes)
        };
        for decision in state.decisions().filter(|decision| decision.number > since).filter(may_undo) {
            self.terminal.warn(format!("meanwhile, {decision}"));
        }
        *newest = Some(since.max(state.totals().decisions));
    }
}
