//! `ridgeline verify`.

use crate::archive::DatabaseArg;
use crate::connection::{connected, explain};
use crate::gate::Gate;
use crate::history::patiently;
use crate::pay::earlier_network::places::{self, Places};
use crate::receipt::{Basis, Described};
use crate::terminal::{Code, Terminal};
use crate::{NetworkDir, receipt, seconds};
use anyhow::{Context, Result, bail};
use archive::Archive;
use client::fresh::{self, NoHistory};
use client::{BadReceipt, Checkpoint, Client, ErrorCode, Options, SavedReceipt};
use fleet::{Claims, Cut, DEBTS_FILE, Debt, Network};
use protocol::version::{self, RECEIPT_LAYOUT};
use protocol::{
    Anchor, Committees, CreditRoute, Directory, Fare, Header, HistoryRoot, Invalid, OperationReceipt, Outcome, Receipt,
    ShardId, Time, Verified, Zip215, codec,
};
use serde_json::json;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// A network that says nothing for this long is taken to be out of reach.
const REACH_PATIENCE: Duration = Duration::from_secs(2);

/// Check a saved receipt
///
/// It exits as `pay` would have: 0 for paid, 3 for declined, 4 for expired; with 5 if the receipt proves nothing, and with 6
/// if that cannot be told. It asks the network whether the receipt's keys still sit and, if they have left, finds its block in
/// the archive.
///
/// If the network is out of reach, it goes by genesis.json and the checkpoint in the network's folder, and warns of that: if
/// the receipt's keys have left since, it believes whoever holds three of them. So check a stranger's receipt with --online.
/// With --json, `rests_on` is `network`, `checkpoint` or `genesis`.
///
/// In a network that opened from an export, it also checks the old network's receipts, and says whether each was carried
/// over. A paid one that was not exits with 10.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ridgeline verify fare.json\n  ridgeline verify fare.json --online")]
pub struct Args {
    /// A receipt saved by a command's --receipt, by the SDK or by a gate
    file: PathBuf,
    /// Exit with 6 if the network does not answer
    #[arg(long)]
    online: bool,
    /// Do not ask the network
    #[arg(long, conflicts_with = "online")]
    offline: bool,
    /// How long to wait for the network, and for the archive to catch up with it
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = seconds, conflicts_with = "offline")]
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
    Unknown(ErrorCode, String),
    /// The network was not heard.
    Unheard(ErrorCode, String),
    /// The committees that lead to its keys, of this shard, are not known here.
    Unintroduced(ShardId, String),
}

/// What is known offline of the keys that signed a receipt.
enum Keys {
    MaySit,
    HaveLeft,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let network = Network::open(&args.network.dir)?;
    let bytes = std::fs::read(&args.file).with_context(|| format!("cannot read {}", args.file.display()))?;
    // N4: the rest of a later version's file may make no sense here, and yet be true.
    let found = crate::saving::parse::<serde_json::Value>(&bytes).ok().and_then(|file| file["version"].as_u64());
    if let Some(found) = found.filter(|&found| found > RECEIPT_LAYOUT.into())
        && crate::saving::parse::<protocol::Genesis>(&bytes).is_err()
    {
        bail!(
            "the receipt {} {}; check it with a newer build",
            args.file.display(),
            version::mismatch(found, RECEIPT_LAYOUT)
        );
    }
    let check = if is_of_operation(&bytes) { check::<OperationReceipt> } else { check::<Receipt> };
    check(bytes, network, args, terminal)
}

fn is_of_operation(bytes: &[u8]) -> bool {
    match crate::saving::parse::<serde_json::Value>(bytes) {
        Ok(file) => file["summary"].get("action").is_some(),
        Err(_) => codec::decode::<Receipt>(bytes).is_err() && codec::decode::<OperationReceipt>(bytes).is_ok(),
    }
}

