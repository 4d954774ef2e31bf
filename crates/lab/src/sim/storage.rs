//! What the node's disk threads do, as events: the real log and snapshot files, on a disk in memory.

use super::cast::Cast;
use super::faults::{Milestone, Taint};
use super::machine::{Machine, Role};
use super::marks::{Mark, Marks};
use super::mix::{Mix, ms, span};
use super::network::Party;
use super::world::World;
use chain::{Chain, Snapshot};
use fastrand::Rng;
use node::{Bookmark, LogEnd, Recovered};
use protocol::{Height, Now, ShardId};
use std::time::Duration;
use store::{Chore, ChoreDone, Log, MemoryDisk, SnapshotWriter};
use validator::{Input, LogRecord, Output, Setup, Validator, WriteId};

pub struct Storage {
    log: Log<MemoryDisk>,
    bookmark: Bookmark,
    /// The batch that is being written, and the writes that wait for the next.
    writing: Option<Batch>,
    waiting: Option<Batch>,
    saving: Option<Snapshot>,
    /// They are written with the next batch.
    changes: Vec<chain::Changes>,
    /// The start took the changes up to this height.
    relied_on: Height,
    /// The snapshots below this height are about to be removed.
    pruning: Option<Height>,
    /// The height of a peer's snapshot, until one that covers it is saved.
    pub installed: Option<Height>,
    /// The work on the next segment runs beside the writes, and the log hears of it only at a later one.
    chore: Option<Chore<MemoryDisk>>,
    chore_done: Option<ChoreDone<MemoryDisk>>,
    /// How many times slower than usual the disk is.
    pub slowness: u32,
}

type Batch = (WriteId, Vec<LogRecord>);

impl Storage {
    /// R3: a disk that is made together with its key.
    pub fn new_disk(config: &store::Config) -> (MemoryDisk, Bookmark) {
        let (disk, mut bookmark) = (MemoryDisk::default(), Bookmark::default());
        bookmark.after_sync(node::format(disk.clone(), config.clone()).expect("a new disk has no faults"));
        (disk, bookmark)
    }

    pub fn read(
        Machine { who, disk, has_opening, .. }: &Machine,
        mix: &Mix,
        cast: &Cast,
    ) -> Result<Recovered<MemoryDisk>, node::Error> {
        let shard = who.seat.map(|_| who.shard);
        let opening = || match *has_opening || who.shard == ShardId::GOVERNANCE {
            true => Ok(cast.at_genesis(who.shard)),
            false => Ok(Chain::stateless(cast.genesis.clone(), who.shard)),
        };
        node::recover(disk.clone(), mix.store.clone(), &cast.genesis, shard, opening, || ())
    }

    pub fn recover(
        machine: &Machine,
        mix: &Mix,
        cast: &Cast,
        setup: Setup,
        now: Now,
    ) -> Result<(Validator, Self), node::Error> {
        let damaged = machine.flipped.changes_on(&machine.disk);
        let (mut found, mut bookmark) = (Self::read(machine, mix, cast)?, machine.bookmark);
        let is_sound = found.changes.passed_over <= damaged || machine.taint != Taint::Clean;
        assert!(is_sound, "{:?} passes over changes that nothing has harmed", machine.who);
        // A traitor that was in doubt would only be silent.
        if machine.who.role != Role::Honest || !mix.has_reboots && machine.taint != Taint::Clean {
            bookmark.after_sync(found.end);
        } else {
            found.judge(&mut bookmark);
        }
        let Recovered { log, replay, .. } = found;
        let relied_on = replay.start();
        let (writing, waiting, saving, changes, pruning, installed, chore, chore_done) = Default::default();
        Ok((
            replay.finish(setup, now),
            Self {
                log,
                bookmark,
                writing,
                waiting,
                saving,
                changes,
                relied_on,
                pruning,
                installed,
                chore,
                chore_done,
                slowness: 1,
            },
        ))
    }

    pub fn is_syncing(&self) -> bool {
        self.writing.is_some()
    }

