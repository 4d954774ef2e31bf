//! P8 to P15: operations, their receipts, and the authorizations that readings show.

use crate::balances::{FIVE, sign};
use crate::forge::*;
use crate::keyed;
use crate::readings::{account, reading};
use crate::receipts::paid;
use protocol::PayerBalance::Withheld;
use protocol::fixtures::{address, wallet};
use protocol::merkle::Log;
use protocol::*;
use ridgeline_client::SavedReceipt;
use serde_json::{Value, json};

pub const CARD: OperationId = TransferId([0xca; 32]);

/// By wallet 3, on the account of wallet 0.
pub fn operation(action: impl Into<AccountAction>) -> AccountOperation {
    fixtures::operation(address(0), wallet(3).public(), action, 1)
}

pub fn hold() -> Authorize {
    let (payees, until, reference) =
        (vec![address(1), address(2)], Time(fixtures::START.0 + 1), "gate 12".parse().unwrap());
    Authorize { card: Some(CARD), payees, until, reserve: true, reference, ..fixtures::card(wallet(4).public(), 900) }
}

/// Its second leg is zero.
pub fn split() -> Debit {
    let legs = [(address(1), 250), (address(2), 0), (address(5), (1 << 53) + 1), (address(6), 1)];
    let debit = Debit { expected: Some(Amount(7)), close: true, ..fixtures::debit(Some(CARD), &legs) };
    with(&debit, |it| it.legs[0].reference = "123e4567-e89b-12d3-a456-426614174000".parse().unwrap())
}

pub fn operations() -> Vec<Value> {
    let case = |name: &str, verdict: &str, signed: SignedOperation| {
        let id = (verdict == "ok").then(|| signed.operation.id());
        json!({ "name": name, "verdict": verdict, "bytes": hex(&signed), "id": id })
    };
    let of = |name, verdict, action: AccountAction| case(name, verdict, operation(action).sign(&wallet(3)));
    let altered = |name, verdict, change: fn(&mut AccountOperation)| {
        case(name, verdict, with(&operation(split()), change).sign(&wallet(3)))
    };
    let legs = |amounts: &[u64]| fixtures::debit(None, &Vec::from_iter(amounts.iter().map(|&it| (address(1), it))));
    let off_the_curve = PublicKey(std::array::from_fn(|at| if at == 0 { 2 } else { 0 }));
    let good = operation(split()).sign(&wallet(3));
    let as_a_transfer = wallet(3).sign(&Hash::of(Domain::Transfer, &good.operation));
    let mut cases = vec![
        of("a card", "ok", Authorize { period_s: 86_400, ..fixtures::card(wallet(4).public(), 5000) }.into()),
        of("a hold", "ok", hold().into()),
        of("a debit of one leg", "ok", fixtures::debit(Some(CARD), &[(address(1), 250)]).into()),
        of("a split", "ok", split().into()),
        of("eight legs", "ok", legs(&[1; 8]).into()),
        of("the largest sum", "ok", legs(&[u64::MAX - 1, 1]).into()),
        of("a close", "ok", AccountAction::Close(CARD)),
        of("nine legs", "Malformed", legs(&[1; 9]).into()),
        of("nine payees", "Malformed", Authorize { payees: vec![address(1); 9], ..hold() }.into()),
        altered("another network", "WrongNetwork", |it| it.network.0[0] ^= 1),
        of("a sum that overflows", "Overflow", legs(&[u64::MAX, 1]).into()),
        of("no legs", "ZeroAmount", legs(&[]).into()),
        of("legs of zero", "ZeroAmount", legs(&[0, 0]).into()),
        of("a limit of zero", "ZeroAmount", Authorize { limit: Amount::ZERO, ..hold() }.into()),
        of("a hold with a period", "BadTerms", Authorize { period_s: 1, ..hold() }.into()),
        of("expected, of nothing", "BadTerms", Debit { expected: Some(Amount::ZERO), ..legs(&[1]) }.into()),
        of("close, of nothing", "BadTerms", Debit { close: true, ..legs(&[1]) }.into()),
        altered("a weak account", "WeakKey", |it| it.account.0 = PublicKey([0; 32])),
        altered("a weak signer", "WeakKey", |it| it.signer = PublicKey([0; 32])),
        of("a weak key to authorize", "WeakKey", Authorize { key: PublicKey([0; 32]), ..hold() }.into()),
        of("a bound payee off the curve", "WeakKey", with(&hold(), |it| it.payees[1].0 = off_the_curve).into()),
        of("a zero leg off the curve", "WeakKey", with(&split(), |it| it.legs[1].payee.0 = off_the_curve).into()),
        case("signed by the owner for another signer", "BadSignature", operation(split()).sign(&wallet(0))),
        case("signed in the domain of transfers", "BadSignature", with(&good, |it| it.signature = as_a_transfer)),
        case("another account", "BadSignature", with(&good, |it| it.operation.account = address(1))),
    ];
    cases.extend(keyed::actions().into_iter().map(|(name, verdict, action)| of(name, verdict, action)));
    cases
}

