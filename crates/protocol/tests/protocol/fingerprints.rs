//! M10: whose fingerprints a full bucket forgets.

use ridgeline_protocol::fixtures::{self, START};
use ridgeline_protocol::*;
use std::time::Duration;

/// Gives the order of that payer and amount.
fn orders() -> impl Fn(u64, u64) -> Once {
    let model = Transfer { nonce: once_only([0; 16]), ..fixtures::transfer(0, 1, 1, 0).transfer };
    move |payer, amount| {
        let payer = Address(PublicKey(Hash::of(Domain::Place, &payer).0));
        Transfer { payer, amount: Amount(amount), ..model.clone() }.once().unwrap()
    }
}

#[test]
fn a_strangers_orders_make_the_ledger_forget_only_the_strangers() {
    let (order, mut kept) = (orders(), Fingerprints::default());
    for (payer, count) in [(0, 1024), (1, 5000)] {
        (0..count).map(|it| order(payer, it)).for_each(|it| kept.keep(it.list, Second::of(START), it.fingerprint));
    }
    assert!((0..1024).all(|it| kept.contains(order(0, it))));
    assert_eq!([0, 1].map(|payer| kept.has_forgotten(order(payer, 0).list, Second::default())), [false, true]);
    assert!(!kept.has_forgotten(order(2, 0).list, Second::default()));
}

#[test]
fn a_crowded_bucket_stays_bounded_and_owns_up_to_all_that_it_forgets() {
    let (order, mut kept, mut all) = (orders(), Fingerprints::default(), Vec::new());
    for turn in 0..6000 {
        // Block time may go back.
        let at = Second::of(START + Duration::from_secs(turn * 7919 % 1000));
        let once = order(if turn % 3 == 0 { 0 } else { turn % 700 }, turn);
        kept.keep(once.list, at, once.fingerprint);
        all.push((at, once));
    }
    assert_eq!(kept.count(), Fingerprints::MAX);
    assert!(codec::encoded_len(&kept) < 42_000);
    assert!(all.iter().all(|&(at, once)| kept.contains(once) || kept.has_forgotten(once.list, at)));

    let mut joined = Fingerprints::default();
    for piece in kept.pieces(5) {
        assert!(piece.weight() <= 5);
        joined.append(&codec::decode(&codec::encode(&piece)).unwrap());
    }
    assert_eq!(joined, kept);
    joined.merge(&kept);
    assert_eq!(joined, kept);
}
