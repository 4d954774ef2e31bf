//! N3: the record's files through crashes, damage and copies, and what is derived from them.

use crate::world::*;
use protocol::{AlreadyChecked, Height, ShardId};
use ridgeline_archive::record::{self, Entry, Position, Record, Tip, Writer};
use ridgeline_archive::{Error, Location, index_once};
use std::fs;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

const A: ShardId = SHARDS[0];

pub fn open(world: &World, folder: &Path, store: Option<&Path>) -> Result<Writer, Error> {
    Ok(Writer::open(folder, store.and_then(Path::to_str), world.genesis.network)?.expect("nobody else has it"))
}

/// Appends all that the record lacks, in runs of three blocks.
pub fn keep(world: &World, writer: &Writer) {
    for shard in SHARDS {
        if writer.tip(shard).is_none() {
            writer.begin(&world.opening(shard)).unwrap();
        }
        while let Some(run) = world.run_after(shard, writer.tip(shard).unwrap().id.height, 3) {
            writer.append(shard, &Entry::Blocks { warrants: Vec::new(), run });
        }
        assert_eq!(writer.tip(shard), Some(Tip::of(world.chain(shard))));
    }
    writer.sync().unwrap();
}

pub fn travel(world: &mut World) {
    (0..4).for_each(|rider| drop(world.pay(rider, WALLETS - 1 - rider, 1, "bus")));
    world.deliver();
}

/// So many sealed segments, and an open one with entries.
pub fn fill(world: &mut World, folder: &Path, sealed: usize) -> Writer {
    let writer = open(world, folder, None).unwrap();
    for number in 0..=sealed {
        travel(world);
        keep(world, &writer);
        (number < sealed).then(|| writer.seal().unwrap());
    }
    writer
}

fn read(world: &World, folder: &Path, after: Option<Position>) -> Result<Vec<Position>, Error> {
    let mut reader = Record::open(folder, world.genesis.network)?.read_after(after)?;
    std::iter::from_fn(|| reader.next_frame().transpose()).map(|it| Ok(it?.position)).collect()
}

pub fn damaged(world: &World, folder: &Path) -> Vec<PathBuf> {
    let mut found = Vec::new();
    let note = |path, verdict: Result<_, _>| {
        found.extend(verdict.is_err().then_some(path));
        true
    };
    Record::open(folder, world.genesis.network).unwrap().scrub(note).unwrap();
    found
}

pub fn segment(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("segments/000000/{number:010}.segment"))
}

fn open_segment(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("{number:010}.open"))
}

pub fn copy(from: &Path, to: &Path) {
    assert!(std::process::Command::new("cp").arg("-rT").args([from, to]).status().unwrap().success());
}

#[track_caller]
pub fn assert_leads_to(world: &World, folder: &Path) {
    let record = Record::open(folder, world.genesis.network).unwrap();
    for shard in SHARDS {
        let (mut reader, mut chain) = (record.read_from(shard, Height(0)).unwrap(), None);
        while let Some(frame) = reader.next_frame().unwrap() {
            match record.frame_at(frame.position).unwrap().entry().unwrap() {
                _ if frame.shard != shard => {}
                Entry::Base(tip) => chain = Some(record.snapshot(&world.genesis, shard, tip.id).unwrap()),
                Entry::Blocks { warrants, run } => {
                    record::execute(chain.as_mut().unwrap(), warrants, run, &AlreadyChecked, |_, _, _, _| ()).unwrap()
                }
                other => panic!("{other:?}"),
            }
        }
        assert_eq!(chain.unwrap().tip().id(), world.chain(shard).tip().id());
    }
}

