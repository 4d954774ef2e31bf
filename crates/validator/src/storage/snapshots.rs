//! N3: when the state is saved. A whole snapshot is rare, and lets the log go. Between two, the changes are saved often, so
//! that a restart has little log to replay. They are only a shortcut: the log leads to each of them, until it is damaged.

use crate::Output;
use crate::outbox::Outbox;
use crate::storage::holdings::Holdings;
use chain::{Chain, Changes, LogNote, Snapshot, Unsaved};
use protocol::{Height, Moment};
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

const RETRY: Duration = Duration::from_secs(5);
/// R2: a restart replays this much in a fifth of a second.
const CHANGES_EVERY_BYTES: u64 = 8 << 20;
const LEAST_CHANGES_PER_SNAPSHOT: u64 = 4;
/// The setting holds for a state of up to this [weight](Chain::rough_weight), and grows with a larger one. So snapshots
/// write about as much as the log, however large they are.
const WEIGHT_OF_THE_SETTING: u64 = 12_000_000;

pub struct Snapshots {
    every_bytes: u64,
    /// Since the last whole snapshot began.
    logged: u64,
    due_at: u64,
    /// Since the last changes.
    unsaved_bytes: u64,
    changes_due_at: u64,
    pub unsaved: Unsaved,
    /// They wait until the log that leads to them is synced.
    taken: VecDeque<Changes>,
    /// The blocks for which the start took changes, until a snapshot is saved after them.
    pub skipped: Option<RangeInclusive<Height>>,
    /// Whether the log lacks one of those, so that only the changes lead to the present.
    has_hole: bool,
    under_way: bool,
    not_before: Moment,
}

impl Snapshots {
    /// `stagger` spreads the first snapshots of validators that start together, and so all their later ones.
    pub fn new(every_bytes: u64, chain: &Chain, stagger: u8) -> Self {
        let (unsaved, taken, not_before) = (Unsaved::after(chain), VecDeque::new(), Moment(0));
        let mut it = Self {
            every_bytes,
            logged: 0,
            due_at: 0,
            unsaved_bytes: 0,
            changes_due_at: 0,
            unsaved,
            taken,
            skipped: None,
            has_hole: false,
            under_way: false,
            not_before,
        };
        let staggered = |bytes: u64| (bytes / 256).saturating_mul(128 + u64::from(stagger));
        (it.due_at, it.changes_due_at) = (staggered(it.interval(chain)), staggered(it.interval_of_changes()));
        it
    }

    /// After a restart: the log since the last whole snapshot, and what was replayed of it.
    pub fn resume(&mut self, logged: u64, replayed: u64, unsaved: Unsaved) {
        (self.logged, self.unsaved_bytes, self.unsaved) = (logged, replayed, unsaved);
    }

    fn interval(&self, chain: &Chain) -> u64 {
        let sixteenths = (16 * chain.rough_weight() / WEIGHT_OF_THE_SETTING).max(16);
        (self.every_bytes / 16).saturating_mul(sixteenths).max(self.every_bytes).max(1)
    }

    fn interval_of_changes(&self) -> u64 {
        (self.every_bytes / LEAST_CHANGES_PER_SNAPSHOT).clamp(1, CHANGES_EVERY_BYTES)
    }

    pub fn count(&mut self, logged_bytes: u64) {
        self.logged += logged_bytes;
        self.unsaved_bytes += logged_bytes;
    }

    fn is_snapshot_due(&self, is_awaited: bool, now: Moment) -> bool {
        (self.logged >= self.due_at || is_awaited || self.has_hole) && !self.under_way && now >= self.not_before
    }

    pub fn is_due(&self, is_awaited: bool, now: Moment) -> bool {
        self.unsaved_bytes >= self.changes_due_at || self.is_snapshot_due(is_awaited, now)
    }

    /// Changes end wherever a snapshot is taken, so the later ones follow it, and also those before it if it is never saved.
    pub fn take(&mut self, chain: &Chain, is_awaited: bool, is_log_whole: bool, now: Moment, out: &mut Outbox) {
        self.taken.extend(
            self.unsaved
                .take(chain, LogNote { bytes: std::mem::take(&mut self.unsaved_bytes), is_whole: is_log_whole }),
        );
        if let Some(mut snapshot) = self.is_snapshot_due(is_awaited, now).then(|| chain.snapshot()).flatten() {
            snapshot.is_awaited = is_awaited;
            (self.under_way, self.logged, self.due_at) = (true, 0, self.interval(chain));
            out.push(Output::SaveSnapshot(snapshot));
        }
        self.changes_due_at = self.interval_of_changes();
    }

    /// The log holds the final blocks up to this height.
    pub fn on_synced(&mut self, height: Height, out: &mut Outbox) {
        while let Some(changes) = self.taken.pop_front_if(|it| it.height() <= height) {
            out.push(Output::SaveChanges(changes));
        }
    }

    /// For one that is older than the tip.
    pub fn save_if_idle(&mut self, snapshot: impl FnOnce() -> Option<Snapshot>, out: &mut Outbox) {
        if let Some(snapshot) = (!self.under_way).then(snapshot).flatten() {
            self.under_way = true;
            out.push(Output::SaveSnapshot(snapshot));
        }
    }

    pub fn check_skipped(&mut self, holdings: &Holdings) {
        self.has_hole = self.skipped.as_ref().is_some_and(|it| !holdings.can_replay(it));
    }

    /// Whether the next snapshot is needed to make the log whole again.
    pub fn covers_a_hole(&self) -> bool {
        self.has_hole
    }

    pub fn on_saved(&mut self, height: Height) {
        self.under_way = false;
        if self.skipped.take_if(|it| *it.end() <= height).is_some() {
            self.has_hole = false;
        }
    }

    pub fn on_failed(&mut self, now: Moment) {
        (self.under_way, self.due_at, self.not_before) = (false, 0, now + RETRY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{Amount, Hash, Opening, ShardId, fixtures};

    #[test]
    fn snapshots_come_as_often_as_the_setting_says_and_are_spread_over_all_of_that_time() {
        let genesis = fixtures::genesis(vec![Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO }]);
        let chain = Chain::from_genesis(genesis.into(), ShardId::GOVERNANCE, &[]).unwrap();
        let mebibytes_of_snapshots = |stagger: u8| {
            let (mut snapshots, mut last_taken) = (Snapshots::new(256 << 20, &chain, stagger), 0);
            Vec::from_iter((1..=600).filter(|&mebibytes| {
                let mut out = Outbox::default();
                snapshots.count(1 << 20);
                if snapshots.is_due(false, Moment(0)) {
                    snapshots.take(&chain, false, true, Moment(0), &mut out);
                    last_taken = mebibytes;
                }
                assert!(mebibytes - last_taken < 12, "a restart would be slow");
                snapshots.on_saved(Height(0));
                !out.take().is_empty()
            }))
        };
        assert_eq!([0, 128, 255].map(mebibytes_of_snapshots), [vec![128, 384], vec![256, 512], vec![383]]);
    }
}
