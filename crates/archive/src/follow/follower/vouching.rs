//! Whether anybody but its own keys vouches for what a shard shows.

use super::{Follower, PACE};
use crate::follow::notice::Finding;
use crate::follow::salvage::is_silence;
use crate::record::Tip;
use chain::Chain;
use protocol::wire::FinalRun;
use protocol::{BlockId, Charter, Epoch, Hash, HistoryRoot, Introduction, Seat};
use std::collections::VecDeque;
use std::time::Duration;

impl Follower<'_> {
    /// The history in the shard's notice, if it has retired.
    pub(super) fn end(&self) -> Option<HistoryRoot> {
        Some(self.source.retirement()?.retirement(self.shard)?.history)
    }

    /// G2: the run must follow the tip. Blocks above the notice's height follow from a state that holds no money.
    pub(super) fn is_run_in_notice(&mut self, tip: &Tip, run: &FinalRun, end: HistoryRoot) -> bool {
        let (mut history, mut last) = (tip.history.clone(), None);
        for id in run.blocks.iter().map(|block| block.header.id()).take_while(|id| id.height <= end.height) {
            history.push(id.hash);
            last = Some(id);
        }
        let finding = last.map_or(Finding::Proven, |last| self.notice.prove(self.source.seat(), last, history, end));
        if finding == Finding::Unfinished {
            self.source.cut_search_short();
        }
        finding == Finding::Proven
    }

    /// G2: the seats take turns to lead from this state to the root, until one has or all have failed.
    pub(super) fn is_state_in_notice(&mut self, chain: &Chain, end: HistoryRoot) -> bool {
        let mut seats = VecDeque::from_iter(Seat::all());
        while let Some(seat) = seats.pop_front().filter(|_| !self.stop.is_asked()) {
            match self.notice.prove(seat, chain.tip().id(), chain.history().clone(), end) {
                Finding::Proven => return true,
                Finding::Unproven => {}
                Finding::Unfinished => {
                    seats.push_back(seat);
                    self.stop.sleep(PACE);
                }
            }
        }
        false
    }

    /// M5: keys that have left can certify a block that was dropped, or any. So their block counts only if three seats give
    /// it, or it is an ancestor of one that the newest keys have signed.
    /// A liar could draw that search out along a false branch, so it has a limit.
    pub(super) fn is_vouched_for(&mut self, block: BlockId, keys: Hash, search_time: Duration) -> bool {
        if self.source.is_backed(block) {
            return true;
        }
        let Ok(all) = self.source.committees() else { return false };
        let found = self.salvage.follow_to_keys(self.source.seat(), block, keys, &all, is_silence, search_time);
        if found == Ok(false) {
            self.source.cut_search_short();
        }
        found == Ok(true)
    }

    /// The charter of the rescue that has seated the committee of this epoch.
    pub(super) fn rescue_in(&self, epoch: Epoch) -> Option<Charter> {
        let committees = self.source.committees().ok()?;
        committees.lineage(self.shard)?.since(Epoch(0)).iter().find_map(|introduction| match introduction {
            Introduction::Warrant(it) if it.charter.committee.epoch == epoch => Some(it.charter.clone()),
            _ => None,
        })
    }
}
