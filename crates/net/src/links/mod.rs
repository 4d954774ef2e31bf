//! All the links of one process: who they lead to, and sending on them.

mod admitting;
mod dialling;
mod receiving;
mod sending;
mod silence;

use crate::LinkError;
use crate::handshake::Identity;
use crate::hello::Role;
use crate::link::Link;
use crate::wakeups::{Source, Wakeups};
use admitting::Door;
use dialling::Peer;
use protocol::wire::CONNECTION_BITS;
use protocol::{Member, NetworkId, PublicKey, SecretKey};
use silence::Pulse;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::task::Waker;
use std::{io, mem};
use tokio::task::JoinSet;
use tokio::time::Instant;

/// Two validators may dial each other at once. A third link replaces the oldest.
const LINKS_PER_PEER: usize = 2;

/// The other end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Remote {
    Validator(PublicKey),
    /// One connection from a client. No number is used twice, and each tells its access key by [`CONNECTION_BITS`].
    Client(u64),
}

/// A remote's frames come only between its `Up` and its `Down`.
#[derive(Debug)]
pub enum Event<'a> {
    /// There is a link now, after none. The other end has proven that it holds this key.
    Up(Remote, PublicKey),
    Frame(Remote, &'a [u8]),
    /// Its last link has closed, or a dial has failed while it had none. What was queued for it is dropped.
    Down(Remote, LinkError),
}

pub struct Links {
    identity: Arc<Identity>,
    peers: HashMap<PublicKey, Peer>,
    /// G3: keys that may dial in as validators, on a client's terms. Each is among `peers` only while it has a link.
    departed: HashSet<PublicKey>,
    /// Those of them whose last link was closed early to make room, each with its place in the line.
    cut_short: HashMap<PublicKey, u64>,
    access_keys: HashSet<PublicKey>,
    open: BTreeMap<u64, Open>,
    links_opened: u64,
    dials: JoinSet<dialling::Dialled>,
    door: Option<Door>,
    wakeups: Wakeups,
    door_waker: Waker,
    /// What was sent in this turn.
    frames: Vec<u8>,
    /// Links that were sent something in this turn.
    unflushed: Vec<u64>,
    /// Links that may have something to read, in the order in which they get their turn.
    readable_validators: VecDeque<u64>,
    readable_clients: VecDeque<u64>,
    /// `Up` and `Down` events that the owner has not had yet.
    notices: VecDeque<Event<'static>>,
    /// The one read buffer of all links.
    scratch: Box<[u8]>,
}

struct Open {
    link: Link,
    remote: Remote,
    key: PublicKey,
    /// Whence it was dialled, unless by us.
    host: Option<IpAddr>,
    /// Whether it is read as a validator's: first, and in large frames.
    is_listed_validator: bool,
    waker: Waker,
    /// Whether it is in a queue of readable links.
    in_line: bool,
    /// Whether it is in the list of that name.
    unflushed: bool,
    staged: sending::Staged,
    pulse: Pulse,
}

impl Links {
    /// Links that only dial, under an access key.
    pub fn client(key: &SecretKey, network: NetworkId) -> Self {
        Self::new(Identity::new(key, network, Role::Client), None)
    }

    /// Links that also answer, on a socket from [`listen`](crate::listen). Needs a tokio runtime.
    pub fn validator(key: &SecretKey, network: NetworkId, listener: std::net::TcpListener) -> io::Result<Self> {
        Ok(Self::new(Identity::new(key, network, Role::Validator), Some(Door::new(listener)?)))
    }

    /// For a validator that is not ready to answer yet.
    pub fn validator_that_only_dials(key: &SecretKey, network: NetworkId) -> Self {
        Self::new(Identity::new(key, network, Role::Validator), None)
    }

    fn new(identity: Identity, door: Option<Door>) -> Self {
        let wakeups = Wakeups::default();
        let door_waker = wakeups.waker(Source::Door);
        door_waker.wake_by_ref();
        Self {
            identity: Arc::new(identity),
            peers: HashMap::new(),
            departed: HashSet::new(),
            cut_short: HashMap::new(),
            access_keys: HashSet::new(),
            open: BTreeMap::new(),
            links_opened: 0,
            dials: JoinSet::new(),
            door,
            wakeups,
            door_waker,
            frames: Vec::new(),
            unflushed: Vec::new(),
            readable_validators: VecDeque::new(),
            readable_clients: VecDeque::new(),
            notices: VecDeque::new(),
            scratch: vec![0; receiving::READ_BYTES].into(),
        }
    }

