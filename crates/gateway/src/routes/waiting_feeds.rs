//! Long polls wait here. One task asks the archive about them all at once, so a poll without news costs no queries of its own.

use super::asking::{Queue, patiently};
use crate::Gateway;
use archive::{Archive, Cursor, Error};
use protocol::Address;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

/// An archive writes each shard four times a second.
const INTERVAL: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(5);

/// Its poll is woken when it is dropped.
type Waiting = ((Address, Cursor), oneshot::Sender<()>);

/// None while no task watches them.
#[derive(Default)]
pub(crate) struct WaitingFeeds(Mutex<Option<Vec<Waiting>>>);

impl WaitingFeeds {
    fn lock(&self) -> MutexGuard<'_, Option<Vec<Waiting>>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// Those that still wait. If there are none, the task must end.
    fn take(&self) -> Option<Vec<Waiting>> {
        let mut all = self.lock();
        let waiting = Vec::from_iter(all.take()?.into_iter().filter(|(_, wake)| !wake.is_closed()));
        *all = (!waiting.is_empty()).then(Vec::new);
        all.is_some().then_some(waiting)
    }
}

/// Until the account may have a movement after the cursor, the archive fails, or the gateway stops.
pub(super) async fn wait_for_news(gateway: &Arc<Gateway>, archive: &Archive, feed: (Address, Cursor)) {
    let (wake, woken) = oneshot::channel();
    let start = || {
        tokio::spawn(watch(gateway.clone(), archive.clone()));
        Vec::new()
    };
    gateway.waiting_feeds.lock().get_or_insert_with(start).push((feed, wake));
    let _ = woken.await;
}

async fn watch(gateway: Arc<Gateway>, archive: Archive) {
    sleep(INTERVAL).await;
    while let Some(waiting) = gateway.waiting_feeds.take() {
        let (started, feeds) = (Instant::now(), Vec::from_iter(waiting.iter().map(|&(feed, _)| feed)));
        let news =
            match patiently(&gateway, Queue::Lists, PATIENCE, archive.clone(), move |it| it.have_news(&feeds)).await {
                Ok((news, _)) => news,
                Err(why) => vec![why != Error::Busy; waiting.len()],
            };
        let idle = waiting.into_iter().zip(news).filter(|(_, has_news)| !has_news && !gateway.stop.has_begun());
        gateway.waiting_feeds.lock().get_or_insert_default().extend(idle.map(|(it, _)| it));
        sleep(INTERVAL.max(started.elapsed())).await;
    }
}
