//! What the console's fault buttons call. Only the demo has this route: no gateway holds code that signals a process.

use axum::extract::State;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode, header};
use axum::{Json, Router, routing};
use protocol::PublicKey;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::{mpsc, oneshot};

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Button {
    Kill,
    Pause,
    Resume,
    Restart,
}

#[derive(Deserialize)]
pub struct Press {
    pub validator: PublicKey,
    pub button: Button,
}

pub struct Call {
    /// Without one, it only asks how things stand.
    pub press: Option<Press>,
    pub answer: oneshot::Sender<anyhow::Result<Value>>,
}

type Calls = State<mpsc::Sender<Call>>;
type Answer = Result<Json<Value>, (StatusCode, Json<Value>)>;

pub fn route() -> (Router, mpsc::Receiver<Call>) {
    let (sender, calls) = mpsc::channel(1);
    let look = |calls: Calls, headers: HeaderMap| pass_on(calls, headers, None);
    // `Json` demands its media type, which a page of another origin cannot send without a preflight, and that fails.
    let press = |calls: Calls, headers: HeaderMap, Json(press): Json<Press>| pass_on(calls, headers, Some(press));
    (Router::new().route("/v1/demo/faults", routing::get(look).post(press)).with_state(sender), calls)
}

async fn pass_on(State(calls): Calls, headers: HeaderMap, press: Option<Press>) -> Answer {
    let refusal = |status, detail: &str| (status, Json(json!({ "detail": detail })));
    // A web site that points its own name at 127.0.0.1 needs no preflight.
    let host = headers.get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    if !host.is_some_and(|it| matches!(it.host(), "127.0.0.1" | "localhost")) {
        return Err(refusal(StatusCode::FORBIDDEN, "open the demo at 127.0.0.1 or localhost"));
    }
    let (answer, answered) = oneshot::channel();
    // A call that nobody takes is dropped, and its answer then fails.
    drop(calls.send(Call { press, answer }).await);
    let answer = answered.await.map_err(|_| refusal(StatusCode::SERVICE_UNAVAILABLE, "the demo is stopping"))?;
    answer.map(Json).map_err(|why| refusal(StatusCode::CONFLICT, &format!("{why:#}")))
}
