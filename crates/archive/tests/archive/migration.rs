//! Databases that the release `054f3004` wrote, with what it answered from them. `stored/make_7.rs` tells their story.
//! The tests of `crates/cli` migrate those of the two releases before it.

use crate::questions::{AsBefore, ask_everything};
use crate::world::{DAY, take};
use client::ReadToken;
use protocol::wire::FinalRun;
use protocol::{Genesis, Height, NetworkId, ShardId, Time, TransferId, codec};
use ridgeline_archive::fixtures::Postgres;
use ridgeline_archive::record::Record;
use ridgeline_archive::{
    Absence, Archive, Database, Error, EventCursor, Folders, Housekeeper, Indexer, Keeping, Location, calendar,
};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;

pub struct Old {
    folder: TempDir,
    genesis: Arc<Genesis>,
    ids: Vec<TransferId>,
}

impl Old {
    pub fn unpack() -> Self {
        let (folder, stored) =
            (TempDir::new().unwrap(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/archives-7.tar.xz"));
        assert!(Command::new("tar").args(["-xf", stored]).current_dir(&folder).status().unwrap().success());
        let [genesis, ids] = ["genesis", "ids"].map(|name| fs::read(folder.path().join(name)).unwrap());
        Self { folder, genesis: Arc::new(codec::decode(&genesis).unwrap()), ids: codec::decode(&ids).unwrap() }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn sqlite(&self) -> Location {
        Location::Local(self.path("archive.sqlite"))
    }

    fn postgres(&self) -> Postgres {
        let server = Postgres::start();
        server.execute(&fs::read_to_string(self.path("postgres.sql")).unwrap());
        server
    }

    fn with_folders<T>(&self, files: Option<&Path>, work: impl FnOnce(Folders) -> T) -> T {
        let (location, record) =
            (self.sqlite(), Record::open(&self.path("archive.record"), self.genesis.network).unwrap());
        work(Folders { genesis: &self.genesis, record: &record, location: &location, files })
    }

    pub fn migrate(&self, source: &Location) -> Result<Database, Error> {
        let files = self.path(if *source == self.sqlite() { "sqlite-files" } else { "postgres-files" });
        self.with_folders(Some(&files), |folders| folders.migrate(source, &|_, _, _| ()))
    }

    fn open(&self) -> Result<Database, Error> {
        self.with_folders(None, |folders| folders.open_index(&|_, _, _| ()))
    }

    fn answers(&self) -> Vec<String> {
        // A statement's last line and a line of totals, each without a balance.
        let lines = |text: String| {
            let text = text.replace(",so far,0,0,,,,,\r", ",closing,0,0,,,,,\r");
            text.replace(",so far,,0,0,0,0,,\r", ",closing,,0,0,0,0,,\r")
        };
        let as_before = AsBefore { whole_since: |micros| micros - 1, lines };
        ask_everything(&Archive::new(self.sqlite(), self.genesis.clone()), &self.ids, as_before)
    }

    /// The questions whose answers are not what they were, with the new ones.
    fn differences(&self, name: &str) -> Vec<String> {
        let (before, now) = (fs::read_to_string(self.path(&format!("{name}.answers"))).unwrap(), self.answers());
        assert_eq!(before.lines().count(), now.len());
        before.lines().zip(now).filter(|(before, now)| before != now).map(|(_, now)| now).collect()
    }

    /// As another program would. It ends with the manual's way to remove the pages' checksums.
    fn change_sqlite(&self, statements: &str) {
        let connection = rusqlite::Connection::open(self.path("archive.sqlite")).unwrap();
        connection.execute_batch(&format!("{statements}; VACUUM")).unwrap();
    }

    #[track_caller]
    fn assert_refused(&self, source: &Location, words: &str) {
        let refusal = self.migrate(source).map(drop).unwrap_err().to_string();
        assert!(refusal.contains(words), "{refusal}");
        assert_eq!(self.with_folders(None, |folders| folders.is_migrated()), Ok(false));
        assert!(Archive::new(self.sqlite(), self.genesis.clone()).progress().is_err());
    }
}

const NONE: [&str; 0] = [];

#[test]
fn every_answer_is_the_same_after_a_migration_and_from_the_record_alone() {
    for name in ["sqlite", "postgres"] {
        let old = Old::unpack();
        let (server, before) =
            ((name == "postgres").then(|| old.postgres()), fs::read(old.path("archive.sqlite")).unwrap());
        let running = old.migrate(&server.as_ref().map_or(old.sqlite(), Postgres::location)).unwrap();
        assert_eq!(old.differences(name), NONE);
        assert!(fs::read(old.path("archive.sqlite")).unwrap() == before);

        drop((running, server));
        fs::remove_file(old.path("archive.sqlite")).unwrap();
        ["archive.index", "sqlite-files", "postgres-files"]
            .into_iter()
            .for_each(|it| fs::remove_dir_all(old.path(it)).unwrap());
        drop(old.open().unwrap());
        assert_eq!(old.differences(name), NONE);
    }
}

#[test]
fn the_feed_of_events_has_each_transfer_of_the_older_files_once_and_in_order() {
    let old = Old::unpack();
    let _running = old.migrate(&old.sqlite()).unwrap();
    let (archive, mut cursor, mut fed) =
        (Archive::new(old.sqlite(), old.genesis.clone()), EventCursor::Start, Vec::new());
    loop {
        let page = archive.events(&cursor, 2, true).unwrap();
        fed.extend(page.items.iter().map(|it| (it.settlement.position, it.id())));
        cursor = if page.has_more { page.next } else { break };
    }
    fed.sort_by_key(|(position, _)| position.shard);
    assert!(fed.is_sorted_by(|a, b| a.0 < b.0));
    let find = |id| archive.transfer(id, Absence::Expired(Time(0)), &ReadToken::default());
    let found = old.ids.iter().filter(|&&id| matches!(find(id), Ok(Some(_)) | Err(Error::IsOperation(_))));
    assert!(found.clone().count() > 10 && found.into_iter().all(|id| fed.iter().any(|it| it.1 == *id)), "{fed:?}");
}

#[test]
fn it_goes_on_from_its_checkpoints_and_its_rows_move_to_files_beside_the_older_ones() {
    let old = Old::unpack();
    let database = Arc::new(old.migrate(&old.sqlite()).unwrap());
    for run in codec::decode::<[FinalRun; 2]>(&fs::read(old.path("later-blocks")).unwrap()).unwrap() {
        let shard = run.blocks[0].header.shard;
        let mut indexer = Indexer::resume(database.clone(), old.genesis.clone(), shard).unwrap().unwrap();
        take(&mut indexer, run).and_then(|()| indexer.write()).unwrap();
    }
    for shard in [1, 2, 1, 2].map(ShardId) {
        Indexer::mark(&database, shard, calendar::now() + DAY, (Height(u64::MAX), calendar::now())).unwrap();
    }
    let found = old.differences("sqlite");
    assert!(found.iter().any(|it| it.starts_with(&format!("receipt {}", old.ids[old.ids.len() - 1]))), "{found:?}");
    assert!(!found.iter().any(|it| it.starts_with("statement") && !it.contains("2020-03-04")), "{found:?}");

    let (before, keeping) =
        (old.answers(), Keeping { partition_size: 1, files: None, keep: Duration::ZERO, retention: None });
    let housekeeper = Housekeeper::new(database, old.genesis.clone(), keeping, None).unwrap();
    let steps = [housekeeper.roll(), housekeeper.export(&|_| true), housekeeper.export(&|_| true)];
    let count = |folder| old.path(folder).read_dir().unwrap().count();
    assert_eq!(steps, [const { Ok(true) }; 3]);
    assert_eq!([count("sqlite-files/debits"), count("sqlite-files/migrated/debits")], [2, 3]);
    assert_eq!(old.answers(), before);

    // The earlier release moves away every file of its folders that it does not list, and writes others under those names.
    for kind in ["debits", "credits", "others", "blocks", "keys"] {
        fs::remove_dir_all(old.path("sqlite-files").join(kind)).unwrap();
    }
    assert_eq!(old.answers(), before);
    assert_eq!(housekeeper.write_views(Duration::ZERO, &|_| true), Ok(true));
    assert!(fs::read_to_string(old.path("sqlite-files/views.sql")).unwrap().contains("sqlite-files/migrated/listed/"));
}

/// One is migrated without `--files`. The other is an index that an earlier build has migrated, and whose files lie in that folder.
#[test]
fn an_archive_finds_its_files_whenever_the_earlier_releases_folder_is_named() {
    let keep_in = |old: &Old, database, folder| {
        let keeping = Keeping { files: Some(old.path(folder)), ..Keeping::default() };
        Housekeeper::new(Arc::new(database), old.genesis.clone(), keeping, None).map(drop)
    };
    let old = Old::unpack();
    let folder = old.path("sqlite-files");
    fs::remove_file(folder.join("owner")).and_then(|()| fs::write(folder.join("owner"), "")).unwrap();
    old.change_sqlite(&format!("UPDATE catalog SET folder = CAST('{}' AS BLOB)", folder.display()));
    let database = old.with_folders(None, |folders| folders.migrate(&old.sqlite(), &|_, _, _| ())).unwrap();
    assert_eq!(keep_in(&old, database, "sqlite-files"), Ok(()));
    assert!(folder.join("migrated/owner").exists());
    assert_eq!(old.differences("sqlite"), NONE);

    let old = Old::unpack();
    fs::remove_file(old.path("sqlite-files/owner")).unwrap();
    let database = old.migrate(&old.sqlite()).unwrap();
    fs::create_dir(old.path("sqlite-files/migrated")).unwrap();
    assert_eq!(keep_in(&old, database, "sqlite-files"), Ok(()));
    assert_eq!(old.differences("sqlite"), NONE);
}

/// The database has no state of an earlier day from which an index could begin.
#[test]
fn migrated_history_that_outlasts_the_limit_is_not_kept_in_silence() {
    let old = Old::unpack();
    let database = Arc::new(old.migrate(&old.sqlite()).unwrap());
    let delete_after = |span| {
        let retention = Some(ridgeline_archive::Retention::new(&old.genesis, span, None).unwrap());
        let keeping = Keeping { retention, ..Keeping::default() };
        let housekeeper = Housekeeper::new(database.clone(), old.genesis.clone(), keeping, None).unwrap();
        old.with_folders(None, |folders| housekeeper.delete_old(folders.record, &|_| true))
    };
    assert_eq!(delete_after(500 * DAY), Ok(()));
    let why = delete_after(DAY / 24).unwrap_err().to_string();
    assert!(why.contains("can go only as a whole"), "{why}");
    protocol::fixtures::expected_failure("f8-migration-x1", "it is kept", || {
        assert!(delete_after(DAY / 24).is_ok(), "it is kept")
    });
}

#[test]
fn a_database_that_has_lost_or_changed_a_row_is_refused_or_gives_no_wrong_answer() {
    let refused = [
        "DELETE FROM transfers WHERE outcome = 'declined'",
        // Only its entry among the ids is left, as in a release that kept no count.
        "DELETE FROM blocks WHERE (shard, height) IN (SELECT shard, height FROM transfers WHERE outcome = 'declined');
         UPDATE partition_shards SET transfers = transfers - 1 WHERE number = (SELECT exported FROM catalog)
            AND shard IN (SELECT shard FROM transfers WHERE outcome = 'declined');
         DELETE FROM transfers WHERE outcome = 'declined'",
        "DELETE FROM transfers WHERE amount = 3 AND operation IS NOT NULL",
        "UPDATE transfers SET amount = 8 WHERE amount = 7",
        "DELETE FROM blocks WHERE height = (SELECT max(height) FROM blocks)",
        // They cancel out.
        "DELETE FROM movements WHERE amount = 5",
        "DELETE FROM gaps",
        "DELETE FROM marks",
        "UPDATE shards SET height = height + 1",
        "DELETE FROM volumes WHERE first = 1",
        "DELETE FROM files WHERE kind = 'keys'",
        "UPDATE checkpoints SET bytes = x'00'",
    ];
    for harm in refused {
        let old = Old::unpack();
        old.change_sqlite(harm);
        old.assert_refused(&old.sqlite(), "damaged");
    }
    let noticed = ["DELETE FROM movements WHERE amount = 4", "UPDATE movements SET balance = 0 WHERE amount = 7"];
    for harm in
        ["SELECT 1", "DELETE FROM timeline", "UPDATE sums SET credit = 1", "DELETE FROM ids"].into_iter().chain(noticed)
    {
        let old = Old::unpack();
        old.change_sqlite(harm);
        drop(old.migrate(&old.sqlite()).unwrap());
        let found = old.differences("sqlite");
        assert_eq!(found.is_empty(), !noticed.contains(&harm), "{harm}: {found:?}");
    }
}

#[test]
fn a_flipped_bit_in_a_page_in_the_log_or_in_a_history_file_is_refused() {
    for (name, words) in [("archive.sqlite", "its page"), ("sqlite-files/keys/000000-000000.parquet", "its checksum")] {
        let old = Old::unpack();
        let mut bytes = fs::read(old.path(name)).unwrap();
        *bytes.iter_mut().nth_back(100).unwrap() ^= 1;
        fs::write(old.path(name), bytes).unwrap();
        old.assert_refused(&old.sqlite(), words);
    }
    let (old, other) = (Old::unpack(), Old::unpack());
    let writer = rusqlite::Connection::open(other.path("archive.sqlite")).unwrap();
    writer.execute_batch("DELETE FROM timeline; DELETE FROM sums").unwrap();
    let mut log = fs::read(other.path("archive.sqlite-wal")).unwrap();
    log[100] ^= 1;
    fs::write(old.path("archive.sqlite-wal"), log).unwrap();
    old.assert_refused(&old.sqlite(), "hides later blocks");
}

#[test]
fn a_copy_of_rows_that_the_record_has_lost_or_changed_gives_no_index() {
    let old = Old::unpack();
    drop(old.migrate(&old.sqlite()).unwrap());
    let kept =
        Command::new("find").arg(old.path("archive.record")).args(["-name", "migrated*"]).output().unwrap().stdout;
    let kept = Vec::from_iter(String::from_utf8(kept).unwrap().lines().map(PathBuf::from));
    assert_eq!(kept.len(), 12);
    for file in kept {
        let mut bytes = fs::read(&file).unwrap();
        let _ = fs::remove_dir_all(old.path("archive.index"));
        bytes[40] ^= 1;
        fs::remove_file(&file).and_then(|()| fs::write(&file, &bytes)).unwrap();
        assert!(matches!(old.open(), Err(Error::File { .. })), "{}", file.display());
        assert!(Archive::new(old.sqlite(), old.genesis.clone()).progress().is_err());
        bytes[40] ^= 1;
        fs::write(&file, bytes).unwrap();
    }
}

#[test]
fn one_that_is_in_use_too_new_or_of_another_network_is_refused() {
    let mut old = Old::unpack();
    let lock = File::create(old.path("archive.sqlite-lock")).unwrap();
    lock.lock_shared().unwrap();
    old.assert_refused(&old.sqlite(), "Stop that first");
    lock.unlock().unwrap();
    Arc::get_mut(&mut old.genesis).unwrap().network = NetworkId([9; _]);
    old.assert_refused(&old.sqlite(), "the archive of network");
    old.change_sqlite("UPDATE archive SET format = 12");
    old.assert_refused(&old.sqlite(), "it has format 12");
}

/// `pg_restore` makes the tables, fills them by their names' order, and makes the indexes last.
#[test]
fn so_is_one_whose_restore_has_not_ended_or_that_an_archive_still_writes_to() {
    let old = Old::unpack();
    let server = old.postgres();
    let tables = "shards owners owners_after_gaps forwards subtrees committees gaps checkpoints marks volumes files partition_shards \
                  transfers_2 blocks_3 movements_2";
    for table in tables.split_whitespace() {
        server.execute(&format!("CREATE TABLE dump AS TABLE {table}; DELETE FROM {table}"));
        old.assert_refused(&server.location(), "cannot use this archive");
        server.execute(&format!("INSERT INTO {table} TABLE dump; DROP TABLE dump"));
    }
    std::thread::scope(|scope| {
        let write_meanwhile = "BEGIN; LOCK TABLE files;
             DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP PERFORM pg_sleep(0.01); END LOOP; END $$;
             UPDATE shards SET height = height + 1; COMMIT";
        scope.spawn(|| server.execute(write_meanwhile));
        server.wait_until("EXISTS (SELECT FROM pg_locks WHERE relation = 'files'::regclass)");
        old.assert_refused(&server.location(), "Stop that first");
    });
    server.execute("ALTER TABLE marks DROP CONSTRAINT marks_pkey");
    old.assert_refused(&server.location(), "a restore is under way");
}
