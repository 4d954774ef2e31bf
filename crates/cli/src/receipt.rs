//! `ridgeline verify`, and how a receipt is shown.

use crate::archive::DatabaseArg;
use crate::connection::{connected, explain};
use crate::gate::Gate;
use crate::history::patiently;
use crate::terminal::{Code, Terminal, grouped};
use crate::{NetworkDir, fresh, seconds};
use anyhow::{Context, Result};
use archive::Archive;
use client::{BadReceipt, Checkpoint, Client, Options, SavedReceipt, Summary};
use fleet::Network;
use protocol::{
    Anchor, Committees, Directory, Genesis, Header, Height, HistoryRoot, Invalid, Outcome, Receipt, SEATS, Strength,
    Time, Verified, codec,
};
use serde_json::json;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

/// Check a saved receipt
///
/// It needs only the network's genesis.json. It exits as `pay` would have: 0 for paid, 3 for declined, 4 for expired;
/// and with 5 if the receipt proves nothing. Offline, it exits with 6 if the checkpoint in the network's folder shows that the
/// receipt's keys have left. If they have left since, it believes whoever holds three of them. So check a stranger's receipt
/// with --online.
///
/// Once a shard has replaced more than about twelve validators, its receipts leave the oldest changes out. It then takes those
/// from the checkpoint in the network's folder, and exits with 6 if they are not there.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ridgeline verify fare.json\n  ridgeline verify fare.json --online")]
pub struct Args {
    /// A receipt saved by `ridgeline pay --receipt`
    file: PathBuf,
    /// Ask the network whether the receipt's keys have retired, and if so, find its block in the archive. It exits
    /// with 6 if either cannot tell
    #[arg(long)]
    online: bool,
    /// How long to wait for the network, and for the archive to catch up with it
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = seconds, requires = "online")]
    timeout: Duration,
    /// Where the read token is kept, to which the receipt is added [default: `client` in the network's folder]
    #[arg(long, value_name = "DIR", env = "RIDGELINE_STATE")]
    state: Option<PathBuf>,
    #[command(flatten)]
    database: DatabaseArg,
    #[command(flatten)]
    network: NetworkDir,
}

/// Why a receipt is not shown.
enum Doubt {
    Invalid(String),
    Unknown(String),
}

/// What is known offline of the keys that signed a receipt.
enum Keys {
    MaySit,
    HaveLeft,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let network = Network::open(&args.network.dir)?;
    let bytes = std::fs::read(&args.file).with_context(|| format!("cannot read {}", args.file.display()))?;
    let saved = crate::saving::parse::<SavedReceipt>(&bytes).map_err(|why| format!("it is not a receipt: {why}"));
    let checkpoint = std::fs::read(network.checkpoint_file()).ok().and_then(|bytes| codec::decode(&bytes).ok());
    let offline = saved.map_err(Doubt::Invalid).and_then(|saved| verify_offline(&saved, &network, checkpoint.as_ref()));
    let verdict = match offline {
        Ok((receipt, _)) if args.online => {
            let archive = Archive::new(args.database.location(&network), network.genesis().clone());
            check_old_keys(&receipt.anchor, &network, &archive, args.timeout).map(|()| receipt)
        }
        Ok((receipt, Keys::MaySit)) => Ok(receipt),
        Ok((receipt, Keys::HaveLeft)) => Err(Doubt::Unknown(format!(
            "its keys have left shard {}, so anyone may hold them by now. Check it with --online",
            receipt.anchor.certified.header.shard
        ))),
        Err(doubt) => Err(doubt),
    };
    let gate = Gate::of(network, args.state, args.timeout);
    let verdict = verdict.and_then(|receipt| {
        let doubt = |why| Doubt::Unknown(format!("{why:#}. Mend that, or name another folder with --state"));
        gate.remember_receipt(&receipt).map(|()| receipt).map_err(doubt)
    });
    let (outcome, code, summary, why) = match verdict {
        Ok(receipt) => return Ok(show(&receipt, gate.genesis(), terminal)),
        Err(Doubt::Invalid(why)) => ("invalid", Code::Invalid, "proves nothing", why),
        Err(Doubt::Unknown(why)) => ("unknown", Code::Unknown, "could not be checked", why),
    };
    let text = format!("{outcome}: {} {summary}: {why}", args.file.display());
    terminal.result(json!({ "outcome": outcome, "reason": why }), text);
    Ok(code)
}

