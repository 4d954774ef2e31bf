//! X1, X2, X5: where a shard stands with each of its peers. This is all that execution needs of the streams, and it is
//! small; the entries themselves are in the final [`Backlog`](crate::backlog::Backlog).

use crate::Rejected;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::merkle::{Frontier, Proof, Tree};
use protocol::{
    Committee, Directory, Domain, Epoch, Hash, Height, Invalid, Link, Plan, Planned, Retirement, ShardId, Slice,
    StreamCounts, StreamEntry, Succession, prefetch,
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

#[derive(Clone)]
pub(crate) struct Peer {
    pub link: Link,
    /// From a change of the link until the seal. For so long the link's `stream` is out of date.
    is_unsealed: bool,
    pub stream: Frontier,
    /// X5: the latest that is known.
    pub committee: Arc<Committee>,
    committee_hash: Hash,
    pub acknowledged: Acknowledged,
}

impl Peer {
    pub fn new(link: Link, stream: Frontier, committee: Arc<Committee>, acknowledged: Acknowledged) -> Self {
        Self { is_unsealed: false, link, stream, committee_hash: committee.hash(), committee, acknowledged }
    }

    fn unmet(committee: &Committee) -> Self {
        let link = Link {
            peer: committee.shard(),
            counts: StreamCounts::default(),
            stream: Hash::ZERO,
            sent_value: 0,
            received_value: 0,
            peer_epoch: committee.epoch,
        };
        Self::new(link, Frontier::default(), Arc::new(committee.clone()), Acknowledged::default())
    }

    fn introduce(&mut self, committee: &Committee) {
        self.link.peer_epoch = committee.epoch;
        self.committee_hash = committee.hash();
        self.committee = Arc::new(committee.clone());
    }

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

#[derive(Clone)]
pub(crate) struct Streams {
    /// By slot. The shard's own is there too, and its counts stay at zero.
    peers: Vec<Arc<Peer>>,
    /// Of the links, as of the last seal.
    links: Tree,
    /// What the block in the making has sent.
    appended: Vec<Sent>,
}

#[derive(Clone)]
pub(crate) struct Sent {
    pub to: ShardId,
    pub entry: StreamEntry,
    /// The entry's hash.
    pub leaf: Hash,
}

impl Streams {
    pub fn from_genesis(directory: &Directory) -> Self {
        Self::of(directory.committees.iter().map(Peer::unmet))
    }

    /// G1, G5: learns of new shards, of later committees and of retirements. Returns the shards that it learned of.
    pub fn follow(&mut self, directory: &Directory) -> Vec<ShardId> {
        let mut changed = Vec::new();
        for listed in &directory.committees {
            let shard = listed.shard();
            match self.peer(shard) {
                None => self.peers.push(Arc::new(Peer { is_unsealed: true, ..Peer::unmet(listed) })),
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
        self.peer_mut(committee.shard()).introduce(committee);
    }

    pub fn of(peers: impl Iterator<Item = Peer>) -> Self {
        let (peers, mut links) = (Vec::from_iter(peers.map(Arc::new)), Tree::default());
        let mut plan = Plan::default();
        links.plan(peers.iter(), &mut plan, |peer, leaf, plan| plan.of(Domain::Link, &peer.link, leaf));
        plan.run();
        Self { peers, links, appended: Vec::new() }
    }

    /// Every block counts its references to all the peers, and reads them all.
    pub fn prefetch(&self) {
        self.peers().for_each(prefetch::counted);
    }

    /// Before so many entries. Few are not worth it.
    pub fn prefetch_frontiers(&self, entries: usize) {
        if 4 * entries >= self.peers.len() {
            self.peers().for_each(|peer| peer.stream.prefetch());
        }
    }

    pub fn peer(&self, shard: ShardId) -> Option<&Peer> {
        self.peers.get(shard.slot()).map(Arc::as_ref)
    }

    pub fn peers(&self) -> impl ExactSizeIterator<Item = &Peer> {
        self.peers.iter().map(Arc::as_ref)
    }

    fn peer_mut(&mut self, shard: ShardId) -> &mut Peer {
        let peer = Arc::make_mut(&mut self.peers[shard.slot()]);
        peer.is_unsealed = true;
        peer
    }

    pub fn counts(&self, peer: ShardId) -> StreamCounts {
        self.peer(peer).map(|peer| peer.link.counts).unwrap_or_default()
    }

    pub fn table(&self) -> Vec<StreamCounts> {
        self.peers().map(|peer| peer.link.counts).collect()
    }

    pub fn total_backlog(&self) -> u64 {
        self.peers().map(Peer::backlog).sum()
    }

    /// X4: whether the stream to `to` is too far behind for new transfers. Credits passing through are never refused.
    pub fn is_backed_up(&self, to: ShardId) -> bool {
        let backlog = self.peer(to).map_or(0, Peer::backlog);
        backlog >= MAX_BACKLOG || backlog >= LONG_BACKLOG && self.total_backlog() >= MAX_TOTAL_BACKLOG
    }

    /// X1: returns the entry's position in the stream.
    pub fn send(&mut self, to: ShardId, entry: StreamEntry) -> u64 {
        let peer = self.peer_mut(to);
        let (position, leaf) = (peer.link.counts.sent, entry.hash());
        peer.stream.push(leaf);
        peer.link.counts.sent += 1;
        peer.link.sent_value += u128::from(entry.value().0);
        self.appended.push(Sent { to, entry, leaf });
        position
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
            || introduced(&slice.successions, &peer.committee).is_some();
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
        if let Some(committee) = introduced(&slice.successions, &peer.committee) {
            peer.introduce(committee);
        }
        fresh
    }

    /// The links that changed are hashed once the plan has run.
    pub fn plan<'a>(&'a mut self, plan: &mut Plan<'a>) {
        self.links.plan(self.peers.iter_mut(), plan, |peer, leaf, plan| {
            if !peer.is_unsealed {
                return Planned::known(leaf);
            }
            let Peer { link, stream, is_unsealed, .. } = Arc::make_mut(peer);
            *is_unsealed = false;
            link.plan(stream, leaf, plan)
        });
    }

    pub fn take_sent(&mut self) -> Vec<Sent> {
        std::mem::take(&mut self.appended)
    }

    fn sealed_links(&self) -> &Tree {
        assert!(self.peers().all(|peer| !peer.is_unsealed), "the streams have changed since they were sealed");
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
        self.peers().map(|peer| (peer.committee_hash, peer.acknowledged)).collect()
    }
}
