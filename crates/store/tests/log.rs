//! Damage, reading, retention and the format.

use protocol::Height;
use protocol::version::PAGE_LAYOUT;
use protocol::wire::MAX_RUN_BLOCKS;
use ridgeline_store::{
    Config, Disk, DiskFile, Error, FileKind, Folder, Log, MemoryDisk, PAGE_BYTES, Page, SnapshotReader, SnapshotWriter,
    prune_snapshots, snapshot_part, snapshots,
};
use std::ops::Range;

const PAGE_BITS: u64 = 8 * PAGE_BYTES as u64;
/// Each batch of these tests takes two pages, and each segment four batches.
const SEGMENT_PAGES: u64 = 8;

fn config() -> Config {
    Config { retain_bytes: 0, segment_bytes: SEGMENT_PAGES * PAGE_BYTES as u64, ..Config::default() }
}

fn record(height: u64) -> Vec<u8> {
    height.to_le_bytes().repeat(600)
}

fn segment(number: u64) -> String {
    format!("log-{number:012}")
}

fn segments(disk: &MemoryDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| FileKind::of(name) == Some(FileKind::Segment)).collect()
}

/// The log, the heights in it, and whether it is damaged.
fn open<D: Disk>(disk: &D) -> (Log<D>, Vec<u64>, bool) {
    let mut heights = Vec::new();
    let opened = Log::open(disk.clone(), config(), |height, bytes| {
        assert!(bytes == record(height.0));
        heights.push(height.0);
    });
    let (log, damage) = opened.unwrap();
    (log, heights, damage.is_some())
}

fn found(disk: &impl Disk) -> (Vec<u64>, bool) {
    let (_, heights, damaged) = open(disk);
    (heights, damaged)
}

fn append(log: &mut Log<impl Disk>, heights: impl IntoIterator<Item = u64>) {
    for height in heights {
        log.append([(Height(height), &record(height)[..])]).unwrap();
        log.do_chore().unwrap();
    }
}

fn disk_with(heights: Range<u64>) -> MemoryDisk {
    let disk = MemoryDisk::default();
    append(&mut open(&disk).0, heights);
    disk
}

fn save_snapshot(disk: &impl Disk, height: u64, parts: &[&[u8]]) {
    let mut writer = SnapshotWriter::begin(disk, Height(height), parts.len() as u32).unwrap();
    parts.iter().for_each(|part| writer.add(part).unwrap());
    writer.finish().unwrap();
    prune_snapshots(disk, Height(height)).unwrap();
}

fn load_snapshot(disk: &impl Disk, height: u64) -> Result<Vec<Vec<u8>>, Error> {
    let mut reader = SnapshotReader::open(disk, Height(height))?;
    std::iter::from_fn(|| reader.next_part().transpose()).collect()
}

/// A warrant is written whole, and grows with governance's changes of keys.
#[test]
fn a_record_that_is_larger_than_a_frame_comes_back() {
    let (disk, large) = (MemoryDisk::default(), vec![7; protocol::wire::MAX_FRAME_BYTES + 1]);
    let mut log = open(&disk).0;
    log.append([(Height(1), &large[..])]).unwrap();
    append(&mut log, [2]);
    drop(log);
    let mut records = Vec::new();
    let (_, damage) = Log::open(disk, config(), |_, bytes| records.push(bytes.to_vec())).unwrap();
    assert!(damage.is_none() && records == [large, record(2)]);
}

#[test]
fn each_part_of_a_snapshot_can_be_read_by_itself() {
    let disk = MemoryDisk::default();
    let parts = [0, 1, 20_000, PAGE_BYTES, 3, 9_000].map(|length| vec![length as u8; length]);
    save_snapshot(&disk, 7, &parts.each_ref().map(Vec::as_slice));
    for (index, part) in (0..).zip(&parts) {
        assert_eq!(&snapshot_part(&disk, Height(7), index).unwrap(), part);
    }
    assert!(snapshot_part(&disk, Height(7), 6).is_err() && snapshot_part(&disk, Height(8), 0).is_err());
}

/// Its end mark has a count of all batches and a copy of none.
fn restarted(disk: MemoryDisk) -> MemoryDisk {
    open(&disk);
    harm_the_copy_of_a_start(&disk);
    disk
}

fn harm_the_copy_of_a_start(disk: &MemoryDisk) {
    disk.flip_bit("end-mark", 34 * PAGE_BITS);
}

