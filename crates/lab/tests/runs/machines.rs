//! S7, N3, R3, L6: disks that fail, fill up or flip a bit, and clocks that jump.

use crate::siege::{Siege, eventually, seat};
use fleet::ValidatorId;
use protocol::{Domain, Hash};
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;
use store::PAGE_BYTES;

const HOUR: i64 = 3600;

/// It must end by itself, with an error that says why and no panic.
fn expect_stop(siege: &Siege, id: ValidatorId, cause: &str) {
    let exit = siege.next_exit(id);
    assert!(exit.status.code().is_some_and(|code| code > 0), "{exit}");
    assert!(exit.last_words.contains(cause) && !exit.last_words.contains("panicked"), "{exit}");
}

#[test]
fn a_validator_whose_sync_fails_stops_and_comes_back_on_the_same_disk() {
    let siege = Siege::prepare(|_| ()).start();
    siege.under_load(12, |_| {
        for (error, cause) in [(Errno::IO, "Input/output error"), (Errno::NOSPC, "No space left")] {
            let leader = siege.leader();
            let victims = [seat(leader), seat(leader + 3)];
            for id in victims {
                siege.afflict(id, 0, error.raw_os_error());
                expect_stop(&siege, id, cause);
            }
            sleep(Duration::from_secs(1));
            for id in victims {
                siege.afflict(id, 0, 0);
                siege.validators.start(id).unwrap();
                siege.wait_until_active(id);
            }
        }
    });
}

#[test]
fn so_does_one_whose_sync_fails_on_the_thread_for_slow_syncs() {
    let siege = Siege::prepare(|_| ()).start();
    siege.under_load(6, |_| {
        let id = seat(siege.leader());
        siege.afflict(id, 0, -Errno::IO.raw_os_error());
        expect_stop(&siege, id, "Input/output error");
        siege.afflict(id, 0, 0);
        siege.validators.start(id).unwrap();
        siege.wait_until_active(id);
    });
}

#[test]
fn validators_that_may_make_a_ring_but_not_use_it_write_without_one() {
    let siege = Siege::prepare(|_| ());
    for id in (0..7).map(seat) {
        fs::write(siege.network.folder(id).join("mishaps.unusable-rings"), "").unwrap();
    }
    siege.start().under_load(2, |_| ());
}

struct Mounted(PathBuf);

impl Drop for Mounted {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

#[test]
#[ignore = "mounts a small file system, which takes root"]
fn a_validator_whose_disk_fills_up_warns_stops_and_comes_back_once_there_is_room() {
    let siege =
        Siege::prepare(|config| (config.store.segment_bytes, config.store.min_free_bytes) = (256 << 10, 4 << 20));
    let (id, data) = (seat(0), siege.network.data(seat(0)));
    let files = fs::read_dir(&data).unwrap().map(|entry| entry.unwrap().path());
    let files: Vec<_> = files.map(|path| (fs::read(&path).unwrap(), path)).collect();
    assert!(
        Command::new("mount").args(["-t", "tmpfs", "-o", "size=128m", "tmpfs"]).arg(&data).status().unwrap().success()
    );
    let _mounted = Mounted(data.clone());
    files.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    let siege = siege.start();

    siege.under_load(15, |_| {
        let space = rustix::fs::statvfs(&data).unwrap();
        fs::write(data.join("ballast"), vec![1; (space.f_bavail * space.f_frsize) as usize - (3 << 20)]).unwrap();
        eventually("it warns", || siege.log(id).contains("the disk is nearly full"));
        fs::write(data.join("more-ballast"), vec![1; 4 << 20]).unwrap_err();
        expect_stop(&siege, id, "No space left");

        fs::remove_file(data.join("ballast")).unwrap();
        siege.validators.start(id).unwrap();
        siege.wait_until_active(id);
    });
}

#[test]
fn clocks_that_jump_cost_time_and_nothing_else() {
    let siege = Siege::prepare(|_| ()).start();
    let restore = || (0..7).for_each(|index| siege.afflict(seat(index), 0, 0));
    siege.under_load(15, |_| {
        for skew in [HOUR, -HOUR] {
            let leader = siege.leader();
            siege.afflict(seat(leader), skew, 0);
            siege.afflict(seat(leader + 3), -skew, 0);
            eventually("the leader with the wrong clock is replaced", || siege.leader() != leader);
            sleep(Duration::from_secs(1));
            restore();
        }
        for skew in [3, -3, -HOUR] {
            (0..7).for_each(|index| siege.afflict(seat(index), skew, 0));
            sleep(Duration::from_millis(1500));
        }
        restore();
    });
}

/// One bit in the first page of every such file that is in use. Returns how many there were.
fn flip_bits(siege: &Siege, id: ValidatorId, prefix: &str) -> usize {
    let files = fs::read_dir(siege.network.data(id)).unwrap().map(Result::unwrap);
    let flip = |entry: &fs::DirEntry| {
        let mut bytes = fs::read(entry.path()).unwrap();
        let is_used = bytes.get(..64).is_some_and(|start| start.iter().any(|&byte| byte != 0));
        if is_used {
            bytes[60] ^= 1;
            fs::write(entry.path(), bytes).unwrap();
        }
        is_used
    };
    files.filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix)).filter(flip).count()
}

