//! R2: a restart on an unharmed disk loses nothing that the validator was told is saved. Peers would make up for most
//! such losses, by a rejoin or by sending the blocks again, so no other checker would notice them.

use super::{Checker, Seen, Truth, Verdict, ensure};
use crate::sim::machine::Role;
use consensus::{Note, VotingState};
use protocol::wire::{ConsensusMessage, Membership, PeerMessage, ValidatorState};
use protocol::{BlockId, Height, codec};
use std::collections::BTreeMap;
use validator::{Event, Input, Output, Stored, Validator, WriteId};

#[derive(Default)]
pub struct Restarts(BTreeMap<usize, Saved>);

#[derive(Default)]
struct Saved {
    voting: Option<VotingState>,
    /// The final height that the snapshot and the log lead to.
    height: Option<Height>,
    unsynced: Vec<(WriteId, Stored)>,
    /// The height of a peer's snapshot, until one that covers it is saved. Meanwhile the log leads nowhere.
    installed: Option<Height>,
    /// The block of the last ballot that it sent.
    signed: Option<BlockId>,
    was_harmed: bool,
}

impl Checker for Restarts {
    fn observe(&mut self, seen: Seen, truth: &mut Truth) -> Verdict {
        let (Seen::Started(who, _) | Seen::DiskHarmed(who) | Seen::Input(who, _) | Seen::Output(who, _)) = seen else {
            return Ok(());
        };
        if who.role != Role::Honest {
            return Ok(());
        }
        let saved = self.0.entry(who.machine).or_default();
        match seen {
            Seen::Started(_, validator) => {
                saved.restart(validator, truth).map_err(|why| format!("{who:?} restarts {why}"))?
            }
            Seen::DiskHarmed(_) => *saved = Saved { was_harmed: true, ..Saved::default() },
            Seen::Input(_, Input::Synced(id)) => saved.sync(*id),
            Seen::Input(_, Input::SnapshotSaved(height)) => {
                saved.height = saved.height.max(Some(*height));
                saved.installed.take_if(|installed| *installed <= *height);
            }
            Seen::Output(_, Output::Write(id, records)) => {
                let decoded = records.iter().map(|record| codec::decode(&record.bytes).expect("it was just encoded"));
                let counts = |stored: &Stored| match stored {
                    Stored::Final(_) => saved.installed.is_none(),
                    other => matches!(other, Stored::Voting(_)),
                };
                saved.unsynced.extend(decoded.filter(counts).map(|stored| (*id, stored)));
            }
            Seen::Output(_, Output::Send(_, PeerMessage::Consensus(ConsensusMessage::SignedStatement(ballot)))) => {
                saved.signed = Some(ballot.statement.block);
            }
            Seen::Output(_, Output::Send(_, PeerMessage::Membership(Membership::Health(report)))) => {
                let (told, halted) =
                    (report.health.testimony.as_ref(), saved.voting.as_ref().and_then(|it| it.halted()));
                ensure(told.is_none_or(|testimony| Some(testimony.halt) <= halted), || {
                    format!("{who:?} testifies before its halt is on disk (G5)")
                })?;
            }
            Seen::Output(_, Output::Event(Event::InstalledSnapshot(height))) => saved.installed = Some(*height),
            Seen::Output(_, Output::Event(Event::Consensus(Note::ValidatorState(ValidatorState::Recovering)))) => {
                ensure(saved.was_harmed, || format!("{who:?} takes its disk for lost, and nothing has harmed it"))?;
            }
            _ => {}
        }
        Ok(())
    }
}

impl Saved {
    fn sync(&mut self, until: WriteId) {
        for (_, stored) in self.unsynced.extract_if(.., |(id, _)| *id <= until) {
            match stored {
                Stored::Final(certificate) => self.height = self.height.max(Some(certificate.block().height)),
                Stored::Voting(voting) => self.voting = Some(*voting),
                _ => {}
            }
        }
    }

    fn restart(&mut self, validator: &Validator, truth: &Truth) -> Verdict {
        (self.unsynced, self.installed) = Default::default();
        let (chain, voting) = (validator.chain(), validator.replica().voting());
        let height = chain.has_state().then(|| chain.tip().id().height);
        ensure(height >= self.height, || format!("at {height:?}, and had saved {:?}", self.height))?;
        // S7: it holds the block that it signed for, unless that is final or another is final in its place.
        let tip = chain.tip().id();
        if let Some(signed) = self.signed.filter(|signed| signed.height > tip.height) {
            let parent = |block: &BlockId| truth.block(&block.hash).map(|block| block.header.parent_id());
            let is_live = std::iter::successors(Some(signed), parent).any(|ancestor| ancestor == tip);
            ensure(!is_live || chain.get(&signed.hash).is_some(), || {
                format!("without {signed:?}, which it signed for")
            })?;
        }
        // A standby puts its voting state to use only when it has found its shard again.
        if validator.status().standing == ValidatorState::Standby {
            return Ok(());
        }
        if let Some(saved) = &self.voting {
            ensure(follows(voting, saved), || format!("with {voting:?}, and had saved {saved:?}"))?;
        }
        // S2: a final certificate takes whoever holds it out of all earlier views.
        let ours = (voting.epoch(), voting.view());
        let certified = chain.final_header().map(|tip| tip.certificate.statement).map(|it| (it.epoch, it.view));
        ensure(Some(ours) >= certified, || format!("in {ours:?}, on a state that was certified in {certified:?}"))
    }
}

/// It may be ahead: the write that was under way may have survived.
fn follows(voting: &VotingState, saved: &VotingState) -> bool {
    let rank = |it: &VotingState| (it.epoch(), it.view(), it.lock_view(), it.lock_block().height, it.head().height);
    let marks = |it: &VotingState| [it.marks().vote, it.marks().open, it.marks().commit, it.marks().report];
    let is_still_halted = voting.halted() >= saved.halted() || voting.epoch() > saved.epoch();
    rank(voting) >= rank(saved)
        && is_still_halted
        && marks(voting).iter().zip(marks(saved)).all(|(now, then)| *now >= then)
}
