//! R9: a fare within one shard leaves no trace outside it, so nobody could tell if the shard were rolled back (R7). A mark
//! is that trace. Any other entry of any stream does as well, so a busy network of many shards sends almost none.

use crate::execution::Execution;
use protocol::{Confirmation, Rules, ShardId};

impl Execution<'_> {
    /// After all else that the block sends.
    pub(crate) fn mark(&mut self) {
        let (streams, extension) = (&self.state.streams, &mut self.state.extension);
        if extension.rules() < Rules::MARKS {
            return;
        }
        let is_unseen = (extension.owes_mark || !self.records.is_empty()) && !streams.have_grown();
        let is_due = is_unseen && streams.is_acknowledged(ShardId::GOVERNANCE);
        // Writing copies the extension.
        if extension.owes_mark != (is_unseen && !is_due) {
            extension.owes_mark = is_unseen && !is_due;
        }
        if is_due {
            self.confirm(Confirmation::Mark);
        }
    }
}
