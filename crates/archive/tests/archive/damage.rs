//! A database need not have page checksums, and they miss a lost write. So a disk can change a database and leave it readable.

use crate::world::*;
use client::ReadToken;
use protocol::{Time, TransferId, fixtures};
use ridgeline_archive::fixtures::Postgres;
use ridgeline_archive::{Absence, Archive, Cursor, Database, Error, Indexer, Location, calendar};
use std::fs;
use std::time::Duration;

type Fare = (TransferId, Time);

/// Paid fares, all past their grace and archived.
fn pay(count: u64, world: &mut World, books: &mut Books) -> Vec<Fare> {
    let (payer, payee) = (world.wallet_in(SHARDS[0]), world.wallet_in(SHARDS[1]));
    let paid = (1..=count).map(|amount| world.pay(payer, payee, amount, ""));
    let fares = paid.map(|it| (it.settlement.id, it.transfer.expiry)).collect();
    world.live(Duration::from_secs(300));
    books.catch_up(world, SHARDS);
    fares
}

fn find(archive: &Archive, (id, expiry): Fare) -> Result<Option<TransferId>, Error> {
    Ok(archive.transfer(id, Absence::Expired(expiry), &ReadToken::default())?.map(|it| it.transfer.id()))
}

fn open(books: &Books) -> rusqlite::Connection {
    rusqlite::Connection::open(books.location.to_string()).unwrap()
}

/// The file, with all that its log held. The pages that get there in this way have no checksums.
fn bytes_of(books: &Books) -> Vec<u8> {
    let is_busy: bool = open(books).query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0)).unwrap();
    assert!(!is_busy);
    fs::read(books.location.to_string()).unwrap()
}

/// Where in the file a table or an index is, if it is one page.
fn page_of(books: &Books, name: &str) -> std::ops::Range<usize> {
    let number = |query: &str| open(books).query_row(query, [], |row| row.get::<_, u32>(0)).unwrap() as usize;
    let page = number(&format!("SELECT rootpage FROM sqlite_schema WHERE name = '{name}'"));
    let length = number("PRAGMA page_size");
    (page - 1) * length..page * length
}

/// Returns how many fares a database of these bytes finds. Of the others it must say nothing.
fn look_up_all(world: &World, fares: &[Fare], bytes: &[u8], harm: &str) -> usize {
    let folder = tempfile::TempDir::new().unwrap();
    let file = folder.path().join("damaged.sqlite");
    fs::write(&file, bytes).unwrap();
    let archive = Archive::new(Location::Local(file), world.genesis.clone());
    let is_found = |&&fare: &&Fare| {
        let Ok(answer) = find(&archive, fare) else { return false };
        let found = answer.unwrap_or_else(|| panic!("a paid fare was never executed, after {harm}"));
        assert_eq!(found, fare.0, "it found another fare, after {harm}");
        true
    };
    fares.iter().filter(is_found).count()
}

#[test]
fn a_flipped_bit_in_the_transfers_or_their_indexes_denies_no_paid_fare() {
    let mut world = World::new();
    let mut books = Books::in_sqlite(&world);
    let fares = pay(7, &mut world, &mut books);
    let sound = bytes_of(&books);
    assert_eq!(look_up_all(&world, &fares, &sound, "nothing"), fares.len());
    for name in ["transfers_by_id", "transfers", "ids"] {
        // A page has a header of 8 bytes, which counts its entries and says where they begin, and then 2 for each entry.
        let page = page_of(&books, name);
        let entries = if name == "ids" { 2 * fares.len() } else { fares.len() };
        assert_eq!(usize::from(sound[page.start + 4]), entries);
        let first = usize::from(u16::from_be_bytes([sound[page.start + 5], sound[page.start + 6]]));
        assert!(page.len() - first > 32 * fares.len());
        // A row of `transfers` is long, and these bytes hold the whole of one.
        let first = if name == "transfers" { page.len() - 400 } else { first };
        for place in (0..8 + 2 * entries).chain(first..page.len()) {
            for flip in [1, 128] {
                let mut bytes = sound.clone();
                bytes[page.start + place] ^= flip;
                look_up_all(&world, &fares, &bytes, &format!("{flip} at byte {place} of {name}"));
            }
        }
    }
}

/// The page is as it was before the last fares, and so sound in itself.
#[test]
fn a_write_that_the_disk_has_lost_denies_no_paid_fare() {
    let mut world = World::new();
    let mut books = Books::in_sqlite(&world);
    let mut fares = pay(3, &mut world, &mut books);
    let before = bytes_of(&books);
    fares.extend(pay(2, &mut world, &mut books));
    for (name, found) in [("transfers_by_id", 3), ("transfers", 3), ("ids", 5)] {
        let (page, mut bytes) = (page_of(&books, name), bytes_of(&books));
        bytes[page.clone()].copy_from_slice(&before[page]);
        assert_eq!(look_up_all(&world, &fares, &bytes, &format!("a lost write to {name}")), found);
    }
}

