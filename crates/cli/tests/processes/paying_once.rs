//! M2, M4: nothing that `pay` says or forgets leads its user to pay twice.

use crate::admin;
use crate::indexes::silent;
use crate::lost_tails::open_anew;
use crate::recovery::await_archive;
use crate::rig::{Rig, SHARD, eventually, now, seats_of};
use crate::service::Service;
use fleet::Derived::{Merchant, Wallet};
use protocol::{GRACE, Transfer, codec};
use serde_json::{Value, json};
use std::time::Instant;
use std::{fs, process::Stdio, thread};

fn debited(rig: &Rig) -> u64 {
    10_000 - rig.shell.json("balance w0 --timeout 100", 0)["balance"].as_u64().unwrap()
}

/// A command that is killed after its last step leaves what one that ends does.
#[test]
fn an_order_with_a_reference_is_paid_once_however_often_it_is_run() {
    let rig = Rig::start(1);
    let (shell, pay) =
        (&rig.shell, "pay --from w0 --to m0 --amount 250 --reference order-1 --expires-in 110 --timeout 100");
    let first = shell.json(pay, 0);
    assert_eq!(shell.json(pay, 0)["id"], first["id"]);
    shell.says(pay, 0, "paid before");
    assert_eq!(debited(&rig), 250);

    // Past its grace, it is neither paid again nor passed off as a new payment.
    let file = fs::read_dir(shell.path("network/client/paid")).unwrap().next().unwrap().unwrap().path();
    let old = Transfer { expiry: now() - 2 * GRACE, ..rig.transfer(Wallet(0), Merchant(0), 250) };
    let old = Transfer { reference: "order-1".parse().unwrap(), ..old }.sign(&Wallet(0).key());
    let (Transfer { payer, payee, .. }, signed) = (&old.transfer, hex::encode(codec::encode(&old)));
    let saved = json!({ "id": old.transfer.id(), "payer": payer, "payee": payee, "amount": 250, "signed": signed });
    for text in [saved.to_string(), "damaged".into()] {
        fs::write(&file, text).unwrap();
        shell.says(pay, 1, "paid before");
    }
    assert_eq!(debited(&rig), 250);

    assert_ne!(shell.json(&format!("{pay} --allow-duplicate"), 0)["id"], first["id"]);
    assert_eq!(debited(&rig), 500);

    // One that was declined has moved no money, and is made anew.
    let dear = pay.replace("250", "20000");
    shell.json(&dear, 3);
    shell.json("pay --from m0 --to w0 --amount 20000 --timeout 100", 0);
    shell.json(&dear, 0);
}

#[test]
fn a_payment_that_is_killed_at_any_moment_and_run_again_is_paid_once() {
    const ORDERS: u32 = 30;
    let rig = Rig::start(1);
    let order = |n| format!("pay --from w0 --to m0 --amount 1 --reference order-{n} --expires-in 110 --timeout 100");
    let began = Instant::now();
    rig.shell.json(&order(0), 0);
    let usual = began.elapsed();
    for n in 1..=ORDERS {
        let mut child = rig.shell.command(&order(n)).stdout(Stdio::null()).spawn().unwrap();
        thread::sleep(usual * 3 * n / (2 * ORDERS));
        child.kill().and_then(|()| child.wait()).unwrap();
        let again = rig.shell.command(&order(n)).output().unwrap();
        if !again.status.success() {
            let said = String::from_utf8(again.stderr).unwrap();
            let advice = said.lines().find_map(|line| line.strip_prefix("  ridgeline ")).expect(&said);
            rig.shell.json(&format!("{advice} --timeout 100"), 0);
        }
    }
    assert_eq!(debited(&rig), u64::from(ORDERS) + 1);
}

#[test]
fn a_resend_from_a_damaged_file_or_another_networks_folder_does_not_deny_a_paid_transfer() {
    let rig = Rig::start(1);
    let shell = &rig.shell;
    shell.json("pay --from w0 --to m0 --amount 250 --save-transfer fare.json --timeout 100", 0);
    shell.json("init --dir rehearsal --wallets 1 --ignore-size", 0);
    let mut saved: Value = serde_json::from_str(&shell.read("fare.json")).unwrap();
    let mut bytes = hex::decode(saved["signed"].as_str().unwrap()).unwrap();
    *bytes.iter_mut().nth_back(5).unwrap() ^= 1;
    saved["signed"] = hex::encode(bytes).into();
    shell.write("damaged.json", &saved.to_string());

    for line in ["fare.json --dir rehearsal", "damaged.json"] {
        shell.says(&format!("pay --resend {line}"), 1, "may have been paid");
    }
}

