//! The gateway, as a gate or an app meets it.

use crate::admin::{self, admin};
use crate::rig::{Rig, SHARD, eventually, now, overlook_standstills, seats_of};
use crate::service::{Caller, Service, add_token, decode, gateway, needs_of};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use fleet::Derived::{Merchant, Wallet};
use protocol::{
    Address, Amount, Committees, Directory, Genesis, Invalid, PublicKey, Reading, Receipt, ShardId, Transfer, Zip215,
    codec,
};
use rustix::process::Signal;
use serde_json::Value;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;
use ureq::tls::{Certificate, RootCerts, TlsConfig};

#[test]
fn each_outcome_has_its_own_status_and_the_final_ones_verify() {
    let rig = Rig::start(2);
    let (_service, gate) = gateway(&rig, "--anonymous pay,balance:all");
    let committees = Committees::new(rig.network.genesis());
    let payer = (0..).map(Wallet).find(|&it| rig.shard_of(it) == SHARD).unwrap();
    let shop = (0..).map(Merchant).find(|&it| rig.shard_of(it) != SHARD).unwrap();
    let expiring = |expiry| Transfer { expiry, ..rig.transfer(payer, shop, 1) }.sign(&payer.key());

    let paid = rig.fare(payer, shop, 250);
    let late = expiring(now() - Duration::from_secs(2));
    for (fare, status, word) in
        [(&late, 410, "expired"), (&paid, 200, "paid"), (&rig.fare(payer, shop, u64::MAX), 402, "declined")]
    {
        let (first, again) = (gate.pay(fare), gate.pay(fare));
        assert_eq!((first.status, &first.json["outcome"], again.status), (status, &word.into(), status));
        let [first, again] = [first, again].map(|answer| {
            assert_eq!(answer.json["receipt"]["amount"], fare.transfer.amount.to_string());
            decode::<Receipt>(&answer.json["receipt"]).verify(&committees, &Zip215).unwrap()
        });
        assert_eq!((&first.transfer, first.settlement.outcome.word()), (&fare.transfer, word));
        assert_eq!(first.settlement, again.settlement);
    }

    let read = gate.having_seen(&gate.pay(&paid)).get_patiently(&format!("/v1/accounts/{}/balance", shop.address()));
    let reading = decode::<Reading>(&read.json["reading"]).verify(&committees, &Zip215).unwrap();
    assert_eq!(read.json["balance"], "100000250");
    assert_eq!(reading.account.as_ref().unwrap().balance(), Amount(100_000_250));

    let off_the_curve = Address(PublicKey(std::array::from_fn(|at| if at == 0 { 2 } else { 0 })));
    let burning = Transfer { payee: off_the_curve, ..rig.transfer(payer, shop, 1) }.sign(&payer.key());
    for invalid in [rig.fare(payer, shop, 0), rig.transfer(payer, shop, 1).sign(&shop.key()), burning] {
        let answer = gate.pay(&invalid);
        assert_eq!((answer.kind(), &answer.json["outcome"]), ((422, "invalid"), &"invalid".into()));
    }
    let forgotten = expiring(now() - Duration::from_secs(600));
    eventually("it is called too old", || gate.submit(&forgotten, 500).json["reason"] == "past-grace");

    let (stopped, fare) = (Vec::from_iter(seats_of(SHARD).take(3)), rig.fare(payer, shop, 7));
    rig.kill(stopped.clone());
    let unknown = gate.submit(&fare, 300);
    assert_eq!((unknown.kind(), &unknown.json["outcome"]), ((504, "unknown"), &"unknown".into()));
    rig.restart(stopped);
    assert_eq!(gate.pay(&fare).json["receipt"]["balance"], "9743");
}

