//! C1 to C5, P11 and P13, block by block.

use crate::authorizations::*;
use crate::handovers::RIDER;
use crate::network::*;
use protocol::AccountAction::Close;
use protocol::ControlChange::{SetController, SetFrozen, SetKey, SetMandateKey};
use protocol::fixtures::{self, START};
use protocol::*;
use ridgeline_chain::Chain;

const ISSUER: Wallet = (B, 2);
const NEW: Wallet = (B, 3);

fn set_key(to: Wallet, keeps: bool) -> ControlChange {
    SetKey { key: key(to).public(), keeps }
}

fn controlled() -> Chain {
    let mut a = open(A);
    assert_eq!(a.run(RIDER, SetController(Some(key(ISSUER).public()))), "done");
    a
}

/// By the key that is the rider's address. Returns the outcome, and the balance as that key sees it.
fn plain_fare(a: &mut Chain, nonce: [u8; 16]) -> (&'static str, Option<Amount>) {
    let (payer, payee, expiry) = (address(RIDER), address(BUS), START + DEFAULT_LIFETIME);
    let (network, reference) = (fixtures::NETWORK, "ride".parse().unwrap());
    let signed = Transfer { network, payer, payee, amount: Amount(1), nonce, reference, expiry }.sign(key(RIDER));
    let settlement = a.commit([Entry::Transfer(signed.clone())])[0];
    assert_ne!(settlement.balance, PayerBalance::Withheld, "that would mean that it was paid before");
    (word(settlement.outcome), settlement.balance.open(&signed.signature))
}

#[test]
fn a_replaced_key_neither_pays_nor_learns_the_balance() {
    let mut a = open(A);
    let (card, own_hold) = (a.authorize(RIDER, card(500)), Authorize { key: key(RIDER).public(), ..hold(None, 50) });
    let (mandate, own_hold) = (a.authorize(RIDER, mandate(500, &[BUS])), a.authorize(RIDER, own_hold));
    assert_eq!(a.run(STRANGER, set_key(STRANGER, false)), "not-authorized");
    assert_eq!(a.run(RIDER, set_key(NEW, false)), "done");

    assert_eq!(plain_fare(&mut a, [1; 16]), ("declined", None));
    assert_eq!(plain_fare(&mut a, once_only([2; 16])), ("declined", None));
    assert_eq!(plain_fare(&mut a, once_since(Second::OF_KEYS, [4; 16])), ("declined", None));
    for (signer, under) in [(RIDER, None), (CARD, Some(card)), (OFFICE, Some(mandate)), (RIDER, Some(own_hold))] {
        assert_eq!(a.run(signer, debit(under, &[(BUS, 1)])), "not-authorized");
    }
    assert_eq!(a.run(RIDER, set_key(RIDER, false)), "not-authorized");
    assert_eq!(a.run(NEW, Debit { close: true, ..debit(own_hold, &[(BUS, 50)]) }), "paid");
    assert_eq!(a.run(NEW, debit(None, &[(BUS, OPENING - 54)])), "declined", "the account would cease to exist");
    assert_eq!(a.run(NEW, debit(None, &[(BUS, OPENING - 55)])), "paid");
    assert_eq!(a.run(NEW, Close(a.rider().records.own[0].id)), "not-overdue");

    assert_eq!(a.run(NEW, set_key(RIDER, false)), "done");
    assert_eq!(plain_fare(&mut a, [3; 16]), ("paid", Some(Amount(4))));
}

#[test]
fn only_a_controller_changes_control_once_it_is_named() {
    assert_eq!(open(A).run(RIDER, SetFrozen(true)), "not-controller");
    let mut a = controlled();
    let (card, mandate) = (a.authorize(RIDER, card(500)), a.authorize(RIDER, mandate(500, &[BUS])));
    let rekey = |mandate| SetMandateKey { mandate, key: key(TRAM).public() };
    for change in [set_key(NEW, false), SetController(None), SetFrozen(true), rekey(mandate)] {
        assert_eq!([RIDER, CARD].map(|it| a.run(it, change)), ["not-controller", "not-authorized"]);
    }
    assert_eq!(a.run(ISSUER, debit(None, &[(BUS, 1)])), "not-authorized");
    assert_eq!([card, mandate].map(|it| a.run(ISSUER, rekey(it))), ["not-authorized", "done"]);
    assert_eq!([OFFICE, TRAM].map(|it| a.run(it, debit(mandate, &[(BUS, 1)]))), ["not-authorized", "paid"]);
    assert_eq!(a.run(ISSUER, set_key(NEW, true)), "done");
    assert_eq!(a.run(CARD, debit(card, &[(BUS, 1)])), "paid");
    assert_eq!(a.run(ISSUER, SetController(Some(key(STRANGER).public()))), "done");
    assert_eq!([ISSUER, STRANGER].map(|it| a.run(it, SetFrozen(true))), ["not-authorized", "done"]);
    assert_eq!(a.run(STRANGER, SetController(None)), "not-controller", "nobody could unfreeze it");
}

