//! The load of keys and refunds (I1 to I8): back offices, gates' tills and the programs of rules 7. There are few accounts and
//! few keys, so most of what they send meets something else, from another signer or another gate.

use super::cardholders::KEYS;
use super::mix::{ms, pick, span};
use super::past::{CARRIED_KEYS, past_fare};
use super::riders::{FAVOURITE, LIFETIMES, Wish};
use super::world::World;
use crate::check::authorizations::{available, paying_legs};
use crate::check::keys::{order_key, terms_of};
use protocol::fixtures::{card, debit};
use protocol::{
    AccountAction, AccountOperation, Address, Amount, Authorization, Authorize, AuthorizeOnce, ControlChange, Debit,
    EarlierRefunds, Fare, Hour, Idempotency, IdempotencyKey, Import, Imported, OperationId, Past, Pay, Refund,
    RowSubject, Rules, SecretKey, Serial, Transaction, TransferId,
};
use std::sync::Arc;
use std::time::Duration;

/// With balances of 10,000, 1,000,000, 300 and nothing.
const PAYERS: usize = 4;
/// Of 16 rows each. Some expire, and the rest are more than an account has free.
const IMPORTS_TO_FILL: u32 = 84;

impl World {
    pub fn tap_with_a_key(&mut self) {
        let riders = &self.riders.travelling;
        let rider = pick(&mut self.rng, &riders[..riders.len().min(PAYERS)]);
        let is_upgraded = self.rules_of(rider) >= Rules::V8;
        match self.rng.u8(..20) {
            0..12 if !is_upgraded => self.refund_as_of_old(),
            0 | 1 => self.refund_as_of_old(),
            2..8 => self.refund(),
            8 => self.import(rider),
            9 | 10 => self.hold_once(rider),
            11 | 12 if self.mix.has_cheats() => self.cheat(rider),
            _ => self.pay_once(rider),
        }
    }

    /// So that the account's later rows need deposits, and its moves take many batches.
    pub fn fill_with_rows(&mut self) {
        let days = pick(&mut self.rng, &[1, 1, 400]);
        for turn in 0..IMPORTS_TO_FILL {
            let entries = Vec::from_iter((0..16).map(|it| self.imported(FAVOURITE, 1000 + 16 * turn + it, days)));
            self.agenda.after(self.mix.one_way * turn / 8, move |world| {
                let owner = world.cast.accounts[FAVOURITE].0.clone();
                world.present(FAVOURITE, &owner, Import { entries, is_complete: false });
            });
        }
    }

    /// It may be refunded from now on.
    pub fn note_fare(&mut self, paid: &Transaction) {
        let is_refund = |it: &Fare| matches!(it, Fare::Operation(it) if it.nonce.starts_with(b"next:"));
        if let Some(fare) = Fare::of(paid).filter(|it| !is_refund(it)) {
            match self.riders.fares.len() {
                ..6 => self.riders.fares.push(fare),
                count if self.rng.u8(..8) == 0 => self.riders.fares[self.rng.usize(2..count)] = fare,
                _ => {}
            }
        }
    }

    fn rules_of(&self, rider: usize) -> Rules {
        self.checks.truth.books.rules(self.home(self.cast.address(rider)))
    }

    /// The owner, the key of one of its records, one that was, or a stranger.
    fn signer(&mut self, rider: usize) -> (SecretKey, Option<Authorization>) {
        let (books, account, rng) = (&self.checks.truth.books, self.cast.address(rider), &mut self.rng);
        let stage = if rng.u8(..6) == 0 { rng.usize(..60) } else { usize::MAX };
        let record = rng.choice(books.records(&account, stage)).copied().filter(|_| rng.u8(..3) > 0);
        match record.and_then(|record| KEYS.iter().find(|it| it.public() == record.key)) {
            _ if rng.u8(..16) == 0 => (KEYS[rng.usize(..KEYS.len())].clone(), record),
            Some(key) => (key.clone(), record),
            None => (self.owners_key(rider), None),
        }
    }

