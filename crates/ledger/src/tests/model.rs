//! The ledger against a plain map, and its root against the definition in `protocol`, worked out from scratch.

use super::*;
use crate::{Account, TooLittle, Version};
use proptest::prelude::*;
use protocol::{BucketHead, PAGE_CAPACITY, page_hash};
use std::collections::BTreeMap;

type Model = BTreeMap<Address, Amount>;

/// Of the subtree at `depth` whose first bucket is `first`.
fn defined_root(accounts: &[(Address, Amount)], depth: usize, first: usize) -> Hash {
    if first >= 4 {
        return Hash::ZERO;
    }
    let hash = if depth >= Bucket::BITS && accounts.len() <= PAGE_CAPACITY {
        page_hash(accounts)
    } else {
        let (right, left): (Vec<_>, Vec<_>) = accounts.iter().partition(|(at, _)| at.place().goes_right(depth));
        let middle = first + (Bucket::COUNT >> (depth + 1));
        Hash::node(&defined_root(&left, depth + 1, first), &defined_root(&right, depth + 1, middle))
    };
    if depth == Bucket::BITS {
        BucketHead { owners: protocol::Owners::of(&[SHARD]), accounts: hash }.hash()
    } else {
        hash
    }
}

fn assert_matches(version: &mut Version, model: &Model) {
    for &address in HELD.iter() {
        assert_eq!(version.balance(&Account::new(address)), Some(model.get(&address).copied().unwrap_or_default()));
    }
    let (root, ledger) = (version.seal(), version.ledger());
    assert_eq!(root, defined_root(&Vec::from_iter(model.clone()), 0, 0));
    assert_eq!(ledger.balances().collect::<Model>(), *model);
    assert_eq!(ledger.accounts(), model.len() as u64);
    assert_eq!(ledger.total(), model.values().map(|balance| u128::from(balance.0)).sum());
    for &address in HELD.iter().step_by(7) {
        let (account, expected) = (Account::new(address), model.get(&address).copied().unwrap_or_default());
        let proof = ledger.prove(&account).unwrap();
        assert_eq!((proof.verify(&root), proof.balance()), (Ok(()), expected));
        assert_eq!(ledger.balance(&account), Some(expected));
    }
}

fn assert_proves(version: &Version, model: &Model) {
    for address in HELD.iter() {
        assert_eq!(version.balance(&Account::new(*address)), Some(model.get(address).copied().unwrap_or_default()));
    }
    let root = defined_root(&Vec::from_iter(model.clone()), 0, 0);
    for address in HELD.iter().step_by(7) {
        let proof = version.prove(&Account::new(*address)).unwrap();
        assert_eq!((proof.verify(&root), proof.balance()), (Ok(()), model.get(address).copied().unwrap_or_default()));
    }
}

#[test]
fn an_old_version_is_proven_through_a_few_changes_in_every_bucket() {
    let (mut ledger, mut model) = (Version::from(open(&funded(200))), Model::from_iter(funded(200)));
    let mut versions = Vec::new();
    for block in 0..8 {
        ledger.seal();
        versions.push((ledger.clone(), model.clone()));
        // The first changes in every block, and the last is a new account.
        [0, 7 * block, 200 + 7 * block].into_iter().for_each(|at| credit(&mut ledger, &mut model, HELD[at], 1));
    }
    ledger.apply_changes();

    versions.iter().for_each(|(version, model)| assert_proves(version, model));
}

#[derive(Clone, Debug)]
enum Step {
    Credit(usize, u64),
    Debit(usize, u64),
    /// Of many accounts at once, so that pages split and merge through several levels.
    Fund(usize, usize),
    Empty(usize, usize),
    /// It changes nothing.
    Warm(usize, usize),
    Seal,
    /// As for a skimmed block.
    Apply,
    /// Goes on from an earlier version, as a rival branch does.
    Fork(prop::sample::Index),
}

fn step() -> impl Strategy<Value = Step> {
    let account = || 0..HELD.len();
    prop_oneof![
        (account(), 0..4u64).prop_map(|(account, amount)| Step::Credit(account, amount)),
        (account(), 0..4u64).prop_map(|(account, amount)| Step::Debit(account, amount)),
        (account(), account()).prop_map(|(from, count)| Step::Fund(from, count)),
        (account(), account()).prop_map(|(from, count)| Step::Empty(from, count)),
        (account(), account()).prop_map(|(from, count)| Step::Warm(from, count)),
        Just(Step::Seal),
        Just(Step::Seal),
        Just(Step::Apply),
        any::<prop::sample::Index>().prop_map(Step::Fork),
    ]
}

fn credit(ledger: &mut Version, model: &mut Model, address: Address, amount: u64) {
    let sum = Amount(model.remove(&address).unwrap_or_default().0 + amount);
    model.extend((sum.0 > 0).then_some((address, sum)));
    assert_eq!(ledger.credit(&Account::new(address), Amount(amount)), sum);
}

