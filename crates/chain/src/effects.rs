//! What a block did to each balance, in order. A block holds none of this, and only an archive asks for it (N3).

use crate::execution::Execution;
use crate::operations::Step;
use ledger::{Account, Allowed};
use protocol::{
    Address, Amount, Authorization, Bucket, Credit, Generation, Record, Route, Settlement, ShardId, StreamEntry,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// A transfer of this block, and the balances after it. The payee's is known if the payee is held here.
    Settled { settlement: Settlement, payer_balance: Amount, payee_balance: Option<Amount> },
    /// The credit at `position` of the stream from `sender` was applied, and left its payee with `balance`.
    Landed { sender: ShardId, position: u64, credit: Credit, generation: Generation, balance: Amount },
    /// G2: such a credit found its bucket gone, and is now at `onward` in the stream to `to`.
    Forwarded { sender: ShardId, position: u64, credit: Credit, to: ShardId, onward: u64 },
    /// G2: the shard does nothing more to this bucket's accounts, until it is given them again.
    HandedOver { bucket: Bucket, route: Route },
    /// P8: as `Settled`, for an operation. A paid debit has one for each of its [movements](protocol::Entry::movements),
    /// which `leg` counts from 0, with the balances right after that movement.
    Operated { settlement: Settlement, leg: u8, payer_balance: Amount, payee_balance: Option<Amount> },
    /// The block's entry of this index made, used or closed an authorization, and left it so. Its `Operated` follows.
    Authorization { entry: u32, account: Address, record: Authorization, is_open: bool },
}

impl Execution<'_> {
    /// Right after a transfer to `payee` was settled.
    pub(crate) fn note_settled(&mut self, payer: &Account, payee: Address) {
        let (Some(_), Some(ledger)) = (&self.effects, self.state.machine.ledger()) else { return };
        let payer_balance = ledger.balance(payer).expect("it was settled just now");
        self.seal_balances();
        if let (Some(effects), Some(&Record::Settlement(settlement))) = (&mut self.effects, self.records.last()) {
            let payee_balance = self.state.machine.ledger().and_then(|ledger| ledger.balance(&Account::new(payee)));
            effects.push(Effect::Settled { settlement, payer_balance, payee_balance });
        }
    }

    /// Right after an operation was settled.
    pub(crate) fn note_operated(&mut self, steps: &[Step]) {
        let Some(mut effects) = self.effects.take() else { return };
        self.seal_balances();
        let records = &self.records[self.records.len() - steps.len()..];
        for (leg, (&Record::Settlement(settlement), step)) in (0..).zip(records.iter().zip(steps)) {
            let Step { payer_balance, payee_balance, .. } = *step;
            effects.push(Effect::Operated { settlement, leg, payer_balance, payee_balance });
        }
        self.effects = Some(effects);
    }

    /// Right before an account's records are replaced.
    pub(crate) fn note_records(&mut self, entry: u32, account: &Account, allowed: &Allowed) {
        let (Some(effects), Some(ledger)) = (&mut self.effects, self.state.machine.ledger()) else { return };
        let (before, account) = (ledger.authorizations(account), *account.address());
        let changed =
            allowed.records.iter().filter(|it| !before.contains(it) && !it.is_internal()).map(|&it| (it, true));
        let all = changed.chain(allowed.closed.iter().map(|&it| (it, false)));
        effects.extend(all.map(|(record, is_open)| Effect::Authorization { entry, account, record, is_open }));
    }

    /// Right after an entry of a stream was applied.
    pub(crate) fn note_received(&mut self, sender: ShardId, position: u64, entry: &StreamEntry) {
        let (Some(effects), Some(ledger)) = (&mut self.effects, self.state.machine.ledger()) else { return };
        let &StreamEntry::Credit(credit) = entry else { return };
        let payee = Account::new(credit.payee);
        effects.push(match ledger.generation(payee.bucket()).zip(ledger.balance(&payee)) {
            Some((generation, balance)) => Effect::Landed { sender, position, credit, generation, balance },
            None => {
                let to = self.state.duties.route(&self.state.directory, payee.bucket()).shard;
                let onward = self.state.streams.counts(to).sent - 1;
                Effect::Forwarded { sender, position, credit, to, onward }
            }
        });
    }
}
