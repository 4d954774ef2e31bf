//! M10: orders that were paid from another folder or machine, and that the payer's shard may not know.
//!
//! An order is paid only if somebody answers for all of its past: the user until `--not-before`, an export for each earlier
//! network, the archive as far as it has come, and the ledger for the rest.

use super::{order, unsettled};
use crate::connection::explain;
use crate::gate::Gate;
use crate::terminal::Terminal;
use anyhow::{Context, Result, bail, ensure};
use archive::{Archive, ArchivedTransfer, Cursor, Direction, Freshness, calendar, patiently, within};
use client::{Client, ErrorCode, ReadToken, Submission, Unknown};
use protocol::wire::Refusal;
use protocol::{
    AccountOperation, Address, Amount, Debit, Denial, Leg, NO_AUTHORIZATION, Once, Reference, Rules, Second, Time,
    Transaction,
};
use std::fs;
use std::time::Duration;

const PAGE: u32 = 1_000;

pub const ADVICE: &str = "To make a second payment, give it a --reference of its own, or add --allow-duplicate";
pub const ADVICE_IN_DOUBT: &str = "Name a current archive with --database. Or, if no other folder can have paid it, add \
                                   `--not-before now`";

#[derive(clap::Args, Clone, Copy, Default)]
pub struct NotBefore {
    /// Your word that no other folder paid this order before this time, or `now`. It is needed only where neither the ledger
    /// nor an archive can tell
    #[arg(long, value_name = "TIME", env = "RIDGELINE_NOT_BEFORE", value_parser = time_or_now)]
    not_before: Option<Time>,
}

fn time_or_now(text: &str) -> Result<Time, String> {
    if text == "now" { Ok(Time::NEVER) } else { calendar::parse(text) }
}

/// What the payer's shard says of its orders since some time.
pub enum Memory {
    Whole,
    Partial,
    /// It has rules from before 7, and would pay what it has forgotten. The token has its answer, unless they are rules 4.
    Unchecked(Option<ReadToken>),
}

/// Why the payer's shard has not said.
#[derive(Debug)]
pub struct Unanswered {
    pub code: ErrorCode,
    why: String,
}

impl std::fmt::Display for Unanswered {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.why)
    }
}

impl std::error::Error for Unanswered {}

enum Archived {
    PaidBy(Box<ArchivedTransfer>),
    UnpaidUntil(Time),
}

struct Inquiry<'a> {
    signed: &'a Transaction,
    payee: Address,
    reference: &'a Reference,
    not_before: Time,
    archive: Option<&'a Archive>,
    gate: &'a Gate,
}

/// The time from which the ledger must answer for this order. It fails if the order was paid, unknown to this folder, or may
/// have been at a time that the ledger would not check.
pub fn unpaid_until(
    signed: &Transaction,
    NotBefore { not_before }: NotBefore,
    (archive, gate): (Option<&Archive>, &Gate),
    terminal: &Terminal,
) -> Result<Time> {
    let Some(((payee, reference), once)) = payee_and_reference(signed).zip(signed.once()) else {
        return Ok(Time::NEVER);
    };
    let not_before = if order::can_repeat(signed) { not_before.unwrap_or_default() } else { Time::NEVER };
    if unsettled::earlier(gate, signed, terminal)?.is_some() || unsettled::success_of(gate, signed)?.is_some() {
        return Ok(not_before);
    }
    let (inquiry, began) = (Inquiry { signed, payee, reference, not_before, archive, gate }, calendar::now());
    inquiry.require_unpaid_in_cuts(once)?;
    let searched = match archive
        .map(|it| within(gate.patience / 2, || inquiry.search(it, &ReadToken::default(), Duration::ZERO)))
    {
        Some(Ok(found)) => inquiry.require_unpaid(found)?,
        Some(Err(why)) => {
            terminal.warn(format!("cannot search the archive for an order that its shard has forgotten: {why:#}"));
            Time(0)
        }
        None => Time(0),
    };
    if not_before != Time::NEVER && gate.genesis().rules() < Rules::V7 {
        inquiry.require_ledger_or_archive(began)?;
    }
    Ok(searched.max(not_before))
}

