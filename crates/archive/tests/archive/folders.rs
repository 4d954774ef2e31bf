//! Whose a folder of history files is, and which of its files may be moved or deleted.

use crate::files::*;
use crate::world::*;
use protocol::fixtures::address;
use ridgeline_archive::Error;
use std::fs;
use std::time::Duration;
use tempfile::TempDir;

const KINDS: [&str; 5] = ["debits", "credits", "others", "blocks", "keys"];

/// 17 partitions are in files, and none is merged yet.
fn before_a_merge(world: &mut World, books: &mut Books, folder: &TempDir) -> Vec<protocol::TransferId> {
    let ids = fill_partitions(world, books, folder);
    close_partition(books, folder.path()).unwrap();
    let held = wait_for(books, folder.path(), Duration::ZERO).unwrap();
    while held.export(&|_| true).unwrap() {}
    ids
}

#[test]
fn an_old_file_in_superseded_does_not_take_the_place_of_a_listed_one() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let mut books = Books::in_sqlite(&world);
    let ids = before_a_merge(&mut world, &mut books, &folder);
    let before = answers(&world, &mut books, &ids).unwrap();
    for kind in KINDS {
        let old = folder.path().join("superseded").join(kind);
        fs::create_dir_all(&old).unwrap();
        fs::copy(&files(&folder, kind)[3], old.join("000001-000001.parquet")).unwrap();
    }
    let held = wait_for(&books, folder.path(), DAY).unwrap();
    assert_eq!(answers(&world, &mut books, &ids).unwrap(), before);
    while held.merge(&|_| true).unwrap() {}
    assert_eq!(files(&folder, "superseded/keys").len(), 17, "nor is it overwritten itself");
}

#[test]
fn a_reader_whose_replica_lacks_a_merge_finds_the_files_that_it_lists() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let mut books = Books::in_sqlite(&world);
    let ids = before_a_merge(&mut world, &mut books, &folder);
    let (before, copy) = (answers(&world, &mut books, &ids).unwrap(), folder.path().join("replica"));
    ridgeline_archive::restore(books.location.to_string().as_ref(), &copy, world.genesis.network).unwrap();
    while wait_for(&books, folder.path(), DAY).unwrap().merge(&|_| true).unwrap() {}

    let mut replica = Books::at(ridgeline_archive::Location::Local(copy), &world);
    assert_eq!(answers(&world, &mut replica, &ids).unwrap(), before);
}

fn flip_a_bit(file: &std::path::Path) {
    let mut bytes = fs::read(file).unwrap();
    bytes[40] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[test]
fn no_row_is_dropped_for_a_file_that_was_damaged_after_it_was_listed() {
    in_both_databases(|mut world, mut books| {
        let folder = TempDir::new().unwrap();
        live(&mut world, &mut books);
        export(&books, folder.path(), 1).unwrap();
        flip_a_bit(&files(&folder, "debits")[0]);
        assert!(matches!(export(&books, folder.path(), 1), Err(Error::File { .. })));
        assert_rows(&books, "ids WHERE length(id) = 32", 8);
    });
}

#[test]
fn no_file_is_deleted_for_a_merged_one_that_is_damaged() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let mut books = Books::in_sqlite(&world);
    before_a_merge(&mut world, &mut books, &folder);
    while wait_for(&books, folder.path(), DAY).unwrap().merge(&|_| true).unwrap() {}
    flip_a_bit(&files(&folder, "blocks")[0]);
    assert!(matches!(export(&books, folder.path(), 0), Err(Error::File { .. })));
    assert_eq!(KINDS.map(|kind| files(&folder, &format!("superseded/{kind}")).len()), [16; 5]);
}

#[test]
fn archives_without_keys_do_not_share_a_folder() {
    in_both_databases(|world, books| {
        let (folder, other) = (TempDir::new().unwrap(), Books::in_sqlite(&world));
        let unnamed = format!("network {}, archive without a key\n", world.genesis.network);
        for owner in [None, Some(unnamed), None] {
            wait_for(&books, folder.path(), DAY).unwrap();
            owner.into_iter().for_each(|text| fs::write(folder.path().join("owner"), text).unwrap());
            let taken = wait_for(&other, folder.path(), DAY).map(drop);
            assert!(matches!(&taken, Err(Error::Setup(why)) if why.contains("a folder of its own")), "{taken:?}");
        }
    });
}

#[test]
fn an_archive_does_not_count_the_files_in_anothers_folder_as_its_own() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let (mut books, network) = (Books::in_sqlite(&world), world.genesis.network);
    live(&mut world, &mut books);
    export(&books, folder.path(), 2).unwrap();
    fs::write(folder.path().join("owner"), format!("network {network}, archive {}\n", address(1).0)).unwrap();
    let check = |key| housekeeper(&books, folder.path(), DAY).require_own_files(network, address(key).0);
    assert_eq!(check(1), Ok(()));
    assert!(matches!(check(2), Err(Error::Setup(why)) if why.contains("another archive's folder")));
}

#[test]
fn a_database_that_has_dropped_rows_of_which_it_lists_no_files_gives_no_answer() {
    in_both_databases(|_, books| {
        books.execute("UPDATE catalog SET purged = 1");
        assert!(matches!(books.archive.progress(), Err(Error::Damaged(why)) if why.contains("dropped partition 0")));
    });
}
