//! The main job: a transfer or an operation (P19) goes to its shard, and its receipt comes back.

use super::FARES;
use crate::Gateway;
use crate::access::{Caller, Refusal};
use crate::extract::{Body, Patience, Seen, SeenHeader, Wait};
use crate::grant::Scope;
use crate::json::{self, Bytes, Outcome, Settled, SettledOperation};
use crate::payers::Ending;
use crate::problem::{Kind, Problem};
use axum::extract::{FromRequest, Request, State};
use axum::response::{IntoResponse, Response};
use client::{ReadToken, Unknown, fresh};
use protocol::{AccountAction, Invalid, Signature, Transaction, Verifier, Zip215};
use serde::Deserialize;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use utoipa::ToSchema;

/// A request to submit something, which its caller may submit.
pub struct Sent {
    caller: Caller,
    patience: Duration,
    token: ReadToken,
    signed: Transaction,
    /// RFC 7240. A gate reads only what it can verify.
    prefers_minimal: bool,
}

impl Sent {
    pub async fn read(request: Request, caller: Result<Caller, Refusal>) -> Result<Self, Response> {
        let head = || Ok((caller?, Patience::in_query(request.uri())?, Seen::of(request.headers())?));
        let (caller, Patience(patience), Seen(token)) = head().map_err(Problem::into_response)?;
        let is_transfer = request.uri().path() == FARES;
        let prefers_minimal = request.headers().get("prefer").is_some_and(|it| it == "return=minimal");
        let Body(Submission { bytes }) = Body::<_>::from_request(request, &()).await?;
        let signed = admit(&caller, &bytes, is_transfer).map_err(Problem::into_response)?;
        Ok(Self { caller, patience, token, signed, prefers_minimal })
    }
}

impl FromRequest<Arc<Gateway>> for Sent {
    type Rejection = Response;

    async fn from_request(mut request: Request, _: &Arc<Gateway>) -> Result<Self, Response> {
        let caller = request.extensions_mut().remove().expect("`Routes` has put it there");
        Self::read(request, caller).await
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Submission {
    /// A signed transfer, or for `/v1/operations` a signed operation.
    bytes: Bytes,
}

/// Pay, or learn what became of a transfer that was sent before
///
/// Only `paid` is a success, so a gate that opens on 200 opens only for money. The same bytes may be sent any number of
/// times, to any gateway: the money moves at most once. If the read token has seen a top-up of the payer, the transfer
/// waits for its credit. With the header `Prefer: return=minimal`, the receipt of a success has only its `bytes`. Scope: `pay`.
#[utoipa::path(post, path = "/v1/transfers", tag = "pay", security(("token" = [])), params(Wait, SeenHeader),
    request_body = Submission,
    responses(
        (status = 200, description = "Paid", body = Settled),
        (status = 402, description = "`declined`: the payer had too little available, unless the receipt has a `denial`. Final, with a receipt"),
        (status = 410, description = "`expired`: no money moved, and none will. Final, with a receipt"),
        (status = 413, description = "`too-large`"),
        (status = 422, description = "`invalid`: a bad signature, a zero amount, a weak key, or a payee off the curve"),
        (status = 504, description = "`unknown`: it may have been paid. Send the same bytes again; never sign anew"),
    ))]
pub async fn submit(State(gateway): State<Arc<Gateway>>, sent: Sent) -> Result<Response, Problem> {
    settle(&gateway, sent).await
}

/// Authorize, debit, close or change control, or learn what became of an operation that was sent before
///
/// It works as `/v1/transfers` does. A debit succeeds as `paid`, and the others as `done`. A repeat of an idempotency key is
/// denied as `repeated`, and its receipt's `first` names what has succeeded. A credential that is bound to payees submits only debits and holds to those. Scope: `pay`.
#[utoipa::path(post, path = "/v1/operations", tag = "pay", security(("token" = [])), params(Wait, SeenHeader),
    request_body = Submission,
    responses(
        (status = 200, description = "Paid, or done", body = SettledOperation),
        (status = 402, description = "`declined` or `denied`. The receipt's `denial` says why; without one, too little was available. Final, with a receipt"),
        (status = 410, description = "`expired`: nothing changed, and nothing will. Final, with a receipt"),
        (status = 413, description = "`too-large`"),
        (status = 422, description = "`invalid`: a bad signature, a sum that is zero or overflows, terms that contradict each other, or a weak key"),
        (status = 504, description = "`unknown`: it may have been executed. Send the same bytes again"),
    ))]