#[test]
fn the_directory_and_later_committees_verify_from_the_genesis() {
    let rig = admin::start(1, 1);
    let (_service, app) = gateway(&rig, "--anonymous pay");
    assert_eq!(decode::<Genesis>(&app.get("/v1/genesis").json), **rig.network.genesis());
    let mut committees = Committees::new(rig.network.genesis());

    admin(&rig, "replace 0/3");
    let receipt: Receipt = decode(&app.pay(&rig.fare(Wallet(0), Merchant(0), 1)).json["receipt"]);
    assert!(matches!(receipt.clone().verify(&committees, &Zip215), Err(Invalid::UnknownCommittee(..))));

    // One that has never spoken to the shard.
    let (_other, app) = gateway(&rig, "");
    for introduction in app.get_patiently("/v1/shards/0/committees").json["introductions"].as_array().unwrap() {
        committees.admit(&decode(introduction), &Zip215).unwrap();
    }
    receipt.verify(&committees, &Zip215).unwrap();
    assert_eq!(app.get_patiently("/v1/shards/9/committees").kind(), (404, "not-found"));

    for source in ["gov", "0"] {
        let mut answer = Value::Null;
        eventually("it shows that shard's directory", || {
            answer = app.get("/v1/directory").json;
            answer["reading"]["shard"] == source
        });
        let reading = decode::<Reading>(&answer["reading"]).verify(&committees, &Zip215).unwrap();
        assert_eq!(decode::<Directory>(&answer).hash(), reading.roots.directory);
        assert_eq!(answer["shards"][1]["buckets"], 16_384);
        rig.kill(seats_of(ShardId::GOVERNANCE).filter(|&id| rig.validators.pid(id).is_some()));
    }
}

/// Governance grants a key while the shards are down. The gateway hears of it, governance dies, and the shards come back.
/// Versions would not tell the copies apart, since governance also makes a new one after it has stood still.
fn silence_governance_after_a_grant(rig: &Rig, app: &Caller, shards: u16) -> PublicKey {
    let ledger = || (0..shards).map(ShardId).flat_map(seats_of);
    rig.kill(ledger());
    let granted: Address = rig.shell.json("keygen gate.key", 0)["address"].as_str().unwrap().parse().unwrap();
    let _command = Service::start(rig, &format!("admin grant-access {granted} --timeout 100"));
    eventually("it shows the change", || shown_directory(rig, app).1.access_keys.contains(&granted.0));
    rig.kill(seats_of(ShardId::GOVERNANCE));
    rig.restart(ledger());
    granted.0
}

/// With the shard that proves it.
fn shown_directory(rig: &Rig, app: &Caller) -> (ShardId, Directory) {
    let (answer, committees) = (app.get_patiently("/v1/directory").json, Committees::new(rig.network.genesis()));
    let reading = decode::<Reading>(&answer["reading"]).verify(&committees, &Zip215).unwrap();
    let directory: Directory = decode(&answer);
    assert_eq!(directory.hash(), reading.roots.directory);
    (reading.at.header.shard, directory)
}

#[test]
fn a_minimal_answer_has_the_same_proof_and_read_token_and_a_problem_stays_whole() {
    let rig = Rig::start(1);
    let (_service, app) = gateway(&rig, "--anonymous pay");
    let (gate, fare) = (app.with("Prefer", "return=minimal"), rig.fare(Wallet(0), Merchant(0), 250));
    let [minimal, whole] = [&gate, &app].map(|caller| caller.pay(&fare).json);
    let [shown, due] = [&minimal, &whole].map(|it| decode::<protocol::Receipt>(&it["receipt"]).settlement);
    assert_eq!((&minimal["outcome"], shown, &minimal["read_token"]), (&whole["outcome"], due, &whole["read_token"]));
    assert_eq!(minimal["receipt"].as_object().unwrap().len(), 1);
    assert_eq!(gate.pay(&rig.fare(Wallet(0), Merchant(0), 20_000)).json["receipt"]["amount"], "20000");
}

