//! Which of many feeds are worth asking for again.

use super::{Archive, Cursor};
use crate::Error;
use crate::index::Request;
use crate::index::keys::{Rows, after, key};
use protocol::Address;

/// New rows go to the newest partition, which may have been closed a moment ago.
const NEWEST_PARTITIONS: usize = 3;

impl Archive {
    /// Of each account, whether a movement after that cursor was written lately. It is only a hint: nothing is checked.
    pub fn have_news(&self, feeds: &[(Address, Cursor)]) -> Result<Vec<bool>, Error> {
        self.ask(|view, coverage| {
            let mut found = vec![false; feeds.len()];
            for partition in coverage.catalog.partitions().rev().take(NEWEST_PARTITIONS) {
                let later = feeds.iter().map(|&(account, cursor)| {
                    let movements = key![partition, Rows::Movements, account];
                    after(key![&movements[..], cursor.position()])..after(movements)
                });
                let firsts = view.0.ask(&Request::Firsts(later.collect()))?;
                found.iter_mut().zip(firsts.entries()).for_each(|(has_news, (_, first))| *has_news |= first.is_some());
            }
            Ok(found)
        })
    }
}
