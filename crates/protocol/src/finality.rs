//! M5: how anyone who holds the genesis can tell that a header is final.

use crate::error::require;
use crate::{
    BlockId, Certificate, Charter, Check, Committee, Directory, Epoch, Genesis, Header, Height, Invalid, ShardId,
    Verified, Verifier, Warrant,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// A header with a final certificate of its own.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalHeader {
    pub header: Header,
    pub certificate: Certificate,
}

impl FinalHeader {
    /// Checks all but the signatures, and returns those for the caller's batch. The header may be of a later epoch than
    /// `committee`, if it names the same keys. An honest validator signs no header that names other keys than those
    /// which sit, so a retired key cannot be added to the signatures of a later committee.
    pub fn checks(&self, committee: &Committee) -> Result<Vec<Check>, Invalid> {
        let header = &self.header;
        let is_theirs = header.shard == committee.shard() && header.signers == committee.signers();
        require(is_theirs && header.epoch >= committee.epoch, Invalid::WrongCommittee)?;
        let checks = self.certificate.checks_in(header.epoch, committee)?;
        require(self.certificate.is_final(), Invalid::NotFinal)?;
        require(self.certificate.block() == header.id(), Invalid::WrongBlock)?;
        Ok(checks)
    }
}

/// S8: a committee introduces the next, by finalizing the block that ends its own epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Succession {
    pub end: FinalHeader,
    pub next: Committee,
}

impl Succession {
    /// Checks all but the signatures, and returns those for the caller's batch.
    pub fn checks(&self, predecessor: &Committee) -> Result<Vec<Check>, Invalid> {
        let follows = self.next.scope == predecessor.scope && self.next.epoch == self.end.header.epoch.next();
        require(follows, Invalid::WrongCommittee)?;
        require(self.end.header.successor == Some(self.next.hash()), Invalid::WrongSubject)?;
        self.end.checks(predecessor)
    }

    /// If it does not, no verifier needs it.
    pub fn changes_keys(&self) -> bool {
        self.end.header.signers != self.next.signers()
    }
}

/// How a committee comes to be trusted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Introduction {
    Succession(Box<Succession>),
    Warrant(Box<Warrant>),
}

impl Introduction {
    pub fn committee(&self) -> &Committee {
        match self {
            Self::Succession(succession) => &succession.next,
            Self::Warrant(warrant) => &warrant.charter.committee,
        }
    }

    /// The last block of the earlier committees. None for a new shard's first.
    pub fn origin(&self) -> Option<BlockId> {
        match self {
            Self::Succession(succession) => Some(succession.end.certificate.block()),
            Self::Warrant(warrant) => warrant.charter.start,
        }
    }

    pub fn changes_keys(&self) -> bool {
        self.succession().is_none_or(Succession::changes_keys)
    }

    pub fn succession(&self) -> Option<&Succession> {
        match self {
            Self::Succession(succession) => Some(succession),
            Self::Warrant(_) => None,
        }
    }
}

impl From<Succession> for Introduction {
    fn from(succession: Succession) -> Self {
        Self::Succession(Box::new(succession))
    }
}

/// One shard's committees, from its first to the latest that is known. A succession that changes no key is kept only
/// until the next succession, so rejoins do not lengthen it.
#[derive(Clone, Debug)]
pub struct Lineage {
    first: Committee,
    /// For a shard that the genesis lacks, they begin with the warrant of `first`.
    introductions: Vec<Introduction>,
}

impl Lineage {
    pub fn new(first: Committee) -> Self {
        Self { first, introductions: Vec::new() }
    }

    /// Of a new shard.
    pub fn founded(warrant: Verified<Warrant>) -> Self {
        let first = warrant.charter.committee.clone();
        Self { first, introductions: vec![Introduction::Warrant(Box::new(warrant.0))] }
    }

    pub fn latest(&self) -> &Committee {
        self.introductions.last().map_or(&self.first, Introduction::committee)
    }

    /// The committee whose keys must have signed the header: the last of its epoch or an earlier one.
    pub fn signers_of(&self, header: &Header) -> Option<&Committee> {
        let committee = self.as_of(header.epoch);
        (committee.epoch <= header.epoch && committee.signers() == header.signers).then_some(committee)
    }

    /// Whether a verified header is signed by the keys of `known`, or by later keys that follow from those. Old keys can
    /// name successors of their own, so a later epoch alone shows nothing.
    pub fn is_signed_since(&self, header: &Header, known: &Committee) -> bool {
        let keys = known.signers();
        header.signers == keys || (header.epoch > known.epoch && self.as_of(known.epoch).signers() == keys)
    }

