//! What a block did to each balance, in order. A block holds none of this, and only an archive asks for it (N3).

use crate::execution::Execution;
use ledger::Account;
use protocol::{Address, Amount, Bucket, Credit, Generation, Order, Record, Route, Settlement, ShardId, StreamEntry};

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
}

impl Execution<'_> {
    /// Right after a transfer to `payee` was settled.
    pub(crate) fn note_settled(&mut self, payee: Address) {
        let (Some(_), Some(Record::Settlement(unsealed))) = (&self.effects, self.records.last()) else { return };
        let payer_balance = unsealed.balance.plain().expect("it was settled just now");
        self.seal_balances();
        if let (Some(effects), Some(&Record::Settlement(settlement))) = (&mut self.effects, self.records.last()) {
            let payee_balance = self.state.machine.ledger().and_then(|ledger| ledger.balance(&Account::new(payee)));
            effects.push(Effect::Settled { settlement, payer_balance, payee_balance });
        }
    }

    /// Right after an entry of a stream was applied.
    pub(crate) fn note_received(&mut self, sender: ShardId, position: u64, entry: &StreamEntry) {
        let (Some(effects), Some(ledger)) = (&mut self.effects, self.state.machine.ledger()) else { return };
        let route = |bucket| self.state.duties.route(&self.state.directory, bucket);
        match entry {
            &StreamEntry::Credit(credit) => {
                let payee = Account::new(credit.payee);
                effects.push(match ledger.generation(payee.bucket()).zip(ledger.balance(&payee)) {
                    Some((generation, balance)) => Effect::Landed { sender, position, credit, generation, balance },
                    None => {
                        let to = route(payee.bucket()).shard;
                        let onward = self.state.streams.counts(to).sent - 1;
                        Effect::Forwarded { sender, position, credit, to, onward }
                    }
                });
            }
            StreamEntry::Order(order) if let Order::HandOver { run, .. } = **order => {
                effects.extend(run.buckets().map(|bucket| Effect::HandedOver { bucket, route: route(bucket) }));
            }
            _ => {}
        }
    }
}
