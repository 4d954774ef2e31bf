//! I7: which of an account's plain payments `reconcile` takes for refunds, and when it may call the past complete.

use crate::forgotten::{at, upgrade};
use crate::recipes::{id_of, run};
use crate::recovery::await_archive;
use crate::rig::{DEADLINE, Rig, SHARD};
use crate::service::Service;
use fleet::Derived::{Merchant, Wallet};
use protocol::{Amount, Denial, Fare, IdempotencyKey, Outcome, Refund, Rules, Transfer};

fn pay(rig: &Rig, transfer: Transfer, by: fleet::Derived) {
    assert_eq!(rig.pay(&[transfer.sign(&by.key())])[0].word(), "paid");
}

/// With no list of earlier refunds, so the ledger's rows alone decide.
fn refund(rig: &Rig, fare: &Transfer) -> Outcome {
    let refund = Refund::new(Fare::Transfer(fare.clone()), fare.amount, IdempotencyKey::of_text("case"), None);
    let submission = rig.client.submit(rig.operation(Merchant(0), &Merchant(0).key(), refund), DEADLINE);
    rig.block_on(submission).receipt().unwrap().settlement().outcome
}

#[test]
fn a_payment_that_names_a_fare_is_a_refund_only_if_it_pays_that_fares_payer() {
    let rig = at(Rules::V7);
    let _archive = Service::start(&rig, "archive");
    let fares @ [passed_on, refunded, returned] = &[0, 1, 2].map(|it| rig.transfer(Wallet(it), Merchant(0), 250));
    (0..).zip(fares).for_each(|(rider, fare)| pay(&rig, fare.clone(), Wallet(rider)));
    for (payee, reference) in [
        (Merchant(1), passed_on.id().to_string()),
        (Wallet(1), refunded.id().to_string()),
        (Wallet(2), format!("unused/{:.32}", returned.id().to_string())),
    ] {
        let reference = reference.parse().unwrap();
        pay(&rig, Transfer { reference, ..rig.transfer(Merchant(0), payee, 250) }, Merchant(0));
    }
    upgrade(&rig);
    run(&rig, "reconcile --owner m0", 0);
    assert!(refund(&rig, passed_on).is_success());
    for fare in [refunded, returned] {
        assert_eq!(refund(&rig, fare), Outcome::Denied(Denial::ExceedsFare(Amount(250))));
    }
}

#[test]
fn the_past_is_not_complete_while_a_return_that_was_signed_under_rules_5_can_still_be_paid() {
    let rig = at(Rules::V5);
    let _archive = Service::start(&rig, "archive");
    let fare = id_of(&rig, "pay --from w1 --to m0 --amount 250");
    upgrade(&rig);
    await_archive(&rig, "network/archive.sqlite", &[SHARD]);
    rig.shell.says("reconcile --owner m0 --timeout 20", 6, "signed before the upgrade can still be paid");
    let refund = format!("refund {fare} --signer m0 --amount 250 --idempotency-key case");
    assert_eq!(run(&rig, &refund, 6)["code"], "gap");
}
