//! C1 to C5, done again by hand from `docs/keys-and-control.md`, for the checker and the simulator.

use super::authorizations::first_of;
use super::keys::DEPOSITS_ID;
use protocol::Denial::{self, NotAuthorized, NotController};
use protocol::{Address, Amount, Authorization, ControlChange, Hash, PayerBalance, PublicKey, Rules, Time, TransferId};

pub const CONTROL_ID: TransferId = TransferId([0xfe; 32]);
/// C3: the `period` of a hold from before a new key.
pub const OUTLIVED: u64 = 2;
/// C5: the `card` of a mandate that another key has debited.
const REKEYED: TransferId = TransferId([0xfd; 32]);

/// C3: what a transfer shows whose key has been replaced.
pub const HIDDEN: PayerBalance = PayerBalance::Sealed { check: [0; 16], masked: [0; 8] };
/// C4: what a decline by a freeze shows.
pub const FROZEN: PayerBalance = PayerBalance::Sealed { check: [0; 16], masked: [1, 0, 0, 0, 0, 0, 0, 0] };

#[derive(Clone, Copy)]
pub struct Rights {
    account: Address,
    pub key: PublicKey,
    pub controller: Option<PublicKey>,
    pub is_frozen: bool,
}

impl Rights {
    pub fn of(account: Address, records: &[Authorization]) -> Self {
        let record = records.iter().find(|it| it.id == CONTROL_ID);
        Self {
            account,
            key: record.and_then(|it| it.card).map_or(account.0, |it| PublicKey(it.0)),
            controller: record.and_then(|it| it.payees).map(|it| PublicKey(it.0)),
            is_frozen: record.is_some_and(|it| it.used == Amount(1)),
        }
    }

    pub fn has_new_key(self) -> bool {
        self.key != self.account.0
    }

    /// C3, C4: what a transfer shows in place of the balance.
    pub fn mark(self, is_declined: bool) -> Option<PayerBalance> {
        if self.has_new_key() { Some(HIDDEN) } else { (self.is_frozen && is_declined).then_some(FROZEN) }
    }

    pub fn may_transfer(self) -> bool {
        !self.has_new_key() && !self.is_frozen
    }

    pub fn key_of(self, record: &Authorization) -> PublicKey {
        if Address(record.key) == self.account { self.key } else { record.key }
    }

    /// The account's records afterwards.
    pub fn change(
        self,
        signer: PublicKey,
        change: ControlChange,
        records: &[Authorization],
        rules: Rules,
    ) -> Result<Vec<Authorization>, Denial> {
        let (mut next, mut others) = (self, Vec::from_iter(records.iter().copied().filter(|it| it.id != CONTROL_ID)));
        let is_controller = self.controller == Some(signer);
        first_of([
            (!is_controller && signer != self.key, NotAuthorized),
            (!is_controller && self.controller.is_some(), NotController),
        ])?;
        match change {
            ControlChange::SetKey { key, keeps } => {
                next.key = key;
                others.retain(|it| keeps || it.reserve);
                let holds = others.iter_mut().filter(|it| !keeps && rules >= Rules::V9 && it.id != DEPOSITS_ID);
                holds.for_each(|it| it.period = OUTLIVED);
            }
            ControlChange::SetController(None) if self.is_frozen => return Err(NotController),
            ControlChange::SetController(controller) => next.controller = controller,
            ControlChange::SetFrozen(_) if !is_controller => return Err(NotController),
            ControlChange::SetFrozen(is_frozen) => next.is_frozen = is_frozen,
            ControlChange::SetMandateKey { mandate, key } => {
                let named = others.iter_mut().find(|it| it.id == mandate && !it.reserve && it.payees.is_some());
                let named = named.ok_or(NotAuthorized)?;
                named.card =
                    named.card.or((rules >= Rules::V9 && named.key != key && named.total.0 > 0).then_some(REKEYED));
                named.key = key;
            }
        }
        let record = Authorization {
            id: CONTROL_ID,
            key: PublicKey([0; 32]),
            payees: next.controller.map(|it| Hash(it.0)),
            limit: Amount::ZERO,
            period_s: 0,
            until: Time::NEVER,
            reserve: true,
            card: Some(TransferId(next.key.0)),
            total: Amount::ZERO,
            period: 0,
            used: Amount(next.is_frozen.into()),
        };
        Ok((next.has_new_key() || next.controller.is_some()).then_some(record).into_iter().chain(others).collect())
    }
}
