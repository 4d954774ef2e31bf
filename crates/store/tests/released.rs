//! R2: a start does not read the log that is only retained, or that saved changes stand for.

use protocol::Height;
use ridgeline_store::{Config, Disk, Error, Log, MemoryDisk};
use std::ops::Range;

/// A segment holds 256 batches.
fn config() -> Config {
    Config { segment_bytes: 1 << 20, retain_bytes: 48 << 20, ..Config::default() }
}

fn record(height: u64) -> Vec<u8> {
    height.to_le_bytes().into()
}

fn append(log: &mut Log<MemoryDisk>, mut heights: Range<u64>) -> Result<(), Error> {
    heights.try_for_each(|height| log.append([(Height(height), &record(height)[..])]).and_then(|()| log.do_chore()))
}

/// The log, the heights that were replayed, and whether it is damaged.
fn open(disk: &MemoryDisk, covered: u64) -> (Log<MemoryDisk>, Vec<u64>, bool) {
    let mut heights = Vec::new();
    let opened =
        Log::open_above(disk.clone(), config(), Some(Height(covered)), None, |height, _| heights.push(height.0));
    let (log, damage) = opened.unwrap();
    (log, heights, damage.is_some())
}

/// A thousand more blocks follow that one.
fn pruned_at(covered: u64) -> MemoryDisk {
    let disk = MemoryDisk::default();
    let mut log = open(&disk, 0).0;
    append(&mut log, 1..covered + 1).unwrap();
    log.prune(Height(covered));
    append(&mut log, covered + 1..covered + 1001).unwrap();
    disk
}

#[test]
fn each_retained_segment_costs_a_start_one_page() {
    let pages = [4096, 4096 + 24 * 256].map(|covered| {
        let disk = pruned_at(covered);
        let before = disk.pages_read();
        let (_, heights, damaged) = open(&disk, covered);
        assert!(!damaged && heights.ends_with(&Vec::from_iter(covered..covered + 1001)));
        disk.pages_read() - before
    });
    assert_eq!(pages[1], pages[0] + 24);
}

#[test]
fn what_a_start_has_not_read_is_still_served_and_goes_in_its_turn() {
    let disk = pruned_at(8000);
    let (mut log, heights, _) = open(&disk, 8000);
    assert!(heights[0] > 6000);
    for from in (1..8000).step_by(7) {
        let before = disk.pages_read();
        assert_eq!(log.read(Height(from), 80).run().unwrap(), Vec::from_iter((from..from + 10).map(record)));
        assert!(disk.pages_read() - before <= 512);
    }

    log.prune(Height(8000));
    append(&mut log, 9001..16_000).unwrap();
    assert!(!disk.list().unwrap().contains(&"log-000000000010".into()));
    assert_eq!(log.read(Height(4000), 1).run().unwrap(), [record(4000)]);
}

#[test]
fn what_is_vouched_for_is_left_to_a_survey_which_finds_its_damage_and_what_is_filed_apart() {
    let (disk, apart) = (MemoryDisk::default(), Height(7).apart());
    let mut log = open(&disk, 0).0;
    append(&mut log, 1..300).and_then(|()| log.append([(apart, &record(0)[..])])).unwrap();
    append(&mut log, 300..6000).unwrap();
    disk.flip_bit("log-000000000005", 100);

    let mut heights = Vec::new();
    let opened = Log::open_above(disk.clone(), config(), None, Some(Height(5900)), |it, _| heights.push(it.0));
    let (mut log, damage) = opened.unwrap();
    let first = heights[0];
    assert!(damage.is_none() && first > 3000 && heights == Vec::from_iter(first..6000), "from {first}");
    assert!((Some(Height(first))..=Some(Height(5900))).contains(&log.unread_up_to()));

    // Nothing that the start has not read goes before a snapshot covers it.
    log.prune(Height(1));
    append(&mut log, 6000..20_000).unwrap();
    let surveyed = Vec::from_iter(std::iter::from_fn(|| log.survey().run()).flatten());
    assert_eq!((1..first).filter(|&it| !surveyed.contains(&record(it))).count(), 1);
    assert_eq!((log.read(apart, 1).run().unwrap(), log.unread_up_to()), (vec![record(0)], None));
    assert_eq!(log.read(Height(2000), 1).run().unwrap(), [record(2000)]);
}

/// An archive may lag behind the snapshot.
#[test]
fn what_was_not_pruned_is_replayed() {
    let disk = MemoryDisk::default();
    append(&mut open(&disk, 0).0, 1..6000).unwrap();
    assert_eq!(open(&disk, 5000).1, Vec::from_iter(1..6000));
}

/// After damage, no batch claims those before it.
#[test]
fn what_no_snapshot_covers_is_replayed_after_damage_too() {
    let disk = pruned_at(2000);
    append(&mut open(&disk, 2000).0, 3001..6000).unwrap();
    disk.flip_bit("log-000000000020", 100);
    let (mut log, before, damaged) = open(&disk, 2000);
    assert!(damaged);
    append(&mut log, 6000..7000).unwrap();

    let needed = before.into_iter().filter(|&height| height > 2000).chain(6000..7000);
    assert!(open(&disk, 2000).1.ends_with(&Vec::from_iter(needed)));
}

#[test]
fn a_power_cut_at_any_point_of_a_segment_loses_nothing_that_is_needed() {
    // So long that its oldest segments are being recycled.
    let intact = pruned_at(13_000);
    for point in 0..4 * 260 {
        let disk = intact.copy();
        let mut log = open(&disk, 13_000).0;
        log.prune(Height(14_000));
        disk.fail_after(point);
        let failed = (14_001..).find(|&height| append(&mut log, height..height + 1).is_err()).unwrap();
        disk.lose_power(point);

        let (_, heights, damaged) = open(&disk, 14_000);
        let needed = heights.into_iter().filter(|height| (14_000..failed).contains(height));
        assert!(!damaged && needed.eq(14_000..failed), "{point}");
    }
}
