//! A copy takes the place of a SQLite archive, and nothing of the old one is used again.

use crate::world::*;
use client::ReadToken;
use protocol::{Height, NetworkId, fixtures};
use ridgeline_archive::{Archive, Cursor, Error, Location, Stretch, restore};
use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use tempfile::TempDir;

/// `lost` has 2 fares, and `good` has 20. Each has crashed, so that all of it is in its log.
struct Two {
    world: World,
    lost: PathBuf,
    good: PathBuf,
    folder: TempDir,
}

impl Two {
    fn new() -> Self {
        let (mut world, folder) = (World::new(), TempDir::new().unwrap());
        let mut books = Books::in_sqlite(&world);
        let [lost, good] = [("lost", 2), ("good", 18)].map(|(name, fares)| {
            (0..fares).for_each(|_| drop(world.pay(0, 1, 1, "")));
            books.catch_up(&world, SHARDS);
            for suffix in ["", "-wal"] {
                fs::copy(format!("{}{suffix}", books.location), folder.path().join(format!("{name}{suffix}"))).unwrap();
            }
            folder.path().join(name)
        });
        Self { world, lost, good, folder }
    }

    fn reader(&self, file: &Path) -> Archive {
        Archive::new(Location::Local(file.into()), self.world.genesis.clone())
    }

    fn restore(&self) -> Result<Option<PathBuf>, Error> {
        restore(&self.good, &self.lost, self.world.genesis.network)
    }
}

fn fares(archive: &Archive) -> Result<usize, Error> {
    Ok(archive.history(fixtures::address(0), Cursor::END, 99, &ReadToken::default())?.items.len())
}

#[test]
fn the_log_of_a_lost_database_is_not_applied_to_the_copy() {
    let two = Two::new();
    fs::remove_file(&two.lost).unwrap();
    assert_eq!(two.restore(), Ok(None));
    assert_eq!(fares(&two.reader(&two.lost)), Ok(20));
}

#[test]
fn a_reader_turns_to_the_copy_and_the_old_database_is_kept() {
    let mut two = Two::new();
    fs::set_permissions(&two.lost, Permissions::from_mode(0o640)).unwrap();
    let reader = two.reader(&two.lost);
    assert_eq!(fares(&reader), Ok(2));

    let old = two.restore().unwrap().unwrap();

    assert_eq!([fares(&reader), fares(&two.reader(&old))], [Ok(20), Ok(2)]);
    assert_eq!(two.lost.metadata().unwrap().permissions().mode() & 0o777, 0o640);
    two.world.pay(0, 1, 1, "");
    let mut books = Books::at(Location::Local(two.lost.clone()), &two.world);
    books.catch_up(&two.world, SHARDS);
    assert_eq!(fares(&reader), Ok(21));
}

#[test]
fn a_reader_does_not_go_on_with_a_file_that_is_deleted() {
    let two = Two::new();
    let reader = two.reader(&two.lost);
    assert_eq!(fares(&reader), Ok(2));
    fs::remove_file(&two.lost).unwrap();
    assert!(matches!(fares(&reader), Err(Error::Database(why)) if why.contains("does not exist")));
}

#[test]
fn a_link_stays_a_link() {
    let two = Two::new();
    let link = two.folder.path().join("link");
    symlink("lost", &link).unwrap();
    fs::remove_file(&two.lost).unwrap();
    restore(&two.good, &link, two.world.genesis.network).unwrap();
    assert!(link.is_symlink());
    assert_eq!(fares(&two.reader(&link)), Ok(20));
}