#[test]
fn one_writer_at_a_time_goes_on_where_the_last_ended_and_a_reader_follows_it() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let mut reader = Record::open(folder.path(), world.genesis.network).unwrap().read_after(None).unwrap();
    let mut seen = Vec::new();
    for round in 0..9 {
        let writer = open(&world, folder.path(), None).unwrap();
        assert!(Writer::open(folder.path(), None, world.genesis.network).unwrap().is_none());
        travel(&mut world);
        world.end_epoch(SHARDS[round % 3]);
        keep(&world, &writer);
        writer.append(A, &Entry::Reopen);
        (round % 2 == 0).then(|| fill_nothing(&writer));
        let before = seen.last().copied();
        let news = Vec::from_iter(std::iter::from_fn(|| reader.next_frame().unwrap()).map(|it| it.position));
        assert!(!news.is_empty() && read(&world, folder.path(), before) == Ok(news.clone()));
        seen.extend(news);
    }
    assert_eq!(read(&world, folder.path(), None), Ok(seen));
    let other = World::founded(|genesis| genesis.network.0[0] ^= 1);
    assert!(matches!(open(&other, folder.path(), None), Err(Error::Setup(why)) if why.contains("another network")));

    fn fill_nothing(writer: &Writer) {
        (0..2).for_each(|_| writer.seal().unwrap());
    }
}

#[test]
fn a_reader_from_any_height_misses_no_frame_of_it() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let writer = fill(&mut world, folder.path(), 11);
    let of_a = |mut reader: record::Reader, height| {
        let all = std::iter::from_fn(|| reader.next_frame().unwrap());
        Vec::from_iter(all.filter(|it| it.shard == A && it.height >= height).map(|it| it.position))
    };
    for height in (0..=world.chain(A).tip().id().height.0).map(Height) {
        let (reader, all) = (writer.record().read_from(A, height).unwrap(), writer.record().read_after(None).unwrap());
        let (first, expected) = (reader.segment(), of_a(all, height));
        assert_eq!((first, of_a(reader, height)), (expected[0].segment, expected));
    }
}

#[test]
fn a_reader_from_any_height_begins_before_every_hole_that_may_have_had_it() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let (writer, aside) = (fill(&mut world, folder.path(), 11), folder.path().join("aside"));
    let heights = (0..=world.chain(A).tip().id().height.0).map(Height);
    let firsts = || Vec::from_iter(heights.clone().map(|it| writer.record().read_from(A, it).unwrap().segment()));
    let right = firsts();
    for lost in 0..11 {
        fs::rename(segment(folder.path(), lost), &aside).unwrap();
        assert!(firsts().iter().zip(&right).all(|(first, right)| first <= right), "segment {lost}");
        fs::rename(&aside, segment(folder.path(), lost)).unwrap();
    }
}

/// What was not synced may be cut short, be zeros, or be anything.
#[test]
fn a_power_cut_at_any_byte_costs_only_the_frames_from_there_on() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    drop(fill(&mut world, folder.path(), 1));
    let (all, path) = (read(&world, folder.path(), None).unwrap(), open_segment(folder.path(), 1));
    let whole = fs::read(&path).unwrap();
    let edges = all.iter().filter(|it| it.segment == 1).flat_map(|it| [0, 1, 8, 30].map(|past| it.offset + past));
    for (turn, cut) in [0, 9].into_iter().chain(edges).enumerate() {
        let rest = whole[cut as usize..].iter().filter_map(|byte| [None, Some(0), Some(!byte)][turn % 3]);
        let left = Vec::from_iter(whole[..cut as usize].iter().copied().chain(rest));
        fs::write(&path, &left).unwrap();
        let is_intact = |it: &&Position| {
            let end = (it.offset + u64::from(it.len)) as usize;
            it.segment == 0 || left.get(..end) == Some(&whole[..end])
        };
        let writer = open(&world, folder.path(), None).unwrap();
        assert_eq!(read(&world, folder.path(), None).unwrap(), Vec::from_iter(all.iter().filter(is_intact).copied()));
        keep(&world, &writer);
        assert_leads_to(&world, folder.path());
        assert_eq!(read(&world, folder.path(), all.last().copied()), Err(Error::Replaced));
    }
}

#[test]
fn a_crash_at_any_step_of_a_seal_loses_nothing() {
    for step in 0..4 {
        let (mut world, folder) = (World::new(), TempDir::new().unwrap());
        fill(&mut world, folder.path(), 1).seal().unwrap();
        let (all, next) = (read(&world, folder.path(), None).unwrap(), open_segment(folder.path(), 2));
        fs::copy(segment(folder.path(), 1), open_segment(folder.path(), 1)).unwrap();
        // The last is a copy of the folder, which has seen the segment under both names.
        (step < 3).then(|| fs::remove_file(segment(folder.path(), 1)).unwrap());
        (step == 0).then(|| fs::remove_file(&next).unwrap());
        (step == 1).then(|| fs::write(&next, []).unwrap());
        assert_eq!(read(&world, folder.path(), None), Ok(all.clone()));

        let writer = open(&world, folder.path(), None).unwrap();
        travel(&mut world);
        keep(&world, &writer);
        assert!(read(&world, folder.path(), None).unwrap().starts_with(&all));
        assert_leads_to(&world, folder.path());
        assert!(!open_segment(folder.path(), 1).exists() && damaged(&world, folder.path()).is_empty());
    }
}