    /// The process dies some way into whatever it was doing with its disk.
    pub fn interrupt(mut self, disk: &MemoryDisk, rng: &mut Rng, marks: &mut Marks) -> Bookmark {
        // Before or after each of the two writes and the two syncs, of the batch and of its end mark.
        let changes = rng.u64(..3);
        disk.fail_after(if changes < 2 { changes } else { 2 + self.log.batches() % 3 });
        self.append().ok();
        disk.fail_after(rng.u64(..5));
        drop(self.chore.take().or_else(|| self.log.next_chore()).map(Chore::run));
        // It takes no draw, so that seeds play as they did when bugs were found by them.
        disk.fail_after(disk.changes() % 3);
        marks.mark(Mark::CrashedWhilePruning, self.prune_snapshots(disk).is_err());
        disk.fail_after(rng.u64(..9));
        self.saving.inspect(|snapshot| drop(save(snapshot, disk)));
        disk.fail_after(self.log.batches() % 8);
        self.changes.into_iter().for_each(|changes| drop(node::save_changes(disk, changes)));
        disk.revive();
        self.bookmark
    }

    fn prune_snapshots(&mut self, disk: &MemoryDisk) -> Result<(), store::Error> {
        self.pruning.take().map_or(Ok(()), |kept| store::prune_snapshots(disk, kept))
    }

    fn append(&mut self) -> Result<Option<WriteId>, store::Error> {
        let Some((id, records)) = self.writing.take() else { return Ok(None) };
        // A failed chore is tried again later.
        self.chore_done.take().map(|done| self.log.finish_chore(done));
        let end = LogEnd::new(self.log.batches() + 1, &records.last().expect("every write has the voting state").bytes);
        self.bookmark.before_write(end);
        records.iter().for_each(|record| self.log.raise_layout(record.rules));
        self.log.append(records.iter().map(|record| (record.height, &record.bytes[..])))?;
        self.bookmark.after_sync(end);
        Ok(Some(id))
    }
}

fn save(snapshot: &Snapshot, disk: &MemoryDisk) -> Result<(), store::Error> {
    let mut writer = SnapshotWriter::begin(disk, snapshot.height(), snapshot.parts())?.of_rules(snapshot.rules());
    while let Some(index) = writer.next_part() {
        writer.add(&snapshot.part(index).expect("it has that many parts"))?;
    }
    writer.finish()
}

impl World {
    fn storage(&mut self, index: usize) -> Option<&mut Storage> {
        self.machines[index].process.as_mut().map(|process| &mut process.storage)
    }

    pub fn use_disk(&mut self, index: usize, output: Output) {
        let Some(storage) = self.storage(index) else { return };
        match output {
            Output::Write(id, records) => {
                let earlier = storage.waiting.take().map_or(Vec::new(), |(_, earlier)| earlier);
                storage.waiting = Some((id, earlier.into_iter().chain(records).collect()));
            }
            Output::SaveSnapshot(snapshot) => {
                assert!(storage.saving.replace(snapshot).is_none(), "only one snapshot is under way at a time");
                let (life, writing) = (self.machines[index].life, span(&mut self.rng, ms(1), self.mix.snapshot_time));
                self.agenda.after(writing, move |world| {
                    if world.machines[index].life == life {
                        world.after_syncs(index, 30, move |world| world.finish_snapshot(index));
                    }
                });
            }
            Output::SaveChanges(changes) => storage.changes.push(changes),
            Output::SurveyLog => {
                let survey = storage.log.survey();
                self.after_syncs(index, 30, move |world| world.give(index, Input::Surveyed(survey.run())));
            }
            Output::Prune(height) => {
                storage.log.prune(height);
                storage.pruning = storage.pruning.max(Some(height));
                // It waits its turn behind a chore.
                let (slowness, life) = (storage.slowness, self.machines[index].life);
                self.agenda.after(self.mix.disk_sync * 30 * slowness, move |world| {
                    if world.machines[index].life == life {
                        world.finish_pruning(index);
                    }
                });
            }
            Output::ReadSnapshot(id, part) => self.after_syncs(index, 4, move |world| {
                let part = store::snapshot_part(&world.machines[index].disk, part.height, part.index);
                world.give(index, Input::SnapshotRead(id, part.ok()))
            }),
            Output::ReadLog { id, from, max_bytes } => {
                let read = storage.log.read(from, max_bytes);
                self.after_syncs(index, 4, move |world| {
                    world.give(index, Input::LogRead(id, read.run().unwrap_or_default()))
                });
            }
            _ => unreachable!("it is not for the disk"),
        }
    }