#[test]
fn a_restore_that_is_refused_changes_nothing() {
    let two = Two::new();
    let writer = Books::at(Location::Local(two.lost.clone()), &two.world);
    assert!(matches!(two.restore(), Err(Error::Unfit(why)) if why.contains("in use")));
    drop(writer);

    let of_another = restore(&two.good, &two.lost, NetworkId([9; _]));
    assert!(matches!(of_another, Err(Error::Unfit(why)) if why.contains("the archive of network")));

    drop(Books::at(Location::Local(two.good.clone()), &two.world));
    let mut bytes = fs::read(&two.good).unwrap();
    *bytes.iter_mut().nth_back(100).unwrap() ^= 1;
    for bytes in [&bytes[..], &bytes[..bytes.len() / 2], b"time,kind", b""] {
        fs::write(&two.good, bytes).unwrap();
        assert!(two.restore().is_err());
    }
    assert_eq!(fares(&two.reader(&two.lost)), Ok(2));
    let names = fs::read_dir(&two.folder).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    assert_eq!(Vec::from_iter(names.filter(|it| it.contains(".re"))), [""; 0]);
}

#[test]
fn a_replay_answers_nothing_once_its_database_has_gone_back_or_has_a_new_gap() {
    for skips in [false, true] {
        let (two, shard) = (Two::new(), World::new().genesis.directory.shard_of(&fixtures::address(0)));
        let replay = two.reader(&two.good).replay().unwrap();
        let stretch =
            Stretch { shard, after: Height(0), until: replay.reach(shard, Height(0)).unwrap().unwrap().height };
        let read = || {
            let mut fares = 0;
            replay.read(stretch, &mut |_| fares += 1).map(|()| fares)
        };
        restore(&two.lost, &two.good, two.world.genesis.network).unwrap();
        let mut books = Books::at(Location::Local(two.good.clone()), &two.world);
        if skips {
            books.skip(&two.world, shard).unwrap();
        }
        assert!(read().is_err(), "{:?} of 20 fares", read());
        let others = [replay.history(shard, stretch.until).err(), replay.forwards().err(), replay.check().err()];
        assert!(others.iter().all(Option::is_some) && replay.last_transfer(stretch).is_err(), "{others:?}");
        books.catch_up(&two.world, SHARDS);
        assert_eq!(read().ok(), (!skips).then_some(20));
    }
}

#[test]
fn a_search_does_not_go_on_in_a_copy_that_ends_before_its_cursor() {
    let (mut world, order, none) = (World::new(), "order".parse().unwrap(), ReadToken::default());
    let [behind, ahead] = [1, 2].map(|fares| {
        let mut books = Books::in_sqlite(&world);
        (0..fares).for_each(|_| drop(world.pay(0, 1, 1, "order")));
        books.catch_up(&world, SHARDS);
        books
    });
    let page = |books: &Books, before| books.archive.by_reference(fixtures::address(1), &order, before, 1, &none);
    let second = page(&behind, page(&ahead, Cursor::END).unwrap().next.unwrap());
    assert!(matches!(second, Err(Error::Behind { .. })), "the second of three is skipped: {second:?}");
}

#[test]
fn a_search_does_not_go_on_in_a_copy_that_is_behind_in_another_shard() {
    let (mut world, order, none) = (World::new(), "order".parse().unwrap(), ReadToken::default());
    let [mut ahead, mut first, mut second] = [(); 3].map(|()| Books::in_sqlite(&world));
    [0, 2, 3, 4, 5].into_iter().for_each(|payer| drop(world.pay(payer, 1, 1, "order")));
    ahead.catch_up(&world, SHARDS);
    first.catch_up(&world, [SHARDS[0]]);
    second.catch_up(&world, [SHARDS[1]]);
    let page =
        |books: &Books, before, limit| books.archive.by_reference(fixtures::address(1), &order, before, limit, &none);
    let cursor = page(&ahead, Cursor::END, 1).unwrap().next.unwrap();
    assert_eq!(page(&ahead, cursor, 9).unwrap().items.len(), 4);
    for rest in [&first, &second].into_iter().filter_map(|books| page(books, cursor, 9).ok()) {
        assert!(rest.items.len() == 4, "some are skipped");
    }
}
