//! Reserving a payout's money. Each part's hold bears the payout's hash, and the oldest that does is the part's for ever.

use super::lines::sum;
use super::{Payout, Plan};
use crate::{Authority, Error, Office, PAGE};
use client::new_operation;
use protocol::{Address, Amount, Authorize, DEPOSIT, Hash, OperationId, Reference, SecretKey, Time};

/// Where a payout's money comes from.
#[derive(Clone, Copy)]
pub struct Funding<'a> {
    pub account: Address,
    /// The card that makes the holds. None if the owner does.
    pub card: Option<OperationId>,
    /// The card's or the owner's. It is also the key of the holds.
    pub key: &'a SecretKey,
    /// When the holds become overdue, and anyone may release what is left in them.
    pub until: Time,
    /// The caller's word that the lines were not prepared before this time. The archive may then lack older blocks.
    pub not_before: Time,
}

fn reference_of(hash: Hash, part: usize) -> Reference {
    format!("payout {hash:.48}/{part}").parse().expect("it is short enough")
}

impl Office {
    /// Makes the holds that an earlier call has not. It refuses lines of which any were paid under this `name`.
    pub async fn prepare_payout(&mut self, payout: &Payout, name: &str, from: Funding<'_>) -> Result<Plan, Error> {
        let (Funding { account, card, key, until, .. }, hash) = (from, payout.hash(name));
        let mut missing = Vec::new();
        for (part, lines) in payout.parts().enumerate() {
            match self.hold_of(reference_of(hash, part), from).await? {
                Some(id) => self.require_unused(Authority { account, id, key }).await?,
                None => missing.push((reference_of(hash, part), sum(lines))),
            }
        }
        // So that a payout which is too large locks nothing. One hold needs no such care.
        if missing.len() > 1 {
            let available = self.client.balance(account, &mut self.token, self.patience).await?.available();
            let mut needed = 0;
            for (reference, limit) in &missing {
                if self.hold_of(reference.clone(), from).await?.is_none() {
                    needed += u128::from(limit.0) + u128::from(DEPOSIT.0);
                }
            }
            if needed > available.0.into() {
                return Err(Error::Declined);
            }
        }
        for (reference, limit) in missing {
            let (payees, wanted) = (Vec::new(), reference.clone());
            let hold =
                Authorize { card, key: key.public(), payees, limit, period_s: 0, until, reserve: true, reference };
            match self.submit(new_operation(self.network, account, key.public(), hold.into()), key).await {
                // Another call has made it meanwhile.
                Err(Error::Declined | Error::Denied(_)) if self.hold_of(wanted.clone(), from).await?.is_some() => {}
                made => made?,
            }
        }
        // Only now is the archive known to have every hold that is older than ours.
        let plan = self.recover_plan(payout, name, from).await?;
        for &id in &plan.holds {
            self.require_unused(Authority { account, id, key }).await?;
        }
        Ok(plan)
    }

    /// The plan of a payout that was prepared, however far it has come. It makes no hold.
    pub async fn recover_plan(&mut self, payout: &Payout, name: &str, from: Funding<'_>) -> Result<Plan, Error> {
        let (hash, mut holds) = (payout.hash(name), Vec::new());
        for part in 0..payout.parts().count() {
            holds.push(self.hold_of(reference_of(hash, part), from).await?.ok_or(Error::NeverPrepared)?);
        }
        Ok(Plan::new(from.account, name, hash, holds))
    }

    /// The oldest. It closes any other, which a call has made that did not know of that one yet.
    async fn hold_of(&mut self, reference: Reference, from: Funding<'_>) -> Result<Option<OperationId>, Error> {
        let Funding { account, key, not_before, .. } = from;
        let listing = self.whole_list(not_before, move |archive, before, token| {
            archive.operations_by_reference(account, &reference, before, PAGE, token)
        });
        let mut holds = Vec::from_iter(listing.await?.iter().filter(|it| it.left(it.id).is_some()).map(|it| it.id));
        let oldest = holds.pop();
        for id in holds {
            self.close(Authority { account, id, key }).await?;
            // Age goes by block time, so across a move a later hold may pass for older than one that has paid.
            match self.standing(Authority { account, id, key }).await {
                Ok(spare) if spare.record.total > Amount::ZERO => return Err(Error::SeenBefore(id)),
                Ok(_) | Err(Error::WrongKey(_)) => {}
                Err(why) => return Err(why),
            }
        }
        Ok(oldest)
    }

    async fn require_unused(&mut self, hold: Authority<'_>) -> Result<(), Error> {
        let standing = self.standing(hold).await?;
        if standing.is_open && standing.record.total == Amount::ZERO { Ok(()) } else { Err(Error::SeenBefore(hold.id)) }
    }
}
