//! `ridgeline events`.

use super::POLL_INTERVAL;
use super::source::{Source, SourceArgs, outlasting_lag};
use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result};
use archive::EventCursor;
use gateway::EventPage;
use serde_json::{Value, json};

const PAGE: u32 = 5_000;
const EXAMPLES: &str = "\
Examples:
  ridgeline events --cursor now
  ridgeline events --json --catch-up --cursor \"$(cat last-cursor)\"";

/// Print every account's transfers and operations, whatever their outcomes, until Ctrl-C
///
/// A line with a cursor follows each batch. Given the last one that was dealt with, it goes on with none missed or
/// repeated. A gateway takes a token with the scope `history:all`.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct EventsArgs {
    /// Go on from here, or from `now`
    #[arg(long, default_value = "start")]
    cursor: EventCursor,
    /// Stop once all that the archive has is printed. It exits with 6 if the archive is behind
    #[arg(long)]
    catch_up: bool,
    /// Pass over blocks that the archive never got. Otherwise it stops there, and exits with 6
    #[arg(long)]
    accept_gaps: bool,
    #[command(flatten)]
    source: SourceArgs,
}

pub fn events(args: EventsArgs, terminal: &Terminal) -> Result<Code> {
    let EventsArgs { mut cursor, catch_up, accept_gaps, source } = args;
    Source::run_for_all(source, terminal, |source| {
        let (mut is_first, mut was_behind) = (true, false);
        loop {
            let ask = || page_after(source, &cursor, accept_gaps, !catch_up);
            let page = if catch_up { ask() } else { outlasting_lag(terminal, ask) }?;
            let (items, next) =
                page["items"].as_array().zip(page["next"].as_str()).context("the page is unreadable")?;
            let (is_behind, has_more) = (page["behind"] == true, page["more"] == true);
            if is_behind && !was_behind {
                terminal.warn(format!("the archive is behind: it is complete only up to {}", text(&page["as_of"])));
            }
            items.iter().try_for_each(|event| terminal.stream(event, line_of(event)))?;
            if !items.is_empty() || is_first || (catch_up && !has_more) {
                terminal.stream(json!({ "cursor": next }), format!("cursor {next}"))?;
            }
            (cursor, is_first, was_behind) = (next.parse().map_err(anyhow::Error::msg)?, false, is_behind);
            match (has_more, catch_up) {
                (true, _) => {}
                (false, true) => return Ok(if is_behind { Code::Unknown } else { Code::Done }),
                (false, false) => std::thread::sleep(POLL_INTERVAL),
            }
        }
    })
}

fn page_after(source: Source, cursor: &EventCursor, accepts_gaps: bool, waits: bool) -> Result<Value> {
    match source {
        Source::Gateway(remote) => {
            let query = [
                ("cursor", cursor.to_string()),
                ("limit", PAGE.to_string()),
                ("accept_gaps", accepts_gaps.to_string()),
            ];
            remote.events(query.map(|(name, value)| (name, Some(value))).into(), waits)
        }
        Source::Database(reader) => {
            let token = reader.gate.token()?;
            let (events, seen) =
                reader.patiently(|| reader.archive.events_and_token(cursor, PAGE, accepts_gaps, &token))?;
            reader.remember(&seen)?;
            Ok(serde_json::to_value(EventPage::new(&events, String::new()))?)
        }
    }
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

fn line_of(event: &Value) -> String {
    let (whole, action, account, legs) = match &event["operation"] {
        Value::Null => (&event["transfer"], "transfer", "payer", std::slice::from_ref(&event["transfer"])),
        it => (it, text(&it["action"]), "account", it["legs"].as_array().map_or(&[][..], Vec::as_slice)),
    };
    let [time, outcome, id, account] = ["time", "outcome", "id", account].map(|name| text(&whole[name]));
    let legs = legs.iter().map(|it| format!("  {} to {:.16}…", text(&it["amount"]), text(&it["payee"])));
    format!("{time:.19}Z {outcome:8} {action:9} {id}  {account:.16}…{}", String::from_iter(legs))
}
