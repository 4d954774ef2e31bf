//! I2: the rows of a shard's buckets. They lie beside the accounts' pages, so a plain fare never meets them.

mod backing;
mod edits;
mod pieces;
mod tree;

pub use edits::RowEdit;
pub use pieces::{BuiltRows, RowCutting, RowImport, RowPiece};

use crate::Account;
use protocol::{Address, Backing, Bucket, Day, Hash, Row, RowId, RowSubject, Run};
use rpds::RedBlackTreeMapSync;
use tree::{Kept, Span, Tree};

/// Clones share everything.
#[derive(Clone, Default)]
pub struct Rows {
    tree: Tree,
    /// They follow from the tree, so no hash covers them. None is zero.
    tallies: RedBlackTreeMapSync<(Bucket, Address, Tally), u32>,
}

/// I3: what an account's rows are counted by.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Tally {
    Free,
    Deposits,
    /// The bucket's are counted under [`Row::NOBODY`].
    Last,
    Sponsor([u8; 8]),
}

impl Tally {
    /// The owner's payments and imports count together.
    fn sponsor(sponsor: [u8; 8]) -> Self {
        Self::Sponsor(if sponsor == Row::OWNER { [0; 8] } else { sponsor })
    }
}

const PATH_SHIFT: u32 = u64::BITS - Bucket::BITS as u32;

fn span_of(bucket: Bucket) -> Span {
    Span::around((bucket.index() as u64) << PATH_SHIFT, Bucket::BITS as u32)
}

fn bucket_at(path: u64) -> Bucket {
    Bucket::new((path >> PATH_SHIFT) as usize)
}

impl Rows {
    /// In any order. Of those with one identity, the one that lasts longest is kept.
    pub(crate) fn of(rows: impl Iterator<Item = Row>) -> Self {
        let mut all = Vec::from_iter(rows.map(|row| (row.identity(), row)));
        all.sort_by_key(|(id, row)| (*id, std::cmp::Reverse(row.last_day)));
        all.dedup_by_key(|(id, _)| *id);
        let all = Vec::from_iter(all.into_iter().map(|(id, row)| Kept { row, is_sent: false, path: id.path }));
        Self::of_tree(Tree::of(&all, Span::ALL))
    }

    fn of_tree(tree: Tree) -> Self {
        let mut rows = Self { tree: tree.clone(), ..Self::default() };
        tree.walk(Span::ALL, |_, _| true).for_each(|it| rows.tally(bucket_at(it.path), &it.row, 1));
        rows
    }

