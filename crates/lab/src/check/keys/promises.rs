//! What callers are promised, over all shards and all rules: a key has one success while it is kept, a repeat names that
//! success, and a fare's refunds stay within it. I9: a hold's or a mandate's key may have a success beside another party's.

use super::asking::{old_refund_of, share_of, subject_of};
use super::sharing::{is_claim, keys_of, written_terms};
use super::{Place, day_of, start};
use protocol::{
    AccountAction, AccountOperation, Address, Day, EarlierRefunds, Row, RowSubject, Rules, Terms, Time, TransferId,
};
use std::collections::{BTreeMap, HashMap};

#[derive(Default)]
pub struct Promises {
    /// The latest day that any block has shown. Clocks that go back revive no key.
    today: Day,
    /// How often a key has had another success, after its last day.
    pub lapsed: usize,
    keys: BTreeMap<Place, Key>,
    /// I9: the successes of payments' keys, under any rules and in earlier networks.
    payments: BTreeMap<Place, Vec<Payment>>,
    /// By merchant, and the start of the fare's id.
    fares: HashMap<(Address, [u8; 16]), Refunds>,
}

struct Key {
    /// Its success, and whatever the owner has imported for it since.
    firsts: Vec<TransferId>,
    last_day: Day,
}

struct Payment {
    id: TransferId,
    /// The start of its key, which is all that a carried row has.
    signer: [u8; 8],
    terms: Terms,
    last_day: Day,
}

#[derive(Default)]
struct Refunds {
    sum: u128,
    /// None until a refund has shown the fare.
    share: Option<u128>,
    /// Those that old programs have sent.
    numbered: Option<EarlierRefunds>,
    /// The id of number 0.
    first_numbered: Option<TransferId>,
}

impl Promises {
    pub fn pass(&mut self, block_time: Time) {
        self.today = self.today.max(day_of(block_time));
    }

    /// I8: the network opens with it.
    pub fn carry(&mut self, row: &Row) {
        self.keys.insert(Place::of_row(row), Key { firsts: vec![row.first], last_day: row.last_day });
        if let RowSubject::Payment { terms, .. } = row.subject
            && !is_claim(row)
        {
            let payment = Payment { id: row.first, signer: row.signer, terms, last_day: row.last_day };
            self.payments.entry(Place::of_row(row)).or_default().push(payment);
        }
        if let RowSubject::Refund { fare, amount, .. } = row.subject {
            self.fares.entry((row.account, fare)).or_default().sum += u128::from(amount.0);
        }
    }

    /// What an honest archive lists of a fare's refunds by old programs.
    pub fn numbered_refunds(&self, merchant: Address, fare: TransferId) -> Option<EarlierRefunds> {
        self.fares.get(&(merchant, start(&fare.0)))?.numbered
    }

    /// It was paid or done, as `id`, under rules that heed what it asks for. `is_owed` if under another key's hold or mandate.
    pub fn succeed(
        &mut self,
        id: TransferId,
        operation: &AccountOperation,
        (time, rules): (Time, Rules),
        is_owed: bool,
    ) -> Result<(), String> {
        let (account, in_days) = (operation.account, |days| Day(day_of(time).0 + u32::from(days)));
        if let AccountAction::Import(import) = &operation.action {
            for it in &import.entries {
                let last_day = in_days(if let RowSubject::Refund { .. } = it.subject { 91 } else { it.days });
                let key = Key { firsts: Vec::new(), last_day };
                self.keys.entry(Place::of(account, it.subject)).or_insert(key).firsts.push(it.first);
            }
        }
        if let Some((fare, number, amount)) = old_refund_of(operation) {
            let refunds = self.fares.entry((account, start(&fare.0))).or_default();
            let sum = protocol::Amount(refunds.numbered.map_or(0, |it| it.sum.0) + amount.0);
            refunds.numbered = Some(EarlierRefunds { count: number + 1, sum });
            refunds.first_numbered.get_or_insert(id);
            return refunds.add(id, amount.0);
        }
        let Some((subject, days)) = subject_of(operation) else { return Ok(()) };
        let last_day = if let AccountAction::Refund(_) = operation.action { Day(u32::MAX) } else { in_days(days) };
        if let Some(terms) = written_terms(operation, time) {
            let payment = Payment { id, signer: start(&operation.signer.0), terms, last_day };
            if rules >= Rules::V9 {
                return self.pay(payment, operation, is_owed);
            }
            self.payments.entry(Place::of(account, subject)).or_default().push(payment);
        }
        if let Some(first) = self.keys.insert(Place::of(account, subject), Key { firsts: vec![id], last_day }) {
            if first.last_day >= self.today {
                return Err(format!("{id:?} succeeds under the key of {:?}, which is still kept", first.firsts[0]));
            }
            self.lapsed += 1;
        }
        let AccountAction::Refund(refund) = &operation.action else { return Ok(()) };
        let refunds = self.fares.entry((account, start(&refund.fare.id().0))).or_default();
        refunds.share = Some(share_of(&refund.fare, account));
        refunds.add(id, refund.debit.legs[0].amount.0)
    }

