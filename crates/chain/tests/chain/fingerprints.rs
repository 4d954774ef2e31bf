//! M10, block by block.

use crate::authorizations::*;
use crate::authorized_moves::{commit_all, move_rider};
use crate::handovers::{Parties, RIDER, deliver};
use crate::network::*;
use crate::upgrades::{ordered, restored, upgrade_to};
use protocol::fixtures::{self, START};
use protocol::*;
use ridgeline_chain::Chain;

fn order(chain: &mut Chain, amount: u64, attempt: u8) -> &'static str {
    let Entry::Transfer(plain) = pay(RIDER, BUS, amount, 0) else { unreachable!() };
    let signed = Transfer { nonce: once_only([attempt; 16]), ..plain.transfer }.sign(key(RIDER));
    let settlement = chain.commit([Entry::Transfer(signed)])[0];
    if settlement.balance == PayerBalance::Withheld { "repeated" } else { settlement.outcome.word() }
}

fn numbered(
    chain: &mut Chain,
    signer: Wallet,
    action: impl Into<AccountAction>,
    number: u16,
    since: Hour,
) -> &'static str {
    let operation = by(signer, action).operation;
    let nonce = Serial { since, number, tag: *operation.id().0.first_chunk().unwrap() }.nonce();
    word(chain.commit([entry_of(&AccountOperation { nonce, ..operation }.sign(key(signer)))])[0].outcome)
}

fn flood(chain: &mut Chain, count: usize) {
    let operation = |number: usize| {
        let mut debit = debit(None, &[(RIDER, 1)]);
        debit.legs[0].reference = format!("{number} of {count}").parse().unwrap();
        AccountOperation {
            nonce: once_only([0; 16]),
            ..fixtures::operation(address(RIDER), key(RIDER).public(), debit, 0)
        }
    };
    commit_all(chain, (0..count).map(operation));
}

#[test]
fn an_order_is_paid_once_through_moves_and_snapshots_until_its_bucket_has_had_too_many() {
    let mut all = Parties::new();
    assert_eq!([0, 1].map(|attempt| order(&mut all.a, OPENING + 1, attempt)), ["declined"; 2]);
    assert_eq!([0, 1].map(|attempt| order(&mut all.a, 100, attempt)), ["paid", "repeated"]);
    flood(&mut all.a, Fingerprints::MAX - 1);
    move_rider(&mut all, 1);
    assert_eq!((order(&mut all.b, 100, 2), all.a.fingerprints().count()), ("repeated", 0));
    assert_eq!(all.b.funds().0, OPENING - 100);

    flood(&mut all.b, 1);
    assert_eq!(numbered(&mut all.b, RIDER, debit(None, &[(BUS, 1)]), 0, Hour::of(START)), "forgotten");
    assert_eq!(numbered(&mut all.b, RIDER, debit(None, &[(BUS, 1)]), 0, Hour::of(seconds(3600))), "paid");
    let again = order(&mut all.b, 100, 3);
    fixtures::expected_failure("K1", "it is paid", || assert!(again == "repeated", "it is {again}"));
    assert_eq!(Vec::from_iter(all.b.fingerprints().map(|it| it.1.kept.len())), [Fingerprints::MAX]);
}

#[test]
fn a_number_of_a_series_succeeds_once_whoever_signs_it_and_a_stranger_learns_nothing() {
    let mut a = open(A);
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
    all.governance.commit([upgrade_to(&all.governance, Rules::V6)]);
    deliver(&all.governance, &mut all.a, START);
    assert_eq!([2, 3].map(|attempt| order(&mut all.a, 100, attempt)), ["paid", "repeated"]);
}

#[test]
fn a_snapshot_with_another_fingerprint_is_refused() {
    let mut a = open(A);
    order(&mut a, 100, 0);
    let kept = a.fingerprints().next().unwrap().1;
    for bytes in [codec::encode(kept), Hash::of(Domain::Fingerprints, kept).0.into()] {
        let mut parts = parts(&a);
        let at = |part: &Vec<u8>| part.windows(bytes.len()).position(|it| it == bytes);
        let (at, part) = parts.iter_mut().find_map(|part| at(part).zip(Some(part))).unwrap();
        part[at + bytes.len() - 3] ^= 1;
        assert!(restored(&a, &parts).is_err());
    }
}
