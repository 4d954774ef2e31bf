//! S7 and N3: what is written when, and which messages wait for it.

use crate::history::retention::Retention;
use crate::outbox::Outbox;
use crate::storage::block_tree::BlockTree;
use crate::storage::record::Stored;
use crate::{LogRecord, Output, WriteId};
use chain::{Chain, Snapshot};
use consensus::{Outgoing, VotingState};
use protocol::{Height, Moment};
use std::collections::VecDeque;
use std::time::Duration;

/// What no message waits for shares the next vote's sync, unless it has waited this long or has grown this large.
const MAX_UNWRITTEN: Duration = Duration::from_secs(2);
const MAX_UNWRITTEN_BYTES: usize = 1 << 20;
const MAX_UNSYNCED_BYTES: usize = 32 << 20;
const MAX_HELD: usize = 4096;
const SNAPSHOT_RETRY: Duration = Duration::from_secs(5);
/// R2: a restart replays this much in about two seconds. So a snapshot is due after it, whatever the setting allows...
const QUICKLY_REPLAYED_BYTES: u64 = 64 << 20;
/// ...but no oftener than this, since a faster shard would write little but the same memory of transfers (M3) again.
const EARLY_SNAPSHOT_INTERVAL: Duration = Duration::from_secs(60);

pub struct Durability {
    unwritten: Vec<LogRecord>,
    write_due: Moment,
    written: Option<VotingState>,
    issued: WriteId,
    synced: WriteId,
    unsynced: VecDeque<Unsynced>,
    synced_final: Height,
    /// One write at a time is timed, from when it was issued.
    timed: Option<(WriteId, Moment)>,
    sync_time: Duration,
    held: VecDeque<(WriteId, Outgoing)>,
    snapshots: Snapshots,
}

struct Unsynced {
    write: WriteId,
    bytes: usize,
    /// The newest block that was final when it was issued.
    tip: Height,
    /// The highest backfilled block in it.
    backfilled: Option<Height>,
}

struct Snapshots {
    every_bytes: u64,
    bytes_left: u64,
    early_bytes_left: u64,
    early_not_before: Moment,
    under_way: bool,
    not_before: Moment,
    /// The state has jumped to this height, which the log on disk does not lead to. Nothing is attested until a
    /// snapshot does.
    jumped_to: Option<Height>,
}

impl Snapshots {
    fn count(&mut self, logged_bytes: u64) {
        self.bytes_left = self.bytes_left.saturating_sub(logged_bytes);
        self.early_bytes_left = self.early_bytes_left.saturating_sub(logged_bytes);
    }
}

impl Durability {
    /// `stagger` spreads the first snapshots of validators that start together, and so all their later ones. It spreads
    /// them in time as well as in bytes, since a busy shard logs all of those bytes within seconds.
    pub fn new(snapshot_every_bytes: u64, logged_bytes: u64, stagger: u8) -> Self {
        let first = snapshot_every_bytes / 2 + snapshot_every_bytes / 256 * u64::from(stagger);
        let first_early = QUICKLY_REPLAYED_BYTES / 512 * (256 + u64::from(stagger));
        Self {
            unwritten: Vec::new(),
            write_due: Moment::NEVER,
            written: None,
            issued: WriteId(0),
            synced: WriteId(0),
            unsynced: VecDeque::new(),
            synced_final: Height(0),
            timed: None,
            sync_time: Duration::ZERO,
            held: VecDeque::new(),
            snapshots: Snapshots {
                every_bytes: snapshot_every_bytes,
                bytes_left: first.saturating_sub(logged_bytes),
                early_bytes_left: first_early.saturating_sub(logged_bytes),
                early_not_before: Moment(0) + EARLY_SNAPSHOT_INTERVAL * u32::from(stagger) / 256,
                under_way: false,
                not_before: Moment(0),
                jumped_to: None,
            },
        }
    }

