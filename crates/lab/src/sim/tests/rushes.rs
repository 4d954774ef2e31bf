//! The invariant `share` can fail, and the seeds of `make test` try it with every trick.

use super::SEEDS;
use crate::lie::Trick;
use crate::sim::Detail;
use crate::sim::mix::ms;
use crate::sim::network::{Parties, Party};
use crate::sim::rush::Plan;
use crate::sim::world::World;
use protocol::ShardId;
use std::mem::discriminant;

fn machines(world: &World, shard: u16) -> Parties {
    Parties::machines(world.members(ShardId(shard)).map(|machine| machine.who.machine))
}

#[track_caller]
fn share_fails_with(words: &str, arrange: impl FnOnce(&mut World)) {
    let plan = Plan { fares_per_second: 100, length: ms(27_000), liars: Vec::new(), skews_dates: false };
    let mut world = plan.world(0, Detail::Silent);
    arrange(&mut world);
    let violation = world.play().violation.expect("every invariant held");
    assert!(violation.invariant == "share" && violation.detail.contains(words), "{violation}");
}

#[test]
fn a_shard_that_stops_serving_for_the_last_two_seconds_of_a_rush_is_caught() {
    share_fails_with("fares had a receipt", |world| {
        world.agenda.after(ms(25_000), |world| {
            world.cut((0..world.gates.len()).map(Party::Gate).collect(), machines(world, 0), None);
        });
    });
}

#[test]
fn credits_that_do_not_land_during_a_rush_are_caught() {
    share_fails_with("credits have landed", |world| world.cut(machines(world, 0), machines(world, 1), None));
}

#[test]
fn the_first_seeds_have_rushes_with_every_trick() {
    let plans: Vec<_> = (0..SEEDS).filter_map(Plan::of_seed).collect();
    let played: Vec<_> = plans.iter().flat_map(|plan| &plan.liars).flat_map(|it| &it.2).map(discriminant).collect();
    let serves_only_followers = Trick::ServeOnlyFollowers { says_busy: true };
    let buries = Trick::Bury { blocks_a_turn: 0 };
    for trick in [
        serves_only_followers,
        buries,
        Trick::Trickle,
        Trick::RepeatCredits,
        Trick::EndEpochs,
        Trick::HideReports,
        Trick::KeepReceipts,
        Trick::HandOver,
    ] {
        assert!(played.contains(&discriminant(&trick)), "{trick:?}");
    }
    assert!(plans.iter().any(|plan| plan.skews_dates) && plans.iter().any(|plan| plan.fares_per_second == 1250));
}

/// In this seed both liars of the payees' shard are in doubt as the rush ends, by their own needless rejoins.
#[test]
fn liars_that_are_absent_as_a_rush_ends_are_the_first_to_be_replaced() {
    super::play_seeds(251_000_321..251_000_322, super::Disks::Usual);
}
