//! The checker must pass what real chains do, and fail each thing that it is there to catch.

mod cards;
mod good;
mod incomplete;
mod keys;
mod moves;
mod planted;
mod story;

use super::{Promise, Verdict};
use crate::record::Attempt;
use protocol::{ShardId, fixtures};
use std::collections::BTreeSet;
use story::{Deed, Story, Told, WALLETS};

const EAST: ShardId = ShardId(0);
const WEST: ShardId = ShardId(1);

/// Two shards, after a little of everything. It is not closed, so that a test can add what it then falsifies.
fn busy_morning() -> Story {
    let mut story = Story::new(2);
    let ([.., ann, bob], [.., cat]) = (story.wallets::<6>(EAST), story.wallets::<6>(WEST));
    let first = story.pay(ann, cat, 250);
    story.pay(ann, bob, 750);
    story.pay(ann, bob, 1);
    story.pay(bob, bob, 5);
    story.relay(EAST, WEST, 0);
    story.read(ann, cat);
    story.end_epoch(EAST);
    story.pay(bob, cat, 30);
    story.resend(first);
    story.relay(EAST, WEST, 1);
    story.pay(cat, WALLETS, 1100);
    let nothing = story.sign(cat, ann, 0);
    story.request(cat, Deed::Pay(Attempt::First, nothing, Told::Invalid));
    story.request(bob, Deed::Read(fixtures::address(cat), None));
    story.close();
    story
}

/// A busy morning, and two wallets of each shard that it left alone.
fn stage() -> (Story, [u64; 2], [u64; 2]) {
    let story = busy_morning();
    let (east, west) = (story.wallets(EAST), story.wallets(WEST));
    (story, east, west)
}

#[track_caller]
fn assert_passes(story: &Story) -> Verdict {
    let verdict = story.verdict();
    assert_eq!(verdict.exit_code(), 0, "{verdict}");
    verdict
}

/// Exactly these promises are broken, and each with the words given.
#[track_caller]
fn assert_breaks(story: &Story, expected: &[(Promise, &str)]) {
    let verdict = story.verdict();
    let broken: BTreeSet<_> = verdict.violations.iter().map(|violation| violation.promise).collect();
    assert_eq!(broken, expected.iter().map(|&(promise, _)| promise).collect(), "{verdict}");
    for (promise, words) in expected {
        let found = verdict.violations.iter().any(|it| it.promise == *promise && it.to_string().contains(words));
        assert!(found, "nothing under {promise} says `{words}`:\n{verdict}");
    }
    assert_eq!((verdict.exit_code(), &verdict.void), (1, &Vec::new()));
}
