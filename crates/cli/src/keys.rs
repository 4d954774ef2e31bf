//! `ridgeline keygen` and `ridgeline address`.

use crate::accounts::{DEMO_KEYS, Signer};
use crate::terminal::{Code, Terminal};
use anyhow::Result;
use protocol::{Address, PublicKey};
use serde_json::json;
use std::path::PathBuf;

/// Make a new key: write it to a file, and print its address
///
/// Only you can read the file, and an existing one is never replaced. Whoever has it can spend the account's money;
/// without it, nobody can. The account appears in the ledger when it is first paid. Operators' keys and access keys
/// are made the same way, and may be named by their addresses.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ridgeline keygen alice.key")]
pub struct KeygenArgs {
    /// Where to write the key
    file: PathBuf,
}

pub fn generate(args: KeygenArgs, terminal: &Terminal) -> Result<Code> {
    let key = node::key_file::generate();
    node::key_file::write(&args.file, &key)?;
    let address = Address(key.public());
    terminal
        .answer(json!({ "address": address, "key": key.public(), "key_file": args.file.to_string_lossy() }), address)
}

/// Print the address of a key file or of a demo account
///
/// With --json, `key` is the address in hexadecimal, for queries of the history files.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ridgeline address alice.key\n  ridgeline address m0")]
pub struct AddressArgs {
    /// A key file, a demo account such as w0, an address, or a public key in hexadecimal
    account: Signer,
}

pub fn show(args: AddressArgs, terminal: &Terminal) -> Result<Code> {
    let address = args.account.address()?;
    if let Signer::Derived(_) = args.account {
        terminal.warn(DEMO_KEYS);
    }
    let is_derived = matches!(args.account, Signer::Derived(_)) || fleet::Derived::of(address).is_some();
    terminal.answer(json!({ "address": address, "key": address.0, "derived_key": is_derived }), address)
}

/// A public key on the command line.
pub fn public_key(text: &str) -> Result<PublicKey, String> {
    let text = text.trim();
    let key = text.parse().ok().or_else(|| text.parse().ok().map(|Address(key)| key));
    key.ok_or_else(|| "expected 64 hexadecimal digits, or the address that `ridgeline keygen` printed".into())
}
