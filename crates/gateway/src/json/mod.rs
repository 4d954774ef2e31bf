//! The ledger's things as JSON: readable fields for people, beside the canonical bytes that a verifier needs.

mod operations;

pub(crate) use operations::{Authorization, Control, OperationReceipt, SettledOperation};

use archive::calendar;
use axum::body::Body;
use axum::http::{HeaderValue, header::CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use base64::engine::{Engine, Simd, general_purpose::PAD};
use borsh::BorshSerialize;
use client::ReadToken;
use protocol::{Strength, Verified, codec};
use serde::{Deserialize, Serialize};
use std::sync::LazyLock;
use utoipa::ToSchema;

static BASE64: LazyLock<Simd> = LazyLock::new(|| Simd::standard(PAD));

const USUAL_RECEIPT_BYTES: usize = 2048;
const USUAL_SETTLED_BYTES: usize = 2560;

/// An unsigned 64-bit number, as text: JavaScript's numbers are exact only up to 2^53.
#[derive(Debug, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9]{1,20}$", example = "250")]
pub(crate) struct Number(u64);

impl From<u64> for Number {
    fn from(number: u64) -> Self {
        Self(number)
    }
}

impl Serialize for Number {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

/// The canonical encoding, in base64.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(pattern = "^[A-Za-z0-9+/]*={0,2}$")]
pub(crate) struct Bytes(pub String);

impl Bytes {
    pub fn of(value: &impl BorshSerialize) -> Self {
        let mut bytes = Vec::with_capacity(USUAL_RECEIPT_BYTES);
        value.serialize(&mut bytes).expect("encoding into memory cannot fail");
        Self(BASE64.encode(bytes))
    }

    pub fn decode<T: borsh::BorshDeserialize>(&self) -> Result<T, String> {
        let bytes = BASE64.decode(&self.0).map_err(|why| format!("not base64: {why}"))?;
        codec::decode(&bytes).map_err(|why| why.to_string())
    }
}

/// A block time: RFC 3339, in UTC, to the microsecond.
#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(format = DateTime)]
pub(crate) struct Time(String);

impl From<protocol::Time> for Time {
    fn from(time: protocol::Time) -> Self {
        Self(calendar::show(time))
    }
}

/// An account.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^toll1[02-9ac-hj-np-z]{58}$")]
pub(crate) struct Address(pub protocol::Address);

/// A ledger shard's number, or `gov`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^(gov|[0-9]{1,4})$", example = "0")]
pub(crate) struct Shard(pub protocol::ShardId);

/// The hash of a transfer without its signature.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
pub(crate) struct TransferId(pub protocol::TransferId);

/// `paid`, `declined` and `expired` are final, and have a receipt. So do `done` and `denied`, which only operations have.
/// `invalid` can never be paid. `unknown` may have been paid, or may yet be: send the same bytes again, and never sign anew.
/// Only a top-up ends as `repeated`: an earlier one has paid it under its idempotency key.
#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Outcome {
    Paid,
    Declined,
    Expired,
    Invalid,
    Unknown,
    Done,
    Denied,
    Repeated,
}

impl From<protocol::Outcome> for Outcome {
    fn from(outcome: protocol::Outcome) -> Self {
        match outcome {
            protocol::Outcome::Paid(_) => Self::Paid,
            protocol::Outcome::Declined => Self::Declined,
            protocol::Outcome::Expired => Self::Expired,
            protocol::Outcome::Done => Self::Done,
            protocol::Outcome::Denied(_) => Self::Denied,
        }
    }
}

/// A transfer that was executed.
#[derive(Debug, Serialize, ToSchema)]
pub(crate) struct Transfer {
    outcome: Outcome,
    id: TransferId,
    payer: Address,
    payee: Address,
    /// In minor units.
    amount: Number,
    reference: String,
    /// Of the block that proves it.
    time: Time,
    shard: Shard,
    height: Number,
    /// Its place in its block.
    index: u32,
    /// If it is a leg of a debit: its number among those that are not zero. `id` is then the operation's.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    leg: Option<u8>,
}

impl Transfer {
    pub fn new(transfer: &protocol::Transfer, settlement: &protocol::Settlement, time: protocol::Time) -> Self {
        Self {
            outcome: settlement.outcome.into(),
            id: TransferId(settlement.id),
            payer: Address(transfer.payer),
            payee: Address(transfer.payee),
            amount: transfer.amount.0.into(),
            reference: transfer.reference.as_str().into(),
            time: time.into(),
            shard: Shard(settlement.position.shard),
            height: settlement.position.height.0.into(),
            index: settlement.position.index,
            leg: None,
        }
    }
}

impl From<&archive::ArchivedTransfer> for Transfer {
    fn from(archived: &archive::ArchivedTransfer) -> Self {
        let plain = Self::new(&archived.transfer, &archived.settlement, archived.time);
        Self { id: TransferId(archived.id()), leg: archived.leg(), ..plain }
    }
}

/// The proof of an outcome. Only `bytes` can be verified; the rest is the gateway's word for what they say.
#[derive(Debug, Serialize, ToSchema)]
pub(crate) struct Receipt {
    /// Under rules 4 it shows the payer's balance, and a look-up then leaves it out unless the caller may see that.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    bytes: Option<Bytes>,
    #[serde(flatten)]
    transfer: Transfer,
    /// Why it was declined, unless for want of money: `frozen`, or `not-authorized` if the account has a new key.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    denial: Option<&'static str>,
    /// The payer's, after it. It is there for whoever shows the signature that was executed, and for the payer's `history`
    /// unless the transfer is sealed and moved no money.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    balance: Option<Number>,
    /// Of the committee that signed the certificate.
    epoch: Number,
    certificate: Certificate,
}

/// All 7 votes in one round, or at least 5 commits in two. Both are final.
#[derive(Debug, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Certificate {
    Fast,
    Commit,
}

