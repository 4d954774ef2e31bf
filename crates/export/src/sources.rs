//! D3, D4: all that is left of a network, and how far it leads from a base.

use crate::archived::Archived;
use crate::backed_up::{BackedUp, Reader, Start};
use crate::books::{Base, Books, Closed};
use crate::rolling::{self, Route, Source};
use crate::streams::count_with;
use crate::{Remains, snapshots, voted};
use anyhow::{Result, anyhow, ensure};
use archive::record::Record;
use chain::Chain;
use fleet::{Meter, Network, OnProgress, ShardEnd, Step};
use ledger::Ledger;
use protocol::{BlockId, Bucket, Genesis, Height, ShardId};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

pub(crate) struct Sources<'a> {
    pub archives: &'a [Archived],
    pub backups: Vec<BackedUp<'a>>,
    /// The shards that may have made transactions final which no source counts.
    in_doubt: BTreeSet<ShardId>,
    /// The cursors of each backup of governance, by slot.
    heard_by_governance: Vec<Vec<u64>>,
    /// The accounts in each shard's newest backup.
    newest: BTreeMap<ShardId, (Height, Ledger)>,
    /// Those of the records. A copy of a record may have one whose blocks it lacks.
    snapshots: Vec<(&'a Record, ShardId, BlockId)>,
    genesis: &'a Arc<Genesis>,
}

