//! Paying a payout's lines from its holds.

use super::lines::sum;
use super::{Line, Payout, Plan, reference_of};
use crate::desk::Desk;
use crate::{Authority, Error, Office};
use futures_util::future::join_all;
use protocol::{Amount, Denial, MAX_LEGS, SecretKey, Serial, Time};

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
        let parts = offices.iter_mut().zip(holds).zip(payout.parts());
        let ended = join_all(parts.map(|((office, hold), lines)| office.run_part(hold, lines, &progress))).await;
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
                    | Error::Forgotten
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
        // The lines' fate is settled, and a spare that stays is released when it is overdue.
        let _ = self.close_spares(payout, plan, key).await;
        Ok(unpaid)
    }

    /// A hold of a `prepare` that was killed in an outage can arrive after the plan is written.
    async fn close_spares(&mut self, payout: &Payout, plan: &Plan, key: &SecretKey) -> Result<(), Error> {
        let (mut desk, account) = (Desk::with_deadline(self), plan.account);
        let proven = desk.read(account).await?;
        for (part, lines) in payout.parts().enumerate() {
            let terms = (key.public(), sum(lines), Amount::ZERO);
            let alike = Vec::from_iter(proven.open().iter().filter(|it| (it.key, it.limit, it.total) == terms));
            if alike.is_empty() {
                continue;
            }
            for listed in desk.authorized(&proven, reference_of(plan.hash, part), proven.time()).await? {
                if alike.iter().any(|it| it.id == listed.id) {
                    desk.close(Authority { account, id: listed.id, key }).await?;
                }
            }
        }
        Ok(())
    }

    async fn run_part<'a>(
        &mut self,
        hold: Authority<'_>,
        lines: &'a [Line],
        progress: &impl Fn(usize),
    ) -> Result<&'a [Line], Error> {
        let (mut desk, mut left, mut total) = (Desk::without_deadline(self), lines, Amount::ZERO);
        let next_of = |left: &'a [Line]| &left[..left.len().min(MAX_LEGS)];
        let advance = |left: &mut &'a [Line], total: &mut Amount| {
            let paid = next_of(left);
            (*left, *total) = (&left[paid.len()..], Amount(total.0 + sum(paid).0));
            progress(paid.len());
        };
        let debit = |desk: &Desk, left: &[Line], total, since| {
            let legs = left.iter().take(MAX_LEGS).map(|line| line.leg.clone()).collect();
            let debit = desk.debit_of(hold, total, left.len() <= MAX_LEGS, legs);
            match u16::try_from((lines.len() - left.len()) / MAX_LEGS) {
                Ok(number) if number < Serial::PROBE => desk.numbered(debit, number, since),
                _ => debit,
            }
        };
        while !left.is_empty() {
            let standing = desk.standing(hold).await?;
            standing.require_key(hold.key)?;
            while total < standing.record.total && !left.is_empty() {
                advance(&mut left, &mut total);
            }
            if (standing.record.total, standing.record.limit) != (total, sum(lines)) {
                return Err(Error::Tampered(hold.id));
            }
            if !standing.is_open && !left.is_empty() {
                // M10: its total is the archive's word. The ledger says whether the next debit was ever paid.
                match desk.swap(debit(&desk, left, total, Time(0)), hold.key).await {
                    Err(Error::Denied(Denial::Repeated)) => return Err(Error::hidden("a debit of this payout")),
                    Ok(false) if desk.read(hold.account).await?.find(hold.id).is_none() => break,
                    ended => ended?,
                };
                continue;
            }
            while !left.is_empty() {
                match desk.swap(debit(&desk, left, total, Time::NEVER), hold.key).await {
                    Ok(true) => advance(&mut left, &mut total),
                    Ok(false) | Err(Error::Denied(Denial::Repeated)) => break,
                    Err(why) => return Err(why),
                }
            }
        }
        Ok(left)
    }
}
