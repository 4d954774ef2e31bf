//! New databases have page checksums. Old ones without them open, and are told how to get them.

use crate::world::*;
use client::ReadToken;
use protocol::fixtures;
use ridgeline_archive::fixtures::Postgres;
use ridgeline_archive::{Archive, Cursor, Database, Direction, Error, Location, restore};
use std::fs;
use std::path::Path;
use tempfile::TempDir;

pub const PAGE_BYTES: usize = 4096;

pub fn sqlite(file: &Path) -> Location {
    Location::Local(file.into())
}

/// Two fares from the first wallet to the second. Returns the archive's warning.
pub fn write(location: Location) -> (World, Option<String>) {
    let mut world = World::new();
    let mut books = Books::at(location, &world);
    [5, 7].into_iter().for_each(|amount| drop(world.pay(0, 1, amount, "fare")));
    world.deliver();
    books.catch_up(&world, SHARDS);
    (world, books.database.warning().unwrap())
}

/// They hold times, and rest on an index, neither of which anything but a checksum guards.
pub fn lists(world: &World, location: Location) -> Result<String, Error> {
    let (archive, none) = (Archive::new(location, world.genesis.clone()), ReadToken::default());
    let history = archive.history(fixtures::address(1), Cursor::END, 9, &none)?;
    let search = archive.by_reference(fixtures::address(1), &"fare".parse().unwrap(), Cursor::END, 9, &none)?;
    assert_eq!((history.items.len(), search.items.len()), (2, 2));
    Ok(format!("{history:?} {search:?}"))
}

fn assert_every_flip_is_noticed(world: &World, file: &Path) {
    let (sound, truth) = (fs::read(file).unwrap(), lists(world, sqlite(file)).unwrap());
    let damaged = file.with_file_name("damaged.sqlite");
    for table in ["movements", "transfers", "transfers_by_reference", "streams"] {
        let query = "SELECT rootpage FROM sqlite_schema WHERE name = ?";
        let page: u32 = rusqlite::Connection::open(file).unwrap().query_row(query, [table], |row| row.get(0)).unwrap();
        for place in (0..12).chain((PAGE_BYTES - 200..PAGE_BYTES).step_by(7)) {
            let mut bytes = sound.clone();
            bytes[(page as usize - 1) * PAGE_BYTES + place] ^= 1;
            fs::write(&damaged, bytes).unwrap();
            let answer = lists(world, sqlite(&damaged));
            let is_unread = table == "streams" && world.holder(0) == world.holder(1) && answer == Ok(truth.clone());
            let is_noticed = matches!(&answer, Err(Error::Damaged(why)) if why.contains("checksum"));
            assert!(is_noticed || is_unread, "{answer:?} after a flip at byte {place} of {table}");
        }
    }
}

#[test]
fn a_flipped_bit_in_a_new_sqlite_file_is_noticed() {
    let folder = TempDir::new().unwrap();
    let file = folder.path().join("archive.sqlite");
    let (world, warning) = write(sqlite(&file));
    assert_eq!(warning, None);
    assert_every_flip_is_noticed(&world, &file);
}

#[test]
fn a_zeroed_sector_is_noticed_though_it_held_the_pages_checksum() {
    let folder = TempDir::new().unwrap();
    let [file, damaged] = ["archive", "damaged"].map(|name| folder.path().join(name));
    let mut world = World::new();
    let orders = Vec::from_iter((0..100).map(|number| format!("order-{number}")));
    orders.iter().for_each(|order| drop(world.pay(0, 1, 1, order)));
    Books::at(sqlite(&file), &world).catch_up(&world, SHARDS);
    let sound = fs::read(&file).unwrap();
    for (end, length) in (PAGE_BYTES..=sound.len()).step_by(PAGE_BYTES).flat_map(|end| [(end, 512), (end, 3584)]) {
        let mut bytes = sound.clone();
        bytes[end - length..end].fill(0);
        fs::write(&damaged, bytes).unwrap();
        let (archive, none) = (Archive::new(sqlite(&damaged), world.genesis.clone()), ReadToken::default());
        for order in &orders {
            let page = archive.by_reference(fixtures::address(1), &order.parse().unwrap(), Cursor::END, 9, &none);
            let found = page.map(|it| it.items.len());
            assert!(matches!(found, Ok(1) | Err(Error::Damaged(_))), "{found:?} of {order} with zeros before {end}");
        }
    }
}

