//! What `refund-service` and `give-back` share: the merchant's key, and all that can prove what became of a fare.

use crate::accounts::{Account, Signer};
use crate::pay::earlier_network::{Earlier, Fate, SentCredit};
use anyhow::{Result, ensure};
use archive::{Absence, Archive, Location};
use client::gate::{Ledger, Setback, Till, Verdict, is_past_grace};
use client::{Client, ErrorCode, ReadToken, SavedReceipt, Unknown};
use fleet::Network;
use office::{Office, past};
use protocol::wire::Refusal;
use protocol::{
    Address, AttestedPayment, EarlierRefunds, Fare, Genesis, NetworkId, OperationId, Rules, Transaction, Verified,
};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const ARCHIVE_PATIENCE: Duration = Duration::from_secs(3);
/// A database that is down must not use up the time of fares that the validators can settle.
const ARCHIVE_REST: Duration = Duration::from_secs(10);
const REFUND_PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct TillArgs {
    /// The key that signs: a key file, or a demo account such as m0. Without --under, it is the merchant's own
    #[arg(long, value_name = "KEY")]
    till: Signer,
    /// The merchant's account, which the fares were paid to [default: that of --till]
    #[arg(long, value_name = "ACCOUNT")]
    account: Option<Account>,
    /// The id of the merchant's card or hold for that key
    #[arg(long, value_name = "ID", requires = "account")]
    under: Option<OperationId>,
    /// After a recovery, an archive of the old network, for its fares. Give this once for each such network
    #[arg(long, value_name = "DATABASE")]
    pub old_database: Vec<Location>,
}

impl TillArgs {
    /// With the merchant's address.
    pub fn open(&self, genesis: &Genesis) -> Result<(Till, Address)> {
        let (merchant, key) = self.till.open(self.account, genesis)?;
        Ok((Till { key, under: self.under }, merchant))
    }
}

/// The validators, and then the archive for a fare that they have forgotten.
pub struct WithArchive {
    pub network: Network,
    pub client: Client,
    /// For a command, which tells what it has paid back. It then asks for a refund's receipt until that expires, since the next
    /// attempt would be a repeat, and adds each receipt to this token (Q2).
    pub seen: Option<Arc<Mutex<ReadToken>>>,
    archive: Option<Archive>,
    old_databases: Vec<Location>,
    rests_until: Mutex<Instant>,
}

impl WithArchive {
    pub fn new(network: Network, client: Client, archive: Option<Archive>, old_databases: Vec<Location>) -> Self {
        Self { network, client, seen: None, archive, old_databases, rests_until: Instant::now().into() }
    }

    /// `question` is given the network `old` and each later one that has ended, with its archive. The oldest's answer is first.
    async fn ask_old_archives<T: Send + 'static>(
        &self,
        old: NetworkId,
        question: impl Fn(Earlier, Archive) -> Result<T> + Send + 'static,
    ) -> Result<Vec<T>, Setback> {
        if self.old_databases.is_empty() {
            return Err(Setback::OtherNetwork);
        }
        let (network, databases) = (self.network.clone(), self.old_databases.clone());
        let answer = move |(earlier, archive)| question(earlier, archive);
        blocking(move || Earlier::since(old, &network, &databases)?.into_iter().map(answer).collect()).await
    }

    /// None if the archive cannot tell. Within that, none if it has every block that could hold the fare, and none does.
    async fn look_up(&self, fare: &Transaction) -> Option<Option<Verdict>> {
        let rests_until = || self.rests_until.lock().expect("nothing panics under this lock");
        let (archive, fare) = (self.archive.clone().filter(|_| Instant::now() >= *rests_until())?, fare.clone());
        let find = move || archive::within(ARCHIVE_PATIENCE, || archived_receipt(&archive, &fare));
        let found = tokio::task::spawn_blocking(find).await.expect("a look-up does not panic");
        let warn = |why: &archive::Error| {
            tracing::warn!("the archive could not tell: {why}");
            if let archive::Error::Database(_) = why {
                *rests_until() = Instant::now() + ARCHIVE_REST;
            }
        };
        found.inspect_err(warn).ok()
    }
}

impl Ledger for WithArchive {
    async fn ask(&self, fare: &Transaction) -> Option<Verdict> {
        let is_refund = matches!(fare, Transaction::Operation(it) if it.operation.action.refund().is_some());
        let mut verdict = Ledger::ask(&self.client, fare).await;
        while verdict.is_none() && self.seen.is_some() && is_refund && archive::calendar::now() < fare.expiry() {
            tokio::time::sleep(REFUND_PAUSE).await;
            verdict = Ledger::ask(&self.client, fare).await;
        }
        if let (Some(seen), Some(Verdict::OperationReceipt(proven))) = (&self.seen, &verdict) {
            let mut token = ReadToken::default();
            self.client.observe(&proven.0, &mut token, ARCHIVE_PATIENCE).await.ok()?;
            seen.lock().expect("nothing panics under this lock").merge(&token);
        }
        if verdict.is_some() || !is_past_grace(fare) {
            return verdict;
        }
        self.look_up(fare).await?
    }

