//! I1, I9: a payer who signs whatever the rules allow neither settles nor stops what it owes.

use crate::authorizations::*;
use crate::fingerprints::upgrade;
use crate::handovers::RIDER;
use crate::keys::*;
use crate::network::*;
use crate::upgrades::opening_with;
use protocol::AccountAction::Close;
use protocol::*;

const NEW_OFFICE: Wallet = (B, 3);

fn import(key: &str, terms: Terms, first: u8) -> Import {
    let subject = RowSubject::payment(IdempotencyKey::of_text(key), terms);
    Import { entries: vec![Imported { subject, first: TransferId([first; 32]), days: 400 }], is_complete: true }
}

fn claim(key: &str, amount: u64, first: u8) -> Import {
    import(key, Terms::of_debit(&debit(None, &[(BUS, amount)])), first)
}

fn capture(hold: OperationId, key: &str, amount: u64) -> Pay {
    keyed(key, Debit { close: true, ..debit(hold, &[(BUS, amount)]) })
}

fn once(key: &str, terms: Authorize) -> AuthorizeOnce {
    AuthorizeOnce { idempotency: Idempotency::new(IdempotencyKey::of_text(key)), terms }
}

fn derived(debit: Debit) -> Pay {
    let idempotency = Idempotency { past: Past::Ask, ..Idempotency::new(IdempotencyKey::of_order(&debit)) };
    Pay { idempotency, all: false, debit }
}

/// f8-rules-1.
#[test]
fn a_capture_is_paid_once_whatever_the_rider_has_put_under_its_key() {
    let tricks: [AccountAction; 4] = [
        claim("ride", 300, 0).into(),
        claim("ride", 300, 7).into(),
        claim("ride", 1, 7).into(),
        invoice("ride", 1).into(),
    ];
    for trick in tricks {
        let mut a = open(A);
        let [first, second] = [(); 2].map(|()| a.authorize(RIDER, hold(None, 400)));
        assert!(a.send(RIDER, trick).outcome.is_success());
        let (before, paid) = (a.holds(BUS), a.send(OFFICE, capture(first, "ride", 300)));
        assert_eq!(word(paid.outcome), "paid");

        for hold in [first, second] {
            assert_eq!(a.send(OFFICE, capture(hold, "ride", 300)).first(), Some(paid.id));
            assert_eq!(a.says(OFFICE, capture(hold, "ride", 301)), "key-reused");
        }
        assert_eq!(a.send(RIDER, invoice("ride", 300)).first(), Some(paid.id));
        assert_eq!((a.says(STRANGER, capture(second, "ride", 300)), a.holds(BUS)), ("not-authorized", before + 300));
    }
}

#[test]
fn a_rider_gains_nothing_by_giving_its_account_the_operators_key() {
    let mut a = open(A);
    let hold = a.authorize(RIDER, hold(None, 400));
    a.send(RIDER, claim("ride", 300, 7));
    assert_eq!(a.run(RIDER, ControlChange::SetKey { key: key(OFFICE).public(), keeps: true }), "done");
    assert_eq!(a.says(OFFICE, capture(hold, "ride", 300)), "paid");
}

/// U17.
#[test]
fn two_operators_are_each_paid_once_under_one_key_also_when_the_first_has_lapsed() {
    let mut a = open(A);
    let lasting = |terms| Authorize { until: Time::NEVER, ..terms };
    let of_bus = a.authorize(RIDER, lasting(mandate(900, &[BUS])));
    let of_tram = a.authorize(RIDER, Authorize { key: key(STRANGER).public(), ..mandate(900, &[TRAM]) });
    assert_eq!(a.says(STRANGER, kept_for(1, "ride", debit(of_tram, &[(TRAM, 1)]))), "paid");
    let ride = keyed("ride", debit(of_bus, &[(BUS, 250)]));
    let paid = a.send(OFFICE, ride.clone());
    assert_eq!(word(paid.outcome), "paid");
    assert_eq!(a.says(STRANGER, keyed("ride", debit(of_tram, &[(TRAM, 1)]))), "repeated");

    a.live_until(seconds(3 * DAY));
    assert_eq!(a.run(RIDER, ControlChange::SetMandateKey { mandate: of_bus, key: key(NEW_OFFICE).public() }), "done");
    assert_eq!([a.send(NEW_OFFICE, ride).first(), a.send(RIDER, invoice("ride", 250)).first()], [Some(paid.id); 2]);
}

