//! Whose a folder of history files is, and which of its files may be moved or deleted.

use crate::files::*;
use crate::world::*;
use protocol::fixtures::address;
use ridgeline_archive::{Error, Housekeeper};
use std::fs;
use std::time::Duration;
use tempfile::TempDir;

/// 17 partitions are in files, and none is merged yet.
fn before_a_merge(world: &mut World, books: &mut Books, folder: &TempDir) -> Vec<protocol::TransferId> {
    let ids = fill_partitions(world, books, folder);
    close_partition(books, folder.path()).unwrap();
    let held = wait_for(books, folder.path(), Duration::ZERO).unwrap();
    while held.export(&|_| true).unwrap() {}
    ids
}

fn flip_a_bit(file: &std::path::Path) {
    let mut bytes = fs::read(file).unwrap();
    bytes[40] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[test]
fn no_row_is_dropped_for_a_file_that_was_damaged_after_it_was_listed() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let folder = TempDir::new().unwrap();
    live(&mut world, &mut books);
    export(&books, folder.path(), 1).unwrap();
    flip_a_bit(&files(&folder, "debits")[0]);
    assert!(matches!(export(&books, folder.path(), 1), Err(Error::File { .. })));
    assert_eq!(books.count(Kept::Ids), 8);
}

#[test]
fn no_file_is_deleted_for_a_merged_one_that_is_damaged() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let mut books = Books::new(&world);
    let ids = before_a_merge(&mut world, &mut books, &folder);
    let before = answers(&world, &mut books, &ids).unwrap();
    let held = wait_for(&books, folder.path(), DAY).unwrap();
    let merged = folder.path().join("blocks/000000-000015.parquet");
    let damage_it = |_| {
        if fs::read(&merged).is_ok_and(|bytes| !bytes.is_empty()) {
            fs::write(&merged, "").unwrap();
        }
        true
    };
    assert!(matches!(held.merge(&damage_it), Err(Error::File { .. })));
    assert_eq!(answers(&world, &mut books, &ids).unwrap(), before);
}

#[test]
fn archives_without_keys_do_not_share_a_folder() {
    let (world, folder) = (World::new(), TempDir::new().unwrap());
    let [books, other] = [(); 2].map(|()| Books::new(&world));
    let of_an_earlier_release = format!("network {}, archive without a key\ndatabase 7\n", world.genesis.network);
    for owner in [None, Some(of_an_earlier_release)] {
        owner.into_iter().for_each(|text| fs::write(folder.path().join("owner"), text).unwrap());
        wait_for(&books, folder.path(), DAY).unwrap();
        let taken = wait_for(&other, folder.path(), DAY).map(drop);
        assert!(matches!(&taken, Err(Error::Setup(why)) if why.contains("a folder of its own")), "{taken:?}");
    }
}

#[test]
fn an_archive_does_not_count_the_files_in_anothers_folder_as_its_own() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let (mut books, network) = (Books::new(&world), world.genesis.network);
    live(&mut world, &mut books);
    export(&books, folder.path(), 2).unwrap();
    fs::write(folder.path().join("owner"), format!("network {network}, archive {}\n", address(1).0)).unwrap();
    let check = |key| {
        Housekeeper::new(books.database.clone(), books.genesis.clone(), Default::default(), Some(address(key).0))
            .map(drop)
    };
    assert_eq!(check(1), Ok(()));
    assert!(matches!(check(2), Err(Error::Setup(why)) if why.contains("a folder of its own")));
}

/// A question may begin with the list of files from before the merge.
#[test]
fn a_reader_finds_every_fare_while_the_files_that_it_reads_are_merged_away() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let mut books = Books::new(&world);
    let ids = before_a_merge(&mut world, &mut books, &folder);
    let (absence, none) = (ridgeline_archive::Absence::Expired(world.genesis.time), client::ReadToken::default());
    let (archive, held) = (&books.archive, wait_for(&books, folder.path(), DAY).unwrap());
    let is_merged = std::sync::OnceLock::new();
    let ask = || {
        while is_merged.get().is_none() {
            // With no cache, and of the oldest file, which is asked last.
            let reader = ridgeline_archive::Archive::new(books.location.clone(), archive.genesis().clone().into());
            assert!(reader.transfer(ids[0], absence.clone(), &none).unwrap().is_some());
        }
    };
    std::thread::scope(|scope| {
        (0..8).for_each(|_| _ = scope.spawn(ask));
        is_merged.get_or_init(|| held.merge(&|_| true));
    });
    assert_eq!((is_merged.get(), files(&folder, "keys").len()), (Some(&Ok(true)), 2));
}
