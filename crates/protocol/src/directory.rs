//! G1: who owns each bucket, who sits in each shard, and who may connect.

use crate::merkle::Frontier;
use crate::{
    Address, Charter, Committee, Domain, Hash, Height, HistoryRoot, Member, Placement, PublicKey, Retirement, Route,
    Run, Seat, ShardId,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Governance holds the original, and every shard a copy in its certified state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Directory {
    /// How many changes it has had.
    pub version: u64,
    pub placement: Placement,
    /// In the order of the shards' slots: governance first. A retired shard keeps its slot. An epoch that changes no
    /// member is not worth a change here, so a shard may be in a later one.
    pub committees: Vec<Committee>,
    /// Validators without a seat.
    pub standbys: Vec<Member>,
    /// N1: the keys with which clients may connect.
    pub access_keys: Vec<PublicKey>,
    /// N3: the archives for which every validator keeps its shard's blocks, and perhaps the
    /// [waiver](crate::archives::WAIVER).
    pub archives: Vec<PublicKey>,
    /// A genesis has none, and only a genesis is kept as JSON.
    #[serde(skip)]
    pub notices: Notices,
}

/// What has befallen shards and validators since the genesis.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Notices {
    /// G3: the standbys that follow a shard, to be seated in it. None ever follows another.
    pub assignments: Vec<(PublicKey, ShardId)>,
    /// Validators whose keys are retired. They may connect for a while yet, to learn of it.
    pub leaving: Vec<Member>,
    /// G4: the shards that have no quorum.
    pub stalled: Vec<ShardId>,
    pub retired: Vec<Retirement>,
    pub halts: Vec<Halt>,
    pub charters: Vec<Charter>,
    /// Q5: by slot, the height at which each shard had last flushed when the latest round ended (G2).
    pub flushed: Vec<Height>,
    /// The same of the round before. Every shard that can carry a credit holds a directory with these, or higher ones.
    pub flushed_before: Vec<Height>,
}

/// G5: these validators are to stop signing, and to tell governance what they hold.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Halt {
    /// The version of the directory that first lists it. A charter with a higher number ends it.
    pub number: u64,
    pub shard: ShardId,
    pub survivors: Vec<PublicKey>,
}

/// Governance applies it to the original, and sends it down its stream to every shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    /// The first entry to a new shard.
    Whole(Directory),
    Routes(Vec<(Run, Route)>),
    /// Those who enter it are standbys no longer, and those who are left out are leaving.
    Committee(Committee),
    /// As `Committee`.
    Charter(Box<Charter>),
    /// A new one, or a new endpoint.
    Standby(Member),
    Assign(PublicKey, ShardId),
    /// A standby is leaving.
    Dismiss(PublicKey),
    /// It has left.
    Forget(PublicKey),
    AccessKeys(Vec<PublicKey>),
    Stalled(ShardId, bool),
    Halt(Halt),
    Retire(ShardId, HistoryRoot),
    /// G2: a round of flushes has ended. No credit is on its way through an earlier owner of the `settled` buckets.
    Flushed {
        heights: Vec<Height>,
        settled: Vec<Run>,
    },
    Archives(Vec<PublicKey>),
    /// G4: governance's time has jumped, or its policy is about to act. Only the version changes, so that new reports
    /// can be told from old ones. So can a shard's new slices, when the operators go on without it (X5).
    Challenge,
    /// X5: the shard is about to retire, and no ledger shard takes anything more from it. Here only the version changes.
    Close(ShardId),
}

impl Directory {
    pub const MAX_ARCHIVES: usize = 16;

    pub fn hash(&self) -> Hash {
        let [all, charters] = self.halves();
        Hash::node(&all, &charters)
    }

    /// The charters have a root of their own, so that a receipt can show one without the rest.
    pub(crate) fn halves(&self) -> [Hash; 2] {
        let charters: Frontier = self.notices.charters.iter().map(Charter::hash).collect();
        [Hash::of(Domain::Directory, self), charters.root()]
    }

    pub fn committee(&self, shard: ShardId) -> Option<&Committee> {
        self.committees.get(shard.slot())
    }

    /// Those of the shards that are not retired, governance's first.
    pub fn sitting(&self) -> impl Iterator<Item = &Committee> {
        self.committees.iter().filter(|committee| !self.is_retired(committee.shard()))
    }

