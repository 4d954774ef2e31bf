//! M7: whose each connection is, and who must go when there are too many.
//!
//! A connection counts for the last valid token that it has shown, and until then for the strangers. Nobody is turned out
//! while there is room. Refusing newcomers instead would let idle sockets lock everyone out.

use crate::access::Holder;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Notify;

/// Twice the gates that a gateway has in rush hour, all of which may be shaking hands at once.
const MAX_STRANGERS: usize = 8192;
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

struct Room {
    size: usize,
    taken: usize,
    /// Each holder's connections, by when they last began a request.
    holders: HashMap<Option<Holder>, BTreeMap<u64, Arc<Notify>>>,
    by_count: BTreeSet<(usize, Option<Holder>)>,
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
    bytes: usize,
    is_heavy: bool,
    /// It has just become heavy. Those whom that turned out are to close before it reads more.
    must_yield: bool,
}

impl Room {
    fn new(size: usize) -> Self {
        Self { size, taken: 0, holders: HashMap::new(), by_count: BTreeSet::new() }
    }

    /// If it is then too full, the greediest holder loses its idlest connection. Strangers go before all others, but keep
    /// an eighth of the room, since every gate begins as one.
    fn enter(&mut self, state: &State, lost: Arc<Notify>) {
        self.change(&state.holder, |own| own.insert(state.since, lost));
        let strangers = self.holders.get(&None).map_or(0, BTreeMap::len);
        if self.taken > self.size || strangers > MAX_STRANGERS {
            let greediest = self.by_count.last().and_then(|(_, holder)| holder.clone());
            let loser = greediest.filter(|_| strangers <= self.size / 8);
            self.change(&loser, BTreeMap::pop_first).inspect(|(_, lost)| lost.notify_one());
        }
    }

    /// None if it was not here, or has been turned out.
    fn leave(&mut self, state: &State) -> Option<Arc<Notify>> {
        self.change(&state.holder, |own| own.remove(&state.since))
    }

    fn change<T>(&mut self, holder: &Option<Holder>, change: impl FnOnce(&mut BTreeMap<u64, Arc<Notify>>) -> T) -> T {
        let own = self.holders.entry(holder.clone()).or_default();
        let (before, changed, after) = (own.len(), change(own), own.len());
        self.taken = self.taken + after - before;
        self.by_count.remove(&(before, holder.clone()));
        if after == 0 {
            self.holders.remove(holder);
        } else {
            self.by_count.insert((after, holder.clone()));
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
}

impl Place {
    /// Completes when the connection must close.
    pub async fn lost(&self) {
        self.lost.notified().await;
    }

    pub fn begin_request(&self, holder: Option<Holder>) {
        let (mut state, Rooms { all, heavy, clock }) = (lock(&self.state), &mut *lock(&self.places.0));
        let held = [all, heavy].map(|room| (room.leave(&state), room));
        *clock += 1;
        (state.holder, state.since, state.bytes) = (holder.or(state.holder.take()), *clock, 0);
        for (lost, room) in held {
            lost.into_iter().for_each(|lost| room.enter(&state, lost));
        }
    }

    fn weigh(&self, bytes: usize) {
        let mut state = lock(&self.state);
        state.bytes = state.bytes.saturating_add(bytes);
        if state.bytes > LIGHT_BYTES && !std::mem::replace(&mut state.is_heavy, true) {
            lock(&self.places.0).heavy.enter(&state, self.lost.clone());
            state.must_yield = true;
        }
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

/// A socket that tells its place how heavy it is.
pub(crate) struct Weighed(pub TcpStream, pub Arc<Place>);

impl Weighed {
    fn note_write<T>(&self, written: Poll<T>) -> Poll<T> {
        if written.is_pending() {
            self.1.weigh(usize::MAX);
        }
        written
    }
}

impl AsyncRead for Weighed {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if std::mem::take(&mut lock(&self.1.state).must_yield) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        let read = Pin::new(&mut self.0).poll_read(context, buffer);
        self.1.weigh(buffer.filled().len() - before);
        read
    }
}

impl AsyncWrite for Weighed {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.0).poll_write(context, bytes);
        self.note_write(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.0).poll_write_vectored(context, slices);
        self.note_write(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    fn connect(places: &Arc<Places>, count: usize, holder: impl Fn(usize) -> Option<String>) -> Vec<Arc<Place>> {
        let connect = |number| {
            let place = places.take();
            place.begin_request(holder(number).map(Holder::from));
            place
        };
        (0..count).map(connect).collect()
    }

    fn kept(places: &[Arc<Place>]) -> usize {
        places.iter().filter(|place| place.lost().now_or_never().is_none()).count()
    }

    #[test]
    fn strangers_turn_out_no_gate_even_if_all_gates_share_a_token() {
        let places = Places::new(20_000);
        let gates = connect(&places, 17_000, |_| Some("gates".into()));
        let strangers = connect(&places, 40_000, |_| None);
        assert_eq!((kept(&gates), kept(&strangers)), (17_000, 3_000));
    }

    #[test]
    fn a_stolen_token_turns_out_only_itself() {
        let places = Places::new(20_000);
        let early = connect(&places, 5_000, |gate| Some(format!("early {gate}")));
        let stolen = connect(&places, 40_000, |_| Some("stolen".into()));
        let late = connect(&places, 5_000, |gate| Some(format!("late {gate}")));
        assert_eq!((kept(&early), kept(&stolen), kept(&late)), (5_000, 10_000, 5_000));
    }

    #[test]
    fn few_strangers_are_heavy_and_all_places_are_given_back() {
        let places = Places::new(1 << 15);
        let (merchant, strangers) =
            (connect(&places, 1, |_| Some("merchant".into())), connect(&places, 5_000, |_| None));
        merchant.iter().chain(&strangers).for_each(|place| place.weigh(90_000));
        assert_eq!((kept(&merchant), kept(&strangers)), (1, MAX_HEAVY - 1));

        drop((merchant, strangers));
        let rooms = lock(&places.0);
        assert!([&rooms.all, &rooms.heavy].iter().all(|room| room.taken == 0 && room.by_count.is_empty()));
    }
}
