//! A query parameter that a route does not know is refused. To ignore `?to=` would be to answer another question.

use crate::problem::Problem;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{Method, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use foldhash::HashMap;
use std::collections::BTreeSet;
use std::sync::Arc;
use utoipa::openapi::path::{Operation, ParameterIn};
use utoipa::openapi::{OpenApi, RefOr};

/// Clients send it with every request, and a route that never waits keeps within any limit.
const ON_EVERY_ROUTE: &str = "wait_ms";

/// The names that the OpenAPI document lists, by path, for GET and for POST. So a new route needs nothing here.
pub(super) struct Known(HashMap<String, [Option<BTreeSet<String>>; 2]>);

impl Known {
    pub fn of(document: &OpenApi) -> Self {
        let names = |operation: &Operation| {
            let in_query = operation.parameters.iter().flatten().filter_map(|parameter| match parameter {
                RefOr::T(it) if it.parameter_in == ParameterIn::Query => Some(it.name.clone()),
                _ => None,
            });
            in_query.chain([ON_EVERY_ROUTE.into()]).collect()
        };
        let paths = document.paths.paths.iter();
        Self(
            paths
                .map(|(path, item)| (path.clone(), [&item.get, &item.post].map(|it| it.as_ref().map(names))))
                .collect(),
        )
    }

    pub fn check(&self, path: &str, method: &Method, uri: &Uri) -> Result<(), Problem> {
        let of_method = self.0.get(path).and_then(|[get, post]| match *method {
            Method::GET | Method::HEAD => get.as_ref(),
            Method::POST => post.as_ref(),
            _ => None,
        });
        let (Some(known), Some(query)) = (of_method, uri.query()) else { return Ok(()) };
        let Some((name, _)) = form_urlencoded::parse(query.as_bytes()).find(|(name, _)| !known.contains(&**name))
        else {
            return Ok(());
        };
        let known = Vec::from_iter(known.iter().map(String::as_str)).join(", ");
        Err(Problem::malformed(&format!("`{name:.64}`"), format!("this route has no such parameter. It takes {known}")))
    }
}

pub(super) async fn refuse_unknown(
    known: State<Arc<Known>>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    match known.check(path.as_str(), request.method(), request.uri()) {
        Ok(()) => next.run(request).await,
        Err(problem) => problem.into_response(),
    }
}
