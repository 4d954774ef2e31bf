//! S7: nothing that attests leaves an honest validator before the voting state and the block behind it are synced. It
//! reads the records that were written, and takes no validator's word for what is in them.

use super::{Checker, Seen, Truth, Verdict, ensure};
use consensus::{Mark, Marks};
use protocol::wire::ConsensusMessage;
use protocol::{BlockId, Epoch, Height, Kind, Statement, View, codec};
use std::collections::{BTreeMap, BTreeSet};
use validator::{Input, Output, Stored, WriteId};

#[derive(Default)]
pub struct Durability(BTreeMap<usize, Disk>);

#[derive(Default)]
struct Disk {
    marks: Marks,
    /// R6: a muster must hear of the view of every `Suspect` that has left.
    view: (Epoch, View),
    blocks: BTreeSet<BlockId>,
    /// A snapshot or an earlier life stands for the blocks up to here.
    covered: Height,
    unsynced: Vec<(WriteId, Stored)>,
    /// It may pass on certificates with signatures that it has forgotten.
    was_harmed: bool,
}

impl Checker for Durability {
    fn observe(&mut self, seen: Seen, truth: &mut Truth) -> Verdict {
        match seen {
            // A write that was under way may have survived. Its marks count only once they are written again.
            Seen::Started(who, validator) => {
                let disk = self.0.entry(who.machine).or_default();
                disk.covered = validator.chain().tip().id().height;
                disk.unsynced.retain(|(_, stored)| matches!(stored, Stored::Block(_)));
                disk.sync(WriteId(u64::MAX));
            }
            Seen::DiskHarmed(who) => drop(self.0.entry(who.machine).and_modify(Disk::harm)),
            Seen::Output(who, Output::Write(id, records)) => {
                let decoded = records.iter().map(|record| codec::decode(&record.bytes).expect("it was just encoded"));
                self.0.entry(who.machine).or_default().unsynced.extend(decoded.map(|stored| (*id, stored)));
            }
            Seen::Input(who, Input::Synced(id)) => self.0.entry(who.machine).or_default().sync(*id),
            Seen::Input(who, Input::SnapshotSaved(height)) => {
                self.0.entry(who.machine).and_modify(|disk| disk.covered = disk.covered.max(*height));
            }
            _ => {}
        }
        let Some((who, message)) = seen.honest_message() else { return Ok(()) };
        let disk = &self.0[&who.machine];
        let seat_in = |epoch| truth.committee(who.shard, epoch).and_then(|it| it.seat_of(&who.key));
        let holds = match message {
            ConsensusMessage::SignedStatement(ballot) => disk.bears_out(&ballot.statement),
            // R2: a restart must know that it may have made a block.
            ConsensusMessage::Proposal(proposal) => {
                let Statement { epoch, view, .. } = proposal.ballot.statement;
                let is_its_own = seat_in(epoch) == Some(proposal.block.body.proposer);
                !is_its_own || disk.marks.vote.max(disk.marks.open) >= Some(Mark(epoch, view, Height(0)))
            }
            ConsensusMessage::Report(report) => disk.marks.report >= Some(Mark::of_report(&report.claim)),
            ConsensusMessage::Suspect(suspect) => disk.view >= (suspect.epoch, suspect.view),
            ConsensusMessage::MusterAnswer(answer) => disk.view >= (answer.epoch, answer.view),
            ConsensusMessage::Certificate(certificate) if !disk.was_harmed => {
                let seat = seat_in(certificate.statement.epoch);
                let has_signed = certificate.signatures.iter().any(|&(signer, _)| Some(signer) == seat);
                !has_signed || disk.bears_out(&certificate.statement)
            }
            _ => true,
        };
        ensure(holds, || format!("{who:?} sent {message:?} with only {:?} synced", disk.marks))
    }
}

impl Disk {
    fn sync(&mut self, until: WriteId) {
        for (_, stored) in self.unsynced.extract_if(.., |(id, _)| *id <= until) {
            match stored {
                Stored::Block(block) => drop(self.blocks.insert(block.header.id())),
                Stored::Voting(voting) => (self.marks, self.view) = (voting.marks(), (voting.epoch(), voting.view())),
                Stored::Born
                | Stored::Final(_)
                | Stored::Warrant(_)
                | Stored::Backfilled(_)
                | Stored::Admitted
                | Stored::Spent(..)
                | Stored::Archived(..) => {}
            }
        }
    }

    /// The blocks stay listed, since an old disk has some of them.
    fn harm(&mut self) {
        (self.marks, self.view, self.was_harmed) = (Marks::default(), Default::default(), true);
    }

    fn bears_out(&self, statement: &Statement) -> bool {
        let mark = match statement.kind {
            Kind::Vote => self.marks.vote,
            Kind::Open => self.marks.open,
            Kind::Commit => self.marks.commit,
            Kind::Propose => None,
        };
        mark >= Some(Mark::of(statement))
            && (statement.block.height <= self.covered || self.blocks.contains(&statement.block))
    }
}
