//! N3: an archive's record is all that validators wait for, and all that an index or a recovery needs.

use crate::admin::{self, admin};
use crate::archives::{assert_archived, has_first_block, short_log, start_awaiting_an_archive};
use crate::history::{DATABASE, key, pay_until_first_block_is_gone, record_of, replace_index, wait_for_archive};
use crate::indexes::reader;
use crate::monitoring::Monitored;
use crate::rig::{DEADLINE, Rig, SHARD, eventually, now, seats_of};
use crate::service::Service;
use crate::shell::{BINARY, private_host};
use crate::two_archives::pay_for_several_snapshots;
use archive::calendar;
use archive::fixtures::{BUCKET, DuckDb, S3, S3_KEY};
use client::{Payment, Question, Unknown};
use fleet::Derived::Merchant;
use protocol::wire::Refusal;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use std::{fs, thread};

pub const ARCHIVE: &str = "archive --sign-after 0";

pub fn start(shards: usize) -> Rig {
    let rig = admin::start_planned(shards, 0, |plan| {
        plan.government.archives = vec![key(0).public()];
        short_log(&mut plan.config);
    });
    node::key_file::write(&rig.shell.path("network/archive.key"), &key(0)).unwrap();
    rig
}

pub fn pay_until_the_newest_block_is_gone(rig: &Rig, payments: &mut Vec<Payment>) {
    let newest = seats_of(SHARD).map(|id| rig.status(id).final_height).max().unwrap();
    eventually("the newest block is gone", || {
        payments.extend(rig.pay(&rig.further_fares(200)));
        seats_of(SHARD).all(|id| rig.ask(id, Question::Blocks(newest)) == Err(Unknown::Refused(Refusal::Gone)))
    });
}

/// Validators keep every block from now on, however many snapshots they take.
fn assert_nothing_more_is_signed(rig: &Rig, payments: &mut Vec<Payment>) {
    let next = seats_of(SHARD).map(|id| rig.status(id).final_height).max().unwrap().next();
    let began = std::time::Instant::now();
    while began.elapsed().as_secs() < 4 {
        payments.extend(pay_for_several_snapshots(rig));
    }
    eventually("all have it", || seats_of(SHARD).all(|id| rig.ask(id, Question::Blocks(next)).is_ok()));
}

fn suspend_and_export(rig: &Rig) -> String {
    admin(rig, "suspend");
    eventually("no money moves", || rig.shell.command("export live").output().unwrap().status.success());
    wait_for_archive(rig, DATABASE);
    rig.shell.read("live/balances.csv")
}

#[test]
fn validators_free_their_logs_however_far_behind_the_index_is() {
    let (rig, mut payments) = (start(1), Vec::new());
    let archive = Service::start(&rig, &format!("{ARCHIVE} --share 2/2"));
    pay_until_first_block_is_gone(&rig, &mut payments);
    drop(archive);
    let _archive = Service::start(&rig, ARCHIVE);
    assert_archived(&rig, DATABASE, &payments);
}

#[test]
fn a_lost_index_is_made_again_from_a_copy_of_the_record_with_the_same_cursors() {
    let (rig, mut payments) = (start(2), Vec::new());
    let mut archive = Service::start(&rig, ARCHIVE);
    for _ in 0..3 {
        let mut flying = rig.send(&rig.further_fares(400), DEADLINE);
        flying.wait_for(200);
        drop(archive);
        archive = Service::start(&rig, ARCHIVE);
        payments.extend(flying.finish());
    }
    pay_until_first_block_is_gone(&rig, &mut payments);
    assert_archived(&rig, DATABASE, &payments);
    let history = || rig.shell.json("history m0 --limit 1000 --timeout 100", 0)["items"].take();
    let before = history();
    archive.stop();

    replace_index(&rig, DATABASE, None);
    fs::rename(record_of(&rig, DATABASE), rig.shell.path("backup")).unwrap();
    let _archive = Service::start(&rig, &format!("{ARCHIVE} --record backup"));
    wait_for_archive(&rig, DATABASE);
    assert_eq!(history(), before);
}

