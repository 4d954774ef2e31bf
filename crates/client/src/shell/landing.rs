//! Q10: a top-up is done only once its payee's shard shows the credit. No other shard can count one that is stuck in a dead one.

use crate::{Client, ReadToken, Submission, Unknown, fresh};
use protocol::{OperationReceipt, Outcome, SignedOperation, Verified};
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
        let outcome = receipt.settlement().outcome;
        if !matches!(outcome, Outcome::Paid(_)) && !matches!(outcome, Outcome::Denied(why) if why.is_repeat()) {
            return Ok(());
        }
        self.observe(receipt, &mut seen, left()).await?;
        for leg in receipt.operation.paying_legs() {
            self.read_after(leg.payee, seen.clone(), left()).await.map_err(|_| Unknown::NotLanded)?;
            seen.mark_landed(leg.payee);
        }
        token.merge(&seen);
        Ok(())
    }
}
