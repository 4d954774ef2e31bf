//! `ridgeline export`.

use crate::connection::connected;
use crate::terminal::{Code, Terminal, grouped};
use crate::{NetworkDir, seconds};
use anyhow::{Context, Result};
use archive::{Location, calendar};
use export::Remains;
use fleet::{Completeness, DEBTS_FILE, DebtKind, Export, KeptCut, Network, SHORTFALLS_FILE};
use protocol::{Address, Bucket};
use serde_json::json;
use std::collections::HashSet;
use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

const EXAMPLES: &str = "\
Examples:
  ridgeline export today                                                    from a suspended network
  ridgeline export tuesday --from monday --archive network/archive.index    each night
  ridgeline export last --from tuesday --record s3://… --backups /backups/* --shortfalls-from toll1…";

/// Write every balance and authorization, verified, so that a new network can open with them
///
/// With no source it asks the validators, which needs a network in which no money moves: see `admin suspend`. With
/// --record, --archive, --backups or --from it asks none, and changes no source. docs/recovery.md has the steps after a disaster.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
#[command(group = clap::ArgGroup::new("sources").args(["from", "archives", "records", "backups"]).multiple(true))]
pub struct Args {
    /// A folder to make
    to: PathBuf,
    /// Begin from this earlier export, and not from the genesis
    #[arg(long, value_name = "EXPORT")]
    from: Option<PathBuf>,
    /// An archive's index, or its ridgeline:// address; may be repeated
    #[arg(long = "archive", value_name = "DATABASE")]
    archives: Vec<Location>,
    /// An archive's record: its folder, or its store's s3:// address. It needs no index; may be repeated
    #[arg(long = "record", value_name = "DIR")]
    records: Vec<PathBuf>,
    /// Folders that `ridgeline backup` has made
    #[arg(long, value_name = "DIR", num_args = 1..)]
    backups: Vec<PathBuf>,
    /// The account that pays for credits whose debits are lost
    #[arg(long, value_name = "ADDRESS", requires = "sources")]
    shortfalls_from: Option<Address>,
    /// Where no source has some blocks of a shard, give up all its later ones
    #[arg(long, requires = "shortfalls_from")]
    accept_gaps: bool,
    /// How long the validators may take
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = seconds, conflicts_with = "sources")]
    timeout: Duration,
    #[command(flatten)]
    network: NetworkDir,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let (network, to) = (Network::open_as_operator(&args.network.dir)?, args.to.clone());
    fleet::allow_all_open_files()?;
    // It shows every rider's balance.
    let made = fs::DirBuilder::new().mode(0o700).create(&to);
    made.with_context(|| format!("cannot make {}; an export needs a new folder", to.display()))?;
    let write = || {
        let of_base = || args.from.as_ref().map_or(Ok(None), |base| KeptCut::in_export(network.genesis(), base));
        network.kept_cut()?.map_or_else(of_base, |it| Ok(Some(it)))?.iter().try_for_each(|it| it.copy_into(&to))?;
        let exported = work_out(args, &network, terminal)?;
        exported.write(&to, &terminal.fleet_progress()).map(|()| exported)
    };
    let exported = write().inspect_err(|_| drop(fs::remove_dir_all(&to)))?;
    describe(&exported, &to, terminal)
}

fn work_out(args: Args, network: &Network, terminal: &Terminal) -> Result<Export> {
    let Args { to, from, archives, records, backups, .. } = args;
    let progress = terminal.fleet_progress();
    if from.is_some() || !archives.is_empty() || !records.is_empty() || !backups.is_empty() {
        let (bearer, accepts_gaps) = (args.shortfalls_from, args.accept_gaps);
        let mut remains = Remains { from, archives, backups, bearer, accepts_gaps, ..Remains::default() };
        let scratch = tempfile::tempdir_in(&to)?;
        let warnings = remains.add_needed_records(&records, network, scratch.path(), &progress)?;
        warnings.into_iter().for_each(|it| terminal.warn(it));
        return export::from_remains(network, &remains, &to, &progress);
    }
    let (exported, is_suspended) = connected(network, client::Options::default(), async |client| {
        export::from_validators(&client, network.genesis(), audit::Patience::in_all(args.timeout), &progress).await
    })??;
    if !is_suspended {
        terminal.warn("the network is not suspended, so this export will lack whatever it pays from now on");
    }
    Ok(exported)
}

fn describe(export: &Export, to: &Path, terminal: &Terminal) -> Result<Code> {
    let (accounts, completeness) = (export.balances.len(), export.cut.completeness);
    let authorizations: usize = export.records.authorized.iter().map(|(_, records)| records.len()).sum();
    let as_of = export.cut.shards.iter().filter(|end| !end.retired).map(|end| end.time).min().unwrap_or_default();
    let as_of = as_of.max(export.cut.genesis.time);
    let (debts, shortfalls) = (&export.claims.debts, Vec::from_iter(export.claims.shortfalls()));
    let shortfall: u128 = shortfalls.iter().map(|it| u128::from(it.amount.0)).sum();
    let mut lines = vec![format!(
        "Exported {} accounts and {} authorizations. Every shard is counted at least up to {}.",
        grouped(accounts as u64),
        grouped(authorizations as u64),
        calendar::show(as_of)
    )];
    if shortfall > 0 {
        lines.push(format!("Shortfalls come to {}: see {}.", grouped(shortfall), to.join(SHORTFALLS_FILE).display()));
    }
    if !debts.is_empty() {
        let kinds =
            debts.chunk_by(|a, b| a.kind == b.kind).map(|rows| format!("{} {}", rows.len(), rows[0].kind.word()));
        let (file, kinds) = (to.join(DEBTS_FILE), Vec::from_iter(kinds).join(", "));
        lines.push(format!("{} lists what is not counted, and who owes it: {kinds}.", file.display()));
    }
    let in_doubt = export.buckets_in_doubt().len();
    if in_doubt > 0 && completeness != Completeness::BaseOnly {
        lines.push(format!(
            "Lost blocks may have had payments from the accounts of {} of the {} buckets. In the new network, their keyed \
             payments and refunds get `gap` until their owners have run `ridgeline reconcile`.",
            grouped(in_doubt as u64),
            grouped(Bucket::COUNT as u64)
        ));
    }
    let credits_undone = debts.iter().filter(|it| it.kind == DebtKind::CreditUndone).count();
    let operations_left_out =
        HashSet::<_>::from_iter(debts.iter().filter_map(|it| it.authorization.and(it.transfer))).len();
    lines.push(match completeness {
        Completeness::BaseOnly => "It is a base for the next export. To open a network, add --shortfalls-from.".into(),
        _ => format!("A new network opens with: ridgeline init --balances {} --dir NEW", input::shell_word(to)),
    });
    let json = json!({
        "folder": to, "completeness": completeness, "accounts": accounts, "authorizations": authorizations, "as_of": as_of,
        "shortfalls": shortfalls.len(), "shortfall": shortfall, "operations_left_out": operations_left_out,
        "credits_undone": credits_undone, "debts": debts.len(), "keys": export.keys.rows.len(), "buckets_in_doubt": in_doubt,
    });
    terminal.answer(json, lines.join("\n"))
}
