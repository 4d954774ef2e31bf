//! S7, N3, R3, L6: disks that fail, fill up or flip a bit, and clocks that jump.

use crate::siege::{Siege, eventually, seat};
use fleet::ValidatorId;
use rustix::io::Errno;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;
use store::PAGE_BYTES;

const HOUR: i64 = 3600;

/// It must end by itself, with an error that says why and no panic.
fn expect_stop(siege: &Siege, id: ValidatorId, cause: &str) {
    let mut exits = Vec::new();
    eventually(&format!("{id} stops"), || {
        exits = siege.validators.exits();
        !exits.is_empty()
    });
    let [exit] = &exits[..] else { panic!("{exits:#?}") };
    assert!(exit.id == id && exit.status.code().is_some_and(|code| code > 0), "{exit}");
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
    let siege = Siege::prepare(|config| {
        config.validator.snapshot_every_bytes = 100_000;
        (config.store.segment_bytes, config.store.retain_bytes) = (256 << 10, 0);
    });
    let siege = siege.start();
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
