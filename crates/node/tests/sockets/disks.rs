//! R3, N3: what a validator makes of a disk whose old records are harmed, and of the snapshot that it starts from.

use chain::Chain;
use protocol::wire::{Archived, Request, ValidatorState};
use protocol::{AlreadyChecked, Amount, Genesis, Hash, Height, Moment, Now, Opening, Seat, ShardId, Zip215, fixtures};
use ridgeline_node::{Error, Recovered, format, recover};
use std::io;
use std::sync::Arc;
use store::{Config, Disk, DiskFile, Log, MemoryDisk, PAGE_BYTES, Page, SnapshotWriter};
use validator::{ClientId, Core, Input, Output, Replay, Setup, Validator};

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

fn finalize_a_block(chain: &mut Chain) {
    let block = chain.draft(chain.tip(), genesis().time, Seat::new(0)).finish();
    let certificate = fixtures::finalize(&chain.insert(block).block().unwrap().header).certificate;
    chain.finalize(&certificate.verify(chain.committee(), &AlreadyChecked).unwrap());
}

fn standing(disk: impl Disk) -> Result<ValidatorState, String> {
    start(disk).map(|(validator, _)| validator.status().standing).map_err(|why| why.to_string())
}

#[test]
fn a_flipped_bit_in_an_old_batch_does_not_cost_a_validator_its_vote() {
    let disk = used_disk();
    disk.flip_bit(OLDEST, 3 * 8 * PAGE_BYTES as u64 + 800);
    assert_eq!(standing(disk), Ok(ValidatorState::Asking));
}

#[test]
fn a_missing_oldest_segment_does_not_cost_a_validator_its_vote() {
    let disk = used_disk();
    disk.remove(OLDEST).unwrap();
    assert_eq!(standing(disk), Ok(ValidatorState::Asking));
}

#[test]
fn control_a_missing_newest_segment_does() {
    let disk = used_disk();
    assert_eq!(standing(disk.copy()), Ok(ValidatorState::Asking));
    disk.remove(NEWEST).unwrap();
    assert_eq!(standing(disk), Ok(ValidatorState::Recovering));
}

#[test]
fn control_so_does_an_older_copy_of_the_newest_segments_pages() {
    let disk = used_disk();
    let (file, mut page) = (disk.open(NEWEST).unwrap(), [Page::ZERO]);
    file.read(1, &mut page).unwrap();
    file.write(7, &page).unwrap();
    assert_eq!(standing(disk), Ok(ValidatorState::Recovering));
}

#[test]
fn a_bad_sector_in_an_old_batch_does_not_keep_a_validator_from_starting() {
    assert_eq!(standing(BadSector { inner: used_disk(), file: OLDEST, page: 3 }), Ok(ValidatorState::Asking));
}

#[test]
fn nor_does_one_where_no_batch_can_have_been_written_yet() {
    assert_eq!(standing(BadSector { inner: used_disk(), file: SPARE, page: 3 }), Ok(ValidatorState::Asking));
}

/// The errors pass, and no byte is harmed. No snapshot covers those blocks, or the archives lack them.
#[test]
fn a_segment_that_a_start_could_not_read_is_kept_until_a_snapshot_covers_all_that_it_may_hold() {
    let config = || Config { retain_bytes: 0, segment_bytes: 2 * PAGE_BYTES as u64, ..Config::default() };
    fn append(log: &mut Log<impl Disk>, heights: std::ops::Range<u64>) {
        heights.for_each(|it| log.append([(Height(it), &[it as u8][..])]).and_then(|()| log.do_chore()).unwrap());
    }
    for (first_bad_page, covered) in [(0, None), (1, Some(Height(1)))] {
        let disk = MemoryDisk::default();
        append(&mut Log::open(disk.clone(), config(), |_, _| {}).unwrap().0, 1..10);
        let inner = BadSector { inner: disk.clone(), file: OLDEST, page: first_bad_page };
        let (mut log, _) = Log::open(BadSector { inner, file: OLDEST, page: 1 }, config(), |_, _| {}).unwrap();
        covered.into_iter().for_each(|height| log.prune(height));
        append(&mut log, 10..20);

        let (mut heights, mut unreadable) = (Vec::new(), None);
        Log::open(disk.copy(), config(), |height, _| heights.push(height.0)).unwrap();
        assert_eq!(heights, Vec::from_iter(1..20));
        log.read(Height(2), 1).run_noting(&mut unreadable).unwrap();
        assert!(unreadable.take().is_some(), "those pages are not tried again");
        assert!(log.read(Height(6), 1).run_noting(&mut unreadable).unwrap() == [[6]] && unreadable.is_none());

        log.prune(Height(15));
        append(&mut log, 20..30);
        assert!(disk.open(OLDEST).is_err(), "it is kept for ever");
    }
}

