//! N4, for gates' folders. `tests/stored/make_gates_7.py` says what happened to these. Mend the build, and never them.

use crate::example_gate::fares_in;
use crate::rig::eventually;
use crate::service::{Caller, Service};
use crate::shell::BINARY;
use crate::stored::{Stored, WAIT_S};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use fleet::Derived::Merchant;
use serde_json::{Value, json};
use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

#[test]
fn what_they_owe_is_refunded_once_whatever_their_tills_and_the_office_have_given_back() {
    let stored = Stored::of("gates-7.tar.xz").a_day_later();
    let (shell, _services) = (&stored.shell, stored.resume());
    let run = |line: &str| shell.json(&format!("{line} --timeout {WAIT_S}"), 0);
    shell.run(&format!("admin upgrade --timeout {WAIT_S}"), 0);
    let merchant = Merchant(0).address().to_string();
    let token = shell.json(&format!("token add new --scope refund:{merchant}"), 0)["token"].clone();
    let till = format!("--account m0 --under {} --till w23", stored.text("till"));
    let service = stored.start(&format!("refund-service {till} --listen 127.0.0.1:0 --archive network/archive.sqlite"));
    let url = Caller::of(&service).url;

    // Without an archive, nothing shows whether an owed fare was paid back by a plain transfer.
    let without = stored.start(&format!("refund-service {till} --listen 127.0.0.1:0"));
    let (blind, owed) = (Caller::of(&without).bearing(token.as_str().unwrap()), fares_in(&shell.path("Rust/owed")));
    for file in &owed {
        let name = Vec::from_iter(file.file_name().unwrap().to_str().unwrap().split('-'));
        let receipt: Value = serde_json::from_str(&shell.read(&format!("Rust/receipts/{}", name[2]))).unwrap();
        let report = json!({ "bytes": BASE64.encode(fs::read(file).unwrap()), "amount": name[1], "receipt": receipt });
        eventually("it asks for an archive", || {
            let answer = blind.call("POST", "/v1/unused-fares", &report.to_string());
            assert_ne!(answer.status, 200);
            answer.text.contains("Only an archive can tell")
        });
    }

    let copying = Command::new("cp").args(["-r", "Rust", "copy"]).current_dir(shell.path("")).status();
    assert!(copying.unwrap().success());
    let mut gate = Command::new(Path::new(BINARY).with_file_name("examples/gate"));
    gate.args([&url, "network/genesis.json", "Rust", &merchant]).current_dir(shell.path("")).stdin(Stdio::piped());
    gate.envs(shell.env.clone()).env("RIDGELINE_TOKEN", shell.read("gate.token"));
    gate.env("RIDGELINE_REFUNDS", &url).env("RIDGELINE_REFUNDS_TOKEN", token.as_str().unwrap());
    let gate = Service::spawn(&mut gate);
    let assert_all_have_paid_for_their_rides = |writer| {
        for (wallet, ridden) in stored.each(writer) {
            assert_eq!(run(&format!("balance {wallet}"))["balance"], 10_000 - ridden.as_u64().unwrap(), "{wallet}");
        }
    };
    let refunded = std::iter::repeat_with(|| gate.line()).filter(|it| it == "late: refunded");
    assert_eq!(refunded.take(6).count(), 6);
    drop(gate);
    run("pay --from m1 --to m2 --amount 1");
    assert_all_have_paid_for_their_rides("Rust");

    // The fares that were never sent are proven so once the network has run for the rest of their grace.
    let give_back = |folder| shell.json(&format!("give-back {folder} {till} --timeout {}", 3 * WAIT_S), 0);
    assert_eq!(give_back("TypeScript")["given"].as_array().unwrap().len(), 4);
    for folder in ["Rust", "copy"] {
        assert_eq!(give_back(folder)["given"], json!([]));
    }
    run("pay --from m1 --to m2 --amount 2");
    ["Rust", "TypeScript"].into_iter().for_each(assert_all_have_paid_for_their_rides);
}
