//! D2, D6: an export's folder, from which a new network opens.
//!
//! ```text
//! balances.csv     `address,balance`, in order of key
//! records.bin      the authorizations, and what only a later export needs
//! keys.bin         I8: the rows of the keyed payments and refunds that are counted
//! debts.csv        D5: all that is not counted, and who owes it to whom, if there is any
//! shortfalls.csv   those of them that the bearer pays
//! claims.bin       the same debts, and the hashes by which old receipts are checked (D7)
//! tail.bin         D7: the counted transactions that no archive has, if there are such blocks
//! earlier/         the cut and the claims from which the old network opened, if it did, and so on
//! cut.json         the old genesis, how far each shard is counted, and hashes of the balances, each `.bin` and itself; written last
//! ```

use crate::balances::read_table;
use crate::create::write_synced;
use crate::progress::Meter;
use crate::{Claims, Debt, DebtKind, ExportKeys, Network, OnProgress, Step, TAIL_FILE, Tail};
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Authorized;
use protocol::version::EXPORT_LAYOUT;
use protocol::{
    Address, Amount, Credit, Domain, Generation, Genesis, Hash, Height, HistoryRoot, NetworkId, PublicKey, ShardId,
    Time, codec,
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
const KEYS_FILE: &str = "keys.bin";
pub const SHORTFALLS_FILE: &str = "shortfalls.csv";
pub const DEBTS_FILE: &str = "debts.csv";
const CLAIMS_FILE: &str = "claims.bin";
const EARLIER_FOLDER: &str = "earlier";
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
    /// Of the claims. Layout 5 has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "write_if_any")]
    pub claims: Option<Hash>,
    /// Of the keys, from layout 8 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "write_if_any")]
    keys: Option<Hash>,
    /// Of all the rest. Only the file has it, from layout 7 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    checksum: Option<Hash>,
}

/// So a cut of an earlier layout keeps its hash, which is a network's id.
fn write_if_any<W: Write>(hash: &Option<Hash>, writer: &mut W) -> io::Result<()> {
    hash.iter().try_for_each(|hash| BorshSerialize::serialize(hash, writer))
}

/// D5.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Completeness {
    /// No source shows anything that it does not count.
    Whole,
    /// It lists debts. It is a base for a later export, and opens no network.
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

    /// Layout 5 called a shard retired on an archive's word, even if that archive lacked the shard's last blocks.
    pub fn doubtful_shards(&self) -> Vec<ShardId> {
        let is_doubtful = |end: &ShardEnd| self.claims.is_none() && end.retired && !end.sent.is_empty();
        (0..).map(ShardId).zip(&self.shards).filter(|(_, end)| is_doubtful(end)).map(|(shard, _)| shard).collect()
    }

    /// For whoever opens a network with it.
    fn warning(&self) -> Option<String> {
        let doubts = self
            .doubtful_shards()
            .into_iter()
            .map(|it| format!(" It may lack the last payments of retired shard {it}."));
        let liens = (self.completeness == Completeness::Final).then_some(
            ". It has no liens, so a job may pay a spent credit again. Without its sources, add them with `ridgeline export \
             NEW --from THIS --shortfalls-from ACCOUNT`, naming the account that has borne its shortfalls, if it lists any",
        );
        self.claims.is_none().then(|| {
            format!(
                "this export is of format 5, which does not list all that it leaves out, even if it says `whole`.{} If you \
                 still have its sources, export from them again before this network takes payments{}",
                String::from_iter(doubts),
                liens.unwrap_or_default()
            )
        })
    }

    /// D6: the genesis holds the cut's hash as its id. Its time and a new key keep two networks of one cut apart.
    pub(crate) fn network_id(&self, time: Time, first_validator: PublicKey) -> NetworkId {
        let hash = Hash::of(Domain::Cut, &(time, first_validator, self));
        NetworkId(*hash.0.first_chunk().expect("an id is shorter than a hash"))
    }

    pub fn of_export(folder: &Path) -> Result<Self> {
        Ok(Self::read(&folder.join(CUT_FILE))?.0)
    }

    /// Also says whether it matches its checksum.
    fn read(path: &Path) -> Result<(Self, bool)> {
        let mut cut: Self = node::read_json("read the cut", "cut", EXPORT_LAYOUT, path)?;
        let is_intact = cut.checksum.take().is_none_or(|it| it == Hash::of(Domain::Export, &cut));
        Ok((cut, is_intact))
    }

    fn write(&self, path: &Path) -> Result<()> {
        let summed = Self { checksum: Some(Hash::of(Domain::Export, self)), ..self.clone() };
        write_synced(path, &serde_json::to_vec_pretty(&summed)?)
    }
}

/// A cut from which a network has opened, and where its claims lie.
pub struct KeptCut {
    pub cut: Cut,
    folder: PathBuf,
}

