//! M10, block by block, under the rules that had it.

use crate::authorizations::*;
use crate::authorized_moves::{commit_all, move_rider};
use crate::handovers::{Parties, RIDER, deliver};
use crate::network::*;
use crate::upgrades::{opening_with, ordered, restored, upgrade_to};
use protocol::fixtures::{self, START};
use protocol::*;
use ridgeline_chain::Chain;

pub fn order(chain: &mut Chain, amount: u64, attempt: u8) -> &'static str {
    order_with(chain, amount, once_since(Second::OF_KEYS, [attempt; 16]))
}

pub fn order_with(chain: &mut Chain, amount: u64, nonce: [u8; 16]) -> &'static str {
    let Entry::Transfer(plain) = pay(RIDER, BUS, amount, 0) else { unreachable!() };
    let settlement = chain.commit([Entry::Transfer(Transfer { nonce, ..plain.transfer }.sign(key(RIDER)))])[0];
    if settlement.balance == PayerBalance::Withheld { "refused" } else { settlement.outcome.word() }
}

pub fn upgrade(all: &mut Parties, rules: Rules) {
    all.governance.commit([upgrade_to(&all.governance, rules)]);
    deliver(&all.governance, &mut all.a, START);
}

pub fn numbered(
    chain: &mut Chain,
    signer: Wallet,
    action: impl Into<AccountAction>,
    number: u16,
    since: Hour,
) -> &'static str {
    let operation = by_at(chain.tip().time(), signer, action).operation;
    let nonce = Serial { since, number, tag: *operation.id().0.first_chunk().unwrap() }.nonce();
    word(chain.commit([entry_of(&AccountOperation { nonce, ..operation }.sign(key(signer)))])[0].outcome)
}

pub fn flood(chain: &mut Chain, count: usize) {
    flood_with(chain, count, once_only([0; 16]));
}

pub fn flood_with(chain: &mut Chain, count: usize, nonce: [u8; 16]) {
    let operation = |number: usize| {
        let mut debit = debit(None, &[(RIDER, 1)]);
        debit.legs[0].reference = format!("{number} of {count}").parse().unwrap();
        AccountOperation { nonce, ..fixtures::operation(address(RIDER), key(RIDER).public(), debit, 0) }
    };
    commit_all(chain, (0..count).map(operation));
}

#[test]
fn an_order_is_paid_once_through_moves_and_snapshots_also_once_it_is_forgotten() {
    let mut all = opening_with(Rules::V7);
    assert_eq!([0, 1].map(|attempt| order(&mut all.a, OPENING + 1, attempt)), ["declined"; 2]);
    assert_eq!([0, 1].map(|attempt| order(&mut all.a, 100, attempt)), ["paid", "refused"]);
    flood(&mut all.a, Fingerprints::MAX - 1);
    move_rider(&mut all, 1);
    assert_eq!((order(&mut all.b, 100, 2), all.a.fingerprints().count()), ("refused", 0));
    assert_eq!(all.b.funds().0, OPENING - 100);

    flood(&mut all.b, 1);
    assert_eq!(order(&mut all.b, 100, 3), "refused");
    assert_eq!(order_with(&mut all.b, 101, once_since(Second::of(START), [0; 16])), "refused");
    assert_eq!(order_with(&mut all.b, 101, once_since(Second::of(seconds(1)), [0; 16])), "paid");
    assert_eq!(order_with(&mut all.b, 102, once_only([0; 16])), "paid");
    assert_eq!(Vec::from_iter(all.b.fingerprints().map(|it| it.1.count())), [Fingerprints::MAX]);
}

#[test]
fn orders_make_the_ledger_forget_no_refund_or_payout() {
    let mut a = opening_with(Rules::V7).a;
    let refund = |a: &mut Chain, payee, units| numbered(a, RIDER, debit(None, &[(payee, units)]), 0, Hour::default());
    assert_eq!(refund(&mut a, BUS, 1), "paid");
    flood(&mut a, Fingerprints::MAX + 1);
    assert_eq!([refund(&mut a, BUS, 2), refund(&mut a, TRAM, 2)], ["repeated", "paid"]);
    assert_eq!(numbered(&mut a, RIDER, hold(None, 10), 0, Hour::default()), "done");
}