#[test]
fn an_archive_that_has_lost_its_record_signs_for_nothing_that_only_its_index_has() {
    let (rig, mut payments) = (start(1), Vec::new());
    let archive = Service::start(&rig, ARCHIVE);
    pay_until_first_block_is_gone(&rig, &mut payments);
    wait_for_archive(&rig, DATABASE);
    archive.stop();
    fs::rename(record_of(&rig, DATABASE), rig.shell.path("backup")).unwrap();
    let archive = Service::start(&rig, ARCHIVE);
    assert_nothing_more_is_signed(&rig, &mut payments);
    drop(archive);

    let _archive = Service::start(&rig, &format!("{ARCHIVE} --record backup"));
    pay_until_the_newest_block_is_gone(&rig, &mut payments);
    assert_archived(&rig, DATABASE, &payments);
}

#[test]
fn a_record_alone_recovers_a_network_with_a_past() {
    let rig = start_awaiting_an_archive(9);
    let archive = Service::start(&rig, ARCHIVE);
    let mut payments = rig.pay(&rig.fares(300));
    wait_for_archive(&rig, DATABASE);
    rig.shell.run("export earlier --record network/archive.record", 0);
    archive.stop();
    // Only the shard's own validators can name the keys between these two.
    for line in ["add-shard", "replace 0/1", "replace 0/2", "retire 0"] {
        admin(&rig, line);
        payments.extend(rig.pay(&rig.further_fares(100)));
    }
    let archive = Service::start(&rig, ARCHIVE);
    assert_archived(&rig, DATABASE, &payments);
    eventually("its validators have left", || seats_of(SHARD).all(|id| !rig.network.can_run(id)));
    let live = suspend_and_export(&rig);
    drop(archive);

    replace_index(&rig, DATABASE, None);
    for (name, base) in [("alone", ""), ("later", "--from earlier")] {
        rig.shell.run(&format!("export {name} {base} --record network/archive.record"), 0);
        assert_eq!(rig.shell.read(&format!("{name}/balances.csv")), live);
    }
    rig.shell.says("export nothing --record nowhere", 1, "cannot use the record nowhere");
}

#[test]
fn an_archive_whose_disk_is_full_signs_for_nothing_and_goes_on_once_there_is_room() {
    let (rig, mut payments, mut command) = (start(1), Vec::new(), Command::new("sh"));
    command.args(["-c", r#"trap '' XFSZ; exec "$@""#, "sh", BINARY]).args(ARCHIVE.split(' '));
    let mut archive = Service::spawn(command.current_dir(rig.shell.path("")));
    pay_until_first_block_is_gone(&rig, &mut payments);
    let pid = Some(Pid::from_child(&archive.child));
    // A frame is cut off half-way.
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(1_000), maximum: None }).unwrap();
    assert_nothing_more_is_signed(&rig, &mut payments);
    prlimit(pid, Resource::Fsize, Rlimit { current: None, maximum: None }).unwrap();
    pay_until_the_newest_block_is_gone(&rig, &mut payments);
    assert!(archive.child.try_wait().unwrap().is_none());
    drop(archive);

    replace_index(&rig, DATABASE, None);
    fs::remove_dir_all(rig.shell.path("network/openings")).unwrap();
    let _archive = Service::start(&rig, ARCHIVE);
    assert_archived(&rig, DATABASE, &payments);
}

/// Whoever copies its record afterwards goes by the exit code.
#[test]
fn an_archive_ends_well_only_if_its_record_has_taken_the_last_blocks() {
    let (rig, mut command) = (start(1), Command::new("sh"));
    command.args(["-c", r#"trap '' XFSZ; exec "$@""#, "sh", BINARY, "archive"]);
    let mut archive = Service::spawn(command.current_dir(rig.shell.path("")));
    assert_archived(&rig, DATABASE, &rig.pay(&rig.fares(200)));
    let pid = Some(Pid::from_child(&archive.child));
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(1), maximum: None }).unwrap();
    rig.pay(&rig.further_fares(200));
    archive.signal(rustix::process::Signal::TERM);
    assert_eq!(archive.child.wait().unwrap().code(), Some(1));
}

