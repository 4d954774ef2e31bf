//! M2: the signed transfers and operations whose outcome this client has not learnt, each in a file of its own; and the paid orders,
//! which are kept for good, through recoveries too (D8).

use super::alike;
use super::once::ADVICE;
use super::order::{has_chosen_key, is_named, order_of, orders_in, validity};
use crate::archive::DatabaseArg;
use crate::gate::Gate;
use crate::saving::{parse, save_new};
use crate::terminal::Terminal;
use anyhow::{Context, Result, bail, ensure};
use archive::calendar;
use protocol::{Amount, NetworkId, Timing, Transaction, TransferId, codec};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

/// Has an empty file for each transfer of an earlier network that does not count in a later one. Its name says both.
pub(super) const VOID_FOLDER: &str = "void";

/// Only `signed` is sent; the rest is for people, and must agree with it.
#[derive(PartialEq, Serialize, Deserialize)]
struct SavedTransfer {
    id: TransferId,
    payer: String,
    payee: String,
    amount: Amount,
    signed: String,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct SavedOperation {
    id: TransferId,
    account: String,
    action: String,
    signed: String,
}

#[derive(PartialEq, Serialize)]
#[serde(untagged)]
enum Saved {
    Transfer(SavedTransfer),
    Operation(SavedOperation),
}

impl Saved {
    fn of(transaction: &Transaction) -> Self {
        let (id, account, signed) =
            (transaction.id(), transaction.account().to_string(), hex::encode(transaction.to_bytes()));
        match transaction {
            Transaction::Transfer(it) => {
                let (payee, amount) = (it.transfer.payee.to_string(), it.transfer.amount);
                Self::Transfer(SavedTransfer { id, payer: account, payee, amount, signed })
            }
            Transaction::Operation(it) => {
                Self::Operation(SavedOperation { id, account, action: it.operation.action.word().into(), signed })
            }
        }
    }
}

/// A file of this command's, or the bare bytes that an SDK or a gate keeps.
pub fn load(path: &Path) -> Result<Transaction> {
    let load = || {
        let json = fs::read(path)?;
        let transfer = codec::decode(&json).map(Transaction::Transfer);
        if let Ok(bare) = transfer.or_else(|_| codec::decode(&json).map(Transaction::Operation)) {
            return Ok(bare);
        }
        let (signed, saved) = if parse::<serde_json::Value>(&json)?.get("action").is_some() {
            let saved: SavedOperation = parse(&json)?;
            (Transaction::Operation(codec::decode(&hex::decode(&saved.signed)?)?), Saved::Operation(saved))
        } else {
            let saved: SavedTransfer = parse(&json)?;
            (Transaction::Transfer(codec::decode(&hex::decode(&saved.signed)?)?), Saved::Transfer(saved))
        };
        ensure!(Saved::of(&signed) == saved, "it has been edited: its fields differ from what was signed");
        Ok(signed)
    };
    load().with_context(|| format!("cannot resend the transfer in {}", path.display()))
}

/// The same, and follows a file that has left `unsettled/` since its name was printed.
pub fn load_or_follow(path: &Path) -> Result<Transaction> {
    load(path).or_else(|why| if path.exists() { Err(why) } else { load(&settled_file(path)).map_err(|_| why) })
}

fn settled_file(unsettled: &Path) -> PathBuf {
    unsettled.with_file_name("../settled").join(unsettled.file_name().unwrap_or_default())
}

/// The file of the one by which this folder has seen the same order succeed, in this network or in an earlier one.
pub fn success_of(gate: &Gate, signed: &Transaction) -> Result<Option<PathBuf>> {
    for order in networks_for(gate, signed).flat_map(|network| orders_in(network, signed)) {
        let file = gate.paid_file(order);
        if file.try_exists()? && !load(&file).is_ok_and(|paid| is_void(gate, &paid)) {
            return Ok(Some(file));
        }
    }
    Ok(None)
}

fn networks_for(gate: &Gate, signed: &Transaction) -> impl Iterator<Item = NetworkId> {
    let earlier = if counts_across_networks(gate, signed) { earlier_networks(gate) } else { Vec::new() };
    [signed.network()].into_iter().chain(earlier)
}

/// A close may always be made again, and must be if a recovery has lost it.
fn counts_across_networks(gate: &Gate, signed: &Transaction) -> bool {
    !gate.genesis().is_first() && signed.needs_money()
}

/// A genesis of version 5 lists none, so any other network of which this folder has a read token may be one too.
fn earlier_networks(gate: &Gate) -> Vec<NetworkId> {
    let mut networks = gate.genesis().continues.clone();
    for prefix in gate.other_networks_seen() {
        let is_it = |network: &NetworkId| network.to_string().starts_with(&prefix);
        if !networks.iter().any(is_it) {
            let paid = fs::read_dir(gate.paid_folder()).into_iter().flatten().flatten();
            networks.extend(paid.filter_map(|it| load(&it.path()).ok()).map(|it| it.network()).find(is_it));
        }
    }
    networks
}

/// The command that gets the outcome of `signed`, which is saved in `file`.
pub fn resend_command(gate: &Gate, database: &DatabaseArg, signed: &Transaction, file: &Path) -> String {
    let is_ours = signed.network() == gate.genesis().network;
    let archive = if is_ours { database.as_option() } else { " --database OLD_ARCHIVE".into() };
    format!("ridgeline pay {} --resend {}{archive}", gate.as_options(), input::shell_word(file))
}

/// An unsettled one of the same order, and its file.
pub fn earlier(gate: &Gate, signed: &Transaction, terminal: &Terminal) -> Result<Option<(Transaction, PathBuf)>> {
    let folder = gate.unsettled_file(signed.id()).with_file_name("");
    if folder.try_exists()? { find(gate, signed, |old| is_same(signed, old), terminal) } else { Ok(None) }
}

fn is_same(new: &Transaction, old: &Transaction) -> bool {
    orders_in(old.network(), new).contains(&order_of(old))
}

/// Nothing was sent, since another command of this folder's has paid the same order, or may have.
#[derive(Debug)]
pub struct Duplicate {
    pub text: String,
    /// If this folder has seen it paid, in this network.
    pub first: Option<TransferId>,
}

impl std::fmt::Display for Duplicate {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.text)
    }
}