#[test]
fn a_flipped_bit_loses_its_batch_alone_and_is_damage() {
    let disks = [(restarted(disk_with(0..11)), false), (disk_with(0..11), true)];
    for ((intact, has_copies), page) in disks.iter().flat_map(|disk| (0..22).map(move |page| (disk, page))) {
        for bit in (0..40 * 8).step_by(7).chain([5000, PAGE_BITS - 1]) {
            let disk = intact.copy();
            disk.flip_bit(&segment(page / SEGMENT_PAGES), page % SEGMENT_PAGES * PAGE_BITS + bit);
            let lost = Some(page / 2).filter(|&height| height < 10 || !has_copies);
            assert_eq!(found(&disk), ((0..11).filter(|&height| Some(height) != lost).collect(), lost.is_some()));
        }
    }
}

#[test]
fn damage_is_reported_until_a_later_batch_is_synced_and_not_after() {
    let harms: [fn(&MemoryDisk); 5] = [
        |disk| disk.flip_bit(&segment(1), 100),
        |disk| disk.remove(&segment(0)).unwrap(),
        |disk| disk.remove(&segment(1)).unwrap(),
        |disk| disk.remove(&segment(2)).unwrap(),
        |disk| (0..3).for_each(|number| disk.remove(&segment(number)).unwrap()),
    ];
    let cases = harms.into_iter().zip([4..5, 0..4, 4..8, 8..11, 0..11]);
    // The segments show each of these by themselves, so every open may do without the end mark.
    for ((harm, lost), has_mark) in cases.flat_map(|case| [(case.clone(), true), (case, false)]) {
        let found = |disk: &MemoryDisk| {
            let disk = disk.copy();
            if !has_mark {
                disk.remove("end-mark").unwrap();
            }
            found(&disk)
        };
        let disk = disk_with(0..11);
        harm(&disk);
        if !has_mark {
            disk.create("end-mark").unwrap();
        }
        let mut readable: Vec<_> = (0..11).filter(|height| !lost.contains(height)).collect();
        assert_eq!(found(&disk), (readable.clone(), true));

        for seed in 0..50 {
            let disk = disk.copy();
            let (mut log, ..) = open(&disk);
            log.do_chore().unwrap();
            disk.fail_after(1);
            log.append([(Height(11), &record(11)[..])]).unwrap_err();
            disk.lose_power(seed);
            let (heights, damaged) = found(&disk);
            assert!(heights.starts_with(&readable));
            assert_eq!(damaged, !heights.contains(&11));
        }

        append(&mut open(&disk).0, 11..20);
        readable.extend(11..20);
        assert_eq!(found(&disk), (readable, false));

        disk.flip_bit(&segment(3), 100);
        assert!(found(&disk).1, "new damage is reported again");
    }
}

/// Harms the second page of that batch.
fn harm_batch(disk: &MemoryDisk, height: u64) {
    disk.flip_bit(&segment(2 * height / SEGMENT_PAGES), (2 * height % SEGMENT_PAGES + 1) * PAGE_BITS);
}

fn pages_of(disk: &MemoryDisk, name: &str) -> Vec<Page> {
    let file = disk.open(name).unwrap();
    let mut pages = vec![Page::ZERO; file.pages().unwrap() as usize];
    file.read(0, &mut pages).unwrap();
    pages
}

fn erase_batches_from(disk: &MemoryDisk, first: u64) {
    for name in segments(disk) {
        for (at, page) in (0..).zip(pages_of(disk, &name)) {
            if u64::from_le_bytes(*page.0[16..].first_chunk().unwrap()) >= first {
                disk.open(&name).unwrap().write_synced(at, &[Page::ZERO]).unwrap();
            }
        }
    }
}