#[test]
fn what_the_owner_has_really_paid_or_a_mandates_earlier_key_has_is_a_repeat() {
    let mut a = open(A);
    let mandate = a.authorize(RIDER, mandate(900, &[BUS]));
    let owed = |key, amount| keyed(key, debit(mandate, &[(BUS, amount)]));
    let paid = a.send(RIDER, invoice("17", 250));
    assert_eq!((a.send(OFFICE, owed("17", 250)).first(), a.says(OFFICE, owed("18", 250))), (Some(paid.id), "paid"));
    a.run(RIDER, ControlChange::SetMandateKey { mandate, key: key(NEW_OFFICE).public() });
    assert_eq!(a.says(NEW_OFFICE, owed("18", 250)), "repeated");
}

/// f8-porters-2.
#[test]
fn a_rider_that_lends_its_mandate_another_key_takes_none_of_the_offices_idempotency_keys() {
    let mut a = open(A);
    let mandate = a.authorize(RIDER, mandate(900, &[BUS]));
    let (owed, before) = (|amount| keyed("17", debit(mandate, &[(BUS, amount)])), a.holds(BUS));
    for (signer, amount) in [(STRANGER, 1), (OFFICE, 250)] {
        assert_eq!(a.run(RIDER, ControlChange::SetMandateKey { mandate, key: key(signer).public() }), "done");
        assert_eq!(a.says(signer, owed(amount)), "paid");
    }
    assert_eq!([250, 251, 1].map(|it| a.says(OFFICE, owed(it))), ["repeated", "key-reused", "repeated"]);
    a.run(RIDER, ControlChange::SetMandateKey { mandate, key: key(NEW_OFFICE).public() });
    assert_eq!((a.says(NEW_OFFICE, owed(250)), a.holds(BUS)), ("repeated", before + 251));
}

#[test]
fn an_import_still_stops_the_owner_and_its_cards() {
    let mut a = open(A);
    let card = a.authorize(RIDER, card(900));
    a.send(RIDER, claim("17", 250, 7));
    let firsts = [a.send(RIDER, invoice("17", 250)), a.send(CARD, keyed("17", debit(card, &[(BUS, 250)])))];
    assert_eq!(firsts.map(|it| it.first()), [Some(TransferId([7; 32])); 2]);
}

#[test]
fn no_row_of_rules_8_lets_its_key_pay_again_and_none_of_the_owners_passes_for_proof() {
    let mut all = opening_with(Rules::V8);
    let mandate = all.a.authorize(RIDER, mandate(900, &[BUS, TRAM]));
    let split = |key, under, legs| keyed(key, debit(under, legs));
    let (listed, reversed) = (&[(BUS, 200), (TRAM, 50)], &[(TRAM, 50), (BUS, 200)]);
    let owed = |key| split(key, Some(mandate), listed);
    let paid = all.a.send(OFFICE, owed("office"));
    assert_eq!(all.a.says(RIDER, split("owner", None, reversed)), "paid");
    let held = all.a.send(RIDER, once("hold", hold(None, 40)));
    all.a.send(RIDER, import("forged", Terms::of_debit(&owed("").debit), 7));
    all.a.send(RIDER, import("books", Terms::of_debit(&owed("").debit), 0));
    assert_eq!(all.a.says(RIDER, split("owner", None, listed)), "key-reused");
    upgrade(&mut all, Rules::V9);

    let a = &mut all.a;
    assert_eq!(
        [a.send(OFFICE, owed("office")), a.send(RIDER, split("office", None, reversed))].map(|it| it.first()),
        [Some(paid.id); 2]
    );
    assert_eq!([listed, reversed].map(|legs| a.says(RIDER, split("owner", None, legs))), ["repeated"; 2]);
    assert_eq!(a.send(RIDER, once("hold", hold(None, 40))).first(), Some(held.id));
    assert_eq!(["owner", "forged", "books"].map(|key| a.says(OFFICE, owed(key))), ["gap", "gap", "paid"]);
}

#[test]
fn a_hold_repeats_only_one_that_was_made_for_that_key_and_for_as_long() {
    let mut a = open(A);
    let card = a.authorize(RIDER, card(9000));
    let ride = Authorize { until: seconds(3600), ..hold(Some(card), 40) };
    let tricks = [
        Authorize { key: key(CARD).public(), ..ride.clone() },
        Authorize { key: key(STRANGER).public(), ..ride.clone() },
        Authorize { until: seconds(5), ..ride.clone() },
    ];
    for (name, trick) in ["own", "other", "short"].into_iter().zip(tricks) {
        assert_eq!([a.says(CARD, once(name, trick)), a.says(CARD, once(name, ride.clone()))], ["done", "key-reused"]);
    }
    a.send(RIDER, import("imported", Terms::of_authorization(&ride), 7));
    assert_eq!(a.says(CARD, once("imported", ride.clone())), "key-reused");

    let first = a.send(CARD, once("ride", ride.clone()));
    assert_eq!(a.run(OFFICE, Close(first.id)), "done");
    a.commit_at(seconds(600), []);
    for until in [seconds(3600), seconds(4230)] {
        assert_eq!(a.send(CARD, once("ride", Authorize { until, ..ride.clone() })).first(), Some(first.id));
    }
}

