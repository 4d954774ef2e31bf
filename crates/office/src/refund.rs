//! P18: refunds that never add up to more than their fare.

use crate::{Authority, Error, Office, PAGE};
use archive::{Absence, ArchivedTransfer, Direction, Witnesses};
use protocol::{AccountOperation, Address, Amount, Denial, Leg, OperationId, Outcome, Reference, TransferId};
use sha2::{Digest, Sha256};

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
    /// Pays `amount` back to the account of `fare`, once for each `idempotency_key`. Refunds that may run at the same time
    /// must all be `under` one authorization of the merchant's account, whose total puts them in order.
    pub async fn refund(
        &mut self,
        under: Authority<'_>,
        fare: TransferId,
        amount: Amount,
        idempotency_key: &str,
    ) -> Result<Refunded, Error> {
        let absence = Absence::AsOf(Witnesses::new(self.client.clone()).inquire());
        let found = self.ask(move |archive, token| archive.transfer(fare, absence.clone(), token)).await?;
        let fare = found.ok_or(Error::NoSuchFare(fare))?;
        let (payee, paid) = (fare.transfer.payer, paid_to(under.account, &fare));
        if paid == 0 {
            return Err(Error::NotItsPayee(under.account));
        }
        // The whole debit's id, also if it was found by a leg's.
        let reference: Reference = fare.id().to_string().parse().expect("a reference holds an id");
        let nonce = *Sha256::digest(idempotency_key).first_chunk().expect("a hash is longer");
        loop {
            // In this order: the list includes every refund that the total does.
            let standing = self.standing(under).await?;
            let (party, wanted) = ((under.account, Direction::Debit), reference.clone());
            let listing =
                self.whole_list(fare.time, move |it, before, token| it.search(party, &wanted, before, PAGE, token));
            let mut earlier = listing.await?;
            earlier.retain(|it| is_paid(it) && it.transfer.payee == payee);

            if let Some(same) = earlier.iter().find(|it| it.transfer.nonce == nonce).cloned() {
                if same.transfer.amount != amount {
                    return Err(Error::KeyReused(same.transfer.amount));
                }
                let id = same.id();
                let seen = self.ask(move |archive, _| archive.token_of_transfers([&same])).await?;
                self.token.merge(&seen);
                return Ok(Refunded { id, payee, amount, is_new: false });
            }
            let refunded = earlier.iter().map(|it| u128::from(it.transfer.amount.0)).sum();
            if refunded + u128::from(amount.0) > paid {
                return Err(Error::ExceedsFare { paid, refunded });
            }
            if !standing.is_open {
                return Err(Error::Denied(Denial::NotAuthorized));
            }
            let legs = vec![Leg { payee, amount, reference: reference.clone() }];
            let debit = AccountOperation { nonce, ..self.debit_of(under, standing.record.total, false, legs) };
            let id = debit.id();
            if self.swap(debit, under.key).await? {
                return Ok(Refunded { id, payee, amount, is_new: true });
            }
        }
    }
}

fn is_paid(transfer: &ArchivedTransfer) -> bool {
    matches!(transfer.settlement.outcome, Outcome::Paid(_))
}

fn paid_to(merchant: Address, fare: &ArchivedTransfer) -> u128 {
    let movements = match &fare.part_of {
        _ if !is_paid(fare) => Vec::new(),
        Some(whole) => whole.operation.movements().collect(),
        None => vec![fare.transfer.movement()],
    };
    movements.iter().filter(|it| it.payee == merchant).map(|it| u128::from(it.amount.0)).sum()
}
