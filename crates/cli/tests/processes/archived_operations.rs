//! A back office reads a mandate's history through a gateway.

use crate::rig::{DEADLINE, Rig, now};
use crate::service::{Service, add_token, decode, gateway};
use client::{ReadToken, SavedReceipt};
use fleet::Derived::{Merchant, Wallet};
use protocol::{AccountAction, AccountOperation, Amount, Authorize, Debit, Leg, OperationReceipt, Transfer};
use serde_json::json;
use std::time::Duration;

#[test]
fn a_payee_reads_the_mandate_that_is_bound_to_it_and_nothing_else_of_the_rider() {
    let (rig, rider, shop, office) = (Rig::start(1), Wallet(0), Merchant(0).address(), Wallet(1));
    let _archive = Service::start(&rig, "archive");
    let mut seen = ReadToken::default();
    let mut operate = |signer: fleet::Derived, action| {
        let Transfer { network, payer: account, nonce, expiry, .. } = rig.transfer(rider, rider, 1);
        let operation = AccountOperation { network, account, signer: signer.address().0, nonce, expiry, action };
        let submitted = rig.block_on(rig.client.submit(operation.clone().sign(&signer.key()), DEADLINE));
        seen.observe_operation(submitted.receipt().unwrap());
        operation.id()
    };
    let (key, until, reference) = (office.address().0, now() + Duration::from_secs(3600), "season".parse().unwrap());
    let terms = Authorize {
        card: None,
        key,
        payees: vec![shop; 2],
        limit: Amount(99),
        period_s: 0,
        until,
        reserve: false,
        reference,
    };
    let payees = [shop, Merchant(1).address()];
    let [card, shared] = [Vec::new(), payees.into()].map(|payees| {
        operate(rider, AccountAction::Authorize(Authorize { payees, reference: Default::default(), ..terms }))
    });
    let [by_card, ours, _theirs] = [(card, [5, 0]), (shared, [6, 0]), (shared, [0, 7])].map(|(under, amounts)| {
        let legs =
            [0, 1].map(|it| Leg { payee: payees[it], amount: Amount(amounts[it]), reference: Default::default() });
        let debit = Debit { authorization: Some(under), expected: None, close: false, legs: legs.into() };
        operate(office, AccountAction::Debit(debit))
    });
    let mandate = operate(rider, AccountAction::Authorize(terms));
    let legs =
        [30, 4].map(|amount| Leg { payee: shop, amount: Amount(amount), reference: "day".parse().unwrap() }).into();
    let debit = operate(
        office,
        AccountAction::Debit(Debit { authorization: Some(mandate), expected: None, close: false, legs }),
    );
    let close = operate(rider, AccountAction::Close(mandate));

    let tokens = [("office", shop.to_string()), ("rival", Merchant(1).address().to_string()), ("issuer", "all".into())];
    let tokens = tokens.map(|(name, whose)| add_token(&rig, name, &format!("history:{whose}")));
    let (_gateway, api) = gateway(&rig, "--archive network/archive.sqlite");
    let [office, rival, issuer] = tokens.map(|token| api.with("Read-Token", &seen).bearing(&token));
    let account = format!("/v1/accounts/{}", rider.address());
    let paths = [
        format!("{account}/authorizations/{mandate}"),
        format!("{account}/authorizations/{mandate}/operations"),
        format!("/v1/operations/{debit}"),
    ];
    let [state, under, found] = paths.each_ref().map(|path| office.get_patiently(path).json);
    assert_eq!(json!([state["kind"], state["open"], state["total"]]), json!(["mandate", false, "34"]));
    assert_eq!(
        json!([under["items"][0]["action"], under["items"][1]["id"], under["next"]]),
        json!(["close", debit, null])
    );
    assert_eq!(json!([found["outcome"], found["legs"][1]["amount"], found["total"]]), json!(["paid", "4", "34"]));
    assert_eq!(paths.map(|path| rival.get_patiently(&path).status), [403; 3]);
    let [closed, hidden] = [&office, &rival].map(|it| it.get_patiently(&format!("/v1/operations/{close}")));
    assert_eq!((&closed.json["total"], hidden.status), (&json!("34"), 403));
    let totals = [&office, &issuer].map(|it| it.get_patiently(&format!("/v1/operations/{by_card}")).json);
    assert_eq!(json!(totals.map(|it| json!([it["outcome"], it["total"]]))), json!([["paid", null], ["paid", "5"]]));
    let [own, all] = [&office, &issuer]
        .map(|it| it.get_patiently(&format!("{account}/authorizations/{shared}/operations")).json["items"].take());
    assert_eq!((own, &all[1]["id"]), (json!([all[1]]), &json!(ours)));

    let newest = &office.get_patiently(&format!("/v1/accounts/{shop}/history")).json["items"][0]["transfer"];
    assert_eq!(json!([newest["id"], newest["leg"], newest["amount"]]), json!([debit, 1, "4"]));
    let misled = office.get_patiently(&format!("/v1/transfers/{debit}"));
    assert!(misled.status == 400 && misled.text.contains(&format!("/v1/operations/{debit}")), "{misled:?}");
    assert_eq!(office.get_patiently(&format!("/v1/operations/{}", "0".repeat(64))).kind(), (404, "not-found"));
    for (path, count) in [(format!("{account}/operations?reference=season"), 1), ("/v1/holds/overdue".into(), 0)] {
        assert_eq!(office.get(&path).status, 403);
        assert_eq!(issuer.get_patiently(&path).json["items"].as_array().unwrap().len(), count);
    }
    rig.shell.json(&format!("lookup {debit} --receipt debit.json"), 0);
    let saved: SavedReceipt<OperationReceipt> = serde_json::from_str(&rig.shell.read("debit.json")).unwrap();
    assert_eq!(*saved.verify(rig.network.genesis()).unwrap(), decode(&json!({ "bytes": found["receipt"] })));
}

#[test]
fn a_payee_is_not_forbidden_an_authorization_that_the_archive_has_not_reached() {
    let rig = Rig::start(1);
    let empty = archive::Location::Local(rig.shell.path("empty.sqlite"));
    archive::Database::for_writing(empty, rig.transfer(Wallet(0), Wallet(0), 1).network).unwrap();
    let token = add_token(&rig, "office", &format!("history:{}", Merchant(0).address()));
    let (_gateway, api) = gateway(&rig, "--archive empty.sqlite");
    let path = format!("/v1/accounts/{}/authorizations/{}", Wallet(0).address(), "0".repeat(64));
    assert_eq!(api.bearing(&token).get(&path).kind(), (503, "behind"));
}
