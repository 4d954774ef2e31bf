//! P16: charging for taps that were priced afterwards.

use crate::desk::Desk;
use crate::{Authority, Error, Office, past};
use protocol::{AccountAction, AccountOperation, Address, Amount, Denial, Leg, PublicKey, Reference, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Collected {
    /// By this call.
    pub debited: Amount,
    /// All that was ever debited under the authorization, but for another party's debits. It is more than was owed if the caller has lost taps.
    pub total: Amount,
    /// What the balance or the limit did not allow, or came after the authorization's end.
    pub outstanding: Amount,
    pub is_open: bool,
}

impl Office {
    /// Brings the authorization's total up to `owed`, or as near as it can. `owed` is the price of all the taps that were
    /// ever stored under it. If it is bound to payees, `payee` must be the only one.
    pub async fn collect(
        &mut self,
        under: Authority<'_>,
        payee: Address,
        owed: Amount,
        reference: &Reference,
    ) -> Result<Collected, Error> {
        self.collect_knowing(under, payee, owed, reference, &[]).await
    }

    /// The same for an office that lists all the keys that it has had. Without them, it fails if another key has debited
    /// under the mandate with another reference.
    pub async fn collect_knowing(
        &mut self,
        under: Authority<'_>,
        payee: Address,
        owed: Amount,
        reference: &Reference,
        own_keys: &[PublicKey],
    ) -> Result<Collected, Error> {
        let collected = self.debit_up_to(under, payee, owed, reference, own_keys).await?;
        self.repay_liens([payee], under.key).await;
        Ok(collected)
    }

    pub(crate) async fn debit_up_to(
        &mut self,
        under: Authority<'_>,
        payee: Address,
        owed: Amount,
        reference: &Reference,
        own_keys: &[PublicKey],
    ) -> Result<Collected, Error> {
        let mut desk = Desk::with_deadline(self);
        // Only a reading that follows a receipt of this call can say that something stays owed.
        let (mut debited, mut is_fresh) = (Amount::ZERO, false);
        loop {
            let standing = desk.standing(under).await?;
            standing.require_key(under.key)?;
            let (before, is_open) = (standing.record.total, standing.is_open);
            let is_anothers = !standing.record.is_lien() && standing.record.key != under.key.public();
            let foreign = match is_anothers || standing.has_had_another_key {
                true => desk.foreign_part(under, (payee, reference), own_keys).await?,
                false => Amount::ZERO,
            };
            let counted = before.0.saturating_sub(foreign.0);
            let due = Amount(owed.0.saturating_sub(counted));
            let was_fresh = std::mem::replace(&mut is_fresh, true);
            // If an old reading allows nothing, the ledger may know better.
            let is_worth_trying = is_open && !was_fresh && standing.spendable == Amount::ZERO;
            let amount = if is_worth_trying { due } else { due.min(standing.spendable) };
            if amount > Amount::ZERO {
                match desk.swap(under, before, Leg { payee, amount, reference: reference.clone() }).await {
                    Ok(true) => debited = Amount(debited.0 + amount.0),
                    Ok(false) | Err(Error::Declined | Error::Denied(Denial::OverLimit | Denial::Lapsed)) => continue,
                    Err(why) => return Err(why),
                }
            }
            let total = Amount(counted + amount.0);
            let outstanding = Amount(owed.0.saturating_sub(total.0));
            if outstanding == Amount::ZERO || !is_open || was_fresh {
                return Ok(Collected { debited, total, outstanding, is_open });
            }
        }
    }
}

impl Desk<'_> {
    /// C5: how much of a mandate's total has paid for something else. Its payer may have given it a key of its own.
    async fn foreign_part(
        &self,
        under: Authority<'_>,
        (payee, reference): (Address, &Reference),
        own_keys: &[PublicKey],
    ) -> Result<Amount, Error> {
        let (account, id, reference) = (under.account, under.id, reference.clone());
        let own = [own_keys, &[under.key.public()]].concat();
        let asking = self.ask(move |archive, token| {
            let (list, mut foreign) =
                (|before| archive.operations_under(account, id, before, past::PAGE, token), Vec::new());
            // What the archive no longer has is counted, or deleting old days would end every such mandate.
            past::walk(archive, Time::NEVER, list, |it| {
                let (signer, collects) = (it.operation.signer, is_collection(&it.operation, &reference));
                let counts = |leg: &&Leg| own.contains(&signer) || collects && leg.payee == payee;
                foreign.extend(it.operation.paying_legs().filter(|leg| !counts(leg)).map(|leg| (signer, leg.clone())));
                true
            })?;
            Ok(foreign)
        });
        let foreign = asking.await?;
        // What another payee got is in no doubt, whoever has signed it.
        match foreign.iter().find(|(_, leg)| leg.payee == payee) {
            Some(&(key, _)) if own_keys.is_empty() => Err(Error::OtherKey(Address(key))),
            _ => Ok(Amount(foreign.iter().map(|(_, leg)| leg.amount.0).sum())),
        }
    }
}

/// It cannot also pass for the payment of something else, whoever has signed it.
fn is_collection(operation: &AccountOperation, reference: &Reference) -> bool {
    let AccountAction::Debit(debit) = &operation.action else { return false };
    debit.expected.is_some()
        && debit.legs.iter().all(|leg| leg.reference == *reference || leg.reference.as_str().is_empty())
}
