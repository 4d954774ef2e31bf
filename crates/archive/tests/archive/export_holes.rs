//! D4: a hole in a record costs an export only what no later state shows, and is never passed in silence.

use crate::export_sources::Recorded;
use crate::exports::BEARER;
use crate::record::{copy, open, segment};
use crate::world::*;
use export::Remains;
use fleet::{DebtKind, Export};
use protocol::fixtures::address;
use protocol::{Action, ShardId};
use ridgeline_archive::record::Entry;
use ridgeline_archive::{Location, index_once};
use std::fs;
use std::sync::Arc;
use tempfile::TempDir;

const A: ShardId = SHARDS[0];

fn seal(it: &Recorded) {
    it.keep();
    it.writer.seal().unwrap();
}

/// A copy of the record that lacks segment 1, beside an index of this location.
fn with_hole(it: &Recorded, index: &Location) -> std::path::PathBuf {
    let record = index.record().unwrap();
    copy(it.folder.path(), &record);
    fs::remove_file(segment(&record, 1)).unwrap();
    record
}

fn after_disaster() -> Remains {
    Remains { bearer: Some(address(BEARER)), accepts_gaps: true, ..Remains::default() }
}

fn has_lost_blocks(export: &Export, shard: ShardId) -> bool {
    export.claims.debts.iter().any(|it| it.kind == DebtKind::BlocksLost && it.shard == Some(shard))
}

#[test]
fn a_hole_before_a_retirement_costs_nothing_if_the_other_shards_have_snapshots_after_it() {
    for are_snapshots_early in [false, true] {
        let (mut it, folder) = (Recorded::new(), TempDir::new().unwrap());
        for _ in 0..2 {
            it.travel();
            seal(&it);
        }
        let snapshots = |it: &Recorded| SHARDS[1..].iter().for_each(|&shard| it.snapshot(shard));
        are_snapshots_early.then(|| snapshots(&it));
        assert!(it.world.order(Action::Drain { shard: A }));
        it.world.deliver_until(|_, _| true, |directory| directory.placement.count_of(A) == 0);
        it.world.deliver();
        assert!(it.world.order(Action::Retire { shard: A }));
        it.world.deliver_until(|_, _| true, |directory| directory.retirement(A).is_some());
        it.world.deliver();
        (!are_snapshots_early).then(|| snapshots(&it));
        it.keep();
        it.writer.append(A, &Entry::End(Arc::new(it.world.directory().clone())));
        it.writer.seal().unwrap();
        let record = with_hole(&it, &Location::Local(folder.path().join("a.index")));
        for remains in [Remains::default(), after_disaster()] {
            it.assert_whole(&it.site.attempt(remains, std::slice::from_ref(&record)).unwrap());
        }
    }
}

#[test]
fn blocks_behind_a_hole_that_no_snapshot_follows_are_given_up_only_by_the_operator_and_are_listed() {
    for names_record in [true, false] {
        let (mut it, folder) = (Recorded::new(), TempDir::new().unwrap());
        let index = Location::Local(folder.path().join("a.index"));
        it.travel();
        seal(&it);
        index_once(it.writer.record(), &it.world.genesis, &[], index.clone()).unwrap();
        for _ in 0..2 {
            it.travel();
            seal(&it);
        }
        let record = with_hole(&it, &index);
        let attempt = |remains| match names_record {
            true => it.site.attempt(remains, std::slice::from_ref(&record)),
            false => it.site.attempt(Remains { archives: vec![index.clone()], ..remains }, &[]),
        };
        let refusal = attempt(Remains::default()).map(drop).unwrap_err();
        assert!(refusal.contains("--accept-gaps"), "{refusal}");
        assert!(has_lost_blocks(&attempt(after_disaster()).unwrap(), A));
    }
}

#[test]
fn an_old_folder_does_not_hide_what_its_archive_has_put_into_the_store_from_another() {
    for (names_record, is_all_stored) in [(true, true), (false, true), (true, false)] {
        let (mut it, folder) = (Recorded::new(), TempDir::new().unwrap());
        let [index, store, other] = ["a.index", "store", "b.record"].map(|name| folder.path().join(name));
        let (index, old) = (Location::Local(index), folder.path().join("a.record"));
        it.travel();
        seal(&it);
        copy(it.folder.path(), &old);
        it.writer = open(&it.world, &old, Some(&store)).unwrap();
        it.writer.store().unwrap();
        for _ in (0..2).filter(|_| !is_all_stored) {
            it.travel();
            seal(&it);
        }
        index_once(it.writer.record(), &it.world.genesis, &[], index.clone()).unwrap();
        it.writer = open(&it.world, &other, Some(&store)).unwrap();
        it.travel();
        seal(&it);
        it.writer.store().unwrap();
        let remains = Remains { archives: vec![index], ..Remains::default() };
        it.assert_whole(&it.site.attempt(remains, &Vec::from_iter(names_record.then_some(old))).unwrap());
    }
}

#[test]
fn damage_before_the_last_frame_of_the_open_segment_ends_no_export_in_silence() {
    let mut it = Recorded::new();
    for _ in 0..3 {
        it.travel();
        it.keep();
    }
    it.writer.append(A, &Entry::Reopen);
    it.writer.sync().unwrap();
    let (path, mut reader) = (it.folder.path().join("0000000000.open"), it.writer.record().read_after(None).unwrap());
    let (whole, frames) =
        (fs::read(&path).unwrap(), Vec::from_iter(std::iter::from_fn(|| reader.next_frame().unwrap())));
    for frame in frames.iter().filter(|it| it.shard == A && matches!(it.entry(), Ok(Entry::Blocks { .. }))) {
        // In its length, and in its blocks.
        for place in [1, 40] {
            let mut bytes = whole.clone();
            bytes[frame.position.offset as usize + place] ^= 1;
            fs::write(&path, bytes).unwrap();
            let restarted = TempDir::new().unwrap();
            copy(it.folder.path(), restarted.path());
            drop(open(&it.world, restarted.path(), None).unwrap());
            let [before, after] = [it.folder.path(), restarted.path()].map(|record| {
                let refusal = it.site.attempt(Remains::default(), &[record.into()]);
                assert!(refusal.is_err_and(|why| why.contains("--accept-gaps")));
                it.site.attempt(after_disaster(), &[record.into()]).unwrap()
            });
            assert!(has_lost_blocks(&before, A) && has_lost_blocks(&after, A) && before.balances == after.balances);
        }
    }
}

#[test]
fn zeros_up_to_the_end_of_the_open_segment_end_no_export_in_silence() {
    let mut it = Recorded::new();
    it.keep();
    let path = it.folder.path().join("0000000000.open");
    let before = fs::read(&path).unwrap().len();
    it.travel();
    it.keep();
    let whole = fs::read(&path).unwrap();
    for (from, restarts) in [(before, false), (before + 50, false), (before, true)] {
        let record = TempDir::new().unwrap();
        copy(it.folder.path(), record.path());
        let mut bytes = whole.clone();
        bytes[from..].fill(0);
        fs::write(record.path().join("0000000000.open"), bytes).unwrap();
        restarts.then(|| drop(open(&it.world, record.path(), None).unwrap()));
        let refusal = it.site.attempt(Remains::default(), &[record.path().into()]);
        assert!(refusal.is_err_and(|why| why.contains("--accept-gaps")));
    }
}