    fn pay(&mut self, new: Payment, operation: &AccountOperation, may_share: bool) -> Result<(), String> {
        let (places, today) = (places_of(operation), self.today);
        let mut paid = places.iter().filter_map(|it| self.payments.get(it)).flatten();
        let same = paid.find(|it| it.last_day >= today && (it.signer == new.signer || it.terms == new.terms));
        let held = places.iter().find_map(|it| self.keys.get(it).filter(|it| it.last_day >= today && !may_share));
        if let Some(first) = same.map(|it| it.id).or(held.map(|it| it.firsts[0])) {
            return Err(format!("{:?} succeeds under the key of {first:?}, which is still kept", new.id));
        }
        self.lapsed += usize::from(self.keys.get(&places[0]).is_some_and(|it| it.last_day < today));
        // A row is swept some time after its last day, so one that may share cannot be taken for the key's holder.
        if !may_share || !self.keys.contains_key(&places[0]) {
            self.keys.insert(places[0], Key { firsts: vec![new.id], last_day: new.last_day });
        }
        self.payments.entry(places[0]).or_default().push(new);
        Ok(())
    }

    /// It was denied as a repeat of `first`.
    pub fn repeat(&self, operation: &AccountOperation, first: TransferId) -> Result<(), String> {
        let (account, subject) = (operation.account, subject_of(operation).map(|(subject, _)| subject));
        let is_of_key = places_of(operation).into_iter().chain(subject.map(|it| Place::of(account, it))).any(|place| {
            self.keys.get(&place).is_some_and(|it| it.firsts.contains(&first))
                || self.payments.get(&place).is_some_and(|all| all.iter().any(|it| it.id == first))
        });
        let is_of_return = matches!(subject, Some(RowSubject::Refund { fare, key: [0, 0, 0, 0, 0, 0], .. })
            if self.fares.get(&(account, fare)).is_some_and(|it| it.first_numbered == Some(first)));
        let wrong =
            || format!("{:?} is called a repeat of {first:?}, which has not succeeded under its key", operation.id());
        if is_of_key || is_of_return { Ok(()) } else { Err(wrong()) }
    }
}

fn places_of(operation: &AccountOperation) -> Vec<Place> {
    let place = |key| Place::of(operation.account, RowSubject::Payment { key, terms: Terms([0; 16]) });
    keys_of(operation).into_iter().map(place).collect()
}

