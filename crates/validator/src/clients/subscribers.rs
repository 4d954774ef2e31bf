//! L1: clients that gather ballots themselves, and so have a receipt one trip before the leader could send it.

use crate::ClientId;
use crate::outbox::Outbox;
use chain::{Chain, Executed};
use consensus::Mark;
use protocol::wire::{MAX_SUBSCRIBERS, NO_NAME, Reply, Subscriber};
use protocol::{Kind, SignedStatement, TransferId};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// M7: one fare must not buy ballots for every connection of its access key.
const MAX_CONNECTIONS_OF_A_NAME: usize = 2;

/// The records of one block that each client waits for.
pub type Awaited = BTreeMap<ClientId, Vec<u32>>;

#[derive(Default)]
pub struct Subscribers {
    names: BTreeMap<ClientId, Subscriber>,
    /// Connections may share a name. The newest get the ballots.
    connections: BTreeSet<(Subscriber, ClientId)>,
    /// The highest ballot of each kind that has gone to clients.
    sent: BTreeMap<Kind, Mark>,
    /// For blocks that we have proposed, until our vote for them may leave.
    unproven: VecDeque<(protocol::BlockId, Awaited)>,
}

impl Subscribers {
    pub fn subscribe(&mut self, client: ClientId, name: u64) {
        self.forget(client);
        if name != NO_NAME {
            let subscriber = Subscriber { access_key: client.key(), name };
            self.names.insert(client, subscriber);
            self.connections.insert((subscriber.identity(), client));
        }
    }

    pub fn forget(&mut self, client: ClientId) {
        if let Some(subscriber) = self.names.remove(&client) {
            self.connections.remove(&(subscriber.identity(), client));
        }
    }

    /// Whom to name for a block that we propose.
    pub fn name<'a>(
        &mut self,
        block: &Executed,
        waiters: impl Fn(&TransferId) -> &'a [ClientId],
        most: usize,
    ) -> Vec<Subscriber> {
        let mut awaited = Awaited::new();
        for (record, settlement) in (0..).zip(block.settlements()) {
            for client in waiters(&settlement.id).iter().filter(|client| self.names.contains_key(client)) {
                awaited.entry(*client).or_default().push(record);
            }
        }
        self.keep_slowest(&mut awaited, most.min(MAX_SUBSCRIBERS));
        let names: BTreeSet<_> = awaited.keys().map(|client| self.names[client]).collect();
        // Those at this height or above were of an earlier view.
        self.unproven.retain(|(id, _)| id.height < block.id().height);
        self.unproven.extend((!awaited.is_empty()).then_some((block.id(), awaited)));
        names.into_iter().collect()
    }

    /// If more than `most` wait, ballots are only for those who wait clearly longer than any that must go without.
    /// For the others they would leave the slowest fares as slow as they are.
    fn keep_slowest(&self, awaited: &mut Awaited, most: usize) {
        if awaited.len() > most {
            let mut waits = Vec::from_iter(awaited.keys().map(|client| self.names[client].wait()));
            let left_out = *waits.select_nth_unstable_by_key(most, |&wait| Reverse(wait)).1;
            awaited.retain(|client, _| self.names[client].wait() > left_out + left_out / 8);
        }
    }

    /// S7: the ballot must have been released. With its vote, a leader sends the rest of each receipt.
    pub fn send(&mut self, ballot: SignedStatement, to: &[Subscriber], chain: &Chain, out: &mut Outbox) {
        let block = ballot.statement.block;
        while let Some((id, awaited)) = self.unproven.pop_front_if(|(id, _)| id.height <= block.height) {
            let executed = chain.get(&id.hash).filter(|_| id == block && ballot.statement.kind == Kind::Vote);
            let Some((executed, held)) = executed.and_then(|it| Some((it, it.block()?))) else { continue };
            for (client, records) in awaited {
                let (header, settlements) = (Box::new(held.header.clone()), executed.prove(&records));
                out.reply(client, Reply::Proposed { header, settlements });
            }
        }
        // M7: a leader may name a client many times, and may have us repeat a ballot at will (L4).
        let (kind, mark) = (ballot.statement.kind, Mark::of(&ballot.statement));
        if self.sent.get(&kind) >= Some(&mark) {
            return;
        }
        self.sent.insert(kind, mark);
        for subscriber in BTreeSet::from_iter(to.iter().map(|it| it.identity())) {
            let connections = self.connections.range((subscriber, ClientId(0))..=(subscriber, ClientId(u64::MAX)));
            let newest = connections.rev().take(MAX_CONNECTIONS_OF_A_NAME);
            newest.for_each(|&(_, client)| out.reply(client, Reply::Ballot(ballot)));
        }
    }
}
