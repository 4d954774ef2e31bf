//! Files that must outlast a crash: a signed transfer, a receipt, a command.

use anyhow::{Context, Result};
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use tempfile::NamedTempFile;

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

/// Whole or not at all, and on disk when it returns.
pub fn write_whole(path: &Path, mode: u32, write: impl FnOnce(&File) -> Result<()>) -> Result<()> {
    let attempt = || -> Result<()> {
        let folder = std::path::absolute(path)?.with_file_name("");
        let draft = NamedTempFile::new_in(&folder)?;
        write(draft.as_file())?;
        draft.as_file().set_permissions(Permissions::from_mode(mode))?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        Ok(File::open(folder)?.sync_all()?)
    };
    attempt().with_context(|| format!("cannot write {}", path.display()))
}
