//! Finding out afterwards what became of a transfer.

use super::asking::{Queue, ask_archive};
use crate::Gateway;
use crate::extract::{Asked, Path, Query, SeenHeader, Wait};
use crate::grant::Scope;
use crate::json::{Settled, TransferId};
use crate::problem::{Kind, Problem};
use archive::{Absence, calendar};
use axum::Json;
use axum::http::HeaderMap;
use client::Unknown;
use protocol::{NetworkId, Receipt, Signature, SignedTransfer, Verifier, Zip215};
use serde::Deserialize;
use std::time::Instant;
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Hints {
    /// The transfer's own expiry. With it, `not-found` means that the transfer never was executed, and never will be.
    #[param(format = DateTime, nullable = false)]
    expiry: Option<String>,
    /// The id of the network that it was signed for. A gateway of any other then answers `other-network`. Without it, a
    /// network that continues another answers `gap` for whatever that one may have executed.
    #[param(nullable = false, pattern = "^[0-9a-fA-F]{32}$")]
    network: Option<String>,
}

/// What a look-up's hints come to.
pub(super) struct Sought {
    absence: Absence,
    is_of_our_network: bool,
}

impl Sought {
    pub(super) fn find<T>(
        &self,
        ask: impl FnOnce(Absence) -> Result<Option<T>, archive::Error>,
    ) -> Result<Option<T>, archive::Error> {
        let found = ask(self.absence.clone());
        if self.is_of_our_network { Absence::of_own_network(found) } else { found }
    }
}

impl Hints {
    pub(super) fn sought(&self, gateway: &Gateway) -> Result<Sought, Problem> {
        let network = self.network.as_deref().map(str::parse::<NetworkId>).transpose();
        let network = network.map_err(|why| Problem::malformed("network", why))?;
        if network.is_some_and(|it| it != gateway.genesis.network) {
            return Err(Unknown::OtherNetwork.into());
        }
        let expiry = self.expiry.as_deref().map(calendar::parse).transpose();
        let expiry = expiry.map_err(|why| Problem::malformed("expiry", why))?;
        let absence = expiry.map_or_else(|| Absence::AsOf(gateway.witnesses.inquire()), Absence::Expired);
        Ok(Sought { absence, is_of_our_network: network.is_some() })
    }
}

/// The `Transfer-Signature` header. It is no parameter of the URL, since proxies log those.
#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code)]
pub(crate) struct Shown {
    /// The payer's signature of this transfer, in hexadecimal. Whoever has the signed transfer may have its receipt.
    #[param(rename = "Transfer-Signature", value_type = Option<String>, nullable = false, pattern = "^[0-9a-fA-F]{128}$")]
    signature: Option<Signature>,
}

/// Look up a transfer of any age, and get its receipt
///
/// It succeeds whatever the outcome was. `not-found` is the archive's word, which no proof backs; it is never said of a
/// transfer that the read token has seen, nor before the archive has every shard up to the time of the request.
/// Without `expiry`, the gateway asks the validators to be sure of that, which takes a second or two. With a shorter
/// `wait_ms`, a transfer that is not there is `behind`.
/// Scope: `pay`, or the `history` of its payer or its payee. The receipt's `balance` takes the payer's `history`, or the
/// header `Transfer-Signature`. So do the `bytes` of a receipt of rules 4, which show it.
#[utoipa::path(get, path = "/v1/transfers/{id}", tag = "archive", security(("token" = [])),
    params(("id" = TransferId, Path), Hints, Shown, Wait, SeenHeader),
    responses(
        (status = 200, description = "It was executed: paid, declined or expired", body = Settled),
        (status = 404, description = "`not-found`"),
        (status = 409, description = "`gap`: it may be in blocks that this archive never got, or in a network that this one continues"),
    ))]
pub async fn look_up(
    Asked { gateway, caller, patience, token }: Asked,
    Path(TransferId(id)): Path<TransferId>,
    Query(hints): Query<Hints>,
    headers: HeaderMap,
) -> Result<Json<Settled>, Problem> {
    let signature = headers.get("transfer-signature").map(|it| it.to_str().unwrap_or_default().parse());
    let signature = signature.transpose().map_err(|why| Problem::malformed("Transfer-Signature", why))?;
    // A gate must learn what became of its own fares, with a token that lists no riders. An id covers a random nonce,
    // so only those who have seen the transfer know it.
    let is_gate = caller.may(Scope::Pay);
    if !is_gate {
        caller.require_any_history()?;
    }
    let sought = hints.sought(&gateway)?;
    let (seen, began) = (token.clone(), Instant::now());
    let found = ask_archive(&gateway, Queue::LookUps, patience, move |archive| {
        sought
            .find(|absence| archive.transfer(id, absence, &seen))?
            .map(|archived| archive.receipt(&archived))
            .transpose()
    });
    let (receipt, _) =
        found.await?.ok_or_else(|| Problem::new(Kind::NotFound, format!("no shard has executed {id}")))?;
    let parties = [receipt.transfer.payer, receipt.transfer.payee];
    if !is_gate && !parties.into_iter().any(|party| caller.may(Scope::History(Some(party)))) {
        return Err(caller.lacks("history of the payer or the payee"));
    }
    let mut balance = None;
    if let Some(signature) = signature {
        let signed = SignedTransfer { transfer: receipt.transfer.clone(), signature };
        if !Zip215.all_valid(&[signed.check()]) {
            return Err(Problem::malformed("Transfer-Signature", "it is not the payer's signature of this transfer"));
        }
        balance = receipt.settlement.balance.open(&signature);
    }
    if balance.is_none() && caller.may(Scope::History(Some(receipt.transfer.payer))) {
        let (asked, left) = (Receipt::clone(&receipt), patience.saturating_sub(began.elapsed()));
        balance = ask_archive(&gateway, Queue::LookUps, left, move |archive| archive.payer_balance(&asked)).await?;
    }
    Ok(Json(Settled::new(&receipt, balance, token)))
}
