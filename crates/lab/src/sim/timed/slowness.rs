//! L3: disks that are far slower than advised cost time, and stop nothing.

use super::tests::figures;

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
