//! An archive that is killed or stopped, also while it moves its partitions to files.

use crate::archives::assert_archived;
use crate::indexes::reader;
use crate::monitoring::Monitored;
use crate::rig::{Rig, eventually};
use crate::service::Service;
use crate::two_archives::{self, status_says};
use archive::fixtures::Peek;
use std::fs;

#[test]
fn history_that_has_moved_to_files_is_found_and_a_lost_file_is_named() {
    let (rig, database) = (Rig::start(2), "network/archive");
    let line = format!("archive --database {database} --partition-size 150 --files old --keep 0s");
    let (mut archive, mut payments) = (Service::start(&rig, &line), Vec::new());
    for round in 1..=3 {
        eventually("another partition is in files", || {
            payments.extend(rig.pay(&rig.further_fares(10)));
            rig.shell.path(&format!("old/keys/{round:06}-{round:06}.parquet")).exists()
                || rig.shell.path("old/keys/000000-000015.parquet").exists()
        });
        drop(archive);
        archive = Service::start(&rig, &line);
    }
    assert_archived(&rig, database, &payments);
    archive.stop();

    let lookup = format!("lookup {} --database {database}", payments[0].receipt().unwrap().settlement.id);
    assert_eq!(rig.shell.json(&lookup, 0)["outcome"], "paid");
    fs::rename(rig.shell.path("old"), rig.shell.path("elsewhere")).unwrap();
    rig.shell.says(&lookup, 1, "old/keys/0000");
    rig.shell.says(&line, 1, "old/debits/0000");
    let _archive = Service::start(&rig, &line.replace("--files old", "--files elsewhere"));
    eventually("it is found again", || rig.shell.command(&lookup).output().unwrap().status.success());
}

#[test]
fn damage_to_files_that_nobody_reads_is_shown_until_it_is_mended() {
    let (rig, monitored) = (two_archives::start(2), Monitored::anywhere());
    let line = format!("archive --key 0.key --partition-size 100 --files old --keep 0s --monitor {}", monitored.0);
    let _archive = Service::start(&rig, &line);
    rig.pay(&rig.fares(150));
    monitored.says("/ready", 200, "");
    let index = Peek(reader(&rig, "network/archive"));
    eventually("the rows are only in files", || index.dropped_partitions() > 0);
    assert_eq!(monitored.figure("ridgeline_archive_damaged_files"), 0.0);
    let files = ["blocks", "debits"].map(|kind| rig.shell.path(&format!("old/{kind}/000000-000000.parquet")));
    let sound = files.each_ref().map(|file| fs::read(file).unwrap());
    let mut flipped = sound[0].clone();
    flipped[100] ^= 1;
    fs::write(&files[0], flipped).and_then(|()| fs::remove_file(&files[1])).unwrap();

    monitored.says("/metrics", 200, "ridgeline_archive_damaged_files 2\n");
    eventually("status says so", || status_says(&rig, "history files that are damaged"));

    files.iter().zip(sound).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    monitored.says("/metrics", 200, "ridgeline_archive_damaged_files 0\n");
    eventually("status is content", || !status_says(&rig, "HISTORY"));
}
