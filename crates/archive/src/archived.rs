//! A settlement with what it settled.

use crate::{Direction, Error};
use protocol::{
    AccountOperation, Address, Amount, Authorization, OperationId, Outcome, Reference, Settlement, Time, Transfer,
    TransferId, codec,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchivedTransfer {
    /// P14: a debit's leg is shown as a transfer, which nobody has signed as such.
    pub transfer: Transfer,
    pub settlement: Settlement,
    /// Of its block in the payer's shard.
    pub time: Time,
    /// None for a plain transfer.
    pub part_of: Option<Box<ArchivedOperation>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchivedOperation {
    pub id: OperationId,
    pub operation: AccountOperation,
    /// A paid debit has one for each of its paying legs. This is that of `leg`, by which it was found.
    pub settlement: Settlement,
    pub leg: u8,
    pub time: Time,
    /// The authorizations that it made, used or closed, as it left them, each with whether it is still open.
    pub changed: Vec<(Authorization, bool)>,
}

impl ArchivedOperation {
    /// That authorization right after it, and whether it is still open.
    pub fn left(&self, id: OperationId) -> Option<(Authorization, bool)> {
        self.changed.iter().copied().find(|(record, _)| record.id == id)
    }
}

/// One that moved no money has no amount. Anyone can have one denied, so only a success has a reference.
impl From<ArchivedOperation> for ArchivedTransfer {
    fn from(whole: ArchivedOperation) -> Self {
        let ArchivedOperation { ref operation, settlement, leg, time, .. } = whole;
        let &AccountOperation { network, account: payer, nonce, expiry, .. } = operation;
        let (payee, amount, reference) =
            match (settlement.outcome, operation.action.terms(), operation.paying_legs().nth(leg.into())) {
                (Outcome::Paid(_), _, Some(leg)) => (leg.payee, leg.amount, leg.reference.clone()),
                (Outcome::Done, Some(terms), _) => (payer, Amount::ZERO, terms.reference.clone()),
                _ => (payer, Amount::ZERO, Reference::default()),
            };
        let transfer = Transfer { network, payer, payee, amount, nonce, reference, expiry };
        Self { transfer, settlement, time, part_of: Some(Box::new(whole)) }
    }
}

impl ArchivedTransfer {
    /// Of the transfer or the operation that was signed.
    pub fn id(&self) -> TransferId {
        self.part_of.as_ref().map_or(self.settlement.id, |whole| whole.id)
    }

    /// Its number among the paying legs of its debit.
    pub fn leg(&self) -> Option<u8> {
        self.part_of.as_ref().map(|whole| whole.leg)
    }

    /// The account that it debits, or credits.
    pub fn party(&self, side: Direction) -> Address {
        if side == Direction::Debit { self.transfer.payer } else { self.transfer.payee }
    }

    /// What tells it from the other rows of its block.
    pub(crate) fn entry(&self) -> u64 {
        u64::from(self.leg().unwrap_or(0)) << 32 | u64::from(self.settlement.position.index)
    }

    /// The one under which it is listed.
    pub(crate) fn authorization(&self) -> Option<OperationId> {
        self.part_of
            .as_ref()
            .filter(|it| it.leg == 0 && self.settlement.outcome.is_success())?
            .operation
            .authorization()
    }

    /// All under which it is listed. A change of control names none, and may close many.
    pub(crate) fn authorizations(&self) -> impl Iterator<Item = OperationId> {
        let control = self.part_of.iter().filter(|it| it.operation.action.control_change().is_some());
        control.flat_map(|it| &it.changed).map(|(record, _)| record.id).chain(self.authorization())
    }

    /// Empty for a plain transfer.
    pub(crate) fn encoded_operation(&self) -> Vec<u8> {
        self.part_of.as_ref().map_or(Vec::new(), |it| codec::encode(&(it.leg, &it.operation, &it.changed)))
    }

    /// The reverse. The settlement is given the id that follows from the operation.
    pub(crate) fn decode_operation(bytes: &[u8], settlement: Settlement, time: Time) -> Result<Self, Error> {
        let (leg, operation, changed): (_, AccountOperation, _) = codec::decode(bytes)?;
        let id = operation.id();
        let settlement = Settlement { id: id.of_leg(leg), ..settlement };
        Ok(ArchivedOperation { id, operation, settlement, leg, time, changed }.into())
    }
}
