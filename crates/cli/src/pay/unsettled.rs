//! M2: the signed transfers whose outcome this client has not learnt, each in a file of its own.

use crate::gate::Gate;
use crate::saving::save_new;
use crate::terminal::Terminal;
use anyhow::{Context, Result, bail, ensure};
use protocol::{Amount, SignedTransfer, Transfer, TransferId, codec};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

/// Only `signed` is sent; the rest is for people, and must agree with it.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct SavedTransfer {
    id: TransferId,
    payer: String,
    payee: String,
    amount: Amount,
    signed: String,
}

impl SavedTransfer {
    fn of(signed: &SignedTransfer) -> Self {
        let Transfer { payer, payee, amount, .. } = signed.transfer;
        let (id, signed) = (signed.transfer.id(), hex::encode(codec::encode(signed)));
        Self { id, payer: payer.to_string(), payee: payee.to_string(), amount, signed }
    }

    pub fn load(path: &Path) -> Result<SignedTransfer> {
        let load = || {
            let saved: Self = serde_json::from_slice(&fs::read(path)?)?;
            let signed = codec::decode(&hex::decode(&saved.signed)?)?;
            ensure!(Self::of(&signed) == saved, "it has been edited: its fields differ from what was signed");
            Ok(signed)
        };
        load().with_context(|| format!("cannot resend the transfer in {}", path.display()))
    }
}

/// Saves a new transfer before it is sent, and in `copy` too. Unless `may_duplicate`, it refuses one that repeats a
/// payment whose outcome is unknown: whoever runs a failed command again means to pay once.
pub fn record(
    gate: &Gate,
    signed: &SignedTransfer,
    copy: Option<&Path>,
    may_duplicate: bool,
    terminal: &Terminal,
) -> Result<()> {
    let (file, saved) = (gate.unsettled_file(signed.transfer.id()), SavedTransfer::of(signed));
    let folder = file.parent().expect("it is in a folder");
    // Held until the file is there, so that of two commands at once the second sees the first.
    let lock = fs::create_dir_all(folder).and_then(|()| File::open(folder));
    let lock = lock.and_then(|lock| lock.lock().map(|()| lock));
    let _lock = lock.with_context(|| format!("cannot use {}", folder.display()))?;

    if !may_duplicate && let Some(earlier) = find_duplicate(folder, &signed.transfer, terminal)? {
        bail!(
            "an earlier transfer with this payer, payee, amount and reference may have been paid, so nothing was sent.\n\
             To learn its outcome, which can never pay twice:\n  ridgeline pay {} --resend {}\n\
             To make a second payment as well, add --allow-duplicate",
            gate.as_options(),
            earlier.display()
        );
    }
    copy.into_iter().chain([&*file]).try_for_each(|path| save_new(path, &saved))
}

fn find_duplicate(folder: &Path, new: &Transfer, terminal: &Terminal) -> Result<Option<PathBuf>> {
    for entry in fs::read_dir(folder).with_context(|| format!("cannot list {}", folder.display()))? {
        let path = entry?.path();
        match SavedTransfer::load(&path) {
            Ok(old) if *new == (Transfer { nonce: new.nonce, expiry: new.expiry, ..old.transfer.clone() }) => {
                return Ok(Some(path));
            }
            // One that is gone has just been settled. One that a crash cut short was never sent.
            Err(why) if path.exists() => terminal.warn(format!("{why:#}")),
            _ => {}
        }
    }
    Ok(None)
}
