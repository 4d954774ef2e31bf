//! No two validators' final logs differ, and a running validator never gives up a final block. It holds for a liar's
//! inner validator and for twins too, since they finalize only by genuine certificates.

use super::{Checker, Seen, Truth, Verdict, ensure};
use protocol::BlockId;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct AgreementCheck {
    tips: BTreeMap<usize, BlockId>,
}

impl Checker for AgreementCheck {
    fn observe(&mut self, seen: Seen, truth: &mut Truth) -> Verdict {
        let (Seen::Started(who, validator) | Seen::Polled { who, validator, .. }) = seen else { return Ok(()) };
        let (chain, tip) = (validator.chain(), validator.chain().tip().id());
        let before = self.tips.insert(who.machine, tip).filter(|_| matches!(seen, Seen::Polled { .. }));
        if !chain.has_state() {
            self.tips.remove(&who.machine);
            return ensure(before.is_none(), || format!("{who:?} has given up its state"));
        }
        // G5: a charter comes into force without a new block.
        truth.note_committee(chain.committee());
        if before == Some(tip) {
            return Ok(());
        }
        ensure(before.is_none_or(|it| it.height < tip.height), || format!("{who:?} goes from {before:?} to {tip:?}"))?;
        chain
            .final_header()
            .map_or(Ok(()), |header| truth.finalize(header))
            .map_err(|why| format!("{who:?}: {why}"))?;
        chain.governance().inspect(|state| truth.note_governance(tip.height, state));
        Ok(())
    }
}
