//! What the console shows. Scope: `operate`.

use crate::Gateway;
use crate::access::Caller;
use crate::grant::Scope;
use crate::problem::{Kind, Problem};
use crate::survey::{Audit, Overview};
use axum::Json;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use std::sync::Arc;

/// See every shard and seat, the rate and the waits, and governance's decisions
///
/// From the first request on, the gateway asks every validator once a second, until nobody has looked for ten minutes.
/// Scope: `operate`.
#[utoipa::path(get, path = "/v1/overview", tag = "operate", security(("token" = [])),
    responses(
        (status = 200, description = "About a second old", body = Overview),
        (status = 504, description = "`unknown`: the gateway is short of threads or files"),
    ))]
pub async fn overview(State(gateway): State<Arc<Gateway>>, caller: Caller) -> Result<impl IntoResponse, Problem> {
    caller.require(Scope::Operate)?;
    Ok(([(header::CONTENT_TYPE, "application/json")], gateway.survey.overview().await.map_err(no_room)?))
}

/// See how far the audit has come, and what the last one found
///
/// Scope: `operate`.
#[utoipa::path(get, path = "/v1/audit", tag = "operate", security(("token" = [])),
    responses((status = 200, description = "Of this gateway's audits since it started", body = Audit)))]
pub async fn audit(State(gateway): State<Arc<Gateway>>, caller: Caller) -> Result<Json<Audit>, Problem> {
    caller.require(Scope::Operate)?;
    Ok(Json(gateway.audits.state().clone()))
}

/// Start an audit, unless one is under way
///
/// It is that of `ridgeline audit`, and takes as much memory. Scope: `operate`.
#[utoipa::path(post, path = "/v1/audit", tag = "operate", security(("token" = [])),
    responses(
        (status = 202, description = "It is under way", body = Audit),
        (status = 504, description = "`unknown`: the gateway is short of threads"),
    ))]
pub async fn start_audit(State(gateway): State<Arc<Gateway>>, caller: Caller) -> Result<impl IntoResponse, Problem> {
    caller.require(Scope::Operate)?;
    gateway.audits.start().map_err(no_room)?;
    Ok((StatusCode::ACCEPTED, Json(gateway.audits.state().clone())))
}

fn no_room(error: std::io::Error) -> Problem {
    Problem::new(Kind::Unknown, format!("the gateway cannot start a thread for this: {error}"))
}
