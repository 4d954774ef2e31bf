//! V1: no answer, code or token depends on what its caller may not see, and a stranger's requests take little memory.

use crate::rig::{Rig, now};
use crate::service::{Answer, Caller, Service, add_token, gateway};
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD, Engine};
use fleet::Derived::{self, Merchant, Wallet};
use gateway::credentials::{Signer, now_s};
use protocol::fixtures::{card, debit};
use protocol::{
    AccountAction, Address, Authorize, ChangeControl, ControlChange, Idempotency, IdempotencyKey, OperationId, Pay,
    SecretKey, Transaction, TransferId, codec,
};
use serde_json::{Value, json};
use std::io::{Read, Write};
use std::net::TcpStream;

const VICTIM: Derived = Wallet(5);
const SHOP: Derived = Merchant(0);
const ARCHIVE: &str = "--riders --archive network/archive.sqlite";

/// It claims to have seen credits that no shard has applied, and not to know whose they are.
fn false_token() -> String {
    let received = vec![((0u16, 1u16), 1u64 << 40), ((1, 0), 1 << 40)];
    let unnamed = vec![([0u8; 32], 0u16, 0u16, 0u64, now(), false)];
    let bounds = (Vec::<u8>::new(), Vec::<u8>::new(), received, 0u64);
    format!("seen2.{}", BASE64_URL_SAFE_NO_PAD.encode(codec::encode(&(bounds, unnamed))))
}

fn rider(rig: &Rig, api: &Caller, key: &SecretKey, account: Address) -> Caller {
    let signer = Signer::new(&key.public().to_string(), key, rig.network.genesis().network);
    api.bearing(&signer.sign(&json!({ "sub": account, "exp": now_s() + 290 })))
}

/// All of it but ids, times and heights.
fn gist(answer: &Answer) -> Value {
    let token = answer.read_token.as_ref().map(|it| BASE64_URL_SAFE_NO_PAD.decode(&it[6..]).unwrap());
    let is_named = |it: &Derived| token.iter().flat_map(|it| it.windows(32)).any(|bytes| bytes == it.address().0.0);
    let named = Vec::from_iter((0..20).map(Merchant).filter(is_named).map(|it| it.to_string()));
    let (json, receipt) = (&answer.json, &answer.json["receipt"]);
    let page = json["items"].as_array().map(|items| (items.len(), json["next"].is_null()));
    json!([answer.status, json["code"], json["outcome"], receipt["denial"], receipt["balance"], page, named])
}

fn keyed(debit: protocol::Debit) -> AccountAction {
    Pay { idempotency: Idempotency::new(IdempotencyKey::of_text("rent")), all: false, debit }.into()
}

fn control(change: ControlChange) -> AccountAction {
    AccountAction::Control(ChangeControl { change, reference: Default::default() })
}

