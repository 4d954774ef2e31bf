//! Whether a run of blocks is final, and follows a tip. Nothing is executed, so the keys are those that a client knows.

use super::Follower;
use crate::record::{Tip, certify};
use protocol::wire::FinalRun;
use protocol::{Charter, Committee, Committees, Header, Invalid, Warrant};
use std::time::Duration;

impl Follower<'_> {
    /// Returns the warrants that it takes to execute the run.
    pub(super) fn check(&mut self, tip: &Tip, run: &FinalRun, search_time: Duration) -> Result<Vec<Warrant>, Invalid> {
        let (shard, last) = (self.shard, &run.blocks.last().ok_or(Invalid::WrongBlock)?.header);
        let unknown = Invalid::UnknownCommittee(shard, last.epoch);
        let mut warrants = Vec::new();
        // G5: only a rescue's committee is not introduced by the blocks themselves.
        let committee = if last.epoch == tip.epoch {
            self.signers_of(last).ok_or(unknown)?
        } else {
            let charter = (last.epoch > tip.epoch).then(|| self.rescue_in(last.epoch)).flatten().ok_or(unknown)?;
            let is_passed = |it: &Charter| {
                let Committee { scope, epoch, .. } = it.committee;
                scope.shard == shard && it.start.is_some() && tip.epoch < epoch && epoch <= last.epoch
            };
            warrants.extend(self.warrants(is_passed).into_iter().map(|it| it.into_inner()));
            warrants.iter().any(|it| it.charter == charter).then_some(charter.committee).ok_or(unknown)?
        };
        // Only a run that follows our tip is looked into, or a liar could lead us through the whole past at its own pace.
        certify(tip, &warrants, run, &committee)?;
        let is_true = match self.end() {
            Some(end) => self.is_run_in_notice(tip, run, end),
            None => self.source.keys_after(last).is_none_or(|keys| self.is_vouched_for(last.id(), keys, search_time)),
        };
        is_true.then_some(warrants).ok_or(Invalid::RetiredKeys(shard))
    }

    /// The keys that governance lists, those of an earlier epoch, or later ones that follow from those it lists.
    fn signers_of(&mut self, header: &Header) -> Option<Committee> {
        let directory = self.source.directory();
        let listed = directory.committee(self.shard)?;
        if listed.signers() == header.signers {
            return Some(Committee { epoch: listed.epoch.min(header.epoch), ..listed.clone() });
        }
        let find = |all: &Committees| {
            let lineage = all.lineage(self.shard)?;
            let may_sign = header.epoch < listed.epoch || lineage.is_signed_since(header, listed);
            lineage.signers_of(header).filter(|_| may_sign).cloned()
        };
        find(&self.committees).or_else(|| {
            self.committees = self.source.committees().ok()?;
            find(&self.committees)
        })
    }
}
