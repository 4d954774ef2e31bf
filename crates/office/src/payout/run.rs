//! Paying a payout's lines from its holds.

use super::lines::sum;
use super::{Line, Payout, Plan, key_of_debit};
use crate::desk::Desk;
use crate::{Authority, Error, Office};
use futures_util::future::join_all;
use protocol::{Amount, Debit, Denial, Hash, Idempotency, MAX_LEGS, Outcome, Pay, SecretKey};

impl Office {
    /// Pays the lines that are not paid yet. It returns those that never will be, since their hold was closed first.
    /// `progress` is told of each number of lines that are found paid, or get paid.
    pub async fn run_payout<'a>(
        &mut self,
        payout: &'a Payout,
        plan: &Plan,
        key: &SecretKey,
        progress: impl Fn(usize),
    ) -> Result<Vec<&'a Line>, Error> {
        if !plan.is_for(payout) {
            return Err(Error::Edited);
        }
        let mut offices = vec![self.clone(); plan.holds.len()];
        let holds = plan.holds.iter().map(|&id| Authority { account: plan.account, id, key });
        let parts = holds.zip(payout.parts()).enumerate();
        let parts = parts.map(|(number, (hold, lines))| Part { hash: plan.hash, number, hold, lines });
        let ended = join_all(parts.zip(&mut offices).map(|(part, office)| part.run(office, &progress))).await;
        offices.iter().for_each(|office| self.token.merge(&office.token));
        if plan.blocks_in(self.network).is_empty() {
            self.repay_liens(payout.lines().iter().map(|line| line.leg.payee), key).await;
        }
        let (mut unpaid, mut unknown, mut cause) = (Vec::new(), Vec::new(), None);
        for (ended, lines) in ended.into_iter().zip(payout.parts()) {
            match ended {
                // Running it again would end the same way, so these must not hide what became of the other holds.
                Err(
                    why @ (Error::NoSuchAuthorization(_)
                    | Error::NotCarriedOver(_)
                    | Error::Tampered(_)
                    | Error::Archive(archive::Error::Gap { .. })),
                ) => {
                    unknown.extend(lines.iter().map(|line| line.number));
                    cause = Some(Box::new(why));
                }
                left => unpaid.extend(left?),
            }
        }
        unpaid.sort_by_key(|line| line.number);
        unknown.sort_unstable();
        if let Some(cause) = cause {
            let paid = payout.lines().len() - unpaid.len() - unknown.len();
            let unpaid = unpaid.iter().map(|line| line.number).collect();
            return Err(Error::Unfinished { paid, unpaid, unknown, cause });
        }
        Ok(unpaid)
    }
}

/// The lines of one hold. Each debit pays the next 8, and has an idempotency key.
struct Part<'a, 'k> {
    hash: Hash,
    number: usize,
    hold: Authority<'k>,
    lines: &'a [Line],
}

impl<'a> Part<'a, '_> {
    /// Returns the lines that stay unpaid.
    async fn run(self, office: &mut Office, progress: &impl Fn(usize)) -> Result<&'a [Line], Error> {
        let (mut desk, Self { hold, lines, .. }) = (Desk::without_deadline(office), &self);
        // A hold that is gone has mostly paid all its lines, which the key of its last debit proves with no archive.
        let last = (lines.len() - 1) / MAX_LEGS * MAX_LEGS;
        if desk.read(hold.account).await?.find(hold.id).is_none()
            && self.pay(&mut desk, last, sum(&lines[..last])).await?
        {
            progress(lines.len());
            return desk.observe_payments_of(hold.account).await.map(|()| &[][..]);
        }
        let (mut paid, mut total) = (0, Amount::ZERO);
        let advance = |paid: &mut usize, total: &mut Amount| {
            let next = self.next_after(*paid);
            (*paid, *total) = (*paid + next.len(), Amount(total.0 + sum(next).0));
            progress(next.len());
        };
        while paid < lines.len() {
            let standing = desk.standing(*hold).await?;
            standing.require_key(hold.key)?;
            while total < standing.record.total && paid < lines.len() {
                advance(&mut paid, &mut total);
            }
            if (standing.record.total, standing.record.limit) != (total, sum(lines)) {
                return Err(Error::Tampered(hold.id));
            }
            // A closed hold's total is the archive's word. If that is too low, the next debit is a repeat.
            while paid < lines.len() && self.pay(&mut desk, paid, total).await? {
                advance(&mut paid, &mut total);
            }
            if !standing.is_open && desk.read(hold.account).await?.find(hold.id).is_none() {
                break;
            }
        }
        desk.observe_payments_of(hold.account).await.map(|()| &lines[paid..])
    }

    fn next_after(&self, paid: usize) -> &'a [Line] {
        &self.lines[paid..self.lines.len().min(paid + MAX_LEGS)]
    }

    /// Whether the lines that follow the first `paid`, whose sum is `total`, are paid now or were before. False if the hold
    /// is closed, or has another total.
    async fn pay(&self, desk: &mut Desk<'_>, paid: usize, total: Amount) -> Result<bool, Error> {
        let (Authority { account, id, key }, lines) = (self.hold, self.next_after(paid));
        let (legs, close) = (lines.iter().map(|it| it.leg.clone()).collect(), paid + lines.len() == self.lines.len());
        let debit = Debit { authorization: Some(id), expected: Some(total), close, legs };
        let idempotency = Idempotency::new(key_of_debit(self.hash, self.number, paid / MAX_LEGS));
        let mut outcome =
            desk.settle(account, key, Pay { idempotency, all: false, debit: debit.clone() }).await?.outcome;
        // I3: the hold has the lines' money, but maybe none for a key. `expected` still pays them once.
        if let Outcome::Declined | Outcome::Denied(Denial::TooManyKeys) = outcome {
            outcome = desk.settle(account, key, debit).await?.outcome;
        }
        match outcome {
            Outcome::Paid(_) | Outcome::Denied(Denial::RepeatOf(_)) => Ok(true),
            Outcome::Denied(Denial::UnexpectedTotal | Denial::NotAuthorized) => Ok(false),
            failure => Err(Error::of_failure(failure)),
        }
    }
}
