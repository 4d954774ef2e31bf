//! N3: an archive signs only for what it can read back, whatever its store does, and a hole is filled again.

use crate::record::{assert_leads_to, copy, damaged, fill, keep, open, segment, travel};
use crate::world::*;
use fastrand::Rng;
use protocol::{AlreadyChecked, Height, ShardId};
use rayon::prelude::*;
use ridgeline_archive::record::{self, Custody, Entry, Lack, Need, Record, Tip, Writer};
use ridgeline_archive::{Error, Findings};
use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tempfile::TempDir;

const SIGN_AFTER: Duration = Duration::from_secs(30);
const STEP: Duration = Duration::from_secs(5);

type Heights = BTreeMap<ShardId, Height>;

fn files_in(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else { return Vec::from_iter(path.is_file().then(|| path.into())) };
    let mut all = Vec::from_iter(entries.flat_map(|it| files_in(&it.unwrap().path())));
    all.sort();
    all
}

fn flip(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// From validators that have dropped all up to `dropped`, and whose runs end elsewhere than they did the first time.
fn mend(world: &World, writer: &Writer, need: Need, dropped: &Heights) -> Option<()> {
    let number = match need {
        _ if !writer.record().lacks(need).unwrap() => return None,
        Need::Snapshot(shard, _) => return writer.record().keep_snapshot(&world.opening(shard)).ok(),
        Need::Segment(number) => number,
    };
    let mut patch = writer.patch(number).unwrap()?;
    while let Some((shard, lack)) = patch.lack() {
        let entry = match lack {
            Lack::Opening => Entry::Base(Tip::of(&world.opening(shard))),
            Lack::Blocks(tip) if dropped.get(&shard) > Some(&tip.id.height) => return None,
            Lack::Blocks(tip) => Entry::Blocks { warrants: Vec::new(), run: world.run_after(shard, tip.id.height, 5)? },
            Lack::End => unreachable!("no shard retires"),
        };
        patch.append(shard, &entry).unwrap();
    }
    patch.finish().ok()
}

/// Executes the store's blocks up to these heights, from the store alone.
fn require_readable(world: &World, store: &Path, heights: &Heights) -> Result<(), Error> {
    let record = Record::open(store, world.genesis.network)?;
    for (&shard, &height) in heights.iter().filter(|it| *it.1 > Height(0)) {
        let (mut reader, mut chain) = (record.read_after(None)?, None::<chain::Chain>);
        while chain.as_ref().is_none_or(|it| it.tip().id().height < height) {
            let frame = reader.next_frame()?.ok_or(Error::Rewound(shard))?;
            match (frame.entry()?, &mut chain) {
                _ if frame.shard != shard => {}
                (Entry::Base(tip), _) => chain = Some(record.snapshot(&world.genesis, shard, tip.id)?),
                (Entry::Blocks { warrants, mut run }, Some(chain)) if frame.height > chain.tip().id().height => {
                    run.blocks.retain(|it| it.header.height > chain.tip().id().height);
                    record::execute(chain, warrants, run, &AlreadyChecked, |_, _, _, _| ())?;
                }
                _ => {}
            }
        }
    }
    Ok(())
}

fn signable(custody: &Custody) -> Heights {
    custody.signable().into_iter().map(|(shard, tip)| (shard, tip.id.height)).collect()
}

fn all_of(world: &World) -> Heights {
    SHARDS.into_iter().map(|shard| (shard, world.chain(shard).tip().id().height)).collect()
}

/// Lets three times `SIGN_AFTER` pass.
fn wait(custody: &mut Custody, now: &mut Instant) {
    for _ in 0..9 {
        *now += SIGN_AFTER / 3;
        custody.turn(*now).ok();
    }
}

/// A store that does anything to a file for less than `SIGN_AFTER` after it has taken it.
struct Unreliable {
    path: PathBuf,
    taken_at: BTreeMap<PathBuf, Instant>,
    /// Files that it shows only later.
    delayed: Vec<(PathBuf, Vec<u8>)>,
    has_shown_late: bool,
}

impl Unreliable {
    fn misbehave(&mut self, random: &mut Rng, now: Instant) {
        let files = files_in(&self.path);
        files.iter().for_each(|it| _ = self.taken_at.entry(it.clone()).or_insert(now));
        let young = Vec::from_iter(files.into_iter().filter(|it| now + STEP < self.taken_at[it] + SIGN_AFTER));
        let Some(file) = random.choice(&young) else { return };
        let bytes = fs::read(file).unwrap();
        match random.u32(..14) {
            0 => fs::remove_file(file).unwrap(),
            1 => young.iter().for_each(|it| fs::remove_file(it).unwrap()),
            2 => fs::write(file, "<h1>Back soon</h1>").unwrap(),
            3 => fs::write(file, &bytes[..bytes.len() / 2]).unwrap(),
            4 => flip(file),
            5 => {
                fs::remove_file(file).unwrap();
                self.delayed.push((file.clone(), bytes));
            }
            6 | 7 => {
                if let Some((path, bytes)) = self.delayed.pop().filter(|it| !it.0.exists()) {
                    fs::write(path, bytes).unwrap();
                    self.has_shown_late = true;
                }
            }
            _ => {}
        }
    }
}

#[test]
fn every_block_that_is_signed_for_can_be_read_from_a_store_that_delays_misreports_loses_and_rolls_back() {
    let run = |seed| {
        let (mut world, root, mut random) = (World::new(), TempDir::new().unwrap(), Rng::with_seed(seed));
        let (folder, path) = (root.path().join("record"), root.path().join("store"));
        let mut store =
            Unreliable { path: path.clone(), taken_at: BTreeMap::new(), delayed: Vec::new(), has_shown_late: false };
        let (mut now, mut signed, mut mended) = (Instant::now(), Heights::new(), 0);
        'lives: for life in 0.. {
            let (is_last, findings) = (life >= 7, Findings::default());
            let writer = reopen(&world, &folder, &path);
            let mut custody = Custody::new(&writer, &findings, SIGN_AFTER);
            for step in 0..if is_last { 40 } else { random.u32(1..20) } {
                now += STEP;
                if step == 0 || (!is_last && random.bool()) {
                    travel(&mut world);
                    keep(&world, &writer);
                    (is_last || random.bool()).then(|| writer.seal().unwrap());
                }
                let turn = custody.turn(now);
                // A segment that the store hid from a new folder has turned up. The archive cannot tell that from a second
                // archive on its store, so it stops, and the operator does as it says.
                if store.has_shown_late && matches!(&turn, Err(Error::Setup(why)) if why.contains("delete the folder"))
                {
                    assert!(life < 9, "seed {seed}: that has not helped");
                    fs::remove_dir_all(&folder).unwrap();
                    continue 'lives;
                }
                assert!(matches!(turn, Ok(_) | Err(Error::Storage(_))), "seed {seed}: {turn:?}");
                let before = signed.clone();
                signable(&custody).into_iter().for_each(|(shard, it)| {
                    signed.entry(shard).and_modify(|old| *old = it.max(*old)).or_insert(it);
                });
                if signed != before {
                    require_readable(&world, &path, &signed).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
                }
                mended += custody.holes().into_iter().filter_map(|it| mend(&world, &writer, it, &signed)).count();
                (!is_last).then(|| store.misbehave(&mut random, now));
            }
            assert!(
                !is_last || signed == all_of(&world),
                "seed {seed}: {:?} {:?}",
                custody.holes(),
                custody.turn(now + STEP)
            );
            if is_last {
                break;
            }
            // The kill may take the machine with it.
            if random.u32(..3) == 0 {
                fs::remove_dir_all(&folder).unwrap();
            }
        }
        require_readable(&world, &path, &signed).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        mended
    };
    assert!((0..40).into_par_iter().map(run).sum::<usize>() > 20, "too few holes were made");
}

