//! P8, P10: the proof of what became of an operation.

use crate::codec::read_at_most;
use crate::error::require;
use crate::merkle::Proof;
use crate::{AccountOperation, Anchor, Committees, Invalid, MAX_LEGS, Outcome, Record, Settlement, Verified, Verifier};
use borsh::{BorshDeserialize, BorshSerialize};

/// As a [`Receipt`](crate::Receipt) is for a transfer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OperationReceipt {
    pub operation: AccountOperation,
    /// One for each paying leg of a paid debit, and otherwise one. Each has its place among the anchored block's records.
    #[borsh(deserialize_with = "read_at_most::<MAX_LEGS, _>")]
    pub settlements: Vec<(Settlement, Proof)>,
    pub anchor: Anchor,
}

impl AccountOperation {
    /// How many settlements it has, if the first has this outcome.
    pub fn settlements(&self, outcome: Outcome) -> usize {
        if let Outcome::Paid(_) = outcome { self.weight() } else { 1 }
    }
}

impl OperationReceipt {
    pub fn verify(self, committees: &Committees, verifier: &dyn Verifier) -> Result<Verified<Self>, Invalid> {
        let anchor = self.anchor.verify(committees, verifier)?;
        Self::under(&anchor, self.operation, self.settlements)
    }

    /// Verifies one more receipt under an anchor that a whole block's receipts share.
    pub fn under(
        anchor: &Verified<Anchor>,
        operation: AccountOperation,
        settlements: Vec<(Settlement, Proof)>,
    ) -> Result<Verified<Self>, Invalid> {
        let (id, due) = (operation.id(), settlements.first().map(|(first, _)| operation.settlements(first.outcome)));
        require(due == Some(settlements.len()) && settlements.len() <= MAX_LEGS, Invalid::WrongSubject)?;
        require((0..).zip(&settlements).all(|(leg, (it, _))| it.id == id.of_leg(leg)), Invalid::WrongSubject)?;
        for (settlement, proof) in &settlements {
            proof.verify(&[Record::Settlement(*settlement).hash()], &anchor.header().records)?;
        }
        Ok(Verified(Self { operation, settlements, anchor: anchor.0.clone() }))
    }
}

impl Verified<OperationReceipt> {
    /// The first, which has the operation's id. Any others differ only in their ids and routes.
    pub fn settlement(&self) -> &Settlement {
        &self.settlements[0].0
    }
}
