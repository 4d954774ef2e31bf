//! N3: an archive believes nothing that its store says, and outlasts what its store does.

use crate::archives::assert_archived;
use crate::bucket::{Bucket, Mood, TOKEN};
use crate::history::{DATABASE, pay_until_first_block_is_gone, record_of, replace_index, wait_for_archive};
use crate::monitoring::Monitored;
use crate::records::{ARCHIVE, pay_until_the_newest_block_is_gone, start};
use crate::rig::eventually;
use crate::service::Service;
use crate::shell::BINARY;
use crate::two_archives;
use std::fs::{self, File};
use std::process::{Child, Command};

#[test]
fn a_hole_in_a_replica_is_fetched_again() {
    let (rig, bucket, mut payments) = (start(2), Bucket::start(), Vec::new());
    for lives in 1..=4 {
        let archive = bucket.archive(&rig, "--sign-after 1000");
        payments.extend(rig.pay(&rig.further_fares(100)));
        assert_archived(&rig, DATABASE, &payments);
        archive.stop();
        assert!(bucket.segments().len() >= lives);
    }
    let segments = bucket.segments();
    bucket.objects().by_name.retain(|name, _| *name != segments[0] && !name.starts_with("a/snapshots/1/000000000000-"));
    bucket.objects().by_name.insert(segments[2].clone(), "damaged".into());
    for _ in 0..2 {
        fs::remove_dir_all(record_of(&rig, DATABASE)).unwrap();
        replace_index(&rig, DATABASE, None);
        let _archive = bucket.archive(&rig, "--sign-after 0");
        pay_until_the_newest_block_is_gone(&rig, &mut payments);
        assert_archived(&rig, DATABASE, &payments);
    }
}

#[test]
fn a_proxys_page_is_not_taken_for_the_store() {
    let (rig, bucket, mut payments) = (start(1), Bucket::start(), Vec::new());
    let archive = bucket.archive(&rig, "--sign-after 0");
    pay_until_first_block_is_gone(&rig, &mut payments);
    bucket.objects().mood = Mood::Page;
    let waiting = || fs::read_dir(record_of(&rig, DATABASE).join("segments/000000")).unwrap().count();
    eventually("segments wait in the folder", || waiting() > 3);
    bucket.objects().mood = Mood::Well;
    pay_until_the_newest_block_is_gone(&rig, &mut payments);
    drop(archive);

    fs::remove_dir_all(record_of(&rig, DATABASE)).unwrap();
    replace_index(&rig, DATABASE, None);
    let _archive = bucket.archive(&rig, "");
    assert_archived(&rig, DATABASE, &payments);
}

#[test]
fn no_token_reaches_the_log() {
    struct Running(Child);
    impl Drop for Running {
        fn drop(&mut self) {
            let _ = self.0.kill().and_then(|()| self.0.wait());
        }
    }
    let (rig, bucket) = (start(1), Bucket::start());
    bucket.objects().mood = Mood::Expired;
    let log = File::create(rig.shell.path("archive.log")).unwrap();
    let _archive = Running(bucket.command(&rig, "archive --store s3://history/a").stderr(log).spawn().unwrap());
    eventually("it names the refusal", || rig.shell.read("archive.log").contains("ExpiredToken"));
    assert!(!rig.shell.read("archive.log").contains(TOKEN));
}

#[test]
fn a_rebuild_fetches_no_frame_by_itself() {
    let (rig, bucket, mut payments) = (start(1), Bucket::start(), Vec::new());
    let archive = bucket.archive(&rig, "--sign-after 0");
    pay_until_first_block_is_gone(&rig, &mut payments);
    drop(archive);
    replace_index(&rig, DATABASE, None);
    let _archive = bucket.archive(&rig, "");
    assert_archived(&rig, DATABASE, &payments);
    assert_eq!(bucket.objects().ranges, 0);
}

