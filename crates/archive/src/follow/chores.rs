//! The housekeeper's threads. A chore that fails is tried again, and stops no shard from being written.

use super::Stop;
use crate::Error;
use std::time::Duration;

const INTERVAL: Duration = Duration::from_millis(500);
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(300);

/// `chore` says whether it found something to do.
pub(super) fn repeat(stop: &Stop, name: &str, mut chore: impl FnMut() -> Result<bool, Error>) {
    let mut pause = INTERVAL;
    while !stop.is_asked() {
        pause = match chore() {
            Ok(true) => Duration::ZERO,
            Ok(false) => INTERVAL,
            Err(_) if stop.is_asked() => return,
            Err(why) => {
                tracing::warn!("cannot {name}: {why}");
                (2 * pause.max(INTERVAL)).min(MAX_RETRY_PAUSE)
            }
        };
        stop.sleep(pause);
    }
}
