//! D2, D5: the authorizations of one bucket's accounts. An operation's money and its record are counted together.

use crate::keys::{Keys, Written};
use crate::sums::Sums;
use archive::{Effective, Signed};
use fleet::{Debt, DebtKind};
use ledger::Clocks;
use protocol::{
    AccountOperation, Address, Amount, Authorization, AuthorizationKind, Authorize, Control, ControlChange, Debit,
    Generation, Hash, Height, MAX_HOLDS_OF_A_CARD, OperationId, Position, PublicKey, Rules, Settlement, Time,
};
use std::collections::{BTreeMap, HashMap};

pub(crate) struct Records {
    pub authorized: BTreeMap<Address, Vec<Authorization>>,
    /// The base has all operations of earlier ones. So those of this one come from one shard, and in their order.
    pub generation: Generation,
    /// Operations of later generations. They wait until all shards are read.
    later: Vec<Effective>,
    /// Where each open one was made, unless the base has it.
    made: HashMap<OperationId, (Generation, Height)>,
    /// C6: the changes of control that are counted, or that follow a gap.
    changes: Vec<(Generation, Position, Address, ControlChange)>,
    /// Of the latest state whose control is adopted.
    adopted: Option<(Generation, Height)>,
    /// C5: by account and id, those that the adopted state gives. They are handed on once, after all later changes.
    mandate_keys: HashMap<(Address, OperationId), PublicKey>,
    /// Lists of several payees, by their hash.
    pub payee_lists: HashMap<Option<Hash>, Vec<Address>>,
    /// How many operations did not follow from those before them.
    pub misfits: usize,
    /// Those of them that are not counted.
    pub undone: Vec<Effective>,
    /// What the others show to be lost.
    pub lost: BTreeMap<OperationId, Debt>,
    pub keys: Keys,
}

impl Default for Records {
    fn default() -> Self {
        let (authorized, later, made, changes, payee_lists, misfits, undone, lost, keys) = Default::default();
        Self {
            authorized,
            generation: Generation(1),
            later,
            made,
            changes,
            adopted: None,
            mandate_keys: HashMap::new(),
            payee_lists,
            misfits,
            undone,
            lost,
            keys,
        }
    }
}

impl Records {
    /// Each shard's must come in their order.
    pub fn count(&mut self, effective: Effective, sums: &Sums) {
        if effective.settlements[0].generation == self.generation {
            self.apply(effective, sums);
        } else {
            self.later.push(effective);
        }
    }

    /// Once all shards are counted.
    pub fn close(&mut self, sums: &Sums) {
        let mut later = std::mem::take(&mut self.later);
        later.sort_by_key(|it| it.settlements[0].generation);
        later.into_iter().for_each(|it| self.apply(it, sums));
    }

    pub fn find(&self, account: Address, id: OperationId) -> Option<&Authorization> {
        self.authorized.get(&account)?.iter().find(|it| it.id == id)
    }

    /// D5: closes the cards and mandates that a source shows closed beyond the cut. A hold stays open, since the debit
    /// that closed it is not counted. `is_closed` is told where the record was made, unless the base has it.
    pub fn revoke(&mut self, is_closed: impl Fn(OperationId, Option<(Generation, Height)>) -> bool) {
        self.authorized.retain(|_, records| {
            records.retain(|it| it.reserve || !is_closed(it.id, self.made.get(&it.id).copied()));
            !records.is_empty()
        });
    }

    /// C6: takes every account's control and its mandates' keys from a state of the bucket, unless a later one has given them.
    /// `controlled` are the accounts that have a record of control there. The others have none.
    pub fn adopt(
        &mut self,
        at: (Generation, Height),
        controlled: Vec<Address>,
        state: &HashMap<Address, Vec<Authorization>>,
    ) {
        if Some(at) <= self.adopted {
            return;
        }
        self.adopted = Some(at);
        for account in Vec::from_iter(self.authorized.keys().copied().chain(controlled)) {
            let later = state.get(&account).map_or(&[][..], Vec::as_slice);
            let mandates = later.iter().filter(|it| it.kind() == AuthorizationKind::Mandate);
            self.mandate_keys.extend(mandates.map(|it| ((account, it.id), it.key)));
            self.edit(account, |records| ledger::set_control(account, records, Control::of(account, later)));
        }
    }

    /// C6: notes a change of control that its shard has allowed, for [`Self::replay_changes`].
    pub fn note_change(&mut self, operation: &AccountOperation, settlement: &Settlement) {
        let (at, change) = (settlement.position, operation.action.control_change());
        self.changes.extend(change.map(|it| (settlement.generation, at, operation.account, it)));
    }

    /// C6: makes every known change that the adopted state does not have, in their order, whatever is lost between them.
    pub fn replay_changes(&mut self) {
        let mut changes = std::mem::take(&mut self.changes);
        changes.sort_by_key(|&(generation, at, ..)| (generation, at));
        for (generation, Position { height, .. }, account, mut change) in changes {
            if let ControlChange::SetKey { keeps: keeps @ false, .. } = &mut change {
                let is_older = |id| self.made.get(&id).is_none_or(|&made| made < (generation, height));
                let records = self.authorized.get(&account).into_iter().flatten();
                let older = Vec::from_iter(records.map(|it| it.id).filter(|&id| is_older(id)));
                self.edit(account, |records| {
                    records.retain(|it| it.reserve || !older.contains(&it.id));
                    records.iter_mut().filter(|it| older.contains(&it.id)).for_each(Authorization::outlive_key);
                });
                *keeps = true;
            }
            match change {
                _ if Some((generation, height)) <= self.adopted => {}
                ControlChange::SetMandateKey { mandate, key } => _ = self.mandate_keys.insert((account, mandate), key),
                _ => self.edit(account, |records| drop(ledger::change_control(account, records, change))),
            }
        }
        for ((account, mandate), key) in std::mem::take(&mut self.mandate_keys) {
            let records = self.authorized.get_mut(&account).into_iter().flatten();
            records.filter(|it| it.id == mandate).for_each(|it| it.hand_on(key));
        }
    }

