//! The tree's first 14 levels, which are fixed and end in the buckets that a shard holds.

use crate::tier::{self, Tier};
use crate::{Account, Accounts};
use protocol::{AccountProof, Bucket, BucketHead, Hash, Owners, Plan};
use std::cell::Cell;
use triomphe::Arc;

/// A bucket in its owner's hands.
#[derive(Clone, Default)]
pub(crate) struct Holding {
    pub owners: Arc<Owners>,
    pub accounts: Accounts,
}

impl Holding {
    /// None while it is still arriving. Panics unless it is sealed, and every sibling is there.
    pub fn prove(&self, account: &Account, siblings: [Option<Hash>; Bucket::BITS]) -> Option<AccountProof> {
        let above_bucket = siblings.map(|hash| hash.expect("the ledger has changed since it was sealed"));
        let ((page, records, within_bucket), owners) = (self.accounts.prove(account), Owners::clone(&self.owners));
        (!owners.is_empty()).then_some(AccountProof {
            account: account.address,
            page,
            within_bucket,
            records,
            owners,
            above_bucket,
        })
    }
}

/// Two tiers, so that a shard keeps only the groups in which it holds a bucket. The default holds none.
#[derive(Clone, Default)]
pub(crate) struct Buckets {
    /// None until sealed.
    hash: Option<Hash>,
    groups: Option<Arc<Tier<Arc<Tier<Holding>>>>>,
}

const _: () = assert!(2 * tier::LEVELS == Bucket::BITS);

/// Names a node. In this order each comes before those below it, and after those to its left.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Subtree {
    first_bucket: u16,
    depth: u8,
}

impl Subtree {
    fn holding(bucket: Bucket, depth: usize) -> Self {
        let below = Bucket::BITS - depth;
        Self { first_bucket: (bucket.index() >> below << below) as u16, depth: depth as u8 }
    }

    /// The half that the way to `bucket` leaves aside, at `depth` below the root.
    pub fn beside(bucket: Bucket, depth: usize) -> Self {
        Self::holding(Bucket::new(bucket.index() ^ 1 << (Bucket::BITS - 1 - depth)), depth + 1)
    }
}

/// Which half holds `bucket`, at `depth` below the root.
fn side(bucket: Bucket, depth: usize) -> usize {
    bucket.index() >> (Bucket::BITS - 1 - depth) & 1
}

/// Its group, and its slot in that.
fn slots(bucket: Bucket) -> (usize, usize) {
    (bucket.index() / tier::SLOTS, bucket.index() % tier::SLOTS)
}

impl Buckets {
    pub fn of(holdings: Vec<(Bucket, Holding)>) -> Self {
        let mut root = Self::default();
        for (bucket, holding) in holdings {
            *root.leaf_mut(bucket, |_, _| ()) = Some(holding);
        }
        root
    }

    pub fn get(&self, bucket: Bucket) -> Option<&Holding> {
        let (group, slot) = slots(bucket);
        self.groups.as_ref()?.get(group)?.get(slot)
    }

    /// Before the bucket changes.
    pub fn prefetch(&self, bucket: Bucket) {
        let (group, slot) = slots(bucket);
        if let Some(groups) = &self.groups
            && let Some(holdings) = groups.get(group)
        {
            groups.prefetch(group);
            holdings.prefetch(slot);
        }
    }

    /// The bucket, and those of the siblings on the way down to it that are sealed.
    pub fn with_siblings(&self, bucket: Bucket) -> Option<(&Holding, [Option<Hash>; Bucket::BITS])> {
        let ((group, slot), groups) = (slots(bucket), self.groups.as_ref()?);
        let holdings = groups.get(group)?;
        let sibling = |depth: usize| match depth.checked_sub(tier::LEVELS) {
            None => groups.sibling(group, depth),
            Some(depth) => holdings.sibling(slot, depth),
        };
        Some((holdings.get(slot)?, std::array::from_fn(sibling)))
    }

    /// `lose` is given each hash that this unseals. Panics unless the bucket is held.
    pub fn accounts_mut(&mut self, bucket: Bucket, lose: impl FnMut(Subtree, &Hash)) -> &mut Accounts {
        let Some(holding) = self.leaf_mut(bucket, lose) else { panic!("bucket {bucket} is not held here") };
        &mut holding.accounts
    }

    /// An empty one without owners is made if the bucket is not here.
    pub fn entry(&mut self, bucket: Bucket) -> &mut Holding {
        self.leaf_mut(bucket, |_, _| ()).get_or_insert_default()
    }

    pub fn remove(&mut self, bucket: Bucket) {
        *self.leaf_mut(bucket, |_, _| ()) = None;
        let group = Arc::make_mut(self.groups.get_or_insert_default()).get_mut(slots(bucket).0, |_, _| ());
        group.take_if(|holdings| holdings.iter().next().is_none());
    }

    /// Makes the way to a bucket this tree's own, and unseals it.
    fn leaf_mut(&mut self, bucket: Bucket, mut lose: impl FnMut(Subtree, &Hash)) -> &mut Option<Holding> {
        let ((group, slot), groups) = (slots(bucket), Arc::make_mut(self.groups.get_or_insert_default()));
        self.hash = None;
        let holdings = groups.get_mut(group, |depth, hash| lose(Subtree::holding(bucket, depth), hash));
        let holdings = Arc::make_mut(holdings.get_or_insert_default());
        holdings.get_mut(slot, |depth, hash| lose(Subtree::holding(bucket, tier::LEVELS + depth), hash))
    }

    /// In ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (Bucket, &Holding)> {
        self.groups.iter().flat_map(|groups| groups.iter()).flat_map(|(group, holdings)| {
            holdings.iter().map(move |(slot, holding)| (Bucket::new(group * tier::SLOTS + slot), holding))
        })
    }

    /// Runs `plan` too.
    pub fn seal(&mut self, plan: Plan) -> Hash {
        let root = Cell::new(self.hash.unwrap_or(Hash::ZERO));
        let mut plan = plan;
        if let (None, Some(groups)) = (self.hash, &mut self.groups) {
            Arc::make_mut(groups).plan(&root, &mut plan, |holdings, into, plan| {
                Arc::make_mut(holdings).plan(into, plan, |Holding { owners, accounts }, into, plan| {
                    let accounts = accounts.plan(plan);
                    Some(BucketHead::plan(owners, accounts, into, plan))
                })
            });
        }
        plan.run();
        *self.hash.insert(root.get())
    }
}

/// The root at `depth` over buckets of which only the hashes are known. They are in strictly ascending order.
pub(crate) fn root_over(heads: &[(Bucket, Hash)], depth: usize) -> Hash {
    match heads {
        [] => Hash::ZERO,
        [(_, hash)] if depth == Bucket::BITS => *hash,
        _ => {
            let (left, right) = heads.split_at(heads.partition_point(|&(bucket, _)| side(bucket, depth) == 0));
            Hash::node(&root_over(left, depth + 1), &root_over(right, depth + 1))
        }
    }
}
