//! The commands, as a person or a script uses them.

use crate::rig::{Rig, SHARD, eventually, now, seat, seats_of};
use crate::service::Service;
use crate::shell::Shell;
use fleet::Derived;
use protocol::{GRACE, Time, Transfer, codec};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::fs;
use std::net::TcpListener;
use std::process::Stdio;
use std::time::Duration;

fn balance(rig: &Rig, account: &str) -> Value {
    rig.shell.json(&format!("balance {account} --timeout 100"), 0)["balance"].clone()
}

fn unsettled(rig: &Rig) -> usize {
    fs::read_dir(rig.shell.path("network/client/unsettled")).unwrap().count()
}

/// What `verify` says of a paid receipt, less the one field that `pay` lacks.
fn verified(shell: &Shell, file: &str) -> Value {
    let mut said = shell.json(&format!("verify {file}"), 0);
    said.as_object_mut().unwrap().remove("rests_on").unwrap();
    said
}

/// V1: `pay` shows it, and a saved receipt does not.
fn without_balance(paid: &Value) -> Value {
    let mut rest = paid.clone();
    rest.as_object_mut().unwrap().remove("balance").unwrap();
    rest
}

#[test]
fn a_new_account_is_paid_pays_and_is_declined() {
    let rig = Rig::start(2);
    let shell = &rig.shell;
    let alice = shell.json("keygen alice.key", 0)["address"].as_str().unwrap().to_owned();
    assert_eq!(shell.json("address alice.key", 0)["address"], alice);
    let key = alice.parse::<protocol::Address>().unwrap().0;
    assert_eq!(shell.json(&format!("address {alice}"), 0)["key"], hex::encode(key.0));
    assert_eq!(balance(&rig, &alice), 0);

    // The payer is in the other shard, so only the read token makes the next command wait for the credit.
    let home = rig.network.genesis().directory.shard_of(&alice.parse().unwrap());
    let payer = (0..).map(Derived::Wallet).find(|&wallet| rig.shard_of(wallet) != home).unwrap();
    let paid =
        shell.json(&format!("pay --from {payer} --to {alice} --amount 700 --receipt paid.json --timeout 100"), 0);
    assert_eq!(paid["outcome"], "paid");
    assert_eq!(balance(&rig, &alice), 700);

    shell.says("pay --from alice.key --to m0 --amount 450 --timeout 100", 0, "balance after: 250");
    let second = "pay --from alice.key --to m0 --amount 450 --reference second --receipt declined.json --timeout 100";
    shell.says(second, 3, "declined");
    shell.says(&format!("pay --from alice.key --to m0 --amount {} --timeout 100", u64::MAX), 3, "declined");
    assert_eq!((balance(&rig, &alice), balance(&rig, "m0")), (250.into(), 100_000_450.into()));
    assert_eq!(unsettled(&rig), 0);

    rig.validators.stop_all();
    assert_eq!(verified(shell, "paid.json"), without_balance(&paid));
    assert_eq!(shell.json("verify declined.json", 3)["outcome"], "declined");
    shell.write("forged.json", &shell.read("paid.json").replace(": 700", ": 7000"));
    shell.says("verify forged.json", 5, "proves nothing");
    shell.says("verify network/genesis.json", 5, "not a receipt");
    shell.json("init --dir other --wallets 1 --ignore-size", 0);
    shell.says("verify paid.json --dir other", 5, "proves nothing");
}

#[test]
fn a_read_never_goes_back_behind_an_earlier_command() {
    let rig = Rig::start(2);
    let payer = (0..).map(Derived::Wallet).find(|&wallet| rig.shard_of(wallet) == SHARD).unwrap();
    let payee = (0..).map(Derived::Wallet).find(|&wallet| rig.shard_of(wallet) != SHARD).unwrap();
    let payees = || seats_of(rig.shard_of(payee));

    // The payee's shard is never up together with the payer's, so it cannot learn of the credit.
    rig.kill(payees());
    rig.shell.json(&format!("pay --from {payer} --to {payee} --amount 5 --timeout 100"), 0);
    rig.kill(seats_of(SHARD));
    rig.restart(payees());
    rig.wait_ready();

    assert_eq!(balance(&rig, &format!("{payee} --state stranger")), 10_000);
    assert_eq!(rig.shell.json(&format!("balance {payee} --timeout 2"), 6)["outcome"], "unknown");
    rig.restart(seats_of(SHARD));
    assert_eq!(balance(&rig, &payee.to_string()), 10_005);
}

#[test]
fn an_unknown_outcome_is_settled_by_resending_and_paid_once() {
    let rig = Rig::start(1);
    let shell = &rig.shell;
    assert_eq!(shell.json("status --wait 100", 0)["shards"][1]["ready"], 7);
    let down = [seat(4), seat(5), seat(6)];
    rig.kill(down);
    shell.says("status", 7, "NO QUORUM");
    shell.says("status --shard 0", 7, "no answer");

    let unknown = shell.json("pay --from w0 --to m0 --amount 250 --expires-in 110 --timeout 1 --receipt fare.json", 6);
    assert_eq!((&unknown["outcome"], unsettled(&rig)), (&"unknown".into(), 1));
    fs::copy(shell.path(unknown["transfer_file"].as_str().unwrap()), shell.path("copy.json")).unwrap();

    rig.restart(down);
    let advice = unknown["resend"].as_str().unwrap().strip_prefix("ridgeline ").unwrap();
    let paid = shell.json(&format!("{advice} --timeout 100"), 0);
    assert_eq!(unsettled(&rig), 0);
    assert_eq!(verified(shell, "fare.json"), without_balance(&paid));
    let again = shell.json("pay --resend copy.json --timeout 100", 0);
    assert_eq!((&again["id"], &again["height"]), (&unknown["id"], &paid["height"]));
    assert_eq!(balance(&rig, "w0"), 9750);
}

