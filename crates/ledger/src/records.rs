//! P15: the authorizations that hang from one page of accounts, in one allocation.
//!
//! An account with records has a **row**: their digest, and where their [packed](crate::packed) bytes end. The rows come
//! first and in the page's order, since its hash needs them all. No address is stored twice: a **slot** is a place in the page.

use crate::Account;
use crate::packed::Packed;
use borsh::BorshSerialize;
use protocol::{Address, Amount, Authorization, Domain, Hash, prefetch};
use smallvec::SmallVec;
use std::io;
use std::ops::Range;
use triomphe::{Arc, ThinArc};

const DIGEST_BYTES: usize = size_of::<Hash>();
const ROW_BYTES: usize = DIGEST_BYTES + size_of::<u32>();

/// A page without records, which a plain fare meets, has only a null pointer.
#[derive(Clone, Default)]
pub(crate) struct Attached(Option<ThinArc<Summary, u8>>);

#[derive(Clone, Copy, Default)]
struct Summary {
    /// A bit for each slot that has a row.
    slots: u32,
    /// In all rows.
    records: u32,
}

/// What a plain transfer cannot spend. With a lien (D9), it may be more than the balance. After a freeze or a change of key
/// (C3, C4) it is all that there can be, so a fare needs no other test.
pub(crate) fn locked_by(account: &Account, records: impl IntoIterator<Item = Authorization>) -> Amount {
    let locks = |it: Authorization| match it.control() {
        Some(control) if !control.allows_transfers(account.address) => u64::MAX.into(),
        _ => Authorization::locked(&[it]),
    };
    let locked: u128 = records.into_iter().map(locks).sum();
    Amount(locked.try_into().unwrap_or(u64::MAX))
}

impl Attached {
    /// Of some slots in rising order, each with its records and their digest. None has no records.
    pub fn of<'a>(rows: impl Iterator<Item = (usize, Hash, Packed<'a>)>) -> Self {
        let rows = SmallVec::<[_; 17]>::from_iter(rows);
        let (mut summary, mut end) = (Summary::default(), rows.len() * ROW_BYTES);
        let mut bytes = SmallVec::<[u8; 2048]>::new();
        for &(slot, digest, packed) in &rows {
            summary = Summary { slots: summary.slots | 1 << slot, records: summary.records + packed.len() as u32 };
            end += packed.0.len();
            bytes.extend_from_slice(&digest.0);
            bytes.extend_from_slice(&(end as u32).to_le_bytes());
        }
        rows.iter().for_each(|(.., packed)| bytes.extend_from_slice(packed.0));
        Self((!rows.is_empty()).then(|| ThinArc::from_header_and_slice(summary, &bytes)))
    }

    /// Fetches some slots' records into the processor's cache. All take a step at a time, so that their misses overlap.
    pub fn prefetch<'a>(all: impl Iterator<Item = (&'a Self, impl Fn() -> Option<usize>)> + Clone) {
        all.clone().filter_map(|(it, _)| it.0.as_ref()).for_each(|it| prefetch::counted(&it.header));
        all.clone().for_each(|(it, _)| prefetch::value(it.rows()));
        all.for_each(|(it, slot)| slot().into_iter().for_each(|slot| prefetch::value(it.get(slot).0)));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    fn summary(&self) -> Summary {
        self.0.as_ref().map_or(Summary::default(), |it| it.header.header)
    }

    fn bytes(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], |it| &it.slice)
    }

    pub fn record_count(&self) -> usize {
        self.summary().records as usize
    }

    fn rows(&self) -> &[[u8; ROW_BYTES]] {
        &self.bytes().as_chunks().0[..self.summary().slots.count_ones() as usize]
    }

    fn row_of(&self, slot: usize) -> Option<usize> {
        let slots = self.summary().slots;
        (slots >> slot & 1 == 1).then(|| (slots & ((1 << slot) - 1)).count_ones() as usize)
    }

    /// Where a row's records are.
    fn span(&self, row: usize) -> Range<usize> {
        let rows = self.rows();
        let end = |row: usize| u32::from_le_bytes(*rows[row].last_chunk().expect("a row ends with it")) as usize;
        row.checked_sub(1).map_or(size_of_val(rows), end)..end(row)
    }

    pub fn get(&self, slot: usize) -> Packed<'_> {
        self.row_of(slot).map_or(Packed::NONE, |row| Packed(&self.bytes()[self.span(row)]))
    }

    /// Of each slot that has records.
    pub fn digests(&self) -> impl ExactSizeIterator<Item = (usize, Hash)> {
        let mut slots = self.summary().slots;
        self.rows().iter().map(move |row| {
            let slot = slots.trailing_zeros() as usize;
            slots &= slots - 1;
            (slot, Hash(*row.first_chunk().expect("a row begins with it")))
        })
    }

    /// As [`Attached::of`] takes them.
    pub fn iter(&self) -> impl Iterator<Item = (usize, Hash, Packed<'_>)> {
        self.digests().enumerate().map(|(row, (slot, digest))| (slot, digest, Packed(&self.bytes()[self.span(row)])))
    }

    pub fn set(&mut self, slot: usize, records: Packed) {
        let digest = Hash::of(Domain::Authorizations, &records);
        let fits = |&row: &usize| self.span(row).len() == records.0.len() && self.get(slot).len() == records.len();
        if let Some((row, span)) = self.row_of(slot).filter(fits).map(|row| (row, self.span(row)))
            && let Some(table) = self.0.as_mut().filter(|it| ThinArc::strong_count(it) == 1)
        {
            return table.with_arc_mut(|table| {
                let bytes = Arc::get_mut(table).expect("it is not shared").slice_mut();
                bytes[row * ROW_BYTES..][..DIGEST_BYTES].copy_from_slice(&digest.0);
                bytes[span].copy_from_slice(records.0);
            });
        }
        let (before, after) = (self.iter().filter(|it| it.0 < slot), self.iter().filter(|it| it.0 > slot));
        *self = Self::of(before.chain((!records.is_empty()).then_some((slot, digest, records))).chain(after));
    }

    /// For an account that joins the page there.
    pub fn open_slot(&mut self, at: usize) {
        if !self.is_empty() {
            *self = Self::of(self.iter().map(|(slot, digest, it)| (slot + usize::from(slot >= at), digest, it)));
        }
    }

    /// For one that leaves it. Its records go too.
    pub fn close_slot(&mut self, at: usize) {
        if !self.is_empty() {
            let others = self.iter().filter(|it| it.0 != at);
            *self = Self::of(others.map(|(slot, digest, it)| (slot - usize::from(slot > at), digest, it)));
        }
    }
}

/// It is encoded as the page's hash covers it: the accounts, and then the address and digest of each that has records.
pub(crate) struct PageWithRecords<'a>(pub &'a [(Address, Amount)], pub &'a Attached);

impl BorshSerialize for PageWithRecords<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let (page, mut digests) = (self.0, self.1.digests());
        (page, digests.len() as u32).serialize(writer)?;
        digests.try_for_each(|(slot, digest)| (page[slot].0, digest).serialize(writer))
    }
}