impl Refunds {
    fn add(&mut self, id: TransferId, amount: u64) -> Result<(), String> {
        self.sum += u128::from(amount);
        let exceeded = self.share.filter(|&share| self.sum > share);
        exceeded.map_or(Ok(()), |share| Err(format!("{id:?} brings the refunds of a fare of {share} to {}", self.sum)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::fixtures::{self, debit};
    use protocol::{Amount, Fare, Idempotency, IdempotencyKey, Pay, Refund, Serial};
    use std::time::Duration;

    const DAY: Duration = Duration::from_secs(86_400);

    fn address(number: u64) -> Address {
        Address(fixtures::wallet(number).public())
    }

    fn by(account: u64, nonce: [u8; 16], action: impl Into<AccountAction>) -> AccountOperation {
        let (account, action) = (address(account), action.into());
        AccountOperation {
            network: fixtures::NETWORK,
            account,
            signer: account.0,
            nonce,
            expiry: fixtures::START,
            action,
        }
    }

    fn keyed(nonce: u8) -> AccountOperation {
        let idempotency = Idempotency { days: 1, ..Idempotency::new(IdempotencyKey([7; 16])) };
        by(0, [nonce; 16], Pay { idempotency, all: false, debit: debit(None, &[(address(1), 100)]) })
    }

    fn succeeds(promises: &mut Promises, operation: &AccountOperation, time: Time) -> bool {
        promises.pass(time);
        promises.succeed(operation.id(), operation, (time, Rules::NEWEST), false).is_ok()
    }

    #[test]
    fn a_key_succeeds_again_only_after_its_last_day() {
        for (days, is_right) in [(0, false), (1, false), (2, true)] {
            let promises = &mut Promises::default();
            assert!(succeeds(promises, &keyed(0), fixtures::START));
            assert_eq!(succeeds(promises, &keyed(1), fixtures::START + DAY * days), is_right);
        }
    }

    #[test]
    fn only_another_signers_owed_debit_of_something_else_may_share_a_key_however_old_its_first_payment() {
        let (first, time) = (keyed(0), fixtures::START);
        let idempotency = first.action.idempotency().unwrap();
        let past = [Rules::V9, Rules::V8].map(Some).into_iter().chain([None]);
        let seconds = [(2, true, 7, true), (2, true, 100, false), (0, true, 7, false), (2, false, 7, false)];
        for (rules, (signer, is_owed, amount, is_right)) in past.flat_map(|rules| seconds.map(|it| (rules, it))) {
            let promises = &mut Promises::default();
            match rules {
                Some(rules) => promises.succeed(first.id(), &first, (time, rules), false).unwrap(),
                None => promises.carry(&Row {
                    account: first.account,
                    subject: subject_of(&first).unwrap().0,
                    first: first.id(),
                    signer: start(&first.signer.0),
                    sponsor: [0; 8],
                    last_day: day_of(time),
                    backing: protocol::Backing::Carried,
                }),
            }
            let debit = debit(Some(TransferId([1; 32])), &[(address(1), amount)]);
            let pay = Pay { idempotency, all: false, debit };
            let second = AccountOperation { signer: address(signer).0, ..by(0, [1; 16], pay) };
            let verdict = promises.succeed(second.id(), &second, (time, Rules::V9), is_owed);
            assert_eq!(verdict.is_ok(), is_right, "{rules:?} {signer} {is_owed} {amount}");
        }
    }

    #[test]
    fn a_repeat_must_name_the_success_of_its_key() {
        let promises = &mut Promises::default();
        assert!(promises.repeat(&keyed(1), keyed(0).id()).is_err());
        assert!(succeeds(promises, &keyed(0), fixtures::START));
        assert_eq!([0, 2].map(|first| promises.repeat(&keyed(1), keyed(first).id()).is_ok()), [true, false]);
    }

    #[test]
    fn a_tills_return_and_the_refunds_stay_within_the_fare_together() {
        let refund =
            |amount, key| Refund::new(Fare::Operation(keyed(0)), Amount(amount), IdempotencyKey([key; 16]), None);
        let number_0 = Serial { since: protocol::Hour::NEVER, number: 0, tag: [9; 6] }.nonce();
        let all = [by(1, number_0, refund(60, 0).debit), by(1, [0; 16], refund(40, 1)), by(1, [0; 16], refund(1, 2))];
        let promises = &mut Promises::default();
        assert_eq!(all.map(|it| succeeds(promises, &it, fixtures::START)), [true, true, false]);
    }
}
