//! Reserving a payout's money. Each part's hold bears the payout's hash, and the oldest that does is the part's for ever.

use super::lines::sum;
use super::{Origin, Payout, Plan, reference_of};
use crate::desk::{Desk, Proven, Standing};
use crate::{Authority, Error, Office};
use archive::ArchivedOperation;
use client::new_operation;
use protocol::{
    AccountOperation, Address, Amount, Authorize, DEFAULT_LIFETIME, DEPOSIT, Denial, Hash, MAX_AUTHORIZATIONS,
    MAX_HOLDS_OF_A_CARD, OperationId, SecretKey, Time,
};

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
    /// The caller's word that the lines were not prepared before this time. The archive may then lack older blocks,
    /// and the network may have been recovered before it.
    pub not_before: Time,
}

struct Part {
    sum: Amount,
    /// With the operation that made it.
    hold: Option<(Standing, ArchivedOperation)>,
}

struct Preparation<'a> {
    desk: Desk<'a>,
    from: Funding<'a>,
    hash: Hash,
    parts: Vec<Part>,
}

impl Office {
    /// Makes the holds that an earlier call has not. It refuses lines of which any were paid under this `name`.
    pub async fn prepare_payout(&mut self, payout: &Payout, name: &str, from: Funding<'_>) -> Result<Plan, Error> {
        let mut preparation = Preparation::new(self, payout, name, from);
        preparation.require_no_recovery()?;
        preparation.desk.barrier(from.account, from.key).await?;
        let mut made: Vec<usize> = Vec::new();
        loop {
            let proven = preparation.survey().await?;
            if made.iter().any(|&part| preparation.parts[part].hold.is_none()) {
                return Err(Error::hidden("a hold of this payout"));
            }
            let making = match (preparation.require_unused(), preparation.plan(name)) {
                (Err(why), _) => Err(why),
                (Ok(()), Some(plan)) => return Ok(plan),
                (Ok(()), None) => preparation.make_holds(&proven, made.first() == Some(&0)).await,
            };
            made = match making {
                Ok(made) => made,
                Err(why) => vec![preparation.find_unlisted(preparation.stopped_by(why)).await?],
            };
        }
    }

    /// The plan of a payout that was prepared, however far it has come. It makes no hold.
    pub async fn recover_plan(&mut self, payout: &Payout, name: &str, from: Funding<'_>) -> Result<Plan, Error> {
        let mut preparation = Preparation::new(self, payout, name, from);
        preparation.desk.barrier(from.account, from.key).await?;
        preparation.survey().await?;
        preparation.plan(name).map_or_else(|| preparation.require_no_recovery().and(Err(Error::NeverPrepared)), Ok)
    }
}

impl<'a> Preparation<'a> {
    fn new(office: &'a mut Office, payout: &Payout, name: &str, from: Funding<'a>) -> Self {
        let parts = payout.parts().map(|lines| Part { sum: sum(lines), hold: None }).collect();
        Self { from, hash: payout.hash(name), parts, desk: Desk::with_deadline(office) }
    }

    fn holds(&self) -> impl Iterator<Item = &Standing> {
        self.parts.iter().filter_map(|part| Some(&part.hold.as_ref()?.0))
    }

    fn is_complete(&self) -> bool {
        self.parts.iter().all(|part| part.hold.is_some())
    }

    fn plan(&self, name: &str) -> Option<Plan> {
        let made = self.parts.iter().flat_map(|part| &part.hold).map(|(_, it)| (it.id, it.settlement.position));
        let (holds, blocks): (Vec<_>, _) = made.map(|(id, at)| (id, (at.shard, at.height))).unzip();
        let origin = Origin::new(self.desk.office.network, blocks, &holds);
        self.is_complete().then(|| Plan::new(self.from.account, name, self.hash, holds, Some(origin)))
    }

    fn require_no_recovery(&self) -> Result<(), Error> {
        let opened = self.desk.office.archive.continued_at().filter(|&opened| opened > self.from.not_before);
        opened.map_or(Ok(()), |opened| Err(Error::MayBeOldPayout { opened }))
    }

    /// Finds each part's hold. It closes any other, which a call has made that did not know of that one yet, and returns a
    /// reading from after that.
    async fn survey(&mut self) -> Result<Proven, Error> {
        let Funding { account, key, not_before, .. } = self.from;
        let since = not_before.max(self.desk.office.archive.continued_at().unwrap_or_default());
        loop {
            let (proven, mut is_outdated) = (self.desk.read(account).await?, false);
            for part in 0..self.parts.len() {
                let mut listed = self.desk.authorized(&proven, reference_of(self.hash, part), since).await?;
                let Some(oldest) = listed.pop() else { continue };
                for spare in listed {
                    self.close_spare(spare.id, oldest.id).await?;
                    is_outdated |= proven.find(spare.id).is_some_and(|it| it.reserve && it.key == key.public());
                }
                let standing = self.desk.standing(Authority { account, id: oldest.id, key }).await?;
                if !standing.is_open {
                    // The ledger would know no debit of a hold that the archive has made up.
                    self.desk.verify(oldest.clone().into()).await?;
                }
                self.parts[part].hold = Some((standing, oldest));
            }
            if !is_outdated {
                return Ok(proven);
            }
        }
    }

