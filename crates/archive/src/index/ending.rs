//! Where the index of a stopped archive ends. It is not synced as it is written, so a power cut or damage to its journal takes it
//! back to an earlier moment. A question is then answered `behind`, but an export would take that moment for the last.

use crate::record::{Entry, Record};
use crate::{Archive, Error};
use protocol::{Block, Height};
use std::collections::BTreeMap;

impl Archive {
    /// Whether the index's journal has writes that cannot be read. None if its archive runs, and so catches up by itself.
    pub fn is_cut_short(&self) -> Result<Option<bool>, Error> {
        self.progress().map(|_| self.reader.stopped().map(|index| index.tree.is_cut_short))
    }

    /// Whether the record has a later block with a transfer or an operation, or may have one beyond its readers' reach. An index that has only some shards is taken to
    /// have had a share of them.
    pub fn lacks_payments_of(&self, record: &Record) -> Result<bool, Error> {
        let (mut written, shown) = (self.progress()?, record.heights_behind_damage()?);
        if record.successor()?.is_some()
            || written.iter().any(|it| !it.retired && shown.get(&it.shard) > Some(&it.height))
        {
            return Ok(true);
        }
        if written.iter().any(|it| it.height > Height(0)) {
            written.retain(|it| it.height > Height(0));
        }
        let mut heights = BTreeMap::from_iter(written.iter().map(|it| (it.shard, it.height)));
        let running = written.iter().filter(|it| !it.retired);
        let mut reader = record.read_from_all(running.map(|it| (it.shard, it.height)))?;
        loop {
            let frame = match reader.next_frame() {
                Ok(Some(frame)) => frame,
                Ok(None) => return Ok(false),
                Err(Error::File { .. }) => return Ok(true),
                Err(why) => return Err(why),
            };
            if let Some(after) = heights.get_mut(&frame.shard).filter(|it| **it < frame.height)
                && let Entry::Blocks { run, .. } = frame.entry()?
            {
                let mut later = run.blocks.iter().filter(|block| block.header.height > *after);
                if run.blocks[0].header.height > after.next() || later.any(|it| has_payments(it)) {
                    return Ok(true);
                }
                *after = frame.height;
            }
        }
    }
}

fn has_payments(block: &Block) -> bool {
    block.body.entries.iter().any(|it| matches!(it, protocol::Entry::Transfer(_) | protocol::Entry::Operation(_)))
}
