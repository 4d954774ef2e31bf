//! A record with a hole is void: it neither passes nor blames the ledger.

use super::story::{Deed, Story, Told};
use super::{EAST, WEST, busy_morning, stage};
use crate::check::{Verdict, check};
use crate::record::Attempt;
use protocol::{Amount, Hash, Height, Seat, ShardId, fixtures};
use std::fs;
use std::path::Path;

#[track_caller]
fn assert_void(verdict: Verdict, words: &str) {
    assert!(verdict.exit_code() == 2 && verdict.void.iter().any(|why| why.contains(words)), "{verdict}");
}

fn verdict_after(story: &Story, damage: impl FnOnce(&Path)) -> Verdict {
    let run = tempfile::tempdir().unwrap();
    story.record(run.path());
    damage(&run.path().join("record/part-0"));
    check(run.path())
}

#[test]
fn a_folder_without_a_record() {
    assert_void(check(tempfile::tempdir().unwrap().path()), "setup.json");
}

#[test]
fn a_run_that_was_cut_short() {
    assert_void(verdict_after(&busy_morning(), |part| fs::remove_file(part.join("seal.json")).unwrap()), "sealed");
}

#[test]
fn a_part_that_is_missing() {
    let mut story = busy_morning();
    story.setup.parts = 2;
    assert_void(verdict_after(&story, |part| fs::remove_dir_all(part.with_file_name("part-1")).unwrap()), "part-1");
}

#[test]
fn any_file_that_is_emptied_or_has_a_bit_flipped() {
    let story = busy_morning();
    let lane = format!("requests-{}", story.requests[0].0.client);
    for name in [&lane, "anchors", "log-0", "log-gov", "testimony", "audit"] {
        assert_void(verdict_after(&story, |part| fs::write(part.join(name), []).unwrap()), "was sealed with");
        let flip = |part: &Path| {
            let mut bytes = fs::read(part.join(name)).unwrap();
            *bytes.last_mut().unwrap() ^= 1;
            fs::write(part.join(name), bytes).unwrap();
        };
        assert_void(verdict_after(&story, flip), "checksum");
    }
}

#[test]
fn a_request_that_was_made_and_not_recorded() {
    let one_more = |part: &Path| {
        let seal = fs::read_to_string(part.join("seal.json")).unwrap();
        fs::write(part.join("seal.json"), seal.replace(r#""requests": 10"#, r#""requests": 11"#)).unwrap();
    };
    assert_void(verdict_after(&busy_morning(), one_more), "10 requests, of 11");
}

#[test]
fn a_gap_in_a_log() {
    let mut story = busy_morning();
    story.blocks.retain(|it| (it.block.header.shard, it.block.header.height) != (EAST, Height(2)));
    assert_void(story.verdict(), "jumps from height 1 to 3");
}

#[test]
fn a_shard_without_a_log() {
    let mut story = busy_morning();
    story.blocks.retain(|it| it.block.header.shard != ShardId::GOVERNANCE);
    assert_void(story.verdict(), "no block of shard gov");
}

#[test]
fn a_log_that_stops_short_of_the_audit() {
    let mut story = busy_morning();
    let last_of_a_ledger = story.blocks.iter().rposition(|it| it.block.header.shard != protocol::ShardId::GOVERNANCE);
    story.blocks.remove(last_of_a_ledger.unwrap());
    assert_void(story.verdict(), "not copied that far");
}

#[test]
fn a_log_that_stops_short_of_a_receipt_whose_block_the_validators_hold() {
    let (mut story, [payer, payee], _) = stage();
    story.pay(payer, payee, 100);
    story.blocks.pop();
    assert_void(story.verdict(), "is copied only up to");
}

#[test]
fn a_committee_that_is_not_recorded() {
    let mut story = busy_morning();
    story.tip(WEST).block.header.successor = Some(Hash::ZERO);
    story.collude();
    assert_void(story.verdict(), "committee of shard 1 in epoch 1");
}

#[test]
fn too_few_honest_witnesses() {
    let mut story = busy_morning();
    story.hashes.retain(|&(shard, seat), _| shard != WEST || seat.index() < 3);
    story.liars.push((WEST, Seat::new(0)));
    assert_void(story.verdict(), "only 2 honest validators of shard 1");
}

#[test]
fn no_audit() {
    let mut story = busy_morning();
    story.closing.clear();
    assert_void(story.verdict(), "no closing audit");
}

#[test]
fn an_audit_that_leaves_out_a_touched_account() {
    let (mut story, [payer, payee], _) = stage();
    story.pay(payer, payee, 100);
    story.close();
    story.closing.remove(payee as usize);
    assert_void(story.verdict(), &fixtures::address(payee).to_string());
}

#[test]
fn an_audit_taken_before_the_last_transfer() {
    let (mut story, [payer, payee], _) = stage();
    story.pay(payer, payee, 100);
    assert_void(story.verdict(), "2 accounts of shard 0 were not audited");
}

#[test]
fn an_unknown_pay_without_a_closing_resend() {
    let (mut story, [payer, payee], _) = stage();
    let transfer = story.sign(payer, payee, 100);
    story.request(payer, Deed::Pay(Attempt::First, transfer, Told::Unknown));
    assert_void(story.verdict(), "had no closing resend");
}

#[test]
fn opening_balances_that_are_not_the_genesis() {
    let mut story = busy_morning();
    story.setup.funding.derived[0].balance = Amount(999);
    assert_void(story.verdict(), "opening balances");
}
