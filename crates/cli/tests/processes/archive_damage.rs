//! An archive's database is damaged or lost, and restored, while merchants ask.

use crate::rig::{Rig, eventually, now};
use crate::service::{Service, gateway};
use archive::calendar;
use fleet::Derived::Merchant;
use std::fs;

pub fn pay(rig: &Rig, amount: u64, reference: &str) {
    rig.shell.json(&format!("pay --from w0 --to m0 --amount {amount} --reference {reference} --timeout 100"), 0);
}

/// Until it has all that was paid, and the validators bear that out.
pub fn await_archived(rig: &Rig, database: &str) {
    eventually("it is archived", || {
        let output = rig.shell.command(&format!("history m0 --database {database}")).output().unwrap();
        output.status.success() && output.stderr.is_empty()
    });
}

#[test]
fn a_lost_newest_row_is_noticed_by_the_balance_that_the_validators_prove() {
    let rig = Rig::start(2);
    let _archive = Service::start(&rig, "archive");
    let (_gateway, api) = gateway(&rig, "--anonymous history:all --archive network/archive.sqlite");
    [111, 222].into_iter().for_each(|amount| pay(&rig, amount, "fare"));
    await_archived(&rig, "network/archive.sqlite");
    let (shop, today) = (Merchant(0).address(), &calendar::show(now())[..10]);
    let history = format!("/v1/accounts/{shop}/history");
    eventually("the gateway has checked it", || api.get(&history).json["unchecked"] == false);
    let page = api.get(&history).json;
    let first = page["items"][1]["cursor"].as_str().unwrap();

    let database = rusqlite::Connection::open(rig.shell.path("network/archive.sqlite")).unwrap();
    database.execute("DELETE FROM movements WHERE amount = 222", []).unwrap();

    // A loaded machine may not give the proof in time, and the answer then says so.
    for line in ["history m0".into(), format!("statement m0 {today}")] {
        eventually("the command has had its proof", || {
            let output = rig.shell.command(&line).output().unwrap();
            let said = String::from_utf8(output.stderr).unwrap();
            let is_refused = output.status.code() == Some(1) && said.contains("lost the newest movements");
            assert!(is_refused || said.contains("was not checked") || said.contains("behind"), "{line}: {said}");
            is_refused
        });
    }
    for page in ["history?".into(), format!("feed?cursor={first}&"), format!("statements/{today}?")] {
        let path = format!("/v1/accounts/{shop}/{page}wait_ms=2000");
        eventually("the gateway has had its proof", || api.get(&path).kind() == (503, "archive-down"));
    }
}

#[test]
fn a_list_is_given_while_the_validators_are_down_and_says_that_it_is_unchecked() {
    let rig = Rig::start(1);
    let _archive = Service::start(&rig, "archive");
    pay(&rig, 1, "fare");
    await_archived(&rig, "network/archive.sqlite");
    rig.kill(crate::rig::seats_of(crate::rig::SHARD));

    let page = rig.shell.json("history m0", 0);
    assert_eq!((page["items"].as_array().unwrap().len(), &page["unchecked"]), (1, &true.into()));
}

#[test]
fn one_command_restores_a_crashed_archive_under_a_running_gateway() {
    let rig = Rig::start(1);
    let [good, lost] = ["good", "lost"].map(|name| Service::start(&rig, &format!("archive --database {name}.sqlite")));
    let (_gateway, api) = gateway(&rig, "--anonymous history:all --archive lost.sqlite");
    let path = format!("/v1/accounts/{}/history", Merchant(0).address());
    let fares = || api.get_patiently(&path).json["items"].as_array().unwrap().len();
    pay(&rig, 1, "first");
    await_archived(&rig, "lost.sqlite");
    assert_eq!(fares(), 1);
    let restore = "restore-archive good.sqlite --database lost.sqlite";
    rig.shell.says(restore, 1, "in use by an archive");

    drop(lost);
    fs::remove_file(rig.shell.path("lost.sqlite")).unwrap();
    pay(&rig, 1, "second");
    await_archived(&rig, "good.sqlite");
    good.stop();
    rig.shell.json(restore, 0);
    assert_eq!(fares(), 2);

    let _restored = Service::start(&rig, "archive --database lost.sqlite");
    pay(&rig, 1, "third");
    await_archived(&rig, "lost.sqlite");
    assert_eq!(fares(), 3);
}

/// So a file that is copied to its place by hand is whole too.
#[test]
fn an_archive_that_is_stopped_leaves_nothing_in_its_log_though_a_gateway_has_it_open() {
    let rig = Rig::start(1);
    let archive = Service::start(&rig, "archive");
    let (_gateway, api) = gateway(&rig, "--anonymous history:all --archive network/archive.sqlite");
    pay(&rig, 1, "fare");
    api.get_patiently(&format!("/v1/accounts/{}/history", Merchant(0).address()));
    archive.stop();
    assert_eq!(rig.shell.path("network/archive.sqlite-wal").metadata().unwrap().len(), 0);
}
