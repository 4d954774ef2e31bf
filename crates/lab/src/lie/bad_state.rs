//! Says false things: blocks that do not execute to their headers, spoilt signatures, and wrong blocks, snapshots,
//! heights and receipts for whoever asks.

use super::{Stage, Tactic, forgery};
use protocol::wire::{CatchUp, ConsensusMessage, FinalRun, Leadership, PeerMessage, Reply};
use protocol::{
    Amount, Block, Entry, Epoch, Hash, Height, Kind, Moment, Outcome, Seat, SignedStatement, Statement, View,
};
use std::sync::Arc;
use std::time::Duration;
use validator::Output;

pub struct BadState;

impl Tactic for BadState {
    fn say(&mut self, mut output: Output, stage: &mut Stage) -> Option<Output> {
        match &mut output {
            Output::Send(to, PeerMessage::Consensus(message)) if to.iter().any(|key| !stage.is_ours(key)) => {
                spoil_agreement(message, stage);
            }
            Output::Send(_, PeerMessage::CatchUp(message)) => spoil_catch_up(message, stage),
            // A copy under a false signature could crowd out the genuine transfer (L4).
            Output::Send(_, PeerMessage::Forward(entries)) => {
                for entry in entries {
                    match entry {
                        Entry::Transfer(signed) => signed.signature.0[7] ^= 1,
                        Entry::Operation(signed) => Arc::make_mut(signed).signature.0[7] ^= 1,
                        _ => {}
                    }
                }
            }
            Output::Reply(_, reply) => spoil_reply(reply, stage),
            _ => {}
        }
        Some(output)
    }
}

fn spoil_agreement(message: &mut ConsensusMessage, stage: &mut Stage) {
    match message {
        ConsensusMessage::Proposal(proposal) if !stage.one_in(3) => {
            let block = spoil_block(&proposal.block, stage);
            // Under the good block's signature, a bad body could be taken for that block's.
            *proposal = stage.propose_instead(proposal, block);
        }
        ConsensusMessage::SignedStatement(ballot) if stage.rng.bool() => ballot.signature.0[7] ^= 1,
        ConsensusMessage::Audience(audience) => match stage.rng.u8(..3) {
            0 => audience.all_seats ^= true,
            1 => audience.clients.iter_mut().for_each(|client| client.name ^= 1),
            _ => audience.vote.block.height = Height(far(audience.vote.block.height.0, stage)),
        },
        ConsensusMessage::Certificate(certificate) if stage.one_in(4) => match stage.rng.u8(..3) {
            0 => certificate.statement.kind = Kind::Commit,
            1 => certificate.statement.view = View(far(certificate.statement.view.0, stage)),
            _ => certificate.statement.block.height = Height(far(certificate.block().height.0, stage)),
        },
        ConsensusMessage::Report(report) => *report = forgery::report(report, |_| None, stage),
        ConsensusMessage::NewView(reports) if stage.one_in(3) => reports[0] = reports[1].clone(),
        ConsensusMessage::Heartbeat(heartbeat) => match stage.rng.u8(..6) {
            0 => heartbeat.view = View(far(heartbeat.view.0, stage)),
            1 => heartbeat.epoch = Epoch(far(heartbeat.epoch.0, stage)),
            2 => (heartbeat.echo, heartbeat.sent_at) = (Some(Moment(0)), Moment(u64::MAX)),
            // It would frame an honest leader, if nobody checked the signature.
            3 => heartbeat.proposal.iter_mut().for_each(|ballot| ballot.statement.block.hash = Hash::ZERO),
            _ => heartbeat.final_height = Height(far(heartbeat.final_height.0, stage)),
        },
        ConsensusMessage::RollAnswer(answer) => {
            let Leadership { epoch, view, .. } = stage.leadership();
            let statement = Statement { kind: Kind::Vote, epoch: epoch.next(), view, block: stage.chain().origin() };
            answer.ballots = vec![SignedStatement { statement, ..stage.sign(statement) }];
            answer.final_height = Height(far(answer.final_height.0, stage));
        }
        _ => {}
    }
}

