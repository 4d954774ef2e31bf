//! A command ends within its `--timeout`, whoever is frozen. The limits leave a busy machine room.

use crate::admin::{self, admin};
use crate::databases::exit_code_within;
use crate::rig::{Rig, eventually, seats_of};
use crate::service::Service;
use crate::shell::private_host;
use fleet::ValidatorId;
use protocol::ShardId;
use rustix::process::Signal;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

/// Runs them all at once. Each has its exit code, and the seconds by which it must have ended.
fn assert_end(rig: &Rig, commands: &[(&str, i32, u64)]) {
    thread::scope(|scope| {
        for &(line, code, seconds) in commands {
            scope.spawn(move || {
                assert_eq!(exit_code_within(seconds, line, &mut Service::start(rig, line)), Some(code), "{line}");
            });
        }
    });
}

#[test]
fn no_command_outlasts_its_timeout_on_a_frozen_network() {
    let rig = Rig::start(1);
    seats_of(ShardId::GOVERNANCE).chain(seats_of(ShardId(0))).for_each(|id| rig.validators.pause(id).unwrap());
    assert_end(
        &rig,
        &[
            ("audit --timeout 2", 6, 15),
            ("status --timeout 4.5", 7, 12),
            ("pay --from w0 --to m0 --amount 1 --timeout 2", 6, 15),
            ("balance m0 --timeout 2", 6, 15),
            ("contacts --timeout 2", 1, 15),
            ("admin pause --timeout 2", 1, 15),
            ("roll --dry-run --timeout 2", 1, 15),
        ],
    );
}

#[test]
fn admin_stops_following_at_its_timeout_and_the_work_goes_on() {
    let rig = admin::start(1, 1);
    admin(&rig, "set-policy report_life_ms=1000000");
    rig.validators.pause(ValidatorId::Standby(0)).unwrap();
    rig.shell.events("admin replace 0/5 --draft replace.json --key network/operators/operator-0.key --timeout 100", 0);
    rig.shell.events("admin sign replace.json --key network/operators/operator-1.key", 0);
    rig.shell.events("admin submit replace.json --no-wait --timeout 100", 0);

    for line in ["admin submit replace.json --timeout 3", "admin watch --timeout 3"] {
        // On a busy machine, the time may be over before governance has answered at all.
        eventually("it says that the work is not done", || {
            let code = exit_code_within(20, line, &mut Service::start(&rig, line));
            assert!(matches!(code, Some(1 | 6)), "`{line}` ended with {code:?}");
            code == Some(6)
        });
    }

    rig.validators.resume(ValidatorId::Standby(0)).unwrap();
    assert_eq!(rig.shell.events("admin submit replace.json --timeout 100", 0).pop().unwrap()["event"], "done");
}

/// The locks stand for a command that was paused while it held them.
#[test]
fn no_command_waits_for_ever_for_another_in_its_folder() {
    let rig = Rig::start(1);
    let _locks = ["network", "reading", "paying/unsettled"].map(|name| {
        fs::create_dir_all(rig.shell.path(name)).unwrap();
        File::open(rig.shell.path(name)).inspect(|folder| folder.lock().unwrap()).unwrap()
    });
    assert_end(
        &rig,
        &[
            // Q2: it is paid, but may not be shown as paid before the read token has it.
            ("pay --from w0 --to m0 --amount 1 --state reading --timeout 3", 6, 30),
            ("pay --from w1 --to m0 --amount 1 --state paying --timeout 3", 1, 30),
            ("token add gate --scope pay", 1, 30),
        ],
    );
    assert_eq!(fs::read_dir(rig.shell.path("reading/unsettled")).unwrap().count(), 1);
    assert_eq!(fs::read_dir(rig.shell.path("paying/unsettled")).unwrap().count(), 0);
}

/// The command is held up at its warning, which comes after its question, and before it looks for advice to add.
#[test]
fn an_archive_that_freezes_after_saying_behind_is_not_waited_for() {
    static IS_FROZEN: AtomicBool = AtomicBool::new(false);
    let rig = Rig::stopped(1, |_| ());
    let location = archive::Location::Local(rig.shell.path("empty"));
    let _index = archive::Database::for_writing(location, rig.network.genesis().network).unwrap();
    crate::indexes::relay(&rig, "relay", "empty", |_| {
        while IS_FROZEN.load(Ordering::Relaxed) {
            thread::park();
        }
    });
    let (mut errors, mut reader) = UnixStream::pair().unwrap();
    errors.set_nonblocking(true).unwrap();
    while errors.write(&[0; 4096]).is_ok() {}
    errors.set_nonblocking(false).unwrap();
    let line = format!("lookup {} --timeout 0 --database relay", "0".repeat(64));
    let mut lookup = rig.shell.command(&line).stderr(OwnedFd::from(errors)).spawn().unwrap();
    thread::sleep(Duration::from_secs(2));

    IS_FROZEN.store(true, Ordering::Relaxed);
    let began = std::time::Instant::now();
    io::copy(&mut reader, &mut io::sink()).unwrap();
    assert!(matches!(lookup.wait().unwrap().code(), Some(1 | 6)));
    assert!(began.elapsed().as_secs() < 15, "it took {:?}", began.elapsed());
}

const SILENT_NAME_SERVER: &str = r#"
    #include <fcntl.h>
    #include <unistd.h>
    int getaddrinfo() { creat("asked", 0600); for (;;) pause(); }"#;

#[test]
fn up_ends_on_sigterm_while_it_looks_up_a_new_standbys_name() {
    let rig = Rig::stopped(1, |_| ());
    rig.shell.write("silent.c", SILENT_NAME_SERVER);
    let library = rig.shell.path("silent.so");
    let made =
        Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(rig.shell.path("silent.c")).status();
    assert!(made.unwrap().success());
    let mut up = Service::spawn(rig.shell.command("up --ignore-size --json").env("LD_PRELOAD", library));
    assert_eq!(up.json()["event"], "ready");

    rig.shell.json(&format!("standby {}:7100 --listen ledger.invalid:7100", private_host()), 0);
    eventually("it asks for the name", || rig.shell.path("asked").exists());
    up.signal(Signal::TERM);
    assert_eq!(exit_code_within(40, "up", &mut up), Some(0));
}
