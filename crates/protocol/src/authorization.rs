//! P9, P11, P14: the record by which another key may debit an account, within limits.

use crate::{Address, Amount, Domain, Hash, OperationId, PublicKey, Rules, Time, TransferId};
use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;

/// An account that has so many open can make no more.
pub const MAX_AUTHORIZATIONS: usize = 16;
/// C3: the most with the holds that have outlived a key, which do not count towards those.
pub const MAX_WITH_OUTLIVED: usize = 24;
/// D9: the most that it has. Each recovery may add one lien, however many are open.
pub const MAX_WITH_LIENS: usize = 32;
/// The most open holds that one card has made. Holds outlive a stolen card, and must leave room for its successor's.
pub const MAX_HOLDS_OF_A_CARD: usize = 8;
/// How far ahead the `until` of a card's hold may be.
pub const MAX_CARD_HOLD: Duration = Duration::from_secs(48 * 3600);
/// What each authorization locks until it is closed. It takes the room of at most so many accounts, which cost a unit each.
pub const DEPOSIT: Amount = Amount(5);
/// D9: so archives list liens among the holds that are overdue.
const LIEN_UNTIL: Time = Time(1_000_000);
/// P13: no number of a period reaches this bit.
const SHIFT_BIT: u32 = 48;
const KEY_DEPOSIT_ID: OperationId = TransferId([0xff; 32]);
/// C3: the `period` of a hold that was made before its account's key was replaced.
const OUTLIVED: u64 = 2;
/// C5: the `card` of a mandate whose key has changed after a debit.
const REKEYED: OperationId = TransferId([0xfd; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Authorization {
    /// That of the operation that made it, so a closed one never returns.
    pub id: OperationId,
    pub key: PublicKey,
    /// [`Authorization::bind`] of the only payees that it pays.
    pub payees: Option<Hash>,
    /// For each period, or for its whole life if `period_s` is 0.
    pub limit: Amount,
    pub period_s: u32,
    pub until: Time,
    pub reserve: bool,
    /// The card that made this hold. None if the owner made it. In a mandate it says [`Self::has_had_another_key`].
    pub card: Option<OperationId>,
    /// All that was ever debited under it.
    pub total: Amount,
    /// The number of the period in which it was last used, below its [shift](Authorization::first_period). In a hold, it is 1
    /// while its card's `used` counts it, and 0 if it gives no limit back (P11). It is 2 once it has [outlived](Self::outlive_key) a key.
    pub period: u64,
    /// What counts against `limit` in that period: debits, and the holds that a card has made.
    pub used: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AuthorizationKind {
    /// It pays anyone, and may make holds.
    Card,
    /// It is bound to payees, and reserves nothing.
    Mandate,
    /// It reserves its money.
    Hold,
}

impl AuthorizationKind {
    pub(crate) fn of(reserves: bool, is_bound: bool) -> Self {
        match (reserves, is_bound) {
            (true, _) => Self::Hold,
            (false, true) => Self::Mandate,
            (false, false) => Self::Card,
        }
    }

    pub fn word(self) -> &'static str {
        match self {
            Self::Card => "card",
            Self::Mandate => "mandate",
            Self::Hold => "hold",
        }
    }
}

fn mixed(bytes: [u8; 32], with: Address) -> [u8; 32] {
    std::array::from_fn(|at| bytes[at] ^ with.0.0[at])
}

impl Authorization {
    pub fn kind(&self) -> AuthorizationKind {
        AuthorizationKind::of(self.reserve, self.payees.is_some())
    }

    /// D9: a hold that may reserve more than its account has, and that anyone may pay to the creditor, which is its key.
    /// Only an export makes one. It is its own card, as nothing else can be, and is overdue from the start.
    pub fn lien(id: OperationId, creditor: Address, limit: Amount) -> Self {
        let (key, payees, total, used) = (creditor.0, Self::bind(&[creditor]), Amount::ZERO, Amount::ZERO);
        Self {
            id,
            key,
            payees,
            limit,
            period_s: 0,
            until: LIEN_UNTIL,
            reserve: true,
            card: Some(id),
            total,
            period: 0,
            used,
        }
    }

    /// D9: one that only `key` can close, for a creditor whose address is no longer its key. A record has only the hash of its
    /// payee, so the id holds the creditor, mixed with the debtor to keep it apart from other liens' ids.
    pub fn lien_closed_by(key: PublicKey, debtor: Address, creditor: Address, limit: Amount) -> Self {
        Self { key, ..Self::lien(TransferId(mixed(creditor.0.0, debtor)), creditor, limit) }
    }

    /// D9: whom this lien of the debtor's pays.
    pub fn creditor(&self, debtor: Address) -> Address {
        let is_its_key = self.payees == Self::bind(&[Address(self.key)]);
        Address(if is_its_key { self.key } else { PublicKey(mixed(self.id.0, debtor)) })
    }

    pub fn is_lien(&self) -> bool {
        self.until == LIEN_UNTIL && self.card == Some(self.id)
    }

    /// I3: what locks a unit for each of so many rows. Nobody has its key, and it is never overdue. None if there are no rows.
    ///
    /// Its own deposit counts towards them. So the deposit of a hold that closes pays for the row of its capture.
    pub fn key_deposit(rows: u32) -> Option<Self> {
        (rows > 0).then(|| Self::nobodys(KEY_DEPOSIT_ID, Amount(u64::from(rows).saturating_sub(DEPOSIT.0))))
    }

    pub(crate) fn nobodys(id: OperationId, limit: Amount) -> Self {
        Self { until: Time::NEVER, card: None, ..Self::lien(id, Address(PublicKey([0; 32])), limit) }
    }

    /// Whether it is the ledger's own bookkeeping, and no card, mandate or hold.
    pub fn is_internal(&self) -> bool {
        self.is_key_deposit() || self.control().is_some()
    }

    pub fn is_key_deposit(&self) -> bool {
        self.id == KEY_DEPOSIT_ID
    }

    /// The card that made it, if it is a hold.
    pub fn maker(&self) -> Option<OperationId> {
        self.card.filter(|_| self.reserve)
    }

    /// C5: gives a mandate a new key, so that it shows if its `total` has another's debits.
    pub fn hand_on(&mut self, key: PublicKey) {
        if key != self.key && self.total > Amount::ZERO {
            self.card = Some(REKEYED);
        }
        self.key = key;
    }

    /// C5: the payer's side chooses a mandate's keys, so that one may have been the payer's own.
    pub fn has_had_another_key(&self) -> bool {
        self.card == Some(REKEYED)
    }

    /// C3: for a hold whose account's key is replaced, and whose card is closed with that.
    pub fn outlive_key(&mut self) {
        if !self.is_internal() && !self.is_lien() {
            self.period = OUTLIVED;
        }
    }

    /// P9, C3: how many more an account with these records can make.
    pub fn room(records: &[Self]) -> usize {
        let open = records.iter().filter(|it| !it.is_internal());
        let present = open.clone().filter(|it| !it.reserve || it.period != OUTLIVED);
        MAX_AUTHORIZATIONS.saturating_sub(present.count()).min(MAX_WITH_OUTLIVED.saturating_sub(open.count()))
    }

    /// P10: what is stored of a list of payees. None if it is empty.
    pub fn bind(payees: &[Address]) -> Option<Hash> {
        (!payees.is_empty()).then(|| Hash::of(Domain::Payees, payees))
    }

    /// P13: the `period` of a new one whose periods begin so much later. Earlier releases must still decode the record.
    pub fn first_period(shift_minutes: u16) -> u64 {
        u64::from(shift_minutes) << SHIFT_BIT
    }

    pub fn shift_minutes(&self) -> u16 {
        (self.period >> SHIFT_BIT) as u16
    }

    /// P13: periods are counted from 1970, plus the shift. One without a `period_s` has only one.
    pub fn period_at(&self, time: Time) -> u64 {
        let shift = self.shift_minutes();
        let seconds = time.since(Time(0)).as_secs().saturating_sub(60 * u64::from(shift));
        seconds.checked_div(self.period_s.into()).map_or(self.period, |number| Self::first_period(shift) | number)
    }

    /// P13: when the period began in which it was last used.
    pub fn start_of_period(&self) -> Time {
        let number = self.period & ((1 << SHIFT_BIT) - 1);
        Time(0) + Duration::from_secs(number * u64::from(self.period_s) + 60 * u64::from(self.shift_minutes()))
    }

    /// What is left of `limit` in a block of that time.
    pub fn remaining(&self, time: Time) -> Amount {
        Amount(self.limit.0.saturating_sub(if self.period == self.period_at(time) { self.used.0 } else { 0 }))
    }

    /// P14: the deposits of these, and what their holds still reserve.
    pub fn locked(records: &[Self]) -> u128 {
        let reserved = |it: &Self| if it.reserve { it.limit.0.saturating_sub(it.total.0) } else { 0 };
        records.iter().map(|it| u128::from(DEPOSIT.0) + u128::from(reserved(it))).sum()
    }

    /// The part of that which the balance always covers: all but what liens reserve.
    pub fn covered(records: &[Self]) -> u128 {
        let liens = records.iter().filter(|it| it.is_lien());
        Self::locked(records) - liens.map(|it| u128::from(it.limit.0.saturating_sub(it.total.0))).sum::<u128>()
    }

    /// P14: what an account with these records can spend. None if it does not cover them, as every true state does.
    pub fn available(balance: Amount, records: &[Self]) -> Option<Amount> {
        let balance = u128::from(balance.0);
        (balance >= Self::covered(records)).then(|| Amount(balance.saturating_sub(Self::locked(records)) as u64))
    }

    /// P15: what a page holds of one account's records, which are in the order in which they were made.
    pub fn digest(records: &[Self]) -> Hash {
        Hash::of(Domain::Authorizations, records)
    }
}

/// P8: why an operation was denied. It changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Denial {
    /// All that a stranger ever learns: it does not tell a closed authorization from another key's.
    #[error("this signer is not the account's present key, or has no such open authorization")]
    NotAuthorized,
    #[error("a card makes only holds of up to 48 hours, and only the owner closes a card or a mandate")]
    NotPermitted,
    #[error("the authorization's `until` has passed")]
    Lapsed,
    #[error("the legs do not name exactly the authorization's payees, in their order")]
    WrongPayees,
    #[error("the authorization's total is not the expected one; read it again")]
    UnexpectedTotal,
    #[error("it is more than is left of the authorization's limit")]
    OverLimit,
    #[error("an account has at most 16 open authorizations, and a card at most 8 open holds; close one first")]
    TooMany,
    #[error("until a hold is overdue, only its own key closes it")]
    NotOverdue,
    #[error("the same order, or that number of its series, has succeeded before")]
    Repeated,
    #[error("the shard no longer remembers all the time in which this may have succeeded before")]
    Forgotten,
    /// It holds the start of the first's id, and [`Settlement::first`](crate::Settlement::first) has all of it.
    #[error("the same has succeeded before under this idempotency key")]
    RepeatOf([u8; 8]),
    #[error("this idempotency key was used with other payees or amounts")]
    KeyReused,
    /// With the sum of the fare's refunds so far.
    #[error("the fare's refunds, which are {0} so far, would add up to more than it paid this account")]
    ExceedsFare(Amount),
    #[error("a fare can be refunded for 90 days, and these have passed")]
    TooOld,
    #[error(
        "the account, the card or the fare has as many idempotency keys as it may. A fare has at most 256 refunds; other keys make room as they lapse"
    )]
    TooManyKeys,
    #[error("an upgrade or a recovery may have left out this account's keys, and its owner has not reconciled them")]
    Gap,
    /// What earlier rules could execute is declined instead, which older gates understand.
    #[error("the account is frozen, and only its controller can unfreeze it")]
    Frozen,
    #[error("only the account's controller does this, and a frozen account keeps a controller")]
    NotController,
}

