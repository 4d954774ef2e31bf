//! How long a gate bears a gateway's silence before it asks the next as well. `docs/gates.md` has the policy.

use std::time::Duration;

/// Twice the longest silence that the gate has borne lately. So it doubles whenever it runs out, and takes eleven requests to
/// halve. Gateways that are slow get a hedge for each doubling of their wait, and at worst one fare in eleven besides. See
/// `journal/decisions/hedges-at-the-gate.md`.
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

    /// When a fare is answered, or the delay has run out.
    pub fn has_borne(&mut self, silence: Duration) {
        self.now = self.now.max(2 * self.now.min(silence));
    }
}
