//! Answers every read at once and badly: with a proof that was true a while ago, with what it has though the reader's
//! token asks for more, with another account's proof, or with a balance of its own invention. Of an account that has
//! moved away, it goes on showing the last proof that it kept.

use super::{Stage, Tactic};
use protocol::wire::{Reply, Request};
use protocol::{Address, Amount, Reading, Transaction};
use std::collections::BTreeMap;
use validator::Input;

const MAX_KEPT: usize = 4096;

#[derive(Default)]
pub struct StaleRead {
    kept: BTreeMap<Option<Address>, Reading>,
}

impl Tactic for StaleRead {
    fn hear(&mut self, input: Input, stage: &mut Stage) -> Option<Input> {
        match &input {
            // Those who pay or are paid are the ones whose balances will be read, and this is the time before.
            Input::Request(_, request)
                if let Some(Transaction::Transfer(signed)) = request.fare()
                    && stage.one_in(2) =>
            {
                self.keep(Some(signed.transfer.payer), stage);
                self.keep(Some(signed.transfer.payee), stage);
            }
            Input::Request(_, request)
                if let Some(Transaction::Operation(signed)) = request.fare()
                    && stage.one_in(2) =>
            {
                self.keep(Some(signed.operation.account), stage);
                signed.operation.paying_legs().for_each(|leg| self.keep(Some(leg.payee), stage));
            }
            Input::Request(client, Request::Read { ticket, account, .. }) => {
                if let Some(reading) = self.answer(*account, stage) {
                    stage.reply(*client, Reply::Reading { ticket: *ticket, reading: Box::new(reading) });
                    self.keep(*account, stage);
                    return None;
                }
            }
            _ => {}
        }
        Some(input)
    }
}

impl StaleRead {
    fn keep(&mut self, account: Option<Address>, stage: &Stage) {
        if let Ok(reading) = stage.chain().read(account.as_ref()) {
            if self.kept.len() >= MAX_KEPT {
                self.kept.pop_first();
            }
            self.kept.insert(account, reading);
        }
    }

    fn answer(&self, account: Option<Address>, stage: &mut Stage) -> Option<Reading> {
        let old = self.kept.get(&account).cloned();
        let Ok(mut fresh) = stage.chain().read(account.as_ref()) else { return old };
        match (stage.rng.u8(..8), old) {
            (0, _) => fresh.account.iter_mut().for_each(|proof| proof.page = vec![(proof.account, Amount(1))]),
            (1, _) => return self.kept.values().next().cloned(),
            // The old balance under the new header, or under the new counts.
            (2, Some(old)) => (fresh.account, fresh.roots) = (old.account, old.roots),
            (3, Some(old)) => fresh = Reading { counts: fresh.counts, ..old },
            (4..7, Some(old)) => fresh = old,
            _ => {}
        }
        Some(fresh)
    }
}