    fn edit(&mut self, account: Address, change: impl FnOnce(&mut Vec<Authorization>)) {
        let mut records = self.authorized.remove(&account).unwrap_or_default();
        change(&mut records);
        self.authorized.extend((!records.is_empty()).then_some((account, records)));
    }

    fn apply(&mut self, effective: Effective, sums: &Sums) {
        let (Signed::Operation(operation), settlement) = (&effective.signed, effective.settlements[0]) else { return };
        self.generation = settlement.generation;
        if !self.judge(operation, &effective) {
            self.misfits += 1;
            if self.is_of_payout(operation, &effective) {
                return self.undone.push(effective);
            }
            self.mend(operation, &effective);
        }
        self.note_change(operation, &settlement);
        sums.count(&effective);
        Written::by(&effective).into_iter().for_each(|it| self.keys.count(it));
        if let Some(terms) = operation.action.terms() {
            self.made.insert(settlement.id, (settlement.generation, settlement.position.height));
            if terms.payees.len() > 1 {
                self.payee_lists.insert(Authorization::bind(&terms.payees), terms.payees.clone());
            }
        }
    }

    /// By the ledger's own rule. Its shard has found that the money was there, and that any hold was overdue.
    fn judge(
        &mut self,
        operation: &AccountOperation,
        Effective { settlements, time, changed, .. }: &Effective,
    ) -> bool {
        // P11: only a card's new hold depends on the rules, and it shows which they were.
        let is_uncounted = |it: &Authorization| it.id == settlements[0].id && it.period == 0;
        let rules = if changed.iter().any(is_uncounted) { Rules::OPERATIONS } else { Rules::NEWEST };
        let clocks = Clocks { block: *time, elapsed: Time(u64::MAX) };
        let before = self.authorized.get(&operation.account).cloned().unwrap_or_default();
        let Ok(allowed) = ledger::judge((settlements[0].id, operation), Amount(u64::MAX), before, clocks, rules) else {
            return false;
        };
        allowed.closed.iter().for_each(|it| _ = self.made.remove(&it.id));
        self.edit(operation.account, |records| *records = allowed.records);
        true
    }

    /// P17: the total of a hold for any payee says which line is next. No total could stand for the lines after a lost
    /// debit without it, so those are undone, and paid anew.
    fn is_of_payout(&self, operation: &AccountOperation, effective: &Effective) -> bool {
        let Some(&Debit { authorization: Some(id), expected: Some(_), .. }) = operation.action.debit() else {
            return false;
        };
        let record = self.find(operation.account, id).or_else(|| effective.changed.iter().find(|it| it.id == id));
        record.is_some_and(|it| it.reserve && it.payees.is_none())
    }

    /// Applies an operation that follows a lost one, as if that had never been.
    fn mend(&mut self, operation: &AccountOperation, effective: &Effective) {
        let (account, own) = (operation.account, effective.settlements[0].id);
        let debt =
            |kind, amount, id| (id, Debt { payer: Some(account), authorization: Some(id), ..Debt::new(kind, amount) });
        let missing = |id| debt(DebtKind::AuthorizationLost, Amount::ZERO, id);
        let named = operation.authorization();
        let record = named.and_then(|id| self.find(account, id)).copied();
        match (operation.action.debit().zip(record), operation.action.terms()) {
            (Some((debit, record)), _) => {
                let action = Debit { expected: None, ..debit.clone() }.into();
                if self.judge(&AccountOperation { action, ..*operation }, effective) {
                    let lacking = debit.expected.and_then(|it| it.checked_sub(record.total));
                    let payee = if let [only] = &debit.legs[..] { record.payees.map(|_| only.payee) } else { None };
                    let (id, debt) = debt(DebtKind::DebitLost, lacking.unwrap_or_default(), record.id);
                    self.lost.insert(id, Debt { payee, ..debt });
                } else {
                    // Its total would lack this debit, and a job would make it again.
                    self.edit(account, |records| records.retain(|it| it.id != record.id));
                    self.lost.extend([missing(record.id)]);
                }
            }
            (_, Some(terms)) => {
                let action = Authorize { card: None, ..terms.clone() }.shifted(operation.action.shift_minutes());
                let signer = Control::of(account, self.authorized.get(&account).map_or(&[], Vec::as_slice)).key;
                let of_card = self.authorized.get(&account).into_iter().flatten().filter(|it| it.card == named);
                if of_card.count() < MAX_HOLDS_OF_A_CARD
                    && self.judge(&AccountOperation { action, signer, ..*operation }, effective)
                {
                    self.authorized.entry(account).or_default().last_mut().expect("it was just made").card = named;
                } else {
                    self.lost.extend([missing(own)]);
                }
                self.lost.extend(named.filter(|_| record.is_none()).map(missing));
            }
            _ if operation.action.control_change().is_some() => {
                let change = operation.action.control_change().expect("it has one");
                self.edit(account, |records| drop(ledger::change_control(account, records, change)));
            }
            // The key that has closed it may be that of a lost change.
            _ if record.is_some() => self.edit(account, |records| records.retain(|it| Some(it.id) != named)),
            _ => self.lost.extend(named.map(missing)),
        }
    }
}
