//! G5: a shard that is struck in its first moments, when no survivor holds a final certificate. Its standbys start
//! from the snapshot of height 0.

use super::story::{governed, play};
use crate::sim::checks::Seen;
use crate::sim::mix::{Mix, ms};
use crate::sim::network::{Class, Parties};
use crate::sim::world::World;
use crate::sim::{Detail, Mark};
use governance::Role;
use protocol::{Action, Entry, Height, PublicKey, ShardId, fixtures};
use rayon::prelude::*;
use std::ops::Range;

const A: ShardId = ShardId(0);
const ADDED: ShardId = ShardId(1);
/// The added shard's machines, of which the first leads, and those that survive it.
const OF_THE_ADDED: Range<usize> = 14..21;
const SURVIVORS: Range<usize> = 15..18;

impl World {
    /// Those of the shard's validators that hold no final certificate.
    fn still_at_genesis(&self, shard: ShardId) -> Vec<PublicKey> {
        let running = self.members(shard).filter_map(|machine| Some((machine.who.key, machine.validator()?)));
        running.filter(|(_, validator)| validator.chain().final_header().is_none()).map(|(key, _)| key).collect()
    }

    /// Once `is_time`, destroys all of the shard but three validators that hold no final certificate.
    pub(super) fn strike_at_genesis(&mut self, shard: ShardId, is_time: fn(&Self) -> bool) {
        if !is_time(self) {
            return self.agenda.after(ms(1), move |world| world.strike_at_genesis(shard, is_time));
        }
        let survivors = self.still_at_genesis(shard)[..3].to_vec();
        self.checks.observe(Seen::Struck(shard));
        self.network.heal();
        self.destroy_all_but(shard, survivors, false);
    }

    /// Destroys the last four seats, and spares the standby that is to be seated.
    fn strike_once_a_seating_is_ordered(&mut self, survivors: Vec<PublicKey>) {
        if !self.checks.truth.governance.seatings().iter().any(|seating| seating.ordered) {
            return self.agenda.after(ms(1), |world| world.strike_once_a_seating_is_ordered(survivors));
        }
        self.checks.observe(Seen::Struck(A));
        (3..7).for_each(|seat| self.destroy(self.seat(seat)));
        self.keep_repairing(A, survivors);
    }

    /// The policy replaces nobody whom only three miss. Operators can, and do so when the policy would.
    fn replace_a_dead_seat_by_command(&mut self) {
        let validator = fixtures::committee(A).keys()[6];
        self.agenda.after(ms(self.mix.government.policy.dead_after_ms.into()), move |world| {
            world.in_turn(1, move |_, _| Action::Replace { validator, standby: None });
        });
    }

    /// Until the strike, only the leader among these machines learns what becomes final, and it is not deposed for that.
    pub(super) fn hide_finality(&mut self, machines: impl IntoIterator<Item = usize>) {
        let machines = Parties::machines(machines);
        for class in [Class::Lock, Class::Finality, Class::CatchUp, Class::Suspicion] {
            self.cut(machines, machines, Some(class));
        }
    }

    /// Only these validators of the added shard do not learn what becomes final. Nobody is deposed for that.
    fn hide_finality_from(&mut self, blind: Range<usize>) {
        let all = Parties::machines(OF_THE_ADDED);
        self.network.heal();
        self.cut(all, all, Some(Class::Suspicion));
        for class in [Class::Lock, Class::Finality, Class::CatchUp] {
            self.cut(all, Parties::machines(blind.clone()), Some(class));
        }
    }

    /// Whether the added shard's leader has proposed to take in the directory. That block tells governance of its start.
    fn proposes_to_start(&self) -> bool {
        let Some(leader) = self.machines[OF_THE_ADDED.start].validator() else { return false };
        let head = leader.chain().get(&leader.replica().voting().head().hash);
        let brings_news = |entry: &Entry| matches!(entry, Entry::Slice(slice) if !slice.entries.is_empty());
        head.and_then(|it| it.block()).is_some_and(|block| block.body.entries.iter().any(brings_news))
    }