    /// N1: who may connect, and where to dial. Links of keys that are no longer listed are closed.
    pub fn set_roster<'a>(&mut self, validators: impl IntoIterator<Item = &'a Member>, access_keys: &[PublicKey]) {
        let others = validators.into_iter().filter(|member| member.key != self.identity.key);
        let endpoints: HashMap<_, _> = others.map(|member| (member.key, &member.endpoint)).collect();
        self.access_keys = access_keys.iter().copied().collect();

        let listed = |open: &Open| match open.remote {
            Remote::Validator(key) => endpoints.contains_key(&key) && open.is_listed_validator,
            Remote::Client(_) => self.access_keys.contains(&open.key),
        };
        let gone: Vec<_> = self.open.iter().filter(|(_, open)| !listed(open)).map(|(&id, o)| (id, o.key)).collect();
        for (id, key) in gone {
            self.close(id, LinkError::NotListed(key));
        }

        self.peers.retain(|key, _| endpoints.contains_key(key));
        for (key, endpoint) in endpoints {
            self.peers.entry(key).or_default().endpoint.clone_from(endpoint);
        }
    }

    /// G3: retired keys that are not on the roster. They are never dialled, a few at a time may connect, and each
    /// change of the roster closes their links.
    pub fn set_departed(&mut self, keys: &[PublicKey]) {
        self.departed = keys.iter().copied().collect();
    }

    pub fn is_up(&self, key: PublicKey) -> bool {
        self.peers.get(&key).is_some_and(|peer| !peer.links.is_empty())
    }

    /// Closes the links to a validator. Either side dials again when it has something to send.
    pub fn hang_up(&mut self, key: PublicKey) {
        let ids = self.peers.get(&key).map(|peer| peer.links.clone()).unwrap_or_default();
        ids.into_iter().for_each(|id| self.close(id, LinkError::Closed));
    }

    fn clients(&self) -> impl Iterator<Item = (u64, &Open)> {
        self.open.iter().filter(|(_, open)| matches!(open.remote, Remote::Client(_))).map(|(&id, open)| (id, open))
    }

    /// Takes over a link whose handshake is done, and whose key is listed for that role.
    fn adopt(&mut self, mut link: Link, key: PublicKey, role: Role, host: Option<IpAddr>) {
        let start_of_key = u64::from_le_bytes(*key.0.first_chunk().expect("a key has 32 bytes")) << CONNECTION_BITS;
        let id = self.links_opened | if role == Role::Client { start_of_key } else { 0 };
        self.links_opened += 1;
        let is_listed_validator = role == Role::Validator && self.peers[&key].visit.is_none();
        let (remote, siblings) = match role {
            Role::Client => (Remote::Client(id), Vec::new()),
            Role::Validator => {
                let peer = self.peers.get_mut(&key).expect("the key is listed");
                if peer.may_be_slow {
                    link.bear_with_slowness();
                }
                link.outbox().append(&mut mem::take(&mut peer.waiting));
                (Remote::Validator(key), peer.gain_link(id))
            }
        };
        let (waker, staged) = (self.wakeups.waker(Source::Link(id)), sending::Staged::default());
        let pulse = Pulse::Heard(Instant::now());
        let open = Open {
            link,
            remote,
            key,
            host,
            is_listed_validator,
            waker,
            in_line: false,
            unflushed: true,
            staged,
            pulse,
        };
        self.open.insert(id, open);
        self.line_up(id);
        self.unflushed.push(id);
        match siblings.len() {
            0 => self.notices.push_back(Event::Up(remote, key)),
            LINKS_PER_PEER.. => self.close(siblings[0], LinkError::Closed),
            _ => {}
        }
    }

    fn close(&mut self, id: u64, why: LinkError) {
        let Some(Open { remote, .. }) = self.open.remove(&id) else { return };
        if let Remote::Validator(key) = remote {
            self.peers.get_mut(&key).expect("links lead only to listed keys").lose_link(id);
            if self.is_up(key) {
                return;
            }
            if self.peers[&key].visit.is_some() {
                self.peers.remove(&key);
            }
        }
        self.notices.push_back(Event::Down(remote, why));
    }
}