    /// None if there are no rows.
    pub fn root(&self) -> Option<Hash> {
        (self.tree.summary().rows > 0).then(|| self.tree.hash())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Row> {
        self.tree.walk(Span::ALL, |_, _| true).map(|it| &it.row)
    }

    pub fn of_bucket(&self, bucket: Bucket) -> impl Iterator<Item = &Row> {
        self.within(span_of(bucket)).map(|it| &it.row)
    }

    pub fn count(&self, bucket: Bucket) -> u64 {
        self.tree.summary_of(Span::ALL, span_of(bucket)).rows
    }

    fn within(&self, span: Span) -> impl Iterator<Item = &Kept> {
        let (first, last) = span.paths().into_inner();
        let overlaps = move |other: Span, _| *other.paths().start() <= last && first <= *other.paths().end();
        self.tree.walk(Span::ALL, overlaps).filter(move |it| span.paths().contains(&it.path))
    }

    /// The account's row for that key. For a refund, those of all its fare's refunds.
    pub fn like(&self, account: &Account, subject: RowSubject) -> impl Iterator<Item = &Row> {
        self.at(*account.address(), account.bucket(), subject)
    }

    /// I8.
    pub fn has_gap(&self, bucket: Bucket) -> bool {
        self.at(Row::NOBODY, bucket, RowSubject::Gap(bucket)).next().is_some()
    }

    fn at(&self, account: Address, bucket: Bucket, subject: RowSubject) -> impl Iterator<Item = &Row> {
        let rows = self.within(Span::around(subject.identity(account, bucket).path, u64::BITS)).map(|it| &it.row);
        rows.filter(move |row| row.account == account && row.subject.is_like(&subject))
    }

    /// It has no effect if there is a row with that identity.
    pub fn insert(&mut self, row: Row) {
        let (id, mut is_new) = (row.identity(), false);
        self.change(id, |rows, place| {
            if let Err(at) = place {
                rows.insert(at, Kept { row, is_sent: false, path: id.path });
                is_new = true;
            }
        });
        if is_new {
            self.tally(id.bucket(), &row, 1);
        }
    }

    fn change(&mut self, id: RowId, edit: impl FnOnce(&mut Vec<Kept>, Result<usize, usize>)) {
        self.tree.change(Span::ALL, Span::around(id.path, u64::BITS), |rows| {
            let place = rows.binary_search_by(|it| it.path.cmp(&id.path).then_with(|| it.row.identity().cmp(&id)));
            edit(rows, place);
        });
    }

    fn counted(&self, account: &Account, tally: Tally) -> u32 {
        self.tallies.get(&(account.bucket(), *account.address(), tally)).copied().unwrap_or(0)
    }

    fn tally(&mut self, bucket: Bucket, row: &Row, change: i32) {
        let backing = match row.backing {
            Backing::Allowance => Tally::Free,
            Backing::Deposit => Tally::Deposits,
            Backing::Last => Tally::Last,
            Backing::Carried => return,
        };
        let of_bucket = (backing == Tally::Last).then_some((bucket, Row::NOBODY, backing));
        let of_account = [backing, Tally::sponsor(row.sponsor)].map(|tally| (bucket, row.account, tally));
        for key in of_account.into_iter().chain(of_bucket) {
            match self.tallies.get(&key).copied().unwrap_or(0).saturating_add_signed(change) {
                0 => _ = self.tallies.remove_mut(&key),
                count => self.tallies.insert_mut(key, count),
            }
        }
    }

    /// I5: whether any row's last day is before `today`.
    pub fn has_due(&self, today: Day) -> bool {
        self.tree.summary().first_due < today
    }

    /// Removes and returns the first of them, up to `most`, that are in buckets which `may_sweep`.
    pub fn sweep(&mut self, today: Day, most: usize, may_sweep: impl Fn(Bucket) -> bool) -> Vec<Row> {
        let enters = |span: Span, summary: tree::Summary| {
            let [first, last] = [span.paths().start(), span.paths().end()].map(|&path| bucket_at(path));
            summary.first_due < today && (first != last || may_sweep(first))
        };
        let due =
            self.tree.walk(Span::ALL, enters).filter(|it| it.row.last_day < today && may_sweep(bucket_at(it.path)));
        let due = Vec::from_iter(due.take(most).map(|it| it.row));
        for row in &due {
            let id = row.identity();
            self.change(id, |rows, place| _ = rows.remove(place.expect("it was just found")));
            self.tally(id.bucket(), row, -1);
        }
        due
    }

    /// G2: the first `most` of these buckets' that have not been sent. They stay, since their buckets are still served.
    pub fn send(&mut self, run: Run, most: usize) -> Vec<Row> {
        let enters = |span: Span, summary: tree::Summary| {
            let [first, last] = [span.paths().start(), span.paths().end()].map(|&path| bucket_at(path));
            summary.unsent > 0 && first.index() < run.end() && run.first <= last
        };
        let unsent = self.tree.walk(Span::ALL, enters).filter(|it| !it.is_sent && run.contains(bucket_at(it.path)));
        let unsent = Vec::from_iter(unsent.take(most).map(|it| it.row));
        for row in &unsent {
            self.change(row.identity(), |rows, place| rows[place.expect("it was just found")].is_sent = true);
        }
        unsent
    }

    /// G2.
    pub fn give_up(&mut self, bucket: Bucket) {
        if self.count(bucket) == 0 {
            return;
        }
        self.tree.change(Span::ALL, span_of(bucket), |rows| rows.retain(|it| bucket_at(it.path) != bucket));
        let from_there = self.tallies.range((bucket, Row::NOBODY, Tally::Free)..).map(|(&key, _)| key);
        for key in Vec::from_iter(from_there.take_while(|key| key.0 == bucket)) {
            self.tallies.remove_mut(&key);
        }
    }
}
