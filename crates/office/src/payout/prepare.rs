//! Reserving a payout's money. Each part's hold has an idempotency key (I1), so a part gets one hold, whoever asks and how often.

use super::lines::sum;
use super::{Origin, Payout, Plan, key_of_hold, reference_of};
use crate::desk::Desk;
use crate::{Authority, Error, Office, Spender, past};
use client::ReadToken;
use protocol::{
    Address, Amount, Authorize, AuthorizeOnce, DEPOSIT, Denial, Hash, Idempotency, IdempotencyKey, MAX_HOLDS_OF_A_CARD,
    OperationId, Outcome, Past, Position, Rules, SecretKey, Time,
};
use std::time::Duration;

/// A plan can do without what only the archive knows, so it waits no longer for that.
const ORIGIN_PATIENCE: Duration = Duration::from_secs(5);

/// A hold, and where it was made, if that is known.
type Made = (OperationId, Option<Position>);

/// Whether some of a payout's holds have been made.
#[derive(Clone, Copy, PartialEq)]
enum Begun {
    /// Nor has its idempotency key been written.
    No,
    Perhaps,
}

fn hold_of_part(from: Spender<'_>, (hash, part): (Hash, usize), limit: Amount, until: Time) -> AuthorizeOnce {
    let (card, key, reference) = (from.under, from.key.public(), reference_of(hash, part));
    let terms = Authorize { card, key, payees: Vec::new(), limit, period_s: 0, until, reserve: true, reference };
    AuthorizeOnce { idempotency: Idempotency::new(key_of_hold(hash, part)), terms }
}

impl Office {
    /// Makes the holds that an earlier call has not. It refuses lines of which any were paid under this `name`.
    /// The holds are for the key that signs, and become overdue at `until`.
    pub async fn prepare_payout(
        &mut self,
        payout: &Payout,
        name: &str,
        from: Spender<'_>,
        until: Time,
    ) -> Result<Plan, Error> {
        let (mut desk, hash, mut holds) = (Desk::with_deadline(self), payout.hash(name), Vec::new());
        let sums = Vec::from_iter(payout.parts().map(sum));
        let hold_of = |part| hold_of_part(from, (hash, part), sums[part], until);
        if sums.len() > 1
            && let Err(lack) = desk.require_room(from, &sums, Begun::Perhaps).await
        {
            // The money may be gone because this payout has paid it.
            if let Some(first) = desk.hold_under(from, hold_of(0)).await? {
                desk.catch_up(from.account).await?;
                desk.require_unused(Authority { account: from.account, id: first, key: from.key }).await?;
            }
            return Err(lack);
        }
        for part in 0..sums.len() {
            let AuthorizeOnce { idempotency, terms } = hold_of(part);
            match desk.hold_once(from, idempotency, terms).await {
                Ok(hold) => holds.push(hold),
                Err(cause @ (Error::Declined | Error::Denied(_))) if part > 0 => {
                    let (holds, cause) = (holds.iter().map(|&(id, _)| id).collect(), Box::new(cause));
                    let reserved = Amount(sums[..part].iter().map(|it| it.0).sum());
                    return Err(Error::PartlyPrepared { holds, reserved, cause });
                }
                Err(why) => return Err(why),
            }
        }
        Ok(self.plan(from.account, (name, hash), holds).await)
    }

