//! M10: orders that were paid from another folder or machine, and that the payer's shard may not know.

use super::{order, unsettled};
use crate::gate::Gate;
use crate::terminal::Terminal;
use anyhow::{Result, bail};
use archive::{Archive, ArchivedTransfer, Cursor, Direction};
use client::ReadToken;
use protocol::{Fingerprint, NetworkId, Reference, Transaction, TransferId};

const PAGE: u32 = 1_000;

pub const ADVICE: &str = "To make a second payment, give it a --reference of its own, or add --allow-duplicate";

/// Fails if the archive or an earlier network's cut shows that this order was paid, unknown to this folder.
pub fn require_unpaid(signed: &Transaction, archive: Option<&Archive>, gate: &Gate, terminal: &Terminal) -> Result<()> {
    let Some((reference, fingerprint)) = reference_of(signed).zip(signed.fingerprint()) else { return Ok(()) };
    if unsettled::earlier(gate, signed, terminal)?.is_some() || unsettled::success_of(gate, signed)?.is_some() {
        return Ok(());
    }
    if let Some(network) = find_in_cuts(signed, fingerprint, gate, terminal)? {
        bail!("this order was paid before, in the network {network}, so nothing was sent.\n{ADVICE}");
    }
    match archive.map_or(Ok(None), |it| find_in_archive(signed, reference, it)) {
        // A command beside this one may just have paid it from here.
        Ok(Some(id)) if unsettled::success_of(gate, signed)?.is_none() => bail!(
            "the archive shows that this order was paid before, by {id}, so nothing was sent.\nTo get its receipt:\n  \
             ridgeline lookup {id} {}\n{ADVICE}",
            gate.as_options()
        ),
        Ok(_) => {}
        Err(why) => {
            terminal.warn(format!("cannot search the archive for an order that its shard has forgotten: {why:#}"))
        }
    }
    Ok(())
}

fn reference_of(signed: &Transaction) -> Option<&Reference> {
    match signed {
        Transaction::Transfer(it) => Some(&it.transfer.reference),
        Transaction::Operation(it) => it.operation.paying_legs().next().map(|leg| &leg.reference),
    }
}

/// D8.
fn find_in_cuts(
    signed: &Transaction,
    fingerprint: Fingerprint,
    gate: &Gate,
    terminal: &Terminal,
) -> Result<Option<NetworkId>> {
    for &network in &gate.genesis().continues {
        let Some(kept) = super::earlier_network::cut_of(network, &gate.network)? else {
            terminal.warn(format!(
                "this folder lacks the cut of the network {network}, so only --state can show an order that was paid there"
            ));
            break;
        };
        let kept = kept.claims()?.and_then(|mut it| it.carried.fingerprints.remove(&signed.account().bucket()));
        if kept.is_some_and(|it| it.contains(fingerprint)) {
            return Ok(Some(network));
        }
    }
    Ok(None)
}

/// None proves nothing.
fn find_in_archive(signed: &Transaction, reference: &Reference, archive: &Archive) -> Result<Option<TransferId>> {
    let (party, wanted) = ((signed.account(), Direction::Debit), order::order_of(signed));
    let pays_it = |row: &&ArchivedTransfer| {
        let order = match &row.part_of {
            Some(whole) => order::of_operation(signed.network(), &whole.operation),
            None => order::of_transfer(signed.network(), &row.transfer),
        };
        row.settlement.outcome.is_success() && order == wanted
    };
    let (mut next, mut whole_since) = (Some(Cursor::END), None);
    while let Some(before) = next {
        let page = archive.search(party, reference, before, PAGE, &ReadToken::default())?;
        if let Some(row) = page.items.iter().find(pays_it) {
            return Ok(Some(row.id()));
        }
        (next, whole_since) = (page.next, page.freshness.whole_since);
    }
    if let Some(end) = whole_since.filter(|&end| Some(end) > archive.continued_at()) {
        bail!("it has a gap before {}", archive::calendar::show(end));
    }
    Ok(None)
}
