//! What a run is to do: who exists, who asks what when, and what breaks.

mod account;
mod day;
mod faults;
mod load;
mod signing;
mod sites;
mod table;
#[cfg(test)]
mod tests;
mod trace;
mod traffic;

pub use account::{Account, MERCHANT_OPENING, Population, WALLET_OPENING};
pub use day::Day;
pub use faults::{Action, Cue, Disk, Fault, Forgery, GatewaySet, Lie, Shards, Targets, read_faults};
pub use load::Load;
pub use signing::Signing;
pub use sites::{Party, Sites};
pub use trace::{Makers, Op, Row, read_trace};
pub use traffic::Traffic;

use anyhow::{Context, Result, ensure};
use std::fmt;
use std::path::Path;

#[derive(Clone, Debug)]
pub struct Workload {
    pub population: Population,
    /// Sorted by time. A row's number is its index.
    pub rows: Vec<Row>,
    pub makers: Makers,
    /// Sorted by time.
    pub faults: Vec<Fault>,
    /// For how long load is offered.
    pub span_us: u64,
}

impl Workload {
    /// Reads `genesis.json`, `trace.csv` and, if it is there, `faults.csv`.
    pub fn read(folder: &Path) -> Result<Self> {
        let path = folder.join("genesis.json");
        let read = || -> Result<Population> {
            let population: Population = serde_json::from_str(&input::read_text(&path)?)?;
            population.validate()?;
            Ok(population)
        };
        let population = read().with_context(|| format!("reading {}", path.display()))?;
        let (rows, makers) = read_trace(&folder.join("trace.csv"), &population)?;
        let path = folder.join("faults.csv");
        let faults = if path.exists() { read_faults(&path, population.shards)? } else { Vec::new() };
        let span_us = rows.last().map_or(0, |row| row.at_us);
        Ok(Self { population, rows, makers, faults, span_us })
    }

    /// Offers the rows of `later` once its own span is over.
    fn append(&mut self, later: Self) -> Result<()> {
        ensure!(self.rows.len() + later.rows.len() < u32::MAX as usize, "the steps have too many rows for one run");
        let (first, from_us) = (self.rows.len() as u32, self.span_us);
        let shifted = |row: Row| Row { at_us: from_us + row.at_us, original: first + row.original, ..row };
        self.rows.extend(later.rows.into_iter().map(shifted));
        self.span_us += later.span_us;
        Ok(())
    }

    /// How many its faults may take.
    pub fn standbys(&self) -> usize {
        self.faults.iter().map(|fault| fault.standbys(self.population.shards)).sum()
    }

    /// The highest number among the gateways that its faults hit.
    pub fn last_gateway_hit(&self) -> Option<usize> {
        let last = |fault: &Fault| if let Shards::Gateways(set) = fault.shards { set.numbers().last() } else { None };
        self.faults.iter().filter_map(last).max()
    }

    pub fn count(&self, op: Op) -> usize {
        self.rows.iter().filter(|row| row.op == op).count()
    }
}

impl fmt::Display for Workload {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Population { shards, wallets, merchants, .. } = self.population;
        let [pays, resends, reads] = [Op::Pay, Op::Resend, Op::Read].map(|op| self.count(op));
        write!(f, "{shards} shards, {wallets} wallets, {merchants} merchants; ")?;
        if let operations @ 1.. = self.rows.iter().filter(|row| row.op.is_operation()).count() {
            write!(f, "{operations} operations, ")?;
        }
        write!(f, "{pays} pays, {resends} resends, {reads} reads and {} faults ", self.faults.len())?;
        write!(f, "in {:.1} s", self.span_us as f64 / 1e6)
    }
}