/// What a receipt says was paid. Nothing is verified, so it serves only where its holder's word would.
pub fn unverified_payment(bytes: &[u8]) -> Option<(Fare, Places)> {
    fn read<R: Described>(bytes: &[u8]) -> Option<R> {
        codec::decode(bytes).ok().or_else(|| crate::saving::parse::<SavedReceipt<R>>(bytes).ok()?.unverified().ok())
    }
    let (payment, settlements) = if is_of_operation(bytes) {
        let OperationReceipt { operation, settlements, .. } = read(bytes)?;
        (Fare::Operation(operation), Vec::from_iter(settlements.into_iter().map(|it| it.0)))
    } else {
        let Receipt { transfer, settlement, .. } = read(bytes)?;
        (Fare::Transfer(transfer), vec![settlement])
    };
    let first = settlements.first().filter(|it| it.outcome.is_success())?;
    Some((payment, (first.position, places::routes(settlements.iter().map(|it| it.outcome)))))
}

fn check<R: Described>(bytes: Vec<u8>, network: Network, args: Args, terminal: &Terminal) -> Result<Code> {
    let mut next = network.kept_cut()?;
    while let Some(kept) = next {
        let cut = &kept.cut;
        if let Ok(saved) = parse::<R>(&bytes, &Committees::new(&cut.genesis))
            && R::origin(&saved.summary).0 == cut.genesis.network
        {
            let archive = args.database.named().map(|location| Archive::new(location, cut.genesis.clone().into()));
            let judged = judge_carried(&saved, cut, &kept.claims()?.unwrap_or_default(), archive, terminal);
            return Ok(judged.unwrap_or_else(|doubt| show_doubt(doubt, &args.file, terminal)));
        }
        next = kept.earlier()?;
    }
    if let Ok(saved) = parse::<R>(&bytes, &Committees::new(network.genesis()))
        && R::origin(&saved.summary).0 != network.genesis().network
        && !network.genesis().is_first()
    {
        let why = "it is of another network. If this one continues that, check it in the folder that has its cut.json";
        return Ok(show_doubt(Doubt::Unknown(ErrorCode::OtherNetwork, why.into()), &args.file, terminal));
    }
    let offline = || verify_offline::<R>(&bytes, &network, stored_checkpoint(&network).as_ref());
    let archive = Archive::new(args.database.location(&network), network.genesis().clone());
    let verdict = match offline() {
        Err(forged @ Doubt::Invalid(_)) => Err(forged),
        _ if args.offline => Err(Doubt::Unheard(ErrorCode::Other, "--offline was given".into())),
        first => {
            let reach = (!args.online).then_some(REACH_PATIENCE.min(args.timeout));
            verify_online(first, &bytes, &network, &archive, reach, args.timeout)
        }
    };
    let verdict = match verdict {
        // Anew, since the part of the network that did answer may have told of a change of keys.
        Err(Doubt::Unheard(_, why)) if !args.online => offline().and_then(|(receipt, keys)| match keys {
            Keys::MaySit => Ok((receipt, warn_offline(&why, &network, terminal))),
            Keys::HaveLeft => Err(Doubt::Unknown(
                ErrorCode::RetiredKeys,
                format!(
                    "its keys have left shard {}, so anyone may hold them by now. Check it with --online ({why})",
                    receipt.anchor().certified.header.shard
                ),
            )),
        }),
        verdict => verdict.map(|receipt| (receipt, Basis::Network)),
    };
    let gate = Gate::of(network, args.state, args.timeout);
    let verdict = verdict.and_then(|(receipt, basis)| {
        let doubt =
            |why| Doubt::Unknown(ErrorCode::Other, format!("{why:#}. Mend that, or name another folder with --state"));
        let is_online = matches!(basis, Basis::Network);
        gate.remember_receipt(&receipt).map_err(doubt)?;
        // Q2: only its shard can say where an earlier payment went.
        if is_online && R::settled(&receipt).denial().is_some_and(protocol::Denial::shows_a_payment) {
            let mut seen = client::ReadToken::default();
            let observed = gate.connected(async |it| it.observe(&receipt, &mut seen, gate.patience).await);
            let unread =
                |why: anyhow::Error| Doubt::Unknown(ErrorCode::Other, format!("{why:#}. Check it with --offline"));
            observed.and_then(|it| Ok(it?)).map_err(unread)?;
            gate.remember(&seen, &gate.genesis().directory).map_err(doubt)?;
        }
        Ok((receipt, basis))
    });
    Ok(match verdict {
        Ok((receipt, basis)) => {
            receipt::show(&receipt, R::settled(&receipt).balance.plain(), Some(basis), gate.genesis(), terminal)
        }
        Err(doubt) => show_doubt(doubt, &args.file, terminal),
    })
}

