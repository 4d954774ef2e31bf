//! A crash at every durable write of a snapshot's install, an epoch's end, a move and a rescue, with riders paying
//! throughout. Each run is held to every invariant and to recovery. `sweep.rs` has the method, and this file the scenarios.

mod sweep;

use super::story::{GOV, fair_weather, governed};
use crate::sim::Mark;
use crate::sim::checks::Seen;
use crate::sim::government::{BRISK_REPORTS_MS, Government};
use crate::sim::machine::Fate;
use crate::sim::mix::{Mix, ms};
use crate::sim::network::{Class, Parties};
use crate::sim::world::World;
use protocol::{Action, Epoch, Moment, Policy, Rules, Seat, ShardId, View, fixtures};
use store::MemoryDisk;
use sweep::Scenario;
use sweep::Victim::{Alone, WithItsShard};

const A: ShardId = ShardId(0);
const B: ShardId = ShardId(1);

/// Every fare adds writes to crash at, and they are all alike. So riders are few. Governance's short grace periods
/// shorten every run of a rescue.
fn quiet(shards: usize, standbys: usize) -> Mix {
    let mut mix = Mix { between_taps: ms(250), ..governed(shards, standbys, ms(10_000)) };
    mix.government.policy = Policy { paused: true, ..Government::brisk_policy() };
    mix.validator.report_interval_ms = BRISK_REPORTS_MS;
    mix
}

impl Scenario {
    /// A validator then restarts from a snapshot of the middle of the scenario, and the log before it is gone.
    /// Snapshots make a run several times dearer, so only whole shards crash. That leaves no peer to make up for a loss.
    fn with_many_snapshots(mut self) -> Self {
        self.victims.retain(|victim| matches!(victim, WithItsShard(..)));
        let mut mix = self.mix.forgetful();
        mix.validator.snapshot_every_bytes = 2 << 10;
        Self { mix, ..self }
    }
}

impl World {
    fn has_a_snapshot(&self, machine: usize) -> bool {
        !store::snapshots(&self.machines[machine].disk).unwrap().is_empty()
    }

    fn seated(&self, shard: ShardId, seat: Seat) -> usize {
        self.holders[&self.directory().committees[shard.slot()].key(seat)][0]
    }

    fn leaders_seat(&self, shard: ShardId) -> Seat {
        let running = self.members(shard).filter_map(|machine| machine.validator());
        running.map(|validator| validator.replica().leadership()).max().unwrap().leader
    }

    fn leader(&self, shard: ShardId) -> usize {
        self.seated(shard, self.leaders_seat(shard))
    }

    fn follower(&self, shard: ShardId) -> usize {
        self.seated(shard, self.leaders_seat(shard).after(1))
    }

    /// The machine that was set up last, of those that sit in the shard.
    fn newcomer(&self, shard: ShardId) -> usize {
        Seat::all().map(|seat| self.seated(shard, seat)).max().unwrap()
    }

    fn last_shard(&self) -> ShardId {
        self.shards().last().unwrap()
    }

    /// Of a rescue of the last shard: the three machines that were set up first.
    fn survivors(&self) -> impl Iterator<Item = usize> {
        self.members(self.last_shard()).map(|machine| machine.who.machine).take(3)
    }

    fn has_reached(&self, mark: Mark) -> bool {
        self.checks.marks.reached.contains(&mark)
    }

    fn has_commanded(&self) -> bool {
        self.operators.awaited.is_some()
    }

    fn is_rescuing(&self) -> bool {
        self.operators.awaited.as_ref().is_some_and(|it| matches!(it.command.action, Action::Rescue { .. }))
    }

    fn has_carried_out_its_decisions(&self) -> bool {
        let state = &self.checks.truth.governance;
        state.totals().decisions > 0 && state.decisions().all(|decision| state.is_done(decision.number))
    }

    /// Whether the machine runs, and has voted in a later epoch than the first.
    fn votes_in_a_later_epoch(&self, machine: usize) -> bool {
        let vote = self.machines[machine].validator().and_then(|validator| validator.replica().voting().marks().vote);
        vote.is_some_and(|consensus::Mark(epoch, ..)| epoch > Epoch(0))
    }
}

/// Seat 6 is away while its shard changes its view and drops the blocks that it lacks. A reboot ends the epoch (R6), and the
/// next begins in view 0 again.
fn snapshot_install() -> Scenario {
    Scenario {
        mix: fair_weather(1, ms(5000)).forgetful(),
        arrange: keep_seat_6_away,
        has_begun: |world| world.now() >= Moment(0) + ms(1150),
        is_done: |world| {
            let vote = world.machines[world.seat(6)].validator().and_then(|it| it.replica().voting().marks().vote);
            world.has_reached(Mark::SnapshotInstalled)
                && world.has_a_snapshot(world.seat(6))
                && vote.is_some_and(|consensus::Mark(epoch, view, _)| {
                    view > View(0) || world.mix.has_reboots && epoch > Epoch(0)
                })
        },
        victims: vec![
            Alone("the validator that installs", |world| world.seat(6)),
            Alone("the leader", |world| world.leader(A)),
            Alone("a follower", |world| world.follower(A)),
            WithItsShard("the validator that installs", |world| world.seat(6)),
        ],
    }
}

