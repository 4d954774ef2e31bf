//! R9, block by block.

use crate::handovers::deliver;
use crate::network::*;
use crate::upgrades::at_rules_4;
use protocol::fixtures::START;
use protocol::*;
use ridgeline_chain::{Chain, Rejected};

fn local(nonce: u64) -> Entry {
    pay((A, 0), (A, 1), 1, nonce)
}

fn marks_after(chain: &mut Chain, entries: impl IntoIterator<Item = Entry>) -> u64 {
    chain.commit(entries);
    chain.tip().counts(ShardId::GOVERNANCE).sent
}

#[test]
fn one_mark_is_under_way_at_a_time_and_only_for_fares_that_left_no_other_trace() {
    let (mut a, mut governance) = (open(A), open(ShardId::GOVERNANCE));
    let mut acknowledgement = |a: &Chain| {
        deliver(a, &mut governance, START);
        [entry(&governance.slice_for(a))]
    };
    assert_eq!(marks_after(&mut a, []), 0);
    assert_eq!(marks_after(&mut a, [pay((A, 0), (B, 0), 1, 0), local(1)]), 0);
    assert_eq!(marks_after(&mut a, [local(2)]), 1);
    assert_eq!((marks_after(&mut a, [local(3)]), a.urgent_entries(ShardId::GOVERNANCE, 0)), (1, (0, 0)));

    a = restore(A, &parts(&a)).unwrap();
    let first = acknowledgement(&a);
    assert_eq!(marks_after(&mut a, first), 2);

    assert_eq!(marks_after(&mut a, [local(4)]), 2);
    assert_eq!(marks_after(&mut a, [pay((A, 0), (B, 0), 1, 5)]), 2);
    let second = acknowledgement(&a);
    assert_eq!(marks_after(&mut a, second), 2);
}

#[test]
fn rules_4_send_none_and_a_branch_of_governance_that_has_not_switched_takes_none() {
    let (mut old, mut new) = (at_rules_4(), open(A));
    assert_eq!((marks_after(&mut old.a, [local(0)]), marks_after(&mut new, [local(0)])), (0, 1));
    assert_eq!(old.governance.rejection(entry(&new.slice_for(&old.governance))), Rejected::Gap);
}