    fn idempotency(&mut self, number: u32) -> Idempotency {
        let days = pick(&mut self.rng, &[1, 1, 1, 1, 2, 7, 7, 400, 400, 400, 400, 400, 400, 400, 400, 401]);
        Idempotency { key: key_of(number), days, past: Past::None }
    }

    /// Mostly one of the last few, which may be under way. Now and then one of the first.
    fn key_number(&mut self) -> u32 {
        let newest = CARRIED_KEYS + (self.riders.errands_begun / 16) as u32;
        if self.rng.u8(..3) == 0 { self.rng.u32(..2 * CARRIED_KEYS) } else { self.rng.u32(newest - 1..=newest) }
    }

    /// What that key is meant for.
    fn invoice(&self, rider: usize, number: u32) -> Debit {
        if number < CARRIED_KEYS {
            return debit(None, &[(self.cast.address(1), 1 + u64::from(number))]);
        }
        let legs = self.bound_payees(rider).into_iter().zip([1 + number % 40, number % 3]);
        debit(None, &Vec::from_iter(legs.map(|(payee, amount)| (payee, amount.into()))))
    }

    fn pay_once(&mut self, rider: usize) {
        let (number, account) = (self.key_number(), self.cast.address(rider));
        let (mut idempotency, mut legs) = (self.idempotency(number), self.invoice(rider, number));
        let all = number % 8 == 5;
        if all {
            let (books, payee) = (&self.checks.truth.books, legs.legs[0].payee);
            let balance = books.holding(&account, self.home(account), protocol::Height(u64::MAX)).map(|it| it.1);
            let left = available(balance.unwrap_or_default(), books.records(&account, usize::MAX));
            // The favourite keeps its money, for its deposits.
            legs = debit(None, &[(payee, if rider == FAVOURITE { 50 } else { left.max(0) as u64 })]);
        } else if number % 4 == 2 && number >= CARRIED_KEYS {
            // The orders that riders send as transfers.
            legs = debit(None, &[(self.cast.address(self.rng.usize(..2)), self.rng.u64(1..=3))]);
            (idempotency.key, idempotency.past) = (order_key(&legs), pick(&mut self.rng, &[Past::Ask, Past::Checked]));
        } else if self.rng.u8(..8) == 0 {
            legs.legs[0].amount.0 += pick(&mut self.rng, &[1, 9_000]);
        }
        if self.mix.has_cheats() && !all && self.rng.u8(..4) == 0 {
            legs.legs.reverse();
            if self.rng.bool() {
                (idempotency.key, idempotency.past) = (order_key(&legs), Past::Checked);
            }
        }
        // Several machines at once.
        for _ in 0..pick(&mut self.rng, &[1, 1, 2, 3]) {
            let (key, record) = self.signer(rider);
            let close = record.is_some_and(|it| it.reserve) && self.rng.bool();
            let expected = record.map(|it| it.total).filter(|_| self.rng.u8(..4) == 0);
            let debit = Debit { authorization: record.map(|it| it.id), expected, close, ..legs.clone() };
            self.present_and_retry(rider, key, Pay { idempotency, all, debit }.into());
        }
    }

    /// I9: the owner uses a key just before the holder of one of its holds or mandates does.
    fn cheat(&mut self, rider: usize) {
        let records = self.checks.truth.books.records(&self.cast.address(rider), usize::MAX);
        let promises = records.iter().filter(|it| it.reserve || it.payees.is_some());
        let held =
            Vec::from_iter(promises.filter_map(|it| Some((*it, KEYS.iter().find(|key| key.public() == it.key)?))));
        let Some(&(record, key)) = self.rng.choice(&held) else { return };
        let number = 10_000 + self.rng.u32(..40);
        let (owner, idempotency) = (self.owners_key(rider), self.idempotency(number));
        let owed = self.invoice(rider, number);
        if !record.reserve && self.rng.u8(..3) == 0 {
            return self.cheat_by_another_key(rider, record.id, key, Pay { idempotency, all: false, debit: owed });
        }
        let trick: AccountAction = match self.rng.u8(..4) {
            0 => Pay { idempotency, all: false, debit: debit(None, &[(owed.legs[0].payee, 1)]) }.into(),
            1 => Pay { idempotency, all: false, debit: owed.clone() }.into(),
            _ => Import { entries: vec![self.imported(rider, number, 1)], is_complete: self.rng.bool() }.into(),
        };
        self.present(rider, &owner, trick);
        let debit = Debit { authorization: Some(record.id), close: record.reserve, ..owed };
        self.agenda.after(span(&mut self.rng, ms(5), ms(300)), move |world| {
            if world.now() <= world.riders.last_tap {
                world.present_and_retry(rider, key.clone(), Pay { idempotency, all: false, debit }.into());
            }
        });
    }

