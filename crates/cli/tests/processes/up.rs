//! `ridgeline up`, and what becomes of its processes.

use crate::rig::eventually;
use crate::shell::{Shell, private_host};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, channel};

pub struct Up {
    process: Child,
    events: Receiver<Value>,
    pids: Value,
    archives: Value,
}

impl Up {
    fn start(shell: &Shell) -> Self {
        Self::start_some(shell, "--ignore-size", 14)
    }

    fn start_some(shell: &Shell, options: &str, count: usize) -> Self {
        let mut up = Self::spawn(shell, options);
        let ready = up.expect("ready");
        (up.pids, up.archives) = (ready["pids"].clone(), ready["archives"].clone());
        assert_eq!(up.living(), count);
        up
    }

    fn spawn(shell: &Shell, options: &str) -> Self {
        Self::of(&mut shell.command(&format!("up --json {options}")))
    }

    pub fn of(command: &mut Command) -> Self {
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(process.stdout.take().unwrap()).lines();
        let (sender, events) = channel();
        std::thread::spawn(move || {
            lines.map_while(Result::ok).try_for_each(|line| sender.send(serde_json::from_str(&line).unwrap()))
        });
        Self { process, events, pids: Value::Null, archives: Value::Null }
    }

    fn expect(&self, kind: &str) -> Value {
        let event = self.events.recv_timeout(crate::rig::DEADLINE).unwrap();
        assert_eq!(event["event"], kind, "{event}");
        event
    }

    fn signal(&self, validator: &str, signal: Signal) {
        kill_process(Pid::from_raw(self.pids[validator].as_i64().unwrap() as i32).unwrap(), signal).unwrap();
    }

    fn living(&self) -> usize {
        self.pids.as_object().unwrap().values().filter(|pid| lives(pid)).count()
    }
}

/// A process that has ended and that nobody has reaped has no command line.
fn lives(pid: &Value) -> bool {
    std::fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| !line.is_empty())
}

impl Drop for Up {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[test]
fn up_outlasts_a_killed_validator_stops_on_ctrl_c_and_resumes() {
    let shell = Shell::new();
    let [alice, bob] = ["alice", "bob"].map(|name| shell.json(&format!("keygen {name}.key"), 0)["address"].clone());
    let [alice, bob] = [&alice, &bob].map(|address| address.as_str().unwrap());
    shell.write("balances.csv", &format!("address,balance\n{alice},1000\n"));
    let made = shell.json(&format!("init --balances balances.csv --host {} --ignore-size", private_host()), 0);
    assert_eq!((&made["supply"], &made["derived_keys"]), (&1000.into(), &false.into()));
    let pay = format!("pay --from alice.key --to {bob} --amount 100 --allow-duplicate --timeout 100");

    let mut up = Up::start(&shell);
    shell.json(&pay, 0);
    shell.says("up --ignore-size", 1, "already running");
    shell.says("pay --from alice.key --to m0 --amount 1", 1, "not a demo network");

    up.signal("shard-0-seat-0", Signal::KILL);
    assert_eq!(up.expect("exited")["validator"], "shard-0-seat-0");
    shell.json(&pay, 0);
    assert_eq!(up.living(), 13);

    kill_process(Pid::from_child(&up.process), Signal::INT).unwrap();
    up.expect("stopped");
    assert!(up.process.wait().unwrap().success());
    assert_eq!(up.living(), 0);

    let _up = Up::start(&shell);
    assert_eq!(shell.json(&format!("balance {bob} --timeout 100 --state stranger"), 0)["balance"], 200);
}

#[test]
fn up_keeps_a_real_networks_history_in_two_archives_and_starts_a_dead_one_again() {
    let shell = Shell::new();
    let [alice, bob] = ["alice", "bob"].map(|name| shell.json(&format!("keygen {name}.key"), 0)["address"].clone());
    let [alice, bob] = [&alice, &bob].map(|address| address.as_str().unwrap());
    shell.write("balances.csv", &format!("{alice},1000\n"));
    shell.json(&format!("init --balances balances.csv --host {} --ignore-size", private_host()), 0);
    let mut up = Up::start(&shell);

    kill_process(Pid::from_raw(up.archives["archive-2"].as_i64().unwrap() as i32).unwrap(), Signal::KILL).unwrap();
    assert_eq!(up.expect("archive-exited")["archive"], "archive-2");
    let paid = shell.json(&format!("pay --from alice.key --to {bob} --amount 100 --timeout 100"), 0);
    for database in ["", "--database network/archive-2.sqlite"] {
        let lookup = format!("lookup {} {database}", paid["id"].as_str().unwrap());
        eventually("it is archived", || shell.command(&lookup).output().unwrap().status.success());
    }

    assert!(lives(&up.archives["archive"]));
    up.process.kill().unwrap();
    eventually("the archive is gone", || !lives(&up.archives["archive"]));
}

#[test]
fn a_standby_that_has_the_name_of_a_deleted_one_is_started() {
    let (shell, host) = (Shell::new(), private_host());
    shell.json(&format!("init --wallets 10 --host {host} --ignore-size"), 0);
    let up = Up::start(&shell);

    for port in [7900, 7901] {
        assert_eq!(shell.json(&format!("standby {host}:{port}"), 0)["validator"], "standby-0");
        let pid = up.expect("started")["pid"].as_i64().unwrap();
        kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL).unwrap();
        up.expect("exited");
        std::fs::remove_dir_all(shell.path("network/validators/standby-0")).unwrap();
    }
}

