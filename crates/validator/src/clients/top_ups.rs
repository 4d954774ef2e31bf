//! Q9: before a fare is declined, its leader asks the other shards whether a credit to its payer is on its way.
//!
//! Their answers need no proof. A false one costs a fare half a second, or leaves it to be declined as it stands.
//! A fare waits longer only on the word of three seats.

use crate::io::Origin;
use crate::mempool::Mempool;
use chain::{Candidate, Chain};
use protocol::wire::PayeeTag;
use protocol::{BlockId, Moment, Now, SEATS, Seat, ShardId, Transaction, TransferId, WEAK_QUORUM};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A gate waits for a second, and must still get the decline.
const MAX_WAIT: Duration = Duration::from_millis(500);
/// After a move, a credit may be on its way to an earlier owner. Nobody is asked of that, and a turn of the streams takes 0.7 s.
const WAIT_AFTER_A_MOVE: Duration = Duration::from_millis(800);
/// For a credit that is known to be held up, as by a change of leader. "Tap again" is then better than a decline.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// While a fare waits, the shards are asked again this often. Those that it waits for then have more seats asked.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(120);
/// A stream that is being fetched, and brings nothing for so long, is held up. Otherwise a busy payee would never be declined.
const HELD_UP_AFTER: Duration = Duration::from_millis(200);
/// Further fares do not wait.
const MAX_WAITING: usize = 256;
/// M7: a caller holds at most so many places for each that it leaves to the others.
const OWN_PER_FREE: usize = 7;
/// With one signer, so that a stolen card or mandate takes no place of the account's other keys.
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
    began_round: Moment,
    peers: BTreeMap<ShardId, Peer>,
    /// These have let a fare's time run out, and have not answered since. One such must not slow every decline.
    /// They are asked on while no fare waits, so that the next one waits for those that are back.
    silent: BTreeSet<ShardId>,
    /// The last directory whose stalled shards were taken for silent.
    directory_version: Option<u64>,
}

#[derive(Default)]
struct Peer {
    /// The last round that its leader has answered, or three of its seats. A follower may lack the top-up's block.
    answered: u64,
    answered_by: [u64; SEATS],
    /// How much of its stream we have, and since when.
    received: (u64, Moment),
}

/// A leader's question to the other shards.
pub struct Round {
    pub number: u64,
    pub payers: Vec<PayeeTag>,
    /// The shards whose leaders may be lost.
    pub doubted: BTreeSet<ShardId>,
    /// The payers whose credits are held up. Our followers must wait for those too.
    pub held_up: Vec<PayeeTag>,
}

struct Waiting {
    id: TransferId,
    signed: Transaction,
    from: Option<Origin>,
    payer: PayeeTag,
    since: Moment,
    until: Moment,
    /// The first that began after it came.
    round: u64,
    /// Who says that its shard has a credit for the payer.
    senders: BTreeSet<(ShardId, Seat)>,
    earlier_owners: Vec<ShardId>,
}

/// A chain, and the block of it on which the view builds.
#[derive(Clone, Copy)]
pub struct Branch<'a> {
    pub chain: &'a Chain,
    pub head: BlockId,
}

impl Branch<'_> {
    /// The newest block may have spent what the head has, or brought a credit and been dropped. So both must agree.
    pub fn funds(&self, signed: &Transaction) -> bool {
        let Candidate { id, is_funded, .. } = self.chain.admission([signed].into_iter()).1[0];
        is_funded && self.chain.is_funded_after(self.head, id, signed)
    }

    /// Whether it cannot be paid, and a top-up could change that.
    pub fn needs_top_up(&self, id: TransferId, signed: &Transaction) -> bool {
        !self.funds(signed) && !self.chain.would_deny(id, signed)
    }
}

impl Waiting {
    fn is_funded(&self, branch: Branch) -> bool {
        branch.funds(&self.signed)
    }

    fn prolong(&mut self, now: Moment) {
        self.until = (now + MAX_WAIT).clamp(self.until, self.since + LONGEST_WAIT);
    }
}

