//! Refunding a fare that had no ride, or releasing its hold. It keeps nothing: the ledger holds a fare's refunds within the fare.

use super::fare::{hold_of, paid_to};
use super::{Charge, Ledger, Report, Setback, Settled, Verdict};
use crate::{ReadToken, new_operation, now, random_nonce};
use protocol::{
    AccountAction, Address, Amount, Authorize, Denial, EarlierRefunds, Fare, IdempotencyKey, NetworkId, OperationId,
    OperationReceipt, Outcome, Refund, SecretKey, SignedOperation, Transaction, TransferId, Verified,
};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

/// Validators that have proven nothing of a fare so long after its expiry have probably lost their trace of it.
const PROOF_PATIENCE: Duration = Duration::from_secs(300);

/// An external key may start a process for each signature. A crowd of those would starve each other past their deadline.
static SIGNERS: Semaphore = Semaphore::const_new(4);

/// What may debit the merchant's account, to refund fares. Its key also releases the holds that name it.
pub struct Till {
    pub key: SecretKey,
    /// The id of its card or hold. None if it is the merchant's own key.
    pub under: Option<OperationId>,
}

/// What a reporter may take from the merchant. `()` sets no bound.
pub trait Allowance {
    /// Before any of it is sent. It stays reserved, since a refund that gets no answer may yet be paid.
    fn reserve(&mut self, _fare: TransferId, _due: Amount) -> Result<(), Setback> {
        Ok(())
    }

    /// All that is due has been refunded, `paid` of it by this report.
    fn settle(&mut self, _fare: TransferId, _paid: Amount) {}
}

impl Allowance for () {}

impl Till {
    /// The ledger refunds a fare that was never paid just the same, so `is_paid` must rest on a proof. A hold needs none.
    pub async fn reverse(
        &self,
        ledger: &impl Ledger,
        network: NetworkId,
        merchant: Address,
        Report { fare, amount, .. }: &Report,
        is_paid: bool,
        allowance: &mut impl Allowance,
    ) -> Result<Settled, Setback> {
        if paid_to(merchant, fare) == Amount::ZERO {
            return Err(Setback::OtherMerchant(merchant));
        }
        let counter = Counter { till: self, ledger, network, merchant };
        if let Some(hold) = hold_of(fare) {
            return counter.release(fare, hold, allowance).await;
        }
        if fare.network() == network && !is_paid {
            return Err(if now().since(fare.expiry()) > PROOF_PATIENCE {
                Setback::LongUnproven
            } else {
                Setback::Unproven
            });
        }
        let fare = Fare::of(fare).ok_or(Setback::OtherMerchant(merchant))?;
        counter.refund(&fare, *amount, allowance).await
    }
}

/// A till at work in one network.
struct Counter<'a, L> {
    till: &'a Till,
    ledger: &'a L,
    network: NetworkId,
    merchant: Address,
}