/// D7: for a receipt of a network that this one continues. The `claims` or that one's `archive` can show its block.
fn judge_carried<R: Described>(
    saved: &SavedReceipt<R>,
    cut: &Cut,
    claims: &Claims,
    archive: Option<Archive>,
    terminal: &Terminal,
) -> Result<Code, Doubt> {
    let committees = archive.as_ref().map(|archive| archive.committees(R::origin(&saved.summary).1)).transpose();
    let committees = committees.map_err(|why| Doubt::Unknown(ErrorCode::ArchiveDown, why.to_string()))?;
    let mut committees = committees.unwrap_or_else(|| Committees::new(&cut.genesis));
    let kept = |shard: ShardId| claims.histories.get(usize::from(shard.0));
    for introduction in kept(R::origin(&saved.summary).1).into_iter().flat_map(|it| &it.introductions) {
        let why = |why| format!("the archive has other committees than the export counted: {why}");
        committees.admit(introduction, &Zip215).map_err(|it| Doubt::Unknown(ErrorCode::RetiredKeys, why(it)))?;
    }
    let kept_hash = |header: &Header| kept(header.shard)?.blocks.get(&header.height).copied();
    let receipt = match saved.verify_knowing(cut.genesis.network, &mut committees) {
        Ok(receipt) => receipt,
        Err(BadReceipt::RetiredKeys(receipt))
            if archive.is_some() || kept_hash(receipt.anchor().header()).is_some() =>
        {
            *receipt
        }
        Err(why @ (BadReceipt::RetiredKeys(_) | BadReceipt::NeedsCheckpoint(..))) => {
            return Err(Doubt::Unknown(
                ErrorCode::RetiredKeys,
                format!("{why}. Name an archive of the old network with --database"),
            ));
        }
        Err(why) => return Err(Doubt::Invalid(why.to_string())),
    };
    let header = receipt.anchor().header();
    let nearest = |whole| kept(header.shard).and_then(|it| it.root_with(header.height)).unwrap_or(whole);
    match (kept_hash(header), archive.zip(cut.history_with(header.shard, header.height).map(nearest))) {
        (Some(hash), _) if hash == header.hash() => {}
        (Some(_), _) => return Err(Doubt::Invalid("its block is not in the old network's history".into())),
        (None, Some((archive, history))) => {
            let written = archive.progress().map_err(|why| Doubt::Unknown(ErrorCode::ArchiveDown, why.to_string()))?;
            if written.iter().all(|it| it.shard != header.shard || it.height < history.height) {
                let why = format!(
                    "that archive ends before height {} of shard {}. Name one that the export was made from. If there is \
                     none, leave out --database to go by the old keys alone",
                    history.height, header.shard
                );
                return Err(Doubt::Unknown(ErrorCode::RetiredKeys, why));
            }
            find_in_history(receipt.anchor(), history, &archive, Instant::now())?;
        }
        (None, None) => {
            terminal.warn("this rests on the old network's keys: whoever has kept three could have forged it")
        }
    }
    let (at, id) = (R::settled(&receipt).position, R::settled(&receipt).id);
    let is_carried_over = cut.history_with(at.shard, at.height).is_some() && !claims.has_undone(id);
    name_debts(&receipt, claims, is_carried_over, terminal);
    let basis = Basis::Cut { is_carried_over };
    Ok(receipt::show(&receipt, R::settled(&receipt).balance.plain(), Some(basis), &cut.genesis, terminal))
}

