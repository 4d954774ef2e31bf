//! What commands, `/ready` and metrics tell an operator is true, and says what to do.

use crate::credentials::new_issuer;
use crate::history::wait_for_archive;
use crate::monitoring::Monitored;
use crate::rig::{Rig, SHARD, eventually, seats_of};
use crate::service::{Service, add_token, gateway};
use crate::shell::{BINARY, Shell};
use fleet::Derived::{Merchant, Wallet};
use rcgen::{CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, date_time_ymd};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::time::{Duration, SystemTime};

#[test]
fn init_leaves_out_empty_accounts_knows_a_row_of_totals_and_doubts_a_typo() {
    let shell = Shell::new();
    let [a, b, c] = [0, 1, 2].map(|number| Wallet(number).address());
    let (init, rows) =
        ("init --balances b.csv --ignore-size", format!("Name;Address;Balance\nA;{a};700\nB;{b};0\nC;{c};50\n"));
    shell.write("b.csv", &format!("{rows}Total;;750\n"));
    shell.refuses(init, 1, "line 5: this is the sum of the rows above. Delete line 5, and give the sum as --total 750");
    shell.write("b.csv", &format!("{rows}D;;751\n"));
    shell.refuses(init, 1, "line 5: expected `address,balance`");
    shell.write("b.csv", &format!("address,balance,name\n{a},1,O00\n"));
    shell.refuses(init, 1, "`1,O00` may be one number or two");
    shell.write("b.csv", &format!("Address,Balance (EUR)\n{a},7\n"));
    shell.refuses(init, 1, "Money is counted in minor units");
    shell.write("b.csv", &format!("{a},0\n"));
    shell.refuses(init, 1, "every balance in b.csv is zero");

    shell.write("b.csv", &rows);
    let [made, warnings] = shell.run(&format!("{init} --total 750"), 0);
    assert!(made.contains("2, from b.csv") && warnings.contains("since their balance is 0: 1."), "{made}{warnings}");
    shell.says("archive --help", 0, "35d]");
}

#[test]
fn a_keyed_payment_that_is_run_again_finds_its_own_receipt_and_no_other() {
    let rig = Rig::start(1);
    let top_up = |key: &str| {
        format!("top-up --from w0 --to w1 --amount 5 --idempotency-key {key} --receipt r.json --timeout 100")
    };
    let (first, receipt) = (rig.shell.json(&top_up("a"), 0), rig.shell.read("r.json"));
    for state in ["", " --state elsewhere"] {
        let [again, warnings] = rig.shell.run(&(top_up("a") + state), 0);
        assert!(again.contains(first["id"].as_str().unwrap()) && warnings.is_empty(), "{again}{warnings}");
    }
    rig.shell.says(&top_up("b"), 1, "r.json exists");
    rig.shell.says("pay --from w0 --to w1 --amount 5 --receipt r.json", 1, "r.json exists");
    assert_eq!(rig.shell.read("r.json"), receipt);
    assert_eq!(rig.shell.json("balance w1 --timeout 100", 0)["balance"], 10_005);
}

#[test]
fn a_question_is_unknown_while_the_index_is_made_again() {
    let rig = Rig::start(1);
    let archive = Service::start(&rig, "archive");
    wait_for_archive(&rig, "network/archive.index");
    archive.stop();
    rig.shell.write("network/archive.index/rebuilding", "");
    rig.shell.says("history w0 --timeout 1", 6, "being made again");
}

#[test]
fn a_list_that_is_unchecked_names_its_one_cause() {
    let rig = Rig::start(1);
    let _archive = Service::start(&rig, "archive");
    rig.shell.json("pay --from w0 --to m0 --amount 5 --timeout 100", 0);
    eventually("it is archived", || rig.shell.command("history m0").output().unwrap().status.success());
    rig.kill(seats_of(SHARD));
    rig.shell.says("history m0 --timeout 1", 6, "since the validators did not answer\n");
    fs::remove_file(rig.shell.path("network/access.key")).unwrap();
    rig.shell.says("history m0 --timeout 1", 6, "Give it an access.key\n");
}

#[test]
fn the_advice_for_a_damaged_file_is_the_runbooks() {
    let advice = |path: &str| archive::Error::File { path: path.into(), why: "it is missing".into() }.to_string();
    assert!(advice("debits/000001-000001.parquet").contains("--reindex"));
    assert!(advice("segments/000001").contains("from a backup"));
}

