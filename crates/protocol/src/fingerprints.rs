//! M10: what a bucket keeps of all that runs once, and what it knows to have forgotten.

use crate::codec::{read_at_most, read_marked, write_marked};
use crate::{Fingerprint, Hour, ListId, Once, Rules, Second};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;
use std::io;

/// Of one bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fingerprints {
    /// From rules 7 on. None is empty, and none is ever removed.
    lists: Lists,
    /// All that rules 6 have kept. Later rules only read it.
    pool: Pool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Lists(#[borsh(deserialize_with = "read_at_most::<{ Fingerprints::MAX_LISTS + 1 }, _>")] Vec<List>);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct List {
    id: ListId,
    /// None from this second on is forgotten.
    whole_since: Second,
    /// Oldest first, each with the time of its block.
    #[borsh(deserialize_with = "read_at_most::<{ Fingerprints::MAX }, _>")]
    kept: Vec<(Second, Fingerprint)>,
}

/// Like a list, but for all accounts, and by the hour.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Pool {
    whole_since: Hour,
    #[borsh(deserialize_with = "read_at_most::<{ Fingerprints::MAX }, _>")]
    kept: Vec<(Hour, Fingerprint)>,
}

impl Pool {
    /// The oldest make room.
    fn append(&mut self, later: &Self) {
        self.kept.reserve_exact(later.kept.len());
        self.kept.extend(&later.kept);
        let forgotten = self.kept.drain(..self.kept.len().saturating_sub(Fingerprints::MAX));
        let ends = forgotten.map(|(hour, _)| hour.next());
        self.whole_since = ends.fold(self.whole_since.max(later.whole_since), Hour::max);
    }
}

impl Fingerprints {
    /// In all lists together.
    pub const MAX: usize = 2048;
    /// Those that come later share one more.
    pub const MAX_LISTS: usize = 256;
    /// What a piece takes beside its fingerprints, in their size.
    const WEIGHT_OF_A_LIST: usize = 2;

    pub fn count(&self) -> usize {
        self.pool.kept.len() + self.count_in_lists()
    }

    fn count_in_lists(&self) -> usize {
        self.lists.0.iter().map(|it| it.kept.len()).sum()
    }

    pub fn weight(&self) -> usize {
        self.count() + Self::WEIGHT_OF_A_LIST * self.lists.0.len()
    }

    /// U4: the first that have all that it holds.
    pub fn rules(&self) -> Rules {
        if self.lists.0.is_empty() { Rules::FINGERPRINTS } else { Rules::FINGERPRINT_LISTS }
    }

    fn place_of(&self, id: ListId) -> Option<usize> {
        [id, ListId::SHARED].into_iter().find_map(|id| self.lists.0.iter().position(|it| it.id == id))
    }

    fn list(&self, id: ListId) -> Option<&List> {
        self.place_of(id).map(|at| &self.lists.0[at])
    }

    fn list_mut(&mut self, id: ListId) -> &mut List {
        let at = self.place_of(id).unwrap_or_else(|| {
            let id = if self.lists.0.len() < Self::MAX_LISTS { id } else { ListId::SHARED };
            self.lists.0.push(List { id, whole_since: Second::default(), kept: Vec::new() });
            self.lists.0.len() - 1
        });
        &mut self.lists.0[at]
    }

    /// Whether its series has come as far.
    pub fn contains(&self, once: Once) -> bool {
        let listed = self.list(once.list).into_iter().flat_map(|it| &it.kept).map(|&(_, it)| it);
        listed.chain(self.pool.kept.iter().map(|&(_, it)| it)).any(|it| it.covers(once.fingerprint))
    }

    /// Whether that list may have had one, from `since` on, that it has no more.
    pub fn has_forgotten(&self, list: ListId, since: Second) -> bool {
        since < self.pool.whole_since.into() || self.list(list).is_some_and(|it| since < it.whole_since)
    }

    /// Whether it keeps one, from `since` on, that may be of that list.
    pub fn has_any(&self, list: ListId, since: Second) -> bool {
        self.pool.kept.iter().any(|&(hour, _)| since < hour.next().into())
            || self.list(list).is_some_and(|it| it.kept.iter().any(|&(at, _)| since <= at))
    }

    /// It takes the place of its series' last. The longest list makes room, with its oldest.
    pub fn keep(&mut self, list: ListId, at: Second, fingerprint: Fingerprint) {
        let kept = &mut self.list_mut(list).kept;
        kept.retain(|(_, it)| !it.is_of_series_of(fingerprint));
        kept.push((at, fingerprint));
        self.make_room(list);
    }

    fn make_room(&mut self, list: ListId) {
        while self.count_in_lists() > Self::MAX {
            let own = self.place_of(list);
            let longest = self.lists.0.iter_mut().enumerate().max_by_key(|(at, it)| (it.kept.len(), Some(*at) == own));
            let (_, longest) = longest.expect("one was just kept");
            longest.whole_since = longest.whole_since.max(longest.kept.remove(0).0.next());
        }
    }

    /// The same under rules 6, where the oldest of any account makes room.
    pub fn keep_in_pool(&mut self, hour: Hour, fingerprint: Fingerprint) {
        self.pool.kept.retain(|(_, it)| !it.is_of_series_of(fingerprint));
        self.pool.append(&Pool { kept: vec![(hour, fingerprint)], ..Pool::default() });
    }

    /// D2: an export of layout 6 kept the full pool of its base, and not since when that was whole.
    pub fn doubt_full_pool(&mut self) {
        let Pool { whole_since, kept } = &mut self.pool;
        if kept.len() == Self::MAX && *whole_since == Hour::default() {
            *whole_since = kept[0].0.next();
        }
    }

    /// G2: [`append`](Self::append) joins them again. None has a [`weight`](Self::weight) above `most`.
    pub fn pieces(&self, most: usize) -> impl Iterator<Item = Self> {
        let pools = self.pool.kept.chunks(most).map(|some| Pool { kept: some.to_vec(), ..self.pool });
        let lists = self.lists.0.iter().flat_map(move |list| {
            list.kept.chunks(most - Self::WEIGHT_OF_A_LIST).map(|some| List { kept: some.to_vec(), ..*list })
        });
        let pools = pools.map(|pool| Self { pool, ..Self::default() });
        pools.chain(lists.map(|list| Self { lists: Lists(vec![list]), ..Self::default() }))
    }

    pub fn append(&mut self, piece: &Self) {
        self.pool.append(&piece.pool);
        self.merge_lists(piece);
    }

    /// D2: the same for two that may overlap.
    pub fn merge(&mut self, other: &Self) {
        if *self == Self::default() {
            return self.clone_from(other);
        }
        self.pool.whole_since = self.pool.whole_since.max(other.pool.whole_since);
        other.pool.kept.iter().for_each(|&(hour, it)| self.keep_in_pool(hour, it));
        self.merge_lists(other);
    }

    fn merge_lists(&mut self, other: &Self) {
        for List { id, whole_since, kept } in other.lists.0.iter().filter(|it| !it.kept.is_empty()) {
            let list = self.list_mut(*id);
            list.whole_since = list.whole_since.max(*whole_since);
            let known = BTreeSet::from_iter(list.kept.iter().copied());
            list.kept.extend(kept.iter().filter(|it| !known.contains(it)));
            self.make_room(*id);
        }
    }
}

/// U2: the lists take no bytes while there are none.
impl BorshSerialize for Fingerprints {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_marked(&self.lists, writer)?;
        self.pool.serialize(writer)
    }
}

impl BorshDeserialize for Fingerprints {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        read_marked(reader).map(|(lists, pool)| Self { lists, pool })
    }
}
