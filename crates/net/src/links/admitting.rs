//! N1, M7: who gets in. Strangers can hold only a bounded number of sockets, and a bounded share of each turn.

use super::Links;
use crate::LinkError;
use crate::handshake::{Caller, Identity};
use crate::hello::{self, Role, Word};
use protocol::PublicKey;
use std::collections::HashMap;
use std::hash::Hash;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::Instant;

/// Enough for all the validators of 48 shards to dial at once.
const MAX_HALF_OPEN: usize = 384;
const MAX_CLIENTS: usize = 8192;
/// Allowances and turns are by connection, so this bounds what one access key can take. A gateway has up to five.
const MAX_CLIENTS_OF_A_KEY: usize = 64;
/// The links of all retired keys together. Each key has one at most.
const MAX_DEPARTED: usize = 8;
/// Time for a bulletin and some sixty pages before it, while all the other links ask too.
const VISIT: Duration = Duration::from_secs(60);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
const ACCEPTS_PER_TURN: usize = 8;
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

/// G3: a retired key's claim to its link.
#[derive(Clone, Copy)]
pub(super) struct Visit {
    /// Its place in the line. The lowest has waited longest.
    number: u64,
    ends: Instant,
}

pub(super) struct Door {
    listener: TcpListener,
    handshakes: JoinSet<(SocketAddr, Result<Caller, LinkError>)>,
    /// Oldest first.
    half_open: Vec<(AbortHandle, IpAddr)>,
    /// Holds a task while the door is shut, because the process is out of file descriptors, say.
    pause: JoinSet<()>,
    /// When the log last named an access key that has too many connections.
    warned_at: Option<Instant>,
}

impl Door {
    pub fn new(listener: std::net::TcpListener) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        Ok(Self { listener, handshakes: JoinSet::new(), half_open: Vec::new(), pause: JoinSet::new(), warned_at: None })
    }

    fn accept(&mut self, context: &mut Context, identity: &Arc<Identity>) {
        for _ in 0..ACCEPTS_PER_TURN {
            if self.pause.poll_join_next(context).is_pending() {
                return;
            }
            match self.listener.poll_accept(context) {
                Poll::Pending => return,
                Poll::Ready(Ok((socket, from))) => {
                    self.make_room();
                    let identity = identity.clone();
                    let handshake = self.handshakes.spawn(async move { (from, identity.answer(socket).await) });
                    self.half_open.push((handshake, from.ip()));
                }
                Poll::Ready(Err(error)) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Poll::Ready(Err(error)) => {
                    tracing::warn!("cannot accept a connection: {error}; check the limit on open files");
                    self.pause.spawn(tokio::time::sleep(PAUSE_AFTER_FAILED_ACCEPT));
                }
            }
        }
        context.waker().wake_by_ref();
    }

    /// Refusing newcomers instead would let idle sockets lock everyone out.
    fn make_room(&mut self) {
        self.half_open.retain(|(handshake, _)| !handshake.is_finished());
        if self.half_open.len() >= MAX_HALF_OPEN
            && let Some((index, _)) = first_of_commonest(self.half_open.iter().map(|(_, host)| *host).enumerate())
        {
            self.half_open.remove(index).0.abort();
        }
    }

    fn next_caller(&mut self, context: &mut Context) -> Option<(SocketAddr, Caller)> {
        while let Poll::Ready(Some(handshake)) = self.handshakes.poll_join_next(context) {
            match handshake {
                Ok((from, Ok(caller))) => return Some((from, caller)),
                Ok((from, Err(why))) => tracing::debug!("no link with {from}: {why}"),
                Err(_made_room) => {}
            }
        }
        None
    }
}

/// The first entry of the owner that has the most.
fn first_of_commonest<T, O: Copy + Eq + Hash>(entries: impl Iterator<Item = (T, O)>) -> Option<(T, O)> {
    let mut owners = HashMap::new();
    for (entry, owner) in entries {
        owners.entry(owner).or_insert((0, entry)).0 += 1;
    }
    owners.into_iter().max_by_key(|(_, (count, _))| *count).map(|(owner, (_, first))| (first, owner))
}

