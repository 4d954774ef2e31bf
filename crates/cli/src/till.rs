//! What `refund-service` and `give-back` share: the merchant's key, and all that can prove what became of a fare.

use crate::accounts::{Account, Signer};
use anyhow::Result;
use archive::{Absence, Archive};
use client::gate::{Ledger, Till, Verdict, is_past_grace};
use client::{Client, ReadToken, SavedReceipt};
use protocol::{Address, AttestedPayment, Genesis, OperationId, Transaction, Verified};
use std::sync::Mutex;
use std::time::{Duration, Instant};

const ARCHIVE_PATIENCE: Duration = Duration::from_secs(3);
/// A database that is down must not use up the time of fares that the validators can settle.
const ARCHIVE_REST: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct TillArgs {
    /// The key that signs: a key file, or a demo account such as m0. Without --under, it is the merchant's own
    #[arg(long, value_name = "KEY")]
    till: Signer,
    /// The merchant's account, which the fares were paid to
    #[arg(long, value_name = "ACCOUNT", requires = "under")]
    account: Option<Account>,
    /// The id of the merchant's card or hold for that key
    #[arg(long, value_name = "ID", requires = "account")]
    under: Option<OperationId>,
}

impl TillArgs {
    /// With the merchant's address.
    pub fn open(&self, genesis: &Genesis) -> Result<(Till, Address)> {
        let key = self.till.key(genesis)?;
        let merchant = self.account.map_or(Ok(Address(key.public())), |it| it.address(genesis))?;
        Ok((Till { key, under: self.under }, merchant))
    }
}

/// The validators, and then the archive for a receipt that they have forgotten. Its word that there is none settles nothing.
pub struct WithArchive {
    pub client: Client,
    archive: Option<Archive>,
    rests_until: Mutex<Instant>,
}

impl WithArchive {
    pub fn new(client: Client, archive: Option<Archive>) -> Self {
        Self { client, archive, rests_until: Instant::now().into() }
    }
}

impl Ledger for WithArchive {
    async fn ask(&self, fare: &Transaction) -> Option<Verdict> {
        let verdict = Ledger::ask(&self.client, fare).await;
        let rests_until = || self.rests_until.lock().expect("nothing panics under this lock");
        if verdict.is_some() || !is_past_grace(fare) || Instant::now() < *rests_until() {
            return verdict;
        }
        let (archive, fare) = (self.archive.clone()?, fare.clone());
        let find = move || archive::within(ARCHIVE_PATIENCE, || archived_receipt(&archive, &fare));
        tokio::task::spawn_blocking(find).await.expect("a look-up does not panic").unwrap_or_else(|why| {
            tracing::warn!("the archive could not tell: {why}");
            if let archive::Error::Database(_) = why {
                *rests_until() = Instant::now() + ARCHIVE_REST;
            }
            None
        })
    }

    async fn can_verify(&self) -> bool {
        self.client.can_verify().await
    }

    async fn prove_paid(&self, fare: &Transaction) -> Option<Verified<AttestedPayment>> {
        self.client.prove_paid(fare).await
    }
}

fn archived_receipt(archive: &Archive, fare: &Transaction) -> Result<Option<Verdict>, archive::Error> {
    let found = archive.transfer(fare.id(), Absence::Expired(fare.expiry()), &ReadToken::default())?;
    let Some(found) = found else { return Ok(None) };
    Ok(Some(if let Some(whole) = &found.part_of {
        let (receipt, committees) = archive.operation_receipt(whole)?;
        let saved = SavedReceipt::whole(&receipt, &committees);
        Verdict::OperationReceipt(Box::new((receipt, saved)))
    } else {
        let (receipt, committees) = archive.receipt(&found)?;
        let saved = SavedReceipt::whole(&receipt, &committees);
        Verdict::Receipt(Box::new((receipt, saved)))
    }))
}
