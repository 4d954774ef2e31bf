//! Faults of the calendar clocks. Any number of validators may suffer them at once. Gates keep the true time.

use crate::sim::checks::Seen;
use crate::sim::mix::{ms, pick, span};
use crate::sim::riders::{FAVOURITE, Wish};
use crate::sim::world::World;
use protocol::{SEATS, ShardId, Time};
use std::time::Duration;

const TEN_YEARS: Duration = Duration::from_secs(10 * 365 * 86_400);
/// Short enough that a block in flight stays timely (L6), and that a shard takes it for no jump (M3).
const HURRIED_STEP: Duration = ms(4000);

/// Of one shard's validators, from one to all seven.
pub fn jump_clock(world: &mut World, victim: usize) {
    let more = pick(&mut world.rng, &[0, 0, 1, 2, 2, 3, 4, 5, SEATS]);
    let victims = world.with_others(victim, more);
    set_wrong(world, victims);
}

/// All of a shard's clocks are far ahead for a few blocks, while riders tap. Then it comes to forget those blocks.
pub fn pay_in_the_future(world: &mut World, victim: usize) {
    let (victims, round) = (world.with_others(victim, usize::MAX), world.block_interval());
    let skew = span(&mut world.rng, ms(600_000), TEN_YEARS).as_micros() as i64;
    skew_for(world, victims, skew, round * 8);
    (0..24).for_each(|turn| world.later_in_storm(round * turn / 3, World::tap));
    world.later_in_storm(round * 8, move |world| hurry_calendar(world, victim));
}

/// A source of time that the whole network trusts, governance included, goes wrong for most or all machines.
pub fn jump_all_clocks(world: &mut World, _: usize) {
    let percent = pick(&mut world.rng, &[50, 80, 100]);
    let victims: Vec<_> = (0..world.machines.len()).filter(|_| world.rng.u8(..100) < percent).collect();
    victims.iter().for_each(|&victim| world.checks.observe(Seen::Struck(world.machines[victim].who.shard)));
    set_wrong(world, victims);
}

/// By seconds, by minutes or by up to ten years, either way; for a moment, or until the storm is over.
fn set_wrong(world: &mut World, victims: Vec<usize>) {
    let (least, most) =
        pick(&mut world.rng, &[(ms(300), ms(30_000)), (ms(30_000), ms(600_000)), (ms(600_000), TEN_YEARS)]);
    let skew = span(&mut world.rng, least, most).as_micros() as i64 * pick(&mut world.rng, &[1, -1]);
    let length = if world.rng.u8(..4) == 0 { world.mix.storm } else { world.a_while() * 2 };
    skew_for(world, victims, skew, length);
}

fn skew_for(world: &mut World, victims: Vec<usize>, skew: i64, length: Duration) {
    world.tell_of(&victims, format_args!("the clock is {} ms ahead for {length:?}", skew / 1000));
    for victim in victims {
        world.machines[victim].skew = skew;
        world.later_in_storm(length, move |world| world.machines[victim].skew = 0);
    }
}

/// The true time, as if the whole world had stood still. It brings expiry and the end of the grace into a short run.
pub fn leap_calendar(world: &mut World, _: usize) {
    let leap = span(&mut world.rng, ms(4000), ms(100_000));
    world.trace.fault(world.now(), format_args!("the calendar leaps by {leap:?}"));
    world.pass_time(leap);
}

/// The true time again, but in steps that one shard follows block by block. Only so does it forget (M3) in a short run.
pub fn hurry_calendar(world: &mut World, victim: usize) {
    let (shard, turns) = (world.machines[victim].who.shard, world.rng.u32(20..200));
    if world.shards().any(|it| it == shard) {
        world.trace.fault(world.now(), format_args!("the calendar hurries, as fast as shard {shard} follows"));
        world.hurry_calendar(shard, Time(0), turns, HURRIED_STEP);
    }
}

/// I5: the true time leaps by days, and then hurries until the shards' steady clocks have followed (M3).
pub fn pass_days(world: &mut World, days: u32) {
    world.trace.fault(world.now(), format_args!("{days} days pass"));
    world.pass_time(Duration::from_secs(86_400) * days);
    let shard = world.home(world.cast.address(FAVOURITE));
    world.hurry_calendar(shard, Time(0), 90, chain::MAX_STEP);
}

/// The clocks of a whole shard go back to when a transfer that it may have forgotten was live, and it is sent again.
fn replay_in_the_past(world: &mut World, shard: ShardId) {
    let is_here = |(rider, _): &&(usize, _)| world.directory().shard_of(&world.cast.address(*rider)) == shard;
    let Some((rider, signed)) = world.riders.first_settled.iter().find(is_here).cloned() else { return };
    let skew = signed.expiry().0 as i64 - world.time().0 as i64 - 10_000_000;
    let (victims, length) = (world.members(shard).map(|machine| machine.who.machine).collect(), world.a_while());
    world.checks.observe(Seen::Struck(shard));
    skew_for(world, victims, skew, length);
    world.begin_errand(rider, Wish::from(signed));
}

impl World {
    /// Roughly, while riders tap.
    fn block_interval(&self) -> Duration {
        self.mix.one_way * 2 + self.mix.disk_sync + ms(10)
    }

    fn pass_time(&mut self, span: Duration) {
        // The reports that it holds lapse at once.
        self.checks.observe(Seen::Struck(ShardId::GOVERNANCE));
        self.calendar += span;
    }

    /// In each turn it takes a step, if the shard has a final block from after the `last` one. Taps make for blocks.
    fn hurry_calendar(&mut self, shard: ShardId, mut last: Time, turns: u32, step: Duration) {
        if self.checks.truth.time(shard) >= last {
            self.pass_time(step);
            last = self.time();
        }
        self.tap();
        if turns > 0 {
            self.later_in_storm(self.block_interval(), move |world| world.hurry_calendar(shard, last, turns - 1, step));
        } else if self.rng.bool() {
            replay_in_the_past(self, shard);
        }
    }
}
