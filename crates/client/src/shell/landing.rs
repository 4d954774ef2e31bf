//! Q10: a top-up is done only once its payee's shard shows the credit. No other shard can count one that is stuck in a dead one.

use crate::{Client, ReadToken, Subject, Submission, Unknown, fresh};
use protocol::wire::Refusal;
use protocol::{Address, OperationReceipt, Outcome, ShardId, SignedOperation, Verified};
use std::time::{Duration, Instant};

impl Client {
    /// Sends a debit, and ends as `Paid`, or as a repeat of its idempotency key, only once its payees can spend the money.
    /// Until then the outcome is unknown: call it again with the same key. The token learns only of a top-up that has
    /// landed, so one that is stuck holds up nobody's fare.
    pub async fn top_up(&self, signed: SignedOperation, token: &mut ReadToken, patience: Duration) -> Submission {
        let (began, mut seen) = (Instant::now(), token.clone());
        let submission = self.submit_after(signed, &mut seen, patience).await;
        if let Some(receipt) = submission.receipt()
            && let Err(why) = self.await_landing(receipt, &mut seen, fresh::time_left(began, patience)).await
        {
            return Submission::Unknown(why);
        }
        *token = seen;
        submission
    }

    /// The second half of [`Self::top_up`]. It waits for nothing unless the receipt is of a payment or of its repeat.
    pub async fn await_landing(
        &self,
        receipt: &Verified<OperationReceipt>,
        token: &mut ReadToken,
        patience: Duration,
    ) -> Result<(), Unknown> {
        let (began, mut seen) = (Instant::now(), ReadToken::default());
        let left = || fresh::time_left(began, patience);
        seen.observe_operation(receipt);
        match receipt.settlement().outcome {
            Outcome::Paid(_) => {}
            Outcome::Denied(why) if why.is_repeat() => {
                self.observe_payments_of(receipt.operation.account, &mut seen, left()).await?;
            }
            _ => return Ok(()),
        }
        for leg in receipt.operation.paying_legs() {
            self.available(leg.payee, seen.clone(), left()).await.map_err(|_| Unknown::NotLanded)?;
            seen.mark_landed(leg.payee);
        }
        token.merge(&seen);
        Ok(())
    }

    /// Q2: a repeat does not say where the first payment's credit went. So the token takes all that the payer has sent by then.
    pub async fn observe_payments_of(
        &self,
        payer: Address,
        token: &mut ReadToken,
        patience: Duration,
    ) -> Result<(), Unknown> {
        let began = Instant::now();
        match self.balance(payer, token, patience).await {
            // V4: a key that may not read learns nothing of the account's earlier owners, so it asks every shard.
            Err(Unknown::Refused(Refusal::Lacks(_))) => {
                let directory = self.directory().await?;
                for shard in directory.sitting().map(|it| it.shard()).filter(|&it| it != ShardId::GOVERNANCE) {
                    self.read(Subject::Counts(shard), token, fresh::time_left(began, patience)).await?;
                }
                Ok(())
            }
            read => read.map(drop),
        }
    }
}
