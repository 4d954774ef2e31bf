mod bugs;
mod clocks;
mod crashes;
mod governance;
mod planted;
mod rescues;
mod rushes;
mod story;

use super::mix::Mix;
use super::world::World;
use super::{Campaign, Detail, Mark, run};
use clap::ValueEnum;

/// The share of the campaign that every `make test` plays.
const SEEDS: u64 = 1500;

#[test]
fn the_first_seeds_pass_and_reach_every_mark() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let campaign = Campaign::play(0..SEEDS, threads, Detail::Silent, |_, _| ());
    assert!(campaign.failures.is_empty(), "{campaign}");
    assert_eq!(campaign.marks.len(), Mark::value_variants().len(), "{campaign}");
}

#[test]
fn those_of_the_first_seeds_that_are_governed_pass_ungoverned_too() {
    let seeds: Vec<_> = (0..SEEDS).filter(|&seed| Mix::chance_of_government(seed).is_some()).collect();
    std::thread::scope(|scope| {
        for share in seeds.chunks(seeds.len().div_ceil(8)) {
            scope.spawn(move || {
                for &seed in share {
                    let run = World::new(Mix::ungoverned(seed), Detail::Silent).play();
                    assert_eq!(run.violation, None, "seed {seed}");
                }
            });
        }
    });
}

#[test]
fn a_seed_replays_exactly_and_two_seeds_differ() {
    let runs: Vec<_> = (0..12).map(|seed| run(seed, Detail::Silent)).collect();
    // On another thread, whose hash maps have other keys, and in another order.
    let again = std::thread::spawn(|| (0..12).rev().map(|seed| run(seed, Detail::Silent)).collect::<Vec<_>>());
    assert!(again.join().unwrap().iter().rev().eq(&runs));
    assert_ne!(runs[0].fingerprint, runs[1].fingerprint);
}