#[test]
fn any_damage_to_a_sealed_file_is_named_and_none_is_passed_over() {
    let (mut world, [folder, other]) = (World::new(), [(); 2].map(|()| TempDir::new().unwrap()));
    drop(fill(&mut world.clone(), other.path(), 3));
    drop(fill(&mut world, folder.path(), 3));
    let (path, all) = (segment(folder.path(), 1), read(&world, folder.path(), None).unwrap());
    let (whole, frame) = (fs::read(&path).unwrap(), all.iter().find(|it| it.segment == 1).unwrap());
    let (start, end) = (frame.offset as usize, frame.offset as usize + frame.len as usize);
    let flipped = |at: usize| Some(Vec::from_iter(whole.iter().enumerate().map(|(i, it)| it ^ u8::from(i == at))));
    let harms = (0..whole.len()).step_by(61).chain(whole.len() - 27..whole.len()).map(flipped).chain([
        Some(whole[..end].into()),
        Some([&whole[..start], &whole[end..]].concat()),
        Some(vec![0; whole.len()]),
        Some(Vec::new()),
        fs::read(segment(folder.path(), 2)).ok(),
        fs::read(segment(other.path(), 1)).ok(),
        None,
    ]);
    for harm in harms {
        harm.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
        assert!(matches!(read(&world, folder.path(), None), Err(Error::File { path: named, .. }) if named == path));
        assert_eq!(damaged(&world, folder.path()), std::slice::from_ref(&path));
    }
    fs::write(&path, whole).unwrap();
    assert_eq!(read(&world, folder.path(), None), Ok(all));

    let snapshot = fs::read_dir(folder.path().join("snapshots/0")).unwrap().next().unwrap().unwrap().path();
    fs::File::options().write(true).open(&snapshot).unwrap().set_len(100).unwrap();
    fs::remove_file(segment(folder.path(), 0)).unwrap();
    assert_eq!(damaged(&world, folder.path()), [segment(folder.path(), 0), snapshot]);
}

#[test]
fn an_open_segment_that_is_damaged_or_deleted_is_not_sealed() {
    for is_deleted in [false, true] {
        let (mut world, folder) = (World::new(), TempDir::new().unwrap());
        let (writer, path) = (fill(&mut world, folder.path(), 1), open_segment(folder.path(), 1));
        let (stored, mut bytes) = (writer.store().unwrap(), fs::read(&path).unwrap());
        *bytes.last_mut().unwrap() ^= 1;
        if is_deleted { fs::remove_file(&path) } else { fs::write(&path, bytes) }.unwrap();
        assert!(matches!(writer.seal(), Err(Error::File { .. })));
        assert!(writer.store().ok().is_none_or(|it| it == stored));
        drop(writer);
        keep(&world, &open(&world, folder.path(), None).unwrap());
        assert_leads_to(&world, folder.path());
    }
}

