//! I4, block by block. The rider's account stands for the merchant's here, and the tram's for a rider's.

use crate::authorizations::*;
use crate::authorized_moves::move_rider;
use crate::handovers::{Parties, RIDER};
use crate::keys::*;
use crate::network::*;
use protocol::fixtures;
use protocol::*;
use ridgeline_chain::Rejected;

pub fn fare(number: u64) -> Fare {
    Fare::Transfer(transfer(TRAM, RIDER, 250, number))
}

pub fn refund(fare: &Fare, amount: u64, key: &str, under: impl Into<Option<OperationId>>) -> Refund {
    Refund::new(fare.clone(), Amount(amount), IdempotencyKey::of_text(key), under.into())
}

pub fn exceeds(refunded: u64) -> Outcome {
    Outcome::Denied(Denial::ExceedsFare(Amount(refunded)))
}

#[test]
fn a_fare_s_refunds_stay_within_it_whoever_signs_and_each_key_pays_once() {
    let mut a = open(A);
    let (till, fare) = (a.authorize(RIDER, card(900)), fare(0));
    let first = a.send(CARD, refund(&fare, 100, "late", till));
    assert_eq!(a.send(RIDER, refund(&fare, 100, "late", None)).first(), Some(first.id));
    assert_eq!(a.says(RIDER, refund(&fare, 99, "late", None)), "key-reused");
    assert_eq!(a.send(RIDER, refund(&fare, 151, "dirty", None)).outcome, exceeds(100));
    assert_eq!(a.says(RIDER, refund(&fare, 150, "dirty", None)), "paid");
    assert_eq!(a.send(CARD, refund(&fare, 1, "more", till)).outcome, exceeds(250));
    assert_eq!(a.send(CARD, refund(&fare, 100, "late", till)).first(), Some(first.id));
    assert_eq!(["late", "more"].map(|key| a.says(STRANGER, refund(&fare, 100, key, None))), ["not-authorized"; 2]);

    assert_eq!(a.says(RIDER, refund(&self::fare(1), 250, "late", None)), "paid", "a key belongs to its fare");
    assert_eq!((a.says(RIDER, invoice("late", 1)), a.funds().0), ("paid", OPENING - 501));
}

#[test]
fn a_merchant_refunds_only_its_own_legs_and_may_empty_its_account_by_that() {
    let mut a = open(A);
    let split = debit(Some(TransferId([7; 32])), &[(RIDER, 600), (BUS, 50), (RIDER, 400)]);
    let fare = Fare::Operation(fixtures::operation(address(TRAM), key(CARD).public(), keyed("ride", split), 0));
    assert_eq!(a.send(RIDER, refund(&fare, 1001, "1", None)).outcome, exceeds(0));
    assert_eq!((a.says(RIDER, refund(&fare, 1000, "1", None)), a.funds()), ("paid", (0, 0)));
    assert_eq!(a.says(RIDER, refund(&fare, 1000, "1", None)), "repeated");
}

#[test]
fn a_refund_that_is_not_of_its_fare_is_invalid() {
    let (a, good) = (open(A), refund(&fare(0), 1, "1", None));
    let changed = |change: &dyn Fn(&mut Vec<Leg>)| {
        let mut refund = good.clone();
        change(&mut refund.debit.legs);
        refund
    };
    let of_refund = Fare::Operation(
        by(RIDER, Refund::new(Fare::Transfer(transfer(RIDER, RIDER, 9, 0)), Amount(1), good.key, None)).operation,
    );
    let nested = refund(&of_refund, 1, "1", None);
    assert!(codec::decode::<Refund>(&codec::encode(&nested)).is_err());
    for bad in [
        changed(&|legs| legs[0].payee = address(BUS)),
        changed(&|legs| legs[0].reference = Reference::default()),
        changed(&|legs| legs.push(legs[0].clone())),
        refund(&Fare::Transfer(transfer(TRAM, BUS, 250, 0)), 1, "1", None),
        nested,
    ] {
        let why = a.rejection(entry_of(&by(RIDER, bad)));
        assert_eq!(why, Rejected::Invalid(Invalid::BadTerms));
    }
}

#[test]
fn a_fare_has_a_bounded_number_of_refunds_and_none_before_its_time() {
    let mut a = open(A);
    let dear = Fare::Transfer(transfer(TRAM, RIDER, 900, 0));
    let all = (0..=Row::MAX_OF_FARE).map(|it| entry_of(&by(RIDER, refund(&dear, 1, &it.to_string(), None))));
    let words = Vec::from_iter(a.commit(all).iter().map(|it| word(it.outcome)));
    assert_eq!(words, [vec!["paid"; Row::MAX_OF_FARE], vec!["too-many-keys"]].concat());
    assert_eq!(restore(A, &parts(&a)).unwrap().says(RIDER, refund(&dear, 1, "200", None)), "repeated");

    let future = Fare::Transfer(Transfer { expiry: seconds(2 * DAY), ..transfer(TRAM, RIDER, 9, 0) });
    assert_eq!(a.says(RIDER, refund(&future, 1, "1", None)), "not-permitted");
}

#[test]
fn a_fare_is_too_old_after_90_days_but_not_by_clocks_that_only_jump() {
    let mut a = open(A);
    a.commit_at(seconds(200 * DAY), []);
    assert_eq!(a.says(RIDER, refund(&fare(0), 1, "1", None)), "paid");
    a.live_until(seconds(90 * DAY));
    assert_eq!(a.send(RIDER, refund(&fare(0), 250, "2", None)).outcome, exceeds(1));
    a.live_until(seconds(91 * DAY));
    assert_eq!((a.kept(), [0, 1].map(|it| a.says(RIDER, refund(&fare(it), 1, "1", None)))), (0, ["too-old"; 2]));
}

#[test]
fn a_refund_that_wrong_clocks_have_swept_stays_too_old_after_they_return_also_in_the_next_shard() {
    let mut all = Parties::new();
    assert_eq!(all.a.says(RIDER, refund(&fare(0), 250, "1", None)), "paid");
    all.a.live_until(seconds(365 * DAY));
    all.a.commit_at(seconds(7200), []);
    assert_eq!((all.a.kept(), all.a.says(RIDER, refund(&fare(0), 250, "1", None))), (0, "too-old"));

    resume(&mut all.a, &mut all.governance);
    move_rider(&mut all, 1);
    all.b.commit_at(seconds(7200), []);
    assert_eq!(all.b.says(RIDER, refund(&fare(0), 250, "1", None)), "too-old");
    all.b.live_until(seconds(DAY));
    let next_day = Fare::Transfer(Transfer { expiry: seconds(DAY), ..transfer(TRAM, RIDER, 9, 0) });
    assert_eq!(all.b.says(RIDER, refund(&next_day, 9, "1", None)), "paid");
}
