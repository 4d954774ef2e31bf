//! What riders signed: transfers and operations, one at a time.

use super::{Account, Books, Fate, Holding, word};
use crate::check::authorizations::{self, Case, Refusal};
use crate::check::control::{FROZEN, Rights};
use crate::check::keys::as_operation;
use crate::lie::is_junk_payer;
use crate::sim::checks::{Verdict, ensure};
use protocol::{
    Address, Amount, Authorization, Credit, Denial, GRACE, Header, Height, Outcome, Pad, PayerBalance, Position, Rules,
    ShardId, SignedOperation, SignedTransfer, Time, Transfer, TransferId,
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
            self.accounts.insert(payer, Account { bucket: payer.bucket(), owners: vec![shard], life });
        }
        let (blank, before) = self.admit(id, payer, expiry, header, index)?;
        let is_order = self.rules(shard) >= Rules::V7 && transfer.nonce.starts_with(b"once:");
        let is_covered =
            authorizations::spend(payer, before, self.records(&payer, blank.debited), transfer.amount).is_some();
        let fate = match if is_order { self.order(transfer, before, is_covered, header) } else { Some(is_covered) } {
            None => return self.note(id, Fate { outcome: "declined", payee, ..blank }, header),
            _ if header.time > expiry => Fate { outcome: "expired", payee, ..blank },
            Some(false) => Fate { outcome: "declined", payee, ..blank },
            Some(true) => self.pay(id, blank, Credit { payee, amount: transfer.amount }, header),
        };
        if is_order && fate.outcome == "paid" {
            self.promises.succeed(id, &as_operation(transfer), (header.time, self.rules(shard)), false)?;
        }
        let (debited, balance) = self.payers_holding(&fate);
        let is_sealed = self.rules(shard) >= Rules::V5;
        let balance =
            if is_sealed { PayerBalance::sealed(balance, &Pad::of(&signed.signature)) } else { balance.into() };
        let balance =
            Rights::of(payer, self.records(&payer, debited)).mark(fate.outcome == "declined").unwrap_or(balance);
        self.note(id, Fate { balance, debited, ..fate }, header)
    }

    /// M10, I6: whether a transfer that asks to run once can be paid. None if it is refused for that.
    fn order(&mut self, transfer: &Transfer, balance: Amount, is_covered: bool, at: &Header) -> Option<bool> {
        if self.rules(at.shard) < Rules::V8 {
            let is_new = !self.orders.refuse(transfer, self.genesis.rules());
            if is_new && is_covered && at.time <= transfer.expiry {
                self.orders.note(transfer, at.time);
            }
            return is_new.then_some(is_covered);
        }
        let (operation, records) = (&as_operation(transfer), &self.records(&transfer.payer, usize::MAX).to_vec());
        let case = Case {
            operation,
            balance,
            records,
            block_time: at.time,
            steady_clock: self.memory(at).steady_clock(),
            rules: self.rules(at.shard),
        };
        match self.shelves.entry(at.shard).or_default().table.decide_order(transfer.id(), &case, &self.orders) {
            Ok(records) => {
                self.set_records(&transfer.payer, at, records);
                Some(true)
            }
            Err(Outcome::Denied(Denial::Repeated | Denial::RepeatOf(_))) => None,
            Err(Outcome::Denied(why)) if why != Denial::NotAuthorized && transfer.nonce.starts_with(b"once:since") => {
                None
            }
            Err(_) => Some(false),
        }
    }

    fn decide(&mut self, case: &Case, shard: ShardId) -> Result<Vec<Authorization>, Refusal> {
        use Denial::{NotAuthorized, NotPermitted, WrongPayees};
        if self.rules(shard) >= Rules::V8 {
            return self.shelves.entry(shard).or_default().table.decide(case, &self.orders);
        }
        let verdict = case.decide();
        let is_stranger = matches!(verdict, Err(Outcome::Denied(NotAuthorized | NotPermitted | WrongPayees)));
        let denial = self.orders.deny(case.operation, is_stranger).filter(|_| verdict != Err(Outcome::Expired));
        let records = denial.map_or(verdict, |why| Err(Outcome::Denied(why)))?;
        self.orders.note_operation(case.operation);
        Ok(records)
    }

    /// P8 to P14. Each paying leg has a fate of its own.
    pub(super) fn operate(&mut self, signed: &SignedOperation, header: &Header, index: u32) -> Verdict {
        let (operation, account, id) = (&signed.operation, signed.operation.account, signed.operation.id());
        let verified = signed.clone().verify(self.genesis.network, &*self.verifier);
        verified.map_err(|why| format!("{id:?} is invalid: {why}"))?;
        let (blank, balance) = self.admit(id, account, operation.expiry, header, index)?;
        let (records, steady_clock) =
            (&self.records(&account, blank.debited).to_vec(), self.memory(header).steady_clock());
        let case = Case {
            operation,
            balance,
            records,
            block_time: header.time,
            steady_clock,
            rules: self.rules(header.shard),
        };
        let mut fates = Vec::new();
        match self.decide(&case, header.shard) {
            Err(Refusal { outcome, balance }) => {
                let denial = if let Outcome::Denied(why) = outcome { Some(why) } else { None };
                fates.push(Fate { outcome: word(outcome), denial, balance, ..blank });
                fates[0].first().map_or(Ok(()), |first| self.promises.repeat(operation, first))?;
                // I9. An earlier network's payments, and an import that this signer made under rules 8, have no fate.
                let is_unproven = fates[0].first().is_some_and(|it| !self.fates.contains_key(&it));
                let is_owed = case.is_of_promise() && case.decide().is_ok() && operation.action.refund().is_none();
                let is_wrong = is_owed && is_unproven && self.genesis.rules() >= Rules::V9;
                ensure(!is_wrong, || format!("{id:?} is owed, and is called a repeat on its payer's word"))?;
            }
            Ok(records) => {
                self.promises.succeed(id, operation, (header.time, case.rules), case.is_of_promise())?;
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
            if is_shown { PayerBalance::sealed(balance, &Pad::of(&signed.signature)) } else { fates[0].balance };
        let balance = if fates[0].outcome == "declined" && case.is_stopped() { FROZEN } else { balance };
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
        Ok((
            Fate {
                position,
                outcome,
                denial: None,
                balance,
                credit,
                debited,
                credited,
                forwardings,
                payer,
                payee,
                expiry,
            },
            before,
        ))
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
