//! M2: the signed transfers and operations whose outcome this client has not learnt, each in a file of its own; and the paid orders,
//! which are kept for good.

use crate::gate::Gate;
use crate::saving::{parse, save_new};
use crate::terminal::Terminal;
use anyhow::{Context, Result, bail, ensure};
use archive::calendar;
use protocol::{
    AccountAction, AccountOperation, Amount, Reference, Time, Timing, Transaction, Transfer, TransferId, codec,
};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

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

pub fn load(path: &Path) -> Result<Transaction> {
    let load = || {
        let json = fs::read(path)?;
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

/// The same whenever one command is run: it leaves out the nonce, and the times that are counted from now.
fn order_of(signed: &Transaction) -> TransferId {
    let (nonce, expiry) = ([0; 16], Time(0));
    match signed {
        Transaction::Transfer(it) => Transfer { nonce, expiry, ..it.transfer.clone() }.id(),
        Transaction::Operation(it) => {
            let mut order = AccountOperation { nonce, expiry, ..it.operation.clone() };
            if let AccountAction::Authorize(terms) = &mut order.action {
                terms.until = Time(0);
            }
            order.id()
        }
    }
}

/// Whether the same again can only be meant as the same order.
fn is_named(signed: &Transaction) -> bool {
    let is_some = |reference: &Reference| !reference.as_str().is_empty();
    match signed {
        Transaction::Transfer(it) => is_some(&it.transfer.reference),
        Transaction::Operation(it) => match &it.operation.action {
            AccountAction::Authorize(terms) => is_some(&terms.reference),
            AccountAction::Debit(debit) => debit.close || debit.legs.iter().any(|leg| is_some(&leg.reference)),
            AccountAction::Close(_) => true,
        },
    }
}

/// Whether this folder has seen the same order succeed.
pub fn has_succeeded(gate: &Gate, signed: &Transaction) -> std::io::Result<bool> {
    gate.paid_file(order_of(signed)).try_exists()
}

/// The file of an unsettled one of the same order.
pub fn earlier(gate: &Gate, signed: &Transaction, terminal: &Terminal) -> Result<Option<PathBuf>> {
    let folder = gate.unsettled_file(signed.id()).with_file_name("");
    if folder.try_exists()? { find_duplicate(&folder, signed, terminal) } else { Ok(None) }
}

/// Saves a new transfer before it is sent, and in `copy` too. Unless `may_duplicate`, it refuses one that repeats a
/// payment whose outcome is unknown: whoever runs a failed command again means to pay once. Returns the transfer to
/// send, and its file. For an order with a reference that has just been paid, that is the earlier transfer.
pub fn record(
    gate: &Gate,
    signed: Transaction,
    copy: Option<&Path>,
    may_duplicate: bool,
    terminal: &Terminal,
) -> Result<(Transaction, PathBuf)> {
    let file = gate.unsettled_file(signed.id());
    let folder = file.parent().expect("it is in a folder");
    // Held until the file is there, so that of two commands at once the second sees the first.
    let lock = fs::create_dir_all(folder).and_then(|()| client::lock_folder(folder, gate.patience));
    let _lock = lock.with_context(|| format!("cannot use {}", folder.display()))?;

    let (noun, terms, paid_or_done) = match signed {
        Transaction::Transfer(_) => ("transfer", "this payer, payee, amount and reference", "paid"),
        Transaction::Operation(_) => ("operation", "these terms", "carried out"),
    };
    if !may_duplicate && let Some(earlier) = find_duplicate(folder, &signed, terminal)? {
        bail!(
            "an earlier {noun} with {terms} may have been {paid_or_done}, so nothing was sent.\n\
             To learn its outcome, which can never pay twice:\n  ridgeline pay {} --resend {}\n\
             To make a second payment as well, add --allow-duplicate",
            gate.as_options(),
            input::shell_word(earlier)
        );
    }
    // Only after the unsettled ones, since another command may be moving it from there to here.
    let paid = gate.paid_file(order_of(&signed));
    if !may_duplicate && paid.try_exists()? {
        let earlier = load(&paid).context("this order was paid before, so nothing was sent")?;
        let said = format!("this order was {paid_or_done} before, by the {noun} {}", earlier.id());
        let advice = "To make a second payment, give it a --reference of its own, or add --allow-duplicate";
        // Without a reference, or so long after, it may be meant as a new payment. Exit code 0 would say that one was made.
        ensure!(
            is_named(&earlier) && Timing::of(earlier.expiry(), calendar::now()) != Timing::PastGrace,
            "{said}, so nothing was sent.\nTo get its receipt:\n  ridgeline pay {} --resend {}\n{advice}",
            gate.as_options(),
            input::shell_word(&paid)
        );
        terminal.warn(format!("{said}, and is not {paid_or_done} again. What follows is of that {noun}.\n{advice}"));
        copy.into_iter().try_for_each(|path| save_new(path, &Saved::of(&earlier)))?;
        return Ok((earlier, paid));
    }
    // Q2: it could not be shown as paid.
    gate.token().context("nothing was sent")?;
    // Whole or not at all, so that a damaged file is never taken for one that was cut short and not sent.
    let (saved, draft) = (Saved::of(&signed), folder.with_extension("new"));
    drop(fs::remove_file(&draft));
    save_new(&draft, &saved)?;
    let placed = fs::rename(&draft, &file).and_then(|()| File::open(folder)?.sync_all());
    let placed = placed.with_context(|| format!("cannot write {}", file.display()));
    // The copy comes last, since it can be resent: the order must be known here by then.
    let copied = placed.and_then(|()| copy.map_or(Ok(()), |path| save_new(path, &saved)));
    copied.inspect_err(|_| drop(fs::remove_file(&file)))?;
    Ok((signed, copy.map_or(file, Path::to_owned)))
}

/// A command may be killed after its last step, so the folder cannot tell whoever runs it again from one who pays anew.
/// A paid transfer is therefore never forgotten, and moves to its order's file in one step.
pub fn note_paid(gate: &Gate, signed: &Transaction) -> std::io::Result<()> {
    let (file, paid) = (gate.unsettled_file(signed.id()), gate.paid_file(order_of(signed)));
    let sync = |folder: &Path| File::open(folder)?.sync_all();
    let folder = paid.parent().expect("it is in a folder");
    fs::create_dir_all(folder).and_then(|()| sync(&folder.join("..")))?;
    fs::rename(file, &paid).and_then(|()| sync(folder))
}

fn find_duplicate(folder: &Path, new: &Transaction, terminal: &Terminal) -> Result<Option<PathBuf>> {
    for entry in fs::read_dir(folder).with_context(|| format!("cannot list {}", folder.display()))? {
        let path = entry?.path();
        match load(&path) {
            Ok(old) if order_of(&old) == order_of(new) => {
                return Ok(Some(path));
            }
            // One that is gone has just been settled.
            Err(why) if path.exists() && is_named_by_id(&path) => bail!(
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
