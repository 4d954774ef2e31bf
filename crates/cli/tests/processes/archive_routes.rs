//! The gateway's routes to the archive, when they are crowded, fail half-way, or are stopped.

use crate::archive_damage::{await_archived, pay};
use crate::databases::exit_code_within;
use crate::indexes::{harm, relay};
use crate::rig::{Rig, SHARD, eventually, now, seats_of};
use crate::service::{Caller, Service, gateway};
use archive::calendar;
use fleet::Derived::{Merchant, Wallet};
use rustix::process::Signal;
use std::io::Read;
use std::thread;
use std::time::{Duration, Instant};

/// More than a statement's first piece.
const FARES: usize = 4200;
const MARKED: &str = "the-one-of-77";

/// The last but 1,500 of them is the only one of 77.
fn pay_many(rig: &Rig) {
    let pay_ones = |count| {
        let fares = Vec::from_iter((0..count).map(|_| rig.fare(Wallet(1), Merchant(0), 1)));
        assert!(rig.pay(&fares).iter().all(|payment| payment.word() == "paid"));
    };
    pay_ones(FARES);
    rig.shell.json(&format!("pay --from w2 --to m0 --amount 77 --reference {MARKED} --timeout 100"), 0);
    pay_ones(1500);
    pay(rig, 2, "last");
}

fn begin_statement(api: &Caller) -> impl Read + use<> {
    let (shop, today) = (Merchant(0).address(), &calendar::show(now())[..10]);
    let request = api.agent.get(format!("{}/v1/accounts/{shop}/statements/{today}?wait_ms=30000", api.url));
    let response = request.header("Read-Token", "none").call().unwrap();
    assert_eq!(response.status(), 200);
    response.into_body().into_reader()
}

#[test]
fn slow_statements_begin_at_once_and_hold_up_no_look_up_or_list() {
    let rig = Rig::start(1);
    let _archive = Service::start(&rig, "archive");
    pay_many(&rig);
    await_archived(&rig, "network/archive");
    relay(&rig, "slow", "network/archive", |bytes| {
        if bytes.windows(MARKED.len()).any(|it| it == MARKED.as_bytes()) {
            thread::sleep(Duration::from_secs(600));
        }
    });
    let (_gateway, api) = gateway(&rig, "--anonymous history:all --archive slow");
    let _stuck = Vec::from_iter((0..20).map(|_| begin_statement(&api)));

    let page = api.get(&format!("/v1/accounts/{}/history", Merchant(0).address()));
    assert_eq!(page.status, 200, "{}", page.text);
    let id = page.json["items"][0]["transfer"]["id"].as_str().unwrap();
    assert_eq!(api.get(&format!("/v1/transfers/{id}")).status, 200);
}

#[test]
fn a_statement_that_fails_half_way_does_not_look_complete() {
    let rig = Rig::start(1);
    let archive = Service::start(&rig, "archive");
    pay_many(&rig);
    await_archived(&rig, "network/archive.sqlite");
    archive.stop();
    harm(&rig, "network/archive", |it| it.movements(|it| it.amount != 77));
    let _archive = Service::start(&rig, "archive");
    let is_broken_off = |text: &str| text.contains("opening") && !text.contains("so far") && !text.contains("closing");

    let (_gateway, api) = gateway(&rig, "--anonymous history:all --archive network/archive.sqlite");
    let mut body = Vec::new();
    assert!(begin_statement(&api).read_to_end(&mut body).is_err());
    assert!(is_broken_off(&String::from_utf8(body).unwrap()));
    for format in ["", " --json"] {
        let line = format!("statement m0 {} --timeout 100{format}", &calendar::show(now())[..10]);
        let output = rig.shell.command(&line).output().unwrap();
        assert!(output.status.code() == Some(1) && is_broken_off(&String::from_utf8(output.stdout).unwrap()));
    }
}

#[test]
fn a_gateway_that_is_stopped_answers_all_who_wait() {
    let rig = Rig::start(1);
    let _archive = Service::start(&rig, "archive");
    let (mut front, api) = gateway(&rig, "--anonymous history:all,pay --archive network/archive.sqlite");
    let feed = format!("/v1/accounts/{}/feed?wait_ms=", Merchant(0).address());
    eventually("the archive answers", || api.get(&format!("{feed}0")).status == 200);
    rig.kill(seats_of(SHARD));
    let fare = rig.fare(Wallet(0), Merchant(0), 1);

    thread::scope(|scope| {
        let polled = scope.spawn(|| api.get(&format!("{feed}30000")));
        let looked_up = scope.spawn(|| api.get(&format!("/v1/transfers/{}?wait_ms=30000", fare.transfer.id())));
        let paid = scope.spawn(|| api.submit(&fare, 30_000));
        thread::sleep(Duration::from_secs(2));
        front.signal(Signal::TERM);
        let stopped = Instant::now();

        let page = polled.join().unwrap();
        assert_eq!((page.status, &page.json["next"]), (200, &"0-0-0-0".into()));
        assert_eq!(looked_up.join().unwrap().kind(), (503, "behind"));
        assert!(stopped.elapsed() < Duration::from_secs(8));
        let payment = paid.join().unwrap();
        assert_eq!((payment.kind(), &payment.json["outcome"]), ((504, "unknown"), &"unknown".into()));
    });
    assert_eq!(exit_code_within(15, "gateway", &mut front), Some(0));
}
