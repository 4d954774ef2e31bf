//! P19: operations and authorizations as JSON.

use super::{Address, Bytes, Certificate, Number, Outcome, Proof, Settled, Shard, Time, TransferId};
use client::ReadToken;
use protocol::{Denial, Verified};
use serde::Serialize;
use utoipa::ToSchema;

/// The proof of what became of an operation. Only `bytes` can be verified; the rest is the gateway's word for what they say.
#[derive(Debug, Serialize, ToSchema)]
pub(crate) struct OperationReceipt {
    pub(super) bytes: Bytes,
    outcome: Outcome,
    /// Why it was denied, such as `over-limit`; or `frozen`, if it was declined for that.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    denial: Option<&'static str>,
    /// If the denial is `repeated`, what has succeeded under its idempotency key. One from before rules 8 is not named.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    first: Option<TransferId>,
    /// If the denial is `exceeds-fare`, the sum of the fare's refunds so far.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    refunded: Option<Number>,
    /// An authorization has the id of the operation that made it.
    id: TransferId,
    account: Address,
    #[schema(pattern = "^(authorize|debit|close|import|set-key|set-controller|freeze|unfreeze|set-mandate-key)$")]
    action: &'static str,
    /// The account's, after it. Only `paid` and `declined` have it, and only if the owner or a card signed.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    balance: Option<Number>,
    /// Of the block that proves it.
    time: Time,
    shard: Shard,
    height: Number,
    epoch: Number,
    certificate: Certificate,
}

/// An operation's final outcome.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it describes a `Settled` in the OpenAPI document")]
pub(crate) struct SettledOperation {
    outcome: Outcome,
    receipt: OperationReceipt,
    /// The request's token, and this receipt.
    read_token: String,
}

impl Settled {
    pub fn of_operation(
        receipt: &Verified<protocol::OperationReceipt>,
        balance: Option<protocol::Amount>,
        mut token: ReadToken,
    ) -> Self {
        token.observe_operation(receipt);
        let (settlement, certificate) = (receipt.settlement(), &receipt.anchor.certified.certificate);
        let outcome = settlement.outcome.into();
        let denial = settlement.denial();
        let receipt = OperationReceipt {
            bytes: Bytes::of(&**receipt),
            outcome,
            denial: denial.map(Denial::word),
            first: settlement.first().map(TransferId),
            refunded: if let Some(Denial::ExceedsFare(sum)) = denial { Some(sum.0.into()) } else { None },
            id: TransferId(settlement.id),
            account: Address(receipt.operation.account),
            action: receipt.operation.action.word(),
            balance: balance.map(|balance| balance.0.into()),
            time: receipt.anchor.header().time.into(),
            shard: Shard(settlement.position.shard),
            height: settlement.position.height.0.into(),
            epoch: certificate.statement.epoch.0.into(),
            certificate: certificate.into(),
        };
        Self { outcome, receipt: Proof::Operation(receipt), read_token: token.to_string() }
    }
}

/// An open card, mandate or hold. The reading's or the attestation's `bytes` prove it.
#[derive(Serialize, ToSchema)]
pub(crate) struct Authorization {
    id: TransferId,
    #[schema(pattern = "^(card|mandate|hold)$")]
    kind: &'static str,
    /// The key that may debit, written as an address.
    key: Address,
    /// For each period, or for its whole life if `period_s` is 0.
    limit: Number,
    period_s: u32,
    /// By how much its periods begin later than those that are counted from 1970 in UTC.
    shift_minutes: u16,
    /// What was left of the limit at the time of the reading.
    remaining: Number,
    /// All that was ever debited under it.
    total: Number,
    until: Time,
    /// The card that made this hold, unless the owner did.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    card: Option<TransferId>,
}

impl Authorization {
    pub fn new(record: &protocol::Authorization, now: protocol::Time) -> Self {
        Self {
            id: TransferId(record.id),
            kind: record.kind().word(),
            key: Address(protocol::Address(record.key)),
            limit: record.limit.0.into(),
            period_s: record.period_s,
            shift_minutes: record.shift_minutes(),
            remaining: record.remaining(now).0.into(),
            total: record.total.0.into(),
            until: record.until.into(),
            card: record.maker().map(TransferId),
        }
    }
}

/// Who signs for an account, and who may freeze it. Keys are written as addresses.
#[derive(Serialize, ToSchema)]
pub(crate) struct Control {
    key: Address,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    controller: Option<Address>,
    frozen: bool,
}

impl From<protocol::Control> for Control {
    fn from(control: protocol::Control) -> Self {
        let written = |key| Address(protocol::Address(key));
        Self { key: written(control.key), controller: control.controller.map(written), frozen: control.is_frozen }
    }
}