#[test]
fn a_caller_who_has_the_directory_is_sent_only_its_proof() {
    let rig = Rig::start(1);
    let (_service, app) = gateway(&rig, "");
    eventually("the directory stays the same between two requests", || {
        let known = shown_directory(&rig, &app).1.hash();
        let answer = app.with("Known-Directory", known).get_patiently("/v1/directory").json;
        let is_same = decode::<Reading>(&answer["reading"]).roots.directory == known;
        assert_eq!([answer["bytes"].is_null(), answer["shards"].is_null()], [is_same; 2]);
        is_same
    });
    let answer = app.with("Known-Directory", "ab".repeat(32)).get_patiently("/v1/directory").json;
    assert_eq!(decode::<Directory>(&answer).hash(), decode::<Reading>(&answer["reading"]).roots.directory);
    assert_eq!(app.with("Known-Directory", "none").get("/v1/directory").kind(), (400, "malformed"));
}

/// clients-x5
#[test]
fn a_shards_copy_of_the_directory_is_shown_although_governance_fell_silent_with_a_newer_one() {
    let rig = admin::start_planned(1, 0, overlook_standstills);
    let (_service, app) = gateway(&rig, "");
    let granted = silence_governance_after_a_grant(&rig, &app, 1);

    let (source, copy) = shown_directory(&rig, &app);
    assert_eq!((source, copy.access_keys.contains(&granted)), (SHARD, false));
    // A copy cannot show that governance has founded no such shard.
    assert_eq!(app.get("/v1/shards/1/reading").kind(), (504, "unknown"));
}

/// clients-x5. The paused are the first six that a gateway would ask, if it went on to the next shard and seat together.
#[test]
fn two_silent_seats_in_each_shard_hide_no_copy_of_the_directory() {
    let rig = admin::start_planned(3, 0, overlook_standstills);
    let (_service, app) = gateway(&rig, "");
    let granted = silence_governance_after_a_grant(&rig, &app, 3);
    shown_directory(&rig, &app);

    for turn in 0..6 {
        rig.validators.pause(seats_of(ShardId(turn % 3)).nth(turn.into()).unwrap()).unwrap();
    }
    assert!(!shown_directory(&rig, &app).1.access_keys.contains(&granted));
}

#[test]
fn a_token_opens_only_its_scopes_and_only_until_it_is_removed() {
    let rig = Rig::stopped(1, |_| ());
    let (mine, theirs) = (Merchant(0).address(), Merchant(1).address());
    let secret = add_token(&rig, "shop", &format!("history:{mine},balance:{mine}"));
    assert!(!rig.shell.read("network/tokens.json").contains(&secret));
    rig.shell.says("token add shop --scope pay", 1, "has a token already");
    let (_service, nobody) = gateway(&rig, "");
    let shop = nobody.bearing(&secret);

    let pages = [("balance", 504), ("history", 501), ("feed", 501), ("transfers", 501), ("statements/2027-01-01", 501)];
    for (page, when_allowed) in pages {
        let path = |account| format!("/v1/accounts/{account}/{page}?wait_ms=0{}", needs_of(page));
        assert_eq!(shop.get(&path(mine)).status, when_allowed);
        assert_eq!(shop.get(&path(theirs)).kind(), (403, "forbidden"));
        assert_eq!(nobody.get(&path(mine)).kind(), (401, "unauthorized"));
        assert_eq!(nobody.bearing("rlt_guess").get(&path(mine)).kind(), (401, "unauthorized"));
    }
    let fare = rig.fare(Wallet(0), Merchant(0), 1);
    let refused = shop.submit(&fare, 0);
    assert_eq!((refused.status, &refused.json["outcome"]), (403, &Value::Null));

    let gate = nobody.bearing(&add_token(&rig, "gate", "pay"));
    eventually("the new token is known", || gate.submit(&fare, 0).status == 504);
    rig.shell.json("token remove shop", 6);
    eventually("the old token is refused", || shop.submit(&fare, 0).status == 401);
}

