//! The real DuckDB runs the manual's query while days close and files merge.

use crate::files::{close_partition, export, live, wait_for};
use crate::world::*;
use ridgeline_archive::fixtures::DuckDb;
use ridgeline_archive::{Cursor, Direction, Indexer, calendar};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use tempfile::TempDir;

const EACH: &str = "SELECT lower(hex(payer)), shard, height, entry, amount FROM payments ORDER BY ALL";

/// From every account's own history, in the order of [`EACH`].
fn payments(books: &Books) -> Vec<String> {
    let feed = |wallet| books.archive.feed(protocol::fixtures::address(wallet), Cursor::START, 9_999).unwrap().items;
    let debits = (0..WALLETS).flat_map(feed).filter(|it| it.direction == Direction::Debit);
    let mut rows = Vec::from_iter(debits.map(|it| {
        let archived = it.transfer().unwrap();
        let (at, leg) = (archived.settlement.position, u64::from(archived.leg().unwrap_or(0)));
        (archived.transfer.payer.0.0, at.shard.0, at.height.0, leg << 32 | u64::from(at.index), it.amount.0)
    }));
    rows.sort();
    let hex = |payer: [u8; 32]| String::from_iter(payer.map(|byte| format!("{byte:02x}")));
    rows.into_iter()
        .map(|(payer, shard, height, entry, amount)| format!("{},{shard},{height},{entry},{amount}", hex(payer)))
        .collect()
}

#[test]
fn each_payment_is_in_the_views_once_while_days_close_and_files_merge() {
    let (mut world, duckdb, top) = (World::new(), DuckDb::install(), TempDir::new().unwrap());
    let (mut books, folder) = (Books::new(&world), &top.path().join("shard=9/it's [all] here"));
    let write = |books: &Books, grace| {
        assert_eq!(wait_for(books, folder, DAY).unwrap().write_views(grace, &|_| true), Ok(true))
    };
    write(&books, DAY);
    assert_eq!(duckdb.ask(folder, EACH), [""; 0]);

    // Of each moment so far. An answer may be of any since its query began.
    let (moments, is_done) = (Mutex::new(vec![Vec::new()]), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(SeqCst) {
                let began = moments.lock().unwrap().len().saturating_sub(2);
                let answer = duckdb.ask(folder, EACH);
                assert!(moments.lock().unwrap()[began..].contains(&answer));
            }
        });
        let lives = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            for round in 0..36 {
                live(&mut world, &mut books);
                for shard in SHARDS.repeat(2) {
                    let marked = (protocol::Height(u64::MAX), calendar::now());
                    Indexer::mark(&books.database, shard, calendar::now() + DAY, marked).unwrap();
                }
                match round % 4 {
                    1 => close_partition(&books, folder).unwrap(),
                    3 => export(&books, folder, if round == 7 { 1 } else { 99 }).unwrap(),
                    _ => {}
                }
                moments.lock().unwrap().push(payments(&books));
                write(&books, DAY);
                assert_eq!(duckdb.ask(folder, EACH), payments(&books));
            }
        }));
        is_done.store(true, SeqCst);
        lives.unwrap();
    });
    assert!(folder.join("debits/000000-000015.parquet").exists());

    // G2: no mark covers these yet.
    let certain = payments(&books);
    live(&mut world, &mut books);
    write(&books, Duration::ZERO);
    assert_eq!(duckdb.ask(folder, EACH), certain);
    assert_eq!(folder.join("listed").read_dir().unwrap().count(), 3 * 2 + 1);
    assert_eq!(duckdb.ask(folder, "SELECT count(*) FROM attempts WHERE outcome = 'declined'"), ["36"]);
    let manual = include_str!("../../../../docs/history.md");
    let query = manual.split_once("views.sql -c \"").unwrap().1.split_once('"').unwrap().0;
    assert_eq!(duckdb.ask(folder, query), [format!("{FIRST_DAY},{},{}", certain.len(), 36 * 18)]);
}
