//! Five real validators, and an input that plays the network and two liars with their real keys. The liars hear
//! everything. Whatever they do, nobody may panic or spin, all that is final must be one chain without a forged
//! signature, no honest leader may be taken for a forger, and once they fall silent the five must go on.
//! That is asked only while none of the five has an empty disk, and after operators have vouched for those in doubt (R6).

use crate::dice::Dice;
use crate::kinds::{UNSIGNED, archived};
use crate::samples::SAMPLES;
use crate::shard::{Disk, GATE, NEIGHBOUR, Remembering, Shard, archive_key, key, secret};
use protocol::wire::{
    CatchUp, ConsensusMessage, FinalRun, Heartbeat, Membership, MusterAnswer, PartId, PeerMessage, Proposal, Relay,
    Request, RollAnswer, SnapshotPart, ValidatorState, Word,
};
use protocol::*;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use validator::{Config, Input, Stored};

const LIARS: Range<usize> = 0..FAULTS;
const HONEST: Range<usize> = FAULTS..SEATS;
const MAX_MOVES: usize = 150;
/// Timeouts may have doubled five times, and the next two leaders may be the liars.
const RECOVERY_SECONDS: u64 = 60;

type Signers = BTreeMap<Seat, Signature>;

struct Plot<'a> {
    dice: Dice<'a>,
    shard: Shard,
    /// How much of what was sent is sorted into the fields below.
    overheard: usize,
    blocks: Vec<Arc<Block>>,
    ballots: BTreeMap<Statement, Signers>,
    statements: Vec<Statement>,
    suspects: BTreeMap<(Epoch, View), Signers>,
    reports: Vec<Report>,
    /// The honest validator by whose state the present move is made, and the liar that makes it.
    witness: usize,
    liar: usize,
    /// One honest validator may lose its disk.
    wiped: Option<usize>,
}

pub fn play(input: &[u8]) {
    let (blocks, ballots, statements, suspects, reports) = Default::default();
    let mut dice = Dice(input);
    let archives = vec![archive_key().public()];
    let forgetful = Config { snapshot_every_bytes: 2 << 10, recent_blocks_bytes: 1, archives, ..Config::default() };
    let shard = Shard::of(HONEST, if dice.one_in(2) { forgetful } else { Config::default() });
    let mut plot = Plot {
        dice,
        shard,
        overheard: 0,
        blocks,
        ballots,
        statements,
        suspects,
        reports,
        witness: 0,
        liar: 0,
        wiped: None,
    };
    for _ in 0..MAX_MOVES {
        if !plot.dice.is_spent() {
            plot.make_move();
            plot.shard.settle();
            plot.overhear();
        }
    }
    plot.assert_recovery();
    plot.assert_one_history();
    assert!(plot.shard.forgers.iter().all(|seat| LIARS.contains(&seat.index())), "an honest leader is blamed");
}

