//! L3: a client goes round an honest leader too, when a fare has met its payer's or its caller's limit. A follower tells that
//! from censorship by what has become final, and takes no leader's word. See `journal/decisions/whose-refusal.md`.

use crate::mempool::Payer;
use chain::Executed;
use flow::TokenBucket;
use protocol::{Address, Entry, Height, Moment};
use std::collections::VecDeque;
use std::time::Duration;

/// Payers are counted for this long after a fare was brought to us.
const COUNTED_FOR: Duration = Duration::from_secs(2);
/// What a payer has had beyond the least rate makes up for a gap of this length at most.
const LONGEST_GAP: Duration = Duration::from_millis(500);
/// A client that is kept from a receipt has come to us long before this.
const HEIGHTS_KEPT_FOR: Duration = Duration::from_secs(10);
/// For this long after a block is final, a copy may come that has crossed its receipt.
const RECEIPT_TAKES: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Served {
    payer_rate: u32,
    counts_until: Moment,
    /// Each is in debt while it gets the least rate. Only looked up, or walked in a way that does not depend on its order.
    payers: foldhash::HashMap<Payer, TokenBucket>,
    /// When each of the last blocks became final here, oldest first.
    heights: VecDeque<(Moment, Height)>,
}

impl Served {
    pub fn new(payer_rate: u32) -> Self {
        Self { payer_rate, ..Self::default() }
    }

    /// A client has brought us a fare, though we do not lead. While none does, counting would be wasted.
    pub fn begin_counting(&mut self, now: Moment) {
        self.counts_until = now + COUNTED_FOR;
    }

    /// Returns how many of its fares are of payers that were [amply](Self::is_ample) served before it.
    pub fn finalized(&mut self, block: &Executed, now: Moment) -> usize {
        self.heights.push_back((now, block.id().height));
        while self.heights.pop_front_if(|(at, _)| now.since(*at) > HEIGHTS_KEPT_FOR).is_some() {}
        self.payers.retain(|_, served| !served.is_full(now));
        if now >= self.counts_until {
            return 0;
        }
        let fares = block.block().into_iter().flat_map(|block| &block.body.entries).filter_map(|entry| match entry {
            Entry::Transfer(it) => Some((Payer::Funded(it.transfer.payer), 1)),
            Entry::Operation(it) => Some((Payer::Funded(Address(it.operation.signer)), it.operation.weight())),
            _ => None,
        });
        let of_busy_payers = fares.clone().filter(|&(payer, _)| self.is_ample(payer, now)).count();
        let failed = block.settlements().filter(|it| !it.outcome.is_success()).count();
        for (payer, weight) in fares.chain([(Payer::Unfunded, failed)]) {
            let served = self.payers.entry(payer).or_default();
            // A quarter more, so that one who gets just the least rate has no gaps.
            served.charge(payer.longest_spacing(self.payer_rate) * 5 / 4 * weight as u32, now);
            served.cap_debt(LONGEST_GAP, now);
        }
        of_busy_payers
    }

    /// Whether it gets what an honest leader gives a busy payer on a congested shard. A liar gains no more than that.
    pub fn is_ample(&self, payer: Payer, now: Moment) -> bool {
        self.payers.get(&payer).is_some_and(|served| !served.is_full(now))
    }

    /// A fare of that `age` is final already. Says whether an honest leader would have left us to answer too: it is a
    /// resend of what was final before it began, or it has waited for its payer's rate, and its receipt is only just out.
    pub fn explains_answer(&self, payer: Payer, height: Height, age: Option<Duration>, now: Moment) -> bool {
        age.is_some_and(|age| self.was_final_before(height, now - age))
            || self.is_ample(payer, now) && !self.was_final_before(height, now - RECEIPT_TAKES)
    }

    fn was_final_before(&self, height: Height, moment: Moment) -> bool {
        let next = self.heights.get(self.heights.partition_point(|&(at, _)| at < moment));
        next.is_none_or(|&(_, next)| height < next)
    }
}