impl Denial {
    pub fn word(self) -> &'static str {
        match self {
            Self::NotAuthorized => "not-authorized",
            Self::NotPermitted => "not-permitted",
            Self::Lapsed => "lapsed",
            Self::WrongPayees => "wrong-payees",
            Self::UnexpectedTotal => "unexpected-total",
            Self::OverLimit => "over-limit",
            Self::TooMany => "too-many",
            Self::NotOverdue => "not-overdue",
            Self::Repeated | Self::RepeatOf(_) => "repeated",
            Self::Forgotten => "forgotten",
            Self::KeyReused => "key-reused",
            Self::ExceedsFare(_) => "exceeds-fare",
            Self::TooOld => "too-old",
            Self::TooManyKeys => "too-many-keys",
            Self::Gap => "gap",
            Self::Frozen => "frozen",
            Self::NotController => "not-controller",
        }
    }

    /// Whether the same has succeeded before, be the first known or not.
    pub fn is_repeat(self) -> bool {
        matches!(self, Self::Repeated | Self::RepeatOf(_))
    }

    /// Q2: whether it tells of an earlier payment, which the read token must then cover.
    pub fn shows_a_payment(self) -> bool {
        self.is_repeat() || self == Self::KeyReused || matches!(self, Self::ExceedsFare(sum) if sum > Amount::ZERO)
    }

    /// U4: the first that have it.
    pub fn rules(self) -> Rules {
        match self {
            Self::Repeated | Self::Forgotten => Rules::FINGERPRINTS,
            Self::RepeatOf(_) | Self::KeyReused | Self::ExceedsFare(_) => Rules::KEYS,
            Self::TooOld | Self::TooManyKeys | Self::Gap => Rules::KEYS,
            Self::Frozen | Self::NotController => Rules::CONTROL,
            _ => Rules::OPERATIONS,
        }
    }
}
