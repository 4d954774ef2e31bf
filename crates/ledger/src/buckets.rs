//! The tree's first 14 levels, which are fixed and end in the buckets that a shard holds.

use crate::{Account, Accounts};
use protocol::{AccountProof, Bucket, BucketHead, Hash, Owners};
use triomphe::Arc;

/// A bucket in its owner's hands.
#[derive(Clone)]
pub(crate) struct Holding {
    pub owners: Arc<Owners>,
    pub accounts: Accounts,
}

impl Holding {
    /// None while it is still arriving. Panics unless it is sealed, and every sibling is there.
    pub fn prove(&self, account: &Account, siblings: [Option<Hash>; Bucket::BITS]) -> Option<AccountProof> {
        let above_bucket = siblings.map(|hash| hash.expect("the ledger has changed since it was sealed"));
        let ((page, within_bucket), owners) = (self.accounts.prove(account), Owners::clone(&self.owners));
        (!owners.is_empty()).then_some(AccountProof {
            account: account.address,
            page,
            within_bucket,
            owners,
            above_bucket,
        })
    }
}

#[derive(Clone, Default)]
pub(crate) struct Buckets {
    /// None until sealed.
    hash: Option<Hash>,
    node: Node,
}

#[derive(Clone, Default)]
enum Node {
    /// The shard holds no bucket below here.
    #[default]
    Vacant,
    Fork(Arc<[Buckets; 2]>),
    Held(Arc<Holding>),
}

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

impl Buckets {
    pub fn of(holdings: Vec<(Bucket, Holding)>) -> Self {
        let mut root = Self::default();
        for (bucket, holding) in holdings {
            *root.leaf_mut(bucket, |_, _| ()) = Node::Held(Arc::new(holding));
        }
        root
    }

    pub fn get(&self, bucket: Bucket) -> Option<&Holding> {
        self.descend(bucket, |_, _| ())
    }

    /// The holdings of many accounts, found a level at a time, so that their cache misses overlap.
    pub fn get_all<'a>(&self, accounts: &'a [Account]) -> impl Iterator<Item = (&Holding, &'a Account)> {
        let mut ways: Vec<_> = accounts.iter().map(|account| (self, account)).collect();
        for depth in 0..Bucket::BITS {
            for (here, account) in &mut ways {
                if let Node::Fork(halves) = &here.node {
                    *here = &halves[side(account.bucket(), depth)];
                }
            }
        }
        ways.into_iter().filter_map(|(here, account)| match &here.node {
            Node::Held(holding) => Some((&**holding, account)),
            _ => None,
        })
    }

    /// The bucket, and those of the siblings on the way down to it that are sealed.
    pub fn with_siblings(&self, bucket: Bucket) -> Option<(&Holding, [Option<Hash>; Bucket::BITS])> {
        let mut siblings = [None; Bucket::BITS];
        let holding = self.descend(bucket, |depth, sibling| siblings[depth] = sibling.hash)?;
        Some((holding, siblings))
    }

    fn descend(&self, bucket: Bucket, mut pass: impl FnMut(usize, &Self)) -> Option<&Holding> {
        let (mut here, mut depth) = (self, 0);
        loop {
            match &here.node {
                Node::Vacant => return None,
                Node::Held(holding) => return Some(holding),
                Node::Fork(halves) => {
                    let side = side(bucket, depth);
                    pass(depth, &halves[1 - side]);
                    (here, depth) = (&halves[side], depth + 1);
                }
            }
        }
    }

    /// `lose` is given each hash that this unseals. Panics unless the bucket is held.
    pub fn accounts_mut(&mut self, bucket: Bucket, lose: impl FnMut(Subtree, Hash)) -> &mut Accounts {
        let Node::Held(holding) = self.leaf_mut(bucket, lose) else { panic!("bucket {bucket} is not held here") };
        &mut Arc::make_mut(holding).accounts
    }

    /// An empty one without owners is made if the bucket is not here.
    pub fn entry(&mut self, bucket: Bucket) -> &mut Holding {
        let leaf = self.leaf_mut(bucket, |_, _| ());
        if matches!(leaf, Node::Vacant) {
            *leaf = Node::Held(Arc::new(Holding { owners: Arc::default(), accounts: Accounts::empty() }));
        }
        let Node::Held(holding) = leaf else { unreachable!("the last level holds only buckets") };
        Arc::make_mut(holding)
    }

    pub fn remove(&mut self, bucket: Bucket) {
        self.remove_below(0, bucket);
    }

    /// A subtree without buckets must hash as one that never had any.
    fn remove_below(&mut self, depth: usize, bucket: Bucket) {
        self.hash = None;
        if let Node::Fork(halves) = &mut self.node {
            let halves = Arc::make_mut(halves);
            halves[side(bucket, depth)].remove_below(depth + 1, bucket);
            if halves.iter().any(|half| !matches!(half.node, Node::Vacant)) {
                return;
            }
        }
        self.node = Node::Vacant;
    }

    /// Makes the way to a bucket this tree's own, and unseals it.
    fn leaf_mut(&mut self, bucket: Bucket, mut lose: impl FnMut(Subtree, Hash)) -> &mut Node {
        let mut unseal = |here: &mut Self, depth| {
            if let Some(hash) = here.hash.take() {
                lose(Subtree::holding(bucket, depth), hash);
            }
        };
        let mut here = self;
        for depth in 0..Bucket::BITS {
            unseal(here, depth);
            if matches!(here.node, Node::Vacant) {
                here.node = Node::Fork(Arc::default());
            }
            let Node::Fork(halves) = &mut here.node else { unreachable!("buckets are on the last level only") };
            here = &mut Arc::make_mut(halves)[side(bucket, depth)];
        }
        unseal(here, Bucket::BITS);
        &mut here.node
    }

    /// In ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (Bucket, &Holding)> {
        let mut ahead = vec![(0, self)];
        std::iter::from_fn(move || {
            loop {
                let (way, here) = ahead.pop()?;
                match &here.node {
                    Node::Vacant => {}
                    Node::Fork(halves) => ahead.extend([(2 * way + 1, &halves[1]), (2 * way, &halves[0])]),
                    Node::Held(holding) => return Some((Bucket::new(way), &**holding)),
                }
            }
        })
    }

    pub fn seal(&mut self) -> Hash {
        *self.hash.get_or_insert_with(|| match &mut self.node {
            Node::Vacant => Hash::ZERO,
            Node::Fork(halves) => {
                let [left, right] = Arc::make_mut(halves);
                Hash::node(&left.seal(), &right.seal())
            }
            Node::Held(holding) => {
                let Holding { owners, accounts } = Arc::make_mut(holding);
                BucketHead { owners: Owners::clone(owners), accounts: accounts.seal() }.hash()
            }
        })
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