impl<L: Ledger> Counter<'_, L> {
    /// Brings the sum of a paid fare's refunds up to its price, or to `part` of that.
    async fn refund(
        &self,
        fare: &Fare,
        part: Option<Amount>,
        allowance: &mut impl Allowance,
    ) -> Result<Settled, Setback> {
        let &Self { ledger, merchant, .. } = self;
        if fare.network() != self.network && !ledger.was_carried_over(merchant, fare).await? {
            return Ok(Charge::NeverExecuted.into());
        }
        let listed = ledger.earlier_refunds(merchant, fare).await?;
        // Only the folders of earlier releases owe parts, and their tills paid back by plain transfers.
        if listed.is_none() && part.is_some() {
            return Err(Setback::NeedsArchive);
        }
        let EarlierRefunds { count, sum: mut refunded } = listed.unwrap_or_default();
        let price = fare.share_of(merchant);
        let due = part.unwrap_or(price).min(price);
        // With what is not due counted as refunded, the ledger holds the sum within `due`, under any key.
        let not_due = price.0 - due.0;
        let earlier = EarlierRefunds { count, sum: Amount(refunded.0.saturating_add(not_due)) };
        let earlier = (earlier.sum > Amount::ZERO).then_some(earlier);
        if refunded >= due {
            return Ok(Charge::Refunded.into());
        }
        let refund_of = |amount, key| Refund { earlier, ..Refund::new(fare.clone(), amount, key, self.till.under) };
        if let Err(setback) = allowance.reserve(fare.id(), due) {
            // More than the price is always denied, and the denial says what has been refunded.
            let Some(too_much) = price.checked_add(Amount(1)) else { return Err(setback) };
            let answer = self.submit(merchant, refund_of(too_much, IdempotencyKey(random_nonce())).into()).await?;
            return match answer.settlement().outcome {
                Outcome::Denied(Denial::ExceedsFare(sum)) if sum >= price => Ok(Charge::Refunded.into()),
                _ => Err(setback),
            };
        }
        let (mut is_first, mut paid) = (refunded == Amount::ZERO, Amount::ZERO);
        while refunded < due {
            let key =
                if std::mem::take(&mut is_first) { IdempotencyKey::UNUSED } else { IdempotencyKey(random_nonce()) };
            let amount = Amount(due.0 - refunded.0);
            match self.submit(merchant, refund_of(amount, key).into()).await?.settlement().outcome {
                Outcome::Paid(_) => (paid, refunded) = (amount, due),
                Outcome::Denied(why) if why.is_repeat() => break,
                Outcome::Denied(Denial::ExceedsFare(sum)) if sum.0.saturating_sub(not_due) > refunded.0 => {
                    refunded = Amount(sum.0 - not_due)
                }
                Outcome::Denied(Denial::KeyReused) if key == IdempotencyKey::UNUSED => {}
                Outcome::Denied(Denial::Forgotten) if listed.is_none() => return Err(Setback::NeedsArchive),
                Outcome::Denied(why) => return Err(Setback::Denied(why)),
                Outcome::Declined => return Err(Setback::Declined),
                Outcome::Expired | Outcome::Done => return Err(Setback::Unknown),
            }
        }
        allowance.settle(fare.id(), paid);
        Ok(Settled { outcome: Charge::Refunded, amount: paid })
    }

    /// P12: its own key closes it, or any once it is overdue. What an office has captured of it is refunded.
    async fn release(
        &self,
        fare: &Transaction,
        hold: &Authorize,
        allowance: &mut impl Allowance,
    ) -> Result<Settled, Setback> {
        let is_early = |time| hold.key != self.till.key.public() && time <= hold.until;
        if is_early(now()) {
            return Err(Setback::OtherHoldKey(Address(hold.key)));
        }
        let receipt = self.submit(fare.account(), AccountAction::Close(fare.id())).await?;
        let (outcome, time) = (receipt.settlement().outcome, receipt.anchor.header().time);
        match outcome {
            Outcome::Done => {}
            // It is too late for it to be made.
            Outcome::Denied(Denial::NotAuthorized) if time > fare.expiry() && !is_early(time) => {}
            _ => return Err(Setback::Unknown),
        }
        let mut seen = ReadToken::default();
        seen.observe_operation(&receipt);
        let captures = match self.ledger.captures(fare, seen).await? {
            None if outcome != Outcome::Done => return Err(Setback::MayBeCaptured),
            captures => captures.unwrap_or_default(),
        };
        let mut settled = Settled::from(Charge::Released);
        for capture in captures.iter().filter(|it| it.share_of(self.merchant) > Amount::ZERO) {
            if let Settled { outcome: outcome @ Charge::Refunded, amount } =
                self.refund(capture, None, allowance).await?
            {
                settled = Settled { outcome, amount: Amount(settled.amount.0 + amount.0) };
            }
        }
        let pays_others =
            |it: &&Fare| matches!(it, Fare::Operation(it) if it.paying_legs().any(|leg| leg.payee != self.merchant));
        captures.iter().find(pays_others).map_or(Ok(settled), |it| Err(Setback::SharedCapture(it.id())))
    }

    async fn submit(&self, account: Address, action: AccountAction) -> Result<Verified<OperationReceipt>, Setback> {
        let key = self.till.key.clone();
        // A report whose gate has hung up leaves the queue, and an operation's life begins only at its turn.
        let turn = if key.is_external() { SIGNERS.acquire().await.ok() } else { None };
        let operation = new_operation(self.network, account, key.public(), action);
        let digest = protocol::Hash(operation.id().0);
        let signature = match turn {
            Some(turn) => spawn_blocking(move || (key.try_sign(&digest), drop(turn)).0)
                .await
                .unwrap_or_else(|why| Err(why.to_string())),
            None => key.try_sign(&digest),
        };
        let signed = Transaction::from(SignedOperation { operation, signature: signature.map_err(Setback::Signer)? });
        match self.ledger.ask(&signed).await {
            Some(Verdict::OperationReceipt(proven)) if proven.0.settlement().id == signed.id() => Ok(proven.0),
            Some(Verdict::Refused) => Err(Setback::Refused),
            _ => Err(Setback::Unknown),
        }
    }
}
