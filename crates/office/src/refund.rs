//! P18: refunds. The ledger keeps their sum within the fare (I4). That the fare was paid is checked here, by its receipt.

use crate::desk::Desk;
use crate::{Error, Office, Spender, past};
use archive::{Absence, ArchivedTransfer, Witnesses, calendar};
use protocol::{
    Address, Amount, Denial, Fare, IdempotencyKey, OperationId, Outcome, Refund, Rules, Serial, Time, Transfer,
    TransferId,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Refunded {
    /// Of the debit that paid it.
    pub id: OperationId,
    pub payee: Address,
    pub amount: Amount,
    /// False if an earlier call with this idempotency key paid it.
    pub is_new: bool,
}

impl Office {
    /// Pays `amount` back to the account of `fare`, once for each `idempotency_key`. It finds the fare in the archive.
    pub async fn refund<'a>(
        &mut self,
        by: impl Into<Spender<'a>>,
        fare: TransferId,
        amount: Amount,
        idempotency_key: &str,
    ) -> Result<Refunded, Error> {
        let by = by.into();
        let found = self.find_fare(by.account, fare).await?;
        self.catch_up(by.account).await?;
        self.refund_fare(by, (found, Vec::new()), amount, idempotency_key).await
    }

    /// From now on the token has seen all that was final in this account when the call began.
    pub async fn catch_up(&mut self, account: Address) -> Result<(), Error> {
        Desk::with_deadline(self).catch_up(account).await.map(drop)
    }

    /// From the archive, and verified as paid, for [`Self::refund_fare`].
    pub async fn find_fare(&mut self, merchant: Address, fare: TransferId) -> Result<Fare, Error> {
        let absence = Absence::AsOf(Witnesses::new(self.client.clone()).inquire());
        let finding = Desk::with_deadline(self).ask(move |archive, token| {
            let row = match archive.transfer(fare, absence.clone(), token) {
                Err(archive::Error::Predates { .. }) => return Err(Error::MayBeOldFare(fare)),
                found => found?.ok_or(Error::NoSuchFare(fare))?,
            };
            past::prove(archive, &row)?;
            Ok(past::fare_of(&row))
        });
        finding.await?.ok_or(Error::NotItsPayee(merchant))
    }

    /// What this network has paid back of a fare by [plain payments](past::earlier_refunds), which its ledger does not count.
    /// The list reaches as far as the token has seen of the merchant.
    pub async fn paid_back(&mut self, merchant: Address, fare: &Fare) -> Result<Vec<ArchivedTransfer>, Error> {
        Desk::with_deadline(self).paid_back(merchant, fare).await
    }

    /// Refunds a fare whose receipt the caller has verified as paid. Call [`Self::catch_up`] once before a job's first.
    ///
    /// `before` has what was [paid back](Self::paid_back) in the networks that this one continues.
    pub async fn refund_fare(
        &mut self,
        by: Spender<'_>,
        (fare, before): (Fare, Vec<ArchivedTransfer>),
        amount: Amount,
        idempotency_key: &str,
    ) -> Result<Refunded, Error> {
        let (payee, paid) = (fare.payer(), fare.share_of(by.account));
        if paid == Amount::ZERO {
            return Err(Error::NotItsPayee(by.account));
        }
        tokio::time::sleep(fare.may_open_for(calendar::now())).await;

        let mut desk = Desk::with_deadline(self);
        let mut refund = Refund::new(fare, amount, IdempotencyKey::of_text(idempotency_key), by.under);
        // The second list reaches the denial of the first, so it must have what that one lacked.
        for _ in 0..2 {
            let earlier = [&before[..], &desk.paid_back(by.account, &refund.fare).await?].concat();
            // Refunds from before rules 8 bear the end of their key in their nonce.
            let has_key = |it: &Transfer| it.payer == by.account && it.nonce[10..] == refund.key.0[10..];
            if let Some(same) = earlier.iter().find(|it| has_key(&it.transfer)) {
                let refunded = Refunded { id: same.id(), payee, amount, is_new: false };
                return if same.transfer.amount == amount { Ok(refunded) } else { Err(Error::KeyReused) };
            }
            refund.earlier = (!earlier.is_empty()).then(|| past::earlier_of(&earlier));
            let settlement = desk.settle(by.account, by.key, refund.clone()).await?;
            if let Some(id) = settlement.first() {
                desk.observe_payments_of(by.account).await?;
                return Ok(Refunded { id, payee, amount, is_new: false });
            }
            return Err(match settlement.outcome {
                Outcome::Paid(_) => return Ok(Refunded { id: settlement.id, payee, amount, is_new: true }),
                Outcome::Denied(Denial::Forgotten) => continue,
                Outcome::Denied(Denial::KeyReused) => Error::KeyReused,
                Outcome::Denied(Denial::ExceedsFare(refunded)) => Error::ExceedsFare { paid, refunded },
                failure => Error::of_failure(failure),
            });
        }
        Err(Error::hidden("a refund of that fare"))
    }
}

impl Desk<'_> {
    async fn paid_back(&mut self, merchant: Address, fare: &Fare) -> Result<Vec<ArchivedTransfer>, Error> {
        if self.office.archive.genesis().rules() < Rules::KEYS {
            self.await_payers_of(fare.payer(), Serial::start_of_refunds(fare.expiry())).await?;
        }
        let fare = fare.clone();
        self.ask(move |archive, token| past::earlier_refunds(archive, merchant, &fare, token)).await
    }

    /// A till of format 5 could be any account, so the archive must have the payer of each credit that the rider's balance
    /// shows. A rider's shard that is down shows none, and does not stop the refund (P39).
    async fn await_payers_of(&mut self, rider: Address, since: Time) -> Result<(), Error> {
        let mut seen = self.office.token.clone();
        if self.office.client.balance(rider, &mut seen, self.office.patience / 2).await.is_ok() {
            self.ask(move |archive, _| Ok(archive.require_payers(rider, since, &seen)?)).await?;
        }
        Ok(())
    }
}
