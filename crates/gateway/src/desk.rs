//! The gateway as its server's service: who calls, and whether they still may when the answer is ready.

use crate::json::Outcome;
use crate::problem::{Kind, Problem};
use crate::routes::Routes;
use crate::server::{Place, Request, Service};
use crate::{Gateway, Listener};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use monitor::Trouble;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};
use tokio::time::sleep;

const TOKENS_INTERVAL: Duration = Duration::from_secs(1);
/// A read that has waited, such as a long poll, may show what happened after its caller's access ended.
const JUDGE_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// What serves every connection.
struct Desk {
    gateway: Arc<Gateway>,
    routes: Routes,
}

/// A route that needs no caller overlooks a refusal.
impl Service for Desk {
    fn max_body_bytes(&self, request: &Request) -> usize {
        // A report has a receipt's file, with up to 16 KB of changes of keys, in base64.
        if request.uri.path() == "/v1/unused-fares" { 64 << 10 } else { 4096 }
    }

    async fn answer(&self, request: Request, place: &Place) -> Response {
        if request.method.is_safe() {
            // Boxed, since every fare would carry its state.
            return Box::pin(self.read(request, place)).await;
        }
        let caller = self.gateway.access.identify(&request).await;
        let _paying = match &caller {
            Ok(caller) => Some(place.begin_fare(caller.holder.clone()).await),
            Err(_) => {
                place.show_life(None);
                None
            }
        };
        self.routes.answer(request, caller).await
    }

    fn refuse(&self, status: StatusCode, why: &'static str) -> Response {
        let is_long = status == StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE;
        self.routes
            .finish(Problem::new(if is_long { Kind::HeadTooLarge } else { Kind::Malformed }, why).into_response())
    }

    fn last_answer(&self) -> Response {
        let problem = Problem::new(Kind::Unknown, "the gateway is stopping. Send the same request again");
        self.routes.finish(problem.with_outcome(Outcome::Unknown).into_response())
    }
}

impl Desk {
    async fn read(&self, request: Request, place: &Place) -> Response {
        let began = Instant::now();
        let identify = async || match (self.gateway.access.identify(&request).await, &self.gateway.access.riders) {
            (Ok(caller), Some(riders)) => {
                riders.let_read(caller, &self.gateway.reader, &request, began.elapsed()).await
            }
            (caller, _) => caller,
        };
        let caller = identify().await;
        place.show_life(caller.as_ref().ok().and_then(|it| it.holder.clone()));
        let response = self.routes.answer(request.clone(), caller.clone()).await;
        let is_late = response.status().is_success() && began.elapsed() > JUDGE_AGAIN_AFTER;
        let Some(then) = caller.ok().filter(|_| is_late) else { return response };
        let now = identify().await.map_err(Problem::from);
        let allowed = now.and_then(|now| then.grant.scopes.iter().try_for_each(|&scope| now.require(scope)));
        allowed.map_or_else(|problem| self.routes.finish(problem.into_response()), |()| response)
    }
}

impl Listener {
    /// Once `until` completes it takes no more requests, and returns when those under way are answered.
    pub async fn serve(self, gateway: Gateway, until: impl Future<Output = ()>) -> io::Result<()> {
        let gateway = Arc::new(Gateway { stop: self.server().stop.clone(), ..gateway });
        let threads = &gateway.threads;
        threads.http[0].spawn(watch_tokens(gateway.clone()));
        threads.http[0].spawn(crate::watch::watch_refused_links(gateway.clients(), gateway.counters.clone()));
        let desk = Desk { gateway: gateway.clone(), routes: Routes::new(gateway.clone(), self.origin.clone()) };
        let ended = self.run(desk, &threads.door, &threads.http, until).await;
        threads.stop();
        ended
    }
}

/// So that a token or an issuer can be added or removed without a restart.
async fn watch_tokens(gateway: Arc<Gateway>) {
    // Its time alone will not do: tools that install files may give them all the same.
    let stamp = |file: fs::Metadata| (file.ino(), file.len(), file.modified().ok(), file.ctime(), file.ctime_nsec());
    let mut seen = None;
    loop {
        sleep(TOKENS_INTERVAL).await;
        let gateway = gateway.clone();
        let look = move || {
            let changed = Some(gateway.access.files().map(|file| fs::metadata(file?).map(stamp).ok()));
            if let Some(Err(error)) = (changed != seen).then(|| gateway.access.reload()) {
                static UNREADABLE: Trouble = Trouble::new();
                let meanwhile = "The earlier tokens still hold, as do the issuers, and the gateway is not ready";
                UNREADABLE.warn(format_args!("{error}. {meanwhile}"));
                // What mends it, such as a free descriptor, need not change the file.
                return None;
            }
            changed
        };
        seen = tokio::task::spawn_blocking(look).await.unwrap_or(seen);
    }
}
