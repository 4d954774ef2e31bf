//! What a merchant's accountant asks of the archive. All of it needs the scope `history` of that account.

use super::asking::{Queue, archive_of, ask_archive, patiently};
use super::history::check_end;
use crate::Gateway;
use crate::extract::{Asked, Path, Query, SeenHeader, Wait};
use crate::grant::Scope;
use crate::json::Address;
use crate::problem::{Kind, Problem};
use archive::calendar::{self, Days};
use archive::{Grouping, Layout, Statement, Totals};
use axum::body::Body;
use axum::http::{HeaderName, header};
use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Period {
    /// Go on up to and with this day, for at most 3,660 days.
    #[param(nullable = false, format = Date)]
    last_day: Option<String>,
    /// Where the days are reckoned.
    #[param(nullable = false, default = "UTC", example = "Europe/Oslo")]
    zone: Option<String>,
    /// When the business day starts there. It is named by the date on which it starts.
    #[param(nullable = false, default = "00:00", example = "04:00", pattern = "^([01][0-9]|2[0-3]):[0-5][0-9]$")]
    day_starts: Option<String>,
    /// With `jsonl`, each line is an object whose keys are the columns. Its amounts are numbers, and may exceed 2^53.
    #[param(nullable = false, default = "csv", pattern = "^(csv|jsonl)$")]
    format: Option<String>,
    /// If the archive is behind, end with `so far` at its last block. Use it for the last day of a network that has stopped.
    #[param(nullable = false, default = false)]
    so_far: Option<bool>,
}

impl Period {
    fn parse(&self, first: &str) -> Result<(Days, Layout), Problem> {
        let (zone, starts) = (self.zone.as_deref().unwrap_or("UTC"), self.day_starts.as_deref().unwrap_or("00:00"));
        let days = Days::new(first, self.last_day.as_deref(), zone, starts);
        let layout = match self.format.as_deref() {
            None | Some("csv") => Layout::Csv,
            Some("jsonl") => Layout::JsonLines,
            Some(_) => return Err(Problem::malformed("format", "expected csv or jsonl")),
        };
        Ok((days.map_err(|why| Problem::new(Kind::Malformed, why))?, layout))
    }
}

fn headers(layout: Layout, token: String, is_checked: bool) -> [(HeaderName, String); 3] {
    let media_type = if layout == Layout::Csv { "text/csv; charset=utf-8" } else { "application/x-ndjson" };
    [
        (header::CONTENT_TYPE, media_type.into()),
        (HeaderName::from_static("read-token"), token),
        (HeaderName::from_static("unchecked"), (!is_checked).to_string()),
    ]
}

fn whole_since(gateway: &Gateway, days: &Days) -> Result<Option<[(&'static str, String); 1]>, Problem> {
    let opened = archive_of(gateway)?.continued_after(days.span().start);
    Ok(opened.map(|time| [("whole-since", calendar::show(time))]))
}

/// Get the statement of a day, or of several
///
/// The opening balance, every debit and credit with the balance after it, and a last line with the totals and the
/// balance: `closing`, or `so far` if the day is not over. A download that breaks off has no such line.
#[utoipa::path(get, path = "/v1/accounts/{address}/statements/{day}", tag = "archive", security(("token" = [])),
    params(("address" = Address, Path), ("day" = String, Path, format = Date), Period, Wait, SeenHeader),
    responses(
        (status = 200, description = "It reconciles", content((String = "text/csv"), (String = "application/x-ndjson")),
            headers(("Read-Token" = String, description = "The request's token, and this statement"),
                ("Unchecked" = bool, description = "As `unchecked` of a list"),
                ("Whole-Since" = String, description = "When this network opened, if the days began in the one that it continues"))),
        (status = 409, description = "`gap`: this archive never got some of that day's blocks"),
    ))]
