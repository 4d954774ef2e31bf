//! What riders signed: transfers and operations, one at a time.

use super::{Account, Books, Fate, Holding, word};
use crate::check::authorizations::{self, Case};
use crate::lie::is_junk_payer;
use crate::sim::checks::{Verdict, ensure};
use protocol::{
    Address, Amount, Credit, GRACE, Header, Height, Pad, PayerBalance, Position, Rules, SignedOperation,
    SignedTransfer, Time, TransferId,
};

impl Books {
    pub(super) fn settle(&mut self, signed: &SignedTransfer, header: &Header, index: u32) -> Verdict {
        let (shard, transfer, id) = (header.shard, &signed.transfer, signed.transfer.id());
        let (payer, payee, expiry) = (transfer.payer, transfer.payee, transfer.expiry);
        let verified = signed.clone().verify(self.genesis.network, &*self.verifier);
        verified.map_err(|why| format!("{id:?} is invalid: {why}"))?;
        // Only the lie `junk` has payers outside the cast. They have nothing.
        if !self.accounts.contains_key(&payer) && is_junk_payer(&payer) {
            let life =
                vec![Holding { shard, from: Height(0), balance: Some(Amount::ZERO), records: Default::default() }];
            self.accounts.insert(payer, Account { owners: vec![shard], life });
        }
        let (blank, before) = self.admit(id, payer, expiry, header, index)?;
        let fate = match authorizations::spend(before, self.records(&payer, blank.debited), transfer.amount) {
            _ if self.orders.refuse(transfer, self.rules(shard), self.genesis.rules()) => {
                return self.note(id, Fate { outcome: "declined", payee, ..blank }, header);
            }
            _ if header.time > expiry => Fate { outcome: "expired", payee, ..blank },
            None => Fate { outcome: "declined", payee, ..blank },
            Some(_) => self.pay(id, blank, Credit { payee, amount: transfer.amount }, header),
        };
        if fate.outcome == "paid" {
            self.orders.note(transfer, self.rules(shard));
        }
        let (debited, balance) = self.payers_holding(&fate);
        let is_sealed = self.rules(shard) >= Rules::V5;
        let balance =
            if is_sealed { PayerBalance::sealed(balance, &Pad::of(&signed.signature)) } else { balance.into() };
        self.note(id, Fate { balance, debited, ..fate }, header)
    }

    /// P8 to P14. Each paying leg has a fate of its own.
    pub(super) fn operate(&mut self, signed: &SignedOperation, header: &Header, index: u32) -> Verdict {
        let (operation, account, id) = (&signed.operation, signed.operation.account, signed.operation.id());
        let verified = signed.clone().verify(self.genesis.network, &*self.verifier);
        verified.map_err(|why| format!("{id:?} is invalid: {why}"))?;
        let (blank, balance) = self.admit(id, account, operation.expiry, header, index)?;
        let (records, steady_time) =
            (&self.records(&account, blank.debited).to_vec(), self.memory(header).steady_time());
        let case = Case { operation, balance, records, block_time: header.time, steady_time };
        let mut fates = Vec::new();
        match case.decide() {
            Err(outcome) => fates.push(Fate { outcome: word(outcome), ..blank }),
            Ok(records) => {
                self.set_records(&account, header, records);
                for (leg, (payee, amount)) in (0..).zip(authorizations::paying_legs(operation)) {
                    fates.push(self.pay(id.of_leg(leg), blank, Credit { payee, amount }, header));
                }
                fates.extend(fates.is_empty().then_some(blank));
            }
        }
        let (debited, balance) = self.payers_holding(&blank);
        let is_shown = matches!(fates[0].outcome, "paid" | "declined") && case.may_see_balance();
        let balance =
            if is_shown { PayerBalance::sealed(balance, &Pad::of(&signed.signature)) } else { PayerBalance::Withheld };
        (0..)
            .zip(fates)
            .try_for_each(|(leg, fate)| self.note(id.of_leg(leg), Fate { balance, debited, ..fate }, header))
    }

    /// Returns the fate of an entry that is done and moves no money, and the balance that it finds.
    fn admit(
        &self,
        id: TransferId,
        payer: Address,
        expiry: Time,
        at: &Header,
        index: u32,
    ) -> Result<(Fate, Amount), String> {
        let &Header { shard, height, time, .. } = at;
        let (debited, before) =
            self.holding(&payer, shard, height).ok_or_else(|| format!("{id:?} is from another shard's account"))?;
        ensure(time <= expiry + GRACE, || format!("{id:?} executes after its grace"))?;
        let (position, outcome, balance) = (Position { shard, height, index }, "done", PayerBalance::Withheld);
        let (credit, credited, forwardings, payee) = (None, None, 0, payer);
        Ok((Fate { position, outcome, balance, credit, debited, credited, forwardings, payer, payee, expiry }, before))
    }

    fn pay(&mut self, id: TransferId, blank: Fate, due: Credit, at: &Header) -> Fate {
        self.set(&blank.payer, at.shard, at.height, self.payers_holding(&blank).1.checked_sub(due.amount));
        let (credit, credited) = self.deliver(due, id, at);
        Fate { outcome: "paid", credit, credited, payee: due.payee, ..blank }
    }

    fn payers_holding(&self, fate: &Fate) -> (usize, Amount) {
        self.holding(&fate.payer, fate.position.shard, fate.position.height).expect("the entry was admitted")
    }

    fn note(&mut self, id: TransferId, fate: Fate, header: &Header) -> Verdict {
        self.memory(header).note(fate.expiry, id);
        self.fates.insert(id, fate).map_or(Ok(()), |first| Err(format!("{id:?} executes again, after {first:?}")))
    }
}