/// Nothing tells what a store's last segment had, so a damaged one is the operator's to remove.
fn reopen(world: &World, folder: &Path, store: &Path) -> Writer {
    loop {
        match open(world, folder, Some(store)) {
            Err(Error::File { path, .. }) => fs::remove_file(path).unwrap(),
            opened => return opened.unwrap(),
        }
    }
}

#[test]
fn a_copy_with_a_hole_is_not_signed_for_until_that_is_filled_and_the_lost_file_still_fits() {
    for lost in [0..=0, 1..=1, 1..=2, 0..=3] {
        let (mut world, [whole, folder]) = (World::new(), [(); 2].map(|()| TempDir::new().unwrap()));
        fill(&mut world, whole.path(), 4).seal().unwrap();
        copy(whole.path(), folder.path());
        lost.clone().for_each(|it| fs::remove_file(segment(folder.path(), it)).unwrap());
        let (writer, findings, now) =
            (open(&world, folder.path(), None).unwrap(), Findings::default(), &mut Instant::now());
        let mut custody = Custody::new(&writer, &findings, SIGN_AFTER);
        wait(&mut custody, now);
        assert_eq!((signable(&custody), custody.holes()[0]), (Heights::new(), Need::Segment(*lost.start())));

        mend(&world, &writer, custody.holes()[0], &Heights::new()).unwrap();
        wait(&mut custody, now);
        assert_eq!((signable(&custody), damaged(&world, folder.path())), (all_of(&world), Vec::new()));
        require_readable(&world, folder.path(), &all_of(&world)).unwrap();
        lost.for_each(|it| _ = fs::copy(segment(whole.path(), it), segment(folder.path(), it)).unwrap());
        assert_leads_to(&world, folder.path());
    }
}

