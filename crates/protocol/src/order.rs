//! G2, G3: the stream entries by which governance's orders are given, carried out and confirmed. Like credits, each
//! takes effect exactly once, and waits for a shard that has stalled.

use crate::{
    Address, Amount, Authorization, Bucket, ClosedExpiries, Committee, Day, Fingerprints, Generation, Height,
    HistoryRoot, Member, Operators, Owners, PublicKey, RoleTable, Row, Rules, Run, SEATS, Seat, Second, Settlement,
    ShardId, Time,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// From governance to one shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Order {
    /// G2: stop serving these buckets, and send them to their new owner, all in one block. Only rules 4 and 5 give this order.
    HandOver { run: Run, to: ShardId },
    /// G3: end the epoch, with `member` in `seat`. It lapses if a rescue has changed who is `sitting`.
    /// R6: with a nonce, it is the newcomer's `rejoin` too.
    Seat { sitting: Box<[PublicKey; SEATS]>, seat: Seat, member: Member, rejoin: Option<[u8; 16]> },
    /// G2: confirm once all that you have sent so far is acknowledged.
    Flush { round: u64 },
    /// X5: a key of `shard` is about to leave. Take nothing from a ledger shard's committee with that key, and count one of
    /// governance only beside its standby. Confirm that.
    SetAside { shard: ShardId, keys: Swap, decision: u64, attempt: u64 },
    /// X5: the key of `shard` that was last set aside stays for now. Count its attestations again.
    CountAgain { shard: ShardId },
    /// U4: switch to these rules, and confirm that.
    Rules(Rules),
    /// V4: serve clients by these from now on.
    Roles(RoleTable),
    /// D1: refuse new transfers and operations, or take them again. Confirm that.
    Suspend { is_suspended: bool, decision: u64 },
    /// R8: these may allow a short muster from now on.
    Operators(Operators),
    /// G2: send these buckets' settlements to their new owner, about `batch` in a block, and then hand the buckets over.
    HandOverInBatches { run: Run, to: ShardId, batch: u32 },
}

impl Order {
    /// U4: the first that have it.
    pub fn rules(&self) -> Rules {
        match self {
            Self::HandOver { .. } | Self::Seat { .. } | Self::Flush { .. } => Rules::OLDEST,
            Self::SetAside { .. } | Self::CountAgain { .. } => Rules::OLDEST,
            Self::Roles(_) | Self::Suspend { .. } | Self::Operators(_) => Rules::EXTENSION,
            Self::HandOverInBatches { .. } => Rules::BATCHED_MOVES,
            Self::Rules(rules) => Rules::EXTENSION.max(*rules),
        }
    }

    /// G2: the buckets that it moves, and their new owner.
    pub fn step(&self) -> Option<(Run, ShardId)> {
        match *self {
            Self::HandOver { run, to } | Self::HandOverInBatches { run, to, .. } => Some((run, to)),
            _ => None,
        }
    }
}

/// X5: the two keys of a seat that is about to change hands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Swap {
    pub leaving: PublicKey,
    pub standby: PublicKey,
}

/// From a shard to governance.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Confirmation {
    /// G2: it has begun to serve these buckets.
    Holds(Vec<(Bucket, Generation)>),
    /// S8: a block of this committee is final, so those who have left are no longer needed.
    Sits(Box<Committee>),
    /// G2: all that it had sent when the flush was ordered is acknowledged, as of its block at `height`. `history` ends
    /// with the last block that handed a bucket over or forwarded a credit, and goes into the notice if the shard retires.
    Flushed { round: u64, height: Height, history: HistoryRoot },
    /// G4: a validator has signed this many final rejoins that are not forgiven yet, which is too many.
    KeepsRejoining { validator: PublicKey, rejoins: u32 },
    /// X5: it has stood still. Governance need only acknowledge this, as it does every entry.
    Resumed,
    /// X5: it has set aside the key that this decision replaces, as ordered in that attempt. It names the keys, so that it
    /// confirms no other order of that number: one on a false branch of governance, or the true one after a false preview.
    SetAside { keys: Swap, decision: u64, attempt: u64 },
    /// U4: it has applied the order to switch to these rules.
    Switched(Rules),
    /// R9: it has run transfers that no other shard has seen. Governance need only acknowledge this.
    Mark,
    /// D1: it has applied that decision's order to suspend, or to reopen.
    Suspended { decision: u64 },
}

