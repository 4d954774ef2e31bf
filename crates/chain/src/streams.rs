//! X1, X2, X5: where a shard stands with each of its peers. This is all that execution needs of the streams, and it is
//! small; the entries themselves are in the final [`Backlog`](crate::backlog::Backlog).

use crate::Rejected;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::merkle::{Frontier, Frontiers, Proof, Tree};
use protocol::{
    Committee, Directory, Domain, Epoch, Hash, Height, Invalid, Link, Plan, Planned, Retirement, ShardId, Slice,
    StreamCounts, StreamEntry, Succession,
};
use std::sync::Arc;

/// X4: with this many entries of a stream unacknowledged, transfers that would lengthen it are refused.
pub const MAX_BACKLOG: u64 = 1 << 19;
/// With this many unacknowledged in all streams together, so are those that would lengthen a long backlog.
pub const MAX_TOTAL_BACKLOG: u64 = 1 << 20;
/// A shorter backlog is never refused, so that stalled shards cannot stop payments to healthy ones.
pub const LONG_BACKLOG: u64 = 1 << 12;

/// The most that a peer's slices have shown it to have of ours, and where its last entries came from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acknowledged {
    /// Its cursor in our stream.
    pub entries: u64,
    /// The latest of our epochs that it knows.
    pub epoch: Epoch,
    /// X6: its height in the slice that last moved our cursor. By then it had sent all that we have received.
    pub sent_by: Height,
}

/// Where a shard stands with one peer.
#[derive(Clone, Copy)]
pub(crate) struct Peer<'a> {
    pub link: &'a Link,
    /// X5: the latest that is known.
    pub committee: &'a Arc<Committee>,
    pub acknowledged: Acknowledged,
}

/// What most blocks change of that. It holds no pointer, so a block copies those of all peers as one run of memory.
#[derive(Clone)]
struct Dealings {
    link: Link,
    acknowledged: Acknowledged,
    /// From a change of the link until the seal. For so long the link's `stream` is out of date.
    is_unsealed: bool,
}

impl Dealings {
    fn backlog(&self) -> u64 {
        self.link.counts.sent - self.acknowledged.entries
    }

    /// A slice may be from an older header than the last one, so what it shows only ever raises what is known.
    fn acknowledged_after(&self, slice: &Slice) -> Acknowledged {
        let moves_cursor = slice.span().end > self.link.counts.received;
        Acknowledged {
            entries: self.acknowledged.entries.max(slice.link.counts.received),
            epoch: self.acknowledged.epoch.max(slice.link.peer_epoch),
            sent_by: if moves_cursor { slice.source.header.height } else { self.acknowledged.sent_by },
        }
    }
}

/// The committee that the successions of a checked slice or page introduce, if it is later than `known`.
pub(crate) fn introduced<'a>(successions: &'a [Succession], known: &Committee) -> Option<&'a Committee> {
    successions.iter().map(|succession| &succession.next).rfind(|next| next.epoch > known.epoch)
}

/// All is by slot. The shard's own is there too, and its counts stay at zero.
#[derive(Clone, Default)]
pub(crate) struct Streams {
    peers: Vec<Dealings>,
    /// Each with its hash.
    committees: Arc<Vec<(Arc<Committee>, Hash)>>,
    /// Without what is `appended`.
    frontiers: Arc<Frontiers>,
    /// Of the links, as of the last seal.
    links: Tree,
    /// What the block in the making has sent.
    appended: Vec<(ShardId, StreamEntry)>,
}

/// What a block has appended to the streams.
#[derive(Clone, Default)]
pub(crate) struct Sent {
    /// In order of their receivers' slots.
    pub entries: Vec<(ShardId, StreamEntry)>,
    /// The nodes that they add to their streams' logs, in the same order.
    pub nodes: Vec<Hash>,
}

impl Streams {
    pub fn from_genesis(directory: &Directory) -> Self {
        let mut streams = Self::default();
        directory.committees.iter().for_each(|committee| streams.meet(committee));
        streams
    }