#[test]
fn a_log_that_is_cut_short_anywhere_is_damaged_until_a_later_batch_is_synced() {
    for (batches, kept) in (1..=10).flat_map(|batches| (0..batches).map(move |kept| (batches, kept))) {
        let (disk, older) = (disk_with(0..batches), disk_with(0..kept));
        segments(&disk).iter().for_each(|name| disk.remove(name).unwrap());
        for name in segments(&older) {
            disk.create(&name).unwrap().write_synced(0, &pages_of(&older, &name)).unwrap();
        }
        disk.sync_names().unwrap();
        // The last alone is mended, unless the mark has only a count of it.
        if kept + 1 == batches {
            assert_eq!(found(&disk.copy()), ((0..batches).collect(), false));
            disk.open("end-mark")
                .unwrap()
                .write_synced(0, &pages_of(&restarted(disk_with(0..batches)), "end-mark"))
                .unwrap();
        }

        for seed in 0..8 {
            let disk = disk.copy();
            let (mut log, heights, damaged) = open(&disk);
            assert_eq!((heights, damaged), ((0..kept).collect(), true));
            disk.fail_after(seed % 4);
            log.append([(Height(20), &record(20)[..])]).unwrap_err();
            disk.lose_power(seed);
            let (heights, damaged) = found(&disk);
            assert_eq!(damaged, !heights.contains(&20));
        }
        append(&mut open(&disk).0, [20]);
        assert_eq!(found(&disk), ((0..kept).chain([20]).collect(), false));
    }
}

#[test]
fn harm_to_the_end_mark_alone_costs_nothing_and_a_start_mends_it() {
    let harms: [fn(&MemoryDisk); 5] = [
        |disk| disk.flip_bit("end-mark", 130),
        |disk| disk.flip_bit("end-mark", PAGE_BITS + 130),
        |disk| (0..2).for_each(|page| disk.flip_bit("end-mark", page * PAGE_BITS + 130)),
        |disk| disk.remove("end-mark").unwrap(),
        |disk| drop(disk.create("end-mark")),
    ];
    for harm in harms {
        let disk = disk_with(0..11);
        harm(&disk);
        assert_eq!(found(&disk), ((0..11).collect(), false));
        disk.lose_unsynced();
        harm_batch(&disk, 10);
        assert_eq!(found(&disk.copy()), ((0..11).collect(), false));
        harm_the_copy_of_a_start(&disk);
        assert_eq!(found(&disk), ((0..10).collect(), true));
    }
}

/// Each of two processes is stopped at any step, the first by a kill or by a power cut. What an append has reported, or
/// a start has replayed, may have been sent.
#[test]
fn no_crash_hides_the_loss_of_a_batch_that_may_have_been_sent() {
    for (first, second) in (0..=4).flat_map(|first| (0..16).map(move |second| (first, second))) {
        for seed in 0..8 {
            let (disk, mut sent) = (disk_with(0..5), 5);
            let mut log = open(&disk).0;
            disk.fail_after(first);
            sent += u64::from(log.append([(Height(5), &record(5)[..])]).is_ok());
            if seed % 2 == 0 {
                disk.revive()
            } else {
                disk.lose_unsynced()
            }

            disk.fail_after(second);
            if let Ok((mut log, damage)) = Log::open(disk.clone(), config(), |_, _| {}) {
                assert_eq!(damage, None);
                sent = log.batches();
                sent += u64::from(log.append([(Height(sent), &record(sent)[..])]).is_ok());
            }
            disk.tear_unsynced(seed);
            assert!(!found(&disk.copy()).1, "a crash is not damage");

            erase_batches_from(&disk, sent - 1);
            let (heights, damaged) = found(&disk.copy());
            assert_eq!(heights, Vec::from_iter(0..sent - u64::from(damaged)), "{first} {second} {seed}");
            erase_batches_from(&disk, sent - 2);
            assert_eq!(found(&disk), ((0..sent - 2).collect(), true), "{first} {second} {seed}");
        }
    }
}

#[test]
fn a_log_that_lacks_only_its_last_batch_is_mended_for_good() {
    for batches in 1..=10 {
        let disk = disk_with(0..batches);
        harm_batch(&disk, batches - 1);
        let (log, heights, damaged) = open(&disk);
        assert_eq!((heights, damaged), ((0..batches).collect(), false));
        assert_eq!(log.read(Height(batches - 1), usize::MAX).run().unwrap(), [record(batches - 1)]);

        disk.lose_unsynced();
        disk.remove("end-mark").unwrap();
        assert_eq!(found(&disk), ((0..batches).collect(), false));
    }
}