#[test]
fn a_whole_segment_that_does_not_fit_stops_signatures_and_is_replaced_only_once_it_is_set_aside() {
    let (mut world, [folder, other], now) =
        (World::new(), [(); 2].map(|()| TempDir::new().unwrap()), &mut Instant::now());
    drop(fill(&mut world.clone(), other.path(), 3));
    let (writer, findings) = (fill(&mut world, folder.path(), 3), Findings::default());
    writer.seal().unwrap();
    fs::copy(segment(other.path(), 1), segment(folder.path(), 1)).unwrap();
    let mut custody = Custody::new(&writer, &findings, SIGN_AFTER);
    wait(&mut custody, now);
    assert_eq!((signable(&custody), custody.holes()), (Heights::new(), [0, 1].map(Need::Segment).into()));
    assert!(custody.holes().into_iter().all(|it| mend(&world, &writer, it, &Heights::new()).is_none()));

    (0..2).for_each(|it| fs::remove_file(segment(folder.path(), it)).unwrap());
    mend(&world, &writer, Need::Segment(0), &Heights::new()).unwrap();
    wait(&mut custody, now);
    assert_eq!(signable(&custody), all_of(&world));
    require_readable(&world, folder.path(), &all_of(&world)).unwrap();
}

#[test]
fn the_checks_find_the_hole_that_a_backup_leaves_when_it_is_put_back_over_part_of_a_filled_one() {
    let (mut world, [whole, folder], now) =
        (World::new(), [(); 2].map(|()| TempDir::new().unwrap()), &mut Instant::now());
    fill(&mut world, whole.path(), 5).seal().unwrap();
    copy(whole.path(), folder.path());
    (1..=3).for_each(|it| fs::remove_file(segment(folder.path(), it)).unwrap());
    let writer = open(&world, folder.path(), None).unwrap();
    mend(&world, &writer, Need::Segment(1), &Heights::new()).unwrap();
    fs::copy(segment(whole.path(), 1), segment(folder.path(), 1)).unwrap();
    // Custody forgets a find of the checks unless it finds fault with the same file.
    assert_eq!(damaged(&world, folder.path()), [segment(folder.path(), 1)]);
    let findings = Findings::default();
    let mut custody = Custody::new(&writer, &findings, SIGN_AFTER);
    wait(&mut custody, now);
    assert_eq!((signable(&custody), custody.holes()), (Heights::new(), vec![Need::Segment(1)]));
    mend(&world, &writer, Need::Segment(1), &Heights::new()).unwrap();
    wait(&mut custody, now);
    assert_eq!(signable(&custody), all_of(&world));
    require_readable(&world, folder.path(), &all_of(&world)).unwrap();
}

