//! I6: nothing that was paid or refunded before rules 8 is paid again, and older programs pay nothing twice.

use crate::authorizations::*;
use crate::authorized_moves::move_rider;
use crate::fingerprints::{flood, flood_with, numbered, order, order_with, upgrade};
use crate::handovers::{Parties, RIDER};
use crate::keys::*;
use crate::network::*;
use crate::refunds::{exceeds, fare, refund};
use crate::upgrades::opening_with;
use protocol::*;
use ridgeline_chain::{Chain, Rejected};

/// As the command sends a payment that has only a reference.
fn derived(past: Past, debit: Debit) -> Pay {
    let idempotency = Idempotency { past, ..Idempotency::new(IdempotencyKey::of_order(&debit)) };
    Pay { idempotency, all: false, debit }
}

fn asks(chain: &mut Chain, amount: u64) -> &'static str {
    chain.says(RIDER, derived(Past::Ask, debit(None, &[(BUS, amount)])))
}

/// As a till of rules 7 gives a fare back, or with a later number as its office refunds one.
fn returns(chain: &mut Chain, fare: &Fare, amount: u64, number: u16) -> &'static str {
    let since = Hour::of(Serial::start_of_refunds(fare.expiry()));
    numbered(chain, RIDER, refund(fare, amount, "", None).debit, number, since)
}

fn listing(count: u16, sum: u64, refund: Refund) -> Refund {
    Refund { earlier: Some(EarlierRefunds { count, sum: Amount(sum) }), ..refund }
}

/// wages-3: before the switch nothing can be sent that only looks safe.
#[test]
fn a_key_enters_no_block_before_the_switch_and_two_at_once_pay_once_after_it() {
    let mut all = opening_with(Rules::V5);
    let attempt = || entry_of(&by(RIDER, derived(Past::Checked, debit(None, &[(BUS, 100)]))));
    assert_eq!(all.a.rejection(attempt()), Rejected::Refused(wire::Refusal::NeedsUpgrade));
    upgrade(&mut all, Rules::V8);
    assert_eq!(
        Vec::from_iter(all.a.commit([attempt(), attempt()]).iter().map(|it| word(it.outcome))),
        ["paid", "repeated"]
    );
}

#[test]
fn an_order_from_before_the_switch_is_a_repeat_however_it_is_signed_and_a_new_one_that_is_checked_is_taken_at_once() {
    let mut all = opening_with(Rules::V7);
    let card = all.a.authorize(RIDER, card(500));
    assert_eq!(order(&mut all.a, 100, 0), "paid");
    let by_card = AccountOperation { nonce: once_only([0; 16]), ..by(CARD, debit(card, &[(BUS, 30)])).operation };
    all.a.commit([entry_of(&by_card.sign(key(CARD)))]);
    upgrade(&mut all, Rules::V8);
    let new = derived(Past::Checked, debit(None, &[(BUS, 101)]));
    assert_eq!([all.a.says(RIDER, new), asks(&mut all.a, 101)], ["paid", "repeated"]);

    move_rider(&mut all, 1);
    for (amount, past) in [(100, Past::Ask), (30, Past::Ask), (100, Past::Checked), (30, Past::Checked)] {
        assert_eq!(all.b.says(RIDER, derived(past, debit(None, &[(BUS, amount)]))), "repeated");
        assert_eq!(all.b.says(CARD, derived(past, debit(card, &[(BUS, amount)]))), "repeated");
        assert_eq!(all.b.says(STRANGER, derived(past, debit(None, &[(BUS, amount)]))), "not-authorized");
    }
    assert_eq!(all.b.says(RIDER, invoice("a key of its own", 100)), "paid");
}

#[test]
fn an_order_that_a_card_has_paid_before_the_switch_is_not_paid_again_once_that_card_is_closed() {
    for rules in [Rules::V6, Rules::V7] {
        let mut all = opening_with(rules);
        let card = all.a.authorize(RIDER, card(500));
        let paid = AccountOperation { nonce: once_only([0; 16]), ..by(CARD, debit(card, &[(BUS, 30)])).operation };
        assert_eq!(word(all.a.commit([entry_of(&paid.clone().sign(key(CARD)))])[0].outcome), "paid");
        assert_eq!(all.a.says(RIDER, AccountAction::Close(card)), "done");
        upgrade(&mut all, Rules::V8);
        let a = &mut all.a;
        assert_eq!([asks(a, 30), order_with(a, 30, once_since(Second::OF_KEYS, [0; 16]))], ["forgotten", "refused"]);

        let mut later = a.clone();
        later.live_until(seconds(402 * DAY));
        assert_eq!(asks(&mut later, 31), "paid");

        let entries = vec![Imported::of(&paid.sign(key(CARD)).into()).unwrap()];
        assert_eq!(a.says(RIDER, Import { entries, is_complete: true }), "done");
        assert_eq!([asks(a, 30), asks(a, 31)], ["repeated", "paid"]);
    }
}

