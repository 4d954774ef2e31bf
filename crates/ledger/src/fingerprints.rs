//! M10: the fingerprints of a shard's buckets, under one root.

use protocol::{Bucket, Domain, Fingerprints, Hash};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A change copies and hashes one group, and the list of groups.
const BUCKETS_OF_A_GROUP: usize = 128;

type Hashed<T> = (Hash, Arc<T>);
type Group = BTreeMap<Bucket, Hashed<Fingerprints>>;

/// It has no empty group and no empty bucket. Clones share everything.
#[derive(Clone, Default)]
pub struct FingerprintTable(Arc<BTreeMap<usize, Hashed<Group>>>);

fn group_of(bucket: Bucket) -> usize {
    bucket.index() / BUCKETS_OF_A_GROUP
}

fn outline_of(group: &Group) -> Vec<(Bucket, Hash)> {
    group.iter().map(|(&bucket, &(hash, _))| (bucket, hash)).collect()
}

fn root_of(groups: Vec<Hash>) -> Option<Hash> {
    (!groups.is_empty()).then(|| Hash::of(Domain::Fingerprints, &groups))
}

impl FingerprintTable {
    pub fn get(&self, bucket: Bucket) -> Option<&Fingerprints> {
        Some(&self.0.get(&group_of(bucket))?.1.get(&bucket)?.1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Bucket, &Arc<Fingerprints>)> {
        self.0.values().flat_map(|(_, group)| group.iter().map(|(&bucket, (_, kept))| (bucket, kept)))
    }

    /// None if it is empty.
    pub fn root(&self) -> Option<Hash> {
        root_of(self.0.values().map(|&(hash, _)| hash).collect())
    }

    /// That of the table with this outline.
    pub fn root_of(outline: &[(Bucket, Hash)]) -> Option<Hash> {
        let groups = outline.chunk_by(|a, b| group_of(a.0) == group_of(b.0));
        root_of(groups.map(|group| Hash::of(Domain::Fingerprints, group)).collect())
    }

    pub fn outline(&self) -> Vec<(Bucket, Hash)> {
        self.0.values().flat_map(|(_, group)| outline_of(group)).collect()
    }

    pub fn set(&mut self, bucket: Bucket, kept: Option<Arc<Fingerprints>>) {
        let groups = Arc::make_mut(&mut self.0);
        let mut group = groups.remove(&group_of(bucket)).map(|(_, it)| Arc::unwrap_or_clone(it)).unwrap_or_default();
        match kept {
            Some(kept) => group.insert(bucket, (Hash::of(Domain::Fingerprints, &kept), kept)),
            None => group.remove(&bucket),
        };
        if !group.is_empty() {
            groups.insert(group_of(bucket), (Hash::of(Domain::Fingerprints, &outline_of(&group)), Arc::new(group)));
        }
    }
}
