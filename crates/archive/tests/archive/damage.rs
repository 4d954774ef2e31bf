//! SQLite keeps no checksums, so a disk can change a database and leave it readable.

use crate::world::*;
use client::ReadToken;
use protocol::{Time, TransferId, fixtures};
use ridgeline_archive::{Absence, Archive, Location};
use std::fs;
use std::time::Duration;

/// An archive of paid fares, all past their grace, whose index by id is one page.
struct Copied {
    world: World,
    fares: Vec<(TransferId, Time)>,
    bytes: Vec<u8>,
    /// Where that page begins, and its length.
    index: (usize, usize),
}

impl Copied {
    fn new() -> Self {
        let mut world = World::new();
        let mut books = Books::in_sqlite(&world);
        let (payer, payee) = (world.wallet_in(SHARDS[0]), world.wallet_in(SHARDS[1]));
        let paid = (1..=7).map(|amount| world.pay(payer, payee, amount, ""));
        let fares = paid.map(|it| (it.settlement.id, it.transfer.expiry)).collect();
        world.live(Duration::from_secs(300));
        books.catch_up(&world, SHARDS);

        let folder = tempfile::TempDir::new().unwrap();
        let file = folder.path().join("copy.sqlite");
        let original = rusqlite::Connection::open(books.location.to_string()).unwrap();
        original.execute("VACUUM INTO ?1", [file.to_str().unwrap()]).unwrap();
        let copy = rusqlite::Connection::open(&file).unwrap();
        let number = |query| copy.query_row(query, [], |row| row.get::<_, u32>(0)).unwrap() as usize;
        let page = number("SELECT rootpage FROM sqlite_schema WHERE name = 'transfers_by_id'");
        let length = number("PRAGMA page_size");
        Self { world, fares, bytes: fs::read(&file).unwrap(), index: ((page - 1) * length, length) }
    }

    /// Returns how many fares it finds. Of the others it must say nothing.
    fn look_up_all(&self, place: usize, flip: u8) -> usize {
        let folder = tempfile::TempDir::new().unwrap();
        let (file, mut bytes) = (folder.path().join("damaged.sqlite"), self.bytes.clone());
        bytes[self.index.0 + place] ^= flip;
        fs::write(&file, bytes).unwrap();
        let archive = Archive::new(Location::Sqlite(file), self.world.genesis.clone());
        let is_found = |&&(id, expiry): &&(TransferId, Time)| {
            let Ok(answer) = archive.transfer(id, Absence::Expired(expiry), &ReadToken::default()) else {
                return false;
            };
            let found =
                answer.unwrap_or_else(|| panic!("a paid fare was never executed, after {flip} at byte {place}"));
            assert_eq!(found.transfer.id(), id, "it found another fare, after {flip} at byte {place}");
            true
        };
        self.fares.iter().filter(is_found).count()
    }
}

#[test]
fn a_flipped_bit_in_an_entry_of_the_index_denies_no_paid_fare() {
    let copied = Copied::new();
    let (start, length) = copied.index;
    assert_eq!(copied.look_up_all(0, 0), copied.fares.len());
    // The page's header says where its entries begin.
    let first = u16::from_be_bytes([copied.bytes[start + 5], copied.bytes[start + 6]]).into();
    assert!(length - first > 32 * copied.fares.len());
    for place in first..length {
        for flip in [1, 128] {
            copied.look_up_all(place, flip);
        }
    }
}

#[test]
fn an_index_that_has_lost_an_entry_denies_no_paid_fare() {
    let copied = Copied::new();
    // The count of the page's entries falls from 7 to 6.
    assert_eq!(copied.bytes[copied.index.0 + 4], 7);
    fixtures::expected_failure("clients-x33", "a paid fare was never executed", || _ = copied.look_up_all(4, 1));
}
