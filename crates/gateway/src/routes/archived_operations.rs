//! P14: what the archive knows of operations and authorizations.

use super::asking::{Queue, ask_archive};
use super::history::{List, Paging, list, parse_reference};
use super::transfers::Hints;
use crate::Gateway;
use crate::access::Caller;
use crate::extract::{Asked, Path, Query, SeenHeader, Wait};
use crate::grant::Scope;
use crate::json::{Address, Bytes, Number, Shard, Time, TransferId};
use crate::problem::{Kind, Problem};
use archive::{Archive, Cursor};
use axum::Json;
use protocol::{AccountAction, OperationId, Outcome};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use utoipa::{IntoParams, ToSchema};

/// An operation that was executed.
#[derive(Serialize, ToSchema)]
pub struct ArchivedOperation {
    id: TransferId,
    account: Address,
    #[schema(pattern = "^(authorize|debit|close|import|set-key|set-controller|freeze|unfreeze|set-mandate-key)$")]
    action: &'static str,
    #[schema(pattern = "^(paid|done|declined|denied|expired)$")]
    outcome: &'static str,
    /// Why it was denied.
    #[schema(required)]
    denial: Option<&'static str>,
    /// The one that it uses or closes.
    #[schema(required)]
    authorization: Option<TransferId>,
    /// That one's `total` after it, if it succeeded. It takes the `history` of the account, or of a payee to whom that one is bound.
    #[schema(required)]
    total: Option<Number>,
    /// Of a debit, without those of zero. They were paid only if its outcome is `paid`.
    legs: Vec<ArchivedLeg>,
    /// The operation without its signature. Its hash is the id.
    bytes: Bytes,
    time: Time,
    shard: Shard,
    height: Number,
}

#[derive(Serialize, ToSchema)]
struct ArchivedLeg {
    payee: Address,
    amount: Number,
    reference: String,
}

impl From<&archive::ArchivedOperation> for ArchivedOperation {
    fn from(archived: &archive::ArchivedOperation) -> Self {
        let archive::ArchivedOperation { operation, settlement, .. } = archived;
        let leg = |it: &protocol::Leg| ArchivedLeg {
            payee: Address(it.payee),
            amount: it.amount.0.into(),
            reference: it.reference.as_str().into(),
        };
        Self {
            id: TransferId(archived.id),
            account: Address(operation.account),
            action: operation.action.word(),
            outcome: settlement.outcome.word(),
            denial: if let Outcome::Denied(why) = settlement.outcome { Some(why.word()) } else { None },
            authorization: operation.authorization().map(TransferId),
            total: operation.authorization().and_then(|id| archived.left(id)).map(|(record, _)| record.total.0.into()),
            legs: operation.paying_legs().map(leg).collect(),
            bytes: Bytes::of(operation),
            time: archived.time.into(),
            shard: Shard(settlement.position.shard),
            height: settlement.position.height.0.into(),
        }
    }
}

#[derive(Serialize, ToSchema)]
pub struct FoundOperation {
    #[serde(flatten)]
    operation: ArchivedOperation,
    /// The proof of all the rest but `total`.
    receipt: Bytes,
    /// The request's token, and this receipt.
    read_token: String,
}

/// Look up an operation of any age, and get its receipt
///
/// It succeeds whatever the outcome was, and `not-found` means what it does for a transfer.
/// Scope: `pay`, or the `history` of its account or of one of its payees.
#[utoipa::path(get, path = "/v1/operations/{id}", tag = "archive", security(("token" = [])),
    params(("id" = TransferId, Path), Hints, Wait, SeenHeader),
    responses(
        (status = 200, description = "It was executed", body = FoundOperation),
        (status = 404, description = "`not-found`"),
        (status = 409, description = "`gap`: it may be in blocks that this archive never got"),
    ))]
pub async fn look_up_operation(
    Asked { gateway, caller, patience, mut token }: Asked,
    Path(TransferId(id)): Path<TransferId>,
    Query(hints): Query<Hints>,
) -> Result<Json<FoundOperation>, Problem> {
    let is_gate = caller.may(Scope::Pay);
    if !is_gate {
        caller.require_any_history()?;
    }
    let (sought, seen) = (hints.sought(&gateway)?, token.clone());
    let found = ask_archive(&gateway, Queue::LookUps, patience, move |archive| {
        let found = sought.find(|absence| archive.operation(id, absence, &seen))?;
        let proven = |it| Ok((archive.operation_receipt(&it)?.0, archive.token_of_operations([&it])?, it));
        found.map(proven).transpose()
    });
    let (receipt, shown, archived) =
        found.await?.ok_or_else(|| Problem::new(Kind::NotFound, format!("no shard has executed {id}")))?;
    let is_bound_payee = !is_gate && !is_party(&caller, &archived);
    if is_bound_payee {
        // A close names no payee, so it goes by the authorization's.
        let closed =
            archived.operation.authorization().filter(|_| matches!(archived.operation.action, AccountAction::Close(_)));
        let closed = closed.ok_or_else(|| caller.lacks(OF_A_PARTY))?;
        require_party(&gateway, &caller, (archived.operation.account, closed), (&token, patience)).await?;
    }
    token.observe_operation(&receipt);
    token.merge(&shown);
    let mut operation = ArchivedOperation::from(&archived);
    operation.total.take_if(|_| !is_bound_payee && !may_see_total(&caller, &archived));
    Ok(Json(FoundOperation { operation, receipt: Bytes::of(&*receipt), read_token: gateway.token_text(token).await }))
}