impl TopUps {
    /// Says whether a fare that cannot be paid is to wait. A follower asks nobody, and only gives its leader time.
    pub fn hold(
        &mut self,
        id: TransferId,
        signed: &Transaction,
        from: Option<Origin>,
        chain: &Chain,
        now: Now,
    ) -> bool {
        let payer = PayeeTag::of(&signed.account());
        let may_help = signed.needs_money() && now.time <= signed.expiry() && senders(chain).next().is_some();
        let is_alike = |it: &&Waiting| it.payer == payer && it.signed.signer() == signed.signer();
        let (free, own) = (MAX_WAITING - self.waiting.len(), self.waiting.iter().filter(|it| it.from == from).count());
        let has_room = own < free * OWN_PER_FREE && self.waiting.iter().filter(is_alike).count() < MAX_OF_A_PAYER;
        let waits = may_help && has_room;
        if waits {
            let (signed, since, round) = (signed.clone(), now.moment, self.round + 1);
            let (earlier_owners, senders) = (chain.earlier_owners(&signed.account()), BTreeSet::new());
            let until = since + if earlier_owners.is_empty() { MAX_WAIT } else { WAIT_AFTER_A_MOVE };
            self.waiting.push(Waiting { id, signed, from, payer, since, until, round, senders, earlier_owners });
        }
        waits
    }

    /// A leader's next question, if one is due.
    pub fn begin_round(&mut self, branch: Branch, now: Moment) -> Option<Round> {
        let (chain, directory) = (branch.chain, branch.chain.directory());
        if self.directory_version.replace(directory.version) != Some(directory.version) {
            self.silent.extend(senders(chain).filter(|&it| directory.is_stalled(it)));
        }
        if now < self.round_due() {
            return None;
        }
        self.silent.retain(|&silent| senders(chain).any(|it| it == silent));
        for shard in senders(chain) {
            let (peer, received) = (self.peers.entry(shard).or_default(), chain.tip().counts(shard).received);
            if peer.received.0 != received {
                peer.received = (received, now);
            }
        }
        let (doubted, held_up) = (self.doubted(chain, now), self.held_up(now));
        self.prolong(&held_up, branch, now);
        self.round += 1;
        self.began_round = now;
        self.next_round = now + LEAST_SPACING.max(SPACING * senders(chain).count() as u32);
        Some(Round { number: self.round, payers: self.waiting.iter().map(|it| it.payer).collect(), doubted, held_up })
    }

    fn doubted(&self, chain: &Chain, now: Moment) -> BTreeSet<ShardId> {
        let old = || self.waiting.iter().filter(|it| it.round <= self.round && now.since(it.since) >= ASK_AGAIN_AFTER);
        let owed = old().map(|it| it.round).max().unwrap_or(0);
        let is_late = |shard: &ShardId| self.answered(shard) < owed || self.silent.contains(shard);
        let mut doubted = BTreeSet::from_iter(senders(chain).filter(is_late));
        // If most are late, it is we who are slow, and each further seat may cost a handshake.
        if doubted.len() > senders(chain).count() / 2 + 1 {
            doubted.clear();
        }
        doubted.extend(old().flat_map(|it| &it.senders).map(|&(shard, _)| shard));
        doubted
    }

    fn held_up(&self, now: Moment) -> Vec<PayeeTag> {
        let is_held_up = |it: &&Waiting| {
            it.senders.iter().any(|(shard, _)| {
                Seat::all().filter(|&seat| it.senders.contains(&(*shard, seat))).count() >= WEAK_QUORUM
                    && self.peers.get(shard).is_some_and(|peer| now.since(peer.received.1) >= HELD_UP_AFTER)
            })
        };
        self.waiting.iter().filter(is_held_up).map(|it| it.payer).collect()
    }

    /// The credits of these payers are held up, by our own finding or by our leader's.
    pub fn prolong(&mut self, payers: &[PayeeTag], branch: Branch, now: Moment) {
        let payers = BTreeSet::from_iter(payers.iter().take(MAX_WAITING));
        let concerned = self.waiting.iter_mut().filter(|it| payers.contains(&it.payer) && !it.is_funded(branch));
        concerned.for_each(|it| it.prolong(now));
    }

    /// A fare that we held as a follower must not run out of time just as we begin to ask.
    pub fn begin_to_lead(&mut self, now: Moment) {
        self.waiting.iter_mut().for_each(|it| it.prolong(now));
    }

