//! Secret keys in files that only their owner can read: those of validators, wallets and access keys alike.

use crate::Error;
use protocol::{PublicKey, SecretKey};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

const MAX_BYTES: u64 = 4096;

/// The public half shows whose key it is, and that the secret half is undamaged.
#[derive(Serialize, Deserialize)]
struct KeyFile {
    public: PublicKey,
    secret: String,
}

pub(crate) fn random_bytes() -> [u8; 32] {
    let mut bytes = [0; 32];
    aws_lc_rs::rand::fill(&mut bytes).expect("the operating system has randomness");
    bytes
}

pub fn generate() -> SecretKey {
    SecretKey::from_seed(random_bytes())
}

/// Durably, and never over another file.
pub fn write(path: &Path, key: &SecretKey) -> Result<(), Error> {
    let contents = KeyFile { public: key.public(), secret: hex::encode(key.seed()) };
    let text = serde_json::to_string_pretty(&contents).expect("two strings are valid JSON") + "\n";
    let write = || {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        File::open(path.with_file_name("."))?.sync_all()
    };
    write().map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => Error::Exists(path.to_owned()),
        _ => Error::file("write the key file", path)(error),
    })
}

pub fn read(path: &Path) -> Result<SecretKey, Error> {
    let mut text = Vec::new();
    let read = File::open(path).and_then(|file| (&file).take(MAX_BYTES).read_to_end(&mut text).and(file.metadata()));
    let mode = read.map_err(Error::file("read the key file", path))?.permissions().mode();
    let key = parse(&text).map_err(|why| format!("it is damaged, or is some other file ({why})"));
    let key = key.map_err(|why| Error::invalid("key file", path, why))?;
    if mode & 0o077 != 0 {
        return Err(Error::KeyNotPrivate(path.to_owned()));
    }
    Ok(key)
}

/// The parser's own message could quote the secret, so only its line is given.
fn parse(bytes: &[u8]) -> Result<SecretKey, String> {
    let text = input::text(bytes).map_err(|why| why.to_string())?;
    let KeyFile { public, secret } = serde_json::from_str(&text)
        .map_err(|why| format!("line {} is not as `ridgeline keygen` writes it", why.line()))?;
    let mut seed = [0; 32];
    let key = hex::decode_to_slice(secret, &mut seed).ok().map(|()| SecretKey::from_seed(seed));
    key.filter(|key| key.public() == public).ok_or_else(|| "its secret does not fit its public key".into())
}