pub async fn submit_operation(State(gateway): State<Arc<Gateway>>, sent: Sent) -> Result<Response, Problem> {
    settle(&gateway, sent).await
}

/// Top up an account, and wait until it can spend the money
///
/// The body is a debit with an idempotency key. It succeeds, as `paid` or as `repeated`, only once the payee's shard shows
/// the credit. That last part is the gateway's word. After `unknown`, send it again, or sign it anew with the same key.
/// Scope: `pay`.
#[utoipa::path(post, path = "/v1/top-ups", tag = "pay", security(("token" = [])), params(Wait, SeenHeader),
    request_body = Submission,
    responses(
        (status = 200, description = "It has landed. If it is `repeated`, the receipt's `first` names the payment", body = SettledOperation),
        (status = 402, description = "`declined` or `denied`. Final, with a receipt"),
        (status = 410, description = "`expired`. Final, with a receipt"),
        (status = 413, description = "`too-large`"),
        (status = 422, description = "`invalid`"),
        (status = 504, description = "`unknown`. With the code `awaiting-credit`, it is paid and has not been seen to land"),
    ))]
pub async fn top_up(State(gateway): State<Arc<Gateway>>, sent: Sent) -> Result<Settled, Problem> {
    let (Sent { caller, patience, mut token, signed, .. }, began) = (sent, Instant::now());
    if !matches!(&signed, Transaction::Operation(it) if matches!(it.operation.action, AccountAction::Pay(_))) {
        return Err(Problem::malformed("bytes", "a top-up is a debit with an idempotency key"));
    }
    let (signature, shard, id) = (*signed.signature(), gateway.payers.shard_of(&signed), signed.id());
    // M7: the wait for the credit counts against the caller's share too.
    let turn = gateway.fares.admit(caller.holder.clone(), shard, id);
    let _turn = turn.ok_or_else(|| Problem::from(Unknown::Overloaded).with_outcome(Outcome::Unknown))?;
    let ending = execute(&gateway, &caller, signed, &mut token, patience).await;
    if let Ending::Operation(receipt) = &ending {
        let landing = gateway.reader.await_landing(receipt, &mut token, fresh::time_left(began, patience));
        landing.await.map_err(|why| Problem::from(why).with_outcome(Outcome::Unknown))?;
        if matches!(receipt.settlement().outcome, protocol::Outcome::Denied(why) if why.is_repeat()) {
            return Ok(Settled { outcome: Outcome::Repeated, ..Settled::of_operation(receipt, None, token) });
        }
    }
    answer(ending, &signature, token)
}

pub async fn settle(gateway: &Gateway, sent: Sent) -> Result<Response, Problem> {
    let Sent { caller, patience, mut token, signed, prefers_minimal } = sent;
    let (signature, is_success) =
        (*signed.signature(), |it| matches!(it, protocol::Outcome::Paid(_) | protocol::Outcome::Done));
    match execute(gateway, &caller, signed, &mut token, patience).await {
        Ending::Transfer(it) if prefers_minimal && is_success(it.settlement.outcome) => {
            token.observe_receipt(&it);
            Ok(json::minimal(it.settlement.outcome, Bytes::of(&**it), &token))
        }
        Ending::Operation(it) if prefers_minimal && is_success(it.settlement().outcome) => {
            token.observe_operation(&it);
            Ok(json::minimal(it.settlement().outcome, Bytes::of(&**it), &token))
        }
        ending => answer(ending, &signature, token).map(Settled::into_response),
    }
}

