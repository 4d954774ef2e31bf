//! Applies the faults. A row's validators are all chosen first and then hit in one sweep, with nothing slow in
//! between, so that "every shard at once" is true. Rows about different shards may be applied at the same time.

use super::clock::{Clock, calendar};
use super::cues::{Marks, Stage};
use super::folder::{self, SAVED_DISK};
use super::health::{Health, Lineup, REMEDIES};
use super::observer::Observer;
use super::operator::{Operator, Wish};
use super::precedence::Precedence;
use super::testbed::Testbed;
use super::{disks, eventually, lock};
use crate::record::Recorder;
use crate::report::AppliedFault;
use crate::workload::{Action, Cue, Disk, Fault, Shards, Targets};
use anyhow::{Context, Result, bail, ensure};
use fastrand::Rng;
use fleet::ValidatorId;
use protocol::{PublicKey, SEATS, Seat, ShardId};
use rustix::process::{Pid, Signal, kill_process};
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

/// For a shard whose leader is already down to choose the next, so that there is a leader to hit.
const LEADER_PATIENCE: Duration = Duration::from_secs(3);
const CUE_PATIENCE: Duration = Duration::from_secs(180);

/// A process, and the seat that it has or last had.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Victim {
    shard: ShardId,
    seat: Seat,
    id: ValidatorId,
    key: PublicKey,
}

pub struct Injector<'a> {
    testbed: &'a Testbed,
    observer: &'a Observer<'a>,
    operator: &'a Operator<'a>,
    recorder: &'a Recorder,
    rng: Mutex<Rng>,
    ids: BTreeMap<PublicKey, ValidatorId>,
    /// Of all who were ever hit.
    health: Mutex<BTreeMap<Victim, Health>>,
    /// Killed, but not reaped yet: that takes time.
    dying: Mutex<Vec<ValidatorId>>,
    /// Held while the dying are reaped.
    reaping: Mutex<()>,
    before_move: Mutex<Marks>,
}

/// What a row leaves to chance. It is drawn in the order of the rows, so that it follows from the seed.
pub struct Draw {
    /// Each with the seat at which the search for a follower begins.
    shards: Vec<(ShardId, Seat)>,
    /// For the bits that are flipped.
    seed: u64,
}

impl Draw {
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.iter().map(|&(shard, _)| shard)
    }
}

impl<'a> Injector<'a> {
    pub fn new(
        testbed: &'a Testbed,
        observer: &'a Observer,
        operator: &'a Operator,
        recorder: &'a Recorder,
        seed: u64,
    ) -> Self {
        let network = testbed.network();
        let ids = network.validators().into_iter().map(|id| (network.member(id).key, id)).collect();
        let (health, dying, reaping, before_move) = Default::default();
        let rng = Mutex::new(Rng::with_seed(seed));
        Self { testbed, observer, operator, recorder, rng, ids, health, dying, reaping, before_move }
    }

    pub fn draw(&self, fault: &Fault) -> Draw {
        let shards: Vec<_> = match fault.shards {
            Shards::One(shard) => vec![shard],
            Shards::All => self.observer.shards().collect(),
            Shards::Gateways(_) => unreachable!("the timeline gives these rows to the gateways"),
        };
        let (mut rng, names_nobody) = (lock(&self.rng), fault.targets == Targets::Seats(Vec::new()));
        let with_seat = |shard| (shard, Seat::new(if names_nobody { 0 } else { rng.usize(..SEATS) }));
        let shards = shards.into_iter().map(with_seat).collect();
        Draw {
            shards,
            seed: if matches!(fault.action, Action::Restart(_) | Action::Destroy) { rng.u64(..) } else { 0 },
        }
    }

