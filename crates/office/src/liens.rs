//! D9: passing on to its creditor what a lien has reserved.

use crate::{Authority, Error, Office};
use client::ReadToken;
use futures_util::{StreamExt, TryStreamExt, stream};
use protocol::{Address, Authorization, Reference, SecretKey};
use std::collections::BTreeSet;
use std::time::Duration;

const AT_ONCE: usize = 64;
/// Few payees have a lien, so a payee's shard that is down must not hold a job up for long.
const PATIENCE: Duration = Duration::from_secs(10);

impl Office {
    /// Repays the liens of those who were just paid. Any key may sign. If it fails, the money stays reserved until
    /// [`Office::release_overdue_holds`] comes to it.
    pub async fn repay_liens(&mut self, payees: impl IntoIterator<Item = Address>, key: &SecretKey) {
        if self.archive.continued_at().is_some() {
            let _ = self.try_repay_liens(BTreeSet::from_iter(payees), key).await;
        }
    }

    async fn try_repay_liens(&mut self, payees: BTreeSet<Address>, key: &SecretKey) -> Result<(), Error> {
        // A lien is there from the opening, so any reading shows it.
        let reads = stream::iter(payees).map(async |payee| {
            let read = self.client.balance(payee, &mut ReadToken::default(), self.patience.min(PATIENCE)).await?;
            Ok::<_, Error>(Vec::from_iter(
                read.authorizations().iter().filter(|it| it.is_lien()).map(|&it| (payee, it)),
            ))
        });
        for (payee, lien) in reads.buffer_unordered(AT_ONCE).try_concat().await? {
            self.repay(payee, lien, key).await?;
        }
        Ok(())
    }

    /// As far as its account can. Says whether this call has repaid the last of it.
    pub(crate) async fn repay(
        &mut self,
        account: Address,
        lien: Authorization,
        key: &SecretKey,
    ) -> Result<bool, Error> {
        let (under, creditor) = (Authority { account, id: lien.id, key }, lien.creditor(account));
        let repaid = self.debit_up_to(under, creditor, lien.limit, &Reference::default(), &[]).await?;
        Ok(repaid.debited.0 > 0 && repaid.outstanding.0 == 0)
    }
}