/// Each batch takes one page, so a segment that it begins is left without any.
fn a_flipped_bit_in_the_newest_batch_is_mended_after(then: impl Fn(&MemoryDisk, &mut Log<MemoryDisk>, Height)) {
    let disk = MemoryDisk::default();
    let mut log = open(&disk).0;
    for batch in 0..3 * SEGMENT_PAGES {
        log.append([(Height(batch), &[][..])]).unwrap();
        then(&disk, &mut log, Height(batch));

        let harmed = disk.copy();
        let holds_it = |page: &Page| page.0[4..6] == *b"RL" && page.0[16..24] == batch.to_le_bytes();
        let place = |name: String| Some((pages_of(&disk, &name).iter().position(holds_it)?, name));
        let (page, name) = segments(&disk).into_iter().find_map(place).unwrap();
        harmed.flip_bit(&name, page as u64 * PAGE_BITS + 480);
        for start in ["first", "second"] {
            let mut newest = None;
            let (_, damage) = Log::open(harmed.clone(), config(), |height, _| newest = Some(height.0)).unwrap();
            assert_eq!((newest, damage), (Some(batch), None), "at the {start} start");
        }
    }
}

#[test]
fn the_first_batch_of_a_segment_is_mended_though_a_spare_follows_it() {
    a_flipped_bit_in_the_newest_batch_is_mended_after(|_, log, _| log.do_chore().unwrap());
}

#[test]
fn a_batch_is_mended_though_all_before_it_are_pruned() {
    a_flipped_bit_in_the_newest_batch_is_mended_after(|_, log, height| {
        log.do_chore().unwrap();
        log.prune(height);
    });
}

#[test]
fn the_newest_batch_is_mended_though_a_start_has_counted_it() {
    a_flipped_bit_in_the_newest_batch_is_mended_after(|disk, log, _| {
        *log = Log::open(disk.clone(), config(), |_, _| {}).unwrap().0;
    });
}

#[test]
fn a_full_disk_starts_with_the_copy_and_is_mended_once_there_is_room() {
    let disk = MemoryDisk::default();
    let (mut log, ..) = open(&disk);
    append(&mut log, 0..8);
    // The last of them fills its segment, which has no spare.
    (8..12).for_each(|height| log.append([(Height(height), &record(height)[..])]).unwrap());
    disk.flip_bit(&segment(2), 6 * PAGE_BITS);
    disk.fill_up();

    let (mut log, heights, damaged) = open(&disk);
    assert_eq!((heights, damaged), ((0..12).collect(), false));
    assert!(!log.find_room([(Height(12), &record(12)[..])]).unwrap());
    assert_eq!(found(&disk.copy()), ((0..12).collect(), false));

    log.prune(Height(4));
    assert!(log.find_room([(Height(12), &record(12)[..])]).unwrap());
    log.append([(Height(12), &record(12)[..])]).unwrap();
    assert_eq!(found(&disk), ((4..13).collect(), false));
}

/// Each of the last three takes one page, two, or more than a copy holds. A start may come before any, or after all.
#[test]
fn the_loss_of_two_batches_is_damage_whichever_page_of_the_end_mark_goes_with_them() {
    let sizes = [100, 5000, 32 * PAGE_BYTES];
    for (choice, start_before) in (0..27).flat_map(|choice| (0..=4).map(move |batch| (choice, batch))) {
        let lengths = [100, sizes[choice % 3], sizes[choice / 3 % 3], sizes[choice / 9]];
        let disk = MemoryDisk::default();
        let start = |disk: &MemoryDisk| Log::open(disk.clone(), config(), |_, _| {}).unwrap();
        let mut log = start(&disk).0;
        for (batch, length) in (0..).zip(lengths) {
            log.append([(Height(batch), &vec![7; length][..])]).unwrap();
            if batch + 1 == start_before {
                log = start(&disk).0;
            }
        }
        erase_batches_from(&disk, 2);

        for page in 0..disk.open("end-mark").unwrap().pages().unwrap() {
            let disk = disk.copy();
            disk.flip_bit("end-mark", page * PAGE_BITS + 130);
            assert!(start(&disk).1.is_some(), "{lengths:?} {start_before} {page}");
        }
    }
}

/// Those two files then hold the same bytes as after a power cut in the batch before the last.
#[test]
fn the_loss_of_two_batches_is_damage_though_the_end_mark_is_put_back_to_before_the_last() {
    for batches in 3..=10 {
        let (disk, earlier) = (disk_with(0..batches), disk_with(0..batches - 1));
        erase_batches_from(&disk, batches - 2);
        disk.open("end-mark").unwrap().write_synced(0, &pages_of(&earlier, "end-mark")).unwrap();
        for _ in 0..2 {
            assert_eq!(found(&disk), ((0..batches - 2).collect(), true), "{batches}");
        }
    }
}