/// The command of `054f3004` dates an order by the archive that it has searched, or to 1970 if it could not. If that is refused, it
/// asks the same date with a probe, and says "paid before" if that is denied as repeated.
#[test]
fn an_older_command_that_cannot_read_the_archive_pays_no_order_and_hears_that_it_may_have_been_paid() {
    let mut all = opening_with(Rules::V7);
    assert_eq!(order_with(&mut all.a, 100, [7; 16]), "paid", "as an SDK pays it");
    upgrade(&mut all, Rules::V8);
    let a = &mut all.a;
    for nonce in [Second::default(), Second::of(seconds(1))].map(|date| once_since(date, [0; 16])) {
        assert_eq!(order_with(a, 100, nonce), "refused");
        for (signer, under) in [(RIDER, None), (STRANGER, Some(NO_AUTHORIZATION))] {
            let sent = AccountOperation { nonce, ..by(signer, debit(under, &[(BUS, 100)])).operation };
            assert_eq!(word(a.commit([entry_of(&sent.sign(key(signer)))])[0].outcome), "forgotten");
        }
    }
    assert_eq!([0, 1].map(|it| order_with(a, 101, once_since(Second::OF_KEYS, [it; 16]))), ["paid", "refused"]);
}

/// That command searches a database that was left behind by a migration, and so lacks what an SDK has paid since.
#[test]
fn an_older_command_with_a_stale_archive_pays_no_order_again() {
    let mut all = opening_with(Rules::V7);
    let migrated_at = Second::of(all.a.tip().time());
    all.a.run_until(seconds(2));
    assert_eq!([100, 101].map(|it| order_with(&mut all.a, it, [7; 16])), ["paid"; 2], "as an SDK pays them");
    let before_the_switch = order_with(&mut all.a, 100, once_since(migrated_at, [0; 16]));
    upgrade(&mut all, Rules::V8);
    let with_not_before_now = order_with(&mut all.a, 101, once_only([0; 16]));
    for outcome in [before_the_switch, with_not_before_now] {
        fixtures::expected_failure("keys-2", "it is paid", || assert!(outcome == "refused", "it is {outcome}"));
    }
}

/// K1.
#[test]
fn an_order_by_its_nonce_and_the_same_with_a_key_exclude_each_other() {
    let mut a = open(A);
    assert_eq!([order(&mut a, 100, 0), asks(&mut a, 100), order(&mut a, 100, 1)], ["paid", "repeated", "refused"]);
    assert_eq!([asks(&mut a, 101), order(&mut a, 101, 0)], ["paid", "refused"]);
    assert_eq!([order(&mut a, OPENING, 0), order(&mut a, OPENING - 201, 0)], ["declined", "paid"]);
    let as_debit = AccountOperation { nonce: once_only([0; 16]), ..by(RIDER, debit(None, &[(BUS, 101)])).operation };
    assert_eq!(a.commit([entry_of(&as_debit.sign(key(RIDER)))])[0].outcome, Outcome::Denied(Denial::Repeated));
    assert_eq!((a.fingerprints().count(), a.kept()), (0, 3));
}

#[test]
fn debits_that_differ_only_in_the_total_that_they_expect_are_two_orders() {
    let mut all = opening_with(Rules::V7);
    assert_eq!(order(&mut all.a, 200, 0), "paid");
    upgrade(&mut all, Rules::V8);
    let a = &mut all.a;
    let [first, second] = [0, 1].map(|_| a.authorize(RIDER, mandate(900, &[BUS])));
    let orders = [(first, 0), (first, 200), (second, 0), (first, 200)];
    let ends = orders.map(|(under, total)| {
        a.says(OFFICE, derived(Past::Checked, Debit { expected: Some(Amount(total)), ..debit(under, &[(BUS, 200)]) }))
    });
    assert_eq!(ends, ["paid", "paid", "paid", "repeated"]);

    let (old, hold) = (derived(Past::Checked, debit(None, &[(BUS, 200)])), a.authorize(RIDER, hold(None, 100)));
    let expecting = Debit { authorization: Some(second), expected: Some(Amount(200)), ..old.debit.clone() };
    for debit in [expecting, Debit { authorization: Some(hold), close: true, ..old.debit.clone() }] {
        assert_eq!(a.says(OFFICE, Pay { debit, ..old.clone() }), "repeated", "it has the key of the old order");
    }
}

