//! M9: the validators' word that a transfer or an operation never ran, or was paid.

use crate::Gateway;
use crate::access::Caller;
use crate::extract::{Path, Patience, Query, Seen, Wait};
use crate::grant::Scope;
use crate::json::{Address, Bytes, TransferId};
use crate::problem::Problem;
use crate::server::Request;
use archive::calendar;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::{Extension, Json};
use client::fresh;
use protocol::{AbsenceClaim, Transaction};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Instant;
use utoipa::{IntoParams, ToSchema};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Expiry {
    /// That of the transfer or the operation itself.
    #[param(format = DateTime)]
    expiry: String,
}

/// For the OpenAPI document.
#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code)]
struct OptionalToken {
    /// The `read_token` of the last answer. This answer's then has all that it has seen.
    #[param(rename = "Read-Token", nullable = false, pattern = "^(none|seen[12]\\.[A-Za-z0-9_-]+)$", example = "none")]
    token: Option<String>,
}

/// Five validators' signatures of the network, the account, the id and the expiry.
#[derive(Serialize, ToSchema)]
pub struct AttestedAbsence {
    bytes: Bytes,
    /// The request's token.
    read_token: String,
}

/// Prove that an account's transfer or operation was never executed, and never will be
///
/// Ask once its grace is over. Check that all four parts of the claim are those of what was signed. It needs no archive.
/// Scope: `pay`, or the account's `history`.
#[utoipa::path(get, path = "/v1/accounts/{address}/absences/{id}", tag = "pay", security(("token" = [])),
    params(("address" = Address, Path), ("id" = TransferId, Path), Expiry, Wait, OptionalToken),
    responses(
        (status = 200, description = "It is safe to sign anew", body = AttestedAbsence),
        (status = 504, description = "`unknown`: it may have run, or may yet, or fewer than five validators can tell"),
    ))]
pub async fn absence(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    Path((Address(account), TransferId(id))): Path<(Address, TransferId)>,
    Query(Expiry { expiry }): Query<Expiry>,
    Patience(patience): Patience,
    request: Extension<Request>,
) -> Result<Json<AttestedAbsence>, Problem> {
    if !caller.may(Scope::History(Some(account))) {
        caller.require(Scope::Pay)?;
    }
    let expiry = calendar::parse(&expiry).map_err(|why| Problem::malformed("expiry", why))?;
    let claim = AbsenceClaim { network: gateway.genesis.network, account, id, expiry };
    let Seen(token) = Seen::if_any(&request)?;
    let bytes = Bytes::of(&*gateway.reader.absence(claim, patience).await?);
    Ok(Json(AttestedAbsence { bytes, read_token: token.to_string() }))
}

/// As an absence, but signed as paid.
#[derive(Serialize, ToSchema)]
pub struct AttestedPayment {
    bytes: Bytes,
    /// The request's token, and this payment.
    read_token: String,
}

/// The `Signed-Bytes` header. Validators keep no payer with what they have forgotten, so only these show who paid.
#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code)]
struct SignedBytes {
    /// The `bytes` that were submitted: the signed transfer or operation, in base64.
    #[param(rename = "Signed-Bytes", value_type = String, pattern = "^[A-Za-z0-9+/]*={0,2}$")]
    bytes: Bytes,
}

/// Prove that an account's transfer or debit was paid, though its shard has forgotten the receipt
///
/// Check that all four parts of the claim are those of what was signed. It needs no archive. Scope: `pay`.
#[utoipa::path(get, path = "/v1/accounts/{address}/payments/{id}", tag = "pay", security(("token" = [])),
    params(("address" = Address, Path), ("id" = TransferId, Path), Expiry, SignedBytes, Wait, OptionalToken),
    responses(
        (status = 200, description = "It was paid", body = AttestedPayment),
        (status = 504, description = "`unknown`: it may not have been paid, or fewer than five validators can tell"),
    ))]
pub async fn attested_payment(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    Path((Address(account), TransferId(id))): Path<(Address, TransferId)>,
    Query(Expiry { expiry }): Query<Expiry>,
    Patience(patience): Patience,
    (headers, request): (HeaderMap, Extension<Request>),
) -> Result<Json<AttestedPayment>, Problem> {
    const UNMATCHED: &str = "send the signed transfer or operation of this network, account, id and expiry, in base64";
    caller.require(Scope::Pay)?;
    let expiry = calendar::parse(&expiry).map_err(|why| Problem::malformed("expiry", why))?;
    let claim = AbsenceClaim { network: gateway.genesis.network, account, id, expiry };
    let bytes = Bytes(headers.get("signed-bytes").and_then(|it| it.to_str().ok()).unwrap_or_default().into());
    let kinds = [bytes.decode().map(Transaction::Transfer), bytes.decode().map(Transaction::Operation)];
    let signed = kinds.into_iter().flatten().find(|it| AbsenceClaim::of(it) == claim);
    let signed = signed.ok_or_else(|| Problem::malformed("Signed-Bytes", UNMATCHED))?;
    let (Seen(mut token), began) = (Seen::if_any(&request)?, Instant::now());
    let bytes = Bytes::of(&*gateway.reader.attested_payment(&signed, patience).await?);
    gateway.reader.observe_attested(&signed, &mut token, fresh::time_left(began, patience)).await?;
    Ok(Json(AttestedPayment { bytes, read_token: gateway.token_text(token).await }))
}