#[test]
fn a_row_that_postgres_has_lost_denies_no_paid_fare() {
    let (server, mut world) = (Postgres::start(), World::new());
    let mut books = Books::at(server.location(), &world);
    let fares = pay(2, &mut world, &mut books);

    server.execute("DELETE FROM transfers WHERE amount = 2");

    assert_eq!(find(&books.archive, fares[0]), Ok(Some(fares[0].0)));
    let lost = find(&books.archive, fares[1]);
    assert!(matches!(lost, Err(Error::Damaged(_))), "{lost:?}");
    assert_eq!(find(&books.archive, (TransferId([0; 32]), fares[1].1)), Ok(None));
}

/// Two archives write the same blocks, while a reader asks for the fare that comes next, and for one that never does.
#[test]
fn a_sound_database_is_never_called_damaged_while_it_is_written() {
    let (server, folder) = (Postgres::start(), tempfile::TempDir::new().unwrap());
    for location in [Location::Local(folder.path().join("archive.sqlite")), server.location()] {
        let mut world = World::new();
        let [mut books, mut standby] = [(); 2].map(|()| Books::at(location.clone(), &world));
        let closed = pay(1, &mut world, &mut books)[0].1;
        standby.catch_up(&world, SHARDS);
        let payer = world.wallet_in(SHARDS[0]);
        let ids: Vec<_> = (0..50).map(|_| world.pay(payer, payer, 1, "").settlement.id).collect();
        let (archive, world) = (books.archive.clone(), &world);
        std::thread::scope(|scope| {
            let writers = [&mut books, &mut standby].map(|books| {
                scope.spawn(move || {
                    let scribe = books.scribe(SHARDS[0]);
                    while let Some(run) = world.run_for(scribe, 1) {
                        take(scribe, run).unwrap();
                        // It may have waited too long for the other's lock. The next write brings this block too.
                        let written = scribe.write();
                        assert!(matches!(written, Ok(()) | Err(Error::Database(_))), "{written:?}");
                    }
                })
            });
            // With an expiry that is closed, a fare that is not written yet goes all the way to "not found".
            for &id in &ids {
                while find(&archive, (id, closed)).unwrap().is_none() && !writers.iter().all(|it| it.is_finished()) {
                    assert_eq!(find(&archive, (TransferId([0; 32]), closed)), Ok(None));
                }
            }
        });
        books.catch_up(world, SHARDS);
        ids.iter().for_each(|&id| assert_eq!(find(&archive, (id, closed)), Ok(Some(id))));
    }
}

#[test]
fn a_database_without_the_list_of_ids_is_refused_and_left_as_it_is() {
    let mut world = World::new();
    let mut books = Books::in_sqlite(&world);
    let fare = pay(1, &mut world, &mut books)[0];
    open(&books).execute_batch("DROP TABLE ids; UPDATE archive SET format = 2").unwrap();
    let before = bytes_of(&books);

    let read = find(&Archive::new(books.location.clone(), world.genesis.clone()), fare).map(drop);
    let written = Database::for_writing(books.location.clone(), world.genesis.network).map(drop);

    for refused in [read, written] {
        assert!(matches!(&refused, Err(Error::Unfit(why)) if why.contains("it has format 2")), "{refused:?}");
    }
    assert!(bytes_of(&books) == before);
}

/// A fare that is paid in the first shard, past its grace, and not archived.
fn pay_unseen(world: &mut World) -> Fare {
    let payer = world.wallet_in(SHARDS[0]);
    let paid = world.pay(payer, payer, 1, "");
    world.live(Duration::from_secs(300));
    (paid.settlement.id, paid.transfer.expiry)
}

fn pay_in_a_gap(world: &mut World, books: &mut Books) -> Fare {
    let fare = pay_unseen(world);
    books.skip(world, SHARDS[0]).unwrap();
    books.catch_up(world, SHARDS);
    assert!(matches!(find(&books.archive, fare), Err(Error::Gap { .. })));
    fare
}

/// Harms each byte that is in use in the table's page.
fn assert_no_flip_denies(world: &World, books: &Books, fare: Fare, name: &str) {
    let (sound, page) = (bytes_of(books), page_of(books, name));
    let entries = usize::from(sound[page.start + 4]);
    let first = usize::from(u16::from_be_bytes([sound[page.start + 5], sound[page.start + 6]]));
    assert!(entries > 0 && first < page.len());
    for place in (0..8 + 2 * entries).chain(first..page.len()) {
        for flip in [1, 128] {
            let mut bytes = sound.clone();
            bytes[page.start + place] ^= flip;
            look_up_all(world, &[fare], &bytes, &format!("{flip} at byte {place} of {name}"));
        }
    }
}

#[test]
fn a_database_that_has_lost_the_record_of_a_gap_denies_no_paid_fare() {
    let mut world = World::new();
    let mut books = Books::in_sqlite(&world);
    let before = bytes_of(&books);
    let fare = pay_in_a_gap(&mut world, &mut books);
    assert_no_flip_denies(&world, &books, fare, "gaps");

    let (page, mut bytes) = (page_of(&books, "gaps"), bytes_of(&books));
    bytes[page.clone()].copy_from_slice(&before[page]);
    look_up_all(&world, &[fare], &bytes, "a lost write to gaps");
}

