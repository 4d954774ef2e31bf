//! How long a gate bears a gateway's silence before it asks the next as well. `docs/gates.md` has the policy.

use std::time::Duration;

/// It doubles whenever it runs out, and takes eleven requests to halve. So however slow the gateways are, a gate hedges one
/// fare in eleven, and one more for each doubling of their wait. See `journal/decisions/hedges-at-the-gate.md`.
#[derive(Clone, Copy, Debug)]
pub struct HedgeDelay {
    least: Duration,
    now: Duration,
}

impl HedgeDelay {
    /// That, a far spare and a change of leader fit in 500 ms.
    pub const LEAST: Duration = Duration::from_millis(150);

    pub fn new(least: Duration) -> Self {
        Self { least, now: least }
    }

    pub fn get(self) -> Duration {
        self.now
    }

    /// With each fare, and each request for news.
    pub fn ease(&mut self) {
        self.now = self.least.max(self.now * 15 / 16);
    }

    pub fn has_run_out(&mut self) {
        self.now *= 2;
    }
}
