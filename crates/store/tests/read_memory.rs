//! It measures the whole process, and so has one to itself.
#![cfg(target_os = "linux")]

use protocol::Height;
use ridgeline_store::{Config, Log, MemoryDisk};

fn peak_kilobytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.split_whitespace().next().unwrap().parse().unwrap()
}

/// A liar chooses which pieces of a backfill share a write (archive-x26).
#[test]
fn a_read_does_not_hold_the_large_records_that_share_batches_with_those_that_it_gives() {
    let mut log = Log::open(MemoryDisk::default(), Config::default(), |_, _| {}).unwrap().0;
    let (small, large) = (vec![1; 500], vec![2; 256 << 10]);
    for height in 1..=500 {
        log.append([(Height(height).apart(), &small[..]), (Height(500 + height).apart(), &large[..])]).unwrap();
    }

    let before = peak_kilobytes();
    let found = log.read(Height(1).apart(), 500 * small.len()).run().unwrap();
    let held = peak_kilobytes().saturating_sub(before);

    assert!(found == vec![small; 500]);
    assert!(held < 32 << 10, "it held {held} KB to give 250 KB");
}
