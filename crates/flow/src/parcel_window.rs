//! G2: how much of a move a leader puts into a block. All else that it sends queues behind six copies of that, its
//! heartbeats too. So one such block is on its way at a time, and is sized by what the last one took.

use crate::Ewma;
use crate::tuning::MAX_DELAY_BY_PARCELS;
use protocol::{Height, MAX_BLOCK_BYTES, Moment};

const LEAST_BYTES: usize = 8 << 10;
/// The rest of a block is for fares.
const MOST_BYTES: usize = MAX_BLOCK_BYTES / 2;

pub struct ParcelWindow {
    bytes: usize,
    /// How long a block without parcels takes to become final.
    usual: Ewma<4>,
    /// The block that is being timed, when it was proposed, and the size of its parcels.
    timed: Option<(Height, Moment, usize)>,
}

impl Default for ParcelWindow {
    fn default() -> Self {
        Self { bytes: LEAST_BYTES, usual: Ewma::default(), timed: None }
    }
}

impl ParcelWindow {
    /// The next block takes parcels until it has this many bytes of them.
    pub fn room(&self) -> usize {
        if self.timed.is_some_and(|(.., bytes)| bytes > 0) { 0 } else { self.bytes }
    }

    pub fn proposed(&mut self, height: Height, parcel_bytes: usize, now: Moment) {
        if self.timed.is_none() || parcel_bytes > 0 {
            self.timed = Some((height, now, parcel_bytes));
        }
    }

    pub fn finalized(&mut self, height: Height, now: Moment) {
        let Some((_, since, bytes)) = self.timed.take_if(|(timed, ..)| *timed <= height) else { return };
        let took = now.since(since);
        let (delay, allowed) = (took.saturating_sub(self.usual.get()), MAX_DELAY_BY_PARCELS.max(self.usual.get()));
        match bytes {
            0 => self.usual.record(took),
            _ if delay > allowed => self.bytes = (self.bytes / 2).max(LEAST_BYTES),
            _ if delay <= allowed / 2 => self.bytes = (bytes * 2).clamp(self.bytes, MOST_BYTES),
            _ => {}
        }
    }

    /// What was proposed may never become final.
    pub fn begin_view(&mut self) {
        if self.timed.take().is_some_and(|(.., bytes)| bytes > 0) {
            self.bytes = LEAST_BYTES;
        }
    }
}

#[test]
fn it_opens_as_far_as_the_links_carry_in_time() {
    let room_at = |bytes_per_ms: usize| {
        let (mut window, mut now) = (ParcelWindow::default(), Moment(0));
        for height in (0..20).map(Height) {
            let bytes = window.room();
            window.proposed(height, bytes, now);
            assert_eq!(window.room(), 0);
            now += std::time::Duration::from_millis((bytes / bytes_per_ms) as u64);
            window.finalized(height, now);
        }
        window.room() >> 10
    };
    assert_eq!([100, 2_000, 200_000].map(room_at), [8, 64, 1024]);
}
