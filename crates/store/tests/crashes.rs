//! A validator's life on disk, cut short at every point.

use protocol::Height;
use ridgeline_store::{
    Config, Error, Log, MemoryDisk, PAGE_BYTES, SnapshotReader, SnapshotWriter, prune_snapshots, snapshots,
};

const BATCHES_PER_LIFE: u64 = 30;
const PARTS: u32 = 3;

fn config() -> Config {
    Config { retain_bytes: 0, segment_bytes: 8 * PAGE_BYTES as u64, ..Config::default() }
}

/// From a few bytes to more than a segment, or than the end mark can copy, and different in each life.
fn record(height: u64, life: u8) -> Vec<u8> {
    let length = if height % 13 == 11 { 70_000 } else { [10, 5000, 300, 9000, 4044, 20_000, 100][height as usize % 7] };
    [&height.to_le_bytes()[..], &vec![life; length]].concat()
}

fn part(height: u64, index: u32) -> Vec<u8> {
    vec![height as u8 ^ index as u8; 3000 * index as usize]
}

/// What has been acknowledged, and so must survive.
#[derive(Clone, Default)]
struct Promised {
    /// The life in which each height was written.
    batches: Vec<u8>,
    under_way: Option<u8>,
    snapshot: Option<u64>,
}

/// Opens the disk and checks it against the promises, to which it adds what it found.
fn recover(disk: &MemoryDisk, promised: &mut Promised) -> Result<Log<MemoryDisk>, Error> {
    let mut found = Vec::new();
    let (log, damage) = Log::open(disk.clone(), config(), |height, bytes| found.push((height.0, bytes.to_vec())))?;
    assert_eq!(damage, None, "a crash is not damage");

    let snapshot = snapshots(disk)?.first().map(|height| height.0);
    assert!(snapshot >= promised.snapshot);
    if let Some(height) = snapshot {
        let mut reader = SnapshotReader::open(disk, Height(height)).unwrap();
        let parts: Vec<_> = std::iter::from_fn(|| reader.next_part().unwrap()).collect();
        assert!(parts.into_iter().eq((0..PARTS).map(|index| part(height, index))));
    }
    promised.snapshot = snapshot;

    let survived = found.last().is_some_and(|(height, _)| *height == promised.batches.len() as u64);
    promised.batches.extend(promised.under_way.take().filter(|_| survived));
    for pair in found.chunks(2) {
        let (height, bytes) = &pair[0];
        assert!(*bytes == record(*height, promised.batches[*height as usize]), "height {height} is wrong");
        assert!(pair.len() == 2 && pair[0] == pair[1], "half of batch {height}");
    }
    let heights: Vec<_> = found.iter().step_by(2).map(|(height, _)| *height).collect();
    let needed: Vec<_> = (snapshot.map_or(0, |height| height + 1)..promised.batches.len() as u64).collect();
    assert!(heights.is_sorted_by(|a, b| a < b) && heights.ends_with(&needed), "{heights:?} lacks some of {needed:?}");
    assert_eq!(heights.last().map_or(0, |last| last + 1), promised.batches.len() as u64, "the newest batch stays");
    Ok(log)
}

fn live(disk: &MemoryDisk, promised: &mut Promised, life: u8, batches: u64) -> Result<(), Error> {
    let mut log = recover(disk, promised)?;
    for _ in 0..batches {
        let height = promised.batches.len() as u64;
        let bytes = record(height, life);
        promised.under_way = Some(life);
        log.append([(Height(height), &bytes[..]); 2])?;
        promised.batches.extend(promised.under_way.take());
        // Sometimes the chore is late, and the segment has to grow.
        if height % 5 != 3 {
            log.do_chore()?;
        }
        if [9, 12, 14].contains(&(height % 15)) {
            let mut writer = SnapshotWriter::begin(disk, Height(height), PARTS)?;
            (0..PARTS).try_for_each(|index| writer.add(&part(height, index)))?;
            writer.finish()?;
            prune_snapshots(disk, Height(height))?;
            promised.snapshot = Some(height);
            log.prune(Height(height));
        }
    }
    Ok(())
}

fn changes_in_a_life() -> u64 {
    let disk = MemoryDisk::default();
    live(&disk, &mut Promised::default(), 1, BATCHES_PER_LIFE).unwrap();
    disk.changes()
}

#[test]
fn a_power_cut_at_any_point_loses_nothing_that_was_synced() {
    for point in 0..changes_in_a_life() {
        let (crashed, mut promised) = (MemoryDisk::default(), Promised::default());
        crashed.fail_after(point);
        live(&crashed, &mut promised, 1, BATCHES_PER_LIFE).unwrap_err();
        for seed in 0..16 {
            let (disk, mut promised) = (crashed.copy(), promised.clone());
            disk.lose_power(point << 8 | seed);
            live(&disk, &mut promised, 2, 8).unwrap();
            recover(&disk, &mut promised).unwrap();
        }
    }
}

#[test]
fn what_a_restart_has_seen_survives_a_later_power_cut() {
    for point in 0..changes_in_a_life() {
        let (disk, mut promised) = (MemoryDisk::default(), Promised::default());
        disk.fail_after(point);
        live(&disk, &mut promised, 1, BATCHES_PER_LIFE).unwrap_err();
        disk.revive();
        recover(&disk, &mut promised).unwrap();
        for seed in 0..8 {
            let disk = disk.copy();
            disk.lose_power(point << 8 | seed);
            recover(&disk, &mut promised.clone()).unwrap();
        }
    }
}

#[test]
fn crash_after_crash_loses_nothing_either() {
    for seed in 0..100 {
        let (disk, mut promised) = (MemoryDisk::default(), Promised::default());
        let mut rng = fastrand::Rng::with_seed(seed);
        for life in 1..=50 {
            let longest = if rng.bool() { 6 } else { 40 };
            disk.fail_after(rng.u64(..longest));
            live(&disk, &mut promised, life, u64::MAX).unwrap_err();
            if rng.u8(..4) == 0 { disk.revive() } else { disk.lose_power(rng.u64(..)) }
        }
        recover(&disk, &mut promised).unwrap();
    }
}

#[test]
fn after_a_failed_write_the_log_takes_no_more() {
    let disk = MemoryDisk::default();
    let (mut log, _) = Log::open(disk.clone(), config(), |_, _| {}).unwrap();
    disk.fail_after(1);
    let failure = log.append([(Height(1), &b"vote"[..])]).unwrap_err();
    disk.revive();

    assert_eq!(failure.to_string(), "cannot write and sync log-000000000000: the disk has failed");
    assert!(matches!(log.append([(Height(1), &b"vote"[..])]), Err(Error::Stopped)));
}
