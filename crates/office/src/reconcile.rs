//! I7: the owner tells the ledger of the payments that it has no rows for.

use crate::desk::Desk;
use crate::{Error, Office};
use futures_util::{StreamExt, TryStreamExt, stream};
use protocol::{Address, Import, Imported, SecretKey};

const AT_ONCE: usize = 32;

impl Office {
    /// Writes the rows that the owner's account lacks of these, and moves no money. The ledger then no longer
    /// doubts the account's past.
    pub async fn import(&mut self, account: Address, owner: &SecretKey, entries: &[Imported]) -> Result<(), Error> {
        let send = async |mut office: Office, import: Import| {
            let mut desk = Desk::without_deadline(&mut office);
            let outcome = desk.settle(account, owner, import).await?.outcome;
            if outcome.is_success() { Ok(office.token) } else { Err(Error::of_failure(outcome)) }
        };
        let batches = entries.chunks(Import::MAX_ENTRIES).map(|it| Import { entries: it.to_vec(), is_complete: false });
        let sending = stream::iter(batches).map(|it| send(self.clone(), it)).buffer_unordered(AT_ONCE);
        sending.try_for_each(async |_| Ok(())).await?;
        self.token = send(self.clone(), Import { entries: Vec::new(), is_complete: true }).await?;
        Ok(())
    }
}
