//! D2, D6: an export's folder, from which a new network opens.
//!
//! ```text
//! balances.csv     `address,balance`, in order of key
//! records.bin      the authorizations, and what only a later export needs
//! shortfalls.csv   D5: each case, if there are any
//! cut.json         the old genesis, how far each shard is counted, and a hash of the first two files; written last
//! ```

use crate::balances::read_table;
use crate::create::write_synced;
use crate::progress::Meter;
use crate::{Network, OnProgress, Step};
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Authorized;
use protocol::version::EXPORT_LAYOUT;
use protocol::{
    Address, Amount, Domain, Generation, Genesis, Hash, Height, HistoryRoot, NetworkId, PublicKey, ShardId, Time, codec,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::fmt::Write as _;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

pub(crate) const CUT_FILE: &str = "cut.json";
pub(crate) const BALANCES_FILE: &str = "balances.csv";
const RECORDS_FILE: &str = "records.bin";
pub const SHORTFALLS_FILE: &str = "shortfalls.csv";
const ROWS_AT_ONCE: usize = 16_384;

/// What an export counts of the old network.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cut {
    pub version: u16,
    pub completeness: Completeness,
    /// Of the balances and the records.
    pub contents: Hash,
    /// From shard 0 on.
    pub shards: Vec<ShardEnd>,
    pub genesis: Genesis,
}

/// D5.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Completeness {
    Whole,
    /// Some credits lack their debits. It is a base for a later export, and opens no network.
    BaseOnly,
    /// An account has borne what is lacking. It opens a network, and is no base.
    Final,
}

/// A shard's last block that is counted. The default is its genesis.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShardEnd {
    pub height: Height,
    /// Of the hashes of all its blocks so far. None at height 0.
    pub history: Option<Hash>,
    pub time: Time,
    /// No later block has a transfer.
    pub retired: bool,
    /// The length of each of its streams, governance's first.
    pub sent: Vec<u64>,
    /// Q5: the heights by which other shards had handed it its buckets.
    pub follows: Vec<(ShardId, Height)>,
}

impl Cut {
    /// D7: the history that holds this block, if the export counts it.
    pub fn history_with(&self, shard: ShardId, height: Height) -> Option<HistoryRoot> {
        let end = self.shards.get(usize::from(shard.0)).filter(|end| height <= end.height)?;
        end.history.map(|root| HistoryRoot { height: end.height, root })
    }

    /// D6: the genesis holds the cut's hash as its id. Its time and a new key keep two networks of one cut apart.
    pub(crate) fn network_id(&self, time: Time, first_validator: PublicKey) -> NetworkId {
        let hash = Hash::of(Domain::Cut, &(time, first_validator, self));
        NetworkId(*hash.0.first_chunk().expect("an id is shorter than a hash"))
    }

    fn read(path: &Path) -> Result<Self> {
        Ok(node::read_json("read the cut", "cut", EXPORT_LAYOUT, path)?)
    }

    pub(crate) fn write(&self, folder: &Path) -> Result<()> {
        write_synced(&folder.join(CUT_FILE), &serde_json::to_vec_pretty(self)?)
    }
}

impl Network {
    /// D6: that of the export from which it opened, if its folder has one.
    pub fn cut(&self) -> Result<Option<Cut>> {
        let (path, genesis) = (self.dir().join(CUT_FILE), self.genesis());
        let Some(cut) = path.exists().then(|| Cut::read(&path)).transpose()? else { return Ok(None) };
        ensure!(
            cut.network_id(genesis.time, genesis.directory.committees[0].members[0].key) == genesis.network,
            "{} is not the cut from which this network opened; copy it again from the network's first folder",
            path.display()
        );
        Ok(Some(cut))
    }
}

#[derive(Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExportRecords {
    /// In order of key.
    pub authorized: Authorized,
    /// By how much each balance is below zero. Only a base has any.
    pub overdrawn: Vec<(Address, Amount)>,
    /// For each bucket, one that it had reached.
    pub generations: Vec<Generation>,
}

/// D5: money that an account gets though no counted debit pays for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shortfall {
    pub account: Address,
    pub amount: Amount,
    /// The shard whose debit is lost. None if the account has spent or locked more than it is known to have got.
    pub credit_from: Option<ShardId>,
}

