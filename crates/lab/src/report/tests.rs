use super::*;
use crate::workload::Op;
use protocol::{Amount, CreditRoute, Epoch, Generation, Height, ShardId, Time, View};
use serde_json::{Value, json};

const BEGAN: Time = Time(1_000_000_000);

/// A fare of shard 0, whose credit has the position of its row in the stream to shard 1.
fn paid(row: u32, at_ms: u64, wait_ms: u64) -> Answer {
    let credit = Some(CreditRoute { shard: ShardId(1), position: Some(row.into()), generation: Generation(1) });
    let (epoch, view, height, balance) = (Epoch(1), View(2), Height(3), Some(Amount(5)));
    let proven = Proven { epoch, view, is_fast: true, height, index: Some(4), balance, credit };
    Answer { word: Word::Paid, proven: Some(proven), ..unproven(row, Op::Pay, Word::Unknown, at_ms, wait_ms) }
}

fn unproven(row: u32, op: Op, word: Word, at_ms: u64, wait_ms: u64) -> Answer {
    let (at_us, ended_us) = (at_ms * 1000, (at_ms + wait_ms) * 1000);
    Answer {
        row,
        original: row,
        op,
        at_us,
        late_us: 0,
        ended_us,
        word,
        shard: ShardId(0),
        bucket: Default::default(),
        proven: None,
    }
}

/// Of a ten-second run, in which the lab saw shard 1 take its stream up to each `end`, each at its time.
fn report(answers: Vec<Answer>, landings: &[(u64, u64)]) -> (Value, String) {
    let mut findings = Findings::new(RunSetup { seconds: 10.0, ..RunSetup::default() }, 0);
    findings.began = BEGAN;
    findings.gates.push(GateFindings { answers, ..GateFindings::default() });
    findings.shards = vec![ShardFindings::default(); 3];
    let landing = |&(end, at_ms): &(u64, u64)| Landing { sender: ShardId(0), end, seen: Time(BEGAN.0 + at_ms * 1000) };
    findings.shards[ShardId(1).slot()].landings = landings.iter().map(landing).collect();
    let (violations, void, settled_from_log) = Default::default();
    let verdict = Verdict { violations, violation_count: 0, void, settled_from_log, tally: Tally::default() };

    let out = tempfile::tempdir().unwrap();
    write(out.path(), findings, verdict).unwrap();
    let read = |name| fs::read_to_string(out.path().join(name)).unwrap();
    (serde_json::from_str(&read("report.json")).unwrap(), read("requests.csv"))
}

#[test]
fn a_pay_without_a_receipt_waits_for_ever_and_an_invalid_one_not_at_all() {
    let mut answers: Vec<_> = (0..998).map(|row| paid(row, 0, 1 + u64::from(row))).collect();
    answers.extend((998..1000).map(|row| unproven(row, Op::Pay, Word::Unknown, 0, 1)));
    answers.extend((1000..2000).map(|row| unproven(row, Op::Pay, Word::Invalid, 0, 0)));
    answers.push(unproven(2000, Op::Read, Word::Unknown, 0, 1));

    let (report, _) = report(answers, &[]);

    let waits = ["p50", "p99", "p999", "max"].map(|name| report["wait_ms"][name].clone());
    assert_eq!(waits, [json!(500.0), json!(990.0), Value::Null, Value::Null]);
    assert_eq!([&report["read_ms"]["p50"], &report["credit_ms"]["p50"]], [&Value::Null; 2]);
}

#[test]
fn a_resend_is_no_new_pay_but_its_receipt_ends_the_wait_of_the_first_tap() {
    let first = unproven(0, Op::Pay, Word::Unknown, 1_000, 500);
    let resend = |row, at_ms| Answer { op: Op::Resend, original: 0, ..paid(row, at_ms, 10) };

    let (report, requests) = report(vec![resend(2, 4_000), first, resend(1, 3_000)], &[]);

    assert_eq!(["offered", "paid", "unknown"].map(|name| report["pays"][name].clone()), [1, 1, 0]);
    assert_eq!(report["wait_ms"]["max"], 2_010.0);
    assert_eq!(
        requests.lines().take(3).collect::<Vec<_>>(),
        [
            "row,op,at_us,answered_us,outcome,shard,epoch,view,height,index,certificate,balance",
            "0,pay,1000000,,unknown,0,,,,,,",
            "1,resend,3000000,3010000,paid,0,1,2,3,4,fast,5"
        ]
    );
}

#[test]
fn one_bad_window_of_one_shard_shows_though_the_overall_p99_hides_it() {
    let mut answers: Vec<_> = (0..1000).map(|row| paid(row, 10 * u64::from(row), 20)).collect();
    answers[600] = Answer { shard: ShardId(1), ..paid(600, 6_000, 900) };

    let (report, _) = report(answers, &[]);

    assert_eq!([&report["wait_ms"]["p99"], &report["wait_ms"]["worst_shard_window_p99"]], [20.0, 900.0]);
    // The last receipt came after the load had ended.
    assert_eq!(report["final_per_s"], 99.9);
}

#[test]
fn a_credit_waits_for_the_first_slice_that_reaches_past_it() {
    let (report, _) = report(vec![paid(0, 0, 10), paid(1, 0, 10), paid(2, 0, 10)], &[(2, 110), (1, 200), (3, 510)]);

    assert_eq!([&report["credit_ms"]["p50"], &report["credit_ms"]["max"]], [100.0, 500.0]);
}