    async fn is_absent(&self, fare: &Transaction) -> bool {
        matches!(self.look_up(fare).await, Some(None))
    }

    async fn can_verify(&self) -> bool {
        self.client.can_verify().await
    }

    async fn prove_paid(&self, fare: &Transaction) -> Option<Verified<AttestedPayment>> {
        self.client.prove_paid(fare).await
    }

    async fn earlier_refunds(&self, merchant: Address, fare: &Fare) -> Result<Option<EarlierRefunds>, Setback> {
        let mut refunds = Vec::new();
        if fare.network() != self.network.genesis().network {
            let old = fare.clone();
            let list = move |earlier: Earlier, archive| earlier.refunds_of(archive, merchant, &old);
            refunds.extend(self.ask_old_archives(fare.network(), list).await?.concat());
        }
        if let Some(archive) = self.archive.clone() {
            let (client, network, token) = (self.client.clone(), self.network.genesis().network, ReadToken::default());
            let mut office = Office { client, archive, network, patience: ARCHIVE_PATIENCE, token };
            office.catch_up(merchant).await.map_err(setback)?;
            refunds.extend(office.paid_back(merchant, fare).await.map_err(setback)?);
        } else if self.network.genesis().rules() < Rules::KEYS {
            return Ok(None);
        }
        Ok(Some(past::earlier_of(&refunds)))
    }

    async fn captures(&self, hold: &Transaction, seen: ReadToken) -> Result<Option<Vec<Fare>>, Setback> {
        let Some(archive) = self.archive.clone() else { return Ok(None) };
        let (asked, old) = (hold.clone(), hold.clone());
        let list = move || past::patiently(ARCHIVE_PATIENCE, || past::captures_of(&archive, &asked, &seen));
        let here = tokio::task::spawn_blocking(list).await.expect("a question does not panic");
        let mut captures = here.map_err(setback)?.ok_or(Setback::Unknown)?;
        if hold.network() != self.network.genesis().network {
            let list = move |earlier: Earlier, archive| earlier.captures_of(&archive, &old);
            captures.extend(self.ask_old_archives(hold.network(), list).await?.concat());
        }
        Ok(Some(captures))
    }

    async fn was_carried_over(&self, merchant: Address, fare: &Fare) -> Result<bool, Setback> {
        let fare = fare.clone();
        let asking = self.ask_old_archives(fare.network(), move |earlier, archive| {
            if earlier.genesis().network != fare.network() {
                return Ok(true);
            }
            let (id, payer, amount) = (fare.id(), fare.payer(), fare.share_of(merchant));
            let row = match earlier.fate_of(&archive, id, payer, fare.expiry())? {
                Fate::Archived(row) => past::prove(&archive, &row).map(|_| row)?,
                Fate::InTail(row) => row,
                Fate::NeverExecuted => return Ok(false),
                Fate::NotCounted => {
                    let sent = SentCredit { id, payer, payee: merchant, amount, route: None };
                    return require_not_kept(&earlier, &sent).map(|()| false);
                }
            };
            if past::fare_of(&row).is_none() || earlier.has_carried_row(&row) {
                return Ok(past::fare_of(&row).is_some());
            }
            let first_leg = Some(SentCredit::from(&row)).filter(|it| (it.payee, it.amount) == (merchant, amount));
            let sent = first_leg.unwrap_or(SentCredit { id, payer, payee: merchant, amount, route: None });
            require_not_kept(&earlier, &sent).map(|()| false)
        });
        Ok(asking.await?[0])
    }
}

/// An archive that is down or behind, like a shard that is, takes only time.
pub fn setback(why: office::Error) -> Setback {
    match why {
        office::Error::Unknown(Unknown::Refused(Refusal::Lacks(_) | Refusal::Withheld { .. })) => Setback::Refused,
        office::Error::Unknown(_) => Setback::Unknown,
        _ if matches!(why.code(), ErrorCode::Behind | ErrorCode::ArchiveDown) => Setback::Behind(why.to_string()),
        _ => Setback::Archive(why.to_string()),
    }
}

fn require_not_kept(earlier: &Earlier, sent: &SentCredit) -> Result<()> {
    ensure!(!earlier.may_have_kept(sent), "the export lists a credit like it, whose debit is lost. Settle that debt");
    Ok(())
}

async fn blocking<T: Send + 'static>(question: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T, Setback> {
    let answer = tokio::task::spawn_blocking(question).await.expect("a question does not panic");
    answer.map_err(|why| Setback::Archive(format!("{why:#}")))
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
