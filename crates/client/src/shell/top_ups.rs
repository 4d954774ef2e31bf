//! Q6: a fare waits for the credits to its payer that the read token has seen, so that it is not declined for want of them.

use crate::{Client, Payment, Read, ReadToken, Submission, Unknown, fresh};
use protocol::wire::Refusal;
use protocol::{
    Address, Amount, Authorization, AuthorizationKind, Control, DEPOSIT, Settlement, SignedOperation, SignedTransfer,
    Time, Transaction, Zip215,
};
use std::time::{Duration, Instant, SystemTime};

/// A transfer that expired this long ago has expired by its shard's clock too (Q4), and can no longer be declined.
const CLOCK_ERROR: Duration = Duration::from_secs(10);

impl Client {
    /// As [`Self::pay`], after every top-up of the payer's that `token` remembers. If one does not reach the payer's
    /// shard in time, the outcome is unknown and nothing is sent. Adds the receipt to the token.
    pub async fn pay_after(&self, signed: SignedTransfer, token: &mut ReadToken, patience: Duration) -> Payment {
        let patience = match self.await_credits(&signed.clone().into(), token, patience).await {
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

    /// P8: the same for an operation. It ends as a repeat only once the token [covers the first payment](Self::observe).
    pub async fn submit_after(&self, signed: SignedOperation, token: &mut ReadToken, patience: Duration) -> Submission {
        let (network, began) = (signed.operation.network, Instant::now());
        let awaited = self.await_credits(&signed.clone().into(), token, patience).await;
        let submission = match awaited {
            Ok(left) => self.submit(signed, left).await,
            Err(why) => signed.verify(network, &Zip215).map_or_else(Submission::Invalid, |_| Submission::Unknown(why)),
        };
        if let Some(receipt) = submission.receipt() {
            self.note_settled(receipt.operation.account, receipt.settlement()).await;
            if let Err(why) = self.observe(receipt, token, fresh::time_left(began, patience)).await {
                return Submission::Unknown(why);
            }
        }
        submission
    }

    /// For a fare that has been through [`Self::await_credits`]. It then no longer counts beside its payer's next ones.
    pub async fn note_settled(&self, payer: Address, settlement: &Settlement) {
        self.spending.lock().await.settle(payer, settlement);
    }

    /// The first half of [`Self::pay_after`] and [`Self::submit_after`]. Returns what is left of `patience`.
    pub async fn await_credits(
        &self,
        signed: &Transaction,
        token: &mut ReadToken,
        patience: Duration,
    ) -> Result<Duration, Unknown> {
        let (payer, now, began) = (signed.account(), Time::from(SystemTime::now()), Instant::now());
        let (own, has_unnamed) = (token.awaited_by(payer), token.has_unnamed_credits(now));
        // An expired transfer is sent at once: its shard can say what became of it only until its grace ends.
        if !signed.needs_money() || (own.is_none() && !has_unnamed) || now > signed.expiry() + CLOCK_ERROR {
            return Ok(patience);
        }
        let left = || patience.saturating_sub(began.elapsed());
        let read = self.read_after(payer, own.unwrap_or_else(|| token.without_counts()), patience).await?;
        // Any credit may be the payer's. But one who has enough for all its fares must not wait for a stranger's.
        if has_unnamed && !self.is_known_to_be_funded(signed, read, left()).await? {
            self.read_after(payer, token.for_account(payer), left()).await?;
        }
        token.mark_landed(payer);
        Ok(left())
    }

    /// V1: whether a fare waits shows in its answer. So the balance counts only if the signer may see it, and no other
    /// signer's offers count against it.
    async fn is_known_to_be_funded(
        &self,
        signed: &Transaction,
        read: Option<Read>,
        patience: Duration,
    ) -> Result<bool, Unknown> {
        let (Some(read), Some(amount)) = (read, amount_needed(signed)) else { return Ok(false) };
        if !may_see_balance(signed, read.authorizations()) {
            return Ok(is_under_own_hold(signed, read.authorizations()));
        }
        let (payer, header, now) = (signed.account(), &read.reading.at.header, tokio::time::Instant::now());
        let (unsettled, settled_at) = self.spending.lock().await.add(payer, signed.id(), amount, now);
        if settled_at.iter().all(|&(shard, height)| shard == header.shard && height <= header.height) {
            return Ok(read.available() >= unsettled);
        }
        let mut later = read.token.without_counts();
        later.observe_dependencies(&settled_at, 0);
        Ok(self.read_after(payer, later, patience).await?.is_some_and(|it| it.available() >= unsettled))
    }

    /// Once the account's shard covers the token. None if this access key may not see it.
    pub(super) async fn read_after(
        &self,
        account: Address,
        mut awaited: ReadToken,
        patience: Duration,
    ) -> Result<Option<Read>, Unknown> {
        match self.balance(account, &mut awaited, patience).await {
            Ok(read) => Ok(Some(read)),
            // V4: a read ends so only once three validators have withheld an answer that covers the token.
            Err(Unknown::Refused(Refusal::Lacks(_))) => Ok(None),
            Err(Unknown::TimedOut | Unknown::Refused(Refusal::Behind)) => Err(Unknown::AwaitingCredit),
            Err(other) => Err(other),
        }
    }
}

/// Of what is available. None if only the ledger can tell.
fn amount_needed(signed: &Transaction) -> Option<Amount> {
    let action = match signed {
        Transaction::Transfer(it) => return Some(it.transfer.amount),
        Transaction::Operation(it) => &it.operation.action,
    };
    match (action.debit(), action.terms()) {
        (Some(debit), _) => debit.sum(),
        (_, Some(terms)) if terms.reserve => terms.limit.checked_add(DEPOSIT),
        (_, Some(_)) => Some(DEPOSIT),
        _ => action.control_change().map(|_| DEPOSIT),
    }
}

fn may_see_balance(signed: &Transaction, records: &[Authorization]) -> bool {
    match signed {
        Transaction::Transfer(it) => Control::of(it.transfer.payer, records).key == it.transfer.payer.0,
        Transaction::Operation(it) => ledger::may_see_balance(&it.operation, records),
    }
}

/// Its money is set aside already, as its signer knows.
fn is_under_own_hold(signed: &Transaction, records: &[Authorization]) -> bool {
    let Transaction::Operation(it) = signed else { return false };
    let (operation, control) = (&it.operation, Control::of(signed.account(), records));
    let named = records.iter().find(|record| Some(record.id) == operation.authorization());
    named.is_some_and(|hold| {
        hold.kind() == AuthorizationKind::Hold
            && !hold.is_lien()
            && control.signer_of(operation.account, hold) == operation.signer
    })
}
