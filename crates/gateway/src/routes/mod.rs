//! Every path, in one list from which both the router and the OpenAPI document are made.

mod absences;
mod archived_operations;
mod asking;
mod balances;
pub mod events;
mod history;
mod history_proofs;
pub(crate) mod network;
mod operate;
mod parameters;
mod statements;
mod submissions;
mod transfers;
pub(crate) mod unused_fares;
pub(crate) mod waiting_feeds;

use crate::Gateway;
use crate::access::{Caller, Refusal};
use crate::problem::{self, Kind, Problem};
use crate::server::Request;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Router, middleware, routing};
use client::gate::hedge::STALLED;
use std::sync::Arc;
use submissions::Sent;
use tower_service::Service;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, Content, Ref, RefOr, ResponseBuilder};
use utoipa_axum::{router::OpenApiRouter, routes};

const FARES: &str = "/v1/transfers";
const OPERATIONS: &str = "/v1/operations";

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Ridgeline gateway",
        description = "Pay, read balances, and search history. The gateway holds no wallet's key and need not be \
                       trusted: verify the `bytes` of each answer against the network's genesis.",
    ),
    components(schemas(problem::Body))
)]
struct Document;

fn api() -> OpenApiRouter<Arc<Gateway>> {
    OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(submissions::submit))
        .routes(routes!(submissions::submit_operation))
        .routes(routes!(submissions::top_up))
        .routes(routes!(transfers::look_up))
        .routes(routes!(absences::absence))
        .routes(routes!(absences::attested_payment))
        .routes(routes!(unused_fares::report))
        .routes(routes!(balances::balance))
        .routes(routes!(balances::reading))
        .routes(routes!(network::genesis))
        .routes(routes!(network::directory))
        .routes(routes!(network::committees))
        .routes(routes!(history_proofs::prove_block))
        .routes(routes!(history::history))
        .routes(routes!(history::feed))
        .routes(routes!(events::events))
        .routes(routes!(history::by_reference))
        .routes(routes!(statements::statement))
        .routes(routes!(statements::totals))
        .routes(routes!(archived_operations::look_up_operation))
        .routes(routes!(archived_operations::archived_authorization))
        .routes(routes!(archived_operations::operations_under))
        .routes(routes!(archived_operations::operations_by_reference))
        .routes(routes!(archived_operations::overdue_holds))
        .routes(routes!(operate::overview))
        .routes(routes!(operate::audit, operate::start_audit))
}

pub(crate) struct Routes {
    gateway: Arc<Gateway>,
    known: Arc<parameters::Known>,
    router: Router,
    /// The web origin whose pages may call the API, or `*`.
    origin: Option<HeaderValue>,
}

impl Routes {
    pub fn new(gateway: Arc<Gateway>, origin: Option<HeaderValue>) -> Self {
        let document = axum::body::Bytes::from(openapi());
        let (api, described) = api().split_for_parts();
        let known = Arc::new(parameters::Known::of(&described));
        let api = api.route_layer(middleware::from_fn_with_state(known.clone(), parameters::refuse_unknown));
        let router = gateway
            .pages
            .router()
            .merge(api.with_state(gateway.clone()))
            .route("/openapi.json", routing::get(([(header::CONTENT_TYPE, "application/json")], document)))
            .fallback(async || Problem::new(Kind::NoSuchRoute, "/openapi.json lists the paths"))
            .method_not_allowed_fallback(async || Problem::new(Kind::WrongMethod, "/openapi.json lists the methods"));
        Self { gateway, known, router, origin }
    }

    /// A fare goes straight to its handler. Each of the router's layers would keep a future for it, which is cold by the
    /// time that the receipt comes.
    pub async fn answer(&self, request: Request, caller: Result<Caller, Refusal>) -> Response {
        let path = request.uri.path();
        self.finish(match request.method {
            Method::POST if [FARES, OPERATIONS].contains(&path) => {
                let mut sent =
                    self.known.check(path, &request.method, &request.uri).and_then(|()| Sent::read(&request, caller?));
                drop(request);
                match sent {
                    Ok(ref mut sent) => sent.settle(&self.gateway).await.into_response(),
                    Err(problem) => problem.into_response(),
                }
            }
            Method::OPTIONS if self.origin.is_some() => preflight(),
            _ => {
                let mut request = request.to_http();
                request.extensions_mut().insert(caller);
                let Ok(response) = Box::pin(self.router.clone().call(request)).await;
                response
            }
        })
    }

    /// What holds for every answer belongs here, and not in a layer of the router, which fares do not pass.
    pub fn finish(&self, mut response: Response) -> Response {
        let headers = response.headers_mut();
        // CORS. There are no cookies, so a page can do only what the token that it holds allows.
        if let Some(origin) = &self.origin {
            headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin.clone());
            headers.insert(
                header::ACCESS_CONTROL_EXPOSE_HEADERS,
                HeaderValue::from_static("hedge-after, read-token, retry-after, stalled, unchecked, whole-since"),
            );
        }
        if let percent @ 1.. = self.gateway.stalls.percent() {
            headers.insert(STALLED, u16::from(percent).into());
        }
        // Answers depend on the caller's tokens and on the moment, so no cache may keep one. Pages say otherwise.
        headers.entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
        response
    }
}

fn preflight() -> Response {
    let allowed = [
        (
            header::ACCESS_CONTROL_ALLOW_HEADERS,
            "authorization, content-type, hedged-after, known-directory, prefer, read-token, signed-bytes, \
             transfer-signature",
        ),
        (header::ACCESS_CONTROL_MAX_AGE, "7200"),
    ];
    (StatusCode::NO_CONTENT, allowed).into_response()
}

/// The OpenAPI document, as JSON. Handlers list only the problems that are their own, and only by status.
pub fn openapi() -> String {
    let mut document = api().into_openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    for (path, item) in &mut document.paths.paths {
        [&mut item.get, &mut item.post].into_iter().flatten().for_each(|it| describe_problems(path, it));
    }
    document.to_pretty_json().expect("the document is JSON")
}

fn describe_problems(path: &str, operation: &mut openapi::path::Operation) {
    let mut common = vec![("400", "`malformed`")];
    common.extend(operation.request_body.as_ref().map(|_| ("413", "`too-large`")));
    if [FARES, OPERATIONS, "/v1/top-ups"].contains(&path) {
        common.extend(submissions::PROBLEMS);
    }
    if operation.security.is_some() {
        common.push(("401", "`unauthorized`: no valid token"));
        common.push(("403", "`forbidden`: the token lacks the scope, or the payee or the amount is beyond it"));
        common.push(("504", "`unknown`: the credential cannot be checked just now. Ask again, or ask another gateway"));
    }
    if operation.tags.iter().flatten().any(|tag| tag == "archive") {
        common.push(("501", "`no-archive`"));
        common.push(("503", "`behind`: the archive does not have enough yet; or `archive-down`. Ask again"));
    }
    let responses = &mut operation.responses.responses;
    for (status, description) in common {
        responses.entry(status.into()).or_insert_with(|| ResponseBuilder::new().description(description).into());
    }
    for (_, response) in responses.iter_mut().filter(|(status, _)| !status.starts_with('2')) {
        if let RefOr::T(response) = response {
            let problem = Content::new(Some(Ref::from_schema_name("Problem")));
            response.content.insert(problem::MEDIA_TYPE.into(), problem.into());
        }
    }
}
