//! S7: a turn's writes, and the messages that leave with them or after them.

use super::Validator;
use crate::catch_up::Doubted;
use crate::relay::Relay;
use crate::{Event, Output};
use consensus::{Note, Outgoing};
use protocol::wire::{ConsensusMessage, PeerMessage};
use protocol::{Moment, Now};

impl Validator {
    pub(super) fn send_and_write(&mut self, now: Moment) {
        let ready = self.replica.take_ready();
        for Outgoing { to, message } in ready.send.into_iter().filter(|outgoing| !outgoing.to.is_empty()) {
            self.out.push(Output::Send(to, PeerMessage::Consensus(message)));
        }
        ready.doubted.into_iter().for_each(|it| self.catch_up.inquiry.open(Doubted::Certificate(it), now));
        for note in ready.notes {
            self.counters.view_changes += u64::from(matches!(note, Note::EnteredView(_)));
            self.out.event(Event::Consensus(note));
        }
        self.retention.take_unwritten().into_iter().for_each(|words| self.blocks.note_archived(words));
        let pieces = self.pieces.take_due(now);
        // L4: a straggler writes each run as it comes, or its first vote would wait for them all.
        let must_sync = ready.must_sync || !pieces.is_empty() || self.catch_up.straggling.is_straggler();
        for piece in pieces {
            self.server.holdings.file(&piece);
            self.blocks.backfill(piece);
        }
        if !self.replica.is_leader() && self.replica.detector().needs_sync_timed(now) {
            self.durability.time_a_sync(now);
        }
        self.durability.write(
            &mut self.blocks,
            self.replica.voting(),
            ready.send_after_sync,
            must_sync,
            now,
            &mut self.out,
        );
    }

    /// S7: lets go of the messages whose state is on disk. Says whether any was for ourselves.
    pub(super) fn release_synced(&mut self, now: Now) -> bool {
        let mut heard_ourselves = false;
        while let Some(Outgoing { mut to, message }) = self.durability.release() {
            if to.extract_if(.., |key| *key == self.key).count() > 0 {
                if let ConsensusMessage::SignedStatement(ballot) = message {
                    let subscribers = self.replica.subscribers(&ballot.statement);
                    self.clients.subscribers.send(ballot, subscribers, self.blocks.chain(), &mut self.out);
                }
                self.replica.handle(self.key, message.clone(), &mut self.blocks, now);
                heard_ourselves = true;
            }
            if !to.is_empty() {
                self.out.push(Output::Send(to, PeerMessage::Consensus(message)));
            }
        }
        heard_ourselves
    }

    /// X2: followers attest a block only once they know that it is final, so a leader that asks them tells them too.
    pub(super) fn attest(&mut self, now: Moment) {
        if self.is_behind_its_keys() {
            return;
        }
        let Self { replica, blocks, setup, out, relay: Relay { attesting, .. }, .. } = self;
        attesting.answer(replica, blocks.chain(), &setup.key, self.durability.holds_any(), out);
        if attesting.advance(replica, blocks.chain(), (&setup.key, &*self.verifier), now, out) {
            self.replica.announce_final();
            self.send_and_write(now);
        }
    }
}