#[test]
fn the_archives_group_can_read_its_views_whatever_the_umask() {
    let rig = Rig::start(1);
    let mut command = Command::new("sh");
    command.args(["-c", r#"umask 077; exec "$0" archive --files srv/history"#, BINARY]).current_dir(rig.shell.path(""));
    let _archive = Service::spawn(&mut command);
    rig.pay(&rig.fares(1));
    eventually("there are views", || rig.shell.path("srv/history/views.sql").exists());
    let mode = |path| fs::metadata(path).map(|it| it.mode() & 0o777);
    for (name, expected) in
        [("srv", 0o750), ("srv/history", 0o750), ("srv/history/listed", 0o750), ("srv/history/views.sql", 0o640)]
    {
        assert_eq!(mode(rig.shell.path(name)).unwrap(), expected, "{name}");
    }
    let listed = fs::read_dir(rig.shell.path("srv/history/listed")).unwrap().flat_map(|it| mode(it.unwrap().path()));
    assert_eq!(Vec::from_iter(listed.filter(|&it| it != 0o640)), [0; 0]);
    assert_eq!(mode(rig.shell.path("network/archive.record")).unwrap(), 0o700);
}

#[test]
fn a_refund_service_is_not_ready_while_its_gates_report_only_for_another_merchant() {
    let (rig, front) = (Rig::start(1), Monitored::anywhere());
    add_token(&rig, "gate", &format!("refund:{}", Merchant(0).address()));
    let till = rig.shell.json("keygen till.key", 0)["address"].as_str().unwrap().to_owned();
    let _service =
        Service::start(&rig, &format!("refund-service --till till.key --listen 127.0.0.1:0 --monitor {}", front.0));
    front.says("/ready", 503, "add --account and --under");
    add_token(&rig, "own", &format!("refund:{till}"));
    front.says("/ready", 200, "ready");
}

#[test]
fn a_certificate_lasts_no_longer_than_its_issuers() {
    let (rig, front) = (Rig::start(1), Monitored::anywhere());
    let params = |name: &str, last_year| {
        let mut params = CertificateParams::new([name.to_owned()]).unwrap();
        params.distinguished_name.push(DnType::CommonName, name);
        (params.not_after, params.is_ca) =
            (date_time_ymd(last_year, 1, 1), IsCa::Ca(rcgen::BasicConstraints::Unconstrained));
        params
    };
    let key = || KeyPair::generate().unwrap();
    let [root, old_root] = ["root", "old"].map(|name| CertifiedIssuer::self_signed(params(name, 4000), key()).unwrap());
    let (own_key, crossed) = (key(), params("root", 2001).signed_by(root.key(), &old_root).unwrap());
    rig.shell.write("key.pem", &own_key.serialize_pem());
    let write_chain = |issuers_last_year| {
        let issuer = CertifiedIssuer::signed_by(params("issuer", issuers_last_year), key(), &root).unwrap();
        let own = params("gateway", 4000).signed_by(&own_key, &issuer).unwrap();
        rig.shell.write("next.pem", &[own.pem(), issuer.pem(), crossed.pem()].concat());
        fs::rename(rig.shell.path("next.pem"), rig.shell.path("cert.pem")).unwrap();
    };
    let expiry = || front.figure("ridgeline_gateway_certificate_expiry_seconds") as i64;

    write_chain(3000);
    let _gateway = gateway(&rig, &format!("--tls-cert cert.pem --tls-key key.pem --monitor {}", front.0));
    assert_eq!(expiry(), date_time_ymd(3000, 1, 1).unix_timestamp());
    write_chain(2001);
    eventually("the renewal is refused", || front.figure("ridgeline_gateway_certificate_failures_total") > 0.0);
    assert_eq!(expiry(), date_time_ymd(3000, 1, 1).unix_timestamp());
    front.says("/ready", 200, "ready");
}

#[test]
fn a_restart_does_not_make_a_revocation_list_younger() {
    const DAY: Duration = Duration::from_secs(86_400);
    let rig = Rig::stopped(1, |_| ());
    new_issuer(&rig);
    let kept = || {
        let files = fs::read_dir(rig.shell.path("network/revocations")).into_iter().flatten().flatten();
        files.map(|it| it.path()).find(|it| it.extension().is_some_and(|it| it == "jwt"))
    };
    let restart = || {
        let front = Monitored::anywhere();
        let service = gateway(&rig, &format!("--monitor {}", front.0));
        (service, move || front.figure("ridgeline_gateway_revocations_age_seconds"))
    };
    let first = restart();
    eventually("the list is kept", || kept().is_some());
    drop(first);

    let (list, file) = (rig.shell.path("issuer/public/revoked.jwt"), fs::File::open(kept().unwrap()).unwrap());
    file.set_modified(SystemTime::now() - DAY).unwrap();
    fs::rename(&list, rig.shell.path("aside")).unwrap();
    let (_second, age) = restart();
    assert!(age() >= DAY.as_secs_f64());
    fs::rename(rig.shell.path("aside"), &list).unwrap();
    eventually("it is fetched again", || age() < 3_600.0);
    eventually("a restart would know", || file.metadata().unwrap().modified().unwrap() > SystemTime::now() - DAY / 2);
}
