//! Q6: what each payer has lately offered to pay. A balance that is read meanwhile may not show it yet.

use protocol::{Address, Amount};
use std::collections::HashMap;
use std::time::Duration;
use tokio::time::Instant;

/// An offer counts for at least this long.
const PERIOD: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Spending {
    began: Option<Instant>,
    latest: HashMap<Address, u64>,
    earlier: HashMap<Address, u64>,
}

impl Spending {
    /// Returns the payer's sum, with this amount.
    pub fn add(&mut self, payer: Address, amount: Amount, now: Instant) -> Amount {
        if self.began.is_none_or(|began| now >= began + PERIOD) {
            let is_stale = self.began.replace(now).is_none_or(|began| now >= began + 2 * PERIOD);
            let latest = std::mem::take(&mut self.latest);
            self.earlier = if is_stale { HashMap::new() } else { latest };
        }
        let sum = self.latest.entry(payer).or_default();
        *sum = sum.saturating_add(amount.0);
        Amount(sum.saturating_add(self.earlier.get(&payer).copied().unwrap_or(0)))
    }
}
