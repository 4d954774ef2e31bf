//! S7 and N3: what is written when, and which messages wait for it.

use crate::outbox::Outbox;
use crate::storage::block_tree::BlockTree;
use crate::storage::record::Stored;
use crate::storage::snapshots::Snapshots;
use crate::{LogRecord, Output, WriteId};
use consensus::{Outgoing, VotingState};
use protocol::{Height, Moment};
use std::collections::VecDeque;
use std::time::Duration;

/// What no message waits for shares the next vote's sync, unless it has waited this long or has grown this large.
const MAX_UNWRITTEN: Duration = Duration::from_secs(2);
const MAX_UNWRITTEN_BYTES: usize = 1 << 20;
const MAX_UNSYNCED_BYTES: usize = 32 << 20;
const MAX_HELD: usize = 4096;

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
    /// When the sync that is under way began.
    syncs_since: Moment,
    held: VecDeque<(WriteId, Outgoing)>,
    /// The state has jumped to this height, which the log on disk does not lead to. Nothing is attested until a
    /// snapshot does.
    jumped_to: Option<Height>,
    pub snapshots: Snapshots,
}

struct Unsynced {
    write: WriteId,
    bytes: usize,
    /// The newest block that was final when it was issued.
    tip: Height,
    /// The highest backfilled block in it.
    backfilled: Option<Height>,
}

impl Durability {
    pub fn new(snapshots: Snapshots) -> Self {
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
            syncs_since: Moment(0),
            held: VecDeque::new(),
            jumped_to: None,
            snapshots,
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
            if self.unsynced.is_empty() {
                self.syncs_since = now;
            }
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

    /// Says how long the sync has taken, without the wait for the one before.
    pub fn on_synced(&mut self, write: WriteId, now: Moment) -> Duration {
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
        now.since(std::mem::replace(&mut self.syncs_since, now))
    }

    /// Up to here, a read of the log finds every block that this process has made final, and a certificate for it.
    pub fn synced_final(&self) -> Height {
        self.synced_final
    }

    /// The next message whose state is on disk.
    pub fn release(&mut self) -> Option<Outgoing> {
        let synced = self.jumped_to.is_none().then_some(self.synced)?;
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
        self.jumped_to.is_none()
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
        self.jumped_to = Some(height);
    }

    pub fn on_snapshot_saved(&mut self, height: Height) {
        self.snapshots.on_saved(height);
        self.jumped_to.take_if(|jumped_to| *jumped_to <= height);
    }

    pub fn deadline(&self) -> Moment {
        self.write_due
    }
}
