//! What is remembered of one block: its header and its records, but not its body.

use protocol::merkle::{Proof, Tree};
use protocol::{Domain, GRACE, Hash, Header, MAX_LEGS, MAX_LIFETIME, Plan, Planned, Record, Settlement, Time};

/// The root of each run of this many records is kept, so that proving one resend does not hash a whole large block
/// again. It is a power of two, so each run is a subtree of the block's log.
const RUN: usize = 32;

pub(crate) struct BlockResults {
    pub header: Header,
    pub records: Box<[Record]>,
    run_roots: Box<[Hash]>,
    /// The latest of its transfers' expiries and its own time.
    last_expiry: Time,
}

impl BlockResults {
    /// `header` is given the root of the records.
    pub fn new(records: Vec<Record>, header: impl FnOnce(Hash) -> Header) -> Self {
        let tree = tree_of(&records);
        let run_from = |first: usize| tree.subtree(first as u64..records.len().min(first + RUN) as u64);
        let (run_roots, header) = ((0..records.len()).step_by(RUN).map(run_from).collect(), header(tree.root()));
        let last_expiry = records.iter().map(|Record::Settlement(settled)| settled.expiry).fold(header.time, Time::max);
        // Moved to an allocation of the exact size: shrinking in place would leave a gap beside it for minutes.
        Self { header, records: records.as_slice().into(), run_roots, last_expiry }
    }

    /// M3: when the grace of its transfers ends, but for any whose expiry was too far ahead to execute in this block.
    pub fn due(&self) -> Time {
        self.last_expiry.min(self.header.time + MAX_LIFETIME) + GRACE
    }

    pub fn settlement(&self, record: usize) -> &Settlement {
        let Record::Settlement(settlement) = &self.records[record];
        settlement
    }

    pub fn settlements(&self) -> impl Iterator<Item = &Settlement> {
        self.records.iter().map(|Record::Settlement(settlement)| settlement)
    }

    /// P10: these records, each followed by those of its debit's further legs.
    pub fn with_legs(&self, records: &[u32]) -> Vec<u32> {
        let mut all = Vec::with_capacity(records.len());
        for &record in records {
            let (first, rest) = (self.settlement(record as usize), &self.records[record as usize + 1..]);
            let legs = rest.iter().take(MAX_LEGS - 1).take_while(|Record::Settlement(it)| it.is_sibling_of(first));
            all.extend(record..=record + legs.count() as u32);
        }
        all
    }

    pub fn prove(&self, records: &[u32]) -> Vec<(Settlement, Proof)> {
        let (mut runs, mut plan) = (Tree::default(), Plan::default());
        runs.plan(self.run_roots.iter(), &mut plan, |&root, leaf, _| {
            leaf.set(root);
            Planned::known(leaf)
        });
        plan.run();
        let mut trees: Vec<Option<Tree>> = vec![None; self.run_roots.len()];
        let prove = |&record: &u32| {
            let (run, at) = (record as usize / RUN, record as usize % RUN);
            let members = &self.records[run * RUN..self.records.len().min((run + 1) * RUN)];
            let within = trees[run].get_or_insert_with(|| tree_of(members)).prove(at as u64).outside;
            let above = runs.prove(run as u64).outside;
            let (left, right) = above.split_at(run.count_ones() as usize);
            let outside = [left, &within, right].concat();
            let proof = Proof { len: self.records.len() as u64, start: record.into(), outside };
            (*self.settlement(record as usize), proof)
        };
        records.iter().map(prove).collect()
    }
}

fn tree_of(records: &[Record]) -> Tree {
    let (mut tree, mut plan) = (Tree::default(), Plan::for_values::<Record>(records.len(), records.len()));
    tree.plan(records.iter(), &mut plan, |record, leaf, plan| plan.of(Domain::Record, record, leaf));
    plan.run();
    tree
}