#[test]
fn old_history_leaves_s3_under_load_and_kills_and_the_rest_rebuilds_an_index_and_recovers_the_network() {
    let (server, mut rig, duckdb) = (S3::start(&private_host()), start(2), DuckDb::install());
    let (endpoint, store) = (format!("http://{}", server.address()), format!("s3://{BUCKET}/a"));
    let keys = [("AWS_ACCESS_KEY_ID", S3_KEY), ("AWS_SECRET_ACCESS_KEY", S3_KEY), ("AWS_ALLOW_HTTP", "true")];
    let variables = keys.into_iter().chain([("AWS_ENDPOINT", &*endpoint), ("NO_PROXY", "*")]);
    rig.shell.env.extend(variables.map(|(name, value)| (name, value.into())));
    let today = calendar::show(now() + Duration::from_secs(86_000));
    let deleting = format!("--delete-after 32s --confirm-delete {today:.10}");
    let keeping = format!("{ARCHIVE} --store {store} --files old --partition-size 300 --keep 0s");
    let line = format!("{keeping} {deleting}");
    rig.shell.says(&format!("{ARCHIVE} --delete-after 7s"), 1, "at least 8 seconds");

    let (mut payments, mut archive) = (rig.pay(&rig.fares(100)), Service::start(&rig, &keeping));
    let first = payments[0].receipt().unwrap().settlement.id;
    let kept_since = || {
        let page = reader(&rig, DATABASE).feed(Merchant(0).address(), archive::Cursor::START, 1);
        page.ok().and_then(|it| it.freshness.whole_since)
    };
    let has_segment = |number: u64| server.has(&format!("a/segments/000000/{number:010}.segment"));
    eventually("the store has a segment", || has_segment(0));
    drop(archive);
    archive = Service::start(&rig, &line);
    for round in 1..=3 {
        eventually("more segments have gone", || {
            payments.extend(rig.pay(&rig.further_fares(20)));
            std::thread::sleep(Duration::from_millis(200));
            kept_since().is_some() && !(0..8 * round).any(has_segment)
        });
        drop(archive);
        archive = Service::start(&rig, &line);
    }
    eventually("the first files have gone", || {
        rig.shell.path("old/keys").exists() && !rig.shell.path("old/keys/000000-000000.parquet").exists()
    });
    payments.extend(rig.pay(&rig.further_fares(100)));
    let paid_at = now();
    admin(&rig, "suspend");
    eventually("no money moves", || rig.shell.command("export live").output().unwrap().status.success());
    let (live, stopped_at) = (rig.shell.read("live/balances.csv"), now());
    let await_archive = || eventually("it has all", || reader(&rig, DATABASE).require_blocks_until(stopped_at).is_ok());
    await_archive();
    archive.stop();

    assert!(!(0..24).any(has_segment) && (24..1000).any(has_segment));
    let kept_since = kept_since().unwrap();
    let is_kept = |it: &&Payment| it.receipt().unwrap().anchor.header().time >= kept_since;
    let kept =
        BTreeSet::from_iter(payments.iter().filter(is_kept).map(|it| it.receipt().unwrap().settlement.id.to_string()));
    assert!(!kept.is_empty() && kept.len() < payments.len());
    replace_index(&rig, DATABASE, None);
    fs::remove_dir_all(record_of(&rig, DATABASE)).unwrap();
    let _archive = Service::start(&rig, &format!("{ARCHIVE} --store {store} --files new --delete-after never"));
    await_archive();
    for question in [format!("lookup {first}"), "events --catch-up".into(), "feed m0 --cursor 1-1-1-0".into()] {
        rig.shell.says(&format!("{question} --timeout 100"), 6, "no longer keeps the history from before");
    }
    let events = rig.shell.events("events --catch-up --accept-gaps --timeout 100", 0);
    assert!(
        BTreeSet::from_iter(events.iter().filter_map(|it| Some(it["transfer"]["id"].as_str()?.into())))
            .is_superset(&kept)
    );
    rig.shell.run(&format!("export recovered --record {store}"), 0);
    assert_eq!(rig.shell.read("recovered/balances.csv"), live);

    let (files, query) = (
        rig.shell.path("new"),
        format!("SELECT count(*) FROM payments, freshness WHERE as_of > '{}'", calendar::show(paid_at)),
    );
    eventually("an analyst has them", || files.join("views.sql").exists() && duckdb.ask(&files, &query) != ["0"]);
    assert_eq!(duckdb.ask(&files, &query), [kept.len().to_string()]);
}