    /// The same with `key` as its name, which is then denied for any other lines (I1).
    pub async fn prepare_keyed_payout(
        &mut self,
        payout: &Payout,
        key: &str,
        from: Spender<'_>,
        until: Time,
    ) -> Result<Plan, Error> {
        // The ledger compares only the payees and the amount under a key. So the key goes to a hold that is closed at once, and
        // whose payee stands for the lines.
        let (mut desk, hash) = (Desk::with_deadline(self), payout.hash(key));
        let sums = Vec::from_iter(payout.parts().map(sum));
        let first = hold_of_part(from, (hash, 0), sums[0], until);
        let terms = Authorize {
            payees: vec![Address(SecretKey::from_seed(hash.0).public())],
            limit: Amount(1),
            reference: "payout key".parse().expect("it is short"),
            ..first.terms.clone()
        };
        let marker = AuthorizeOnce { idempotency: Idempotency::new(IdempotencyKey::of_text(key)), terms };
        let mut made = desk.hold_under(from, marker.clone()).await?;
        if made.is_none() {
            // A payout that is declined must not use its key up. One that was begun with the key as its name needs no room.
            let is_begun = desk.hold_under(from, first).await?.is_some();
            if !is_begun && let Err(lack) = desk.require_room(from, &sums, Begun::No).await {
                // Another run of this payout may have taken the room meanwhile.
                desk.hold_under(from, marker.clone()).await?.ok_or(lack)?;
            }
            let settlement = desk.settle(from.account, from.key, marker).await?;
            made = match (settlement.first(), settlement.outcome) {
                (Some(first), _) => Some(first),
                (_, Outcome::Done) => Some(settlement.id),
                (_, failure) => match Error::of_failure(failure) {
                    Error::Declined | Error::Denied(Denial::OverLimit | Denial::TooMany) if is_begun => None,
                    why => return Err(why),
                },
            };
        }
        if let Some(id) = made {
            desk.close(Authority { account: from.account, id, key: from.key }).await?;
        }
        self.prepare_payout(payout, key, from, until).await
    }

    /// The plan of a payout that was prepared, however far it has come. It finds the holds in the archive, and makes none.
    pub async fn recover_plan(&mut self, payout: &Payout, name: &str, account: Address) -> Result<Plan, Error> {
        let (mut desk, hash, mut holds) = (Desk::with_deadline(self), payout.hash(name), Vec::new());
        desk.catch_up(account).await?;
        for part in 0..payout.parts().count() {
            let reference = reference_of(hash, part);
            let found = desk.ask(move |archive, token| past::earlier_hold(archive, account, &reference, token));
            let hold = found.await?.ok_or(Error::NeverPrepared)?;
            holds.push((hold.id, Some(hold.settlement.position)));
        }
        Ok(self.plan(account, (name, hash), holds).await)
    }

    /// Fails unless all the plan's holds are open, unused and for this key.
    pub async fn require_unused(&mut self, plan: &Plan, from: Spender<'_>) -> Result<(), Error> {
        let mut desk = Desk::with_deadline(self);
        desk.catch_up(plan.account).await?;
        for &id in &plan.holds {
            desk.require_unused(Authority { account: plan.account, id, key: from.key }).await?;
        }
        Ok(())
    }

    async fn plan(&self, account: Address, (name, hash): (&str, Hash), holds: Vec<Made>) -> Plan {
        let mut hasty = Self { patience: self.patience.min(ORIGIN_PATIENCE), ..self.clone() };
        let (desk, mut blocks) = (Desk::with_deadline(&mut hasty), Vec::new());
        for &(id, mut made_at) in &holds {
            if made_at.is_none() {
                let found = desk.ask(move |archive, token| Ok(archive.opening_of(account, id, token)?)).await;
                made_at = found.ok().flatten().map(|it| it.settlement.position);
            }
            blocks.extend(made_at.map(|at| (at.shard, at.height)));
        }
        let holds = Vec::from_iter(holds.into_iter().map(|(id, _)| id));
        let origin = (blocks.len() == holds.len()).then(|| Origin::new(self.network, blocks, &holds));
        Plan::new(account, name, hash, holds, origin)
    }
}

