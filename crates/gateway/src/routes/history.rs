//! What a merchant asks of the archive. All of it needs the scope `history` of that account.

use super::asking::{Queue, archive_of, ask_archive, patiently};
use super::waiting_feeds::wait_for_news;
use crate::Gateway;
use crate::extract::{Asked, Path, Query, SeenHeader, Wait};
use crate::grant::Scope;
use crate::json::{Address, Number, Time, Transfer};
use crate::problem::Problem;
use archive::{Archive, Cursor, Direction, Newest, PROOF_PATIENCE, Page, calendar};
use axum::Json;
use client::ReadToken;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};
use utoipa::{IntoParams, ToSchema};

const LARGEST_PAGE: u32 = 1000;

/// Whether the end of an answer is known to lack nothing. It is not if the validators are silent, or the archive lags.
pub(super) async fn check_end(gateway: &Gateway, newest: Option<Newest>, patience: Duration) -> Result<bool, Problem> {
    let (Some(newest), Some(archive)) = (newest, gateway.archive.clone()) else { return Ok(true) };
    let asked_at = Instant::now();
    let proof = newest.ask_validators(&gateway.reader, patience.max(archive::MIN_PATIENCE));
    let Some(proven) = proof.await else { return Ok(false) };
    if !newest.agrees_with(&proven) {
        let left = patience.saturating_sub(asked_at.elapsed());
        match patiently(gateway, Queue::Lists, left, archive, move |it| it.check_newest(&newest, &proven)).await {
            Err(why) if why.is_too_soon() || why == archive::Error::Busy => return Ok(false),
            checked => drop(checked?),
        }
    }
    Ok(newest.is_start_checked(&proven))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// The `next` of the page before.
    #[param(nullable = false, pattern = "^[0-9]{1,19}(-[0-9]{1,19}){3,4}$")]
    pub cursor: Option<String>,
    /// Without a cursor, start at this block time.
    #[param(nullable = false, format = DateTime)]
    pub from: Option<String>,
    #[param(nullable = false, minimum = 1, maximum = 1000, default = 100)]
    pub limit: Option<u32>,
}

impl Paging {
    pub fn parse(self, otherwise: Cursor) -> Result<(Cursor, u32), Problem> {
        let from =
            self.from.as_deref().map(calendar::parse).transpose().map_err(|why| Problem::malformed("from", why))?;
        let cursor =
            self.cursor.as_deref().map(str::parse).transpose().map_err(|why| Problem::malformed("cursor", why))?;
        match self.limit.unwrap_or(100) {
            limit @ 1..=LARGEST_PAGE => Ok((cursor.or(from.map(Cursor::before)).unwrap_or(otherwise), limit)),
            _ => Err(Problem::malformed("limit", format!("from 1 to {LARGEST_PAGE}"))),
        }
    }
}

/// One change of a balance.
#[derive(Serialize, ToSchema)]
pub struct Movement {
    cursor: String,
    /// When the balance changed. For a credit from another shard, that is a moment after its transfer's time.
    time: Time,
    kind: MovementKind,
    amount: Number,
    /// After it.
    balance: Number,
    /// Null for a credit whose payer's shard the archive does not have that far.
    #[schema(required)]
    transfer: Option<Transfer>,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum MovementKind {
    Debit,
    Credit,
}

impl From<&archive::Movement> for Movement {
    fn from(movement: &archive::Movement) -> Self {
        Self {
            cursor: movement.cursor.to_string(),
            time: movement.time().into(),
            kind: if movement.direction == Direction::Debit { MovementKind::Debit } else { MovementKind::Credit },
            amount: movement.amount.0.into(),
            balance: movement.balance.0.into(),
            transfer: movement.transfer().map(Transfer::from),
        }
    }
}

#[derive(Serialize, ToSchema)]
pub struct List<T> {
    items: Vec<T>,
    /// The cursor from which to go on. Null after the last page.
    #[schema(required)]
    next: Option<String>,
    /// The archive lacks nothing of this list from before this time...
    as_of: Time,
    /// ...except, if this is not null, from before this one.
    #[schema(required)]
    whole_since: Option<Time>,
    /// Whether `as_of` is more than ten seconds ago.
    behind: bool,
    /// Whether this page reaches the account's newest movement, and that could not be held against a balance which the
    /// validators prove; or its oldest, and the archive lacks the balance before that. A damaged archive could then lack some unnoticed.
    unchecked: bool,
    /// The request's token, and this page.
    read_token: String,
}

pub(super) async fn list<A, T: for<'a> From<&'a A>>(
    gateway: &Gateway,
    (page, mut seen): (Page<A>, ReadToken),
    token: &ReadToken,
    is_checked: bool,
) -> Json<List<T>> {
    let Page { items, next, freshness, .. } = page;
    seen.merge(token);
    Json(List {
        read_token: gateway.token_text(seen).await,
        items: items.iter().map(T::from).collect(),
        next: next.map(|cursor| cursor.to_string()),
        as_of: freshness.as_of.into(),
        whole_since: freshness.whole_since.map(Time::from),
        behind: freshness.is_behind(),
        unchecked: !is_checked,
    })
}

/// List an account's debits and credits, newest first
///
/// It includes every paid transfer that the read token has seen, or fails as `behind`.
#[utoipa::path(get, path = "/v1/accounts/{address}/history", tag = "archive", security(("token" = [])),
    params(("address" = Address, Path), Paging, Wait, SeenHeader),
    responses((status = 200, description = "A page", body = List<Movement>)))]