    /// Takes up to the time of so many syncs. Nothing comes of it if the process has ended by then.
    fn after_syncs(&mut self, index: usize, syncs: u32, then: impl FnOnce(&mut Self) + 'static) {
        let slowness = self.storage(index).map_or(1, |storage| storage.slowness);
        let delay = span(&mut self.rng, self.mix.disk_sync / 2, self.mix.disk_sync * syncs) * slowness;
        self.in_this_life(index, delay, then);
    }

    fn in_this_life(&mut self, index: usize, delay: Duration, then: impl FnOnce(&mut Self) + 'static) {
        let life = self.machines[index].life;
        self.agenda.after(delay, move |world| {
            if world.machines[index].life == life && world.storage(index).is_some() {
                then(world);
            }
        });
    }

    /// All the writes of a turn share it.
    pub fn begin_batch(&mut self, index: usize) {
        if let Some(storage) = self.storage(index).filter(|it| it.writing.is_none() && it.waiting.is_some()) {
            storage.writing = storage.waiting.take();
            let finish = move |world: &mut Self| world.finish_batch(index);
            match self.exact_sync(index) {
                Some(delay) => self.in_this_life(index, delay, finish),
                None => self.after_syncs(index, 2, finish),
            }
        }
    }

    fn finish_batch(&mut self, index: usize) {
        for changes in std::mem::take(&mut self.storage(index).expect("it is running").changes) {
            node::save_changes(&self.machines[index].disk, changes).ok();
        }
        let storage = self.storage(index).expect("it is running");
        match storage.append() {
            Ok(written) => {
                if let Some(chore) = storage.log.next_chore() {
                    storage.chore = Some(chore);
                    self.after_syncs(index, 30, move |world| {
                        let storage = world.storage(index).expect("it is running");
                        storage.chore_done = storage.chore.take().map(Chore::run);
                    });
                }
                written.inspect(|&id| self.give(index, Input::Synced(id)));
                self.begin_batch(index);
            }
            // S7.
            Err(why) => {
                self.trace.note(self.now(), Party::Machine(index), format_args!("stops: {why}"));
                self.stop(index, true);
            }
        }
    }

    /// As a node does when its disk runs low.
    pub fn drop_spare_changes(&mut self, index: usize) {
        let Machine { process: Some(process), disk, .. } = &mut self.machines[index] else { return };
        process.storage.changes.clear();
        store::prune_changes(disk, process.storage.relied_on.next()..).ok();
    }

    /// What a failure leaves goes with the next.
    fn finish_pruning(&mut self, index: usize) {
        let Machine { process: Some(process), disk, .. } = &mut self.machines[index] else { return };
        process.storage.prune_snapshots(disk).ok();
    }

    fn finish_snapshot(&mut self, index: usize) {
        // One thread does both, in order.
        self.finish_pruning(index);
        let snapshot = self.storage(index).and_then(|storage| storage.saving.take()).expect("it is under way");
        let (height, saved) = (snapshot.height(), save(&snapshot, &self.machines[index].disk));
        self.trace.note(
            self.now(),
            Party::Machine(index),
            format_args!("saves the snapshot of height {height}: {saved:?}"),
        );
        self.give(index, if saved.is_ok() { Input::SnapshotSaved(height) } else { Input::SnapshotFailed(height) });
        let covers = |installed: &mut Height| saved.is_ok() && *installed <= height;
        if self.storage(index).and_then(|storage| storage.installed.take_if(covers)).is_some() {
            self.pass_milestone(index, Milestone::SavedSnapshot);
        }
    }
}
