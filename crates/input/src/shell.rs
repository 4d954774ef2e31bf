//! Words of a command that is printed for a person to paste.

use std::path::Path;

/// A path or a name, quoted so that a POSIX shell passes it on unchanged, and no program takes it for an option.
pub fn shell_word(word: impl AsRef<Path>) -> String {
    let word = word.as_ref().to_string_lossy();
    let word = if word.starts_with('-') { format!("./{word}") } else { word.into() };
    shlex::Quoter::new().allow_nul(true).quote(&word).expect("only a zero byte can be refused").into()
}