/// Only voting states follow the block that it cannot read.
#[test]
fn the_newest_segment_is_kept_for_its_unreadable_pages_once_it_is_full() {
    let config = || Config { retain_bytes: 0, segment_bytes: 4 * PAGE_BYTES as u64, ..Config::default() };
    fn append(log: &mut Log<impl Disk>, heights: &[u64]) {
        heights.iter().for_each(|&it| log.append([(Height(it), &[0][..])]).and_then(|()| log.do_chore()).unwrap());
    }
    let disk = MemoryDisk::default();
    append(&mut Log::open(disk.clone(), config(), |_, _| {}).unwrap().0, &[1, 2, 1]);
    let (mut log, _) =
        Log::open(BadSector { inner: disk.clone(), file: OLDEST, page: 1 }, config(), |_, _| {}).unwrap();
    log.prune(Height(1));
    append(&mut log, &[1; 12]);

    let (mut heights, mut unreadable) = (Vec::new(), None);
    Log::open(disk.copy(), config(), |height, _| heights.push(height.0)).unwrap();
    assert!(heights.contains(&2), "block 2 is overwritten");
    log.read(Height(2), 1).run_noting(&mut unreadable).unwrap();
    assert!(unreadable.is_some(), "that page is not tried again");

    log.prune(Height(3));
    append(&mut log, &[3; 12]);
    assert!(disk.open(OLDEST).is_err(), "it is kept for ever");
}

#[test]
fn control_a_bad_sector_in_the_newest_batch_does_not_pass_for_a_torn_write() {
    let refuses = |file, found: Result<_, String>| {
        let refusal = found.unwrap_err();
        assert!(refusal.contains(&format!("cannot read {file}")), "{refusal}");
    };
    // The last two are where a newer one would begin. Only the whole end mark can show that there is none.
    for (file, page) in [(NEWEST, 6), (NEWEST, 7), (SPARE, 0)] {
        let unmarked = used_disk();
        unmarked.remove("end-mark").unwrap();
        refuses(file, standing(BadSector { inner: unmarked, file, page }));
        for of_mark in [0, 2, 34] {
            let inner = BadSector { inner: used_disk(), file: "end-mark", page: of_mark };
            refuses(file, standing(BadSector { inner, file, page }));
        }
    }
    // The mark only counts a batch that is this large, and has no copy of it.
    let disk = used_disk();
    start(disk.clone()).unwrap().1.append([(Height(1), &[0; 200_000][..])]).unwrap();
    refuses(SPARE, standing(BadSector { inner: disk, file: SPARE, page: 0 }));
}

#[test]
fn a_bad_sector_where_the_next_batch_would_begin_does_not_keep_a_validator_from_starting() {
    for (file, page) in [(NEWEST, 7), (SPARE, 0)] {
        assert_eq!(standing(BadSector { inner: used_disk(), file, page }), Ok(ValidatorState::Asking));
    }
}

/// The sector stays bad, though it takes writes.
#[test]
fn the_newest_batch_comes_back_from_its_copy_wherever_a_bad_sector_lies() {
    for (file, page) in [(NEWEST, 6), (NEWEST, 7), (SPARE, 0)] {
        let disk = BadSector { inner: used_disk(), file, page };
        for number in 0..4 {
            let (validator, mut log) = start(disk.clone()).unwrap();
            let mut voting = validator.replica().voting().clone();
            assert_eq!((voting.halted().unwrap_or(0), voting.is_recovering()), (number, false), "{file} {page}");
            voting.halt(number + 1);
            let newest = validator::Stored::Voting(Box::new(voting)).to_record();
            log.append([(newest.height, &newest.bytes[..])]).unwrap();
        }
    }
}

#[test]
fn the_snapshot_that_a_validator_starts_from_releases_its_log() {
    let mut chain = first_chain();
    finalize_a_block(&mut chain);
    let (disk, snapshot) = (used_disk(), chain.snapshot().unwrap());
    let mut file = SnapshotWriter::begin(&disk, snapshot.height(), snapshot.parts()).unwrap();
    (0..snapshot.parts()).for_each(|index| file.add(&snapshot.part(index).unwrap()).unwrap());
    file.finish().unwrap();

    let (mut validator, _) = start(disk).unwrap();

    assert_eq!(validator.status().final_height, Height(1));
    let outputs = validator.poll(now());
    assert!(outputs.iter().any(|output| matches!(output, Output::Prune(Height(1)))), "nothing is pruned");
}

