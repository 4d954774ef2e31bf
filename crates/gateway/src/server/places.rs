//! M7: whose each connection is, and who must go when there are too many.
//!
//! A connection counts for the last valid token that it has shown, and until then for the strangers. Every gate begins as a
//! stranger, so a ninth of the places is kept for them. A stranger turns out only another stranger, and so never a gate.
//! Refusing newcomers instead would let idle sockets lock everyone out.

use crate::access::Holder;
use monitor::{Sheet, Trouble};
use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::sync::Notify;

/// It bounds the memory that callers can take without a token. In a storm, so many may be shaking hands at once.
const MAX_STRANGERS: usize = 1 << 14;
/// A token with no more connections than this is taken for one device.
const FEW: usize = 4;
/// A connection is heavy once it has sent more than this for one request, or left an answer unread. Its buffers then stay
/// large. A gate's requests are far shorter.
const LIGHT_BYTES: usize = 8 << 10;
const MAX_HEAVY: usize = 1024;

pub(crate) struct Places(Mutex<Rooms>);

struct Rooms {
    all: Room,
    heavy: Room,
    clock: u64,
}

#[derive(Default)]
struct Room {
    size: usize,
    taken: usize,
    paying: usize,
    shares: HashMap<Option<Holder>, Share>,
    /// The tokens that have a connection to lose, in the order in which they do.
    ranking: BTreeMap<Rank, Holder>,
    lost_by_strangers: Trouble,
    lost_by_devices: Trouble,
}

/// The greediest first, and then the one that has been idle longest.
type Rank = (Reverse<usize>, u64);

/// One holder's connections, by when they last began a request.
#[derive(Default)]
struct Share {
    idle: BTreeMap<u64, Arc<Notify>>,
    /// Those with a fare under way, which are never turned out.
    paying: BTreeMap<u64, Arc<Notify>>,
}

/// One connection's.
pub(crate) struct Place {
    places: Arc<Places>,
    lost: Arc<Notify>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    holder: Option<Holder>,
    since: u64,
    is_paying: bool,
    bytes: usize,
    is_heavy: bool,
    /// It has just become heavy. Those whom that turned out are to close before it reads more.
    must_yield: bool,
}

/// The connection keeps its place until this is dropped.
pub(crate) struct Paying<'a>(&'a Place);

impl Share {
    fn len(&self) -> usize {
        self.idle.len() + self.paying.len()
    }

    fn rank(&self) -> Option<Rank> {
        Some((Reverse(self.len().max(FEW)), *self.idle.first_key_value()?.0))
    }
}

impl Room {
    fn new(size: usize) -> Self {
        Self { size, ..Self::default() }
    }

    fn kept_for_strangers(&self) -> usize {
        self.size / 9
    }

    fn strangers(&self) -> usize {
        self.shares.get(&None).map_or(0, Share::len)
    }

    /// False if it is itself the one that must go.
    fn enter(&mut self, state: &State, lost: Arc<Notify>) -> bool {
        self.change(&state.holder, |own| own.idle.insert(state.since, lost));
        let loser = self.make_room();
        if state.is_paying && self.may_shield(&state.holder) {
            self.change(&state.holder, |own| {
                own.idle.remove(&state.since).map(|it| own.paying.insert(state.since, it))
            });
        }
        loser != Some(state.since)
    }

    fn make_room(&mut self) -> Option<u64> {
        let strangers = self.strangers();
        let loser = if self.taken - strangers > self.size - self.kept_for_strangers() {
            let holder = self.ranking.values().next()?;
            self.lost_by_devices.warn(format_args!("it is full, and closes an idle connection of {holder:?}"));
            Some(holder.clone())
        } else if self.taken > self.size || strangers > MAX_STRANGERS {
            self.lost_by_strangers.warn("too many connections have shown no token, and it closes the idlest");
            None
        } else {
            return None;
        };
        let (since, lost) = self.change(&loser, |own| own.idle.pop_first())?;
        lost.notify_one();
        Some(since)
    }

    /// Or strangers, or a stolen token, could hold every place with fares that never end.
    fn may_shield(&self, holder: &Option<Holder>) -> bool {
        let own = self.shares.get(holder).map_or(0, |own| own.paying.len());
        if holder.is_some() { own < FEW || self.paying < self.size / 2 } else { own < self.kept_for_strangers() / 2 }
    }

    /// None if it was not here, or has been turned out.
    fn leave(&mut self, state: &State) -> Option<Arc<Notify>> {
        self.change(&state.holder, |own| own.idle.remove(&state.since).or_else(|| own.paying.remove(&state.since)))
    }