#[test]
fn an_order_whose_unsettled_file_is_damaged_is_not_paid_again() {
    let rig = Rig::stopped(1, |_| ());
    let (shell, pay) = (&rig.shell, "pay --from w0 --to m0 --amount 250 --reference order-1 --expires-in 110");
    let unknown = shell.json(&format!("{pay} --timeout 0"), 6);
    let file = unknown["transfer_file"].as_str().unwrap();
    let whole = shell.read(file);
    rig.validators.start_all(&|_| ()).unwrap();
    // It did reach its shard, unknown to this folder.
    shell.json(&format!("pay --resend {file} --state elsewhere --timeout 100"), 0);

    for damaged in [&whole.replace("250", "251"), &whole[..40], ""] {
        shell.write(file, damaged);
        shell.says(&format!("{pay} --timeout 100"), 1, "may have been paid");
    }
    fs::remove_file(shell.path(file)).unwrap();
    shell.json("pay --from w0 --to m0 --amount 1 --timeout 100", 0);
    assert_eq!(debited(&rig), 251);
}

/// A copy can be resent. If a kill left one that the folder knows nothing of, the order would be paid beside it.
#[test]
fn a_transfer_is_copied_only_once_it_is_among_the_unsettled() {
    let rig = Rig::stopped(1, |_| ());
    let (shell, pay) = (&rig.shell, "pay --from w0 --to m0 --amount 250 --reference order-1 --timeout 0");
    // One whose copy cannot be made was never sent, and stands in nobody's way.
    shell.says(&format!("{pay} --save-transfer missing/copy.json"), 1, "cannot write");
    for attempt in 0..20 {
        let (copy, state) = (format!("copy-{attempt}.json"), format!("state-{attempt}"));
        let line = format!("{pay} --save-transfer {copy} --state {state}");
        let mut child = shell.command(&line).stdout(Stdio::null()).spawn().unwrap();
        while !fs::metadata(shell.path(&copy)).is_ok_and(|it| it.len() > 0) && child.try_wait().unwrap().is_none() {
            thread::yield_now();
        }
        child.kill().and_then(|()| child.wait()).unwrap();
        shell.says(&format!("{pay} --state {state}"), 1, "may have been paid");
    }
    shell.json(pay, 6);
}

/// The first run stands for one that is killed after its last step: it leaves the same folder, and nobody sees its answer.
#[test]
fn an_order_without_a_reference_whose_answer_is_lost_is_paid_once() {
    let rig = Rig::start(1);
    let pay = "pay --from w0 --to m0 --amount 250 --expires-in 110 --timeout 100";
    assert!(rig.shell.command(pay).stdout(Stdio::null()).status().unwrap().success());
    let again = rig.shell.command(pay).output().unwrap();
    assert_eq!(debited(&rig), 250);

    // It may as well be a second purchase, so it is not passed off as paid. Either can follow its advice.
    let said = String::from_utf8(again.stderr).unwrap();
    assert!(again.status.code() == Some(1) && said.contains("paid before"), "{said}");
    let advice = said.lines().find_map(|line| line.strip_prefix("  ridgeline ")).expect(&said);
    rig.shell.json(&format!("{advice} --timeout 100"), 0);
    rig.shell.says(pay, 1, "paid before");
    assert_eq!(debited(&rig), 250);
    rig.shell.json(&format!("{pay} --allow-duplicate"), 0);
    rig.shell.json(&format!("{pay} --reference second"), 0);
    assert_eq!(debited(&rig), 750);
}

#[test]
fn the_printed_resend_gives_the_first_outcome_however_often_it_is_run() {
    let rig = Rig::stopped(1, |_| ());
    let resends = [(250, 0), (20_000, 3)].map(|(amount, code)| {
        let unknown =
            rig.shell.json(&format!("pay --from w0 --to m0 --amount {amount} --expires-in 110 --timeout 0"), 6);
        (unknown["resend"].as_str().unwrap().replacen("ridgeline ", "", 1) + " --timeout 100", code)
    });
    rig.validators.start_all(&|_| ()).unwrap();
    for (resend, code) in resends {
        assert_eq!(rig.shell.json(&resend, code)["id"], rig.shell.json(&resend, code)["id"]);
    }
    assert_eq!(debited(&rig), 250);
}

#[test]
fn a_folder_that_has_resent_a_copy_does_not_pay_its_order_again() {
    let (rig, pay) = (Rig::start(1), "pay --from w0 --to m0 --amount 250 --expires-in 110 --timeout 100");
    rig.shell.json(&format!("{pay} --save-transfer copy.json"), 0);
    rig.shell.json("pay --resend copy.json --state second --timeout 100", 0);
    rig.shell.says(&format!("{pay} --state second"), 1, "paid before");
    assert_eq!(debited(&rig), 250);
}

#[test]
fn an_order_that_the_archive_shows_as_paid_is_not_paid_from_a_second_folder() {
    let rig = Rig::start(1);
    let _archive = Service::start(&rig, "archive");
    for order in ["pay --from w0 --to m0 --amount 250", "debit --signer w0 --to m0=200 --to m1=50"] {
        let order = format!("{order} --timeout 100 --reference order-1");
        let first = rig.shell.json(&order, 0);
        await_archive(&rig, "network/archive.sqlite", &[SHARD]);
        let token = || {
            let files = fs::read_dir(rig.shell.path("second")).into_iter().flatten().flatten();
            let tokens = files.filter(|it| it.file_name().to_string_lossy().starts_with("read-token"));
            Vec::from_iter(tokens.flat_map(|it| fs::read(it.path()).unwrap()))
        };
        let before = token();
        rig.shell.says(&format!("{order} --state second"), 1, first["id"].as_str().unwrap());
        assert_ne!(token(), before, "it is called paid, and is not in the read token");
        rig.shell.json(&format!("{order}0 --state second"), 0);
        rig.shell.json(&format!("{order} --state second --allow-duplicate"), 0);
    }
    assert_eq!(rig.shell.json("balance w0 --state second --timeout 100", 0)["balance"], 10_000 - 6 * 250);
}

