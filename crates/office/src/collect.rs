//! P16: charging for taps that were priced afterwards.

use crate::{Authority, Error, Office};
use protocol::{Address, Amount, Denial, Leg, Reference};

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Collected {
    /// By this call.
    pub debited: Amount,
    /// All that was ever debited under the authorization. It is more than was owed if the caller has lost taps.
    pub total: Amount,
    /// What the balance or the limit did not allow, or came after the authorization's end.
    pub outstanding: Amount,
    pub is_open: bool,
}

impl Office {
    /// Brings the authorization's total up to `owed`, or as near as it can. `owed` is the price of all the taps that were
    /// ever stored under it. If it is bound to payees, `payee` must be the only one.
    pub async fn collect(
        &mut self,
        under: Authority<'_>,
        payee: Address,
        owed: Amount,
        reference: &Reference,
    ) -> Result<Collected, Error> {
        loop {
            let standing = self.standing(under).await?;
            let before = standing.record.total;
            let debited = Amount(owed.0.saturating_sub(before.0)).min(standing.spendable);
            if debited > Amount::ZERO {
                let legs = vec![Leg { payee, amount: debited, reference: reference.clone() }];
                match self.swap(self.debit_of(under, before, false, legs), under.key).await {
                    Ok(true) => {}
                    // The reading was out of date.
                    Ok(false) | Err(Error::Declined | Error::Denied(Denial::OverLimit | Denial::Lapsed)) => continue,
                    Err(why) => return Err(why),
                }
            }
            let total = Amount(before.0 + debited.0);
            let outstanding = Amount(owed.0.saturating_sub(total.0));
            return Ok(Collected { debited, total, outstanding, is_open: standing.is_open });
        }
    }
}
