//! Text that a stranger chose, made safe to show. A terminal wraps long lines, so blanks alone could begin a false one.

const MAX_SHOWN: usize = 400;

/// All of a name. A plain one stands as it is. Any other is put in quotes, in printable ASCII, so that it cannot pass for
/// our own words.
pub fn quoted(name: &str) -> String {
    let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || b".:-_[]".contains(&it));
    if is_plain { name.into() } else { format!("\"{}\"", name.escape_default()).replace("  ", "\\u{20}\\u{20}") }
}

/// The gist of a text that may quote a stranger's file, such as a parser's complaint: one short line of printable ASCII.
pub fn gist(text: impl ToString) -> String {
    let words = text.to_string().split_whitespace().collect::<Vec<_>>().join(" ");
    let mut line = words.replace(|it: char| it != ' ' && !it.is_ascii_graphic(), "?");
    if line.len() > MAX_SHOWN {
        line.replace_range(MAX_SHOWN / 2..line.len() - MAX_SHOWN / 2, "...");
    }
    line
}
