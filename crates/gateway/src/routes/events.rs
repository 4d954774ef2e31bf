//! One feed of all that every account has done.

use super::archived_operations::ArchivedOperation;
use super::asking::{Queue, archive_of, patiently};
use crate::extract::{Asked, Query, SeenHeader, Wait};
use crate::grant::Scope;
use crate::json::{Number, Shard, Time, Transfer};
use crate::problem::Problem;
use archive::{Archive, EventCursor};
use axum::Json;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::{Instant, sleep};
use utoipa::{IntoParams, ToSchema};

const LARGEST_EVENT_PAGE: u32 = 10_000;
/// An archive that is well writes each shard four times a second.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EventPaging {
    /// The `next` of the page before; `now`, for only what comes later; or `start`.
    #[param(nullable = false, default = "start")]
    cursor: Option<String>,
    /// A page goes on to the end of the block in which it has this many.
    #[param(nullable = false, minimum = 1, maximum = 10000, default = 1000)]
    limit: Option<u32>,
    /// Pass over blocks that the archive never got, and do not fail as `gap`.
    #[param(nullable = false, default = false)]
    accept_gaps: Option<bool>,
}

/// A transfer or an operation that a shard has executed, whatever its outcome. It has one or the other.
#[derive(Serialize, ToSchema)]
pub struct Event {
    shard: Shard,
    height: Number,
    #[schema(required)]
    transfer: Option<Transfer>,
    #[schema(required)]
    operation: Option<ArchivedOperation>,
}

#[derive(Serialize, ToSchema)]
pub struct EventPage {
    items: Vec<Event>,
    /// The cursor from which to go on, also after an empty page.
    next: String,
    /// Whether the archive has more already.
    more: bool,
    /// The archive has every shard up to this time.
    as_of: Time,
    /// Whether that is more than ten seconds ago.
    behind: bool,
    /// The request's token, and this page.
    read_token: String,
}

impl EventPage {
    pub fn new(events: &archive::Events, read_token: String) -> Self {
        let event = |it: &archive::ArchivedTransfer| Event {
            shard: Shard(it.settlement.position.shard),
            height: it.settlement.position.height.0.into(),
            transfer: it.part_of.is_none().then(|| it.into()),
            operation: it.part_of.as_deref().map(Into::into),
        };
        Self {
            items: events.items.iter().map(event).collect(),
            next: events.next.to_string(),
            more: events.has_more,
            as_of: events.freshness.as_of.into(),
            behind: events.freshness.is_behind(),
            read_token,
        }
    }
}

/// Follow every account's transfers and operations
///
/// It waits up to `wait_ms` for the first. Whoever goes on from `next` sees each exactly once, and those of one shard in the
/// order of their execution, through any gateway and any archive of the network. A page without `more` reaches all that the
/// read token has seen, unless it says `behind` or fails as that. Scope: `history:all`.
#[utoipa::path(get, path = "/v1/events", tag = "archive", security(("token" = [])),
    params(EventPaging, Wait, SeenHeader),
    responses(
        (status = 200, description = "What follows the cursor, which may be nothing", body = EventPage),
        (status = 409, description = "`gap`: the next are in blocks that this archive never got"),
    ))]
pub async fn events(
    Asked { gateway, caller, patience, token }: Asked,
    Query(paging): Query<EventPaging>,
) -> Result<Json<EventPage>, Problem> {
    caller.require(Scope::History(None))?;
    let cursor = paging.cursor.as_deref().map_or(Ok(EventCursor::Start), str::parse);
    let (mut cursor, limit) = (cursor.map_err(|why| Problem::malformed("cursor", why))?, paging.limit.unwrap_or(1000));
    if !(1..=LARGEST_EVENT_PAGE).contains(&limit) {
        return Err(Problem::malformed("limit", format!("from 1 to {LARGEST_EVENT_PAGE}")));
    }
    let (archive, deadline) = (archive_of(&gateway)?, Instant::now() + patience);
    let left = || deadline.saturating_duration_since(Instant::now());
    loop {
        let (floor, accepts_gaps) = (token.clone(), paging.accept_gaps == Some(true));
        let question = move |archive: &mut Archive| archive.events_and_token(&cursor, limit, accepts_gaps, &floor);
        let ((events, mut seen), _) = patiently(&gateway, Queue::Feeds, left(), archive.clone(), question).await?;
        if !events.items.is_empty() || events.has_more || left() < POLL_INTERVAL || gateway.stop.has_begun() {
            seen.merge(&token);
            return Ok(Json(EventPage::new(&events, gateway.token_text(seen).await)));
        }
        cursor = events.next;
        sleep(POLL_INTERVAL).await;
    }
}