impl Desk<'_> {
    /// The hold that was made under its key. It makes none: the ledger looks at the key first, and then denies one that has ended.
    async fn hold_under(&mut self, from: Spender<'_>, mut hold: AuthorizeOnce) -> Result<Option<OperationId>, Error> {
        hold.terms.until = Time(0);
        let settlement = self.settle(from.account, from.key, hold).await?;
        match (settlement.first(), settlement.outcome) {
            (Some(first), _) => Ok(Some(first)),
            (_, Outcome::Denied(Denial::Lapsed)) => Ok(None),
            (_, failure) => Err(Error::of_failure(failure)),
        }
    }

    async fn hold_once(&mut self, from: Spender<'_>, key: Idempotency, terms: Authorize) -> Result<Made, Error> {
        let (account, mut past) = (from.account, Past::Ask);
        // I6: a hold of format 5 has left no fingerprint, whatever the rules were. An archive that is at hand may show it.
        let mut found = match self.office.archive.genesis().rules() < Rules::KEYS {
            true => match self.earlier_hold(account, &terms, false).await {
                Err(Error::Archive(_) | Error::Gap(_)) => None,
                found => found?,
            },
            false => None,
        };
        let (id, made_at) = loop {
            if let Some(hold) = found {
                self.catch_up(account).await?;
                break hold;
            }
            let hold = AuthorizeOnce { idempotency: Idempotency { past, ..key }, terms: terms.clone() };
            let settlement = self.settle(account, from.key, hold).await?;
            let is_repeat = match (settlement.first(), settlement.outcome) {
                (Some(first), _) => break (first, None),
                (_, Outcome::Done) => return Ok((settlement.id, Some(settlement.position))),
                (_, Outcome::Denied(Denial::KeyReused)) => return Err(Error::SeenBefore),
                (_, Outcome::Denied(Denial::Repeated)) => true,
                (_, Outcome::Denied(Denial::Forgotten)) if past == Past::Ask => false,
                (_, failure) => return Err(Error::of_failure(failure)),
            };
            // It is from before rules 8, or may be. No archive of this network has what an earlier one did.
            if self.office.archive.continued_at().is_none() {
                (found, past) = (self.earlier_hold(account, &terms, true).await?, Past::Checked);
            }
            match (found, is_repeat, past) {
                (None, true, _) => return Err(Error::SeenBefore),
                (None, false, Past::Ask) => return Err(Error::Unreconciled),
                _ => {}
            }
        };
        self.require_unused(Authority { account, id, key: from.key }).await.map(|()| (id, made_at))
    }

    /// If it must be `whole`, it waits until the archive has all that the token has seen.
    async fn earlier_hold(&self, account: Address, terms: &Authorize, whole: bool) -> Result<Option<Made>, Error> {
        let (reference, none) = (terms.reference.clone(), ReadToken::default());
        let found = self.ask(move |archive, token| {
            past::earlier_hold(archive, account, &reference, if whole { token } else { &none })
        });
        Ok(found.await?.map(|hold| (hold.id, Some(hold.settlement.position))))
    }

    async fn require_unused(&mut self, Authority { account, id, key }: Authority<'_>) -> Result<(), Error> {
        let hold = self.read(account).await?.find(id).filter(|it| it.total == Amount::ZERO).ok_or(Error::SeenBefore)?;
        if hold.key == key.public() { Ok(()) } else { Err(Error::WrongKey(id)) }
    }

    /// So that a payout which cannot be prepared whole locks nothing. If it may be begun, a hold of a part's sum is taken for that part's.
    async fn require_room(&mut self, from: Spender<'_>, sums: &[Amount], begun: Begun) -> Result<(), Error> {
        let (proven, mut missing) = (self.catch_up(from.account).await?, sums.to_vec());
        let open = Vec::from_iter(proven.open().iter().filter(|it| !it.is_internal()));
        for hold in open.iter().filter(|it| it.reserve && begun == Begun::Perhaps) {
            missing.iter().position(|&sum| sum == hold.limit).map(|at| missing.swap_remove(at));
        }
        // I3: an account that pays for its keys pays a unit for that of each hold.
        let (count, pays_for_keys) = (missing.len(), proven.open().iter().any(|it| it.is_key_deposit()));
        let own_key = u64::from(pays_for_keys && begun == Begun::No);
        let sum = Amount(
            missing.iter().fold(own_key, |sum, it| it.0.saturating_add(sum).saturating_add(pays_for_keys.into())),
        );
        let card = from.under.and_then(|id| proven.find(id));
        let of_card = open.iter().filter(|it| card.is_some() && it.card == from.under).count();
        if card.is_some_and(|card| sum > card.remaining(proven.time())) {
            Err(Error::Denied(Denial::OverLimit))
        } else if count > protocol::Authorization::room(proven.open()) || of_card + count > MAX_HOLDS_OF_A_CARD {
            Err(Error::Denied(Denial::TooMany))
        } else if sum.checked_add(Amount(DEPOSIT.0 * count as u64)).is_none_or(|it| it > proven.available()) {
            Err(Error::Declined)
        } else {
            Ok(())
        }
    }
}
