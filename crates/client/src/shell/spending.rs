//! Q6: what each payer has lately offered to pay. A balance that is read meanwhile may not show it yet.

use protocol::{Address, Amount, Height, Settlement, ShardId, TransferId};
use std::collections::HashMap;
use std::time::Duration;
use tokio::time::Instant;

/// An offer counts for at least this long.
const PERIOD: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Spending {
    began: Option<Instant>,
    latest: HashMap<Address, Offers>,
    earlier: HashMap<Address, Offers>,
}

#[derive(Default)]
struct Offers {
    /// Zero once it is settled.
    amounts: HashMap<TransferId, u64>,
    sum: u128,
    /// A balance shows the settled ones from these heights on.
    settled: HashMap<ShardId, Height>,
}

impl Spending {
    /// Returns the sum of the payer's unsettled offers, with this one, and the heights at which the others were settled.
    pub fn add(
        &mut self,
        payer: Address,
        id: TransferId,
        amount: Amount,
        now: Instant,
    ) -> (Amount, Vec<(ShardId, Height)>) {
        if self.began.is_none_or(|began| now >= began + PERIOD) {
            let is_stale = self.began.replace(now).is_none_or(|began| now >= began + 2 * PERIOD);
            let latest = std::mem::take(&mut self.latest);
            self.earlier = if is_stale { HashMap::new() } else { latest };
        }
        let (latest, earlier) = (self.latest.entry(payer).or_default(), self.earlier.get(&payer));
        if !latest.amounts.contains_key(&id) && earlier.is_none_or(|it| !it.amounts.contains_key(&id)) {
            latest.amounts.insert(id, amount.0);
            latest.sum += u128::from(amount.0);
        }
        let both = || earlier.into_iter().chain([&*latest]);
        let sum = both().map(|it| it.sum).sum::<u128>().try_into().unwrap_or(u64::MAX);
        (Amount(sum), both().flat_map(|it| it.settled.clone()).collect())
    }

    pub fn settle(&mut self, payer: Address, Settlement { id, position, .. }: &Settlement) {
        for offers in [&mut self.latest, &mut self.earlier].into_iter().filter_map(|it| it.get_mut(&payer)) {
            if let Some(amount) = offers.amounts.get_mut(id) {
                offers.sum -= u128::from(std::mem::take(amount));
                let height = offers.settled.entry(position.shard).or_default();
                *height = position.height.max(*height);
            }
        }
    }
}