    /// Those that are not retired, governance first.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.sitting().map(Committee::shard)
    }

    pub fn shard_of(&self, account: &Address) -> ShardId {
        self.placement.route(account.bucket()).shard
    }

    /// Seated or not, but not leaving.
    pub fn validators(&self) -> impl Iterator<Item = &Member> {
        self.sitting().flat_map(|committee| &committee.members).chain(&self.standbys)
    }

    pub fn seat_of(&self, key: &PublicKey) -> Option<(ShardId, Seat)> {
        self.sitting().find_map(|committee| Some((committee.shard(), committee.seat_of(key)?)))
    }

    pub fn standby(&self, key: &PublicKey) -> Option<&Member> {
        self.standbys.iter().find(|member| member.key == *key)
    }

    /// The shard that a standby follows.
    pub fn assignment(&self, key: &PublicKey) -> Option<ShardId> {
        self.notices.assignments.iter().find(|(assigned, _)| assigned == key).map(|&(_, shard)| shard)
    }

    pub fn is_leaving(&self, key: &PublicKey) -> bool {
        self.notices.leaving.iter().any(|member| member.key == *key)
    }

    pub fn is_stalled(&self, shard: ShardId) -> bool {
        self.notices.stalled.contains(&shard)
    }

    /// G5: from the order of a rescue until its charter.
    pub fn is_halted(&self, shard: ShardId) -> bool {
        self.notices.halts.iter().any(|halt| halt.shard == shard && Some(halt.number) > self.last_charter(shard))
    }

    fn last_charter(&self, shard: ShardId) -> Option<u64> {
        self.notices.charters.iter().filter(|it| it.committee.shard() == shard).map(|it| it.number).max()
    }

    pub fn is_retired(&self, shard: ShardId) -> bool {
        self.retirement(shard).is_some()
    }

    pub fn retirement(&self, shard: ShardId) -> Option<&Retirement> {
        self.notices.retired.iter().find(|retirement| retirement.shard == shard)
    }

    /// Q5: a reader who holds this directory takes no header of `shard` from below this height.
    pub fn flushed_height(&self, shard: ShardId) -> Height {
        self.notices.flushed.get(shard.slot()).copied().unwrap_or_default()
    }

    /// Q5: no header need list a dependency up to this height, since every shard's directory implies it.
    pub fn height_known_to_all(&self, shard: ShardId) -> Height {
        self.notices.flushed_before.get(shard.slot()).copied().unwrap_or_default()
    }

    /// Only for changes that governance has made, in its order.
    pub fn apply(&mut self, change: &Change) {
        self.version += 1;
        let notices = &mut self.notices;
        match change {
            Change::Whole(whole) => self.clone_from(whole),
            Change::Routes(routes) => routes.iter().for_each(|&(run, route)| self.placement.set(run, route)),
            Change::Committee(committee) => self.seat(committee),
            Change::Charter(charter) => {
                notices.charters.push(Charter::clone(charter));
                self.seat(&charter.committee);
            }
            Change::Standby(member) => match self.standbys.iter_mut().find(|standby| standby.key == member.key) {
                Some(standby) => standby.clone_from(member),
                None => self.standbys.push(member.clone()),
            },
            Change::Assign(key, shard) => notices.assignments.push((*key, *shard)),
            Change::Dismiss(key) => {
                notices.assignments.retain(|(assigned, _)| assigned != key);
                notices.leaving.extend(self.standbys.extract_if(.., |standby| standby.key == *key));
            }
            Change::Forget(key) => notices.leaving.retain(|member| member.key != *key),
            Change::AccessKeys(keys) => self.access_keys.clone_from(keys),
            Change::Archives(keys) => self.archives.clone_from(keys),
            Change::Challenge | Change::Close(_) => {}
            Change::Stalled(shard, stalled) => {
                // G5: a halt outlasts its charter until the shard runs again, since it says whom the newcomers may trust.
                let is_halted = self.is_halted(*shard);
                let notices = &mut self.notices;
                notices.halts.retain(|halt| halt.shard != *shard || is_halted);
                notices.stalled.retain(|other| other != shard);
                notices.stalled.extend(stalled.then_some(*shard));
            }
            Change::Halt(halt) => {
                notices.halts.retain(|earlier| earlier.shard != halt.shard);
                notices.halts.push(halt.clone());
            }
            Change::Flushed { heights, .. } => {
                notices.flushed_before = std::mem::replace(&mut notices.flushed, heights.clone());
            }
            Change::Retire(shard, history) => {
                notices.stalled.retain(|other| other != shard);
                notices.retired.push(Retirement { shard: *shard, version: self.version, history: *history });
                notices.leaving.extend(self.committees[shard.slot()].members.iter().cloned());
            }
        }
    }

    fn seat(&mut self, next: &Committee) {
        let is_out = |key: &PublicKey| next.seat_of(key).is_none();
        self.standbys.retain(|standby| is_out(&standby.key));
        self.notices.assignments.retain(|(key, _)| is_out(key));
        match self.committees.get_mut(next.shard().slot()) {
            Some(last) => {
                let members = std::mem::replace(last, next.clone()).members;
                self.notices.leaving.extend(members.into_iter().filter(|member| is_out(&member.key)));
            }
            None => self.committees.push(next.clone()),
        }
    }
}
