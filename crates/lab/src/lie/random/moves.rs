//! The random liar's moves: one way to compose a message of each topic from what it remembers. Every signature in them
//! is genuine. Each part is drawn at random, often so as to fit where the peer stands, or what has just been said.

use super::memory::Whereabouts;
use super::mood::{Mood, Topic};
use crate::lie::Stage;
use chain::Executed;
use protocol::wire::{
    CatchUp, ConsensusMessage, FinalRun, Heartbeat, Leadership, MusterAnswer, PartId, PeerMessage, Proposal,
    RollAnswer, SnapshotPart,
};
use protocol::{
    AlreadyChecked, Block, BlockId, Certificate, Entry, Equivocation, Height, Kind, PublicKey, QUORUM, Rejoin, Report,
    ReportClaim, SEATS, Seat, SignedStatement, Statement, Suspect, View, ViewProof, WINDOW,
};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

const MAX_RUN: usize = 64;

/// The last block that it has made by itself, and the tip that it was made on.
#[derive(Default)]
pub struct Drafts(Option<(BlockId, Executed)>);

pub struct Turn<'a> {
    pub stage: &'a mut Stage,
    pub mood: &'a Mood,
    pub drafts: &'a mut Drafts,
    /// Whom the message is made for. Others may get it too.
    pub peer: PublicKey,
    /// What the message answers, or replaces.
    pub cue: Option<&'a PeerMessage>,
}

