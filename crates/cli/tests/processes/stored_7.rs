//! N4, for all that must not be paid again. `tests/stored/make_7.py` says what happened to this network, and
//! [`crate::stored`] has the tests that it shares with the others. Mend the build, and never the stored network.

use crate::rig::eventually;
use crate::service::Service;
use crate::shell::private_host;
use crate::stored::{Stored, WAIT_S};
use serde_json::{Value, json};
use std::time::{SystemTime, UNIX_EPOCH};

const DATABASE: &str = "network/archive.sqlite";
/// 2020-01-07, 08:00 UTC.
const NEXT_DAY_S: i64 = 1_578_384_000;

impl Stored {
    /// Format 7, with every process's clock a day after it was killed. So its fares are young enough to be refunded.
    pub fn on_the_next_day() -> Self {
        Self::unpack(7).a_day_later()
    }

    pub fn a_day_later(mut self) -> Self {
        let skew_s = NEXT_DAY_S - SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() as i64;
        self.shell.env.push(("STORED_SKEW_S", skew_s.to_string().into()));
        self
    }

    /// Its validators and its archive, once the move is done.
    pub fn resume(&self) -> Vec<Service> {
        let mut services = self.start_validators();
        self.migrate("network/archive.sqlite --files history");
        services.push(self.start("archive --sign-after 1 --files history"));
        self.shell.json(&format!("status --wait {WAIT_S} --timeout {WAIT_S}"), 0);
        eventually("the move is done", || {
            let status: Value =
                serde_json::from_slice(&self.shell.command("status --json").output().unwrap().stdout).unwrap();
            status["governance"]["orders"] == json!([])
        });
        services
    }

    fn run(&self, line: &str) -> Value {
        self.shell.json(&format!("{line} --timeout {WAIT_S}"), 0)
    }

    fn assert_has_its_balances(&self) {
        for (account, due) in self.each("balances") {
            assert_eq!(&self.run(&format!("balance {account}"))["balance"], due, "{account}");
        }
    }

    /// The first seven are in the stored export.
    fn orders(&self) -> Vec<String> {
        let [card, hold] = ["card", "captured"].map(|name| self.text(name));
        let debits = [
            "debit --signer w8 --account w8 --to m0=200 --to m1=50 --reference split".to_owned(),
            format!("debit --under {card} --signer card.key --account w9 --to m0=1200 --reference invoice"),
            format!("capture {hold} --signer office.key --account w9 --to m0=300 --to m1=0 --reference capture"),
        ];
        let pay = |number| format!("pay --from w{number} --to m0 --amount 250 --reference order-{number}");
        debits.into_iter().chain((0..8).map(pay)).collect()
    }
}

#[test]
fn it_finishes_its_move_and_has_all_its_money_and_history() {
    let stored = Stored::on_the_next_day();
    let _services = stored.resume();
    stored.assert_has_its_balances();

    stored.run(&format!("debit --account w9 --under {} --signer card.key --to m1=7", stored.text("card")));
    stored.run(&format!("capture {} --account w9 --signer office.key --to m0=0 --to m1=900", stored.text("hold")));
    let fare = stored.run("pay --from w9 --to m1 --amount 7 --allow-duplicate");
    assert_eq!(fare["balance"], 10_000 - 1200 - 300 - 7 - 900 - 7);
    assert_eq!(stored.run("audit")["outcome"], "balanced");
    stored.read_the_history(DATABASE, &fare);

    // That release kept no opening balances, so the archive has added them.
    let idle = fleet::Derived::Wallet(u32::MAX.into()).address();
    let line = format!("statement {idle} {} --database {DATABASE}", stored.text("day"));
    eventually("an idle account has its balance", || {
        String::from_utf8_lossy(&stored.shell.command(&line).output().unwrap().stdout).contains(",opening,,,0,")
    });
}