impl KeptCut {
    /// The one in `folder`, which must be that from which `genesis` opened.
    fn of(genesis: &Genesis, folder: PathBuf) -> Result<Option<Self>> {
        let path = folder.join(CUT_FILE);
        let Some((cut, _)) = path.exists().then(|| Cut::read(&path)).transpose()? else { return Ok(None) };
        ensure!(
            cut.network_id(genesis.time, genesis.directory.committees[0].members[0].key) == genesis.network,
            "{} is not the cut from which this network opened; copy it again from the network's first folder",
            path.display()
        );
        Ok(Some(Self { cut, folder }))
    }

    /// That from which the network of `genesis` opened, as an export of that network keeps it.
    pub fn in_export(genesis: &Genesis, export: &Path) -> Result<Option<Self>> {
        Self::of(genesis, export.join(EARLIER_FOLDER))
    }

    /// That from which the old network had opened in its turn.
    pub fn earlier(&self) -> Result<Option<Self>> {
        Self::in_export(&self.cut.genesis, &self.folder)
    }

    /// None in layout 5.
    pub fn claims(&self) -> Result<Option<Claims>> {
        read_claims(&self.cut, &self.folder)
    }

    pub fn tail(&self) -> Result<Tail> {
        Tail::read(&self.folder, &self.cut)
    }

    /// D7: so that the receipts of every earlier network can be checked in the next.
    pub fn copy_into(&self, export: &Path) -> Result<()> {
        copy_cuts(&self.folder, &export.join(EARLIER_FOLDER))
    }
}

fn read_checked<T: BorshDeserialize>(path: &Path, hash: Hash) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}; copy it from the export", path.display()))?;
    ensure!(Hash::of(Domain::Export, &bytes) == hash, "{} is not as it was exported; copy it again", path.display());
    Ok(borsh::from_slice(&bytes)?)
}

fn read_claims(cut: &Cut, folder: &Path) -> Result<Option<Claims>> {
    let Some(hash) = cut.claims else { return Ok(None) };
    let mut claims: Claims = read_checked(&folder.join(CLAIMS_FILE), hash)?;
    // Later layouts too, since their base may have been of that one.
    claims.carried.fingerprints.values_mut().for_each(protocol::Fingerprints::doubt_full_pool);
    Ok(Some(claims))
}

/// A cut with its claims and its tail, and all earlier ones.
pub(crate) fn copy_cuts(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to).with_context(|| format!("cannot make {}", to.display()))?;
    if from.join(EARLIER_FOLDER).join(CUT_FILE).exists() {
        copy_cuts(&from.join(EARLIER_FOLDER), &to.join(EARLIER_FOLDER))?;
    }
    [CLAIMS_FILE, TAIL_FILE, CUT_FILE].into_iter().filter(|name| from.join(name).exists()).try_for_each(|name| {
        let bytes = fs::read(from.join(name)).with_context(|| format!("cannot read {}", from.join(name).display()))?;
        write_synced(&to.join(name), &bytes)
    })
}

impl Network {
    /// D6: that of the export from which it opened, if its folder has one.
    pub fn kept_cut(&self) -> Result<Option<KeptCut>> {
        KeptCut::of(self.genesis(), self.dir().to_owned())
    }

    pub fn cut(&self) -> Result<Option<Cut>> {
        Ok(self.kept_cut()?.map(|it| it.cut))
    }

    /// For whoever has opened it from an export.
    pub fn warning_of_cut(&self) -> Result<Option<String>> {
        let inherited = "this export was made from one of format 5, which does not list all that it leaves out. Keep that one's \
                         tables. If you still have its sources, export from them again before this network takes payments";
        let Some(kept) = self.kept_cut()? else { return Ok(None) };
        Ok(kept.cut.warning().or(kept.claims()?.filter(Claims::doubts_totals).map(|_| inherited.into())))
    }

