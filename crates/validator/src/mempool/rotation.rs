//! M7: one queue for each source, served in turns, so that a long one delays nobody else. Access keys take turns first, and
//! then each key's connections, since whoever has a key can open one connection after another.

use crate::ClientId;
use protocol::{Seat, TransferId};
use std::collections::{BTreeMap, VecDeque};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Client(ClientId),
    Peer(Seat),
    /// L5: it was in a block that was abandoned.
    Returned,
}

impl Source {
    /// Those that are no clients share a turn.
    fn key(self) -> u64 {
        if let Self::Client(client) = self { client.key() } else { 0 }
    }
}

#[derive(Default)]
pub struct Rotation {
    keys: BTreeMap<u64, Queues>,
    turns: VecDeque<u64>,
}

impl Rotation {
    pub fn push(&mut self, source: Source, id: TransferId) {
        let queues = self.keys.entry(source.key()).or_insert_with(|| {
            self.turns.push_back(source.key());
            Queues::default()
        });
        queues.push(source, id);
    }

    pub fn pop(&mut self) -> Option<TransferId> {
        let key = self.turns.pop_front()?;
        let queues = self.keys.get_mut(&key).expect("every turn has its queues");
        let id = queues.pop();
        if queues.len == 0 {
            self.keys.remove(&key);
        } else {
            self.turns.push_back(key);
        }
        id
    }

    pub fn retain(&mut self, keep: impl Fn(&TransferId) -> bool) {
        self.keys.retain(|_, queues| {
            queues.retain(&keep);
            queues.len > 0
        });
        self.turns.retain(|key| self.keys.contains_key(key));
    }

    pub fn len(&self) -> usize {
        self.keys.values().map(|queues| queues.len).sum()
    }

    /// How many transfers of a source's access key wait.
    pub fn len_of_key(&self, source: Source) -> usize {
        self.keys.get(&source.key()).map_or(0, |queues| queues.len)
    }

    /// A source has one of every so many turns.
    pub fn turns_per_turn_of(&self, source: Source) -> usize {
        self.turns.len() * self.keys.get(&source.key()).map_or(0, |queues| queues.turns.len())
    }

    pub fn len_of(&self, source: Source) -> usize {
        self.keys.get(&source.key()).and_then(|it| it.queues.get(&source)).map_or(0, VecDeque::len)
    }
}

/// Those of one access key.
#[derive(Default)]
struct Queues {
    queues: BTreeMap<Source, VecDeque<TransferId>>,
    turns: VecDeque<Source>,
    len: usize,
}

impl Queues {
    fn push(&mut self, source: Source, id: TransferId) {
        let queue = self.queues.entry(source).or_insert_with(|| {
            self.turns.push_back(source);
            VecDeque::new()
        });
        queue.push_back(id);
        self.len += 1;
    }

    fn pop(&mut self) -> Option<TransferId> {
        let source = self.turns.pop_front()?;
        let queue = self.queues.get_mut(&source).expect("every turn has its queue");
        let id = queue.pop_front().expect("empty queues are removed");
        if queue.is_empty() {
            self.queues.remove(&source);
        } else {
            self.turns.push_back(source);
        }
        self.len -= 1;
        Some(id)
    }

    fn retain(&mut self, keep: impl Fn(&TransferId) -> bool) {
        self.queues.retain(|_, queue| {
            queue.retain(&keep);
            !queue.is_empty()
        });
        self.turns.retain(|source| self.queues.contains_key(source));
        self.len = self.queues.values().map(VecDeque::len).sum();
    }
}
