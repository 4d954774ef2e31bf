//! Paying a payout's lines from its holds.

use super::lines::sum;
use super::{Line, Payout, Plan};
use crate::{Authority, Error, Office};
use futures_util::future::join_all;
use protocol::{Amount, MAX_LEGS, SecretKey};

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
        let (mut unpaid, mut unknown) = (Vec::new(), 0);
        for (ended, lines) in ended.into_iter().zip(payout.parts()) {
            match ended {
                // D6: only open holds are carried over.
                Err(Error::NoSuchAuthorization(_)) => unknown += lines.len(),
                left => unpaid.extend(left?),
            }
        }
        if unknown > 0 {
            return Err(Error::NotCarriedOver { paid: payout.lines().len() - unpaid.len() - unknown, unknown });
        }
        unpaid.sort_by_key(|line| line.number);
        Ok(unpaid)
    }

    async fn run_part<'a>(
        &mut self,
        hold: Authority<'_>,
        lines: &'a [Line],
        progress: &impl Fn(usize),
    ) -> Result<&'a [Line], Error> {
        let (mut left, mut total) = (lines, Amount::ZERO);
        let next_of = |left: &'a [Line]| &left[..left.len().min(MAX_LEGS)];
        let advance = |left: &mut &'a [Line], total: &mut Amount| {
            let paid = next_of(left);
            (*left, *total) = (&left[paid.len()..], Amount(total.0 + sum(paid).0));
            progress(paid.len());
        };
        while !left.is_empty() {
            let standing = self.standing(hold).await?;
            while total < standing.record.total && !left.is_empty() {
                advance(&mut left, &mut total);
            }
            if (standing.record.total, standing.record.limit) != (total, sum(lines)) {
                return Err(Error::Tampered(hold.id));
            }
            if !standing.is_open {
                break;
            }
            while !left.is_empty() {
                let legs = next_of(left).iter().map(|line| line.leg.clone()).collect();
                if !self.swap(self.debit_of(hold, total, left.len() <= MAX_LEGS, legs), hold.key).await? {
                    break;
                }
                advance(&mut left, &mut total);
            }
        }
        Ok(left)
    }
}
