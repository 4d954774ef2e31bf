//! G2, N3: a retired shard is ended once the record has its last blocks, and its notice proves them.

use super::{Follower, RETRY_PAUSE};
use crate::record::{Entry, Tip};
use crate::{Error, IfMissing, lock};
use protocol::{Hash, Height};

impl Follower<'_> {
    /// Says whether nothing more is to be fetched.
    pub(super) fn has_retired(&mut self, if_missing: IfMissing) -> Result<bool, Error> {
        let Some((directory, end)) = self.source.retirement().zip(self.end()) else { return Ok(false) };
        self.is_retired = true;
        let (tip, is_short) = (self.writer.tip(self.shard), self.height() < end.height);
        let root = tip.filter(|_| !is_short && end.height > Height(0)).map(|tip| self.root_at(end.height, &tip));
        let is_false = root.transpose()?.flatten().is_some_and(|root| root != end.root);
        if !is_false && (!is_short || if_missing == IfMissing::RecordGap) {
            self.append_urgently(&Entry::End(directory));
            tracing::info!("shard {} has retired", self.shard);
            return Ok(true);
        }
        if !std::mem::replace(&mut self.has_noted_notice, true) {
            self.writer.append(self.shard, &Entry::Notice(directory));
        }
        if is_false {
            self.complain(
                &"its recorded blocks are not those of its retirement notice, so someone has its retired keys",
            );
            self.stop.sleep(RETRY_PAUSE);
        }
        Ok(is_false)
    }

    /// Of the history up to this height, which the next block names. None if that is in a gap, or is deleted.
    fn root_at(&self, height: Height, tip: &Tip) -> Result<Option<Hash>, Error> {
        if tip.id.height == height {
            return Ok(Some(tip.history.root()));
        }
        let base = self.writer.record().base()?;
        if base.and_then(|it| it.starts.get(&self.shard)?.snapshot).is_some_and(|it| it.height > height) {
            return Ok(None);
        }
        self.writer.sync()?;
        let mut reader = self.writer.record().read_from(self.shard, height.next())?;
        while let Some(frame) = reader.next_past(|hole| lock(&self.shared.index.gaps).contains(&hole))? {
            if frame.shard == self.shard && frame.height > height {
                let Entry::Blocks { run, .. } = frame.entry()? else { break };
                return Ok(run.blocks.iter().find(|it| it.header.height == height.next()).map(|it| it.header.history));
            }
        }
        Ok(None)
    }
}
