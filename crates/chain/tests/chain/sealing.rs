//! V1: sealed balances, and how they switch the shard that they reach (U4).

use crate::handovers::{RIDER, deliver};
use crate::network::*;
use crate::upgrades::{ordered, rules};
use protocol::fixtures::START;
use protocol::*;
use ridgeline_chain::Effect;

#[test]
fn balances_are_sealed_from_the_entry_that_switches_and_an_archive_still_learns_them() {
    let all = ordered();
    let fares = Vec::from_iter((0..40).map(|nonce| transfer(RIDER, (B, 0), 1, nonce)));
    let mut entries = Vec::from_iter(fares.iter().map(signed));
    entries.insert(1, entry(&all.governance.slice_for(&all.a)));
    let executed = all.a.child(all.a.tip(), START, entries);
    let (_, effects) = all.a.execute_with_effects(all.a.tip(), block(&executed), &Zip215).unwrap();

    assert_eq!(effects.len(), fares.len());
    for (index, (&settlement, fare)) in executed.settlements().zip(&fares).enumerate() {
        let left = OPENING - 1 - index as u64;
        assert_eq!((opened(&settlement, fare), settlement.balance.plain().is_some()), (left, index == 0));
        assert_eq!(codec::encode(&settlement).windows(8).any(|it| it == left.to_le_bytes()), index == 0);
        assert_eq!(effects[index], Effect::Settled { settlement, payer_balance: Amount(left), payee_balance: None });
    }
}

#[test]
fn a_parcel_that_overtakes_the_order_switches_its_receiver_and_holds_no_open_balance() {
    let mut all = ordered();
    deliver(&all.governance, &mut all.a, START);
    all.order(B, START);
    let (fare, next) = (transfer(RIDER, (A, 1), 5, 0), transfer(RIDER, (A, 1), 5, 1));
    let settled = all.a.commit([signed(&fare), entry(&all.governance.slice_for(&all.a))])[0];

    deliver(&all.a, &mut all.b, START);
    assert_eq!((rules(&all), all.b.tip().counts(ShardId::GOVERNANCE).received), ([5; 3], 0));
    assert_eq!((all.b.receipt(&fare), settled.balance.plain()), (Some(settled), None));
    let settled = all.b.commit([signed(&next)])[0];
    assert_eq!((opened(&settled, &next), settled.balance.plain()), (OPENING - 10, None));

    deliver(&all.governance, &mut all.b, START);
    [&all.a, &all.b].into_iter().for_each(|shard| drop(deliver(shard, &mut all.governance, START)));
    assert_eq!(all.governance.governance().unwrap().upgrade_under_way(), None);
}