    /// `at_ms` is when it is due, which an earlier `await` may have put off.
    pub fn apply(&self, fault: &Fault, draw: &Draw, at_ms: u64, clock: &Clock) -> Result<AppliedFault> {
        let shards: Vec<_> = draw.shards().collect();
        let known: Vec<_> = self.observer.shards_ever().collect();
        let mut victims = Vec::new();
        if fault.targets != Targets::Seats(Vec::new()) || fault.action == Action::Rescue {
            for &(shard, first) in &draw.shards {
                ensure!(known.contains(&shard), "shard {shard} is not there yet: put an await before this row");
                victims.extend(self.choose(shard, fault, first).with_context(|| format!("shard {shard}"))?);
            }
            ensure!(!victims.is_empty(), "no validator is faulted in a way that this applies to");
        }

        let began_us = clock.now_us();
        let final_height =
            (shards.len() == 1 && known.contains(&shards[0])).then(|| self.observer.scene(shards[0]).known_final());
        match fault.action {
            Action::Await(cue) => self.await_cue(cue, &shards)?,
            Action::Stop => {}
            action => match self.wishes(action, &shards, &victims) {
                Some(wishes) => {
                    wishes.into_iter().for_each(|it| self.operator.wish(format!("at {at_ms} ms, {fault}"), it))
                }
                None => {
                    if let Action::Restart(_) = action {
                        victims.iter().for_each(|it| self.observer.scene(it.shard).expect_return(it.key));
                    }
                    self.hit(&victims, action, draw.seed)?
                }
            },
        }
        Ok(AppliedFault {
            what: fault.to_string(),
            at_ms,
            began_us,
            ended_us: clock.now_us(),
            restores: REMEDIES.contains(&fault.action),
            validators: victims.into_iter().map(|victim| victim.id.to_string()).collect(),
            final_height,
        })
    }

    /// None for a row that is no command.
    fn wishes(&self, action: Action, shards: &[ShardId], victims: &[Victim]) -> Option<Vec<Wish>> {
        if matches!(action, Action::Move { .. } | Action::Drain | Action::Retire) {
            *lock(&self.before_move) = Marks::take(self.observer);
        }
        Wish::of(action, shards, &Vec::from_iter(victims.iter().map(|it| (it.shard, it.key))))
    }

    fn await_cue(&self, cue: Cue, shards: &[ShardId]) -> Result<()> {
        let (Self { observer, operator, .. }, before_move) = (self, &lock(&self.before_move).clone());
        let stage = Stage { observer, operator, before_move, before_row: Marks::take(observer) };
        let has_come = eventually(CUE_PATIENCE, || shards.iter().all(|&shard| stage.has_come(cue, shard)));
        ensure!(has_come, "it did not come about in {CUE_PATIENCE:?}");
        Ok(())
    }

    /// Ends every fault that is left. Returns whether there was any.
    pub fn repair(&self) -> Result<bool> {
        let mut any = false;
        for remedy in REMEDIES {
            let needs_it = |(victim, health): &(&Victim, &Health)| {
                health.is_restored_by(remedy) == Some(true)
                    && (!health.dead || self.occupant(victim.shard, victim.seat) == **victim)
            };
            let victims: Vec<_> = self.all_health().iter().filter(needs_it).map(|(victim, _)| *victim).collect();
            any |= !victims.is_empty();
            self.hit(&victims, remedy, 0)?;
        }
        Ok(any)
    }

    /// Reaps the killed, and returns what is known of any process that has ended unasked, or command that has failed.
    pub fn bury(&self) -> Vec<String> {
        self.reap();
        // One that a row has killed since then has not ended unasked.
        let exits = match (lock(&self.reaping), lock(&self.dying)) {
            (_reaping, dying) if dying.is_empty() => self.testbed.supervisor.exits(),
            _ => Vec::new(),
        };
        if !exits.is_empty() {
            let seated = self.observer.shards().flat_map(|shard| Seat::all().map(move |seat| (shard, seat)));
            let seated = seated.map(|(shard, seat)| self.occupant(shard, seat));
            let crashed: Vec<_> = seated.filter(|victim| exits.iter().any(|exit| exit.id == victim.id)).collect();
            self.note(&crashed, Action::Kill);
        }
        exits.iter().map(ToString::to_string).chain(self.operator.take_failures()).collect()
    }

    fn reap(&self) {
        let _reaping = lock(&self.reaping);
        let dying = std::mem::take(&mut *lock(&self.dying));
        drop(self.testbed.measure(&dying));
        for id in dying {
            self.testbed.supervisor.kill(id).expect("nobody else reaps the dying");
        }
    }

    fn occupant(&self, shard: ShardId, seat: Seat) -> Victim {
        let key = self.observer.scene(shard).committee.key(seat);
        Victim { shard, seat, id: self.ids[&key], key }
    }

