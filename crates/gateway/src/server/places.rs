//! M7: whose each connection is, and who must go when there are too many.
//!
//! A connection counts for the last valid token that it has shown, and until then for the strangers. Every gate begins as a
//! stranger, so a ninth of the places is kept for them. A stranger turns out only another stranger, and so never a gate.
//! Refusing newcomers instead would let idle sockets lock everyone out.
//!
//! A request only notes its time on its own connection. The shared order is brought up to date when somebody must go.

use crate::access::Holder;
use monitor::{Sheet, Trouble};
use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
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

pub(crate) struct Places {
    /// Lock this before any [`State`].
    rooms: Mutex<[Room; 2]>,
    clock: AtomicU64,
}

/// The room of every connection, and that of the heavy ones.
const ALL: usize = 0;
const HEAVY: usize = 1;

#[derive(Default)]
struct Room {
    nth: usize,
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

/// One holder's connections, by when they had last begun a request as they were filed.
#[derive(Default)]
struct Share {
    idle: BTreeMap<u64, Arc<Occupant>>,
    /// They were found with a fare under way, and are never turned out.
    paying: BTreeMap<u64, Arc<Occupant>>,
}

/// One connection's.
pub(crate) struct Place {
    places: Arc<Places>,
    occupant: Arc<Occupant>,
}

struct Occupant {
    lost: Notify,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    holder: Option<Holder>,
    /// When it last began a request.
    since: u64,
    /// Under what time each room has it.
    filed: [Option<u64>; 2],
    is_paying: bool,
    /// A room has it among the paying.
    is_shielded: bool,
    is_lost: bool,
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
    fn new(nth: usize, size: usize) -> Self {
        Self { nth, size, ..Self::default() }
    }

    fn kept_for_strangers(&self) -> usize {
        self.size / 9
    }

    fn strangers(&self) -> usize {
        self.shares.get(&None).map_or(0, Share::len)
    }

    fn file(&mut self, state: &mut State, occupant: Arc<Occupant>, is_shielded: bool) {
        (state.filed[self.nth], state.is_shielded) = (Some(state.since), state.is_shielded || is_shielded);
        self.change(&state.holder, |own| {
            if is_shielded { &mut own.paying } else { &mut own.idle }.insert(state.since, occupant)
        });
    }

    /// None if it was not here, or has been turned out.
    fn leave(&mut self, state: &mut State) -> Option<Arc<Occupant>> {
        let filed = state.filed[self.nth].take()?;
        self.change(&state.holder, |own| own.idle.remove(&filed).or_else(|| own.paying.remove(&filed)))
    }

    fn next_to_go(&self) -> Option<Arc<Occupant>> {
        let strangers = self.strangers();
        let holder = if self.taken - strangers > self.size - self.kept_for_strangers() {
            Some(self.ranking.values().next()?.clone())
        } else if self.taken > self.size || strangers > MAX_STRANGERS {
            None
        } else {
            return None;
        };
        self.shares.get(&holder)?.idle.values().next().cloned()
    }

    fn make_room(&mut self) {
        while let Some(occupant) = self.next_to_go() {
            let state = &mut *lock(&occupant.state);
            let has_been_used = state.filed[self.nth] != Some(state.since);
            self.leave(state);
            if has_been_used || state.is_paying && self.may_shield(&state.holder) {
                self.file(state, occupant.clone(), !has_been_used);
                continue;
            }
            match &state.holder {
                Some(it) => {
                    self.lost_by_devices.warn(format_args!("it is full, and closes an idle connection of {it:?}"))
                }
                None => {
                    self.lost_by_strangers.warn("too many connections have shown no token, and it closes the idlest")
                }
            }
            state.is_lost = true;
            occupant.lost.notify_one();
        }
    }

    /// Or strangers, or a stolen token, could hold every place with fares that never end.
    fn may_shield(&self, holder: &Option<Holder>) -> bool {
        let own = self.shares.get(holder).map_or(0, |own| own.paying.len());
        if holder.is_some() { own < FEW || self.paying < self.size / 2 } else { own < self.kept_for_strangers() / 2 }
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
        Arc::new(Self { rooms: [Room::new(ALL, size), Room::new(HEAVY, MAX_HEAVY)].into(), clock: 0.into() })
    }

    pub fn take(self: &Arc<Self>) -> Arc<Place> {
        let state = State { since: self.clock.fetch_add(1, Relaxed), ..State::default() }.into();
        let place = Place { places: self.clone(), occupant: Arc::new(Occupant { lost: Notify::new(), state }) };
        place.enter(ALL);
        place.into()
    }

    pub fn metrics(&self, sheet: &mut Sheet) {
        let rooms = lock(&self.rooms);
        let [all, heavy] = &*rooms;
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
        self.occupant.lost.notified().await;
    }

    pub(super) fn is_lost(&self) -> bool {
        lock(&self.occupant.state).is_lost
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

    fn enter(&self, room: usize) {
        let room = &mut lock(&self.places.rooms)[room];
        room.file(&mut lock(&self.occupant.state), self.occupant.clone(), false);
        room.make_room();
    }

    /// Whether it still has its place.
    fn renew(&self, holder: Option<Holder>, is_paying: bool) -> bool {
        let mut state = lock(&self.occupant.state);
        (state.since, state.bytes, state.is_paying) = (self.places.clock.fetch_add(1, Relaxed), 0, is_paying);
        if !state.is_shielded && (holder.is_none() || holder == state.holder) {
            return !state.is_lost;
        }
        drop(state);
        let (mut rooms, mut state) = (lock(&self.places.rooms), lock(&self.occupant.state));
        let held = rooms.each_mut().map(|room| room.leave(&mut state).zip(Some(room)));
        (state.holder, state.is_shielded) = (holder.or(state.holder.take()), false);
        held.into_iter().flatten().for_each(|(occupant, room)| room.file(&mut state, occupant, false));
        drop(state);
        rooms.iter_mut().for_each(Room::make_room);
        !lock(&self.occupant.state).is_lost
    }

    /// How many strangers may wait for a handshake. The rest of their places are for those that have had theirs, who would
    /// otherwise be turned out before their first request.
    pub(super) fn most_in_line(&self) -> usize {
        let all = &lock(&self.places.rooms)[ALL];
        let places = MAX_STRANGERS.min(all.size - (all.taken - all.strangers()).min(all.size));
        places.saturating_sub(all.kept_for_strangers().min(MAX_STRANGERS) / 2).max(1)
    }

    pub(super) fn weigh(&self, bytes: usize) {
        let mut state = lock(&self.occupant.state);
        state.bytes = state.bytes.saturating_add(bytes);
        if state.bytes > LIGHT_BYTES && !std::mem::replace(&mut state.is_heavy, true) {
            state.must_yield = true;
            drop(state);
            self.enter(HEAVY);
        }
    }

    pub(super) fn must_yield(&self) -> bool {
        std::mem::take(&mut lock(&self.occupant.state).must_yield)
    }
}

impl Drop for Paying<'_> {
    fn drop(&mut self) {
        self.0.show_life(None);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let (mut rooms, mut state) = (lock(&self.places.rooms), lock(&self.occupant.state));
        rooms.iter_mut().for_each(|room| drop(room.leave(&mut state)));
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

#[cfg(test)]
#[path = "places_tests.rs"]
mod tests;