/// f8-rules-13.
#[test]
fn legs_in_another_order_are_the_same_payment_by_a_chosen_key_or_a_derived_one() {
    let mut a = open(A);
    let orders = [[(BUS, 200), (TRAM, 50)], [(TRAM, 50), (BUS, 200)]].map(|legs| debit(None, &legs));
    assert_eq!(orders.clone().map(|it| a.says(RIDER, keyed("ride", it))), ["paid", "repeated"]);
    assert_eq!(orders.map(|it| a.says(RIDER, derived(it))), ["paid", "repeated"]);
    assert_eq!(a.says(RIDER, keyed("ride", debit(None, &[(BUS, 50), (TRAM, 200)]))), "key-reused");
}

/// f8-turnkeys-10.
#[test]
fn an_order_that_rules_8_have_paid_is_known_in_any_order_of_its_legs() {
    let mut all = opening_with(Rules::V8);
    let orders = [[(BUS, 20), (TRAM, 5), (BUS, 1)], [(TRAM, 5), (BUS, 1), (BUS, 20)], [(BUS, 1), (BUS, 20), (TRAM, 5)]];
    let paid = all.a.send(RIDER, derived(debit(None, &orders[0])));
    upgrade(&mut all, Rules::V9);
    assert_eq!(orders.map(|legs| all.a.send(RIDER, derived(debit(None, &legs))).first()), [Some(paid.id); 3]);
}

/// f8-rules-12.
#[test]
fn a_late_retry_of_a_key_that_was_paid_is_a_repeat_and_has_not_expired() {
    let mut a = open(A);
    let paid = a.send(RIDER, invoice("17", 250));
    let late = [invoice("17", 250), invoice("17", 251), invoice("18", 250)].map(|it| entry_of(&by(RIDER, it)));
    a.commit_at(fixtures::START + DEFAULT_LIFETIME + std::time::Duration::from_secs(1), []);
    let settled = a.commit(late);
    assert_eq!(Vec::from_iter(settled.iter().map(|it| word(it.outcome))), ["repeated", "key-reused", "expired"]);
    assert_eq!(settled[0].first(), Some(paid.id));
}

#[test]
fn a_shard_that_takes_a_bucket_before_the_order_to_switch_pays_none_of_its_keys_again() {
    let mut all = opening_with(Rules::V8);
    upgrade(&mut all, Rules::V9);
    let orders = [[(BUS, 200), (TRAM, 50)], [(TRAM, 50), (BUS, 200)]].map(|legs| derived(debit(None, &legs)));
    assert_eq!(all.a.says(RIDER, orders[0].clone()), "paid");
    crate::authorized_moves::move_rider(&mut all, 1);
    assert_eq!(orders.map(|it| all.b.says(RIDER, it)), ["repeated"; 2]);
}

#[test]
fn a_hold_does_not_repeat_one_that_the_rider_made_early_and_let_run_out() {
    let mut a = open(A);
    let card = a.authorize(RIDER, card(900));
    let ride = |from| once("ride", Authorize { until: seconds(from + 600), ..hold(Some(card), 40) });
    let early = a.send(CARD, ride(0));
    a.live_until(seconds(1800));
    assert_eq!(a.run(RIDER, Close(early.id)), "done");
    let said = a.says(CARD, ride(a.tip().time().since(fixtures::START).as_secs()));
    fixtures::expected_failure("f8-rules-x1", "it is repeated", || assert!(said != "repeated", "it is {said}"));
}

/// f8-clerks-5.
#[test]
fn a_debit_stays_a_repeat_when_the_mandates_new_key_has_paid_another_amount_under_its_key() {
    let mut a = open(A);
    let mandate = a.authorize(RIDER, mandate(900, &[BUS]));
    let owed = |amount| keyed("17", debit(mandate, &[(BUS, amount)]));
    let paid = a.send(OFFICE, owed(100));
    a.run(RIDER, ControlChange::SetMandateKey { mandate, key: key(NEW_OFFICE).public() });
    assert_eq!(a.says(NEW_OFFICE, owed(200)), "paid");
    assert_eq!(a.send(NEW_OFFICE, owed(100)).first(), Some(paid.id));
    assert_eq!([200, 300].map(|it| a.says(NEW_OFFICE, owed(it))), ["repeated", "key-reused"]);
}
