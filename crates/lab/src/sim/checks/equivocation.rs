//! An honest validator never contradicts itself, across all its restarts and lost disks: one block for each height and
//! view, one report and one start for each view, and nothing for a view that it has reported out of (S4).

use super::{Checker, Seen, Truth, Verdict, ensure};
use protocol::wire::ConsensusMessage;
use protocol::{Epoch, Hash, Height, Kind, View, fixtures};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Equivocation(BTreeMap<usize, Record>);

#[derive(Default)]
struct Record {
    /// A report has no kind.
    said: BTreeMap<(Epoch, View, Option<Kind>, Height), Hash>,
    reported: (Epoch, View),
    /// R4: a rollback may go unnoticed, and then the validator is one of the two faults in the epochs that it forgot.
    excused_until: Option<Epoch>,
}

impl Checker for Equivocation {
    fn observe(&mut self, seen: Seen, _: &mut Truth) -> Verdict {
        if let Seen::DiskRolledBack(who) = seen {
            let record = self.0.entry(who.machine).or_default();
            record.excused_until = record.said.last_key_value().map(|(&(epoch, ..), _)| epoch);
        }
        let Some((who, message)) = seen.honest_message() else { return Ok(()) };
        let (occasion, word) = match message {
            ConsensusMessage::Proposal(protocol::wire::Proposal { ballot, .. })
            | ConsensusMessage::SignedStatement(ballot) => {
                let it = ballot.statement;
                let height = if it.kind == Kind::Open { Height(0) } else { it.block.height };
                ((it.epoch, it.view, Some(it.kind), height), it.block.hash)
            }
            ConsensusMessage::Report(report) if !report.claim.is_arrival() => {
                let scope = protocol::Scope { network: fixtures::NETWORK, shard: who.shard };
                ((report.claim.epoch, report.claim.view, None, Height(0)), report.claim.digest(&scope))
            }
            _ => return Ok(()),
        };
        let (record, (epoch, view, kind, _)) = (self.0.entry(who.machine).or_default(), occasion);
        let earlier = *record.said.entry(occasion).or_insert(word);
        if Some(epoch) <= record.excused_until {
            return Ok(());
        }
        ensure(earlier == word, || format!("{who:?} signed both {earlier:?} and {word:?} for {occasion:?}"))?;
        if kind.is_none() {
            record.reported = record.reported.max((epoch, view));
        }
        ensure((epoch, view) >= record.reported, || {
            format!("{who:?} signed {occasion:?} after reporting for {:?}", record.reported)
        })
    }
}
