//! `ridgeline refund-service`.

use crate::connection::connected;
use crate::refund_shares::Shares;
use crate::terminal::{Code, Terminal};
use crate::till::{TillArgs, WithArchive, setback};
use anyhow::{Result, ensure};
use archive::Archive;
use client::gate::{Charge, Report, Setback, Settled, Till, paid_to};
use client::{AnyReceipt, Client, Options, ReadToken, SavedReceipt, fresh};
use fleet::Network;
use gateway::Refunds;
use protocol::{Address, Amount, Control, OperationReceipt, Outcome, Receipt, Transaction, Zip215};
use serde::Deserialize;
use serde_json::Value;
use std::sync::Arc;
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(2);
/// Keys that left so lately may pass as present, as they do at a gate.
const LEEWAY: Duration = Duration::from_secs(10);
/// For each signature of a signer command. The gate reports that fare again.
const SIGNER_PATIENCE: Duration = Duration::from_secs(10);
const EXAMPLES: &str = "\
Examples:
  ridgeline refund-service --till m0                             a demo, on this machine only
  ridgeline refund-service --account MERCHANT --under CARD --till till.key \\
    --listen 0.0.0.0:8443 --tls-cert cert.pem --tls-key key.pem";

/// Refund the fares that a merchant's gates report as unused, until SIGTERM or Ctrl-C
///
/// It holds the key, so that no gate does. A gate needs a second token or credential for it, with the scope refund:MERCHANT
/// alone. The service refunds only a fare that is proven paid to the merchant, and only to the account that paid it. It keeps no files, so you
/// can run several. In all else it is a gateway.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, mut_arg("listen", |it| it.default_value("127.0.0.1:8090")))]
#[group(id = "refund-service")]
pub struct Args {
    #[command(flatten)]
    till: TillArgs,
    #[command(flatten)]
    gateway: crate::gateway::Args,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let network = Network::open(&args.gateway.network.dir)?;
    crate::signer_command::set_timeout(SIGNER_PATIENCE);
    let (till, merchant) = args.till.open(network.genesis())?;
    require_signer(&network, &till, merchant)?;
    let archive = args.gateway.archive.clone().map(|it| Archive::new(it, network.genesis().clone()));
    crate::gateway::run_with(args.gateway, terminal, |gateway| {
        let client = network.connector()?.connect(Options::default());
        Ok(gateway.with_refunds(refunds(
            WithArchive::new(network, client, archive, args.till.old_database),
            till,
            merchant,
        )))
    })
}

/// It starts while the network is down, but not with a key that could never refund.
fn require_signer(network: &Network, till: &Till, merchant: Address) -> Result<()> {
    let key = till.key.public();
    let lacks = match till.under {
        Some(card) => format!("{merchant} has no open card {card} for the key of --till"),
        None if key == merchant.0 => return Ok(()),
        None => format!("--till is not the key of {merchant}, so name its card with --under"),
    };
    let may_sign = connected(network, Options::default(), async |client| {
        // A validator may not have heard yet of a card or a key that is new.
        let (mut token, deadline) = (ReadToken::default(), Instant::now() + PATIENCE);
        loop {
            let read = client.balance(merchant, &mut token, PATIENCE).await.ok()?;
            let (records, control) = (read.authorizations(), Control::of(merchant, read.authorizations()));
            let may_sign = match till.under {
                Some(card) => records.iter().any(|it| it.id == card && control.signer_of(merchant, it) == key),
                None => control.key == key,
            };
            if may_sign || Instant::now() > deadline {
                return Some(may_sign);
            }
            tokio::time::sleep(PATIENCE / 10).await;
        }
    })?;
    ensure!(may_sign != Some(false), "{lacks}. See `ridgeline authorizations`");
    Ok(())
}

pub fn refunds(ledger: WithArchive, till: Till, merchant: Address) -> Refunds {
    let service = Arc::new(Service { ledger, till, merchant, shares: Shares::default() });
    Refunds::new(merchant, move |report, reporter| {
        let service = service.clone();
        async move { service.settle(report, &reporter).await }
    })
}

struct Service {
    ledger: WithArchive,
    till: Till,
    merchant: Address,
    shares: Shares,
}

impl Service {
    async fn settle(&self, mut report: Report, reporter: &str) -> Result<Settled, Setback> {
        let network = self.ledger.network.genesis().network;
        if paid_to(self.merchant, &report.fare) == Amount::ZERO {
            return Err(Setback::OtherMerchant(self.merchant));
        }
        let charge = match report.fare.network() == network {
            false => Charge::Unknown,
            true if self.proves_payment(&report).await => Charge::Paid,
            true => report.look_up(&self.ledger).await,
        };
        if charge.costs_nothing() {
            return Ok(charge.into());
        }
        let (till, is_paid) = (&self.till, charge == Charge::Paid);
        match self.card().await? {
            Some((left, period)) => {
                let mut share = self.shares.of(reporter, left, period);
                till.reverse(&self.ledger, network, self.merchant, &report, is_paid, &mut share).await
            }
            None => till.reverse(&self.ledger, network, self.merchant, &report, is_paid, &mut ()).await,
        }
    }

    /// What the service's card has left, and its period. None if there is no such card, and so no limit to share.
    async fn card(&self) -> Result<Option<(Amount, Duration)>, Setback> {
        let Some(id) = self.till.under else { return Ok(None) };
        let read = self.ledger.client.balance(self.merchant, &mut ReadToken::default(), PATIENCE).await;
        let read = read.map_err(|why| setback(why.into()))?;
        let card = read.authorizations().iter().find(|it| it.id == id);
        Ok(card.map(|it| (it.remaining(read.reading.at.header.time), Duration::from_secs(it.period_s.into()))))
    }

    /// The gate may be a thief's, so its proofs count only by the keys that sit now.
    async fn proves_payment(&self, Report { fare, receipt, attested, .. }: &Report) -> bool {
        let client = &self.ledger.client;
        let by_receipt = match (receipt, fare) {
            (Some(file), Transaction::Transfer(_)) => is_paid_by::<Receipt>(file, fare, client).await,
            (Some(file), Transaction::Operation(_)) => is_paid_by::<OperationReceipt>(file, fare, client).await,
            (None, _) => None,
        };
        if by_receipt == Some(true) {
            return true;
        }
        let Some(attested) = attested else { return false };
        let governance = fresh::governance(client, PATIENCE).await;
        governance.is_ok_and(|it| attested.clone().verify(fare, it.directory(), &Zip215).is_ok())
    }
}

/// None if it proves nothing here. Of a receipt whose keys have left, the archive has a copy that does.
async fn is_paid_by<R: AnyReceipt>(file: &Value, fare: &Transaction, client: &Client) -> Option<bool> {
    let mut committees = client.committees().await.ok()?;
    let receipt = SavedReceipt::<R>::deserialize(file).ok()?.verify_knowing(fare.network(), &mut committees).ok()?;
    let (signed, settlement) = (&receipt.anchor().certified.header, R::settled(&receipt));
    let have_left = fresh::history_by_last_word(signed, LEEWAY, client, PATIENCE).await.ok()?.is_some();
    (!have_left && settlement.id == fare.id()).then_some(matches!(settlement.outcome, Outcome::Paid(_)))
}
