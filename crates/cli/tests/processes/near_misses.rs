//! Headers and options that are nearly right are read as they are meant, or refused for what is wrong with them.

use crate::rig::Rig;
use crate::service::{Caller, Service, add_token, gateway};
use crate::shell::{BINARY, Shell};
use fleet::Derived::{Merchant, Wallet};
use serde_json::Value;
use std::process::Command;

#[test]
fn headers_are_read_whole_and_no_answer_may_be_cached() {
    let rig = Rig::start(1);
    let token = add_token(&rig, "app", "Pay,balance:ALL");
    let (_gateway, nobody) = gateway(&rig, "--allow-origin https://App.example/");
    let (app, path) = (nobody.bearing(&token), format!("/v1/accounts/{}/balance", Wallet(0).address()));
    let also =
        |name, value: &str| Caller { headers: [&app.headers[..], &[(name, value.into())]].concat(), ..app.clone() };

    assert_eq!(nobody.with("Authorization", format!("bearer  {token}")).get_patiently(&path).status, 200);
    for caller in [nobody.with("Authorization", &token), also("Authorization", "Bearer other")] {
        let answer = caller.get(&path);
        assert!(answer.status == 401 && answer.text.contains("send one header"), "{}", answer.text);
    }
    let seen = app.pay(&rig.fare(Wallet(0), Merchant(0), 250)).read_token.unwrap();
    for caller in [also("Read-Token", &seen), app.with("Read-Token", format!("None, \"{seen}\""))] {
        assert_eq!(
            caller.get_patiently(&path).json["balance"],
            app.with("Read-Token", &seen).get_patiently(&path).json["balance"]
        );
    }
    assert_eq!(also("Read-Token", "seen1.damaged").get(&path).status, 400, "the second header was ignored");

    for (path, token) in [(&*path, &*token), (&path, "wrong"), ("/v1/directory", &token), ("/nowhere", &token)] {
        let request = app.agent.get(format!("{}{path}", app.url)).header("Read-Token", "none");
        let answer = request.header("Authorization", format!("Bearer {token}")).call().unwrap();
        assert_eq!(answer.headers()["cache-control"], "no-store");
        assert_eq!(answer.headers()["access-control-allow-origin"], "https://app.example");
    }
}

#[test]
fn options_are_refused_for_their_true_cause() {
    let rig = Rig::stopped(1, |_| ());
    rig.shell.refuses("gateway --allow-origin app.example", 2, "such as https://app.example");
    rig.shell.refuses("balance alice.key", 2, "those start with `toll1`");

    let mut command = rig.shell.command("gateway --listen 127.0.0.1:0");
    let log = std::fs::File::create(rig.shell.path("log")).unwrap();
    command.env("RIDGELINE_LOG", "verbose").env("RIDGELINE_LOG_FORMAT", "JSON").stderr(log);
    let mut gateway = command.stdout(std::process::Stdio::null()).spawn().unwrap();
    let is_warning = |line: &str| line.starts_with('{') && line.contains("RIDGELINE_LOG is");
    crate::rig::eventually("it warns, in JSON", || rig.shell.read("log").lines().any(is_warning));
    gateway.kill().and_then(|()| gateway.wait()).unwrap();
}

#[test]
fn a_printed_command_can_be_pasted_into_a_shell() {
    let (shell, dir) = (Shell::new(), "Ann's $HOME; net");
    let run = |line| shell.command(line).args(["--dir", dir, "--json"]).output().unwrap().stdout;
    run("init --wallets 1 --merchants 1 --ignore-size");
    let first: Value = serde_json::from_slice(&run("pay --from w0 --to m0 --amount 1 --timeout 0.1")).unwrap();

    let pasted = first["resend"].as_str().unwrap().replacen("ridgeline", "\"$0\"", 1) + " --timeout 0.1 --json";
    let again = Service::spawn(Command::new("sh").args(["-c", &pasted, BINARY]).current_dir(shell.path(""))).json();
    assert_eq!((&again["id"], &again["resend"]), (&first["id"], &first["resend"]));
}
