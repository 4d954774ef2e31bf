//! L1: makes a receipt of the validators' own ballots and the leader's proofs, one trip before the leader could.
//!
//! What is put together here is judged like any receipt (M5). If anything is lacking, the leader's whole receipt follows.

use super::{Sender, Session};
use protocol::merkle::Proof;
use protocol::wire::Reply;
use protocol::{
    Anchor, BallotBox, BlockId, Certificate, Committee, FinalHeader, Header, Invalid, Kind, MAX_LEGS, Moment, Now,
    PublicKey, QUORUM, SEATS, Seat, Settlement, ShardId, SignedStatement, Verified, WINDOW, codec,
};
use std::collections::VecDeque;

/// For each seat apart, so that a liar can crowd out only its own.
const MAX_PROPOSED: usize = 2 * WINDOW;
const MAX_PROPOSED_BYTES: usize = 1 << 20;

pub(super) struct Assembly {
    ballots: BallotBox,
    /// The keys by which those have been checked.
    keys: [PublicKey; SEATS],
    proposed: [VecDeque<Proposed>; SEATS],
    /// While its receipt is being judged: a certificate whose signatures we have just checked.
    pub certified: Option<Verified<Certificate>>,
}

struct Proposed {
    block: BlockId,
    header: Header,
    settlements: Vec<(Settlement, Proof)>,
    bytes: usize,
}

impl Assembly {
    pub fn new(committee: &Committee) -> Self {
        let (ballots, proposed) = Default::default();
        Self { ballots, keys: committee.keys(), proposed, certified: None }
    }
}

impl Session {
    pub(super) fn on_ballot(&mut self, from: Sender, ballot: SignedStatement, now: Now) {
        self.shards[from.shard.slot()].assembly.ballots.add(from.seat, ballot, false);
        self.assemble(from.shard, ballot.statement.block, now);
    }

    pub(super) fn on_proposed(
        &mut self,
        from: Sender,
        header: Header,
        settlements: Vec<(Settlement, Proof)>,
        now: Now,
    ) {
        let bytes = codec::encoded_len(&(&header, &settlements));
        if bytes <= MAX_PROPOSED_BYTES {
            let (block, proposed) =
                (header.id(), &mut self.shards[from.shard.slot()].assembly.proposed[from.seat.index()]);
            proposed.push_front(Proposed { block, header, settlements, bytes });
            while proposed.len() > MAX_PROPOSED
                || proposed.iter().map(|it| it.bytes).sum::<usize>() > MAX_PROPOSED_BYTES
            {
                proposed.pop_back();
            }
            self.assemble(from.shard, block, now);
        }
    }

    fn assemble(&mut self, shard: ShardId, block: BlockId, now: Now) {
        for seat in Seat::all() {
            let proposed = &self.shards[shard.slot()].assembly.proposed[seat.index()];
            let Some(at) = proposed.iter().position(|it| it.block == block) else { continue };
            // M7: what nobody awaits is dropped as it is met, or each ballot would cost a search through all of it.
            let last_awaited = proposed[at].settlements.iter().rposition(|(settlement, _)| self.awaits(settlement.id));
            let proposed = &mut self.shards[shard.slot()].assembly.proposed[seat.index()];
            let Some(last_awaited) = last_awaited else {
                proposed.remove(at);
                continue;
            };
            // P10: the further legs of a debit follow it.
            proposed[at].settlements.truncate(last_awaited + MAX_LEGS);
            let Some(certificate) = self.certify(shard, block, now.moment) else { return };
            let state = &mut self.shards[shard.slot()];
            let Proposed { header, settlements, .. } =
                state.assembly.proposed[seat.index()].remove(at).expect("it was just found");
            let certified = FinalHeader { header, certificate: Certificate::clone(&certificate) };
            let (sender, anchor) = (Sender { shard, seat }, Box::new(Anchor { certified, ancestor: None }));
            state.assembly.certified = Some(certificate);
            self.take_reply(sender, Reply::Settled { anchor, settlements }, now);
            self.shards[shard.slot()].assembly.certified = None;
        }
    }

    /// S3: seven votes or five commits, by the latest committee that is proven. A false signature is charged to the seat
    /// that sent it, and not to the sender of the proofs.
    fn certify(&mut self, shard: ShardId, block: BlockId, now: Moment) -> Option<Verified<Certificate>> {
        let (committee, state) = (self.committees.lineage(shard)?.latest(), &mut self.shards[shard.slot()]);
        if std::mem::replace(&mut state.assembly.keys, committee.keys()) != committee.keys() {
            state.assembly.ballots = BallotBox::default();
        }
        if state.committee.keys() != committee.keys() {
            return None;
        }
        let mut forgers = Vec::new();
        let certificate = state.assembly.ballots.tallies().find_map(|tally| {
            let statement = Some(tally.statement()).filter(|it| (it.block, it.epoch) == (block, committee.epoch))?;
            let needed = match statement.kind {
                Kind::Vote => SEATS,
                Kind::Commit => QUORUM,
                Kind::Propose | Kind::Open => return None,
            };
            let known: Vec<_> = tally.forgers().collect();
            let certificate = tally.certify(needed, committee, &*self.verifier);
            forgers.extend(tally.forgers().filter(|seat| !known.contains(seat)));
            certificate
        });
        forgers.into_iter().for_each(|seat| self.charge_bad_proof(Sender { shard, seat }, Invalid::BadSignature, now));
        certificate
    }
}
