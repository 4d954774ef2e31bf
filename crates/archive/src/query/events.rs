//! Every transfer and operation of every account, shard by shard in the order of their blocks.

use super::{Archive, ArchivedTransfer, Freshness, Searcher};
use crate::index::keys::{Table, key};
use crate::{Error, subtrees};
use client::ReadToken;
use protocol::{Height, NetworkId, ShardId, Time};
use std::fmt;
use std::time::{Duration, Instant};

/// Of the blocks that are read at once. It doubles for as long as the page is not full.
const FIRST_WINDOW: u64 = 4;
const LAST_WINDOW: u64 = 256;
/// A page ends then, even if its blocks were all empty.
const PAGE_TIME: Duration = Duration::from_millis(250);
/// Of the network's id.
const NETWORK_BYTES: usize = 4;

/// The last block of each shard that has been given. It is a place in the ledger, and so is as good in any archive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EventCursor {
    Start,
    /// After all that the archive has.
    Now,
    After {
        network: u32,
        heights: Vec<Height>,
    },
}

impl fmt::Display for EventCursor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Start => f.write_str("start"),
            Self::Now => f.write_str("now"),
            Self::After { network, heights } => {
                write!(f, "{network:08x}")?;
                heights.iter().try_for_each(|height| write!(f, "-{}", height.0))?;
                // So that one which is cut short is refused.
                f.write_str("-end")
            }
        }
    }
}

impl std::str::FromStr for EventCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let after = || {
            let mut parts = text.strip_suffix("-end")?.split('-');
            let network = u32::from_str_radix(parts.next()?, 16).ok()?;
            let heights =
                parts.map(|it| it.parse::<i64>().ok()?.try_into().ok().map(Height)).collect::<Option<Vec<_>>>()?;
            Some(Self::After { network, heights })
        };
        match text {
            "start" => Ok(Self::Start),
            "now" => Ok(Self::Now),
            _ => after().ok_or("expected `start`, `now`, or the whole `next` of a page of events"),
        }
    }
}

pub struct Events {
    /// One for each transfer or operation. A page has whole blocks.
    pub items: Vec<ArchivedTransfer>,
    /// An operation's item is the row of its first leg, and shows these too.
    later_legs: Vec<ArchivedTransfer>,
    pub next: EventCursor,
    /// Whether the archive has blocks after `next`.
    pub has_more: bool,
    pub freshness: Freshness,
}

fn short(network: NetworkId) -> u32 {
    u32::from_be_bytes(*network.0.first_chunk::<NETWORK_BYTES>().expect("an id is longer"))
}

impl Archive {
    /// Those that follow the cursor, up to the end of the block in which there are `limit`. It fails where a shard has a gap,
    /// unless it `accepts_gaps`.
    pub fn events(&self, after: &EventCursor, limit: u32, accepts_gaps: bool) -> Result<Events, Error> {
        self.events_reaching(after, limit, accepts_gaps, &ReadToken::default())
    }

    /// With the read token of whoever is shown them. A page after which there are no more reaches all that `token` has seen,
    /// or is behind.
    pub fn events_and_token(
        &self,
        after: &EventCursor,
        limit: u32,
        accepts_gaps: bool,
        token: &ReadToken,
    ) -> Result<(Events, ReadToken), Error> {
        let events = self.events_reaching(after, limit, accepts_gaps, token)?;
        self.token_of_transfers(events.items.iter().chain(&events.later_legs)).map(|seen| (events, seen))
    }

    fn events_reaching(
        &self,
        after: &EventCursor,
        limit: u32,
        accepts_gaps: bool,
        token: &ReadToken,
    ) -> Result<Events, Error> {
        let network = short(self.genesis.network);
        self.ask(|view, coverage| {
            let mut heights = match after {
                EventCursor::Start => Vec::new(),
                EventCursor::Now => coverage.shards.iter().map(|it| it.height).collect(),
                EventCursor::After { network: theirs, heights } if *theirs == network => heights.clone(),
                EventCursor::After { .. } => return Err(Error::OtherNetworksCursor),
            };
            heights.resize(heights.len().max(coverage.shards.len()), Height(0));
            let mut ends = Vec::new();
            for (written, at) in coverage.shards.iter().zip(&mut heights) {
                let (shard, horizon) = (written.shard, coverage.horizon());
                let hidden = written.height.min(Height(horizon.first_kept(shard).saturating_sub(1)));
                // G2: archives end a retired shard at different idle blocks.
                if *at < hidden && !accepts_gaps && view.get(key![Table::Ends, shard])?.is_none_or(|end| *at < end) {
                    return Err(Error::OldCursor { before: horizon.time });
                }
                *at = hidden.max(*at);
                let at = *at;
                let end = coverage.next_break(shard, at).filter(|_| !accepts_gaps).map_or(written.height, |it| it.0);
                let is_at_gap = if at < written.height {
                    // Another archive may have led the reader into it.
                    at == end || (at > Height(0) && subtrees::hash_of(view, shard, at)?.is_none())
                } else {
                    written.retired && coverage.lacks_blocks_after(written.height.0..u64::MAX, |it| it == shard)
                };
                if is_at_gap && !accepts_gaps {
                    coverage.require_unbroken(Time(0)..Time(u64::MAX), |it| it == shard)?;
                    return Err(Error::Behind { shard, time: written.time });
                }
                ends.push(end);
            }

            // A page may fill before every shard has had its turn, so each begins at another.
            let turn = heights.iter().fold(0u64, |sum, it| sum.wrapping_add(it.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let shards = (0..ends.len()).cycle().skip((turn >> 32) as usize % ends.len()).take(ends.len());
            let (began, mut items, mut window) = (Instant::now(), Vec::new(), FIRST_WINDOW);
            let mut later_legs = Vec::new();
            let has_more = |heights: &[Height]| heights.iter().zip(&ends).any(|(at, end)| at < end);
            'page: while has_more(&heights) {
                for number in shards.clone() {
                    let (at, last) = (heights[number], ends[number].min(Height(heights[number].0 + window)));
                    if at >= last {
                        continue;
                    }
                    let rows = Searcher { view, coverage }.in_blocks(ShardId(number as u16), &(at.next()..=last))?;
                    let (found, legs): (Vec<_>, Vec<_>) = rows.into_iter().partition(|it| it.leg().unwrap_or(0) == 0);
                    let filling = found.get((limit as usize).saturating_sub(items.len() + 1));
                    heights[number] = filling.map_or(last, |it| it.settlement.position.height);
                    let is_in_page = |it: &ArchivedTransfer| it.settlement.position.height <= heights[number];
                    items.extend(found.into_iter().take_while(is_in_page));
                    later_legs.extend(legs.into_iter().take_while(is_in_page));
                    if items.len() >= limit as usize || began.elapsed() > PAGE_TIME {
                        break 'page;
                    }
                }
                window = LAST_WINDOW.min(2 * window);
            }
            let (has_more, freshness) = (has_more(&heights), coverage.freshness());
            if !has_more && !freshness.excuses(&items) {
                coverage.require_transfers(token)?;
            }
            Ok(Events { items, later_legs, next: EventCursor::After { network, heights }, has_more, freshness })
        })
    }
}