#[test]
fn running_a_payment_again_while_its_outcome_is_unknown_signs_no_twin() {
    let rig = Rig::stopped(1, |_| ());
    let (shell, pay) = (&rig.shell, "pay --from w0 --to m0 --amount 250 --expires-in 110");
    shell.json(&format!("{pay} --timeout 0 --save-transfer first.json"), 6);
    rig.validators.start_all(&|_| ()).unwrap();

    shell.says(&format!("{pay} --timeout 100"), 1, "--resend network/client/unsettled/");
    assert_eq!(unsettled(&rig), 1);
    // A stray file stands in nobody's way.
    shell.write("network/client/unsettled/torn.json", "{");
    shell.json(&format!("{pay} --timeout 100 --reference another"), 0);
    shell.json(&format!("{pay} --timeout 100 --allow-duplicate"), 0);
    shell.json("pay --resend first.json --timeout 100", 0);
    assert_eq!(balance(&rig, "w0"), 10_000 - 3 * 250);
    shell.says(&format!("{pay} --timeout 100"), 1, "paid before");
}

#[test]
fn a_resend_that_no_shard_can_answer_is_settled_by_the_archive() {
    let rig = Rig::start(1);
    let shell = &rig.shell;
    let paid = shell.json("pay --from w0 --to m0 --amount 250 --save-transfer paid.json --timeout 100", 0);
    // It was signed long ago, and never reached a shard.
    let (payer, payee) = (Derived::Wallet(1), Derived::Merchant(1));
    let lost = Transfer { expiry: now() - 2 * GRACE, ..rig.transfer(payer, payee, 7) }.sign(&payer.key());
    let (id, signed) = (lost.transfer.id(), hex::encode(codec::encode(&lost)));
    let saved = json!({ "id": id, "payer": payer.address(), "payee": payee.address(), "amount": 7, "signed": signed });
    let file = format!("network/client/unsettled/{id:.16}.json");
    shell.write(&file, &saved.to_string());
    shell.says(&format!("pay --resend {file} --timeout 1"), 6, "Name one with --database");
    shell.says(&format!("pay --resend {file} --timeout 1 --database missing.sqlite"), 6, "the archive has no answer");

    let _archive = Service::start(&rig, "archive");
    let lookup = format!("lookup {}", paid["id"].as_str().unwrap());
    eventually("the archive has the fare", || shell.command(&lookup).output().unwrap().status.success());
    assert_eq!(shell.json(&format!("pay --resend {file} --timeout 100"), 9)["outcome"], "never-executed");
    assert_eq!(unsettled(&rig), 0);

    rig.validators.stop_all();
    let resent = shell.json("pay --resend paid.json --receipt receipt.json", 0);
    assert_eq!(verified(shell, "receipt.json"), without_balance(&resent));
    assert_eq!(without_certificate(resent), without_certificate(paid));
}

/// One block may have a fast certificate and a commit certificate, or be made final again in a later view. So two true
/// receipts for one transfer may differ in that, and in nothing else.
fn without_certificate(mut receipt: Value) -> Value {
    for field in ["certificate", "view"] {
        receipt.as_object_mut().unwrap().remove(field).unwrap();
    }
    receipt
}

#[test]
fn a_transfer_that_arrives_too_late_gets_a_receipt_that_says_so() {
    let rig = Rig::stopped(1, |_| ());
    rig.shell.json("pay --from w0 --to m0 --amount 250 --expires-in 1 --timeout 0 --save-transfer late.json", 6);
    let expiry: Time = now() + Duration::from_secs(1);
    rig.validators.start_all(&|_| ()).unwrap();
    eventually("the shard's time is past the expiry", || rig.status(seat(0)).final_time > expiry);

    rig.shell.says("pay --resend late.json --receipt receipt.json --timeout 100", 4, "expired");
    rig.shell.says("verify receipt.json", 4, "expired");
    assert_eq!(balance(&rig, "w0"), 10_000);
}

#[test]
fn an_interrupted_payment_is_unknown_and_can_be_resent() {
    let rig = Rig::stopped(1, |_| ());
    // Once it dials, the transfer must be on disk already.
    let listener = TcpListener::bind(&rig.network.member(seat(0)).endpoint).unwrap();
    let mut pay = rig.shell.command("pay --from w0 --to m0 --amount 250 --expires-in 110 --timeout 100 --json");
    let pay = pay.stdout(Stdio::piped()).spawn().unwrap();
    let dialled = listener.accept().unwrap();
    assert_eq!(unsettled(&rig), 1);

    kill_process(Pid::from_child(&pay), Signal::INT).unwrap();

    let output = pay.wait_with_output().unwrap();
    let said: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((output.status.code(), &said["reason"]), (Some(6), &"interrupted".into()));
    drop((dialled, listener));
    eventually("the port is free", || rig.validators.check_free(&[seat(0)]).is_ok());
    rig.validators.start_all(&|_| ()).unwrap();
    rig.shell.json(&format!("pay --resend {} --timeout 100", said["transfer_file"].as_str().unwrap()), 0);
    assert_eq!(balance(&rig, "w0"), 9750);
}

#[test]
fn every_command_has_help_with_an_example() {
    let shell = Shell::new();
    for command in ["init", "up", "node", "keygen", "address", "pay", "balance", "verify", "status", "audit"] {
        shell.says(&format!("{command} --help"), 0, &format!("\n  ridgeline {command}"));
    }
}
