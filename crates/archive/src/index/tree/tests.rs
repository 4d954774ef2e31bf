use super::*;
use crate::index::keys::{Key, Rows, Table, key};
use std::collections::BTreeMap;

type Model = BTreeMap<Key, Vec<u8>>;

/// Long keys make deep trees of few blocks.
fn some_key(random: &mut fastrand::Rng, partitions: Range<u64>) -> Key {
    let family = match random.u8(..5) {
        0 => key![Table::Shards],
        1 => key![Table::Sums],
        2 => key![Table::Checkpoints],
        kind => key![random.u64(partitions), [Rows::Movements, Rows::Ids][usize::from(kind % 2)]],
    };
    key![&family[..], random.u64(..600), &[7; 3000][..random.usize(..2) * 3000]]
}

fn assert_reads_as(tree: &Tree, snapshot: &Snapshot, model: &Model, keys: Range<&[u8]>) {
    let mut expected = Vec::from_iter(model.clone().into_iter().filter(|(key, _)| keys.contains(&&key[..])));
    for way in [Way::Forward, Way::Backward] {
        let mut found = Vec::new();
        let note = |key: &[u8], value: Option<&[u8]>| {
            found.extend(value.map(|it| (key.to_vec(), it.to_vec())));
            Ok(true)
        };
        tree.walk(snapshot, keys.clone(), way).visit(note).unwrap();
        assert!(found == expected, "{} entries, and not {}", found.len(), expected.len());
        expected.reverse();
    }
}

#[test]
fn it_reads_as_a_map_through_flushes_overlapping_merges_drops_and_kills() {
    let (mut deepest, mut most_merges) = (0, 0);
    for seed in 0..4 {
        let (mut random, folder) = (fastrand::Rng::with_seed(seed), tempfile::tempdir().unwrap());
        let mut tree = Tree::create(folder.path()).and_then(|()| Tree::open(folder.path(), true)).unwrap();
        let (mut model, mut merges, mut partitions) = (Model::new(), Vec::new(), 0..1);
        let mut earlier = (tree.snapshot(), Model::new());
        for _ in 0..400 {
            let mut batch = Pairs::default();
            for _ in 0..1 << random.u8(..8) {
                let key = some_key(&mut random, partitions.clone());
                let value = (random.u8(..4) > 0).then(|| vec![random.u8(..); random.usize(..200)]);
                batch.push(&key, value.as_deref());
                _ = if let Some(value) = value { model.insert(key, value) } else { model.remove(&key) };
            }
            tree.write(&batch).unwrap();
            match random.u8(..100) {
                0..25 => tree.flush().unwrap(),
                25..50 if !merges.is_empty() => {
                    tree.merge(merges.swap_remove(random.usize(..merges.len())), || Ok(())).unwrap()
                }
                50..80 => merges.extend(tree.next_merge().unwrap()),
                80..90 => earlier = (tree.snapshot(), model.clone()),
                90 => partitions.end += 1,
                91 if partitions.start + 1 < partitions.end => {
                    partitions.start += 1;
                    tree.flush().and_then(|()| tree.drop_before(partitions.start)).unwrap();
                    model = model.split_off(&key![partitions.start]);
                }
                92 => {
                    (tree, merges) = (Tree::open(folder.path(), true).unwrap(), Vec::new());
                    earlier = (tree.snapshot(), model.clone());
                }
                _ => {}
            }
            let [start, end] = [(); 2].map(|()| some_key(&mut random, 0..partitions.end));
            assert_reads_as(&tree, &tree.snapshot(), &model, &start..&end);
            assert_reads_as(&tree, &earlier.0, &earlier.1, &end..&start);
            deepest = tree.snapshot().on_disk.iter().map(|run| run.head.depth).fold(deepest, usize::max);
            most_merges = merges.len().max(most_merges);
        }
        assert_reads_as(&tree, &tree.snapshot(), &model, keys::ALL);
        drop((earlier, merges));
        tree.delete_retired().unwrap();
        assert_eq!(tree.files.folder.read_dir().unwrap().count(), tree.snapshot().on_disk.len());
    }
    assert!(deepest >= 2 && most_merges >= 2, "{deepest}, {most_merges}");
}

#[test]
fn a_row_is_written_once_for_each_tier_and_a_closed_partition_ends_as_one_run() {
    let (mut random, folder) = (fastrand::Rng::with_seed(0), tempfile::tempdir().unwrap());
    let tree = Tree::create(folder.path()).and_then(|()| Tree::open(folder.path(), true)).unwrap();
    let mut add = |partition: u64| {
        let (mut batch, mut merged) = (Pairs::default(), 0);
        (0..200).for_each(|_| batch.put(&key![partition, Rows::Ids, random.u64(..)], &random.u128(..)));
        tree.write(&batch).and_then(|()| tree.flush()).unwrap();
        while let Some(merge) = tree.next_merge().unwrap() {
            merged += bytes_of(&merge.runs);
            tree.merge(merge, || Ok(())).unwrap();
        }
        merged
    };
    let (merged, runs) = ((0..100).map(|_| add(0)).sum::<u64>(), tree.snapshot().on_disk);
    assert!(merged <= 2 * bytes_of(&runs) && (2..2 * FAN_IN).contains(&(runs.len() as u64)));
    add(1);
    assert_eq!(tree.snapshot().on_disk.len(), 2);
}