#[test]
fn a_sqlite_file_without_checksums_opens_and_gets_them_as_it_is_told() {
    let folder = TempDir::new().unwrap();
    let file = folder.path().join("archive.sqlite");
    rusqlite::Connection::open(&file).unwrap().execute_batch("PRAGMA journal_mode = WAL").unwrap();
    let (world, warning) = write(sqlite(&file));
    assert!(warning.unwrap().contains("ridgeline restore-archive"));
    let before = lists(&world, sqlite(&file)).unwrap();

    restore(&file, &file, world.genesis.network).unwrap();

    assert_eq!(lists(&world, sqlite(&file)), Ok(before));
    assert_eq!(Database::for_writing(sqlite(&file), world.genesis.network).unwrap().warning(), Ok(None));
    assert_every_flip_is_noticed(&world, &file);
}

/// Whoever opens a database last moves its log into it, and SQLite's own tools know nothing of our checksums.
#[test]
fn a_file_that_other_programs_have_read_or_backed_up_is_sound() {
    let folder = TempDir::new().unwrap();
    let [file, crashed, backup] = ["archive", "crashed", "backup"].map(|name| folder.path().join(name));
    let (mut world, _) = write(sqlite(&file));
    let mut books = Books::at(sqlite(&file), &world);
    world.pay(2, 3, 1, "");
    books.catch_up(&world, SHARDS);
    let truth = lists(&world, sqlite(&file));
    fs::copy(&file, &crashed).unwrap();
    fs::copy(folder.path().join("archive-wal"), folder.path().join("crashed-wal")).unwrap();

    rusqlite::Connection::open(&crashed).unwrap().execute("VACUUM INTO ?", [backup.to_str()]).unwrap();

    assert!(truth.is_ok() && !folder.path().join("crashed-wal").exists());
    assert_eq!([crashed, backup].map(|it| lists(&world, sqlite(&it))), [truth.clone(), truth]);
}

/// Those have no checksums, and many end in zeros once rows have been deleted.
#[test]
fn no_page_that_another_program_has_moved_out_of_the_log_is_taken_for_damaged() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let mut books = Books::in_sqlite(&world);
    for round in 0..6 {
        match round % 3 {
            0 => drop(crate::files::live(&mut world, &mut books)),
            1 if round == 1 => drop(crate::large_accounts::trade(&mut world, &mut books)),
            _ => crate::files::export(&books, &folder.path().join("files"), 2).unwrap(),
        }
        SHARDS.into_iter().for_each(|shard| books.scribe(shard).checkpoint().unwrap());
        let crashed = folder.path().join(round.to_string());
        for suffix in ["", "-wal"] {
            fs::copy(format!("{}{suffix}", books.location), format!("{}{suffix}", crashed.display())).unwrap();
        }
        rusqlite::Connection::open(&crashed).unwrap().execute_batch("PRAGMA wal_checkpoint").unwrap();
        restore(&crashed, &crashed, world.genesis.network).unwrap();
    }
}

#[test]
fn a_file_that_another_program_has_written_to_is_mended_as_the_manual_says() {
    let folder = TempDir::new().unwrap();
    let file = folder.path().join("archive.sqlite");
    let (world, _) = write(sqlite(&file));
    let truth = lists(&world, sqlite(&file)).unwrap();
    let run = |statement| rusqlite::Connection::open(&file).unwrap().execute_batch(statement).unwrap();

    run("CREATE TEMP TABLE kept AS SELECT * FROM movements ORDER BY amount DESC;
         DELETE FROM movements; INSERT INTO movements SELECT * FROM kept");
    assert!(lists(&world, sqlite(&file)).unwrap_err().to_string().contains("docs/archive.md"));
    run("VACUUM");
    restore(&file, &file, world.genesis.network).unwrap();

    assert_eq!(lists(&world, sqlite(&file)), Ok(truth));
    assert_every_flip_is_noticed(&world, &file);
}

#[test]
fn postgres_without_checksums_keeps_its_archive_and_gets_no_new_one() {
    let server = Postgres::start();
    let (world, warning) = write(server.location());
    assert_eq!(warning, None);
    let open = || Database::for_writing(server.location(), world.genesis.network);

    server.turn_off_checksums();
    assert!(open().unwrap().warning().unwrap().unwrap().contains("pg_checksums --enable"));
    lists(&world, server.location()).unwrap();

    server.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    assert!(matches!(open(), Err(Error::Unfit(why)) if why.contains("initdb --data-checksums")));
}

#[test]
fn a_flipped_bit_in_the_log_is_noticed() {
    use std::os::unix::fs::FileExt;
    let mut world = World::new();
    let mut books = Books::in_sqlite(&world);
    [5, 7].into_iter().for_each(|amount| drop(world.pay(0, 1, amount, "fare")));
    world.deliver();
    books.catch_up(&world, SHARDS);
    let (truth, path) = (lists(&world, books.location.clone()).unwrap(), format!("{}-wal", books.location));
    let (sound, log) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(path).unwrap());
    let ends = (32..=sound.len()).step_by(24 + PAGE_BYTES).skip(1);
    for place in ends.flat_map(|end| (end - 40..end - 4).step_by(5)) {
        log.write_all_at(&[sound[place] ^ 1], place as u64).unwrap();
        let answer = lists(&world, books.location.clone());
        assert!(answer.as_ref() == Ok(&truth) || matches!(answer, Err(Error::Damaged(_))), "{answer:?} at {place}");
        log.write_all_at(&[sound[place]], place as u64).unwrap();
    }
}