/// D5: each leg has a credit of its own, so each may be owed to another account.
fn name_debts<R: Described>(receipt: &Verified<R>, claims: &Claims, is_carried_over: bool, terminal: &Terminal) {
    let (from, payments) = (R::settled(receipt).position.shard, receipt.payments());
    for &(payee, amount, outcome) in &payments {
        let Outcome::Paid(CreditRoute { shard, position, .. }) = outcome else { continue };
        let row = position.and_then(|position| {
            claims.debts.iter().position(|it| it.shard.zip(it.sent_to) == Some((from, (shard, position))))
        });
        let is_like = |it: &Debt| it.is_unplaced() && (it.payee, it.amount) == (Some(payee), amount);
        let alike = Vec::from_iter((2..).zip(&claims.debts).filter(|(_, it)| position.is_some() && is_like(it)));
        let is_split = payments.len() > 1;
        let what = if is_split { format!("its leg of {} to {payee}", amount.0) } else { "it".into() };
        if let Some(row) = row {
            let kind = claims.debts[row].kind.word();
            terminal.warn(format!("line {} of the export's {DEBTS_FILE} lists {what}, as `{kind}`", row + 2));
        } else if let Some((line, debt)) = alike.first().filter(|_| !is_carried_over) {
            terminal.warn(format!(
                "line {line} of the export's {DEBTS_FILE} lists a credit like {what}, as `{}`, and no source says whose that \
                 is. Such rows of this payee and amount: {}. Let each stand for one receipt",
                debt.kind.word(),
                alike.len()
            ));
        } else if is_split && !is_carried_over && !claims.debts.is_empty() {
            terminal.warn(format!("the export's {DEBTS_FILE} lists no credit for {what}"));
        }
    }
}

fn show_doubt(doubt: Doubt, file: &Path, terminal: &Terminal) -> Code {
    let (outcome, code, error, summary, why) = match doubt {
        Doubt::Invalid(why) => ("invalid", Code::Invalid, ErrorCode::Invalid, "proves nothing", why),
        Doubt::Unknown(error, why) | Doubt::Unheard(error, why) => {
            ("unknown", Code::Unknown, error, "could not be checked", why)
        }
        Doubt::Unintroduced(_, why) => ("unknown", Code::Unknown, ErrorCode::Stale, "could not be checked", why),
    };
    let text = format!("{outcome}: {} {summary}: {why}", file.display());
    terminal.result(json!({ "outcome": outcome, "code": error, "reason": why }), text);
    code
}

fn warn_offline(why: &str, network: &Network, terminal: &Terminal) -> Basis {
    let (basis, known) = match stored_checkpoint(network) {
        Some(_) => (Basis::Checkpoint, "the genesis and the checkpoint"),
        None => (Basis::Genesis, "the genesis"),
    };
    terminal.warn(format!(
        "checked offline ({why}). This rests on {known} alone: if the receipt's keys have left since, whoever holds \
         three of them could have forged it"
    ));
    basis
}

fn stored_checkpoint(network: &Network) -> Option<Checkpoint> {
    codec::decode(&std::fs::read(network.checkpoint_file()).ok()?).ok()
}

/// A receipt file, or a receipt's bare bytes.
fn parse<R: Described>(bytes: &[u8], committees: &Committees) -> Result<SavedReceipt<R>, Doubt> {
    match codec::decode(bytes) {
        Ok(receipt) => Ok(SavedReceipt::of_bare(receipt, committees)),
        Err(_) => crate::saving::parse(bytes).map_err(|why| Doubt::Invalid(format!("it is not a receipt: {why}"))),
    }
}

/// By the genesis, and by whatever verifies of the checkpoint, if there is one.
fn verify_offline<R: Described>(
    bytes: &[u8],
    network: &Network,
    checkpoint: Option<&Checkpoint>,
) -> Result<(Verified<R>, Keys), Doubt> {
    let (genesis, path) = (network.genesis(), network.checkpoint_file());
    let mut committees = checkpoint.map_or_else(|| Committees::new(genesis), |it| it.committees(genesis));
    let saved = parse(bytes, &committees)?;
    let receipt = match saved.verify_knowing(genesis.network, &mut committees) {
        Ok(receipt) => receipt,
        Err(BadReceipt::RetiredKeys(receipt)) => return Ok((*receipt, Keys::HaveLeft)),
        Err(why @ BadReceipt::NeedsCheckpoint(shard, _)) => {
            return Err(Doubt::Unintroduced(
                shard,
                format!(
                    "{why}. Copy the payer's checkpoint to {}, or get a whole receipt with `ridgeline lookup --receipt`",
                    path.display()
                ),
            ));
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
                Err(BadReceipt::NeedsCheckpoint(..)) if is_about_keys => Err(Doubt::Unknown(
                    ErrorCode::RetiredKeys,
                    format!(
                        "it does not follow from the committees in {}, and either may be forged: get a whole receipt with \
                     `ridgeline lookup --receipt`",
                        path.display()
                    ),
                )),
                Err(_) => Err(Doubt::Invalid(why.to_string())),
            };
        }
    };
    // The directory tells of changes in shards whose successions this client has never fetched.
    let header = &receipt.anchor().certified.header;
    let lineage = committees.lineage(header.shard).expect("it has just vouched for the header");
    let mut directories = checkpoint.into_iter().flat_map(|it| it.directory.iter().chain(&it.copy));
    let is_damaged = |directory: &Directory| directory.committees.is_empty();
    let may_sit = directories.all(|(it, _)| is_damaged(it) || lineage.require_present_keys(header, it).is_ok());
    Ok((receipt, if may_sit { Keys::MaySit } else { Keys::HaveLeft }))
}

