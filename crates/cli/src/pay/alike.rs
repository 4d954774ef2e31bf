//! M2: the payments of a folder that look alike: those of one account with the same payees, amounts and references, whichever
//! command, key or card has sent them.
//!
//! `paid/` knows a payment by the command that made it, as folders of format 8 do, so programs of both formats can share one.
//! `alike/` has links to the same files, by their order's name. If it is missing, it is made from `paid/`.

use super::order::{has_chosen_key, has_reference, name_of};
use super::unsettled;
use crate::gate::Gate;
use protocol::{NetworkId, Transaction};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// Whether `new` may be a retry of `old`. Different chosen keys are different orders, and the ledger answers for equal ones.
/// A settled payment with no name at all is no retry's first, or one such would bar its payee and amount to all later keys.
pub fn may_repeat(new: &Transaction, old: &Transaction, is_settled: bool) -> bool {
    let is_alike = new.account() == old.account() && name_of(new).is_some_and(|name| name_of(old) == Some(name));
    is_alike && (!has_chosen_key(new) || !has_chosen_key(old) && (has_reference(old) || !is_settled))
}

/// The files of the settled payments in `network` that look like this one: the first without a key, and the first with one.
pub fn files(gate: &Gate, network: NetworkId, signed: &Transaction) -> io::Result<Vec<PathBuf>> {
    let folder = folder(gate)?;
    let names = [false, true].into_iter().filter_map(|is_keyed| file_name(network, signed, is_keyed));
    Ok(names.map(|name| folder.join(name)).filter(|file| file.exists()).collect())
}

/// For one that is saved in `file`, and whose order has been paid or may have been.
pub fn note(gate: &Gate, signed: &Transaction, file: &Path) -> io::Result<()> {
    let folder = folder(gate)?;
    link(signed, file, &folder)?;
    File::open(folder)?.sync_all()
}

fn file_name(network: NetworkId, signed: &Transaction, is_keyed: bool) -> Option<String> {
    let keyed = if is_keyed { "-keyed" } else { "" };
    Some(format!("{network}-{}-{}{keyed}.json", signed.account(), name_of(signed)?))
}

fn link(signed: &Transaction, file: &Path, folder: &Path) -> io::Result<()> {
    let Some(name) = file_name(signed.network(), signed, has_chosen_key(signed)) else { return Ok(()) };
    fs::hard_link(file, folder.join(name))
        .or_else(|why| if why.kind() == ErrorKind::AlreadyExists { Ok(()) } else { Err(why) })
}

fn folder(gate: &Gate) -> io::Result<PathBuf> {
    let paid = gate.paid_folder();
    let (folder, draft) = (paid.with_file_name("alike"), paid.with_file_name("alike.new"));
    if folder.try_exists()? {
        return Ok(folder);
    }
    fs::create_dir_all(&paid)?;
    let _lock = client::lock_folder(&paid, gate.patience)?;
    if !folder.try_exists()? {
        fs::create_dir_all(&draft)?;
        for entry in fs::read_dir(&paid)? {
            let file = entry?.path();
            // A damaged one still stops the command that made it.
            unsettled::load(&file).map_or(Ok(()), |signed| link(&signed, &file, &draft))?;
        }
        File::open(&draft)?.sync_all()?;
        fs::rename(&draft, &folder)?;
    }
    Ok(folder)
}
