//! V1: a block's balances are sealed together, so that their pads are hashed side by side.

use crate::execution::Execution;
use protocol::{Pad, PayerBalance, Record, Rules, Signature};

impl Execution<'_> {
    /// Right after the transfer with this signature was settled.
    pub(crate) fn seal_later(&mut self, signature: &Signature) {
        if self.state.extension.rules() >= Rules::SEALED_BALANCES {
            self.unsealed.push((self.records.len() - 1, *signature));
        }
    }

    /// Before anything reads the block's records.
    pub(crate) fn seal_balances(&mut self) {
        let pads = Pad::of_each(self.unsealed.iter().map(|(_, signature)| signature));
        for (&(record, _), pad) in self.unsealed.iter().zip(pads) {
            let Record::Settlement(settlement) = &mut self.records[record];
            settlement.balance = PayerBalance::sealed(settlement.balance.plain().expect("it is sealed once"), &pad);
        }
        self.unsealed.clear();
    }
}
