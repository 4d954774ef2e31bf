//! P13: giving riders back the money of holds that nobody captured.

use crate::desk::Desk;
use crate::past::PAGE;
use crate::{Authority, Error, Office};
use archive::{Cursor, calendar};
use futures_util::{StreamExt, stream};
use protocol::SecretKey;
use std::cell::RefCell;
use std::collections::BTreeMap;

const AT_ONCE: usize = 64;

impl Office {
    /// Closes the holds that are overdue, and returns how many. Any key may sign. A shard that does not answer fails it, as
    /// does an archive that is behind, but only after all the other holds are closed. It repays liens as far as it can (D9).
    pub async fn release_overdue_holds(&mut self, key: &SecretKey) -> Result<u64, Error> {
        let began = calendar::now();
        let released = self.release_listed(key).await?;
        Desk::without_deadline(self).ask(move |archive, _| Ok(archive.require_blocks_until(began)?)).await?;
        Ok(released + self.release_listed(key).await?)
    }

    async fn release_listed(&mut self, key: &SecretKey) -> Result<u64, Error> {
        let (mut released, mut next, failures) = (0, Some(Cursor::START), RefCell::new(BTreeMap::new()));
        // The list need not wait for what this run has closed.
        let mut first = self.clone();
        while let Some(after) = next {
            let desk = Desk::without_deadline(&mut first);
            let page = desk.ask(move |archive, token| Ok(archive.overdue_holds(after, PAGE, token)?)).await?;
            let directory = self.client.directory().await?;
            let closing = page.items.iter().map(async |hold| {
                let (account, id, mut office) = (hold.account, hold.record.id, first.clone());
                let shard = directory.shard_of(&account);
                if failures.borrow().contains_key(&shard) {
                    return None;
                }
                let closed = match hold.record.is_lien() {
                    true => office.repay(account, hold.record, key).await,
                    false => Desk::without_deadline(&mut office).close(Authority { account, id, key }).await,
                };
                closed.map_err(|why| failures.borrow_mut().insert(shard, why)).ok()?.then_some(office.token)
            });
            for seen in stream::iter(closing).buffer_unordered(AT_ONCE).collect::<Vec<_>>().await.iter().flatten() {
                self.token.merge(seen);
                released += 1;
            }
            next = page.next;
        }
        failures.into_inner().into_values().next().map_or(Ok(released), Err)
    }
}
