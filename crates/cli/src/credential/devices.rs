//! The files of devices that an operator brings.

use super::folder::{Folder, is_id};
use crate::accounts::Account;
use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use gateway::credentials::MAX_NAME_BYTES;
use gateway::{Grant, Scope};
use input::{Layout, Table};
use protocol::{Address, Amount, Genesis, gist};
use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

const ANY: &str = "any";

pub struct Device {
    pub name: String,
    pub grant: Arc<Grant>,
}

pub fn read(file: &Path, scopes: &[Scope], folder: &Folder) -> Result<Vec<Device>> {
    let (mut devices, mut lines, mut grants) = (Vec::new(), HashMap::new(), HashMap::<_, Arc<Grant>>::new());
    let layout = Layout {
        columns: ["device", "payees", "max_amount"],
        numbers: &["max_amount"],
        optional: &[],
        is_data: &is_payees,
    };
    each_row(Table::new(File::open(file)?, layout)?.without_a_title(), |line, [name, payees, most]| {
        ensure!(
            !payees.is_empty() || !most.is_empty(),
            "`{}` has no payees and no max_amount. If that is a title, put `# ` before it",
            gist(name)
        );
        check_name(name)?;
        if let Some(first) = lines.insert(name.to_owned(), line) {
            return Err(anyhow!("the device {name} is on line {first} too. Give each a name of its own"));
        }
        let cells = [payees, most].map(str::to_owned);
        if !grants.contains_key(&cells) {
            let payees = bound("payees", payees, |cell| addresses(cell, &folder.genesis))?;
            let grant = Grant { scopes: scopes.into(), payees, max_amount: bound("max_amount", most, amount)? };
            folder.check(&grant)?;
            grants.insert(cells.clone(), grant.into());
        }
        devices.push(Device { name: name.into(), grant: grants[&cells].clone() });
        Ok(())
    })?;
    Ok(devices)
}

/// A table of one column, and not a list with comments, since a name may have a `#` in it.
pub fn names(file: &Path, folder: &Folder, may_be_unrecorded: bool) -> Result<Vec<String>> {
    let (mut names, known) = (Vec::new(), folder.names()?);
    let is_data = |cell: &str| known.contains(cell) || is_id(cell) || is_payees(cell);
    let table =
        Table::new(File::open(file)?, Layout { columns: ["device"], numbers: &[], optional: &[], is_data: &is_data })?;
    each_row(table, |_, [name]| {
        ensure!(
            known.contains(name) || !name.contains([';', '|', ',']),
            "`{name}` may be a row with another separator. Give all rows one, or name that device as an argument"
        );
        check_name(name)?;
        ensure!(
            may_be_unrecorded || known.contains(name),
            "this issuer has no device or credential named {name}. If that is a title, put `# ` before it. If the issuer's \
             folder is from a backup, add --unrecorded"
        );
        names.push(name.into());
        Ok(())
    })?;
    // The file that `issue` writes has both, and a device's name also reaches the credential that has replaced this one.
    let text = input::read_text(file)?;
    let ids = text.split(|it: char| !it.is_ascii_alphanumeric()).filter(|word| is_id(word)).collect();
    if let Some(device) = folder.renewed(&names, &ids)? {
        bail!(
            "it lists both devices and ids, and {device} has a working credential besides the one listed. Keep only the ids, \
             without a heading, to revoke just those, or only the devices to revoke all of theirs"
        );
    }
    Ok(names)
}

fn each_row<const N: usize>(
    mut table: Table<File, N>,
    mut take: impl FnMut(u64, [&str; N]) -> Result<()>,
) -> Result<()> {
    let mut is_empty = true;
    while let Some(row) = table.next_row()? {
        let taken = row.cells.map_err(Error::msg).and_then(|cells| take(row.line, cells.each_ref().map(AsRef::as_ref)));
        taken.with_context(|| format!("line {}", row.line))?;
        is_empty = false;
    }
    ensure!(!is_empty, "it lists no device");
    table.doubt().map_or(Ok(()), |doubt| Err(anyhow!("{doubt}")))
}

fn is_payees(cell: &str) -> bool {
    let word = words(cell).next().unwrap_or_default().to_ascii_lowercase();
    cell.eq_ignore_ascii_case(ANY) || word.starts_with("toll1") || word.parse::<fleet::Derived>().is_ok()
}

fn words(cell: &str) -> impl Iterator<Item = &str> {
    cell.split(|it: char| it.is_whitespace() || ",;|".contains(it)).filter(|word| !word.is_empty())
}

fn check_name(name: &str) -> Result<()> {
    ensure!((1..=MAX_NAME_BYTES).contains(&name.len()), "a device's name has 1 to {MAX_NAME_BYTES} bytes");
    ensure!(
        !name.contains(char::REPLACEMENT_CHARACTER),
        "the device's name is not UTF-8. Save the file as CSV in UTF-8"
    );
    ensure!(!name.contains(char::is_control), "the device's name has a line break or a control character");
    ensure!(
        !name.starts_with(['=', '+', '-', '@', '#']),
        "a spreadsheet would take the name {name} for a formula or an error. Begin it with another character"
    );
    Ok(())
}

/// An empty cell is more likely a slip than a wish for no bound.
fn bound<T>(column: &str, cell: &str, parse: impl FnOnce(&str) -> Result<T>) -> Result<Option<T>> {
    ensure!(words(cell).next().is_some(), "`{column}` is empty. For no limit, write `{ANY}`");
    (!cell.eq_ignore_ascii_case(ANY)).then(|| parse(cell)).transpose()
}

fn addresses(cell: &str, genesis: &Genesis) -> Result<BTreeSet<Address>> {
    let address = |word: &str| word.parse::<Account>()?.address(genesis);
    words(cell).map(|word| address(word).with_context(|| format!("the payee `{}`", gist(word)))).collect()
}

fn amount(cell: &str) -> Result<Amount> {
    let most = input::whole_number(cell).map_err(|why| anyhow!("the max_amount `{}` {why}", gist(cell)))?;
    ensure!(most > 0, "a max_amount of 0 allows no fare. For no limit, write `{ANY}`");
    Ok(Amount(most))
}
