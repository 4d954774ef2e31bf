//! M5: a lineage grows for ever, so snapshots and bulletins carry it in pages.

use crate::error::require;
use crate::{Committees, Directory, Epoch, Introduction, Invalid, Lineage, ShardId, Verifier, Warrant, codec};

/// A page ends with the introduction that brings it to this size. Only the last page is smaller, and it may be empty.
const PAGE_BYTES: usize = 256 << 10;

/// Whether another page follows this one.
pub fn is_full_page(page: &[Introduction]) -> bool {
    page.iter().map(codec::encoded_len).sum::<usize>() >= PAGE_BYTES
}

pub fn take_page(rest: &mut impl Iterator<Item = Introduction>) -> Vec<Introduction> {
    let (mut page, mut bytes) = (Vec::new(), 0);
    while bytes < PAGE_BYTES
        && let Some(next) = rest.next()
    {
        bytes += codec::encoded_len(&next);
        page.push(next);
    }
    page
}

impl Warrant {
    /// Without governance's successions. It verifies for whoever knows those, who then puts them back.
    pub fn bare(&self) -> Self {
        let Self { charter, at, roots, directory, proof, .. } = self;
        let (charter, at, roots, proof) = (charter.clone(), at.clone(), roots.clone(), proof.clone());
        Self { charter, successions: Vec::new(), at, roots, directory: *directory, proof }
    }
}

impl Lineage {
    /// What someone lacks who knows this shard up to one epoch and governance up to another, in items that are all small:
    /// each warrant is bare, and comes after those of its successions that have not come yet.
    pub fn unfold(&self, known: Epoch, mut governance: Epoch) -> impl Iterator<Item = Introduction> {
        let known = if self.latest().shard() == ShardId::GOVERNANCE { governance } else { known };
        self.since(known).iter().flat_map(move |introduction| {
            let (earlier, itself) = match introduction {
                Introduction::Succession(_) => (&[][..], introduction.clone()),
                Introduction::Warrant(warrant) => {
                    let told = warrant.successions.partition_point(|it| it.next.epoch <= governance);
                    (&warrant.successions[told..], Introduction::Warrant(Box::new(warrant.bare())))
                }
            };
            governance = earlier.last().map_or(governance, |last| last.next.epoch);
            earlier.iter().cloned().map(Introduction::from).chain([itself])
        })
    }
}

impl Committees {
    /// Zero for a shard that is not known.
    pub fn latest_epoch(&self, shard: ShardId) -> Epoch {
        self.lineage(shard).map_or(Epoch(0), |lineage| lineage.latest().epoch)
    }

    /// No true snapshot of that shard needs more pages after its first. They hold governance's successions too.
    pub fn most_pages(&self, shard: ShardId) -> usize {
        let count = |shard| self.lineage(shard).map_or(0, |lineage| lineage.since(Epoch(0)).len());
        count(shard) + count(ShardId::GOVERNANCE)
    }

    /// Whether admitting it would change nothing.
    pub fn knows(&self, introduction: &Introduction) -> bool {
        introduction.committee().epoch <= self.latest_epoch(introduction.committee().shard())
    }

    /// Admits a page of a shard's lineage. Nothing vouches for it yet, so a liar must not be able to send pages without
    /// end: each introduction must be news, and lead to no keys that `known` shows to be false or to have retired.
    pub fn admit_page(
        &mut self,
        shard: ShardId,
        page: &[Introduction],
        known: Option<&Directory>,
        verifier: &dyn Verifier,
    ) -> Result<(), Invalid> {
        require(codec::encoded_len(page) <= 2 * PAGE_BYTES, Invalid::WrongSubject)?;
        for introduction in page {
            let belongs = [shard, ShardId::GOVERNANCE].contains(&introduction.committee().shard());
            require(belongs && !self.knows(introduction), Invalid::WrongSubject)?;
            self.admit(introduction, verifier)?;
        }
        let Some(known) = known else { return Ok(()) };
        [shard, ShardId::GOVERNANCE].into_iter().try_for_each(|shard| {
            let is_false =
                self.lineage(shard).zip(known.committee(shard)).is_some_and(|(it, keys)| it.contradicts(keys));
            require(!is_false && !known.is_retired(shard), Invalid::RetiredKeys(shard))
        })
    }
}
