//! D8: a network that continues another says so, and no order is paid in both.

use crate::recovery::{ARCHIVE, await_archive};
use crate::rig::{Rig, SHARD, eventually, now, supervise};
use crate::service::{Service, gateway};
use crate::shell::private_host;
use fleet::Derived::{Merchant, Wallet};
use fleet::{Network, Supervisor};
use protocol::{GRACE, Transfer, codec};
use serde_json::json;
use std::fs;

const DATABASE: &str = "network/archive.sqlite";

fn open(rig: &Rig, dir: &str, export: &str) -> Supervisor {
    rig.shell
        .run(&format!("init --dir {dir} --balances {export} --shards 1 --ignore-size --host {}", private_host()), 0);
    let validators = supervise(Network::open(rig.shell.path(dir)).unwrap());
    validators.start_all(&|_| ()).unwrap();
    rig.shell.run(&format!("status --dir {dir} --wait 100"), 0);
    validators
}

/// The command that a refused order prints, with the old archive filled in.
fn advice(rig: &Rig, order: &str) -> String {
    let [_, said] = rig.shell.run(order, 1);
    said.lines().find_map(|line| line.strip_prefix("  ridgeline ")).expect(&said).replace("OLD_ARCHIVE", DATABASE)
}

#[test]
fn each_order_is_paid_once_across_two_recoveries_whatever_became_of_it_before() {
    let rig = Rig::start(1);
    let (shell, archive) = (&rig.shell, Service::start(&rig, "archive"));
    let [paid, debited, unsent, lost] = [
        "pay --from w0 --to m0 --amount 1 --reference a",
        "debit --signer w0 --to m0=10 --state till",
        "pay --from w0 --to m0 --amount 100 --state till",
        "pay --from w0 --to m0 --amount 1000",
    ];
    for order in [paid, debited] {
        shell.run(&format!("{order} --timeout 100"), 0);
    }
    await_archive(&rig, DATABASE, &[SHARD]);
    shell.run(&format!("export first {ARCHIVE}"), 0);
    shell.run(&format!("{lost} --timeout 100"), 0);
    await_archive(&rig, DATABASE, &[SHARD]);
    rig.kill(crate::rig::seats_of(SHARD).chain(crate::rig::seats_of(protocol::ShardId::GOVERNANCE)));
    drop(archive);
    shell.run(&format!("{unsent} --timeout 0"), 6);

    let second = open(&rig, "new", "first");
    for (order, code) in [(paid, 0), (debited, 0), (unsent, 10), (lost, 10)] {
        let order = format!("{order} --dir new --timeout 100");
        let settle = advice(&rig, &order);
        assert_eq!(shell.json(settle.split(" --database").next().unwrap(), 6)["code"], "other-network");
        assert_eq!(shell.json(&settle, code)["carried_over"], code == 0, "{order}");
        shell.run(&order, if code == 0 { 1 } else { 0 });
    }
    shell.run("admin suspend --dir new --timeout 100", 0);
    eventually("it is exported", || shell.command("export second --dir new").output().unwrap().status.success());
    drop(second);

    let _third = open(&rig, "newest", "second");
    let [settle, ..] = [paid, debited, unsent, lost].map(|order| advice(&rig, &format!("{order} --dir newest")));
    assert_eq!(shell.json(&settle, 0)["carried_over"], true);
    assert_eq!(shell.json("balance w0 --dir newest --timeout 100", 0)["balance"], 10_000 - 1111);
}

#[test]
fn its_gateway_and_archive_deny_nothing_of_the_time_before() {
    let rig = Rig::start(1);
    let (shell, archive) = (&rig.shell, Service::start(&rig, "archive"));
    let fare = rig.fare(Wallet(0), Merchant(0), 250);
    assert_eq!(rig.pay(std::slice::from_ref(&fare))[0].word(), "paid");
    await_archive(&rig, DATABASE, &[SHARD]);
    shell.run(&format!("export last {ARCHIVE}"), 0);
    drop(archive);
    let _new = (open(&rig, "new", "last"), Service::start(&rig, "archive --dir new"));
    eventually("it answers", || shell.command("history m0 --dir new").output().unwrap().status.success());
    let (_gateway, api) = gateway(&rig, "--dir new --anonymous pay,history:all --archive new/archive.sqlite");
    let (genesis, old) = (api.get("/v1/genesis").json, rig.network.genesis().network);
    assert_eq!(genesis["continues"], json!([old]));
    let sent = api.submit(&fare, 1000).json;
    assert_eq!([&sent["outcome"], &sent["code"]], ["unknown", "other-network"]);
    assert!(shell.json("history w0 --dir new --timeout 100", 0)["whole_since"].is_string());
    let opened = shell.json("history w0 --dir new --timeout 100", 0)["whole_since"].as_str().unwrap().to_owned();
    for command in ["statement", "totals"] {
        shell.says(
            &format!("{command} w0 {} --so-far --dir new --timeout 100", &opened[..10]),
            0,
            "complete only from",
        );
    }

    // It stands for a fare whose expiry the new network has closed already.
    let early = Transfer { expiry: now() - 60 * GRACE, ..fare.transfer.clone() };
    let path = format!("/v1/transfers/{}?wait_ms=5000&expiry={}", early.id(), archive::calendar::show(early.expiry));
    let code = |more: String| api.get(&format!("{path}{more}")).json["code"].clone();
    eventually("it can tell", || code(format!("&network={}", genesis["network"].as_str().unwrap())) == "not-found");
    assert_eq!([code(String::new()), code(format!("&network={old}"))], ["gap", "other-network"]);
    assert_eq!(shell.json(&format!("lookup {} --dir new --timeout 100", fare.transfer.id()), 1)["code"], "gap");

    fs::write(shell.path("fare.bin"), codec::encode(&fare)).unwrap();
    shell.says(&format!("pay --resend fare.bin --dir new --database {DATABASE}"), 0, "\ncarried over");
}