    /// Writes all that `waiting` attests, and holds those messages until it is synced.
    pub fn write(
        &mut self,
        blocks: &mut BlockTree,
        voting: &VotingState,
        waiting: Vec<Outgoing>,
        forced: bool,
        now: Moment,
        out: &mut Outbox,
    ) {
        self.unwritten.extend(blocks.take_unwritten().map(|stored| stored.to_record()));
        let mut bytes: usize = self.unwritten.iter().map(|record| record.bytes.len()).sum();
        if bytes > 0 {
            self.write_due = self.write_due.min(now + MAX_UNWRITTEN);
        }
        let needed = forced || !waiting.is_empty() || now >= self.write_due || bytes > MAX_UNWRITTEN_BYTES;
        if needed && (bytes > 0 || self.written.as_ref() != Some(voting)) {
            let state =
                LogRecord { rules: blocks.newest_rules(), ..Stored::Voting(Box::new(voting.clone())).to_record() };
            bytes += state.bytes.len();
            self.unwritten.push(state);
            self.issued.0 += 1;
            self.timed.get_or_insert((self.issued, now));
            let apart = self.unwritten.iter().map(|record| record.height).filter(|height| height.is_apart());
            let (tip, backfilled) = (blocks.chain().tip().id().height, apart.map(Height::plain).max());
            self.unsynced.push_back(Unsynced { write: self.issued, bytes, tip, backfilled });
            self.snapshots.count(bytes as u64);
            (self.written, self.write_due) = (Some(voting.clone()), Moment::NEVER);
            out.push(Output::Write(self.issued, std::mem::take(&mut self.unwritten)));
        }
        let room = MAX_HELD.saturating_sub(self.held.len());
        self.held.extend(waiting.into_iter().take(room).map(|message| (self.issued, message)));
    }

    /// L3: has the next write repeat the voting state, so that there is a sync to time. One that is under way will do.
    pub fn time_a_sync(&mut self, now: Moment) {
        if self.unsynced.is_empty() {
            (self.written, self.write_due) = (None, now);
        }
    }

    /// Says how long a write has taken, if one was timed.
    pub fn on_synced(&mut self, write: WriteId, now: Moment) -> Option<Duration> {
        self.synced = self.synced.max(write);
        let took = self.timed.take_if(|&mut (timed, _)| timed <= write).map(|(_, issued_at)| now.since(issued_at));
        // It rises slowly, so that one pause does not pass for a slow disk.
        if let Some(took) = took {
            let sample = took.min(self.sync_time * 2 + Duration::from_millis(20));
            self.sync_time = (self.sync_time * 3 + sample) / 4;
        }
        while let Some(synced) = self.unsynced.pop_front_if(|unsynced| unsynced.write <= write) {
            self.synced_final = synced.tip;
        }
        took
    }

    /// Up to here, a read of the log finds every block that this process has made final, and a certificate for it.
    pub fn synced_final(&self) -> Height {
        self.synced_final
    }

    /// The next message whose state is on disk.
    pub fn release(&mut self) -> Option<Outgoing> {
        let synced = self.snapshots.jumped_to.is_none().then_some(self.synced)?;
        self.held.pop_front_if(|&mut (write, _)| write <= synced).map(|(_, message)| message)
    }

    /// Whether any message waits for a sync.
    pub fn holds_any(&self) -> bool {
        !self.held.is_empty()
    }

    /// How long a write usually takes to be synced.
    pub fn sync_time(&self) -> Duration {
        self.sync_time
    }

    /// Whether a restart would find the state that we have, or one that leads to it.
    pub fn leads_to_tip(&self) -> bool {
        self.snapshots.jumped_to.is_none()
    }

    /// N3: false for as long as a start on a full disk waits for room. All that it has fetched is then in memory only.
    pub fn has_synced(&self) -> bool {
        self.synced > WriteId(0)
    }

    /// N3: whether a write that is not synced yet holds a backfilled block above this height.
    pub fn is_syncing_past_above(&self, height: Height) -> bool {
        self.unsynced.iter().any(|unsynced| unsynced.backfilled > Some(height))
    }

    /// The last one written, if it is on disk.
    pub fn synced_voting(&self) -> Option<&VotingState> {
        self.written.as_ref().filter(|_| self.synced >= self.issued && self.leads_to_tip())
    }

    pub fn is_backed_up(&self) -> bool {
        self.unsynced.iter().map(|unsynced| unsynced.bytes).sum::<usize>() > MAX_UNSYNCED_BYTES
    }

    pub fn jumped_to(&mut self, height: Height) {
        self.snapshots.jumped_to = Some(height);
    }

