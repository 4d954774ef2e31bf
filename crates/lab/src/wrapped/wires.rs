//! What is on its way to or from one validator.

use protocol::wire::MAX_FRAME_BYTES;
use protocol::{Moment, codec};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use validator::Output;

/// One queue for each length of link, bounded by the traffic of one delay. On a link nothing overtakes, even when the
/// delay shrinks.
pub struct Wires<T>(BTreeMap<Duration, VecDeque<(Moment, T)>>);

impl<T> Default for Wires<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> Wires<T> {
    pub fn put(&mut self, one_way: Duration, sent: Moment, item: T) {
        self.0.entry(one_way).or_default().push_back((sent + one_way, item));
    }

    pub fn hasten(&mut self, by: Duration) {
        self.0.values_mut().flatten().for_each(|(due, _)| *due = *due - by);
    }

    pub fn next_due(&self) -> Moment {
        self.next_due_of(|_| true)
    }

    /// Of the items that matter. Nothing overtakes, so an item is not due before those that are ahead of it.
    pub fn next_due_of(&self, matters: impl Fn(&T) -> bool) -> Moment {
        let first_due = |wire: &VecDeque<(Moment, T)>| {
            let place = wire.iter().position(|(_, item)| matters(item))?;
            wire.range(..=place).map(|&(due, _)| due).max()
        };
        self.0.values().filter_map(first_due).min().unwrap_or(Moment::NEVER)
    }

    pub fn take(&mut self, now: Moment) -> Option<T> {
        self.0.values_mut().find_map(|wire| wire.pop_front_if(|(due, _)| *due <= now)).map(|(_, item)| item)
    }
}

/// One queue in front of all of a validator's links. Like a link, it drops frames while it is full (L4).
#[derive(Default)]
pub struct Uplink {
    /// Zero is no limit.
    pub kbit_per_s: u64,
    /// With their sizes.
    queue: VecDeque<(usize, Output)>,
    queued_bytes: usize,
    /// When the first of the queue began to leave.
    since: Moment,
}

impl Uplink {
    pub fn put(&mut self, output: Output, now: Moment) {
        if self.queue.is_empty() {
            self.since = now;
        }
        match output {
            Output::Send(peers, message) if self.kbit_per_s > 0 => {
                let bytes = codec::encode(&message).len();
                peers.into_iter().for_each(|peer| self.push(bytes, Output::Send(vec![peer], message.clone())));
            }
            Output::Reply(_, ref reply) if self.kbit_per_s > 0 => self.push(codec::encode(reply).len(), output),
            _ => self.queue.push_back((0, output)),
        }
    }

    fn push(&mut self, bytes: usize, output: Output) {
        if self.queued_bytes < MAX_FRAME_BYTES {
            self.queued_bytes += bytes;
            self.queue.push_back((bytes, output));
        }
    }

    /// When the last bit of the first frame has left.
    pub fn next_due(&self) -> Moment {
        let micros = |bytes: usize| (bytes as u64 * 8000).checked_div(self.kbit_per_s).unwrap_or(0);
        self.queue.front().map_or(Moment::NEVER, |&(bytes, _)| self.since + Duration::from_micros(micros(bytes)))
    }

    pub fn take(&mut self, now: Moment) -> Option<Output> {
        let due = self.next_due();
        let (bytes, output) = self.queue.pop_front_if(|_| due <= now)?;
        (self.since, self.queued_bytes) = (due, self.queued_bytes - bytes);
        Some(output)
    }
}
