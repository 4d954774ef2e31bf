//! `ridgeline refund` (P18).

use super::{Desk, DeskArgs, refund_file};
use crate::operations::Party;
use crate::pay::earlier_network::Earlier;
use crate::pay::units;
use crate::terminal::{Code, Terminal, grouped};
use anyhow::{Context, Result, ensure};
use archive::{ArchivedTransfer, Location};
use clap::builder::NonEmptyStringValueParser;
use office::{Error, Refunded, Spender, past};
use protocol::{Address, Amount, Fare, OperationId, TransferId};
use std::path::PathBuf;

/// Pay back all or part of a fare, once, and never more than it paid
///
/// The money goes to the fare's account, with the fare's id as its reference. The ledger keeps the sum of a fare's refunds
/// within the fare, for 90 days, whoever sends them. The archive supplies the fare, and any plain payments back that name it.
/// A gate's fare is refunded only once it can open the gate no more, up to 45 s after its tap.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  ridgeline refund FARE --account m0 --under CARD --signer till.key --amount 100 --idempotency-key case-881
  ridgeline refund --file disruption.csv --account m0 --under CARD --signer till.key --idempotency-key storm-31")]
pub struct RefundArgs {
    /// The id of the transfer or the debit
    #[arg(required_unless_present = "file", requires = "amount")]
    fare: Option<TransferId>,
    /// Refund each fare of a CSV file with the columns `fare` and, unless you give --amount, `amount`. It is safe to run again
    #[arg(long, value_name = "FILE", conflicts_with_all = ["fare", "old_database"])]
    file: Option<PathBuf>,
    #[command(flatten)]
    party: Party,
    /// The id of a card of the merchant's, whose key signs, unless the owner does
    #[arg(long, value_name = "ID", requires = "account")]
    under: Option<OperationId>,
    /// Whole minor units. With --file, for the lines that have none
    #[arg(long, value_name = "UNITS", value_parser = units, allow_negative_numbers = true)]
    amount: Option<Amount>,
    /// Your name for this refund, such as its case's number. A fare is refunded once for each
    #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    idempotency_key: String,
    /// For a fare from before a recovery: an archive of the network in which it was paid. Give it again for each later one that has ended
    #[arg(long, value_name = "DATABASE")]
    old_database: Vec<Location>,
    #[command(flatten)]
    desk: DeskArgs,
}

pub fn refund(args: RefundArgs, terminal: &Terminal) -> Result<Code> {
    let desk = Desk::open(args.desk, terminal)?;
    let (account, key) = args.party.open(desk.gate.genesis())?;
    let (by, name) = (Spender { account, under: args.under, key: &key }, &args.idempotency_key);
    if let Some(file) = &args.file {
        return refund_file::run(&desk, by, &refund_file::read(file, args.amount)?, name);
    }
    let (id, amount) = args.fare.zip(args.amount).context("name a fare and its --amount, or a --file")?;
    let old = old_fare(&desk, &args.old_database, account, id)?;
    let show = |it: Refunded| {
        let when = if it.is_new { "" } else { " before, and not again" };
        terminal.result(
            it,
            format!("refunded {}{when}\n  to        {}\n  operation {}", grouped(it.amount.0), it.payee, it.id),
        );
        Ok(Code::Done)
    };
    desk.run(
        async |office| match old {
            Some(fare) => {
                office.catch_up(account).await?;
                office.refund_fare(by, fare, amount, name).await
            }
            None => office.refund(by, id, amount, name).await,
        },
        show,
    )
}

/// With what the earlier networks' ledgers may not know of its refunds. None if those archives do not have it.
fn old_fare(
    desk: &Desk,
    databases: &[Location],
    merchant: Address,
    id: TransferId,
) -> Result<Option<(Fare, Vec<ArchivedTransfer>)>> {
    if databases.is_empty() {
        return Ok(None);
    }
    let networks = Earlier::all(&desk.gate.network)?;
    let named = Vec::from_iter(networks.iter().filter_map(|it| Some((it, it.archive_among(databases).ok()?))));
    ensure!(!named.is_empty(), "--old-database is no archive of a network whose cut this folder has");
    for (earlier, archive) in named {
        let Some(row) = earlier.find(&archive, id)? else { continue };
        let fare = past::fare_of(&row).ok_or(Error::NotItsPayee(merchant))?;
        ensure!(earlier.has_carried_row(&row), "that fare was not carried over, so its payer still has the money");
        let since = Earlier::since(fare.network(), &desk.gate.network, databases)?;
        let refunds: Result<Vec<_>> =
            since.into_iter().map(|(it, archive)| it.refunds_of(archive, merchant, &fare)).collect();
        return Ok(Some((fare, refunds?.concat())));
    }
    Ok(None)
}
