//! The one route of `ridgeline refund-service`: a gate reports a fare that had no ride.

use crate::Gateway;
use crate::access::Caller;
use crate::extract::json_in;
use crate::grant::{Grant, Scope};
use crate::json::{Bytes, Number, TransferId};
use crate::problem::{Kind, Problem};
use crate::server::Request;
use axum::extract::State;
use axum::{Extension, Json};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use client::Unknown;
use client::gate::{Charge, Report, Setback, Settled, decode};
use futures_util::future::BoxFuture;
use monitor::Sheet;
use protocol::{Address, Amount};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::sync::Semaphore;
use utoipa::ToSchema;

/// After an outage every gate reports at once. Those beyond this are told to come again.
const MAX_AT_ONCE: usize = 1024;
const OUTCOMES: [&str; 5] = ["refunded", "released", "unpaid", "unknown", "stuck"];

type Settle = dyn Fn(Report, String) -> BoxFuture<'static, Result<Settled, Setback>> + Send + Sync;

/// Whoever settles a merchant's unused fares. The key stays inside it.
pub struct Refunds {
    merchant: Address,
    settle: Box<Settle>,
    room: Semaphore,
    /// By [`OUTCOMES`].
    counts: [AtomicU64; OUTCOMES.len()],
}

impl Refunds {
    /// `settle` is given a report, whose proofs it must verify, and the name of its sender's token or credential.
    pub fn new<F>(merchant: Address, settle: impl Fn(Report, String) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<Settled, Setback>> + Send + 'static,
    {
        let settle: Box<Settle> = Box::new(move |report, reporter| Box::pin(settle(report, reporter)));
        Self { merchant, settle, room: Semaphore::new(MAX_AT_ONCE), counts: Default::default() }
    }

    /// Given all the scopes that callers may have. If they report only for other merchants, it was started for the wrong one.
    pub(crate) fn check_reporters(&self, scopes: Vec<Scope>) -> Result<(), String> {
        let (merchant, all) = (self.merchant, Grant::of(scopes));
        match all.scopes.iter().find(|it| matches!(it, Scope::Refund(_))) {
            Some(other) if !all.has(Scope::Refund(Some(merchant))) => Err(format!(
                "it refunds for {merchant}, and its gates have only scopes such as {other}. If --till is a card's key, \
                 add --account and --under"
            )),
            _ => Ok(()),
        }
    }

    pub(crate) fn metrics(&self, sheet: &mut Sheet) {
        let counts = OUTCOMES.into_iter().zip(self.counts.iter().map(|count| count.load(Relaxed)));
        sheet.counters("ridgeline_refund_service_reports_total", "Reports of unused fares", "outcome", counts);
    }

    async fn carry_out(&self, report: Report, reporter: String) -> Result<SettledFare, Problem> {
        let id = report.fare.id();
        let _place = self.room.try_acquire().map_err(|_| Unknown::Overloaded)?;
        match (self.settle)(report, reporter.clone()).await {
            Ok(Settled { outcome, amount }) => {
                self.count(match outcome {
                    Charge::Refunded => "refunded",
                    Charge::Released => "released",
                    _ => "unpaid",
                });
                tracing::info!("{reporter} reports the fare {id} as unused: {outcome}, and {} paid back", amount.0);
                Ok(SettledFare { fare: TransferId(id), outcome, amount: amount.0.into() })
            }
            Err(why) if why.is_lasting() => {
                self.count("stuck");
                tracing::warn!("the fare {id} had no ride, and {why}");
                Err(Problem::new(Kind::Denied, why))
            }
            Err(why) => {
                self.count("unknown");
                if let Setback::Signer(_) = why {
                    tracing::warn!("the fare {id} had no ride, and {why}");
                    return Err(Problem::new(
                        Kind::Unknown,
                        "its refund is not signed yet. The service's log says why",
                    ));
                }
                Err(Problem::new(Kind::Unknown, why))
            }
        }
    }

    fn count(&self, word: &str) {
        self.counts[OUTCOMES.iter().position(|&it| it == word).expect("it is listed")].fetch_add(1, Relaxed);
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UnusedFare {
    /// The signed transfer, debit or hold, as it was submitted.
    bytes: Bytes,
    /// How much of it had no ride, unless that is all of it.
    #[schema(pattern = "^[0-9]+$")]
    amount: Option<String>,
    /// The file of its receipt. Without a proof, the service asks the validators and its archive.
    #[schema(value_type = Option<Object>)]
    receipt: Option<serde_json::Value>,
    /// The validators' word that it was paid.
    attested: Option<Bytes>,
}

#[derive(Serialize, ToSchema)]
pub struct SettledFare {
    fare: TransferId,
    /// `refunded` or `released`; or, if it was never paid, `declined`, `denied`, `expired` or `never-executed`.
    #[schema(value_type = String)]
    outcome: Charge,
    /// What this request has paid back. It is zero if an earlier one did.
    amount: Number,
}

/// Report a fare that had no ride, to have it refunded
///
/// Only `ridgeline refund-service` serves this. Send it again, until the answer is 200. Scope: the merchant's `refund`, without `pay`.
#[utoipa::path(post, path = "/v1/unused-fares", tag = "pay", security(("token" = [])), request_body = UnusedFare,
    responses(
        (status = 200, description = "It has cost its rider nothing", body = SettledFare),
        (status = 402, description = "`denied`: the merchant's operator must act on the `detail`"),
        (status = 404, description = "`no-such-route`: this is a gateway, and no refund service"),
        (status = 504, description = "`unknown`: nothing is proven yet"),
    ))]
pub async fn report(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    Extension(request): Extension<Request>,
) -> Result<Json<SettledFare>, Problem> {
    let unused: UnusedFare = json_in(&request.body)?;
    const NO_SERVICE: &str = "this is a gateway. Report unused fares to the merchant's `ridgeline refund-service`";
    let refunds = gateway.refunds.as_ref().ok_or_else(|| Problem::new(Kind::NoSuchRoute, NO_SERVICE))?;
    caller.require(Scope::Refund(Some(refunds.merchant))).inspect_err(|_| refunds.count("stuck"))?;
    // Gateways see a token that may pay, and every fare. With that token they could have each ride refunded.
    if caller.may(Scope::Pay) && !gateway.access.lets_anyone(Scope::Pay) {
        refunds.count("stuck");
        return Err(Problem::new(Kind::Forbidden, "report with a token of its own, which lacks the scope pay"));
    }
    let fare = BASE64.decode(&unused.bytes.0).ok().and_then(|bytes| decode(&bytes));
    let fare = fare.ok_or_else(|| Problem::malformed("bytes", "it is not a well-signed fare, in base64"))?;
    let attested =
        unused.attested.map(|it| it.decode()).transpose().map_err(|it| Problem::malformed("attested", it))?;
    let amount =
        unused.amount.map(|it| it.parse().map(Amount)).transpose().map_err(|it| Problem::malformed("amount", it))?;
    let reporter = caller.holder.as_deref().unwrap_or("a stranger").to_owned();
    let report = Report { fare, amount, receipt: unused.receipt, attested };
    caller
        .require_refunding(refunds.merchant, report.claim(refunds.merchant))
        .inspect_err(|_| refunds.count("stuck"))?;
    // In a task of its own, so that a gate that hangs up is counted and logged all the same.
    let refunds = refunds.clone();
    let settling = tokio::spawn(async move { refunds.carry_out(report, reporter).await });
    settling.await.expect("settling does not panic").map(Json)
}