    fn once(&mut self, is_time: fn(&Self) -> bool, then: fn(&mut Self)) {
        match is_time(self) {
            true => then(self),
            false => self.agenda.after(ms(1), move |world| world.once(is_time, then)),
        }
    }

    /// X2: a slice takes five attestations, so one survivor must give its own. It learns that the block is final, attests
    /// it, and is killed before it has written the certificate down.
    fn let_a_survivor_attest_and_forget(&mut self) {
        const WITNESS: usize = SURVIVORS.start;
        self.hide_finality_from(WITNESS + 1..SURVIVORS.end);
        self.once(
            // It may first fetch the empty blocks before that one.
            |world| {
                let witness = world.machines[WITNESS].validator();
                witness.is_some_and(|it| it.chain().tip().counts(ShardId::GOVERNANCE).received > 0)
            },
            |world| {
                world.checks.observe(Seen::Struck(ADDED));
                world.hide_finality_from(SURVIVORS);
                // An answer to its roll call would bring the certificate back.
                world.cut(Parties::ALL, Parties::machines([WITNESS]), Some(Class::RollCall));
                world.stop(WITNESS, true);
                world.start(WITNESS);
            },
        );
    }

    /// In a network of one shard and seven standbys. It strikes once governance has heard from the new shard.
    pub(super) fn add_a_shard_and_strike_it(&mut self) {
        self.hide_finality_from(SURVIVORS);
        self.in_turn(1, |_, _| Action::AddShard { standbys: Vec::new() });
        self.once(Self::proposes_to_start, Self::let_a_survivor_attest_and_forget);
        self.strike_at_genesis(ADDED, |world| {
            let truth = &world.checks.truth;
            truth.height(ADDED) > Height(0) && truth.governance.role(ADDED).is_some_and(|role| role != Role::Founding)
        });
    }
}

#[track_caller]
fn is_rescued(mix: Mix, arrange: impl Fn(&mut World)) {
    for run in play(&mix, 2, arrange) {
        assert_eq!(run.violation, None);
        assert!(run.marks.contains(&Mark::Rescued));
    }
}

#[test]
fn a_shard_that_never_made_a_block_is_rescued() {
    is_rescued(governed(1, 4, ms(500)), |world| {
        world.agenda.after(ms(0), |world| world.strike_at_genesis(A, |_| true));
    });
}

#[test]
fn a_rescue_keeps_the_first_fares_although_no_survivor_saw_a_block_become_final() {
    is_rescued(governed(1, 4, ms(500)), |world| {
        world.hide_finality((0..7).map(|seat| world.seat(seat)).collect::<Vec<_>>());
        world.agenda.after(ms(0), |world| {
            world.strike_at_genesis(A, |world| world.checks.truth.books.fates().len() > 0);
        });
    });
}

#[test]
fn an_added_shard_is_rescued_although_no_survivor_saw_a_block_become_final() {
    is_rescued(governed(1, 7, ms(4000)), World::add_a_shard_and_strike_it);
}

/// The three survivors vote for the block that replaces one of them. Only two of them sit in the committee after it.
#[test]
fn a_rescue_is_ordered_again_with_the_standby_that_was_to_replace_a_survivor() {
    is_rescued(governed(1, 5, ms(4000)), |world| {
        world.agenda.after(ms(3000), |world| {
            let survivors = world.directory().committees[A.slot()].keys()[..3].to_vec();
            world.command(Action::Replace { validator: survivors[2], standby: None });
            world.strike_once_a_seating_is_ordered(survivors);
        });
    });
}