    fn change<T>(&mut self, holder: &Option<Holder>, change: impl FnOnce(&mut Share) -> T) -> T {
        let own = self.shares.entry(holder.clone()).or_default();
        (self.taken, self.paying) = (self.taken - own.len(), self.paying - own.paying.len());
        own.rank().and_then(|rank| self.ranking.remove(&rank));
        let changed = change(own);
        (self.taken, self.paying) = (self.taken + own.len(), self.paying + own.paying.len());
        self.ranking.extend(own.rank().zip(holder.clone()));
        if own.len() == 0 {
            self.shares.remove(holder);
        }
        changed
    }
}

impl Places {
    pub fn new(size: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Rooms { all: Room::new(size), heavy: Room::new(MAX_HEAVY), clock: 0 })))
    }

    pub fn take(self: &Arc<Self>) -> Arc<Place> {
        let (mut rooms, lost) = (lock(&self.0), Arc::<Notify>::default());
        rooms.clock += 1;
        let state = State { since: rooms.clock, ..State::default() };
        rooms.all.enter(&state, lost.clone());
        Arc::new(Place { places: self.clone(), lost, state: Mutex::new(state) })
    }

    pub fn metrics(&self, sheet: &mut Sheet) {
        let rooms = lock(&self.0);
        let Rooms { all, heavy, .. } = &*rooms;
        let open = [("device", all.taken - all.strangers()), ("stranger", all.strangers())];
        let lost = [
            ("device", all.lost_by_devices.count() + heavy.lost_by_devices.count()),
            ("stranger", all.lost_by_strangers.count() + heavy.lost_by_strangers.count()),
        ];
        drop(rooms);
        sheet.gauges("ridgeline_gateway_connections", "Open connections", "of", open.map(|(of, it)| (of, it as f64)));
        sheet.counters("ridgeline_gateway_evictions_total", "Connections that were closed to make room", "of", lost);
    }
}

impl Place {
    /// Completes when the connection must close.
    pub async fn lost(&self) {
        self.lost.notified().await;
    }

    /// It is then the last of its holder's to be turned out.
    pub fn show_life(&self, holder: Option<Holder>) {
        self.renew(holder, false);
    }

    /// It never completes if the place is lost, so no fare begins on a connection that is about to close.
    pub async fn begin_fare(&self, holder: Option<Holder>) -> Paying<'_> {
        if !self.renew(holder, true) {
            std::future::pending::<()>().await;
        }
        Paying(self)
    }

    /// Whether it still has its place.
    fn renew(&self, holder: Option<Holder>, is_paying: bool) -> bool {
        let (mut state, Rooms { all, heavy, clock }) = (lock(&self.state), &mut *lock(&self.places.0));
        let held = [all, heavy].map(|room| (room.leave(&state), room));
        *clock += 1;
        (state.holder, state.since, state.bytes) = (holder.or(state.holder.take()), *clock, 0);
        state.is_paying = is_paying;
        let [in_all, in_heavy] = held.map(|(lost, room)| lost.is_some_and(|lost| room.enter(&state, lost)));
        in_all && (in_heavy || !state.is_heavy)
    }

    /// How many strangers may wait for a handshake. The rest of their places are for those that have had theirs, who would
    /// otherwise be turned out before their first request.
    pub(super) fn most_in_line(&self) -> usize {
        let all = &lock(&self.places.0).all;
        let places = MAX_STRANGERS.min(all.size - (all.taken - all.strangers()).min(all.size));
        places.saturating_sub(all.kept_for_strangers().min(MAX_STRANGERS) / 2).max(1)
    }

    pub(super) fn weigh(&self, bytes: usize) {
        let mut state = lock(&self.state);
        state.bytes = state.bytes.saturating_add(bytes);
        if state.bytes > LIGHT_BYTES && !std::mem::replace(&mut state.is_heavy, true) {
            lock(&self.places.0).heavy.enter(&state, self.lost.clone());
            state.must_yield = true;
        }
    }

    pub(super) fn must_yield(&self) -> bool {
        std::mem::take(&mut lock(&self.state).must_yield)
    }
}

impl Drop for Paying<'_> {
    fn drop(&mut self) {
        self.0.show_life(None);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let (state, mut rooms) = (lock(&self.state), lock(&self.places.0));
        rooms.all.leave(&state);
        rooms.heavy.leave(&state);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

#[cfg(test)]
#[path = "places_tests.rs"]
mod tests;
