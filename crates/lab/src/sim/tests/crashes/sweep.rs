//! Plays a scenario once to count each disk's changes, and then once more for every change, with a crash just before it.
//!
//! A change is a write, a sync, or the making, renaming or removing of a file. Runs are deterministic, so each one
//! follows the first exactly up to its crash. `docs/testing.md` says how to replay one.

use crate::sim::checks::Seen;
use crate::sim::mix::{Mix, ms, pick};
use crate::sim::storage::Storage;
use crate::sim::world::World;
use crate::sim::{Detail, Violation};
use protocol::Moment;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::time::Duration;
use store::MemoryDisk;

/// Crash points go on for this long after a scenario is done, since the last of it may not be written yet.
const AFTERMATH: Duration = ms(100);
/// Back before anybody has noticed, or after the leader has been replaced.
const DOWNTIMES: [Duration; 2] = [ms(5), ms(400)];
/// Ends the name of such a run.
const WITHOUT_REBOOTS: &str = ", without reboots";

pub struct Scenario {
    /// Its storm is the longest that the scenario may take without a crash.
    pub mix: Mix,
    pub arrange: fn(&mut World),
    pub has_begun: fn(&World) -> bool,
    /// It must come true in every run.
    pub is_done: fn(&World) -> bool,
    pub victims: Vec<Victim>,
}

/// The function names a machine. It is asked in the run without a crash, when the scenario is done.
#[derive(Clone, Copy)]
pub enum Victim {
    Alone(&'static str, fn(&World) -> usize),
    /// At each of that machine's changes its whole shard goes down, the others wherever they are.
    WithItsShard(&'static str, fn(&World) -> usize),
}

/// What becomes of the data that is not synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Unsynced {
    Lost,
    /// Only the process dies, so its connections close too.
    Kept,
    Torn,
}

impl Unsynced {
    const ALL: [Self; 3] = [Self::Lost, Self::Kept, Self::Torn];
}

#[derive(Clone, Copy)]
struct CrashPoint {
    victim: Victim,
    machine: usize,
    /// How many changes its disk has had by then.
    changes: u64,
}

/// What the run without a crash has shown.
struct Rehearsal {
    begins_at_step: u64,
    length: Duration,
    points: Vec<CrashPoint>,
}

impl Victim {
    fn machine(self, world: &World) -> usize {
        let (Self::Alone(_, find) | Self::WithItsShard(_, find)) = self;
        find(world)
    }

    fn name(self) -> String {
        match self {
            Self::Alone(name, _) => name.to_owned(),
            Self::WithItsShard(name, _) => format!("{name}, with its whole shard"),
        }
    }
}

impl CrashPoint {
    fn name(self, unsynced: Unsynced) -> String {
        format!("{}, after {} changes, {unsynced:?}", self.victim.name(), self.changes)
    }
}

impl Scenario {
    /// After a reboot a muster can make up for what a disk has lost (R6). Without one, the disk alone must be enough.
    #[track_caller]
    pub fn survives_every_crash(mut self) {
        if let Ok(seed) = std::env::var("CRASH_SEED") {
            self.mix.seed = seed.parse().expect("CRASH_SEED is a number");
        }
        if let Ok(name) = std::env::var("CRASH_REPLAY") {
            self.mix.has_reboots = !name.ends_with(WITHOUT_REBOOTS);
            return self.replay(&self.rehearse(), name.trim_end_matches(WITHOUT_REBOOTS));
        }
        for has_reboots in [false, true] {
            self.mix.has_reboots = has_reboots;
            self.sweep();
        }
    }

    /// Prints the number of crash points, which `--nocapture` shows.
    #[track_caller]
    fn sweep(&self) {
        let rehearsal = self.rehearse();
        let results = self.crash_everywhere(&rehearsal);
        println!("{} crash points in {:?}, {} runs", rehearsal.points.len(), rehearsal.length, results.len());
        let form = if self.mix.has_reboots { "" } else { WITHOUT_REBOOTS };
        let failed = |(name, violation): (String, Option<Violation>)| Some(format!("{name}{form}: {}", violation?));
        let failures: Vec<_> = results.into_iter().filter_map(failed).collect();
        let first = failures[..failures.len().min(8)].join("\n");
        assert!(failures.is_empty(), "{} runs failed. CRASH_REPLAY takes the name of one:\n{first}", failures.len());
    }

    /// Gives each run's name and what it broke. Where all is synced, there is nothing to keep or to tear.
    fn crash_everywhere(&self, rehearsal: &Rehearsal) -> Vec<(String, Option<Violation>)> {
        let (waiting, results) = (Mutex::new(rehearsal.points.iter()), Mutex::new(Vec::new()));
        let next = || waiting.lock().unwrap().next().copied();
        let work = || {
            while let Some(point) = next() {
                for unsynced in Unsynced::ALL {
                    let (violation, had_unsynced) = self.crash(rehearsal, point, unsynced, Detail::Silent);
                    results.lock().unwrap().push((point.name(unsynced), violation));
                    if !had_unsynced {
                        break;
                    }
                }
            }
        };
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
        results.into_inner().unwrap()
    }

    fn replay(&self, rehearsal: &Rehearsal, name: &str) {
        let mut runs = rehearsal.points.iter().flat_map(|&point| Unsynced::ALL.map(|unsynced| (point, unsynced)));
        let (point, unsynced) = runs.find(|(point, unsynced)| point.name(*unsynced) == name).expect("no such run");
        assert_eq!(self.crash(rehearsal, point, unsynced, Detail::Story).0, None);
    }

