//! M10: what the ledger has forgotten, or never knew, is not paid again, and stops nobody else.

use crate::back_office::{books, till, with_archive};
use crate::recipes::{id_of, run};
use crate::recovery::await_archive;
use crate::rig::{Rig, SHARD, eventually};
use crate::service::Service;
use fleet::Derived::{self, Merchant, Wallet};
use futures_util::future::join_all;
use protocol::{AccountOperation, Address, Amount, Debit, Hour, Leg, Rules, SecretKey, Serial, Transfer, once_only};
use std::time::Duration;

const ORDERS: [&str; 2] = ["pay --from w0 --to m0 --amount 250", "debit --signer w0 --to m0=250"];

fn flood_with_orders(rig: &Rig, key: &SecretKey) {
    let (payer, payee) = (Address(key.public()), Address(key.public()));
    let order = |number: u64| {
        let (model, reference) = (rig.transfer(Wallet(0), Wallet(0), 1), number.to_string().parse().unwrap());
        Transfer { nonce: once_only(model.nonce), payer, payee, reference, ..model }.sign(key)
    };
    for first in (0..2100).step_by(50) {
        assert!(rig.pay(&Vec::from_iter((first..first + 50).map(order))).iter().all(|it| it.word() == "paid"));
    }
}

pub fn flood_with_refunds(rig: &Rig, merchant: Derived) {
    let (key, nonce) = (merchant.key(), Serial { since: Hour::NEVER, number: 0, tag: [0; 6] }.nonce());
    let (account, network) = (Address(key.public()), rig.network.genesis().network);
    let refund = |number: u64| {
        let legs = vec![Leg { payee: account, amount: Amount(1), reference: number.to_string().parse().unwrap() }];
        let debit = Debit { authorization: None, expected: None, close: false, legs };
        let debit = AccountOperation { nonce, ..client::new_operation(network, account, key.public(), debit.into()) };
        rig.client.submit(debit.sign(&key), Duration::from_secs(100))
    };
    for first in (0..2100).step_by(50) {
        assert!(rig.block_on(join_all((first..first + 50).map(refund))).iter().all(|it| it.word() == "paid"));
    }
}

pub fn archives_by_shard(rig: &Rig) -> Vec<Service> {
    let archives = [1, 2].map(|share| Service::start(rig, &format!("archive --share {share}/2")));
    await_archive(rig, "network/archive.sqlite", &[0, 1].map(protocol::ShardId));
    archives.into()
}

fn at_rules_5() -> Rig {
    let rig = Rig::opening_with(Rules::V5, |_| ());
    rig.validators.start_all(&|_| ()).unwrap();
    rig.wait_ready();
    rig
}

fn order(rig: &Rig, rest: &str, code: i32, said: &str) {
    ORDERS.iter().for_each(|it| rig.shell.says(&format!("{it} --timeout 100 --reference {rest}"), code, said));
}

#[test]
fn a_forgotten_order_is_not_paid_from_a_second_folder_and_new_ones_need_an_archive_or_a_word() {
    let rig = Rig::start(1);
    order(&rig, "old --state first", 0, "paid");
    flood_with_orders(&rig, &Wallet(0).key());
    order(&rig, "old", 1, "may have been paid before");
    order(&rig, "new", 1, "--not-before now");
    order(&rig, "new --not-before now", 0, "paid");
    order(&rig, "new --not-before now --state first", 1, "the ledger shows");

    let _archive = Service::start(&rig, "archive");
    // The ledger counts in whole seconds.
    std::thread::sleep(Duration::from_secs(1));
    order(&rig, "later --not-before now", 0, "paid");
    await_archive(&rig, "network/archive.sqlite", &[SHARD]);
    order(&rig, "old", 1, "the archive shows");
    order(&rig, "newest", 0, "paid");
    assert_eq!(books(&rig, "w0")[0], 10_000 - 8 * 250);

    eventually("no money moves", || rig.shell.command("export live").output().unwrap().status.success());
    rig.shell.run("init --dir recovered --balances live", 0);
    order(&rig, "old --dir recovered --state fresh", 1, "may have been paid in the network");
}

#[test]
fn an_order_from_before_the_ledger_kept_any_is_not_paid_from_a_second_folder() {
    let rig = at_rules_5();
    order(&rig, "old --state first --not-before now", 0, "paid");
    order(&rig, "old", 1, "only an archive can tell");
    let _archive = Service::start(&rig, "archive --database apart.sqlite");
    await_archive(&rig, "apart.sqlite", &[SHARD]);
    order(&rig, "new --database apart.sqlite --state first", 0, "paid");
    order(&rig, "new --database apart.sqlite", 1, "the archive shows");

    rig.shell.events("admin upgrade --timeout 100", 0);
    std::thread::sleep(Duration::from_secs(1));
    order(&rig, "old", 1, "may have been paid before");
    await_archive(&rig, "apart.sqlite", &[SHARD]);
    order(&rig, "newest --database apart.sqlite", 0, "paid");
    assert_eq!(books(&rig, "w0")[0], 10_000 - 6 * 250);

    eventually("no money moves", || rig.shell.command("export live").output().unwrap().status.success());
    rig.shell.run("init --dir recovered --balances live", 0);
    order(&rig, "old --dir recovered --state fresh", 1, "may have been paid in the network");
}

