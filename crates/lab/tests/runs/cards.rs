use crate::rig::{Rig, assert_all_paid, expect_exit};

const TRACE: [(&str, &str, &str); 15] = [
    ("0,debit,w0,m0,250", "paid", "9750"),
    ("0,split,w1,m1,300", "paid", "9700"),
    ("0,hold,w2,m0,400", "done", ""),
    ("0,debit,w3,m0,9996", "declined", "10000"),
    ("0,debit,w4,m0,20001", "denied", ""),
    ("0,debit,w5,m0,0", "invalid", ""),
    ("0,close,w6,,", "done", ""),
    ("2000000,resend,w1,,", "paid", "9700"),
    ("2000000,pay,w2,m0,9591", "declined", "10000"),
    ("2000000,debit,w6,m0,1", "denied", ""),
    ("2000000,issue,w6,,", "done", ""),
    ("4000000,debit,w6,m0,1", "paid", "9999"),
    ("4000000,capture,w2,,150", "paid", ""),
    ("6000000,capture,w2,,150", "denied", ""),
    ("6000000,read,w2,w2,", "read", "9850"),
];

fn rig_with_every_kind_of_row() -> Rig {
    let rig = Rig::new();
    rig.write("load/genesis.json", r#"{"shards": 2, "wallets": 10, "merchants": 2, "cards": true}"#);
    rig.write("load/trace.csv", &format!("at_us,op,from,to,amount\n{}\n", TRACE.map(|row| row.0).join("\n")));
    rig
}

#[test]
fn every_kind_of_operation_gets_the_answer_that_it_should() {
    let rig = rig_with_every_kind_of_row();

    let report = rig.pass("--workload load", "");

    let requests = rig.requests();
    let seen = Vec::from_iter(requests.iter().map(|row| (row["outcome"].as_str(), row["balance"].as_str())));
    assert_eq!(seen, TRACE.map(|(_, outcome, balance)| (outcome, balance)));
    assert_eq!(["offered", "paid", "done", "denied"].map(|it| report["pays"][it].clone()), [13, 4, 3, 3]);
    assert_eq!([&report["checked"]["operations"], &report["wait_ms_by_op"]["capture"]["count"]], [11, 2]);
}

#[test]
fn the_virtual_clock_gives_the_same_answers() {
    let rig = rig_with_every_kind_of_row();
    rig.write("out/requests.csv", "");

    expect_exit(&rig.command("virtual --workload load --requests out/requests.csv").output().unwrap(), 0);

    assert_eq!(Vec::from_iter(rig.requests().iter().map(|row| row["outcome"].as_str())), TRACE.map(|row| row.1));
}

#[test]
fn cards_pay_while_their_accounts_move_and_a_validator_comes_back_empty() {
    let faults = "500,move,0,,25\n1000,restart,1,follower,empty-disk\n";
    let report = Rig::new().pass_insisting("--cards --shards 2 --wallets 2000 --rate 200 --seconds 4", faults);

    assert_all_paid(&report);
    assert_eq!(report["checked"]["operations"], report["pays"]["offered"]);
    assert!(report["buckets_moved"].as_u64() > Some(0));
}

#[test]
fn a_day_with_cards_has_every_operation_and_passes() {
    let rig = Rig::new();
    let day = "day --out day --cards --shards 2 --wallets 2000 --merchants 50 --rate 500 --seconds 6";
    expect_exit(&rig.command(day).output().unwrap(), 0);

    let report = rig.pass_insisting("--workload day", "2000,move,1,,25\n");

    let kinds = Vec::from_iter(report["wait_ms_by_op"].as_object().unwrap().keys().cloned());
    assert_eq!(kinds.join(" "), "capture close debit hold issue pay split");
    assert!(report["pays"]["denied"].as_u64() > Some(0) && report["pays"]["unknown"] == 0, "{}", report["pays"]);
}