#[test]
fn a_frozen_account_pays_only_the_holds_that_others_have() {
    let mut a = controlled();
    let (card, mandate) = (a.authorize(RIDER, card(500)), a.authorize(RIDER, mandate(500, &[BUS])));
    let ride = a.authorize(CARD, hold(Some(card), 100));
    let own_hold = a.authorize(RIDER, Authorize { key: key(RIDER).public(), ..hold(None, 50) });
    assert_eq!(a.run(ISSUER, SetFrozen(true)), "done");

    assert_eq!(plain_fare(&mut a, [1; 16]), ("declined", None));
    let why = |a: &mut Chain, entry| a.commit([entry]).iter().map(|it| (it.outcome, it.denial())).next().unwrap();
    let frozen = (Outcome::Declined, Some(Denial::Frozen));
    let order = Transfer { nonce: once_only([3; 16]), ..transfer(RIDER, BUS, 1, 0) };
    assert_eq!([pay(RIDER, BUS, 1, 0), signed(&order)].map(|it| why(&mut a, it)), [frozen; 2]);
    assert_eq!(why(&mut a, pay(BUS, RIDER, OPENING + 1, 0)), (Outcome::Declined, None));
    for (signer, under) in [(RIDER, None), (CARD, Some(card)), (OFFICE, Some(mandate)), (RIDER, Some(own_hold))] {
        let (debit, idempotency) = (debit(under, &[(BUS, 1)]), Idempotency::new(IdempotencyKey::of_text("7")));
        assert_eq!(why(&mut a, entry_of(&by(signer, debit.clone()))), frozen);
        assert_eq!(a.run(signer, Pay { idempotency, all: false, debit }), "frozen");
    }
    assert_eq!(a.run(CARD, hold(Some(card), 1)), "declined");
    assert_eq!(a.run(OFFICE, Debit { close: true, ..debit(ride, &[(BUS, 60)]) }), "paid");
    a.commit([signed(&transfer(BUS, RIDER, 7, 0))]);
    assert_eq!(a.funds().0, OPENING - 53);

    assert_eq!(a.run(ISSUER, SetFrozen(false)), "done");
    assert_eq!((a.run(CARD, debit(card, &[(BUS, 1)])), plain_fare(&mut a, [2; 16]).0), ("paid", "paid"));
}

#[test]
fn a_rider_who_controls_its_own_account_cannot_take_or_stop_an_operators_hold() {
    let mut a = controlled();
    let ride = a.authorize(RIDER, hold(None, 100));
    for change in [set_key(OFFICE, false), SetFrozen(true)] {
        assert_eq!(a.run(ISSUER, change), "done");
    }
    assert_eq!(a.run(OFFICE, debit(ride, &[(BUS, 1)])), "paid");
    assert_eq!(a.run(ISSUER, set_key(NEW, false)), "done");
    assert_eq!([NEW, ISSUER].map(|it| a.run(it, Close(ride))), ["not-overdue", "not-authorized"]);
    assert_eq!(a.run(OFFICE, debit(ride, &[(BUS, 99)])), "paid");
}

#[test]
fn a_hold_gives_its_limit_back_only_on_the_local_day_of_its_making() {
    let mut a = open(A);
    let minute = START.0 / 60_000_000 + 1;
    let (midnight, terms) = (Time(minute * 60_000_000), Authorize { period_s: 86_400, ..card(100) });
    assert_eq!(a.run(RIDER, terms.shifted((minute % (24 * 60)) as u16)), "done");
    let card = a.rider().records.own[0].id;
    let left = |a: &Chain, time| a.rider().records.own[0].remaining(time).0;
    let [released, captured, late] = [30, 30, 40].map(|limit| a.authorize(CARD, hold(Some(card), limit)));
    assert_eq!([Time(midnight.0 - 1), midnight].map(|it| left(&a, it)), [0, 100]);
    assert_eq!(a.run(OFFICE, Close(released)), "done");
    assert_eq!(a.run(OFFICE, debit(captured, &[(BUS, 4)])), "paid");
    assert_eq!(a.run(OFFICE, Debit { close: true, ..debit(captured, &[(BUS, 2)]) }), "paid");
    assert_eq!(left(&a, START), 54);

    let next_day = [by_at(midnight, CARD, debit(card, &[(BUS, 70)])), by_at(midnight, OFFICE, Close(late))];
    assert!(a.commit_at(midnight, next_day.each_ref().map(entry_of)).iter().all(|it| it.outcome.is_success()));
    assert_eq!(left(&a, midnight), 30);
}
