//! U2 to U5: the switch from rules 4 to rules 5, block by block.

use crate::handovers::{Parties, deliver};
use crate::network::*;
use governance::{BadCommand, WrongRules};
use protocol::fixtures::{self, START};
use protocol::merkle::{Frontier, Proof};
use protocol::*;
use ridgeline_chain::{BadSnapshot, Chain, Rejected, Restore};
use std::sync::Arc;

pub fn at_rules_4() -> Parties {
    opening_with(Rules::V4)
}

pub fn opening_with(rules: Rules) -> Parties {
    let genesis = Arc::new(Genesis { version: rules.0, ..Genesis::clone(&genesis()) });
    let open = |shard| Chain::from_genesis(genesis.clone(), shard, opening_file(shard)).unwrap();
    Parties { governance: open(ShardId::GOVERNANCE), a: open(A), b: open(B) }
}

pub fn upgrade_to(governance: &Chain, rules: Rules) -> Entry {
    let command = governance.governance().unwrap().draft(Action::Upgrade { rules }, START);
    Entry::Command(Box::new(fixtures::endorse(command)))
}

/// Only governance has switched.
pub fn ordered() -> Parties {
    let mut all = at_rules_4();
    all.governance.commit([upgrade_to(&all.governance, Rules::V5)]);
    all
}

pub fn rules(all: &Parties) -> [u16; 3] {
    [&all.governance, &all.a, &all.b].map(|chain| chain.tip().rules().0)
}

pub fn restored(chain: &Chain, parts: &[Vec<u8>]) -> Result<Chain, BadSnapshot> {
    let mut restore = Restore::begin(chain.genesis().clone(), chain.shard(), &parts[0], &Zip215)?;
    parts[1..].iter().try_for_each(|part| restore.add(part))?;
    restore.finish()
}

#[test]
fn a_stalled_shard_holds_up_nobody_and_money_flows_both_ways_between_the_rules() {
    let mut all = ordered();
    assert_eq!(rules(&all), [5, 4, 4]);
    deliver(&all.governance, &mut all.a, START);
    deliver(&all.a, &mut all.governance, START);
    let state = all.governance.governance().unwrap();
    assert!(state.upgrade_under_way() == Some((1, vec![B])) && !state.is_done(1));

    all.a.commit([pay((A, 0), (B, 1), 5, 0)]);
    all.b.commit([pay((B, 0), (A, 1), 7, 0)]);
    deliver(&all.a, &mut all.b, START);
    deliver(&all.b, &mut all.a, START);
    assert_eq!((all.a.holds((A, 1)), all.b.holds((B, 1)), rules(&all)), (OPENING + 7, OPENING + 5, [5, 5, 4]));

    deliver(&all.governance, &mut all.b, START);
    deliver(&all.b, &mut all.governance, START);
    assert!(rules(&all) == [5, 5, 5] && all.governance.governance().unwrap().is_done(1));
}

#[test]
fn a_switching_block_that_is_dropped_leaves_the_old_rules_and_the_order_comes_again() {
    let mut all = ordered();
    let dropped = all.a.child(all.a.tip(), START, [entry(&all.governance.slice_for(&all.a))]);
    let dropped = all.a.insert(dropped);
    assert_eq!(all.a.child(&dropped, START, []).rules(), Rules::V5);

    let mut untouched = at_rules_4().a;
    assert_eq!(all.a.commit([pay((A, 0), (A, 1), 5, 0)]), untouched.commit([pay((A, 0), (A, 1), 5, 0)]));
    assert!(all.a.get(&dropped.id().hash).is_none() && parts(&all.a) == parts(&untouched));

    deliver(&all.governance, &mut all.a, START);
    assert_eq!(rules(&all), [5, 5, 4]);
}

#[test]
fn an_upgrade_to_unknown_or_present_rules_enters_no_block() {
    let refusal = |all: &Parties, rules| match all.governance.rejection(upgrade_to(&all.governance, Rules(rules))) {
        Rejected::Command(BadCommand::Rules(why)) => why,
        other => panic!("{other}"),
    };
    let (old, new) = (at_rules_4(), ordered());
    assert_eq!([refusal(&old, 10), refusal(&new, 10)], [WrongRules::Unknown(Rules(10)); 2]);
    assert_eq!([refusal(&old, 3), refusal(&old, 4)], [WrongRules::Reached(Rules::V4); 2]);
    assert_eq!([refusal(&new, 4), refusal(&new, 5)], [WrongRules::Reached(Rules::V5); 2]);
    assert_eq!([Action::GoOnWithout { shard: A }, Action::Upgrade { rules: Rules::V5 }].map(|it| it.rules().0), [4, 5]);
}

#[test]
fn an_order_of_a_later_release_gets_no_vote() {
    let all = ordered();
    let mut slice = all.governance.slice_for(&all.a);
    slice.entries = vec![StreamEntry::Order(Box::new(Order::Rules(Rules(10))))];
    (slice.link.stream, slice.link.counts.sent) = (slice.entries[0].hash(), 1);
    slice.link_proof = Proof { len: 1, start: 0, outside: Vec::new() };
    slice.entries_proof = slice.link_proof.clone();
    slice.source.header.links = Frontier::from_iter([slice.link.hash()]).root();
    assert_eq!(all.a.rejection(entry(&fixtures::attested(slice))), Rejected::TooNew(Rules(10)));
}

#[test]
fn a_snapshot_has_the_layout_of_its_rules_and_cannot_hide_them() {
    let (mut old, mut new) = (at_rules_4(), ordered());
    deliver(&new.governance, &mut new.a, START);
    old.governance.commit([]);
    old.a.commit([]);
    for (chain, layout) in [(&old.governance, 4), (&old.a, 4), (&new.b, 4), (&new.governance, 5), (&new.a, 5)] {
        let mut parts = parts(chain);
        let copy = restored(chain, &parts).unwrap();
        assert_eq!((parts[0][0], copy.tip().rules()), (layout, Rules(layout.into())));
        assert_eq!(copy.child(copy.tip(), START, []).id(), chain.child(chain.tip(), START, []).id());

        parts[0][0] = 9 - layout;
        assert!(matches!(restored(chain, &parts), Err(BadSnapshot::Mismatch("version"))));
        parts[0][0] = 10;
        assert!(matches!(restored(chain, &parts), Err(BadSnapshot::Version(10))));
    }

    let mut parts = parts(&new.a);
    parts[0][0] = 4;
    let mut refusals = Vec::new();
    while parts[0].pop().is_some() {
        refusals.push(restored(&new.a, &parts).unwrap_err());
    }
    assert!(refusals.iter().any(|why| matches!(why, BadSnapshot::Mismatch("bookkeeping"))));
}