#[test]
fn a_transaction_that_outgrows_its_cache_is_not_taken_for_damage() {
    let mut world = World::new();
    let mut books = Books::in_sqlite(&world);
    ridgeline_archive::fixtures::shrink_cache(&books.database);
    let shop = crate::large_accounts::trade(&mut world, &mut books);
    books.statement(shop, FIRST_DAY).unwrap();
}

/// The page of each of those tables or indexes is as it was before `live`.
fn lose_writes(folder: &TempDir, names: &[&str], live: impl Fn(&mut World)) -> Archive {
    let file = folder.path().join(names[0]);
    let ((mut world, _), older) = (write(sqlite(&file)), fs::read(&file).unwrap());
    live(&mut world);
    Books::at(sqlite(&file), &world).catch_up(&world, SHARDS);
    let query = "SELECT rootpage FROM sqlite_schema WHERE name = ?";
    let mut bytes = fs::read(&file).unwrap();
    for name in names {
        let page: u32 = rusqlite::Connection::open(&file).unwrap().query_row(query, [name], |row| row.get(0)).unwrap();
        let end = page as usize * PAGE_BYTES;
        bytes[end - PAGE_BYTES..end].copy_from_slice(&older[end - PAGE_BYTES..end]);
    }
    fs::write(&file, bytes).unwrap();
    Archive::new(sqlite(&file), world.genesis.clone())
}

#[test]
fn a_write_that_the_disk_has_lost_hides_no_order() {
    let (folder, order) = (TempDir::new().unwrap(), "order".parse().unwrap());
    for (index, wallet, side) in
        [("transfers_by_reference", 1, Direction::Credit), ("transfers_by_payer", 0, Direction::Debit)]
    {
        let archive = lose_writes(&folder, &[index], |world| drop(world.pay(0, 1, 9, "order")));
        let found = archive.search((fixtures::address(wallet), side), &order, Cursor::END, 9, &ReadToken::default());
        assert!(matches!(found, Err(Error::Damaged(_))), "the order is hidden: {found:?}");
    }
}

#[test]
fn two_writes_that_the_disk_has_lost_hide_no_order() {
    let (folder, order) = (TempDir::new().unwrap(), "order".parse().unwrap());
    let archive = lose_writes(&folder, &["transfers_by_reference", "ids"], |world| drop(world.pay(0, 1, 9, "order")));
    let found = archive.by_reference(fixtures::address(1), &order, Cursor::END, 9, &ReadToken::default());
    fixtures::expected_failure("K20", "the order is hidden", || {
        assert!(!found.is_ok_and(|page| page.items.is_empty()), "the order is hidden");
    });
}

#[test]
fn a_write_that_the_disk_has_lost_hides_no_movements_that_cancel_out() {
    let folder = TempDir::new().unwrap();
    let archive = lose_writes(&folder, &["movements"], |world| drop(world.pay(0, 0, 9, "")));
    let found = archive.history(fixtures::address(0), Cursor::END, 9, &ReadToken::default());
    assert!(matches!(found, Err(Error::Damaged(_))), "{found:?}");
}