/// Its settlements follow one other record.
pub fn receipt(action: impl Into<AccountAction>, outcome: Outcome, balance: PayerBalance) -> OperationReceipt {
    let operation = operation(action);
    let settle = |leg: u8| {
        let outcome = match outcome {
            Outcome::Paid(route) => Outcome::Paid(CreditRoute { position: Some(4 + u64::from(leg)), ..route }),
            other => other,
        };
        Settlement { id: operation.id().of_leg(leg), outcome, balance, ..paid(SHARD, 5) }
    };
    let all = Vec::from_iter((0..operation.settlements(outcome) as u8).map(settle));
    let log: Log = [Hash([9; 32])].into_iter().chain(all.iter().map(|&it| Record::Settlement(it).hash())).collect();
    let settlements = (1..).zip(&all).map(|(at, &it)| (it, log.prove(at..at + 1, 1 + all.len() as u64))).collect();
    let certified = finalize(&Header { records: log.root(), ..header(SHARD, 0, 5) });
    OperationReceipt { operation, settlements, anchor: Anchor { certified, ancestor: None } }
}

fn sealed(action: impl Into<AccountAction> + Clone, outcome: Outcome, balance: u64) -> OperationReceipt {
    let pad = Pad::of(&operation(action.clone()).sign(&wallet(3)).signature);
    receipt(action, outcome, PayerBalance::sealed(Amount(balance), &pad))
}

/// What a good receipt must show.
pub fn shown_by(receipt: &Verified<OperationReceipt>, signature: &Signature) -> Value {
    let (Settlement { outcome, balance, .. }, mut token) =
        (receipt.settlement(), ridgeline_client::ReadToken::default());
    token.observe_operation(receipt);
    let denial = if let Outcome::Denied(why) = outcome { Some(why.word()) } else { None };
    let balance = balance.open(signature).map(|it| it.to_string());
    json!({ "outcome": outcome.word(), "denial": denial, "balance": balance, "token": token.to_string() })
}

pub fn receipts() -> Vec<Value> {
    let case = |name: &str, verdict: &str, receipt: OperationReceipt| {
        let (bytes, signature) = (hex(&receipt), receipt.operation.clone().sign(&wallet(3)).signature);
        let committees = Committees::new(&genesis());
        let verified = (verdict == "ok").then(|| receipt.verify(&committees, &Zip215).unwrap());
        let shows = verified.as_ref().map(|receipt| shown_by(receipt, &signature));
        let file = verified.map(|it| serde_json::to_string(&SavedReceipt::whole(&it, &committees)).unwrap());
        json!({ "name": name, "verdict": verdict, "bytes": bytes, "signature": signature, "shows": shows, "file": file })
    };
    let (is_paid, denied) = (paid(SHARD, 5).outcome, |why| receipt(hold(), Outcome::Denied(why), Withheld));
    let good = receipt(split(), is_paid, Withheld);
    let forged = |name, verdict, change: fn(&mut OperationReceipt)| case(name, verdict, with(&good, change));
    let mut cases = vec![
        case("a card's debit", "ok", sealed(fixtures::debit(Some(CARD), &[(address(1), 250)]), is_paid, 9750)),
        case("a capture of three paying legs", "ok", good.clone()),
        case("a card's split, declined", "ok", sealed(split(), Outcome::Declined, 3)),
        case("a mandate's split, declined", "ok", receipt(split(), Outcome::Declined, Withheld)),
        case("expired", "ok", receipt(split(), Outcome::Expired, Withheld)),
        case("a hold", "ok", receipt(hold(), Outcome::Done, Withheld)),
        case("a close", "ok", receipt(AccountAction::Close(CARD), Outcome::Done, Withheld)),
        forged("nine settlements", "Malformed", |it| it.settlements.resize(9, it.settlements[0].clone())),
        forged("only a lock", "NotFinal", |it| it.anchor.certified = certify(it.anchor.header(), Kind::Vote, FIVE)),
        forged("no settlement", "WrongSubject", |it| it.settlements.clear()),
        forged("a leg left out", "WrongSubject", |it| it.settlements.truncate(2)),
        forged("a leg twice", "WrongSubject", |it| it.settlements[2] = it.settlements[1].clone()),
        forged("legs in another order", "WrongSubject", |it| it.settlements.swap(1, 2)),
        forged("another operation", "WrongSubject", |it| it.operation.nonce[0] ^= 1),
        forged("another outcome of the last leg", "BadProof", |it| it.settlements[2].0.outcome = Outcome::Declined),
        case(
            "denied, passed off as done",
            "BadProof",
            with(&denied(Denial::OverLimit), |it| it.settlements[0].0.outcome = Outcome::Done),
        ),
    ];
    let denials = (0..).map_while(|tag| codec::decode::<Denial>(&[tag]).ok());
    cases.extend(denials.map(|why| case(why.word(), "ok", denied(why))));
    cases.extend(keyed::receipts().into_iter().map(|(name, receipt)| case(&name, "ok", receipt)));
    cases
}