impl Confirmation {
    /// U4: the first that have it.
    pub fn rules(&self) -> Rules {
        match self {
            Self::Holds(_) | Self::Sits(_) | Self::Flushed { .. } | Self::KeepsRejoining { .. } => Rules::OLDEST,
            Self::Resumed | Self::SetAside { .. } => Rules::OLDEST,
            Self::Mark | Self::Suspended { .. } => Rules::EXTENSION,
            Self::Switched(rules) => Rules::EXTENSION.max(*rules),
        }
    }
}

/// G2: a part of a handover. Anyone can grind keys into one bucket, so a handover may be of any size; a parcel is not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Parcel {
    Accounts(Vec<(Address, Amount)>),
    /// M3: the results of the transfers that could still execute, were they forgotten.
    Memory(Vec<Settlement>),
    /// The last parcel. Only now does the receiver serve the buckets.
    Title {
        /// M3: these cover every transfer of the buckets that has run and is in no `Memory`. The receiver closes them too.
        closed: ClosedExpiries,
        /// M3: the sender's steady clock. It has served its probation, so the receiver may follow it at once.
        steady_time: Time,
        /// Each with its owners, of which the receiver is the last.
        buckets: Vec<(Bucket, Owners)>,
        /// M10: what ran in them before this may have left no fingerprint. Only a shard that has switched to rules 7 says
        /// so, and that switches the receiver too.
        fingerprints_since: Option<Second>,
        /// U5: the sender's, from rules 9 on. Earlier rules would overlook some of its rows, so they switch the receiver.
        rules: Option<Rules>,
    },
    /// P15: all the records of each of these accounts. They come after the accounts, and before the title.
    Authorizations(Vec<(Address, Vec<Authorization>)>),
    /// M10: the next of each of these buckets. They come before the title too.
    Fingerprints(Vec<(Bucket, Fingerprints)>),
    /// I2: they come before the title too.
    Rows {
        rows: Vec<Row>,
        /// I4: the sender has swept refunds up to this last day, so the receiver must not take them either.
        swept: Day,
    },
    /// Accounts of a crowded bucket that the sender still serves. Each replaces any earlier one, and carries no money.
    Copies(Vec<AccountCopy>),
    /// In place of `Accounts` and `Authorizations`: the bucket's copies are now its accounts, and hold this much money.
    Claim(Bucket, Amount),
}

/// G2: all of one account. A zero balance says that it is gone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountCopy {
    pub address: Address,
    pub balance: Amount,
    pub records: Vec<Authorization>,
}

impl AccountCopy {
    /// What it counts towards a step.
    pub fn bytes(&self) -> usize {
        size_of::<(Address, Amount)>() * (1 + crate::DEPOSIT.0 as usize * self.records.len())
    }
}

/// U2: a title that has `fingerprints_since`, or `rules`, is stored as a variant of its own.
impl BorshSerialize for Parcel {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        match self {
            Self::Accounts(accounts) => (0u8, accounts).serialize(writer),
            Self::Memory(settlements) => (1u8, settlements).serialize(writer),
            Self::Title { closed, steady_time, buckets, fingerprints_since: None, rules: None } => {
                (2u8, closed, steady_time, buckets).serialize(writer)
            }
            Self::Authorizations(of) => (3u8, of).serialize(writer),
            Self::Fingerprints(of) => (4u8, of).serialize(writer),
            Self::Copies(copies) => (7u8, copies).serialize(writer),
            Self::Claim(bucket, value) => (8u8, bucket, value).serialize(writer),
            Self::Rows { rows, swept } => (6u8, rows, swept).serialize(writer),
            Self::Title { closed, steady_time, buckets, fingerprints_since: Some(since), rules: None } => {
                (5u8, closed, steady_time, buckets, since).serialize(writer)
            }
            Self::Title { closed, steady_time, buckets, fingerprints_since, rules: Some(rules) } => {
                (9u8, closed, steady_time, buckets, fingerprints_since, rules).serialize(writer)
            }
        }
    }
}

