//! G2: buckets move, and shards come and go, under fares, resends and reads.

use crate::rig::{Rig, assert_all_paid, trace};
use serde_json::{Value, json};

const OPTIONS: &str = "--workload load --policy paused=true --set report_interval_ms=300";
const ALL_SEVEN: &str = "0+1+2+3+4+5+6";
const RESEND_AFTER_MS: u64 = 3000;

/// Each rider pays another, reads the payee's balance and then its own, and much later sends the fare again.
fn write_load(rig: &Rig, shards: u16) {
    const WALLETS: u64 = 20_000;
    rig.write("load/genesis.json", &json!({ "shards": shards, "wallets": WALLETS, "merchants": 1 }).to_string());
    let rows = (0..400 * 150).flat_map(|n: u64| {
        let (at_us, payer, payee) = (n * 1_000_000 / 150, n % WALLETS, n * 7919 % WALLETS);
        [
            (at_us, format!("pay,w{payer},w{payee},{}", 1 + n % 9)),
            (at_us + 40_000, format!("read,w{payer},w{payee},")),
            (at_us + 400_000, format!("read,w{payer},w{payer},")),
            (at_us + 1000 * RESEND_AFTER_MS, format!("resend,w{payer},,")),
        ]
    });
    rig.write("load/trace.csv", &trace(rows));
}

/// Holds a move at one of its four steps, by freezing the shard that is to take the next. Returns that shard.
fn walk_to(step: usize, [old, new]: [&str; 2], rows: &mut Vec<String>) -> String {
    // Who is frozen, and what then shows that the move has come as far as it can.
    let steps = [(old, old, "ordered"), (new, old, "handed-over"), ("gov", new, "taken-over"), (old, "gov", "named")];
    rows.push("await,all,,well".into());
    for (index, (frozen, shard, cue)) in steps[..=step].iter().enumerate() {
        rows.push(format!("pause,{frozen},{ALL_SEVEN},"));
        rows.push(
            index
                .checked_sub(1)
                .map_or(format!("move,{old},,10>{new}"), |last| format!("resume,{},faulted,", steps[last].0)),
        );
        rows.push(format!("await,{shard},,{cue}"));
    }
    steps[step].0.into()
}

/// Twelve moves, of much the same buckets round three shards; then three in which the hard cases are forced. `blow` is
/// given the shard to hit and the frozen one.
fn hit_every_shard_at_every_step(blow: impl Fn(&str, &str) -> Vec<String>) {
    let mut moves = Vec::new();
    for (step, victim) in (0..4).flat_map(|step| (0..3).map(move |victim| (step, victim))) {
        let [old, new] = [0, 1].map(|ahead| ((moves.len() + ahead) % 3).to_string());
        let mut rows = Vec::new();
        let frozen = walk_to(step, [&old, &new], &mut rows);
        rows.extend(blow([&old, &new, "gov"][victim], &frozen));
        moves.push(rows);
    }
    // Shard 1 has given away more than it got each time, so these buckets have never moved. They go in one run, which
    // is credited often, and their fares of the last seconds are resent to the new owner.
    for victim in ["1", "2", "gov"] {
        let mut rows = Vec::new();
        let frozen = walk_to(1, ["1", "2"], &mut rows);
        // While the new owner is frozen the directory cannot change, so shard 0 goes on crediting the old one.
        rows.push("await,1,,forwarded".into());
        rows.extend(blow(victim, &frozen));
        moves.push(rows);
    }
    let stop = format!("{},stop,all,,", 200 * moves.len() as u64 + RESEND_AFTER_MS);
    let rows =
        moves.iter().zip(1..).flat_map(|(rows, turn)| rows.iter().map(move |row| format!("{},{row}", 200 * turn)));
    let rig = Rig::new();
    write_load(&rig, 3);

    let report = rig.pass_insisting(OPTIONS, &rows.chain([stop]).collect::<Vec<_>>().join("\n"));

    assert_moved_under_everything(&report);
    assert!(report["checked"]["credits_forwarded"].as_u64().unwrap() >= 3, "{}", report["checked"]);
    assert!(report["governance"]["most_moves_of_a_bucket"].as_u64().unwrap() >= 3, "{}", report["governance"]);
}

/// The checker has passed. This shows that it had the hard cases to look at.
#[track_caller]
fn assert_moved_under_everything(report: &Value) {
    assert_all_paid(report);
    let checked = &report["checked"];
    assert_eq!(checked["buckets_moved"], report["buckets_moved"]);
    assert!(
        ["buckets_moved", "credits_forwarded", "receipts_inherited", "reads"].iter().all(|it| checked[it] != 0),
        "{checked}"
    );
}

#[test]
fn a_move_survives_the_death_of_any_of_its_three_leaders_at_each_step() {
    hit_every_shard_at_every_step(|victim, frozen| {
        let [kill, restart] = [format!("kill,{victim},leader,"), format!("restart,{victim},faulted,")];
        vec![kill, format!("resume,{frozen},faulted,"), "await,all,,done".into(), "await,all,,well".into(), restart]
    });
}

#[test]
fn a_move_survives_a_power_cut_of_any_of_its_three_shards_at_each_step() {
    restart_every_shard_at_every_step("reboot");
}

#[test]
fn a_move_survives_a_crash_of_any_of_its_three_shards_at_each_step() {
    restart_every_shard_at_every_step("");
}

fn restart_every_shard_at_every_step(how: &str) {
    hit_every_shard_at_every_step(|victim, frozen| {
        let mut rows = vec![format!("kill,{victim},{ALL_SEVEN},"), format!("restart,{victim},faulted,{how}")];
        rows.extend((victim != frozen).then(|| format!("resume,{frozen},faulted,")));
        rows.push("await,all,,done".into());
        rows
    });
}

#[test]
fn a_network_grows_from_four_shards_to_six_and_shrinks_to_three() {
    // Shard 0's first step is held between its handover and the directory, until a credit has had to follow it. Any of
    // the others may be its new owner, so they are all frozen until governance is.
    let others = |action, whom| (1..6).map(|shard| format!("2000,{action},{shard},{whom},\n")).collect::<String>();
    let (freeze_others, thaw_others) = (others("pause", ALL_SEVEN), others("resume", "faulted"));
    let faults = format!(
        "
        1000,add-shard,gov,,
        1000,add-shard,gov,,
        1000,await,all,,done
        1000,await,4,,full
        1000,await,5,,full
        2000,await,all,,well
        2000,pause,0,{ALL_SEVEN},
        2000,retire,0,,
        2000,retire,4,,
        2000,await,0,,ordered
        {freeze_others}
        2000,resume,0,faulted,
        2000,await,0,,handed-over
        2000,pause,gov,{ALL_SEVEN},
        {thaw_others}
        2000,await,0,,forwarded
        2000,resume,gov,faulted,
        2000,await,all,,done
        2500,retire,2,,
        2500,await,all,,done
        4000,stop,all,,"
    );
    let rig = Rig::new();
    write_load(&rig, 4);

    let report = rig.pass(OPTIONS, &faults);

    assert_moved_under_everything(&report);
    let governance = &report["governance"];
    assert_eq!(governance["buckets"].as_object().unwrap().keys().collect::<Vec<_>>(), ["1", "3", "5"]);
    assert_eq!(governance["retired"].as_array().unwrap().len(), 3);
    let requests = rig.requests();
    assert!((0..6).all(|shard| requests.iter().any(|it| it["outcome"] == "paid" && it["shard"] == shard.to_string())));
}