    /// C5: the rider lends its mandate another key, which pays 1 under the idempotency key of what the `office` is owed.
    fn cheat_by_another_key(&mut self, rider: usize, mandate: OperationId, office: &SecretKey, mut owed: Pay) {
        let (owner, lent) = (self.owners_key(rider), KEYS[self.rng.usize(..KEYS.len())].clone());
        owed.debit.authorization = Some(mandate);
        let mut trick = owed.clone();
        trick.debit.legs.iter_mut().for_each(|leg| leg.amount.0 = 1);
        let hand_to = |key: &SecretKey| ControlChange::SetMandateKey { mandate, key: key.public() }.into();
        let steps: [(SecretKey, AccountAction); 4] = [
            (owner.clone(), hand_to(&lent)),
            (lent, trick.into()),
            (owner, hand_to(office)),
            (office.clone(), owed.into()),
        ];
        for (step, (key, action)) in (0..).zip(steps) {
            self.agenda.after(ms(150) * step, move |world| {
                if world.now() <= world.riders.last_tap {
                    world.present_and_retry(rider, key, action);
                }
            });
        }
    }

    fn hold_once(&mut self, rider: usize) {
        let (number, (key, record)) = (self.key_number(), self.signer(rider));
        let (its_key, until) = (KEYS[self.rng.usize(..KEYS.len())].public(), self.riders_time() + ms(3_600_000));
        let (card_id, payees) = (record.map(|it| it.id), self.bound_payees(rider));
        let terms = Authorize { card: card_id, payees, until, reserve: number % 4 > 0, ..card(its_key, 60) };
        let past = pick(&mut self.rng, &[Past::None, Past::Ask]);
        let idempotency = Idempotency { past, ..self.idempotency(if number % 8 == 0 { number } else { !number }) };
        self.present_and_retry(rider, key, AuthorizeOnce { idempotency, terms }.into());
    }

    /// One that was paid, or one that is near its last day. With a merchant of it, and that merchant's share.
    fn fare_to_refund(&mut self) -> Option<(Fare, usize, u64)> {
        let fare = match self.rng.choice(&self.riders.fares).filter(|_| self.rng.u8(..3) > 0) {
            Some(fare) => fare.clone(),
            None => past_fare([0, 1, 2, 3].map(|it| self.cast.address(it)), self.cast.genesis.time, self.rng.u32(..8)),
        };
        let legs = match &fare {
            Fare::Transfer(it) => vec![(it.payee, it.amount)],
            Fare::Operation(it) => paying_legs(it),
        };
        let &(merchant, share) = self.rng.choice(&legs)?;
        Some((fare, (0..self.cast.accounts.len()).find(|&it| self.cast.address(it) == merchant)?, share.0))
    }

