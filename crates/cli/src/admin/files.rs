//! Commands in files, so that operators can sign them on separate machines. None of this needs a network.

use super::decisions::date;
use super::read_keys;
use crate::saving::save_new;
use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result, ensure};
use protocol::{Action, SecretKey, SignedCommand, Verifier, Zip215};
use serde_json::json;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

/// Add your signature to a drafted command, offline
///
/// It shows what you have signed; `ridgeline admin show` shows that beforehand. A signature counts only for that
/// network, that number of command, and until that expiry.
#[derive(clap::Args)]
pub struct SignArgs {
    /// Written by --draft. It is changed in place
    file: PathBuf,
    /// An operator's key file; may be repeated
    #[arg(long = "key", value_name = "FILE", required = true)]
    keys: Vec<PathBuf>,
    /// Needed for a rescue, and for go-on-without: you vouch for what its sentence says
    #[arg(long)]
    vouch: bool,
}

/// Put the signatures of several copies of one command into one file, offline
#[derive(clap::Args)]
pub struct CombineArgs {
    /// The copies
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

/// Show what a drafted command says and who has signed it, offline
#[derive(clap::Args)]
pub struct ShowArgs {
    /// Written by --draft
    file: PathBuf,
}

pub fn sign(args: &SignArgs, terminal: &Terminal) -> Result<Code> {
    let mut signed = read(std::slice::from_ref(&args.file))?;
    sign_with(&mut signed, &read_keys(&args.keys)?, args.vouch)?;
    // A name of its own, since a kill may have left another's.
    let next = args.file.with_added_extension(format!("{}.new", UNIX_EPOCH.elapsed()?.as_nanos()));
    save_new(&next, &signed)?;
    fs::rename(&next, &args.file).with_context(|| format!("cannot replace {}", args.file.display()))?;
    Ok(present(&signed, &args.file, terminal))
}

pub fn combine(args: &CombineArgs, terminal: &Terminal) -> Result<Code> {
    let signed = read(&args.files)?;
    save_new(&args.out, &signed)?;
    Ok(present(&signed, &args.out, terminal))
}

pub fn show(args: &ShowArgs, terminal: &Terminal) -> Result<Code> {
    Ok(present(&read(std::slice::from_ref(&args.file))?, &args.file, terminal))
}

/// G5: nobody signs in passing what rests on their word.
pub fn sign_with(signed: &mut SignedCommand, keys: &[SecretKey], vouches: bool) -> Result<()> {
    let action = &signed.command.action;
    let needs_vouching = matches!(action, Action::Rescue { .. } | Action::GoOnWithout { .. }) && !keys.is_empty();
    ensure!(
        vouches || !needs_vouching,
        "nothing was signed. It says: {action}.\nIf you do vouch for that, add --vouch"
    );
    keys.iter().for_each(|key| signed.sign(key));
    Ok(())
}

/// One command with the signatures of all its copies. Each copy is verified, so that a bad signature displaces no good one.
pub fn read(files: &[PathBuf]) -> Result<SignedCommand> {
    let read_one = |file: &PathBuf| -> Result<SignedCommand> {
        let signed: SignedCommand =
            crate::saving::parse(&fs::read(file)?).context("it is damaged, or a newer build drafted it")?;
        ensure!(Zip215.all_valid(&signed.checks()?), "a signature does not match: it was changed after it was signed");
        Ok(signed)
    };
    let mut copies = files.iter().map(|file| read_one(file).with_context(|| format!("cannot use {}", file.display())));
    let mut signed = copies.next().expect("clap asks for a file")?;
    for (copy, file) in copies.zip(&files[1..]) {
        let (first, file) = (files[0].display(), file.display());
        signed.merge(&copy?).ok().with_context(|| format!("{first} and {file} are different commands"))?;
    }
    Ok(signed)
}

/// The sentence is made from what is signed, never read from the file.
pub fn present(signed: &SignedCommand, file: &Path, terminal: &Terminal) -> Code {
    let (command, signers) = (&signed.command, signed.signers().collect::<Vec<_>>());
    let json = json!({
        "event": "file",
        "file": file.to_string_lossy(),
        "id": command.id(),
        "says": command.action.to_string(),
        "command": command,
        "signers": signers,
    });
    let lines = [
        format!("{} says: {}.", file.display(), command.action),
        format!("  network    {}", command.network),
        format!("  command    number {}, with the id {:.16}", command.sequence, command.id()),
        format!("  expires    {}", date(command.expiry)),
        format!("  signed by  {}", if signers.is_empty() { "nobody yet".into() } else { format!("{signers:?}") }),
    ];
    terminal.result(json, lines.join("\n"));
    Code::Done
}