    /// M5: refuses a warrant whose charter `directory` does not list, unless that may be later than the directory, and
    /// rests on no keys of governance that have left. A dropped block's charter may name the true committee (X2).
    pub fn require_true_warrants(&self, directory: &Directory) -> Result<(), Invalid> {
        let (governance, listed) = (&directory.committees[ShardId::GOVERNANCE.slot()], &directory.notices.charters);
        let may_be_later = |Charter { number, committee, .. }: &Charter| {
            let is_rival =
                |it: &Charter| (it.committee.shard(), it.committee.epoch) == (committee.shard(), committee.epoch);
            *number > directory.version && !listed.iter().any(is_rival)
        };
        let is_true = |introduction: &Introduction| match introduction {
            Introduction::Succession(_) => true,
            Introduction::Warrant(it) => {
                listed.contains(&it.charter) || (may_be_later(&it.charter) && it.is_signed_since(governance))
            }
        };
        require(self.introductions.iter().all(is_true), Invalid::RetiredKeys(ShardId::GOVERNANCE))
    }

    /// M5: refuses a verified header that rests on keys which `directory` shows to have left, or on a false warrant.
    pub fn require_present_keys(&self, header: &Header, directory: &Directory) -> Result<(), Invalid> {
        self.require_true_warrants(directory)?;
        let is_present = directory.committee(header.shard).is_none_or(|known| self.is_signed_since(header, known));
        require(is_present && !directory.is_retired(header.shard), Invalid::RetiredKeys(header.shard))
    }

    /// Whether it leads to the keys of `known`.
    pub fn reaches(&self, known: &Committee) -> bool {
        self.as_of(known.epoch).signers() == known.signers()
    }

    /// Whether it has passed the epoch of `known` with other keys. If `known` is true, keys that have left forged it.
    pub fn contradicts(&self, known: &Committee) -> bool {
        self.latest().epoch >= known.epoch && !self.reaches(known)
    }

    /// Its first committee alone.
    pub fn beginning(&self) -> Self {
        let founding = self.introductions.first().filter(|first| first.origin().is_none());
        Self { first: self.first.clone(), introductions: founding.into_iter().cloned().collect() }
    }

    /// M5: whether a verified header is by keys that it shows to have left. The block that hands over is named by its
    /// succession, and so is true.
    pub fn has_superseded(&self, header: &Header) -> bool {
        !self.is_signed_since(header, self.latest()) && !self.hands_over_at(header.id())
    }

    /// Whether an introduction names this very block as the last of the keys before it.
    pub fn hands_over_at(&self, block: BlockId) -> bool {
        self.handovers_since(Epoch(0)).any(|end| end == block)
    }

    /// The last block of each set of keys. Rejoins count for nothing here: keys that have left can forge the one that is
    /// kept before a rescue, and no later root covers it.
    fn handovers_since(&self, epoch: Epoch) -> impl Iterator<Item = BlockId> {
        self.since(epoch).iter().filter(|it| it.changes_keys()).filter_map(Introduction::origin)
    }

    fn as_of(&self, epoch: Epoch) -> &Committee {
        self.up_to(epoch).last().map_or(&self.first, Introduction::committee)
    }

    /// The least that leads from the genesis to the keys which sign in `epoch`.
    pub fn path_to(&self, epoch: Epoch) -> &[Introduction] {
        let known = self.up_to(epoch);
        &known[..known.iter().rposition(Introduction::changes_keys).map_or(0, |last| last + 1)]
    }

    fn up_to(&self, epoch: Epoch) -> &[Introduction] {
        &self.introductions[..self.introductions.len() - self.since(epoch).len()]
    }

    /// What someone who knows the committee of `epoch` lacks.
    pub fn since(&self, epoch: Epoch) -> &[Introduction] {
        &self.introductions[self.introductions.partition_point(|next| next.committee().epoch <= epoch)..]
    }

    /// Adds a committee that the latest one's keys introduce. One that is already known changes nothing.
    pub fn extend(&mut self, succession: &Succession, verifier: &dyn Verifier) -> Result<(), Invalid> {
        if succession.next.epoch > self.latest().epoch {
            verifier.require(&succession.checks(self.latest())?)?;
            self.introductions.pop_if(|last| !last.changes_keys());
            self.introductions.push(succession.clone().into());
        }
        Ok(())
    }

    /// G5: adds a rescue's committee, once all those before it are known.
    pub fn rescue(&mut self, warrant: Verified<Warrant>) -> Result<(), Invalid> {
        let (charter, latest) = (&warrant.charter, self.latest());
        require(charter.committee.scope == latest.scope, Invalid::WrongCommittee)?;
        if charter.committee.epoch > latest.epoch {
            let last = charter.last_reported_epoch();
            require(charter.start.is_some() && latest.epoch >= last, Invalid::UnknownCommittee(latest.shard(), last))?;
            self.introductions.push(Introduction::Warrant(Box::new(warrant.0)));
        }
        Ok(())
    }

    /// M5: the same, with another warrant for each charter: one of `known`, or else from `other`. None if one is lacking.
    pub fn with_warrants(
        &self,
        known: &Self,
        mut other: impl FnMut(&Warrant) -> Option<Verified<Warrant>>,
    ) -> Option<Self> {
        let renew = |introduction: &Introduction| {
            let Introduction::Warrant(shown) = introduction else { return Some(introduction.clone()) };
            let own = known.warrants().find(|it| it.charter == shown.charter).cloned();
            let warrant = own.or_else(|| other(shown).map(Verified::into_inner))?;
            (warrant.charter == shown.charter).then(|| Introduction::Warrant(Box::new(warrant)))
        };
        Some(Self {
            first: self.first.clone(),
            introductions: self.introductions.iter().map(renew).collect::<Option<_>>()?,
        })
    }

