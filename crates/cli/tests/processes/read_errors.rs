//! R3, N3: read errors that all of a shard's disks share, and that pass.

use crate::archives::has_first_block;
use crate::books::Books;
use crate::disks::keep_little_log;
use crate::rig::{Rig, SHARD, eventually, seats_of};
use crate::shell::BINARY;
use crate::up::Up;
use client::{Question, Unknown};
use fleet::{Supervisor, Tuning};
use protocol::Height;
use protocol::wire::Refusal;
use std::fs;
use std::path::Path;
use std::process::Command;

const SWITCH: &str = "failing";

/// Reads of such files fail while [`SWITCH`] exists.
fn start(files: &'static str, tune: fn(&mut Tuning)) -> Rig {
    let mut rig = Rig::stopped(1, tune);
    let (library, switch) = (rig.shell.path("failing.so"), rig.shell.path(SWITCH));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/failing_reads.c");
    assert!(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success());
    rig.validators = Supervisor::new(rig.network.clone(), move |_, folder| {
        let mut command = fleet::node_command(Path::new(BINARY), folder);
        command.env("LD_PRELOAD", &library).env("FAIL_WHILE", &switch).env("FAIL_NAME", files);
        command
    })
    .unwrap();
    rig.validators.start_all(&|_| ()).unwrap();
    rig.wait_ready();
    rig
}

fn prune_every_log(rig: &Rig, books: &mut Books) {
    eventually("every log is pruned", || {
        books.pay(rig, &rig.further_fares(500));
        seats_of(SHARD).all(|id| !has_first_block(rig, id))
    });
}

#[test]
fn a_shard_that_started_while_its_snapshots_could_not_be_read_goes_on_once_they_can() {
    let (rig, mut books) = (start("/snapshot-", keep_little_log), Books::open());
    prune_every_log(&rig, &mut books);
    rig.kill(seats_of(SHARD));
    rig.shell.write(SWITCH, "");
    rig.restart(seats_of(SHARD));
    for id in seats_of(SHARD) {
        assert_eq!(rig.status(id).final_height, Height(0));
        assert!(fs::read_to_string(rig.network.log(id)).unwrap().contains("Input/output error"));
    }

    fs::remove_file(rig.shell.path(SWITCH)).unwrap();
    eventually("all take part again", || {
        // As systemd would.
        rig.restart(rig.validators.exits().iter().map(|exit| exit.id));
        seats_of(SHARD).all(|id| {
            matches!(rig.ask(id, Question::Status), Ok(protocol::wire::Reply::Status { status, .. }) if status.takes_part() && status.fast_certificates > 0)
        })
    });
    books.pay_until_all_seven_sign(&rig);
    books.check(&rig);
}

#[test]
fn blocks_that_cannot_be_read_are_not_said_to_be_gone() {
    let rig = start("/log-", |tuning| tuning.validator.recent_blocks_bytes = 0);
    rig.shell.write(SWITCH, "");
    for id in seats_of(SHARD) {
        let ask = || rig.ask(id, Question::Blocks(Height(1)));
        eventually("it has the first block only on its disk", || {
            drop(rig.pay(&rig.further_fares(1)));
            let answer = ask();
            assert_ne!(answer, Err(Unknown::Refused(Refusal::Gone)));
            answer == Err(Unknown::Refused(Refusal::NotReady))
        });
    }
    fs::remove_file(rig.shell.path(SWITCH)).unwrap();
    assert!(seats_of(SHARD).all(|id| has_first_block(&rig, id)));
}

#[test]
fn up_starts_the_validators_anew_that_stopped_since_their_files_can_be_read_again() {
    let (rig, mut books) = (start("/snapshot-", keep_little_log), Books::open());
    prune_every_log(&rig, &mut books);
    rig.validators.stop_all();
    rig.shell.write(SWITCH, "");
    let (mut up, path) = (rig.shell.command("up --json --ignore-size"), |name| rig.shell.path(name));
    let _up =
        Up::of(up.env("LD_PRELOAD", path("failing.so")).env("FAIL_WHILE", path(SWITCH)).env("FAIL_NAME", "/snapshot-"));
    let has_failed = |id| fs::read_to_string(rig.network.log(id)).unwrap().contains("Input/output error");
    eventually("all have started without their snapshots", || seats_of(SHARD).all(has_failed));
    assert!(seats_of(SHARD).all(|id| rig.status(id).final_height == Height(0)));

    fs::remove_file(path(SWITCH)).unwrap();
    rig.shell.run("status --wait 100", 0);
    books.check(&rig);
}
