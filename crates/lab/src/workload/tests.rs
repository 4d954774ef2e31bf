use super::*;
use protocol::{Amount, Seat, ShardId};
use std::fs;
use std::time::Duration;

const TRACE: &str = "at_us,op,from,to,amount\n";
const FAULTS: &str = "at_ms,action,shard,validators,arg\n";

fn read(trace: &str, faults: &str) -> Result<Workload> {
    let folder = tempfile::tempdir()?;
    fs::write(folder.path().join("genesis.json"), r#"{"shards": 2, "wallets": 10, "merchants": 3}"#)?;
    fs::write(folder.path().join("trace.csv"), format!("{TRACE}{trace}"))?;
    fs::write(folder.path().join("faults.csv"), format!("{FAULTS}{faults}"))?;
    Workload::read(folder.path())
}

#[test]
fn a_resend_repeats_its_own_clients_latest_pay() {
    let trace = "0,pay,w1,m2,5\r\n1,pay,w1,m0,18446744073709551615\n2,pay,m1,w9,0\n3,read,w1,m1,\n4,resend,w1,,\n";
    let rows = read(trace, "").unwrap().rows;

    let (from, to) = (Account::wallet(1), Account::merchant(0));
    assert_eq!(rows[4], Row { at_us: 4, op: Op::Resend, from, to, amount: Amount(u64::MAX), original: 1 });
    assert_eq!((rows[3].op, rows[3].to, rows[3].original), (Op::Read, Account::merchant(1), 3));
}

#[test]
fn a_fault_of_gateways_names_them_by_number() {
    let workload = read("", "5,pause,gateways,11+0,\n").unwrap();

    assert_eq!(workload.faults[0].to_string(), "pause: gateway 0+11");
    assert_eq!(workload.last_gateway_hit(), Some(11));
    for (row, why) in [("5,lie,gateways,0,mute", "gateways take"), ("5,kill,gateways,64,", "from 0 to 63")] {
        assert!(format!("{:#}", read("", row).unwrap_err()).contains(why), "{row}");
    }
}

#[test]
fn faults_of_one_time_keep_their_order() {
    let faults = read("", "9,restart,gov,faulted,old-disk\n5,lie,all,3+0,bad-state\n5,move,1,,25\n").unwrap().faults;

    let actions: Vec<_> = faults.iter().map(|fault| fault.action).collect();
    assert_eq!(
        actions,
        [Action::Lie(Some(Lie::BadState)), Action::Move { percent: 25, to: None }, Action::Restart(Disk::Old)]
    );
    assert_eq!(faults[0].targets, Targets::Seats(vec![Seat::new(0), Seat::new(3)]));
    assert_eq!(faults[0].shards.list(2), [ShardId::GOVERNANCE, ShardId(0), ShardId(1)]);
}

#[test]
fn a_workload_from_a_spreadsheet_is_the_same_workload() {
    let clean = read("1000,pay,w1,m0,250\n", "5,kill,0,leader,\n").unwrap();
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in [
        ("genesis.json", r#"{"shards": 2, "wallets": 10, "merchants": 3}"#),
        ("trace.csv", "Monday;;\rOp;At_us;From;To;Amount;Note\r\"Pay\";1 000;W1;m0;250;first\r;;;;;\r"),
        ("faults.csv", "at_ms\taction\tshard\tvalidators\targ\r\n# once\r\n5\tKILL\t0\tleader\r\n"),
    ] {
        let bytes: Vec<_> = format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        fs::write(folder.path().join(name), bytes).unwrap();
    }
    let saved = Workload::read(folder.path()).unwrap();
    assert_eq!((saved.rows, saved.faults), (clean.rows, clean.faults));
}

#[test]
fn errors_name_the_line_and_the_remedy() {
    for (trace, faults, expected) in [
        ("5,pay,w1,m0,1\n4,pay,w1,m0,1\n", "", "trace.csv, line 3: time goes back here; sort the rows by at_us"),
        ("0,pay,w10,m0,1\n", "", "line 2: from is w10, and genesis.json has no such account"),
        ("0,pay,w1,m0,-1\n", "", "amount is `-1`"),
        ("0,pay,w1,m0,1\n1,resend,w2,,\n", "", "w2 resends, but has not paid yet"),
        ("0,hold,w1,m0,1\n", "", "line 2: hold needs cards: add `\"cards\": true` to genesis.json"),
        ("0,pay,w1,m0,1,2\n", "", "more than 5 fields"),
        ("", "0,kill,2,leader,\n", "faults.csv, line 2: there is no shard 2"),
        ("", "0,kill,0,7,\n", "seats from 0 to 6"),
        (
            "",
            "0,lie,0,leader,fib\n",
            "equivocate, withhold, censor, bad-state, forge-credit, forge-payment, stale-read, slander, random, \
             starve, junk, hold-slices, busy, mute, limited or honest",
        ),
        ("", "0,add-shard,gov,,\n1,retire,2,,\n2,retire,3,,\n", "line 4: there is no shard 3"),
        ("", "0,drain,0,,5\n", "drain takes none"),
        ("", "0,await,0,,godot\n", "await takes one of decided, done, stalled"),
        ("", "0,throttle,0,leader,-1\n", "throttle takes Mbit/s"),
        ("", "0,throttle,0,leader,NaN\n", "throttle takes Mbit/s"),
        ("", "0,delay,0,leader,\n", "arg is ``"),
    ] {
        let error = format!("{:#}", read(trace, faults).unwrap_err());
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn built_in_traffic_is_poisson_and_zipf_with_two_percent_reads() {
    let population = Population { shards: 4, wallets: 1_000_000, merchants: 9_000, cards: false };
    let traffic = Traffic { pays_per_s: 20_000.0, seconds: 10.0, seed: 7 };
    let workload = traffic.generate(population).unwrap();
    let pays: Vec<_> = workload.rows.iter().filter(|row| row.op == Op::Pay).collect();
    let is_near = |count: usize, share: f64| (count as f64 / (200_000.0 * share) - 1.0).abs() < 0.05;
    let fares_to = |rank| pays.iter().filter(|pay| pay.to == Account::merchant(rank)).count();
    let gaps_over_the_mean = pays.windows(2).filter(|pair| pair[1].at_us - pair[0].at_us > 50).count();

    assert!(is_near(pays.len(), 1.0) && is_near(workload.count(Op::Read), 0.02));
    assert!(is_near(fares_to(0), 1.0 / 9.68) && is_near(fares_to(1), 0.5 / 9.68));
    assert!(is_near(gaps_over_the_mean, (-1.0f64).exp()));
    assert!(workload.rows.is_sorted_by_key(|row| row.at_us));
    assert!(workload.rows.iter().zip(0..).all(|(row, number)| row.original == number));
    assert_eq!(workload.rows, traffic.generate(population).unwrap().rows);
}

fn sites(rows: &str) -> Result<Sites> {
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, format!("from,to,rtt_ms\n{rows}"))?;
    Sites::read(file.path())
}

#[test]
fn seats_and_gates_are_dealt_round_the_sites() {
    let sites = sites("north,south,20\nwest,north,60\nsouth,west,41\nwest,west,2\n").unwrap();
    let seat = |index| Party::Seat(Seat::new(index));

    assert_eq!(sites.one_way(seat(0), seat(4)), Duration::from_millis(10));
    assert_eq!(sites.one_way(Party::Gate(2), seat(1)), Duration::from_micros(20_500));
    assert_eq!(sites.one_way(seat(0), seat(3)), Duration::ZERO);
    assert_eq!(sites.one_way(seat(5), Party::Standby(2)), Duration::from_millis(1));
    assert_eq!(sites.longest_round_trip(), Duration::from_millis(60));
}

#[test]
fn a_file_of_sites_has_each_pair_once() {
    for (rows, expected) in [
        ("", "names no site"),
        ("a,b,20\na,c,20\n", "no row for b and c"),
        ("a,b,20\nb,a,30\n", "line 3: b and a have a row already"),
        ("a,b,-1\n", "rtt_ms is `-1`"),
        ("a,b,1\nc,d,1\ne,f,1\ng,h,1\n", "more sites than the 7 seats"),
    ] {
        let error = format!("{:#}", sites(rows).unwrap_err());
        assert!(error.contains(expected), "{error}");
    }
}