    pub fn warrants(&self) -> impl Iterator<Item = &Warrant> {
        self.introductions.iter().filter_map(|introduction| match introduction {
            Introduction::Warrant(warrant) => Some(&**warrant),
            Introduction::Succession(_) => None,
        })
    }

    /// The headers of superseded keys count only up to their last block.
    pub fn verify(&self, claim: FinalHeader, verifier: &dyn Verifier) -> Result<Verified<FinalHeader>, Invalid> {
        let header = &claim.header;
        let committee = self.signers_of(header).ok_or(Invalid::UnknownCommittee(header.shard, header.epoch))?;
        let end = self.handovers_since(header.epoch).next().map_or(Height(u64::MAX), |end| end.height);
        require(header.height <= end, Invalid::OutsideEpoch(end))?;
        verifier.require(&claim.checks(committee)?)?;
        Ok(Verified(claim))
    }
}

/// Every shard's lineage: all that a client trusts.
#[derive(Clone, Debug)]
pub struct Committees(BTreeMap<ShardId, Lineage>);

impl Committees {
    pub fn new(genesis: &Genesis) -> Self {
        Self(genesis.directory.committees.iter().map(|first| (first.shard(), Lineage::new(first.clone()))).collect())
    }

    pub fn lineage(&self, shard: ShardId) -> Option<&Lineage> {
        self.0.get(&shard)
    }

    /// See [`Lineage::signers_of`].
    pub fn signers_of(&self, header: &Header) -> Result<&Committee, Invalid> {
        let committee = self.lineage(header.shard).and_then(|lineage| lineage.signers_of(header));
        committee.ok_or(Invalid::UnknownCommittee(header.shard, header.epoch))
    }

    /// In place of what was known of that shard.
    pub fn replace(&mut self, lineage: Lineage) {
        self.0.insert(lineage.first.shard(), lineage);
    }

    /// Goes back to what the genesis says of a shard.
    pub fn forget(&mut self, shard: ShardId) {
        let beginning = self.0.remove(&shard).map(|lineage| lineage.beginning());
        self.0.extend(beginning.filter(|it| it.introductions.is_empty()).map(|it| (shard, it)));
    }

    pub fn extend(&mut self, succession: &Succession, verifier: &dyn Verifier) -> Result<(), Invalid> {
        let Header { shard, epoch, .. } = succession.end.header;
        self.0.get_mut(&shard).ok_or(Invalid::UnknownCommittee(shard, epoch))?.extend(succession, verifier)
    }

    /// Adds the next committee of a shard, or the first of a new one. One that is already known changes nothing.
    pub fn admit(&mut self, introduction: &Introduction, verifier: &dyn Verifier) -> Result<(), Invalid> {
        let (shard, epoch) = (introduction.committee().shard(), introduction.committee().epoch);
        let warrant = match introduction {
            Introduction::Succession(succession) => return self.extend(succession, verifier),
            _ if self.lineage(shard).is_some_and(|lineage| lineage.latest().epoch >= epoch) => return Ok(()),
            Introduction::Warrant(warrant) => self.verify_warrant(Warrant::clone(warrant), verifier)?,
        };
        match self.0.get_mut(&shard) {
            Some(lineage) => lineage.rescue(warrant)?,
            None if warrant.charter.start.is_none() => drop(self.0.insert(shard, Lineage::founded(warrant))),
            None => return Err(Invalid::UnknownCommittee(shard, Epoch(0))),
        }
        Ok(())
    }

    /// It learns governance's committees on the way.
    pub fn verify_warrant(&mut self, warrant: Warrant, verifier: &dyn Verifier) -> Result<Verified<Warrant>, Invalid> {
        warrant.check_proof()?;
        let governance = self.0.get_mut(&ShardId::GOVERNANCE).expect("every genesis has governance");
        warrant.successions.iter().try_for_each(|succession| governance.extend(succession, verifier))?;
        let at = governance.verify(warrant.at, verifier)?.into_inner();
        // A committee that ended before the charter was made cannot have listed it.
        let end = governance.since(at.header.epoch).first().and_then(Introduction::succession);
        let is_in_time = end.is_none_or(|end| end.end.header.directory_version >= warrant.charter.number);
        require(is_in_time, Invalid::RetiredKeys(ShardId::GOVERNANCE))?;
        // What was known already has not been looked at, and must not be passed on.
        let successions = governance.path_to(at.header.epoch).iter().filter_map(Introduction::succession);
        let successions = successions.cloned().collect();
        Ok(Verified(Warrant { successions, at, ..warrant }))
    }

    pub fn verify(&self, claim: FinalHeader, verifier: &dyn Verifier) -> Result<Verified<FinalHeader>, Invalid> {
        let Header { shard, epoch, .. } = claim.header;
        self.lineage(shard).ok_or(Invalid::UnknownCommittee(shard, epoch))?.verify(claim, verifier)
    }
}
