//! D5: a payee who had spent a credit whose debit was lost owes it to the account that bore it. A line of the same amount
//! to that payee is paid to that account instead, which settles both.

use super::{Line, Payout, Plan};
use crate::Error;
use crate::desk::Desk;
use protocol::{Address, Credit, Leg, NetworkId, Reference};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct SetOff {
    /// By the number of a line, the repayments that it may make instead. No two lines share one.
    pub lines: BTreeMap<u64, Vec<Leg>>,
}

impl SetOff {
    /// Each debt comes with the reference that its repayment bears. A plan that this `network` has made repays none.
    pub fn new(
        (payout, plan): (&Payout, &Plan),
        network: NetworkId,
        bearer: Address,
        debts: impl IntoIterator<Item = (Credit, Reference)>,
    ) -> Self {
        let (mut equal, mut set_off) = (BTreeMap::<_, Vec<_>>::new(), Self::default());
        // Last first, since the lines that were paid before the cut come first.
        for Line { number, leg } in payout.lines().iter().rev().filter(|_| plan.blocks_in(network).is_empty()) {
            equal.entry((leg.payee, leg.amount)).or_default().push(*number);
        }
        let mut turns = BTreeMap::from_iter(equal.iter().map(|(&line, numbers)| (line, numbers.iter().cycle())));
        for (Credit { payee, amount }, reference) in debts {
            if let Some(&number) = turns.get_mut(&(payee, amount)).and_then(Iterator::next) {
                set_off.lines.entry(number).or_default().push(Leg { payee: bearer, amount, reference });
            }
        }
        set_off
    }

    pub(super) async fn legs_of(&self, lines: &[Line], desk: &mut Desk<'_>) -> Result<Vec<Leg>, Error> {
        let mut legs = Vec::from_iter(lines.iter().map(|line| line.leg.clone()));
        for (leg, line) in legs.iter_mut().zip(lines) {
            for repayment in self.lines.get(&line.number).into_iter().flatten() {
                if is_due(repayment, desk).await? {
                    leg.clone_from(repayment);
                    break;
                }
            }
        }
        Ok(legs)
    }
}

/// Another payout, or the payee, may have made it. If the archive cannot tell, the payee is paid and its debt stays listed.
async fn is_due(repayment: &Leg, desk: &mut Desk<'_>) -> Result<bool, Error> {
    let (bearer, opened) = (desk.read(repayment.payee).await?, desk.office.archive.continued_at().unwrap_or_default());
    let received = match desk.received(&bearer, repayment.reference.clone(), opened).await {
        Err(Error::Gap(_)) => return Ok(false),
        received => received?,
    };
    Ok(!received.iter().any(|it| it.settlement.outcome.is_success()))
}