/// wages-5, and receipts-5 for what is paid from the switch on.
#[test]
fn where_the_fingerprints_may_lack_an_order_its_signer_or_its_owner_answers_for_the_past() {
    for rules in [Rules::V5, Rules::V6, Rules::V7] {
        let mut all = opening_with(rules);
        flood(&mut all.a, Fingerprints::MAX + 1);
        upgrade(&mut all, Rules::V8);
        let a = &mut all.a;
        assert_eq!([asks(a, 1), order_with(a, 1, once_since(Second::OF_KEYS, [0; 16]))], ["forgotten", "refused"]);
        assert_eq!(a.says(RIDER, invoice("a key of its own", 1)), "paid");
        assert_eq!([a.says(RIDER, derived(Past::Checked, debit(None, &[(BUS, 1)]))), asks(a, 1)], ["paid", "repeated"]);

        let mut later = a.clone();
        later.live_until(seconds(402 * DAY));
        assert_eq!(asks(&mut later, 2), "paid");

        let past = Transfer { nonce: once_only([0; 16]), ..transfer(RIDER, BUS, 3, 0) }.sign(key(RIDER)).into();
        assert_eq!(a.says(RIDER, Import { entries: vec![Imported::of(&past).unwrap()], is_complete: true }), "done");
        assert_eq!([asks(a, 2), asks(a, 3)], ["paid", "repeated"]);
    }
}

#[test]
fn a_payout_that_was_prepared_before_the_switch_is_not_prepared_again_and_an_older_office_stops() {
    let mut all = opening_with(Rules::V7);
    let named = |name: &str| Authorize { reference: name.parse().unwrap(), ..hold(None, 10) };
    assert_eq!(numbered(&mut all.a, RIDER, named("old"), 0, Hour::default()), "done");
    let (hold, a) = (all.a.rider().records.own[0].id, &mut all.a);
    let line = |total| Debit { expected: Some(Amount(total)), ..debit(hold, &[(BUS, 1)]) };
    assert_eq!(numbered(a, OFFICE, line(0), 0, Hour::NEVER), "paid");
    upgrade(&mut all, Rules::V8);

    let a = &mut all.a;
    let once = |name| {
        let idempotency = Idempotency { past: Past::Ask, ..Idempotency::new(IdempotencyKey::of_text(name)) };
        AuthorizeOnce { idempotency, terms: named(name) }
    };
    assert_eq!(["old", "new"].map(|name| a.says(RIDER, once(name))), ["repeated", "done"]);
    assert_eq!(a.says(STRANGER, once("old")), "not-authorized");
    assert_eq!(["old", "new"].map(|name| numbered(a, RIDER, named(name), 0, Hour::NEVER)), ["repeated", "forgotten"]);
    assert_eq!([0, 1].map(|it| numbered(a, OFFICE, line(it), it as u16, Hour::NEVER)), ["repeated", "forgotten"]);
    assert_eq!(a.says(OFFICE, line(1)), "paid");
}

fn refunded_twice_before_the_switch() -> Parties {
    let mut all = opening_with(Rules::V7);
    assert_eq!([0, 1].map(|number| returns(&mut all.a, &fare(0), 100, number)), ["paid"; 2]);
    upgrade(&mut all, Rules::V8);
    all
}

#[test]
fn refunds_from_before_the_switch_count_and_an_archive_cannot_hide_one() {
    let a = &mut refunded_twice_before_the_switch().a;
    let rest = |amount| refund(&fare(0), amount, "3", None);
    assert_eq!(
        [rest(50), listing(0, 0, rest(50)), listing(1, 100, rest(50))].map(|it| a.says(RIDER, it)),
        ["forgotten"; 3]
    );
    assert_eq!(a.send(RIDER, listing(2, 200, rest(51))).outcome, exceeds(200));
    assert_eq!([a.says(RIDER, listing(2, 200, rest(50))), a.says(RIDER, rest(50))], ["paid", "repeated"]);
    assert_eq!(a.send(RIDER, listing(2, 200, refund(&fare(0), 1, "4", None))).outcome, exceeds(250));
    assert_eq!(a.says(RIDER, refund(&fare(1), 250, "1", None)), "paid");

    assert_eq!(a.says(RIDER, Import { entries: Vec::new(), is_complete: true }), "done");
    assert_eq!(a.says(RIDER, refund(&fare(0), 200, "5", None)), "forgotten");
}