const OF_A_PARTY: &str = "history of the account or of a payee";

fn is_party(caller: &Caller, archive::ArchivedOperation { operation, .. }: &archive::ArchivedOperation) -> bool {
    let bound = operation.action.terms().map_or(&[][..], |terms| &terms.payees);
    let mut parties = operation.paying_legs().map(|leg| &leg.payee).chain(bound).chain([&operation.account]);
    parties.any(|&party| caller.may(Scope::History(Some(party))))
}

/// To a party of its authorization.
fn is_shown(caller: &Caller, archived: &archive::ArchivedOperation) -> bool {
    archived.operation.paying_legs().next().is_none() || is_party(caller, archived)
}

/// A card's total would tell a shop, or a gate, what the rider spends everywhere else.
fn may_see_total(caller: &Caller, archived: &archive::ArchivedOperation) -> bool {
    let left = archived.operation.authorization().and_then(|id| archived.left(id));
    let is_bound = left.is_some_and(|(record, _)| record.payees.is_some());
    caller.may(Scope::History(Some(archived.operation.account))) || (is_bound && is_party(caller, archived))
}

/// P16: a back office must learn the total of a mandate, and need not see the rest of the rider's travel for that.
async fn require_party(
    gateway: &Gateway,
    caller: &Caller,
    (account, id): (protocol::Address, OperationId),
    (token, patience): (&client::ReadToken, Duration),
) -> Result<(), Problem> {
    if caller.may(Scope::History(Some(account))) {
        return Ok(());
    }
    caller.require_any_history()?;
    let floor = token.clone();
    let question = move |archive: &Archive| match archive.opening_of(account, id, &floor)? {
        Some(opening) => Ok((Some(opening), None)),
        // This fails if the archive may lack it only for a lag or a gap.
        None => Ok((None, archive.authorization(account, id, &floor)?)),
    };
    match ask_archive(gateway, Queue::Lists, patience, question).await? {
        (Some(opening), _) if is_party(caller, &opening) => Ok(()),
        (None, Some(found)) if found.freshness.whole_since > Some(gateway.genesis.time) => {
            Err(Problem::new(Kind::Gap, "the archive lacks the operation that made it, which names its payees"))
        }
        _ => Err(caller.lacks(OF_A_PARTY)),
    }
}

/// An authorization, on the archive's word.
#[derive(Serialize, ToSchema)]
pub struct ArchivedAuthorization {
    id: TransferId,
    account: Address,
    #[schema(pattern = "^(card|mandate|hold)$")]
    kind: &'static str,
    open: bool,
    /// All that was ever debited under it. Once it is closed, that is final.
    total: Number,
    limit: Number,
    until: Time,
    /// The whole record.
    bytes: Bytes,
    /// If it is open, it may have changed since this time.
    as_of: Time,
}

impl From<&archive::ArchivedAuthorization> for ArchivedAuthorization {
    fn from(
        archive::ArchivedAuthorization { record, is_open, account, freshness, .. }: &archive::ArchivedAuthorization,
    ) -> Self {
        Self {
            id: TransferId(record.id),
            account: Address(*account),
            kind: record.kind().word(),
            open: *is_open,
            total: record.total.0.into(),
            limit: record.limit.0.into(),
            until: record.until.into(),
            bytes: Bytes::of(record),
            as_of: freshness.as_of.into(),
        }
    }
}

#[derive(Serialize, ToSchema)]
pub struct FoundAuthorization {
    #[serde(flatten)]
    authorization: ArchivedAuthorization,
    /// The request's token, and its last operation.
    read_token: String,
}

/// Get the last state of an authorization, also of one that is closed
///
/// It includes all that the read token has seen, or fails as `behind`.
/// Scope: the `history` of the account, or of a payee to whom the authorization is bound.
#[utoipa::path(get, path = "/v1/accounts/{address}/authorizations/{id}", tag = "archive", security(("token" = [])),
    params(("address" = Address, Path), ("id" = TransferId, Path), Wait, SeenHeader),
    responses(
        (status = 200, description = "It is open, or was", body = FoundAuthorization),
        (status = 404, description = "`not-found`: the account had none with this id ten seconds ago, nor by the read token"),
        (status = 409, description = "`gap`: it may have changed in blocks that this archive never got"),
    ))]
