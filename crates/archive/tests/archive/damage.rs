//! A disk changes, cuts or loses the index's files. Every answer is then right, or an error, and the index is made again.

use crate::files::{answers, live};
use crate::world::*;
use client::ReadToken;
use protocol::{Time, TransferId};
use ridgeline_archive::{Absence, Archive, Error, Location};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use tempfile::TempDir;

fn find(archive: &Archive, id: TransferId, expiry: Time) -> Result<Option<TransferId>, Error> {
    Ok(archive.transfer(id, Absence::Expired(expiry), &ReadToken::default())?.map(|it| it.id()))
}

pub fn copy_folder(from: &Path, to: &Path) {
    let _ = fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Two flushes and a journal have a third of its fares each. Its archive was killed.
struct Scene {
    world: World,
    books: Books,
    ids: Vec<TransferId>,
    truth: Vec<String>,
    /// Of the first two thirds.
    flushed: usize,
}

impl Scene {
    fn new() -> Self {
        let mut world = World::new();
        let (mut books, mut ids) = (Books::new(&world), Vec::new());
        for _ in 0..2 {
            ids.extend(live(&mut world, &mut books));
            books.database.flush().unwrap();
        }
        let flushed = ids.len();
        ids.extend(live(&mut world, &mut books));
        world.deliver();
        world.pass(3 * DAY);
        books.catch_up(&world, SHARDS);
        let truth = answers(&world, &mut books, &ids).unwrap();
        books.database.abandon();
        Self { world, books, ids, truth, flushed }
    }

    fn files(&self, folder: &str) -> Vec<PathBuf> {
        let entries = self.books.location.index().unwrap().join(folder).read_dir().unwrap();
        let mut files = Vec::from_iter(entries.map(|it| it.unwrap().path()).filter(|it| it.is_file()));
        files.sort();
        files
    }

    /// With this in the file's place. An index that has noticed damage gives itself up, so that is undone too.
    fn with<T>(&mut self, file: &Path, bytes: Option<&[u8]>, ask: impl FnOnce(&mut Self) -> T) -> T {
        let format = self.books.location.index().unwrap().join("format");
        let sound = [file, &format].map(|path| (path.to_owned(), fs::read(path).unwrap()));
        bytes.map_or_else(|| fs::remove_file(file), |bytes| fs::write(file, bytes)).unwrap();
        self.books.archive = Archive::new(self.books.location.clone(), self.world.genesis.clone());
        let asked = ask(self);
        sound.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        asked
    }

    /// Says whether the damage was noticed.
    fn is_right_or_refused(&mut self, file: &Path, bytes: Option<&[u8]>, harm: &str) -> bool {
        match self.with(file, bytes, |it| answers(&it.world, &mut it.books, &it.ids)) {
            Ok(found) => assert!(found == self.truth, "a wrong answer after {harm} in {}", file.display()),
            Err(Error::Corrupt(_) | Error::Unfit(_)) => return true,
            Err(other) => panic!("{other}, after {harm} in {}", file.display()),
        }
        false
    }
}

#[test]
fn an_archive_that_was_killed_still_shows_all_that_it_had_shown() {
    let Scene { world, mut books, ids, truth, .. } = Scene::new();
    assert!(answers(&world, &mut books, &ids).unwrap() == truth);
    let mut restarted = Books::at(books.location.clone(), &world);
    assert!(answers(&world, &mut restarted, &ids).unwrap() == truth);
}

#[test]
fn no_flipped_bit_or_zeroed_sector_gives_a_wrong_answer() {
    let mut scene = Scene::new();
    let format = scene.books.location.index().unwrap().join("format");
    for file in [scene.files("tree"), scene.files("tree/tables"), vec![format]].concat() {
        let (sound, mut noticed) = (fs::read(&file).unwrap(), 0);
        // The end of a table says where all else is.
        let places = (0..sound.len()).filter(|at| at % 97 == 0 || (sound.len() - at < 400 && at % 3 == 0));
        for at in places {
            let mut flipped = sound.clone();
            flipped[at] ^= 1 << (at % 8);
            noticed += usize::from(scene.is_right_or_refused(&file, Some(&flipped), &format!("a flip at {at}")));
        }
        for at in (0..sound.len()).step_by(512) {
            let mut zeroed = sound.clone();
            zeroed[at..sound.len().min(at + 512)].fill(0);
            noticed += usize::from(scene.is_right_or_refused(&file, Some(&zeroed), &format!("zeros at {at}")));
        }
        assert!(noticed > 0, "{}", file.display());
    }
}

/// A disk that loses a write leaves what was there before.
#[test]
fn a_file_that_is_lost_cut_short_or_another_is_noticed() {
    let mut scene = Scene::new();
    let files = [scene.files("tree"), scene.files("tree/tables")].concat();
    assert_eq!(files.len(), 15, "{files:?}");
    for file in &files {
        let (sound, others) = (fs::read(file).unwrap(), files.iter().filter(|&it| it != file));
        let replacements = others.map(|it| fs::read(it).ok()).chain([None, Some(sound[..sound.len() / 2].into())]);
        for bytes in Vec::from_iter(replacements) {
            assert!(scene.is_right_or_refused(file, bytes.as_deref(), "a loss"), "{}", file.display());
        }
    }
}

/// As a power cut leaves it. The index then ends at an earlier batch, and says so.
#[test]
fn a_journal_that_is_damaged_or_cut_short_denies_no_paid_fare() {
    let mut scene = Scene::new();
    let (file, expiry) = (scene.files("journal").remove(0), scene.world.time - DAY);
    let (sound, mut counts) = (fs::read(&file).unwrap(), std::collections::BTreeSet::new());
    for at in (0..sound.len()).step_by(sound.len() / 200).chain((0..8000).step_by(61)) {
        let mut flipped = sound.clone();
        flipped[at] ^= 1;
        for bytes in [&flipped, &sound[..at]] {
            let found = scene.with(&file, Some(bytes), |it| {
                Vec::from_iter(it.ids.iter().map(|&id| find(&it.books.archive, id, expiry)))
            });
            let count = found.iter().zip(&scene.ids).take_while(|&(found, &id)| *found == Ok(Some(id))).count();
            assert!(found[count..].iter().all(|it| it.as_ref().is_err_and(Error::is_too_soon)), "{found:?}");
            counts.insert(count);
        }
    }
    assert_eq!(Vec::from_iter(counts), [scene.flushed, scene.ids.len()]);
}

#[test]
fn an_index_whose_damage_was_noticed_or_of_another_format_begins_again() {
    for name in ["tree/tables", "tree/current", "format"] {
        let scene = Scene::new();
        let first_table = scene.files("tree/tables").remove(0);
        let Scene { world, books, ids, truth, .. } = scene;
        let file = Some(books.location.index().unwrap().join(name)).filter(|it| it.is_file()).unwrap_or(first_table);
        let mut bytes = fs::read(&file).unwrap();
        bytes[6] ^= 1;
        fs::write(file, bytes).unwrap();
        let mut running = Books::at(books.location.clone(), &world);
        if name.contains("tables") {
            assert!(matches!(answers(&world, &mut running, &ids), Err(Error::Corrupt(_))));
            assert!(matches!(running.database.require_sound(), Err(Error::Corrupt(_))));
            drop(running);
            running = Books::at(books.location.clone(), &world);
        }
        assert!(find(&running.archive, ids[0], world.time - DAY).is_err_and(|why| why.is_too_soon()), "{name}");
        running.catch_up(&world, SHARDS);
        let again = answers(&world, &mut running, &ids).unwrap();
        // Receipts rest on other certificates, since the blocks came in other runs.
        assert!(again[..2] == truth[..2], "{name}");
    }
}

#[test]
fn a_file_that_is_lost_or_cut_short_under_its_archive_is_named_though_nobody_reads_it() {
    for length in [None, Some(10)] {
        let scene = Scene::new();
        let file = scene.files("tree/tables").remove(0);
        let running = Books::at(scene.books.location.clone(), &scene.world);
        running.database.require_sound().unwrap();
        length.map_or_else(|| fs::remove_file(&file), |length| fs::write(&file, vec![0; length])).unwrap();
        let why = running.database.require_sound().unwrap_err();
        assert!(matches!(&why, Error::Corrupt(text) if text.contains(file.to_str().unwrap())), "{why}");
        assert!(running.archive.progress().is_err());
    }
}

#[test]
fn a_sound_index_is_never_called_damaged_while_it_is_written_flushed_and_compacted() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let mut books = Books::at(Location::Local(folder.path().join("archive")), &world);
    let (payer, closed) = (world.wallet_in(SHARDS[0]), world.time);
    world.live(Duration::from_secs(300));
    books.catch_up(&world, SHARDS);
    let ids = Vec::from_iter((0..50).map(|_| world.pay(payer, payer, 1, "").settlement.id));
    let (archive, world, database) = (books.archive.clone(), &world, books.database.clone());
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let scribe = books.scribe(SHARDS[0]);
            while let Some(run) = world.run_for(scribe, 1) {
                take(scribe, run).and_then(|()| scribe.write()).and_then(|()| database.flush()).unwrap();
            }
        });
        // With an expiry that is closed, a fare that is not written yet goes all the way to "not found".
        for &id in &ids {
            while find(&archive, id, closed).unwrap().is_none() && !writer.is_finished() {
                assert_eq!(find(&archive, TransferId([0; 32]), closed), Ok(None));
            }
        }
    });
    ids.iter().for_each(|&id| assert_eq!(find(&archive, id, closed), Ok(Some(id))));
}

#[test]
fn no_look_up_or_list_shows_a_transfer_that_differs_from_its_id() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let paid = world.pay(0, 1, 7, "order");
    world.live(Duration::from_secs(300));
    books.catch_up(&world, SHARDS);
    books.harm().transfers(|it| {
        it.transfer.reference = "other".parse().unwrap();
        true
    });
    assert!(matches!(find(&books.archive, paid.settlement.id, paid.transfer.expiry), Err(Error::Damaged(_))));
    let (payee, before) = (paid.transfer.payee, ridgeline_archive::Cursor::END);
    let listed = books.archive.by_reference(payee, &paid.transfer.reference, before, 9, &ReadToken::default());
    assert!(matches!(listed, Err(Error::Damaged(_))), "{listed:?}");
}