/// A card, and a hold of 900 of which 200 are captured.
fn records() -> Vec<Authorization> {
    let Authorize { card, key, payees, limit, period_s, until, reserve, .. } = hold();
    let (id, payees, total) = (operation(hold()).id(), Authorization::bind(&payees), Amount(200));
    let held = Authorization { id, key, payees, limit, period_s, until, reserve, card, total, period: 0, used: total };
    let (key, limit, used) = (wallet(3).public(), Amount(5000), Amount(1100));
    let daily = Authorization { period_s: 86_400, period: 20_819, until: Time::NEVER, ..held };
    vec![Authorization { id: CARD, key, payees: None, limit, reserve: false, card: None, used, ..daily }, held]
}

/// Of an account with 1,000, whose neighbour has records too.
fn with_records(own: Vec<Authorization>) -> Reading {
    let mut digests = vec![(address(2), Hash([0x22; 32]))];
    digests.extend((!own.is_empty()).then(|| (address(0), Authorization::digest(&own))));
    let proof = AccountProof { records: PageRecords { digests, own }, ..account(&[(2, 7), (0, 1000)], 2, &[SHARD]) };
    reading(header(SHARD, 0, 5), &[(0, 1)], Some(proof), &genesis().directory)
}

pub fn holdings(balance: Amount, available: Amount, records: &[Authorization]) -> Value {
    let records = Vec::from_iter(records.iter().map(|it| json!({ "id": it.id, "total": it.total.to_string() })));
    json!({ "balance": balance.to_string(), "available": available.to_string(), "authorizations": records })
}

pub fn readings() -> Vec<Value> {
    let case = |name: &str, verdict: &str, bytes: String, shows: Value| json!({ "name": name, "verdict": verdict, "bytes": bytes, "shows": shows });
    let (good, most) = (with_records(records()), vec![records()[0]; 32]);
    let altered =
        |change: fn(&mut PageRecords)| hex(&with(&good, |it| change(&mut it.account.as_mut().unwrap().records)));
    let forged = |name, change| case(name, "BadProof", altered(change), Value::Null);
    let marked_in_vain =
        hex(&good).replace(&hex(&good.account.as_ref().unwrap().records), &hex(&PageRecords::default()));
    vec![
        case("a card and a hold", "ok", hex(&good), holdings(Amount(1000), Amount(290), &records())),
        case("only a neighbour's records", "ok", hex(&with_records(vec![])), holdings(Amount(1000), Amount(1000), &[])),
        forged("a hold left out", |it| it.own.truncate(1)),
        forged("all its records left out", |it| it.own.clear()),
        forged("its records and their digest left out", |it| (it.own, it.digests) = (vec![], it.digests[..1].to_vec())),
        forged("passed off as a page of format 4", |it| *it = PageRecords::default()),
        forged("records without a digest", |it| it.digests.truncate(1)),
        forged("another total", |it| it.own[1].total.0 += 1),
        forged("another total, with its digest", |it| {
            it.own[1].total.0 += 1;
            it.digests[1].1 = Authorization::digest(&it.own);
        }),
        case("32 records", "ok", hex(&with_records(most.clone())), holdings(Amount(1000), Amount(840), &most)),
        case("33 records", "Malformed", altered(|it| it.own.resize(33, it.own[0])), Value::Null),
        case("a marker before no records", "Malformed", marked_in_vain, Value::Null),
    ]
}

pub fn attested_balances() -> Vec<Value> {
    let whole = with_records(records());
    let claim = BalanceProof::of(&whole).unwrap().claim().unwrap();
    let good = sign(&claim, claim.digest(&committee(SHARD, 0).scope), 0, FIVE);
    let reading = hex(&Reading { account: None, ..whole });
    let case = |name: &str, verdict: &str, change: fn(&mut Vec<Authorization>)| {
        let shows = (verdict == "ok").then(|| holdings(Amount(1000), Amount(290), &records()));
        let bytes = hex(&with(&good, |it| change(&mut it.claim.authorizations)));
        json!({ "name": name, "verdict": verdict, "reading": reading, "bytes": bytes, "shows": shows })
    };
    vec![
        case("a card and a hold", "ok", |_| ()),
        case("all its records left out", "BadSignature", Vec::clear),
        case("another total", "BadSignature", |it| it[1].total.0 += 1),
    ]
}
