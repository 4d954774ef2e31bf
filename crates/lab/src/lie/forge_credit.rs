//! Tries to make money: it inflates, invents and replays slices, and as leader puts an invented one in a block whose
//! roots are all correct. It also tells gates that fares were paid which no block holds.

use super::{Stage, Tactic, forgery};
use protocol::merkle::{Frontier, Log};
use protocol::wire::{ConsensusMessage, PeerMessage, Proposal, Relay, Reply};
use protocol::{
    Address, AlreadyChecked, Amount, Anchor, Credit, CreditRoute, Entry, Generation, Hash, Header, Link, Moment,
    Outcome, Position, PublicKey, Record, Settlement, ShardId, Slice, StreamCounts, StreamEntry, Transaction, Transfer,
    codec,
};
use std::time::Duration;
use validator::{Input, Output};

const MAX_KEPT: usize = 16;

#[derive(Default)]
pub struct ForgeCredit {
    /// Genuine slices, from us and to us, and whom to play each to again.
    kept: Vec<(Vec<PublicKey>, PeerMessage)>,
    due: Moment,
}

impl Tactic for ForgeCredit {
    fn hear(&mut self, input: Input, stage: &mut Stage) -> Option<Input> {
        match &input {
            Input::Message(_, PeerMessage::Relay(Relay::Slice(slice))) => {
                self.keep(stage.honest(), PeerMessage::Forward(vec![Entry::Slice(slice.clone())]), stage);
            }
            // X2: neither is final: the one not yet, the other never.
            Input::Message(_, PeerMessage::Consensus(ConsensusMessage::Proposal(proposal))) if stage.one_in(4) => {
                let (header, proposed) = (&proposal.block.header, proposal.ballot.statement);
                for block in [header.id(), protocol::BlockId { hash: header.body, ..header.id() }] {
                    let attestation = protocol::Attestation { block, reached: (proposed.epoch, proposed.view) };
                    stage.send(stage.honest(), PeerMessage::Relay(Relay::WantAttested(attestation)));
                }
            }
            Input::Request(client, request)
                if let Some(Transaction::Transfer(signed)) = request.fare()
                    && stage.one_in(8) =>
            {
                receipt(&signed.transfer, stage).into_iter().for_each(|reply| stage.reply(*client, reply));
            }
            _ => {}
        }
        Some(input)
    }

    fn say(&mut self, mut output: Output, stage: &mut Stage) -> Option<Output> {
        match &mut output {
            Output::Send(to, PeerMessage::Relay(Relay::Slice(slice))) => {
                self.keep(to.clone(), PeerMessage::Relay(Relay::Slice(slice.clone())), stage);
                match (stage.rng.u8(..4), slice.entries.first_mut()) {
                    (0, Some(StreamEntry::Credit(credit))) => credit.amount = Amount(u64::MAX),
                    (1, _) => slice.entries_proof.start = slice.link.counts.sent,
                    (2, _) => **slice = invent(slice.source.header.clone(), slice.link.clone(), stage),
                    _ => {}
                }
            }
            Output::Send(_, PeerMessage::Consensus(ConsensusMessage::Proposal(proposal))) if stage.one_in(4) => {
                *proposal = with_invented_slice(proposal, stage).unwrap_or_else(|| proposal.clone());
            }
            _ => {}
        }
        Some(output)
    }

    fn scheme(&mut self, stage: &mut Stage) {
        if stage.every(Duration::from_millis(150), &mut self.due) {
            if let Some((to, replay)) = stage.rng.choice(&self.kept).cloned() {
                stage.send(to, replay);
            }
            if let Some(slice) = invent_incoming(stage) {
                stage.send(stage.honest(), PeerMessage::Forward(vec![Entry::Slice(slice)]));
            }
        }
    }
}

impl ForgeCredit {
    fn keep(&mut self, to: Vec<PublicKey>, message: PeerMessage, stage: &mut Stage) {
        if self.kept.len() >= MAX_KEPT {
            self.kept.swap_remove(stage.rng.usize(..MAX_KEPT));
        }
        self.kept.push((to, message));
    }
}

/// A slice that pays us at the end of `link`'s stream. Every proof in it holds: only its signatures are false.
fn invent(header: Header, mut link: Link, stage: &mut Stage) -> Slice {
    let credit = StreamEntry::Credit(Credit { payee: Address(stage.key.public()), amount: Amount(1_000_000) });
    let at = link.counts.sent;
    let before: Frontier = codec::decode(&codec::encode(&(at, vec![Hash::ZERO; at.count_ones() as usize])))
        .expect("there is a peak for each bit of the length");
    let mut stream = Log::from_frontier(&before);
    stream.push(credit.hash());
    (link.counts.sent, link.stream) = (at + 1, stream.root());
    let links = Log::from_iter([link.hash()]);
    Slice {
        successions: Vec::new(),
        source: forgery::attested_header(Header { links: links.root(), ..header }, stage),
        link,
        link_proof: links.prove(0..1, 1),
        entries: vec![credit],
        entries_proof: stream.prove(at..at + 1, at + 1),
    }
}

/// One that seems to come from another shard, and follows our cursor.
fn invent_incoming(stage: &mut Stage) -> Option<Box<Slice>> {
    let from = ShardId::from_slot(stage.rng.usize(..stage.validator.chain().directory().committees.len()));
    let chain = stage.chain();
    let sender = chain.tip().peer_committee(from).filter(|_| from != chain.shard())?;
    let (epoch, signers) = (sender.epoch, sender.signers());
    let header = Header { shard: from, epoch, signers, successor: None, ..chain.final_header()?.header.clone() };
    let counts = StreamCounts { sent: chain.tip().counts(from).received, received: 0 };
    let link = Link { peer: chain.shard(), counts, ..chain.links().nth(from.slot())?.clone() };
    Some(Box::new(invent(header, Link { peer_epoch: Default::default(), ..link }, stage)))
}

fn with_invented_slice(honest: &Proposal, stage: &mut Stage) -> Option<Proposal> {
    let (slice, block) = (invent_incoming(stage)?, &honest.block);
    let mut draft =
        stage.chain().draft(stage.chain().get(&block.header.parent)?, block.header.time, block.body.proposer);
    draft.add(Entry::Slice(slice), &AlreadyChecked).ok()?;
    Some(stage.propose_instead(honest, draft.finish().block()?.clone()))
}

/// A receipt whose path leads to an invented header, which is either certified falsely or passed off as the ancestor
/// of a truly final one.
fn receipt(transfer: &Transfer, stage: &mut Stage) -> Option<Reply> {
    let (tip, shard, generation) = (stage.chain().final_header()?.clone(), stage.chain().shard(), Generation(1));
    let settlement = Settlement {
        id: transfer.id(),
        expiry: transfer.expiry,
        position: Position { shard, height: tip.header.height, index: 0 },
        outcome: Outcome::Paid(CreditRoute { shard, position: None, generation }),
        balance: Amount(1).into(),
        bucket: transfer.payer.bucket(),
        generation,
    };
    let records = Log::from_iter([Record::Settlement(settlement).hash()]);
    let (header, proof) = (Header { records: records.root(), ..tip.header.clone() }, records.prove(0..1, 1));
    let anchor = if stage.rng.bool() {
        Anchor { certified: forgery::final_header(header, stage), ancestor: None }
    } else {
        Anchor { certified: tip, ancestor: Some((header, proof.clone())) }
    };
    Some(Reply::Settled { anchor: Box::new(anchor), settlements: vec![(settlement, proof)] })
}
