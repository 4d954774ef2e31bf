//! M10: what runs once however often it is signed. Its nonce asks for that, and its bucket keeps its fingerprint.

use crate::codec::read_at_most;
use crate::{AccountAction, AccountOperation, Domain, Hash, Time, Transaction, Transfer};
use borsh::{BorshDeserialize, BorshSerialize};

const ONCE: &[u8; 5] = b"once:";
const SERIAL: &[u8; 5] = b"next:";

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
}

/// The nonce of a transfer or a debit that is refused if the same, with any such nonce and any expiry, was paid before.
pub fn once_only(mut random: [u8; 16]) -> [u8; 16] {
    random[..ONCE.len()].copy_from_slice(ONCE);
    random
}

/// The nonce of an operation that is denied unless its number is above all that have succeeded in its series, whoever signed
/// them. [`AccountOperation::fingerprint`] says what makes a series.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Serial {
    /// The series did not begin earlier. It is denied if its bucket has forgotten anything from this hour on.
    pub since: Hour,
    pub number: u16,
    /// The signer's own.
    pub tag: [u8; 6],
}

impl Serial {
    /// It is denied as repeated before anything else is looked at. By that a client tells rules 6 from rules 5.
    pub const PROBE: u16 = u16::MAX;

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
    /// None unless its nonce is [`once_only`].
    #[inline]
    pub fn fingerprint(&self) -> Option<Fingerprint> {
        let Self { payer, payee, amount, reference, nonce, .. } = self;
        nonce.starts_with(ONCE).then(|| Fingerprint::of(&(0u8, payer, payee, amount, reference), 0))
    }
}

impl AccountOperation {
    /// None unless its nonce is [`once_only`] or a [`Serial`].
    pub fn fingerprint(&self) -> Option<Fingerprint> {
        let Self { account, signer, nonce, action, .. } = self;
        Some(match (action, Serial::of(nonce)) {
            (AccountAction::Debit(debit), _) if nonce.starts_with(ONCE) => {
                Fingerprint::of(&(1u8, account, signer, debit), 0)
            }
            (AccountAction::Debit(debit), Some(serial)) if debit.expected.is_some() => {
                Fingerprint::of(&(2u8, account, debit.authorization), serial.number)
            }
            (AccountAction::Debit(debit), Some(serial)) => {
                let legs = Vec::from_iter(debit.legs.iter().map(|leg| (leg.payee, &leg.reference)));
                Fingerprint::of(&(3u8, account, legs), serial.number)
            }
            (AccountAction::Authorize(terms), Some(serial)) => {
                Fingerprint::of(&(4u8, account, &terms.reference), serial.number)
            }
            _ => return None,
        })
    }
}

impl Transaction {
    pub fn fingerprint(&self) -> Option<Fingerprint> {
        match self {
            Self::Transfer(signed) => signed.transfer.fingerprint(),
            Self::Operation(signed) => signed.operation.fingerprint(),
        }
    }
}

/// Those of the last orders and series that have succeeded in one bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fingerprints {
    /// None from this hour on is forgotten.
    pub whole_since: Hour,
    /// Oldest first, each with the hour of its block.
    #[borsh(deserialize_with = "read_at_most::<{ Fingerprints::MAX }, _>")]
    pub kept: Vec<(Hour, Fingerprint)>,
}

impl Fingerprints {
    pub const MAX: usize = 2048;

    /// Whether its series has come as far.
    pub fn contains(&self, Fingerprint { series, number }: Fingerprint) -> bool {
        self.kept.iter().any(|(_, it)| it.series == series && it.number >= number)
    }

    /// It takes the place of its series' last.
    pub fn push(&mut self, hour: Hour, fingerprint: Fingerprint) {
        self.kept.retain(|(_, it)| it.series != fingerprint.series);
        self.append(&Self { kept: vec![(hour, fingerprint)], ..Self::default() });
    }

    /// The oldest make room.
    pub fn append(&mut self, later: &Self) {
        self.kept.reserve_exact(later.kept.len());
        self.kept.extend(&later.kept);
        let forgotten = self.kept.drain(..self.kept.len().saturating_sub(Self::MAX));
        let ends = forgotten.map(|(hour, _)| Hour(hour.0.saturating_add(1)));
        self.whole_since = ends.fold(self.whole_since.max(later.whole_since), Hour::max);
    }
}