    /// In the next slot.
    pub fn add_peer(&mut self, link: Link, stream: &Frontier, committee: Arc<Committee>, acknowledged: Acknowledged) {
        let hash = committee.hash();
        self.peers.push(Dealings { link, acknowledged, is_unsealed: true });
        Arc::make_mut(&mut self.committees).push((committee, hash));
        Arc::make_mut(&mut self.frontiers).push(stream);
    }

    fn meet(&mut self, committee: &Committee) {
        let link = Link {
            peer: committee.shard(),
            counts: StreamCounts::default(),
            stream: Hash::ZERO,
            sent_value: 0,
            received_value: 0,
            peer_epoch: committee.epoch,
        };
        self.add_peer(link, &Frontier::default(), Arc::new(committee.clone()), Acknowledged::default());
    }

    /// G1, G5: learns of new shards, of later committees and of retirements. Returns the shards that it learned of.
    pub fn follow(&mut self, directory: &Directory) -> Vec<ShardId> {
        let mut changed = Vec::new();
        for listed in &directory.committees {
            let shard = listed.shard();
            match self.peer(shard) {
                None => self.meet(listed),
                Some(peer) if listed.epoch > peer.committee.epoch => self.introduce(listed),
                Some(_) => continue,
            }
            changed.push(shard);
        }
        for &Retirement { shard, .. } in &directory.notices.retired {
            // It took in all the money before it retired, and will acknowledge nothing more.
            if self.peers[shard.slot()].backlog() > 0 {
                let peer = self.peer_mut(shard);
                peer.acknowledged.entries = peer.link.counts.sent;
            }
        }
        changed.extend(directory.notices.retired.iter().map(|retirement| retirement.shard));
        changed
    }

    pub fn introduce(&mut self, committee: &Committee) {
        self.peer_mut(committee.shard()).link.peer_epoch = committee.epoch;
        Arc::make_mut(&mut self.committees)[committee.shard().slot()] = (Arc::new(committee.clone()), committee.hash());
    }

