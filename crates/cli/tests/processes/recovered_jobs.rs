//! P16 to P18, in networks that continue another.

use crate::back_office::{PREPARE, RUN, till, with_archive};
use crate::recipes::{id_of, keygen, run};
use crate::recovery::{ARCHIVE, TREASURY, await_archive};
use crate::rig::{Rig, eventually};
use crate::service::Service;
use crate::shell::private_host;
use fleet::Derived::{Merchant, Wallet};
use protocol::ShardId;
use serde_json::json;

/// From the export `DIR-export`. It also gives the option that vouches for a new payout there.
fn open(rig: &Rig, dir: &str) -> ([Service; 2], String) {
    rig.shell.run(&format!("init --dir {dir} --balances {dir}-export --shards 1 --host {}", private_host()), 0);
    let services = ["up", "archive"].map(|it| Service::start(rig, &format!("{it} --dir {dir}")));
    eventually("its archive answers", || succeeds(rig, &format!("history m0 --dir {dir}")));
    let opened = fleet::Network::open(rig.shell.path(dir)).unwrap().genesis().time;
    (services, format!("--not-before {}", archive::calendar::show(opened)))
}

fn succeeds(rig: &Rig, line: &str) -> bool {
    rig.shell.command(line).output().unwrap().status.success()
}

#[test]
fn through_two_recoveries_old_jobs_go_on_and_pay_nothing_again() {
    let (_archive, rig) = with_archive(1);
    rig.shell.write("pay.csv", &"w1,1,wage\n".repeat(300));
    run(&rig, PREPARE, 0);
    // As a run leaves them that is killed: the first hold has paid 8 lines, and the second all its 44.
    let plan: office::payout::Plan = serde_json::from_str(&rig.shell.read("plan")).unwrap();
    run(&rig, &format!("debit --account m0 --under {} --signer m0 --to w1=8", plan.holds[0]), 0);
    run(&rig, &format!("capture {} --account m0 --signer m0 --to w1=44", plan.holds[1]), 0);
    let refund = till(&rig, "till.key")(&id_of(&rig, "pay --from w1 --to m0 --amount 250"), 250, "a");
    let mandate = id_of(&rig, &format!("mandate --owner w1 --key {} --to m0 --limit 900", keygen(&rig, "office.key")));
    let collect = format!("collect {mandate} --account w1 --signer office.key --to m0 --owed 100");
    run(&rig, &refund, 0);
    run(&rig, &collect, 0);

    let mut _running = None;
    // The second network finishes the first hold, so the third has neither.
    for (old, dir, paid) in [("network", "second", 256), ("second", "third", 0)] {
        rig.shell.events(&format!("admin suspend --dir {old}"), 0);
        eventually("it is exported", || succeeds(&rig, &format!("export {dir}-export --dir {old}")));
        let (services, not_before) = open(&rig, dir);
        _running = Some(services);
        let says =
            |line: &str, code, phrase| rig.shell.says(&format!("{line} --dir {dir} --timeout 100"), code, phrase);
        says(PREPARE, 1, "run that plan");
        says(&format!("{PREPARE} {not_before}"), 1, "If you have its plan, run that");
        says(&format!("{PREPARE}2 --recover"), 1, "cannot tell what the old one has paid");
        let ended = run(&rig, &format!("{RUN} --dir {dir}"), 6);
        let fates = json!([ended["paid"], ended["unpaid_lines"], ended["unknown_lines"]]);
        assert_eq!(fates, json!([paid, [], Vec::from_iter(paid + 1..=300)]));
        says(&refund, 6, "cannot tell whether the network before it");
        says(&refund, 6, "shortfalls.csv for a credit that the rider has kept");
        says(&collect, 0, "collected 0");
        assert_eq!(run(&rig, &format!("balance w1 --dir {dir}"), 0)["balance"], 10_200);
        says(&format!("{PREPARE}-{dir} --name {dir} {not_before}"), 0, "prepared");
    }
}

#[test]
fn the_lines_of_a_payout_that_was_lost_with_its_holds_are_paid_once() {
    let rig = Rig::start(2);
    let _whole = Service::start(&rig, "archive --database lost.sqlite");
    let mut shares = Vec::from(["1/2", "2/2"].map(|share| Service::start(&rig, &format!("archive --share {share}"))));
    await_archive(&rig, "network/archive.sqlite", &[ShardId(0), ShardId(1)]);
    await_archive(&rig, "lost.sqlite", &[ShardId(0), ShardId(1)]);
    let home = rig.shard_of(Merchant(0));
    drop(shares.remove(home.0.into()));
    let [near, far] =
        [true, false].map(|is_near| (0..).map(Wallet).find(|&it| (rig.shard_of(it) == home) == is_near).unwrap());
    rig.shell.write("pay.csv", &format!("{near},100,wage\n{far},100,wage\n"));
    [PREPARE, RUN].iter().for_each(|line| drop(run(&rig, &format!("{line} --database lost.sqlite"), 0)));
    // A read waits for the credit.
    run(&rig, &format!("balance {far}"), 0);
    await_archive(&rig, "network/archive.sqlite", &[rig.shard_of(far)]);
    rig.shell.run(&format!("export new-export {ARCHIVE} --shortfalls-from {}", TREASURY.address()), 0);
    let (_new, not_before) = open(&rig, "new");

    let ended = run(&rig, &format!("{RUN} --dir new"), 6);
    assert_eq!(json!([ended["paid"], ended["unpaid_lines"], ended["unknown_lines"]]), json!([0, [1], [2]]));
    assert!(ended["reason"].as_str().unwrap().contains("has kept a credit of that amount"));
    rig.shell.write("pay.csv", &format!("{near},100,wage\n"));
    run(&rig, &format!("{PREPARE}2 --dir new {not_before}"), 0);
    run(&rig, &format!("{RUN}2 --dir new"), 0);
    assert_eq!([near, far].map(|it| run(&rig, &format!("balance {it} --dir new"), 0)["balance"].clone()), [10_100; 2]);
}
