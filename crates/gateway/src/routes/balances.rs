//! Q1 to Q4, Q7: readings, which the gateway has verified and the caller can verify again.

use super::network::{read_shard, shard_problem};
use crate::Gateway;
use crate::extract::{Asked, Path, Patience, Seen, SeenHeader, Wait};
use crate::grant::Scope;
use crate::json::{Address, Authorization, Bytes, Control, Number, Reading, Shard};
use crate::problem::Problem;
use axum::Json;
use axum::extract::State;
use serde::Serialize;
use std::sync::Arc;
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub struct Balance {
    address: Address,
    /// In minor units. An account that does not exist has 0.
    balance: Number,
    /// What can be spent: the balance, less deposits and holds.
    available: Number,
    /// Absent if its address is its key, and it has no controller.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    control: Option<Control>,
    /// All that are open, oldest first.
    authorizations: Vec<Authorization>,
    /// With the scope `balance:all`, it has the account's proof, which shows up to 15 other accounts.
    reading: Reading,
    /// With any narrower scope, this stands for that proof.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    attestation: Option<Attestation>,
    /// The request's token, and this reading.
    read_token: String,
}

/// Five validators' signatures of the reading's block, the account, its balance, its authorizations and its owners.
#[derive(Serialize, ToSchema)]
struct Attestation {
    bytes: Bytes,
}

/// Read a balance, with its proof
///
/// It includes every transfer that the read token has seen, whichever shard paid it. Scope: the account's `balance`.
#[utoipa::path(get, path = "/v1/accounts/{address}/balance", tag = "read", security(("token" = [])),
    params(("address" = Address, Path), Wait, SeenHeader),
    responses(
        (status = 200, description = "Proven, and at most ten seconds old", body = Balance),
        (status = 504, description = "`unknown`: no validator gave a proof that covers the token, or fewer than five attested it"),
    ))]
pub async fn balance(
    Asked { gateway, caller, patience, mut token }: Asked,
    Path(address): Path<Address>,
) -> Result<Json<Balance>, Problem> {
    caller.require(Scope::Balance(Some(address.0)))?;
    let (amounts, records, reading, attestation) = if caller.may(Scope::Balance(None)) {
        let read = gateway.reader.balance(address.0, &mut token, patience).await?;
        ([read.balance(), read.available()], read.authorizations().to_vec(), read.reading, None)
    } else {
        let read = gateway.reader.attested_balance(address.0, &mut token, patience).await?;
        let (attestation, claim) = (Attestation { bytes: Bytes::of(&read.balance) }, &read.balance.claim);
        ([claim.balance, claim.available()], claim.authorizations.clone(), read.reading, Some(attestation))
    };
    let control = records.iter().find_map(protocol::Authorization::control).map(Control::from);
    let open = records.iter().filter(|it| !it.is_internal());
    let authorizations = open.map(|it| Authorization::new(it, reading.at.header.time)).collect();
    let ([balance, available], reading) = (amounts.map(|it| it.0.into()), (&reading).into());
    let read_token = gateway.token_text(token).await;
    Ok(Json(Balance { address, balance, available, control, authorizations, reading, attestation, read_token }))
}

#[derive(Serialize, ToSchema)]
pub struct ShardReading {
    reading: Reading,
    read_token: String,
}

/// Read how far a shard and its streams have come
///
/// A verifier needs this of an account's earlier shards, until its move has settled.
#[utoipa::path(get, path = "/v1/shards/{shard}/reading", tag = "read",
    params(("shard" = Shard, Path), Wait, SeenHeader),
    responses(
        (status = 200, description = "Proven, and at most ten seconds old", body = ShardReading),
        (status = 404, description = "`not-found`: the network has no such shard"),
        (status = 504, description = "`unknown`: no validator gave a proof that covers the token"),
    ))]
pub async fn reading(
    State(gateway): State<Arc<Gateway>>,
    Path(Shard(shard)): Path<Shard>,
    Patience(patience): Patience,
    Seen(mut token): Seen,
) -> Result<Json<ShardReading>, Problem> {
    let read = read_shard(&gateway.reader, shard, &mut token, patience).await.map_err(shard_problem)?;
    Ok(Json(ShardReading { reading: (&read.reading).into(), read_token: gateway.token_text(token).await }))
}