/// R3: so that the end mark cannot give the newest batch back.
fn flip_bits_in_copies(siege: &Siege, id: ValidatorId) {
    let path = siege.network.data(id).join("end-mark");
    let mut bytes = fs::read(&path).unwrap();
    bytes.chunks_exact_mut(PAGE_BYTES).filter(|page| page[4..6] == *b"RC").for_each(|page| page[60] ^= 1);
    fs::write(path, bytes).unwrap();
}

/// The newest segment in use, if whole batches follow its first, and the spare that would prove its loss is there.
fn newest_segment(siege: &Siege, id: ValidatorId) -> Option<PathBuf> {
    let files = fs::read_dir(siege.network.data(id)).unwrap().map(|entry| entry.unwrap().file_name());
    let spare = files.filter_map(|name| name.to_str()?.strip_prefix("log-")?.parse::<u64>().ok()).max()?;
    let path = |number: u64| siege.network.data(id).join(format!("log-{number:012}"));
    let batches = |number: u64| {
        let bytes = fs::read(path(number)).unwrap();
        let its_own = |page: &&[u8]| page[4..6] == *b"RL" && page[8..16] == number.to_le_bytes();
        bytes.chunks_exact(PAGE_BYTES).filter(its_own).filter(|page| page[36..40] == [0; 4]).count()
    };
    let newest = spare.checked_sub(1)?;
    (batches(spare) == 0 && batches(newest) >= 3).then(|| path(newest))
}

#[test]
fn flipped_bits_in_a_snapshot_or_in_old_batches_cost_no_vote_and_at_the_logs_end_a_rejoin() {
    let siege = siege_with_small_segments().start();
    siege.under_load(15, |_| {
        for (id, prefixes, to_the_end) in [
            (seat(0), &["snapshot"][..], false),
            (seat(1), &["log"], false),
            (seat(2), &["log"], true),
            (seat(3), &["snapshot", "log"], false),
            (seat(4), &["snapshot", "log"], true),
        ] {
            eventually(&format!("{id} has a snapshot"), || siege.log(id).contains("saved the snapshot"));
            let newest = loop {
                siege.validators.kill(id).unwrap();
                if let Some(path) = newest_segment(&siege, id) {
                    break path;
                }
                siege.validators.start(id).unwrap();
                siege.wait_until_active(id);
            };
            assert!(prefixes.iter().all(|prefix| flip_bits(&siege, id, prefix) > 0));
            if to_the_end {
                let mut bytes = fs::read(&newest).unwrap();
                bytes.chunks_exact_mut(PAGE_BYTES).for_each(|page| page[61] ^= 1);
                fs::write(&newest, bytes).unwrap();
            }
            siege.validators.start(id).unwrap();
            siege.wait_until_active(id);

            let said = |words| siege.log(id).contains(words);
            assert_eq!(said("passing over"), prefixes.contains(&"snapshot"), "{id}");
            assert_eq!(said("the log is damaged"), prefixes.contains(&"log"), "{id}");
            assert_eq!(said("signing nothing until a rejoin"), to_the_end, "{id}");
        }
    });
}

/// A whole batch of a log.
struct Batch {
    segment: PathBuf,
    /// Where in that file it begins.
    at: usize,
    /// R5: the hash of the voting state that it ends with.
    state: Hash,
}