impl From<&protocol::Certificate> for Certificate {
    fn from(certificate: &protocol::Certificate) -> Self {
        if certificate.strength() == Some(Strength::Fast) { Self::Fast } else { Self::Commit }
    }
}

/// The receipt of a transfer, or of an operation.
#[derive(Debug, Serialize, ToSchema)]
#[serde(untagged)]
pub(crate) enum Proof {
    Transfer(Receipt),
    Operation(OperationReceipt),
}

/// A final outcome.
#[derive(Debug, Serialize, ToSchema)]
pub(crate) struct Settled {
    pub outcome: Outcome,
    #[schema(value_type = Receipt)]
    pub receipt: Proof,
    /// The request's token, and this receipt.
    pub read_token: String,
}

impl Settled {
    /// M5: without the payer's `balance`, it holds no bytes that would show it.
    pub fn new(receipt: &Verified<protocol::Receipt>, balance: Option<protocol::Amount>, mut token: ReadToken) -> Self {
        token.observe_receipt(receipt);
        let protocol::Receipt { transfer, settlement, anchor, .. } = &**receipt;
        let certificate = &anchor.certified.certificate;
        let receipt = Receipt {
            bytes: (balance.is_some() || settlement.balance.plain().is_none()).then(|| Bytes::of(&**receipt)),
            transfer: Transfer::new(transfer, settlement, anchor.header().time),
            denial: settlement.denial().map(protocol::Denial::word),
            balance: balance.map(|balance| balance.0.into()),
            epoch: certificate.statement.epoch.0.into(),
            certificate: certificate.into(),
        };
        Self { outcome: settlement.outcome.into(), receipt: Proof::Transfer(receipt), read_token: token.to_string() }
    }
}

fn response(json: impl Into<Body>) -> Response {
    ([(CONTENT_TYPE, HeaderValue::from_static("application/json"))], json.into()).into_response()
}

/// A [`Settled`] without the readable fields of its receipt. Nothing in it needs an escape.
pub(crate) fn minimal(outcome: protocol::Outcome, Bytes(receipt): Bytes, token: &ReadToken) -> Response {
    let (outcome, token) = (outcome.word(), token.long_text(0));
    response(
        [r#"{"outcome":""#, outcome, r#"","receipt":{"bytes":""#, &receipt, r#""},"read_token":""#, &token, r#""}"#]
            .concat(),
    )
}

impl IntoResponse for Settled {
    /// As `axum::Json`, whose buffer would grow five times on the way.
    fn into_response(self) -> Response {
        let mut json = Vec::with_capacity(USUAL_SETTLED_BYTES);
        serde_json::to_writer(&mut json, &self).expect("it is JSON");
        response(json)
    }
}

/// A final header with the roots of its shard's state, and the proof of an account if one was asked for.
#[derive(Debug, Serialize, ToSchema)]
pub(crate) struct Reading {
    bytes: Bytes,
    shard: Shard,
    height: Number,
    epoch: Number,
    time: Time,
    directory_version: Number,
}

impl From<&Verified<protocol::Reading>> for Reading {
    fn from(reading: &Verified<protocol::Reading>) -> Self {
        let header = &reading.at.header;
        Self {
            bytes: Bytes::of(&**reading),
            shard: Shard(header.shard),
            height: header.height.0.into(),
            epoch: header.epoch.0.into(),
            time: header.time.into(),
            directory_version: header.directory_version.into(),
        }
    }
}