#[test]
fn older_refunds_that_are_both_listed_and_imported_count_once_and_those_that_are_only_imported_count_too() {
    let mut a = open(A);
    for (number, count, imported) in [(0, 0, 1), (1, 1, 2)] {
        let fare_id = *fare(number).id().0.first_chunk().unwrap();
        let subject = |it| RowSubject::Refund { fare: fare_id, key: [it; 6], amount: Amount(100), is_numbered: true };
        let entries = (1..=imported).map(|it| Imported { subject: subject(it), first: TransferId([it; 32]), days: 1 });
        assert_eq!(a.says(RIDER, Import { entries: entries.collect(), is_complete: false }), "done");
        let more = listing(count, 100, refund(&fare(number), 151, "late", None));
        assert_eq!(a.send(RIDER, more).outcome, exceeds(100 * u64::from(imported)));
    }
}

/// K13.
#[test]
fn a_fare_whose_refunds_may_be_forgotten_needs_its_merchant_to_reconcile_and_a_later_fare_does_not() {
    let mut all = opening_with(Rules::V7);
    flood_with(&mut all.a, Fingerprints::MAX + 1, Serial { since: Hour::NEVER, number: 0, tag: [0; 6] }.nonce());
    upgrade(&mut all, Rules::V8);
    let (a, full) = (&mut all.a, refund(&fare(0), 250, "1", None));
    assert_eq!([full.clone(), listing(0, 0, full.clone())].map(|it| a.says(RIDER, it)), ["gap"; 2]);
    assert_eq!(returns(a, &fare(0), 250, 0), "forgotten");
    let later = Fare::Transfer(Transfer { expiry: seconds(600), ..transfer(TRAM, RIDER, 9, 0) });
    assert_eq!(a.says(RIDER, refund(&later, 9, "1", None)), "paid");
    assert_eq!(a.says(RIDER, Import { entries: Vec::new(), is_complete: true }), "done");
    assert_eq!(a.says(RIDER, full), "paid");
}

/// kiosks-5.
#[test]
fn a_refund_is_not_paid_again_as_4eb78bfe_signs_it() {
    let mut a = open(A);
    let till = a.authorize(RIDER, card(900));
    let again = |number, total| Debit { expected: Some(Amount(total)), ..refund(&fare(number), 100, "", till).debit };
    assert_eq!(a.says(CARD, refund(&fare(0), 100, "late", till)), "paid");
    assert_eq!(numbered(&mut a, CARD, Debit { expected: None, ..again(1, 0) }, 0, Hour::default()), "paid");
    assert_eq!([0, 1].map(|fare| a.says(CARD, again(fare, 200))), ["forgotten"; 2]);
    assert_eq!([STRANGER, CARD].map(|signer| a.says(signer, again(2, 200))), ["not-authorized", "paid"]);
    assert_eq!(a.says(STRANGER, again(0, 300)), "not-authorized");
}

/// refunds-x1.
#[test]
fn an_older_till_still_gives_fares_back_and_none_that_has_had_a_refund() {
    let a = &mut refunded_twice_before_the_switch().a;
    let unused = |number, amount| Refund::new(fare(number), Amount(amount), IdempotencyKey::UNUSED, None);
    assert_eq!(numbered(a, STRANGER, unused(1, 250).debit, Serial::PROBE, Hour::NEVER), "repeated");
    assert_eq!([returns(a, &fare(0), 50, 0), returns(a, &fare(0), 50, 2)], ["repeated", "forgotten"]);

    assert_eq!([returns(a, &fare(1), 100, 0), returns(a, &fare(1), 100, 0)], ["paid", "repeated"]);
    assert_eq!([a.says(RIDER, unused(1, 100)), a.says(RIDER, unused(1, 150))], ["repeated", "key-reused"]);
    let more = refund(&fare(1), 151, "late", None);
    assert_eq!([more.clone(), listing(1, 100, more)].map(|it| a.send(RIDER, it).outcome), [exceeds(100); 2]);

    assert_eq!([a.says(RIDER, refund(&fare(2), 1, "late", None)), returns(a, &fare(2), 250, 0)], ["paid", "repeated"]);
    a.live_until(seconds(92 * DAY));
    a.commit_at(seconds(7200), []);
    assert_eq!((a.kept(), [1, 2].map(|it| returns(a, &fare(it), 250, 0))), (0, ["forgotten"; 2]));
    assert_eq!(numbered(a, RIDER, unused(1, 250).debit, 0, Hour::NEVER), "forgotten", "as a till signs a young fare's");
}