fn refuse_if_alike((gate, database): (&Gate, &DatabaseArg), new: &Transaction) -> Result<()> {
    for network in networks_for(gate, new) {
        for file in alike::files(gate, network, new).context("cannot look among this folder's payments")? {
            let old = load(&file).context("this order may have been paid before, so nothing was sent")?;
            if alike::may_repeat(new, &old, true) && !is_void(gate, &old) {
                let first = (network == new.network() && is_noted_as_paid(gate, &old)).then(|| old.id());
                let known = first.map_or("may have been paid before".into(), |it| format!("was paid before, by {it}"));
                let keyed = if has_chosen_key(&old) { ", under an idempotency key" } else { "" };
                let advice =
                    if has_chosen_key(new) { "To make a second payment, give it another --reference" } else { ADVICE };
                let resend = resend_command(gate, database, &old, &file);
                let text = format!(
                    "an order with these payees, amounts and reference {known}{keyed}, so nothing was sent.\nTo see that \
                     payment:\n  {resend}\n{advice}"
                );
                bail!(Duplicate { text, first });
            }
        }
    }
    Ok(())
}

/// Saves a new transfer before it is sent, and in `copy` too. Unless `may_duplicate`, it refuses one that repeats a
/// payment whose outcome is unknown: whoever runs a failed command again means to pay once. Returns the transfer to
/// send, and its file. For an order with a reference that has just been paid, that is the earlier transfer.
pub fn record(
    (gate, database): (&Gate, &DatabaseArg),
    signed: Transaction,
    copy: Option<&Path>,
    may_duplicate: bool,
    terminal: &Terminal,
) -> Result<(Transaction, PathBuf)> {
    let file = gate.unsettled_file(signed.id());
    let folder = file.parent().expect("it is in a folder");
    // Held until the file is there, so that of two commands at once the second sees the first.
    let _lock = lock(gate, folder)?;

    let (noun, terms, paid_or_done) = match signed {
        Transaction::Transfer(_) => ("transfer", "this payer, payee, amount and reference", "paid"),
        Transaction::Operation(_) => ("operation", "these terms", "carried out"),
    };
    // The ledger answers for a key that its caller chose. This folder only keeps a retry from adding one.
    let is_keyed = has_chosen_key(&signed);
    let is_checked = !(may_duplicate || is_keyed && success_of(gate, &signed)?.is_some());
    let is_first = |old: &Transaction| !is_keyed && is_same(&signed, old) || alike::may_repeat(&signed, old, false);
    if is_checked && let Some((earlier, file)) = find(gate, &signed, is_first, terminal)? {
        let advice = if is_keyed { "" } else { "\nTo make a second payment as well, add --allow-duplicate" };
        bail!(
            "an earlier {noun} with {terms} may have been {paid_or_done}, so nothing was sent.\n\
             To learn its outcome, which can never pay twice:\n  {}{advice}",
            resend_command(gate, database, &earlier, &file)
        );
    }
    // Only after the unsettled ones, since another command may be moving it from there to here.
    if is_checked && let Some(paid) = success_of(gate, &signed)? {
        let earlier = load(&paid).context("this order was paid before, so nothing was sent")?;
        let difference = if earlier.network() != signed.network() {
            format!(" in the network {}", earlier.network())
        } else if validity(&earlier) != validity(&signed) {
            ", with another --valid-for".into()
        } else {
            String::new()
        };
        let said = format!("this order was {paid_or_done} before, by the {noun} {}{difference}", earlier.id());
        // Without a reference, or so long after, it may be meant as a new payment. Exit code 0 would say that one was made.
        ensure!(
            difference.is_empty()
                && is_named(&earlier)
                && Timing::of(earlier.expiry(), calendar::now()) != Timing::PastGrace,
            "{said}, so nothing was sent.\nTo get its receipt:\n  {}\n{ADVICE}",
            resend_command(gate, database, &earlier, &paid)
        );
        terminal.warn(format!("{said}, and is not {paid_or_done} again. What follows is of that {noun}.\n{ADVICE}"));
        copy.into_iter().try_for_each(|path| save_new(path, &Saved::of(&earlier)))?;
        return Ok((earlier, paid));
    }
    if is_checked {
        refuse_if_alike((gate, database), &signed)?;
    }
    // Q2: it could not be shown as paid.
    gate.token().context("nothing was sent")?;
    let saved = Saved::of(&signed);
    let placed = place(&saved, &file);
    // The copy comes last, since it can be resent: the order must be known here by then.
    let copied = placed.and_then(|()| copy.map_or(Ok(()), |path| save_new(path, &saved)));
    copied.inspect_err(|_| drop(fs::remove_file(&file)))?;
    Ok((signed, copy.map_or(file, Path::to_owned)))
}

