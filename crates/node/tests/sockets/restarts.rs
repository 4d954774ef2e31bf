//! R2, R3: what a node makes of the disk that it finds.

use crate::shard::Shard;
use chain::Chain;
use protocol::{SEATS, ShardId};
use ridgeline_node::{ChangeFiles, DATA_FOLDER, Options};
use std::fs;
use std::path::{Path, PathBuf};

fn flip_first_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes[0] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Every seat has a snapshot, and has recycled the start of its log.
async fn seasoned_shard() -> Shard {
    let mut shard = Shard::running();
    for seat in 0..SEATS {
        shard.epoch_when_active(seat).await;
    }
    for _ in 0..100 {
        shard.pay(20).await;
        if (0..SEATS).all(|seat| shard.files(seat, "log-000000000000").is_empty()) {
            return shard;
        }
    }
    panic!("some log was never pruned");
}

#[tokio::test]
async fn a_whole_shard_resumes_from_its_snapshots_and_logs() {
    let mut shard = seasoned_shard().await;
    (0..SEATS).for_each(|seat| shard.stop(seat));
    fs::remove_file(shard.folder(0).join("../opening")).unwrap();

    (0..SEATS).for_each(|seat| shard.start(seat));

    shard.assert_nothing_is_lost().await;
    for seat in 0..SEATS {
        assert_eq!(shard.epoch_when_active(seat).await, 0);
    }
}