/// By the genesis, and by whatever verifies of the checkpoint, if there is one.
fn verify_offline(
    saved: &SavedReceipt,
    network: &Network,
    checkpoint: Option<&Checkpoint>,
) -> Result<(Verified<Receipt>, Keys), Doubt> {
    let (genesis, path) = (network.genesis(), network.checkpoint_file());
    let mut committees = checkpoint.map_or_else(|| Committees::new(genesis), |it| it.committees(genesis));
    let receipt = match saved.verify_knowing(genesis.network, &mut committees) {
        Ok(receipt) => receipt,
        Err(BadReceipt::RetiredKeys(receipt)) => return Ok((*receipt, Keys::HaveLeft)),
        Err(why @ BadReceipt::NeedsCheckpoint(..)) => {
            return Err(Doubt::Unknown(format!(
                "{why}. Copy the payer's checkpoint to {}, or get a whole receipt with `ridgeline lookup --receipt`",
                path.display()
            )));
        }
        // If it verifies from the genesis, keys that have left forged either it or the checkpoint's successions.
        Err(why) => {
            use Invalid::{OutsideEpoch, RetiredKeys, UnknownCommittee, WrongCommittee};
            let is_about_keys = matches!(
                why,
                BadReceipt::Invalid(UnknownCommittee(..) | WrongCommittee | OutsideEpoch(_) | RetiredKeys(_))
            );
            return match saved.verify(genesis) {
                Ok(receipt) => Ok((receipt, Keys::HaveLeft)),
                Err(BadReceipt::NeedsCheckpoint(..)) if is_about_keys => Err(Doubt::Unknown(format!(
                    "it does not follow from the committees in {}, and either may be forged: get a whole receipt with \
                     `ridgeline lookup --receipt`",
                    path.display()
                ))),
                Err(_) => Err(Doubt::Invalid(why.to_string())),
            };
        }
    };
    // The directory tells of changes in shards whose successions this client has never fetched.
    let header = &receipt.anchor.certified.header;
    let lineage = committees.lineage(header.shard).expect("it has just vouched for the header");
    let mut directories = checkpoint.into_iter().flat_map(|it| it.directory.iter().chain(&it.copy));
    let is_damaged = |directory: &Directory| directory.committees.is_empty();
    let may_sit = directories.all(|(it, _)| is_damaged(it) || lineage.require_present_keys(header, it).is_ok());
    Ok((receipt, if may_sit { Keys::MaySit } else { Keys::HaveLeft }))
}

/// M5: a header by keys that no longer sit counts only if it is in its shard's true history.
fn check_old_keys(anchor: &Anchor, network: &Network, archive: &Archive, patience: Duration) -> Result<(), Doubt> {
    // The signers choose all that their ancestor's header says, its shard too.
    let (signed, header) = (&anchor.certified.header, anchor.header());
    let deadline = Instant::now() + patience;
    let history = connected(network, Options::default(), async |client| history_for(signed, &client, deadline).await);
    let Some(history) = history.map_err(|why| Doubt::Unknown(format!("{why:#}")))?? else { return Ok(()) };
    let retired = Invalid::RetiredKeys(signed.shard);
    let proof = patiently(time_until(deadline), || archive.prove_block(signed.shard, header.height, history.height));
    let proof = proof.map_err(|why| Doubt::Unknown(format!("{retired}, and {why}")))?;
    if proof.is_some_and(|proof| history.includes(header, &proof).is_ok()) {
        return Ok(());
    }
    Err(Doubt::Invalid(format!("{retired}, and its block is not in that shard's history")))
}

fn time_until(deadline: Instant) -> Duration {
    deadline.saturating_duration_since(Instant::now())
}

/// The one in the shard's retirement notice, or else under its present keys. None if those are the header's own.
async fn history_for(signed: &Header, client: &Client, deadline: Instant) -> Result<Option<HistoryRoot>, Doubt> {
    let shard = signed.shard;
    let silent = async |who: &str, why| Doubt::Unknown(format!("{who} gave no answer: {}", explain(why, client).await));
    // Only a header that is younger than this command shows which keys sit. If our clock is behind, it must also be
    // younger than the receipt, or its history could end before a true block.
    let now = Time::from(SystemTime::now());
    let after = if signed.time.is_in_future(now) { now } else { now.max(signed.time) };
    let directory = match fresh::governance_after(now, client, time_until(deadline)).await {
        Ok(state) => state.directory().clone(),
        Err(why) => return Err(silent("governance", why).await),
    };
    if let Some(notice) = directory.retirement(shard) {
        return Ok(Some(notice.history));
    }
    // The directory may still list these keys, since governance hears of a change only after the shard has made it.
    let present = match fresh::header_after(after, client, shard, time_until(deadline)).await {
        Ok(header) => header,
        Err(why) => return Err(silent("its shard", why).await),
    };
    if present.signers != signed.signers && present.height <= signed.height && signed.time > after {
        let why = "it is dated ahead of this machine's clock, and its shard has not shown a block as late";
        return Err(Doubt::Unknown(why.into()));
    }
    let history = HistoryRoot { height: Height(present.height.0.saturating_sub(1)), root: present.history };
    Ok((present.signers != signed.signers).then_some(history))
}

pub fn show(receipt: &Verified<Receipt>, genesis: &Genesis, terminal: &Terminal) -> Code {
    let Receipt { transfer, settlement, anchor, .. } = &**receipt;
    let amount = grouped(transfer.amount.0);
    let headline = match settlement.outcome {
        Outcome::Paid(route) => {
            format!("paid {amount}, from shard {} to shard {}", settlement.position.shard, route.shard)
        }
        Outcome::Declined => format!("declined: the payer has less than {amount}. No money moved."),
        Outcome::Expired => format!("expired: the transfer of {amount} came too late. No money moved, and none will."),
    };
    let certificate = &anchor.certified.certificate;
    let kind = if certificate.strength() == Some(Strength::Fast) { "fast" } else { "commit" };
    let position = settlement.position;
    let mut lines = vec![
        headline,
        format!("  from      {}  (balance after: {})", transfer.payer, grouped(settlement.balance.0)),
        format!("  to        {}", transfer.payee),
        format!("  transfer  {}", settlement.id),
        format!("  final     in shard {}, at height {}, entry {}", position.shard, position.height, position.index),
        format!("  verified  {kind} certificate, signed by {} of {SEATS}", certificate.signatures.len()),
    ];
    if !transfer.reference.as_str().is_empty() {
        lines.insert(3, format!("  for       {:?}", transfer.reference.as_str()));
    }
    if genesis.derived_keys {
        lines.push("  network   a demo, with public keys: this is not money".into());
    }
    terminal.result(Summary::of(receipt), lines.join("\n"));
    settlement.outcome.into()
}