impl<'a> Sources<'a> {
    pub fn open(
        archives: &'a [Archived],
        network: &'a Network,
        Remains { backups: paths, records, bearer, .. }: &'a Remains,
        scratch: &'a Path,
        progress: OnProgress,
    ) -> Result<Self> {
        let meter = (!paths.is_empty()).then(|| Meter::start(Step::VerifyingBackups, paths.len() as u64, progress));
        let newest = Mutex::new(BTreeMap::new());
        let open = |path: &'a PathBuf| {
            let opened = BackedUp::open(Reader { path, network, scratch, start: Start::Newest, voted: None })?;
            meter.iter().for_each(|meter| meter.add(1));
            let Some((backup, chain)) = opened else { return Ok(None) };
            let (mut newest, height) = (newest.lock().expect("nothing panics with it"), backup.state.end.height);
            if newest.get(&chain.shard()).is_none_or(|&(other, _)| other < height) {
                newest.extend(chain.ledger().map(|ledger| (chain.shard(), (height, ledger))));
            }
            Ok(Some(backup))
        };
        let backups = paths.par_iter().map(open).filter_map(Result::transpose).collect::<Result<Vec<_>>>()?;
        let newest = newest.into_inner().expect("nothing panics with it");
        let (of_governance, backups): (Vec<_>, _) =
            backups.into_iter().partition(|it| it.state.shard == ShardId::GOVERNANCE);
        let heard_by_governance = of_governance.iter().map(|it| it.state.received()).collect();
        let (shards, in_doubt) = (Vec::from_iter(newest.keys().copied()), BTreeSet::new());
        let (mut snapshots, genesis) = (Vec::new(), network.genesis());
        for record in records {
            for shard in record.shards_with_snapshots()?.into_iter().filter(|&it| it != ShardId::GOVERNANCE) {
                snapshots.extend(record.snapshots(shard)?.into_iter().map(|tip| (record, shard, tip)));
            }
        }
        let mut this = Self { archives, backups, in_doubt, heard_by_governance, newest, snapshots, genesis };
        shards.into_iter().try_for_each(|shard| this.follow_votes(shard, bearer.is_some())).map(|()| this)
    }

    /// D4. Blocks without a certificate count only once the network has ended, since it might yet drop them.
    fn follow_votes(&mut self, shard: ShardId, has_ended: bool) -> Result<()> {
        let lasts = self.all().into_iter().flat_map(|it| it.last_blocks().into_iter().map(move |last| (it, last)));
        let (source, (_, top)) = lasts.filter(|it| it.1.0 == shard).max_by_key(|it| it.1).expect("it has a backup");
        let mut backups = self.backups.iter().filter(|it| it.state.shard == shard);
        let votes = Vec::from_iter(backups.clone().map(|it| (it.state.end.height, &it.votes)));
        let choice = voted::choose(&votes, top, source.history(shard, top)?);
        if choice.is_in_doubt || choice.last.is_some() && !has_ended {
            self.in_doubt.insert(shard);
        }
        if let Some(last) = choice.last.filter(|_| has_ended)
            && let Some(voter) = backups.find(|it| it.votes.blocks.iter().any(|it| it.id == last))
            && let Some((run, chain)) = BackedUp::open(Reader { voted: Some(last), ..voter.reader })?
        {
            self.newest.extend(chain.ledger().map(|ledger| (shard, (last.height, ledger))));
            self.backups.push(run);
        }
        Ok(())
    }

    /// D4, R9: the shards that may have made transactions final after these ends, by their votes, their marks or a snapshot.
    pub fn went_on(&self, ends: &[ShardEnd]) -> BTreeSet<ShardId> {
        let sent_more = |(shard, end): &(ShardId, &ShardEnd)| {
            let sent = count_with(&end.sent, ShardId::GOVERNANCE);
            !end.retired && self.heard_by_governance.iter().any(|cursors| count_with(cursors, *shard) > sent)
        };
        let marked = (0..).map(ShardId).zip(ends).filter(sent_more).map(|it| it.0);
        marked.chain(self.in_doubt.clone()).chain(self.later_snapshots(ends).map(|it| it.1)).collect()
    }

    /// Those that lie beyond these ends.
    pub fn later_snapshots(&self, ends: &[ShardEnd]) -> impl Iterator<Item = (&'a Record, ShardId, BlockId)> {
        self.snapshots.iter().copied().filter(|(_, shard, tip)| {
            ends.get(usize::from(shard.0)).map_or(tip.height > Height(0), |end| !end.retired && end.height < tip.height)
        })
    }

    pub fn all(&self) -> Vec<&dyn Source> {
        let archives = self.archives.iter().map(|it| it as &dyn Source);
        archives.chain(self.backups.iter().map(|it| it as &dyn Source)).collect()
    }

    /// The base that the newest backups of each shard make, if they fit.
    pub fn fitted(&self) -> Result<Base> {
        let is_newest = |it: &&snapshots::Remainder| self.newest[&it.shard].0 == it.end.height;
        let base = snapshots::fit(Books::default(), self.backups.iter().map(|it| &it.state).filter(is_newest))?;
        self.newest.par_iter().for_each(|(_, (_, ledger))| base.books.add_ledger(ledger));
        Ok(base)
    }

    /// Where each shard ends if it is counted from `base` on, and what is to be read for that.
    pub fn plan(&self, base: &[ShardEnd]) -> Result<(Vec<ShardEnd>, Vec<Route<'_>>)> {
        let (sources, mut ends) = (self.all(), base.to_vec());
        let slots = self.backups.iter().map(|it| it.state.end.sent.len() - 1);
        let known = sources.iter().flat_map(|it| it.last_blocks()).map(|(shard, _)| shard.slot());
        ends.resize(known.chain(slots).fold(ends.len(), usize::max), ShardEnd::default());
        let plan = |(shard, end): (ShardId, &mut ShardEnd)| {
            let route = rolling::plan(shard, end, &sources)?;
            end.retired |= sources.iter().filter_map(|it| it.retired_by(shard)).any(|last| last <= end.height);
            Ok(route)
        };
        let routes = (0..).map(ShardId).zip(&mut ends).map(plan).collect::<Result<_>>()?;
        Ok((ends, routes))
    }

    /// D4: a route compares only the sources that go on from the base, so this compares each archive's end with the backups.
    /// An archive may have a thief's blocks of a retired shard, and knows to doubt those.
    pub fn require_one_history(&self, ends: &[ShardEnd]) -> Result<()> {
        for archive in self.archives {
            for (shard, height) in archive.last_blocks().into_iter().filter(|it| !ends[usize::from(it.0.0)].retired) {
                let Some(root) = archive.history(shard, height)? else { continue };
                for backup in &self.backups {
                    ensure!(
                        backup.history(shard, height)?.is_none_or(|it| it == root),
                        "{backup} has other blocks of shard {shard} up to height {height} than {archive}. Leave out the one \
                         that is false"
                    );
                }
            }
        }
        Ok(())
    }

    /// D4: the shards of which a source has blocks beyond these ends, each with what to say of it.
    pub fn gaps(&self, ends: &[ShardEnd]) -> BTreeMap<ShardId, anyhow::Error> {
        let last_blocks = self.all().into_iter().flat_map(|it| it.last_blocks().into_iter().map(move |at| (it, at)));
        let gap = |(source, (shard, last)): (_, (ShardId, _))| {
            let ShardEnd { height, retired, .. } = ends[usize::from(shard.0)];
            let why = anyhow!(
                "{source} shows that shard {shard} reached height {last}, but no source goes on from height {height}. Give \
                 one that does, or its --record, or take a new base from the network if it still runs. Otherwise --accept-gaps gives up \
                 all that the shard did later"
            );
            (height < last && !retired).then_some((shard, why))
        };
        last_blocks.filter_map(gap).collect()
    }

    /// Closes as many gaps after `base` as the backups' older blocks can.
    pub fn bridge(&mut self, base: &[ShardEnd]) -> Result<()> {
        let mut tried = HashSet::new();
        loop {
            let (ends, _) = self.plan(base)?;
            let gaps = self.gaps(&ends);
            let starts = gaps.keys().map(|&shard| (shard, ends[usize::from(shard.0)].height));
            if !self.read_from(&Vec::from_iter(starts.filter(|&it| tried.insert(it))))? {
                return Ok(());
            }
        }
    }

    /// N3: a backup keeps the blocks below its newest snapshot that the archives lack. Adds a run of them from each of
    /// these heights on, where there is one, and says whether there was any.
    pub fn read_from(&mut self, starts: &[(ShardId, Height)]) -> Result<bool> {
        let run_from = |&(shard, height): &(ShardId, Height)| {
            let backups = self.backups.iter().filter(|it| it.state.shard == shard && it.state.end.height > height);
            if backups.clone().any(|it| it.replayed.roots.contains_key(&height)) {
                return Ok(None);
            }
            for backup in backups.filter(|it| matches!(it.reader.start, Start::Newest)) {
                let checkpoints = self.archives.iter().map(|it| Start::Checkpoint(shard, it));
                for start in [Start::AtMost(shard, height)].into_iter().chain(checkpoints) {
                    if let Some((run, _)) = BackedUp::open(Reader { start, voted: None, ..backup.reader })?
                        && run.reach(shard, height)?.is_some_and(|end| end.height > height)
                    {
                        return Ok(Some(run));
                    }
                }
            }
            Ok(None)
        };
        let runs = starts.par_iter().map(run_from).filter_map(Result::transpose).collect::<Result<Vec<_>>>()?;
        let has_any = !runs.is_empty();
        self.backups.extend(runs);
        Ok(has_any)
    }

    /// D5, C6: closes each card and mandate that a later state of its account lacks, and takes that state's control.
    pub fn adopt_later_states(&self, books: &mut Closed, base: &[ShardEnd], ends: &[ShardEnd]) -> Result<()> {
        let mut compare = |shard: ShardId, height: Height, ledger: &Ledger| {
            let is_after_base = base.get(usize::from(shard.0)).is_none_or(|end| end.height <= height);
            let later: HashMap<_, _> = ledger.authorized().map(|(account, _, it)| (account, it.to_vec())).collect();
            let open: HashSet<_> = later.values().flatten().map(|it| it.id).collect();
            let controlled = later.iter().filter(|(_, records)| records.iter().any(|it| it.control().is_some()));
            let mut by_bucket = vec![Vec::new(); Bucket::COUNT];
            for (&account, _) in controlled.filter(|_| is_after_base) {
                books.list(account);
                by_bucket[account.bucket().index()].push(account);
            }
            for ((bucket, records), controlled) in Bucket::all().zip(&mut books.buckets).zip(by_bucket) {
                let Some(at) = ledger.generation(bucket).map(|generation| (generation, height)) else { continue };
                records.revoke(|id, made| !open.contains(&id) && made.map_or(is_after_base, |made| made <= at));
                if is_after_base {
                    records.adopt(at, controlled, &later);
                }
            }
        };
        self.newest.iter().for_each(|(&shard, (height, ledger))| compare(shard, *height, ledger));
        let mut compare =
            |chain: Chain| chain.ledger().iter().for_each(|it| compare(chain.shard(), chain.tip().id().height, it));
        for (archive, shard) in self.archives.iter().flat_map(|it| (0..ends.len()).map(move |n| (it, n))) {
            archive.last_state(ShardId(shard as u16))?.into_iter().for_each(&mut compare);
        }
        for (record, shard, tip) in self.later_snapshots(ends) {
            compare(record.snapshot(self.genesis, shard, tip)?);
        }
        Ok(())
    }
}
