//! I1 to I8, done again by hand, for the checker and the simulator. [`Table`] is one shard's rows, and `rules.rs` foresees
//! each answer from it. [`Promises`] knows nothing of rows or shards, and so would notice if the rules themselves paid twice.
//!
//! A [`Row`] is used only as a row of fields. Its methods and the limits beside it are the ledger's.

mod asking;
mod promises;
mod rules;
mod sharing;

pub use asking::{as_operation, malformed, number_of, old_refund_of, order_key, rules_for, terms_of};
pub use promises::Promises;
pub use rules::{Fingerprints, NoFingerprints};
pub use sharing::stated;

use protocol::{
    Address, Amount, Authorization, Backing, Bucket, Day, Domain, Hash, PublicKey, Row, RowSubject, Rules, Run, Second,
    Time, TransferId,
};
use std::collections::{BTreeMap, BTreeSet, HashMap};

const MOST_SWEPT: usize = 1024;
const ROWS_A_PARCEL: usize = 128;
const NOBODY: Address = Address(PublicKey([0; 32]));
pub const DEPOSITS_ID: TransferId = TransferId([0xff; 32]);

pub fn day_of(time: Time) -> Day {
    Day((time.0 / 86_400_000_000) as u32)
}

/// Rows are swept and sent in this order: by bucket and hash, and then by account, kind, key or fare, and a refund's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(Bucket, u64, Address, (u8, [u8; 16]), [u8; 6]);

impl Place {
    fn of(account: Address, subject: RowSubject) -> Self {
        let (bucket, account, scope, key) = match subject {
            RowSubject::Payment { key, .. } => (account.bucket(), account, (0, key.0), [0; 6]),
            RowSubject::Refund { fare, key, .. } => (account.bucket(), account, (1, fare), key),
            RowSubject::Reconciled => (account.bucket(), account, (2, [0; 16]), [0; 6]),
            RowSubject::Gap(bucket) => (bucket, NOBODY, (3, [0; 16]), [0; 6]),
            RowSubject::Beside { name, .. } => (account.bucket(), account, (4, name), [0; 6]),
        };
        Self(bucket, u64::from_be_bytes(start(&Hash::of(Domain::RowPath, &(account, scope)).0)), account, scope, key)
    }

    pub fn of_row(row: &Row) -> Self {
        Self::of(row.account, row.subject)
    }

    fn within(first: Bucket, last: Bucket) -> std::ops::RangeInclusive<Self> {
        Self(first, 0, NOBODY, (0, [0; 16]), [0; 6])..=Self(last, u64::MAX, NOBODY, (u8::MAX, [0; 16]), [0; 6])
    }
}