/// A number that is a little too high, or as high as can be.
fn far(number: u64, stage: &mut Stage) -> u64 {
    if stage.rng.bool() { u64::MAX } else { number.saturating_add(stage.rng.u64(1..100)) }
}

fn spoil_block(good: &Block, stage: &mut Stage) -> Arc<Block> {
    let Block { mut header, mut body } = good.clone();
    match stage.rng.u8(..12) {
        0 => header.records.0[0] ^= 1,
        1 => header.links.0[0] ^= 1,
        2 => header.history.0[0] ^= 1,
        3 => header.successor = header.successor.xor(Some(stage.committee().hash())),
        // Time alone need not show in the roots: only the clock's rule (L6) stands in its way.
        4 => header.time += Duration::from_secs(3600),
        5 => header.height = Height(far(header.height.0, stage)),
        // The header stays as it was, and so does the block's hash.
        6 => body.proposer = body.proposer.after(1),
        7 | 8 if !body.entries.is_empty() => {
            match &mut body.entries[0] {
                Entry::Transfer(signed) if stage.rng.bool() => signed.signature.0[7] ^= 1,
                Entry::Operation(signed) if stage.rng.bool() => Arc::make_mut(signed).signature.0[7] ^= 1,
                _ => body.entries.push(body.entries[0].clone()),
            }
            header.body = body.hash();
        }
        _ => header.state.0[0] ^= 1,
    }
    Arc::new(Block { header, body })
}

fn spoil_catch_up(message: &mut CatchUp, stage: &mut Stage) {
    match message {
        CatchUp::Final(_) if stage.rng.bool() => *message = CatchUp::Gone,
        CatchUp::Final(FinalRun { blocks, certificate }) => {
            let Some(last) = blocks.last_mut() else { return };
            *last = spoil_block(last, stage);
            if stage.rng.bool() {
                *certificate = forgery::final_header(last.header.clone(), stage).certificate;
            }
        }
        CatchUp::Branch(blocks) => blocks.iter_mut().for_each(|block| *block = spoil_block(block, stage)),
        // A good first part lures the asker in.
        CatchUp::Part(part) if !part.bytes.is_empty() && (part.id.index > 0 || stage.rng.bool()) => {
            let at = stage.rng.usize(..part.bytes.len());
            part.bytes[at] ^= 1 << stage.rng.u8(..8);
        }
        _ => {}
    }
}

fn spoil_reply(reply: &mut Reply, stage: &mut Stage) {
    match reply {
        Reply::Ballot(ballot) if stage.rng.bool() => ballot.signature.0[7] ^= 1,
        Reply::Ballot(ballot) => ballot.statement.view = View(far(ballot.statement.view.0, stage)),
        Reply::Settled { settlements, .. } | Reply::Proposed { settlements, .. } => {
            // P10: all that is left of a debit without one of its legs is true.
            let further_leg = settlements.windows(2).position(|pair| pair[0].0.is_sibling_of(&pair[1].0));
            if let Some(at) = further_leg.filter(|_| stage.rng.bool()) {
                return drop(settlements.remove(at + stage.rng.usize(..2)));
            }
            for (settlement, _) in settlements {
                match stage.rng.u8(..3) {
                    0 if matches!(settlement.outcome, Outcome::Denied(_)) => settlement.outcome = Outcome::Done,
                    0 => settlement.outcome = Outcome::Declined,
                    1 => settlement.balance = Amount(settlement.balance.plain().unwrap_or_default().0 ^ 1).into(),
                    _ => settlement.position.height = settlement.position.height.next(),
                }
            }
        }
        Reply::Leadership(claim) => {
            let leader = stage.validator.replica().seat().unwrap_or(Seat::new(0));
            *claim = Leadership { epoch: Epoch(far(claim.epoch.0, stage)), view: View(u64::MAX), leader };
        }
        Reply::Successions { successions, .. } => {
            for introduction in successions {
                let committee = match introduction {
                    protocol::Introduction::Succession(succession) => &mut succession.next,
                    protocol::Introduction::Warrant(warrant) => &mut warrant.charter.committee,
                };
                committee.members[0].key = stage.key.public();
            }
        }
        _ => {}
    }
}
