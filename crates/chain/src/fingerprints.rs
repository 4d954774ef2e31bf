//! M10: the fingerprints of a shard's buckets. The extension holds their root, so a block that adds none hashes none.

use crate::error::certified;
use crate::execution::Execution;
use crate::state::State;
use crate::{BadSnapshot, Chain};
use protocol::{
    AccountAction, AccountOperation, Bucket, Denial, Domain, Fingerprint, Fingerprints, Hash, Hour, Rules, Serial,
};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A change copies and hashes one group, and the list of groups.
const BUCKETS_OF_A_GROUP: usize = 128;

type Hashed<T> = (Hash, Arc<T>);
type Group = BTreeMap<Bucket, Hashed<Fingerprints>>;

/// It has no empty group and no empty bucket. Clones share everything.
#[derive(Clone, Default)]
pub(crate) struct Table(Arc<BTreeMap<usize, Hashed<Group>>>);

fn group_of(bucket: Bucket) -> usize {
    bucket.index() / BUCKETS_OF_A_GROUP
}

fn outline_of(group: &Group) -> Vec<(Bucket, Hash)> {
    group.iter().map(|(&bucket, &(hash, _))| (bucket, hash)).collect()
}

fn root_of(groups: Vec<Hash>) -> Option<Hash> {
    (!groups.is_empty()).then(|| Hash::of(Domain::Fingerprints, &groups))
}

impl Table {
    fn get(&self, bucket: Bucket) -> Option<&Fingerprints> {
        Some(&self.0.get(&group_of(bucket))?.1.get(&bucket)?.1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Bucket, &Arc<Fingerprints>)> {
        self.0.values().flat_map(|(_, group)| group.iter().map(|(&bucket, (_, kept))| (bucket, kept)))
    }

    pub fn outline(&self) -> Vec<(Bucket, Hash)> {
        self.0.values().flat_map(|(_, group)| outline_of(group)).collect()
    }

    fn set(&mut self, bucket: Bucket, kept: Option<Arc<Fingerprints>>) {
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

impl Chain {
    /// At the tip, of each bucket that has any.
    pub fn fingerprints(&self) -> impl Iterator<Item = (Bucket, &Fingerprints)> {
        self.tip().state.fingerprints.iter().map(|(bucket, kept)| (bucket, &**kept))
    }
}

impl State {
    fn set_fingerprints(&mut self, bucket: Bucket, kept: Option<Fingerprints>) {
        self.fingerprints.set(bucket, kept.map(Arc::new));
        self.extension.fingerprints = root_of(self.fingerprints.0.values().map(|&(hash, _)| hash).collect());
    }

    pub(crate) fn change_fingerprints(&mut self, bucket: Bucket, change: impl FnOnce(&mut Fingerprints)) {
        let mut kept = self.fingerprints.get(bucket).cloned().unwrap_or_default();
        change(&mut kept);
        self.set_fingerprints(bucket, Some(kept));
    }

    /// G2.
    pub(crate) fn give_up_fingerprints(&mut self, bucket: Bucket) -> Option<Fingerprints> {
        self.fingerprints.get(bucket).cloned().inspect(|_| self.set_fingerprints(bucket, None))
    }
}

impl Execution<'_> {
    /// U4: under earlier rules a nonce means nothing.
    pub(crate) fn heeded(&self, fingerprint: Option<Fingerprint>) -> Option<Fingerprint> {
        fingerprint.filter(|_| self.state.extension.rules() >= Rules::V6)
    }

    pub(crate) fn has_fingerprint(&self, bucket: Bucket, fingerprint: Fingerprint) -> bool {
        self.state.fingerprints.get(bucket).is_some_and(|it| it.contains(fingerprint))
    }

    pub(crate) fn keep_fingerprint(&mut self, bucket: Bucket, fingerprint: Fingerprint) {
        self.state.change_fingerprints(bucket, |it| it.push(Hour::of(self.time), fingerprint));
    }

    /// It comes before any other reason. A stranger learns only of an authorization's series, whose id it must know.
    pub(crate) fn denial_by_fingerprint(
        &self,
        operation: &AccountOperation,
        (bucket, fingerprint): (Bucket, Fingerprint),
        is_stranger: bool,
    ) -> Option<Denial> {
        let whole_since = self.state.fingerprints.get(bucket).map(|it| it.whole_since).unwrap_or_default();
        let is_of_authorization = matches!(&operation.action, AccountAction::Debit(it) if it.expected.is_some());
        match Serial::of(&operation.nonce) {
            Some(serial) if serial.number == Serial::PROBE => Some(Denial::Repeated),
            Some(_) if is_stranger && !is_of_authorization => None,
            _ if self.has_fingerprint(bucket, fingerprint) => Some(Denial::Repeated),
            serial => serial.filter(|it| it.since < whole_since).map(|_| Denial::Forgotten),
        }
    }
}

/// A table as it arrives in a snapshot: its outline, and then each bucket that this lists.
#[derive(Default)]
pub(crate) struct Arrival {
    pub table: Table,
    /// None before the outline.
    due: Option<std::vec::IntoIter<(Bucket, Hash)>>,
}

impl Arrival {
    pub fn begin(&mut self, outline: Vec<(Bucket, Hash)>, root: Option<Hash>) -> Result<(), BadSnapshot> {
        let groups = outline.chunk_by(|a, b| group_of(a.0) == group_of(b.0));
        let found = root_of(groups.map(|group| Hash::of(Domain::Fingerprints, group)).collect());
        certified(self.due.is_none() && root.is_some() && found == root, "fingerprints")?;
        self.due = Some(outline.into_iter());
        Ok(())
    }

    pub fn add(&mut self, kept: Arc<Fingerprints>) -> Result<(), BadSnapshot> {
        let (bucket, hash) = self.due.as_mut().and_then(Iterator::next).ok_or(BadSnapshot::OutOfOrder)?;
        certified(Hash::of(Domain::Fingerprints, &kept) == hash, "fingerprints")?;
        self.table.set(bucket, Some(kept));
        Ok(())
    }

    pub fn is_whole(&self, root: Option<Hash>) -> bool {
        self.due.as_ref().map_or(root.is_none(), |due| due.len() == 0)
    }
}
