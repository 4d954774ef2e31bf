//! M10: what runs once however often it is signed. Its nonce asks for that, and its bucket keeps its fingerprint.

use crate::{
    AccountAction, AccountOperation, Address, Authorization, Debit, Domain, Hash, IdempotencyKey, MAX_LIFETIME,
    Reference, Refund, Time, Transaction, Transfer, TransferId,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;

const ONCE: &[u8; 5] = b"once:";
const ONCE_SINCE: &[u8; 10] = b"once:since";
const SERIAL: &[u8; 5] = b"next:";

/// No authorization has this id, so a debit under it can only be denied.
pub const NO_AUTHORIZATION: TransferId = TransferId([0; 32]);

/// It covers the account and not the network, so it is the same after a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint {
    /// The start of a hash. An order is a series of its own, and has the number 0.
    series: [u8; 12],
    number: u16,
}

impl Fingerprint {
    fn of(series: &impl BorshSerialize, number: u16) -> Self {
        Self { series: *Hash::of(Domain::Fingerprint, series).0.first_chunk().expect("a hash is longer"), number }
    }

    pub(crate) fn is_of_series_of(self, other: Self) -> bool {
        self.series == other.series
    }

    pub(crate) fn covers(self, other: Self) -> bool {
        self.is_of_series_of(other) && self.number >= other.number
    }
}

/// Within a bucket: a kind of fingerprint, and the start of its account's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListId(Kind, [u8; 8]);

/// An account's many orders must not make the ledger forget its few payouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Kind {
    Any,
    Orders,
    Refunds,
    Payouts,
}

impl ListId {
    pub(crate) const SHARED: Self = Self(Kind::Any, [0; 8]);

    fn of(kind: Kind, account: &Address) -> Self {
        Self(kind, *account.0.0.first_chunk().expect("an address is longer"))
    }
}

/// What a nonce asks for: to run only if that list has not had this fingerprint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Once {
    pub list: ListId,
    pub fingerprint: Fingerprint,
    /// The signer answers for the time before this. It does not run if the list has forgotten anything since.
    pub since: Second,
}

impl Once {
    /// I6: whether an order's date says how far its signer has read an archive. Those who date them so cannot read one of rules 8.
    pub fn is_dated_by_archive(self) -> bool {
        ![Second::OF_KEYS, Second::NEVER].contains(&self.since)
    }
}

/// Counted from 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Second(u32);

impl Second {
    /// Nothing from it on is ever forgotten.
    pub const NEVER: Self = Self(u32::MAX);
    /// I6: as an order's date, it asks for as much of the past as keys are kept. To rules 7 that is all of it.
    pub const OF_KEYS: Self = Self(1);

    pub fn of(time: Time) -> Self {
        Self(time.since(Time(0)).as_secs().min(u64::from(Self::NEVER.0) - 1) as u32)
    }

    pub fn time(self) -> Time {
        Time(0) + Duration::from_secs(self.0.into())
    }

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl From<Hour> for Second {
    fn from(hour: Hour) -> Self {
        Self(hour.0.saturating_mul(3600))
    }
}

/// Counted from 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Hour(u32);

impl Hour {
    /// The last that a nonce can hold. Nothing from it on is ever forgotten.
    pub const NEVER: Self = Self(0xff_ffff);

    pub fn of(time: Time) -> Self {
        Self((time.since(Time(0)).as_secs() / 3600).min(u64::from(Self::NEVER.0) - 1) as u32)
    }

    pub(crate) fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// The nonce of a transfer or a debit that is refused if the same, with any such nonce and any expiry, was paid before.
pub fn once_only(mut random: [u8; 16]) -> [u8; 16] {
    random[..ONCE.len()].copy_from_slice(ONCE);
    random
}

/// The same for one that was not paid before `since`. From rules 7 on, it is also refused if the ledger has forgotten any of
/// its account's orders from then on.
pub fn once_since(since: Second, random: [u8; 16]) -> [u8; 16] {
    [&ONCE_SINCE[..], &since.0.to_le_bytes(), &random[14..]].concat().try_into().expect("they have 16 bytes")
}

/// None unless the nonce is [`once_since`].
pub fn since_of(nonce: &[u8; 16]) -> Option<Second> {
    Some(Second(u32::from_le_bytes(*nonce.strip_prefix(ONCE_SINCE)?.first_chunk()?)))
}

fn order_of(account: &Address, nonce: &[u8; 16], terms: &impl BorshSerialize) -> Once {
    let since = since_of(nonce).unwrap_or(Second::NEVER);
    Once { list: ListId::of(Kind::Orders, account), fingerprint: Fingerprint::of(terms, 0), since }
}

/// The nonce of an operation that is denied unless its number is above all that have succeeded in its series, whoever signed
/// them. [`AccountOperation::once`] says what makes a series.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Serial {
    /// The series did not begin earlier. It is denied if its list has forgotten anything from this hour on.
    pub since: Hour,
    pub number: u16,
    /// The signer's own.
    pub tag: [u8; 6],
}

impl Serial {
    /// It is denied as repeated before anything else is looked at. By that a client tells rules 6 from rules 5.
    /// Rules 7 deny it as forgotten if `since` is before the shard kept fingerprints.
    pub const PROBE: u16 = u16::MAX;