/// No standby can catch up with a shard that has no final block, so the policy would dismiss one after another.
#[test]
fn the_policy_dismisses_no_standby_while_a_stalled_shard_waits_for_its_rescue() {
    let mut mix = governed(1, 4, ms(12_000));
    let policy = &mut mix.government.policy;
    (policy.stalled_after_ms, policy.dead_after_ms, policy.catch_up_limit_ms) = (2000, 5000, 1000);
    for is_commanded in [false, true] {
        is_rescued(mix.clone(), |world| {
            let survivors = world.directory().committees[A.slot()].keys()[..3].to_vec();
            world.agenda.after(ms(0), |world| {
                world.checks.observe(Seen::Struck(A));
                (3..7).for_each(|seat| world.destroy(world.seat(seat)));
            });
            if is_commanded {
                world.replace_a_dead_seat_by_command();
            }
            world.agenda.after(ms(11_000), move |world| {
                assert_eq!(world.directory().standbys.len(), 4);
                assert!(!is_commanded || world.checks.truth.governance.seatings().len() == 1);
                world.destroy_all_but(A, survivors, false);
            });
        });
    }
}

/// The `restarts` checker holds each testimony against what is synced. A process that waits for its syncs, or has a fast
/// disk, never has the chance to testify early.
#[test]
fn survivors_with_slow_disks_testify_only_once_their_halt_is_synced() {
    is_rescued(Mix { syncs_block: false, ..governed(1, 4, ms(8000)) }, |world| {
        world.agenda.after(ms(0), |world| {
            let of_shard = world.machines.iter_mut().filter(|machine| machine.who.shard == A);
            of_shard.filter_map(|machine| machine.process.as_mut()).for_each(|process| process.storage.slowness = 600);
            world.strike_at_genesis(A, |_| true);
        });
    });
}

/// Seeds draw their disasters for the middle of the storm. These have all their other faults and liars too.
#[test]
fn governed_seeds_pass_with_a_disaster_in_their_first_moments() {
    super::governed_seeds().take(30).par_bridge().for_each(|seed| {
        let mut mix = Mix::draw(seed);
        mix.government.disaster = Some(ms(seed % 20));
        for mix in [mix.clone(), mix.without_reboots()] {
            let story = format!("seed {seed}, with reboots: {}", mix.has_reboots);
            assert_eq!(World::new(mix, Detail::Silent).play().violation, None, "{story}");
        }
    });
}

/// The policy does not dismiss it, so its seating stays open. Its last report still counts when the rescue is ordered, or
/// has lapsed by then.
#[test]
fn a_standby_that_dies_while_it_follows_a_stalled_shard_does_not_hold_up_the_rescue() {
    fn destroy_the_follower(world: &mut World, repair_after_ms: u64) {
        let Some(seating) = world.checks.truth.governance.seatings().first() else {
            return world.agenda.after(ms(10), move |world| destroy_the_follower(world, repair_after_ms));
        };
        world.destroy(world.holders[&seating.incoming.key][0]);
        world.destroy(world.holders[&fixtures::committee(A).keys()[3]][0]);
        let survivors = world.directory().committees[A.slot()].keys()[..3].to_vec();
        world.agenda.after(ms(repair_after_ms), move |world| world.keep_repairing(A, survivors));
    }

    let mut mix = governed(1, 4, ms(20_000));
    let policy = &mut mix.government.policy;
    (policy.stalled_after_ms, policy.dead_after_ms, policy.catch_up_limit_ms) = (2000, 5000, 1000);
    for (first_lost, repair_after_ms) in [(3, 0), (3, 8000), (4, 0), (4, 8000)] {
        is_rescued(mix.clone(), |world| {
            world.agenda.after(ms(0), move |world| {
                world.checks.observe(Seen::Struck(A));
                (first_lost..7).for_each(|seat| world.destroy(world.seat(seat)));
                // With four left the policy begins the replacement, and the fourth goes with the follower.
                if first_lost == 3 {
                    world.replace_a_dead_seat_by_command();
                }
                destroy_the_follower(world, repair_after_ms);
            });
        });
    }
}
