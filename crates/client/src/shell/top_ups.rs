//! Q6: a fare waits for the credits to its payer that the read token has seen, so that it is not declined for want of them.

use crate::{Client, Payment, ReadToken, Submission, Unknown};
use protocol::wire::Refusal;
use protocol::{
    Address, Amount, DEPOSIT, Settlement, SignedOperation, SignedTransfer, Time, Transaction, Transfer, TransferId,
    Zip215,
};
use std::time::{Duration, SystemTime};
use tokio::time::Instant;

/// A transfer that expired this long ago has expired by its shard's clock too (Q4), and can no longer be declined.
const CLOCK_ERROR: Duration = Duration::from_secs(10);

impl Client {
    /// As [`Self::pay`], after every top-up of the payer's that `token` remembers. If one does not reach the payer's
    /// shard in time, the outcome is unknown and nothing is sent. Adds the receipt to the token.
    pub async fn pay_after(&self, signed: SignedTransfer, token: &mut ReadToken, patience: Duration) -> Payment {
        let patience = match self.await_credits(&signed.transfer, token, patience).await {
            Ok(left) => left,
            Err(why) => {
                let network = signed.transfer.network;
                return signed.verify(network, &Zip215).map_or_else(Payment::Invalid, |_| Payment::Unknown(why));
            }
        };
        let payment = self.pay(signed, patience).await;
        if let Some(receipt) = payment.receipt() {
            token.observe_receipt(receipt);
            self.note_settled(receipt.transfer.payer, &receipt.settlement).await;
        }
        payment
    }

    /// P8: the same for an operation.
    pub async fn submit_after(&self, signed: SignedOperation, token: &mut ReadToken, patience: Duration) -> Submission {
        let network = signed.operation.network;
        let awaited = self.await_credits_for(&signed.clone().into(), token, patience).await;
        let submission = match awaited {
            Ok(left) => self.submit(signed, left).await,
            Err(why) => signed.verify(network, &Zip215).map_or_else(Submission::Invalid, |_| Submission::Unknown(why)),
        };
        if let Some(receipt) = submission.receipt() {
            token.observe_operation(receipt);
            self.note_settled(receipt.operation.account, receipt.settlement()).await;
        }
        submission
    }

    /// For a fare that has been through [`Self::await_credits`]. It then no longer counts beside its payer's next ones.
    pub async fn note_settled(&self, payer: Address, settlement: &Settlement) {
        self.spending.lock().await.settle(payer, settlement);
    }

    /// The first half of [`Self::pay_after`]. Returns what is left of `patience`.
    pub async fn await_credits(
        &self,
        transfer: &Transfer,
        token: &mut ReadToken,
        patience: Duration,
    ) -> Result<Duration, Unknown> {
        self.await_funds(transfer.payer, Some((transfer.id(), transfer.amount)), transfer.expiry, token, patience).await
    }

    /// The same for a transfer or an operation.
    pub async fn await_credits_for(
        &self,
        signed: &Transaction,
        token: &mut ReadToken,
        patience: Duration,
    ) -> Result<Duration, Unknown> {
        let amount = match signed {
            Transaction::Transfer(it) => Some(it.transfer.amount),
            Transaction::Operation(it) => match (it.operation.action.debit(), it.operation.action.terms()) {
                (Some(debit), _) => debit.sum(),
                (_, Some(terms)) if terms.reserve => terms.limit.checked_add(DEPOSIT),
                (_, Some(_)) => Some(DEPOSIT),
                // A lost card is closed at once: that takes no money.
                _ => return Ok(patience),
            },
        };
        self.await_funds(signed.account(), amount.map(|it| (signed.id(), it)), signed.expiry(), token, patience).await
    }

    async fn await_funds(
        &self,
        payer: Address,
        offer: Option<(TransferId, Amount)>,
        expiry: Time,
        token: &mut ReadToken,
        patience: Duration,
    ) -> Result<Duration, Unknown> {
        let now = Time::from(SystemTime::now());
        let (own, has_unnamed) = (token.awaited_by(payer), token.has_unnamed_credits(now));
        // An expired transfer is sent at once: its shard can say what became of it only until its grace ends.
        if (own.is_none() && !has_unnamed) || now > expiry + CLOCK_ERROR {
            return Ok(patience);
        }
        let began = Instant::now();
        let left = || patience.saturating_sub(began.elapsed());
        let (mut own, mut amount) = (own.unwrap_or_else(|| token.without_counts()), None);
        if let Some((id, offered)) = offer.filter(|_| has_unnamed) {
            let (unsettled, heights) = self.spending.lock().await.add(payer, id, offered, began);
            own.observe_dependencies(&heights, 0);
            amount = Some(unsettled);
        }
        let available = self.available(payer, own, patience).await?;
        // Any credit may be the payer's. But one who has enough for all its fares must not wait for a stranger's.
        if has_unnamed && amount.zip(available).is_none_or(|(amount, available)| available < amount) {
            self.available(payer, token.for_account(payer), left()).await?;
        }
        token.mark_landed(payer);
        Ok(left())
    }

    /// Once the payer's shard covers the token. None if this access key may not see it.
    pub(super) async fn available(
        &self,
        payer: Address,
        mut awaited: ReadToken,
        patience: Duration,
    ) -> Result<Option<Amount>, Unknown> {
        match self.balance(payer, &mut awaited, patience).await {
            Ok(read) => Ok(Some(read.available())),
            // V4: a read ends so only once three validators have withheld an answer that covers the token.
            Err(Unknown::Refused(Refusal::Lacks(_))) => Ok(None),
            Err(Unknown::TimedOut | Unknown::Refused(Refusal::Behind)) => Err(Unknown::AwaitingCredit),
            Err(other) => Err(other),
        }
    }
}
