//! M2: how far the archive keeps a second folder from paying an order again.

use crate::indexes::{harm, silent};
use crate::recovery::await_archive;
use crate::rig::{Rig, SHARD};
use crate::service::Service;
use fleet::Derived::{Merchant, Wallet};
use protocol::{SignedTransfer, Transfer, codec};
use std::time::Duration;

const DATABASE: &str = "network/archive.sqlite";
const PAY: &str = "pay --from w0 --to w1 --amount 70 --timeout 100 --reference wages";

fn archived() -> (Service, Rig) {
    let rig = Rig::start(1);
    let archive = Service::start(&rig, "archive");
    await_archive(&rig, DATABASE, &[SHARD]);
    (archive, rig)
}

#[test]
fn an_order_is_found_behind_a_thousand_others_with_its_reference() {
    let (_archive, rig) = archived();
    let first = rig.shell.json(PAY, 0);
    let wage = || Transfer { reference: "wages".parse().unwrap(), ..rig.transfer(Wallet(0), Merchant(0), 1) };
    for _ in 0..20 {
        let wages = Vec::from_iter((0..50).map(|_| wage().sign(&Wallet(0).key())));
        assert!(rig.pay(&wages).iter().all(|it| it.word() == "paid"));
    }
    await_archive(&rig, DATABASE, &[SHARD]);
    rig.shell.says(&format!("{PAY} --state second"), 1, first["id"].as_str().unwrap());
}

#[test]
fn an_order_that_has_just_been_paid_is_never_paid_again_in_silence() {
    let (_archive, rig) = archived();
    for number in 0..8 {
        rig.shell.run(&format!("{PAY}-{number}"), 0);
        rig.shell.says(&format!("{PAY}-{number} --state second"), 1, "paid before");
    }
}

#[test]
fn the_wait_for_a_stopped_archive_is_not_taken_from_a_transfers_life() {
    let rig = Rig::start(1);
    let (frozen, database) = (silent(&rig, "frozen"), "--database frozen");
    std::thread::spawn(move || frozen.accept().map(|_connection| std::thread::sleep(Duration::from_secs(2))));
    let began = crate::rig::now();
    rig.shell.says(&format!("{PAY} {database} --expires-in 100 --save-transfer fare.json"), 0, "cannot search");
    let saved: serde_json::Value = serde_json::from_str(&rig.shell.read("fare.json")).unwrap();
    let sent: SignedTransfer = codec::decode(&hex::decode(saved["signed"].as_str().unwrap()).unwrap()).unwrap();
    assert!(sent.transfer.expiry >= began + Duration::from_secs(102));
}

#[test]
fn an_order_does_not_read_all_that_its_payer_has_sent_to_others_with_that_reference() {
    let (archive, rig) = archived();
    rig.shell.run(&format!("{PAY} --allow-duplicate --state first"), 0);
    let wage = |amount: u64| {
        Transfer { reference: "wages".parse().unwrap(), ..rig.transfer(Wallet(0), Wallet(0), amount) }
            .sign(&Wallet(0).key())
    };
    for first in (1..2100).step_by(50) {
        assert!(rig.pay(&Vec::from_iter((first..first + 50).map(wage))).iter().all(|it| it.word() == "paid"));
    }
    await_archive(&rig, DATABASE, &[SHARD]);
    archive.stop();
    // A search that came as far as this row would fail.
    harm(&rig, DATABASE, |it| it.transfers(|it| it.transfer.amount.0 != 60));
    rig.shell.says(PAY, 1, "the archive shows");
    let new = rig.shell.command(&PAY.replace("w1", "m1")).output().unwrap();
    assert_eq!((new.status.code(), &*String::from_utf8_lossy(&new.stderr)), (Some(0), ""), "its search has failed");
}
