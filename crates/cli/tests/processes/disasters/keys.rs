//! I8: after the runbook, every keyed payment and refund is sent again, from a folder that knows nothing.

use super::{Kind, OFFICE, OFFSITE, Order, Step};
use crate::recipes::run;
use crate::rig::Rig;
use fleet::Derived;

pub const KINDS: &[Kind] = &[Kind::Keyed, Kind::KeyedCard, Kind::Referenced, Kind::Refunded];
const NEW: &str = "--dir new --state elsewhere";

pub fn steps(kind: Kind, payer: Derived, a: Derived, x: i64) -> Vec<(String, Vec<super::Leg>)> {
    let pay = |how| (format!("pay --from {payer} --to {a} --amount {} {how} RECEIPT", 3 * x), vec![(payer, a, 3 * x)]);
    let by_card =
        format!("debit --under ID --account {payer} --signer {OFFICE} --to {a}={} --idempotency-key k RECEIPT", 3 * x);
    match kind {
        Kind::Keyed => vec![pay("--idempotency-key k")],
        Kind::Referenced => vec![pay("--reference r")],
        Kind::KeyedCard => vec![
            (format!("card issue --owner {payer} --key {} --limit 500", OFFICE.address()), vec![]),
            (by_card, vec![(payer, a, 3 * x)]),
        ],
        _ => {
            vec![pay(""), (format!("refund ID --signer {a} --amount {x} --idempotency-key first"), vec![(a, payer, x)])]
        }
    }
}

fn exit_code(rig: &Rig, line: &str) -> Option<i32> {
    let output = rig.shell.command(&format!("{line} {NEW} --timeout 100")).output().unwrap();
    println!("{line}: {output:?}");
    output.status.code()
}

/// `is_proven` says whether a shard's block of that step is in the export.
pub fn send_again(rig: &Rig, order: &Order, is_proven: impl Fn(usize, usize) -> bool) {
    let balance = |account| run(rig, &format!("balance {account} {NEW}"), 0)["balance"].as_i64().unwrap();
    let is_debited = |step: &Step| is_proven(step.shard, step.at);
    let is_borne = |step: &Step| !is_debited(step) && is_proven(step.landed_in[0], step.at);
    let (payer, shop, price) = (order.payer, order.payees[0], order.due_to(order.payees[0]));
    let last = &order.steps[order.steps.len() - 1];
    if order.kind != Kind::Refunded {
        let how = if order.kind == Kind::Referenced { "--reference r" } else { "--idempotency-key k" };
        let again = format!("pay --from {payer} --to {shop} --amount {price} {how}");
        exit_code(rig, &again);
        assert!(balance(shop) <= price, "it was paid twice before it was reconciled: {order:?}");
        run(
            rig,
            &format!("reconcile --owner {payer} {}.json --old-database {OFFSITE} --nothing-else {NEW}", last.at),
            0,
        );
        (0..2).for_each(|_| _ = exit_code(rig, &again));
        assert_eq!(
            (balance(shop), 10_000 - balance(payer)),
            (price, if is_borne(last) { 0 } else { price }),
            "{order:?}"
        );
        return;
    }
    // The shop has its own copy of the fare, and no file of its refund. It gives its word only if that is true.
    let refund = |amount, key| {
        let old = "--old-database network/archive.sqlite";
        exit_code(rig, &format!("refund {} --signer {shop} --amount {amount} --idempotency-key {key} {old}", order.id))
    };
    let (fare, word) = (&order.steps[0], if is_borne(last) { "" } else { "--nothing-else" });
    let refunded = || balance(payer) - 10_000 + if is_debited(fare) { price } else { 0 };
    let before = refunded();
    refund(price / 3, "first");
    let is_reconciled = exit_code(rig, &format!("reconcile --owner {shop} --old-database {OFFSITE} {word}")) == Some(0);
    for (amount, key) in [(price / 3, "first"), (price, "all"), (2 * price / 3, "rest"), (1, "more")] {
        refund(amount, key);
    }
    assert!(is_reconciled || is_borne(last) || !is_debited(fare), "{order:?}");
    assert_eq!(refunded(), if is_debited(fare) && is_reconciled { price } else { before }, "{order:?}");
}

#[test]
fn each_key_is_paid_once_and_refunds_stay_within_their_fares() {
    (0..4).for_each(|it| super::survive(super::first_seed() + it, KINDS));
}