    pub fn peer(&self, shard: ShardId) -> Option<Peer<'_>> {
        (shard.slot() < self.peers.len()).then(|| self.peer_in(shard.slot()))
    }

    pub fn peers(&self) -> impl ExactSizeIterator<Item = Peer<'_>> {
        (0..self.peers.len()).map(|slot| self.peer_in(slot))
    }

    #[inline]
    fn peer_in(&self, slot: usize) -> Peer<'_> {
        let Dealings { link, acknowledged, .. } = &self.peers[slot];
        Peer { link, committee: &self.committees[slot].0, acknowledged: *acknowledged }
    }

    fn peer_mut(&mut self, shard: ShardId) -> &mut Dealings {
        let peer = &mut self.peers[shard.slot()];
        peer.is_unsealed = true;
        peer
    }

    pub fn counts(&self, peer: ShardId) -> StreamCounts {
        self.peers.get(peer.slot()).map(|peer| peer.link.counts).unwrap_or_default()
    }

    pub fn table(&self) -> Vec<StreamCounts> {
        self.peers.iter().map(|peer| peer.link.counts).collect()
    }

    pub fn total_backlog(&self) -> u64 {
        self.peers.iter().map(Dealings::backlog).sum()
    }

    /// Whether the block in the making has sent anything.
    pub fn have_grown(&self) -> bool {
        !self.appended.is_empty()
    }

    /// Whether all of the stream to `to` is.
    pub fn is_acknowledged(&self, to: ShardId) -> bool {
        self.peer(to).is_some_and(|peer| peer.acknowledged.entries == peer.link.counts.sent)
    }

    /// X4: whether the stream to `to` is too far behind for new transfers. Credits passing through are never refused.
    pub fn is_backed_up(&self, to: ShardId) -> bool {
        let backlog = self.peers.get(to.slot()).map_or(0, Dealings::backlog);
        backlog >= MAX_BACKLOG || backlog >= LONG_BACKLOG && self.total_backlog() >= MAX_TOTAL_BACKLOG
    }

    /// X1: returns the entry's position in the stream.
    pub fn send(&mut self, to: ShardId, entry: StreamEntry) -> u64 {
        let link = &mut self.peer_mut(to).link;
        let position = link.counts.sent;
        link.counts.sent += 1;
        link.sent_value += u128::from(entry.value().0);
        self.appended.push((to, entry));
        position
    }

    /// Makes room for so many more to be sent.
    pub fn reserve(&mut self, entries: usize) {
        self.appended.reserve(entries);
    }

    /// Whether a checked slice follows on, and is worth its place in a block.
    pub fn admit(&self, slice: &Slice) -> Result<(), Rejected> {
        let peer = &self.peers[slice.sender().slot()];
        let (span, cursor) = (slice.span(), peer.link.counts.received);
        if span.start > cursor {
            return Err(Rejected::Gap);
        }
        if slice.link.counts.received > peer.link.counts.sent {
            return Err(Invalid::WrongSubject.into());
        }
        let is_news = span.end > cursor
            || peer.acknowledged_after(slice) != peer.acknowledged
            || self.introduced_by(slice).is_some();
        if is_news { Ok(()) } else { Err(Rejected::Stale) }
    }

    /// X2: moves the cursor past an admitted slice, and returns the entries that it passed. The caller applies them.
    pub fn receive<'a>(&mut self, slice: &'a Slice) -> &'a [StreamEntry] {
        let peer = self.peer_mut(slice.sender());
        let seen = peer.link.counts.received - slice.span().start;
        let fresh = slice.entries.get(seen as usize..).unwrap_or_default();
        peer.acknowledged = peer.acknowledged_after(slice);
        peer.link.counts.received += fresh.len() as u64;
        peer.link.received_value += fresh.iter().map(|entry| u128::from(entry.value().0)).sum::<u128>();
        if let Some(committee) = self.introduced_by(slice) {
            self.introduce(committee);
        }
        fresh
    }

    fn introduced_by<'a>(&self, slice: &'a Slice) -> Option<&'a Committee> {
        introduced(&slice.successions, &self.committees[slice.sender().slot()].0)
    }

    /// After a block's last entry: hashes what it has sent into the streams.
    pub fn take_sent(&mut self) -> Sent {
        let mut entries = std::mem::take(&mut self.appended);
        if entries.is_empty() {
            return Sent::default();
        }
        entries.sort_by_cached_key(|(to, _)| to.slot());
        let leaves = Hash::of_each(Domain::StreamEntry, entries.iter().map(|(_, entry)| entry));
        let (frontiers, nodes) = self.frontiers.with(entries.iter().map(|(to, _)| to.slot()).zip(leaves));
        self.frontiers = Arc::new(frontiers);
        Sent { entries, nodes }
    }

    /// The links that changed are hashed once the plan has run.
    pub fn plan<'a>(&'a mut self, plan: &mut Plan<'a>) {
        assert!(self.appended.is_empty(), "what a block has sent is taken before its seal");
        let peers = self.peers.iter_mut().zip(Arc::make_mut(&mut self.frontiers).roots());
        self.links.plan(peers, plan, |(peer, root), leaf, plan| {
            if std::mem::take(&mut peer.is_unsealed) { peer.link.plan(root, leaf, plan) } else { Planned::known(leaf) }
        });
    }

    fn sealed_links(&self) -> &Tree {
        assert!(self.peers.iter().all(|peer| !peer.is_unsealed), "the streams have changed since they were sealed");
        &self.links
    }

    pub fn links_root(&self) -> Hash {
        self.sealed_links().root()
    }

    pub fn prove_link(&self, peer: ShardId) -> Proof {
        self.sealed_links().prove(peer.slot() as u64)
    }

    /// What the links do not certify.
    pub fn books(&self) -> Vec<(Hash, Acknowledged)> {
        self.committees.iter().zip(&self.peers).map(|(&(_, hash), peer)| (hash, peer.acknowledged)).collect()
    }
}