#[test]
fn a_metric_shows_that_deleting_waits_for_a_confirmation() {
    let (rig, front, today) = (start(1), Monitored::anywhere(), calendar::show(now() + Duration::from_secs(86_000)));
    let (began, line) = (now(), format!("{ARCHIVE} --delete-after 8s --monitor {}", front.0));
    eventually("over seven steps are due", || now() > began + Duration::from_secs(17));
    let archive = Service::start(&rig, &line);
    front.says("/metrics", 200, "ridgeline_archive_not_deleting 1\n");
    archive.stop();

    let _archive = Service::start(&rig, &format!("{line} --confirm-delete {today:.10}"));
    let kept_since = || reader(&rig, DATABASE).events(&archive::EventCursor::Now, 1, false).ok()?.freshness.whole_since;
    eventually("they are deleted", || kept_since() > Some(began));
    front.says("/metrics", 200, "ridgeline_archive_not_deleting 0\n");
}

#[test]
fn a_shard_retires_though_the_block_that_its_notice_names_is_deleted() {
    let (rig, today) = (start(2), calendar::show(now() + Duration::from_secs(86_000)));
    let archive = Service::start(&rig, &format!("{ARCHIVE} --delete-after 8s --confirm-delete {today:.10}"));
    rig.pay(&rig.fares(100));
    admin(&rig, "drain 1");
    let (drained_at, index) = (now(), reader(&rig, DATABASE));
    let await_deletion_of = |time| {
        let kept_since = || index.events(&archive::EventCursor::Now, 1, false).ok()?.freshness.whole_since;
        eventually("that is deleted", || kept_since() > Some(time + Duration::from_secs(4)));
    };
    await_deletion_of(drained_at);
    admin(&rig, "retire 1");
    let has_ended = || index.progress().is_ok_and(|all| all[1].retired);
    eventually("the archive has ended it", has_ended);
    admin(&rig, "suspend");
    eventually("no money moves", || rig.shell.command("export live").output().unwrap().status.success());
    await_deletion_of(now());
    archive.stop();

    rig.shell.run("archive --reindex", 0);
    assert!(has_ended());
    rig.shell.run("export recovered --record network/archive.record", 0);
    assert_eq!(rig.shell.read("recovered/balances.csv"), rig.shell.read("live/balances.csv"));
}

#[test]
fn a_damaged_segment_is_shown_and_holds_up_signing_and_a_new_index_until_it_is_put_back() {
    let (rig, front, mut payments) = (start(1), Monitored::anywhere(), Vec::new());
    let archive = Service::start(&rig, ARCHIVE);
    pay_until_first_block_is_gone(&rig, &mut payments);
    pay_until_the_newest_block_is_gone(&rig, &mut payments);
    archive.stop();
    let path = record_of(&rig, DATABASE).join("segments/000000/0000000001.segment");
    let whole = fs::read(&path).unwrap();
    fs::write(&path, [&whole[..whole.len() / 2], &[0; 9], &whole[whole.len() / 2 + 9..]].concat()).unwrap();
    replace_index(&rig, DATABASE, None);

    let _archive = Service::start(&rig, &format!("{ARCHIVE} --monitor {}", front.0));
    front.says("/metrics", 200, "ridgeline_archive_damaged_files 1\n");
    assert_nothing_more_is_signed(&rig, &mut payments);
    rig.shell.says(&format!("lookup {} --timeout 1", "0".repeat(64)), 6, "its index is being made again");
    fs::write(&path, whole).unwrap();
    assert_archived(&rig, DATABASE, &payments);
    front.says("/metrics", 200, "ridgeline_archive_damaged_files 0\n");
    pay_until_the_newest_block_is_gone(&rig, &mut payments);
}

