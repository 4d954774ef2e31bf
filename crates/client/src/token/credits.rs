//! Q6: the latest credits that a client has seen leave one shard for another, and whom they are for.

use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Address, PublicKey, ShardId, Time};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

/// In a token's text.
const MAX_CREDITS: usize = 16;
/// Beyond this many more, the older half is forgotten.
const MAX_OVERFLOW: usize = 1 << 17;
/// A gate's fares come to one merchant from every shard, and must not push out a rider's top-up.
const MAX_CREDITS_OF_A_PAYEE: usize = 4;
/// In a text, a credit to this weak key stands for all whose payees it has no room for. Only its time counts.
pub(super) const ANYBODY: Address = Address(PublicKey([0; 32]));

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

type Stream = (Address, ShardId, ShardId);

fn stream(credit: &Credit) -> Stream {
    (credit.payee, credit.from, credit.to)
}

#[derive(Clone, Debug, Default, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Credits {
    /// Newest first.
    latest: Vec<Credit>,
    /// Those that the text has no room for, and that are not known to have landed. Copies of a token share them.
    #[borsh(skip)]
    overflow: Option<Arc<BTreeMap<Stream, Credit>>>,
    /// The time of the newest that other payees have pushed into the overflow.
    #[borsh(skip)]
    crowded_out: Time,
    /// The time of the newest whose payee a text has left out.
    #[borsh(skip)]
    pub unnamed: Time,
}

/// Tokens are equal if their texts are.
impl PartialEq for Credits {
    fn eq(&self, other: &Self) -> bool {
        self.latest == other.latest
    }
}

impl Credits {
    pub fn add(&mut self, credit: Credit) {
        if credit.payee == ANYBODY {
            return self.unnamed = self.unnamed.max(credit.time);
        }
        if let Some(overflow) = &mut self.overflow
            && let Some(known) = overflow.get(&stream(&credit))
        {
            if (known.position, known.has_landed) >= (credit.position, credit.has_landed) {
                return;
            }
            Arc::make_mut(overflow).remove(&stream(&credit));
        }
        match self.latest.iter_mut().find(|known| stream(known) == stream(&credit)) {
            Some(known) if (known.position, known.has_landed) >= (credit.position, credit.has_landed) => return,
            Some(known) => *known = credit,
            None => {
                // One process may hold the tokens of millions of riders.
                self.latest.reserve_exact(1);
                self.latest.push(credit);
            }
        }
        self.latest.sort_by_key(|it| (Reverse(it.time), it.from, it.to, it.position));
        let mut of_payee = (0..self.latest.len()).filter(|&index| self.latest[index].payee == credit.payee);
        if let Some(oldest) = of_payee.nth(MAX_CREDITS_OF_A_PAYEE) {
            self.push_out(oldest);
        } else if self.latest.len() > MAX_CREDITS {
            let Credit { time, has_landed, .. } = self.latest[MAX_CREDITS];
            self.crowded_out = if has_landed { self.crowded_out } else { self.crowded_out.max(time) };
            self.push_out(MAX_CREDITS);
        }
    }

    fn push_out(&mut self, index: usize) {
        let credit = self.latest.remove(index);
        if credit.has_landed {
            return;
        }
        let overflow = Arc::make_mut(self.overflow.get_or_insert_default());
        overflow.insert(stream(&credit), credit);
        if overflow.len() > MAX_OVERFLOW {
            *overflow = newest(overflow, MAX_OVERFLOW / 2).into_iter().map(|it| (stream(&it), it)).collect();
        }
    }

    /// Those of the text, and up to so many `more`.
    pub fn with_overflow(&self, more: usize) -> Vec<Credit> {
        let has_all = self.overflow.as_ref().is_none_or(|it| it.len() <= more);
        let time = if has_all { self.unnamed } else { self.unnamed.max(self.crowded_out) };
        let rest = Credit { payee: ANYBODY, from: ShardId(0), to: ShardId(0), position: 0, time, has_landed: false };
        let overflow = self.overflow.iter().filter(|_| more > 0).flat_map(|it| newest(it, more));
        self.latest.iter().copied().chain(overflow).chain((time > Time(0)).then_some(rest)).collect()
    }

    pub fn merge(&mut self, other: &Self) {
        (self.unnamed, self.crowded_out) = (self.unnamed.max(other.unnamed), self.crowded_out.max(other.crowded_out));
        let is_shared = self.overflow.as_ref().map(Arc::as_ptr) == other.overflow.as_ref().map(Arc::as_ptr);
        let overflow = other.overflow.iter().filter(|_| !is_shared).flat_map(|it| it.values());
        other.latest.iter().chain(overflow).for_each(|&credit| self.add(credit));
    }

    /// Those of the text, and the rest of this payee's.
    pub fn for_payee(&self, payee: Address) -> Self {
        let mut part = Self { latest: self.latest.clone(), overflow: None, crowded_out: Time(0), ..*self };
        self.on_the_way_to(payee).for_each(|&credit| part.add(credit));
        part
    }

    pub fn on_the_way_to(&self, payee: Address) -> impl Iterator<Item = &Credit> {
        let (first, last) = (ShardId(0), ShardId(u16::MAX));
        let overflow = self.overflow.iter().flat_map(move |it| it.range((payee, first, first)..=(payee, last, last)));
        let latest = self.latest.iter().filter(move |credit| credit.payee == payee && !credit.has_landed);
        latest.chain(overflow.map(|(_, credit)| credit))
    }

    pub fn mark_landed(&mut self, payee: Address) {
        for credit in Vec::from_iter(self.on_the_way_to(payee).copied()) {
            self.add(Credit { has_landed: true, ..credit });
        }
    }
}

fn newest(credits: &BTreeMap<Stream, Credit>, most: usize) -> Vec<Credit> {
    let mut all = Vec::from_iter(credits.values().copied());
    all.sort_by_key(|it| Reverse((it.time, it.position)));
    all.truncate(most);
    all
}