#[test]
fn a_series_is_forgotten_for_the_hour_that_its_list_has_dropped_and_rules_6_have_one_list() {
    let refund = Serial { since: Hour::NEVER, number: 0, tag: [0; 6] }.nonce();
    for (rules, nonce, again) in [(Rules::V6, once_only([0; 16]), "paid"), (Rules::V7, refund, "refused")] {
        let mut a = opening_with(rules).a;
        assert_eq!(order(&mut a, 100, 0), "paid");
        flood_with(&mut a, Fingerprints::MAX + 1, nonce);
        let ends = [START, seconds(3600)].map(|at| numbered(&mut a, RIDER, debit(None, &[(BUS, 1)]), 0, Hour::of(at)));
        assert_eq!((ends, order(&mut a, 100, 1)), (["forgotten", "paid"], again));
    }
}

#[test]
fn what_rules_6_have_kept_or_forgotten_stays_so_under_rules_7() {
    for (later, new) in [(0, "paid"), (Fingerprints::MAX, "refused")] {
        let mut all = opening_with(Rules::V6);
        assert_eq!(order(&mut all.a, 100, 0), "paid");
        flood(&mut all.a, later);
        upgrade(&mut all, Rules::V7);
        move_rider(&mut all, 1);
        assert_eq!([order(&mut all.b, 100, 1), order(&mut all.b, 101, 1)], ["refused", new]);
    }
}

#[test]
fn the_time_before_a_switch_counts_as_forgotten_wherever_the_bucket_goes() {
    let mut all = ordered();
    deliver(&all.governance, &mut all.a, START);
    assert_eq!(order(&mut all.a, 100, 0), "paid");
    all.governance.commit([upgrade_to(&all.governance, Rules::V7)]);
    deliver(&all.governance, &mut all.b, START);
    deliver(&all.governance, &mut all.a, seconds(2));
    let check = |chain: &mut Chain, attempt: u8| {
        let since = |at| once_since(Second::of(seconds(at)), [attempt; 16]);
        assert_eq!([2, 3].map(|at| order_with(chain, attempt.into(), since(at))), ["refused", "paid"]);
        let refund = debit(None, &[(BUS, 1)]);
        let ends = [START, seconds(3600)].map(|at| numbered(chain, RIDER, refund.clone(), Serial::PROBE, Hour::of(at)));
        assert_eq!(ends, ["forgotten", "repeated"]);
    };
    check(&mut all.a, 1);
    move_rider(&mut all, 1);
    check(&mut all.b, 2);
}

#[test]
fn a_number_of_a_series_succeeds_once_whoever_signs_it_and_a_stranger_learns_nothing() {
    let mut a = opening_with(Rules::V7).a;
    let card = a.authorize(RIDER, card(500));
    for (signer, under, payee, number, due) in [
        (STRANGER, None, BUS, 0, "not-authorized"),
        (CARD, Some(card), BUS, 0, "paid"),
        (RIDER, None, BUS, 0, "repeated"),
        (RIDER, None, TRAM, 0, "paid"),
        (RIDER, None, BUS, 1, "paid"),
        (CARD, Some(card), BUS, 0, "repeated"),
        (STRANGER, None, BUS, 0, "not-authorized"),
        (STRANGER, None, BUS, Serial::PROBE, "repeated"),
    ] {
        assert_eq!(
            numbered(&mut a, signer, debit(under, &[(payee, 1 + signer.1 as u64)]), number, Hour::default()),
            due
        );
    }
}

#[test]
fn a_nonce_means_nothing_until_rules_6() {
    let mut all = ordered();
    deliver(&all.governance, &mut all.a, START);
    assert_eq!(all.a.tip().rules(), Rules::V5);
    assert_eq!([0, 1].map(|attempt| order(&mut all.a, 100, attempt)), ["paid"; 2]);
    assert_eq!(numbered(&mut all.a, STRANGER, debit(None, &[(BUS, 1)]), Serial::PROBE, Hour::NEVER), "not-authorized");
    assert_eq!(all.a.fingerprints().count(), 0);
    upgrade(&mut all, Rules::V6);
    assert_eq!([2, 3].map(|attempt| order(&mut all.a, 100, attempt)), ["paid", "refused"]);
}

#[test]
fn a_snapshot_with_another_fingerprint_is_refused() {
    let mut a = opening_with(Rules::V7).a;
    order(&mut a, 100, 0);
    let kept = a.fingerprints().next().unwrap().1;
    for bytes in [codec::encode(kept), Hash::of(Domain::Fingerprints, kept).0.into()] {
        let mut parts = parts(&a);
        let at = |part: &Vec<u8>| part.windows(bytes.len()).position(|it| it == bytes);
        let (at, part) = parts.iter_mut().find_map(|part| at(part).zip(Some(part))).unwrap();
        part[at + bytes.len() - 11] ^= 1;
        assert!(restored(&a, &parts).is_err());
    }
}
