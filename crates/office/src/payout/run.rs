//! Paying a payout's lines from its holds.

use super::lines::sum;
use super::{Line, Payout, Plan, key_of_debit};
use crate::desk::{Desk, Standing};
use crate::{Authority, Error, Office};
use archive::{Archive, ArchivedOperation, Cursor};
use futures_util::future::join_all;
use protocol::{Amount, Authorization, Debit, Denial, Hash, Idempotency, MAX_LEGS, Outcome, Past, Pay, SecretKey};

/// A debit's key lapses before its hold's, so that lines which can be prepared again can also be paid again.
const KEY_DAYS: u16 = 365;
const PROOFS_AT_ONCE: usize = 32;

impl Office {
    /// Pays the lines that are not paid yet. It returns those that never will be, since their hold was closed first.
    /// `progress` is told of each number of lines that are proven paid.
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
        let mut parts = Vec::from_iter(parts.map(|(number, (hold, lines))| Part::new(plan.hash, number, hold, lines)));
        let ended =
            join_all(parts.iter_mut().zip(&mut offices).map(|(part, office)| part.run(office, &progress))).await;
        offices.iter().for_each(|office| self.token.merge(&office.token));
        if plan.blocks_in(self.network).is_empty() {
            self.repay_liens(payout.lines().iter().map(|line| line.leg.payee), key).await;
        }
        let lines = payout.lines().len();
        let paid = lines - parts.iter().flat_map(Part::unproven_lines).count();
        let (mut unpaid, mut unknown, mut cause) = (Vec::new(), Vec::new(), None);
        for (ended, part) in ended.into_iter().zip(&parts) {
            let Ended { left, doubt } = match ended {
                Ok(ended) => ended,
                Err(why) if paid == 0 => return Err(why),
                Err(why) => return Err(Error::PartlyPaid { paid, lines, cause: Box::new(why) }),
            };
            let unproven = Vec::from_iter(part.unproven_lines());
            unknown.extend(unproven[..unproven.len() - left.len()].iter().map(|line| line.number));
            unpaid.extend(left);
            cause = doubt.map(Box::new).or(cause);
        }
        unpaid.sort_by_key(|line| line.number);
        unknown.sort_unstable();
        if let Some(cause) = cause {
            let unpaid = unpaid.iter().map(|line| line.number).collect();
            return Err(Error::Unfinished { paid, unpaid, unknown, cause });
        }
        Ok(unpaid)
    }
}

/// What is left of a part when no run can pay more of it.
struct Ended<'a> {
    /// Its last lines, if its hold was closed before them.
    left: &'a [Line],
    /// Why other lines have no proof.
    doubt: Option<Error>,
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
    /// The hold's total before each debit, and after the last.
    totals: Vec<Amount>,
    /// How many debits the hold's total has gone past. Something else may have raised it, so that proves none of them.
    passed: usize,
    /// For each debit, whether its receipt or its key shows that it was paid.
    proven: Vec<bool>,
}

impl<'a, 'k> Part<'a, 'k> {
    fn new(hash: Hash, number: usize, hold: Authority<'k>, lines: &'a [Line]) -> Self {
        let mut totals = vec![Amount::ZERO];
        lines.chunks(MAX_LEGS).for_each(|next| totals.push(Amount(totals[totals.len() - 1].0 + sum(next).0)));
        Self { hash, number, hold, lines, passed: 0, proven: vec![false; totals.len() - 1], totals }
    }

