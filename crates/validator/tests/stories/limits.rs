//! M4: a refusal says whose it is.

use crate::stage::Shard;
use protocol::fixtures;
use protocol::wire::{CallerId, Limit, Refusal, Reply, Request};
use ridgeline_validator::{ClientId, Config, Input};
use std::time::Duration;

fn refusals(shard: &mut Shard, requests: impl Iterator<Item = Request>) -> Vec<Refusal> {
    shard.meddling.replies.clear();
    shard.flood(0, requests.map(|request| Input::Request(ClientId(0), request)));
    let refusal = |(_, reply): &(_, Reply)| if let Reply::NotTaken { why, .. } = reply { Some(*why) } else { None };
    shard.meddling.replies.iter().filter_map(refusal).collect()
}

/// U6.
#[test]
fn a_payer_over_its_rate_is_told_so_unless_its_client_knows_only_busy() {
    let mut shard = Shard::honest_with(Config { payer_rate: 10, ..Config::default() });
    shard.wait(Duration::from_millis(100));
    let pay = |number| Request::Pay(fixtures::transfer(0, 0, 1, number));
    assert_eq!(refusals(&mut shard, (0..30).map(pay)).last(), Some(&Refusal::Busy));
    let greeted = [Request::GREETING, pay(30)].into_iter();
    assert_eq!(refusals(&mut shard, greeted), [Refusal::Limited(Limit::Payer)]);
}

#[test]
fn ever_new_callers_buy_a_connection_no_more_fares_that_cannot_be_paid() {
    let mut shard = Shard::honest_with(Config { shard_rate: 100_000, ..Config::default() });
    shard.wait(Duration::from_millis(100));
    let model = fixtures::transfer(9, 0, 1, 0);
    let pay = |number: u32| {
        let mut signed = model.clone();
        signed.transfer.nonce = u128::from(number).to_le_bytes();
        Request::PayFor { caller: CallerId(number), age_ms: 0, signed: signed.into() }
    };
    let refused = refusals(&mut shard, [Request::GREETING].into_iter().chain((0..6_000).map(pay)));
    assert!(refused[..900].iter().all(|&why| why == Refusal::Limited(Limit::Caller)));
}