#[test]
fn a_hole_that_is_filled_without_one_shard_has_the_others_and_stays_a_hole() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let (writer, [lost, kept]) = (fill(&mut world, folder.path(), 3), [SHARDS[0], SHARDS[1]]);
    writer.seal().unwrap();
    fs::remove_file(segment(folder.path(), 1)).unwrap();
    // The second try has less than the first.
    for wanted in [kept, lost] {
        let mut patch = writer.patch(1).unwrap().unwrap();
        while let Some((shard, Lack::Blocks(tip))) = patch.lack() {
            match world.run_after(shard, tip.id.height, 5).filter(|_| shard == wanted) {
                Some(run) => patch.append(shard, &Entry::Blocks { warrants: Vec::new(), run }).unwrap(),
                None => patch.give_up(shard),
            }
        }
        patch.finish().unwrap();
        require_readable(&world, folder.path(), &Heights::from([(kept, all_of(&world)[&kept])])).unwrap();
        assert_eq!(damaged(&world, folder.path()), [segment(folder.path(), 1)]);
    }
}

#[test]
fn an_accepted_hole_holds_up_no_store() {
    for is_emptied in [false, true] {
        let (mut world, [folder, store], now) =
            (World::new(), [(); 2].map(|()| TempDir::new().unwrap()), &mut Instant::now());
        fill(&mut world, folder.path(), 3).seal().unwrap();
        if is_emptied {
            open(&world, folder.path(), Some(store.path())).unwrap().store().unwrap();
            fs::remove_dir_all(store.path().join("segments")).unwrap();
            fs::remove_file(folder.path().join("stored")).unwrap();
        } else {
            flip(&segment(folder.path(), 1));
        }
        let (writer, findings) = (open(&world, folder.path(), Some(store.path())).unwrap(), Findings::default());
        let mut custody = Custody::new(&writer, &findings, SIGN_AFTER);
        travel(&mut world);
        keep(&world, &writer);
        writer.seal().unwrap();
        wait(&mut custody, now);
        assert_eq!(signable(&custody), Heights::new());
        SHARDS.into_iter().for_each(|it| writer.record().keep_snapshot(world.chain(it)).unwrap());
        custody.holes().into_iter().for_each(|it| custody.accept(it));
        wait(&mut custody, now);
        assert_eq!((signable(&custody), custody.stored()), (all_of(&world), &writer.synced()));
    }
}

#[test]
fn after_an_accepted_hole_a_shard_is_signed_for_only_once_it_has_a_snapshot_to_go_on_from() {
    let (mut world, folder, now) = (World::new(), TempDir::new().unwrap(), &mut Instant::now());
    let (writer, findings) = (fill(&mut world, folder.path(), 3), Findings::default());
    writer.seal().unwrap();
    fs::remove_file(segment(folder.path(), 1)).unwrap();
    let (mut custody, mut expected) = (Custody::new(&writer, &findings, SIGN_AFTER), Heights::new());
    wait(&mut custody, now);
    custody.accept(Need::Segment(1));
    for shard in SHARDS {
        wait(&mut custody, now);
        assert_eq!(signable(&custody), expected);
        writer.record().keep_snapshot(world.chain(shard)).unwrap();
        expected.insert(shard, all_of(&world)[&shard]);
    }
    wait(&mut custody, now);
    assert_eq!(signable(&custody), all_of(&world));
}

#[test]
fn no_backup_that_is_put_back_over_a_filled_hole_loses_a_block_that_was_signed_for() {
    for restored in [&[1][..], &[2], &[3], &[1, 2], &[1, 3], &[2, 3]] {
        let (mut world, [whole, folder, store], now) =
            (World::new(), [(); 3].map(|()| TempDir::new().unwrap()), &mut Instant::now());
        fill(&mut world, whole.path(), 5).seal().unwrap();
        copy(whole.path(), folder.path());
        (1..=3).for_each(|it| fs::remove_file(segment(folder.path(), it)).unwrap());
        let (writer, findings) = (open(&world, folder.path(), Some(store.path())).unwrap(), Findings::default());
        mend(&world, &writer, Need::Segment(1), &Heights::new()).unwrap();
        wait(&mut Custody::new(&writer, &findings, SIGN_AFTER), now);

        restored.iter().for_each(|&it| _ = fs::copy(segment(whole.path(), it), segment(store.path(), it)).unwrap());
        let mut custody = Custody::new(&writer, &findings, SIGN_AFTER);
        for _ in 0..3 {
            wait(&mut custody, now);
            custody.holes().into_iter().for_each(|it| _ = mend(&world, &writer, it, &all_of(&world)));
        }
        assert_eq!((signable(&custody), damaged(&world, folder.path())), (all_of(&world), Vec::new()), "{restored:?}");
        require_readable(&world, store.path(), &all_of(&world)).unwrap();
    }
}

