//! U6: until the operators have signed an upgrade, a validator writes only in the layouts of the genesis. And no block
//! that switches is written in a layout that the last release would try to read.

use super::{Checker, Seen, Truth, Verdict, ensure};
use protocol::{Action, Entry, Rules, StreamEntry, codec};
use validator::{LogRecord, Output, Stored};

#[derive(Default)]
pub struct Layouts {
    signed_for: Option<Rules>,
}

impl Checker for Layouts {
    fn observe(&mut self, seen: Seen, truth: &mut Truth) -> Verdict {
        let (who, layout, records) = match seen {
            Seen::Endorsed(command) if let Action::Upgrade { rules } = command.action => {
                self.signed_for = Some(rules);
                return Ok(());
            }
            Seen::Output(who, Output::SaveSnapshot(snapshot)) => (who, snapshot.rules(), &[][..]),
            Seen::Output(who, Output::Write(_, records)) => {
                (who, records.iter().map(|record| record.rules).fold(Rules::V4, Rules::max), &records[..])
            }
            _ => return Ok(()),
        };
        let allowed = self.signed_for.unwrap_or(truth.genesis.rules());
        ensure(layout <= allowed, || format!("{who:?} writes in layout {layout} before the command"))?;
        let fits = layout == Rules::NEWEST || records.iter().filter_map(needed_for).all(|needed| needed <= layout);
        ensure(fits, || format!("{who:?} writes a block of later rules in layout {layout}"))
    }
}

fn needed_for(record: &LogRecord) -> Option<Rules> {
    let Ok(Stored::Block(block)) = codec::decode(&record.bytes) else { return None };
    let of_entry = |entry: &Entry| match entry {
        Entry::Command(signed) => Some(signed.command.action.rules()),
        Entry::Slice(slice) | Entry::Preview(slice) => slice.entries.iter().map(StreamEntry::rules).max(),
        _ => None,
    };
    block.body.entries.iter().filter_map(of_entry).max()
}