fn segments(siege: &Siege, id: ValidatorId) -> BTreeMap<u64, PathBuf> {
    let paths = fs::read_dir(siege.network.data(id)).unwrap().map(|entry| entry.unwrap().path());
    let number = |path: &PathBuf| path.file_name()?.to_str()?.strip_prefix("log-")?.parse().ok();
    paths.filter_map(|path| Some((number(&path)?, path))).collect()
}

/// A recycled segment holds pages of its former life too.
fn is_page_of(segment: u64, page: &[u8]) -> bool {
    page[4..6] == *b"RL"
        && page[8..16] == segment.to_le_bytes()
        && page[..4] == crc32fast::hash(&page[4..]).to_le_bytes()
}

/// Oldest first. They are read without the store's help, by the layout in `store/src/page.rs`.
fn batches(siege: &Siege, id: ValidatorId) -> Vec<Batch> {
    let word = |bytes: &[u8]| u32::from_le_bytes(*bytes.first_chunk().unwrap()) as usize;
    let mut batches = Vec::new();
    for (segment, path) in segments(siege, id) {
        let (bytes, mut gathered, mut at) = (fs::read(&path).unwrap(), Vec::new(), 0);
        for (index, page) in bytes.chunks_exact(PAGE_BYTES).enumerate().filter(|(_, it)| is_page_of(segment, it)) {
            if word(&page[36..]) == 0 {
                (gathered, at) = (Vec::new(), index * PAGE_BYTES);
            }
            if index * PAGE_BYTES != at + word(&page[36..]) * PAGE_BYTES
                || gathered.len() != word(&page[36..]) * (PAGE_BYTES - 40)
            {
                continue;
            }
            gathered.extend(&page[40..]);
            let Some(mut records) = gathered.get(..word(&page[32..])) else { continue };
            while 12 + word(&records[8..]) < records.len() {
                records = &records[12 + word(&records[8..])..];
            }
            batches.push(Batch { segment: path.clone(), at, state: Hash::of(Domain::Bookkeeping, &records[12..]) });
        }
    }
    batches
}

/// R5: the voting state that was last synced, and the one that is being written.
fn bookmark(siege: &Siege, id: ValidatorId) -> [Hash; 2] {
    let ValidatorId::Seated(shard, seat) = id else { unreachable!("a siege has no standbys") };
    let key = siege.network.genesis().directory.committee(shard).unwrap().key(seat);
    let note = fs::read(node::bookmark_path(key)).unwrap();
    [0, 32].map(|at| Hash(*note[at..].first_chunk().unwrap()))
}

/// Whether a log that ends with this batch forgets nothing that may have been signed.
fn is_bookmarked(siege: &Siege, id: ValidatorId, batch: &Batch) -> bool {
    bookmark(siege, id).contains(&batch.state)
}

/// A batch, its copy and its note are written at once, so a kill may leave the next batch everywhere but in the log.
fn has_begun_another(siege: &Siege, id: ValidatorId, last: &Batch) -> bool {
    let number = |page: &[u8]| u64::from_le_bytes(*page[16..].first_chunk().unwrap());
    let newest = number(&fs::read(&last.segment).unwrap()[last.at..]);
    let marks = ["end-mark", "last-begun"].map(|name| fs::read(siege.network.data(id).join(name)).unwrap()).concat();
    marks.chunks_exact(PAGE_BYTES).any(|page| matches!(&page[4..6], b"RC" | b"RB") && number(page) > newest)
}

/// Starts it, and gives what it has logged from then until it takes part.
fn restart(siege: &Siege, id: ValidatorId) -> String {
    let before = siege.log(id).len();
    siege.validators.start(id).unwrap();
    siege.wait_until_active(id);
    siege.log(id).split_off(before)
}

fn siege_with_small_segments() -> Siege {
    Siege::prepare(|config| {
        config.validator.snapshot_every_bytes = 100_000;
        (config.store.segment_bytes, config.store.retain_bytes) = (256 << 10, 0);
    })
}

const TAKES_ITS_DISK_FOR_LOST: &str = "the disk is empty, damaged or old; signing nothing until a rejoin";

