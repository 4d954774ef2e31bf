//! All that passes between a validator and its shell: the node in production, the simulator in tests.

use crate::Event;
use chain::{Changes, Snapshot};
use protocol::wire::{CallerId, PartId, PeerMessage, Reply, Request};
use protocol::{Height, Member, Moment, Now, PublicKey, Rules};
use std::time::Duration;

/// What a shell drives. It hands over every input that is ready, polls once, carries out the outputs in order, and
/// sleeps until the next input or the deadline.
pub trait Core {
    fn handle(&mut self, input: Input, now: Now);

    fn poll(&mut self, now: Now) -> Vec<Output>;

    /// When to poll again if nothing arrives.
    fn deadline(&self) -> Moment;

    /// For how long inputs may gather, so that the shell wakes once for them all. The deadline ends a rest, and so does
    /// anything from the validator's own committee.
    fn longest_rest(&self) -> Duration {
        Duration::ZERO
    }
}

/// One connection from a client. The shell never uses a number twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

impl ClientId {
    /// The same for all connections of one access key.
    pub(crate) fn key(self) -> u64 {
        self.0 >> protocol::wire::CONNECTION_BITS
    }
}

/// M7: who has sent a fare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Origin {
    pub client: ClientId,
    pub caller: CallerId,
}

/// Writes are numbered in the order in which they must reach the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteId(pub u64);

/// Tells reads of the disk apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadId(pub u64);

/// Opaque to the shell, but for the height by which it is found again and, once a snapshot covers it, dropped.
#[derive(Clone, Debug)]
pub struct LogRecord {
    pub height: Height,
    pub bytes: Vec<u8>,
    /// U6: only a build that knows these may open a log with the write that holds it.
    pub rules: Rules,
}

#[derive(Debug)]
pub enum Input {
    /// The link has proven that the sender holds this key.
    Message(PublicKey, PeerMessage),
    /// There is a link to this validator now, after none.
    LinkUp(PublicKey),
    /// The last link to this validator has closed, or a dial was refused. A silent link says nothing.
    LinkDown(PublicKey),
    /// The link has proven that the client holds this access key.
    Connected(ClientId, PublicKey),
    Request(ClientId, Request),
    Disconnected(ClientId),
    /// This write and all before it are on disk.
    Synced(WriteId),
    SnapshotSaved(Height),
    /// The snapshot could not be written. The log still has everything.
    SnapshotFailed(Height),
    /// Empty if those records are gone or cannot be read.
    LogRead(ReadId, Vec<Vec<u8>>),
    /// The readable records of one more segment. None after the last.
    Surveyed(Option<Vec<Vec<u8>>>),
    /// None if that part is gone or cannot be read.
    SnapshotRead(ReadId, Option<Vec<u8>>),
    /// Before the result of a read that the disk failed, in whole or in part. What that lacks may still be there.
    ReadFailed(ReadId),
    /// N3: while true, new transfers are refused.
    DiskLow(bool),
    /// N3: how many more bytes the disk takes before it is low. About once a second, if the shell can measure it.
    DiskRoom(u64),
    /// L1: how long each turn has waited for a processor since the last such input. It comes with a turn, at most once in
    /// [`flow::tuning::QUEUE_SAMPLE_INTERVAL`].
    Queued(Duration),
}

#[derive(Debug)]
pub enum Output {
    /// Best effort, and in order on each link. The shell dials as needed.
    Send(Vec<PublicKey>, PeerMessage),
    Reply(ClientId, Reply),
    /// Append these, all or none, and sync. Several writes may share a sync. If it fails, stop the process (S7).
    Write(WriteId, Vec<LogRecord>),
    /// Write it off the voting path. Only one is under way at a time.
    SaveSnapshot(Snapshot),
    /// R2: write them off the voting path too, if there is room. They only make a restart quicker, so nothing is answered.
    SaveChanges(Changes),
    /// R2: read the next segment that the start has left unread. Only one is under way at a time.
    SurveyLog,
    /// The archives cover the saved snapshot of this height. Older snapshots go, and records up to it may, as the
    /// retention setting allows.
    Prune(Height),
    /// Read about `max_bytes` of the records of height `from` and above, in the order in which they were written.
    /// From a height [apart](Height::apart), it reads only such records, lowest first, and at least those of that height.
    ReadLog {
        id: ReadId,
        from: Height,
        max_bytes: usize,
    },
    /// Read a part of a saved snapshot.
    ReadSnapshot(ReadId, PartId),
    /// Among the first outputs, and again whenever it changes.
    Roster(Roster),
    /// G3: keep this beside the key, in place of the last, and hand it to the next process in its [`Config`](crate::Config).
    /// X5: until it is on disk, send no later [`PeerMessage::Relay`], and report no write as synced.
    Remember(Box<Acquaintances>),
    /// G3, M5: governance has retired this validator's key. Erase it, and stop.
    Retire,
    /// For the operator's log.
    Event(Event),
}

/// G3: the validators of the newest directory that this one has known. None is trusted alone. But if
/// this one is among them, a newer directory that lacks it proves that it has left.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Acquaintances {
    pub network: Option<protocol::NetworkId>,
    pub directory_version: u64,
    /// Governance's come first, by seat.
    pub validators: Vec<Member>,
    /// M5: that directory's committee of its own shard, so that a restart brings no old keys back into credit.
    #[serde(default)]
    pub committee: Option<protocol::Committee>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub handover: Option<Handover>,
}

/// X5: the last change of a seat that a validator has seen in its own final log. Old keys can lead a false branch to the same
/// keys in the same epoch, so it is the block that tells the two apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Handover {
    pub shard: protocol::ShardId,
    /// The last of the keys before.
    pub block: protocol::Hash,
    /// The hash of the keys after it.
    pub keys: protocol::Hash,
}

impl Acquaintances {
    /// None, once a directory is known that is as new.
    pub(crate) fn committee(&self, chain: &chain::Chain, known: &protocol::Directory) -> Option<&protocol::Committee> {
        self.committee.as_ref().filter(|it| self.directory_version > known.version && it.shard() == chain.shard())
    }

    /// Nobody, once a directory is known that is as new.
    pub(crate) fn beyond(&self, directory: &protocol::Directory) -> &[Member] {
        if self.directory_version > directory.version { &self.validators } else { &[] }
    }
}

/// N1: who may connect, and where to dial.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roster {
    pub validators: Vec<Member>,
    /// G3: retired keys, in order. They are never dialled, and may only ask for a bulletin. Only governance lists any.
    pub departed: Vec<PublicKey>,
    pub access_keys: Vec<PublicKey>,
}
