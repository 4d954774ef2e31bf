//! `--signer-command`: keys that never leave an HSM or a KMS.

use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result, bail, ensure};
use client::ErrorCode;
use protocol::{PublicKey, SecretKey, Signature};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{OnceLock, mpsc};
use std::time::Duration;

/// With whether errors are to be JSON.
static PROGRAM: OnceLock<(PathBuf, bool)> = OnceLock::new();
static TIMEOUT: OnceLock<Duration> = OnceLock::new();
static HAS_SIGNED: AtomicBool = AtomicBool::new(false);

pub fn set(program: PathBuf, terminal: &Terminal) {
    PROGRAM.get_or_init(|| (program, terminal.is_json()));
}

/// For each signature. Without one the program may take any time, as when an operator types a PIN.
pub fn set_timeout(timeout: Duration) {
    TIMEOUT.get_or_init(|| timeout);
}

/// The key in a file, or the signer command's if `name` is an address or a public key.
pub fn key_named(name: &Path) -> Result<SecretKey> {
    match name.to_str().and_then(|text| crate::keys::public_key(text).ok()).filter(|_| !name.exists()) {
        Some(public) => {
            external(public).context("an address cannot sign: name the account's key file, or give --signer-command")
        }
        None => Ok(node::key_file::read(name)?),
    }
}

/// None if there is no signer command. If that fails, the process ends, which every command that signs can bear at any point.
pub fn external(public: PublicKey) -> Option<SecretKey> {
    let (program, is_json) = PROGRAM.get()?;
    let sign_or_end = move |message: &[u8]| match sign(program, public, message) {
        Ok(signature) => {
            HAS_SIGNED.store(true, Ordering::Relaxed);
            signature
        }
        Err(why) => {
            let (code, sent) = match HAS_SIGNED.load(Ordering::Relaxed) {
                false => (Code::Failed, "Nothing was sent"),
                true => (Code::Unknown, "What it signed before may have been sent"),
            };
            let text = format!("the signer command {} failed: {why:#}. {sent}", program.display());
            Terminal::new(*is_json).error(ErrorCode::Other, &text);
            std::process::exit(code as i32)
        }
    };
    Some(SecretKey::external(public, sign_or_end))
}

fn sign(program: &Path, public: PublicKey, message: &[u8]) -> Result<Signature> {
    // Some tools read their input twice, or ask for its length, and so cannot take a pipe.
    let mut input = tempfile::NamedTempFile::new()?;
    input.write_all(message)?;
    let mut command = Command::new(program);
    let mut child = command.arg(public.to_string()).stdin(input.reopen()?).stdout(Stdio::piped()).spawn()?;
    let (mut pipe, (sender, answer)) = (child.stdout.take().expect("it is piped"), mpsc::channel());
    std::thread::spawn(move || {
        let mut printed = Vec::new();
        drop(sender.send(pipe.read_to_end(&mut printed).map(|_| printed)));
    });
    let timeout = TIMEOUT.get().copied().unwrap_or(Duration::MAX);
    let Ok(printed) = answer.recv_timeout(timeout) else {
        child.kill()?;
        bail!("it did not answer within the --timeout of {timeout:?}");
    };
    let (printed, status) = (printed?, child.wait()?);
    ensure!(status.success(), "it ended with {status}");
    let as_hex = || str::from_utf8(&printed).ok()?.trim().parse().ok();
    let Some(signature) = printed[..].try_into().ok().map(Signature).or_else(as_hex) else {
        bail!("it must print a signature of 64 bytes, raw or in hexadecimal, and printed {} bytes", printed.len());
    };
    let verifier = aws_lc_rs::signature::UnparsedPublicKey::new(&aws_lc_rs::signature::ED25519, public.0);
    ensure!(
        verifier.verify(message, &signature.0).is_ok(),
        "that is no Ed25519 signature of its input by the key {public}"
    );
    Ok(signature)
}