#[test]
fn a_store_takes_the_sealed_files_and_outlasts_the_folder() {
    let (mut world, [folder, store, old, empty]) = (World::new(), [(); 4].map(|()| TempDir::new().unwrap()));
    let (folder, store) = (folder.path(), store.path());
    drop(fill(&mut world, folder, 2));
    let writer = open(&world, folder, Some(store)).unwrap();
    copy(folder, old.path());
    let sealed = writer.store().unwrap();
    assert!(sealed[&A].id.height < writer.synced()[&A].id.height && !segment(folder, 1).exists());
    // As if it had died before it deleted what it had put.
    drop(writer);
    copy(old.path(), folder);
    let writer = open(&world, folder, None).unwrap();
    writer.seal().unwrap();
    assert_eq!(writer.store(), Ok(writer.synced()));
    [folder, store].iter().for_each(|it| assert_leads_to(&world, it));

    // Neither an old copy of the folder nor a wrong store counts as stored.
    let stale = open(&world, old.path(), None).unwrap();
    stale.seal().unwrap();
    assert!(matches!(stale.store(), Err(Error::Setup(why)) if why.contains("old copy")));
    drop(writer);
    assert!(matches!(open(&world, folder, Some(empty.path())), Err(Error::Setup(why)) if why.contains("lacks them")));
    assert_eq!(open(&world, folder, None).unwrap().record().store(), store.to_str());

    fs::remove_dir_all(folder).unwrap();
    drop(open(&world, folder, Some(empty.path())).unwrap());
    let writer = open(&world, folder, Some(store)).unwrap();
    travel(&mut world);
    keep(&world, &writer);
    writer.seal().and_then(|()| writer.store()).unwrap();
    assert_leads_to(&world, store);
}

/// The shard's clocks were ahead of the keeper's, and the index is made when that time has come.
#[test]
fn an_index_that_is_made_later_has_the_same_cursors() {
    let soon = std::time::Duration::from_secs(2);
    let now = ridgeline_archive::calendar::now();
    let too_late = (0..).map(|it| now + soon * it).find(|it| it.is_in_future(now)).unwrap() + soon;
    let (mut world, folder) = (World::founded_at(too_late), TempDir::new().unwrap());
    let rider = world.wallet_in(A);
    world.pay(rider, rider, 1, "");
    world.at(now - 30 * soon, |world| drop(world.pay(rider, rider, 2, "")));
    let writer = open(&world, folder.path(), None).unwrap();
    keep(&world, &writer);
    let cursors = |name: &str| {
        let location: Location = folder.path().join(name).to_str().unwrap().parse().unwrap();
        index_once(writer.record(), &world.genesis, &[], location.clone()).unwrap();
        Vec::from_iter(
            Books::at(location, &world).history(rider, &Default::default()).unwrap().iter().map(|it| it.cursor),
        )
    };
    let first = cursors("first.sqlite");
    while world.time.is_in_future(ridgeline_archive::calendar::now()) {
        std::thread::sleep(soon / 10);
    }
    assert_eq!((first.len(), cursors("second.sqlite")), (4, first));
}

#[test]
fn snapshots_of_any_moments_lead_to_states_that_hold_all_the_money() {
    for seed in 0..12 {
        let (mut world, folder, mut random) = (World::new(), TempDir::new().unwrap(), fastrand::Rng::with_seed(seed));
        let (writer, moments) = (open(&world, folder.path(), None).unwrap(), SHARDS.map(|_| random.usize(..40)));
        keep(&world, &writer);
        for moment in 0..40 {
            let (payer, closed) = (random.u64(..WALLETS), SHARDS[random.usize(..3)]);
            if world.holder(payer).is_some() {
                world.pay(payer, random.u64(..WALLETS), 3, "");
            }
            (moment == 10).then(|| world.order_move(payer, closed));
            world.deliver_only(|from, _| from != closed);
            let due = SHARDS.into_iter().zip(moments).filter(|it| it.1 == moment);
            due.for_each(|(shard, _)| writer.record().keep_snapshot(world.chain(shard)).unwrap());
        }
        keep(&world, &writer);
        let states = export::States::default();
        writer.record().fitting_states(&world.genesis).unwrap().iter().for_each(|chain| states.add(chain));
        let balances = states.export(&world.genesis).unwrap().balances;
        assert_eq!(balances.iter().map(|(_, it)| it.0).sum::<u64>(), WALLETS * OPENING, "seed {seed}");
    }
}

#[test]
fn a_copy_of_another_networks_record_is_refused_and_left_as_it_is() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    drop(fill(&mut world, folder.path(), 2));
    let before = read(&world, folder.path(), None).unwrap();
    let other = World::founded(|genesis| genesis.network.0[0] ^= 1);
    for refusal in [open(&other, folder.path(), None).map(drop), read(&other, folder.path(), None).map(drop)] {
        assert!(matches!(&refusal, Err(Error::Setup(why)) if why.contains("another network's")), "{refusal:?}");
    }
    assert_eq!(read(&world, folder.path(), None), Ok(before));
}
