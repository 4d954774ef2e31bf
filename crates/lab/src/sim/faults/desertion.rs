//! G4: a standby dies for good just as it is called to a seat. The policy takes longer to give it up than most storms
//! last, and the other faults end with the storm. So some seeds are played once more, with this one added.

use crate::sim::checks::Seen;
use crate::sim::machine::SPARE;
use crate::sim::mix::{Mix, ms};
use crate::sim::trace::Detail;
use crate::sim::world::World;
use protocol::Policy;

/// For one seed in four of those whose operators replace validators.
pub fn with_desertion(mut mix: Mix, detail: Detail) -> Option<World> {
    let replaces = mix.government.wishes.iter().any(|wish| wish.name.starts_with("replace"));
    (replaces && mix.seed.is_multiple_of(4)).then(|| {
        // The default outlasts the lull, so then only the standby's silence can end its seating in time.
        if mix.seed.is_multiple_of(8) {
            mix.government.policy.catch_up_limit_ms = Policy::default().catch_up_limit_ms;
        }
        let mut world = World::new(mix, detail);
        world.destroy_the_next_recruit();
        world
    })
}

impl World {
    /// It has not heard the call yet. One that had caught up might be seated, and so be a third fault of its shard.
    fn destroy_the_next_recruit(&mut self) {
        let mut called = self.checks.truth.governance.seatings().iter().map(|it| self.holders[&it.incoming.key][0]);
        let Some(recruit) = called.find(|&it| self.machines[it].who.shard == SPARE) else {
            return self.later_in_storm(ms(2), Self::destroy_the_next_recruit);
        };
        self.tell_of(&[recruit], format_args!("destroyed as it is called to a seat"));
        self.storm.faults += 1;
        self.checks.observe(Seen::Struck(SPARE));
        self.destroy(recruit);
    }
}