#[test]
fn an_archive_that_can_write_nothing_still_moves_its_files_to_the_store() {
    let (rig, bucket, mut command) = (start(1), Bucket::start(), Command::new("sh"));
    let archive = Service::start(&rig, ARCHIVE);
    pay_until_first_block_is_gone(&rig, &mut Vec::new());
    archive.stop();
    command.args(["-c", r#"trap '' XFSZ; ulimit -f 0; exec "$@""#, "sh", BINARY]).args(ARCHIVE.split(' '));
    command.args(["--store", "s3://history/a"]).current_dir(rig.shell.path(""));
    let _archive = Service::spawn(&mut bucket.reached_by(command));
    let folder = record_of(&rig, DATABASE).join("segments/000000");
    eventually("they have left", || !bucket.segments().is_empty() && fs::read_dir(&folder).unwrap().count() == 0);
}

#[test]
fn history_stays_up_to_date_while_the_store_hangs() {
    let (rig, bucket) = (start(1), Bucket::start());
    // A shard then looks for its snapshot every few seconds.
    let _archive = bucket.archive(&rig, "--delete-after 10m");
    let mut payments = rig.pay(&rig.fares(100));
    assert_archived(&rig, DATABASE, &payments);
    bucket.objects().mood = Mood::Hung;
    eventually("a shard has asked the store", || bucket.objects().hung > 0);
    payments.extend(rig.pay(&rig.further_fares(100)));
    assert_archived(&rig, DATABASE, &payments);
}

#[test]
fn archives_are_apart_by_their_buckets_and_not_by_their_addresses() {
    let (rig, [first, second]) = (two_archives::start(2), [(); 2].map(|()| Bucket::start()));
    let archive = |number: u64, endpoint: &str| {
        let line = format!("{ARCHIVE} --key {number}.key --database {number}.index --store s3://history/{number}");
        Service::spawn(first.command(&rig, &line).env("AWS_ENDPOINT_URL_S3", endpoint).env_remove("AWS_ENDPOINT"))
    };
    let (_one, other) = (archive(0, &first.endpoints[0]), archive(1, &first.endpoints[1]));
    let are_together = || {
        rig.shell.command("status").output().is_ok_and(|it| {
            String::from_utf8_lossy(&[it.stdout, it.stderr].concat()).contains("share a machine, a bucket")
        })
    };
    eventually("they are found to share it", are_together);
    other.stop();

    let theirs = first.objects().by_name.clone().into_iter().filter(|it| it.0.starts_with("1/"));
    second.objects().by_name.extend(theirs);
    let _other = archive(1, &second.endpoints[0]);
    pay_until_first_block_is_gone(&rig, &mut Vec::new());
}

#[test]
fn an_archive_signs_on_past_an_accepted_hole_also_after_a_restart() {
    let (rig, front, mut payments) = (start(1), Monitored::anywhere(), Vec::new());
    let archive = Service::start(&rig, ARCHIVE);
    pay_until_first_block_is_gone(&rig, &mut payments);
    pay_until_the_newest_block_is_gone(&rig, &mut payments);
    archive.stop();
    fs::remove_file(record_of(&rig, DATABASE).join("segments/000000/0000000000.segment")).unwrap();
    for options in ["--accept-gaps", ""] {
        let _archive = Service::start(&rig, &format!("{ARCHIVE} {options} --monitor {}", front.0));
        front.says("/metrics", 200, "ridgeline_archive_damaged_files 1\n");
        pay_until_the_newest_block_is_gone(&rig, &mut payments);
    }
}

#[test]
fn an_index_is_given_up_only_for_a_record_that_can_make_it_again() {
    let rig = start(1);
    let archive = Service::start(&rig, &format!("{ARCHIVE} --record elsewhere"));
    let payments = rig.pay(&rig.fares(50));
    wait_for_archive(&rig, DATABASE);
    archive.stop();
    let is_found = || rig.shell.run(&format!("lookup {}", payments[0].receipt().unwrap().settlement.id), 0);
    rig.shell.says("archive --reindex", 1, "there is no record");
    rig.shell.says("archive --reindex --store mistyped", 1, "there is no record");
    let (first, aside) = (rig.shell.path("elsewhere/segments/000000/0000000000.segment"), rig.shell.path("aside"));
    fs::rename(&first, &aside).unwrap();
    rig.shell.says("archive --reindex --record elsewhere", 1, "it is missing");
    is_found();

    fs::rename(aside, first).unwrap();
    rig.shell.run("archive --reindex --record elsewhere", 0);
    is_found();
}

#[test]
fn an_index_that_is_made_again_has_its_partitions() {
    let rig = start(1);
    let archive = Service::start(&rig, ARCHIVE);
    for _ in 0..6 {
        rig.pay(&rig.further_fares(50));
        wait_for_archive(&rig, DATABASE);
    }
    archive.stop();
    rig.shell.run("archive --reindex --partition-size 50", 0);
    let _archive = Service::start(&rig, &format!("{ARCHIVE} --files days"));
    let files = || Vec::from_iter(fs::read_dir(rig.shell.path("days/debits")).into_iter().flatten().flatten());
    eventually("the fourth partition is in a file", || {
        files().iter().any(|it| it.file_name().to_str().unwrap()[7..13] >= *"000003")
    });
}
