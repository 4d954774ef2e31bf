//! The load of operations (P8 to P13): owners, cards, back offices and thieves. They go by the account's latest final
//! records, which whatever is under way may outdate.

use super::mix::{ms, pick, span};
use super::riders::{LIFETIMES, Wish};
use super::world::World;
use crate::check::control::CONTROL_ID;
use crate::check::keys::DEPOSITS_ID;
use protocol::AuthorizationKind::{Card, Hold, Mandate};
use protocol::fixtures::{card, debit};
use protocol::{
    AccountAction, AccountOperation, Address, Authorization, Authorize, Debit, MAX_LEGS, OperationId, Outcome,
    SecretKey, SignedOperation, Time,
};
use std::sync::{Arc, LazyLock};

/// Few accounts and few keys, so that they meet often.
const CARDHOLDERS: usize = 5;
pub static KEYS: LazyLock<[SecretKey; 3]> = LazyLock::new(|| [0, 1, 2].map(|it| SecretKey::derived("cardholder", it)));

impl World {
    pub fn tap_a_card(&mut self) {
        let riders = &self.riders.travelling;
        let rider = pick(&mut self.rng, &riders[..riders.len().min(CARDHOLDERS)]);
        self.use_account(rider);
    }

    fn use_account(&mut self, rider: usize) {
        let (owner, anyone) = (self.owners_key(rider), &KEYS[self.rng.usize(..KEYS.len())]);
        let records = self.checks.truth.books.records(&self.cast.address(rider), usize::MAX);
        let Some(&record) =
            self.rng.choice(records).filter(|it| self.rng.u8(..6) > 0 && ![DEPOSITS_ID, CONTROL_ID].contains(&it.id))
        else {
            let kind = pick(&mut self.rng, &[Card, Card, Card, Mandate, Hold]);
            let terms = self.terms(rider, kind, None);
            let is_shifted = self.mix.has_control && terms.period_s > 0 && self.rng.bool();
            // The day may begin within the run.
            let minute = (self.riders_time().0 / 60_000_000 + 1) % (24 * 60);
            return self.present(rider, &owner, terms.shifted(if is_shifted { minute as u16 } else { 0 }));
        };
        let its_key = &self.secret_of(rider, self.rights(rider).key_of(&record));
        let (fare, close) = (self.fare(rider, &record), AccountAction::Close(record.id));
        match (self.rng.u8(..12), record.kind()) {
            (0, _) => self.present(rider, anyone, fare),
            (1, _) => self.present(rider, &owner, Debit { legs: fare.legs, ..debit(None, &[]) }),
            (2, _) => self.present(rider, anyone, close),
            // Its key is stolen, and the thief races the owner.
            (3, _) => {
                (0..3).for_each(|_| self.present(rider, its_key, fare.clone()));
                self.present(rider, &owner, close);
                self.present(rider, its_key, fare);
            }
            (4, _) | (5..8, Card) => {
                let kind = pick(&mut self.rng, &[Hold, Hold, Hold, Hold, Hold, Mandate]);
                let terms = self.terms(rider, kind, Some(record.id));
                (0..pick(&mut self.rng, &[1, 1, 1, 1, 1, 9])).for_each(|_| self.present(rider, its_key, terms.clone()));
            }
            // Two machines of the back office capture at once.
            (5..8, _) => (0..2).for_each(|_| self.present(rider, its_key, fare.clone())),
            _ => self.present(rider, its_key, fare),
        }
    }

    fn terms(&mut self, rider: usize, kind: protocol::AuthorizationKind, by: Option<OperationId>) -> Authorize {
        let (payees, time, rng) = (self.bound_payees(rider), self.riders_time(), &mut self.rng);
        let key = KEYS[rng.usize(..KEYS.len())].public();
        if kind == Hold {
            let until = time + ms(pick(rng, &[300, 1500, 3_600_000, 3_600_000, 48 * 3_600_000 + 5]));
            return Authorize { card: by, payees, until, reserve: true, ..card(key, pick(rng, &[40, 400, 400])) };
        }
        let until = pick(rng, &[Time::NEVER, Time::NEVER, time + ms(60_000), time + ms(1000)]);
        let (limit, period_s) = (pick(rng, &[500, 5000, u64::MAX]), pick(rng, &[0, 1, 86_400]));
        let payees = if kind == Card { Vec::new() } else { payees };
        Authorize { card: by, payees, until, period_s, ..card(key, limit) }
    }

    pub fn bound_payees(&self, rider: usize) -> Vec<Address> {
        Vec::from([1, 5].map(|step| self.cast.address((rider + step) % self.cast.accounts.len())))
    }

    fn fare(&mut self, rider: usize, record: &Authorization) -> Debit {
        let (mut payees, rng) = (self.bound_payees(rider), &mut self.rng);
        if record.payees.is_none() || rng.u8(..10) == 0 {
            let count = pick(rng, &[1, 1, 2, MAX_LEGS]);
            payees = (0..count).map(|_| self.cast.address(rng.usize(..self.cast.accounts.len()))).collect();
        }
        let leg = |it| (it, if rng.u8(..12) == 0 { pick(rng, &[0, 0, 0, 9_000, u64::MAX]) } else { rng.u64(1..=100) });
        let legs = Vec::from_iter(payees.into_iter().map(leg));
        let (expected, close) =
            (rng.bool().then_some(record.total), rng.u8(..20) < if record.reserve { 10 } else { 1 });
        Debit { expected, close, ..debit(Some(record.id), &legs) }
    }

    pub fn present(&mut self, rider: usize, key: &SecretKey, action: impl Into<AccountAction>) {
        let (network, account) = (self.cast.genesis.network, self.cast.address(rider));
        let (nonce, expiry) = (self.rng.u128(..).to_le_bytes(), self.riders_time() + pick(&mut self.rng, &LIFETIMES));
        let mut signed =
            AccountOperation { network, account, signer: key.public(), nonce, expiry, action: action.into() }.sign(key);
        signed.signature.0[0] ^= u8::from(self.rng.u8(..60) == 0);
        self.begin_errand(rider, Wish::Submit(Arc::new(signed)));
    }

    /// A new record is soon used. Once one is closed, whatever made or used it is sent again.
    pub fn follow_operation(&mut self, rider: usize, signed: Arc<SignedOperation>, outcome: Outcome) {
        let action = &signed.operation.action;
        let (id, closes) = match (action.debit(), action) {
            _ if !outcome.is_success() => return,
            _ if action.terms().is_some() => (signed.operation.id(), false),
            (Some(Debit { authorization: Some(id), close, .. }), _) => (*id, *close),
            (_, AccountAction::Close(id)) => (*id, true),
            _ => return,
        };
        if closes {
            for earlier in self.riders.signed_under.remove(&id).unwrap_or_default().into_iter().take(3) {
                self.begin_later(rider, Wish::Submit(earlier), ms(4000));
            }
            return;
        }
        if !self.riders.signed_under.contains_key(&id) && self.riders.signed_under.len() < 20 {
            self.agenda.after(span(&mut self.rng, ms(20), ms(1000)), move |world| {
                if world.now() <= world.riders.last_tap {
                    world.use_account(rider);
                }
            });
        }
        self.riders.signed_under.entry(id).or_default().push(signed);
    }
}
