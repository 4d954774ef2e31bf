//! M7: one queue for each source, served in turns, so that a long one delays nobody else. Access keys take turns first, then
//! each key's connections, since whoever has a key can open one connection after another, and then each connection's callers.

use crate::ClientId;
use crate::io::Origin;
use protocol::wire::CallerId;
use protocol::{Seat, TransferId};
use std::collections::{BTreeMap, VecDeque};

#[derive(Clone, Copy, Debug)]
pub enum Source {
    Client(Origin),
    Peer(Seat),
    /// L5: it was in a block that was abandoned.
    Returned,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Connection {
    Client(ClientId),
    Peer(Seat),
    Returned,
}

impl Source {
    /// Its access key, its connection and its caller. Those that are no clients share a key's turn.
    fn path(self) -> (u64, Connection, CallerId) {
        match self {
            Self::Client(Origin { client, caller }) => (client.key(), Connection::Client(client), caller),
            Self::Peer(seat) => (0, Connection::Peer(seat), CallerId::default()),
            Self::Returned => (0, Connection::Returned, CallerId::default()),
        }
    }
}

type OfConnection = Turns<CallerId, VecDeque<TransferId>>;

#[derive(Default)]
pub struct Rotation(Turns<u64, Turns<Connection, OfConnection>>);

impl Rotation {
    pub fn push(&mut self, source: Source, id: TransferId) {
        let (key, connection, caller) = source.path();
        self.0.grow(key).grow(connection).grow(caller).push_back(id);
    }

    pub fn pop(&mut self) -> Option<TransferId> {
        self.0.pop()
    }

    pub fn retain(&mut self, keep: impl Fn(&TransferId) -> bool) {
        self.0.retain(&keep);
    }

    pub fn len(&self) -> usize {
        self.0.len
    }

    /// How many transfers of a source's access key wait.
    pub fn len_of_key(&self, source: Source) -> usize {
        self.0.queues.get(&source.path().0).map_or(0, Queue::len)
    }

    /// A source's connection has one of every so many turns.
    pub fn turns_per_turn_of(&self, source: Source) -> usize {
        self.0.turns.len() * self.0.queues.get(&source.path().0).map_or(0, |it| it.turns.len())
    }

    /// How many of its connection wait.
    pub fn len_of(&self, source: Source) -> usize {
        self.connection(source).map_or(0, Queue::len)
    }

    /// How many of those would go before its next, at most.
    pub fn ahead_in_connection(&self, source: Source) -> usize {
        self.connection(source).map_or(0, |it| {
            let own = it.queues.get(&source.path().2).map_or(0, VecDeque::len);
            ((own + 1) * it.turns.len() - 1).min(it.len)
        })
    }

    fn connection(&self, source: Source) -> Option<&OfConnection> {
        let (key, connection, _) = source.path();
        self.0.queues.get(&key)?.queues.get(&connection)
    }
}

trait Queue: Default {
    fn pop(&mut self) -> Option<TransferId>;
    fn retain(&mut self, keep: &impl Fn(&TransferId) -> bool);
    fn len(&self) -> usize;
}

impl Queue for VecDeque<TransferId> {
    fn pop(&mut self) -> Option<TransferId> {
        self.pop_front()
    }

    fn retain(&mut self, keep: &impl Fn(&TransferId) -> bool) {
        VecDeque::retain(self, keep);
    }

    fn len(&self) -> usize {
        VecDeque::len(self)
    }
}

/// Queues that are served in turns. None of them is empty.
struct Turns<K, Q> {
    queues: BTreeMap<K, Q>,
    turns: VecDeque<K>,
    len: usize,
}

impl<K, Q> Default for Turns<K, Q> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), turns: VecDeque::new(), len: 0 }
    }
}

impl<K: Copy + Ord, Q: Queue> Turns<K, Q> {
    /// The queue to which the caller must add one transfer.
    fn grow(&mut self, key: K) -> &mut Q {
        self.len += 1;
        self.queues.entry(key).or_insert_with(|| {
            self.turns.push_back(key);
            Q::default()
        })
    }
}

impl<K: Copy + Ord, Q: Queue> Queue for Turns<K, Q> {
    fn pop(&mut self) -> Option<TransferId> {
        let key = self.turns.pop_front()?;
        let queue = self.queues.get_mut(&key).expect("every turn has its queue");
        let id = queue.pop();
        if queue.len() == 0 {
            self.queues.remove(&key);
        } else {
            self.turns.push_back(key);
        }
        self.len -= 1;
        id
    }

    fn retain(&mut self, keep: &impl Fn(&TransferId) -> bool) {
        self.queues.retain(|_, queue| {
            queue.retain(keep);
            queue.len() > 0
        });
        self.turns.retain(|key| self.queues.contains_key(key));
        self.len = self.queues.values().map(Q::len).sum();
    }

    fn len(&self) -> usize {
        self.len
    }
}