pub struct Export {
    pub cut: Cut,
    /// In order of key, and none is zero.
    pub balances: Vec<(Address, Amount)>,
    pub records: ExportRecords,
}

impl Export {
    pub fn new(
        genesis: Genesis,
        shards: Vec<ShardEnd>,
        completeness: Completeness,
        balances: Vec<(Address, Amount)>,
        records: ExportRecords,
    ) -> Self {
        let contents = digest(&balances, &records);
        Self { cut: Cut { version: EXPORT_LAYOUT, completeness, contents, shards, genesis }, balances, records }
    }

    /// The export that `path` names, by its folder or by its balances. Those alone would leave every card behind.
    pub(crate) fn folder_of(path: &Path) -> Option<PathBuf> {
        let is_its_table = path.ends_with(BALANCES_FILE) && path.with_file_name(RECORDS_FILE).exists();
        if is_its_table { Some(path.with_file_name("")) } else { path.is_dir().then(|| path.to_owned()) }
    }

    pub fn read(folder: &Path, progress: OnProgress) -> Result<Self> {
        let name = folder.display();
        ensure!(folder.join(CUT_FILE).exists(), "{name} has no {CUT_FILE}, so it is no export, or an unfinished one");
        let (cut, path) = (Cut::read(&folder.join(CUT_FILE))?, folder.join(RECORDS_FILE));
        let records = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let records = borsh::from_slice(&records).with_context(|| format!("{} is damaged", path.display()))?;
        let balances = read_table(&folder.join(BALANCES_FILE), progress)?;
        ensure!(
            digest(&balances, &records) == cut.contents,
            "{BALANCES_FILE} or {RECORDS_FILE} in {name} is not as it was exported; copy the folder again, or export anew"
        );
        Ok(Self { cut, balances, records })
    }

    /// Into an empty folder.
    pub fn write(&self, folder: &Path, shortfalls: &[Shortfall], progress: OnProgress) -> Result<()> {
        write_synced(&folder.join(RECORDS_FILE), &codec::encode(&self.records))?;
        let meter = Meter::start(Step::WritingBalances, (self.balances.len() + shortfalls.len()) as u64, progress);
        let line =
            |text: &mut String, (address, balance): &(Address, Amount)| writeln!(text, "{address},{}", balance.0);
        write_table(&folder.join(BALANCES_FILE), "address,balance", &self.balances, line, &meter)?;
        if !shortfalls.is_empty() {
            let line = |text: &mut String, it: &Shortfall| match it.credit_from {
                Some(shard) => writeln!(text, "{},{},credit-without-debit,{shard}", it.account, it.amount.0),
                None => writeln!(text, "{},{},overdrawn,", it.account, it.amount.0),
            };
            write_table(&folder.join(SHORTFALLS_FILE), "account,amount,kind,from_shard", shortfalls, line, &meter)?;
        }
        self.cut.write(folder)
    }
}

fn digest(balances: &[(Address, Amount)], records: &ExportRecords) -> Hash {
    let pieces: Vec<_> = balances.par_chunks(ROWS_AT_ONCE).map(|rows| Hash::of(Domain::Page, rows)).collect();
    Hash::of(Domain::Export, &(pieces, records))
}

fn write_table<T: Sync>(
    path: &Path,
    header: &str,
    rows: &[T],
    line: impl Fn(&mut String, &T) -> std::fmt::Result + Sync,
    meter: &Meter,
) -> Result<()> {
    let text = |rows: &[T]| {
        let mut text = String::new();
        rows.iter().try_for_each(|row| line(&mut text, row)).expect("a string takes all");
        text
    };
    let write = || -> io::Result<()> {
        let mut file = File::create_new(path)?;
        writeln!(file, "{header}")?;
        for batch in rows.chunks(64 * ROWS_AT_ONCE) {
            let pieces: Vec<_> = batch.par_chunks(ROWS_AT_ONCE).map(text).collect();
            pieces.iter().try_for_each(|piece| file.write_all(piece.as_bytes()))?;
            meter.add(batch.len() as u64);
        }
        file.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
