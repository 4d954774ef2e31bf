//! `ridgeline refund-service`, before honest gates and stolen ones.

use crate::client_gates::{ride, tap};
use crate::example_gate::{debited, never_sent};
use crate::recipes::{id_of, keygen, run};
use crate::rig::{Rig, SHARD, eventually, now, seats_of};
use crate::service::{Answer, Caller, Service, add_token, gateway};
use crate::shell::private_host;
use crate::unused_fares::{paid_fare, report_all};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use client::gate::{Card, Charge, Gate, GateOptions, HoldTerms, RefundService};
use fleet::Derived::{Merchant, Wallet};
use protocol::{Amount, SecretKey, SignedTransfer, Transfer, codec};
use serde_json::{Value, json};
use std::time::Duration;

/// For m0. Its caller has a gate's token.
fn start(rig: &Rig, options: &str) -> (Service, Caller, GateOptions) {
    let token = add_token(rig, "gate", &format!("refund:{}", Merchant(0).address()));
    let service = Service::start(rig, &format!("refund-service --listen 127.0.0.1:0 {options}"));
    let caller = Caller::of(&service).bearing(&token);
    let refunds = Some(RefundService::new(&caller.url, &token).unwrap());
    (service, caller, GateOptions { refunds, ..GateOptions::new(rig.network.genesis().network, Merchant(0).address()) })
}

fn report(caller: &Caller, fare: &SignedTransfer, receipt: &Value) -> Answer {
    let body = json!({ "bytes": BASE64.encode(codec::encode(fare)), "receipt": receipt });
    caller.call("POST", "/v1/unused-fares", &body.to_string())
}

/// Its outcome, and what it has paid back.
fn settle(caller: &Caller, fare: &SignedTransfer, receipt: &Value) -> [Value; 2] {
    let mut answer = Value::Null;
    eventually("it is settled", || {
        answer = report(caller, fare, receipt).json;
        answer["fare"] == fare.transfer.id().to_string()
    });
    ["outcome", "amount"].map(|name| answer[name].clone())
}

fn receipt_of(rig: &Rig, fare: &SignedTransfer) -> Value {
    let payment = rig.pay(std::slice::from_ref(fare)).remove(0);
    serde_json::to_value(rig.block_on(rig.client.save(payment.receipt().unwrap())).unwrap()).unwrap()
}

#[test]
fn it_refunds_by_the_merchants_new_key_with_or_without_a_card() {
    let rig = Rig::start(1);
    let new = keygen(&rig, "new.key");
    run(&rig, &format!("account set-key m0 {new} --signer m0"), 0);
    let card = id_of(&rig, &format!("card issue --account m0 --owner new.key --key {new} --limit 9000"));
    rig.shell.says("refund-service --listen 127.0.0.1:0 --account m0 --till w2", 1, "is not the key of");
    let token = add_token(&rig, "gate", &format!("refund:{}", Merchant(0).address()));
    for (rider, under) in [(0, String::new()), (1, format!("--under {card}"))] {
        let line = format!("refund-service --listen 127.0.0.1:0 --account m0 --till new.key {under}");
        let (service, fare) = (Service::start(&rig, &line), rig.fare(Wallet(rider), Merchant(0), 250));
        let settled = settle(&Caller::of(&service).bearing(&token), &fare, &receipt_of(&rig, &fare));
        assert_eq!((&settled[0], debited(&rig, rider)), (&json!("refunded"), 0));
    }
}