fn start<const N: usize>(bytes: &[u8]) -> [u8; N] {
    std::array::from_fn(|index| bytes[index])
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Count {
    FreeOfBucket(Bucket),
    Free(Address),
    Deposits(Address),
    LastOfBucket(Bucket),
    Last(Address),
    Sponsored(Address, [u8; 8]),
}

impl Count {
    fn of_sponsor(row: &Row) -> Self {
        Self::Sponsored(row.account, if row.sponsor == sharing::OWNER { [0; 8] } else { row.sponsor })
    }
}

/// Of one shard, with those of buckets that are still arriving.
#[derive(Default)]
pub struct Table {
    rows: BTreeMap<Place, Row>,
    /// They have gone ahead of their buckets.
    sent: BTreeSet<Place>,
    counts: HashMap<Count, u32>,
    /// No row's last day is earlier.
    soonest: Day,
    /// The latest last day of a refund that has been swept, here or by an earlier owner.
    pub swept: Day,
    /// What ran before this may have left no fingerprint.
    fingerprints_since: Option<Second>,
    /// How many rows it has swept, and how many of those had a deposit.
    pub tally: (usize, usize),
    /// The sum of its rows' [`checksum`]s.
    pub sum: u64,
}

/// Cheap, since the simulator takes it of each validator's rows at each height.
pub fn checksum(row: &Row) -> u64 {
    let (key, more) = match row.subject {
        RowSubject::Payment { key, terms } => (key.0, u64::from_le_bytes(start(&terms.0))),
        RowSubject::Beside { name, terms } => (name, !u64::from_le_bytes(start(&terms.0))),
        RowSubject::Refund { fare, amount, is_numbered, .. } => (fare, amount.0 ^ u64::from(is_numbered) << 63),
        RowSubject::Reconciled | RowSubject::Gap(_) => ([0; 16], 0),
    };
    let words = [start(&row.account.0.0), start(&key), start(&row.first.0), row.signer, row.sponsor];
    let words = words.map(u64::from_le_bytes).into_iter().chain([more, row.last_day.0.into(), row.backing as u64]);
    words.fold(1, |sum, word| (sum ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29))
}

impl Table {
    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        self.rows.values()
    }

    pub fn count(&self, bucket: Bucket) -> usize {
        self.rows.range(Place::within(bucket, bucket)).count()
    }

    /// The row of that key, or those of all the fare's refunds.
    fn like(&self, account: Address, subject: RowSubject) -> impl Iterator<Item = &Row> {
        let Place(bucket, hash, account, scope, _) = Place::of(account, subject);
        let [first, last] = [0, u8::MAX].map(|it| Place(bucket, hash, account, scope, [it; 6]));
        self.rows.range(first..=last).map(|(_, row)| row)
    }

    fn counted(&self, count: Count) -> u32 {
        self.counts.get(&count).copied().unwrap_or(0)
    }

    fn recount(&mut self, row: &Row, change: i32) {
        self.sum = self.sum.wrapping_add(checksum(row).wrapping_mul(i64::from(change) as u64));
        let of_backing = match row.backing {
            Backing::Allowance => vec![Count::FreeOfBucket(row.account.bucket()), Count::Free(row.account)],
            Backing::Deposit => vec![Count::Deposits(row.account)],
            Backing::Last => vec![Count::LastOfBucket(row.account.bucket()), Count::Last(row.account)],
            Backing::Carried => return,
        };
        for count in of_backing.into_iter().chain([Count::of_sponsor(row)]) {
            self.counts.insert(count, self.counted(count).strict_add_signed(change));
        }
    }

    /// It must be new.
    pub fn insert(&mut self, row: Row) -> Result<(), String> {
        self.soonest = self.soonest.min(row.last_day);
        self.recount(&row, 1);
        self.rows.insert(Place::of_row(&row), row).map_or(Ok(()), |old| Err(format!("{row:?} comes on top of {old:?}")))
    }

    fn remove(&mut self, place: &Place) -> Row {
        let row = self.rows.remove(place).expect("it was just listed");
        self.sent.remove(place);
        self.recount(&row, -1);
        row
    }

    /// The rows of a parcel, and how far their sender had swept.
    pub fn receive(&mut self, rows: &[Row], swept: Day) -> Result<(), String> {
        self.swept = self.swept.max(swept);
        rows.iter().try_for_each(|&row| self.insert(row))
    }

    /// M10: a shard with buckets gets rules 7 or later, or takes a title under those. `since` is the title's.
    pub fn date_fingerprints(&mut self, since: Option<Second>, at_genesis: Rules, time: Time) {
        let since = since.or((at_genesis < Rules::V6).then(|| Second::of(time).next()));
        self.fingerprints_since = self.fingerprints_since.max(since);
    }

    /// I5: after a block's last entry. Returns the accounts that get deposits back.
    pub fn sweep(&mut self, today: Day, is_staying: impl Fn(Bucket) -> bool) -> BTreeSet<Address> {
        let mut released = BTreeSet::new();
        if self.soonest >= today {
            return released;
        }
        let due = self.rows.iter().filter(|(place, row)| row.last_day < today && is_staying(place.0));
        for place in Vec::from_iter(due.map(|(place, _)| *place).take(MOST_SWEPT)) {
            let row = self.remove(&place);
            if let RowSubject::Refund { .. } = row.subject {
                self.swept = self.swept.max(row.last_day);
            }
            released.extend((row.backing == Backing::Deposit).then_some(row.account));
            self.tally = (self.tally.0 + 1, self.tally.1 + usize::from(row.backing == Backing::Deposit));
        }
        self.soonest = self.rows().map(|row| row.last_day).min().unwrap_or(Day(u32::MAX));
        released
    }

    /// I3: an account's records, once they lock what its rows need now.
    pub fn relock(&self, account: Address, records: &[Authorization]) -> Vec<Authorization> {
        with_deposits(records, self.counted(Count::Deposits(account)))
    }

    /// G2: the next that go ahead, by parcel.
    pub fn send(&mut self, run: Run, most: usize) -> Vec<Vec<Row>> {
        let all = self.rows.range(Place::within(run.first, Bucket::new(run.end() - 1)));
        let unsent = Vec::from_iter(all.filter(|(place, _)| !self.sent.contains(place)).take(most));
        self.sent.extend(unsent.iter().map(|(place, _)| **place));
        unsent.chunks(ROWS_A_PARCEL).map(|some| some.iter().map(|(_, row)| **row).collect()).collect()
    }

    /// G2: removes and returns all of these buckets'.
    pub fn give_up(&mut self, run: Run) -> Vec<Row> {
        let all = self.rows.range(Place::within(run.first, Bucket::new(run.end() - 1)));
        Vec::from_iter(all.map(|(place, _)| *place)).iter().map(|place| self.remove(place)).collect()
    }
}

/// I3: one record locks them all. It keeps its place among the others, and its own deposit of 5 counts.
fn with_deposits(records: &[Authorization], rows: u32) -> Vec<Authorization> {
    let lock = (rows > 0).then(|| Authorization {
        id: DEPOSITS_ID,
        key: NOBODY.0,
        payees: Some(Hash::of(Domain::Payees, &vec![NOBODY])),
        limit: Amount(u64::from(rows).saturating_sub(5)),
        period_s: 0,
        until: Time::NEVER,
        reserve: true,
        card: None,
        total: Amount::ZERO,
        period: 0,
        used: Amount::ZERO,
    });
    let at = records.iter().position(|it| it.id == DEPOSITS_ID).unwrap_or(records.len());
    records[..at].iter().copied().chain(lock).chain(records.iter().copied().skip(at + 1)).collect()
}