#[test]
fn a_store_that_is_not_mounted_has_no_holes_and_gets_no_file() {
    for restarts in [false, true] {
        let (mut world, [folder, root], now) =
            (World::new(), [(); 2].map(|()| TempDir::new().unwrap()), &mut Instant::now());
        let [store, disk] = ["store", "disk"].map(|it| root.path().join(it));
        fill(&mut world, folder.path(), 3).seal().unwrap();
        let (mut writer, findings) = (open(&world, folder.path(), Some(&store)).unwrap(), Findings::default());
        wait(&mut Custody::new(&writer, &findings, SIGN_AFTER), now);
        let before = all_of(&world);

        fs::rename(&store, &disk).and_then(|()| fs::create_dir(&store)).unwrap();
        if restarts {
            drop(writer);
            writer = open(&world, folder.path(), Some(&store)).unwrap();
        }
        travel(&mut world);
        keep(&world, &writer);
        writer.seal().unwrap();
        let mut custody = Custody::new(&writer, &findings, SIGN_AFTER);
        wait(&mut custody, now);
        assert_eq!((custody.holes(), files_in(&store)), (Vec::new(), Vec::new()));
        assert!(signable(&custody).iter().all(|(shard, height)| *height <= before[shard]));

        fs::remove_dir_all(&store).and_then(|()| fs::rename(&disk, &store)).unwrap();
        wait(&mut custody, now);
        assert_eq!(signable(&custody), all_of(&world));
        require_readable(&world, &store, &all_of(&world)).unwrap();
    }
}

#[test]
fn all_of_an_old_hole_is_known_at_once_so_that_all_can_be_accepted() {
    let (mut world, folder, now) = (World::new(), TempDir::new().unwrap(), &mut Instant::now());
    let (writer, findings) = (fill(&mut world, folder.path(), 6), Findings::default());
    wait(&mut Custody::new(&writer, &findings, SIGN_AFTER), now);
    (1..=3).for_each(|it| fs::remove_file(segment(folder.path(), it)).unwrap());
    let mut custody = Custody::new(&writer, &findings, SIGN_AFTER);
    wait(&mut custody, now);
    assert_eq!((signable(&custody), custody.holes()), (Heights::new(), [1, 2, 3].map(Need::Segment).into()));
}

#[test]
fn an_old_hole_and_its_acceptance_are_remembered() {
    let (mut world, folder, now) = (World::new(), TempDir::new().unwrap(), &mut Instant::now());
    let writer = fill(&mut world, folder.path(), 4);
    writer.seal().unwrap();
    flip(&segment(folder.path(), 1));
    SHARDS.into_iter().for_each(|it| writer.record().keep_snapshot(world.chain(it)).unwrap());
    for (accepts, signs) in [(false, false), (true, false), (false, true)] {
        let findings = Findings::default();
        let mut custody = Custody::new(&writer, &findings, SIGN_AFTER);
        wait(&mut custody, now);
        assert_eq!(signable(&custody), if signs { all_of(&world) } else { Heights::new() });
        assert!(writer.record().require_complete().is_err(), "an index would be given up for it");
        accepts.then(|| custody.accept(Need::Segment(1)));
        wait(&mut custody, now);
    }
}

#[test]
fn a_segment_that_is_damaged_while_it_waits_for_the_store_holds_up_no_other() {
    let (mut world, [folder, store], now) =
        (World::new(), [(); 2].map(|()| TempDir::new().unwrap()), &mut Instant::now());
    fill(&mut world, folder.path(), 3).seal().unwrap();
    flip(&segment(folder.path(), 1));
    let (writer, findings) = (open(&world, folder.path(), Some(store.path())).unwrap(), Findings::default());
    let mut custody = Custody::new(&writer, &findings, SIGN_AFTER);
    wait(&mut custody, now);
    assert_eq!(files_in(&folder.path().join("segments")), [segment(folder.path(), 1)]);
    assert_eq!((signable(&custody), custody.holes()), (Heights::new(), vec![Need::Segment(1)]));
    mend(&world, &writer, Need::Segment(1), &Heights::new()).unwrap();
    wait(&mut custody, now);
    assert_eq!(signable(&custody), all_of(&world));
    require_readable(&world, store.path(), &all_of(&world)).unwrap();
}