pub async fn history(
    Asked { gateway, caller, patience, token }: Asked,
    Path(Address(account)): Path<Address>,
    Query(paging): Query<Paging>,
) -> Result<Json<List<Movement>>, Problem> {
    caller.require(Scope::History(Some(account)))?;
    let (cursor, limit) = paging.parse(Cursor::END)?;
    let floor = token.clone();
    let question = move |archive: &Archive| archive.history_and_token(account, cursor, limit, &floor);
    let started = Instant::now();
    let (page, seen) = ask_archive(&gateway, Queue::Lists, patience, question).await?;
    let left = patience.saturating_sub(started.elapsed());
    let is_checked = check_end(&gateway, page.newest, left.min(PROOF_PATIENCE)).await?;
    Ok(list(&gateway, (page, seen), &token, is_checked).await)
}

/// Follow an account's debits and credits, oldest first
///
/// It waits up to `wait_ms` for the first. Whoever goes on from `next` sees each exactly once, in the order in which
/// the balance changed, through any gateway and any archive of the network. A page that is not full reaches all that the read
/// token has seen, unless it says `behind` or fails as that.
#[utoipa::path(get, path = "/v1/accounts/{address}/feed", tag = "archive", security(("token" = [])),
    params(("address" = Address, Path), Paging, Wait, SeenHeader),
    responses((status = 200, description = "What follows the cursor, which may be nothing", body = List<Movement>)))]
pub async fn feed(
    Asked { gateway, caller, patience, token }: Asked,
    Path(Address(account)): Path<Address>,
    Query(paging): Query<Paging>,
) -> Result<Json<List<Movement>>, Problem> {
    caller.require(Scope::History(Some(account)))?;
    let ((cursor, limit), deadline) = (paging.parse(Cursor::START)?, Instant::now() + patience);
    let archive = archive_of(&gateway)?;
    let floor = token.clone();
    let question = move |archive: &mut Archive| archive.feed_and_token(account, cursor, limit, &floor);
    let left = || deadline.saturating_duration_since(Instant::now());
    let ask = || patiently(&gateway, Queue::Feeds, left(), archive.clone(), question.clone());
    let ((mut page, mut seen), _) = ask().await?;
    while page.items.is_empty() && !left().is_zero() && !gateway.stop.has_begun() {
        let last = page.newest.map_or(cursor, |newest| newest.cursor);
        let _ = timeout_at(deadline, wait_for_news(&gateway, &archive, (account, last))).await;
        match ask().await {
            // The empty page is still true as of its time.
            Err(archive::Error::Busy) => break,
            answer => ((page, seen), _) = answer?,
        }
    }
    // News is not held up for the validators: whoever goes on from it would meet any movement that is lost after it.
    let is_checked = if page.items.is_empty() {
        check_end(&gateway, page.newest, Duration::ZERO).await?
    } else {
        page.newest.is_none()
    };
    Ok(list(&gateway, (page, seen), &token, is_checked).await)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Search {
    /// The whole reference, of at most 64 bytes.
    #[param(min_length = 1, max_length = 64)]
    reference: String,
    /// Find what the account has sent, and not what was sent to it.
    #[param(nullable = false, default = false)]
    outgoing: Option<bool>,
}

pub(super) fn parse_reference(text: &str) -> Result<protocol::Reference, Problem> {
    let reference = if text.is_empty() { Err("it is empty".into()) } else { text.parse() };
    reference.map_err(|why: String| Problem::malformed("reference", why))
}

/// Find the transfers to an account, or from it, that bear a reference, newest first
///
/// Declined and expired ones are listed too. Anyone can pay with any reference, so look at the outcome and the amount.
#[utoipa::path(get, path = "/v1/accounts/{address}/transfers", tag = "archive", security(("token" = [])),
    params(("address" = Address, Path), Search, Paging, Wait, SeenHeader),
    responses((status = 200, description = "A page", body = List<Transfer>)))]
pub async fn by_reference(
    Asked { gateway, caller, patience, token }: Asked,
    Path(Address(account)): Path<Address>,
    (Query(search), Query(paging)): (Query<Search>, Query<Paging>),
) -> Result<Json<List<Transfer>>, Problem> {
    caller.require(Scope::History(Some(account)))?;
    let reference = parse_reference(&search.reference)?;
    let side = if search.outgoing == Some(true) { Direction::Debit } else { Direction::Credit };
    let (cursor, limit) = paging.parse(Cursor::END)?;
    let floor = token.clone();
    let question = move |archive: &Archive| {
        let page = archive.search((account, side), &reference, cursor, limit, &floor)?;
        archive.token_of_transfers(&page.items).map(|seen| (page, seen))
    };
    Ok(list(&gateway, ask_archive(&gateway, Queue::Lists, patience, question).await?, &token, true).await)
}