    /// By so much, a merchant's shard may be behind the clock of its fare's.
    const SKEW: Duration = Duration::from_secs(300);

    /// P18: no refund of a fare with this expiry is older.
    pub fn start_of_refunds(expiry: Time) -> Time {
        expiry - MAX_LIFETIME - Self::SKEW
    }

    pub fn of(nonce: &[u8; 16]) -> Option<Self> {
        let &[_, _, _, _, _, a, b, c, low, high, tag @ ..] = nonce;
        let (since, number) = (Hour(u32::from_le_bytes([a, b, c, 0])), u16::from_le_bytes([low, high]));
        nonce.starts_with(SERIAL).then_some(Self { since, number, tag })
    }

    pub fn nonce(self) -> [u8; 16] {
        let fields = [&SERIAL[..], &self.since.0.to_le_bytes()[..3], &self.number.to_le_bytes(), &self.tag];
        fields.concat().try_into().expect("they have 16 bytes")
    }
}

impl Transfer {
    /// None unless its nonce is [`once_only`] or [`once_since`].
    #[inline]
    pub fn once(&self) -> Option<Once> {
        let Self { payer, payee, amount, reference, nonce, .. } = self;
        nonce.starts_with(ONCE).then(|| order_of(payer, nonce, &(0u8, payer, payee, amount, reference)))
    }
}

fn refund_of(account: &Address, debit: &Debit, number: u16) -> (Kind, Fingerprint) {
    let legs = Vec::from_iter(debit.legs.iter().map(|leg| (leg.payee, &leg.reference)));
    (Kind::Refunds, Fingerprint::of(&(3u8, account, legs), number))
}

fn hold_of(account: &Address, reference: &Reference, number: u16) -> (Kind, Fingerprint) {
    (Kind::Payouts, Fingerprint::of(&(4u8, account, reference), number))
}

impl Refund {
    /// I6: what that number of its fare's refunds would have asked for before rules 8.
    pub fn series(&self, merchant: Address, number: u16) -> Once {
        let (kind, fingerprint) = refund_of(&merchant, &self.debit, number);
        let since = Second::of(Serial::start_of_refunds(self.fare.expiry()));
        Once { list: ListId::of(kind, &merchant), fingerprint, since }
    }
}

impl AccountOperation {
    /// None unless its nonce is [`once_only`], [`once_since`] or a [`Serial`].
    pub fn once(&self) -> Option<Once> {
        let Self { account, signer, nonce, action, .. } = self;
        if let AccountAction::Debit(debit) = action
            && nonce.starts_with(ONCE)
        {
            return Some(order_of(account, nonce, &(1u8, account, signer, debit)));
        }
        let Serial { since, number, .. } = Serial::of(nonce)?;
        let (kind, fingerprint) = match action {
            AccountAction::Debit(debit) if debit.expected.is_some() => {
                (Kind::Payouts, Fingerprint::of(&(2u8, account, debit.authorization), number))
            }
            AccountAction::Debit(debit) => refund_of(account, debit, number),
            AccountAction::Authorize(terms) => hold_of(account, &terms.reference, number),
            _ => return None,
        };
        Some(Once { list: ListId::of(kind, account), fingerprint, since: since.into() })
    }

    /// I6: the fingerprints that the same would have left before rules 8, in an account with these `records`. That of its own
    /// signer comes first.
    pub fn earlier_forms(&self, records: &[Authorization]) -> Vec<Once> {
        let Self { account, signer, action, .. } = self;
        let Some(debit) = action.debit() else {
            let holds = action.terms().map(|terms| hold_of(account, &terms.reference, 0));
            let once =
                |(kind, fingerprint)| Once { list: ListId::of(kind, account), fingerprint, since: Second::NEVER };
            return Vec::from_iter(holds.map(once));
        };
        let mut forms = vec![order_of(account, &[0; 16], &(1u8, account, signer, debit))];
        // It is the order that any signer could have paid, if it has that order's key.
        let plain = Debit { close: false, expected: None, ..debit.clone() };
        if plain == *debit || action.idempotency().is_some_and(|it| it.key == IdempotencyKey::of_order(&plain)) {
            for (key, authorization) in records.iter().map(|it| (it.key, Some(it.id))).chain([(account.0, None)]) {
                let debit = Debit { authorization, ..plain.clone() };
                forms.push(order_of(account, &[0; 16], &(1u8, account, key, debit)));
            }
            if let [leg] = &debit.legs[..] {
                forms.push(order_of(account, &[0; 16], &(0u8, account, leg)));
            }
        }
        forms
    }

    /// Whether it only asks if the ledger has all the account's orders [since](once_since) some time. Any key may sign that.
    /// Rules 7 deny it as repeated if so, and otherwise as forgotten. Earlier rules deny it as not authorized.
    pub fn is_probe_of_orders(&self) -> bool {
        let is_under_nothing =
            matches!(&self.action, AccountAction::Debit(it) if it.authorization == Some(NO_AUTHORIZATION));
        is_under_nothing && since_of(&self.nonce).is_some()
    }
}

impl Transaction {
    pub fn once(&self) -> Option<Once> {
        match self {
            Self::Transfer(signed) => signed.transfer.once(),
            Self::Operation(signed) => signed.operation.once(),
        }
    }

    pub fn fingerprint(&self) -> Option<Fingerprint> {
        self.once().map(|it| it.fingerprint)
    }
}