#[test]
fn a_store_that_is_the_record_under_any_name_is_refused_and_loses_nothing() {
    let (mut world, root) = (World::new(), TempDir::new().unwrap());
    let [folder, alias, linked] = ["record", "alias", "linked"].map(|it| root.path().join(it));
    drop(fill(&mut world, &folder, 2));
    symlink(&folder, &alias).unwrap();
    fs::create_dir(&linked).and_then(|()| symlink(folder.join("snapshots"), linked.join("snapshots"))).unwrap();
    let kept = || ["segments", "snapshots"].map(|it| files_in(&folder.join(it)));
    let before = kept();
    for store in [&folder, &alias, &linked] {
        let refusal = open(&world, &folder, Some(store)).and_then(|it| it.store());
        assert!(matches!(&refusal, Err(Error::Setup(why)) if why.contains("one folder")), "{refusal:?}");
        assert_eq!(kept(), before);
    }
}

#[test]
fn a_store_is_private_though_its_folder_is_not() {
    let (mut world, [folder, store]) = (World::new(), [(); 2].map(|()| TempDir::new().unwrap()));
    drop(fill(&mut world, folder.path(), 2));
    let (segments, mode) = (store.path().join("segments"), |it: &Path| it.metadata().unwrap().permissions().mode());
    fs::create_dir(&segments).and_then(|()| fs::set_permissions(&segments, fs::Permissions::from_mode(0o755))).unwrap();
    open(&world, folder.path(), Some(store.path())).unwrap().store().unwrap();
    let all = Vec::from_iter(files_in(store.path()).into_iter().chain([segments, store.path().join("snapshots")]));
    assert!(all.len() == 7 && all.iter().all(|it| mode(it) & 0o077 == 0), "{all:?}");
}

#[test]
fn the_checks_name_a_lost_first_snapshot_and_go_on_past_a_file_that_cannot_be_read() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    drop(fill(&mut world, folder.path(), 4));
    fs::remove_file(&files_in(&folder.path().join("snapshots/1"))[0]).unwrap();
    // To open a link to itself fails for any user.
    let unreadable = segment(folder.path(), 1);
    fs::remove_file(&unreadable).and_then(|()| symlink(&unreadable, &unreadable)).unwrap();
    flip(&segment(folder.path(), 3));
    let lost = folder.path().join("snapshots/1/000000000000-*");
    assert_eq!(damaged(&world, folder.path()), [lost, unreadable, segment(folder.path(), 3)]);
}

#[test]
fn a_copy_whose_newest_snapshot_is_ahead_of_its_segments_or_damaged_has_states_that_fit() {
    for is_damaged in [false, true] {
        let (mut world, [folder, backup]) = (World::new(), [(); 2].map(|()| TempDir::new().unwrap()));
        let writer = fill(&mut world, folder.path(), 2);
        for shard in SHARDS {
            (0..WALLETS).for_each(|payer| drop(world.pay(payer, world.wallet_in(shard), 1, "")));
            world.deliver();
            writer.record().keep_snapshot(world.chain(shard)).unwrap();
        }
        ["segments", "snapshots"].iter().for_each(|it| copy(&folder.path().join(it), &backup.path().join(it)));
        is_damaged.then(|| flip(files_in(&backup.path().join("snapshots/0")).last().unwrap()));
        let (record, states) = (Record::open(backup.path(), world.genesis.network).unwrap(), export::States::default());
        record.fitting_states(&world.genesis).unwrap().iter().for_each(|chain| states.add(chain));
        let balances = states.export(&world.genesis).unwrap().balances;
        assert_eq!(balances.iter().map(|(_, it)| it.0).sum::<u64>(), WALLETS * OPENING);
    }
}
