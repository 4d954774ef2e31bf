//! Q9: before a fare is declined, its leader asks the other shards whether a credit to its payer is on its way.
//!
//! Their answers need no proof. A false one costs a fare half a second, or leaves it to be declined as it stands.

use crate::mempool::Mempool;
use chain::Chain;
use protocol::wire::PayeeTag;
use protocol::{Moment, Now, Rules, ShardId, Transaction, TransferId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A gate waits for a second, and must still get the decline.
const MAX_WAIT: Duration = Duration::from_millis(500);
/// Further fares do not wait.
const MAX_WAITING: usize = 256;
const MAX_OF_A_PAYER: usize = 4;
/// Rounds of asking are this far apart for each shard that is asked.
const SPACING: Duration = Duration::from_millis(2);
/// With few shards too, they stay within a peer's ration (M7).
const LEAST_SPACING: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct TopUps {
    /// Oldest first.
    waiting: Vec<Waiting>,
    /// The last that has begun.
    round: u64,
    next_round: Moment,
    /// The last round that each shard has answered.
    answered: BTreeMap<ShardId, u64>,
    /// These have let a fare's time run out, and have not answered since. One such must not slow every decline.
    silent: BTreeSet<ShardId>,
}

struct Waiting {
    id: TransferId,
    signed: Transaction,
    payer: PayeeTag,
    until: Moment,
    /// The first that began after it came.
    round: u64,
    /// The shards that have a credit for its payer.
    senders: BTreeSet<ShardId>,
}

impl TopUps {
    /// For a fare that has just entered the pool, and cannot be paid. A follower asks nobody, and only gives its leader time.
    pub fn hold(&mut self, id: TransferId, signed: Transaction, pool: &mut Mempool, chain: &Chain, now: Now) {
        let payer = PayeeTag::of(&signed.account());
        let may_help = signed.needs_money() && now.time <= signed.expiry() && senders(chain).next().is_some();
        let has_room = self.waiting.len() < MAX_WAITING
            && self.waiting.iter().filter(|it| it.payer == payer).count() < MAX_OF_A_PAYER;
        if may_help && has_room && chain.tip().rules() >= Rules::V6 {
            pool.hold(&id);
            let (until, round) = (now.moment + MAX_WAIT, self.round + 1);
            self.waiting.push(Waiting { id, signed, payer, until, round, senders: BTreeSet::new() });
        }
    }

    /// A leader's next question, if one is due: its round, and the payers.
    pub fn begin_round(&mut self, chain: &Chain, now: Moment) -> Option<(u64, Vec<PayeeTag>)> {
        (self.round_due() <= now).then(|| {
            self.round += 1;
            self.next_round = now + LEAST_SPACING.max(SPACING * senders(chain).count() as u32);
            (self.round, self.waiting.iter().map(|it| it.payer).collect())
        })
    }

    pub fn on_answer(&mut self, sender: ShardId, round: u64, payees: &[PayeeTag]) {
        self.silent.remove(&sender);
        self.answered.insert(sender, round.min(self.round));
        for payee in payees.iter().take(MAX_WAITING) {
            self.waiting.iter_mut().filter(|it| it.payer == *payee).for_each(|it| _ = it.senders.insert(sender));
        }
    }

    /// Lets go of the fares that can be paid now, or that nothing is coming for, or whose time is up.
    pub fn release(&mut self, pool: &mut Mempool, chain: &Chain, now: Moment) {
        if self.waiting.is_empty() {
            return;
        }
        let last_answer = |shard: &ShardId| self.answered.get(shard).copied().unwrap_or(0);
        if let Some(late) = self.waiting.first().filter(|it| it.until <= now && it.round <= self.round) {
            self.silent.extend(senders(chain).filter(|shard| last_answer(shard) < late.round));
        }
        // Whoever no longer leads gets no answers, and must go on waiting.
        let heeded = senders(chain).filter(|shard| !self.silent.contains(shard));
        let answered = heeded.map(|shard| last_answer(&shard)).min().unwrap_or(self.round);
        self.waiting.retain(|it| {
            let is_awaiting = || match it.senders.is_empty() {
                true => answered < it.round,
                false => !chain.admission([&it.signed].into_iter()).1[0].is_funded,
            };
            let waits = now < it.until && pool.contains(&it.id) && is_awaiting();
            if !waits {
                pool.release(&it.id);
            }
            waits
        });
    }

    /// X3: the shards whose credits a fare is waiting for.
    pub fn awaited(&self) -> impl Iterator<Item = ShardId> {
        self.waiting.iter().flat_map(|it| it.senders.iter().copied())
    }

    pub fn deadline(&self, is_leader: bool) -> Moment {
        let end = self.waiting.first().map_or(Moment::NEVER, |it| it.until);
        if is_leader { end.min(self.round_due()) } else { end }
    }

    fn round_due(&self) -> Moment {
        if self.waiting.last().is_some_and(|it| it.round > self.round) { self.next_round } else { Moment::NEVER }
    }
}

/// The shards that are worth asking.
pub fn senders(chain: &Chain) -> impl Iterator<Item = ShardId> {
    let directory = chain.directory();
    directory.shards().filter(|&it| it != chain.shard() && it != ShardId::GOVERNANCE && !directory.is_stalled(it))
}

/// Those of `asked` whom our stream to `peer` pays, from that position on.
pub fn payees_among(mut asked: Vec<PayeeTag>, peer: ShardId, from: u64, chain: &Chain) -> Vec<PayeeTag> {
    let paid = BTreeSet::from_iter(chain.credits_on_their_way(peer, from).map(|it| PayeeTag::of(&it.payee)));
    asked.truncate(MAX_WAITING);
    asked.retain(|it| paid.contains(it));
    asked
}
