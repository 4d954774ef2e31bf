//! The ids of many transfers and operations, hashed side by side.

use protocol::{AccountOperation, Domain, Hash, OperationId, Transfer, TransferId};
use std::vec::IntoIter;

/// They must be asked for in the order in which they were given. The default hashes each as it is asked for.
#[derive(Default)]
pub(crate) struct Ids {
    transfers: IntoIter<Hash>,
    operations: IntoIter<Hash>,
}

impl Ids {
    pub fn of<'a>(
        transfers: impl Iterator<Item = &'a Transfer> + Clone,
        operations: impl Iterator<Item = &'a AccountOperation> + Clone,
    ) -> Self {
        Self {
            transfers: Hash::of_each(Domain::Transfer, transfers).into_iter(),
            operations: Hash::of_each(Domain::Operation, operations).into_iter(),
        }
    }

    pub fn of_transfer(&mut self, transfer: &Transfer) -> TransferId {
        self.transfers.next().map_or_else(|| transfer.id(), |hash| TransferId(hash.0))
    }

    pub fn of_operation(&mut self, operation: &AccountOperation) -> OperationId {
        self.operations.next().map_or_else(|| operation.id(), |hash| TransferId(hash.0))
    }
}