/// Its indexes say nothing of a row whose page is as it was before.
#[test]
fn rows_that_postgres_has_lost_hide_no_order_and_no_movements_that_cancel_out() {
    let (server, mut world) = (Postgres::start(), World::new());
    let mut books = Books::at(server.location(), &world);
    [8, 9, 7].into_iter().for_each(|amount| drop(world.pay(0, 0, amount, "order")));
    books.catch_up(&world, SHARDS);
    server.execute("DELETE FROM transfers WHERE amount = 9; DELETE FROM movements WHERE amount = 9");
    let (account, none) = (fixtures::address(0), ReadToken::default());
    for limit in [2, 9] {
        let orders = books.archive.by_reference(account, &"order".parse().unwrap(), Cursor::END, limit, &none);
        let history = books.archive.history(account, Cursor::END, limit + 1, &none);
        assert!(
            matches!((&orders, &history), (Err(Error::Damaged(_)), Err(Error::Damaged(_)))),
            "{orders:?} {history:?}"
        );
    }
}

#[test]
fn a_file_that_sqlite3_has_analyzed_or_indexed_is_sound_and_still_guarded() {
    let folder = TempDir::new().unwrap();
    let file = folder.path().join("archive.sqlite");
    let (mut world, _) = write(sqlite(&file));
    for statement in
        ["ANALYZE", "CREATE INDEX by_amount ON transfers (amount)", "ANALYZE", "ANALYZE", "DROP INDEX by_amount"]
    {
        let mut books = Books::at(sqlite(&file), &world);
        world.pay(2, 3, 1, "");
        books.catch_up(&world, SHARDS);
        // That frees the pages of the last ones.
        SHARDS.into_iter().for_each(|shard| books.scribe(shard).checkpoint().unwrap());
        drop(books);
        let truth = lists(&world, sqlite(&file)).unwrap();
        rusqlite::Connection::open(&file).unwrap().execute_batch(statement).unwrap();
        assert_eq!(lists(&world, sqlite(&file)), Ok(truth), "after {statement}");
        restore(&file, &folder.path().join("copy"), world.genesis.network).unwrap();
    }
    assert_every_flip_is_noticed(&world, &file);
}

#[test]
fn a_flipped_bit_in_a_crashed_archives_log_does_not_shorten_an_export() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let mut books = Books::in_sqlite(&world);
    let path = format!("{}-wal", books.location);
    let place = fs::read(&path).unwrap().len() + 1000;
    world.pay(0, 1, 5, "");
    world.deliver();
    books.catch_up(&world, SHARDS);
    let [sound, mut flipped, mut salted] = [(); 3].map(|()| fs::read(&path).unwrap());
    flipped[place] ^= 1;
    salted[17] ^= 1;
    for (name, log) in
        [("sound", &sound[..]), ("torn", &sound[..sound.len() - 100]), ("flipped", &flipped), ("flipped-salt", &salted)]
    {
        let crashed = folder.path().join(name);
        fs::copy(books.location.to_string(), &crashed).unwrap();
        fs::write(folder.path().join(format!("{name}-wal")), log).unwrap();
        let replay = Archive::new(sqlite(&crashed), world.genesis.clone()).replay().map(drop);
        assert_eq!(replay.is_err(), name.starts_with("flipped"), "{name}: {replay:?}");
    }
    let copy = folder.path().join("copy");
    restore(&folder.path().join("flipped"), &copy, world.genesis.network).unwrap();
    assert!(Archive::new(sqlite(&copy), world.genesis.clone()).replay().is_ok());
}

#[test]
fn pages_that_sqlite3_has_restored_through_the_log_do_not_keep_their_old_checksums() {
    let folder = TempDir::new().unwrap();
    let [file, crashed] = ["file", "crashed"].map(|it| folder.path().join(it));
    let (mut world, _) = write(sqlite(&file));
    // As `.restore` does, this puts a page into the log just as it lies in a file.
    let restorer = rusqlite::Connection::open(&file).unwrap();
    restorer.execute_batch(&"UPDATE shards SET seal = ~seal;".repeat(2)).unwrap();
    let mut books = Books::at(sqlite(&file), &world);
    world.pay(2, 3, 9, "");
    world.deliver();
    books.catch_up(&world, SHARDS);
    let truth = lists(&world, sqlite(&file)).unwrap();
    for suffix in ["", "-wal"] {
        fs::copy(format!("{}{suffix}", file.display()), format!("{}{suffix}", crashed.display())).unwrap();
    }
    // As it closes, it moves the log into the file.
    rusqlite::Connection::open(&crashed).unwrap().execute_batch("SELECT count(*) FROM sqlite_schema").unwrap();
    assert_eq!(lists(&world, sqlite(&crashed)), Ok(truth));
}
