//! What the file of a transfer's receipt says.

use super::{AnyReceipt, strength_of};
use crate::ReadToken;
use protocol::{
    Address, Amount, Anchor, Committees, Epoch, Hash, Height, Invalid, NetworkId, Receipt, Rules, Settlement, ShardId,
    Time, TransferId, Verified, View, Zip215,
};
use serde::{Deserialize, Serialize};

/// What a receipt says, for people.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Summary {
    /// `paid`, `declined` or `expired`.
    pub outcome: String,
    pub id: TransferId,
    pub network: NetworkId,
    pub payer: Address,
    pub payee: Address,
    pub amount: Amount,
    pub reference: String,
    /// The payer's, after it. A file leaves a sealed one out (V1), so that it can be handed on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub balance: Option<Amount>,
    /// Of its block.
    pub time: Time,
    pub shard: ShardId,
    pub height: Height,
    pub index: u32,
    pub block: Hash,
    /// `fast` or `commit`.
    pub certificate: String,
    /// Of the certificate.
    pub epoch: Epoch,
    pub view: View,
}

impl Summary {
    pub fn of(receipt: &Receipt) -> Self {
        let Receipt { transfer, settlement, anchor, .. } = receipt;
        let certificate = &anchor.certified.certificate;
        Self {
            outcome: settlement.outcome.word().into(),
            id: settlement.id,
            network: transfer.network,
            payer: transfer.payer,
            payee: transfer.payee,
            amount: transfer.amount,
            reference: transfer.reference.as_str().into(),
            balance: settlement.balance.plain(),
            time: anchor.header().time,
            shard: settlement.position.shard,
            height: settlement.position.height,
            index: settlement.position.index,
            block: anchor.header().hash(),
            certificate: strength_of(anchor),
            epoch: certificate.statement.epoch,
            view: certificate.statement.view,
        }
    }
}

impl AnyReceipt for Receipt {
    type Summary = Summary;

    fn summary(&self) -> Summary {
        Summary::of(self)
    }

    fn origin(summary: &Self::Summary) -> (NetworkId, ShardId) {
        (summary.network, summary.shard)
    }

    fn network(&self) -> NetworkId {
        self.transfer.network
    }

    fn account(&self) -> Address {
        self.transfer.payer
    }

    fn anchor(&self) -> &Anchor {
        &self.anchor
    }

    fn rules(&self) -> Rules {
        self.settlement.rules()
    }

    fn verified(self, committees: &Committees) -> Result<Verified<Self>, Invalid> {
        self.verify(committees, &Zip215)
    }

    fn settled(receipt: &Verified<Self>) -> &Settlement {
        &receipt.settlement
    }

    fn add_to(receipt: &Verified<Self>, token: &mut ReadToken) {
        token.observe_receipt(receipt);
    }
}
