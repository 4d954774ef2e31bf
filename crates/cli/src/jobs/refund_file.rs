//! `ridgeline refund --file`: each line is a refund by itself, so the ledger pays it at most once however often this runs.

use super::Desk;
use crate::terminal::{Code, grouped};
use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream};
use input::{Layout, Table};
use office::{Error, Office, Spender};
use protocol::{Amount, TransferId, gist};
use serde_json::json;
use std::cell::Cell;
use std::collections::HashMap;
use std::path::Path;

/// Also how many may end as unknown before the rest are left for the next run.
const AT_ONCE: usize = 512;
/// Each takes a thread.
const LOOKUPS_AT_ONCE: usize = 32;

pub struct Line {
    number: u64,
    fare: TransferId,
    amount: Amount,
}

/// `usual` is the amount of a line that has none.
pub fn read(path: &Path, usual: Option<Amount>) -> Result<Vec<Line>> {
    let read = || {
        let is_data = |cell: &str| cell.len() > 32 && cell.bytes().all(|it| it.is_ascii_hexdigit());
        let optional: &[&str] = if usual.is_some() { &["amount"] } else { &[] };
        let layout = Layout { columns: ["fare", "amount"], numbers: &["amount"], optional, is_data: &is_data };
        let mut table = Table::new(std::fs::File::open(path)?, layout)?;
        let (mut lines, mut seen) = (Vec::new(), HashMap::new());
        while let Some(row) = table.next_row()? {
            let number = row.line;
            let parsed = row.cells.and_then(|[fare, amount]| {
                let fare = fare.parse().map_err(|_| format!("`{}` is not the id of a fare", gist(&fare)))?;
                let amount = match usual.filter(|_| amount.is_empty()) {
                    Some(usual) => usual,
                    None => Amount(
                        input::whole_number(&amount).map_err(|why| format!("the amount `{}` {why}", gist(&amount)))?,
                    ),
                };
                if amount == Amount::ZERO {
                    Err("an amount of 0 cannot be paid".into())
                } else {
                    Ok(Line { number, fare, amount })
                }
            });
            let line = parsed.map_err(|why| anyhow::anyhow!("line {number}: {why}"))?;
            if let Some(first) = seen.insert(line.fare, number) {
                bail!("line {number}: that fare is on line {first} too");
            }
            lines.push(line);
        }
        table.doubt().map_or(Ok(()), |doubt| Err(anyhow::anyhow!("{doubt}")))?;
        ensure!(!lines.is_empty(), "it has no fare");
        Ok(lines)
    };
    read().with_context(|| format!("cannot use {}, so nothing was sent", path.display()))
}

#[derive(Default)]
struct Tally {
    refunded: u64,
    sum: u128,
    repeated: u64,
    /// By line: whether another run may settle it, and why it has failed.
    failed: Vec<(u64, bool, Error)>,
}

pub fn run(desk: &Desk, by: Spender, lines: &[Line], key: &str) -> Result<Code> {
    let job = async |office: &mut Office| {
        office.catch_up(by.account).await?;
        let (mut tally, unknown, blank) = (Tally::default(), Cell::new(0), office.clone());
        let find =
            async |&Line { number, fare, amount }| (number, amount, blank.clone().find_fare(by.account, fare).await);
        let refund = async |(number, amount, found)| {
            let mut own = blank.clone();
            let outcome = match found {
                Ok(fare) => own.refund_fare(by, (fare, Vec::new()), amount, key).await,
                Err(why) => Err(why),
            };
            (number, outcome, own.token)
        };
        let due = lines.iter().take_while(|_| unknown.get() < AT_ONCE);
        let (mut ending, mut ended) = (
            std::pin::pin!(
                stream::iter(due).map(find).buffer_unordered(LOOKUPS_AT_ONCE).map(refund).buffer_unordered(AT_ONCE)
            ),
            0,
        );
        while let Some((number, outcome, token)) = ending.next().await {
            office.token.merge(&token);
            match outcome {
                Ok(it) if it.is_new => {
                    (tally.refunded, tally.sum) = (tally.refunded + 1, tally.sum + u128::from(it.amount.0))
                }
                Ok(_) => tally.repeated += 1,
                Err(why) => {
                    let is_unknown =
                        matches!(why, Error::Unknown(_) | Error::Archive(_) | Error::Expired | Error::Gap(_));
                    unknown.set(unknown.get() + usize::from(is_unknown));
                    tally.failed.push((number, is_unknown, why));
                }
            }
            ended += 1;
            desk.terminal.progress("refunding", ended, lines.len() as u64);
        }
        Ok(tally)
    };
    desk.run(job, |tally| Ok(show(tally, lines.len() as u64, desk)))
}

fn show(Tally { refunded, sum, repeated, mut failed }: Tally, lines: u64, desk: &Desk) -> Code {
    failed.sort_by_key(|&(number, ..)| number);
    let untried = lines - refunded - repeated - failed.len() as u64;
    let (outcome, code) = match failed.iter().map(|&(_, is_unknown, _)| is_unknown).max() {
        None => ("refunded", Code::Done),
        Some(false) => ("denied", Code::Declined),
        Some(true) => ("unknown", Code::Unknown),
    };
    let mut text = format!(
        "{outcome}: {} fares were refunded now, for {}, and {} before",
        grouped(refunded),
        grouped(sum),
        grouped(repeated)
    );
    text.extend(failed.iter().map(|(number, _, why)| format!("\n  line {number}: {why}")));
    if code == Code::Unknown {
        text += &format!("\n{} lines were not tried. It is safe to run this again.", grouped(untried));
    }
    let failed =
        failed.iter().map(|(number, _, why)| json!({ "line": number, "code": why.code(), "reason": why.to_string() }));
    let json = json!({
        "outcome": outcome,
        "refunded": refunded,
        "amount": sum,
        "repeated": repeated,
        "untried": untried,
        "failed": Vec::from_iter(failed),
    });
    desk.terminal.result(json, text);
    code
}
