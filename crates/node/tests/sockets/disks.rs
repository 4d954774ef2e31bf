//! R3, N3: what a validator makes of a disk whose old records are harmed, and of the snapshot that it starts from.

use chain::Chain;
use protocol::wire::Standing;
use protocol::{AlreadyChecked, Amount, Genesis, Hash, Height, Moment, Now, Opening, Seat, ShardId, Zip215, fixtures};
use ridgeline_node::{Error, Recovered, format, recover};
use std::io;
use std::sync::Arc;
use store::{Config, Disk, DiskFile, Log, MemoryDisk, MemoryFile, PAGE_BYTES, Page, SnapshotWriter};
use validator::{Core, Output, Setup, Validator};

const SHARD: ShardId = ShardId::GOVERNANCE;
/// Each batch takes a page, so the last is the seventh page of the third segment.
const BATCHES: u64 = 23;
const OLDEST: &str = "log-000000000000";
const NEWEST: &str = "log-000000000002";
const SPARE: &str = "log-000000000003";

fn config() -> Config {
    Config { segment_bytes: 8 * PAGE_BYTES as u64, ..Config::default() }
}

fn genesis() -> Arc<Genesis> {
    Arc::new(fixtures::genesis(vec![Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO }]))
}

fn first_chain() -> Chain {
    Chain::from_genesis(genesis(), SHARD, &[]).unwrap()
}

fn now() -> Now {
    Now { moment: Moment(0), time: genesis().time }
}

fn start<D: Disk>(disk: D) -> Result<(Validator, Log<D>), Error> {
    let Recovered { log, replay, .. } = recover(disk, config(), &genesis(), Some(SHARD), || Ok(first_chain()), || ())?;
    let key = fixtures::validator_key(SHARD, Seat::new(0));
    let setup = Setup { key, config: Default::default(), verifier: Arc::new(Zip215), entropy: [255; 32] };
    Ok((replay.finish(setup, now()), log))
}

/// As in any log, every batch but the first ends with the whole voting state.
fn used_disk() -> MemoryDisk {
    let disk = MemoryDisk::default();
    format(disk.clone(), config()).unwrap();
    let (mut validator, mut log) = start(disk.clone()).unwrap();
    let written = validator.poll(now()).into_iter().find_map(|output| match output {
        Output::Write(_, records) => Some(records),
        _ => None,
    });
    let records = written.unwrap();
    for _ in 1..BATCHES {
        log.append(records.iter().map(|record| (record.height, &record.bytes[..]))).unwrap();
        log.do_chore().unwrap();
    }
    disk
}

fn standing(disk: impl Disk) -> Result<Standing, String> {
    start(disk).map(|(validator, _)| validator.status().standing).map_err(|why| why.to_string())
}

#[test]
fn a_flipped_bit_in_an_old_batch_does_not_cost_a_validator_its_vote() {
    let disk = used_disk();
    disk.flip_bit(OLDEST, 3 * 8 * PAGE_BYTES as u64 + 800);
    assert_eq!(standing(disk), Ok(Standing::Asking));
}

#[test]
fn a_missing_oldest_segment_does_not_cost_a_validator_its_vote() {
    let disk = used_disk();
    disk.remove(OLDEST).unwrap();
    assert_eq!(standing(disk), Ok(Standing::Asking));
}

#[test]
fn control_a_missing_newest_segment_does() {
    let disk = used_disk();
    assert_eq!(standing(disk.copy()), Ok(Standing::Asking));
    disk.remove(NEWEST).unwrap();
    assert_eq!(standing(disk), Ok(Standing::Recovering));
}

#[test]
fn control_so_does_an_older_copy_of_the_newest_segments_pages() {
    let disk = used_disk();
    let (file, mut page) = (disk.open(NEWEST).unwrap(), [Page::ZERO]);
    file.read(1, &mut page).unwrap();
    file.write(7, &page).unwrap();
    assert_eq!(standing(disk), Ok(Standing::Recovering));
}

#[test]
fn a_bad_sector_in_an_old_batch_does_not_keep_a_validator_from_starting() {
    assert_eq!(standing(BadSector { inner: used_disk(), file: OLDEST, page: 3 }), Ok(Standing::Asking));
}

#[test]
fn nor_does_one_where_no_batch_can_have_been_written_yet() {
    assert_eq!(standing(BadSector { inner: used_disk(), file: SPARE, page: 3 }), Ok(Standing::Asking));
}

#[test]
fn control_a_bad_sector_in_the_newest_batch_does_not_pass_for_a_torn_write() {
    // The last two are where a newer one would begin.
    for (file, page) in [(NEWEST, 6), (NEWEST, 7), (SPARE, 0)] {
        let refusal = standing(BadSector { inner: used_disk(), file, page }).unwrap_err();
        assert!(refusal.contains(&format!("cannot read {file}")), "{refusal}");
    }
}

#[test]
fn the_snapshot_that_a_validator_starts_from_releases_its_log() {
    let mut chain = first_chain();
    let block = chain.draft(chain.tip(), genesis().time, Seat::new(0)).finish();
    let certificate = fixtures::finalize(&chain.insert(block).block().unwrap().header).certificate;
    chain.finalize(&certificate.verify(chain.committee(), &AlreadyChecked).unwrap());
    let (disk, snapshot) = (used_disk(), chain.snapshot().unwrap());
    let mut file = SnapshotWriter::begin(&disk, snapshot.height(), snapshot.parts()).unwrap();
    (0..snapshot.parts()).for_each(|index| file.add(&snapshot.part(index).unwrap()).unwrap());
    file.finish().unwrap();

    let (mut validator, _) = start(disk).unwrap();

    assert_eq!(validator.status().final_height, Height(1));
    let outputs = validator.poll(now());
    assert!(outputs.iter().any(|output| matches!(output, Output::Prune(Height(1)))), "nothing is pruned");
}

/// A disk, or one of its files, of which one page cannot be read.
#[derive(Clone)]
struct BadSector<T> {
    inner: T,
    file: &'static str,
    page: u64,
}

impl BadSector<MemoryDisk> {
    fn wrap(&self, name: &str, inner: MemoryFile) -> BadSector<MemoryFile> {
        BadSector { inner, file: self.file, page: if name == self.file { self.page } else { u64::MAX } }
    }
}

impl Disk for BadSector<MemoryDisk> {
    type File = BadSector<MemoryFile>;

    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    fn create(&self, name: &str) -> io::Result<Self::File> {
        self.inner.create(name).map(|file| self.wrap(name, file))
    }

    fn open(&self, name: &str) -> io::Result<Self::File> {
        self.inner.open(name).map(|file| self.wrap(name, file))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.inner.sync_names()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.inner.free_bytes()
    }
}

impl DiskFile for BadSector<MemoryFile> {
    fn pages(&self) -> io::Result<u64> {
        self.inner.pages()
    }

    fn read(&self, at: u64, pages: &mut [Page]) -> io::Result<()> {
        if (at..at + pages.len() as u64).contains(&self.page) {
            return Err(io::Error::other("a bad sector"));
        }
        self.inner.read(at, pages)
    }

    fn write(&self, at: u64, pages: &[Page]) -> io::Result<()> {
        self.inner.write(at, pages)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }
}
