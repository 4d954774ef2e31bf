//! The main job: a transfer or an operation (P19) goes to its shard, and its receipt comes back.

use super::FARES;
use crate::Gateway;
use crate::access::Caller;
use crate::extract::{Asked, Patience, Seen, SeenHeader, Wait, json_in};
use crate::grant::Scope;
use crate::json::{self, Bytes, Outcome, Settled, SettledOperation};
use crate::payers::Ending;
use crate::problem::{Kind, Problem};
use crate::server::Request;
use axum::Extension;
use axum::response::{IntoResponse, Response};
use client::gate::hedge::{HEDGE_AFTER, HEDGED_AFTER};
use client::{ReadToken, Unknown, fresh};
use protocol::{AccountAction, Invalid, Transaction, Verifier, Zip215};
use serde::Deserialize;
use std::time::{Duration, Instant, SystemTime};
use utoipa::ToSchema;

/// A request to submit something, which its caller may submit.
pub(crate) struct Sent {
    caller: Caller,
    patience: Duration,
    token: ReadToken,
    signed: Transaction,
    /// RFC 7240. A gate reads only what it can verify.
    prefers_minimal: bool,
    /// How long a gate has waited for this fare at another gateway.
    hedged_after: Option<Duration>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Submission {
    /// A signed transfer, or for `/v1/operations` a signed operation.
    bytes: Bytes,
}

/// What each route here may answer, for the OpenAPI document.
pub(super) const PROBLEMS: [(&str, &str); 4] = [
    ("402", "`declined` or `denied`. The receipt's `denial` says why; without one, too little was available. Final"),
    ("410", "`expired`: nothing changed, and nothing will. Final, with a receipt"),
    ("422", "`invalid`: a bad signature, a sum that is zero or overflows, terms in conflict, or an unusable key"),
    ("504", "`unknown`: it may have been executed. Send the same bytes again"),
];

/// Pay, or learn what became of a transfer that was sent before
///
/// Only `paid` is a success, so a gate that opens on 200 opens only for money. The same bytes may be sent any number of
/// times, to any gateway: the money moves at most once. After `unknown`, never sign anew. If the read token has seen a top-up
/// of the payer, the transfer waits for its credit. With the header `Prefer: return=minimal`, the receipt
/// of a success has only its `bytes`. Scope: `pay`.
#[utoipa::path(post, path = "/v1/transfers", tag = "pay", security(("token" = [])), params(Wait, SeenHeader),
    request_body = Submission, responses((status = 200, description = "Paid", body = Settled)))]
pub async fn submit(asked: Asked, request: Extension<Request>) -> Result<Response, Problem> {
    Sent::read(&request, asked.caller)?.settle(&asked.gateway).await
}

/// Authorize, debit, close or change control, or learn what became of an operation that was sent before
///
/// It works as `/v1/transfers` does. A debit succeeds as `paid`, and the others as `done`. A repeat of an idempotency key is
/// denied as `repeated`, and its receipt's `first` names what has succeeded. A credential that is bound to payees submits only debits and holds to those. Scope: `pay`.
#[utoipa::path(post, path = "/v1/operations", tag = "pay", security(("token" = [])), params(Wait, SeenHeader),
    request_body = Submission, responses((status = 200, description = "Paid, or done", body = SettledOperation)))]
pub async fn submit_operation(asked: Asked, request: Extension<Request>) -> Result<Response, Problem> {
    Sent::read(&request, asked.caller)?.settle(&asked.gateway).await
}

/// Top up an account, and wait until it can spend the money
///
/// The body is a debit with an idempotency key. It succeeds, as `paid` or as `repeated`, only once the payee's shard shows
/// the credit. That last part is the gateway's word. After `unknown`, send it again, or sign it anew with the same key.
/// With the code `awaiting-credit`, it is paid and has not been seen to land. Scope: `pay`.
#[utoipa::path(post, path = "/v1/top-ups", tag = "pay", security(("token" = [])), params(Wait, SeenHeader),
    request_body = Submission,
    responses((status = 200, description = "It has landed. If it is `repeated`, the receipt's `first` names the payment", body = SettledOperation)))]
pub async fn top_up(asked: Asked, request: Extension<Request>) -> Result<Settled, Problem> {
    let (gateway, mut sent) = (asked.gateway, Sent::read(&request, asked.caller)?);
    let (Sent { caller, patience, signed, .. }, began) = (&sent, Instant::now());
    if !matches!(signed, Transaction::Operation(it) if matches!(it.operation.action, AccountAction::Pay(_))) {
        return Err(Problem::malformed("bytes", "a top-up is a debit with an idempotency key"));
    }
    // M7: the wait for the credit counts against the caller's share too.
    let (turn, patience) =
        (gateway.fares.admit(&caller.holder, gateway.payers.shard_of(signed), signed.id()), *patience);
    let _turn = turn.ok_or_else(|| Problem::unknown_outcome(Unknown::Overloaded))?;
    let ending = gateway.counters.begin().end(sent.pay(&gateway).await);
    if let Ending::Operation(receipt) = &ending {
        let landing = gateway.reader.await_landing(receipt, &mut sent.token, fresh::time_left(began, patience));
        landing.await.map_err(Problem::unknown_outcome)?;
        if matches!(receipt.settlement().outcome, protocol::Outcome::Denied(why) if why.is_repeat()) {
            return Ok(Settled { outcome: Outcome::Repeated, ..Settled::of_operation(receipt, None, sent.token) });
        }
    }
    sent.answer(ending)
}