    /// A list goes by block time, so across a move the spare may be the older of the two, and be in a plan.
    async fn close_spare(&mut self, id: OperationId, oldest: OperationId) -> Result<(), Error> {
        let spare = Authority { account: self.from.account, id, key: self.from.key };
        let mut standing = self.desk.standing(spare).await?;
        if standing.is_open && standing.record.total == Amount::ZERO {
            self.desk.close(spare).await?;
            let proven = self.desk.read(spare.account).await?;
            if proven.open().iter().skip_while(|it| it.id != id).any(|it| it.id == oldest) {
                return Err(Error::WrongKey(id));
            }
            standing = self.desk.standing(spare).await?;
        }
        if standing.record.total == Amount::ZERO { Ok(()) } else { Err(Error::SeenBefore(id)) }
    }

    fn require_unused(&self) -> Result<(), Error> {
        let used = self.holds().find(|it| it.record.total > Amount::ZERO);
        match used.or_else(|| self.holds().find(|it| !it.is_open)) {
            Some(closed) if used.is_none() && !self.is_complete() => Err(Error::Abandoned(closed.record.id)),
            Some(hold) => Err(Error::SeenBefore(hold.record.id)),
            None => self.holds().try_for_each(|it| it.require_key(self.from.key)),
        }
    }

    /// Makes some of those that are missing, and returns the parts that now have one.
    ///
    /// The first part's comes alone. Calls that race for it take the others' nonce and times from the one that has won, so
    /// they sign the same operations, which count once against the card's limit and its 8 holds.
    async fn make_holds(&mut self, proven: &Proven, has_made_first: bool) -> Result<Vec<usize>, Error> {
        self.require_room(proven)?;
        let (Funding { key, until, .. }, mut made) = (self.from, Vec::new());
        let (first, soon) = (self.parts[0].hold.as_ref(), archive::calendar::now() + DEFAULT_LIFETIME / 2);
        let model = first.filter(|(_, it)| has_made_first && it.operation.expiry > soon);
        let until = model.map_or(until, |(it, _)| it.record.until);
        let missing = self.parts.iter().enumerate().filter(|(_, it)| it.hold.is_none());
        for (part, _) in missing.take(if first.is_some() { usize::MAX } else { 1 }) {
            let mut hold = self.hold_of(part, until);
            if let Some((_, model)) = model {
                (hold.nonce, hold.expiry) = (model.operation.nonce, model.operation.expiry);
            }
            match self.desk.submit(hold, key).await {
                // M10: a part has one hold, whichever call has made it.
                Ok(()) | Err(Error::Denied(Denial::Repeated)) => made.push(part),
                // The next survey finds those that were made, and whether there is room for more.
                Err(Error::Denied(_)) if !made.is_empty() => break,
                Err(Error::Declined | Error::Denied(Denial::OverLimit | Denial::TooMany)) => break,
                Err(Error::Expired) if model.is_some() => break,
                Err(why) => return Err(why),
            }
        }
        Ok(made)
    }

    /// `refusal` may say that no line is paid, since a part has no hold. So the ledger is asked for one that has lapsed, which it
    /// can only deny. Returns that part if it has a hold after all.
    async fn find_unlisted(&mut self, refusal: Error) -> Result<usize, Error> {
        let missing = self.parts.iter().position(|it| it.hold.is_none());
        let (Error::Abandoned(_) | Error::PartlyPrepared { .. }, Some(part)) = (&refusal, missing) else {
            return Err(refusal);
        };
        match (self.desk.submit(self.hold_of(part, Time(0)), self.from.key).await, refusal) {
            (Ok(()) | Err(Error::Denied(Denial::Repeated)), _) => Ok(part),
            (Err(Error::Denied(Denial::Lapsed)), refusal) => Err(refusal),
            // The ledger tells a stranger nothing.
            (Err(Error::Denied(_)), Error::PartlyPrepared { holds, cause, .. }) => {
                Err(Error::Unconfirmed { holds, cause })
            }
            (Err(why), _) => Err(why),
        }
    }

    fn hold_of(&self, part: usize, until: Time) -> AccountOperation {
        let (Funding { account, card, key, not_before, .. }, limit) = (self.from, self.parts[part].sum);
        let (key, payees, reference) = (key.public(), Vec::new(), reference_of(self.hash, part));
        let terms = Authorize { card, key, payees, limit, period_s: 0, until, reserve: true, reference };
        self.desk.numbered(new_operation(self.desk.office.network, account, key, terms.into()), 0, not_before)
    }

    /// So that a payout which cannot be prepared whole locks nothing.
    fn require_room(&self, proven: &Proven) -> Result<(), Error> {
        let missing = self.parts.iter().filter(|part| part.hold.is_none());
        let (count, sum) = (missing.clone().count(), Amount(missing.map(|part| part.sum.0).sum()));
        let card = self.from.card.and_then(|id| proven.find(id));
        let of_card = proven.open().iter().filter(|it| card.is_some() && it.card == self.from.card).count();
        if card.is_some_and(|card| sum > card.remaining(proven.time())) {
            Err(Error::Denied(Denial::OverLimit))
        } else if proven.open().len() + count > MAX_AUTHORIZATIONS || of_card + count > MAX_HOLDS_OF_A_CARD {
            Err(Error::Denied(Denial::TooMany))
        } else if sum.checked_add(Amount(DEPOSIT.0 * count as u64)).is_none_or(|it| it > proven.available()) {
            Err(Error::Declined)
        } else {
            Ok(())
        }
    }

    /// A refusal names the holds that stay.
    fn stopped_by(&self, cause: Error) -> Error {
        let holds = Vec::from_iter(self.holds().map(|it| it.record.id));
        if holds.is_empty() || !matches!(cause, Error::Declined | Error::Denied(_)) {
            return cause;
        }
        let reserved = Amount(self.holds().map(|it| it.record.limit.0).fold(0, u64::saturating_add));
        Error::PartlyPrepared { holds, reserved, cause: Box::new(cause) }
    }
}