    /// Whom the row means by a seat. Governance may have given it away since the fault that the row refers to.
    fn meant(&self, shard: ShardId, seat: Seat, fault: &Fault) -> Victim {
        let is_meant = |health: &Health| match (health.is_restored_by(fault.action), &fault.targets) {
            (Some(restored), Targets::Faulted | Targets::Seats(_)) => restored,
            (None, Targets::Faulted) => health.is_faulted(),
            _ => false,
        };
        let occupant = self.occupant(shard, seat);
        let earlier: Vec<_> =
            lock(&self.health).keys().copied().filter(|it| (it.shard, it.seat) == (shard, seat)).collect();
        [occupant].into_iter().chain(earlier).find(|&it| is_meant(&self.health_of(it))).unwrap_or(occupant)
    }

    fn choose(&self, shard: ShardId, fault: &Fault, first: Seat) -> Result<Vec<Victim>> {
        let began = Instant::now();
        loop {
            let table: [_; SEATS] = std::array::from_fn(|seat| self.meant(shard, Seat::new(seat), fault));
            if fault.targets == Targets::Seats(Vec::new()) {
                return Ok(table.into_iter().filter(|&it| !self.health_of(it).dead).collect());
            }
            let health = table.map(|it| self.health_of(it));
            let lineup = {
                let scene = self.observer.scene(shard);
                let active = std::array::from_fn(|seat| scene.is_active(Seat::new(seat)));
                Lineup { health, leader: scene.leader(), active }
            };
            if !lineup.awaits_leader(&fault.targets, fault.action) {
                let seats = lineup.choose(&fault.targets, fault.action, first)?;
                return Ok(seats.into_iter().map(|seat| table[seat.index()]).collect());
            }
            ensure!(began.elapsed() < LEADER_PATIENCE, "its leader is already down, and no other has taken over");
            thread::sleep(Duration::from_millis(5));
        }
    }

    fn hit(&self, victims: &[Victim], action: Action, seed: u64) -> Result<()> {
        let testbed = self.testbed;
        let needs_life = matches!(action, Action::Kill | Action::Pause | Action::Resume);
        let is_beyond_it = |health: Health| health.destroyed || (health.dead && needs_life);
        if let Some(dead) = victims.iter().find(|&&victim| is_beyond_it(self.health_of(victim))) {
            bail!("{} is not running", dead.id);
        }
        // One that has retired has stopped by itself, and nothing more can be done to it.
        let has_retired = |it: &Victim| testbed.supervisor.pid(it.id).is_none() && !testbed.network().can_run(it.id);
        let (retired, victims): (Vec<Victim>, Vec<_>) = victims.iter().partition(|victim| has_retired(victim));
        let before: Vec<_> = victims.iter().map(|&victim| self.health_of(victim)).collect();
        self.note(&[retired, victims.clone()].concat(), action);
        let mut each = victims.iter().copied();
        match action {
            Action::Kill => each.try_for_each(|victim| self.kill(victim)),
            Action::Pause => each.try_for_each(|victim| testbed.supervisor.pause(victim.id)),
            Action::Resume => each.try_for_each(|victim| testbed.supervisor.resume(victim.id)),
            Action::Restart(_) | Action::Destroy => {
                each.zip(&before).filter(|(_, was)| !was.dead).try_for_each(|(victim, _)| self.kill(victim))?;
                self.reap();
                side_by_side(&victims, |index| match action {
                    Action::Restart(disk) => self.restart(victims[index], disk, seed ^ index as u64),
                    _ => disks::empty(&testbed.network().data(victims[index].id)),
                })
            }
            Action::SaveDisk => side_by_side(&victims, |index| save_disk(testbed, victims[index].id, before[index])),
            Action::Isolate => {
                each.try_for_each(|victim| testbed.steer(victim.id, |it| it.impairments.isolated = true))
            }
            Action::Gag => each.try_for_each(|victim| testbed.steer(victim.id, |it| it.impairments.gagged = true)),
            Action::Split => each.try_for_each(|victim| {
                let rest = Seat::all().map(|seat| self.occupant(victim.shard, seat)).filter(|it| !victims.contains(it));
                let rest: Vec<_> = rest.map(|it| it.key).collect();
                testbed.steer(victim.id, |it| it.impairments.cut_from.extend(rest))
            }),
            Action::Heal => each
                .zip(&before)
                .filter(|(_, was)| was.cut)
                .try_for_each(|(victim, _)| testbed.steer(victim.id, |it| it.impairments.heal())),
            Action::Delay { ms } => each
                .try_for_each(|victim| testbed.steer(victim.id, |it| it.impairments.delay = Duration::from_millis(ms))),
            Action::Clock { ms } => each.try_for_each(|victim| testbed.steer(victim.id, |it| it.clock_offset_ms = ms)),
            Action::SlowDisk { ms } => each.try_for_each(|victim| {
                testbed.steer(victim.id, |it| it.impairments.slow_disk = Duration::from_millis(ms))
            }),
            Action::Throttle { kbit_per_s } => {
                each.try_for_each(|victim| testbed.steer(victim.id, |it| it.impairments.kbit_per_s = kbit_per_s))
            }
            Action::Lie(_) => each.try_for_each(|victim| self.brief_liars(victim)),
            _ => unreachable!("`apply` sees to the rows that hit no process"),
        }
    }

