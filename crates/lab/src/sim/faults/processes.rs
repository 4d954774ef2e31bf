//! Faults of processes and power. Any number of validators may suffer them at once.

use crate::sim::checks::Seen;
use crate::sim::mix::{ms, pick, span};
use crate::sim::world::World;
use protocol::SEATS;

pub fn kill(world: &mut World, victim: usize) {
    let more = pick(&mut world.rng, &[0, 0, 0, 1, 2, SEATS]);
    let victims = world.with_others(victim, more);
    world.tell_of(&victims, format_args!("killed"));
    for victim in victims {
        world.stop(victim, true);
        restart_later(world, victim);
    }
}

/// For long enough that the blocks which it lacks may be gone.
pub fn stay_away(world: &mut World, victim: usize) {
    if world.members(world.machines[victim].who.shard).all(|machine| machine.process.is_some()) {
        world.tell_of(&[victim], format_args!("killed for long"));
        world.stop(victim, true);
        world.later_in_storm(world.mix.storm / 2, move |world| world.start(victim));
    }
}

/// It is away again and again, and each time comes back far behind.
pub fn keep_straggling(world: &mut World, victim: usize) {
    let (up, down) = (span(&mut world.rng, ms(20), ms(1000)), span(&mut world.rng, ms(1500), ms(4000)));
    world.later_in_storm(up, move |world| {
        world.tell_of(&[victim], format_args!("killed for {down:?}"));
        world.checks.observe(Seen::Struck(world.machines[victim].who.shard));
        world.stop(victim, true);
        world.later_in_storm(down, move |world| {
            world.start(victim);
            world.later_in_storm(ms(500), move |world| keep_straggling(world, victim));
        });
    });
}

pub fn cut_power(world: &mut World, victim: usize) {
    world.tell_of(&[victim], format_args!("loses power"));
    world.stop(victim, false);
    world.machines[victim].disk.lose_power(world.rng.u64(..));
    restart_later(world, victim);
}

pub fn black_out_shard(world: &mut World, victim: usize) {
    world.with_others(victim, usize::MAX).into_iter().for_each(|victim| cut_power(world, victim));
}

pub fn restart_later(world: &mut World, victim: usize) {
    let pause = world.a_while();
    world.later_in_storm(pause, move |world| world.start(victim));
}

pub fn pause(world: &mut World, victim: usize) {
    let (more, length) = (pick(&mut world.rng, &[0, 0, 0, 1, 2, SEATS]), world.a_while());
    let victims = world.with_others(victim, more);
    world.tell_of(&victims, format_args!("paused for {length:?}"));
    for victim in victims {
        world.set_paused(victim, true);
        world.later_in_storm(length, move |world| world.set_paused(victim, false));
    }
}
