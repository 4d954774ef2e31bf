//! The feed of all events, from the command and from a gateway.

use crate::history::{DATABASE, wait_for_archive};
use crate::rig::Rig;
use crate::service::{Service, add_token, gateway};
use fleet::Derived::Merchant;
use serde_json::{Value, json};

#[test]
fn the_command_and_a_gateway_give_every_payment_decline_and_operation_once() {
    let rig = Rig::start(2);
    let _archive = Service::start(&rig, "archive");
    let scopes = ["history:all".into(), format!("history:{}", Merchant(0).address())];
    let [all, one] = [0, 1].map(|number| add_token(&rig, &format!("t{number}"), &scopes[number]));
    rig.shell.write("token", &all);
    let (_gateway, api) = gateway(&rig, &format!("--archive {DATABASE}"));
    rig.pay(&rig.fares(50));
    wait_for_archive(&rig, DATABASE);
    let read = |options: &str| {
        let lines = rig.shell.events(&format!("events --catch-up --timeout 100 {options}"), 0);
        let cursor = lines.last().unwrap()["cursor"].as_str().unwrap().to_owned();
        let mut events = Vec::from_iter(lines.into_iter().filter(|it| it["cursor"].is_null()));
        events.sort_by_key(Value::to_string);
        (events, cursor)
    };
    let (first, cursor) = read("");
    assert_eq!(first.len(), 50);

    let declined = rig.shell.json("pay --from w1 --to m0 --amount 99999999 --timeout 100", 3);
    let split = rig.shell.json("debit --signer w2 --to m0=1 --to m1=2 --timeout 100", 0);
    wait_for_archive(&rig, DATABASE);
    let (later, _) = read(&format!("--cursor {cursor}"));
    let find = |kind: &str| later.iter().map(|it| &it[kind]).find(|it| !it.is_null()).unwrap();
    assert_eq!((later.len(), &find("transfer")["id"], &find("operation")["id"]), (2, &declined["id"], &split["id"]));
    assert_eq!(
        [&find("transfer")["outcome"], &find("operation")["legs"][1]["amount"]],
        [&json!("declined"), &json!("2")]
    );
    let remote = format!("--gateway {} --token-file token", api.url);
    assert_eq!(read(&format!("--cursor {cursor} {remote}")).0, later);
    rig.shell.says(&format!("events --catch-up --cursor {cursor}"), 0, "declined transfer");

    assert_eq!(api.bearing(&one).get("/v1/events").kind(), (403, "forbidden"));
    let api = api.bearing(&all);
    for query in ["cursor=1-2", "limit=0", "limit=10001", "cursor=00000000-1-end"] {
        assert_eq!(api.get(&format!("/v1/events?{query}")).status, 400, "{query}");
    }
    let now = api.get("/v1/events?cursor=now&wait_ms=0").json;
    assert_eq!(now["items"], json!([]));
    let next = rig.shell.json("pay --from w3 --to m0 --amount 7 --timeout 100", 0);
    let news = api.get(&format!("/v1/events?cursor={}&wait_ms=30000", now["next"].as_str().unwrap())).json;
    assert_eq!(news["items"][0]["transfer"]["id"], next["id"]);
}
