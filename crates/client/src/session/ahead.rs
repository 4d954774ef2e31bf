//! A turn's signatures in one batch. Most of a small batch's cost does not depend on its size, and a gateway's turn has a few
//! cards and a certificate or two. See `journal/decisions/cheap-fares-at-the-gateway.md`.
//!
//! This only spares later checks. If the batch fails, each is made as it would have been, and finds whom to blame.

use super::Session;
use protocol::wire::Reply;
use protocol::{Check, Hint, Moment, PublicKey, SEATS, Seat, ShardId, Verifier};

/// Of one shard.
#[derive(Default)]
pub(super) struct Ahead {
    /// The signatures of the last certificate that held.
    held: Vec<Check>,
    /// By seat. Wrong ones only cost time.
    keys_x: [[u8; 32]; SEATS],
}

/// It believes the very checks that have held, and asks `rest` about any others.
pub(super) struct Remembering<'a> {
    pub ahead: &'a Ahead,
    pub rest: &'a dyn Verifier,
}

impl Verifier for Remembering<'_> {
    fn all_valid(&self, checks: &[Check]) -> bool {
        self.ahead.held == checks || self.rest.all_valid(checks)
    }
}

impl Session {
    /// For a shell that has started a turn's operations, and is about to hand over these replies.
    pub fn check_ahead<'a>(&mut self, replies: impl Iterator<Item = (PublicKey, &'a Reply)>, now: Moment) {
        let mut checks = Vec::from_iter(self.unchecked_arrivals(now).map(|fare| fare.check()));
        if checks.is_empty() || self.options.verify_each {
            return;
        }
        let (cards, mut certificates) = (checks.len(), Vec::<(ShardId, Vec<Seat>)>::new());
        let mut hints = vec![Hint::default(); cards];
        for (key, reply) in replies {
            let (Some(from), Reply::Settled { anchor, settlements }) = (self.senders.get(&key), reply) else {
                continue;
            };
            let (state, claim) = (&self.shards[from.shard.slot()], &anchor.certified);
            // M7: only a shard's first, whose sender is charged if it is false.
            if certificates.iter().all(|(shard, _)| *shard != from.shard)
                && state.peers[from.seat.index()].is_heard(reply, now)
                && settlements.iter().any(|(settlement, _)| self.awaits(settlement.id))
                && let Some(committee) = self.committees.lineage(from.shard).map(|it| it.latest())
                && let Ok(own) = claim.checks(committee)
            {
                let seats = Vec::from_iter(claim.certificate.signatures.iter().map(|(seat, _)| *seat));
                hints.extend(seats.iter().map(|seat| [[0; 32], state.ahead.keys_x[seat.index()]]));
                checks.extend(own);
                certificates.push((from.shard, seats));
            }
        }
        if certificates.is_empty() || !self.verifier.all_valid_with(&checks, &mut hints) {
            return;
        }
        self.unchecked_arrivals(now).for_each(|fare| fare.signature_checked = true);
        let mut proven = checks.into_iter().zip(hints).skip(cards);
        for (shard, seats) in certificates {
            let ahead = &mut self.shards[shard.slot()].ahead;
            ahead.held.clear();
            for (seat, (check, [_, key_x])) in seats.into_iter().zip(&mut proven) {
                ahead.held.push(check);
                ahead.keys_x[seat.index()] = key_x;
            }
        }
    }
}
