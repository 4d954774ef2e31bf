//! The part of `vectors.json` that pins what rules 8 added.

use crate::samples::*;
use crate::vectors::{hashed, signed, table};
use ridgeline_protocol::fixtures::{self, START, address, wallet};
use ridgeline_protocol::*;
use serde_json::{Value, json};

const CARD: OperationId = TransferId([0xc0; 32]);
const TEXT: &str = "invoice é-17";

fn split() -> Debit {
    let mut debit = fixtures::debit(Some(CARD), &[(address(1), 200), (address(3), 0), (address(4), 50)]);
    debit.legs[0].reference = "ride-1".parse().unwrap();
    debit
}

fn hold() -> Authorize {
    let terms = fixtures::card(wallet(2).public(), 900);
    Authorize { card: Some(CARD), payees: vec![address(1)], reserve: true, until: START, ..terms }
}

fn idempotency(days: u16, past: Past) -> Idempotency {
    Idempotency { key: IdempotencyKey::of_text(TEXT), days, past }
}

fn cash_out() -> Pay {
    Pay { idempotency: idempotency(1, Past::None), all: true, debit: fixtures::debit(None, &[(address(1), 0)]) }
}

fn operation(account: u64, action: impl Into<AccountAction>) -> AccountOperation {
    let operation = fixtures::operation(address(account), wallet(2).public(), action, 7);
    assert_eq!(operation.check_form(operation.network), Ok(()));
    operation
}

fn pay() -> AccountOperation {
    operation(0, Pay { idempotency: idempotency(400, Past::Ask), all: false, debit: split() })
}

fn refund() -> AccountOperation {
    let refund = Refund::new(Fare::Operation(pay()), Amount(100), IdempotencyKey::of_text(TEXT), Some(CARD));
    operation(1, Refund { earlier: Some(EarlierRefunds { count: 1, sum: Amount(30) }), ..refund })
}

fn operations() -> Value {
    let sign = |it: AccountOperation| signed(Domain::Operation, &it, &wallet(2), it.clone().sign(&wallet(2)).signature);
    let unused = Refund::new(Fare::Transfer(transfer().transfer), Amount(250), IdempotencyKey::UNUSED, None);
    let entries = [pay(), refund()].map(|it| Imported::of(&it.sign(&wallet(2)).into()).unwrap()).into();
    json!({
        "pay": sign(pay()),
        "pay_all": sign(operation(0, cash_out())),
        "hold_once": sign(operation(0, AuthorizeOnce { idempotency: idempotency(7, Past::Checked), terms: hold() })),
        "refund_of_a_transfer": sign(operation(1, unused)),
        "refund_of_a_debit": sign(refund()),
        "import": sign(operation(0, Import { entries, is_complete: true })),
        "set_key": sign(operation(0, ControlChange::SetKey { key: wallet(3).public(), keeps: true })),
        "set_controller": sign(operation(0, ControlChange::SetController(Some(wallet(4).public())))),
        "set_no_controller": sign(operation(0, ControlChange::SetController(None))),
        "freeze": sign(operation(0, ChangeControl { change: ControlChange::SetFrozen(true), reference: TEXT.parse().unwrap() })),
        "set_mandate_key": sign(operation(0, ControlChange::SetMandateKey { mandate: CARD, key: wallet(3).public() })),
        "shifted_card": sign(operation(0, Authorize { period_s: 86_400, ..fixtures::card(wallet(3).public(), 900) }.shifted(480))),
    })
}

fn settlements() -> Value {
    let denied = |(why, balance)| Settlement { outcome: Outcome::Denied(why), balance, ..settlement() };
    let plainly = |why| denied((why, PayerBalance::Withheld));
    let repeat = denied(Denial::repeat_of(pay().id()));
    assert_eq!(repeat.first(), Some(pay().id()));
    table([
        ("repeated", plainly(Denial::Repeated)),
        ("forgotten", plainly(Denial::Forgotten)),
        ("repeat_of_pay", repeat),
        ("key_reused", plainly(Denial::KeyReused)),
        ("exceeds_fare_130", plainly(Denial::ExceedsFare(Amount(130)))),
        ("too_old", plainly(Denial::TooOld)),
        ("too_many_keys", plainly(Denial::TooManyKeys)),
        ("gap", plainly(Denial::Gap)),
        ("frozen", plainly(Denial::Frozen)),
        ("not_controller", plainly(Denial::NotController)),
    ])
}

pub fn vectors() -> Value {
    let order = |debit: Debit| {
        let covered = (Vec::from_iter(debit.paying_legs()), debit.authorization.filter(|_| debit.close));
        let hash = hashed(Domain::OrderKey, &covered, Hash::of(Domain::OrderKey, &covered));
        json!({ "hash": hash, "key": IdempotencyKey::of_order(&debit) })
    };
    let written = [pay(), refund()].into_iter().flat_map(|it| Row::written_by((&it).into(), START, Rules::V8));
    let rows = Vec::from_iter(written.chain([Row::gap(Bucket::new(9), START)]));
    let control = Control { key: wallet(3).public(), controller: Some(wallet(4).public()), is_frozen: true };
    let paths = Vec::from_iter(rows.iter().map(|row| format!("{:016x}", row.path())));
    json!({
        "keys": {
            "of_text": { "text": TEXT, "key": IdempotencyKey::of_text(TEXT) },
            "of_order": order(split()),
            "of_capture": order(Debit { close: true, ..split() }),
        },
        "terms": {
            "of_pay": Terms::of_debit(&split()),
            "of_pay_all": cash_out().terms(),
            "of_hold_once": Terms::of_authorization(&hold()),
        },
        "operations": operations(),
        "settlements": settlements(),
        "authorizations": table([("key_deposit_of_12_rows", Authorization::key_deposit(12).unwrap()), ("control", control.record(address(0)).unwrap())]),
        "paths_of_rows": paths,
        "stream_entries": table([("rows", StreamEntry::Parcel(Box::new(Parcel::Rows { rows, swept: Day(20_000) })))]),
    })
}

#[test]
fn a_settlement_is_no_larger_for_naming_the_first_payment() {
    assert_eq!(size_of::<Settlement>(), 112);
}
