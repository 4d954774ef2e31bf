//! I1 to I7, P18 and C1 to C5: the operations and the denials that rules 8 added.

use crate::forge::*;
use crate::operations::{CARD, hold, operation, receipt, split};
use crate::receipts::paid;
use protocol::fixtures::{self, address, wallet};
use protocol::*;

fn key(days: u16, past: Past) -> Idempotency {
    Idempotency { key: IdempotencyKey::of_text("invoice é-17"), days, past }
}

fn pay() -> Pay {
    Pay { idempotency: key(400, Past::Ask), all: false, debit: split() }
}

fn cash_out(amount: u64) -> Pay {
    Pay { idempotency: key(1, Past::None), all: true, debit: fixtures::debit(None, &[(address(1), amount)]) }
}

/// By wallet 1, which gave `payee` 250.
fn debit_to(payee: Address) -> Fare {
    Fare::Operation(fixtures::operation(address(1), wallet(1).public(), fixtures::debit(None, &[(payee, 250)]), 2))
}

fn refund(fare: Fare) -> Refund {
    Refund::new(fare, Amount(100), IdempotencyKey::of_text("late train"), Some(CARD))
}

fn import(count: usize) -> Import {
    let entry = Imported::of(&operation(pay()).sign(&wallet(3)).into()).unwrap();
    Import { entries: vec![entry; count], is_complete: false }
}

fn daily() -> Authorize {
    Authorize { period_s: 86_400, ..fixtures::card(wallet(4).public(), 900) }
}

/// One of each kind, with its outcome if it succeeds.
fn kinds() -> Vec<(&'static str, AccountAction, Outcome)> {
    let (is_paid, done, new) = (paid(SHARD, 5).outcome, Outcome::Done, wallet(4).public());
    let (network, expiry) = (genesis().network, fixtures::START);
    let (payer, payee, reference) = (address(1), address(0), Reference::default());
    let transfer = Transfer { network, payer, payee, amount: Amount(250), expiry, nonce: [7; 16], reference };
    let earlier = Some(EarlierRefunds { count: 1, sum: Amount(30) });
    let freeze = ChangeControl { change: ControlChange::SetFrozen(true), reference: "case é-881".parse().unwrap() };
    let mandate = Authorize { payees: vec![address(1)], ..daily() };
    vec![
        ("a card of the owner's", daily().into(), done),
        ("a mandate", mandate.into(), done),
        ("a keyed split", pay().into(), is_paid),
        ("a cash-out", cash_out(700).into(), is_paid),
        ("a cash-out of nothing", cash_out(0).into(), Outcome::Declined),
        ("a keyed hold", AuthorizeOnce { idempotency: key(7, Past::Checked), terms: hold() }.into(), done),
        ("a refund of a transfer", refund(Fare::Transfer(transfer)).into(), is_paid),
        ("a refund of a debit", Refund { earlier, ..refund(debit_to(address(0))) }.into(), is_paid),
        ("an import of sixteen", import(16).into(), done),
        ("the end of an import", Import { is_complete: true, ..import(0) }.into(), done),
        ("a new key", ControlChange::SetKey { key: new, keeps: false }.into(), done),
        ("a new key that keeps cards", ControlChange::SetKey { key: new, keeps: true }.into(), done),
        ("a controller", ControlChange::SetController(Some(new)).into(), done),
        ("no controller", ControlChange::SetController(None).into(), done),
        ("a freeze", freeze.into(), done),
        ("the end of a freeze", ControlChange::SetFrozen(false).into(), done),
        ("a mandate's new key", ControlChange::SetMandateKey { mandate: CARD, key: new }.into(), done),
        ("a card whose day starts at 23:59", daily().shifted(1439), done),
    ]
}

/// Each with its name and its verdict.
pub fn actions() -> Vec<(&'static str, &'static str, AccountAction)> {
    let (weak, good) = (PublicKey([0; 32]), refund(debit_to(address(0))));
    let of_a_hold = Fare::Operation(fixtures::operation(address(1), wallet(1).public(), hold(), 2));
    let bad = [
        ("a key for no days", "BadTerms", Pay { idempotency: key(0, Past::None), ..pay() }.into()),
        ("a key for 401 days", "BadTerms", Pay { idempotency: key(401, Past::None), ..pay() }.into()),
        (
            "a hold's key for no days",
            "BadTerms",
            AuthorizeOnce { idempotency: key(0, Past::None), terms: hold() }.into(),
        ),
        ("a keyed payment of nothing", "ZeroAmount", Pay { all: false, ..cash_out(0) }.into()),
        ("a cash-out to several", "BadTerms", Pay { all: true, ..pay() }.into()),
        ("a refund of another's fare", "BadTerms", refund(debit_to(address(2))).into()),
        ("a refund of a hold", "Malformed", refund(of_a_hold).into()),
        ("a refund to a stranger", "BadTerms", with(&good, |it| it.debit.legs[0].payee = address(2)).into()),
        (
            "a refund with another reference",
            "BadTerms",
            with(&good, |it| it.debit.legs[0].reference = Reference::default()).into(),
        ),
        ("a refund of two legs", "BadTerms", with(&good, |it| it.debit.legs.push(it.debit.legs[0].clone())).into()),
        ("a refund of nothing", "ZeroAmount", with(&good, |it| it.debit.legs[0].amount = Amount::ZERO).into()),
        ("an import of nothing", "BadTerms", import(0).into()),
        ("an import of seventeen", "Malformed", import(17).into()),
        ("an import for no days", "BadTerms", with(&import(1), |it| it.entries[0].days = 0).into()),
        ("a weak new key", "WeakKey", ControlChange::SetKey { key: weak, keeps: false }.into()),
        ("a weak controller", "WeakKey", ControlChange::SetController(Some(weak)).into()),
        ("a mandate's weak key", "WeakKey", ControlChange::SetMandateKey { mandate: CARD, key: weak }.into()),
        ("a shift of a whole period", "BadTerms", daily().shifted(1440)),
    ];
    kinds().into_iter().map(|(name, action, _)| (name, "ok", action)).chain(bad).collect()
}

/// All are true.
pub fn receipts() -> Vec<(String, OperationReceipt)> {
    let mut all = Vec::new();
    for (name, action, success) in kinds() {
        let ends =
            [("", success), (", expired", Outcome::Expired), (", denied", Outcome::Denied(Denial::NotAuthorized))];
        all.extend(ends.map(|(end, it)| (format!("{name}{end}"), receipt(action.clone(), it, PayerBalance::Withheld))));
    }
    let denied = |(why, balance): (Denial, _)| receipt(pay(), Outcome::Denied(why), balance);
    all.push(("a repeat that names the first".into(), denied(Denial::repeat_of(CARD))));
    let plain = [Denial::KeyReused, Denial::ExceedsFare(Amount(130)), Denial::TooOld, Denial::TooManyKeys];
    let plain = plain.into_iter().chain([Denial::Gap, Denial::Frozen, Denial::NotController]);
    all.extend(plain.map(|why| (why.word().into(), denied((why, PayerBalance::Withheld)))));
    all
}