    /// N3: while the archives are far behind, every snapshot stays. A quick restart is not worth a disk that fills sooner.
    pub fn snapshot_if_due(&mut self, chain: &Chain, retention: &Retention, now: Moment, out: &mut Outbox) {
        let snapshots = &mut self.snapshots;
        let is_due_early =
            snapshots.early_bytes_left == 0 && now >= snapshots.early_not_before && !retention.is_far_behind();
        let due = snapshots.bytes_left == 0 || is_due_early || snapshots.jumped_to.is_some();
        if due
            && !snapshots.under_way
            && now >= snapshots.not_before
            && let Some(mut snapshot) = chain.snapshot()
        {
            (snapshots.early_bytes_left, snapshots.early_not_before) =
                (QUICKLY_REPLAYED_BYTES, now + EARLY_SNAPSHOT_INTERVAL);
            snapshot.is_awaited = snapshots.jumped_to.is_some();
            (snapshots.under_way, snapshots.bytes_left) = (true, snapshots.every_bytes.max(1));
            out.push(Output::SaveSnapshot(snapshot));
        }
    }

    /// For one that is older than the tip.
    pub fn save_if_idle(&mut self, snapshot: impl FnOnce() -> Option<Snapshot>, out: &mut Outbox) {
        if let Some(snapshot) = (!self.snapshots.under_way).then(snapshot).flatten() {
            self.snapshots.under_way = true;
            out.push(Output::SaveSnapshot(snapshot));
        }
    }

    pub fn on_snapshot_saved(&mut self, height: Height) {
        self.snapshots.under_way = false;
        self.snapshots.jumped_to.take_if(|jumped_to| *jumped_to <= height);
    }

    pub fn on_snapshot_failed(&mut self, now: Moment) {
        (self.snapshots.under_way, self.snapshots.bytes_left, self.snapshots.not_before) =
            (false, 0, now + SNAPSHOT_RETRY);
    }

    pub fn deadline(&self) -> Moment {
        self.write_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{Amount, Hash, Opening, ShardId, fixtures};

    /// One that is due early would stay too. Large ones would then take several times the room of the log.
    #[test]
    fn snapshots_come_no_oftener_than_the_setting_says_while_the_archives_are_far_behind() {
        let genesis = fixtures::genesis(vec![Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO }]);
        let chain = Chain::from_genesis(genesis.into(), ShardId::GOVERNANCE, &[]).unwrap();
        let is_due = |kept: u64, mebibytes: u64| {
            let (mut durability, mut out) = (Durability::new(256 << 20, mebibytes << 20, 128), Outbox::default());
            let retention = Retention::new(&[], (1..=kept).map(Height).collect());
            durability.snapshot_if_due(&chain, &retention, Moment(0) + EARLY_SNAPSHOT_INTERVAL, &mut out);
            !out.take().is_empty()
        };
        assert_eq!([is_due(3, 64), is_due(4, 255), is_due(4, 256)], [true, false, true]);
    }

    #[test]
    fn a_snapshot_comes_before_the_log_is_slow_to_replay_but_once_a_minute_at_most() {
        let genesis = fixtures::genesis(vec![Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO }]);
        let chain = Chain::from_genesis(genesis.into(), ShardId::GOVERNANCE, &[]).unwrap();
        let seconds_of_snapshots = |mebibytes_a_second: u64, stagger: u8| {
            let mut durability = Durability::new(crate::Config::default().snapshot_every_bytes, 0, stagger);
            Vec::from_iter((1..=200).filter(|&second| {
                let mut out = Outbox::default();
                durability.snapshots.count(mebibytes_a_second << 20);
                let now = Moment(0) + Duration::from_secs(second);
                durability.snapshot_if_due(&chain, &Retention::default(), now, &mut out);
                durability.on_snapshot_saved(Height(0));
                !out.take().is_empty()
            }))
        };
        assert_eq!(seconds_of_snapshots(1, 0), [32, 96, 160]);
        assert_eq!(seconds_of_snapshots(2, 0), [16, 76, 136, 196]);
        assert_eq!(seconds_of_snapshots(8, 0)[..3], [4, 36, 68]);
        let firsts = [0, 64, 128, 192].map(|stagger| seconds_of_snapshots(4, stagger)[0]);
        assert_eq!(firsts, [8, 15, 30, 45], "the validators of a busy shard do not save together");
    }
}