/// As if the log's sync did not serve the end mark after all: the power goes during batch 5, whose copy alone arrives.
#[test]
fn a_power_cut_that_drops_or_tears_earlier_copies_is_not_damage() {
    for seed in 0..50 {
        let (disk, later) = (disk_with(0..4), disk_with(0..6));
        let [before, after] = [&disk, &later].map(|disk| pages_of(disk, "end-mark"));
        append(&mut open(&disk).0, [4]);
        let file = disk.open("end-mark").unwrap();
        file.write_synced(0, &before).and_then(|()| file.write(0, &after)).unwrap();
        disk.lose_power(seed);
        file.write_synced(34, &after[34..]).unwrap();

        assert_eq!(found(&disk), ((0..6).collect(), false), "{seed}");
    }
}

#[test]
fn the_loss_of_a_last_batch_that_is_too_large_to_copy_is_damage() {
    let disk = MemoryDisk::default();
    let mut log = open(&disk).0;
    log.append([(Height(0), &record(0)[..])]).unwrap();
    log.append([(Height(1), &[7; 32 * PAGE_BYTES][..])]).unwrap();
    disk.flip_bit(&segment(0), 20 * PAGE_BITS);
    assert_eq!(found(&disk), (vec![0], true));
}

#[test]
fn an_end_mark_of_counts_alone_is_believed_and_gains_room_for_copies() {
    let disk = restarted(disk_with(0..3));
    let counts = &pages_of(&disk, "end-mark")[..2];
    disk.create("end-mark").unwrap().write_synced(0, counts).unwrap();
    let harmed = disk.copy();
    harm_batch(&harmed, 2);
    assert_eq!(found(&harmed), (vec![0, 1], true));

    append(&mut open(&disk).0, [3]);
    harm_batch(&disk, 3);
    assert_eq!(found(&disk), ((0..4).collect(), false));
}

/// They have the same number and the same length.
#[test]
fn two_torn_batches_never_make_a_whole_copy() {
    for seed in 0..2000 {
        let disk = disk_with(0..2);
        for life in 0..2 {
            let is_of_one_life = |_, bytes: &[u8]| assert!(bytes.len() < 5000 || bytes[0] == bytes[4999], "{seed}");
            let (mut log, damage) = Log::open(disk.clone(), config(), is_of_one_life).unwrap();
            assert_eq!(damage, None);
            disk.fail_after(2);
            log.append([(Height(2), &[life; 5000][..])]).unwrap_err();
            disk.lose_power(2 * seed + u64::from(life));
            Log::open(disk.copy(), config(), is_of_one_life).unwrap();
        }
    }
}

#[test]
fn a_full_disk_without_an_end_mark_starts_and_appends_once_there_is_room_for_one() {
    let disk = disk_with(0..11);
    disk.remove("end-mark").unwrap();
    disk.fill_up();
    let (mut log, _, damaged) = open(&disk);
    assert!(!damaged && !log.find_room([(Height(11), &record(11)[..])]).unwrap());

    log.prune(Height(4));
    assert!(log.find_room([(Height(11), &record(11)[..])]).unwrap());
    append(&mut log, [11]);
    harm_batch(&disk, 11);
    assert_eq!(found(&disk), ((4..11).collect(), true));
}

#[test]
fn pruned_segments_are_not_missed_but_the_oldest_kept_one_is() {
    let disk = MemoryDisk::default();
    let (mut log, ..) = open(&disk);
    append(&mut log, 0..10);
    log.prune(Height(8));
    append(&mut log, 10..30);
    assert_eq!(found(&disk), ((8..30).collect(), false));

    disk.remove(&segment(2)).unwrap();
    assert_eq!(found(&disk), ((12..30).collect(), true));
}

#[test]
fn a_steady_log_recycles_its_segments_and_writes_no_zeros() {
    let disk = MemoryDisk::default();
    let (mut log, ..) = open(&disk);
    let mut changes = Vec::new();
    for round in 0..10 {
        let before = disk.changes();
        append(&mut log, round * 16..(round + 1) * 16);
        log.prune(Height((round + 1) * 16 - 1));
        changes.push(disk.changes() - before);
    }
    // A write and a sync for each batch and for its copy; a write of its number; a rename and a sync for each segment.
    assert_eq!(changes[2..], [16 * 5 + 4 * 2; 8]);
    assert!(segments(&disk).len() <= 6);
    assert_eq!(found(&disk), ((144..160).collect(), false));
}

