//! M2: an order that was paid from another folder or machine. Only an archive remembers those.

use super::{order, unsettled};
use crate::gate::Gate;
use crate::terminal::Terminal;
use anyhow::{Result, bail, ensure};
use archive::{Archive, ArchivedTransfer, Cursor, Direction, Freshness, calendar, patiently};
use client::ReadToken;
use protocol::{Address, Reference, Time, Transaction, TransferId};
use std::time::{Duration, Instant};

/// For the payer's shard, and then for the archive to have come as far. A payment needs no archive, so it is short.
const PATIENCE: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(20);
const PAGE: u32 = 1_000;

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

/// None only if the archive is whole, and has all that the payer's shard had made final when this began.
fn find(signed: &Transaction, reference: &Reference, archive: &Archive, gate: &Gate) -> Result<Option<TransferId>> {
    let (payer, patience, token) = (signed.account(), gate.patience.min(PATIENCE), ReadToken::default());
    let began = calendar::now();
    // A reading may be a block behind the last receipt, and this machine's clock may be slow. So the later one counts.
    let read = gate.connected(async |client| client.balance(payer, &mut token.clone(), patience).await)?;
    let until = read.map_or(began, |it| began.max(it.reading.at.header.time));
    let freshness = await_blocks(archive, payer, until, patience)?;

    let wanted = order::order_of(signed);
    let pays_it = |row: &&ArchivedTransfer| {
        let order = match &row.part_of {
            Some(whole) => order::of_operation(signed.network(), &whole.operation),
            None => order::of_transfer(signed.network(), &row.transfer),
        };
        row.settlement.outcome.is_success() && order == wanted
    };
    let mut next = Some(Cursor::END);
    while let Some(before) = next {
        let page = patiently(patience, || archive.search((payer, Direction::Debit), reference, before, PAGE, &token))?;
        if let Some(row) = page.items.iter().find(pays_it) {
            return Ok(Some(row.id()));
        }
        next = page.next;
    }
    if let Some(end) = freshness.whole_since.filter(|&it| it > gate.genesis().time) {
        bail!("the archive has a gap before {}", calendar::show(end));
    }
    ensure!(freshness.as_of >= until, "the archive has come only as far as {}", calendar::show(freshness.as_of));
    Ok(None)
}

/// Waits for the archive to have the payer's blocks `until` then, and says how far it has come.
fn await_blocks(archive: &Archive, payer: Address, until: Time, patience: Duration) -> Result<Freshness> {
    let began = Instant::now();
    loop {
        let left = patience.saturating_sub(began.elapsed());
        let freshness = patiently(patience, || archive.freshness_of(payer))?;
        if freshness.as_of >= until || left.is_zero() {
            return Ok(freshness);
        }
        std::thread::sleep(PAUSE.min(left));
    }
}