/// I6. The network is restarted and its accounts are moved first, so logs of both rules are replayed, and fingerprints travel.
#[test]
fn after_an_upgrade_nothing_is_paid_or_refunded_again_and_its_plan_settles() {
    let stored = Stored::on_the_next_day();
    let (shell, services) = (&stored.shell, stored.resume());
    let says = |line: &str, code, said: &str| shell.says(&format!("{line} --timeout {WAIT_S}"), code, said);
    let balance = |name: &str| stored.run(&format!("balance {name}"))["balance"].as_u64().unwrap();
    let refund = |fare: &str, amount: u64, key: &str| {
        let (fare, till) =
            (stored.each("receipts").get(fare).map_or(fare, |it| it["id"].as_str().unwrap()), stored.text("till"));
        format!(
            "refund {fare} --account m0 --under {till} --signer office.key --amount {amount} --idempotency-key {key}"
        )
    };
    for order in stored.orders() {
        says(&format!("{order} --state before --database none.sqlite"), 1, "paid before");
        says(&format!("{order} --state books"), 1, "--resend");
    }
    stored.assert_has_its_balances();
    shell.events(&format!("admin upgrade --timeout {WAIT_S}"), 0);
    drop(services);
    let _services = stored.resume();
    shell.events(&format!("admin move --from 1 --to 0 --percent 100 --timeout {WAIT_S}"), 0);

    // The folder is new and there is no archive, so only the ledger can refuse. The card's order is not its owner's to pay either.
    let by_owner = "pay --from w9 --to m0 --amount 1200 --reference invoice".to_owned();
    for order in stored.orders().into_iter().chain([by_owner]) {
        says(&format!("{order} --state fresh --database none.sqlite"), 1, "the ledger shows");
    }
    stored.orders().iter().for_each(|order| says(&format!("{order} --state books"), 1, "--resend"));
    for (fare, amount, key) in [("split", 120, "case-1"), ("order-0", 150, "case-3"), ("order-4", 50, "case-4")] {
        says(&refund(fare, amount, key), 0, "and not again");
    }
    for (fare, amount, sum) in
        [("split", 81, 120), ("order-0", 1, 250), ("order-4", 201, 50), (stored.text("returned"), 1, 250)]
    {
        says(&refund(fare, amount, "new"), 1, &format!("{sum} was refunded already"));
    }
    stored.run("payout run bonus.csv --signer m2 --plan bonus.plan");
    for name in ["bonus", "wages"] {
        let prepare = format!("payout prepare {name}.csv --signer m2 --plan again.plan");
        says(&format!("{prepare} --database none.sqlite"), 6, "unknown");
        says(&prepare, 1, "were prepared before");
    }
    stored.assert_has_its_balances();

    let due = stored.each("wages_due").iter().map(|(payee, due)| (payee, balance(payee) + due.as_u64().unwrap()));
    let (due, unsettled) = (Vec::from_iter(due), format!("{} --timeout {WAIT_S}", stored.text("unsettled")));
    for _ in 0..2 {
        stored.run("payout run wages.csv --signer m2 --plan wages.plan");
        stored.run(&refund("split", 80, "rest"));
        due.iter().for_each(|(payee, due)| assert_eq!(balance(payee), *due, "{payee}"));
        assert_eq!(balance("w8"), 10_000 - 50);
    }
    // The order that never ran is still guarded by its folder, and another pays it once.
    shell.says(&unsettled, 1, "--resend");
    assert_eq!(shell.json(&unsettled.replace("books", "fresh"), 0)["balance"], 10_000 - 5);
    stored.run("pay --from w0 --to m1 --amount 7 --reference new");
    assert_eq!(stored.run("audit")["outcome"], "balanced");
}

/// D4, D8.
#[test]
fn its_export_opens_a_network_and_is_a_base_and_neither_forgets_an_order() {
    let stored = Stored::on_the_next_day();
    let shell = &stored.shell;
    stored.migrate(&format!("{DATABASE} --files history"));
    assert_eq!(shell.json(&format!("export last --from export --archive {DATABASE}"), 0)["completeness"], "whole");
    shell.run("export states --backups backups/shard-0-seat-0 backups/shard-1-seat-0", 0);
    for exported in ["last", "states"].map(|it| shell.read(&format!("{it}/balances.csv"))) {
        stored.each("balances").iter().for_each(|(to, due)| assert!(exported.contains(&format!("{to},{due}\n"))));
    }

    for (export, count) in [("export", 7), ("last", 11)] {
        shell.run(&format!("init --dir of-{export} --balances {export} --shards 1 --host {}", private_host()), 0);
        let (_up, fresh) =
            (stored.start(&format!("up --dir of-{export}")), format!("--dir of-{export} --state {export}-state"));
        shell.run(&format!("status --dir of-{export} --wait {WAIT_S}"), 0);
        let balances = || ["m0", "m2"].map(|it| stored.run(&format!("balance {it} {fresh}"))["available"].clone());
        let before = balances();
        for order in &stored.orders()[..count] {
            shell.says(&format!("{order} {fresh} --timeout {WAIT_S}"), 1, "was paid before");
        }
        // Of `split`, 120 of 200 are refunded.
        let refund = |amount, key| {
            let (fare, old) = (stored.text("split"), format!("--old-database {DATABASE} --timeout {WAIT_S}"));
            format!("refund {fare} --signer m0 --amount {amount} --idempotency-key {key} {fresh} {old}")
        };
        shell.says(&refund(120, "case-1"), 0, "before, and not again");
        shell.says(&refund(81, "more"), 1, "120");
        let prepare = format!("payout prepare bonus.csv --signer m2 --plan {export}.plan {fresh} --timeout {WAIT_S}");
        shell.says(&prepare, 1, "prepared");
        assert_eq!(balances(), before);
        shell.run(&refund(80, "rest"), 0);
        let verify = format!("verify receipts/order-0.json --dir of-{export} --database {DATABASE}");
        shell.says(&verify, 0, "\ncarried over");
    }
}