#[test]
fn segments_start_small_and_reach_their_full_size_whatever_the_batches() {
    for batch_bytes in [4000, 400_000] {
        let disk = MemoryDisk::default();
        let (mut log, _) = Log::open(disk.clone(), Config::default(), |_, _| {}).unwrap();
        for _ in 0..40_000_000 / batch_bytes {
            log.append([(Height(0), &vec![0; batch_bytes][..])]).unwrap();
            log.do_chore().unwrap();
        }
        let pages: Vec<_> = segments(&disk).iter().map(|name| disk.open(name).unwrap().pages().unwrap()).collect();
        assert!(pages[0] <= 128 && pages[pages.len() - 2] == 1024, "{pages:?}");
    }
}

#[test]
fn segments_that_recycling_does_not_need_are_removed() {
    let disk = disk_with(0..100);
    let (mut log, ..) = open(&disk);
    for height in 100..110 {
        append(&mut log, [height]);
        log.prune(Height(height));
    }
    assert!(segments(&disk).len() <= 7, "{:?}", disk.list());
}

#[test]
fn retention_keeps_what_a_snapshot_covers() {
    let disk = MemoryDisk::default();
    let config = Config { retain_bytes: 40 * PAGE_BYTES as u64, ..config() };
    let (mut log, _) = Log::open(disk.clone(), config, |_, _| {}).unwrap();
    for height in 0..100 {
        append(&mut log, [height]);
        log.prune(Height(height));
    }
    assert!((20..=32).contains(&found(&disk).0.len()), "{:?}", found(&disk));
}

#[test]
fn a_failed_chore_does_not_stop_the_log() {
    let disk = MemoryDisk::default();
    let (mut log, ..) = open(&disk);
    log.append([(Height(0), &record(0)[..])]).unwrap();
    disk.fail_after(2);
    log.do_chore().unwrap_err();
    disk.revive();

    append(&mut log, 1..120);

    assert_eq!(found(&disk), ((0..120).collect(), false));
    assert!(segments(&disk).len() > 2, "it went back to rotating");
}

#[test]
fn a_read_finds_records_by_height_in_the_order_written() {
    let disk = MemoryDisk::default();
    let config = Config { segment_bytes: 1 << 20, ..config() };
    let (mut written, _) = Log::open(disk.clone(), config, |_, _| {}).unwrap();
    let heights: Vec<_> = (0..150).chain(145..300).collect();
    append(&mut written, heights.clone());

    for log in [written, open(&disk).0] {
        for from in 0..=300 {
            let expected = heights.iter().filter(|&&height| height >= from).take(8).map(|&height| record(height));
            let records = log.read(Height(from), 7 * record(0).len() + 1).run().unwrap();
            assert!(records.into_iter().eq(expected), "from {from}");
        }
    }
}

#[test]
fn records_that_are_filed_apart_are_read_lowest_first_and_never_among_others() {
    let disk = MemoryDisk::default();
    let (mut written, apart) = (open(&disk).0, |height| Height(height).apart().0);
    append(&mut written, (1..=20).rev().flat_map(|height| [apart(2 * height), 100 - height]));

    for log in [written, open(&disk).0] {
        let read = |from, count| log.read(Height(from), count * record(0).len()).run().unwrap();
        assert!(read(apart(7), 3) == [8, 10, 12].map(apart).map(record));
        assert!(read(apart(38), 9) == [38, 40].map(apart).map(record));
        assert!(read(0, 3) == [80, 81, 82].map(record));
    }
}

/// As a validator writes them that is given one block at a time, from the top down.
#[test]
fn small_records_that_are_filed_apart_in_one_batch_cost_one_read_of_it() {
    let disk = MemoryDisk::default();
    let (mut log, small) = (open(&disk).0, |height: u64| height.to_le_bytes().repeat(120));
    let records = Vec::from_iter((1..=500).rev().map(|height| (Height(height).apart(), small(height))));
    log.append(records.iter().map(|(height, bytes)| (*height, &bytes[..]))).unwrap();

    let before = disk.pages_read();
    let found = log.read(Height(101).apart(), 270 * small(0).len()).run().unwrap();
    assert!(found == Vec::from_iter((101..=370).map(small)));
    let (read, written) = ((disk.pages_read() - before) as usize * PAGE_BYTES, 500 * small(0).len());
    assert!(read < 2 * written, "it read {read} bytes of a batch of {written}");
}

