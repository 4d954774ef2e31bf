//! The rows of a `faults.csv`, applied to the simulator's machines.

use super::LOAD_BEGINS;
use crate::run::{Health, Lineup, Wish, is_idle};
use crate::sim::checks::Seen;
use crate::sim::faults::{self, Taint};
use crate::sim::machine::{Fate, Role};
use crate::sim::mix::ms;
use crate::sim::world::World;
use crate::workload::{Action, Cue, Disk, Fault, Shards, Targets};
use anyhow::{Context, Result, bail, ensure};
use protocol::wire::ValidatorState;
use protocol::{Moment, SEATS, Seat, ShardId};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use store::MemoryDisk;

/// As in a real run: for a cue, for a command that is refused, and for a leader to hit.
const PATIENCE: Duration = ms(180_000);
const LOOK_EVERY: Duration = ms(5);

pub struct Script {
    rows: VecDeque<Fault>,
    /// By how much waiting has put the remaining rows off.
    put_off: Duration,
    /// Commands that have not been sent, each with when its row was due.
    wishes: VecDeque<(Wish, Moment)>,
    /// By machine.
    health: Vec<Health>,
    slow_disks: Vec<Duration>,
    /// The seat that each machine had when it was last hit.
    hit_in: BTreeMap<usize, (ShardId, Seat)>,
    /// When each was restarted, until it votes.
    pub restarted: BTreeMap<usize, Moment>,
    pub failure: Option<anyhow::Error>,
}

impl Script {
    pub fn new(rows: Vec<Fault>, machines: usize) -> Self {
        let (put_off, wishes, hit_in, restarted, failure) = Default::default();
        let (health, slow_disks) = (vec![Health::default(); machines], vec![Duration::ZERO; machines]);
        Self { rows: rows.into(), put_off, wishes, health, slow_disks, hit_in, restarted, failure }
    }

    pub fn slow_disk(&self, machine: usize) -> Duration {
        self.slow_disks[machine]
    }

    pub fn has_ended(&self) -> bool {
        self.rows.is_empty() && self.wishes.is_empty()
    }
}

impl World {
    pub(super) fn begin_script(&mut self) {
        self.follow_script();
        self.keep_wishing();
    }

    fn follow_script(&mut self) {
        while let Some(fault) = self.timed().script.rows.front().cloned() {
            let (now, due) = (self.now(), LOAD_BEGINS + ms(fault.at_ms) + self.timed().script.put_off);
            if due > now {
                return self.agenda.after(due.since(now), Self::follow_script);
            }
            let applied = self.apply(&fault).and_then(|is_done| {
                ensure!(is_done || now.since(due) < PATIENCE, "it did not come about in {PATIENCE:?}");
                Ok(is_done)
            });
            let script = &mut self.timed().script;
            match applied {
                Ok(true) => script.put_off += now.since(due),
                Ok(false) => return self.agenda.after(LOOK_EVERY, Self::follow_script),
                Err(why) => return script.failure = Some(why.context(format!("at {} ms, {fault}", fault.at_ms))),
            }
            script.rows.pop_front();
        }
    }

    /// False if it has to wait.
    fn apply(&mut self, fault: &Fault) -> Result<bool> {
        let shards = match fault.shards {
            Shards::One(shard) => vec![shard],
            Shards::All => self.shards().collect(),
            Shards::Gateways(_) => anyhow::bail!("the virtual clock has no gateways to hit: use `run`"),
        };
        if let Action::Await(cue) = fault.action {
            return shards.iter().try_fold(true, |all, &shard| Ok(all && self.has_come(cue, shard)?));
        }
        let mut victims = Vec::new();
        if fault.targets != Targets::Seats(Vec::new()) || fault.action == Action::Rescue {
            for &shard in &shards {
                let Some(chosen) = self.choose(shard, fault).with_context(|| format!("shard {shard}"))? else {
                    return Ok(false);
                };
                victims.extend(chosen);
            }
            ensure!(!victims.is_empty(), "no validator is faulted in a way that this applies to");
        }
        self.trace.fault(self.now(), format_args!("{fault}: {}", self.trace.names(&victims)));
        let named = Vec::from_iter(victims.iter().map(|&it| (self.machines[it].who.shard, self.machines[it].who.key)));
        let now = self.now();
        match Wish::of(fault.action, &shards, &named) {
            Some(wishes) => self.timed().script.wishes.extend(wishes.into_iter().map(|wish| (wish, now))),
            None if fault.action == Action::Stop => self.timed().taps.stop(),
            None => victims.iter().for_each(|&victim| self.hit(victim, fault.action, &victims)),
        }
        Ok(true)
    }

    fn has_come(&mut self, cue: Cue, shard: ShardId) -> Result<bool> {
        let is_decided = self.timed().script.wishes.is_empty() && self.operators.awaited.is_none();
        let state = &self.checks.truth.governance;
        Ok(match cue {
            Cue::Decided => is_decided,
            Cue::Done => is_decided && is_idle(state),
            Cue::Stalled => state.directory().is_stalled(shard),
            Cue::Empty => state.directory().placement.count_of(shard) == 0,
            Cue::Full => state.directory().placement.count_of(shard) > 0,
            _ => bail!("the virtual clock awaits only decided, done, stalled, empty and full: use `run` for this"),
        })
    }