/// Goes on from what was found `offline`. With `reach`, it gives up that soon on a network that says nothing.
fn verify_online<R: Described>(
    offline: Result<(Verified<R>, Keys), Doubt>,
    bytes: &[u8],
    network: &Network,
    archive: &Archive,
    reach: Option<Duration>,
    patience: Duration,
) -> Result<Verified<R>, Doubt> {
    let deadline = Instant::now() + patience;
    let asked = connected(network, Options::default(), async |client| {
        if let Some(reach) = reach
            && let Err(why) = client.governance(reach).await
        {
            return Err(unheard("governance", why, &client).await);
        }
        let (receipt, _) = match offline {
            Err(Doubt::Unintroduced(shard, _)) => {
                learn_committees(shard, &client, deadline).await?;
                verify_offline(bytes, network, client.checkpoint().await.ok().as_ref())?
            }
            offline => offline?,
        };
        let history = history_for(&receipt.anchor().certified.header, &client, deadline).await?;
        Ok((receipt, history))
    });
    let (receipt, history) = asked.map_err(|why| Doubt::Unheard(ErrorCode::Other, format!("{why:#}")))??;
    history.map_or(Ok(()), |history| find_in_history(receipt.anchor(), history, archive, deadline)).map(|()| receipt)
}

/// A client learns a shard's committees by reading from it, once governance has told it where the shard is.
async fn learn_committees(shard: ShardId, client: &Client, deadline: Instant) -> Result<(), Doubt> {
    let state = match fresh::governance(client, time_until(deadline)).await {
        Ok(state) => state,
        Err(why) => return Err(unheard("governance", why, client).await),
    };
    if state.directory().sitting().any(|committee| committee.shard() == shard)
        && let Err(why) = fresh::header_after(Time(0), client, shard, time_until(deadline)).await
    {
        return Err(unheard("its shard", why, client).await);
    }
    Ok(())
}

async fn unheard(who: &str, why: client::Unknown, client: &Client) -> Doubt {
    Doubt::Unheard(client.code_of(why).await, format!("{who} gave no answer: {}", explain(why, client).await))
}

/// M5: a header by keys that no longer sit counts only if it is in its shard's true history.
fn find_in_history(anchor: &Anchor, history: HistoryRoot, archive: &Archive, deadline: Instant) -> Result<(), Doubt> {
    // The signers choose all that their ancestor's header says, its shard too.
    let (signed, header) = (&anchor.certified.header, anchor.header());
    let retired = Invalid::RetiredKeys(signed.shard);
    let proof = patiently(time_until(deadline), || archive.prove_block(signed.shard, header.height, history.height));
    let proof = proof.map_err(|why| Doubt::Unknown(ErrorCode::RetiredKeys, format!("{retired}, and {why}")))?;
    if proof.is_some_and(|proof| history.includes(header, &proof).is_ok()) {
        return Ok(());
    }
    Err(Doubt::Invalid(format!("{retired}, and its block is not in that shard's history")))
}

fn time_until(deadline: Instant) -> Duration {
    deadline.saturating_duration_since(Instant::now())
}

async fn history_for(signed: &Header, client: &Client, deadline: Instant) -> Result<Option<HistoryRoot>, Doubt> {
    match fresh::history_for(signed, Duration::ZERO, client, time_until(deadline)).await {
        Ok(history) => Ok(history),
        Err(NoHistory::Unheard(who, why)) => Err(unheard(who, why, client).await),
        Err(why @ NoHistory::DatedAhead) => Err(Doubt::Unknown(ErrorCode::WrongClock, why.to_string())),
    }
}
