//! `--signer-command`: keys that never leave an HSM or a KMS.

use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result, bail, ensure};
use client::ErrorCode;
use protocol::{PublicKey, SecretKey, Signature};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

/// Between two looks at whether the program has ended.
const MIN_PAUSE: Duration = Duration::from_micros(500);
const MAX_PAUSE: Duration = Duration::from_millis(20);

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
/// A till loses only that refund's attempt.
pub fn external(public: PublicKey) -> Option<SecretKey> {
    let (program, _) = PROGRAM.get()?;
    let try_sign = move |message: &[u8]| {
        let signed = sign(program, public, message).inspect(|_| HAS_SIGNED.store(true, Ordering::Relaxed));
        signed.map_err(|why| format!("the signer command {} failed: {why:#}", program.display()))
    };
    Some(SecretKey::external(public, try_sign, give_up))
}

fn give_up(why: String) -> ! {
    let (code, sent) = match HAS_SIGNED.load(Ordering::Relaxed) {
        false => (Code::Failed, "Nothing was sent"),
        true => (Code::Unknown, "What it signed before may have been sent"),
    };
    Terminal::new(PROGRAM.get().is_some_and(|it| it.1)).error(ErrorCode::Other, &format!("{why}. {sent}"));
    std::process::exit(code as i32)
}

fn sign(program: &Path, public: PublicKey, message: &[u8]) -> Result<Signature> {
    // Some tools read their input twice, or ask for its length, and so cannot take a pipe. Some leave an agent running,
    // which would keep a pipe of their output open.
    let (mut input, output) = (tempfile::NamedTempFile::new()?, tempfile::NamedTempFile::new()?);
    input.write_all(message)?;
    let mut command = Command::new(program);
    let mut child = command.arg(public.to_string()).stdin(input.reopen()?).stdout(output.reopen()?).spawn()?;
    let (timeout, began) = (TIMEOUT.get().copied().unwrap_or(Duration::MAX), Instant::now());
    let status = loop {
        if let Some(status) = child.try_wait()? {
            break status;
        }
        if began.elapsed() > timeout {
            child.kill()?;
            // It may be in a call that no signal ends.
            std::thread::spawn(move || child.wait());
            bail!("it did not answer within {timeout:?}");
        }
        std::thread::sleep((began.elapsed() / 10).clamp(MIN_PAUSE, MAX_PAUSE));
    };
    let printed = std::fs::read(output.path())?;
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