    fn refund(&mut self) {
        let Some((fare, merchant, share)) = self.fare_to_refund() else { return };
        for _ in 0..pick(&mut self.rng, &[1, 2, 4]) {
            let (number, (key, record)) = (self.rng.u32(..5), self.signer(merchant));
            let amount =
                [share, share / 2, share / 2, share / 3, 1][number as usize].max(1) + u64::from(self.rng.u8(..10) == 0);
            let its_key = if number == 0 { IdempotencyKey::UNUSED } else { key_of(number) };
            let mut refund = Refund::new(fare.clone(), Amount(amount), its_key, record.map(|it| it.id));
            // An archive that lists them, or hides them.
            let listed = self.checks.truth.books.promises.numbered_refunds(self.cast.address(merchant), fare.id());
            refund.earlier =
                pick(&mut self.rng, &[None, listed, listed, Some(EarlierRefunds { count: 0, sum: Amount::ZERO })]);
            // Only the fare's payer may be paid back.
            if self.rng.u8(..40) == 0 {
                refund.debit.legs[0].payee = Address(KEYS[0].public());
            }
            self.present_and_retry(merchant, key, refund.into());
        }
    }

    /// As a till or a back office of rules 7: under the next number, and within what its archive leaves.
    fn refund_as_of_old(&mut self) {
        let Some((fare, merchant, share)) = self.fare_to_refund() else { return };
        let is_fresh = fare.network() == self.cast.genesis.network;
        let listed = self.checks.truth.books.promises.numbered_refunds(self.cast.address(merchant), fare.id());
        let (count, sum) = listed.filter(|_| self.rng.u8(..3) > 0).map_or((0, 0), |it| (it.count, it.sum.0));
        if !is_fresh || sum >= share {
            return;
        }
        for _ in 0..pick(&mut self.rng, &[1, 1, 2]) {
            let ((key, record), now) = (self.signer(merchant), self.time());
            let amount = Amount((share - sum).div_ceil(pick(&mut self.rng, &[1, 2, 3])));
            let back = Refund::new(fare.clone(), amount, IdempotencyKey::UNUSED, record.map(|it| it.id)).debit;
            let is_probe = self.rng.u8(..8) == 0;
            let is_young = now.since(fare.expiry()) < Duration::from_secs(600);
            let since =
                if is_young || is_probe { Hour::NEVER } else { Hour::of(Serial::start_of_refunds(fare.expiry())) };
            let (number, tag) =
                (if is_probe { Serial::PROBE } else { count }, std::array::from_fn(|_| self.rng.u8(..)));
            let (nonce, expiry) = (Serial { since, number, tag }.nonce(), now + pick(&mut self.rng, &LIFETIMES));
            let (network, account) = (self.cast.genesis.network, self.cast.address(merchant));
            let operation =
                AccountOperation { network, account, signer: key.public(), nonce, expiry, action: back.into() };
            self.begin_errand(merchant, Wish::Submit(Arc::new(operation.sign(&key))));
        }
    }

    fn imported(&mut self, rider: usize, number: u32, days: u16) -> Imported {
        let subject = RowSubject::Payment { key: key_of(number), terms: terms_of(&self.invoice(rider, number)) };
        Imported { subject, first: TransferId(std::array::from_fn(|_| self.rng.u8(..))), days }
    }

    fn import(&mut self, rider: usize) {
        let mut entries = Vec::new();
        for _ in 0..self.rng.u8(..4) {
            let (number, days) = (self.key_number(), pick(&mut self.rng, &[1, 400]));
            entries.push(self.imported(rider, number, days));
        }
        let key = if self.rng.u8(..6) == 0 { KEYS[0].clone() } else { self.cast.accounts[rider].0.clone() };
        let is_complete = self.rng.bool();
        self.present(rider, &key, Import { entries, is_complete });
    }

    /// The same signer signs it anew later, whatever has become of the first and of its authorization.
    fn present_and_retry(&mut self, rider: usize, key: SecretKey, action: AccountAction) {
        self.present(rider, &key, action.clone());
        if self.rng.u8(..4) == 0 {
            self.agenda.after(span(&mut self.rng, ms(20), ms(6000)), move |world| {
                if world.now() <= world.riders.last_tap {
                    world.present(rider, &key, action);
                }
            });
        }
    }
}

pub fn key_of(number: u32) -> IdempotencyKey {
    IdempotencyKey(u128::from(number).wrapping_add(1).to_be_bytes())
}