/// A gate that was off for two minutes must ask the archive what became of its fare. If that took the scope `history`,
/// whoever steals the gate could list all of the merchant's riders.
#[test]
fn a_gate_can_look_up_its_own_old_fare_with_a_token_that_lists_no_riders() {
    let rig = Rig::start(1);
    let (token, _archive) = (add_token(&rig, "gate", "pay"), Service::start(&rig, "archive"));
    let (_gateway, nobody) = gateway(&rig, "--archive network/archive.sqlite");
    let (gate, fare) = (nobody.bearing(&token), rig.fare(Wallet(0), Merchant(0), 250));
    assert_eq!(gate.pay(&fare).status, 200);
    for page in ["history", "feed", "transfers", "statements/2027-01-01", "balance"] {
        assert_eq!(gate.get(&format!("/v1/accounts/{}/{page}?{}", fare.transfer.payee, needs_of(page))).status, 403);
    }
    assert_eq!(nobody.get(&format!("/v1/transfers/{}", fare.transfer.id())).status, 401);
    let found = gate.get_patiently(&format!("/v1/transfers/{}", fare.transfer.id()));
    assert_eq!(found.status, 200, "{}", found.text);
}

#[test]
fn whatever_is_wrong_with_a_request_is_a_problem_without_an_outcome() {
    let rig = Rig::stopped(1, |_| ());
    let (service, app) = gateway(&rig, "--anonymous pay,balance:all");
    let typo = Merchant(0).address().to_string().replacen("toll1", "toll1q", 1);
    let answers = [
        (app.call("POST", "/v1/transfers", "{"), (400, "malformed")),
        (app.call("POST", "/v1/transfers", r#"{"bytes":"AAAA"}"#), (400, "malformed")),
        (app.call("POST", "/v1/transfers", &" ".repeat(5000)), (413, "too-large")),
        (app.call("POST", "/v1/transfers?wait_ms=30001", "{}"), (400, "malformed")),
        (app.get(&format!("/v1/accounts/{typo}/balance")), (400, "malformed")),
        (app.with("Read-Token", "seen1.AA").get("/v1/shards/0/reading"), (400, "malformed")),
        (app.get("/v1/transfers"), (405, "wrong-method")),
        (app.get("/v2"), (404, "no-such-route")),
    ];
    for (answer, kind) in answers {
        assert_eq!((answer.kind(), &answer.json["outcome"]), (kind, &Value::Null));
    }
    assert_eq!(app.get("/openapi.json").json, rig.shell.json("gateway --openapi", 0));
    service.stop();
}

#[test]
fn a_caller_that_is_refused_before_its_body_arrives_is_told_that_the_connection_closes() {
    let rig = Rig::stopped(1, |_| ());
    let (_service, app) = gateway(&rig, "--anonymous pay");
    let mut stream = TcpStream::connect(app.url.replace("http://", "")).unwrap();
    write!(stream, "POST /v1/transfers?wait_ms=30001 HTTP/1.1\r\nhost: gateway\r\ncontent-length: 2\r\n\r\n").unwrap();

    let mut answer = String::new();
    stream.read_to_string(&mut answer).unwrap();

    assert!(answer.starts_with("HTTP/1.1 400") && answer.contains("connection: close\r\n"), "{answer}");
}

#[test]
fn a_fare_whose_body_is_not_read_in_time_is_unknown_and_not_malformed() {
    let rig = Rig::stopped(1, |_| ());
    let (_service, app) = gateway(&rig, "--anonymous pay");
    let mut stream = TcpStream::connect(app.url.replace("http://", "")).unwrap();
    write!(stream, "POST /v1/transfers HTTP/1.1\r\nhost: gateway\r\nread-token: none\r\ncontent-length: 2\r\n\r\n")
        .unwrap();

    let mut answer = String::new();
    stream.read_to_string(&mut answer).unwrap();

    assert!(answer.starts_with("HTTP/1.1 504") && answer.contains(r#""outcome":"unknown""#), "{answer}");
    assert!(answer.contains("connection: close\r\n"), "it closed unannounced: {answer}");
}

/// clients-x6
#[test]
fn a_body_that_is_cut_short_or_garbled_is_not_called_too_large() {
    let rig = Rig::stopped(1, |_| ());
    let (_service, app) = gateway(&rig, "--anonymous pay");
    for (rest, status) in [
        ("content-length: 200\r\n\r\n{}".into(), 504),
        ("transfer-encoding: chunked\r\n\r\n2\r\n{}\r\n".into(), 504),
        ("transfer-encoding: chunked\r\n\r\nzz\r\n".into(), 400),
        (format!("transfer-encoding: chunked\r\n\r\n1001\r\n{}", " ".repeat(0x1001)), 413),
    ] {
        let mut stream = TcpStream::connect(app.url.replace("http://", "")).unwrap();
        let request = format!("POST /v1/transfers HTTP/1.1\r\nhost: gateway\r\nread-token: none\r\n{rest}");
        stream.write_all(request.as_bytes()).unwrap();
        if status == 504 {
            stream.shutdown(Shutdown::Write).unwrap();
        }

        let mut answer = String::new();
        stream.read_to_string(&mut answer).unwrap();

        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{answer}");
        assert_eq!(answer.contains(r#""outcome":"unknown""#), status == 504, "{answer}");
        assert!(answer.contains("connection: close\r\n"), "{answer}");
    }
}

#[test]
fn it_speaks_tls_and_will_not_send_tokens_in_the_clear_unasked() {
    let rig = Rig::stopped(1, |_| ());
    rig.shell.says("gateway --listen 0.0.0.0:0", 1, "in the clear");
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    rig.shell.write("cert.pem", &identity.cert.pem());
    rig.shell.write("key.pem", &identity.signing_key.serialize_pem());
    rig.shell.says("gateway --tls-cert cert.pem --tls-key cert.pem", 1, "cannot use cert.pem for TLS");

    let (_service, mut app) = gateway(&rig, "--tls-cert cert.pem --tls-key key.pem");
    assert!(app.url.starts_with("https://") && app.agent.get(&app.url).call().is_err());
    let roots = RootCerts::new_with_certs(&[Certificate::from_der(identity.cert.der()).to_owned()]);
    app.agent = ureq::Agent::config_builder()
        .proxy(None)
        .tls_config(TlsConfig::builder().root_certs(roots).build())
        .build()
        .into();
    assert_eq!(app.get("/v1/genesis").status, 200);
}

#[test]
fn gateways_share_a_port_let_in_their_origin_and_answer_before_they_stop() {
    let rig = Rig::stopped(1, |_| ());
    let (first, app) = gateway(&rig, "--share-port --cores 4 --anonymous pay --allow-origin https://app.example");
    let preflight = app.agent.options(format!("{}/v1/transfers", app.url)).call().unwrap();
    assert_eq!(preflight.headers()["access-control-allow-origin"], "https://app.example");
    assert!(preflight.headers()["access-control-allow-headers"].to_str().unwrap().contains("read-token"));

    // The gateway asks for the body only once it has taken up the request.
    let address = app.url.replace("http://", "");
    let body = format!(r#"{{"bytes":"{}"}}"#, BASE64.encode(codec::encode(&rig.fare(Wallet(0), Merchant(0), 1))));
    let mut stream = TcpStream::connect(&address).unwrap();
    let head = format!("host: gateway\r\nread-token: none\r\nexpect: 100-continue\r\ncontent-length: {}", body.len());
    write!(stream, "POST /v1/transfers?wait_ms=500 HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
    stream.read_exact(&mut [0; 12]).unwrap();

    rig.shell.says(&format!("gateway --listen {address}"), 1, "cannot listen");
    let second = Service::start(&rig, &format!("gateway --share-port --listen {address}"));
    second.json();
    first.signal(Signal::TERM);
    stream.write_all(body.as_bytes()).unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).unwrap();
    assert!(answer.contains(r#""outcome":"unknown""#), "{answer}");
    assert_eq!(first.json()["event"], "stopped");
    assert_eq!(app.get("/v1/genesis").status, 200);
}
