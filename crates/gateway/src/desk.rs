//! The gateway as its server's service: who calls, and which path answers.

use crate::problem::Problem;
use crate::routes::Routes;
use crate::server::{Connection, Service, Stream};
use crate::{Gateway, Listener, express};
use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use monitor::Trouble;
use std::convert::Infallible;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};
use tokio::io::AsyncReadExt;
use tokio::time::sleep;

const TOKENS_INTERVAL: Duration = Duration::from_secs(1);
/// A read that has waited, such as a long poll, may show what happened after its caller's access ended.
const JUDGE_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// What serves every connection.
#[derive(Clone)]
pub(crate) struct Desk {
    pub gateway: Arc<Gateway>,
    pub routes: Arc<Routes>,
}

impl Desk {
    /// Any request but a plain fare. A route that needs no caller overlooks a refusal.
    pub async fn answer(&self, mut request: Request, connection: &Connection) -> Result<Response, Infallible> {
        let (began, is_read) = (Instant::now(), request.method().is_safe());
        let (uri, headers) = (request.uri().clone(), request.headers().clone());
        let identify = async || match (self.gateway.access.identify(&headers).await, &self.gateway.access.riders) {
            (Ok(caller), Some(riders)) if is_read => {
                Box::pin(riders.let_read(caller, &self.gateway.reader, &uri, &headers)).await
            }
            (caller, _) => caller,
        };
        let caller = identify().await;
        let _paying = match &caller {
            Ok(caller) if !is_read => Some(connection.place.begin_fare(caller.holder.clone()).await),
            _ => {
                connection.place.show_life(caller.as_ref().ok().and_then(|it| it.holder.clone()));
                None
            }
        };
        request.extensions_mut().insert(caller.clone());
        let response = self.routes.answer(request).await?;
        let is_late = is_read && response.status().is_success() && began.elapsed() > JUDGE_AGAIN_AFTER;
        let Some(then) = caller.ok().filter(|_| is_late) else { return Ok(response) };
        let now = identify().await.map_err(Problem::from);
        let allowed = now.and_then(|now| then.grant.scopes.iter().try_for_each(|&scope| now.require(scope)));
        Ok(allowed.map_or_else(|problem| self.routes.finish(problem.into_response(), false), |()| response))
    }
}

impl Service for Desk {
    async fn converse(self, mut stream: impl Stream, connection: Connection) {
        if let Some(unread) = express::serve(&mut stream, &self, &connection).await {
            let (reader, writer) = tokio::io::split(stream);
            let stream = tokio::io::join(io::Cursor::new(unread).chain(reader), writer);
            Box::pin(connection.serve(stream, |request| self.answer(request, &connection))).await;
        }
    }
}

impl Listener {
    /// Once `until` completes it takes no more requests, and returns when those under way are answered.
    pub async fn serve(self, gateway: Gateway, until: impl Future<Output = ()>) -> io::Result<()> {
        let gateway = Arc::new(Gateway { stop: self.server().stop.clone(), ..gateway });
        let threads = &gateway.threads;
        threads.http[0].spawn(watch_tokens(gateway.clone()));
        threads.http[0].spawn(crate::watch::watch_refused_links(gateway.clients(), gateway.counters.clone()));
        let desk =
            Desk { gateway: gateway.clone(), routes: Arc::new(Routes::new(gateway.clone(), self.origin.clone())) };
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
