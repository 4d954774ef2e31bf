//! M5: what ties an old receipt to its shard's true history. It needs no token.

use super::asking::{Queue, ask_archive};
use crate::Gateway;
use crate::extract::{Path, Patience, Query, Wait};
use crate::json::{Bytes, Number, Shard};
use crate::problem::{Kind, Problem};
use axum::Json;
use axum::extract::State;
use protocol::{Height, ShardId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use utoipa::{IntoParams, ToSchema};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Span {
    /// Of the block.
    #[param(value_type = Number)]
    height: u64,
    /// The last height of the history: the one in the shard's retirement notice, or one below a recent reading's.
    #[param(value_type = Number)]
    until: u64,
}

/// A Merkle proof of one block's hash, in the log of its shard's block hashes.
#[derive(Serialize, ToSchema)]
pub struct HistoryProof {
    bytes: Bytes,
}

/// Prove that a block is in a shard's history
///
/// Ask when a receipt is signed by keys that no longer sit. Anyone may hold those by now, so the receipt counts only if
/// this proof leads from its header to the root in the shard's retirement notice, or in a header by its present keys.
#[utoipa::path(get, path = "/v1/shards/{shard}/history-proof", tag = "archive",
    params(("shard" = Shard, Path), Span, Wait),
    responses(
        (status = 200, description = "The proof", body = HistoryProof),
        (status = 404, description = "`not-found`: that history has no such block"),
        (status = 409, description = "`gap`: the proof needs blocks that this archive never got"),
    ))]
pub async fn prove_block(
    State(gateway): State<Arc<Gateway>>,
    Path(Shard(shard)): Path<Shard>,
    Query(Span { height, until }): Query<Span>,
    Patience(patience): Patience,
) -> Result<Json<HistoryProof>, Problem> {
    let not_found = || Problem::new(Kind::NotFound, format!("shard {shard} has no block {height} up to {until}"));
    if shard == ShardId::GOVERNANCE {
        return Err(not_found());
    }
    let proof =
        ask_archive(&gateway, Queue::LookUps, patience, move |it| it.prove_block(shard, Height(height), Height(until)))
            .await?;
    Ok(Json(HistoryProof { bytes: Bytes::of(&proof.ok_or_else(not_found)?) }))
}
