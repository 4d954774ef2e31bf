//! The archive is killed, failed over or restored at each moment of a partition's move and of a merge. No fare may go missing.

use crate::files::{assert_rows, export, files, housekeeper, live};
use crate::world::*;
use client::ReadToken;
use protocol::TransferId;
use ridgeline_archive::fixtures::Postgres;
use ridgeline_archive::{Absence, Archive, Cursor, Error, Folder, Location, Movement, Pause, restore};
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;
use std::time::Duration;
use tempfile::TempDir;

type Step = fn(&Folder, Pause) -> Result<bool, Error>;

/// The 16th partition is written, its rows are dropped, the 16 are merged, and their files are cleared away.
const STEPS: [Step; 4] = [Folder::export, Folder::export, Folder::merge, Folder::merge];
/// A copy of the database in which that partition is still open. The others are named by the step that they come before.
const OPEN: &str = "open";

/// A step, and how many of its pauses have passed.
type Moment = (usize, usize);

struct Scene {
    world: World,
    server: Option<Postgres>,
    folder: TempDir,
    copies: TempDir,
    ids: Vec<TransferId>,
    truth: Vec<Vec<Movement>>,
    moments: Vec<Moment>,
}

impl Scene {
    fn new(server: Option<Postgres>) -> Self {
        server.iter().for_each(|it| it.execute("CREATE DATABASE live"));
        let [folder, copies] = [(); 2].map(|()| TempDir::new().unwrap());
        let mut scene =
            Self { world: World::new(), server, folder, copies, ids: vec![], truth: vec![], moments: vec![] };
        let mut books = scene.books();
        for partition in 0..17 {
            scene.ids.extend(live(&mut scene.world, &mut books));
            match partition {
                15 => scene.save(OPEN),
                16 => export(&books, scene.folder.path(), 0).unwrap(),
                _ => export(&books, scene.folder.path(), 2).unwrap(),
            }
        }
        scene.truth = scene.every_fare().unwrap();
        copy_folder(scene.folder.path(), &scene.copies.path().join("folder"));

        let (folder, moments) = (scene.take(&books, Duration::ZERO), Mutex::new(Vec::new()));
        for (index, step) in STEPS.iter().enumerate() {
            scene.save(&index.to_string());
            let listings = Mutex::new(Vec::new());
            let note = |_| {
                let listing = Command::new("find").arg(scene.folder.path()).output().unwrap().stdout;
                let mut listings = listings.lock().unwrap();
                // While a volume is written, most pauses are alike.
                if index == 1 || listings.iter().filter(|&it| *it == listing).count() < 2 {
                    moments.lock().unwrap().push((index, listings.len()));
                }
                listings.push(listing);
                true
            };
            step(&folder, &note).unwrap();
            moments.lock().unwrap().push((index, usize::MAX));
        }
        scene.moments = moments.into_inner().unwrap();
        scene
    }

    fn location(&self) -> Location {
        match &self.server {
            Some(server) => Location::Postgres(server.url().replace("@/postgres", "@/live")),
            None => Location::Local(self.copies.path().join("live")),
        }
    }

    fn books(&self) -> Books {
        Books::at(self.location(), &self.world)
    }

    fn take(&self, books: &Books, max_rewind: Duration) -> Folder {
        let housekeeper = housekeeper(books, self.folder.path(), Duration::ZERO).with_max_rewind(max_rewind);
        let mut tries = std::iter::repeat_with(|| housekeeper.take_folder(&books.location, &books.genesis, None));
        tries.find_map(Result::unwrap).unwrap()
    }

    fn save(&self, name: &str) {
        self.copy_database("live", name);
    }

    /// PostgreSQL's sessions end, and those who connect again find the copy, as after a failover.
    fn copy_database(&self, from: &str, to: &str) {
        let Some(server) = &self.server else {
            let [from, to] = [from, to].map(|it| self.copies.path().join(it));
            // A child of another test may hold a copy of the last lock, until it has begun its program.
            let mut tries = std::iter::repeat_with(|| restore(&from, &to, self.world.genesis.network));
            let is_in_use = |tried: &_| matches!(tried, Err(Error::Unfit(why)) if why.contains("in use"));
            tries.find(|it| !is_in_use(it)).unwrap().unwrap();
            return;
        };
        server.execute(&format!("DROP DATABASE IF EXISTS \"{to}\" WITH (FORCE)"));
        server.execute(&format!("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = '{from}'"));
        server.execute(&format!("CREATE DATABASE \"{to}\" TEMPLATE \"{from}\""));
    }

    /// From the beginning up to that moment. `fault` says whether the step goes on.
    fn play(&self, (last, pauses): Moment, max_rewind: Duration, fault: impl Fn() -> bool + Sync) -> (Books, Folder) {
        println!("in step {last}, after {pauses} pauses");
        self.copy_database("0", "live");
        copy_folder(&self.copies.path().join("folder"), self.folder.path());
        let books = self.books();
        let (folder, passed) = (self.take(&books, max_rewind), Mutex::new(0..));
        STEPS[..last].iter().for_each(|step| assert_eq!(step(&folder, &|_| true), Ok(true)));
        drop(STEPS[last](&folder, &|span| {
            let mut passed = passed.lock().unwrap();
            span.is_zero() && (passed.next() != Some(pauses) || fault())
        }));
        if pauses == usize::MAX {
            fault();
        }
        (books, folder)
    }