/// A way to the server. Of every three puts it refuses one, and loses the answer to one that has succeeded.
fn unreliable_way_to(server: String) -> (String, Arc<AtomicUsize>) {
    let (listener, puts) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(AtomicUsize::new(0)));
    let (endpoint, counted) = (format!("http://{}", listener.local_addr().unwrap()), puts.clone());
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let (Ok(server), puts, turn) = (TcpStream::connect(&server), puts.clone(), Arc::new(AtomicUsize::new(0)))
            else {
                continue;
            };
            for (from, to) in [(&client, &server), (&server, &client)] {
                let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                let (puts, turn, mut buffer) = (puts.clone(), turn.clone(), vec![0; 1 << 16]);
                thread::spawn(move || {
                    while let Ok(length @ 1..) = from.read(&mut buffer) {
                        let bytes = &buffer[..length];
                        if bytes.starts_with(b"PUT /") {
                            turn.store(puts.fetch_add(1, SeqCst) % 3, SeqCst);
                        }
                        let is_lost = turn.load(SeqCst) == if bytes.starts_with(b"HTTP/") { 2 } else { 1 };
                        if is_lost || to.write_all(bytes).is_err() {
                            break;
                        }
                    }
                    [from, to].iter().for_each(|it| _ = it.shutdown(Shutdown::Both));
                });
            }
        }
    });
    (endpoint, counted)
}

#[test]
fn a_record_in_s3_outlasts_failed_puts_an_outage_and_the_loss_of_its_machine() {
    let (mut server, rig, mut payments) = (S3::start(&private_host()), start(1), Vec::new());
    let ((endpoint, puts), store) = (unreliable_way_to(server.address()), format!("s3://{BUCKET}/tollway/a"));
    let command = |line: &str| {
        let mut command = rig.shell.command(line);
        command.envs([("AWS_ACCESS_KEY_ID", S3_KEY), ("AWS_SECRET_ACCESS_KEY", S3_KEY), ("AWS_ALLOW_HTTP", "true")]);
        command.env("AWS_ENDPOINT", &endpoint).env("NO_PROXY", "*");
        command
    };
    let start = || Service::spawn(&mut command(&format!("{ARCHIVE} --store {store}")));
    let archive = start();
    pay_until_first_block_is_gone(&rig, &mut payments);
    eventually("many puts have failed", || puts.load(SeqCst) > 12);
    assert!(!record_of(&rig, DATABASE).join("segments/000000/0000000000.segment").exists());

    server.crash();
    assert_nothing_more_is_signed(&rig, &mut payments);
    assert_archived(&rig, DATABASE, &payments);
    drop(archive);
    let front = Monitored::anywhere();
    let archive = Service::spawn(&mut command(&format!("{ARCHIVE} --monitor {}", front.0)));
    eventually("it shows that nothing is stored", || front.figure("ridgeline_archive_stored_lag_seconds") > 1.0);
    server.restart();
    pay_until_the_newest_block_is_gone(&rig, &mut payments);

    drop(archive);
    replace_index(&rig, DATABASE, None);
    fs::remove_dir_all(record_of(&rig, DATABASE)).unwrap();
    let archive = start();
    assert!(seats_of(SHARD).all(|id| !has_first_block(&rig, id)));
    assert_archived(&rig, DATABASE, &payments);
    let live = suspend_and_export(&rig);
    archive.stop();
    assert!(command(&format!("export recovered --record {store}")).status().unwrap().success());
    assert_eq!(rig.shell.read("recovered/balances.csv"), live);
}
