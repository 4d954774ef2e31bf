//! What commands say, and what they leave behind, when the disk of the machine that runs them is full.

use crate::rig::{Rig, seats_of};
use crate::shell::{BINARY, Shell};
use protocol::ShardId;
use serde_json::Value;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

/// It can make files, and can write nothing in them.
fn without_room(shell: &Shell, line: &str) -> Command {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", r#"trap '' XFSZ; ulimit -f 0; exec "$@""#, "sh", BINARY]).args(line.split_whitespace());
    command.current_dir(shell.path("")).env_remove("RIDGELINE_DIR");
    command
}

/// After exit code 1 a script gives the command anew, and a move that was decided all the same is then made twice.
#[test]
fn a_command_that_was_sent_is_unknown_though_it_cannot_be_saved() {
    let rig = Rig::start(1);
    // It reads its keys after it has shown the plan, so it waits there for the second.
    let line = "admin resume --key network/operators/operator-0.key --key /dev/stdin --json";
    let mut admin = without_room(&rig.shell, line).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut events = BufReader::new(admin.stdout.take().unwrap()).lines();
    let mut next = || serde_json::from_str::<Value>(&events.next().unwrap().unwrap()).unwrap();
    let plan = next();
    assert_eq!(plan["event"], "plan", "{plan}");
    rig.kill(seats_of(ShardId::GOVERNANCE));
    admin.stdin.take().unwrap().write_all(rig.shell.read("network/operators/operator-1.key").as_bytes()).unwrap();

    let (last, status) = (next(), admin.wait().unwrap());
    assert_eq!((status.code(), last["event"].as_str()), (Some(6), Some("unknown")), "{last}");
    assert!(last["file"].is_null(), "{last}");
}

#[test]
fn a_command_whose_answer_is_lost_fails_but_a_fare_stays_paid() {
    let rig = Rig::start(1);
    let run = |line: &str| {
        let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
        let output = rig.shell.command(line).stdout(full).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(said.contains("cannot print"), "{line}: {said}");
        output.status.code()
    };
    rig.shell.json("pay --from w1 --to m0 --amount 7 --receipt fare.json --timeout 100", 0);
    rig.shell.events("admin pause --draft draft.json --timeout 100", 0);
    rig.shell.write("topology.toml", include_str!("../../../../deploy/topology.toml"));
    for line in [
        "verify fare.json --offline",
        "status --wait 100",
        "audit --timeout 100",
        "deploy plan",
        "admin show draft.json",
        "admin set-policy dead_after_ms=60000 --dry-run --timeout 100",
        "contacts --timeout 100",
        "token add gate --scope pay",
        "token list",
        "keygen new.key",
        "address new.key",
        "balance w0 --timeout 100 --json",
        "admin decisions --timeout 100",
        "admin settings --timeout 100",
        "gateway --openapi",
    ] {
        assert_eq!(run(line), Some(1), "{line}");
    }
    assert_eq!(run("pay --from w0 --to m0 --amount 1 --expires-in 110 --timeout 100"), Some(0));
}

#[test]
fn a_file_that_found_no_room_is_not_in_the_way_of_the_next_attempt() {
    let rig = Rig::start(1);
    let shell = &rig.shell;
    let fails_and_then_works = |line: &str| {
        let output = without_room(shell, line).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && said.contains("cannot write"), "{line}: {said}");
        shell.events(line, 0);
    };
    fails_and_then_works("admin resume --draft draft.json --timeout 100");
    fails_and_then_works("admin sign draft.json --key network/operators/operator-0.key");

    // What a kill leaves.
    shell.write("draft.json.new", "{");
    let signed = shell.json("admin sign draft.json --key network/operators/operator-1.key", 0);
    assert_eq!(signed["signers"].as_array().unwrap().len(), 2);
}