    fn kill(&self, Victim { id, .. }: Victim) -> Result<()> {
        let mut dying = lock(&self.dying);
        let pid = self.testbed.supervisor.pid(id).and_then(|pid| Pid::from_raw(pid.try_into().ok()?));
        kill_process(pid.with_context(|| format!("{id} is not running"))?, Signal::KILL)?;
        dying.push(id);
        Ok(())
    }

    fn restart(&self, Victim { shard, id, key, .. }: Victim, disk: Disk, seed: u64) -> Result<()> {
        let testbed = self.testbed;
        if !testbed.network().can_run(id) {
            return Ok(());
        }
        let data = testbed.network().data(id);
        match disk {
            Disk::Intact => {}
            // It has none yet if it has only just rebooted.
            Disk::Rebooted => folder::remove(&node::bookmark_path(key))?,
            Disk::Empty => disks::empty(&data)?,
            Disk::Old => disks::bring_back(&data.with_file_name(SAVED_DISK), &data)?,
            Disk::Corrupt => disks::corrupt(&data, &mut Rng::with_seed(seed))?,
        }
        self.observer.scene(shard).note_start(key, calendar());
        testbed.supervisor.start(id)
    }

    /// Tells `changed`, and every liar of its shard, what it is to do and with whom.
    fn brief_liars(&self, changed: Victim) -> Result<()> {
        let lies_here =
            |(it, health): (&Victim, &Health)| (it.shard == changed.shard && health.lie.is_some()).then_some(*it);
        let liars: Vec<_> = lock(&self.health).iter().filter_map(lies_here).collect();
        liars.iter().for_each(|liar| self.recorder.liar(liar.key));
        liars.iter().filter(|&&liar| liar != changed).chain([&changed]).try_for_each(|&victim| {
            let accomplices = liars.iter().map(|other| other.key).filter(|&other| other != victim.key).collect();
            let lie = self.health_of(victim).lie;
            self.testbed.steer(victim.id, |it| (it.lie, it.accomplices) = (lie, accomplices))
        })
    }

    fn health_of(&self, victim: Victim) -> Health {
        lock(&self.health).get(&victim).copied().unwrap_or_default()
    }

    fn all_health(&self) -> BTreeMap<Victim, Health> {
        lock(&self.health).clone()
    }

    fn note(&self, victims: &[Victim], action: Action) {
        for &victim in victims {
            let mut all = lock(&self.health);
            let health = all.entry(victim).or_default();
            health.note(action);
            let mut scene = self.observer.scene(victim.shard);
            scene.faulted.remove(&victim.key);
            scene.faulted.extend(health.is_faulted().then_some(victim.key));
            if matches!(action, Action::Restart(_)) && scene.committee.key(victim.seat) == victim.key {
                scene.statuses[victim.seat.index()] = None;
            }
        }
    }
}

/// Work on disks is slow, so each victim gets a thread.
fn side_by_side(victims: &[Victim], work: impl Fn(usize) -> Result<()> + Sync) -> Result<()> {
    let work = &|index| {
        Precedence::renounce();
        work(index)
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (0..victims.len()).map(|index| scope.spawn(move || work(index))).collect();
        threads.into_iter().zip(victims).try_for_each(|(thread, &victim)| super::joined(thread).context(victim.id))
    })
}

fn save_disk(testbed: &Testbed, id: ValidatorId, health: Health) -> Result<()> {
    let data = testbed.network().data(id);
    disks::save(&data, &data.with_file_name(SAVED_DISK), |finish| {
        if health.dead || health.paused {
            return finish();
        }
        testbed.supervisor.pause(id)?;
        let finished = finish();
        testbed.supervisor.resume(id).and(finished)
    })
}