/// It is borrowed throughout, since each future that took it would hold a copy.
impl Sent {
    pub fn read(request: &Request, caller: Caller) -> Result<Self, Problem> {
        let (Patience(patience), Seen(token)) = (Patience::in_query(&request.uri)?, Seen::of(request)?);
        let Submission { bytes } = json_in(&request.body)?;
        if caller.rider.is_none() {
            caller.require(Scope::Pay)?;
        }
        let signed = match request.uri.path() {
            FARES => bytes.decode().map(Transaction::Transfer),
            _ => bytes.decode().map(Transaction::Operation),
        };
        let signed = signed.map_err(|why| Problem::malformed("bytes", why))?;
        caller.require_may_submit(&signed)?;
        let ms = |text| Some(Duration::from_millis(str::from_utf8(text).ok()?.parse().ok()?));
        let hedged_after = request.items(HEDGED_AFTER).next().map(ms);
        let hedged_after =
            hedged_after.map(|it| it.ok_or_else(|| Problem::malformed("Hedged-After", "give whole milliseconds")));
        let prefers_minimal = request.lists("prefer", "return=minimal");
        Ok(Self { caller, patience, token, signed, prefers_minimal, hedged_after: hedged_after.transpose()? })
    }

    pub async fn settle(&mut self, gateway: &Gateway) -> Result<Response, Problem> {
        if let Some(waited) = self.hedged_after
            && let usual = gateway.takes_hedges_after(gateway.payers.shard_of(&self.signed))
            && waited.as_millis() < usual.as_millis()
        {
            let after = [(HEDGE_AFTER, usual.as_millis().to_string())];
            return Ok((after, Problem::unknown_outcome(Unknown::Overloaded)).into_response());
        }
        match gateway.counters.begin().end(self.pay_and_observe(gateway).await) {
            Ending::Transfer(it) if self.prefers_minimal && it.settlement.outcome.is_success() => {
                self.token.observe_receipt(&it);
                Ok(json::minimal(it.settlement.outcome, Bytes::of(&**it), &self.token))
            }
            Ending::Operation(it) if self.prefers_minimal && it.settlement().outcome.is_success() => {
                Ok(json::minimal(it.settlement().outcome, Bytes::of(&**it), &self.token))
            }
            ending => self.answer(ending).map(Settled::into_response),
        }
    }

    fn answer(&mut self, ending: Ending) -> Result<Settled, Problem> {
        let (signature, token) = (self.signed.signature(), std::mem::take(&mut self.token));
        let (settlement, settled) = match ending {
            Ending::Transfer(it) => (it.settlement, Settled::new(&it, it.settlement.balance.open(signature), token)),
            Ending::Operation(it) => {
                (*it.settlement(), Settled::of_operation(&it, it.settlement().balance.open(signature), token))
            }
            Ending::Invalid(why) => return Err(Problem::new(Kind::Invalid, why).with_outcome(Outcome::Invalid)),
            Ending::Unknown(why) => return Err(Problem::unknown_outcome(why)),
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

    /// Q2: no operation's receipt is shown until the token covers all that it shows.
    async fn pay_and_observe(&mut self, gateway: &Gateway) -> Ending {
        let (began, patience) = (Instant::now(), self.patience);
        let ending = self.pay(gateway).await;
        let Ending::Operation(receipt) = &ending else { return ending };
        let observed = gateway.reader.observe(receipt, &mut self.token, fresh::time_left(began, patience)).await;
        observed.map_or_else(Ending::Unknown, |()| ending)
    }

    async fn pay(&mut self, gateway: &Gateway) -> Ending {
        let Self { caller, patience, token, signed, .. } = self;
        match signed.check_form(gateway.genesis.network) {
            Ok(()) => {}
            // D8: it may have been paid there. Its signature is not checked, since no turn bounds that work yet.
            Err(Invalid::WrongNetwork) => return Ending::Unknown(Unknown::OtherNetwork),
            Err(invalid) => return Ending::Invalid(invalid),
        }
        let shard = gateway.payers.shard_of(signed);
        let Some(turn) = gateway.fares.admit(&caller.holder, shard, signed.id()) else {
            return Ending::Unknown(Unknown::Overloaded);
        };
        if token.awaited_by(signed.account()).is_none() && !token.has_unnamed_credits(SystemTime::now().into()) {
            let began = Instant::now();
            let ending = gateway.payers.pay(signed, turn, *patience).await;
            if ending.settlement().is_some() {
                gateway.waits.record(shard, began, Instant::now());
            }
            return ending;
        }
        // Q6. Boxed, since few fares come here, and all would carry its state.
        Box::pin(async {
            if signed.needs_money() {
                // A forgery gets no balance read.
                if !Zip215.all_valid(&[signed.check()]) {
                    return Ending::Invalid(Invalid::BadSignature);
                }
                match gateway.reader.await_credits(signed, token, *patience).await {
                    Ok(left) => *patience = left,
                    Err(why) => return Ending::Unknown(why),
                }
            }
            let ending = gateway.payers.pay(signed, turn, *patience).await;
            if let Some(settlement) = ending.settlement() {
                gateway.reader.note_settled(signed.account(), settlement).await;
            }
            ending
        })
        .await
    }
}