/// It sends a debit that can only be denied.
pub async fn ask_ledger(gate: &Gate, client: &Client, account: Address, since: Second) -> Result<Memory> {
    let (key, legs) =
        (node::key_file::generate(), vec![Leg { payee: account, amount: Amount(1), reference: Reference::default() }]);
    let debit = Debit { authorization: Some(NO_AUTHORIZATION), expected: None, close: false, legs };
    let probe = client::new_operation(gate.genesis().network, account, key.public(), debit.into());
    let probe = AccountOperation { nonce: protocol::once_since(since, probe.nonce), ..probe }.sign(&key);
    match client.submit(probe, gate.patience).await {
        Submission::Denied(Denial::Repeated, _) => Ok(Memory::Whole),
        Submission::Denied(Denial::Forgotten, _) => Ok(Memory::Partial),
        Submission::Unknown(Unknown::Refused(Refusal::NeedsUpgrade)) => Ok(Memory::Unchecked(None)),
        Submission::Unknown(why) => {
            Err(Unanswered { code: client.code_of(why).await, why: explain(why, client).await }.into())
        }
        Submission::Denied(_, receipt) => {
            let mut token = ReadToken::default();
            token.observe_operation(&receipt);
            Ok(Memory::Unchecked(Some(token)))
        }
        ended => {
            bail!("a question to the ledger ended as {}. Check this machine's clock, and run this again", ended.word())
        }
    }
}

/// Of a debit, those of its first leg that pays.
fn payee_and_reference(signed: &Transaction) -> Option<(Address, &Reference)> {
    match signed {
        Transaction::Transfer(it) => Some((it.transfer.payee, &it.transfer.reference)),
        Transaction::Operation(it) => it.operation.paying_legs().next().map(|leg| (leg.payee, &leg.reference)),
    }
}

