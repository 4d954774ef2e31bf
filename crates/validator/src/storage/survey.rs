//! R2, N3: a start reads only the end of a long log, so that it takes no longer however much is kept. The rest is read
//! afterwards, a segment at a time. Until then its blocks are presumed to be there: none is fetched, none is claimed,
//! and nobody is told that one is gone.

use crate::Output;
use crate::outbox::Outbox;
use crate::storage::holdings::Holdings;
use crate::storage::record::Stored;
use borsh::BorshDeserialize;
use protocol::wire::Archived;
use protocol::{Header, Height, Moment, codec};
use std::time::Duration;

/// Catching up comes first.
const DELAY: Duration = Duration::from_secs(10);
/// About 60 MB a second, on the disk of the votes' syncs.
const PAUSE_PER_BYTE: Duration = Duration::from_nanos(16);

pub struct Survey {
    /// No unread block is higher.
    top: Height,
    found: Holdings,
    /// None while a segment is being read.
    due: Option<Moment>,
    has_begun: bool,
}

/// The beginning of a [`Stored`]. A block's body would take far longer to decode.
#[derive(BorshDeserialize)]
enum Glimpse {
    Born,
    Block(Box<Header>),
}

impl Survey {
    pub fn begin(top: Height, holdings: &mut Holdings, now: Moment) -> Self {
        let found = holdings.clone();
        holdings.presume_up_to(top);
        Self { top, found, due: Some(now + DELAY), has_begun: false }
    }

    /// Whether the block of this height is only presumed.
    pub fn covers(&self, height: Height) -> bool {
        height <= self.top
    }

    /// Somebody waits for it.
    pub fn hurry(&mut self, now: Moment) {
        self.due = self.due.map(|due| if self.has_begun { due } else { now });
    }

    pub fn advance(&mut self, now: Moment, out: &mut Outbox) {
        if self.due.take_if(|due| *due <= now).is_some() {
            self.has_begun = true;
            out.push(Output::SurveyLog);
        }
    }

    /// Returns the archives' last words among them.
    pub fn take(&mut self, records: &[Vec<u8>], now: Moment) -> Vec<Archived> {
        let mut words = Vec::new();
        for record in records {
            match Glimpse::deserialize(&mut &record[..]) {
                Ok(Glimpse::Block(header)) => self.found.replay_block(&header),
                _ => match codec::decode(record) {
                    Ok(Stored::Archived(said, _)) => words = said,
                    Ok(stored) => self.found.replay(&stored),
                    Err(_) => {}
                },
            }
        }
        self.due = Some(now + PAUSE_PER_BYTE * records.iter().map(Vec::len).sum::<usize>() as u32);
        words
    }

    pub fn finish(self, holdings: &mut Holdings) {
        holdings.replace_up_to(self.top, self.found);
    }

    pub fn deadline(&self) -> Moment {
        self.due.unwrap_or(Moment::NEVER)
    }
}
