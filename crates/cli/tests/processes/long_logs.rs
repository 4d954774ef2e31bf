//! N3: a restart with much more log than the newest snapshot needs.

use crate::admin::{self, admin};
use crate::rig::{DEADLINE, Rig, SHARD, eventually, seat, seats_of};
use client::Question;
use protocol::wire::Reply;
use protocol::{Height, PublicKey, SecretKey};
use std::fs;
use std::time::{Duration, Instant};

fn sizes(rig: &Rig, prefix: &str) -> impl Iterator<Item = u64> {
    let files = fs::read_dir(rig.network.data(seat(6))).unwrap().flatten();
    files
        .filter(move |it| it.file_name().to_string_lossy().starts_with(prefix))
        .flat_map(|it| it.metadata())
        .map(|it| it.len())
}

/// A start always reads the last 8 MiB, and some thousand blocks. Returns the size of the log too, and how much of it
/// the start has read.
fn restart_with_a_long_log(archives: Vec<PublicKey>) -> (Rig, u64, u64) {
    let rig = admin::start_tuned(1, 0, |tuning| {
        (tuning.store.retain_bytes, tuning.store.segment_bytes) = (1 << 30, 256 << 10);
        (tuning.validator.snapshot_every_bytes, tuning.validator.archives) = (1 << 20, archives);
    });
    while sizes(&rig, "log-").sum::<u64>() < 24 << 20 || rig.status(seat(6)).final_height < Height(2500) {
        rig.pay(&rig.further_fares(60));
    }
    rig.kill([seat(6)]);
    let size = sizes(&rig, "log-").sum();
    rig.restart([seat(6)]);
    rig.status(seat(6));
    let read = log_bytes_read(&rig);
    eventually("all are ready", || seats_of(SHARD).all(|id| rig.status(id).is_ready()));
    (rig, size, read)
}

fn log_bytes_read(rig: &Rig) -> u64 {
    let counters = fs::read_to_string(format!("/proc/{}/io", rig.validators.pid(seat(6)).unwrap())).unwrap();
    let all: u64 = counters.lines().find_map(|line| line.strip_prefix("rchar: ")?.parse().ok()).unwrap();
    all.saturating_sub(sizes(rig, "snapshot-").max().unwrap())
}

#[test]
fn a_start_does_not_read_all_the_log_that_an_archive_lacks() {
    let (rig, size, read) = restart_with_a_long_log(vec![SecretKey::derived("archive", 0).public()]);
    assert!(read < size * 9 / 10, "it has read {read} of {size} bytes");
    eventually("it reads the rest afterwards", || log_bytes_read(&rig) > size * 9 / 10);

    rig.kill([seat(6)]);
    (10..14).for_each(|it| fs::remove_file(rig.network.data(seat(6)).join(format!("log-{it:012}"))).unwrap());
    rig.restart([seat(6)]);
    eventually("it is ready", || rig.status(seat(6)).is_ready());
    rig.kill(seats_of(SHARD).take(6));
    let mut from = Height(1);
    while from < Height(2000) {
        match rig.ask(seat(6), Question::Blocks(from)) {
            Ok(Reply::Blocks { run, .. }) => from = run.certificate.block().height.next(),
            other => panic!("it lacks the block of height {from}: {other:?}"),
        }
    }
}

#[test]
fn an_archive_that_is_listed_after_a_restart_has_no_retained_block_fetched_again() {
    let (rig, size, read) = restart_with_a_long_log(Vec::new());
    assert!(read < size * 9 / 10, "it has read the log that it only retains");
    admin(&rig, &format!("add-archive {}", SecretKey::derived("archive", 0).public()));
    // An idle shard adds some kilobytes a second.
    let (began, has_grown) = (Instant::now(), || sizes(&rig, "log-").sum::<u64>() > size + (2 << 20));
    while !has_grown() && began.elapsed() < DEADLINE {
        std::thread::sleep(Duration::from_millis(200));
    }
    assert!(!has_grown(), "fetched again within {:?}", began.elapsed());
}
