//! A question is answered as it was put, or refused by name.

use crate::archive_damage::{await_archived, pay};
use crate::rig::Rig;
use crate::service::{Service, gateway};
use fleet::Derived::Merchant;
use serde_json::json;

#[test]
fn a_statement_is_of_the_day_that_was_meant_and_in_the_form_that_was_asked_for() {
    let rig = Rig::start(1);
    let _archive = Service::start(&rig, "archive");
    let (_gateway, api) = gateway(&rig, "--anonymous history:all --archive network/archive.sqlite");
    pay(&rig, 250, "=1;\"");
    await_archived(&rig, "network/archive.sqlite");

    for (day, why) in [
        ("27-01-08", "YYYY-MM-DD"),
        ("08-01-27", "YYYY-MM-DD"),
        ("0027-01-08", "the network began later"),
        ("1999-01-08", "the network began later"),
        ("2999-01-08", "it has not come yet"),
    ] {
        rig.shell.says(&format!("statement m0 {day}"), if why == "YYYY-MM-DD" { 2 } else { 1 }, why);
        let refused = api.get(&format!("/v1/accounts/{}/statements/{day}", Merchant(0).address()));
        assert!(refused.kind() == (400, "malformed") && refused.text.contains(why), "{refused:?}");
    }

    let fare = rig.shell.json("history m0", 0)["items"][0].clone();
    let statement = format!("statement m0 {} --timeout 100", &fare["time"].as_str().unwrap()[..10]);
    rig.shell.says(&statement, 0, r#","'=1;'""","#);
    let lines = rig.shell.events(&statement, 0);
    let expected = json!({
        "time": fare["time"],
        "kind": "credit",
        "debit": null,
        "credit": 250,
        "balance": 100_000_250,
        "counterparty": fare["transfer"]["payer"],
        "reference": "=1;\"",
        "transfer": fare["transfer"]["id"],
        "paid_at": fare["transfer"]["time"],
    });
    assert_eq!((lines.len(), &lines[0]["kind"], &lines[1]), (3, &json!("opening"), &expected));
}

#[test]
fn every_route_refuses_a_query_parameter_that_it_does_not_know() {
    let rig = Rig::stopped(1, |_| ());
    let (_gateway, api) = gateway(&rig, "--anonymous pay,balance:all,history:all,operate");
    let document = api.get("/openapi.json").json;
    let routes = document["paths"].as_object().unwrap();
    assert!(routes.len() > 10);
    for (path, methods) in routes {
        for method in methods.as_object().unwrap().keys() {
            let path = path.replace(['{', '}'], "");
            let refused = api.call(&method.to_uppercase(), &format!("{path}?wait_ms=0&to=2027-01-08"), "");
            assert!(refused.kind() == (400, "malformed") && refused.text.contains("`to`"), "{path}: {refused:?}");
        }
    }
    assert_eq!(api.get("/v1/genesis?wait_ms=100").status, 200);
}