/// As a validator writes them that is left many small holes, and then given one run that fills them.
#[test]
fn small_records_that_alternate_between_batches_cost_one_read_of_each() {
    let disk = MemoryDisk::default();
    let (mut log, small) = (open(&disk).0, |height: u64| height.to_le_bytes().repeat(120));
    for first in [1, 2] {
        let records = Vec::from_iter((first..=500).step_by(2).map(|height| (Height(height).apart(), small(height))));
        log.append(records.iter().map(|(height, bytes)| (*height, &bytes[..]))).unwrap();
    }

    let before = disk.pages_read();
    let found = log.read(Height(101).apart(), 270 * small(0).len()).run().unwrap();
    assert!(found == Vec::from_iter((101..=370).map(small)));
    let (read, written) = ((disk.pages_read() - before) as usize * PAGE_BYTES, 500 * small(0).len());
    assert!(read < 2 * written, "it read {read} bytes of batches of {written}");
}

/// Heights repeat, and both kinds of record share batches.
#[test]
fn a_read_gives_what_a_search_of_all_records_would() {
    let mut state = 1u64;
    let mut below = |bound: u64| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 33) % bound
    };
    let filed = |height, kind| if kind > 0 { Height(height).apart() } else { Height(height) };
    for heights in [10, 100, 3000].repeat(50) {
        let disk = MemoryDisk::default();
        let (mut written, mut all) = (open(&disk).0, Vec::new());
        for _ in 0..below(20) {
            let first = all.len();
            for number in first..=first + below(30) as usize {
                all.push((filed(below(heights), below(3)), number.to_le_bytes().repeat(1 + below(90) as usize)));
            }
            written.append(all[first..].iter().map(|(height, bytes)| (*height, &bytes[..]))).unwrap();
            written.do_chore().unwrap();
        }
        all.sort_by_key(|(height, _)| height.is_apart().then_some(*height));
        let reopened = Log::open(disk, config(), |_, _| {}).unwrap().0;
        for log in [&written, &reopened].repeat(20) {
            let (from, max_bytes, mut bytes) = (filed(below(heights), below(3)), 1 + below(40_000) as usize, 0);
            let last = if from.is_apart() { Height(from.0 + MAX_RUN_BLOCKS as u64) } else { Height(heights) };
            let expected = all.iter().filter(|(height, _)| (from..=last).contains(height)).map(|(_, record)| record);
            let expected = expected.take_while(|record| {
                bytes += record.len();
                bytes - record.len() < max_bytes
            });
            assert!(log.read(from, max_bytes).run().unwrap().iter().eq(expected), "from {from}");
        }
    }
}

#[test]
fn low_space_is_noticed() {
    let disk = MemoryDisk::default();
    let (mut log, ..) = open(&disk);
    assert!(!log.disk_is_low().unwrap());
    disk.set_free_bytes(config().min_free_bytes - 1);
    assert!(log.disk_is_low().unwrap() && log.room() == 0);
    disk.set_free_bytes(config().min_free_bytes + 7);
    assert!(!log.disk_is_low().unwrap() && log.room() == 7);
}

#[test]
fn a_low_disk_gets_back_at_once_all_that_is_released() {
    let disk = MemoryDisk::default();
    let (mut log, ..) = open(&disk);
    append(&mut log, 1..201);
    disk.set_free_bytes(0);
    assert!(log.disk_is_low().unwrap());
    append(&mut log, [201]);
    assert!(segments(&disk).len() > 40);

    log.prune(Height(196));
    append(&mut log, [202]);
    assert!(segments(&disk).len() <= 4);
    assert!(matches!(found(&disk), (heights, false) if heights.ends_with(&[197, 198, 199, 200, 201, 202])));
}

#[test]
fn a_damaged_or_short_snapshot_is_an_error() {
    let intact = MemoryDisk::default();
    save_snapshot(&intact, 7, &[&[1; 5000], &[], &[3; 5000]]);
    for page in 0..5 {
        let disk = intact.copy();
        disk.flip_bit("snapshot-000000000007", page * PAGE_BITS + 999);
        assert!(matches!(load_snapshot(&disk, 7), Err(Error::DamagedSnapshot { .. })));

        let mut start = vec![Page::ZERO; page as usize];
        intact.open("snapshot-000000000007").unwrap().read(0, &mut start).unwrap();
        disk.create("snapshot-000000000007").unwrap().write(0, &start).unwrap();
        assert!(matches!(load_snapshot(&disk, 7), Err(Error::DamagedSnapshot { .. })));
    }
}