    /// Returns the fares of which it is the first to say that a credit is coming.
    pub fn on_answer(
        &mut self,
        from: (ShardId, Seat),
        is_leader: bool,
        round: u64,
        payees: &[PayeeTag],
    ) -> Vec<(TransferId, PayeeTag)> {
        let (peer, round) = (self.peers.entry(from.0).or_default(), round.min(self.round));
        peer.answered_by[from.1.index()] = round;
        let is_enough = is_leader || peer.answered_by.iter().filter(|&&it| it >= round).count() >= WEAK_QUORUM;
        if is_enough && round > peer.answered {
            peer.answered = round;
            self.silent.remove(&from.0);
        }
        let payees = BTreeSet::from_iter(payees.iter().take(MAX_WAITING));
        let news = self.waiting.iter().filter(|it| it.senders.is_empty() && payees.contains(&it.payer));
        let news = news.map(|it| (it.id, it.payer)).collect();
        for it in &mut self.waiting {
            _ = if payees.contains(&it.payer) { it.senders.insert(from) } else { it.senders.remove(&from) };
        }
        news
    }

    /// Lets go of the fares that can be paid now, or that nothing is coming for, or whose time is up.
    pub fn release(&mut self, pool: &mut Mempool, branch: Branch, now: Moment) {
        if self.waiting.is_empty() {
            return;
        }
        let chain = branch.chain;
        if let Some(late) = self.waiting.iter().find(|it| it.until <= now && it.round <= self.round) {
            self.silent.extend(Vec::from_iter(senders(chain).filter(|shard| self.answered(shard) < late.round)));
        }
        // Whoever no longer leads gets no answers, and must go on waiting.
        let heeded = senders(chain).filter(|shard| !self.silent.contains(shard));
        let answered = heeded.map(|shard| self.answered(&shard)).min().unwrap_or(self.round);
        self.waiting.retain(|it| {
            let is_awaiting = || {
                if it.senders.is_empty() && it.earlier_owners.is_empty() {
                    answered < it.round
                } else {
                    !it.is_funded(branch)
                }
            };
            let waits = now < it.until && pool.contains(&it.id) && is_awaiting();
            if !waits {
                pool.release(&it.id, it.is_funded(branch));
            }
            waits
        });
    }

    pub fn has_question_for(&self, shard: ShardId) -> bool {
        !self.waiting.is_empty() || self.silent.contains(&shard)
    }

    /// Whoever does not lead cannot find out that they are back.
    pub fn forget_silences(&mut self) {
        self.silent.clear();
        self.directory_version = None;
    }

    fn answered(&self, shard: &ShardId) -> u64 {
        self.peers.get(shard).map_or(0, |peer| peer.answered)
    }

    /// X3: the shards whose credits a fare is waiting for.
    pub fn awaited(&self) -> impl Iterator<Item = ShardId> {
        self.waiting.iter().flat_map(|it| it.senders.iter().map(|(shard, _)| shard).chain(&it.earlier_owners)).copied()
    }

    pub fn deadline(&self, is_leader: bool) -> Moment {
        let end = self.waiting.iter().map(|it| it.until).min().unwrap_or(Moment::NEVER);
        if is_leader { end.min(self.round_due()) } else { end }
    }

    fn round_due(&self) -> Moment {
        match self.waiting.last() {
            Some(newest) if newest.round > self.round => self.next_round,
            None if self.silent.is_empty() => Moment::NEVER,
            _ => self.next_round.max(self.began_round + ASK_AGAIN_AFTER),
        }
    }
}

/// The shards that are asked. One that is marked as stalled may be back, while governance is down.
pub fn senders(chain: &Chain) -> impl Iterator<Item = ShardId> {
    let directory = chain.directory();
    directory.shards().filter(|&it| it != chain.shard() && it != ShardId::GOVERNANCE)
}

/// Those of `asked` whom our stream to `peer` pays, from that position on.
pub fn payees_among(mut asked: Vec<PayeeTag>, peer: ShardId, from: u64, chain: &Chain) -> Vec<PayeeTag> {
    let paid = BTreeSet::from_iter(chain.credits_on_their_way(peer, from).map(|it| PayeeTag::of(&it.payee)));
    asked.truncate(MAX_WAITING);
    asked.retain(|it| paid.contains(it));
    asked
}