    /// None while the leader that it is to stop is down already.
    fn choose(&mut self, shard: ShardId, fault: &Fault) -> Result<Option<Vec<usize>>> {
        let committee = self.directory().committee(shard).context("it is not there: put an await before this row")?;
        let mut table = committee.keys().map(|key| self.holders[&key][0]);
        let script = &self.timed.as_ref().expect("the run is timed").script;
        // A remedy still finds a validator that was replaced after it was hit.
        for (&machine, &(_, seat)) in script.hit_in.iter().filter(|(_, at)| at.0 == shard) {
            if script.health[machine].is_restored_by(fault.action) == Some(true) {
                table[seat.index()] = machine;
            }
        }
        let health = table.map(|machine| script.health[machine]);
        if fault.targets == Targets::Seats(Vec::new()) {
            return Ok(Some(table.into_iter().filter(|&machine| !script.health[machine].dead).collect()));
        }
        let validators = table.map(|machine| self.machines[machine].validator());
        let leadership = validators.iter().flatten().map(|it| it.replica().leadership()).max();
        let active = validators.map(|it| it.is_some_and(|it| it.status().standing == ValidatorState::Active));
        let lineup = Lineup { health, leader: leadership.map(|it| it.leader).unwrap_or_default(), active };
        if lineup.awaits_leader(&fault.targets, fault.action) {
            return Ok(None);
        }
        let seats = lineup.choose(&fault.targets, fault.action, Seat::new(self.rng.usize(..SEATS)))?;
        self.timed().script.hit_in.extend(seats.iter().map(|&seat| (table[seat.index()], (shard, seat))));
        Ok(Some(seats.iter().map(|seat| table[seat.index()]).collect()))
    }

    fn hit(&mut self, victim: usize, action: Action, victims: &[usize]) {
        let (now, who) = (self.now(), self.machines[victim].who);
        let rest = Vec::from_iter(self.members(who.shard).map(|it| it.who.machine).filter(|it| !victims.contains(it)));
        self.checks.observe(Seen::Struck(who.shard));
        let super::Timed { script, wires, .. } = self.timed();
        script.health[victim].note(action);
        let conditions = &mut wires.conditions[victim];
        match action {
            Action::Kill => {
                script.restarted.remove(&victim);
                self.stop(victim, true);
            }
            Action::Destroy => {
                self.stop(victim, true);
                self.machines[victim].fate = Fate::Destroyed;
            }
            Action::Restart(disk) => {
                script.restarted.insert(victim, now);
                self.restart_on(victim, disk);
            }
            Action::SaveDisk => self.machines[victim].back_up(),
            Action::Pause => self.set_paused(victim, true),
            Action::Resume => self.set_paused(victim, false),
            Action::Isolate => conditions.isolated = true,
            Action::Split => conditions.cut_from.extend(rest),
            Action::Gag => conditions.gagged = true,
            Action::Heal => conditions.heal(),
            Action::Delay { ms: delay } => conditions.delay = ms(delay),
            Action::SlowDisk { ms: delay } => script.slow_disks[victim] = ms(delay),
            Action::Throttle { kbit_per_s } => conditions.kbit_per_s = kbit_per_s,
            Action::Clock { ms } => self.machines[victim].skew = ms.saturating_mul(1000),
            Action::Lie(lie) => {
                // What a liar has signed stays signed.
                if lie.is_some() {
                    self.machines[victim].who.role = Role::Liar;
                    self.checks.truth.traitors.insert(who.key);
                }
                self.machines[victim].lie = lie;
                let liars = self.members(who.shard).filter(|it| it.who.role == Role::Liar);
                for (liar, lie) in Vec::from_iter(liars.map(|it| (it.who.machine, it.lie))) {
                    self.set_lie(liar, lie);
                }
            }
            _ => unreachable!("`apply` sees to the rows that hit no process"),
        }
    }

    fn restart_on(&mut self, victim: usize, disk: Disk) {
        self.stop(victim, true);
        let machine = &mut self.machines[victim];
        if !matches!(disk, Disk::Intact | Disk::Rebooted) {
            machine.taint = Taint::Harmed;
            self.checks.observe(Seen::DiskHarmed(&machine.who));
        }
        match disk {
            Disk::Intact => {}
            Disk::Rebooted => machine.bookmark = Default::default(),
            Disk::Empty => machine.disk = MemoryDisk::default(),
            Disk::Old => {
                machine.disk = machine.backup.as_ref().map(|(disk, _)| disk.copy()).unwrap_or_default();
                self.checks.observe(Seen::DiskRolledBack(&machine.who));
            }
            Disk::Corrupt => faults::damage(self, victim),
        }
        self.start(victim);
    }

    /// One command at a time, each once its dry run passes.
    fn keep_wishing(&mut self) {
        if let Some((wish, due)) =
            self.timed().script.wishes.front().cloned().filter(|_| self.operators.awaited.is_none())
        {
            let state = self.checks.truth.governance.clone();
            let action = wish.action(&state);
            let is_settled = match state.plan(&action) {
                _ if matches!(wish, Wish::Forge(..)) => {
                    self.counterfeit(action);
                    true
                }
                Ok(_) => {
                    self.command(action);
                    true
                }
                // The policy has replaced it already.
                Err(governance::Refused::NoSuchValidator(_)) => true,
                Err(why) if self.now().since(due) > PATIENCE => {
                    return self.timed().script.failure =
                        Some(anyhow::anyhow!("governance refuses to {action}: {why}"));
                }
                Err(_) => false,
            };
            self.timed().script.wishes.pop_front_if(|_| is_settled);
        }
        self.agenda.after(LOOK_EVERY, Self::keep_wishing);
    }
}
