//! N3: how much of the log may go: what a snapshot covers, and two archives have. Under rules 4, all must have it. While a real
//! network has too few archives, nothing goes: each one that is missing counts as one that has no block yet.
//!
//! Blocks are of no use without a state to execute them on, and an archive may lose its own. So the log goes only up to
//! a snapshot that the archives have passed, and that snapshot and all later ones stay.
//!
//! Only the directory and the operator's configuration can hold the log, and only an archive's own signature can release it. What the
//! archives have said is stored by the write that lets blocks go, or after a restart those would pass for a hole.

use crate::outbox::Outbox;
use crate::storage::holdings::Holdings;
use crate::{Config, Event, Output};
use chain::Chain;
use protocol::archives::{self, MIN_ARCHIVES, WAIVER};
use protocol::wire::{Archived, PartId, Refusal};
use protocol::{Directory, Height, Invalid, PublicKey, Rules, Scope, ShardId, Verifier};
use std::collections::{BTreeMap, BTreeSet};

/// An archive that lags by this many snapshots is warned of.
const FAR_BEHIND: usize = 4;

#[derive(Default)]
pub struct Retention {
    /// Each with its latest word.
    archives: BTreeMap<PublicKey, Option<Archived>>,
    /// The genesis lists these unasked, and the operators have since chosen to do with fewer. One that has never signed is
    /// not awaited once another has.
    optional: Vec<PublicKey>,
    missing: usize,
    /// Whether any two archives are enough, so that a third which is slow stops no fare.
    are_two_enough: bool,
    /// The heights of those on the disk.
    snapshots: BTreeSet<Height>,
    released: Height,
    is_unwritten: bool,
}

impl Retention {
    /// With the words from its own log, which it has checked before.
    pub fn new(words: &[Archived], snapshots: BTreeSet<Height>) -> Self {
        Self { archives: words.iter().map(|&word| (word.archive, Some(word))).collect(), snapshots, ..Self::default() }
    }

    /// All the words, whenever the log may have been pruned. So their last record is never among those that go.
    pub fn take_unwritten(&mut self) -> Option<Vec<Archived>> {
        std::mem::take(&mut self.is_unwritten).then(|| self.words()).filter(|words| !words.is_empty())
    }

    /// Governance has no transfers, and so no archive follows it.
    pub fn heed(&mut self, chain: &Chain, directory: &Directory, config: &Config, out: &mut Outbox) {
        if chain.shard() == ShardId::GOVERNANCE {
            return;
        }
        let listed = Vec::from_iter(BTreeSet::from_iter(directory.archives.iter().chain(&config.archives).copied()));
        // To ignore an archive is the operator's own choice, so it does not go missing.
        let missing = if config.lose_history { 0 } else { archives::missing(chain.genesis(), &listed) };
        let awaited =
            archives::without_waiver(&listed).into_iter().filter(|key| !config.ignored_archives.contains(key));
        let archives = awaited.map(|key| (key, self.archives.get(&key).copied().flatten())).collect();
        let optional = if listed.contains(&WAIVER) { chain.genesis().directory.archives.clone() } else { Vec::new() };
        if (&archives, &optional, missing) != (&self.archives, &self.optional, self.missing) {
            if missing > self.missing {
                out.event(Event::TooFewArchives);
            }
            (self.archives, self.optional, self.missing) = (archives, optional, missing);
            self.prune(out);
        }
        self.heed_rules(chain, out);
    }

    /// After each final block, once it has heeded a directory.
    pub fn heed_rules(&mut self, chain: &Chain, out: &mut Outbox) {
        let are_two_enough = self.archives.len() > MIN_ARCHIVES && chain.tip().rules() >= Rules::TWO_ARCHIVES;
        if std::mem::replace(&mut self.are_two_enough, are_two_enough) != are_two_enough {
            self.prune(out);
        }
    }

    /// How many more archives must be listed before any block goes.
    pub fn missing(&self) -> usize {
        self.missing
    }

    pub fn on_snapshot_saved(&mut self, height: Height, out: &mut Outbox) {
        self.snapshots.insert(height);
        if self.missing > 0 {
            out.event(Event::TooFewArchives);
        }
        let far_behind = self.snapshots.iter().copied().nth_back(FAR_BEHIND - 1);
        let is_log_held = Some(self.archived()) < far_behind;
        for (archive, has) in self.heights().filter(|&(_, has)| is_log_held && Some(has) < far_behind) {
            out.event(Event::ArchiveBehind { archive, has });
        }
        self.prune(out);
    }

    pub fn on_archived(
        &mut self,
        word: &Archived,
        scope: &Scope,
        verifier: &dyn Verifier,
        out: &mut Outbox,
    ) -> Result<(), Refusal> {
        let has = self.archives.get_mut(&word.archive).ok_or(Refusal::Invalid(Invalid::WrongSubject))?;
        if word.height > has.map_or(Height(0), |last| last.height) {
            verifier.require(&[word.check(scope)]).map_err(Refusal::Invalid)?;
            *has = Some(*word);
            self.prune(out);
        }
        Ok(())
    }

    /// For part 0, that of the oldest snapshot on the disk of this height or above.
    pub fn saved_part(&self, part: PartId) -> Option<PartId> {
        let &height = self.snapshots.range(part.height..).next()?;
        (part.index == 0 || height == part.height).then_some(PartId { height, ..part })
    }

    /// The archives' height, unless the log leads there from a snapshot or from the shard's opening.
    pub fn lacks_base_below(&self, tip: Height, holdings: &Holdings) -> Option<Height> {
        let archived = self.archived();
        let base = self.snapshots.range(..=archived).next_back().map_or(Height(0), |&height| height);
        (archived < tip && holdings.next_missing(base.next()) <= archived).then_some(archived)
    }

    pub fn archives(&self) -> impl Iterator<Item = PublicKey> {
        self.archives.keys().copied()
    }

    pub fn words(&self) -> Vec<Archived> {
        self.archives.values().flatten().copied().collect()
    }

    /// Enough archives have the blocks up to this height. One that lacks them is restored from another.
    pub fn archived(&self) -> Height {
        let heights = || self.heights().map(|(_, has)| has);
        let enough = if self.are_two_enough { MIN_ARCHIVES.min(heights().count()) } else { heights().count() };
        let held = heights().filter(|&height| heights().filter(|&other| other >= height).count() >= enough);
        if self.missing > 0 { Height(0) } else { held.max().unwrap_or(Height(u64::MAX)) }
    }

    /// Every archive that is awaited has the blocks up to this height.
    pub fn archived_by_all(&self) -> Height {
        self.heights().map(|(_, has)| has).fold(self.archived(), Height::min)
    }

    /// The log need not have kept a block up to this height. An archive that is listed later does not bring them back.
    pub fn released(&self) -> Height {
        self.released
    }

    fn heights(&self) -> impl Iterator<Item = (PublicKey, Height)> {
        let has_any = self.archives.values().any(Option::is_some);
        let awaited =
            self.archives.iter().filter(move |(key, word)| word.is_some() || !has_any || !self.optional.contains(key));
        awaited.map(|(&key, word)| (key, word.map_or(Height(0), |word| word.height)))
    }

    fn prune(&mut self, out: &mut Outbox) {
        self.is_unwritten = true;
        if let Some(&released) = self.snapshots.range(..=self.archived()).next_back() {
            self.snapshots = self.snapshots.split_off(&released);
            self.released = self.released.max(released);
            out.push(Output::Prune(released));
        }
    }
}
