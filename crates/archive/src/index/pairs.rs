//! Keys with their values, in one buffer: a batch to write, a block of a run, or an answer on a link.

use borsh::BorshSerialize;
use protocol::codec;

/// In place of a value's length: the key is to be deleted, or was not found.
const ABSENT: u32 = u32::MAX;

#[derive(Default)]
pub(crate) struct Pairs(pub Vec<u8>);

pub(crate) type Entry<'a> = (&'a [u8], Option<&'a [u8]>);

#[inline]
fn take_entry<'a>(rest: &mut &'a [u8]) -> Option<Entry<'a>> {
    let mut length = || Some(u32::from_le_bytes(*rest.split_off(..4)?.first_chunk()?));
    let (key, value) = (length()?, length()?);
    let key = rest.split_off(..key as usize)?;
    Some((key, if value == ABSENT { None } else { Some(rest.split_off(..value as usize)?) }))
}

impl Pairs {
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.0.extend((key.len() as u32).to_le_bytes());
        self.0.extend(value.map_or(ABSENT, |it| it.len() as u32).to_le_bytes());
        self.0.extend_from_slice(key);
        self.0.extend_from_slice(value.unwrap_or_default());
    }

    pub fn put(&mut self, key: &[u8], value: &impl BorshSerialize) {
        let length_at = self.0.len() + 4;
        self.push(key, Some(&[]));
        let start = self.0.len();
        codec::encode_onto(&mut self.0, value);
        let length = (self.0.len() - start) as u32;
        self.0[length_at..][..4].copy_from_slice(&length.to_le_bytes());
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || take_entry(&mut rest))
    }

    pub(super) fn starts(&self) -> impl Iterator<Item = usize> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || Some(self.0.len() - rest.len()).filter(|_| take_entry(&mut rest).is_some()))
    }

    #[inline]
    pub(super) fn at(&self, start: usize) -> Entry<'_> {
        take_entry(&mut &self.0[start..]).expect("an entry starts there")
    }

    /// Those that have a value.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.entries().filter_map(|(key, value)| Some((key, value?)))
    }

    pub fn first(&self) -> Option<(&[u8], &[u8])> {
        self.iter().next()
    }
}
