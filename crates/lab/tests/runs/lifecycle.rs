use crate::rig::{Rig, expect_exit};
use fleet::Network;
use rustix::process::{Pid, Signal, kill_process};
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::process::Stdio;

#[test]
fn ctrl_c_stops_every_validator_and_removes_their_disks() {
    let rig = Rig::new();
    let mut command = rig.run_command("--shards 1 --wallets 100 --rate 10 --seconds 600");
    let mut run = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut steps = BufReader::new(run.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(steps.any(|line| line.contains("connecting the gates")));
    let network = Network::open(rig.path("out/network")).unwrap();
    let listening =
        || network.genesis().directory.validators().filter(|it| TcpStream::connect(&it.endpoint).is_ok()).count();
    assert_eq!(listening(), 14);

    kill_process(Pid::from_child(&run), Signal::INT).unwrap();

    assert_eq!(run.wait().unwrap().code(), Some(2));
    assert_eq!(listening(), 0);
    assert!(network.validators().into_iter().all(|id| !network.data(id).exists() && network.log(id).exists()));
}

#[test]
fn a_run_never_deletes_what_it_did_not_make() {
    let rig = Rig::new();
    rig.write("out/network/genesis.json", "precious");

    let output = rig.run_command("--shards 1 --wallets 100").output().unwrap();

    assert!(expect_exit(&output, 2).contains("is in the way"));
    assert!(rig.path("out/network/genesis.json").exists());
}

#[test]
fn a_misspelt_setting_is_refused_with_the_list_of_settings() {
    let output = Rig::new().run_command("--shards 1 --wallets 100 --set leader_timeout=5").output().unwrap();

    assert!(expect_exit(&output, 2).contains("leader_timeout_ms"));
}

#[test]
fn a_steered_node_that_was_killed_while_it_erased_its_key_finishes_that_at_its_next_start() {
    let rig = Rig::new();
    rig.write("retired/node.toml", "listen = \"127.0.0.1:0\"\ngenesis = \"genesis.json\"\n");
    rig.write("retired/retired", "");
    rig.write("retired/validator.key", &"\0".repeat(163));
    rig.write("conditions", &serde_json::to_string(&lab::wrapped::Conditions::default()).unwrap());

    for _ in 0..2 {
        let conditions = std::fs::File::open(rig.path("conditions")).unwrap();
        let output = rig.command("node retired --steered").stdin(conditions).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        assert!(!rig.path("retired/validator.key").exists());
    }
}
