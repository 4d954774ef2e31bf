//! The table of cases (docs/testing.md): a cause has one code, and does one thing to a gate, with a gateway or without.

use crate::problem::Problem;
use axum::response::IntoResponse;
use client::gate::{blames_gate, is_refusal};
use client::{ErrorCode, Unknown};
use protocol::wire::Refusal::{Behind, Busy, NeedsUpgrade, NotReady, PastGrace, Suspended, TooEarly};
use protocol::{MAX_LIFETIME, ShardId, Time, Transaction, fixtures};
use serde_json::{Value, json};

fn cause(name: &str) -> Unknown {
    match name {
        "Overloaded" => Unknown::Overloaded,
        "TimedOut" => Unknown::TimedOut,
        "Unreachable" => Unknown::Unreachable(ShardId(0)),
        "Stalled" => Unknown::Stalled(ShardId(0)),
        "AwaitingCredit" => Unknown::AwaitingCredit,
        "WrongClock" => Unknown::WrongClock,
        "OtherNetwork" => Unknown::OtherNetwork,
        _ => {
            let refusals = [Behind, Busy, NeedsUpgrade, NotReady, PastGrace, Suspended, TooEarly];
            Unknown::Refused(refusals.into_iter().find(|it| format!("{it:?}") == name).expect(name))
        }
    }
}

#[tokio::test]
async fn the_gateway_and_the_client_answer_each_cause_as_the_table_says() {
    let cases: Value = serde_json::from_str(include_str!("../../client/tests/cases.json")).unwrap();
    let mut live = fixtures::transfer(0, 1, 250, 0);
    live.transfer.expiry = Time::from(std::time::SystemTime::now()) + MAX_LIFETIME;
    let fare = Transaction::from(live);
    for case in cases["answers"].as_array().unwrap() {
        let Some(why) = case["cause"].as_str().map(cause) else { continue };
        let (head, body) = Problem::from(why).into_response().into_parts();
        let body: Value = serde_json::from_slice(&axum::body::to_bytes(body, 4096).await.unwrap()).unwrap();
        case["body"].as_object().unwrap().iter().for_each(|(field, value)| assert_eq!(&body[field], value, "{case}"));
        let (status, code) = (head.status.as_u16(), ErrorCode::from(why).given_expiry(fare.expiry()));
        assert_eq!(
            json!([status, code, blames_gate(why, &fare), is_refusal(&fare, status, &body)]),
            json!([case["status"], case["code"], case["refusal"], case["refusal"]]),
            "{case}"
        );
    }
}
