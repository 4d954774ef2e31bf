//! N3: a hole in a record costs no more than the blocks that nobody has, and the archive is of use again after it.

use crate::admin::admin;
use crate::history::{DATABASE, pay_until_first_block_is_gone, record_of, replace_index};
use crate::records::{ARCHIVE, pay_until_the_newest_block_is_gone, start};
use crate::rig::{Rig, SHARD, eventually, seats_of};
use crate::service::Service;
use client::Payment;
use std::fs;
use std::path::PathBuf;

fn segments(rig: &Rig) -> Vec<PathBuf> {
    let files = fs::read_dir(record_of(rig, DATABASE).join("segments/000000")).unwrap();
    let mut paths = Vec::from_iter(files.map(|it| it.unwrap().path()));
    paths.sort();
    paths
}

fn await_found(rig: &Rig, payments: &[Payment]) {
    let line = format!("lookup {} --timeout 1", payments.last().unwrap().receipt().unwrap().settlement.id);
    eventually("the archive has it", || rig.shell.command(&line).output().unwrap().status.success());
}

#[test]
fn a_record_with_an_accepted_hole_makes_an_index_and_an_export_of_what_came_after_it() {
    let (rig, mut payments) = (start(1), Vec::new());
    let archive = Service::start(&rig, ARCHIVE);
    pay_until_first_block_is_gone(&rig, &mut payments);
    pay_until_the_newest_block_is_gone(&rig, &mut payments);
    archive.stop();
    fs::remove_file(&segments(&rig)[0]).unwrap();
    for options in ["--accept-gaps", ""] {
        replace_index(&rig, DATABASE, None);
        let archive = Service::start(&rig, &format!("{ARCHIVE} {options}"));
        pay_until_the_newest_block_is_gone(&rig, &mut payments);
        await_found(&rig, &rig.pay(&rig.further_fares(10)));
        let first = payments[0].receipt().unwrap().settlement.id;
        assert_eq!(rig.shell.json(&format!("lookup {first} --timeout 100"), 6)["problem"], "gap");
        archive.stop();
    }
    crate::lost_tails::export(&rig, &format!("last --record {} --accept-gaps", record_of(&rig, DATABASE).display()));
}

/// Its record loses the segment that was begun after the drain, or the first. Returns the payments of the former.
fn lose_a_segment_at_a_retirement(is_first: bool) -> (Rig, Vec<Payment>) {
    let rig = start(2);
    let archive = Service::start(&rig, ARCHIVE);
    pay_until_first_block_is_gone(&rig, &mut Vec::new());
    admin(&rig, "drain 0");
    await_found(&rig, &rig.pay(&rig.further_fares(10)));
    archive.stop();
    let lost = if is_first { 0 } else { segments(&rig).len() };
    let archive = Service::start(&rig, "archive --sign-after 1000");
    let payments = rig.pay(&rig.further_fares(20));
    await_found(&rig, &payments);
    admin(&rig, "retire 0");
    eventually("its validators have erased their keys", || seats_of(SHARD).all(|id| !rig.network.can_run(id)));
    crate::history::wait_for_archive(&rig, DATABASE);
    archive.stop();
    let archive = Service::start(&rig, "archive --sign-after 1000");
    await_found(&rig, &rig.pay(&rig.further_fares(10)));
    archive.stop();
    fs::remove_file(&segments(&rig)[lost]).unwrap();
    replace_index(&rig, DATABASE, None);
    (rig, payments)
}

#[test]
fn a_hole_is_filled_without_the_empty_last_blocks_of_a_shard_that_has_retired() {
    let (rig, payments) = lose_a_segment_at_a_retirement(false);
    let _archive = Service::start(&rig, ARCHIVE);
    await_found(&rig, &payments);
    crate::history::wait_for_archive(&rig, DATABASE);
}

#[test]
fn a_hole_from_before_a_retirement_is_accepted() {
    let (rig, _) = lose_a_segment_at_a_retirement(true);
    let _archive = Service::start(&rig, &format!("{ARCHIVE} --accept-gaps"));
    let note = record_of(&rig, DATABASE).join("checked");
    eventually("it is accepted", || fs::read_to_string(&note).unwrap().contains("accepted"));
    await_found(&rig, &rig.pay(&rig.further_fares(10)));
}

#[test]
fn a_shard_that_was_down_when_a_hole_was_accepted_is_indexed_once_it_is_back() {
    let (rig, mut payments) = (start(1), Vec::new());
    let archive = Service::start(&rig, ARCHIVE);
    pay_until_first_block_is_gone(&rig, &mut payments);
    pay_until_the_newest_block_is_gone(&rig, &mut payments);
    archive.stop();
    rig.kill(seats_of(SHARD));
    fs::remove_file(&segments(&rig)[0]).unwrap();
    replace_index(&rig, DATABASE, None);
    let _archive = Service::start(&rig, &format!("{ARCHIVE} --accept-gaps --without 0"));
    let note = record_of(&rig, DATABASE).join("checked");
    eventually("it is accepted", || fs::read_to_string(&note).unwrap().contains("accepted"));
    rig.restart(seats_of(SHARD));
    pay_until_the_newest_block_is_gone(&rig, &mut payments);
    await_found(&rig, &rig.pay(&rig.further_fares(10)));
}

#[test]
fn an_index_is_not_given_up_for_a_record_whose_open_segment_is_damaged() {
    let rig = start(1);
    let archive = Service::start(&rig, "archive --sign-after 1000");
    (0..2).for_each(|_| await_found(&rig, &rig.pay(&rig.further_fares(50))));
    let payments = rig.pay(&rig.further_fares(1));
    await_found(&rig, &payments);
    drop(archive);
    let files = fs::read_dir(record_of(&rig, DATABASE)).unwrap().map(|it| it.unwrap().path());
    let open = files.filter(|it| it.extension().is_some_and(|it| it == "open")).min().unwrap();
    let mut bytes = fs::read(&open).unwrap();
    let place = bytes.len() / 4;
    bytes[place] ^= 1;
    fs::write(&open, &bytes).unwrap();
    // The second finds the segment cut, as after a start of the archive.
    for _ in 0..2 {
        let refusal = rig.shell.command("archive --reindex").output().unwrap();
        assert!(String::from_utf8_lossy(&refusal.stderr).contains("damage") && !refusal.status.success());
    }
    await_found(&rig, &payments);
    let _archive = Service::start(&rig, ARCHIVE);
    await_found(&rig, &rig.pay(&rig.further_fares(1)));
    await_found(&rig, &payments);
}
