//! P18: refunds that never add up to more than their fare.
//!
//! A refund is a hold, and then its capture. The ledger puts all of an account's holds in one order, whichever keys made
//! them, and captures each at most once. A hold is captured only if it fits beside the refunds that are paid and the older
//! holds that still may be. So of any refunds that are paid, the one with the youngest hold has counted all the others.

use crate::desk::{Desk, Proven};
use crate::{Authority, Error, Office};
use archive::{Absence, ArchivedTransfer, Witnesses};
use client::new_operation;
use protocol::{
    AccountOperation, Address, Amount, Authorization, Authorize, DEFAULT_LIFETIME, Denial, Leg, OperationId, Outcome,
    Time, TransferId,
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
    /// The hash of the idempotency key. Both the hold and its capture bear it.
    nonce: [u8; 16],
    /// What the fare paid to the merchant, and when.
    paid: u128,
    paid_at: Time,
}

/// An open hold for a refund of the same fare.
struct Claim {
    hold: Authorization,
    has_same_nonce: bool,
    /// This call may capture it, whichever call made it.
    is_ours: bool,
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
        // The whole debit's id, also if it was found by a leg's.
        let reference = fare.id().to_string().parse().expect("a reference holds an id");
        let leg = Leg { payee: fare.transfer.payer, amount, reference };
        let nonce = *Sha256::digest(idempotency_key).first_chunk().expect("a hash is longer");
        Refund { card: under, leg, nonce, paid, paid_at: fare.time }.run(&mut desk).await
    }
}

impl Refund<'_> {
    async fn run(&self, desk: &mut Desk<'_>) -> Result<Refunded, Error> {
        let (mut made, mut refusal) = (None, None);
        loop {
            let proven = desk.read(self.card.account).await?;
            let claims = self.claims(desk, &proven, made).await?;
            let mut earlier = desk.sent(&proven, self.leg.reference.clone(), self.paid_at).await?;
            earlier.retain(|it| is_paid(it) && it.transfer.payee == self.leg.payee);
            let refunded = earlier.iter().map(|it| u128::from(it.transfer.amount.0)).sum();
            let fits_beside = |claimed: u128| refunded + claimed + u128::from(self.leg.amount.0) <= self.paid;

            let same = earlier.into_iter().find(|it| it.transfer.nonce == self.nonce);
            if same.is_some() || !fits_beside(0) {
                for spare in claims.iter().filter(|it| it.is_ours) {
                    desk.close(self.authority_of(spare)).await?;
                }
                return self.recall(desk, same.ok_or(Error::ExceedsFare { paid: self.paid, refunded })?).await;
            }

            let (older, rest) = claims.split_at(claims.iter().take_while(|it| !it.is_ours).count());
            let has_room = fits_beside(older.iter().map(|it| u128::from(it.hold.limit.0)).sum());
            if let Some(rival) = older.iter().find(|it| it.has_same_nonce || !has_room) {
                // Its till may have died. Once the hold is closed, the ledger denies a capture that is still on its way.
                if rival.hold.until >= proven.time() || !desk.close(self.authority_of(rival)).await? {
                    desk.wait_out(Error::Contended(rival.hold.id)).await?;
                }
                refusal = None;
            } else if let Some(ours) = rest.first() {
                let capture = desk.debit_of(self.authority_of(ours), Amount::ZERO, true, vec![self.leg.clone()]);
                let capture = AccountOperation { nonce: self.nonce, ..capture };
                let id = capture.id();
                if desk.swap(capture, self.card.key).await? {
                    return Ok(Refunded { id, payee: self.leg.payee, amount: self.leg.amount, is_new: true });
                }
            } else {
                // A refusal counts only after another look, since the same refund may have taken the money meanwhile.
                match refusal.take() {
                    Some(why @ Error::Denied(Denial::TooMany)) => desk.wait_out(why).await?,
                    Some(why) => return Err(why),
                    None => {}
                }
                match self.make_hold(desk).await {
                    Err(why @ (Error::Declined | Error::Denied(_))) => refusal = Some(why),
                    hold => made = Some(hold?),
                }
            }
        }
    }

    /// Oldest first. A list that lacks the hold that this call has `made` may lack others.
    async fn claims(&self, desk: &Desk<'_>, proven: &Proven, made: Option<OperationId>) -> Result<Vec<Claim>, Error> {
        let listed = desk.authorized(proven, self.leg.reference.clone(), self.paid_at).await?;
        if let Some(id) = made.filter(|&id| listed.iter().all(|it| it.id != id)) {
            return Err(Error::unlisted(id));
        }
        let payees = Authorization::bind(&[self.leg.payee]);
        let claim_of = |&hold: &Authorization| {
            let has_same_nonce = listed.iter().find(|it| it.id == hold.id)?.operation.nonce == self.nonce;
            let terms = (self.card.key.public(), self.leg.amount, Amount::ZERO);
            Some(Claim { hold, has_same_nonce, is_ours: has_same_nonce && (hold.key, hold.limit, hold.total) == terms })
        };
        Ok(proven.open().iter().filter(|it| it.reserve && it.payees == payees).filter_map(claim_of).collect())
    }

    async fn make_hold(&self, desk: &mut Desk<'_>) -> Result<OperationId, Error> {
        let Authority { account, id: card, key } = self.card;
        desk.standing(self.card).await?.require_key(key)?;
        let terms = Authorize {
            card: Some(card),
            key: key.public(),
            payees: vec![self.leg.payee],
            limit: self.leg.amount,
            period_s: 0,
            until: archive::calendar::now() + DEFAULT_LIFETIME,
            reserve: true,
            reference: self.leg.reference.clone(),
        };
        let hold = new_operation(desk.office.network, account, key.public(), terms.into());
        let hold = AccountOperation { nonce: self.nonce, ..hold };
        let id = hold.id();
        desk.submit(hold, key).await.map(|()| id)
    }

    /// The result of a call whose idempotency key has paid `same` before.
    async fn recall(&self, desk: &mut Desk<'_>, same: ArchivedTransfer) -> Result<Refunded, Error> {
        let (id, amount) = (same.id(), same.transfer.amount);
        if amount != self.leg.amount {
            return Err(Error::KeyReused(amount));
        }
        let seen = desk.ask(move |archive, _| archive.token_of_transfers([&same])).await?;
        desk.office.token.merge(&seen);
        Ok(Refunded { id, payee: self.leg.payee, amount, is_new: false })
    }

    fn authority_of(&self, claim: &Claim) -> Authority<'_> {
        Authority { id: claim.hold.id, ..self.card }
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
