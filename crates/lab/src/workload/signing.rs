//! What each row of a trace signs. It follows from the trace alone, so a row can be signed at any time, and again.

use super::{Account, Op, Workload};
use fleet::DerivedCard;
use protocol::fixtures::{card, debit};
use protocol::{
    AccountAction, AccountOperation, Address, Authorize, DEFAULT_LIFETIME, Debit, Fare, Idempotency, IdempotencyKey,
    NetworkId, OperationId, Pay, Refund, SecretKey, SignedOperation, Time, Transfer, TransferId,
};
use std::time::Duration;

const LONGEST_JOURNEY: Duration = Duration::from_secs(3 * 3600);

pub struct Signing<'a, F> {
    pub workload: &'a Workload,
    pub network: NetworkId,
    /// Keeps this run's transfers apart from any other's.
    pub salt: u64,
    /// Of the load. A row expires the usual time after its tap.
    pub start: Time,
    pub address: F,
}

impl<F: Fn(Account) -> Address> Signing<'_, F> {
    /// That of a `pay`, given the address of its client.
    pub fn transfer(&self, number: u32, payer: Address) -> Transfer {
        let (row, (nonce, expiry)) = (&self.workload.rows[number as usize], self.nonce_and_expiry(number));
        let (payee, reference) = ((self.address)(row.to), Default::default());
        Transfer { network: self.network, payer, payee, amount: row.amount, nonce, reference, expiry }
    }

    pub fn operation(&self, number: u32) -> SignedOperation {
        let (row, (nonce, expiry)) = (&self.workload.rows[number as usize], self.nonce_and_expiry(number));
        let (account, payee, amount) = ((self.address)(row.from), (self.address)(row.to), row.amount.0);
        let sign = |key: SecretKey, account, action| {
            AccountOperation { network: self.network, account, signer: key.public(), nonce, expiry, action }.sign(&key)
        };
        let keyed = |order, card| {
            let idempotency = Idempotency::new(IdempotencyKey(self.nonce_and_expiry(order).0));
            Pay { idempotency, all: false, debit: debit(card, &[(payee, amount)]) }.into()
        };
        match (row.op, self.workload.makers.get(&number)) {
            (Op::Order, _) if !self.workload.population.cards => {
                return sign(row.from.key(), account, keyed(number, None));
            }
            (Op::Reorder, Some(&order)) => return sign(row.from.key(), account, keyed(order, None)),
            (Op::Refund, Some(&fare)) => {
                let key = IdempotencyKey(u128::from(amount).to_be_bytes());
                return sign(row.to.key(), payee, Refund::new(self.fare(fare, account), row.amount, key, None).into());
            }
            _ => {}
        }
        let (id, its_key) = self.authorization(number, account);
        let action = match row.op {
            Op::Debit => debit(Some(id), &[(payee, amount)]).into(),
            Op::Split => {
                let partner = (self.address)(self.workload.population.after(row.to));
                debit(Some(id), &[(payee, amount - amount / 3), (partner, amount / 3)]).into()
            }
            Op::Hold => {
                let until = expiry + LONGEST_JOURNEY;
                Authorize { card: Some(id), payees: vec![payee], until, reserve: true, ..card(payee.0, amount) }.into()
            }
            Op::Capture => Debit { close: true, ..debit(Some(id), &[(payee, amount)]) }.into(),
            Op::Order => keyed(number, Some(id)),
            Op::Close => AccountAction::Close(id),
            Op::Issue => {
                let terms = card(issued_key(number).public(), DerivedCard::LIMIT.0);
                Authorize { period_s: DerivedCard::PERIOD_S, ..terms }.into()
            }
            Op::Pay | Op::Resend | Op::Read | Op::Reorder | Op::Refund => unreachable!("no card signs row {number}"),
        };
        let key = if matches!(row.op, Op::Close | Op::Issue) { row.from.key() } else { its_key };
        sign(key, account, action)
    }

    fn fare(&self, number: u32, payer: Address) -> Fare {
        match self.workload.rows[number as usize].op {
            Op::Pay => Fare::Transfer(self.transfer(number, payer)),
            _ => Fare::Operation(self.operation(number).operation),
        }
    }

    /// The one that a row uses or closes, with its key. A hold's key is its payee's own.
    fn authorization(&self, number: u32, account: Address) -> (OperationId, SecretKey) {
        let Some(&maker) = self.workload.makers.get(&number) else {
            let key = DerivedCard(account).key();
            return (TransferId(key.public().0), key);
        };
        let made = &self.workload.rows[maker as usize];
        (self.operation(maker).operation.id(), if made.op == Op::Hold { made.to.key() } else { issued_key(maker) })
    }

    fn nonce_and_expiry(&self, number: u32) -> ([u8; 16], Time) {
        let tap = self.start + Duration::from_micros(self.workload.rows[number as usize].at_us);
        ((u128::from(self.salt) << 64 | u128::from(number)).to_le_bytes(), tap + DEFAULT_LIFETIME)
    }
}

fn issued_key(row: u32) -> SecretKey {
    SecretKey::derived("issued card", row.into())
}
