//! The part of `vectors.json` that pins what format 5 added. Whole receipts and readings are in the client's `verdicts.json`.

use crate::samples::*;
use crate::vectors::{hashed, signed, table};
use ridgeline_protocol::fixtures::{self, START, address, wallet};
use ridgeline_protocol::*;
use serde_json::{Value, json};

const READER: Roles = Roles { read: true, follow: false };

fn record() -> Authorization {
    Authorization {
        id: TransferId([0xc1; 32]),
        key: wallet(2).public(),
        payees: Authorization::bind(&[address(1)]),
        limit: Amount(900),
        period_s: 86_400,
        until: START,
        reserve: false,
        card: Some(TransferId([0xc0; 32])),
        total: Amount(300),
        period: 20_819,
        used: Amount(200),
    }
}

fn operations() -> Value {
    let Authorization { id, key, card, .. } = record();
    let sign = |action: AccountAction| {
        let operation = fixtures::operation(address(0), key, action, 7);
        signed(Domain::Operation, &operation, &wallet(2), operation.clone().sign(&wallet(2)).signature)
    };
    let (payees, reference) = (vec![address(1)], "é".repeat(32).parse().unwrap());
    let hold = Authorize { card, payees, reference, reserve: true, until: START, ..fixtures::card(key, 900) };
    let split = fixtures::debit(Some(id), &[(address(1), 200), (address(3), 0)]);
    json!({
        "card": sign(Authorize { period_s: 86_400, ..fixtures::card(key, 2000) }.into()),
        "hold": sign(hold.into()),
        "capture": sign(Debit { expected: Some(Amount(300)), close: true, ..split }.into()),
        "close": sign(AccountAction::Close(id)),
    })
}

fn settlements() -> Value {
    let balance = PayerBalance::sealed(Amount(9_750), &Pad::of(&transfer().signature));
    let sealed = |outcome| Settlement { outcome, balance, ..settlement() };
    let withheld = |outcome| Settlement { outcome, balance: PayerBalance::Withheld, ..settlement() };
    let denied = |why| withheld(Outcome::Denied(why));
    table([
        ("paid", sealed(settlement().outcome)),
        ("declined", sealed(Outcome::Declined)),
        ("expired", sealed(Outcome::Expired)),
        ("paid_without_balance", withheld(settlement().outcome)),
        ("declined_without_balance", withheld(Outcome::Declined)),
        ("expired_without_balance", withheld(Outcome::Expired)),
        ("done", withheld(Outcome::Done)),
        ("not_authorized", denied(Denial::NotAuthorized)),
        ("not_permitted", denied(Denial::NotPermitted)),
        ("lapsed", denied(Denial::Lapsed)),
        ("wrong_payees", denied(Denial::WrongPayees)),
        ("unexpected_total", denied(Denial::UnexpectedTotal)),
        ("over_limit", denied(Denial::OverLimit)),
        ("too_many", denied(Denial::TooMany)),
        ("not_overdue", denied(Denial::NotOverdue)),
    ])
}

fn stream_entries() -> Value {
    let key = fixtures::access_key().public();
    let (order, confirmation) = (|it| StreamEntry::Order(Box::new(it)), |it| StreamEntry::Confirmation(Box::new(it)));
    table([
        ("rules", order(Order::Rules(Rules::V5))),
        ("roles", order(Order::Roles(RoleTable::from_iter([(key, READER)])))),
        ("suspend", order(Order::Suspend { is_suspended: true, decision: 9 })),
        ("operators", order(Order::Operators(Operators { keys: vec![key], threshold: 1 }))),
        ("switched", confirmation(Confirmation::Switched(Rules::V5))),
        ("mark", confirmation(Confirmation::Mark)),
        ("suspended", confirmation(Confirmation::Suspended { decision: 9 })),
        ("authorizations", StreamEntry::Parcel(Box::new(Parcel::Authorizations(vec![(address(0), vec![record()])])))),
    ])
}

fn actions() -> Value {
    let (key, member) = (fixtures::access_key().public(), committee(0).members[0].clone());
    table([
        ("upgrade", Action::Upgrade { rules: Rules::V5 }),
        ("set_roles", Action::SetRoles { key, roles: READER }),
        ("grant_access_with", Action::GrantAccessWith { key, roles: READER }),
        ("suspend", Action::Suspend),
        ("reopen", Action::Reopen),
        ("short_muster", Action::ShortMuster { waiting: vec![(PEER, Seat::new(2), fixtures::PROCESS.id)] }),
        ("add_standbys", Action::AddStandbys { standbys: vec![(member, Some("north".into()))] }),
    ])
}

pub fn vectors() -> Value {
    let roles = genesis().directory.access_keys.iter().map(|&key| (key, READER)).collect();
    let (records, payees, id) = (vec![record()], vec![address(1)], record().id);
    json!({
        "genesis": table([("with_roles", Genesis { version: Rules::V5.0, roles, ..genesis() })]),
        "operations": operations(),
        "settlements": settlements(),
        "stream_entries": stream_entries(),
        "actions": actions(),
        "hashes": {
            "authorizations": hashed(Domain::Authorizations, &records, Authorization::digest(&records)),
            "payees": hashed(Domain::Payees, &payees, Authorization::bind(&payees).unwrap()),
            "second_leg": hashed(Domain::Leg, &(id, 1u8), Hash(id.of_leg(1).0)),
        },
    })
}