fn keep_seat_6_away(world: &mut World) {
    world.checks.observe(Seen::Struck(A));
    for (seat, from, until) in [(6, 100, 1200), (0, 200, 500)] {
        world.agenda.after(ms(from), move |world| world.stop(world.seat(seat), true));
        world.agenda.after(ms(until), move |world| world.start(world.seat(seat)));
    }
}

#[test]
fn while_a_snapshot_is_installed() {
    snapshot_install().survives_every_crash();
}

/// Its roll call (R1) is not answered until the snapshot is saved. So it signs nothing meanwhile, and no signature's
/// write takes the new view to the disk as a side effect.
#[test]
fn while_a_snapshot_is_installed_by_a_validator_that_signs_nothing_yet() {
    fn heal_once_it_is_saved(world: &mut World) {
        match world.has_a_snapshot(world.seat(6)) {
            true => world.network.heal(),
            false => world.agenda.after(ms(10), heal_once_it_is_saved),
        }
    }
    let arrange = |world: &mut World| {
        keep_seat_6_away(world);
        world.agenda.after(ms(1000), |world| {
            world.cut(Parties::ALL, Parties::machines([world.seat(6)]), Some(Class::RollCall));
            heal_once_it_is_saved(world);
        });
    };
    let victims = vec![Alone("the validator that installs", |world| world.seat(6))];
    Scenario { arrange, victims, ..snapshot_install() }.survives_every_crash();
}

/// R3: seat 6 loses its disk.
fn rejoin() -> Scenario {
    Scenario {
        mix: quiet(1, 0),
        arrange: |world| {
            world.agenda.after(ms(300), |world| {
                let victim = world.seat(6);
                world.stop(victim, true);
                world.machines[victim].disk = MemoryDisk::default();
                world.checks.observe(Seen::DiskHarmed(&world.machines[victim].who));
                world.agenda.after(ms(10), move |world| world.start(victim));
            });
        },
        has_begun: |world| world.machines[world.seat(6)].process.is_none(),
        is_done: |world| world.votes_in_a_later_epoch(world.seat(6)),
        victims: vec![
            Alone("the validator that rejoins", |world| world.seat(6)),
            Alone("the leader", |world| world.leader(A)),
            Alone("a follower", |world| world.follower(A)),
            WithItsShard("the validator that rejoins", |world| world.seat(6)),
            WithItsShard("the leader", |world| world.leader(A)),
        ],
    }
}

#[test]
fn while_a_rejoin_ends_the_epoch() {
    rejoin().survives_every_crash();
}

#[test]
fn while_a_rejoin_ends_the_epoch_between_snapshots() {
    rejoin().with_many_snapshots().survives_every_crash();
}

/// G3: a standby takes seat 6.
fn replacement() -> Scenario {
    Scenario {
        mix: quiet(1, 1),
        arrange: |world| {
            world.in_turn(1, |_, _| Action::Replace { validator: fixtures::committee(A).keys()[6], standby: None });
        },
        has_begun: World::has_commanded,
        is_done: |world| world.has_carried_out_its_decisions() && world.machines[13].fate == Fate::Retired,
        victims: vec![
            Alone("the standby", |world| world.newcomer(A)),
            Alone("the validator that leaves", |_| 13),
            Alone("the leader", |world| world.leader(A)),
            Alone("a follower", |world| world.follower(A)),
            Alone("governance's leader", |world| world.leader(GOV)),
            WithItsShard("the standby", |world| world.newcomer(A)),
            WithItsShard("the leader", |world| world.leader(A)),
            WithItsShard("governance's leader", |world| world.leader(GOV)),
        ],
    }
}

#[test]
fn while_a_replacement_ends_the_epoch() {
    replacement().survives_every_crash();
}

#[test]
fn while_a_replacement_ends_the_epoch_between_snapshots() {
    replacement().with_many_snapshots().survives_every_crash();
}

/// G2: the account that riders favour moves.
fn bucket_move() -> Scenario {
    fn new_owner(world: &World) -> ShardId {
        world.favourites_owner()
    }
    fn old_owner(world: &World) -> ShardId {
        if new_owner(world) == A { B } else { A }
    }
    Scenario {
        mix: Mix { between_taps: ms(60), ..quiet(2, 0) },
        arrange: |world| {
            world.riders.favour_one_payee = true;
            world.in_turn(1, |world, _| world.move_favourite_to(old_owner(world)));
        },
        has_begun: World::has_commanded,
        is_done: World::has_carried_out_its_decisions,
        victims: vec![
            Alone("the old owner's leader", |world| world.leader(old_owner(world))),
            Alone("a follower of the old owner", |world| world.follower(old_owner(world))),
            Alone("the new owner's leader", |world| world.leader(new_owner(world))),
            Alone("a follower of the new owner", |world| world.follower(new_owner(world))),
            Alone("governance's leader", |world| world.leader(GOV)),
            Alone("a follower in governance", |world| world.follower(GOV)),
            WithItsShard("the old owner's leader", |world| world.leader(old_owner(world))),
            WithItsShard("the new owner's leader", |world| world.leader(new_owner(world))),
            WithItsShard("governance's leader", |world| world.leader(GOV)),
        ],
    }
}

