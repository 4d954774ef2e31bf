//! Files that must outlast a crash: a signed transfer, a receipt, a command.

use anyhow::{Context, Result};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

/// Writes a file that does not exist yet, and syncs it and its folder. If the writing fails, no part of it is left.
pub fn save_new(path: &Path, value: &impl serde::Serialize) -> Result<()> {
    let save = || -> io::Result<()> {
        let text = serde_json::to_string_pretty(value)?;
        write_synced(File::create_new(path)?, &text).inspect_err(|_| drop(fs::remove_file(path)))?;
        std::path::absolute(path)?.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
    };
    save().with_context(|| format!("cannot write {}", path.display()))
}

pub fn write_synced(mut file: File, text: &str) -> io::Result<()> {
    writeln!(file, "{text}")?;
    file.sync_all()
}

/// The parser's complaint quotes the file, which may be a stranger's.
pub fn parse<T: serde::de::DeserializeOwned>(json: &[u8]) -> anyhow::Result<T> {
    serde_json::from_str(&input::text(json)?).map_err(|why| anyhow::anyhow!(protocol::gist(why)))
}
