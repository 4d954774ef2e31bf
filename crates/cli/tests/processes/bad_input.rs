//! Mistakes at the command line get a clear error, and change nothing.

use crate::rig::{Rig, seat};
use crate::shell::Shell;
use fleet::Derived;
use protocol::{SignedTransfer, Transfer, codec};
use serde_json::json;
use std::net::TcpListener;

const FOLDER: &str = "network/validators/shard-0-seat-0";

fn mistyped(address: &str) -> String {
    let other = if &address[20..21] == "q" { "p" } else { "q" };
    format!("{}{other}{}", &address[..20], &address[21..])
}

fn save(shell: &Shell, name: &str, signed: &SignedTransfer) {
    let Transfer { payer, payee, amount, .. } = signed.transfer;
    let (id, bytes) = (signed.transfer.id(), hex::encode(codec::encode(signed)));
    let saved = json!({ "id": id, "payer": payer, "payee": payee, "amount": amount, "signed": bytes });
    shell.write(name, &saved.to_string());
}

#[test]
fn bad_payments_are_refused_before_anything_is_saved_or_sent() {
    let rig = Rig::stopped(1, |_| ());
    let shell = &rig.shell;
    let (wallet, merchant) = (Derived::Wallet(0), Derived::Merchant(0));
    let address = merchant.address().to_string();

    shell.refuses(&format!("pay --from w0 --to {} --amount 1", mistyped(&address)), 2, "typo");
    shell.refuses(&format!("balance {}", mistyped(&address)), 2, "typo");
    shell.refuses("pay --from w0 --to m0 --amount 0", 5, "the amount is zero");
    for amount in ["18446744073709551616", "-5", "2.50"] {
        shell.refuses(&format!("pay --from w0 --to m0 --amount {amount}"), 2, "whole number");
    }
    shell.refuses(&format!("pay --from w0 --to m0 --amount 1 --reference {}", "x".repeat(65)), 2, "at most 64 bytes");
    shell.says("pay --help", 0, "paid once from one --state folder");
    shell.refuses("pay --from w0 --to m0", 2, "--amount");
    shell.refuses("pay --from missing.key --to m0 --amount 1", 1, "missing.key");
    shell.refuses(&format!("pay --from {address} --to m0 --amount 1"), 1, "key file");
    shell.refuses("pay --from w0 --to m0 --amount 1 --receipt network/genesis.json", 1, "exists");
    shell.refuses("pay --from w0 --to m0 --amount 1 --receipt nowhere/fare.json", 1, "no folder");
    shell.refuses("pay --from w0 --to m0 --amount 1 --dir nowhere", 1, "ridgeline init");
    assert!(shell.json("pay --from w0 --to m0 --amount x", 2)["error"].as_str().unwrap().contains("whole number"));

    save(shell, "forged.json", &rig.transfer(wallet, merchant, 1).sign(&merchant.key()));
    shell.refuses("pay --resend forged.json", 1, "signature");
    save(shell, "edited.json", &rig.fare(wallet, merchant, 777));
    shell.write("edited.json", &shell.read("edited.json").replace(":777", ":778"));
    shell.refuses("pay --resend edited.json", 1, "edited");
    save(shell, "ours.json", &rig.fare(wallet, merchant, 1));
    shell.json("init --dir other --wallets 1 --ignore-size", 0);
    shell.refuses("pay --resend ours.json --dir other", 1, "another network");
}

#[test]
fn init_names_every_bad_line_and_never_overwrites() {
    let shell = Shell::new();
    let [a, b, c, d] = [0, 1, 2, 3].map(|number| Derived::Wallet(number).address().to_string());
    let lines = [
        "address,balance".to_owned(),
        format!("{a},100"),
        format!("{},100", mistyped(&b)),
        format!("{a},7"),
        format!("{a},0"),
        format!("{c},{}", u64::MAX),
        format!("{d},18446744073709551616"),
        d,
    ];
    shell.write("bad.csv", &lines.join("\r\n"));
    for complaint in [
        "line 3: not an address, or one with a typo",
        &format!("line 4: {a} is already on line 2"),
        &format!("line 5: {a} is already on line 4"),
        "line 6: with this line the total passes",
        "line 7: the balance `18446744073709551616` is not",
        "line 8: expected `address,balance`",
    ] {
        shell.refuses("init --balances bad.csv --ignore-size", 1, complaint);
    }

    shell.write("hosts.txt", "a.example:7000\nb.example\n");
    shell.refuses("init --endpoints hosts.txt", 1, "line 2: expected `host:port`");
    shell.refuses("init --base-port 65530 --ignore-size", 1, "14 ports");
    shell.refuses("init --shards 0", 2, "--shards");
    shell.refuses("init --shards 9000 --wallets 1000000000000", 1, "too small");

    shell.json("init --wallets 1 --ignore-size", 0);
    shell.refuses("init --wallets 1 --ignore-size", 1, "not an empty folder");
    shell.json("keygen alice.key", 0);
    shell.refuses("keygen alice.key", 1, "alice.key");
}

#[test]
fn a_port_in_use_stops_a_validator_and_a_network_from_starting() {
    let rig = Rig::stopped(1, |_| ());
    let endpoint = &rig.network.member(seat(0)).endpoint;
    let _squatter = TcpListener::bind(endpoint).unwrap();

    rig.shell.refuses("up --ignore-size", 1, &format!("cannot listen on {endpoint}"));
    rig.shell.refuses(&format!("node {FOLDER}"), 1, endpoint);
}

#[test]
fn a_bad_config_is_named() {
    let rig = Rig::stopped(1, |_| ());
    let (shell, config) = (&rig.shell, &format!("{FOLDER}/node.toml"));
    let good = shell.read(config);

    shell.write(config, &format!("lisen = \"127.0.0.1:1\"\n{good}"));
    shell.refuses(&format!("node {FOLDER}"), 1, "lisen");
    shell.refuses("up --ignore-size", 1, "shard-0-seat-0/node.toml");
    shell.write(config, &good.replace("genesis.json", "missing.json"));
    shell.refuses(&format!("node {FOLDER}"), 1, "missing.json");
    shell.write(config, &good);
    shell.write("network/genesis.json", "{}");
    shell.refuses(&format!("node {FOLDER}"), 1, "genesis.json");
    shell.refuses("node nowhere", 1, "nowhere");
}

#[test]
fn a_second_process_on_one_folder_is_refused_and_the_first_goes_on() {
    let rig = Rig::start(1);
    let config = &format!("{FOLDER}/node.toml");

    // On another port, so that only the folder stands in its way.
    rig.shell.write(config, &rig.shell.read(config).replace(":7007", ":7999"));
    rig.shell.says(&format!("node {FOLDER}"), 1, "another process");

    crate::books::Books::open().pay_until_all_seven_sign(&rig);
}