impl Inquiry<'_> {
    /// D8.
    fn require_unpaid_in_cuts(&self, once: Once) -> Result<()> {
        let (bucket, mut ended) = (self.signed.account().bucket(), self.gate.genesis().time);
        for &network in &self.gate.genesis().continues {
            let doubt = format!(
                "this order may have been paid in the network {network}, so nothing was sent.\nIf it was not, add \
                 --not-before {}",
                calendar::show(self.gate.genesis().time)
            );
            let Some(cut) = super::earlier_network::cut_of(network, &self.gate.network)? else {
                ensure!(
                    self.not_before >= ended,
                    "{doubt}\nOr copy the cut, which this folder lacks, to beside the genesis"
                );
                break;
            };
            let claims = match cut.claims() {
                Err(why) if self.not_before < ended => bail!("{doubt}\nOr mend this: {why:#}"),
                claims => claims.unwrap_or_default(),
            };
            let kept = claims.and_then(|mut it| it.carried.fingerprints.remove(&bucket)).unwrap_or_default();
            ensure!(
                !kept.contains(once),
                "this order was paid before, in the network {network}, so nothing was sent.\n{ADVICE}"
            );
            // One that began before rules 6 kept none of that time, and no export says when it switched.
            let has_all =
                cut.cut.genesis.rules() >= Rules::V6 && !kept.has_forgotten(once.list, Second::of(self.not_before));
            ensure!(self.not_before >= ended || has_all, doubt);
            ended = cut.cut.genesis.time;
        }
        Ok(())
    }

    /// Before rules 7 the ledger answers for nothing, so the archive must reach the present.
    fn require_ledger_or_archive(&self, began: Time) -> Result<()> {
        let (gate, account) = (self.gate, self.signed.account());
        let mark = gate.upgraded_file(account.bucket());
        if mark.exists() {
            return Ok(());
        }
        let memory = gate.connected(async |client| ask_ledger(gate, &client, account, Second::default()).await)?;
        let Memory::Unchecked(token) = memory.context("the order was not sent")? else {
            // Rules are never lowered, and a bucket takes its own along. Without the mark, the next order asks again.
            drop(fs::create_dir_all(mark.with_file_name("")).and_then(|()| fs::write(mark, [])));
            return Ok(());
        };
        let time_left = || gate.patience.saturating_sub(calendar::now().since(began));
        let found = self.archive.context("there is none").and_then(|archive| {
            if token.is_none() {
                patiently(time_left(), || archive.require_blocks_until(began))?;
            }
            within(time_left(), || self.search(archive, &token.unwrap_or_default(), time_left()))
        });
        match found {
            Ok(found) => self.require_unpaid(found).map(drop),
            Err(why) => bail!(
                "another folder may have paid this order, so it was not sent. Until `ridgeline admin upgrade`, only an \
                 archive can tell: {why:#}.\n{ADVICE_IN_DOUBT}"
            ),
        }
    }

    fn require_unpaid(&self, found: Archived) -> Result<Time> {
        match found {
            Archived::UnpaidUntil(time) => Ok(time),
            // A command beside this one may just have paid it from here.
            Archived::PaidBy(_) if unsettled::success_of(self.gate, self.signed)?.is_some() => Ok(Time(0)),
            Archived::PaidBy(row) => {
                let id = row.id();
                self.remember(&row)
                    .with_context(|| format!("this order may have been paid by {id}, so nothing was sent"))?;
                bail!(
                    "the archive shows that this order was paid before, by {id}, so nothing was sent.\nTo get its \
                     receipt:\n  ridgeline lookup {id} {}\n{ADVICE}",
                    self.gate.as_options()
                )
            }
        }
    }

    /// Q2: it is called paid only once it is proven, and in the token.
    fn remember(&self, row: &ArchivedTransfer) -> Result<()> {
        let archive = self.archive.expect("the row is an archive's");
        match &row.part_of {
            Some(whole) => self.gate.remember_receipt(&archive.operation_receipt(whole)?.0),
            None => self.gate.remember_receipt(&archive.receipt(row)?.0),
        }
    }

    fn search(&self, archive: &Archive, token: &ReadToken, patience: Duration) -> Result<Archived> {
        let Self { signed, payee, reference, .. } = *self;
        let (wanted, none) = (order::order_of(signed), ReadToken::default());
        let pays_it = |row: &&ArchivedTransfer| {
            let order = match &row.part_of {
                Some(whole) => order::of_operation(signed.network(), &whole.operation),
                None => order::of_transfer(signed.network(), &row.transfer),
            };
            row.settlement.outcome.is_success() && order == wanted
        };
        // Only the payer's shards matter. The archive goes on meanwhile, so its end is read first, and its gaps last.
        let as_of = archive.freshness_of(signed.account())?.as_of;
        // Either side lists the order, and either may have used its reference a million times. So they take turns.
        let sides = [((signed.account(), Direction::Debit), token), ((payee, Direction::Credit), &none)];
        let mut cursors = [Cursor::END; 2];
        for turn in (0..2).cycle() {
            let (party, token) = sides[turn];
            let ask = || archive.search(party, reference, cursors[turn], PAGE, token);
            let page = if *token == none { ask() } else { patiently(patience, ask) }?;
            if let Some(row) = page.items.iter().find(pays_it) {
                return Ok(Archived::PaidBy(Box::new(row.clone())));
            }
            let Some(next) = page.next else { break };
            cursors[turn] = next;
        }
        let Freshness { whole_since, as_of: afterwards } = archive.freshness_of(signed.account())?;
        if let Some(end) = whole_since.filter(|&end| Some(end) > archive.continued_at() && end > self.not_before) {
            bail!("it has a gap before {}", calendar::show(end));
        }
        // A database that has failed over may have gone back.
        Ok(Archived::UnpaidUntil(as_of.min(afterwards)))
    }
}
