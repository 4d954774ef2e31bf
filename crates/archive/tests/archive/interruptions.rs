//! The archive is killed, or its index goes back, at each moment of a partition's move and of a merge. No fare may go missing.

use crate::damage::copy_folder;
use crate::files::{close_partition, export, files, live, wait_for};
use crate::world::*;
use client::ReadToken;
use protocol::TransferId;
use ridgeline_archive::{Absence, Archive, Cursor, Error, Housekeeper, Location, Movement, Pause};
use std::process::Command;
use std::sync::Mutex;
use std::time::Duration;
use tempfile::TempDir;

type Step = fn(&Housekeeper, Pause) -> Result<bool, Error>;

/// The 16th partition is written, it leaves the index, and the 16 are merged.
const STEPS: [Step; 3] = [Housekeeper::export, Housekeeper::export, Housekeeper::merge];

/// A step, and how many of its pauses have passed.
type Moment = (usize, usize);

struct Scene {
    world: World,
    location: Location,
    folder: TempDir,
    copies: TempDir,
    ids: Vec<TransferId>,
    truth: Vec<Vec<Movement>>,
    moments: Vec<Moment>,
}

impl Scene {
    fn new() -> Self {
        let [folder, copies] = [(); 2].map(|()| TempDir::new().unwrap());
        let (world, location) = (World::new(), Location::Local(copies.path().join("live")));
        let mut scene = Self { world, location, folder, copies, ids: vec![], truth: vec![], moments: vec![] };
        let mut books = scene.books();
        for partition in 0..17 {
            scene.ids.extend(live(&mut scene.world, &mut books));
            export(&books, scene.folder.path(), if partition < 15 { 2 } else { 0 }).unwrap();
        }
        scene.truth = scene.every_fare().unwrap();
        drop(books);
        copy_folder(scene.folder.path(), &scene.copies.path().join("folder"));
        copy_folder(&scene.location.index().unwrap(), &scene.copies.path().join("index"));

        let (books, moments) = (scene.books(), Mutex::new(Vec::new()));
        let housekeeper = wait_for(&books, scene.folder.path(), Duration::ZERO).unwrap();
        for (index, step) in STEPS.iter().enumerate() {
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
            assert_eq!(step(&housekeeper, &note), Ok(true));
            moments.lock().unwrap().push((index, usize::MAX));
        }
        scene.moments = moments.into_inner().unwrap();
        scene
    }

    fn books(&self) -> Books {
        Books::at(self.location.clone(), &self.world)
    }

    /// From the beginning up to that moment.
    fn play(&self, (last, pauses): Moment) {
        println!("in step {last}, after {pauses} pauses");
        copy_folder(&self.copies.path().join("index"), &self.location.index().unwrap());
        copy_folder(&self.copies.path().join("folder"), self.folder.path());
        let (books, passed) = (self.books(), Mutex::new(0..));
        let housekeeper = wait_for(&books, self.folder.path(), Duration::ZERO).unwrap();
        STEPS[..last].iter().for_each(|step| assert_eq!(step(&housekeeper, &|_| true), Ok(true)));
        drop(STEPS[last](&housekeeper, &|span| span.is_zero() && passed.lock().unwrap().next() != Some(pauses)));
        books.database.abandon();
    }

    /// Each is found by its id and has its receipt. Returns the accounts' histories.
    fn every_fare(&self) -> Result<Vec<Vec<Movement>>, Error> {
        let (archive, none) = (Archive::new(self.location.clone(), self.world.genesis.clone()), ReadToken::default());
        for &id in &self.ids {
            let found = archive.transfer(id, Absence::AsOf(self.world.inquire()), &none)?.expect("it was executed");
            if found.part_of.is_none() {
                archive.receipt(&found)?;
            }
        }
        let accounts = SHARDS.map(|shard| protocol::fixtures::address(self.world.wallet_in(shard)));
        accounts.into_iter().map(|it| Ok(archive.history(it, Cursor::END, 1000, &none)?.items)).collect()
    }

    /// A new process indexes what is missing, and finishes the work.
    fn finish(&self, volumes: usize) {
        let mut books = self.books();
        books.catch_up(&self.world, SHARDS);
        assert!(self.every_fare().unwrap() == self.truth);
        close_partition(&books, self.folder.path()).unwrap();
        let housekeeper = wait_for(&books, self.folder.path(), Duration::ZERO).unwrap();
        while housekeeper.export(&|_| true).unwrap() | housekeeper.merge(&|_| true).unwrap() {}
        assert_eq!(books.count(Kept::Transfers), 0);
        assert!(self.every_fare().unwrap() == self.truth);
        for kind in ["debits", "keys"] {
            let found = files(&self.folder, kind).into_iter().filter(|it| it.extension().unwrap() == "parquet");
            assert_eq!(found.count(), volumes, "{kind}");
        }
    }

    fn partitions_that_the_manual_reads(&self) -> Vec<u64> {
        let manual = include_str!("../../../../docs/history.md").lines();
        let code = manual.skip_while(|it| !it.contains("def files(")).map_while(|it| it.strip_prefix("    "));
        let program = format!("import glob, os\n{}\nprint(*files('debits'))", Vec::from_iter(code).join("\n"));
        let output = Command::new("python3").args(["-c", &program]).current_dir(&self.folder).output().unwrap();
        let span = |path: &str| path[7..13].parse::<u64>().unwrap()..=path[14..20].parse().unwrap();
        String::from_utf8(output.stdout).unwrap().split_whitespace().flat_map(span).collect()
    }
}

#[test]
fn a_kill_at_any_moment_loses_no_fare() {
    let scene = Scene::new();
    for &moment in &scene.moments {
        scene.play(moment);
        let chosen = scene.partitions_that_the_manual_reads();
        assert!([15, 16].map(|end| Vec::from_iter(0..end)).contains(&chosen), "{chosen:?}");
        assert!(scene.every_fare().unwrap() == scene.truth);
        scene.finish(2);
    }
}

/// The files are then newer than the index. If those that it lists have been merged, it is made again.
#[test]
fn nor_does_an_older_copy_of_the_index_that_is_put_back_at_any_moment() {
    let (scene, mut rebuilds) = (Scene::new(), 0);
    for &moment in &scene.moments {
        scene.play(moment);
        copy_folder(&scene.copies.path().join("index"), &scene.location.index().unwrap());
        let is_given_up = match wait_for(&scene.books(), scene.folder.path(), DAY) {
            Err(Error::Corrupt(_)) => true,
            taken => taken.map(|_| false).unwrap(),
        };
        rebuilds += usize::from(is_given_up);
        scene.finish(if is_given_up { 1 } else { 2 });
    }
    assert_eq!(rebuilds, 1);
}

/// Its partitions then close at other heights, so its files' names are used again.
#[test]
fn nor_does_an_index_that_is_lost_at_any_moment() {
    let scene = Scene::new();
    for &moment in &scene.moments {
        scene.play(moment);
        std::fs::remove_dir_all(scene.location.index().unwrap()).unwrap();
        scene.finish(1);
    }
}
