//! P18: refunds. The ledger keeps their sum within the fare (I4). That the fare was paid is checked here, by its receipt.

use crate::desk::Desk;
use crate::{Error, Office, Spender, past};
use archive::{Absence, ArchivedTransfer, Witnesses};
use protocol::{
    Address, Amount, Denial, Fare, IdempotencyKey, OperationId, Outcome, Refund, Rules, Transfer, TransferId,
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
        self.refund_fare(by, found, amount, idempotency_key).await
    }

    /// From the archive, and verified as paid, for [`Self::refund_fare`].
    pub async fn find_fare(
        &mut self,
        merchant: Address,
        fare: TransferId,
    ) -> Result<(Fare, Option<Vec<ArchivedTransfer>>), Error> {
        let absence = Absence::AsOf(Witnesses::new(self.client.clone()).inquire());
        let finding = Desk::with_deadline(self).ask(move |archive, token| {
            let row = match archive.transfer(fare, absence.clone(), token) {
                Err(archive::Error::Predates { .. }) => return Err(Error::MayBeOldFare(fare)),
                found => found?.ok_or(Error::NoSuchFare(fare))?,
            };
            past::prove(archive, &row)?;
            Ok(past::fare_of(&row))
        });
        let fare = finding.await?.ok_or(Error::NotItsPayee(merchant))?;
        Ok((fare, (self.archive.genesis().rules() < Rules::KEYS).then(Vec::new)))
    }

    /// Refunds a fare whose receipt the caller has verified as paid.
    ///
    /// `before` is None if the fare's network began under rules 8, and no archive is then asked. Otherwise it has the fare's
    /// [earlier refunds](past::earlier_refunds) in any earlier network, and those of this one are listed here.
    pub async fn refund_fare(
        &mut self,
        by: Spender<'_>,
        (fare, before): (Fare, Option<Vec<ArchivedTransfer>>),
        amount: Amount,
        idempotency_key: &str,
    ) -> Result<Refunded, Error> {
        let (mut desk, payee, paid) = (Desk::with_deadline(self), fare.payer(), fare.share_of(by.account));
        if paid == Amount::ZERO {
            return Err(Error::NotItsPayee(by.account));
        }
        let mut refund = Refund::new(fare, amount, IdempotencyKey::of_text(idempotency_key), by.under);
        if before.is_some() {
            desk.read(by.account).await?;
        }
        // The ledger takes a list for all of the past. So only one that reaches a denial or a fresh reading is sent.
        for is_fresh in [false, true, true] {
            if let Some(before) = &before {
                let (merchant, fare) = (by.account, refund.fare.clone());
                let listing = desk.ask(move |archive, token| past::earlier_refunds(archive, merchant, &fare, token));
                let earlier = [&before[..], &listing.await?].concat();
                if !is_fresh && !earlier.is_empty() {
                    desk.catch_up(by.account).await?;
                    continue;
                }
                // Those refunds bear the end of their key in their nonce.
                let has_key = |it: &Transfer| it.payer == by.account && it.nonce[10..] == refund.key.0[10..];
                if let Some(same) = earlier.iter().find(|it| has_key(&it.transfer)) {
                    let refunded = Refunded { id: same.id(), payee, amount, is_new: false };
                    return if same.transfer.amount == amount { Ok(refunded) } else { Err(Error::KeyReused) };
                }
                refund.earlier = is_fresh.then(|| past::earlier_of(&earlier));
            }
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
