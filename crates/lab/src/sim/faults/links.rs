//! Faults of the network.

use crate::sim::checks::Seen;
use crate::sim::mix::{ms, pick, span};
use crate::sim::network::{Class, Effect, Obstacle, Parties};
use crate::sim::world::World;
use protocol::{Moment, SEATS, ShardId, WEAK_QUORUM};
use std::time::Duration;

const LOSE_ALL: Effect = Effect::Lose { percent: 100 };

/// Obstructs what passes from `victims` to `others`, or the other way, or both.
fn cut(world: &mut World, victims: &[usize], others: Parties, class: Option<Class>, effect: Effect, whom: &str) {
    let (length, ours) = (world.a_while(), Parties::machines(victims.iter().copied()));
    let (out, back, way) =
        pick(&mut world.rng, &[(true, true, "<->"), (true, true, "<->"), (true, false, "->"), (false, true, "<-")]);
    world.tell_of(victims, format_args!("{way} {whom}: {effect:?} of {class:?} for {length:?}"));
    let (now, until) = (world.now(), world.now() + length);
    for (from, to) in [(ours, others)].into_iter().filter(|_| out).chain([(others, ours)].into_iter().filter(|_| back))
    {
        world.network.obstruct(Obstacle { from, to, class, effect, until }, now);
    }
}

fn outage(world: &mut World) -> Effect {
    pick(&mut world.rng, &[LOSE_ALL, LOSE_ALL, Effect::Hold])
}

pub fn isolate(world: &mut World, victim: usize) {
    let effect = outage(world);
    cut(world, &[victim], Parties::ALL, None, effect, "everyone");
}

/// Gates and other shards reach both sides, and so may some members.
pub fn split(world: &mut World, victim: usize) {
    let (more, effect) = (pick(&mut world.rng, &[1, 3, 5, SEATS, SEATS, SEATS]), outage(world));
    let members = world.with_others(victim, more);
    if members.len() < 2 {
        return;
    }
    let (ours, theirs) = members.split_at(world.rng.usize(1..members.len()));
    let whom = world.trace.names(theirs).to_string();
    cut(world, ours, Parties::machines(theirs.iter().copied()), None, effect, &whom);
}

pub fn cut_off_shard(world: &mut World, victim: usize) {
    let (members, effect) = (world.with_others(victim, usize::MAX), outage(world));
    cut(world, &members, Parties::machines(members.iter().copied()).others(), None, effect, "the outside");
}

/// One kind of message fails to reach, or to leave, some members.
pub fn single_out(world: &mut World, victim: usize) {
    let (more, class, effect) = (world.rng.usize(..SEATS), pick(&mut world.rng, &Class::ALL), outage(world));
    let victims = world.with_others(victim, more);
    cut(world, &victims, Parties::ALL, Some(class), effect, "everyone");
}

/// Blocks become final, or nearly, and at most the leader and its clients know. The next view must find them in tails.
pub fn starve_of_finality(world: &mut World, victim: usize) {
    let (length, members) = (world.a_while() + ms(300), world.with_others(victim, usize::MAX));
    world.tell_of(&members, format_args!("hear of no locks and no finality for {length:?}"));
    let (now, until, all) = (world.now(), world.now() + length, Parties::machines(members));
    for class in [Class::Lock, Class::Finality, Class::CatchUp] {
        world.network.obstruct(Obstacle { from: all, to: all, class: Some(class), effect: LOSE_ALL, until }, now);
    }
}

pub fn delay(world: &mut World, victim: usize) {
    let (more, delay) = (pick(&mut world.rng, &[0, 0, 1, 2, SEATS]), span(&mut world.rng, ms(5), ms(800)));
    let victims = world.with_others(victim, more);
    cut(world, &victims, Parties::ALL, None, Effect::Delay(delay), "everyone");
}

/// From 200 kbit/s to 20 Mbit/s: for one member, or between its shard and the outside.
pub fn narrow(world: &mut World, victim: usize) {
    let effect = Effect::Narrow(Duration::from_nanos(pick(&mut world.rng, &[400, 4_000, 40_000])));
    let more = pick(&mut world.rng, &[0, usize::MAX]);
    let victims = world.with_others(victim, more);
    cut(world, &victims, Parties::machines(victims.iter().copied()).others(), None, effect, "all others");
}

/// Loss, reordering or duplication, all over a shard.
pub fn bad_weather(world: &mut World, victim: usize) {
    let (most, percent) = (span(&mut world.rng, ms(1), ms(2000)), pick(&mut world.rng, &[2, 10, 30]));
    let effect = pick(&mut world.rng, &[Effect::Lose { percent }, Effect::Scatter(most / 4), Effect::Echo(most)]);
    let members = world.with_others(victim, usize::MAX);
    cut(world, &members, Parties::ALL, None, effect, "everyone");
}

impl World {
    /// G4: all that three members send is late, until the lull. No quorum can do without them.
    pub fn lag(&mut self, shard: ShardId, delay: Duration) {
        let mut slow: Vec<_> = self.members(shard).map(|machine| machine.who.machine).collect();
        slow.drain(..slow.len() - WEAK_QUORUM);
        self.tell_of(&slow, format_args!("slow by {delay:?}"));
        self.checks.observe(Seen::Struck(shard));
        let (from, effect) = (Parties::machines(slow), Effect::Delay(delay));
        self.network
            .obstruct(Obstacle { from, to: Parties::ALL, class: None, effect, until: Moment::NEVER }, self.now());
    }
}

pub fn reset(world: &mut World, victim: usize) {
    world.tell_of(&[victim], format_args!("its connections are reset"));
    world.reset_links(victim);
}