/// K2.
#[test]
fn a_rider_who_walks_away_from_a_gate_without_a_key_pays_once() {
    let rig = Rig::start(1);
    let card = id_of(&rig, &format!("card issue --owner m0 --key {} --limit 9000", keygen(&rig, "till.key")));
    let wrong = format!("refund-service --listen 127.0.0.1:0 --account m0 --under {card} --till w2");
    rig.shell.says(&wrong, 1, "has no open card");
    let (_service, _, options) = start(&rig, &format!("--account m0 --under {card} --till till.key"));
    let open = |folder| {
        let options =
            GateOptions { refunds: options.refunds.clone(), ..GateOptions::new(options.network, options.merchant) };
        Gate::open(&rig.shell.path(folder), rig.client.clone(), options).unwrap()
    };
    let (first, second) = (open("first"), open("second"));
    rig.pay(&[rig.fare(Wallet(1), Merchant(1), 1)]);
    seats_of(SHARD).skip(4).for_each(|id| rig.validators.pause(id).unwrap());
    assert_eq!(tap(&rig, &first, 0), Charge::Unknown);
    seats_of(SHARD).skip(4).for_each(|id| rig.validators.resume(id).unwrap());
    assert_eq!(ride(|| tap(&rig, &second, 0)), Charge::Paid);
    eventually("it has paid at both", || debited(&rig, 0) == 500);

    assert_eq!((report_all(&rig, &first), debited(&rig, 0)), (vec![Charge::Refunded], 250));
    assert_eq!(run(&rig, "authorizations m0", 0)["authorizations"][0]["total"], 250);
}

#[test]
fn it_refunds_only_for_the_merchants_gates_only_what_is_proven_paid_and_only_once() {
    let (rig, monitor) = (Rig::start(1), format!("{}:9100", private_host()));
    let others = [
        ("payer", "pay".into()),
        ("rival", format!("refund:{}", Merchant(1).address())),
        ("shown-to-gateways", "pay,refund:all".into()),
    ];
    let others = others.map(|(name, scopes)| add_token(&rig, name, &scopes));
    let (_service, gate, _) = start(&rig, &format!("--till m0 --monitor {monitor}"));
    let paid = paid_fare(&rig, 0, 0);
    let receipt = receipt_of(&rig, &paid);
    for token in &others {
        assert_eq!(report(&gate.bearing(token), &paid, &receipt).kind(), (403, "forbidden"));
    }
    assert_eq!(report(&gate.bearing("any"), &paid, &receipt).kind(), (401, "unauthorized"));
    let (_gateway, plain) = gateway(&rig, "--anonymous pay");
    assert_eq!(report(&plain, &paid, &receipt).kind(), (404, "no-such-route"));

    let rivals = paid_fare(&rig, 1, 1);
    assert_eq!(report(&gate, &rivals, &receipt_of(&rig, &rivals)).kind(), (402, "denied"));
    let altered =
        SignedTransfer { transfer: Transfer { amount: Amount(999), ..paid.transfer.clone() }, ..paid.clone() };
    assert_eq!(report(&gate, &altered, &receipt).kind(), (400, "malformed"));

    // With another fare's receipt, with that rewritten, and with one that says it was declined.
    let (unsent, live) = (never_sent(&rig, 2), rig.fare(Wallet(2), Merchant(0), 250));
    let mut rewritten = receipt.clone();
    rewritten["summary"]["id"] = json!(unsent.transfer.id());
    for proof in [&receipt, &rewritten, &json!("paid")] {
        assert_eq!(report(&gate, &live, proof).kind(), (504, "unknown"));
        assert_eq!(settle(&gate, &unsent, proof), ["never-executed", "0"]);
    }
    let dear = Transfer { expiry: now() + Duration::from_secs(10), ..rig.transfer(Wallet(3), Merchant(0), 20_000) };
    let dear = dear.sign(&Wallet(3).key());
    assert_eq!(settle(&gate, &dear, &receipt_of(&rig, &dear))[1], "0");
    assert_eq!([0, 1, 2, 3].map(|wallet| debited(&rig, wallet)), [250, 250, 0, 0]);

    assert_eq!(settle(&gate, &paid, &receipt)[0], "refunded");
    for proof in [&receipt, &Value::Null] {
        assert_eq!(settle(&gate, &paid, proof), ["refunded", "0"]);
    }
    assert_eq!(debited(&rig, 0), 0);
    let watcher = Caller { url: format!("http://{monitor}"), ..gate };
    assert!(watcher.get("/metrics").text.contains("ridgeline_refund_service_reports_total{outcome=\"refunded\"} 3"));
    assert_eq!(watcher.get("/health").status, 200);
}

