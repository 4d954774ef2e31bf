//! The index as of one moment. Every question is put together from the three requests here, wherever its reader runs.

use super::Pairs;
use super::keys::{Key, after};
use crate::Error;
use crate::files::FileName;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::codec;
use std::ops::Range;
use std::sync::Arc;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Request {
    /// An entry for each range: its first pair, or one without a value.
    Firsts(Vec<Range<Key>>),
    /// The pairs of one range after another, up to a limit for them all.
    Scan { ranges: Vec<Range<Key>>, is_backward: bool, limit: u32 },
    /// Checked bytes of a history file, as one value.
    Read { file: FileName, start: u64, length: u64 },
}

pub(crate) trait Source: Send + Sync {
    fn ask(&self, request: &Request) -> Result<Pairs, Error>;
}

#[derive(Clone)]
pub(crate) struct View(pub Arc<dyn Source>);

/// The keys that begin with this one.
pub(crate) fn under(prefix: Key) -> Range<Key> {
    prefix.clone()..after(prefix)
}

impl View {
    pub fn get<T: BorshDeserialize>(&self, key: Key) -> Result<Option<T>, Error> {
        Ok(self.get_all(vec![key])?.first().map(|(_, value)| codec::decode(value)).transpose()?)
    }

    /// An entry for each key, which may have no value.
    pub fn get_all(&self, keys: Vec<Key>) -> Result<Pairs, Error> {
        let ranges = Vec::from_iter(keys.into_iter().map(|key| key.clone()..[key, vec![0]].concat()));
        if ranges.is_empty() { Ok(Pairs::default()) } else { self.0.ask(&Request::Firsts(ranges)) }
    }

    pub fn scan(&self, ranges: Vec<Range<Key>>, is_backward: bool, limit: u32) -> Result<Pairs, Error> {
        if ranges.is_empty() || limit == 0 {
            return Ok(Pairs::default());
        }
        self.0.ask(&Request::Scan { ranges, is_backward, limit })
    }

    pub fn all(&self, range: Range<Key>) -> Result<Pairs, Error> {
        self.scan(vec![range], false, u32::MAX)
    }

    pub fn first(&self, range: Range<Key>) -> Result<Pairs, Error> {
        self.scan(vec![range], false, 1)
    }

    pub fn read(&self, file: FileName, start: u64, length: usize) -> Result<bytes::Bytes, Error> {
        let pairs = self.0.ask(&Request::Read { file, start, length: length as u64 })?;
        Ok(pairs.first().map_or(Vec::new(), |(_, bytes)| bytes.into()).into())
    }

    pub fn last(&self, range: Range<Key>) -> Result<Pairs, Error> {
        self.scan(vec![range], true, 1)
    }
}

/// The next pairs of a long range, which is then what is left.
pub(crate) fn next_page(view: &View, range: &mut Range<Key>, limit: u32) -> Result<Pairs, Error> {
    let pairs = view.scan(vec![range.clone()], false, limit)?;
    range.start = match pairs.iter().nth(limit as usize - 1) {
        Some((last, _)) => [last, &[0]].concat(),
        None => range.end.clone(),
    };
    Ok(pairs)
}
