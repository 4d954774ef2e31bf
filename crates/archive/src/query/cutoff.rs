//! Where books that span all shards can end, so that each payment is in them with both of its halves, or with neither.

use super::Archive;
use super::seen::observe_shards;
use crate::progress::ShardState;
use crate::{Error, calendar};
use client::ReadToken;
use protocol::Time;

pub struct Cutoff {
    /// The archive has every payment from before this.
    pub until: Time,
    /// Whether that is the day's end, and the day can gain no payment.
    pub is_closed: bool,
    /// It has seen all those payments. So a list that waits for it has their credits, however many moves they have chased.
    pub token: ReadToken,
}

impl Archive {
    /// A time after all that the token has seen. Our own clock can only put it later, so that an archive which lags is awaited.
    pub fn present(&self, token: &ReadToken) -> Result<Time, Error> {
        self.ask(|view, coverage| {
            coverage.require_transfers(token)?;
            let running = ShardState::load_all(view)?.into_iter().map(|it| it.progress).filter(|it| !it.retired);
            Ok(running.map(|it| Time(it.time.0.saturating_add(1))).fold(calendar::now(), Time::max))
        })
    }

    /// At the day's end, or at the [present](Self::present) if that is earlier. It fails as behind until every shard is there.
    pub fn cutoff(&self, day_end: Time, present: Time) -> Result<Cutoff, Error> {
        self.ask(|_, coverage| {
            let (until, slowest, mut token) = (day_end.min(present), coverage.slowest(), ReadToken::default());
            slowest.require(slowest.time >= until)?;
            observe_shards(&mut token, coverage.shards.iter());
            let is_closed = until == day_end && coverage.shards.iter().all(|it| it.has_closed(day_end));
            Ok(Cutoff { until, is_closed, token })
        })
    }
}