#[test]
fn an_order_is_not_paid_from_a_second_folder_that_has_no_archive() {
    let (rig, pay) = (Rig::start(1), "pay --from w0 --to m0 --amount 250 --reference order-1 --timeout 100");
    rig.shell.json(&format!("{pay} --state first"), 0);
    (0..2).for_each(|_| rig.shell.says(pay, 1, "paid before"));
    assert_eq!(debited(&rig), 250);
}

#[test]
fn an_order_that_the_ledger_calls_paid_before_is_in_its_payees_next_balance() {
    let rig = Rig::start(2);
    let (ours, theirs) = (rig.shard_of(Wallet(0)), protocol::ShardId(1 - rig.shard_of(Wallet(0)).0));
    let payee = (1..).find(|&it| rig.shard_of(Wallet(it)) == theirs).unwrap();
    let pay = format!("pay --from w0 --to w{payee} --amount 250 --reference order-1 --timeout 100");
    rig.kill(seats_of(theirs));
    rig.shell.json(&format!("{pay} --state first"), 0);
    rig.shell.says(&format!("{pay} --state second"), 1, "paid before");
    rig.kill(seats_of(ours));
    seats_of(theirs).for_each(|id| rig.validators.start(id).unwrap());
    rig.shell.json(&format!("balance w{payee} --state third --timeout 100"), 0);
    rig.shell.json(&format!("balance w{payee} --state second --timeout 3"), 6);
}

#[test]
fn an_order_that_several_folders_run_at_once_is_paid_once_and_stays_so_through_a_move_and_a_recovery() {
    let rig = admin::start(2, 0);
    let _archive = Service::start(&rig, "archive");
    let orders = ["pay --from w0 --to m0 --amount 250", "debit --signer w0 --to m0=200 --to m1=50"];
    let orders = orders.map(|it| format!("{it} --reference order-1 --timeout 100"));
    let unaided = "--database none.sqlite --state";
    for order in &orders {
        let start = |state| rig.shell.command(&format!("{order} {unaided} {state}")).stdout(Stdio::null()).spawn();
        let mut codes =
            ["a", "b", "c", "network/client"].map(start).map(|it| it.unwrap().wait().unwrap().code().unwrap());
        codes.sort();
        assert_eq!(codes, [0, 1, 1, 1]);
    }
    let from = rig.shard_of(Wallet(0)).0;
    admin::admin(&rig, &format!("move --from {from} --to {} --percent 100", 1 - from));
    orders.iter().for_each(|it| rig.shell.says(&format!("{it} {unaided} moved"), 1, "the ledger shows"));
    rig.shell.says(&format!("{} {unaided} saved --save-transfer repeat.json", orders[0]), 1, "paid before");
    assert_eq!(debited(&rig), 500);

    await_archive(&rig, "network/archive.sqlite", &[0, 1].map(protocol::ShardId));
    rig.shell.run("export monday --archive network/archive.sqlite", 0);
    rig.shell.run("export rolled --from monday", 0);
    eventually("no money moves", || rig.shell.command("export live").output().unwrap().status.success());
    for export in ["rolled", "live"] {
        let _new = open_anew(&rig, export, &format!("new-{export}"));
        for order in &orders {
            rig.shell.says(&format!("{order} --dir new-{export} --state fresh"), 1, "the ledger shows");
        }
    }
    for network in ["network", "new-rolled"] {
        let resend =
            format!("pay --resend repeat.json --dir {network} --state saved --database network/archive.sqlite");
        rig.shell.says(&resend, 1, "paid before");
    }
}

#[test]
fn a_new_transfer_is_sent_without_asking_an_archive_that_may_hang() {
    let rig = Rig::start(1);
    let (frozen, database) = (silent(&rig, "frozen"), "frozen");
    rig.shell.json(&format!("pay --from w0 --to m0 --amount 250 --timeout 100 --database {database}"), 0);
    frozen.set_nonblocking(true).unwrap();
    assert!(frozen.accept().is_err(), "it has asked the archive");
}

/// The search would take 30 s, which is as long as a debit lives.
#[test]
fn an_archive_that_hangs_neither_expires_an_order_nor_outlasts_its_timeout() {
    let rig = Rig::start(1);
    let (_frozen, database) = (silent(&rig, "frozen"), "frozen");
    let began = Instant::now();
    rig.shell.json(&format!("debit --signer w0 --to m0=250 --reference a --timeout 16 --database {database}"), 0);
    assert!(began.elapsed().as_secs() < 28, "it took {:?}", began.elapsed());
}