#[test]
fn an_order_whose_shard_cannot_be_asked_for_its_rules_has_the_code_of_that() {
    let rig = Rig::opening_with(Rules::V5, |_| ());
    assert_eq!(rig.shell.json(&format!("{} --reference a --timeout 3", ORDERS[0]), 1)["code"], "unreachable");
}

#[test]
fn before_the_upgrade_an_archive_that_hangs_does_not_outlast_an_orders_timeout() {
    let (rig, frozen) = (at_rules_5(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let database = format!("postgres://archive@{}/archive?connect_timeout=100", frozen.local_addr().unwrap());
    let began = std::time::Instant::now();
    rig.shell.says(&format!("{} --reference a --timeout 10 --database {database}", ORDERS[0]), 1, "only an archive");
    assert!(began.elapsed().as_secs() < 25, "it took {:?}", began.elapsed());
}

#[test]
fn a_shard_that_is_being_added_holds_up_no_order_of_an_upgraded_network() {
    let rig = Rig::opening_with(Rules::V5, |it| it.standbys = 7);
    rig.validators.start_all(&|_| ()).unwrap();
    rig.wait_ready();
    let _archive = Service::start(&rig, "archive");
    rig.shell.events("admin upgrade --timeout 100", 0);
    std::thread::sleep(Duration::from_secs(1));
    order(&rig, "before --not-before now", 0, "paid");
    await_archive(&rig, "network/archive.sqlite", &[SHARD]);
    rig.kill((0..3).map(fleet::ValidatorId::Standby));
    rig.shell.run("admin add-shard --no-wait --timeout 100", 0);
    let database = rig.shell.path("network/archive.sqlite").display().to_string().parse().unwrap();
    let archive = archive::Archive::new(database, rig.network.genesis().clone());
    eventually("the archive has heard of it", || archive.progress().is_ok_and(|all| all.len() == 2));
    order(&rig, "new", 0, "paid");
}

#[test]
fn an_order_does_not_read_all_that_its_payer_has_sent_to_others_with_that_reference() {
    let (archive, rig) = with_archive(1);
    let pay = |rest: &str| format!("pay --from w0 --reference wages --timeout 100 {rest}");
    rig.shell.run(&pay("--to m0 --amount 250 --state first"), 0);
    let wage = |amount: u64| {
        let model = rig.transfer(Wallet(0), Wallet(0), amount);
        Transfer { nonce: once_only(model.nonce), reference: "wages".parse().unwrap(), ..model }.sign(&Wallet(0).key())
    };
    for first in (1..2100).step_by(50) {
        assert!(rig.pay(&Vec::from_iter((first..first + 50).map(wage))).iter().all(|it| it.word() == "paid"));
    }
    std::thread::sleep(Duration::from_secs(1));
    await_archive(&rig, "network/archive.sqlite", &[SHARD]);
    archive.stop();
    // A search that came as far as this row would fail.
    let damage = "UPDATE transfers SET amount = 9999 WHERE amount = 60; VACUUM";
    rusqlite::Connection::open(rig.shell.path("network/archive.sqlite")).unwrap().execute_batch(damage).unwrap();
    rig.shell.says(&pay("--to m0 --amount 250"), 1, "the archive shows");
    rig.shell.run(&pay("--to m1 --amount 250"), 0);
}

#[test]
fn a_new_order_needs_the_archive_of_its_own_shard_only() {
    let rig = Rig::start(2);
    let (ours, mut archives) = (rig.shard_of(Wallet(0)), archives_by_shard(&rig));
    archives.remove(1 - usize::from(ours.0)).stop();
    flood_with_orders(&rig, &Wallet(0).key());
    std::thread::sleep(Duration::from_secs(1));
    order(&rig, "later --not-before now", 0, "paid");
    await_archive(&rig, "network/archive.sqlite", &[ours]);
    order(&rig, "new", 0, "paid");
}

#[test]
fn what_is_older_than_the_switch_of_rules_is_refunded_or_paid_out_on_the_word_of_ones_own_archive() {
    let rig = at_rules_5();
    let _archive = Service::start(&rig, "archive");
    await_archive(&rig, "network/archive.sqlite", &[SHARD]);
    let refund = till(&rig, "till.key")(&id_of(&rig, ORDERS[0]), 250, "a");
    rig.shell.write("wages.csv", "w1,30,\n");
    run(&rig, "payout prepare wages.csv --signer m0 --plan first", 0);
    rig.shell.events("admin upgrade --timeout 100", 0);
    run(&rig, "payout prepare wages.csv --signer m0 --plan second --name second", 0);
    run(&rig, &refund, 0);
}

#[test]
fn a_strangers_orders_in_the_bucket_stop_no_order_refund_or_payout() {
    let (_archive, rig) = with_archive(1);
    let refund = till(&rig, "till.key")(&id_of(&rig, ORDERS[0]), 250, "a");
    let mut keys = (0..).map(|it| SecretKey::derived("stranger", it));
    let bucket = Address(Merchant(0).key().public()).bucket();
    let stranger = keys.find(|it| Address(it.public()).bucket() == bucket).unwrap();
    run(&rig, &format!("pay --from w1 --to {} --amount 1", Address(stranger.public())), 0);
    flood_with_orders(&rig, &stranger);

    rig.shell.write("wages.csv", "w1,30,\n");
    let order = "pay --from m0 --to w1 --amount 5 --reference new --database none.sqlite";
    for job in [&refund, "payout prepare wages.csv --signer m0 --plan plan", order] {
        run(&rig, job, 0);
    }
}