#[test]
fn while_a_bucket_moves() {
    bucket_move().survives_every_crash();
}

#[test]
fn while_a_bucket_moves_between_snapshots() {
    bucket_move().with_many_snapshots().survives_every_crash();
}

/// U4: the network switches from rules 4.
fn upgrade() -> Scenario {
    let mut mix = quiet(1, 0);
    mix.government.rules = Rules::V4;
    Scenario {
        mix,
        arrange: |world| world.in_turn(1, |_, _| Action::Upgrade { rules: Rules::V5 }),
        has_begun: World::has_commanded,
        is_done: World::has_carried_out_its_decisions,
        victims: vec![
            Alone("the leader", |world| world.leader(A)),
            Alone("a follower", |world| world.follower(A)),
            Alone("governance's leader", |world| world.leader(GOV)),
            Alone("a follower in governance", |world| world.follower(GOV)),
            WithItsShard("the leader", |world| world.leader(A)),
            WithItsShard("governance's leader", |world| world.leader(GOV)),
        ],
    }
}

#[test]
fn while_the_rules_switch() {
    upgrade().survives_every_crash();
}

#[test]
fn while_the_rules_switch_between_snapshots() {
    upgrade().with_many_snapshots().survives_every_crash();
}

/// A rescue's first leader is a survivor.
const OF_A_RESCUE: &[sweep::Victim] = &[
    Alone("the survivor that leads", |world| world.leader(world.last_shard())),
    Alone("another survivor", |world| world.survivors().find(|&it| it != world.leader(world.last_shard())).unwrap()),
    Alone("a standby", |world| world.newcomer(world.last_shard())),
    Alone("governance's leader", |world| world.leader(GOV)),
    WithItsShard("the survivor that leads", |world| world.leader(world.last_shard())),
    WithItsShard("a standby", |world| world.newcomer(world.last_shard())),
    WithItsShard("governance's leader", |world| world.leader(GOV)),
];

/// G5: the disaster hides a fare's certificate from the survivors.
fn rescue() -> Scenario {
    Scenario {
        mix: quiet(1, 4),
        arrange: |world| world.agenda.after(ms(400), |world| world.foreshadow_disaster(A)),
        has_begun: World::is_rescuing,
        is_done: |world| world.has_reached(Mark::RescueKeptUnseenFare),
        victims: OF_A_RESCUE.to_vec(),
    }
}

#[test]
fn while_a_shard_is_rescued() {
    rescue().survives_every_crash();
}

#[test]
fn while_a_shard_is_rescued_between_snapshots() {
    rescue().with_many_snapshots().survives_every_crash();
}

/// G5: the standbys start from the snapshot of height 0.
fn rescue_from_the_genesis() -> Scenario {
    Scenario {
        mix: quiet(1, 4),
        arrange: |world| {
            world.hide_finality(Vec::from_iter((0..7).map(|seat| world.seat(seat))));
            world.strike_at_genesis(A, |world| world.checks.truth.books.fates().len() > 0);
        },
        has_begun: World::is_rescuing,
        is_done: |world| world.has_reached(Mark::Rescued),
        victims: OF_A_RESCUE.to_vec(),
    }
}

#[test]
fn while_a_shard_is_rescued_from_its_genesis() {
    rescue_from_the_genesis().survives_every_crash();
}

#[test]
fn while_a_shard_is_rescued_from_its_genesis_between_snapshots() {
    rescue_from_the_genesis().with_many_snapshots().survives_every_crash();
}

/// G2, G5: the survivors know their shard only by its warrant, and the standbys start from no accounts at all.
#[test]
fn while_an_added_shard_is_rescued_from_its_genesis() {
    /// As in the other rescues, the standbys are ready when the shard is marked as stalled. Hiring them only then takes
    /// a second of the storm, before the first crash point.
    fn hire_once_it_is_struck(world: &mut World, mut wanted: usize) {
        if world.storm.disaster.is_some() && !world.has_commanded() {
            let action = world.hire().expect("there is room for a standby");
            world.command(action);
            wanted -= 1;
        }
        if wanted > 0 {
            world.agenda.after(ms(100), move |world| hire_once_it_is_struck(world, wanted));
        }
    }
    let arrange = |world: &mut World| {
        world.add_a_shard_and_strike_it();
        hire_once_it_is_struck(world, 4);
    };
    Scenario { mix: quiet(1, 7), arrange, ..rescue_from_the_genesis() }.survives_every_crash();
}