#[test]
fn a_hold_that_opened_nothing_is_released_and_one_that_did_is_not() {
    let (rig, key) = (Rig::start(1), SecretKey::derived("card", 0));
    let id = id_of(&rig, &format!("card issue --owner w0 --key {} --limit 5000", key.public()));
    let card = Card { account: Wallet(0).address(), authorization: id.parse().unwrap(), key: key.public() };
    let (_service, _, mut options) = start(&rig, "--till m0");
    let lasts = Duration::from_secs(3600);
    options.hold = Some(HoldTerms { key: Merchant(0).address().0, other_payees: Vec::new(), lasts });
    let gate = Gate::open(&rig.shell.path("entry"), rig.client.clone(), options).unwrap();
    let tap = |opened| rig.block_on(gate.tap_card(card, Amount(900), |it| Ok(it.sign(&key)), |_| opened));
    assert_eq!(ride(|| tap(Ok(())).unwrap()), Charge::Paid);
    eventually("the barrier jams", || tap(Err(std::io::Error::other("jammed"))).is_err());
    assert_eq!(report_all(&rig, &gate), [Charge::Released]);
    assert_eq!(debited(&rig, 0), 0);
    // Less the deposits of the card, and of the first hold.
    assert_eq!(run(&rig, "balance w0", 0)["available"], 10_000 - 900 - 2 * 5);
}

/// `hsm` does this `first`, and then signs for m0.
fn write_signer(rig: &Rig, first: &str) {
    // An Ed25519 key in PKCS #8 is this prefix and its seed.
    let prefix = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];
    std::fs::write(rig.shell.path("m0.der"), [&prefix[..], Merchant(0).key().seed()].concat()).unwrap();
    let sign = "exec openssl pkeyutl -sign -rawin -keyform DER -inkey m0.der -in /dev/stdin";
    crate::signer_command::write_script(rig, "hsm", &format!("#!/bin/sh\n{first}\n{sign}\n"));
}

#[test]
fn a_signer_that_hangs_or_fails_costs_only_its_own_report() {
    let rig = Rig::start(1);
    write_signer(&rig, "[ -e hang ] && rm hang && exec sleep 300; [ -e fail ] && rm fail && exit 1");
    let (_service, caller, _) =
        start(&rig, &format!("--till {} --signer-command ./hsm --cores 1", Merchant(0).address()));
    for (rider, fault) in [(0, "fail"), (2, "hang")] {
        let [struck, other] = [rider, rider + 1].map(|it| rig.fare(Wallet(it), Merchant(0), 250));
        let receipts = [&struck, &other].map(|it| receipt_of(&rig, it));
        rig.shell.write(fault, "");
        std::thread::scope(|scope| {
            let first = scope.spawn(|| settle(&caller, &struck, &receipts[0]));
            eventually("the signer has been asked", || !rig.shell.path(fault).exists());
            assert_eq!(settle(&caller, &other, &receipts[1])[0], "refunded");
            assert_eq!(first.join().unwrap()[0], "refunded");
        });
        assert_eq!([debited(&rig, rider), debited(&rig, rider + 1)], [0, 0]);
    }
}

#[test]
fn a_burst_of_reports_runs_only_a_few_signers_at_once() {
    let rig = Rig::start(1);
    write_signer(&rig, "touch running/$$; ls running | wc -l >> counts; sleep 0.3; rm running/$$");
    std::fs::create_dir(rig.shell.path("running")).unwrap();
    let (_service, caller, _) = start(&rig, &format!("--till {} --signer-command ./hsm", Merchant(0).address()));
    let fares = Vec::from_iter((0..12).map(|it| rig.fare(Wallet(it), Merchant(0), 250)));
    let reports = Vec::from_iter(fares.iter().map(|it| (it, receipt_of(&rig, it))));
    std::thread::scope(|scope| {
        for (fare, receipt) in &reports {
            scope.spawn(|| assert_eq!(settle(&caller, fare, receipt)[0], "refunded"));
        }
    });
    let counts = rig.shell.read("counts");
    assert!(counts.lines().all(|it| it.trim().parse::<u32>().unwrap() <= 4), "{counts}");
}
