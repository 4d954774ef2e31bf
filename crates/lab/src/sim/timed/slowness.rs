//! L1, L3: disks and links that are far slower than advised cost time, and stop nothing.

use super::tests::{figures, try_to_play};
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

/// A shard's share of 200,000 fares a second, between virtual machines whose hosts are busy. No processor is full.
#[test]
fn no_fare_is_given_up_when_a_site_is_lost_and_the_other_five_answer_unevenly() {
    let options = "--shards 1 --wallets 10000 --gateways 8 --rtt-ms 20 --rate 4200 --seconds 10 --from-ms 3000";
    figures(&format!("{options} --jitter-ms 2"), "3000,isolate,0,0+1,");
    let figures = try_to_play(&format!("{options} --jitter-ms 20"), "3000,isolate,0,0+1,").unwrap();
    assert!(figures.violations.is_empty(), "{figures}");
    expected_failure("K45", "fares were given up", || {
        assert!(figures.pays["unknown"] == 0, "{} fares were given up", figures.pays["unknown"]);
    });
}

/// The virtual clock has no shared disk. Syncs that take 40 ms for two seconds stand for one on which others save snapshots.
#[test]
fn fares_do_not_wait_while_snapshots_are_saved_on_a_shared_disk() {
    let options = "--shards 1 --wallets 10000 --rtt-ms 20 --seconds 6 --from-ms 1000";
    let figures = figures(options, "3000,slow-disk,0,0+1+2+3+4+5+6,40 5000,slow-disk,0,faulted,0");
    expected_failure("K52", "fares wait", || {
        assert!(figures.wait_ms.p99.ms().unwrap() <= 100.0, "fares wait {}", figures.wait_ms);
    });
}
