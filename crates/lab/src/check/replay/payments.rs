//! What clients signed: transfers and operations, one at a time.

use super::Books;
use crate::check::Promise;
use crate::check::authorizations::{self, Case};
use crate::check::control::{FROZEN, Rights};
use crate::check::executions::Execution;
use crate::check::keys::{self, NoFingerprints};
use crate::check::once::Keyed;
use crate::lie::is_junk_payer;
use protocol::{
    Address, Amount, Credit, GRACE, MAX_LIFETIME, NetworkId, Outcome, Pad, PayerBalance, Position, Rules, Settlement,
    SignedOperation, SignedTransfer, Time, Transfer, TransferId,
};

impl Books<'_> {
    /// M1 to M4, V1.
    pub(super) fn transfer(&mut self, SignedTransfer { transfer, signature }: &SignedTransfer, index: u32) {
        let Transfer { payer, payee, amount, expiry, .. } = *transfer;
        let blank = self.admit(transfer.id(), payer, expiry, malformed(transfer, self.network), index);
        let outcome = match authorizations::spend(payer, self.balance(&payer), &self.holdings.records(&payer), amount) {
            _ if self.time > expiry => Outcome::Expired,
            None => Outcome::Declined,
            Some(rest) => {
                self.holdings.set_balance(payer, rest);
                Outcome::Paid(self.send(Credit { payee, amount }))
            }
        };
        let balance = self.balance(&payer);
        let balance =
            if self.rules >= Rules::V5 { PayerBalance::sealed(balance, &Pad::of(signature)) } else { balance.into() };
        let balance =
            Rights::of(payer, &self.holdings.records(&payer)).mark(outcome == Outcome::Declined).unwrap_or(balance);
        let is_junk = outcome == Outcome::Declined && is_junk_payer(&payer);
        self.settle(Settlement { outcome, balance, ..blank }, payee, is_junk);
    }

    /// P8 to P14.
    pub(super) fn operation(&mut self, SignedOperation { operation, signature }: &SignedOperation, index: u32) {
        let (account, flaw) = (operation.account, authorizations::malformed(operation, self.network));
        let blank = self.admit(operation.id(), account, operation.expiry, flaw, index);
        let (balance, records, steady_clock) =
            (self.balance(&account), &self.holdings.records(&account), self.memory.steady_clock());
        let case = Case { operation, balance, records, block_time: self.time, steady_clock, rules: self.rules };
        let (mut results, mut no_balance) = (Vec::new(), PayerBalance::Withheld);
        let has_keys = self.rules >= Rules::V8 && flaw.is_none();
        match if has_keys { self.table.decide(&case, &NoFingerprints) } else { case.decide().map_err(Into::into) } {
            Err(refusal) => {
                results.push((account, refusal.outcome));
                no_balance = refusal.balance;
            }
            Ok(records) => {
                self.holdings.set_records(account, records);
                for (payee, amount) in authorizations::paying_legs(operation) {
                    self.holdings.set_balance(account, self.balance(&account).checked_sub(amount).unwrap_or_default());
                    results.push((payee, Outcome::Paid(self.send(Credit { payee, amount }))));
                }
                results.extend(results.is_empty().then_some((account, Outcome::Done)));
            }
        }
        if has_keys && keys::rules_for(operation) == Rules::V8 {
            let answer = Settlement { outcome: results[0].1, balance: no_balance, ..blank };
            self.replay.keyed.extend(Keyed::of(&case, &answer));
        }
        let sealed = PayerBalance::sealed(self.balance(&account), &Pad::of(signature));
        for (leg, (payee, outcome)) in (0..).zip(results) {
            let is_shown = matches!(outcome, Outcome::Paid(_) | Outcome::Declined) && case.may_see_balance();
            let balance = if is_shown { sealed } else { no_balance };
            let balance = if outcome == Outcome::Declined && case.is_stopped() { FROZEN } else { balance };
            self.settle(Settlement { id: blank.id.of_leg(leg), outcome, balance, ..blank }, payee, leg > 0);
        }
        self.replay.operations += 1;
    }

    /// I5.
    pub(super) fn sweep(&mut self) {
        let is_staying = |bucket| self.holdings.generation(bucket).is_some() && !self.departures.contain(bucket);
        for account in self.table.sweep(keys::day_of(self.memory.steady_time()), is_staying) {
            self.holdings.set_records(account, self.table.relock(account, &self.holdings.records(&account)));
        }
    }

    /// Reports why the entry may not be in this block. Returns its settlement, but for the outcome and the balance.
    fn admit(&self, id: TransferId, payer: Address, expiry: Time, flaw: Option<&str>, index: u32) -> Settlement {
        let (bucket, time) = (payer.bucket(), self.time);
        let home = self.holdings.route(bucket);
        if let Some(why) = flaw {
            self.violation(Promise::OneOutcome, format!("entry {index} is invalid: {why}"));
        }
        if expiry > time + MAX_LIFETIME || time > expiry + GRACE {
            let seen = format!("entry {index} ran outside the time in which it is remembered");
            self.violation(Promise::OneOutcome, seen);
        }
        if self.holdings.generation(bucket).is_none() {
            self.violation(Promise::Money, format!("entry {index} spends from an account of shard {}", home.shard));
        }
        let position = Position { shard: self.replay.shard, height: self.height, index };
        let (outcome, balance) = (Outcome::Expired, PayerBalance::Withheld);
        Settlement { id, expiry, position, outcome, balance, bucket, generation: home.generation }
    }

    /// No client need have sent a liar's junk, or anything under the ids of a debit's further legs.
    fn settle(&mut self, settlement: Settlement, payee: Address, needs_no_client: bool) {
        self.record(settlement);
        let is_older_than_the_record = Some(self.time.max(settlement.expiry)) < self.began;
        self.replay.executions.push(Execution::new(settlement, payee, needs_no_client || is_older_than_the_record));
    }
}

/// M4: what makes a transfer invalid, its signature aside.
pub fn malformed(transfer: &Transfer, network: NetworkId) -> Option<&'static str> {
    let flaws = [
        (transfer.network != network, "it is for another network"),
        (transfer.amount == Amount::ZERO, "its amount is zero"),
        (transfer.payer.0.is_weak() || transfer.payee.0.is_weak(), "it names a weak key"),
        (!transfer.payee.0.is_usable(), "its payee is off the curve"),
    ];
    flaws.into_iter().find_map(|(flawed, why)| flawed.then_some(why))
}
