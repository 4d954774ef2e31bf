//! D5, D7: the lines of holds that were lost with a network's last blocks. No debit of such a hold is carried over.

use super::{Line, Payout, Plan};
use crate::Error;
use protocol::{Address, Amount, Height, NetworkId};
use std::collections::{BTreeMap, BTreeSet};

/// What a recovery has left out of the network before it.
pub struct Loss {
    pub network: NetworkId,
    /// Of each shard's last counted block, from shard 0 on.
    pub heights: Vec<Height>,
    /// The credits that their payees have kept for good, though their debits were lost.
    pub kept: Vec<(Address, Amount)>,
}

impl Loss {
    /// Takes the error of [`run_payout`](crate::Office::run_payout), and ends as that would have with this knowledge. A line
    /// of a lost hold is unpaid, unless a kept credit may be that line.
    pub fn resolve<'a>(&self, error: Error, payout: &'a Payout, plan: &Plan) -> Result<Vec<&'a Line>, Error> {
        let Error::Unfinished { paid, unpaid, unknown, cause } = error else { return Err(error) };
        let [mut unpaid, mut unknown] = [unpaid, unknown].map(BTreeSet::from_iter);
        let (mut kept, mut advanced) = (BTreeMap::<_, usize>::new(), 0);
        self.kept.iter().for_each(|&credit| *kept.entry(credit).or_default() += 1);
        for (&(shard, height), lines) in plan.blocks_in(self.network).iter().zip(payout.parts()) {
            let is_counted = self.heights.get(usize::from(shard.0)).is_some_and(|&last| height <= last);
            if is_counted || !unknown.contains(&lines[0].number) {
                continue;
            }
            for Line { number, leg } in lines {
                match kept.get_mut(&(leg.payee, leg.amount)).filter(|count| **count > 0) {
                    Some(count) => (*count, advanced) = (*count - 1, advanced + 1),
                    None => unpaid.extend(unknown.take(number)),
                }
            }
        }
        if unknown.is_empty() {
            let mut lines = Vec::from_iter(payout.lines().iter().filter(|line| unpaid.contains(&line.number)));
            lines.sort_by_key(|line| line.number);
            return Ok(lines);
        }
        let cause = if advanced == unknown.len() { Box::new(Error::MayBeAdvanced) } else { cause };
        Err(Error::Unfinished { paid, unpaid: Vec::from_iter(unpaid), unknown: Vec::from_iter(unknown), cause })
    }
}
