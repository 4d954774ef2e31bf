//! A run in which nothing goes wrong but what a test arranges. It does not depend on how seeds draw their mixes.

use crate::sim::government::Government;
use crate::sim::mix::{Mix, Traitor, ms};
use crate::sim::network::{Class, Effect, Obstacle, Parties};
use crate::sim::riders::{FAVOURITE, Wish};
use crate::sim::world::World;
use crate::sim::{Detail, Run};
use crate::workload::Lie;
use protocol::{Action, Moment, Policy, Seat, ShardId};
use std::ops::Range;
use std::time::Duration;

pub const GOV: ShardId = ShardId::GOVERNANCE;

pub fn fair_weather(shards: usize, storm: Duration) -> Mix {
    Mix::fair_weather(shards, storm)
}

/// With the default policy at work.
pub fn governed(shards: usize, standbys: usize, storm: Duration) -> Mix {
    let government = Government { standbys, policy: Policy::default(), ..Government::idle() };
    Mix { government, ..fair_weather(shards, storm) }
}

impl Mix {
    pub fn with_liars(self, shard: u16, seats: &[usize], lie: Lie) -> Self {
        let liar = |&seat| Traitor { shard: ShardId(shard), seat: Seat::new(seat), twins: false };
        Self { traitors: seats.iter().map(liar).collect(), lies: vec![Some(lie)], ..self }
    }

    /// Validators keep no more blocks than they must.
    pub fn forgetful(mut self) -> Self {
        (self.validator.snapshot_every_bytes, self.validator.recent_blocks_bytes) = (12 << 10, 0);
        (self.store.retain_bytes, self.store.segment_bytes) = (0, 16 << 10);
        self
    }
}

impl World {
    /// The machine in a seat of shard 0.
    pub fn seat(&self, seat: usize) -> usize {
        self.members(ShardId(0)).find(|machine| machine.who.seat == Some(Seat::new(seat))).unwrap().who.machine
    }

    /// Until the lull, or for good if the lull has begun.
    pub fn cut(&mut self, from: Parties, to: Parties, class: Option<Class>) {
        let effect = Effect::Lose { percent: 100 };
        self.network.obstruct(Obstacle { from, to, class, effect, until: Moment::NEVER }, self.now());
    }

    /// Gives so many commands, each once all before it are carried out and its dry run passes.
    pub fn in_turn(&mut self, turns: usize, action: impl Fn(&Self, usize) -> Action + 'static) {
        self.take_turns(0..turns, action);
    }

    fn take_turns(&mut self, mut turns: Range<usize>, action: impl Fn(&Self, usize) -> Action + 'static) {
        let state = &self.checks.truth.governance;
        let is_idle = self.operators.awaited.is_none() && state.decisions().all(|it| state.is_done(it.number));
        if is_idle && let Some(next) = Some(action(self, turns.start)).filter(|next| state.plan(next).is_ok()) {
            self.command(next);
            turns.next();
        }
        if !turns.is_empty() {
            self.agenda.after(ms(10), move |world| world.take_turns(turns, action));
        }
    }

    pub fn favourites_owner(&self) -> ShardId {
        self.directory().shard_of(&self.cast.address(FAVOURITE))
    }

    pub fn move_favourite_to(&self, to: ShardId) -> Action {
        Action::MoveRun { run: protocol::Run::of(self.cast.address(FAVOURITE).bucket()), to }
    }

    /// Of all fares that are tapped from now on, for so long.
    pub fn expect_waits_under(&mut self, limit: Duration, length: Duration) {
        let first = self.riders.errands_begun + 1;
        for step in 0..length.as_millis() as u64 / 10 {
            self.agenda.after(ms(10 * step), move |world| {
                let tapped = first..world.riders.errands_begun + 1;
                world.agenda.after(limit - ms(10), move |world| {
                    let late = world.riders.errands.range(tapped).find(|(_, it)| matches!(it.wish, Wish::Pay(_)));
                    assert!(late.is_none(), "at {:?}, {} still waits", world.now(), late.unwrap().1);
                });
            });
        }
    }

    pub fn only_shard_0_taps(&mut self) {
        let (cast, travelling) = (&self.cast, &mut self.riders.travelling);
        travelling.retain(|&rider| cast.genesis.directory.shard_of(&cast.address(rider)) == ShardId(0));
    }
}

/// Plays the story under several seeds, which vary its timing and its liars' choices.
pub fn play(mix: &Mix, seeds: u64, arrange: impl Fn(&mut World)) -> impl Iterator<Item = Run> {
    (0..seeds).map(move |seed| {
        let mut world = World::new(Mix { seed, ..mix.clone() }, Detail::Silent);
        arrange(&mut world);
        world.play()
    })
}

/// Every invariant holds, and so does all that the story asserts on its way.
#[track_caller]
pub fn holds(mix: Mix, arrange: impl Fn(&mut World)) {
    play(&mix, 2, arrange).for_each(|run| assert_eq!(run.violation, None));
}

/// Every invariant holds, and each phase of recovery takes at most so much simulated time.
#[track_caller]
pub fn recovers_within(limit: Duration, mix: Mix, arrange: impl Fn(&mut World)) {
    for (seed, run) in play(&mix, 8, arrange).enumerate() {
        assert_eq!(run.violation, None, "under seed {seed}");
        assert!(run.recovery <= limit, "under seed {seed}, recovery took {:?}", run.recovery);
    }
}