#[test]
fn a_flipped_bit_in_how_far_a_shard_is_written_denies_no_fare_that_is_not_archived_yet() {
    let mut world = World::new();
    let mut books = Books::in_sqlite(&world);
    pay(1, &mut world, &mut books);
    let fare = pay_unseen(&mut world);
    books.catch_up(&world, [SHARDS[1], SHARDS[2]]);
    assert!(matches!(find(&books.archive, fare), Err(Error::Behind { .. })));
    assert_no_flip_denies(&world, &books, fare, "shards");
}

#[test]
fn damage_to_sealed_rows_is_reported_and_never_sealed_over() {
    for harm in [
        "DELETE FROM gaps WHERE from_height > 0",
        "DELETE FROM marks WHERE is_confirmed = 1",
        "UPDATE marks SET height = height + 1 WHERE is_confirmed = 0",
        "UPDATE shards SET retired = 1 WHERE shard = 0",
        "DELETE FROM shards WHERE shard = 0",
    ] {
        let (server, mut world) = (Postgres::start(), World::new());
        let mut books = Books::at(server.location(), &world);
        let fare = [(); 2].map(|()| pay_in_a_gap(&mut world, &mut books))[1];
        (0..2).for_each(|_| mark(&books.database).unwrap());
        server.execute(harm);

        world.live(Duration::from_secs(5));
        let scribe = books.scribe(SHARDS[0]);
        take(scribe, world.run_for(scribe, 1).unwrap()).unwrap();
        for refused in [scribe.write(), mark(&books.database), find(&books.archive, fare).map(drop)] {
            assert!(matches!(refused, Err(Error::Damaged(_))), "{refused:?} after {harm}");
        }
    }
}

/// Confirms the first shard's mark, and sets the next.
fn mark(database: &Database) -> Result<(), Error> {
    Indexer::mark(
        database,
        SHARDS[0],
        calendar::now() + Duration::from_secs(3600),
        (protocol::Height(u64::MAX), calendar::now()),
    )
}

/// An archive and its standby each write blocks, record gaps and set marks, while a reader asks.
#[test]
fn seals_hold_whatever_is_written_at_the_same_time() {
    let (server, folder) = (Postgres::start(), tempfile::TempDir::new().unwrap());
    for location in [Location::Local(folder.path().join("archive.sqlite")), server.location()] {
        let mut world = World::new();
        let mut both = [(); 2].map(|()| Books::at(location.clone(), &world));
        let step = |_| {
            world.block(SHARDS[0], []);
            world.clone()
        };
        let (worlds, archive) = (Vec::from_iter((0..60).map(step)), both[0].archive.clone());
        // Any of them may have waited too long for a lock, and a reader may be overtaken by a gap.
        let assert_sound = |result: Result<(), Error>| {
            assert!(matches!(result, Ok(()) | Err(Error::Database(_) | Error::Behind { .. })), "{result:?}");
        };
        let write = |books: &mut Books| {
            for (round, world) in worlds.iter().enumerate() {
                if round % 3 == 0 {
                    assert_sound(books.skip(world, SHARDS[0]));
                }
                let scribe = books.scribe(SHARDS[0]);
                world.run_for(scribe, worlds.len()).into_iter().for_each(|run| take(scribe, run).unwrap());
                assert_sound(scribe.write());
                assert_sound(mark(&books.database));
            }
        };
        std::thread::scope(|scope| {
            let writers = both.each_mut().map(|books| scope.spawn(|| write(books)));
            while !writers.iter().all(|it| it.is_finished()) {
                assert_sound(archive.progress().map(drop));
            }
        });
        assert!(archive.progress().unwrap()[0].height.0 > 0);
    }
}

/// The id is a hash of all these columns.
#[test]
fn a_list_shows_no_transfer_that_differs_from_its_id() {
    for harm in ["amount = 6", "payer = payee", "reference = x'73'", "nonce = zeroblob(length(nonce))"] {
        let mut world = World::new();
        let mut books = Books::in_sqlite(&world);
        let (payer, payee) = (world.wallet_in(SHARDS[0]), world.wallet_in(SHARDS[1]));
        world.pay(payer, payee, 7, "r");
        world.pass(DAY);
        world.deliver();
        books.catch_up(&world, SHARDS);
        let (archive, address, token) = (&books.archive, fixtures::address(payee), ReadToken::default());
        let search =
            |reference: &str| archive.by_reference(address, &reference.parse().unwrap(), Cursor::END, 9, &token);
        let lists = || {
            [
                books.history(payer, &token).map(drop),
                archive.feed(address, Cursor::START, 9).map(drop),
                books.statement(payee, FIRST_DAY).map(drop),
                search("r").and(search("s")).map(drop),
            ]
        };
        assert!(lists().iter().all(Result::is_ok), "{:?}", lists());

        open(&books).execute_batch(&format!("UPDATE transfers SET {harm}")).unwrap();

        assert!(lists().iter().all(|list| matches!(list, Err(Error::Damaged(_)))), "{:?} after {harm}", lists());
    }
}