pub async fn archived_authorization(
    Asked { gateway, caller, patience, mut token }: Asked,
    Path((Address(account), TransferId(id))): Path<(Address, TransferId)>,
) -> Result<Json<FoundAuthorization>, Problem> {
    require_party(&gateway, &caller, (account, id), (&token, patience)).await?;
    let floor = token.clone();
    let question = move |archive: &Archive| {
        let found = archive.authorization(account, id, &floor)?;
        let seen = match found.as_ref().and_then(|it| it.last.as_ref()) {
            // Its own token would name whom it paid, and when.
            Some(last) if !is_shown(&caller, last) => archive.token_of_account(account)?,
            last => archive.token_of_operations(last)?,
        };
        Ok((seen, found))
    };
    let (seen, found) = ask_archive(&gateway, Queue::Lists, patience, question).await?;
    let found =
        found.ok_or_else(|| Problem::new(Kind::NotFound, format!("{account} has had no authorization {id}")))?;
    token.merge(&seen);
    Ok(Json(FoundAuthorization { authorization: (&found).into(), read_token: gateway.token_text(token).await }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Steps {
    /// The `next` of the page before.
    #[param(nullable = false, pattern = "^[0-9]{1,19}(-[0-9]{1,19}){3}$")]
    cursor: Option<String>,
    #[param(nullable = false, minimum = 1, maximum = 1000, default = 100)]
    limit: Option<u32>,
}

impl Steps {
    fn parse(self, otherwise: Cursor) -> Result<(Cursor, u32), Problem> {
        Paging { cursor: self.cursor, from: None, limit: self.limit }.parse(otherwise)
    }
}

/// List the operations that have used or closed an authorization, last first
///
/// Only those that succeeded are listed. The one that made it has its id, and is not among them.
/// Scope: the `history` of the account, or of a payee to whom the authorization is bound. A payee is not shown the debits that
/// paid only others.
#[utoipa::path(get, path = "/v1/accounts/{address}/authorizations/{id}/operations", tag = "archive", security(("token" = [])),
    params(("address" = Address, Path), ("id" = TransferId, Path), Steps, Wait, SeenHeader),
    responses((status = 200, description = "A page", body = List<ArchivedOperation>)))]
pub async fn operations_under(
    Asked { gateway, caller, patience, token }: Asked,
    Path((Address(account), TransferId(id))): Path<(Address, TransferId)>,
    Query(steps): Query<Steps>,
) -> Result<Json<List<ArchivedOperation>>, Problem> {
    require_party(&gateway, &caller, (account, id), (&token, patience)).await?;
    let ((cursor, limit), floor) = (steps.parse(Cursor::END)?, token.clone());
    let question = move |archive: &Archive| {
        let page = archive.operations_shown_under(account, id, (cursor, limit), &floor, |it| is_shown(&caller, it))?;
        archive.token_of_operations(&page.items).map(|seen| (page, seen))
    };
    Ok(list(&gateway, ask_archive(&gateway, Queue::Lists, patience, question).await?, &token, true).await)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ByReference {
    /// The whole reference, of at most 64 bytes.
    #[param(min_length = 1, max_length = 64)]
    reference: String,
}

/// Find an account's operations that bear a reference, newest first
///
/// Those are its paid debits of which a leg has it, and the authorizations that were made with it. Scope: its `history`.
#[utoipa::path(get, path = "/v1/accounts/{address}/operations", tag = "archive", security(("token" = [])),
    params(("address" = Address, Path), ByReference, Paging, Wait, SeenHeader),
    responses((status = 200, description = "A page", body = List<ArchivedOperation>)))]
pub async fn operations_by_reference(
    Asked { gateway, caller, patience, token }: Asked,
    Path(Address(account)): Path<Address>,
    (Query(search), Query(paging)): (Query<ByReference>, Query<Paging>),
) -> Result<Json<List<ArchivedOperation>>, Problem> {
    caller.require(Scope::History(Some(account)))?;
    let (reference, (cursor, limit), floor) =
        (parse_reference(&search.reference)?, paging.parse(Cursor::END)?, token.clone());
    let question = move |archive: &Archive| {
        let page = archive.operations_by_reference(account, &reference, cursor, limit, &floor)?;
        archive.token_of_operations(&page.items).map(|seen| (page, seen))
    };
    Ok(list(&gateway, ask_archive(&gateway, Queue::Lists, patience, question).await?, &token, true).await)
}

/// List the open holds that anyone may close, the longest overdue first
///
/// A page may be short, or empty, and yet not the last: go on until `next` is null. Scope: `history:all`.
#[utoipa::path(get, path = "/v1/holds/overdue", tag = "archive", security(("token" = [])),
    params(Steps, Wait, SeenHeader),
    responses((status = 200, description = "A page", body = List<ArchivedAuthorization>)))]
pub async fn overdue_holds(
    Asked { gateway, caller, patience, token }: Asked,
    Query(steps): Query<Steps>,
) -> Result<Json<List<ArchivedAuthorization>>, Problem> {
    caller.require(Scope::History(None))?;
    let ((cursor, limit), floor) = (steps.parse(Cursor::START)?, token.clone());
    let question = move |archive: &Archive| {
        let page = archive.overdue_holds(cursor, limit, &floor)?;
        archive.token_of_operations(page.items.iter().flat_map(|it| &it.last)).map(|seen| (page, seen))
    };
    Ok(list(&gateway, ask_archive(&gateway, Queue::Lists, patience, question).await?, &token, true).await)
}