/// Takes note of one that was signed elsewhere and is resent from here, so that its order is not paid beside it.
pub fn adopt(gate: &Gate, signed: &Transaction) -> Result<()> {
    let file = gate.unsettled_file(signed.id());
    if file.exists() || settled_file(&file).exists() || is_noted_as_paid(gate, signed) {
        return Ok(());
    }
    let _lock = lock(gate, file.parent().expect("it is in a folder"))?;
    place(&Saved::of(signed), &file)
}

fn lock(gate: &Gate, folder: &Path) -> Result<File> {
    let lock = fs::create_dir_all(folder).and_then(|()| client::lock_folder(folder, gate.patience));
    lock.with_context(|| format!("cannot use {}", folder.display()))
}

/// Whole or not at all, so that a damaged file is never taken for one that was cut short and not sent.
fn place(saved: &Saved, file: &Path) -> Result<()> {
    let folder = file.parent().expect("it is in a folder");
    let draft = folder.with_extension("new");
    drop(fs::remove_file(&draft));
    save_new(&draft, saved)?;
    let placed = fs::rename(&draft, file).and_then(|()| File::open(folder)?.sync_all());
    placed.with_context(|| format!("cannot write {}", file.display()))
}

/// A command may be killed after its last step, so the folder cannot tell whoever runs it again from one who pays anew.
/// A paid transfer is therefore never forgotten, and moves to its order's file in one step.
pub fn note_paid(gate: &Gate, signed: &Transaction) -> std::io::Result<()> {
    let (file, paid) = (gate.unsettled_file(signed.id()), gate.paid_file(order_of(signed)));
    let sync = |folder: &Path| File::open(folder)?.sync_all();
    let folder = paid.parent().expect("it is in a folder");
    fs::create_dir_all(folder).and_then(|()| sync(&folder.join("..")))?;
    alike::note(gate, signed, &file)?;
    keep_as_settled(&file);
    alike::as_noted(gate, || fs::rename(file, &paid)).and_then(|()| sync(folder))
}

