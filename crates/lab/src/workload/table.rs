//! The CSV of workload files.

use anyhow::{Context, Result, anyhow, ensure};
use input::{Layout, Row, Table};
use std::fmt::Display;
use std::fs::File;
use std::path::Path;
use std::str::FromStr;

/// Hands each row's fields to `take`, in lower case. Missing fields are empty. Errors name the file and the line.
pub fn read<const N: usize>(
    path: &Path,
    columns: [&'static str; N],
    mut take: impl FnMut([&str; N]) -> Result<()>,
) -> Result<()> {
    let reading = || format!("reading {}", path.display());
    // Every row has a number.
    let layout = Layout {
        columns,
        numbers: &["at_us", "amount", "rtt_ms"],
        optional: &[],
        is_data: &|cell| cell.parse::<f64>().is_ok(),
    };
    let mut table = File::open(path).and_then(|file| Table::new(file, layout)).with_context(reading)?;
    ensure!(table.has_heading(), "{}, line 1: the first line must be `{}`", path.display(), columns.join(","));
    while let Some(Row { line, cells }) = table.next_row().with_context(reading)? {
        let taken = cells.map_err(anyhow::Error::msg).and_then(|mut cells| {
            let capitalized = cells.iter_mut().filter(|cell| cell.bytes().any(|it| it.is_ascii_uppercase()));
            capitalized.for_each(|cell| cell.to_mut().make_ascii_lowercase());
            take(cells.each_ref().map(|cell| &**cell))
        });
        taken.with_context(|| format!("{}, line {line}", path.display()))?;
    }
    Ok(())
}

pub fn parse<T: FromStr<Err: Display>>(column: &str, text: &str) -> Result<T> {
    let grouped = |why| input::whole_number(text).ok().and_then(|number| number.to_string().parse().ok()).ok_or(why);
    text.parse().or_else(grouped).map_err(|why| anyhow!("{column} is `{text}`: {why}"))
}