    fn world(&self, mix: Mix, detail: Detail) -> World {
        let mut world = World::new(mix, detail);
        (self.arrange)(&mut world);
        world
    }

    fn rehearse(&self) -> Rehearsal {
        let count = |world: &World| Vec::from_iter(world.machines.iter().map(|machine| machine.disk.changes()));
        let (mut step, mut begun, mut done, mut rehearsal) = (0, None, None, None);
        let run = self.world(self.mix.clone(), Detail::Silent).play_watched(|world| {
            step += 1;
            if begun.is_none() && (self.has_begun)(world) {
                begun = Some((step, count(world)));
            }
            let Some((begins_at_step, before)) = &begun else { return };
            if done.is_none() && (self.is_done)(world) {
                let machines = Vec::from_iter(self.victims.iter().map(|victim| victim.machine(world)));
                done = Some((world.now() + AFTERMATH, machines));
            }
            if let Some((_, machines)) = done.as_ref().filter(|(end, _)| rehearsal.is_none() && world.now() >= *end) {
                let (after, length) = (count(world), world.now().since(Moment(0)));
                let of_victim = |(&victim, &machine): (&Victim, &usize)| {
                    crash_points(victim, machine, before[machine]..after[machine])
                };
                let points = self.victims.iter().zip(machines).flat_map(of_victim).collect();
                rehearsal = Some(Rehearsal { begins_at_step: *begins_at_step, length, points });
            }
        });
        assert_eq!(run.violation, None, "without a crash");
        rehearsal.filter(|it| it.length < self.mix.storm).expect("the scenario is done within its storm")
    }

    /// Also says whether the disk held anything that was not synced.
    fn crash(
        &self,
        rehearsal: &Rehearsal,
        point: CrashPoint,
        unsynced: Unsynced,
        detail: Detail,
    ) -> (Option<Violation>, bool) {
        let (mut step, mut had_unsynced, mut is_done) = (0, None, false);
        let watch = |world: &mut World| {
            step += 1;
            if step < rehearsal.begins_at_step {
                return;
            }
            let disk = &world.machines[point.machine].disk;
            if step == rehearsal.begins_at_step {
                disk.copy_at(point.changes);
            } else if let Some(copy) = had_unsynced.is_none().then(|| disk.take_copy()).flatten() {
                had_unsynced = Some(copy.has_unsynced());
                world.crash(point, copy, unsynced);
            }
            is_done = is_done || (self.is_done)(world);
        };
        let mix = Mix { storm: rehearsal.length + DOWNTIMES[1], ..self.mix.clone() };
        let failure = |invariant, what: &str| Some(Violation { invariant, detail: what.to_owned() });
        let violation = match catch_unwind(AssertUnwindSafe(|| self.world(mix, detail).play_watched(watch))) {
            Err(_) => failure("panic", "see its message above"),
            Ok(run) if run.violation.is_some() => run.violation,
            Ok(_) if had_unsynced.is_none() => failure("sweep", "the run did not reach its crash point"),
            Ok(_) if !is_done => failure("recovery", "the scenario was never done"),
            Ok(_) => None,
        };
        (violation, had_unsynced == Some(true))
    }
}

fn crash_points(victim: Victim, machine: usize, changes: Range<u64>) -> impl Iterator<Item = CrashPoint> {
    assert!(!changes.is_empty(), "{} writes nothing in this scenario", victim.name());
    changes.map(move |changes| CrashPoint { victim, machine, changes })
}

impl World {
    /// The step that reached the crash point has run to its end, but the validator has not yet been told of it. So
    /// putting the disk back to `copy` undoes all that came after that point.
    fn crash(&mut self, point: CrashPoint, copy: MemoryDisk, unsynced: Unsynced) {
        let shard = self.machines[point.machine].who.shard;
        let victims = match point.victim {
            Victim::Alone(..) => vec![point.machine],
            Victim::WithItsShard(..) => {
                let running = self.members(shard).filter(|machine| machine.process.is_some());
                running.map(|machine| machine.who.machine).collect()
            }
        };
        self.trace.fault(self.now(), format_args!("{}: {}", self.trace.names(&victims), point.name(unsynced)));
        self.checks.observe(Seen::Struck(shard));
        victims.iter().for_each(|&victim| self.stop(victim, unsynced == Unsynced::Kept));
        self.machines[point.machine].disk = copy;
        for victim in victims {
            let disk = &self.machines[victim].disk;
            match unsynced {
                Unsynced::Lost => disk.lose_unsynced(),
                Unsynced::Kept => {}
                Unsynced::Torn => disk.tear_unsynced(self.rng.u64(..)),
            }
            let downtime = pick(&mut self.rng, &DOWNTIMES);
            self.agenda.after(downtime, move |world| world.start(victim));
        }
        // The bookmark goes back with the disk, unless the power cut has erased it. Reading a disk syncs it, so a copy is read.
        let machine = &mut self.machines[point.machine];
        if machine.bookmark != Default::default() {
            let copy = machine.disk.copy();
            let disk = std::mem::replace(&mut machine.disk, copy);
            let found = Storage::read(machine, &self.mix, &self.cast).expect("it is only a crash");
            machine.bookmark.after_sync(found.end);
            machine.disk = disk;
        }
    }
}
