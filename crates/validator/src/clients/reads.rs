//! Q1, Q2: a read is answered once this validator has come as far as the reader's token.

use crate::ClientId;
use crate::outbox::Outbox;
use chain::Chain;
use protocol::wire::{Refusal, Reply};
use protocol::{Address, BlockId, Floor, Height, Moment, ShardId};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const MAX_WAIT: Duration = Duration::from_secs(1);
/// Reads that came together are turned away together, instead of waking us once each.
const EXPIRY_SLACK: Duration = Duration::from_millis(10);
const MAX_WAITING: usize = 4096;
/// Once half of the places are taken, a connection gets no more than this.
const SHARE: usize = 16;

pub struct Read {
    pub client: ClientId,
    pub ticket: u64,
    pub account: Option<Address>,
    pub floor: Floor,
}

impl Read {
    fn answer(&self, chain: &Chain, out: &mut Outbox) {
        match chain.read(self.account.as_ref()) {
            Ok(reading) => out.reply(self.client, Reply::Reading { ticket: self.ticket, reading: Box::new(reading) }),
            Err(why) => self.refuse(why, out),
        }
    }

    fn refuse(&self, why: Refusal, out: &mut Outbox) {
        out.reply(self.client, Reply::Refused { ticket: self.ticket, why });
    }
}

#[derive(Default)]
pub struct Reads {
    waiting: VecDeque<(Read, Moment)>,
    /// How many of them each connection has.
    places: BTreeMap<ClientId, usize>,
    /// For each shard, the most of its credits that a read wants, and until when one does.
    awaited: BTreeMap<ShardId, (u64, Moment)>,
}

impl Reads {
    pub fn ask(&mut self, mut read: Read, chain: &Chain, now: Moment, out: &mut Outbox) {
        // The genesis has no header to prove anything against.
        read.floor.height = read.floor.height.max(Height(1));
        let counts = chain.counts();
        if read.floor.is_met(chain.tip().id().height, &counts) {
            return read.answer(chain, out);
        }
        let within_share = self.places.get(&read.client).is_none_or(|&places| places < SHARE);
        let most = if within_share { MAX_WAITING } else { MAX_WAITING / 2 };
        if self.waiting.len() >= most || read.floor.counts.len() > 2 * counts.len() {
            return read.refuse(Refusal::Busy, out);
        }
        for (peer, least) in &read.floor.counts {
            if counts.get(peer.slot()).is_some_and(|ours| ours.received < least.received) {
                let (most, until) = self.awaited.entry(*peer).or_default();
                (*most, *until) = (least.received.max(*most), now + MAX_WAIT);
            }
        }
        *self.places.entry(read.client).or_default() += 1;
        self.waiting.push_back((read, now + MAX_WAIT));
    }

    /// The tip has moved.
    pub fn retry(&mut self, chain: &Chain, out: &mut Outbox) {
        if !self.waiting.is_empty() {
            let (height, counts) = (chain.tip().id().height, chain.counts());
            self.waiting.retain(|(read, _)| {
                let met = read.floor.is_met(height, &counts);
                if met {
                    read.answer(chain, out);
                    vacate(&mut self.places, read.client);
                }
                !met
            });
            self.awaited.retain(|peer, (most, _)| chain.tip().counts(*peer).received < *most);
        }
    }

    pub fn expire(&mut self, now: Moment, out: &mut Outbox) {
        while let Some((read, _)) = self.waiting.pop_front_if(|&mut (_, until)| until <= now) {
            read.refuse(Refusal::Behind, out);
            vacate(&mut self.places, read.client);
        }
        self.awaited.retain(|_, (_, until)| now < *until);
    }

    /// X3: the shards whose credits a read is waiting for, and that no block up to `head` has. Every poll asks, so it
    /// must not walk the reads.
    pub fn awaited(&self, chain: &Chain, head: BlockId) -> impl Iterator<Item = ShardId> {
        let received = move |peer| chain.get(&head.hash).unwrap_or(chain.tip()).counts(peer).received;
        self.awaited.iter().filter(move |&(&peer, &(most, _))| received(peer) < most).map(|(&peer, _)| peer)
    }

    pub fn deadline(&self) -> Moment {
        self.waiting.front().map_or(Moment::NEVER, |&(_, until)| until + EXPIRY_SLACK)
    }
}

fn vacate(places: &mut BTreeMap<ClientId, usize>, client: ClientId) {
    if let Some(held @ 2..) = places.remove(&client) {
        places.insert(client, held - 1);
    }
}
