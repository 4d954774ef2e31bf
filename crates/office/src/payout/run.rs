//! Paying a payout's lines from its holds.

use super::lines::sum;
use super::{Line, Payout, Plan, key_of_debit};
use crate::desk::{Desk, Standing};
use crate::{Authority, Error, Office};
use futures_util::future::join_all;
use protocol::{Amount, Debit, Denial, Hash, Idempotency, MAX_LEGS, Outcome, Past, Pay, SecretKey};

/// A debit's key lapses before its hold's, so that lines which can be prepared again can also be paid again.
const KEY_DAYS: u16 = 365;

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
                    | Error::Archive(archive::Error::Gap { .. } | archive::Error::Deleted { .. })),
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

#[derive(PartialEq)]
enum Debited {
    Now,
    Before,
    /// The hold is closed, or has another total.
    No,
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
        let (mut paid, mut total, mut repeated_at) = (0, Amount::ZERO, None);
        let advance = |paid: &mut usize, total: &mut Amount| {
            let next = self.next_after(*paid);
            (*paid, *total) = (*paid + next.len(), Amount(total.0 + sum(next).0));
            progress(next.len());
        };
        while paid < lines.len() {
            let standing = match desk.read(hold.account).await?.find(hold.id) {
                Some(record) => Standing { record, is_open: true, spendable: Amount::ZERO },
                None if self.has_paid_all(&mut desk).await? => {
                    progress(lines.len() - paid);
                    paid = lines.len();
                    break;
                }
                None => desk.standing(*hold).await?,
            };
            standing.require_key(hold.key)?;
            while total < standing.record.total && paid < lines.len() {
                advance(&mut paid, &mut total);
            }
            if (standing.record.total, standing.record.limit) != (total, sum(lines)) || repeated_at == Some(total) {
                return Err(Error::Tampered(hold.id));
            }
            while paid < lines.len() {
                match self.pay(&mut desk, paid, total).await? {
                    Debited::No => break,
                    // Another run has paid it, which the hold's total must then show.
                    Debited::Before if standing.is_open => {
                        repeated_at = Some(total);
                        break;
                    }
                    // A closed hold's total is the archive's word. If that is too low, the next debit is a repeat.
                    Debited::Now | Debited::Before => advance(&mut paid, &mut total),
                }
            }
            if !standing.is_open && self.is_gone(&mut desk).await? {
                break;
            }
        }
        desk.observe_payments_of(hold.account).await.map(|()| &lines[paid..])
    }

    /// A hold that is gone has mostly paid all its lines, which the key of its last debit proves with no archive.
    async fn has_paid_all(&self, desk: &mut Desk<'_>) -> Result<bool, Error> {
        let last = (self.lines.len() - 1) / MAX_LEGS * MAX_LEGS;
        Ok(self.pay(desk, last, sum(&self.lines[..last])).await? != Debited::No && self.is_gone(desk).await?)
    }

    async fn is_gone(&self, desk: &mut Desk<'_>) -> Result<bool, Error> {
        Ok(desk.read(self.hold.account).await?.find(self.hold.id).is_none())
    }

    fn next_after(&self, paid: usize) -> &'a [Line] {
        &self.lines[paid..self.lines.len().min(paid + MAX_LEGS)]
    }

    /// The lines that follow the first `paid`, whose sum is `total`.
    async fn pay(&self, desk: &mut Desk<'_>, paid: usize, total: Amount) -> Result<Debited, Error> {
        let (Authority { account, id, key }, lines) = (self.hold, self.next_after(paid));
        let (legs, close) = (lines.iter().map(|it| it.leg.clone()).collect(), paid + lines.len() == self.lines.len());
        let debit = Debit { authorization: Some(id), expected: Some(total), close, legs };
        let idempotency = Idempotency {
            key: key_of_debit(self.hash, self.number, paid / MAX_LEGS),
            days: KEY_DAYS,
            past: Past::Checked,
        };
        let mut outcome =
            desk.settle(account, key, Pay { idempotency, all: false, debit: debit.clone() }).await?.outcome;
        // I3: the hold has the lines' money, but maybe none for a key. `expected` still pays them once.
        if let Outcome::Declined | Outcome::Denied(Denial::TooManyKeys) = outcome {
            outcome = desk.settle(account, key, debit).await?.outcome;
        }
        match outcome {
            Outcome::Paid(_) => Ok(Debited::Now),
            Outcome::Denied(Denial::RepeatOf(_)) => Ok(Debited::Before),
            Outcome::Denied(Denial::UnexpectedTotal | Denial::NotAuthorized) => Ok(Debited::No),
            failure => Err(Error::of_failure(failure)),
        }
    }
}