/// What strangers, a back office, a shop and a replaced key are told in a network whose victim has or has not spent nearly all.
fn answers_in_a_network(has_spent: bool) -> Vec<(String, Value)> {
    let rig = Rig::start(2);
    let _archive = Service::start(&rig, "archive");
    let [thief, office, heir] = ["thief", "office", "heir"].map(|name| SecretKey::derived(name, 0));
    let [gate, shop] = [("gate", "pay".into()), ("shop", format!("history:{}", SHOP.address()))]
        .map(|(name, scope): (_, String)| add_token(&rig, name, &scope));
    let (_gateway, api) = gateway(&rig, ARCHIVE);
    let (gate, shop) = (api.bearing(&gate), api.bearing(&shop));
    let other = (1..).map(Merchant).find(|&it| rig.shard_of(it) != rig.shard_of(VICTIM)).unwrap().address();
    let succeed = |key: &SecretKey, action: AccountAction| {
        let signed = rig.operation(VICTIM, key, action);
        let answer = gate.operate(&signed);
        assert_eq!(answer.status, 200, "{answer:?}");
        (signed.operation.id(), answer)
    };
    let terms = Authorize { payees: vec![SHOP.address(), other], ..card(office.public(), 100) };
    let (mandate, _) = succeed(&VICTIM.key(), terms.into());
    let under = |to_shop, to_other| debit(Some(mandate), &[(SHOP.address(), to_shop), (other, to_other)]);
    succeed(&office, under(1, 0).into());
    if has_spent {
        (0..3).for_each(|_| drop(succeed(&office, under(0, 1).into())));
        succeed(&VICTIM.key(), keyed(debit(None, &[(other, 9_000)])));
    }
    let (_, last) = succeed(&VICTIM.key(), control(ControlChange::SetKey { key: heir.public(), keeps: true }));

    let unknown: OperationId = TransferId([7; 32]);
    let plain = |amount| debit(None, &[(SHOP.address(), amount)]);
    let hold = Authorize { reserve: true, payees: vec![SHOP.address()], ..card(thief.public(), 5_000) };
    let attempts = [
        ("a debit", &thief, plain(5_000).into()),
        ("a keyed debit", &thief, keyed(plain(5_000))),
        ("a debit under the mandate", &thief, under(5_000, 0).into()),
        ("a debit under nothing", &thief, debit(Some(unknown), &[(other, 5_000)]).into()),
        ("a hold", &thief, hold.into()),
        ("a card", &thief, card(thief.public(), 1).into()),
        ("a close", &thief, AccountAction::Close(mandate)),
        ("a freeze", &thief, control(ControlChange::SetFrozen(true))),
        ("a new key", &thief, control(ControlChange::SetKey { key: thief.public(), keeps: false })),
        ("the office's debit over its limit", &office, under(5_000, 0).into()),
        ("the replaced key's debit", &VICTIM.key(), plain(5_000).into()),
    ]
    .map(|(name, key, action)| (name, key.clone(), Transaction::from(rig.operation(VICTIM, key, action))));
    let transfer = ("the replaced key's transfer", VICTIM.key(), rig.fare(VICTIM, SHOP, 5_000).into());

    let mut answers = Vec::new();
    for (name, key, signed) in attempts.into_iter().chain([transfer]) {
        let path = if matches!(signed, Transaction::Transfer(_)) { "/v1/transfers" } else { "/v1/operations" };
        let body = json!({ "bytes": BASE64_STANDARD.encode(signed.to_bytes()) }).to_string();
        for (who, caller) in [("a rider", rider(&rig, &api, &key, VICTIM.address())), ("a gate", gate.clone())] {
            let wait_ms = if signed.needs_money() { 300 } else { 30_000 };
            let lying =
                caller.with("Read-Token", false_token()).call("POST", &format!("{path}?wait_ms={wait_ms}"), &body);
            answers.push((format!("{name}, by {who} with a false token"), gist(&lying)));
        }
        let answer = match &signed {
            Transaction::Transfer(it) => gate.pay(it),
            Transaction::Operation(it) => gate.operate(it),
        };
        answers.push((name.into(), gist(&answer)));
    }

    let today = &archive::calendar::show(now())[..10];
    let paths = [
        "balance".into(),
        "history".into(),
        "feed".into(),
        "transfers?reference=a".into(),
        "operations?reference=a".into(),
        format!("statements/{today}"),
        format!("totals/{today}"),
        format!("authorizations/{mandate}"),
        format!("authorizations/{mandate}/operations"),
        format!("authorizations/{mandate}/operations?limit=1"),
        format!("authorizations/{unknown}"),
        format!("authorizations/{unknown}/operations"),
    ]
    .map(|path| format!("/v1/accounts/{}/{path}", VICTIM.address()));
    assert_eq!(shop.having_seen(&last).get_patiently(&paths[7]).status, 200);
    let callers = [
        ("a gate", gate.clone()),
        ("the shop", shop.having_seen(&last)),
        ("a thief as the victim", rider(&rig, &api, &thief, VICTIM.address())),
        ("a thief as itself", rider(&rig, &api, &thief, Address(thief.public()))),
    ];
    for (who, caller) in callers {
        for (nth, path) in paths.iter().map(String::as_str).chain(["/v1/events", "/v1/holds/overdue"]).enumerate() {
            let mut gist = gist(&caller.get_patiently(path));
            // The shop's own debit is named, whether or not it was the last.
            gist[6].as_array_mut().unwrap().retain(|it| *it != SHOP.to_string());
            answers.push((format!("read {nth}, by {who}"), gist));
        }
    }
    answers
}

#[test]
fn two_networks_that_differ_only_in_a_victims_balance_and_history_give_strangers_the_same_answers() {
    let [rich, poor] = [false, true].map(answers_in_a_network);
    let differences = Vec::from_iter(rich.iter().zip(&poor).filter(|(rich, poor)| rich != poor));
    assert!(differences.is_empty(), "{}", serde_json::to_string(&differences).unwrap());
    let count = |code: &str| rich.iter().filter(|(_, gist)| gist[1] == code).count();
    assert!(["awaiting-credit", "denied", "forbidden", "unauthorized"].map(count).iter().all(|&it| it > 5), "{rich:?}");
}

#[test]
fn a_request_that_waits_takes_no_more_memory_for_ten_years_than_for_a_day() {
    const WAITING: usize = 300;
    let rig = Rig::start(1);
    let _archive = Service::start(&rig, "archive");
    let (service, api) = gateway(&rig, "--anonymous history:all --archive network/archive.sqlite");
    let today = &archive::calendar::show(now())[..10];
    let year: u32 = today[..4].parse().unwrap();
    let peak_kb_after = |last_day: &str| {
        for kind in ["statements", "totals"] {
            let path = format!("/v1/accounts/{}/{kind}/{today}?last_day={last_day}&wait_ms=2000", VICTIM.address());
            let ask = |_| {
                let mut stream = TcpStream::connect(api.url.replace("http://", "")).unwrap();
                let token = false_token();
                write!(stream, "GET {path} HTTP/1.1\r\nhost: gateway\r\nread-token: {token}\r\n\r\n").unwrap();
                stream
            };
            for mut stream in Vec::from_iter((0..WAITING).map(ask)) {
                let mut status = [0; 10];
                stream.read_exact(&mut status).unwrap();
                assert_eq!(&status, b"HTTP/1.1 5");
            }
        }
        let status = std::fs::read_to_string(format!("/proc/{}/status", service.child.id())).unwrap();
        let peak = status.lines().find_map(|it| it.strip_prefix("VmHWM:")).unwrap();
        peak.trim().trim_end_matches(" kB").parse::<usize>().unwrap()
    };
    let [for_a_day, for_ten_years] = [today, &format!("{}-12-31", year + 9)].map(peak_kb_after);
    // A list of those days has over 200 KB.
    assert!(for_ten_years < for_a_day + WAITING * 100, "from {for_a_day} KB to {for_ten_years} KB");
}