#[test]
fn no_validator_outlives_a_killed_up_not_even_a_frozen_one() {
    let shell = Shell::new();
    shell.json(&format!("init --wallets 10 --host {} --ignore-size", private_host()), 0);
    let mut up = Up::start(&shell);
    up.signal("shard-0-seat-3", Signal::STOP);

    up.process.kill().unwrap();

    eventually("every validator is gone", || up.living() == 0);
}

#[test]
fn two_hosts_each_run_their_part_of_one_network() {
    let shell = Shell::new();
    let hosts = [private_host(), private_host()];
    let endpoints = hosts.iter().flat_map(|host| (7000..7007).map(move |port| format!("{host}:{port}\n")));
    shell.write("hosts.txt", &endpoints.collect::<String>());
    shell.json("init --wallets 10 --endpoints hosts.txt", 0);
    shell.refuses("up --host elsewhere.example", 1, "no validator");

    let _ledger = Up::start_some(&shell, &format!("--host {}", hosts[1]), 7);
    shell.says("status", 7, "gov    0/7");
    // G1: a client must hear governance once. After that, it needs only the payer's shard.
    shell.says("pay --from w1 --to m0 --amount 1 --timeout 3", 6, "shard gov");
    let mut governance = Up::start_some(&shell, &format!("--host {}", hosts[0]), 7);
    shell.json("status --wait 100", 0);
    governance.process.kill().unwrap();
    eventually("governance is gone", || governance.living() == 0);
    shell.json("pay --from w0 --to m0 --amount 1 --timeout 100", 0);
}

#[test]
fn up_without_an_access_key_says_so_once_runs_its_validators_and_stops_when_told() {
    let shell = Shell::new();
    shell.json(&format!("init --wallets 10 --host {} --ignore-size", private_host()), 0);
    std::fs::remove_file(shell.path("network/access.key")).unwrap();
    let said = std::fs::File::create(shell.path("said")).unwrap();
    let process = shell.command("up --ignore-size").stderr(said).spawn().unwrap();
    let mut up = Up { process, events: channel().1, pids: Value::Null, archives: Value::Null };

    shell.json("audit", 0);
    assert_eq!(shell.read("said").lines().filter(|line| line.contains("access.key")).count(), 1);

    kill_process(Pid::from_child(&up.process), Signal::TERM).unwrap();
    eventually("it has stopped", || up.process.try_wait().unwrap().is_some_and(|status| status.success()));
}

#[test]
fn up_starts_a_standby_though_its_validators_never_get_ready() {
    let (shell, host) = (Shell::new(), private_host());
    shell.json(&format!("init --wallets 10 --host {host} --ignore-size"), 0);
    (0..3)
        .for_each(|it| std::fs::remove_dir_all(shell.path(&format!("network/validators/shard-0-seat-{it}"))).unwrap());
    let up = Up::spawn(&shell, "--ignore-size");
    eventually("it runs", || shell.path("network/validators/shard-0-seat-6/node.log").exists());
    shell.json(&format!("standby {host}:7900"), 0);
    assert_eq!(up.expect("started")["validator"], "standby-0");
}

#[test]
fn up_keeps_its_archives_once_every_validator_has_been_started_again_by_hand() {
    let shell = Shell::new();
    shell.write("balances.csv", &format!("{},1\n", shell.json("keygen alice.key", 0)["address"].as_str().unwrap()));
    shell.json(&format!("init --balances balances.csv --host {} --ignore-size", private_host()), 0);
    let mut up = Up::start(&shell);
    let restart = |name: &String| {
        up.signal(name, Signal::TERM);
        up.expect("exited");
        let folder = format!("network/validators/{name}");
        let node = crate::service::Service::spawn(&mut shell.command(&format!("node {folder}")));
        eventually("it has its folder", || node::is_running(&shell.path(&folder)));
        node
    };
    let by_hand = Vec::from_iter(up.pids.as_object().unwrap().keys().map(restart));

    std::thread::sleep(std::time::Duration::from_secs(1));
    kill_process(Pid::from_raw(up.archives["archive"].as_i64().unwrap() as i32).unwrap(), Signal::KILL).unwrap();
    up.expect("archive-exited");
    drop(by_hand);
    eventually("it ends with the last of them", || up.process.try_wait().unwrap().is_some());
}