pub async fn statement(
    Asked { gateway, caller, patience, mut token }: Asked,
    Path((Address(account), date)): Path<(Address, String)>,
    Query(period): Query<Period>,
) -> Result<impl IntoResponse, Problem> {
    caller.require(Scope::History(Some(account)))?;
    let (days, layout) = period.parse(&date)?;
    let whole_since = whole_since(&gateway, &days)?;
    let (started, floor) = (Instant::now(), token.clone());
    let statement = ask_archive(&gateway, Queue::Statements, patience, move |it| {
        it.clone().accepting_lag(period.so_far == Some(true)).statement(account, days.span(), &floor)
    })
    .await?;
    // The first piece is all that most statements have, so their failures still get a status.
    let left = || patience.saturating_sub(started.elapsed());
    let (first, statement) =
        patiently(&gateway, Queue::Statements, left(), statement, move |it| it.next_as(layout)).await?;
    let is_checked = check_end(&gateway, statement.newest(), left()).await?;
    token.merge(statement.token());
    let headers = headers(layout, gateway.token_text(token).await, is_checked);
    let rest = stream::try_unfold(statement, move |statement| download(gateway.clone(), statement, layout, patience));
    Ok((headers, whole_since, Body::from_stream(stream::iter(first.map(Ok)).chain(rest))))
}

/// The next piece. An error breaks the connection off, so that the body has neither its last line nor its last chunk.
async fn download(
    gateway: Arc<Gateway>,
    statement: Statement,
    layout: Layout,
    patience: Duration,
) -> Result<Option<(String, Statement)>, archive::Error> {
    if statement.has_ended() {
        return Ok(None);
    }
    let read = patiently(&gateway, Queue::Downloads, patience, statement, move |it| it.next_as(layout)).await;
    let (piece, statement) = read.inspect_err(|why| tracing::warn!("a statement was broken off: {why}"))?;
    Ok(piece.map(|piece| (piece, statement)))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Prefixes {
    /// Also add up the movements whose references start with this.
    #[param(nullable = false)]
    prefix: Option<String>,
    /// Group those by their text up to the first of this after the prefix. With `/`, `line4/0007` counts under `line4/`.
    #[param(nullable = false)]
    delimiter: Option<String>,
}

/// Get the totals of each day, without the lines
///
/// A day's line has the number and the sum of its debits and of its credits, between its two balances. Its `kind` is `closing`
/// or `so far`, as in a statement. Lines of the kind `prefix` come before it. Those take as long as the statement would.
#[utoipa::path(get, path = "/v1/accounts/{address}/totals/{day}", tag = "archive", security(("token" = [])),
    params(("address" = Address, Path), ("day" = String, Path, format = Date), Period, Prefixes, Wait, SeenHeader),
    responses(
        (status = 200, description = "They reconcile", content((String = "text/csv"), (String = "application/x-ndjson")),
            headers(("Read-Token" = String, description = "The request's token, and all that is counted"),
                ("Unchecked" = bool, description = "As `unchecked` of a list"),
                ("Whole-Since" = String, description = "When this network opened, if the days began in the one that it continues"))),
        (status = 409, description = "`gap`: this archive never got some of those days' blocks"),
    ))]
pub async fn totals(
    Asked { gateway, caller, patience, mut token }: Asked,
    Path((Address(account), date)): Path<(Address, String)>,
    (Query(period), Query(Prefixes { prefix, delimiter })): (Query<Period>, Query<Prefixes>),
) -> Result<impl IntoResponse, Problem> {
    caller.require(Scope::History(Some(account)))?;
    let ((days, layout), grouping) = (period.parse(&date)?, Grouping::of(prefix, delimiter));
    let whole_since = whole_since(&gateway, &days)?;
    let mut totals =
        archive_of(&gateway)?.accepting_lag(period.so_far == Some(true)).totals(account, days, grouping, &token);
    // As for a statement, only a first step that the archive has answered earns a place among the downloads.
    let (mut queue, mut is_done) = (Queue::Statements, false);
    while !is_done {
        (is_done, totals) = patiently(&gateway, queue, patience, totals, Totals::advance).await?;
        queue = if totals.reads_lines() { Queue::Downloads } else { Queue::Statements };
    }
    let is_checked = check_end(&gateway, totals.newest(), patience).await?;
    token.merge(totals.token());
    Ok((headers(layout, gateway.token_text(token).await, is_checked), whole_since, totals.into_text(layout)))
}