/// On a disk that is quite full the first write fails, and ends the process before the archive can speak again.
#[test]
fn a_restart_releases_what_an_archive_has_signed_for_before_its_first_write() {
    let (shard, archive) = (ShardId(0), fixtures::wallet(0));
    let (opening, summary) = ledger::opening::write(&protocol::Placement::even(1), shard, &[]).unwrap();
    let genesis = Arc::new(fixtures::genesis(vec![summary]));
    let start = |log: &[Vec<u8>]| {
        let mut chain = Chain::from_genesis(genesis.clone(), shard, &opening).unwrap();
        finalize_a_block(&mut chain);
        let mut replay = Replay::new(chain);
        log.iter().for_each(|record| replay.record(record));
        let config = validator::Config { archives: vec![archive.public()], ..Default::default() };
        let key = fixtures::validator_key(shard, Seat::new(0));
        replay.finish(Setup { key, config, verifier: Arc::new(Zip215), entropy: [255; 32] }, now())
    };
    let releases = |outputs: &[Output]| outputs.iter().any(|output| matches!(output, Output::Prune(Height(1))));
    let mut log = vec![validator::first_record().bytes];
    let (mut validator, word) = (start(&log), Archived::sign(&genesis.scope(shard), Height(1), &archive));
    validator.handle(Input::Connected(ClientId(1), fixtures::access_key().public()), now());
    validator.handle(Input::Request(ClientId(1), Request::Archived { ticket: 1, word }), now());
    let outputs = validator.poll(now());
    assert!(releases(&outputs));
    for output in outputs {
        if let Output::Write(_, records) = output {
            log.extend(records.into_iter().map(|record| record.bytes));
        }
    }

    let outputs = start(&log).poll(now());

    let writes = outputs.iter().any(|output| matches!(output, Output::Write(..)));
    assert!(releases(&outputs) || !writes, "it writes before it frees anything");
}

/// Every choice of harmed pages among the oldest two and the newest eight, which lie in two segments.
#[test]
fn no_harm_that_spares_the_newest_batch_loses_it_and_the_bookmark_exposes_all_other() {
    let (whole, pages) = (used_disk(), [0, 1, 15, 16, 17, 18, 19, 20, 21, 22]);
    let open = |disk| recover(disk, config(), &genesis(), Some(SHARD), || Ok(first_chain()), || ()).unwrap();
    let (mut log, mut voting) = (open(whole.clone()).log, start(whole.copy()).unwrap().0.replica().voting().clone());
    voting.halt(1);
    let newest = validator::Stored::Voting(Box::new(voting)).to_record();
    log.append([(newest.height, &newest.bytes[..])]).unwrap();
    let mut bookmark = ridgeline_node::Bookmark::default();
    bookmark.after_sync(open(whole.copy()).end);

    for (choice, harms_the_newest) in (0..1 << pages.len()).flat_map(|choice| [(choice, false), (choice, true)]) {
        let disk = whole.copy();
        let chosen = (0..).zip(pages).filter(|(bit, _)| choice >> bit & 1 == 1).map(|(_, page)| page);
        for page in chosen.chain(harms_the_newest.then_some(BATCHES)) {
            disk.flip_bit(&format!("log-{:012}", page / 8), page % 8 * 8 * PAGE_BYTES as u64 + 800);
        }
        // The end mark could give the newest back.
        let without_copies = disk.copy();
        without_copies.remove("end-mark").unwrap();
        let age = { bookmark }.judge(open(without_copies).end);
        assert_eq!(age, if harms_the_newest { ridgeline_node::Age::Old } else { ridgeline_node::Age::Newest });
        // It does unless the one before is harmed as well.
        let is_lost = harms_the_newest && choice >> (pages.len() - 1) == 1;
        assert_eq!({ bookmark }.judge(open(disk.copy()).end) == ridgeline_node::Age::Old, is_lost, "{choice:b}");
        if !is_lost {
            let voting = start(disk).unwrap().0.replica().voting().clone();
            assert_eq!((voting.halted(), voting.is_recovering()), (Some(1), false), "{choice:b}");
        }
    }
}

/// A disk, or one of its files, of which one page cannot be read.
#[derive(Clone)]
struct BadSector<T> {
    inner: T,
    file: &'static str,
    page: u64,
}

impl<D: Disk> BadSector<D> {
    fn wrap(&self, name: &str, inner: D::File) -> BadSector<D::File> {
        BadSector { inner, file: self.file, page: if name == self.file { self.page } else { u64::MAX } }
    }
}

impl<D: Disk> Disk for BadSector<D> {
    type File = BadSector<D::File>;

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

impl<F: DiskFile> DiskFile for BadSector<F> {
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