fn debit(ledger: &mut Version, model: &mut Model, address: Address, amount: u64) {
    let balance = model.remove(&address).unwrap_or_default();
    let result = balance.checked_sub(Amount(amount)).ok_or(TooLittle { balance });
    model.extend(Some((address, result.unwrap_or(balance))).filter(|(_, rest)| rest.0 > 0));
    assert_eq!(ledger.debit(&Account::new(address), Amount(amount)), result);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn every_version_matches_the_model_whatever_came_before_or_after(
        opening in 0..300usize,
        steps in prop::collection::vec(step(), 0..40),
    ) {
        let (mut ledger, mut model) = (Version::from(open(&funded(opening))), Model::from_iter(funded(opening)));
        let mut versions = vec![(ledger.clone(), model.clone())];
        for step in steps {
            let run = |from, count| HELD.iter().copied().cycle().skip(from).take(count);
            match step {
                Step::Credit(account, amount) => credit(&mut ledger, &mut model, HELD[account], amount),
                Step::Debit(account, amount) => debit(&mut ledger, &mut model, HELD[account], amount),
                Step::Fund(from, count) => run(from, count).for_each(|address| credit(&mut ledger, &mut model, address, 2)),
                Step::Empty(from, count) => run(from, count).for_each(|address| {
                    let all = model.get(&address).map_or(0, |balance| balance.0);
                    debit(&mut ledger, &mut model, address, all);
                }),
                Step::Warm(from, count) => ledger.warm(&Vec::from_iter(run(from, count).map(Account::new))),
                Step::Seal => {
                    ledger.seal();
                    versions.push((ledger.clone(), model.clone()));
                }
                Step::Apply => ledger.apply_changes(),
                Step::Fork(earlier) => (ledger, model) = earlier.get(&versions).clone(),
            }
        }
        // Before anything else makes them whole.
        for (ledger, model) in &versions {
            assert_proves(ledger, model);
        }
        versions.push((ledger, model));
        for (mut ledger, model) in versions {
            assert_matches(&mut ledger, &model);
        }
    }

    #[test]
    fn the_root_does_not_depend_on_the_order_of_arrival(order in Just(funded(200)).prop_shuffle()) {
        let mut ledger = Version::from(open(&[]));
        for (address, balance) in order {
            ledger.credit(&Account::new(address), balance);
        }
        prop_assert_eq!(ledger.seal(), open(&funded(200)).seal());
    }
}

#[test]
fn nothing_is_known_of_a_bucket_that_is_not_held() {
    let (ledger, account) = (open(&funded(50)), Account::new(foreign()));
    assert_eq!((ledger.balance(&account), ledger.prove(&account)), (None, None));
    assert_eq!(ledger.generation(account.bucket()), None);
}

#[test]
fn looking_ahead_shows_nothing_of_a_bucket_that_is_still_arriving() {
    let (mut version, account) = (Version::from(open(&funded(50))), Account::new(foreign()));
    version.stow(&account, Amount(5));
    version.warm(&[account]);
    assert_eq!(version.balance(&account), None);
}

/// A bucket leaves from the middle of a run, and comes back in a later generation.
#[test]
fn every_version_keeps_its_own_generations_whenever_it_is_first_asked() {
    for asks_early in [false, true] {
        let (mut version, mut versions) = (Version::from(open(&[])), Vec::new());
        let (moved, owners) = (Bucket::new(1), protocol::Owners::of(&[SHARD, ShardId(1), SHARD]));
        let staying = Account::new(*HELD.iter().find(|it| it.bucket() != moved).unwrap());
        for block in 0..5 {
            match block {
                1 => drop(version.give_up(moved)),
                3 => version.take_title(moved, &owners),
                _ => {}
            }
            version.credit(&staying, Amount(1));
            version.seal();
            if asks_early {
                version.generation(moved);
            }
            versions.push(version.clone());
        }

        let (first, third) = (open(&[]).generation(moved), Some(owners.generation));
        for (version, of_moved) in versions.iter().zip([first, None, None, third, third]) {
            let found = [0, 1, 2, 3, 4].map(|index| version.generation(Bucket::new(index)));
            assert_eq!(found, [first, of_moved, first, first, None]);
        }
    }
}

#[test]
fn an_overflowing_balance_spoils_its_version() {
    let mut version = Version::from(open(&funded(1)));
    assert!(!version.has_overflowed());
    version.credit(&Account::new(HELD[0]), Amount(u64::MAX));
    assert!(version.has_overflowed());
}

#[test]
fn a_version_outlives_very_many_descendants() {
    let (first, account) = (Version::from(open(&funded(1))), Account::new(HELD[1]));
    let mut last = first.clone();
    for _ in 0..50_000 {
        last.credit(&account, Amount(1));
        last.seal();
    }
    assert_eq!((first.balance(&account), last.balance(&account)), (Some(Amount::ZERO), Some(Amount(50_000))));
}

#[test]
fn balances_that_are_looked_up_together_come_in_order_from_any_depth() {
    let ledger = open(&funded(200));
    let accounts = Vec::from_iter([foreign()].iter().chain(&*HELD).chain(&HELD[..9]).copied().map(Account::new));
    let one_by_one = Vec::from_iter(accounts.iter().map(|it| ledger.balance(it).unwrap_or(Amount::ZERO)));
    assert_eq!(Version::from(ledger).rough_available(&accounts), one_by_one);
}
