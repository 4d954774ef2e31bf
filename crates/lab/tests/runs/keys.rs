use crate::rig::Rig;

const TRACE: [(&str, &str); 10] = [
    ("0,order,w0,m0,250", "paid"),
    ("0,pay,w1,m1,300", "paid"),
    ("0,order,w2,m0,20000", "declined"),
    ("2000000,reorder,w0,,250", "denied"),
    ("2000000,refund,w1,,200", "paid"),
    ("2000000,reorder,w2,,70", "paid"),
    ("4000000,reorder,w0,,251", "denied"),
    ("4000000,refund,w1,,200", "denied"),
    ("4000000,refund,w1,,101", "denied"),
    ("6000000,refund,w1,,100", "paid"),
];

#[test]
fn orders_and_refunds_get_the_answers_that_they_should() {
    let rig = Rig::new();
    rig.write("load/genesis.json", r#"{"shards": 2, "wallets": 10, "merchants": 2}"#);
    rig.write("load/trace.csv", &format!("at_us,op,from,to,amount\n{}\n", TRACE.map(|row| row.0).join("\n")));

    let report = rig.pass("--workload load", "");

    assert_eq!(Vec::from_iter(rig.requests().iter().map(|row| row["outcome"].as_str())), TRACE.map(|row| row.1));
    assert_eq!(["keys", "refunds", "repeats"].map(|it| report["checked"][it].clone()), [2, 2, 2]);
}

#[test]
fn keys_and_refunds_hold_while_their_accounts_move_beside_a_liar_and_an_empty_disk() {
    let faults = "300,lie,1,6,forge-payment\n1000,move,0,,50\n1500,restart,0,follower,empty-disk\n";
    let load = "--keys --cards --shards 2 --wallets 2000 --merchants 20 --rate 200 --seconds 6";

    let report = Rig::new().pass_insisting(load, faults);

    for count in ["keys", "refunds", "repeats", "buckets_moved"] {
        assert!(report["checked"][count].as_u64() > Some(20), "{}", report["checked"]);
    }
}
