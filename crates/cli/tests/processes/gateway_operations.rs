//! P19: operations through a gateway, on both of its HTTP paths.

use crate::credentials::{GATES, both_paths, issue, new_issuer};
use crate::rig::{Rig, now};
use crate::service::{add_token, decode, gateway};
use fleet::Derived::{Merchant, Wallet};
use protocol::fixtures::{card, debit};
use protocol::{AccountAction, AccountOperation, Authorize, Committees, OperationReceipt, SecretKey, Zip215};
use serde_json::json;
use std::time::Duration;

#[test]
fn each_outcome_of_an_operation_has_its_status_and_a_balance_shows_what_is_locked() {
    let (rig, key, shop) = (Rig::start(2), SecretKey::derived("card", 0), Merchant(0).address());
    let scopes = [("proven", "all".into()), ("attested", Wallet(1).address().to_string())];
    let tokens = scopes.map(|(name, whose)| add_token(&rig, name, &format!("pay,balance:{whose}")));
    let (_gateway, api) = gateway(&rig, "");
    for (path, token) in tokens.iter().enumerate() {
        let (gate, rider) = (&both_paths(&api, token)[path], Wallet(path as u64));
        let issuing = rig.operation(rider, &rider.key(), card(key.public(), 20_000));
        let id = issuing.operation.id();
        let fare = |amount| rig.operation(rider, &key, debit(Some(id), &[(shop, amount), (shop, 50)]));
        let late = AccountOperation { expiry: now() - Duration::from_secs(2), ..fare(1).operation }.sign(&key);
        for (signed, status, outcome, denial, balance) in [
            (&issuing, 200, "done", None, None),
            (&fare(200), 200, "paid", None, Some("9750")),
            (&fare(9696), 402, "declined", None, Some("9750")),
            (&fare(20_000), 402, "denied", Some("over-limit"), None),
            (&late, 410, "expired", None, None),
        ] {
            for answer in [gate.operate(signed), gate.operate(signed)] {
                let shown = &answer.json["receipt"];
                let said = json!([answer.status, answer.json["outcome"], shown["denial"], shown["balance"]]);
                assert_eq!(said, json!([status, outcome, denial, balance]));
                let committees = Committees::new(rig.network.genesis());
                let receipt = decode::<OperationReceipt>(shown).verify(&committees, &Zip215).unwrap();
                assert_eq!((&receipt.operation, receipt.settlement().outcome.word()), (&signed.operation, outcome));
            }
        }
        for invalid in [fare(u64::MAX), fare(1).operation.sign(&rider.key())] {
            assert_eq!(gate.operate(&invalid).kind(), (422, "invalid"));
        }
        assert_eq!(gate.call("POST", "/v1/operations", r#"{"bytes":"AAAA"}"#).kind(), (400, "malformed"));

        let reader = gate.having_seen(&gate.operate(&fare(0)));
        let read = reader.get_patiently(&format!("/v1/accounts/{}/balance", rider.address())).json;
        let record = &read["authorizations"][0];
        let said = json!([read["balance"], read["available"], record["id"], record["kind"], record["remaining"]]);
        assert_eq!(said, json!(["9700", "9695", id, "card", "19700"]));
    }
}

#[test]
fn a_bound_credential_submits_only_debits_and_holds_to_its_payees_up_to_its_limit() {
    let (rig, rider) = (Rig::start(1), Wallet(0));
    new_issuer(&rig);
    let (issued, [own, other]) = (issue(&rig, GATES), [0, 1].map(|it| Merchant(it).address()));
    let (_gateway, api) = gateway(&rig, "");
    let mandate = |payees: &[_], limit| Authorize { payees: payees.to_vec(), ..card(own.0, limit) };
    let hold = |payees: &[_], limit| Authorize { reserve: true, ..mandate(payees, limit) }.into();
    for (action, status) in [
        (debit(None, &[(own, 200), (own, 300)]).into(), 200),
        (debit(None, &[(own, 200), (own, 301)]).into(), 403),
        (debit(None, &[(own, 1), (other, 1)]).into(), 403),
        (hold(&[own, own], 500), 200),
        (hold(&[own], 501), 403),
        (hold(&[own, other], 1), 403),
        (hold(&[], 1), 403),
        (mandate(&[own], 1).into(), 403),
        (AccountAction::Close(protocol::TransferId([1; 32])), 403),
        (AccountAction::Close(protocol::NO_AUTHORIZATION), 402),
    ] {
        let signed = rig.operation(rider, &rider.key(), action);
        let statuses = both_paths(&api, &issued["gate-17"].1).map(|gate| gate.operate(&signed).status);
        assert_eq!(statuses, [status; 2], "{signed:?}");
    }
}
