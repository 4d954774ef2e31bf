//! Q6: the latest credits that a client has seen leave one shard for another, and whom they are for.

use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Address, ShardId, Time};
use std::cmp::Reverse;

const MAX_CREDITS: usize = 16;
/// A gate's fares come to one merchant from every shard, and must not push out a rider's top-up.
const MAX_CREDITS_OF_A_PAYEE: usize = 4;

/// It stands for the earlier credits to its payee in the same stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Credit {
    pub payee: Address,
    pub from: ShardId,
    pub to: ShardId,
    /// In the stream.
    pub position: u64,
    /// Of the block that sent it.
    pub time: Time,
    /// It is marked and not removed, so that merging an older token does not make a fare wait again.
    pub has_landed: bool,
}

/// Newest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Credits(Vec<Credit>);

impl Credits {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, credit: Credit) {
        let stream = |it: &Credit| (it.payee, it.from, it.to);
        match self.0.iter_mut().find(|known| stream(known) == stream(&credit)) {
            Some(known) if (known.position, known.has_landed) >= (credit.position, credit.has_landed) => return,
            Some(known) => *known = credit,
            None => {
                // One process may hold the tokens of millions of riders.
                self.0.reserve_exact(1);
                self.0.push(credit);
            }
        }
        self.0.sort_by_key(|it| (Reverse(it.time), it.from, it.to, it.position));
        let mut of_payee = (0..self.0.len()).filter(|&index| self.0[index].payee == credit.payee);
        if let Some(oldest) = of_payee.nth(MAX_CREDITS_OF_A_PAYEE) {
            self.0.remove(oldest);
        }
        self.0.truncate(MAX_CREDITS);
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|&credit| self.add(credit));
    }

    pub fn on_the_way_to(&self, payee: Address) -> impl Iterator<Item = &Credit> {
        self.0.iter().filter(move |credit| credit.payee == payee && !credit.has_landed)
    }

    pub fn mark_landed(&mut self, payee: Address) {
        self.0.iter_mut().filter(|credit| credit.payee == payee).for_each(|credit| credit.has_landed = true);
    }
}
