//! The model's clock is exact, and each fault does to a wait what it must, whatever the protocol.

use super::{Figures, Options, play};
use clap::Parser;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: Options,
}

/// `faults` are rows of a `faults.csv`, with spaces between them.
pub fn try_to_play(options: &str, faults: &str) -> anyhow::Result<Figures> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, format!("at_ms,action,shard,validators,arg\n{}\n", faults.replace(' ', "\n")))?;
    let words = ["virtual", "--faults", file.path().to_str().unwrap()].into_iter().chain(options.split(' '));
    play(&Arguments::parse_from(words).options)
}

#[track_caller]
pub fn figures(options: &str, faults: &str) -> Figures {
    let figures = try_to_play(options, faults).unwrap();
    assert_eq!((&figures.violations[..], figures.pays["unknown"]), (&[][..], 0), "{faults}\n{figures}");
    figures
}

const LIGHT: &str = "--shards 1 --rate 200 --seconds 2 --rtt-ms 20";

#[test]
fn a_seed_gives_the_same_figures_twice_and_another_does_not() {
    let with = |seed| figures(&format!("{LIGHT} --seed {seed}"), "500,kill,0,leader,");
    assert_eq!(with(1), with(1));
    assert_ne!(with(1), with(2));
}

#[test]
fn jitter_lengthens_a_wait_by_a_few_times_its_mean() {
    let [calm, noisy] = [0, 3].map(|ms| figures(&format!("{LIGHT} --jitter-ms {ms}"), "").wait_ms.p50.ms().unwrap());
    assert!((6.0..60.0).contains(&(noisy - calm)), "{calm} and {noisy}");
}

#[test]
fn a_wait_is_a_few_trips_and_a_sync() {
    let median =
        |options| figures(&format!("--shards 1 --rate 20 --seconds 2 {options}"), "").wait_ms.p50.ms().unwrap();
    assert!((150.0..260.0).contains(&median("--rtt-ms 100 --sync-ms 0.01")));
    assert!((10.0..60.0).contains(&median("--rtt-ms 0 --sync-ms 10")));
    assert!(median("--rtt-ms 0 --sync-ms 0.01") < 8.0);
}

#[test]
fn slowing_every_seat_slows_every_fare() {
    let median = |faults: &str| figures(&format!("{LIGHT} --from-ms 500"), faults).wait_ms.p50.ms().unwrap();
    let healthy = median("");
    for (action, arg, at_least) in [("delay", "15", 30.0), ("slow-disk", "15", 15.0), ("throttle", "4", 3.0)] {
        let hit = format!("0,{action},0,0+1+2+3+4+5+6,{arg}");
        assert!(median(&hit) > healthy + at_least, "{action}");
        assert!(median(&format!("{hit} 100,{action},0,faulted,0")) < healthy + 3.0, "{action} is removed");
    }
}

#[test]
fn the_first_slow_syncs_hold_up_reads_and_later_ones_do_not() {
    // 180 reads a second, and so few fares that the leader never sleeps through any.
    let row =
        |n: u32| format!("{},{},w{n},w{},1\n", n * 5_000, if n.is_multiple_of(10) { "pay" } else { "read" }, n + 1);
    let (folder, trace) = (tempfile::tempdir().unwrap(), String::from_iter((0..600).map(row)));
    std::fs::write(folder.path().join("trace.csv"), format!("at_us,op,from,to,amount\n{trace}")).unwrap();
    std::fs::write(folder.path().join("genesis.json"), r#"{"shards":1,"wallets":601,"merchants":1}"#).unwrap();
    // In rush hour it does, for up to 12 ms.
    let loads = [(format!("--workload {}", folder.path().display()), 22.0), ("--shards 1 --seconds 3".into(), 33.0)];
    for (load, limit) in loads {
        for seed in 1..=3 {
            let [first, later] = [500, 2000].map(|from_ms| {
                let options =
                    format!("{load} --rtt-ms 20 --set leader_timeout_ms=2000 --seed {seed} --from-ms {from_ms}");
                figures(&options, "1000,slow-disk,0,0+1+2+3+4+5+6,100").read_ms.max.ms().unwrap()
            });
            assert!(first > 60.0 && later < limit, "{load}, seed {seed}: {first}, {later}");
        }
    }
}

#[test]
fn three_silent_seats_stop_a_shard_until_they_return() {
    for (fault, remedy) in [("pause", "resume"), ("isolate", "heal"), ("split", "heal"), ("kill", "restart")] {
        let figures = figures(LIGHT, &format!("500,{fault},0,4+5+6, 1200,{remedy},0,faulted,"));
        assert!(figures.wait_ms.max.ms().unwrap() > 650.0, "{fault}\n{figures}");
    }
}

#[test]
fn a_leader_that_lies_or_is_gagged_is_replaced() {
    for fault in ["lie,0,leader,equivocate", "gag,0,leader,", "clock,0,leader,60000"] {
        assert!(figures(LIGHT, &format!("500,{fault}")).view_changes > 0, "{fault}");
    }
}

#[test]
fn the_books_follow_transfers_from_accounts_that_the_workload_does_not_name() {
    assert!(figures(LIGHT, "500,lie,0,leader,junk").pays["paid"] > 300);
}

#[test]
fn a_restart_is_timed_until_the_first_vote_on_every_kind_of_disk() {
    for disk in ["", "reboot", "empty-disk", "old-disk", "corrupt-disk"] {
        let rows = format!("100,save-disk,0,3, 500,kill,0,3, 800,restart,0,3,{disk}");
        let restarts = figures("--shards 1 --rate 200 --seconds 4 --rtt-ms 20", &rows).restart_ms;
        assert!(restarts.count == 1 && restarts.max.ms().is_some_and(|ms| ms >= 20.0), "{disk}: {restarts}");
    }
}

#[test]
fn validators_that_share_a_processor_wait_for_it() {
    let median = |cores| figures(&format!("--shards 2 --rate 1000 --seconds 1{cores}"), "").wait_ms.p50;
    assert!(median(" --cores 1") > median(""));
}

#[test]
fn commands_are_carried_out_and_credits_are_timed() {
    let rows = "200,move,0,,50>1 200,replace,1,2, 200,await,gov,,done";
    let figures = figures("--shards 2 --rate 200 --seconds 2 --rtt-ms 20", rows);
    assert_eq!(figures.credit_ms.count, figures.pays["paid"]);
    assert!(figures.credit_ms.max.ms().is_some_and(|ms| ms > 40.0), "{figures}");
}

#[test]
fn a_row_that_cannot_be_applied_is_an_error_that_names_it() {
    let why = format!("{:#}", try_to_play(LIGHT, "300,resume,0,faulted,").unwrap_err());
    assert!(why.contains("at 300 ms, resume") && why.contains("no validator is faulted"), "{why}");
}

#[test]
fn the_fares_of_a_stalled_shard_are_given_up_when_their_patience_ends() {
    let figures = try_to_play(&format!("{LIGHT} --patience-ms 500"), "0,pause,0,0+1+2,").unwrap();

    assert!(figures.pays["unknown"] > 0 && figures.given_up_ms.count == figures.pays["unknown"], "{figures}");
    assert_eq!(figures.given_up_ms.max.ms().map(f64::floor), Some(500.0));
}
