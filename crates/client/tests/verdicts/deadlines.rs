//! M3, and rules 2 and 3 of gates: what a fare may still do, on each side of each of its deadlines.

use crate::forge::*;
use protocol::fixtures::{START, address, wallet};
use protocol::*;
use serde_json::{Value, json};

pub fn deadlines() -> Vec<Value> {
    let case = |(name, after_expiry_ms, timing, may_open_ms): (&str, i64, &str, u64), is_a_gates: bool| {
        let nonce = if is_a_gates { *b"gate:00000000000" } else { [7; 16] };
        let (payer, payee, amount, reference) = (address(0), address(1), Amount(250), Reference::default());
        let fare = Transfer { network: genesis().network, payer, payee, amount, expiry: START, nonce, reference };
        json!({
            "name": format!("{name}, of {}", if is_a_gates { "a gate" } else { "an app" }),
            "verdict": "ok",
            "bytes": hex(&fare.sign(&wallet(0))),
            "now_ms": (START.0 / 1000).strict_add_signed(after_expiry_ms),
            "shows": {
                "is_live": timing == "live",
                "is_past_grace": timing == "past grace",
                "may_open_ms": if is_a_gates { may_open_ms } else { 0 },
            },
        })
    };
    let times = [
        ("signed an hour ahead", -3_600_000, "early", 135_000),
        ("just too far ahead", -120_001, "early", 135_000),
        ("as far ahead as may be", -120_000, "live", 135_000),
        ("new", -30_000, "live", 45_000),
        ("at its expiry", 0, "live", 15_000),
        ("just expired", 1, "in grace", 14_999),
        ("as its rider leaves a gate whose clock is behind", 15_000, "in grace", 0),
        ("at the end of its grace", 60_000, "in grace", 0),
        ("just past its grace", 60_001, "past grace", 0),
    ];
    times.into_iter().flat_map(|it| [case(it, true), case(it, false)]).collect()
}

pub fn shown_by(fare: Transfer, now: Time) -> Value {
    let timing = Timing::of(fare.expiry, now);
    let may_open_ms = Fare::Transfer(fare).may_open_for(now).as_millis() as u64;
    json!({ "is_live": timing == Timing::Live, "is_past_grace": timing == Timing::PastGrace, "may_open_ms": may_open_ms })
}