#[tokio::test]
async fn a_validator_that_has_run_passes_over_a_damaged_file_of_opening_balances() {
    let mut shard = Shard::running();
    shard.pay(1).await;
    shard.status_when(3, |status| status.final_height.0 > 0).await;
    shard.stop(3);
    shard.files(3, "snapshot-").iter().for_each(|snapshot| fs::remove_file(snapshot).unwrap());
    flip_first_bit(&shard.folder(3).join("../opening"));

    shard.start(3);

    assert_eq!(shard.epoch_when_active(3).await, 0, "it needs no rejoin");
    [0, 1].into_iter().for_each(|seat| shard.stop(seat));
    shard.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_damaged_snapshot_is_passed_over() {
    let mut shard = seasoned_shard().await;
    shard.stop(3);
    shard.files(3, "snapshot-0").iter().for_each(|snapshot| flip_first_bit(snapshot));

    shard.start(3);

    shard.stop(5);
    shard.stop(6);
    shard.assert_nothing_is_lost().await;
}

/// Stops seat 3, and returns the files of changes that follow its snapshot.
async fn stop_after_changes(shard: &mut Shard) -> Vec<PathBuf> {
    let after_snapshot = |shard: &Shard| {
        let height = |path: &Path| path.to_string_lossy().rsplit('-').next().unwrap().to_owned();
        let base = height(&shard.files(3, "snapshot-0").pop().unwrap());
        Vec::from_iter(shard.files(3, "changes-0").into_iter().filter(|it| height(it) > base))
    };
    loop {
        shard.pay(3).await;
        shard.stop(3);
        match after_snapshot(shard) {
            files if files.len() >= 2 => break files,
            _ => shard.start(3),
        }
        shard.epoch_when_active(3).await;
    }
}

/// f8-core-1.
#[tokio::test]
async fn a_hole_that_changes_hide_is_covered_by_a_snapshot() {
    let mut shard = seasoned_shard().await;
    stop_after_changes(&mut shard).await;
    let (genesis, id, data) =
        (std::sync::Arc::new(shard.genesis.clone()), ShardId(0), shard.folder(3).join(DATA_FOLDER));
    // Of a copy, since a start writes to its log.
    let start_and_tip = |takes_changes: bool| {
        let copy = tempfile::tempdir().unwrap();
        let files = data.read_dir().unwrap().map(|it| it.unwrap().file_name());
        for name in files.filter(|it| takes_changes || !it.to_string_lossy().starts_with("changes")) {
            fs::copy(data.join(&name), copy.path().join(name)).unwrap();
        }
        let (disk, opening) = (store::Folder::lock(copy.path()).unwrap(), || Ok(Chain::stateless(genesis.clone(), id)));
        let found = ridgeline_node::recover(disk, Default::default(), &genesis, Some(id), opening, || ()).unwrap();
        (found.replay.start(), found.replay.chain().tip().id().height)
    };
    let (start, _) = start_and_tip(true);
    let makes_a_hole = |segment: &PathBuf| {
        let intact = fs::read(segment).unwrap();
        (0..intact.len()).step_by(store::PAGE_BYTES).any(|page| {
            fs::write(segment, [&intact[..page], &[!intact[page]], &intact[page + 1..]].concat()).unwrap();
            start_and_tip(false).1 < start || fs::write(segment, &intact).is_err()
        })
    };
    assert!(shard.files(3, "log-").iter().any(makes_a_hole));

    let settings = shard.folder(3).join("node.toml");
    let rare = fs::read_to_string(&settings).unwrap().replace("every_bytes = 50000", "every_bytes = 50000000000");
    assert!(rare.contains("50000000000"));
    fs::write(settings, rare).unwrap();
    shard.start(3);
    let covering = format!("snapshot-{:012}", start.0);
    let has_snapshot = || shard.files(3, "snapshot-0").iter().any(|it| it.file_name() >= Some(covering.as_ref()));
    shard.status_when(3, |status| has_snapshot() && status.takes_part() && !status.is_backfilling).await;
    shard.stop(3);
    assert!(start_and_tip(false).1 >= start);
}

#[tokio::test]
async fn changes_lead_to_the_same_state_as_the_log_and_any_that_is_damaged_or_lost_costs_only_time() {
    let mut shard = seasoned_shard().await;
    let files = stop_after_changes(&mut shard).await;
    let (genesis, id) = (std::sync::Arc::new(shard.genesis.clone()), ShardId(0));
    let recover = || {
        let disk = store::Folder::lock(&shard.folder(3).join(DATA_FOLDER)).unwrap();
        let opening = || Ok(Chain::stateless(genesis.clone(), id));
        let found = ridgeline_node::recover(disk, Default::default(), &genesis, Some(id), opening, || ()).unwrap();
        (Vec::from_iter(found.replay.chain().snapshot().unwrap().into_parts()), found.changes)
    };
    let (state, used) = recover();
    assert_eq!(used, ChangeFiles { taken: files.len(), passed_over: 0 });

    for (taken, file) in files.iter().enumerate().rev() {
        let intact = fs::read(file).unwrap();
        for page in (0..intact.len()).step_by(store::PAGE_BYTES) {
            let mut flipped = intact.clone();
            flipped[page + 100] ^= 1;
            for harmed in [&flipped, &intact[..page]] {
                fs::write(file, harmed).unwrap();
                let (found, used) = recover();
                assert!(found == state && used == ChangeFiles { taken, passed_over: 1 }, "{file:?}, {page}: {used:?}");
            }
        }
        fs::remove_file(file).unwrap();
        assert!(recover() == (state.clone(), ChangeFiles { taken, passed_over: 0 }));
    }
}

#[tokio::test]
async fn a_damaged_log_an_empty_disk_and_a_restored_backup_each_need_one_rejoin() {
    let mut shard = seasoned_shard().await;

    shard.stop(1);
    // The last may be a spare, and the one before may hold only the batch that the end mark gives back.
    shard.files(1, "log-").iter().rev().take(3).for_each(|segment| fs::remove_file(segment).unwrap());
    shard.start(1);
    assert_eq!(shard.epoch_when_active(1).await, 1);

    shard.stop(2);
    fs::remove_dir_all(shard.folder(2).join(DATA_FOLDER)).unwrap();
    shard.start(2);
    assert_eq!(shard.epoch_when_active(2).await, 2);

    shard.stop(3);
    shard.try_start(3, Options { restored_backup: true, ..Options::default() }).unwrap();
    assert_eq!(shard.epoch_when_active(3).await, 3);

    for seat in 1..=3 {
        shard.stop(seat);
        shard.start(seat);
        shard.assert_nothing_is_lost().await;
        assert_eq!(shard.epoch_when_active(seat).await, 3, "the old damage is not held against it again");
    }
}
