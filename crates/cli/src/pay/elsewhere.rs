//! M2: an order that was paid from another folder or machine. Only an archive remembers those.

use super::{order, unsettled};
use crate::gate::Gate;
use crate::terminal::Terminal;
use anyhow::{Result, bail};
use archive::{Archive, ArchivedTransfer, Cursor, Direction, patiently};
use client::ReadToken;
use protocol::{Reference, Transaction, TransferId};
use std::time::Duration;

/// For the payer's shard, and then for the archive to have come as far. A payment needs no archive, so it is short.
const PATIENCE: Duration = Duration::from_secs(2);
/// Of the payer's newest transfers with the same reference.
const SEARCHED: u32 = 1_000;

/// Fails if the archive shows that this order was paid, unknown to this folder. Without a reference, the same payment
/// from elsewhere is another order.
pub fn require_unpaid(signed: &Transaction, archive: &Archive, gate: &Gate, terminal: &Terminal) -> Result<()> {
    let Some(reference) = reference_of(signed) else { return Ok(()) };
    if unsettled::earlier(gate, signed, terminal)?.is_some() || unsettled::success_of(gate, signed)?.is_some() {
        return Ok(());
    }
    match find(signed, reference, archive, gate) {
        // A command beside this one may just have paid it from here.
        Ok(Some(id)) if unsettled::success_of(gate, signed)?.is_none() => bail!(
            "the archive shows that this order was paid before, by {id}, so nothing was sent.\nTo get its receipt:\n  \
             ridgeline lookup {id} {}\nTo make a second payment, give it a --reference of its own, or add --allow-duplicate",
            gate.as_options()
        ),
        Ok(_) => {}
        Err(why) => terminal.warn(format!("cannot check whether this order was paid from another folder: {why:#}")),
    }
    Ok(())
}

fn reference_of(signed: &Transaction) -> Option<&Reference> {
    let reference = match signed {
        Transaction::Transfer(it) => &it.transfer.reference,
        Transaction::Operation(it) => &it.operation.paying_legs().next()?.reference,
    };
    Some(reference).filter(|it| !it.as_str().is_empty())
}

fn find(signed: &Transaction, reference: &Reference, archive: &Archive, gate: &Gate) -> Result<Option<TransferId>> {
    let (payer, patience, mut token) = (signed.account(), gate.patience.min(PATIENCE), ReadToken::default());
    // If the shard is silent, the archive is taken as it is.
    gate.connected(async |client| drop(client.balance(payer, &mut token, patience).await))?;
    let search = || archive.search((payer, Direction::Debit), reference, Cursor::END, SEARCHED, &token);
    let pays_it = |row: &ArchivedTransfer| {
        let order = match &row.part_of {
            Some(whole) => order::of_operation(signed.network(), &whole.operation),
            None => order::of_transfer(signed.network(), &row.transfer),
        };
        row.settlement.outcome.is_success() && order == order::order_of(signed)
    };
    Ok(patiently(patience, search)?.items.into_iter().find(pays_it).map(|row| row.id()))
}
