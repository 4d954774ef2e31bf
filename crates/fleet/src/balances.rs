//! The opening balances: read from a file of addresses and amounts, or derived.

use crate::create::now;
use crate::progress::Meter;
use crate::{Completeness, Cut, Derived, DerivedCard, Export, OnProgress, Progress, Step};
use anyhow::{Context, Result, anyhow, bail, ensure};
use input::{Doubt, Layout, Table};
use ledger::opening::Carried;
use protocol::{Address, Amount, Placement, gist};
use rayon::prelude::*;
use std::fs::File;
use std::io;
use std::path::Path;

const DERIVED_AT_ONCE: usize = 16_384;
const LINES_AT_ONCE: usize = 262_144;
const MISTAKES_SHOWN: usize = 10;
const LAYOUT: Layout<2> = Layout {
    columns: ["address", "balance"],
    numbers: &["balance"],
    optional: &[],
    is_data: &|cell| cell.to_ascii_lowercase().contains("toll1"),
};

/// Distinct accounts, none of them empty, whose total fits in 64 bits (M1).
pub(crate) struct Balances {
    /// Sorted into shards batch by batch, by whichever thread made the batch.
    batches: Vec<Vec<Vec<(Address, Amount)>>>,
    /// By shard.
    pub authorized: Vec<ledger::Authorized>,
    /// Of the export that they come from, as is the next.
    pub cut: Option<Cut>,
    pub carried: Carried,
}

impl Balances {
    pub fn derive(wallets: u64, merchants: u64, shards: usize, progress: OnProgress) -> Result<Self> {
        let worth = |count, kind: Derived| u128::from(count) * u128::from(kind.opening_balance().0);
        let supply = worth(wallets, Derived::Wallet(0)) + worth(merchants, Derived::Merchant(0));
        ensure!(supply > 0, "a network needs at least one wallet or merchant");
        ensure!(u64::try_from(supply).is_ok(), "so many accounts would hold more money than fits in 64 bits");

        let count = wallets + merchants;
        let meter = Meter::start(Step::DerivingKeys, count, progress);
        let account = |index: u64| {
            let account = index.checked_sub(wallets).map_or(Derived::Wallet(index), Derived::Merchant);
            (account.address(), account.opening_balance())
        };
        let starts: Vec<_> = (0..count).step_by(DERIVED_AT_ONCE).collect();
        let batches = starts.into_par_iter().map(|start| {
            let end = count.min(start + DERIVED_AT_ONCE as u64);
            let batch = by_shard((start..end).map(account), shards);
            meter.add(end - start);
            batch
        });
        Ok(Self {
            batches: batches.collect(),
            authorized: vec![Vec::new(); shards],
            cut: None,
            carried: Carried::default(),
        })
    }

    pub fn with_cards(mut self) -> Self {
        let card = |(address, _)| (address, vec![DerivedCard(address).record()]);
        for shard in 0..self.authorized.len() {
            self.authorized[shard] = self.of_shard(shard).into_par_iter().map(card).collect();
        }
        self
    }

    /// From a table of addresses and balances, or from an export.
    pub fn read(path: &Path, total: Option<u64>, shards: usize, progress: OnProgress) -> Result<Self> {
        let ((rows, doubt), authorized, cut, carried) = match Export::folder_of(path) {
            None => (read_table(path, progress)?, Vec::new(), None, Carried::default()),
            Some(folder) => {
                let mut export = Export::read(&folder, progress)?;
                let (carried, Export { cut, balances, records, .. }) = (export.take_carried(now()?), export);
                ensure!(
                    cut.completeness != Completeness::BaseOnly,
                    "{} lists debts that nobody bears. Export again, and say who does with --shortfalls-from",
                    path.display()
                );
                ((balances, None), records.authorized, Some(cut), carried)
            }
        };
        let checked = input::check_total(rows.iter().map(|(_, balance)| balance.0).sum(), total, doubt.as_ref());
        checked.map_err(|why| anyhow!("{} cannot be used as opening balances: {why}", path.display()))?;
        let batches = rows.par_chunks(LINES_AT_ONCE).map(|rows| by_shard(rows.iter().copied(), shards)).collect();
        Ok(Self { batches, authorized: by_shard(authorized.into_iter(), shards), cut, carried })
    }

    pub fn count(&self) -> usize {
        self.batches.iter().flatten().map(Vec::len).sum()
    }

    pub fn of_shard(&self, shard: usize) -> Vec<(Address, Amount)> {
        self.batches.iter().map(|batch| batch[shard].as_slice()).collect::<Vec<_>>().concat()
    }
}

type Listed = Vec<(Address, Amount)>;

