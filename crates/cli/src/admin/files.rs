//! Commands in files, so that operators can sign them on separate machines. None of this needs a network.

use super::decisions::date;
use super::read_keys;
use super::whereabouts::Whereabouts;
use crate::saving::save_new;
use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result, ensure};
use fleet::Network;
use protocol::{Action, Command, PublicKey, SecretKey, Signature, SignedCommand, Verifier, Zip215};
use serde::{Deserialize, Serialize};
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

/// A command's file.
#[derive(Serialize, Deserialize)]
#[serde(from = "DraftFields")]
pub struct Draft {
    #[serde(flatten)]
    pub signed: SignedCommand,
    /// By the drafter's word: no signature covers them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub validators: Vec<Whereabouts>,
}

/// Serde cannot name an unknown field beside flattened ones.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DraftFields {
    command: Command,
    signatures: Vec<(PublicKey, Signature)>,
    #[serde(default)]
    validators: Vec<Whereabouts>,
}

impl From<DraftFields> for Draft {
    fn from(DraftFields { command, signatures, validators }: DraftFields) -> Self {
        Self { signed: SignedCommand { command, signatures }, validators }
    }
}

pub fn sign(args: &SignArgs, dir: &Path, terminal: &Terminal) -> Result<Code> {
    let mut draft = read(std::slice::from_ref(&args.file))?;
    sign_with(&mut draft.signed, &read_keys(&args.keys)?, args.vouch)?;
    // A name of its own, since a kill may have left another's.
    let next = args.file.with_added_extension(format!("{}.new", UNIX_EPOCH.elapsed()?.as_nanos()));
    save_new(&next, &draft)?;
    fs::rename(&next, &args.file).with_context(|| format!("cannot replace {}", args.file.display()))?;
    Ok(present(&draft, &args.file, dir, terminal))
}

pub fn combine(args: &CombineArgs, dir: &Path, terminal: &Terminal) -> Result<Code> {
    let draft = read(&args.files)?;
    save_new(&args.out, &draft)?;
    Ok(present(&draft, &args.out, dir, terminal))
}

pub fn show(args: &ShowArgs, dir: &Path, terminal: &Terminal) -> Result<Code> {
    terminal.delivered(present(&read(std::slice::from_ref(&args.file))?, &args.file, dir, terminal))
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
pub fn read(files: &[PathBuf]) -> Result<Draft> {
    let read_one = |file: &PathBuf| -> Result<Draft> {
        let draft: Draft =
            crate::saving::parse(&fs::read(file)?).context("it is damaged, or a newer build drafted it")?;
        ensure!(
            Zip215.all_valid(&draft.signed.checks()?),
            "a signature does not match: it was changed after it was signed"
        );
        Ok(draft)
    };
    let mut copies = files.iter().map(|file| read_one(file).with_context(|| format!("cannot use {}", file.display())));
    let mut draft = copies.next().expect("clap asks for a file")?;
    for (copy, file) in copies.zip(&files[1..]) {
        let (first, file) = (files[0].display(), file.display());
        draft.signed.merge(&copy?.signed).ok().with_context(|| format!("{first} and {file} are different commands"))?;
    }
    Ok(draft)
}

/// The sentence is made from what is signed, never read from the file.
pub fn present(draft @ Draft { signed, .. }: &Draft, file: &Path, dir: &Path, terminal: &Terminal) -> Code {
    let validators = locate(draft, dir);
    let (command, signers) = (&signed.command, signed.signers().collect::<Vec<_>>());
    let json = json!({
        "event": "file",
        "file": file.to_string_lossy(),
        "id": command.id(),
        "says": command.action.to_string(),
        "command": command,
        "signers": signers,
        "validators": validators,
    });
    let mut lines = vec![
        format!("{} says: {}.", file.display(), command.action),
        format!("  network    {}", command.network),
        format!("  command    number {}, with the id {:.16}", command.sequence, command.id()),
        format!("  expires    {}", date(command.expiry)),
        format!("  signed by  {}", if signers.is_empty() { "nobody yet".into() } else { format!("{signers:?}") }),
    ];
    lines.splice(1..1, validators.iter().map(|it| format!("  validator  {it}")));
    terminal.result(json, lines.join("\n"));
    Code::Done
}

/// Where each validator of the command is, and on whose word. A signer who has the genesis need not take the drafter's.
fn locate(Draft { signed: SignedCommand { command, .. }, validators }: &Draft, dir: &Path) -> Vec<String> {
    let network = Network::open(dir).ok().filter(|it| it.genesis().network == command.network);
    let at_first = network.map(|it| Whereabouts::of_all(&command.action, &it.genesis().directory)).unwrap_or_default();
    let describe = |key| match [validators, &at_first].map(|all| all.iter().find(|it| it.key == key)) {
        [Some(noted), Some(first)] if noted != first => {
            format!("{noted}, says the drafter. BUT by your genesis, {first}")
        }
        [_, Some(first)] => format!("{first}, by your genesis"),
        [Some(noted), None] => format!("{noted}, says the drafter"),
        [None, None] => format!("{key:?} is not described in the file"),
    };
    command.action.validators().into_iter().map(describe).collect()
}