    fn unproven_lines(&self) -> impl Iterator<Item = &'a Line> {
        self.lines.chunks(MAX_LEGS).zip(&self.proven).filter(|(_, proven)| !**proven).flat_map(|(lines, _)| lines)
    }

    async fn run(&mut self, office: &mut Office, progress: &impl Fn(usize)) -> Result<Ended<'a>, Error> {
        let mut desk = Desk::without_deadline(office);
        let (left, doubt) = match self.pay_rest(&mut desk, progress).await {
            Ok(()) => (&self.lines[self.lines.len().min(self.passed * MAX_LEGS)..], None),
            // Running it again would end the same way, so these must not hide what became of the other lines.
            Err(
                why @ (Error::NoSuchAuthorization(_)
                | Error::NotCarriedOver(_)
                | Error::Tampered(_)
                | Error::Archive(archive::Error::Gap { .. } | archive::Error::Deleted { .. })),
            ) => (&[][..], Some(why)),
            Err(why) => return Err(why),
        };
        self.prove_by_keys(&mut desk, progress).await?;
        let unproven = self.prove_by_receipts(&mut desk, progress).await.err();
        desk.observe_payments_of(self.hold.account).await?;
        Ok(Ended { left, doubt: doubt.or(unproven) })
    }

    /// Until the hold is gone.
    async fn pay_rest(&mut self, desk: &mut Desk<'_>, progress: &impl Fn(usize)) -> Result<(), Error> {
        let (hold, count, mut repeated) = (self.hold, self.proven.len(), None);
        while self.passed < count {
            let standing = match desk.read(hold.account).await?.find(hold.id) {
                Some(record) => Standing { record, is_open: true, has_had_another_key: false, spendable: Amount::ZERO },
                // The last debit closes the hold, which its key shows with no archive.
                None if self.pay(desk, count - 1).await? != Debited::No && self.is_gone(desk).await? => {
                    self.passed = count;
                    self.prove(count - 1, progress);
                    break;
                }
                None => desk.standing(hold).await?,
            };
            standing.require_key(hold.key)?;
            let Authorization { total, limit, .. } = standing.record;
            let is_first_look = self.passed == 0;
            self.passed = self.passed.max(self.totals.partition_point(|&it| it <= total) - 1);
            if (total, limit) != (self.totals[self.passed], self.totals[count]) || repeated == Some(self.passed) {
                return Err(Error::Tampered(hold.id));
            }
            // While the hold is open, the ledger shows its present key what other signers have paid.
            if is_first_look && standing.is_open {
                self.prove_by_keys(desk, progress).await?;
            }
            while self.passed < count {
                match self.pay(desk, self.passed).await? {
                    Debited::No => break,
                    // Another run has paid it, which the hold's total must then show.
                    Debited::Before if standing.is_open => {
                        repeated = Some(self.passed);
                        break;
                    }
                    // A closed hold's total is the archive's word. If that is too low, the next debit is a repeat.
                    Debited::Now | Debited::Before => {
                        self.passed += 1;
                        self.prove(self.passed - 1, progress);
                    }
                }
            }
            if !standing.is_open && self.is_gone(desk).await? {
                break;
            }
        }
        Ok(())
    }

    fn prove(&mut self, debit: usize, progress: &impl Fn(usize)) {
        if !std::mem::replace(&mut self.proven[debit], true) {
            progress(self.lines_of(debit).len());
        }
    }

    fn unproven(&self) -> impl Iterator<Item = usize> {
        (0..self.passed).filter(|&debit| !self.proven[debit])
    }

    /// Sends those debits again. The hold is past the total that they expect, so they can only be repeats, or denied.
    async fn prove_by_keys(&mut self, desk: &mut Desk<'_>, progress: &impl Fn(usize)) -> Result<(), Error> {
        for debits in Vec::from_iter(self.unproven()).chunks(PROOFS_AT_ONCE) {
            let (part, mut offices) = (&*self, vec![desk.office.clone(); debits.len()]);
            let ask = async |(&debit, office)| part.pay(&mut Desk::without_deadline(office), debit).await;
            let answers = join_all(debits.iter().zip(&mut offices).map(ask)).await;
            offices.iter().for_each(|office| desk.office.token.merge(&office.token));
            for (&debit, answer) in debits.iter().zip(answers) {
                if answer? != Debited::No {
                    self.prove(debit, progress);
                }
            }
        }
        Ok(())
    }

    /// For debits that had no key, or whose key the ledger does not show to this signer. Fails unless it proves them all.
    async fn prove_by_receipts(&mut self, desk: &mut Desk<'_>, progress: &impl Fn(usize)) -> Result<(), Error> {
        let (Authority { account, id, .. }, mut cursor) = (self.hold, Cursor::END);
        while self.unproven().next().is_some() {
            let list = move |archive: &Archive, token: &_| {
                Ok(archive.operations_under(account, id, cursor, PROOFS_AT_ONCE as u32, token)?)
            };
            let page = desk.ask(list).await?;
            let (debits, rows): (Vec<_>, Vec<_>) =
                page.items.into_iter().filter_map(|row| Some((self.number_of(&row)?, row))).unzip();
            desk.ask(move |archive, _| Ok(rows.iter().try_for_each(|it| archive.operation_receipt(it).map(drop))?))
                .await?;
            debits.into_iter().for_each(|debit| self.prove(debit, progress));
            match (page.next, page.freshness.whole_since) {
                _ if self.unproven().next().is_none() => {}
                (Some(next), _) => cursor = next,
                _ if desk.office.archive.continued_at().is_some() => return Err(Error::DebitedEarlier(id)),
                (None, Some(end)) => return Err(Error::Gap(end)),
                (None, None) => return Err(Error::Tampered(id)),
            }
        }
        Ok(())
    }

    /// None unless it has paid what one of the unproven debits pays, in that one's place.
    fn number_of(&self, row: &ArchivedOperation) -> Option<usize> {
        let paid = row.operation.action.debit().filter(|_| row.settlement.outcome.is_success())?;
        let debit = self.totals[..self.passed].binary_search(&paid.expected?).ok()?;
        let is_it = (row.operation.account, paid.authorization) == (self.hold.account, Some(self.hold.id))
            && paid
                .legs
                .iter()
                .map(|it| (it.payee, it.amount))
                .eq(self.lines_of(debit).iter().map(|it| (it.leg.payee, it.leg.amount)));
        (is_it && !self.proven[debit]).then_some(debit)
    }

    async fn is_gone(&self, desk: &mut Desk<'_>) -> Result<bool, Error> {
        Ok(desk.read(self.hold.account).await?.find(self.hold.id).is_none())
    }

    fn lines_of(&self, debit: usize) -> &'a [Line] {
        &self.lines[debit * MAX_LEGS..self.lines.len().min((debit + 1) * MAX_LEGS)]
    }

    async fn pay(&self, desk: &mut Desk<'_>, number: usize) -> Result<Debited, Error> {
        let (Authority { account, id, key }, close) = (self.hold, number + 1 == self.proven.len());
        let legs = self.lines_of(number).iter().map(|it| it.leg.clone()).collect();
        let debit = Debit { authorization: Some(id), expected: Some(self.totals[number]), close, legs };
        let idempotency =
            Idempotency { key: key_of_debit(self.hash, self.number, number), days: KEY_DAYS, past: Past::Checked };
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
