//! L3, M7: a payer that is over its rate changes no honest leader, and hides no liar.

use super::Figures;
use super::tests::try_to_play;
use std::fmt::Write;

/// For 18 s, 500 riders a second pay, and one account pays twice its rate. Also returns each rider's wait in ms, if it was paid.
fn beside_a_payer_over_its_rate(faults: &str) -> (Figures, Vec<Option<u64>>) {
    let (folder, mut trace) = (tempfile::tempdir().unwrap(), "at_us,op,from,to,amount\n".to_owned());
    for at in (0..18_000_000).step_by(2_000) {
        writeln!(trace, "{at},pay,w{},m1,1", at / 2_000).unwrap();
        (0..4).for_each(|nth| writeln!(trace, "{},pay,m0,m1,1", at + 500 * nth).unwrap());
    }
    std::fs::write(folder.path().join("trace.csv"), trace).unwrap();
    std::fs::write(folder.path().join("genesis.json"), r#"{"shards":1,"wallets":9000,"merchants":2}"#).unwrap();
    let files = format!("--workload {0} --requests {0}/requests.csv", folder.path().display());
    let options = format!("--rtt-ms 20 --gateways 1 --as-gateways --set payer_rate=1000 {files}");
    let figures = try_to_play(&options, faults).unwrap();
    assert!(figures.violations.is_empty(), "{figures}");

    let mut requests = csv::Reader::from_path(folder.path().join("requests.csv")).unwrap();
    let rows = requests.deserialize::<(usize, String, u64, Option<u64>, String)>().map(Result::unwrap);
    let riders = rows.filter(|(row, ..)| row % 5 == 0);
    let waits =
        riders.map(|(_, _, at, answered, outcome)| Some((answered? - at) / 1_000).filter(|_| outcome == "paid"));
    (figures, waits.collect())
}

fn longest(waits: &[Option<u64>]) -> Option<u64> {
    waits.iter().try_fold(0, |longest, wait| Some(longest.max((*wait)?)))
}

#[test]
fn a_payer_over_its_rate_changes_no_leader_and_delays_no_rider() {
    let (figures, waits) = beside_a_payer_over_its_rate("");
    assert!(
        figures.view_changes == 0 && longest(&waits).is_some_and(|it| it <= 58),
        "{:?}\n{figures}",
        longest(&waits)
    );
}

#[test]
fn a_liar_beside_it_is_deposed_and_costs_riders_no_fare() {
    for lie in ["limited", "busy", "censor", "starve"] {
        let (figures, waits) = beside_a_payer_over_its_rate(&format!("14000,lie,0,0+4,{lie}"));
        let longest = longest(&waits);
        assert!(figures.view_changes > 0 && longest.is_some_and(|it| it <= 550), "{lie}: {longest:?}\n{figures}");
    }
}
