//! Q6: a fare waits for the credits to its payer that the read token has seen, so that it is not declined for want of them.

use crate::{Client, Payment, ReadToken, Submission, Unknown};
use protocol::wire::Refusal;
use protocol::{AccountAction, AccountOperation, Address, SignedOperation, SignedTransfer, Time, Transfer, Zip215};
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
        payment.receipt().inspect(|receipt| token.observe_receipt(receipt));
        payment
    }

    /// P8: the same for an operation.
    pub async fn submit_after(&self, signed: SignedOperation, token: &mut ReadToken, patience: Duration) -> Submission {
        let AccountOperation { network, account, expiry, .. } = signed.operation;
        // A lost card is closed at once: that takes no money.
        let awaited = match signed.operation.action {
            AccountAction::Close(_) => Ok(patience),
            _ => self.await_credits_to(account, expiry, token, patience).await,
        };
        let submission = match awaited {
            Ok(left) => self.submit(signed, left).await,
            Err(why) => signed.verify(network, &Zip215).map_or_else(Submission::Invalid, |_| Submission::Unknown(why)),
        };
        submission.receipt().inspect(|receipt| token.observe_operation(receipt));
        submission
    }

    /// The first half of [`Self::pay_after`]. Returns what is left of `patience`.
    pub async fn await_credits(
        &self,
        transfer: &Transfer,
        token: &mut ReadToken,
        patience: Duration,
    ) -> Result<Duration, Unknown> {
        self.await_credits_to(transfer.payer, transfer.expiry, token, patience).await
    }

    /// The same for whatever spends from `payer`, and has this expiry.
    pub async fn await_credits_to(
        &self,
        payer: Address,
        expiry: Time,
        token: &mut ReadToken,
        patience: Duration,
    ) -> Result<Duration, Unknown> {
        // An expired transfer is sent at once: its shard can say what became of it only until its grace ends.
        let may_be_declined = |_: &ReadToken| Time::from(SystemTime::now()) <= expiry + CLOCK_ERROR;
        let Some(mut awaited) = token.awaited_by(payer).filter(may_be_declined) else { return Ok(patience) };
        let began = Instant::now();
        match self.balance(payer, &mut awaited, patience).await {
            Ok(_) => {}
            // V4: a read ends so only once three validators have withheld an answer that covers the token.
            Err(Unknown::Refused(Refusal::Lacks(_))) => {}
            Err(Unknown::TimedOut | Unknown::Refused(Refusal::Behind)) => return Err(Unknown::AwaitingCredit),
            Err(other) => return Err(other),
        }
        token.mark_landed(payer);
        Ok(patience.saturating_sub(began.elapsed()))
    }
}
