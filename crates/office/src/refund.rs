//! P18: refunds that never add up to more than their fare.
//!
//! The refunds of a fare are a series (M10). Each takes the lowest number that the archive does not prove to be paid, and the
//! ledger denies a number that is. So a refund that is paid has counted all those before it, whatever the archive left out.

use crate::desk::{Desk, Proven};
use crate::{Authority, Error, Office};
use archive::{Absence, ArchivedTransfer, Witnesses};
use client::new_operation;
use protocol::{
    AccountAction, AccountOperation, Address, Amount, Debit, Denial, Leg, OperationId, Outcome, Serial, Time,
    TransferId,
};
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

struct Refund<'a> {
    card: Authority<'a>,
    leg: Leg,
    /// The hash of the idempotency key. The debit bears its last six bytes.
    nonce: [u8; 16],
    /// What the fare paid to the merchant, and when.
    paid: u128,
    paid_at: Time,
    /// The fare's. Unlike `paid_at`, it is not the archive's word.
    expiry: Time,
}

impl Office {
    /// Pays `amount` back to the account of `fare`, once for each `idempotency_key`, `under` any card of the merchant's.
    pub async fn refund(
        &mut self,
        under: Authority<'_>,
        fare: TransferId,
        amount: Amount,
        idempotency_key: &str,
    ) -> Result<Refunded, Error> {
        let absence = Absence::AsOf(Witnesses::new(self.client.clone()).inquire());
        let mut desk = Desk::with_deadline(self);
        let found = desk.ask(move |archive, token| archive.transfer(fare, absence.clone(), token)).await;
        let fare = match found {
            Err(Error::Archive(archive::Error::Predates { .. })) => return Err(Error::MayBeOldFare(fare)),
            found => found?.ok_or(Error::NoSuchFare(fare))?,
        };
        let paid = paid_to(under.account, &fare);
        if paid == 0 {
            return Err(Error::NotItsPayee(under.account));
        }
        desk.verify(fare.clone()).await?;
        // The whole debit's id, also if it was found by a leg's.
        let reference = fare.id().to_string().parse().expect("a reference holds an id");
        let leg = Leg { payee: fare.transfer.payer, amount, reference };
        let nonce = *Sha256::digest(idempotency_key).first_chunk().expect("a hash is longer");
        Refund { card: under, leg, nonce, paid, paid_at: fare.time, expiry: fare.settlement.expiry }
            .run(&mut desk)
            .await
    }
}

impl Refund<'_> {
    async fn run(&self, desk: &mut Desk<'_>) -> Result<Refunded, Error> {
        let (Authority { account, id: card, key }, Leg { payee, amount, .. }) = (self.card, self.leg.clone());
        let (is_checked, mut taken) = (desk.heeds_numbers(account, key).await?, None);
        loop {
            let proven = desk.read(account).await?;
            let earlier = self.earlier(desk, &proven).await?;
            if let Some(same) = earlier.iter().find(|it| it.transfer.nonce[10..] == self.nonce[10..]) {
                if same.transfer.amount != amount {
                    return Err(Error::KeyReused(same.transfer.amount));
                }
                return Ok(Refunded { id: same.id(), payee, amount, is_new: false });
            }
            let returns = self.returns(desk).await?;
            let refunded = earlier.iter().chain(&returns).map(|it| u128::from(it.transfer.amount.0)).sum();
            if refunded + u128::from(amount.0) > self.paid {
                return Err(Error::ExceedsFare { paid: self.paid, refunded });
            }
            let used = Vec::from_iter(earlier.iter().filter_map(number_of));
            let number = (0..Serial::PROBE).find(|it| !used.contains(it)).unwrap_or(Serial::PROBE);
            if !is_checked {
                return Err(Error::NeedsUpgrade);
            } else if Some(number) <= taken {
                return Err(Error::hidden("a refund of that fare"));
            }
            let debit = Debit { authorization: Some(card), expected: None, close: false, legs: vec![self.leg.clone()] };
            let debit = new_operation(desk.office.network, account, key.public(), debit.into());
            let debit = desk.numbered(
                AccountOperation { nonce: self.nonce, ..debit },
                number,
                Serial::start_of_refunds(self.expiry),
            );
            let id = debit.id();
            match desk.submit(debit, key).await {
                // The next list reaches this denial, so it must have that number.
                Err(Error::Denied(Denial::Repeated)) => taken = Some(number),
                Err(why @ Error::Denied(Denial::NotAuthorized)) => {
                    return desk.standing(self.card).await?.require_key(key).and(Err(why));
                }
                ended => return ended.map(|()| Refunded { id, payee, amount, is_new: true }),
            }
        }
    }

    /// The fare's refunds, as far as the archive lists them. Each is proven.
    async fn earlier(&self, desk: &mut Desk<'_>, proven: &Proven) -> Result<Vec<ArchivedTransfer>, Error> {
        let mut earlier = desk.sent(proven, self.leg.reference.clone(), self.paid_at).await?;
        earlier.retain(|it| is_paid(it) && it.transfer.payee == self.leg.payee);
        for refund in &earlier {
            desk.verify(refund.clone()).await?;
        }
        Ok(earlier)
    }

    /// What gates gave back of the fare while a till could be any account. Today's returns are among the refunds.
    async fn returns(&self, desk: &mut Desk<'_>) -> Result<Vec<ArchivedTransfer>, Error> {
        let reference = format!("unused/{:.32}", self.leg.reference.as_str()).parse().expect("it is short enough");
        let mut returns = desk.received(self.leg.payee, reference, self.paid_at).await?;
        returns.retain(is_paid);
        for back in &returns {
            desk.verify(back.clone()).await?;
        }
        Ok(returns)
    }
}

/// None unless it is of the fare's series. A payout's line, for one, may bear the fare's id too.
fn number_of(refund: &ArchivedTransfer) -> Option<u16> {
    let AccountOperation { action: AccountAction::Debit(debit), nonce, .. } = &refund.part_of.as_ref()?.operation
    else {
        return None;
    };
    Serial::of(nonce).filter(|_| debit.expected.is_none() && debit.legs.len() == 1).map(|it| it.number)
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