    /// D5: those of that cut.
    pub fn claims(&self) -> Result<Option<Claims>> {
        self.kept_cut()?.map_or(Ok(None), |it| it.claims())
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

pub struct Export {
    pub cut: Cut,
    /// In order of key, and none is zero.
    pub balances: Vec<(Address, Amount)>,
    pub records: ExportRecords,
    pub keys: ExportKeys,
    pub claims: Claims,
    pub tail: Tail,
}

impl Export {
    pub fn new(
        genesis: Genesis,
        shards: Vec<ShardEnd>,
        completeness: Completeness,
        balances: Vec<(Address, Amount)>,
        records: ExportRecords,
        keys: ExportKeys,
        claims: Claims,
    ) -> Self {
        let [of_claims, of_keys] =
            [codec::encode(&claims), codec::encode(&keys)].map(|it| Some(Hash::of(Domain::Export, &it)));
        let (version, contents) = (EXPORT_LAYOUT, digest(&balances, &records));
        let cut =
            Cut { version, completeness, contents, shards, genesis, claims: of_claims, keys: of_keys, checksum: None };
        Self { cut, balances, records, keys, claims, tail: Tail::default() }
    }

    /// The export that `path` names, by its folder or by its balances. Those alone would leave every card behind.
    pub(crate) fn folder_of(path: &Path) -> Option<PathBuf> {
        let is_its_table = path.ends_with(BALANCES_FILE) && path.with_file_name(RECORDS_FILE).exists();
        if is_its_table { Some(path.with_file_name("")) } else { path.is_dir().then(|| path.to_owned()) }
    }

    pub fn read(folder: &Path, progress: OnProgress) -> Result<Self> {
        let name = folder.display();
        ensure!(folder.join(CUT_FILE).exists(), "{name} has no {CUT_FILE}, so it is no export, or an unfinished one");
        let ((cut, is_intact), path) = (Cut::read(&folder.join(CUT_FILE))?, folder.join(RECORDS_FILE));
        ensure!(is_intact, "{CUT_FILE} in {name} is not as it was exported; copy the folder again, or export anew");
        let records = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let records = borsh::from_slice(&records).with_context(|| format!("{} is damaged", path.display()))?;
        let (balances, _) = read_table(&folder.join(BALANCES_FILE), progress)?;
        ensure!(
            digest(&balances, &records) == cut.contents,
            "{BALANCES_FILE} or {RECORDS_FILE} in {name} is not as it was exported; copy the folder again, or export anew"
        );
        let keys = match cut.keys {
            Some(hash) => read_checked(&folder.join(KEYS_FILE), hash)?,
            None => ExportKeys::at(&cut.genesis),
        };
        let (claims, tail) = (read_claims(&cut, folder)?.unwrap_or_default(), Tail::read(folder, &cut)?);
        Ok(Self { cut, balances, records, keys, claims, tail })
    }

    /// The credits without debits whose place in their stream is not known, by sender. Layout 5 has them in its table.
    pub fn listed_credits(&self, folder: &Path) -> Result<Vec<(ShardId, Credit)>> {
        let unplaced = self.claims.debts.iter().filter(|it| it.is_unplaced());
        let unplaced = unplaced.filter_map(|it| Some((it.shard, Credit { payee: it.payee?, amount: it.amount })));
        let all = unplaced.chain(self.shortfalls_of_layout_5(folder)?);
        Ok(all.filter_map(|(sender, credit)| Some((sender?, credit))).collect())
    }

    /// Each with its sender, if it is a credit without its debit. A later layout gives none.
    pub fn shortfalls_of_layout_5(&self, folder: &Path) -> Result<Vec<(Option<ShardId>, Credit)>> {
        let path = folder.join(SHORTFALLS_FILE);
        if self.cut.claims.is_some() || !path.exists() {
            return Ok(Vec::new());
        }
        let credit = |row: &str| {
            let [payee, amount, kind, shard] = Vec::from_iter(row.split(','))[..] else {
                anyhow::bail!("{row} is no row")
            };
            let sender = (kind == DebtKind::CreditWithoutDebit.word()).then(|| shard.parse().map(ShardId));
            Ok((sender.transpose()?, Credit { payee: payee.parse()?, amount: Amount(amount.parse()?) }))
        };
        let read = || -> Result<_> {
            let text = input::text(&*fs::read(&path)?)?;
            let kinds = [DebtKind::CreditWithoutDebit, DebtKind::Overdrawn];
            text.lines().filter(|row| kinds.iter().any(|it| row.contains(it.word()))).map(credit).collect()
        };
        read().with_context(|| format!("cannot read {} as it was exported; copy it again", path.display()))
    }

    /// Into an empty folder.
    pub fn write(&self, folder: &Path, progress: OnProgress) -> Result<()> {
        write_synced(&folder.join(RECORDS_FILE), &codec::encode(&self.records))?;
        write_synced(&folder.join(KEYS_FILE), &codec::encode(&self.keys))?;
        write_synced(&folder.join(CLAIMS_FILE), &codec::encode(&self.claims))?;
        self.tail.write(folder)?;
        let (Claims { debts, bearer, .. }, shortfalls) = (&self.claims, Vec::from_iter(self.claims.shortfalls()));
        let rows = self.balances.len() + debts.len() + shortfalls.len();
        let meter = Meter::start(Step::WritingBalances, rows as u64, progress);
        let line =
            |text: &mut String, (address, balance): &(Address, Amount)| writeln!(text, "{address},{}", balance.0);
        write_table(&folder.join(BALANCES_FILE), "address,balance", &self.balances, line, &meter)?;
        // A base export of layout 7 could only guess from which shard's gap such a credit came.
        let has_one_loser = debts.iter().filter(|it| it.kind == DebtKind::BlocksLost).count() <= 1;
        let shown = |it: &Debt| Debt { shard: it.shard.filter(|_| has_one_loser || !it.is_unplaced()), ..it.clone() };
        if !debts.is_empty() {
            let line = |text: &mut String, it: &Debt| shown(it).write_row(*bearer, text);
            write_table(&folder.join(DEBTS_FILE), Debt::HEADER, debts, line, &meter)?;
        }
        if !shortfalls.is_empty() {
            let line = |text: &mut String, it: &&Debt| shown(it).write_shortfall(text);
            write_table(&folder.join(SHORTFALLS_FILE), Debt::SHORTFALLS_HEADER, &shortfalls, line, &meter)?;
        }
        self.cut.write(&folder.join(CUT_FILE))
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
