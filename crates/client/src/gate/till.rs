//! Refunding a fare that had no ride, or releasing its hold. It keeps nothing: the ledger holds a fare's refunds within the fare.

use super::fare::{hold_of, paid_to};
use super::{Charge, Ledger, Report, Setback, Settled, Verdict};
use crate::{new_operation, now};
use protocol::{
    AccountAction, Address, Amount, Authorize, Denial, EarlierRefunds, Fare, IdempotencyKey, NetworkId, OperationId,
    Outcome, Refund, SecretKey, Time, Transaction,
};
use std::io::{self, ErrorKind::InvalidInput};
use std::time::Duration;

/// Validators that have proven nothing of a fare so long after its expiry have probably lost their trace of it.
const PROOF_PATIENCE: Duration = Duration::from_secs(300);

/// What may debit the merchant's account, to refund fares. Its key also releases the holds that name it.
pub struct Till {
    pub key: SecretKey,
    /// The id of its card or hold. None if it is the merchant's own key.
    pub under: Option<OperationId>,
}

impl Till {
    pub fn check(&self, merchant: Address) -> io::Result<()> {
        if self.under.is_none() && Address(self.key.public()) != merchant {
            return Err(io::Error::new(InvalidInput, "a till needs a card or a hold of the merchant's"));
        }
        Ok(())
    }

    /// The ledger refunds a fare that was never paid just the same, so `is_paid` must rest on a proof. A hold needs none.
    pub async fn reverse(
        &self,
        ledger: &impl Ledger,
        network: NetworkId,
        merchant: Address,
        Report { fare, amount, .. }: &Report,
        is_paid: bool,
    ) -> Result<Settled, Setback> {
        if paid_to(merchant, fare) == Amount::ZERO {
            return Err(Setback::OtherMerchant(merchant));
        }
        if let Some(hold) = hold_of(fare) {
            return self.release(ledger, network, fare, hold).await;
        }
        let (body, is_ours) = (Fare::of(fare).ok_or(Setback::OtherMerchant(merchant))?, fare.network() == network);
        if is_ours && !is_paid {
            return Err(if now().since(fare.expiry()) > PROOF_PATIENCE {
                Setback::LongUnproven
            } else {
                Setback::Unproven
            });
        }
        if !is_ours && !ledger.was_carried_over(merchant, &body).await? {
            return Ok(Charge::NeverExecuted.into());
        }
        // Only an old fare can have had a refund of which the ledger knows nothing.
        let earlier = if amount.is_some() || !is_ours { ledger.earlier_refunds(merchant, &body).await? } else { None };
        // An empty list would only keep the ledger from saying that it has forgotten a refund.
        self.refund(ledger, network, merchant, &body, *amount, earlier.filter(|it| it.sum > Amount::ZERO)).await
    }

    /// Brings the sum of the fare's refunds up to its price, or to `part` of that.
    async fn refund(
        &self,
        ledger: &impl Ledger,
        network: NetworkId,
        merchant: Address,
        fare: &Fare,
        part: Option<Amount>,
        mut earlier: Option<EarlierRefunds>,
    ) -> Result<Settled, Setback> {
        let price = fare.share_of(merchant);
        let (due, mut key) = (part.unwrap_or(price).min(price), IdempotencyKey::UNUSED);
        let mut refunded = earlier.map_or(Amount::ZERO, |it| it.sum);
        loop {
            let amount = Amount(due.0.saturating_sub(refunded.0));
            if amount == Amount::ZERO {
                return Ok(Charge::Refunded.into());
            }
            let refund = Refund { earlier, ..Refund::new(fare.clone(), amount, key, self.under) };
            match self.submit(ledger, network, merchant, refund.into()).await?.0 {
                Outcome::Paid(_) => return Ok(Settled { outcome: Charge::Refunded, amount }),
                Outcome::Denied(why) if why.is_repeat() => return Ok(Charge::Refunded.into()),
                Outcome::Denied(Denial::ExceedsFare(sum)) if sum > refunded => refunded = sum,
                // Another amount was refunded under this key. Only of a whole fare can the ledger tell what is left.
                Outcome::Denied(Denial::KeyReused) if due == price && key == IdempotencyKey::UNUSED => {
                    key = IdempotencyKey::of_text("the rest of an unused fare");
                }
                Outcome::Denied(Denial::KeyReused) => return Ok(Charge::Refunded.into()),
                Outcome::Denied(Denial::Forgotten) if earlier.is_none() => {
                    let found = ledger.earlier_refunds(merchant, fare).await?.ok_or(Setback::NeedsArchive)?;
                    (earlier, refunded) = (Some(found), found.sum);
                }
                Outcome::Denied(why) => return Err(Setback::Denied(why)),
                Outcome::Declined => return Err(Setback::Declined),
                Outcome::Expired | Outcome::Done => return Err(Setback::Unknown),
            }
        }
    }

    /// P12: its own key closes it, or any once it is overdue.
    async fn release(
        &self,
        ledger: &impl Ledger,
        network: NetworkId,
        fare: &Transaction,
        hold: &Authorize,
    ) -> Result<Settled, Setback> {
        if hold.key != self.key.public() && now() <= hold.until {
            return Err(Setback::OtherHoldKey(Address(hold.key)));
        }
        match self.submit(ledger, network, fare.account(), AccountAction::Close(fare.id())).await? {
            (Outcome::Done, _) => Ok(Charge::Released.into()),
            // It is not open, and it is too late for it to be made.
            (Outcome::Denied(Denial::NotAuthorized), time) if time > fare.expiry() => Ok(Charge::Released.into()),
            _ => Err(Setback::Unknown),
        }
    }

    /// Returns its outcome, and the time of its block.
    async fn submit(
        &self,
        ledger: &impl Ledger,
        network: NetworkId,
        account: Address,
        action: AccountAction,
    ) -> Result<(Outcome, Time), Setback> {
        let signed = new_operation(network, account, self.key.public(), action).sign(&self.key).into();
        match ledger.ask(&signed).await {
            Some(ref verdict @ Verdict::OperationReceipt(ref proven)) => {
                let outcome = verdict.settlement_of(&signed).ok_or(Setback::Unknown)?.outcome;
                Ok((outcome, proven.0.anchor.header().time))
            }
            Some(Verdict::Refused) => Err(Setback::Refused),
            _ => Err(Setback::Unknown),
        }
    }
}
