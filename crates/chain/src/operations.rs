//! P8, P10: executing an operation. [`ledger::judge`] decides, and here the money moves and the settlements are made.

use crate::execution::Execution;
use crate::keys::{Case, Refused};
use crate::memory::Horizon;
use ledger::{Account, Allowed, Clocks, NotAllowed};
use protocol::{
    AccountOperation, Amount, Authorization, Credit, Denial, MAX_LEGS, OperationId, Outcome, PayerBalance, Position,
    Record, Row, Rules, Settlement, SignedOperation, Time, Timing,
};

/// What one settlement will say, and the balances right after it.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    outcome: Outcome,
    pub payer_balance: Amount,
    /// If its credit was applied here.
    pub payee_balance: Option<Amount>,
}

impl Horizon {
    pub fn clocks(&self, block: Time) -> Clocks {
        Clocks { block, elapsed: self.elapsed_until(block) }
    }
}

impl Execution<'_> {
    /// The ledger's verdict, unless the account's keys or fingerprints overrule it. Returns the rows to write with it.
    fn ruling(&self, case: Case) -> Result<(Allowed, Vec<Row>), Refused> {
        let (operation, has_keys) = (case.operation, self.state.extension.rules() >= Rules::KEYS);
        let by_fingerprint = self.heeded(operation.once()).map(|it| (case.account.bucket(), it)).and_then(|it| {
            let of_earlier_rules = || self.denial_by_fingerprint(operation, it, case.is_of_stranger());
            self.answer_to_probe(operation, it).or_else(|| if has_keys { None } else { of_earlier_rules() })
        });
        match by_fingerprint {
            Some(why) => Err(why.into()),
            None if has_keys => self.judge_keys(case),
            None => case.verdict.map(|allowed| (allowed, Vec::new())).map_err(Refused::from),
        }
    }

    /// Q9: whether one that the ledger declines would be refused for its key or its past instead, whatever the balance.
    pub(crate) fn overrules_decline(
        &self,
        account: &Account,
        operation: &AccountOperation,
        records: &[Authorization],
    ) -> bool {
        let case = Case { account, operation, body: operation.into(), records, verdict: Err(NotAllowed::Declined) };
        !matches!(self.ruling(case), Err(Refused::NotAllowed(NotAllowed::Declined)))
    }

    /// It must have been admitted.
    pub(crate) fn operate(&mut self, id: OperationId, signed: &SignedOperation, position: Position) {
        let SignedOperation { operation, signature } = signed;
        let (account, ledger) = (self.places.account(operation.account), self.state.machine.ledger_mut());
        let held = ledger.generation(account.bucket()).zip(ledger.balance(&account));
        let (generation, balance) = held.expect("an admitted account is held here");
        let records = ledger.authorizations(&account);
        let mut may_see_balance = ledger::may_see_balance(operation, &records);

        let mut steps = [Step { outcome: Outcome::Done, payer_balance: balance, payee_balance: None }; MAX_LEGS];
        let (clocks, rules) = (self.state.horizon.clocks(self.time), self.state.extension.rules());
        let verdict = ledger::judge((id, operation), balance, records.clone(), clocks, rules);
        let case = Case { account: &account, operation, body: operation.into(), records: &records, verdict };
        let (once, mut no_balance) = (self.heeded(operation.once()), PayerBalance::Withheld);
        let (has_keys, ruling) = (rules >= Rules::KEYS, self.ruling(case));
        // I1: `expired` would say that nothing was paid under its key.
        let has_used_key = rules >= Rules::OWED_KEYS
            && matches!(ruling, Err(Refused::RepeatOf(_) | Refused::NotAllowed(NotAllowed::Denied(Denial::KeyReused))));
        let is_late = Timing::of(operation.expiry, self.time) == Timing::InGrace;
        match ruling {
            _ if is_late && !has_used_key => steps[0].outcome = Outcome::Expired,
            Err(Refused::RepeatOf(first)) => {
                let why;
                (why, no_balance) = Denial::repeat_of(first);
                steps[0].outcome = Outcome::Denied(why);
            }
            Err(Refused::NotAllowed(NotAllowed::Denied(why))) => steps[0].outcome = Outcome::Denied(why),
            Err(Refused::NotAllowed(NotAllowed::Declined)) => {
                steps[0].outcome = Outcome::Declined;
                if ledger::is_stopped_by_freeze(operation, &records) {
                    (may_see_balance, no_balance) = (false, PayerBalance::FOR_FREEZE);
                }
            }
            Ok((allowed, rows)) => {
                once.into_iter().filter(|_| !has_keys).for_each(|it| self.keep_fingerprint(account.bucket(), it));
                rows.into_iter().for_each(|row| self.state.rows.insert(row));
                self.note_records(position.index, &account, &allowed);
                self.carry_out(operation, &account, allowed, &mut steps);
            }
        }

        let steps = &steps[..operation.settlements(steps[0].outcome)];
        let shows_balance = may_see_balance && matches!(steps[0].outcome, Outcome::Paid(_) | Outcome::Declined);
        // V1: all legs have one pad, so they must seal one balance, or their differences would give it away.
        let balance = if shows_balance { steps[steps.len() - 1].payer_balance.into() } else { no_balance };
        for (leg, &Step { outcome, .. }) in (0..).zip(steps) {
            let (id, expiry, bucket) = (id.of_leg(leg), operation.expiry, account.bucket());
            let settlement = Settlement { id, expiry, position, outcome, balance, bucket, generation };
            self.records.push(Record::Settlement(settlement));
            if shows_balance {
                self.seal_later(signature);
            }
        }
        self.transfers.insert(id);
        self.note_operated(steps);
    }

    fn carry_out(&mut self, operation: &AccountOperation, account: &Account, allowed: Allowed, steps: &mut [Step]) {
        let (machine, mut outbox) = self.state.machine_and_outbox();
        machine.ledger_mut().set_authorizations(account, allowed.records);
        for (leg, step) in operation.paying_legs().zip(steps) {
            let payee = self.places.account(leg.payee);
            let rest = machine.ledger_mut().debit_allowed(account, leg.amount);
            let route = machine.credit(&payee, Credit { payee: leg.payee, amount: leg.amount }, &mut outbox);
            let payee_balance = if route.position.is_none() { machine.ledger_mut().balance(&payee) } else { None };
            let payer_balance = payee_balance.filter(|_| payee == *account).unwrap_or(rest);
            *step = Step { outcome: Outcome::Paid(route), payer_balance, payee_balance };
        }
    }
}
