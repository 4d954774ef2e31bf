//! Nothing that an honest validator signs conflicts with its own final log: each `Propose`, `Vote`, `Open` and `Commit`
//! names a block that is in that log, or builds on its tip.
//!
//! A ballot waits for the disk (S7), and the log may rule its block out meanwhile. So it is held against the tip that
//! its validator had before the earliest moment at which it can have been signed. A report is not held to this: it must
//! list the lock and the tail whatever has become of them (S4).

use super::{Checker, Seen, Truth, Verdict};
use protocol::Height;
use protocol::wire::{ConsensusMessage, Proposal};
use std::collections::{BTreeMap, VecDeque};
use validator::{Event, Input, Output, WriteId};

#[derive(Default)]
pub struct OwnLog(BTreeMap<usize, Signer>);

/// Every height here is one that its tip has had.
#[derive(Default)]
struct Signer {
    tip: Height,
    /// The ballots of the latest poll were signed on this tip, or a later one.
    floor: Height,
    before_poll: Height,
    /// The writes that ballots may be waiting for, each with the tip before it.
    writes: VecDeque<(WriteId, Height)>,
    synced: WriteId,
    /// They also wait for an installed snapshot to be saved: its height, and the floor when it was installed.
    install: Option<(Height, Height)>,
    saved: Option<Height>,
}

impl Checker for OwnLog {
    fn observe(&mut self, seen: Seen, truth: &mut Truth) -> Verdict {
        match seen {
            Seen::Started(who, validator) => {
                let tip = validator.chain().tip().id().height;
                self.0.insert(who.machine, Signer { tip, floor: tip, ..Signer::default() });
            }
            Seen::Input(who, Input::Synced(write)) => self.of(who.machine).synced = *write,
            Seen::Input(who, Input::SnapshotSaved(height)) => self.of(who.machine).saved = Some(*height),
            Seen::Polled { who, validator, .. } => self.of(who.machine).polled(validator.chain().tip().id().height),
            Seen::Output(who, Output::Write(write, _)) => {
                let signer = self.of(who.machine);
                signer.writes.push_back((*write, signer.before_poll));
            }
            Seen::Output(who, Output::Event(Event::InstalledSnapshot(height))) => {
                let signer = self.of(who.machine);
                signer.install = Some((*height, signer.floor));
            }
            _ => {}
        }
        let Some((
            who,
            ConsensusMessage::SignedStatement(ballot) | ConsensusMessage::Proposal(Proposal { ballot, .. }),
        )) = seen.honest_message()
        else {
            return Ok(());
        };
        let (statement, floor) = (ballot.statement, self.of(who.machine).floor);
        let conflict = truth.conflict(who.shard, floor, statement.block);
        conflict.map_or(Ok(()), |why| Err(format!("{who:?} signed {statement:?} against its own final log: {why}")))
    }
}

impl OwnLog {
    fn of(&mut self, machine: usize) -> &mut Signer {
        self.0.entry(machine).or_default()
    }
}

impl Signer {
    fn polled(&mut self, tip: Height) {
        self.before_poll = std::mem::replace(&mut self.tip, tip);
        let waits = self.writes.front().map(|it| it.1).into_iter().chain(self.install.map(|it| it.1));
        self.floor = waits.fold(self.before_poll, Height::min);
        self.writes.retain(|&(write, _)| write > self.synced);
        self.install.take_if(|(height, _)| Some(*height) <= self.saved);
    }
}
