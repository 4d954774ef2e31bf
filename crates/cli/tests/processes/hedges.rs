//! What a gateway tells a gate that has a spare.

use crate::rig::{Rig, eventually};
use crate::service::gateway;
use fleet::Derived::{Merchant, Wallet};
use rustix::process::Signal;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

const STALL: Duration = Duration::from_millis(500);

#[test]
fn a_gateway_declines_a_hedge_only_while_its_own_fares_are_as_slow() {
    let rig = Rig::start(1);
    let (_gateway, api) = gateway(&rig, "--anonymous pay");
    let hedge =
        |after_ms: &str| api.with("Hedged-After", after_ms).submit(&rig.fare(Wallet(0), Merchant(0), 1), 30_000);
    assert_eq!(hedge("soon").kind(), (400, "malformed"));
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        for wallet in 1..20 {
            let (api, rig, is_done) = (&api, &rig, &is_done);
            let pay = move || api.pay(&rig.fare(Wallet(wallet), Merchant(0), 1));
            scope.spawn(move || (0..2000).take_while(|_| !is_done.load(Relaxed)).for_each(|_| drop(pay())));
        }
        eventually("it declines one that has waited less than its own fares", || hedge("1").json["code"] == "busy");
        assert_eq!(hedge("600000").status, 200);
        is_done.store(true, Relaxed);
    });
    eventually("it takes any once it is idle", || {
        thread::sleep(STALL);
        hedge("1").status == 200
    });
}

#[test]
fn a_gateway_that_was_stopped_says_so() {
    let rig = Rig::start(1);
    let (gateway, api) = gateway(&rig, "");
    eventually("an answer says that it has stalled", || {
        gateway.signal(Signal::STOP);
        thread::sleep(STALL);
        gateway.signal(Signal::CONT);
        let answer = api.agent.get(format!("{}/v1/genesis", api.url)).call().unwrap();
        answer.headers().get("stalled").is_some_and(|it| it.to_str().unwrap().parse::<u8>().unwrap() >= 50)
    });
}