/// In order of key. Every row is read, or the file is refused by its lines. An empty account needs no opening: its first
/// credit creates it.
pub(crate) fn read_table(path: &Path, progress: OnProgress) -> Result<(Listed, Option<Doubt>)> {
    let (mut rows, mut mistakes, doubt) = read_rows(path, progress)?;
    let mut supply = Amount::ZERO;
    for row in &rows {
        let Some(sum) = supply.checked_add(row.balance) else {
            mistakes.push((row.line, format!("with this line the total passes {}, the most there can be", u64::MAX)));
            break;
        };
        supply = sum;
    }
    rows.par_sort_unstable_by_key(|row| (row.address, row.line));
    for pair in rows.windows(2).filter(|pair| pair[0].address == pair[1].address) {
        let why = format!("{} is already on line {}; list each account once", pair[1].address, pair[0].line);
        mistakes.push((pair[1].line, why));
    }
    if !mistakes.is_empty() {
        bail!("{} cannot be used as opening balances:{}", path.display(), list(mistakes));
    }
    ensure!(!rows.is_empty(), "{} lists no account; each line should be `address,balance`", path.display());
    let listed = rows.len();
    rows.retain(|row| row.balance > Amount::ZERO);
    ensure!(!rows.is_empty(), "every balance in {} is zero, and a network needs some money", path.display());
    if let empty @ 1.. = (listed - rows.len()) as u64 {
        progress(Progress { step: Step::LeavingOutEmptyAccounts, done: empty, total: empty });
    }
    Ok((rows.into_iter().map(|row| (row.address, row.balance)).collect(), doubt))
}

fn by_shard<T: Clone>(accounts: impl Iterator<Item = (Address, T)>, shards: usize) -> Vec<Vec<(Address, T)>> {
    let placement = Placement::even(shards);
    let mut sorted = vec![Vec::new(); shards];
    for account in accounts {
        sorted[usize::from(placement.route(account.0.bucket()).shard.0)].push(account);
    }
    sorted
}

struct Row {
    line: u64,
    address: Address,
    balance: Amount,
}

/// A line's number, and what is wrong with it.
type Mistake = (u64, String);

fn read_rows(path: &Path, progress: OnProgress) -> Result<(Vec<Row>, Vec<Mistake>, Option<Doubt>)> {
    let unreadable = || format!("cannot read the balances in {}", path.display());
    let file = File::open(path).with_context(unreadable)?;
    let meter = Meter::start(Step::ReadingBalances, file.metadata().with_context(unreadable)?.len(), progress);
    let mut table = Table::new(file, LAYOUT).with_context(unreadable)?;
    let (mut rows, mut mistakes) = (Vec::new(), Vec::new());
    let mut batch = read_batch(&mut table, &meter).with_context(unreadable)?;
    let mut last_number = None;
    while let Some((line, cells)) = batch.last() {
        last_number = cells.as_ref().ok().and_then(number_without_address).map(|number| (*line, number));
        // Checking addresses takes most of the time, and every core. The next batch is read meanwhile.
        let parse = |(line, cells)| parse_row(line, cells).map_err(|why| (line, why));
        let (next, parsed) =
            rayon::join(|| read_batch(&mut table, &meter), || batch.into_par_iter().map(parse).collect::<Vec<_>>());
        for parsed in parsed {
            match parsed {
                Ok(row) => rows.push(row),
                Err(mistake) => mistakes.push(mistake),
            }
        }
        batch = next.with_context(unreadable)?;
    }
    if let (Some((line, sum)), Some((_, why))) = (last_number, mistakes.last_mut())
        && rows.iter().map(|row| u128::from(row.balance.0)).sum::<u128>() == sum.into()
    {
        *why = format!("this is the sum of the rows above. Delete line {line}, and give the sum as --total {sum}");
    }
    Ok((rows, mistakes, table.doubt().cloned()))
}

fn number_without_address([address, balance]: &[String; 2]) -> Option<u64> {
    input::whole_number(balance).ok().filter(|_| !(LAYOUT.is_data)(address))
}

/// A row's address and balance, or why they cannot be told.
type Cells = Result<[String; 2], String>;

fn read_batch(table: &mut Table<File, 2>, meter: &Meter) -> io::Result<Vec<(u64, Cells)>> {
    let (mut batch, before) = (Vec::new(), table.bytes_read());
    while batch.len() < LINES_AT_ONCE
        && let Some(row) = table.next_row()?
    {
        batch.push((row.line, row.cells.map(|cells| cells.map(String::from))));
    }
    meter.add(table.bytes_read() - before);
    Ok(batch)
}

fn parse_row(line: u64, cells: Cells) -> Result<Row, String> {
    let [address, balance] = cells?;
    if address.is_empty() || balance.is_empty() {
        return Err("expected `address,balance`".into());
    }
    let address = address.parse::<Address>().map_err(|why| match address.get(..5) {
        Some(start) if start.eq_ignore_ascii_case("toll1") => why.to_string(),
        _ => format!("`{:.40}` is not an address: those start with `toll1`", gist(&address)),
    })?;
    match input::whole_number(&balance) {
        Ok(units) => Ok(Row { line, address, balance: Amount(units) }),
        Err(why) => Err(format!("the balance `{:.40}` {why}, as minor units", gist(&balance))),
    }
}

fn list(mut mistakes: Vec<Mistake>) -> String {
    mistakes.sort();
    let shown = mistakes.iter().take(MISTAKES_SHOWN).map(|(line, why)| format!("\n  line {line}: {why}"));
    let more = mistakes.len().saturating_sub(MISTAKES_SHOWN);
    shown.chain((more > 0).then(|| format!("\n  and {more} more"))).collect()
}