impl Links {
    pub(super) fn answer_door(&mut self) {
        let waker = self.door_waker.clone();
        let context = &mut Context::from_waker(&waker);
        if let Some(door) = &mut self.door {
            door.accept(context, &self.identity);
        }
        while let Some((from, caller)) = self.door.as_mut().and_then(|door| door.next_caller(context)) {
            let Caller { mut link, key, role, insists, version } = caller;
            let answer = self.judge(key, role, insists);
            link.outbox().extend(hello::encode(version, self.identity.network, answer));
            if answer == Word::Welcome {
                self.adopt(link, key, role, Some(from.ip()));
            } else {
                tracing::debug!("refused the key {key} at {from}: {answer:?}");
                // A courtesy, for which a new socket always has room.
                let _ = link.poll_flush(context);
            }
        }
    }

    fn judge(&mut self, key: PublicKey, role: Role, insists: bool) -> Word {
        match role {
            Role::Validator if self.peers.get(&key).is_some_and(|peer| peer.visit.is_none()) => Word::Welcome,
            Role::Validator if self.departed.contains(&key) => self.find_room_for_departed(key),
            Role::Client if self.access_keys.contains(&key) => self.find_room_for_client(key, insists),
            _ => Word::NotListed,
        }
    }

    /// A visit that is over gives way, or else the one that is last in line. Only a key that is cut short like that keeps
    /// its place. So no key gets ahead of one that waits, and those that are ahead use up their places by keeping it out.
    fn find_room_for_departed(&mut self, key: PublicKey) -> Word {
        if let Some(&earlier) = self.peers.get(&key).and_then(|peer| peer.links.first()) {
            self.close(earlier, LinkError::Closed);
        }
        let now = Instant::now();
        let visits: Vec<_> = self.peers.iter().filter_map(|(&key, it)| Some((it.visit?, key, it.links[0]))).collect();
        if visits.len() >= MAX_DEPARTED
            && let Some((visit, other, id)) = visits.into_iter().max_by_key(|(it, ..)| (it.ends <= now, it.number))
        {
            self.close(id, LinkError::Full);
            if now < visit.ends {
                self.cut_short.insert(other, visit.number);
            }
        }
        let number = self.cut_short.remove(&key).unwrap_or(self.links_opened);
        self.peers.entry(key).or_default().visit = Some(Visit { number, ends: now + VISIT });
        Word::Welcome
    }

    /// A key that has too many connections loses a live one only to a client that insists. An idle one does not, or each
    /// would dial again, and turn out the next.
    /// When all places are taken, the access key that has the most gives one up to a key that then still has no more.
    fn find_room_for_client(&mut self, key: PublicKey, insists: bool) -> Word {
        let links_of = |links: &Self, key| Vec::from_iter(links.clients().filter(|it| it.1.key == key).map(|it| it.0));
        let own = links_of(self, key);
        let is_full = self.open.len() >= MAX_CLIENTS && self.clients().count() >= MAX_CLIENTS;
        if own.len() < MAX_CLIENTS_OF_A_KEY && !is_full {
            return Word::Welcome;
        }
        if own.iter().filter(|&&id| self.close_if_dead(id)).count() > 0 {
            return Word::Welcome;
        }
        if is_full
            && let Some((id, greediest)) = first_of_commonest(self.clients().map(|(id, open)| (id, open.key)))
            && links_of(self, greediest).len() > own.len() + 1
        {
            self.close(id, LinkError::Full);
            return Word::Welcome;
        }
        let door = self.door.as_mut().expect("the caller came through it");
        if door.warned_at.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL) {
            door.warned_at = Some(Instant::now());
            tracing::warn!("refusing clients of the access key {key}, which has {} connections here", own.len());
        }
        match self.most_dispensable(own).filter(|_| insists) {
            Some(id) => {
                self.close(id, LinkError::Full);
                Word::Welcome
            }
            None => Word::Full,
        }
    }

    /// The quietest of the host that has the most. So a thief of the key turns out mainly its own.
    fn most_dispensable(&self, mut links: Vec<u64>) -> Option<u64> {
        links.sort_by_key(|id| self.open[id].pulse.heard_at());
        first_of_commonest(links.into_iter().map(|id| (id, self.open[&id].host))).map(|(id, _)| id)
    }
}