/// No snapshot covers the newest batch, and without it the log looks whole. A kill in the middle of its write leaves
/// nothing signed from it, and so nothing to lose. Then the disk is left unharmed, and there is another kill.
#[test]
fn one_flipped_bit_in_the_newest_vote_costs_a_rejoin_only_if_its_copy_is_harmed_too() {
    let siege = siege_with_small_segments().start();
    siege.under_load(15, |_| {
        for (id, with_snapshots, with_copies) in
            [(seat(2), false, true), (seat(4), true, true), (seat(5), false, false)]
        {
            eventually(&format!("{id} has a snapshot"), || siege.log(id).contains("saved the snapshot"));
            eventually(&format!("{id} is killed between two writes"), || {
                siege.validators.kill(id).unwrap();
                let is_needed = matches!(&batches(&siege, id)[..], [.., before, last]
                    if !is_bookmarked(&siege, id, before) && !has_begun_another(&siege, id, last));
                assert!(is_needed || !restart(&siege, id).contains(TAKES_ITS_DISK_FOR_LOST), "{id}");
                is_needed
            });
            let Batch { segment, at, .. } = batches(&siege, id).pop().unwrap();
            let mut bytes = fs::read(&segment).unwrap();
            bytes[at + 60] ^= 1;
            fs::write(&segment, bytes).unwrap();
            assert!(!with_snapshots || flip_bits(&siege, id, "snapshot") > 0);
            if with_copies {
                flip_bits_in_copies(&siege, id);
            }

            let said = restart(&siege, id);

            assert_eq!(said.contains("passing over"), with_snapshots, "{id}");
            assert_eq!(said.contains(TAKES_ITS_DISK_FOR_LOST), with_copies, "{id}");
        }
    });
}

/// The moments that `newest_segment` passes over: the newest segment has a batch or two, or no spare follows it yet. So the
/// first page of every segment may or may not take the newest batch along.
#[test]
fn flipped_bits_after_a_kill_at_a_rollover_cost_a_rejoin_if_they_cost_a_vote() {
    // Each batch takes four writes: the bookmark, the batch, its copy, and after their sync the bookmark again.
    const FIRST_IS_WRITTEN: u32 = 1;
    const FIRST_IS_SYNCED: u32 = 3;
    const SECOND_IS_SYNCED: u32 = 7;
    let siege = siege_with_small_segments().without_rings().start();
    siege.under_load(15, |_| {
        for (id, prefixes, moment, rejoins) in [
            (seat(0), &["snapshot"][..], FIRST_IS_WRITTEN, Some(false)),
            // Nothing was signed from the batch that is lost, so both courses are safe.
            (seat(1), &["log"], FIRST_IS_WRITTEN, None),
            (seat(2), &["log"], FIRST_IS_SYNCED, Some(true)),
            (seat(3), &["log"], SECOND_IS_SYNCED, Some(false)),
            (seat(4), &["snapshot", "log"], FIRST_IS_SYNCED, Some(true)),
        ] {
            eventually(&format!("{id} has a snapshot"), || siege.log(id).contains("saved the snapshot"));
            eventually(&format!("{id} is killed at a rollover"), || {
                siege.kill_at_a_rollover(id, moment);
                let [.., before, newest] = &batches(&siege, id)[..] else { panic!("{id} has hardly a log") };
                let first = if moment == SECOND_IS_SYNCED { before } else { newest };
                assert_eq!(first.at, 0, "{id} was not killed at a rollover");
                // Rarely, a batch has no new vote, or fills a segment. Then the disk is left unharmed, for another kill.
                let will_do = if moment == SECOND_IS_SYNCED { newest.at > 0 } else { before.state != newest.state };
                assert!(will_do || !restart(&siege, id).contains(TAKES_ITS_DISK_FOR_LOST), "{id}");
                will_do
            });
            assert!(prefixes.iter().all(|prefix| flip_bits(&siege, id, prefix) > 0));
            flip_bits_in_copies(&siege, id);

            let said = restart(&siege, id);

            assert_eq!(said.contains("passing over"), prefixes.contains(&"snapshot"), "{id}");
            assert!(rejoins.is_none_or(|rejoins| said.contains(TAKES_ITS_DISK_FOR_LOST) == rejoins), "{id}: {said}");
        }
    });
}