fn first_page(disk: &MemoryDisk, name: &str) -> Page {
    let mut page = [Page::ZERO];
    disk.open(name).unwrap().read(0, &mut page).unwrap();
    page[0]
}

#[test]
fn the_formats_are_pinned() {
    let disk = MemoryDisk::default();
    open(&disk).0.append([(Height(5), &b"vote"[..])]).unwrap();
    save_snapshot(&disk, 7, &[b"part", b"more"]);

    for (name, expected) in [
        (
            "log-000000000000",
            "f64a26bf 524c 0400 0000000000000000 0000000000000000 0000000000000000 \
             10000000 00000000 0500000000000000 04000000 766f7465",
        ),
        ("end-mark", "a57f26d6 5245 0400 0000000000000000 0000000000000000"),
        (
            "snapshot-000000000007",
            "4883d614 5253 0400 0700000000000000 0000000000000000 0200000000000000 \
             04000000 00000000 70617274",
        ),
    ] {
        let mut expected = hex::decode(expected.replace(' ', "")).unwrap();
        expected.resize(PAGE_BYTES, 0);
        assert!(first_page(&disk, name).0[..] == expected, "{name}");
    }

    let (mut copy, batch) = ([Page::ZERO], first_page(&disk, &segment(0)));
    disk.open("end-mark").unwrap().read(2, &mut copy).unwrap();
    assert!(copy[0].0[4..6] == *b"RC" && copy[0].0[6..] == batch.0[6..]);
}

#[test]
fn another_version_is_refused_and_left_alone() {
    for other in [3, PAGE_LAYOUT + 1] {
        let disk = disk_with(0..1);
        let mut page = first_page(&disk, &segment(0));
        page.0[6..8].copy_from_slice(&other.to_le_bytes());
        let checksum = crc32fast::hash(&page.0[4..]);
        page.0[..4].copy_from_slice(&checksum.to_le_bytes());
        disk.open(&segment(0)).unwrap().write(0, &[page]).unwrap();
        let changes = disk.changes();

        let error = Log::open(disk.clone(), config(), |_, _| {}).err().unwrap();

        let expected =
            format!("log-000000000000 has format version {other}, and this build reads versions 4 to {PAGE_LAYOUT}");
        assert!(error.to_string().starts_with(&expected), "{error}");
        assert_eq!(disk.changes(), changes);
    }
}

#[test]
fn a_real_folder_keeps_a_log_and_a_snapshot_for_one_process_at_a_time() {
    let temporary = tempfile::tempdir().unwrap();
    let path = temporary.path().join("data");
    let folder = Folder::lock(&path).unwrap();
    let (mut log, ..) = open(&folder);
    append(&mut log, 0..10);
    save_snapshot(&folder, 3, &[b"old"]);
    save_snapshot(&folder, 8, &[b"new", &[9; 10_000]]);
    log.prune(Height(8));
    append(&mut log, 10..30);
    assert_eq!(log.read(Height(28), usize::MAX).run().unwrap(), [record(28), record(29)]);
    assert!(Folder::is_locked(&path) && matches!(Folder::lock(&path), Err(Error::InUse(_))));

    drop((log, folder));

    assert!(!Folder::is_locked(&path));
    let folder = Folder::lock(&path).unwrap();
    assert_eq!(found(&folder), ((8..30).collect(), false));
    assert_eq!(snapshots(&folder).unwrap(), [Height(8)]);
    assert_eq!(load_snapshot(&folder, 8).unwrap(), [b"new".to_vec(), vec![9; 10_000]]);
    assert!(folder.free_bytes().unwrap() > 0);
}

#[test]
fn a_start_waits_for_room_and_sheds_though_no_free_space_is_asked_for() {
    let disk = MemoryDisk::default();
    let (mut log, ..) = open(&disk);
    append(&mut log, 0..8);
    (8..12).for_each(|height| log.append([(Height(height), &record(height)[..])]).unwrap());
    disk.fill_up();

    let (mut log, _) = Log::open(disk.clone(), Config { min_free_bytes: 0, ..config() }, |_, _| {}).unwrap();
    assert!(!log.find_room([(Height(12), &record(12)[..])]).unwrap());
    assert!(log.disk_is_low().unwrap());
    log.prune(Height(4));
    assert!(log.find_room([(Height(12), &record(12)[..])]).unwrap());
    log.append([(Height(12), &record(12)[..])]).unwrap();
    assert_eq!(found(&disk), ((4..13).collect(), false));
}