/// For one with a chosen key that has been paid, or may have been, by this attempt or another. Its own command may run again.
pub fn leave_to_key(gate: &Gate, signed: &Transaction) {
    // If this fails it stays unsettled, which stops a second payment just as well.
    if alike::note(gate, signed, &gate.unsettled_file(signed.id())).is_ok() {
        forget(gate, signed);
    }
}

/// For one that has moved no money in this network, and never will. Its order can be made anew.
pub fn forget(gate: &Gate, signed: &Transaction) {
    if signed.network() != gate.genesis().network {
        return drop(void(gate, signed));
    }
    let file = gate.unsettled_file(signed.id());
    keep_as_settled(&file);
    drop(fs::remove_file(file));
}

/// For an earlier network's. Its files stay, since it may count there, as a rehearsal leaves it, or in another recovery of that.
pub fn void(gate: &Gate, signed: &Transaction) -> std::io::Result<()> {
    let mark = void_file(gate, gate.genesis().network, signed);
    fs::create_dir_all(mark.with_file_name("")).and_then(|()| File::create(mark)).map(drop)
}

fn void_file(gate: &Gate, network: NetworkId, signed: &Transaction) -> PathBuf {
    gate.paid_folder().with_file_name(VOID_FOLDER).join(format!("{}-in-{network}", signed.id()))
}

/// What does not count in one network counts in none that continues it.
fn is_void(gate: &Gate, signed: &Transaction) -> bool {
    let genesis = gate.genesis();
    genesis.continues.iter().chain([&genesis.network]).any(|&network| void_file(gate, network, signed).exists())
}

fn is_noted_as_paid(gate: &Gate, signed: &Transaction) -> bool {
    load(&gate.paid_file(order_of(signed))).is_ok_and(|paid| paid.id() == signed.id())
}

/// Only a repeated `--resend` needs it, so a failure costs no more than that.
fn keep_as_settled(file: &Path) {
    let settled = settled_file(file);
    drop(fs::create_dir_all(settled.with_file_name("")).and_then(|()| fs::hard_link(file, settled)));
}

fn find(
    gate: &Gate,
    new: &Transaction,
    is_first: impl Fn(&Transaction) -> bool,
    terminal: &Terminal,
) -> Result<Option<(Transaction, PathBuf)>> {
    let counts =
        |old: &Transaction| old.network() == new.network() || counts_across_networks(gate, new) && !is_void(gate, old);
    let folder = gate.unsettled_file(new.id()).with_file_name("");
    for entry in fs::read_dir(&folder).with_context(|| format!("cannot list {}", folder.display()))? {
        let path = entry?.path();
        match load(&path) {
            Ok(old) if counts(&old) && is_first(&old) => {
                return Ok(Some((old, path)));
            }
            // One that is gone has just been settled.
            Err(why) if path.exists() && is_named_by_id(&path) && !has_chosen_key(new) => bail!(
                "{why:#}\nThat transfer may have been paid, and may be this order's, so nothing was sent. Its id begins \
                 with the file's name. Once it has expired, look for it with `ridgeline history`, and then delete the \
                 file.\nTo pay all the same, add --allow-duplicate"
            ),
            Err(why) if path.exists() => terminal.warn(format!("{why:#}")),
            _ => {}
        }
    }
    Ok(None)
}

/// Others are not this command's.
fn is_named_by_id(path: &Path) -> bool {
    let stem = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".json"));
    stem.is_some_and(|stem| hex::decode(stem).is_ok())
}
