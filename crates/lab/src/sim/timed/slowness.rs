//! L1, L3: disks and links that are far slower than advised cost time, and stop nothing.

use super::tests::figures;
use protocol::fixtures::expected_failure;

/// Gates would otherwise give up early, as they do in any shard that is marked as stalled or says that it is busy.
const PATIENT: &str = "--policy stalled_after_ms=60000 --busy-patience-ms 35000";

#[test]
fn fares_are_paid_while_every_quorum_has_a_disk_that_takes_seconds() {
    for disks in ["4+5+6,4000", "0+1+2,4000", "0+1+2+3+4+5+6,3000"] {
        let options = format!("--shards 1 --wallets 100 --rate 1 --seconds 50 --from-ms 30000 --rtt-ms 2 {PATIENT}");
        let figures = figures(&options, &format!("500,slow-disk,0,{disks}"));
        assert_eq!(figures.pays["paid"], figures.pays["offered"], "{disks}\n{figures}");
    }
}

#[test]
fn so_are_they_if_fewer_crawl_and_the_rest_of_three_are_gone() {
    for (gone, disks) in [("kill,0,6", "4+5"), ("kill,0,5+6", "4"), ("pause,0,0+1", "2")] {
        let options = format!("--shards 1 --wallets 100 --rate 1 --seconds 50 --from-ms 30000 --rtt-ms 2 {PATIENT}");
        let figures = figures(&options, &format!("400,{gone}, 500,slow-disk,0,{disks},4000"));
        assert_eq!(figures.pays["paid"], figures.pays["offered"], "{disks}\n{figures}");
    }
}

/// A shard's share of 200,000 fares a second, between virtual machines whose hosts are busy. No processor is full.
#[test]
fn no_fare_is_given_up_when_a_site_is_lost_and_the_other_five_answer_unevenly() {
    let options = "--shards 1 --wallets 10000 --gateways 8 --rtt-ms 20 --rate 4200 --seconds 10 --from-ms 3000";
    figures(&format!("{options} --jitter-ms 2"), "3000,isolate,0,0+1,");
    figures(&format!("{options} --jitter-ms 20"), "3000,isolate,0,0+1,");
}

/// The virtual clock has no shared disk. Syncs that take 40 ms for two seconds stand for one on which others save snapshots.
#[test]
fn fares_do_not_wait_while_snapshots_are_saved_on_a_shared_disk() {
    let options = "--shards 1 --wallets 10000 --rtt-ms 20 --seconds 6 --from-ms 1000";
    let figures = figures(options, "3000,slow-disk,0,0+1+2+3+4+5+6,40 5000,slow-disk,0,faulted,0");
    assert!(figures.view_changes == 0 && figures.wait_ms.p99.ms().unwrap() <= 200.0, "{figures}");
    expected_failure("K52", "fares wait", || {
        assert!(figures.wait_ms.p99.ms().unwrap() <= 100.0, "fares wait {}", figures.wait_ms);
    });
}

/// The syncs that are under way as it hangs are the last slow ones.
#[test]
fn a_leader_that_hangs_during_the_last_slow_syncs_is_soon_replaced() {
    let options = format!("--shards 1 --wallets 100 --rate 5 --seconds 12 --from-ms 8000 --rtt-ms 2 {PATIENT}");
    let disks = "slow-disk,0,0+1+2+3+4+5+6";
    let figures = figures(&options, &format!("500,{disks},1000 8000,pause,0,leader, 8001,{disks},0"));
    assert!(figures.wait_ms.max.ms().unwrap() < 4_000.0, "{figures}");
}

/// Its followers have nothing left to sync when their disks are quick again.
#[test]
fn a_leader_that_hangs_just_after_slow_syncs_is_soon_replaced() {
    let options = format!("--shards 1 --wallets 100 --rate 5 --seconds 14 --from-ms 10500 --rtt-ms 2 {PATIENT}");
    let disks = "slow-disk,0,0+1+2+3+4+5+6";
    let figures = figures(&options, &format!("500,{disks},1000 8000,pause,0,leader, 10500,{disks},0"));
    assert!(figures.wait_ms.max.ms().unwrap() < 2_000.0, "{figures}");
}

/// L3: followers allow a leader four times the worst delay that they keep meeting.
#[test]
fn one_slow_sync_does_not_lengthen_the_wait_for_a_paused_leader() {
    let options = "--shards 1 --wallets 10000 --merchants 500 --rtt-ms 20 --seconds 6 --from-ms 3800";
    let longest = |faults: &str| figures(options, faults).wait_ms.max.ms().unwrap();
    let (disks, pause) = ("slow-disk,0,0+1+2+3+4+5+6", "4000,pause,0,leader,");
    assert!(longest(pause) <= 170.0);
    let wait = longest(&format!("3000,{disks},86 3050,{disks},0 {pause}"));
    assert!(wait <= 170.0, "a fare waits {wait} ms");
    for at in [3_600, 3_700, 3_800] {
        let wait = figures(&options.replace("3800", "3950"), &format!("{at},{disks},86 {},{disks},0 {pause}", at + 50));
        assert!(wait.wait_ms.max.ms().unwrap() <= 276.0, "just after a sync at {at} ms\n{wait}");
    }
}
