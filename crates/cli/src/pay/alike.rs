//! M2: the payments of a folder that look alike: those of one account with the same payees, amounts and references, whichever
//! command, key or card has sent them.
//!
//! `paid/` knows a payment by the command that made it, as folders of format 8 do, so programs of both formats can share one.
//! `alike/` has links to the same files, by their order's name. The date of its file `seen` is that of `paid/` when it last
//! had them all, so a program of format 8 that adds one is noticed.

use super::order::{has_chosen_key, has_reference, name_of};
use super::unsettled;
use crate::gate::Gate;
use crate::saving::write_whole;
use protocol::{NetworkId, Transaction};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const SEEN: &str = "seen";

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

/// For a change to `paid/` of which [`note`] has been told, so that the next command need not look through it.
pub fn as_noted(gate: &Gate, change: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let (paid, seen) = (gate.paid_folder(), gate.paid_folder().with_file_name("alike").join(SEEN));
    let was_whole = date_of(&seen)? == date_of(&paid)?;
    change()?;
    if was_whole { File::open(seen)?.set_modified(date_of(&paid)?) } else { Ok(()) }
}

fn date_of(path: &Path) -> io::Result<SystemTime> {
    fs::metadata(path)?.modified()
}

fn folder(gate: &Gate) -> io::Result<PathBuf> {
    let paid = gate.paid_folder();
    let folder = paid.with_file_name("alike");
    [&paid, &folder].into_iter().try_for_each(fs::create_dir_all)?;
    let (seen, changed) = (date_of(&folder.join(SEEN)).unwrap_or(UNIX_EPOCH), date_of(&paid)?);
    if seen != changed {
        let since = if seen < changed { seen } else { UNIX_EPOCH };
        for entry in fs::read_dir(&paid)? {
            let file = entry?.path();
            // A rename sets this time. A damaged file still stops the command that made it.
            let placed_at = |it: fs::Metadata| UNIX_EPOCH + Duration::from_secs(it.ctime() as u64 + 1);
            if fs::metadata(&file).is_ok_and(|it| placed_at(it) >= since) {
                unsettled::load(&file).map_or(Ok(()), |signed| link(&signed, &file, &folder))?;
            }
        }
        [&folder, &folder.join("..")].into_iter().try_for_each(|it| File::open(it)?.sync_all())?;
        write_whole(&folder.join(SEEN), 0o600, |file| Ok(file.set_modified(changed)?)).map_err(io::Error::other)?;
    }
    Ok(folder)
}