impl BorshDeserialize for Parcel {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            0 => Vec::deserialize_reader(reader).map(Self::Accounts),
            1 => Vec::deserialize_reader(reader).map(Self::Memory),
            3 => Vec::deserialize_reader(reader).map(Self::Authorizations),
            4 => Vec::deserialize_reader(reader).map(Self::Fingerprints),
            6 => BorshDeserialize::deserialize_reader(reader).map(|(rows, swept)| Self::Rows { rows, swept }),
            7 => Vec::deserialize_reader(reader).map(Self::Copies),
            8 => BorshDeserialize::deserialize_reader(reader).map(|(bucket, value)| Self::Claim(bucket, value)),
            tag @ (2 | 5) => {
                let (closed, steady_time, buckets) = BorshDeserialize::deserialize_reader(reader)?;
                let fingerprints_since = (tag == 5).then(|| Second::deserialize_reader(reader)).transpose()?;
                Ok(Self::Title { closed, steady_time, buckets, fingerprints_since, rules: None })
            }
            9 => {
                let (closed, steady_time, buckets, fingerprints_since, rules) =
                    BorshDeserialize::deserialize_reader(reader)?;
                Ok(Self::Title { closed, steady_time, buckets, fingerprints_since, rules: Some(rules) })
            }
            tag => crate::codec::refuse(&format!("Unexpected variant tag: {tag}")),
        }
    }
}

impl Parcel {
    pub const MAX_ACCOUNTS: usize = 2048;
    pub const MAX_SETTLEMENTS: usize = 1024;
    pub const MAX_AUTHORIZATIONS: usize = 384;
    pub const MAX_FINGERPRINTS: usize = 4096;
    pub const MAX_ROWS: usize = 1024;
    /// By [`AccountCopy::bytes`].
    pub const MAX_COPY_BYTES: usize = 80 << 10;

    /// How much of such a `most` a parcel holds under these rules. A block cannot take part of a parcel, and its leader
    /// must get six copies out before it is found silent (L3).
    pub fn capacity(most: usize, rules: Rules) -> usize {
        if rules < Rules::BATCHED_MOVES { most } else { most / 8 }
    }

    /// U4: the first that have all that it holds.
    pub fn rules(&self) -> Rules {
        match self {
            Self::Title { rules: Some(rules), .. } => Rules::OWED_KEYS.max(*rules),
            Self::Title { fingerprints_since: Some(_), .. } => Rules::FINGERPRINT_LISTS,
            Self::Accounts(_) | Self::Title { .. } => Rules::OLDEST,
            Self::Rows { .. } => Rules::KEYS,
            Self::Copies(_) | Self::Claim(..) => Rules::COPIES,
            Self::Authorizations(_) => Rules::OPERATIONS,
            Self::Fingerprints(of) => of.iter().map(|(_, it)| it.rules()).fold(Rules::FINGERPRINTS, Rules::max),
            Self::Memory(settlements) => settlements.iter().map(Settlement::rules).fold(Rules::OLDEST, Rules::max),
        }
    }

    /// X6. It saturates only for a forged parcel, since the supply fits.
    pub fn value(&self) -> Amount {
        match self {
            Self::Accounts(accounts) => {
                Amount(accounts.iter().fold(0, |sum, (_, balance)| sum.saturating_add(balance.0)))
            }
            Self::Claim(_, value) => *value,
            _ => Amount::ZERO,
        }
    }
}
