//! P16: charging for taps that were priced afterwards.

use crate::desk::Desk;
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
        let collected = self.debit_up_to(under, payee, owed, reference).await?;
        self.repay_liens([payee], under.key).await;
        Ok(collected)
    }

    pub(crate) async fn debit_up_to(
        &mut self,
        under: Authority<'_>,
        payee: Address,
        owed: Amount,
        reference: &Reference,
    ) -> Result<Collected, Error> {
        let mut desk = Desk::with_deadline(self);
        // Only a reading that follows a receipt of this call can say that something stays owed.
        let (mut debited, mut is_fresh) = (Amount::ZERO, false);
        loop {
            let standing = desk.standing(under).await?;
            standing.require_key(under.key)?;
            let (before, is_open) = (standing.record.total, standing.is_open);
            let due = Amount(owed.0.saturating_sub(before.0));
            let was_fresh = std::mem::replace(&mut is_fresh, true);
            // If an old reading allows nothing, the ledger may know better.
            let is_worth_trying = is_open && !was_fresh && standing.spendable == Amount::ZERO;
            let amount = if is_worth_trying { due } else { due.min(standing.spendable) };
            if amount > Amount::ZERO {
                match desk.swap(under, before, Leg { payee, amount, reference: reference.clone() }).await {
                    Ok(true) => debited = Amount(debited.0 + amount.0),
                    Ok(false) | Err(Error::Declined | Error::Denied(Denial::OverLimit | Denial::Lapsed)) => continue,
                    Err(why) => return Err(why),
                }
            }
            let total = Amount(before.0 + amount.0);
            let outstanding = Amount(owed.0.saturating_sub(total.0));
            if outstanding == Amount::ZERO || !is_open || was_fresh {
                return Ok(Collected { debited, total, outstanding, is_open });
            }
        }
    }
}