    /// Each is found by its id and has its receipt. Returns the accounts' histories.
    fn every_fare(&self) -> Result<Vec<Vec<Movement>>, Error> {
        let (archive, none) = (Archive::new(self.location(), self.world.genesis.clone()), ReadToken::default());
        for &id in &self.ids {
            let found = archive.transfer(id, Absence::AsOf(self.world.inquire()), &none)?.expect("it was executed");
            if found.part_of.is_none() {
                archive.receipt(&found)?;
            }
        }
        let accounts = SHARDS.map(|shard| protocol::fixtures::address(self.world.wallet_in(shard)));
        accounts.into_iter().map(|it| Ok(archive.history(it, Cursor::END, 1000, &none)?.items)).collect()
    }

    /// A new process fetches what the database lacks, and finishes the work.
    fn finish(&self) {
        let mut books = self.books();
        books.catch_up(&self.world, SHARDS);
        assert!(self.every_fare().unwrap() == self.truth);
        crate::files::close_partition(&books, self.folder.path()).unwrap();
        for max_rewind in [DAY, Duration::ZERO] {
            let folder = self.take(&books, max_rewind);
            while folder.export(&|_| true).unwrap() | folder.merge(&|_| true).unwrap() {}
        }
        assert_rows(&books, "transfers", 0);
        assert!(self.every_fare().unwrap() == self.truth);
        for (kind, count) in [("debits", 1), ("keys", 1), ("superseded/debits", 0)] {
            let found = files(&self.folder, kind).into_iter().filter(|it| it.extension().unwrap() == "parquet");
            assert_eq!(found.count(), count, "{kind}");
        }
    }

    fn partitions_that_the_manual_reads(&self) -> Vec<u64> {
        let manual = include_str!("../../../../docs/history-files.md").lines();
        let code = manual.skip_while(|it| !it.contains("def files(")).map_while(|it| it.strip_prefix("    "));
        let program = format!("import glob, os\n{}\nprint(*files('debits'))", Vec::from_iter(code).join("\n"));
        let output = Command::new("python3").args(["-c", &program]).current_dir(&self.folder).output().unwrap();
        let span = |path: &str| path[7..13].parse::<u64>().unwrap()..=path[14..20].parse().unwrap();
        String::from_utf8(output.stdout).unwrap().split_whitespace().flat_map(span).collect()
    }

    fn kill_at_each_moment(&self) {
        for &moment in &self.moments {
            drop(self.play(moment, Duration::ZERO, || false));
            let chosen = self.partitions_that_the_manual_reads();
            assert!([15, 16].map(|end| Vec::from_iter(0..end)).contains(&chosen), "{chosen:?}");
            self.finish();
        }
    }

    /// The partition then closes at other heights, so its files' names are used again.
    fn restore_at_each_moment(mut self) {
        let mut elsewhere = Books::in_sqlite(&self.world);
        self.ids.extend(live(&mut self.world, &mut elsewhere));
        self.books().catch_up(&self.world, SHARDS);
        self.truth = self.every_fare().unwrap();
        for &moment in &self.moments {
            drop(self.play(moment, DAY, || false));
            self.copy_database(OPEN, "live");
            self.finish();
        }
    }

    /// The archive goes on, and is not told.
    fn fail_over_at_each_moment(&self, replica_in: fn(usize) -> String) {
        for &moment in &self.moments {
            let (books, folder) = self.play(moment, DAY, || {
                self.copy_database(&replica_in(moment.0), "live");
                true
            });
            STEPS[moment.0..].iter().for_each(|step| drop(step(&folder, &|_| true)));
            drop((books, folder));
            self.finish();
        }
    }
}

fn copy_folder(from: &Path, to: &Path) {
    drop(std::fs::remove_dir_all(to));
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

fn postgres() -> Option<Postgres> {
    let server = Postgres::start();
    ["ALTER SYSTEM SET fsync = off", "SELECT pg_reload_conf()"].into_iter().for_each(|it| server.execute(it));
    Some(server)
}

#[test]
fn a_kill_at_any_moment_loses_no_fare_in_sqlite() {
    Scene::new(None).kill_at_each_moment();
}

#[test]
fn a_kill_at_any_moment_loses_no_fare_in_postgres() {
    Scene::new(postgres()).kill_at_each_moment();
}

#[test]
fn a_restore_at_any_moment_loses_no_fare_in_sqlite() {
    Scene::new(None).restore_at_each_moment();
}

#[test]
fn a_restore_at_any_moment_loses_no_fare_in_postgres() {
    Scene::new(postgres()).restore_at_each_moment();
}

#[test]
fn a_failover_to_a_replica_that_lacks_the_step_before_loses_no_fare() {
    Scene::new(postgres())
        .fail_over_at_each_moment(|step| step.checked_sub(1).map_or(OPEN.into(), |it| it.to_string()));
}

#[test]
fn a_failover_to_a_replica_in_which_the_partition_is_open_loses_no_fare() {
    Scene::new(postgres()).fail_over_at_each_moment(|_| OPEN.into());
}
