//! I2: what the ledger keeps of a keyed payment or a refund. A row names no network, so a recovery carries it over.

use crate::idempotency::start_of;
use crate::{
    AccountAction, AccountOperation, Address, Amount, Bucket, Debit, Domain, Hash, Idempotency, IdempotencyKey, Leg,
    PublicKey, Refund, Rules, Serial, Terms, Time, Transaction, Transfer, TransferId,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// Counted from 1970, in UTC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Day(pub u32);

impl Day {
    pub fn of(time: Time) -> Self {
        Self((time.since(Time(0)).as_secs() / (24 * 3600)) as u32)
    }

    pub fn plus(self, days: u16) -> Self {
        Self(self.0.saturating_add(days.into()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Row {
    pub account: Address,
    pub subject: RowSubject,
    /// The transfer or the operation that succeeded.
    pub first: TransferId,
    /// The start of its signer's key. From rules 9 on, zeros if it was imported.
    pub signer: [u8; 8],
    /// I3: the start of the id of the card, mandate or hold among whose rows it counts. For the owner it is [`Row::OWNER`],
    /// or zeros if the row is imported, or from before rules 9.
    pub sponsor: [u8; 8],
    pub last_day: Day,
    pub backing: Backing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RowSubject {
    Payment {
        key: IdempotencyKey,
        terms: Terms,
    },
    Refund {
        /// The start of its id.
        fare: [u8; 16],
        /// The end of the key, which is all that a [`Serial`] has room for.
        key: [u8; 6],
        amount: Amount,
        /// I6: it was no [`Refund`], and so may also be among those that a later one lists.
        is_numbered: bool,
    },
    /// I7: the owner has said that the account's rows have all its past.
    Reconciled,
    /// I8: a recovery may have lost rows of this bucket. It is of no account.
    Gap(Bucket),
    /// I9: of a payment whose key had another party's row. Its `name` is a hash of that key, and of its signer or its terms.
    /// No caller can choose it, as it could a key.
    Beside {
        name: [u8; 16],
        terms: Terms,
    },
}

/// I9: how much a payment's row says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// The ledger has paid it.
    Proof,
    /// It was imported.
    Claim,
    /// Rules 8 wrote the same for an import as for the owner's own payment.
    Doubt,
}

/// I3: what pays for a row's room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Backing {
    Allowance,
    Deposit,
    /// The network opened with it.
    Carried,
    /// One of those that a bucket keeps for accounts that have no unit left, one for each.
    Last,
}

/// No two rows have the same. Those of one [path](Row::path) lie together, as all refunds of a fare do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowId {
    pub path: u64,
    account: Address,
    scope: (u8, [u8; 16]),
    refund: [u8; 6],
}

impl RowId {
    pub fn bucket(&self) -> Bucket {
        Bucket::new((self.path >> (u64::BITS as usize - Bucket::BITS)) as usize)
    }
}

impl RowSubject {
    pub fn payment(key: IdempotencyKey, terms: Terms) -> Self {
        Self::Payment { key, terms }
    }

    pub fn refund(fare: TransferId, key: IdempotencyKey, amount: Amount) -> Self {
        let key = *key.0.last_chunk().expect("a key is longer");
        Self::Refund { fare: start_of(&fare.0), key, amount, is_numbered: false }
    }

    fn of_order(debit: &Debit) -> Self {
        Self::payment(IdempotencyKey::of_order(debit), Terms::of_debit(debit))
    }

    fn scope_and_key(&self) -> ((u8, [u8; 16]), [u8; 6]) {
        match *self {
            Self::Payment { key, .. } => ((0, key.0), [0; 6]),
            Self::Refund { fare, key, .. } => ((1, fare), key),
            Self::Reconciled => ((2, [0; 16]), [0; 6]),
            Self::Gap(_) => ((3, [0; 16]), [0; 6]),
            Self::Beside { name, .. } => ((4, name), [0; 6]),
        }
    }

    /// Whether both have one key, or are refunds of one fare.
    pub fn is_like(&self, other: &Self) -> bool {
        self.scope_and_key().0 == other.scope_and_key().0
    }

    /// Whether an account has room for only one of the two.
    pub fn excludes(&self, other: &Self) -> bool {
        self.scope_and_key() == other.scope_and_key()
    }

    /// Of its row in `account`, which is in `bucket`.
    pub fn identity(&self, account: Address, bucket: Bucket) -> RowId {
        let (scope, refund) = self.scope_and_key();
        let spread = u64::from_be_bytes(start_of(&Hash::of(Domain::RowPath, &(account, scope)).0));
        let path = (bucket.index() as u64) << (u64::BITS as usize - Bucket::BITS) | spread >> Bucket::BITS;
        RowId { path, account, scope, refund }
    }
}

impl Row {
    /// I3: the most that an account has by its owner's signature...
    pub const MAX_OF_OWNER: u32 = 1 << 20;
    /// ...and under each authorization. A card's holds count as the card.
    pub const MAX_OF_AUTHORIZATION: u32 = 1 << 18;
    pub const MAX_OF_FARE: usize = 256;
    /// I3: so many of an account's lock no deposit, while its bucket has fewer than [`Self::FREE_OF_BUCKET`] such.
    pub const FREE_OF_ACCOUNT: u32 = 1024;
    pub const FREE_OF_BUCKET: u32 = 2048;
    /// I3: of those that are [`Backing::Last`].
    pub const LAST_OF_BUCKET: u32 = 2048;
    /// The `sponsor` of what the owner has paid.
    pub const OWNER: [u8; 8] = [0xff; 8];
    /// About what one takes in a parcel.
    pub const BYTES: usize = 128;

    /// It is a weak key, so it has no rows of its own.
    pub const NOBODY: Address = Address(PublicKey([0; 32]));

    pub fn gap(bucket: Bucket, opened: Time) -> Self {
        let last_day = Day::of(opened).plus(Idempotency::MAX_DAYS);
        Self::new(Self::NOBODY, RowSubject::Gap(bucket), TransferId([0; 32]), Self::NOBODY.0, last_day)
    }

    fn new(account: Address, subject: RowSubject, first: TransferId, signer: PublicKey, last_day: Day) -> Self {
        let (signer, sponsor, backing) = (start_of(&signer.0), [0; 8], Backing::Carried);
        Self { account, subject, first, signer, sponsor, last_day, backing }
    }

    /// What a transfer or an operation writes, if it succeeds at `time` and its account has none of them yet.
    pub fn written_by(body: Unsigned, time: Time, rules: Rules) -> Vec<Self> {
        let mut rows = Self::under_rules_8(body, time);
        let is_import = matches!(body, Unsigned::Operation(it) if matches!(it.action, AccountAction::Import(_)));
        for row in rows.iter_mut().filter(|_| rules >= Rules::OWED_KEYS) {
            match &mut row.subject {
                RowSubject::Payment { .. } if is_import => row.signer = [0; 8],
                RowSubject::Payment { key, terms } => {
                    (*key, *terms, row.sponsor) = (body.keys(*key)[0], body.terms_at(time, *terms), Self::OWNER);
                }
                _ => {}
            }
        }
        rows
    }

    fn under_rules_8(body: Unsigned, time: Time) -> Vec<Self> {
        let today = Day::of(time);
        // A refund that comes without its fare is of one that expires by tomorrow.
        let last_day =
            |subject, days| today.plus(if let RowSubject::Refund { .. } = subject { Refund::DAYS + 1 } else { days });
        let own = |(subject, days)| match body {
            Unsigned::Transfer(it) => Self::new(it.payer, subject, it.id(), it.payer.0, last_day(subject, days)),
            Unsigned::Operation(it) => {
                let last_day = it.action.refund().map_or(last_day(subject, days), |refund| refund.fare.last_day());
                Self::new(it.account, subject, it.id(), it.signer, last_day)
            }
        };
        let Unsigned::Operation(&AccountOperation {
            account, signer, action: AccountAction::Import(ref import), ..
        }) = body
        else {
            return Vec::from_iter(body.subject().map(own));
        };
        let entries = import.entries.iter();
        let entries = entries.map(|it| Self::new(account, it.subject, it.first, signer, last_day(it.subject, it.days)));
        entries.chain(import.is_complete.then(|| own((RowSubject::Reconciled, Idempotency::MAX_DAYS)))).collect()
    }

    /// I9: what stands for a payment's row if another has its key. By one, its signer cannot use the key again. By the
    /// other, nobody pays the same under it. There are none for any other row.
    pub fn beside(&self) -> Vec<Self> {
        let RowSubject::Payment { key, terms } = self.subject else { return Vec::new() };
        let names = [Terms::of(&(5u8, key, self.signer)), Terms::of(&(6u8, key, terms))];
        names.map(|name| Self { subject: RowSubject::Beside { name: name.0, terms }, ..*self }).into()
    }

    pub fn evidence(&self) -> Evidence {
        if self.sponsor != [0; 8] {
            Evidence::Proof
        } else if self.signer == [0; 8] || self.first.0 == [0; 32] {
            Evidence::Claim
        } else {
            Evidence::Doubt
        }
    }

    pub fn is_signed_by(&self, signer: PublicKey) -> bool {
        signer.0.starts_with(&self.signer)
    }

    pub fn bucket(&self) -> Bucket {
        if let RowSubject::Gap(bucket) = self.subject { bucket } else { self.account.bucket() }
    }

    pub fn identity(&self) -> RowId {
        self.subject.identity(self.account, self.bucket())
    }

    /// Its bucket, and then a hash.
    pub fn path(&self) -> u64 {
        self.identity().path
    }
}

/// A transfer or an operation, without its signature.
#[derive(Clone, Copy, Debug)]
pub enum Unsigned<'a> {
    Transfer(&'a Transfer),
    Operation(&'a AccountOperation),
}

impl<'a> From<&'a Transfer> for Unsigned<'a> {
    fn from(transfer: &'a Transfer) -> Self {
        Self::Transfer(transfer)
    }
}

impl<'a> From<&'a AccountOperation> for Unsigned<'a> {
    fn from(operation: &'a AccountOperation) -> Self {
        Self::Operation(operation)
    }
}

impl Transaction {
    pub fn unsigned(&self) -> Unsigned<'_> {
        match self {
            Self::Transfer(signed) => Unsigned::Transfer(&signed.transfer),
            Self::Operation(signed) => Unsigned::Operation(&signed.operation),
        }
    }
}

impl Transfer {
    /// The owner's debit that pays the same.
    pub fn as_debit(&self) -> Debit {
        let legs = vec![Leg { payee: self.payee, amount: self.amount, reference: self.reference.clone() }];
        Debit { authorization: None, expected: None, close: false, legs }
    }
}

impl Unsigned<'_> {
    /// What it asks to succeed only once, and for how many days. I6: a nonce may ask for that too.
    pub fn subject(self) -> Option<(RowSubject, u16)> {
        let operation = match self {
            Self::Transfer(it) => {
                return it.once().map(|_| (RowSubject::of_order(&it.as_debit()), Idempotency::MAX_DAYS));
            }
            Self::Operation(it) => it,
        };
        let keyed = |it: Idempotency, terms| Some((RowSubject::payment(it.key, terms), it.days));
        match &operation.action {
            AccountAction::Pay(it) => keyed(it.idempotency, it.terms()),
            AccountAction::AuthorizeOnce(it) => keyed(it.idempotency, Terms::of_authorization(&it.terms)),
            AccountAction::Refund(it) => Some((RowSubject::refund(it.fare.id(), it.key, it.amount()), Refund::DAYS)),
            AccountAction::Debit(debit) => match Serial::of(&operation.nonce) {
                None => operation.once().map(|_| (RowSubject::of_order(debit), Idempotency::MAX_DAYS)),
                Some(Serial { number: 0, tag: key, .. }) if debit.expected.is_none() => {
                    let (fare, amount) = (start_of(&debit.refunded_fare()?.0), debit.sum()?);
                    Some((RowSubject::Refund { fare, key, amount, is_numbered: true }, Refund::DAYS))
                }
                Some(_) => None,
            },
            AccountAction::Authorize(_) | AccountAction::Close(_) | AccountAction::Import(_) => None,
            AccountAction::Control(_) | AccountAction::AuthorizeShifted(_) => None,
        }
    }
}
