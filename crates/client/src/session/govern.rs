//! G1: reads governance's state, and sees a command through to its decision.

use super::query::Purpose;
use super::{Sender, Session};
use crate::{Done, Governed, OpId, Unknown};
use governance::Governance;
use protocol::{Invalid, Moment, Now, Reading, SEATS, ShardId, SignedCommand};

impl Session {
    /// A query goes round the table, so a leader that leaves a command out is held to it by its followers (L3).
    pub(super) fn start_governing(
        &mut self,
        op: OpId,
        command: Option<Box<SignedCommand>>,
        give_up: Moment,
        now: Moment,
    ) {
        self.start_query(op, Purpose::Govern(command), self.first_to_ask(ShardId::GOVERNANCE), give_up, now);
    }

    pub(super) fn on_governance(
        &mut self,
        op: OpId,
        from: Sender,
        reading: Reading,
        state: &[u8],
        now: Now,
    ) -> Result<(), Unknown> {
        // This header's news of a directory is the very one in hand.
        self.hush_directory(now.moment);
        let reading = self.verify_reading(from, reading, now.moment).map_err(Unknown::BadAnswer)?;
        let state = Governance::decode_under(&reading.roots.machine, state);
        let (state, at) = (state.ok_or(Unknown::BadAnswer(Invalid::BadProof))?, reading.at.clone());
        if !self.is_well_formed(state.directory()) {
            return Err(Unknown::BadAnswer(Invalid::BadProof));
        }
        self.hear_governance(state.directory().clone(), reading, now)?;
        let has_seen_later =
            at.header.height < self.governed_height || state.directory().version < self.directory.version;
        if now.time.distance(at.header.time) > self.options.max_header_age {
            return Err(Unknown::WrongClock);
        }
        if has_seen_later {
            return Err(Unknown::Stale);
        }
        self.governed_height = at.header.height;

        let query = &self.queries[&op];
        if let Purpose::Govern(Some(signed)) = &query.purpose
            && signed.command.sequence >= state.next_sequence()
        {
            // One validator's state may be a little behind, and have the command out of turn.
            let is_authorized = state.authorize(signed, state.time(), &*self.verifier).is_ok();
            if is_authorized || (query.asked as usize) < SEATS {
                return Err(Unknown::Stale);
            }
        }
        self.end_query(op);
        self.finish(op, Done::Govern(Ok(Box::new(Governed { at, state }))));
        Ok(())
    }
}
