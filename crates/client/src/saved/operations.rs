//! What the file of an operation's receipt says.

use super::{AnyReceipt, strength_of};
use crate::ReadToken;
use protocol::{
    Address, Amount, Anchor, Authorize, Committees, Epoch, Hash, Height, Invalid, Leg, NetworkId, OperationId,
    OperationReceipt, Outcome, Rules, Settlement, ShardId, Time, Verified, View, Zip215,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperationSummary {
    /// `paid`, `done`, `declined`, `denied` or `expired`.
    pub outcome: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub denial: Option<String>,
    pub id: OperationId,
    pub network: NetworkId,
    pub account: Address,
    pub signer: Address,
    /// As [`AccountAction::word`](protocol::AccountAction::word).
    pub action: String,
    /// The one that it uses or closes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authorization: Option<OperationId>,
    /// Of a debit, without those of zero.
    pub legs: Vec<LegSummary>,
    /// Of the authorization that it makes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub terms: Option<TermsSummary>,
    /// Of the block that proves it, as are the next three.
    pub time: Time,
    pub shard: ShardId,
    pub height: Height,
    pub block: Hash,
    /// `fast` or `commit`.
    pub certificate: String,
    /// Of the certificate.
    pub epoch: Epoch,
    pub view: View,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LegSummary {
    pub payee: Address,
    pub amount: Amount,
    pub reference: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TermsSummary {
    /// `card`, `mandate` or `hold`.
    pub kind: String,
    pub key: Address,
    pub payees: Vec<Address>,
    pub limit: Amount,
    pub period_s: u32,
    /// None if it never lapses.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub until: Option<Time>,
    pub reference: String,
}

impl TermsSummary {
    fn of(terms: &Authorize) -> Self {
        Self {
            kind: terms.kind().word().into(),
            key: Address(terms.key),
            payees: terms.payees.clone(),
            limit: terms.limit,
            period_s: terms.period_s,
            until: Some(terms.until).filter(|&until| until != Time::NEVER),
            reference: terms.reference.as_str().into(),
        }
    }
}

impl OperationSummary {
    pub fn of(OperationReceipt { operation, settlements, anchor }: &OperationReceipt) -> Self {
        let (outcome, header) = (settlements.first().map(|(first, _)| first.outcome), anchor.header());
        let leg = |it: &Leg| LegSummary { payee: it.payee, amount: it.amount, reference: it.reference.as_str().into() };
        let statement = &anchor.certified.certificate.statement;
        Self {
            outcome: outcome.map_or("none", |it| it.word()).into(),
            denial: if let Some(Outcome::Denied(why)) = outcome { Some(why.word().into()) } else { None },
            id: operation.id(),
            network: operation.network,
            account: operation.account,
            signer: Address(operation.signer),
            action: operation.action.word().into(),
            authorization: operation.authorization(),
            legs: operation.paying_legs().map(leg).collect(),
            terms: operation.action.terms().map(TermsSummary::of),
            time: header.time,
            shard: header.shard,
            height: header.height,
            block: header.hash(),
            certificate: strength_of(anchor),
            epoch: statement.epoch,
            view: statement.view,
        }
    }
}

impl AnyReceipt for OperationReceipt {
    type Summary = OperationSummary;

    fn summary(&self) -> OperationSummary {
        OperationSummary::of(self)
    }

    /// Stored files may have one word for every change of control.
    fn is_summed_up_by(&self, said: &OperationSummary) -> bool {
        let mut proven = self.summary();
        if said.action == "control" && self.operation.action.control_change().is_some() {
            proven.action.clone_from(&said.action);
        }
        proven == *said
    }

    fn origin(summary: &Self::Summary) -> (NetworkId, ShardId) {
        (summary.network, summary.shard)
    }

    fn network(&self) -> NetworkId {
        self.operation.network
    }

    fn account(&self) -> Address {
        self.operation.account
    }

    fn anchor(&self) -> &Anchor {
        &self.anchor
    }

    fn rules(&self) -> Rules {
        self.operation.action.rules()
    }

    fn verified(self, committees: &Committees) -> Result<Verified<Self>, Invalid> {
        self.verify(committees, &Zip215)
    }

    fn settled(receipt: &Verified<Self>) -> &Settlement {
        receipt.settlement()
    }

    fn add_to(receipt: &Verified<Self>, token: &mut ReadToken) {
        token.observe_operation(receipt);
    }
}