impl Plot<'_> {
    fn make_move(&mut self) -> Option<()> {
        self.witness = HONEST.start + self.dice.below(HONEST.len());
        let leader = self.shard.at(self.witness).status().leadership.leader.index();
        self.liar = if LIARS.contains(&leader) { leader } else { self.dice.below(FAULTS) };
        let message = match self.dice.below(32) {
            0..4 => ConsensusMessage::Proposal(self.proposal()?),
            4..8 => ConsensusMessage::Certificate(self.certificate()?),
            8 | 9 => return self.vote(),
            10 | 11 => ConsensusMessage::NewView(self.new_view()?),
            12 => ConsensusMessage::Report(self.report(self.liar)),
            13 => ConsensusMessage::Suspect(Suspect::sign(&self.committee(), self.view(), secret(self.liar))),
            14 => ConsensusMessage::ViewProof(self.view_proof()?),
            15 => self.gossip(),
            16 => return self.offer_blocks(),
            17 => return self.say(PeerMessage::Forward(self.entries())),
            18 | 19 => return self.garble(),
            20 => ConsensusMessage::Forgery(self.accusation()?),
            21 => self.clock(),
            22 => return self.attest(),
            23 | 24 => return self.answer(),
            25 => return self.behave(),
            _ => return self.upset(),
        };
        self.say(PeerMessage::Consensus(message))
    }

    fn say(&mut self, message: PeerMessage) -> Option<()> {
        let sender = match &message {
            PeerMessage::Relay(Relay::WantAttested(_) | Relay::Attested(..)) => self.committee().shard(),
            PeerMessage::Relay(Relay::Slice(slice)) if slice.sender() == ShardId::GOVERNANCE => slice.sender(),
            PeerMessage::Membership(Membership::Health(_)) => self.committee().shard(),
            PeerMessage::Relay(Relay::Preview(_)) | PeerMessage::Membership(_) => ShardId::GOVERNANCE,
            PeerMessage::Relay(_) | PeerMessage::Floor(_) => NEIGHBOUR,
            _ => self.committee().shard(),
        };
        let from = fixtures::validator_key(sender, Seat::new(self.liar)).public();
        let left_out = if self.dice.one_in(2) { self.dice.byte() } else { 0 };
        for seat in HONEST.filter(|seat| left_out >> seat & 1 == 0) {
            self.shard.give(seat, Input::Message(from, message.clone()));
        }
        Some(())
    }

    fn committee(&self) -> Committee {
        self.shard.at(self.witness).chain().committee().clone()
    }

    fn view(&self) -> View {
        self.shard.at(self.witness).status().leadership.view
    }

    fn sign(&self, liar: usize, statement: Statement) -> SignedStatement {
        statement.sign(&self.committee().scope, secret(liar))
    }

    fn entries(&self) -> Vec<Entry> {
        let rejoin = Rejoin::sign(&self.committee(), Seat::new(self.liar), [0; 16], secret(self.liar));
        let fares = SAMPLES.fares.iter().skip(self.blocks.len() % SAMPLES.fares.len()).take(3).cloned();
        fares
            .map(Entry::Transfer)
            .chain([
                Entry::Slice(Box::new(SAMPLES.slice.clone())),
                Entry::Successions(SAMPLES.page.clone()),
                Entry::Preview(Box::new(SAMPLES.preview.clone())),
                Entry::Slice(Box::new(SAMPLES.orders.clone())),
                Entry::Rejoin(rejoin),
            ])
            .collect()
    }

    fn proposal(&mut self) -> Option<Proposal> {
        let (validator, entries) = (self.shard.at(self.witness), self.entries());
        let (chain, head) = (validator.chain(), validator.replica().voting().head().hash);
        let parent = if self.dice.one_in(4) { self.dice.recent(&self.blocks)?.header.parent } else { head };
        let parent = chain.get(&parent).filter(|parent| !parent.ends_epoch() || parent.id() == chain.tip().id())?;
        let time = self.shard.now().time + Duration::from_secs([0, 0, 0, 4, 6][self.dice.below(5)]);
        let mut draft = chain.draft(parent, time, Seat::new(self.liar));
        if self.dice.one_in(8) {
            let mut theft = self.dice.recent(&SAMPLES.fares)?;
            theft.transfer.payee = Address(key(self.liar));
            draft.add(Entry::Transfer(theft), &AlreadyChecked).ok();
        }
        for entry in entries {
            if self.dice.one_in(4) {
                draft.add(entry, &Remembering).ok();
            }
        }
        let mut block = draft.finish().block()?.clone();
        if self.dice.one_in(8) {
            let mut bytes = codec::encode(&block);
            self.dice.spoil(&mut bytes);
            let Block { header, body } = codec::decode(&bytes).ok()?;
            block = Arc::new(Block { header: Header { body: body.hash(), ..header }, body });
        }
        self.blocks.push(block.clone());
        let (epoch, view) = (self.committee().epoch, self.view());
        let statement = Statement { kind: Kind::Propose, epoch, view, block: block.header.id() };
        Some(Proposal { ballot: self.sign(self.liar, statement), block })
    }

    /// A liar's own proposal, or an honest leader's ballot with any block.
    fn accusation(&mut self) -> Option<Proposal> {
        let honest = self.shard.sent.iter().rev().find_map(|(_, message)| match message {
            PeerMessage::Consensus(ConsensusMessage::Proposal(proposal)) => Some(proposal.clone()),
            _ => None,
        });
        let own = self.proposal()?;
        let Some(honest) = honest else { return Some(own) };
        let blocks = [
            honest.block.clone(),
            own.block.clone(),
            Arc::new(Block { header: honest.block.header.clone(), body: own.block.body.clone() }),
        ];
        Some(Proposal {
            ballot: [honest.ballot, own.ballot][self.dice.below(2)],
            block: blocks[self.dice.below(3)].clone(),
        })
    }

    fn vote(&mut self) -> Option<()> {
        let mut statement = self.dice.recent(&self.statements)?;
        statement.view.0 = self.dice.near(statement.view.0);
        statement.block.height.0 = self.dice.near(statement.block.height.0);
        self.say(PeerMessage::Consensus(ConsensusMessage::SignedStatement(self.sign(self.liar, statement))))
    }

    /// Every signature that there is to be had.
    fn assemble(&self, statement: Statement) -> Certificate {
        let mut signers = self.ballots.get(&statement).cloned().unwrap_or_default();
        signers.extend(LIARS.map(|liar| (Seat::new(liar), self.sign(liar, statement).signature)));
        Certificate { statement, signatures: signers.into_iter().collect() }
    }

    fn certificate(&mut self) -> Option<Certificate> {
        let statement = self.dice.recent(&self.statements)?;
        let mut certificate = self.assemble(statement);
        if self.dice.one_in(2) {
            certificate.signatures.truncate(QUORUM);
        }
        Some(certificate)
    }

    fn view_proof(&mut self) -> Option<ViewProof> {
        let (committee, left) = (self.committee(), self.view());
        let mut signers = self.suspects.get(&(committee.epoch, left))?.clone();
        signers.extend(LIARS.map(|liar| (Seat::new(liar), Suspect::sign(&committee, left, secret(liar)).signature)));
        Some(ViewProof::Suspected { epoch: committee.epoch, left, signatures: signers.into_iter().collect() })
    }

    fn report(&mut self, liar: usize) -> Report {
        let (committee, origin) = (self.committee(), self.shard.at(self.witness).chain().origin());
        let copied = self.dice.recent(&self.reports).filter(|_| self.dice.one_in(2));
        let (lock, mut tail) = match copied {
            Some(report) => (report.lock, report.claim.tail),
            None => (self.dice.one_in(2).then(|| self.certificate()).flatten(), Vec::new()),
        };
        for _ in 0..self.dice.below(3) {
            tail.extend(self.dice.recent(&self.blocks).map(|block| block.header.hash()));
        }
        let (lock_view, block) = lock.as_ref().map_or((View(0), origin), |lock| (lock.statement.view, lock.block()));
        let claim = ReportClaim { epoch: committee.epoch, view: self.view(), lock_view, lock: block, tail };
        Report { seat: Seat::new(liar), signature: secret(liar).sign(&claim.digest(&committee.scope)), claim, lock }
    }

    fn new_view(&mut self) -> Option<Box<[Report; QUORUM]>> {
        let now = (self.committee().epoch, self.view());
        let current = self.reports.iter().filter(|report| (report.claim.epoch, report.claim.view) == now);
        let mut honest: Vec<_> = BTreeMap::from_iter(current.map(|it| (it.seat, it.clone()))).into_values().collect();
        while honest.len() > WEAK_QUORUM {
            honest.remove(self.dice.below(honest.len()));
        }
        honest.extend(LIARS.map(|liar| self.report(liar)));
        honest.try_into().ok()
    }

    fn gossip(&mut self) -> ConsensusMessage {
        let status = self.shard.at(self.witness).status();
        let final_height = Height(self.dice.near(status.final_height.0));
        let roll_call = self.shard.sent.iter().rev().take(20).find_map(|(seat, message)| match message {
            PeerMessage::Consensus(ConsensusMessage::RollCall { nonce }) => Some((Seat::new(*seat), *nonce)),
            _ => None,
        });
        let muster_call = self.shard.sent.iter().rev().take(20).find_map(|(_, message)| match message {
            PeerMessage::Consensus(ConsensusMessage::MusterCall { nonce }) => Some(*nonce),
            _ => None,
        });
        if let Some(nonce) = muster_call {
            let (epoch, view) = (status.leadership.epoch, View(self.dice.near(status.leadership.view.0)));
            let (lock, tail) =
                (self.certificate(), Vec::from_iter(self.dice.recent(&self.statements).map(|it| it.block.hash)));
            return ConsensusMessage::MusterAnswer(MusterAnswer {
                nonce,
                process: [self.dice.below(2) as u8; 16],
                is_lost: self.dice.one_in(4),
                epoch,
                view,
                lock,
                tail,
            });
        }
        if let Some((asker, nonce)) = roll_call {
            let signed = |(&statement, signers): (_, &Signers)| {
                Some(SignedStatement { statement, signature: *signers.get(&asker)? })
            };
            let ballots = self.ballots.iter().rev().filter_map(signed).collect();
            let certificates = self.certificate().into_iter().collect();
            return ConsensusMessage::RollAnswer(RollAnswer {
                nonce,
                ballots,
                report: None,
                final_height,
                certificates,
            });
        }
        let (epoch, view) = (status.leadership.epoch, View(self.dice.near(status.leadership.view.0)));
        let (sent_at, echo) = (Moment(self.dice.near(0)), Some(Moment(self.dice.near(1))));
        let proposal =
            self.dice.recent(&self.statements).map(|it| self.sign(self.liar, Statement { kind: Kind::Propose, ..it }));
        ConsensusMessage::Heartbeat(Heartbeat {
            epoch,
            view,
            final_height,
            active: self.dice.one_in(2),
            proposal,
            sent_at,
            echo,
            ballot_ms: 0,
        })
    }

    fn clock(&mut self) -> ConsensusMessage {
        let call = self.shard.sent.iter().rev().find_map(|(_, message)| match message {
            PeerMessage::Consensus(ConsensusMessage::ClockCall { asked }) => Some(asked.0),
            _ => None,
        });
        let asked = Moment(self.dice.near(call.unwrap_or(0)));
        let time = self.shard.now().time + Duration::from_secs([0, 4, 6, 3600][self.dice.below(4)]);
        let time = Time(self.dice.near(time.0));
        match self.dice.below(3) {
            0 => ConsensusMessage::Clock(time),
            1 => ConsensusMessage::ClockCall { asked },
            _ => ConsensusMessage::ClockAnswer { asked, time },
        }
    }

    fn attest(&mut self) -> Option<()> {
        let asked = self.shard.sent.iter().rev().find_map(|(_, message)| match message {
            PeerMessage::Relay(Relay::WantAttested(attestation)) => Some(*attestation),
            _ => None,
        });
        let reached = (Epoch(self.dice.near(self.committee().epoch.0)), View(self.dice.near(self.view().0)));
        let own = self.dice.recent(&self.statements).map(|it| Attestation { block: it.block, reached });
        let attestation = asked.filter(|_| self.dice.one_in(2)).or(own)?;
        let signature = secret(self.liar).sign(&attestation.digest(&self.committee().scope));
        let choices = [Relay::WantAttested(attestation), Relay::Attested(attestation, signature)];
        let message = choices[self.dice.below(2)].clone();
        self.say(PeerMessage::Relay(message))
    }

    /// To the last question of a validator that lacks blocks or a snapshot, from what the witness has on its disk.
    fn answer(&mut self) -> Option<()> {
        use CatchUp::*;
        let question = self.shard.sent.iter().rev().find_map(|(_, message)| match message {
            PeerMessage::CatchUp(it @ (WantFinal { .. } | WantPart(_) | WantBase(_) | WantPast { .. })) => Some(it),
            _ => None,
        });
        let disk = &self.shard.disks[self.witness];
        let mut part = |id: PartId| {
            let saved = Vec::from_iter(disk.snapshots.keys().copied());
            let id = PartId { height: if id.index == 0 { self.dice.recent(&saved)? } else { id.height }, ..id };
            let mut bytes = disk.part(id)?;
            self.dice.spoil(&mut bytes);
            Some(SnapshotPart { id, bytes })
        };
        let answer = match *question? {
            WantPart(id) => part(id).map_or(Gone, Part),
            WantBase(id) => Base(part(id)),
            WantPast { from, top } => match self.dice.below(4) {
                0 => NoPast { from, next: Height(self.dice.near(top.unwrap_or(from).0.saturating_add(1))) },
                1 => Archived(vec![archived(Height(0))]),
                _ => Past(self.run()?),
            },
            _ if self.dice.one_in(4) => {
                let word = if self.dice.one_in(2) { self::Word::Final } else { self::Word::Forgotten };
                Word { block: self.dice.recent(&self.statements)?.block, word }
            }
            _ => Gone,
        };
        self.say(PeerMessage::CatchUp(answer))
    }

    /// For a while the liars run the real code, so that rejoins and musters can end.
    fn behave(&mut self) -> Option<()> {
        for liar in LIARS {
            if self.shard.disks[liar].log.is_empty() {
                self.shard.disks[liar] = Disk::born();
            }
            self.shard.boot(liar);
        }
        self.shard.settle();
        self.shard.wait(Duration::from_millis(12 * u64::from(self.dice.byte())));
        LIARS.for_each(|liar| self.shard.validators[liar] = None);
        Some(())
    }

    fn run(&mut self) -> Option<FinalRun> {
        let (certificate, count) = (self.certificate()?, 1 + self.dice.below(8));
        let mut blocks: Vec<_> = self.ancestry(certificate.block()).take(count).cloned().collect();
        blocks.reverse();
        Some(FinalRun { blocks, certificate })
    }

    fn offer_blocks(&mut self) -> Option<()> {
        let run = self.run()?;
        if self.dice.one_in(2) {
            return self.say(PeerMessage::CatchUp(CatchUp::Branch(run.blocks.into_iter().rev().collect())));
        }
        self.say(PeerMessage::CatchUp(CatchUp::Final(run)))
    }

    /// Any message or request, a little changed. The samples were signed in another life, so only those without
    /// honest signatures may be used.
    fn garble(&mut self) -> Option<()> {
        let is_unsigned = |it: &&PeerMessage| matches!(it, PeerMessage::Relay(Relay::Slice(_)));
        let unsigned: Vec<_> = SAMPLES.messages.iter().filter(is_unsigned).take(2).chain(&*UNSIGNED).collect();
        let source = self.dice.below(3);
        let mut bytes = match source {
            0 => codec::encode(&SAMPLES.requests[self.dice.below(SAMPLES.requests.len())]),
            1 => codec::encode(unsigned[self.dice.below(unsigned.len())]),
            _ => codec::encode(&self.dice.recent(&self.shard.sent)?.1),
        };
        self.dice.spoil(&mut bytes);
        if source > 0 {
            return self.say(codec::decode(&bytes).ok()?);
        }
        self.shard.give(self.witness, Input::Request(GATE, codec::decode(&bytes).ok()?));
        Some(())
    }

    /// What the network and the machines do.
    fn upset(&mut self) -> Option<()> {
        match self.dice.below(12) {
            0 => self.shard.boot(self.witness),
            1 | 2 => {
                let deaf = self.dice.byte();
                self.shard.deaf = std::array::from_fn(|seat| deaf >> seat & 1 == 1);
            }
            3 => self.shard.give(self.witness, Input::LinkDown(key(self.liar))),
            4 => {
                let mut replay = self.shard.disks[self.witness].replay();
                replay.doubt();
                self.shard.boot_from(self.witness, replay);
            }
            5 if *self.wiped.get_or_insert(self.witness) == self.witness => self.wipe(),
            6 => self.archive(),
            7 => self.shard.give(self.witness, Input::DiskRoom(self.dice.near(1 << 30))),
            _ => self.shard.wait(Duration::from_millis(4 * u64::from(self.dice.byte()))),
        }
        Some(())
    }

    /// Often once the others have dropped blocks, so that it must take a snapshot, and backfill.
    fn wipe(&mut self) {
        for _ in 0..self.dice.below(3) {
            self.archive();
            self.shard.wait(Duration::from_secs(4));
        }
        let log = Vec::from_iter(self.dice.one_in(4).then(|| Stored::Admitted.to_record()));
        self.shard.disks[self.witness] = Disk { log, ..Disk::default() };
        self.shard.boot(self.witness);
    }

    fn archive(&mut self) {
        let reached = HONEST.map(|seat| self.shard.at(seat).status().final_height.0).fold(0, u64::max);
        let word = archived(Height(reached.saturating_sub(self.dice.below(4) as u64)));
        HONEST.for_each(|seat| self.shard.give(seat, Input::Request(GATE, Request::Archived { ticket: 1, word })));
        self.shard.settle();
    }

    fn overhear(&mut self) {
        for (seat, message) in &self.shard.sent[self.overheard..] {
            let PeerMessage::Consensus(message) = message else { continue };
            let seat = Seat::new(*seat);
            let (statement, signatures) = match message {
                ConsensusMessage::SignedStatement(ballot) => (ballot.statement, vec![(seat, ballot.signature)]),
                ConsensusMessage::Certificate(certificate) => (certificate.statement, certificate.signatures.clone()),
                ConsensusMessage::Proposal(Proposal { ballot, block }) => {
                    self.blocks.push(block.clone());
                    (Statement { kind: Kind::Vote, ..ballot.statement }, Vec::new())
                }
                ConsensusMessage::Suspect(it) => {
                    self.suspects.entry((it.epoch, it.view)).or_default().insert(seat, it.signature);
                    continue;
                }
                ConsensusMessage::Report(report) => {
                    self.reports.push(report.clone());
                    continue;
                }
                _ => continue,
            };
            self.statements.extend((!self.ballots.contains_key(&statement)).then_some(statement));
            self.ballots.entry(statement).or_default().extend(signatures);
        }
        self.overheard = self.shard.sent.len();
    }

    fn ancestry(&self, of: BlockId) -> impl Iterator<Item = &Arc<Block>> {
        let find =
            |id: BlockId| self.blocks.iter().rfind(|block| block.header.height == id.height && block.header.id() == id);
        std::iter::successors(find(of), move |block| find(block.header.parent_id()))
    }

    fn assert_recovery(&mut self) {
        self.shard.deaf = Default::default();
        if self.wiped.is_some_and(|seat| self.shard.disks[seat].replay().is_lost()) {
            return;
        }
        for seat in HONEST {
            if self.shard.at(seat).status().standing == ValidatorState::InDoubt {
                let trusted = self.shard.disks[seat].replay().trusted();
                self.shard.disks[seat].log.push(trusted.to_record());
                self.shard.boot(seat);
            }
        }
        let heights = |shard: &Shard| HONEST.map(|seat| shard.at(seat).status().final_height).collect::<Vec<_>>();
        let reached = heights(&self.shard).into_iter().max();
        let recovered = (0..4 * RECOVERY_SECONDS).any(|_| {
            self.shard.wait(Duration::from_millis(250));
            heights(&self.shard).into_iter().min() > reached
        });
        assert!(
            recovered,
            "the shard has stalled: {:#?}",
            HONEST.map(|seat| self.shard.at(seat).status()).collect::<Vec<_>>()
        );
        self.overhear();
    }

    /// Of all blocks that are final somewhere, or whose final certificate the liars could put together for a client.
    fn assert_one_history(&self) {
        let needed = |kind| match kind {
            Kind::Vote => SEATS - FAULTS,
            Kind::Commit => QUORUM - FAULTS,
            Kind::Open | Kind::Propose => usize::MAX,
        };
        let honest = |signers: &Signers| signers.keys().filter(|seat| HONEST.contains(&seat.index())).count();
        let certified = self.ballots.iter().filter(|(it, signers)| honest(signers) >= needed(it.kind));
        let tips = HONEST.map(|seat| self.shard.at(seat).chain().tip().id());
        let finals: Vec<_> = certified.map(|(statement, _)| statement.block).chain(tips).collect();
        let history: Vec<_> = self.ancestry(*finals.iter().max().unwrap()).map(|block| block.header.id()).collect();
        for entry in self.ancestry(*finals.iter().max().unwrap()).flat_map(|block| &block.body.entries) {
            assert!(
                !matches!(entry, Entry::Transfer(it) if !Remembering.all_valid(&[it.check()])),
                "a forgery is final"
            );
        }
        for block in finals.iter().filter(|block| block.height > Height(0)) {
            assert!(history.contains(block), "two final blocks at height {}", block.height);
        }
    }
}
