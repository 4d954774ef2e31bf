//! All that the random liar has heard and said, taken apart so that it can be put together in other ways. The bounds
//! are for real processes: a seed seldom reaches them.

use chain::Snapshot;
use fastrand::Rng;
use protocol::wire::{CatchUp, ConsensusMessage, PeerMessage, Relay};
use protocol::{
    Block, BlockId, Certificate, Entry, Epoch, Height, PublicKey, Report, Seat, Signature, SignedStatement, Statement,
    Suspect, View, ViewProof,
};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

const MAX_KEPT: usize = 4096;
const MAX_SNAPSHOTS: usize = 8;

/// The newest so many things of one kind.
pub struct Pile<T, const MOST: usize = MAX_KEPT>(VecDeque<T>);

impl<T, const MOST: usize> Default for Pile<T, MOST> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T, const MOST: usize> Pile<T, MOST> {
    pub fn push(&mut self, item: T) {
        self.0.truncate(MOST - 1);
        self.0.push_front(item);
    }

    /// Newest first.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter()
    }

    /// One that suits. Each order of magnitude of age is equally likely.
    pub fn draw(&self, rng: &mut Rng, suits: impl Fn(&T) -> bool) -> Option<&T> {
        let doublings = rng.u32(..=self.0.len().checked_ilog2()? + 1);
        let age = rng.usize(..self.0.len().min(1 << doublings));
        self.0.range(age..).chain(self.0.range(..age)).find(|item| suits(item))
    }
}

/// What a peer has last said of itself.
#[derive(Clone, Copy, Default)]
pub struct Whereabouts {
    pub epoch: Epoch,
    pub view: View,
    pub final_height: Height,
    pub roll_call: [u8; 16],
    /// If that was its last question.
    pub muster_call: Option<[u8; 16]>,
}

#[derive(Default)]
pub struct Memory {
    /// Each with whom it was for, unless it was for us.
    pub messages: Pile<(Vec<PublicKey>, PeerMessage)>,
    pub statements: Pile<Statement>,
    signatures: BTreeMap<Statement, BTreeMap<Seat, Signature>>,
    pub blocks: BTreeMap<BlockId, Arc<Block>>,
    pub entries: Pile<Entry>,
    pub reports: Pile<Report>,
    pub suspects: Pile<(Seat, Suspect)>,
    pub snapshots: Pile<Snapshot, MAX_SNAPSHOTS>,
    pub peers: BTreeMap<PublicKey, Whereabouts>,
}

impl Memory {
    /// `seat` is the sender's, if it is in our committee.
    pub fn hear(&mut self, from: PublicKey, seat: Option<Seat>, message: &PeerMessage) {
        if let (Some(seat), PeerMessage::Consensus(message)) = (seat, message) {
            let peer = self.peers.entry(from).or_default();
            match message {
                ConsensusMessage::Heartbeat(it) => {
                    (peer.epoch, peer.view, peer.final_height) = (it.epoch, it.view, it.final_height)
                }
                ConsensusMessage::RollCall { nonce } => (peer.roll_call, peer.muster_call) = (*nonce, None),
                ConsensusMessage::MusterCall { nonce } => peer.muster_call = Some(*nonce),
                ConsensusMessage::Suspect(suspect) => self.suspects.push((seat, *suspect)),
                ConsensusMessage::SignedStatement(ballot) => self.keep_signature(seat, *ballot),
                ConsensusMessage::Proposal(proposal) => self.keep_signature(seat, proposal.ballot),
                _ => {}
            }
        }
        self.say(&[], message);
    }

