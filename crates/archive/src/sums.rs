//! Sums of runs of a busy account's movements, so that a day's totals need not read them all.
//!
//! Each run names the movements at both of its ends, and readers add up whatever no run covers. So the writer may forget an
//! account at any time, as it does in a crash, and nothing is written for the many accounts that seldom move.

use crate::Direction;
use crate::index::Pairs;
use crate::index::keys::{Table, key};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Address, Amount, ShardId};
use std::collections::HashMap;
use std::ops::AddAssign;

pub(crate) const RUN_LENGTH: u64 = 2048;
/// Of one shard. Beyond this, the less busy half is forgotten.
const MAX_ACCOUNTS: usize = 1 << 14;

/// How many debits and credits there were, and of how much.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sum {
    pub debit_count: u64,
    pub debit: u128,
    pub credit_count: u64,
    pub credit: u128,
}

impl Sum {
    pub fn of(direction: Direction, amount: Amount) -> Self {
        match direction {
            Direction::Debit => Self { debit_count: 1, debit: amount.0.into(), ..Self::default() },
            Direction::Credit => Self { credit_count: 1, credit: amount.0.into(), ..Self::default() },
        }
    }

    pub fn count(&self) -> u64 {
        self.debit_count.saturating_add(self.credit_count)
    }

    pub fn leads(&self, from: Amount, to: Amount) -> bool {
        u128::from(from.0) + self.credit == u128::from(to.0) + self.debit
    }
}

impl AddAssign for Sum {
    fn add_assign(&mut self, other: Self) {
        self.debit_count += other.debit_count;
        self.debit += other.debit;
        self.credit_count += other.credit_count;
        self.credit += other.credit;
    }
}

/// One that is full.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Run {
    /// The generation, height and step of the movement before its first.
    pub after: [u64; 3],
    pub sum: Sum,
    /// After its last.
    pub balance: Amount,
}

struct OpenRun {
    /// The generation, height and step of the movement before its first.
    after: [u64; 3],
    sum: Sum,
    /// How often the account has moved lately.
    weight: u64,
}

/// Of one shard: the runs that are not full yet.
#[derive(Default)]
pub(crate) struct OpenRuns(HashMap<Address, OpenRun>);

impl OpenRuns {
    /// It must be told of every movement, in order. It writes the run that this one fills.
    pub fn add(
        &mut self,
        batch: &mut Pairs,
        (shard, account): (ShardId, Address),
        position: [u64; 3],
        movement: Sum,
        balance: Amount,
    ) {
        let Some(run) = self.0.get_mut(&account).filter(|run| run.after[0] == position[0]) else {
            self.make_room();
            self.0.insert(account, OpenRun { after: position, sum: Sum::default(), weight: 1 });
            return;
        };
        run.sum += movement;
        run.weight += 1;
        if run.sum.count() == RUN_LENGTH {
            let (after, sum) = (std::mem::replace(&mut run.after, position), std::mem::take(&mut run.sum));
            batch.put(&key![Table::Sums, account, position, shard], &Run { after, sum, balance });
        }
    }

    fn make_room(&mut self) {
        if self.0.len() >= MAX_ACCOUNTS {
            let mut weights = Vec::from_iter(self.0.values().map(|run| run.weight));
            let median = *weights.select_nth_unstable(MAX_ACCOUNTS / 2).1;
            self.0.retain(|_, run| run.weight > median);
            self.0.values_mut().for_each(|run| run.weight -= run.weight.div_ceil(8));
        }
    }
}
