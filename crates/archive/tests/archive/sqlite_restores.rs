//! SQLite's own `.restore` while a gateway has the file open. The backup's pages then stay in the log, just as they were.

use crate::checksums::{PAGE_BYTES, lists, sqlite, write};
use crate::world::*;
use client::ReadToken;
use protocol::fixtures::address;
use ridgeline_archive::{Archive, Cursor, Database, Error, restore};
use rusqlite::backup::Progress;
use rusqlite::{Connection, MAIN_DB};
use std::fs;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

/// A file without checksums, and one with them.
fn both_kinds(folder: &TempDir) -> (World, [PathBuf; 2]) {
    let [plain, summed] = ["plain", "summed"].map(|name| folder.path().join(name));
    Connection::open(&plain).unwrap().execute_batch("PRAGMA journal_mode = WAL").unwrap();
    let (world, _) = write(sqlite(&plain));
    restore(&plain, &summed, world.genesis.network).unwrap();
    (world, [plain, summed])
}

fn fares(archive: &Archive) -> Result<usize, Error> {
    Ok(archive.history(address(1), Cursor::END, 9, &ReadToken::default())?.items.len())
}

/// Returns the gateway's reader.
fn restore_under_a_reader(world: &World, backup: &Path, file: &Path) -> Archive {
    let reader = Archive::new(sqlite(file), world.genesis.clone());
    fares(&reader).unwrap();
    Connection::open(file).unwrap().restore(MAIN_DB, backup, None::<fn(Progress)>).unwrap();
    reader
}

fn pay_on(world: &mut World, file: &Path) -> Books {
    let mut books = Books::at(sqlite(file), world);
    world.pay(2, 3, 9, "");
    world.deliver();
    books.catch_up(world, SHARDS);
    books
}

#[test]
fn a_backup_without_checksums_gets_none_over_its_rows() {
    let folder = TempDir::new().unwrap();
    let (mut world, [backup, file]) = both_kinds(&folder);
    let reader = restore_under_a_reader(&world, &backup, &file);
    let books = pay_on(&mut world, &file);
    let truth = lists(&world, sqlite(&file)).unwrap();
    ridgeline_archive::fixtures::empty_log(&books.database);

    let check = Connection::open(&file).unwrap().query_row("PRAGMA integrity_check(1)", [], |row| row.get(0));
    assert_eq!(check, Ok("ok".to_owned()));
    assert_eq!((lists(&world, sqlite(&file)), fares(&reader)), (Ok(truth), Ok(2)));
}

#[test]
fn a_backup_with_checksums_keeps_no_stale_one_in_a_file_that_had_none() {
    let folder = TempDir::new().unwrap();
    let (mut world, [file, backup]) = both_kinds(&folder);
    let _reader = restore_under_a_reader(&world, &backup, &file);
    let books = pay_on(&mut world, &file);
    let truth = lists(&world, sqlite(&file)).unwrap();
    Connection::open(&file).unwrap().execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    drop(books);
    assert_eq!(lists(&world, sqlite(&file)), Ok(truth));
}

#[test]
fn a_damaged_page_of_a_backup_gets_no_new_checksum() {
    let folder = TempDir::new().unwrap();
    let (world, [_, file]) = both_kinds(&folder);
    let [sound, rotten, copy] = ["sound", "rotten", "copy"].map(|name| folder.path().join(name));
    let query = "SELECT rootpage FROM sqlite_schema WHERE name = 'movements'";
    let page: u32 = Connection::open(&file).unwrap().query_row(query, [], |row| row.get(0)).unwrap();
    // That leaves free pages of nothing but zeros.
    let freeing = "PRAGMA secure_delete = ON; CREATE TABLE spare AS SELECT zeroblob(20000); DROP TABLE spare";
    Connection::open(&file).unwrap().execute_batch(freeing).unwrap();
    drop(Database::for_writing(sqlite(&file), world.genesis.network).unwrap());
    let mut bytes = fs::read(&file).unwrap();
    assert!(bytes.chunks(PAGE_BYTES).any(|page| page == [0; PAGE_BYTES]));
    fs::write(&sound, &bytes).unwrap();
    bytes[page as usize * PAGE_BYTES - 6] ^= 1;
    fs::write(&rotten, bytes).unwrap();
    let network = world.genesis.network;
    let uses = || {
        let export = Archive::new(sqlite(&file), world.genesis.clone()).replay().err();
        [export, restore(&file, &copy, network).err(), Database::for_writing(sqlite(&file), network).err()]
    };

    let _reader = restore_under_a_reader(&world, &rotten, &file);
    assert!(uses().iter().all(|it| matches!(it, Some(Error::Damaged(_)))), "{:?}", uses());
    Connection::open(&file).unwrap().restore(MAIN_DB, &sound, None::<fn(Progress)>).unwrap();
    assert_eq!(uses(), [None, None, None]);
}

#[test]
fn a_gateway_serves_no_damaged_page_of_a_backup() {
    let folder = TempDir::new().unwrap();
    let (world, [_, file]) = both_kinds(&folder);
    let history = |archive: &Archive| {
        archive.history(address(1), Cursor::END, 9, &ReadToken::default()).map(|it| format!("{:?}", it.items))
    };
    let open = |file: &Path| Archive::new(sqlite(file), world.genesis.clone());
    let truth = history(&open(&file)).unwrap();
    let query = "SELECT rootpage, (SELECT max(time) FROM movements) FROM sqlite_schema WHERE name = 'movements'";
    let (page, time): (u32, i64) =
        Connection::open(&file).unwrap().query_row(query, [], |row| Ok((row.get(0)?, row.get(1)?))).unwrap();
    let (mut bytes, rotten) = (fs::read(&file).unwrap(), folder.path().join("rotten"));
    let rows = bytes.chunks_mut(PAGE_BYTES).nth(page as usize - 1).unwrap();
    for end in 8..=PAGE_BYTES {
        if rows[end - 8..end] == time.to_be_bytes() {
            rows[end - 1] ^= 1;
        }
    }
    fs::write(&rotten, bytes).unwrap();
    assert!(matches!(history(&open(&rotten)), Err(Error::Damaged(_))));

    let served = history(&restore_under_a_reader(&world, &rotten, &file));
    assert!(matches!(served, Err(Error::Damaged(_))), "it serves {served:?} for {truth}");
}