    pub fn say(&mut self, to: &[PublicKey], message: &PeerMessage) {
        match message {
            // They would crowd out all the rest, and the moves make better ones.
            PeerMessage::Consensus(ConsensusMessage::Heartbeat(_)) | PeerMessage::CatchUp(CatchUp::Part(_)) => return,
            PeerMessage::Consensus(message) => self.take_apart(message),
            PeerMessage::Forward(entries) => entries.iter().for_each(|entry| self.entries.push(entry.clone())),
            PeerMessage::Relay(Relay::Slice(slice)) => self.entries.push(Entry::Slice(slice.clone())),
            PeerMessage::CatchUp(CatchUp::Branch(blocks)) => blocks.iter().for_each(|block| self.keep_block(block)),
            PeerMessage::CatchUp(CatchUp::Final(run)) => {
                run.blocks.iter().for_each(|block| self.keep_block(block));
                self.keep_certificate(&run.certificate);
            }
            _ => {}
        }
        self.messages.push((to.to_vec(), message.clone()));
    }

    fn take_apart(&mut self, message: &ConsensusMessage) {
        match message {
            ConsensusMessage::Proposal(proposal) => self.keep_block(&proposal.block),
            ConsensusMessage::Certificate(it) | ConsensusMessage::ViewProof(ViewProof::Certified(it)) => {
                self.keep_certificate(it)
            }
            ConsensusMessage::Report(report) => self.keep_report(report),
            ConsensusMessage::NewView(reports) => reports.iter().for_each(|report| self.keep_report(report)),
            ConsensusMessage::RollAnswer(answer) => answer.certificates.iter().for_each(|it| self.keep_certificate(it)),
            _ => {}
        }
    }

    fn keep_block(&mut self, block: &Arc<Block>) {
        if self.blocks.insert(block.header.id(), block.clone()).is_none() {
            block.body.entries.iter().take(4).for_each(|entry| self.entries.push(entry.clone()));
        }
        if self.blocks.len() > MAX_KEPT {
            self.blocks.pop_first();
        }
    }

    fn keep_report(&mut self, report: &Report) {
        report.lock.iter().for_each(|lock| self.keep_certificate(lock));
        self.reports.push(report.clone());
    }

    fn keep_certificate(&mut self, certificate: &Certificate) {
        for &(seat, signature) in &certificate.signatures {
            self.keep_signature(seat, SignedStatement { statement: certificate.statement, signature });
        }
    }

    fn keep_signature(&mut self, seat: Seat, SignedStatement { statement, signature }: SignedStatement) {
        if !self.signatures.contains_key(&statement) {
            self.statements.0.get(MAX_KEPT - 1).map(|oldest| self.signatures.remove(oldest));
            self.statements.push(statement);
        }
        self.signatures.entry(statement).or_default().insert(seat, signature);
    }

    pub fn signature(&self, statement: &Statement, seat: Seat) -> Option<Signature> {
        self.signatures.get(statement)?.get(&seat).copied()
    }

    /// How many have signed it, besides `seat`.
    pub fn signers_besides(&self, statement: &Statement, seat: Seat) -> usize {
        self.signatures.get(statement).map_or(0, |all| all.len() - usize::from(all.contains_key(&seat)))
    }

    /// With all the signatures that we have seen, however few.
    pub fn certificate(&self, statement: Statement) -> Certificate {
        let signatures = self.signatures.get(&statement).into_iter().flatten();
        Certificate { statement, signatures: signatures.map(|(&seat, &signature)| (seat, signature)).collect() }
    }

    /// `tip` and those of its ancestors that we have, newest first.
    pub fn ancestry(&self, tip: BlockId) -> impl Iterator<Item = &Arc<Block>> {
        std::iter::successors(self.blocks.get(&tip), |block| self.blocks.get(&block.header.parent_id()))
    }

    pub fn any_child(&self, parent: BlockId, rng: &mut Rng) -> Option<BlockId> {
        let above = self.blocks.range(parent..).take_while(|(id, _)| id.height <= parent.height.next());
        let children = above.filter(|(_, block)| block.header.parent == parent.hash);
        rng.choice(children.map(|(&id, _)| id).collect::<Vec<_>>())
    }
}
