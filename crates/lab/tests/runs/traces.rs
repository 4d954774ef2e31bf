use crate::rig::{Rig, assert_all_paid, expect_exit};

#[test]
fn every_kind_of_row_gets_the_answer_that_it_should() {
    let rig = Rig::new();
    rig.write("load/genesis.json", r#"{"shards": 2, "wallets": 10, "merchants": 2}"#);
    let trace = [
        ("0,pay,w0,m0,250", "paid", "9750"),
        ("0,resend,w0,,", "paid", "9750"),
        ("1000,pay,w1,w2,10001", "declined", "10000"),
        ("1000,pay,w3,m1,18446744073709551615", "declined", "10000"),
        ("2000,pay,w4,m1,0", "invalid", ""),
        ("2000,pay,w5,w6,10000", "paid", "0"),
        ("2000,pay,m1,w7,1000000", "paid", "99000000"),
        ("3000,pay,w8,w8,1", "paid", "10000"),
        ("500000,resend,w0,,", "paid", "9750"),
        ("500000,resend,w1,,", "declined", "10000"),
        ("500000,resend,w4,,", "invalid", ""),
        ("600000,read,w1,w2,", "read", "10000"),
    ];
    rig.write("load/trace.csv", &format!("at_us,op,from,to,amount\n{}\n", trace.map(|row| row.0).join("\n")));

    let report = rig.pass("--workload load", "");

    let requests = rig.requests();
    let seen: Vec<_> = requests.iter().map(|row| (row["outcome"].as_str(), row["balance"].as_str())).collect();
    assert_eq!(seen, trace.map(|(_, outcome, balance)| (outcome, balance)));
    assert_eq!(
        ["shard", "height", "index"].map(|it| &requests[0][it]),
        ["shard", "height", "index"].map(|it| &requests[8][it])
    );
    assert_eq!(["offered", "paid", "declined", "invalid"].map(|it| report["pays"][it].clone()), [7, 4, 2, 1]);
    assert_eq!(report["checked"]["closing_balances"], 12);
    expect_exit(&rig.command("check out").output().unwrap(), 0);
}

#[test]
fn a_round_trip_is_added_to_every_link() {
    let report = Rig::new().pass("--shards 2 --wallets 2000 --rate 100 --seconds 2 --rtt-ms 60 --verify-each", "");

    assert_all_paid(&report);
    // A read goes to a validator and back. A fare takes one trip more, between validators. A slow machine only adds.
    assert!(report["read_ms"]["p50"].as_f64().unwrap() >= 60.0, "{}", report["read_ms"]);
    assert!(report["wait_ms"]["p50"].as_f64().unwrap() >= 90.0, "{}", report["wait_ms"]);
    assert_eq!(report["setup"]["wrapped_processes"], 21);
    assert!(report["sync_ms"]["max"].as_f64().unwrap() > 0.0, "{}", report["sync_ms"]);
}
