mod bugs;
mod cards;
mod clocks;
mod crashes;
mod governance;
mod keys;
mod orders;
mod planted;
mod rescues;
mod rollbacks;
mod rushes;
mod slow_links;
mod story;
mod upgrades;

use super::checks::Seen;
use super::mix::{FIRST_TO_KEEP_ACQUAINTANCES, Mix, ms};
use super::network::{Class, Parties};
use super::world::World;
use super::{Campaign, Detail, Disks, Mark, run};
use clap::ValueEnum;
use protocol::{Action, ShardId, fixtures};
use rayon::prelude::*;
use std::ops::Range;

/// As in the lab's program. With the C library's, a seed spends a seventh of its time allocating.
#[global_allocator]
static ALLOCATOR: node::Allocator = node::Allocator;

/// The share of the campaign that every `make test` plays.
const SEEDS: u64 = 1500;

fn play_seeds(seeds: Range<u64>, disks: Disks) -> Campaign {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let campaign = Campaign::play(seeds, disks, threads, Detail::Silent, |_, _| ());
    assert!(campaign.failures.is_empty(), "{campaign}");
    campaign
}

/// The seeds give up standbys that are dead. This one goes on reporting.
#[test]
fn the_policy_gives_up_a_standby_that_is_sent_no_state() {
    let mut mix = story::governed(1, 2, ms(8000));
    mix.government.policy.catch_up_limit_ms = 1000;
    let arrange = |world: &mut World| {
        world.checks.observe(Seen::Struck(ShardId(0)));
        world.cut(Parties::ALL, Parties::machines([14, 15]), Some(Class::CatchUp));
        world
            .in_turn(1, |_, _| Action::Replace { validator: fixtures::committee(ShardId(0)).keys()[6], standby: None });
    };
    let run = story::play(&mix, 1, arrange).next().unwrap();
    assert_eq!(run.violation, None);
    assert!(run.marks.contains(&Mark::StandbyGivenUp));
}

/// The same among a seed's own faults and liars, under a policy that has little patience.
#[test]
fn governed_seeds_pass_while_the_policy_gives_up_standbys() {
    let gives_up = |seed| {
        let mut mix = Mix::draw(seed);
        mix.government.policy.catch_up_limit_ms = 1000;
        let run = World::new(mix, Detail::Silent).play();
        assert_eq!(run.violation, None, "seed {seed}");
        run.marks.contains(&Mark::StandbyGivenUp)
    };
    play_until_four_get_there(governed_seeds().take(150), gives_up);
}

fn governed_seeds() -> impl Iterator<Item = u64> {
    (0..).filter(|&seed| Mix::chance_of_government(seed).is_some())
}

/// Which seeds reach a rare case changes with any timing. So they are played in order, thirty at a time.
#[track_caller]
fn play_until_four_get_there(seeds: impl Iterator<Item = u64>, gets_there: impl Fn(u64) -> bool + Sync) {
    let mut count = 0;
    for seeds in Vec::from_iter(seeds).chunks(30) {
        count += seeds.par_iter().filter(|&&seed| gets_there(seed)).count();
        if count >= 4 {
            return;
        }
    }
    panic!("only {count} seeds got there");
}

#[track_caller]
fn assert_reaches_every_mark_but(campaign: &Campaign, excused: &[Mark]) {
    let is_due = |mark: &&Mark| **mark < Mark::SplitPaid && !excused.contains(mark);
    assert!(Mark::value_variants().iter().filter(is_due).all(|mark| campaign.marks.contains_key(mark)), "{campaign}");
}

#[test]
fn the_first_seeds_pass_and_reach_every_mark() {
    assert_reaches_every_mark_but(&play_seeds(0..SEEDS, Disks::Usual), &[]);
}

/// G3, X5: the first seeds lose `acquaintances.json` at every restart. These keep it, as a real node does.
#[test]
fn seeds_that_keep_their_acquaintances_pass() {
    let campaign = play_seeds(FIRST_TO_KEEP_ACQUAINTANCES..FIRST_TO_KEEP_ACQUAINTANCES + SEEDS / 2, Disks::Usual);
    let change_the_file = [Mark::SeatReplaced, Mark::GovernorReplaced, Mark::ShardAdded, Mark::Rescued];
    assert!(change_the_file.iter().all(|mark| campaign.marks.contains_key(mark)), "{campaign}");
}

#[test]
fn the_first_seeds_pass_without_reboots_and_reach_every_mark() {
    assert_reaches_every_mark_but(
        &play_seeds(0..SEEDS, Disks::NoReboots),
        &[Mark::OldDiskCleared, Mark::DiskTrusted, Mark::PeerLeftOut, Mark::SliceOverlapped, Mark::BriskViewChange],
    );
}

#[test]
fn liars_and_old_disks_that_are_together_four_fork_no_shard() {
    let marks = play_seeds(0..SEEDS / 5, Disks::ManyOld).marks;
    assert!(marks.contains_key(&Mark::OldDiskCleared) && marks.contains_key(&Mark::PeerLeftOut));
}

fn pass_ungoverned(disks: Disks) {
    governed_seeds().take_while(|&seed| seed < SEEDS).par_bridge().for_each(|seed| {
        let run = World::new(disks.vary(Mix::ungoverned(seed)), Detail::Silent).play();
        assert_eq!(run.violation, None, "seed {seed}");
    });
}

#[test]
fn those_of_the_first_seeds_that_are_governed_pass_ungoverned_too() {
    pass_ungoverned(Disks::Usual);
}

#[test]
fn those_of_the_first_seeds_that_are_governed_pass_ungoverned_and_without_reboots_too() {
    pass_ungoverned(Disks::NoReboots);
}

#[test]
fn a_seed_replays_exactly_and_two_seeds_differ() {
    let runs: Vec<_> = (0..12).map(|seed| run(seed, Detail::Silent)).collect();
    // On another thread, whose hash maps have other keys, and in another order.
    let again = std::thread::spawn(|| (0..12).rev().map(|seed| run(seed, Detail::Silent)).collect::<Vec<_>>());
    assert!(again.join().unwrap().iter().rev().eq(&runs));
    assert_ne!(runs[0].fingerprint, runs[1].fingerprint);
}