fn admit(caller: &Caller, bytes: &Bytes, is_transfer: bool) -> Result<Transaction, Problem> {
    if caller.rider.is_none() {
        caller.require(Scope::Pay)?;
    }
    let signed = if is_transfer {
        bytes.decode().map(Transaction::Transfer)
    } else {
        bytes.decode().map(Transaction::Operation)
    };
    let signed = signed.map_err(|why| Problem::malformed("bytes", why))?;
    caller.require_may_submit(&signed)?;
    Ok(signed)
}

async fn execute(
    gateway: &Gateway,
    caller: &Caller,
    signed: Transaction,
    token: &mut ReadToken,
    patience: Duration,
) -> Ending {
    let counted = gateway.counters.begin();
    let ending = pay(gateway, caller, signed, token, patience).await;
    counted.end(ending.word());
    ending
}

fn answer(ending: Ending, signature: &Signature, token: ReadToken) -> Result<Settled, Problem> {
    let (settlement, settled) = match ending {
        Ending::Transfer(it) => (it.settlement, Settled::new(&it, it.settlement.balance.open(signature), token)),
        Ending::Operation(it) => {
            (*it.settlement(), Settled::of_operation(&it, it.settlement().balance.open(signature), token))
        }
        Ending::Invalid(why) => return Err(Problem::new(Kind::Invalid, why).with_outcome(Outcome::Invalid)),
        Ending::Unknown(why) => return Err(Problem::from(why).with_outcome(Outcome::Unknown)),
    };
    let problem = match settlement.outcome {
        protocol::Outcome::Paid(_) | protocol::Outcome::Done => return Ok(settled),
        protocol::Outcome::Declined if let Some(why) = settlement.denial() => Problem::new(Kind::Declined, why),
        protocol::Outcome::Declined => Problem::new(Kind::Declined, "the payer had too little available"),
        protocol::Outcome::Denied(why) => Problem::new(Kind::Denied, why),
        protocol::Outcome::Expired => Problem::new(Kind::Expired, "it reached its shard after its expiry"),
    };
    Err(problem.with_receipt(settled))
}

async fn pay(
    gateway: &Gateway,
    caller: &Caller,
    signed: Transaction,
    token: &mut ReadToken,
    mut patience: Duration,
) -> Ending {
    match signed.check_form(gateway.genesis.network) {
        Ok(()) => {}
        // D8: it may have been paid there. Its signature is not checked, since no turn bounds that work yet.
        Err(Invalid::WrongNetwork) => return Ending::Unknown(Unknown::OtherNetwork),
        Err(invalid) => return Ending::Invalid(invalid),
    }
    let shard = gateway.payers.shard_of(&signed);
    let Some(turn) = gateway.fares.admit(caller.holder.clone(), shard, signed.id()) else {
        return Ending::Unknown(Unknown::Overloaded);
    };
    let may_wait = token.awaited_by(signed.account()).is_some() || token.has_unnamed_credits(SystemTime::now().into());
    if signed.needs_money() && may_wait {
        // Boxed, since few fares come here, and all would carry its state.
        match Box::pin(await_credits(gateway, &signed, token, patience)).await {
            Ok(Some(left)) => patience = left,
            Ok(None) => return Ending::Invalid(Invalid::BadSignature),
            Err(why) => return Ending::Unknown(why),
        }
    }
    let payer = signed.account();
    let ending = gateway.payers.pay(signed, turn, patience).await;
    match &ending {
        Ending::Transfer(receipt) if may_wait => gateway.reader.note_settled(payer, &receipt.settlement).await,
        Ending::Operation(receipt) if may_wait => gateway.reader.note_settled(payer, receipt.settlement()).await,
        _ => {}
    }
    ending
}

/// Q6. Returns what is left of `patience`, or none for a forgery, which gets no balance read.
async fn await_credits(
    gateway: &Gateway,
    signed: &Transaction,
    token: &mut ReadToken,
    patience: Duration,
) -> Result<Option<Duration>, Unknown> {
    if !Zip215.all_valid(&[signed.check()]) {
        return Ok(None);
    }
    gateway.reader.await_credits_for(signed, token, patience).await.map(Some)
}
