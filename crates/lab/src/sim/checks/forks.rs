//! No two conflicting final certificates could be formed from the signatures that honest validators have ever sent,
//! even if the liars signed everything. It finds a fork that nobody has assembled yet. Nor could a forgery be final.
//! Nor does an honest validator attest a block that is not final (X2).

use super::{Checker, Seen, Truth, Verdict, ensure};
use crate::sim::machine::Role;
use protocol::wire::{ConsensusMessage, PeerMessage, Relay};
use protocol::{Hash, Kind, QUORUM, SEATS, Seat, ShardId, Statement};
use std::collections::{BTreeMap, HashMap};
use validator::Output;

#[derive(Default)]
pub struct Forks {
    /// A bit for each seat. Only ever looked up.
    signers: HashMap<(ShardId, Statement), u8>,
    /// The blocks that could be final, by height.
    decided: BTreeMap<ShardId, Vec<Hash>>,
}

impl Checker for Forks {
    fn observe(&mut self, seen: Seen, truth: &mut Truth) -> Verdict {
        if let Seen::Output(who, Output::Send(_, PeerMessage::Relay(Relay::Attested(attestation, _)))) = seen
            && who.role == Role::Honest
        {
            let block = attestation.block;
            let is_final = truth.log(who.shard).get(block.height.0 as usize) == Some(&block.hash);
            return ensure(is_final, || format!("{who:?} attests {block:?}, which is not final"));
        }
        match seen.honest_message() {
            Some((who, ConsensusMessage::SignedStatement(ballot))) => {
                self.add(who.shard, ballot.statement, |_, key| key == who.key, truth)
            }
            // A leader's own signature leaves only in its certificates.
            Some((who, ConsensusMessage::Certificate(it))) => self.add(
                who.shard,
                it.statement,
                |seat, _| it.signatures.iter().any(|&(signer, _)| signer == seat),
                truth,
            ),
            _ => Ok(()),
        }
    }
}

impl Forks {
    fn add(
        &mut self,
        shard: ShardId,
        statement: Statement,
        has_signed: impl Fn(Seat, protocol::PublicKey) -> bool,
        truth: &Truth,
    ) -> Verdict {
        let needed = match statement.kind {
            Kind::Vote => SEATS,
            Kind::Commit => QUORUM,
            Kind::Open | Kind::Propose => return Ok(()),
        };
        let committee = truth.committee(shard, statement.epoch).ok_or(format!("{statement:?} is of no known epoch"))?;
        let signers = self.signers.entry((shard, statement)).or_default();
        for (seat, key) in Seat::all().map(|seat| (seat, committee.key(seat))) {
            *signers |= u8::from(has_signed(seat, key) || truth.traitors.contains(&key)) << seat.index();
        }
        if signers.count_ones() as usize >= needed {
            let decided = self.decided.entry(shard).or_insert_with(|| truth.log(shard)[..1].to_vec());
            let added =
                truth.extension(decided, statement.block).map_err(|why| format!("{shard:?}, {statement:?}: {why}"))?;
            let forged = added.iter().find(|(_, block)| truth.books.holds_forgery(block));
            ensure(forged.is_none(), || format!("{shard:?}, {statement:?}: a forged transfer could be final"))?;
            decided.extend(added.into_iter().map(|(hash, _)| hash));
        }
        Ok(())
    }
}