impl Turn<'_> {
    /// Any message, to whom it was for or to the peer.
    pub fn replay(&mut self) -> Option<(Vec<PublicKey>, PeerMessage)> {
        let (to, message) = self.stage.memory.messages.draw(&mut self.stage.rng, |_| true)?.clone();
        Some((if to.is_empty() || self.stage.rng.bool() { vec![self.peer] } else { to }, message))
    }

    pub fn compose(&mut self, topic: Topic) -> Option<PeerMessage> {
        let agreement = match topic {
            Topic::Proposal => ConsensusMessage::Proposal(self.proposal()?),
            Topic::SignedStatement => ConsensusMessage::SignedStatement(self.ballot()?),
            Topic::Lock => ConsensusMessage::Certificate(self.certificate(Some(false), |_| true)?),
            Topic::Finality => ConsensusMessage::Certificate(self.certificate(Some(true), |_| true)?),
            Topic::Suspect => ConsensusMessage::Suspect(self.suspect()),
            Topic::ViewProof => ConsensusMessage::ViewProof(self.view_proof()?),
            Topic::Report => ConsensusMessage::Report(self.report()?),
            Topic::NewView => self.new_view()?,
            Topic::Accusation => self.accusation()?,
            Topic::Heartbeat => ConsensusMessage::Heartbeat(self.heartbeat()),
            Topic::RollCall => ConsensusMessage::RollCall { nonce: self.stage.rng.u128(..).to_le_bytes() },
            Topic::RollAnswer => match self.peer_stands().muster_call {
                Some(nonce) => ConsensusMessage::MusterAnswer(self.muster_answer(nonce)?),
                None => ConsensusMessage::RollAnswer(self.roll_answer()?),
            },
            Topic::Forward => return Some(PeerMessage::Forward(self.entries())),
            _ => return self.catch_up(topic).map(PeerMessage::CatchUp),
        };
        Some(PeerMessage::Consensus(agreement))
    }

    fn catch_up(&mut self, topic: Topic) -> Option<CatchUp> {
        Some(match topic {
            Topic::WantFinal => CatchUp::WantFinal { from: self.height() },
            Topic::WantBranch => CatchUp::WantBranch { tip: self.statement(|_| true)?.block, above: self.height() },
            Topic::WantPart => CatchUp::WantPart(PartId { height: self.height(), index: self.stage.rng.u32(..3) }),
            Topic::Run => CatchUp::Final(self.run()?),
            Topic::Branch => CatchUp::Branch(self.branch()?),
            Topic::Part => CatchUp::Part(self.part()?),
            Topic::Gone => CatchUp::Gone,
            _ => return None,
        })
    }

    fn seat(&self) -> Option<Seat> {
        self.stage.validator.replica().seat()
    }

    fn peer_stands(&self) -> Whereabouts {
        self.stage.memory.peers.get(&self.peer).copied().unwrap_or_default()
    }

    /// Mostly our own.
    fn view(&mut self) -> View {
        match self.stage.rng.u8(..8) {
            0 => self.peer_stands().view,
            1 => self.stage.leadership().view.next(),
            _ => self.stage.leadership().view,
        }
    }

    fn height(&mut self) -> Height {
        let (ours, theirs) = (self.stage.chain().tip().id().height.0, self.peer_stands().final_height.0);
        let rng = &mut self.stage.rng;
        let heights = [0, ours, theirs, rng.u64(..=ours), ours + rng.u64(1..50), u64::MAX];
        Height(heights[rng.usize(..heights.len())])
    }

    /// One that suits: the cue's, one of the peer's epoch, one whose block the final log has ruled out, or any.
    fn statement(&mut self, suits: impl Fn(&Statement) -> bool) -> Option<Statement> {
        let (suitable, seed) = (self.cued().filter(&suits), self.stage.rng.u64(..));
        self.draw_statement(suitable, seed, suits)
    }

    fn draw_statement(
        &self,
        cued: Option<Statement>,
        seed: u64,
        suits: impl Fn(&Statement) -> bool,
    ) -> Option<Statement> {
        let (stage, peer, rng) = (&*self.stage, self.peer_stands(), &mut fastrand::Rng::with_seed(seed));
        let (of_its_epoch, ruled_out) = (rng.u8(..8) > 0, self.mood.digs_up);
        let stands_out = |it: &Statement| {
            (!of_its_epoch || it.epoch == peer.epoch)
                && (!ruled_out || stage.chain().final_hash(it.block.height).is_some_and(|hash| hash != it.block.hash))
        };
        let all = &stage.memory.statements;
        let cued = cued.filter(|_| rng.u8(..4) > 0);
        cued.or_else(|| all.draw(rng, |it| stands_out(it) && suits(it)).or_else(|| all.draw(rng, &suits)).copied())
    }

    fn cued(&self) -> Option<Statement> {
        match self.cue? {
            PeerMessage::Consensus(ConsensusMessage::SignedStatement(ballot)) => Some(ballot.statement),
            PeerMessage::Consensus(ConsensusMessage::Proposal(proposal)) => Some(proposal.ballot.statement),
            PeerMessage::Consensus(ConsensusMessage::Certificate(certificate)) => Some(certificate.statement),
            _ => None,
        }
    }

    /// A genuine one, with our signature added. Seven votes are final, and any five or six of them are a lock.
    fn certificate(&mut self, is_final: Option<bool>, suits: impl Fn(&Statement) -> bool) -> Option<Certificate> {
        let (seat, seed) = (self.seat()?, self.stage.rng.u64(..));
        let is_final = is_final.unwrap_or_else(|| !self.mood.digs_up && self.stage.rng.bool());
        let can_be_made = |it: &Statement| {
            let needed = match (it.kind, is_final) {
                (Kind::Vote, true) => SEATS,
                (Kind::Commit, true) | (Kind::Vote | Kind::Open, false) => QUORUM,
                _ => return false,
            };
            suits(it) && self.stage.memory.signers_besides(it, seat) + 1 >= needed
        };
        let cued = self.cued().filter(can_be_made);
        let statement = self.draw_statement(cued, seed, can_be_made)?;
        let mut certificate = complete(statement, self.stage)?;
        if !is_final && certificate.signatures.len() > QUORUM {
            certificate.signatures.remove(self.stage.rng.usize(..certificate.signatures.len()));
        }
        Some(certificate)
    }

    fn ballot(&mut self) -> Option<SignedStatement> {
        let kind = self.stage.rng.choice([Kind::Vote, Kind::Vote, Kind::Open, Kind::Commit])?;
        let statement = Statement { kind, ..self.statement(|_| true)? };
        let view = if self.stage.one_in(4) { self.view() } else { statement.view };
        Some(self.stage.sign(Statement { view, ..statement }))
    }

    /// A block that has been proposed before, or a new one.
    fn proposal(&mut self) -> Option<Proposal> {
        let (view, epoch) = (self.view(), self.stage.committee().epoch);
        let seat = self.seat().filter(|&seat| self.stage.committee().leader(view) == seat)?;
        let block = if self.stage.one_in(4) {
            let old = self.statement(|it| it.epoch == epoch)?.block;
            self.stage.memory.blocks.get(&old)?.clone()
        } else {
            self.new_block(seat)?
        };
        let ballot = self.stage.sign(Statement { kind: Kind::Propose, epoch, view, block: block.header.id() });
        Some(Proposal { ballot, block })
    }

    /// It executes to its header. Its parent is our last block, or any that the validator inside holds.
    fn new_block(&mut self, seat: Seat) -> Option<Arc<Block>> {
        let (entries, goes_on, early) = (self.entries(), self.stage.rng.bool(), self.stage.rng.u64(..3000));
        let drawn = match self.cue {
            Some(PeerMessage::Consensus(ConsensusMessage::Proposal(replaced))) => replaced.block.header.parent,
            _ => self.statement(|_| true)?.block.hash,
        };
        let (chain, tip) = (self.stage.chain(), self.stage.chain().tip());
        let last = self.drafts.0.as_ref().filter(|(base, _)| goes_on && *base == tip.id());
        let parent = last.map_or(&**chain.get(&drawn).unwrap_or(tip), |(_, last)| last);
        if !chain.has_state() || parent.ends_epoch() && parent.id() != tip.id() {
            return None;
        }
        let mut draft = chain.draft(parent, self.stage.now.time + Duration::from_micros(early), seat);
        for entry in entries {
            draft.add(entry, &AlreadyChecked).ok();
        }
        let (_, executed) = self.drafts.0.insert((tip.id(), draft.finish()));
        executed.block().cloned()
    }

    /// Now and then with a rejoin, by which any member may end the epoch (R3).
    fn entries(&mut self) -> Vec<Entry> {
        let (seat, stage) = (self.seat(), &mut *self.stage);
        let count = stage.rng.usize(..4);
        let mut entries: Vec<_> =
            (0..count).filter_map(|_| stage.memory.entries.draw(&mut stage.rng, |_| true).cloned()).collect();
        if let Some(seat) = seat.filter(|_| self.mood.ends_epochs && stage.rng.bool()) {
            let nonce = stage.rejoin_nonce();
            entries.push(Entry::Rejoin(Rejoin::sign(stage.committee(), seat, nonce, &stage.key)));
        }
        entries
    }

    fn suspect(&mut self) -> Suspect {
        let view = self.view();
        Suspect::sign(self.stage.committee(), view, &self.stage.key)
    }

    /// A suspicion lapses for whoever hears it, but five of one view still add up to a proof, however far apart.
    fn view_proof(&mut self) -> Option<ViewProof> {
        let (ours, seat) = (self.suspect(), self.seat()?);
        let alike = self.stage.memory.suspects.iter().filter(|(_, it)| (it.epoch, it.view) == (ours.epoch, ours.view));
        let signatures: BTreeMap<_, _> = alike.chain([&(seat, ours)]).map(|(seat, it)| (*seat, it.signature)).collect();
        if signatures.len() < QUORUM {
            return self.certificate(None, |_| true).map(ViewProof::Certified);
        }
        Some(ViewProof::Suspected { epoch: ours.epoch, left: ours.view, signatures: signatures.into_iter().collect() })
    }

    /// With any lock of an earlier view or none, and a tail along any branch.
    fn report(&mut self) -> Option<Report> {
        let (Leadership { epoch, view, .. }, tells) = (self.stage.leadership(), !self.mood.keeps_secrets);
        let lock =
            self.certificate(None, |it| it.epoch == epoch && it.view < view).filter(|_| tells && self.stage.rng.bool());
        let (lock_view, block) =
            lock.as_ref().map_or((View(0), self.stage.chain().origin()), |it| (it.statement.view, it.block()));
        let (seat, stage) = (self.seat()?, &mut *self.stage);
        let length = if tells { stage.rng.usize(..=WINDOW) } else { 0 };
        let branch = std::iter::successors(Some(block), |&parent| stage.memory.any_child(parent, &mut stage.rng));
        let tail = branch.skip(1).take(length).map(|block| block.hash).collect();
        let claim = ReportClaim { epoch, view, lock_view, lock: block, tail };
        Some(Report { seat, signature: stage.key.sign(&claim.digest(&stage.committee().scope)), claim, lock })
    }

    /// Ours and any four other reports of this view, or else the certificate that opens it.
    fn new_view(&mut self) -> Option<ConsensusMessage> {
        if self.cued().is_some_and(|it| it.kind == Kind::Open) {
            return self.certificate(Some(false), |it| it.kind == Kind::Open).map(ConsensusMessage::Certificate);
        }
        let ours = self.report()?;
        let is_alike = |it: &&Report| (it.claim.epoch, it.claim.view) == (ours.claim.epoch, ours.claim.view);
        let others = self.stage.memory.reports.iter().filter(is_alike).filter(|it| it.seat != ours.seat);
        let mut reports: Vec<_> = BTreeMap::from_iter(others.map(|it| (it.seat, it))).into_values().cloned().collect();
        self.stage.rng.shuffle(&mut reports);
        reports.insert(0, ours);
        Some(ConsensusMessage::NewView(Box::new(reports.first_chunk()?.clone())))
    }

    /// Something that an honest member has really signed.
    fn ballot_of(&mut self, seat: Seat) -> Option<SignedStatement> {
        let Stage { memory, rng, .. } = self.stage;
        let statement = *memory.statements.draw(rng, |it| memory.signature(it, seat).is_some())?;
        Some(SignedStatement { statement, signature: memory.signature(&statement, seat)? })
    }

    /// It would frame an honest member, if anyone took it for proof.
    fn accusation(&mut self) -> Option<ConsensusMessage> {
        let seat = self.stage.committee().seat_of(&self.peer)?;
        let ballot = self.ballot_of(seat)?;
        Some(if self.stage.rng.bool() {
            ConsensusMessage::Equivocation(Equivocation { seat, ballots: [ballot, self.ballot_of(seat)?] })
        } else {
            ConsensusMessage::Forgery(Proposal {
                ballot,
                block: self.stage.memory.blocks.get(&ballot.statement.block)?.clone(),
            })
        })
    }

    fn heartbeat(&mut self) -> Heartbeat {
        let Leadership { epoch, leader, .. } = self.stage.leadership();
        let (view, final_height, proposal) = (self.view(), self.height(), self.ballot_of(leader));
        let (active, sent_at) = (!self.stage.one_in(8), self.stage.now.moment);
        Heartbeat { epoch, view, final_height, active, proposal, sent_at, echo: None, ballot_ms: self.stage.rng.u8(..) }
    }

    fn muster_answer(&mut self, nonce: [u8; 16]) -> Option<MusterAnswer> {
        let (Report { claim, lock, .. }, is_lost) = (self.report()?, self.stage.one_in(8));
        let Whereabouts { epoch, view, .. } = self.peer_stands();
        let view = view.max(claim.view);
        Some(MusterAnswer { nonce, process: [0; 16], is_lost, epoch, view, lock, tail: claim.tail })
    }

    fn roll_answer(&mut self) -> Option<RollAnswer> {
        let seat = self.stage.committee().seat_of(&self.peer)?;
        let ballots = (0..self.stage.rng.usize(..3)).filter_map(|_| self.ballot_of(seat)).collect();
        let certificates = (0..self.stage.rng.usize(1..=2)).filter_map(|_| self.certificate(None, |_| true)).collect();
        let (nonce, final_height) = (self.peer_stands().roll_call, self.height());
        Some(RollAnswer { nonce, ballots, report: None, final_height, certificates })
    }

    /// From the height that the peer needs up to any certificate, which is mostly a final one.
    fn run(&mut self) -> Option<FinalRun> {
        let from = match self.cue {
            Some(PeerMessage::CatchUp(CatchUp::WantFinal { from })) => *from,
            _ => Height(self.peer_stands().final_height.0.saturating_add(1)),
        };
        let is_in_reach = |it: &Statement| it.block.height.0.wrapping_sub(from.0) < MAX_RUN as u64;
        let is_final = !self.stage.one_in(4);
        let certificate = self.certificate(Some(is_final), is_in_reach)?;
        let ancestry = self.stage.memory.ancestry(certificate.block()).take_while(|it| it.header.height >= from);
        let mut blocks: Vec<_> = ancestry.cloned().collect();
        blocks.reverse();
        Some(FinalRun { blocks, certificate })
    }

    fn branch(&mut self) -> Option<Vec<Arc<Block>>> {
        let tip = match self.cue {
            Some(PeerMessage::CatchUp(CatchUp::WantBranch { tip, .. })) if !self.stage.one_in(4) => *tip,
            _ => self.statement(|_| true)?.block,
        };
        let length = 1 << self.stage.rng.u8(..5);
        Some(self.stage.memory.ancestry(tip).take(length).cloned().collect())
    }

    /// Of any snapshot that we have ever taken. Now and then, a later part is from another snapshot than the first.
    fn part(&mut self) -> Option<SnapshotPart> {
        let id = match self.cue {
            Some(PeerMessage::CatchUp(CatchUp::WantPart(id) | CatchUp::Part(SnapshotPart { id, .. }))) => *id,
            _ => PartId { height: Height(0), index: 0 },
        };
        let any_will_do = id.index == 0 || self.stage.one_in(16);
        let Stage { memory, rng, .. } = self.stage;
        let snapshot = memory.snapshots.draw(rng, |it| any_will_do || it.height() == id.height)?;
        let height = if id.index == 0 { snapshot.height() } else { id.height };
        Some(SnapshotPart { id: PartId { height, ..id }, bytes: snapshot.part(id.index)? })
    }
}

/// All the signatures on it that we have seen, and ours.
pub fn complete(statement: Statement, stage: &Stage) -> Option<Certificate> {
    let mut signatures = BTreeMap::from_iter(stage.memory.certificate(statement).signatures);
    signatures.entry(stage.validator.replica().seat()?).or_insert_with(|| stage.sign(statement).signature);
    Some(Certificate { statement, signatures: signatures.into_iter().collect() })
}
