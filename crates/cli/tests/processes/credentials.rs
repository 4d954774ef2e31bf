//! P20 to P22: device credentials, from the command that issues them to a running gateway.

use crate::monitoring::Monitored;
use crate::rig::{Rig, eventually};
use crate::service::{Caller, add_token, gateway};
use crate::shell::Shell;
use fleet::Derived::{Merchant, Wallet};
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};
use std::{fs, thread};

const LIST: &str = "issuer/public/revoked.jwt";
const AGE: &str = "ridgeline_gateway_revocations_age_seconds";
pub const GATES: &str = "device,payees,max_amount\ngate-17,m0,500\ngate-18,m0 m1,any\n";

/// With a web server for its list.
pub fn new_issuer(rig: &Rig) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/revoked.jwt", listener.local_addr().unwrap());
    rig.shell.run(&format!("credential new-issuer metro --payees m0,m1 --revocations {url}"), 0);
    serve_list(listener, &rig.shell);
}

pub fn serve_list(listener: TcpListener, shell: &Shell) {
    let file = shell.path(LIST);
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let (status, body) = fs::read_to_string(&file).map_or((404, String::new()), |list| (200, list));
            let _ = write!(stream, "HTTP/1.1 {status} -\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        }
    });
}

/// Each device's id and credential.
pub fn issue(rig: &Rig, devices: &str) -> BTreeMap<String, (String, String)> {
    let out = rig.shell.path("out.csv");
    rig.shell.write("gates.csv", devices);
    rig.shell.run("credential issue gates.csv --out out.csv", 0);
    assert_eq!(fs::metadata(&out).unwrap().mode() & 0o777, 0o600);
    let rows = csv::Reader::from_path(&out).unwrap().into_deserialize().map(Result::unwrap);
    let issued = rows.map(|(device, id, credential)| (device, (id, credential))).collect();
    fs::remove_file(out).unwrap();
    issued
}

/// One that keeps to plain requests, and one that does not.
pub fn both_paths(api: &Caller, credential: &str) -> [Caller; 2] {
    [api.bearing(credential), api.bearing(credential).with("Connection", "close")]
}

fn status(rig: &Rig, gate: &Caller) -> u16 {
    gate.pay(&rig.fare(Wallet(0), Merchant(0), 1)).status
}

#[test]
fn a_device_pays_only_its_payees_up_to_its_limit_until_it_is_revoked() {
    let rig = Rig::start(1);
    let token = add_token(&rig, "till", "pay");
    let (_gateway, api) = gateway(&rig, "");
    new_issuer(&rig);
    let (first, second) = (issue(&rig, GATES), issue(&rig, GATES));
    eventually("the gateway knows the issuer", || status(&rig, &api.bearing(&first["gate-18"].1)) == 200);

    // Each path meets a credential that is not in the cache.
    for (path, issued) in [&first, &second].into_iter().enumerate() {
        let gate = &both_paths(&api, &issued["gate-17"].1)[path];
        assert_eq!(gate.pay(&rig.fare(Wallet(1), Merchant(0), 500)).status, 200);
        assert_eq!(gate.pay(&rig.fare(Wallet(1), Merchant(0), 501)).kind(), (403, "forbidden"));
        assert_eq!(gate.pay(&rig.fare(Wallet(1), Merchant(1), 1)).kind(), (403, "forbidden"));
        assert_eq!(gate.get(&format!("/v1/accounts/{}/balance", Wallet(1).address())).status, 403);
    }
    let paid = api.bearing(&token).pay(&rig.fare(Wallet(1), Merchant(2), 2_000));
    assert_eq!(paid.json["receipt"]["balance"], "7000");

    let revoked = rig.shell.json(&format!("credential revoke gate-17 {}", first["gate-18"].0), 6);
    let (began, gate) = (Instant::now(), api.bearing(&first["gate-17"].1));
    assert_eq!((&revoked["revoked"], &revoked["number"]), (&3.into(), &1.into()));
    eventually("the gateway has the list", || {
        let asked = began.elapsed();
        let is_refused = gate.get(&format!("/v1/accounts/{}/balance", Wallet(1).address())).status == 401;
        assert!(is_refused || asked < Duration::from_secs(15));
        is_refused
    });
    for (credential, expected) in [(&second["gate-17"], 401), (&first["gate-18"], 401), (&second["gate-18"], 200)] {
        assert_eq!(both_paths(&api, &credential.1).map(|gate| status(&rig, &gate)), [expected; 2]);
    }
}

#[test]
fn a_gateway_needs_a_list_and_never_goes_back_to_an_older_one() {
    let (rig, front) = (Rig::start(1), Monitored::anywhere());
    new_issuer(&rig);
    let (issued, older) = (issue(&rig, GATES), rig.shell.read(LIST));
    let statuses = |api: &Caller| ["gate-17", "gate-18"].map(|gate| status(&rig, &api.bearing(&issued[gate].1)));
    rig.shell.run("credential revoke gate-17", 6);
    fs::rename(rig.shell.path(LIST), rig.shell.path("newer")).unwrap();

    let (first, api) = gateway(&rig, "");
    let unheard = issued.values().map(|it| api.bearing(&it.1).submit(&rig.fare(Wallet(0), Merchant(0), 1), 30_000));
    unheard.for_each(|it| assert!(it.status == 504 && it.text.contains("no valid revocation list"), "{it:?}"));
    fs::rename(rig.shell.path("newer"), rig.shell.path(LIST)).unwrap();
    let is_kept = |file: fs::DirEntry| file.path().extension().is_some_and(|it| it == "jwt");
    eventually("the list is on its disk", || {
        fs::read_dir(rig.shell.path("network/revocations")).is_ok_and(|files| files.flatten().any(is_kept))
    });
    assert_eq!(statuses(&api), [401, 200]);
    drop(first);

    rig.shell.write(LIST, &older);
    let (_second, api) = gateway(&rig, &format!("--monitor {}", front.0));
    eventually("it shows that its list is not fresh", || front.figure(AGE) > 15.0);
    assert_eq!(statuses(&api), [401, 200]);
    front.says("/ready", 200, "ready");
}

#[test]
fn an_issuer_from_a_backup_revokes_the_credentials_that_it_has_no_record_of() {
    let rig = Rig::start(1);
    new_issuer(&rig);
    let old = issue(&rig, GATES);
    let [folder, backup] = ["issuer", "backup"].map(|it| rig.shell.path(it));
    assert!(std::process::Command::new("cp").arg("-a").args([&folder, &backup]).status().unwrap().success());
    let new = issue(&rig, &format!("{GATES}bus-4,m0,any\n"));
    fs::remove_dir_all(&folder).and_then(|()| fs::rename(backup, folder)).unwrap();

    rig.shell.run("credential revoke gate-17", 6);
    rig.shell.says("credential revoke bus-4", 1, "--unrecorded");
    assert_eq!(rig.shell.json("credential revoke bus-4 --unrecorded", 6)["revoked"], 1);
    let (anew, (_gateway, api)) = (issue(&rig, GATES), gateway(&rig, ""));
    eventually("the gateway has the list", || status(&rig, &api.bearing(&new["gate-18"].1)) == 200);
    let credentials = [&old["gate-17"], &new["gate-17"], &new["bus-4"], &anew["gate-17"]];
    assert_eq!(credentials.map(|it| status(&rig, &api.bearing(&it.1))), [401, 401, 401, 200]);
}

#[test]
fn a_credential_stays_revoked_when_its_issuer_is_put_back_from_a_backup() {
    let (rig, front) = (Rig::start(1), Monitored::anywhere());
    new_issuer(&rig);
    let later = issue(&rig, "device,payees,max_amount\nlater,m0,5\n").remove("later").unwrap();
    fs::remove_dir_all(rig.shell.path("issuer/issued"))
        .and_then(|()| fs::create_dir(rig.shell.path("issuer/issued")))
        .unwrap();
    let (issued, backup) = (issue(&rig, GATES), rig.shell.read(LIST));
    let credentials = [&issued["gate-17"].1, &issued["gate-18"].1, &later.1];
    let statuses = |api: &Caller| credentials.map(|it| status(&rig, &api.bearing(it)));
    let kept = || {
        let files = fs::read_dir(rig.shell.path("network/revocations")).into_iter().flatten().flatten();
        Vec::from_iter(files.map(|it| it.path()).filter(|it| it.extension().unwrap() == "jwt"))
    };
    rig.shell.run("credential revoke gate-17", 6);
    let (first, api) = gateway(&rig, "");
    eventually("the gateway has kept the list", || kept().len() == 1);

    rig.shell.write(LIST, &backup);
    (0..2).for_each(|_| drop(rig.shell.run("credential revoke gate-18", 6)));
    eventually("the gateway has kept the higher list", || {
        kept().iter().any(|it| fs::read_to_string(it).unwrap() == rig.shell.read(LIST))
    });
    assert_eq!(statuses(&api), [401, 401, 200]);
    drop(first);
    let (_second, api) = gateway(&rig, &format!("--monitor {}", front.0));
    eventually("it shows that the list is not whole", || front.figure(AGE) > 15.0);
    assert_eq!(statuses(&api), [401, 401, 200]);

    rig.shell.says(&format!("credential revoke {}", later.0), 1, "--unrecorded");
    let mut mend = rig.shell.command(&format!("credential revoke {} --unrecorded --from-list", later.0));
    assert_eq!(mend.args(kept()).status().unwrap().code(), Some(6));
    eventually("the list is whole again", || front.figure(AGE) < 15.0);
    assert_eq!(statuses(&api), [401; 3]);
}

#[test]
fn fares_flow_while_forged_credentials_arrive() {
    let (rig, front) = (Rig::start(1), Monitored::anywhere());
    new_issuer(&rig);
    let issued = issue(&rig, GATES);
    let [own, other] = ["gate-17", "gate-18"].map(|gate| issued[gate].1.rsplit_once('.').unwrap());
    let (_gateway, api) = gateway(&rig, &format!("--monitor {}", front.0));
    let (gate, forgers) = (api.bearing(&issued["gate-17"].1), both_paths(&api, &format!("{}.{}", other.0, own.1)));
    let fares = Vec::from_iter((0..100).map(|wallet| rig.fare(Wallet(wallet), Merchant(0), 1)));
    let forged = fares[0].clone();
    let paying = thread::spawn(move || fares.iter().all(|fare| gate.pay(fare).status == 200));
    thread::scope(|scope| {
        for forger in forgers.iter().cycle().take(4) {
            scope.spawn(|| {
                while !paying.is_finished() {
                    assert_eq!(forger.get(&format!("/v1/transfers/{}", forged.transfer.id())).status, 401);
                }
            });
        }
    });
    assert!(paying.join().unwrap());
    assert_eq!(forgers.map(|forger| forger.pay(&forged).status), [401; 2]);
    let count = |verdict| front.figure(&format!("ridgeline_gateway_credentials_total{{verdict=\"{verdict}\"}}"));
    assert!(count("accepted") == 1.0 && count("refused") > 2.0);
}

#[test]
fn a_spreadsheets_file_is_read_and_a_wrong_one_changes_nothing() {
    let rig = Rig::stopped(1, |_| ());
    new_issuer(&rig);
    let saved = "\u{feff}Gates of line 4\r\n\r\nMax amount;Note;Device;Payees\r\n1 000;new;\"Gare, porte #2\";\"m0, m1\"\r\n;;;\r\n";
    rig.shell.write("gates.csv", saved);
    rig.shell.says("credential issue gates.csv --out out.csv", 1, "line 1: this may be a row");
    rig.shell.says("credential revoke --from-file gates.csv", 1, "line 1: this may be a row");
    assert_eq!(Vec::from_iter(issue(&rig, &saved.replace("Gates of", "# Gates of")).into_keys()), ["Gare, porte #2"]);
    assert_eq!(rig.shell.json("credential revoke --from-file gates.csv", 6)["revoked"], 1);

    for (row, phrase) in [
        ("gate-17,m0,1", "line 4: the device gate-17 is on line 2 too"),
        ("gate-19,,1", "`payees` is empty"),
        ("gate-19,m0", "`max_amount` is empty"),
        ("gate-19,m0,2.50", "not a whole number"),
        ("gate-19,any,1", "may not grant payments to any payee"),
        ("gate-19,m0 m2,1", "may not grant payments to toll1"),
        ("gate-19,toll1abc,1", "the payee `toll1abc`"),
        ("=A1,m0,1", "formula"),
    ] {
        rig.shell.write("gates.csv", &format!("{GATES}{row}"));
        rig.shell.refuses("credential issue gates.csv --out out.csv", 1, phrase);
    }
    rig.shell.write("gates.csv", GATES);
    for (line, phrase) in [
        ("issue gates.csv --out gates.csv", "exists already"),
        ("issue gates.csv --out nowhere/out.csv", "cannot write nowhere/out.csv"),
        ("issue gates.csv --out out.csv --scope operate", "may not grant the scope operate"),
        ("revoke gate-71", "no device or credential named gate-71"),
        ("revoke gate-17 --issuer network", "not an issuer's folder"),
        ("new-issuer metro --issuer other --revocations https://metro.example", "named metro already"),
        ("new-issuer tram --revocations https://tram.example", "is not empty"),
        ("new-issuer tram --issuer other --revocations revoked.jwt", "must begin with https://"),
    ] {
        rig.shell.refuses(&format!("credential {line}"), 1, phrase);
    }
}

#[test]
fn an_old_file_of_credentials_does_not_revoke_the_new_ones() {
    let rig = Rig::stopped(1, |_| ());
    new_issuer(&rig);
    rig.shell.write("gates.csv", GATES);
    ["old", "new"].iter().for_each(|it| drop(rig.shell.run(&format!("credential issue gates.csv --out {it}.csv"), 0)));
    rig.shell.refuses("credential revoke --from-file old.csv", 1, "Keep only the ids");
    let old = rig.shell.read("old.csv");
    rig.shell.write("ids.csv", &Vec::from_iter(old.lines().skip(1).map(|it| it.split(',').nth(1).unwrap())).join("\n"));
    for file in ["ids.csv", "new.csv"] {
        assert_eq!(rig.shell.json(&format!("credential revoke --from-file {file}"), 6)["revoked"], 2);
    }
}

#[test]
fn a_clock_that_was_years_ahead_takes_no_id_off_the_list_for_good() {
    for count in [1, 1001] {
        let rig = Rig::stopped(1, |_| ());
        new_issuer(&rig);
        issue(&rig, GATES);
        let rows = String::from_iter((0..count).map(|number| format!("stolen-{number},m0,any\n")));
        issue(&rig, &format!("device,payees,max_amount\n{rows}"));
        let revoke_the_stolen = || rig.shell.json("credential revoke --from-file gates.csv", 6)["revoked"].clone();
        assert_eq!(revoke_the_stolen(), count);

        let (source, library) =
            (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/elsewhere.c"), rig.shell.path("skew.so"));
        let built = std::process::Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
        assert!(built.unwrap().success());
        let mut ahead = rig.shell.command("credential revoke gate-17");
        let ended = ahead.env("LD_PRELOAD", library).env("STORED_SKEW_S", "100000000").status().unwrap();
        assert_eq!(ended.code(), Some(6));
        assert_eq!(revoke_the_stolen(), 0);
    }
}

#[test]
fn a_gateway_that_starts_with_an_old_list_waits_for_its_first_fetch() {
    let (rig, server) = (Rig::start(1), TcpListener::bind("127.0.0.1:0").unwrap());
    rig.shell.run(&format!("credential new-issuer metro --revocations http://{}", server.local_addr().unwrap()), 0);
    let key = node::key_file::read(&rig.shell.path("issuer/issuer.key")).unwrap().public();
    fs::create_dir(rig.shell.path("network/revocations")).unwrap();
    rig.shell.write(&format!("network/revocations/metro-{key:.16}.jwt"), &rig.shell.read(LIST));
    // The server never answers, so that takes all of the gateway's patience.
    let (began, _gateway) = (Instant::now(), gateway(&rig, ""));
    assert!(began.elapsed() >= Duration::from_secs(4));
}

#[test]
fn a_revocation_fails_and_names_the_gateway_where_the_device_still_pays() {
    let (rig, front, web) = (Rig::start(1), Monitored::anywhere(), Shell::new());
    let publish = issuer_served_from(&rig, &web);
    let (issued, (_gateway, api)) = (issue(&rig, GATES), gateway(&rig, &format!("--monitor {}", front.0)));
    let (gate, revoke) = (api.bearing(&issued["gate-17"].1), format!("credential revoke gate-17 --check {}", front.0));
    let doubt = rig.shell.json(&format!("{revoke} --timeout 1"), 6);
    assert!(doubt["gateways"][&front.0].is_string() && doubt["revoked"] == 1, "{doubt}");

    let mut again = rig.shell.command(&format!("{revoke} --timeout 100")).spawn().unwrap();
    crate::rig::eventually("it ends once its list is published", || {
        publish();
        again.try_wait().unwrap().is_some()
    });
    assert_eq!((again.wait().unwrap().code(), status(&rig, &gate)), (Some(0), 401));
}

#[test]
fn a_revocation_is_not_confirmed_by_the_older_list_that_is_put_back() {
    let (rig, front, web) = (Rig::start(1), Monitored::anywhere(), Shell::new());
    let _publish = issuer_served_from(&rig, &web);
    issue(&rig, GATES);
    let (older, _gateway) =
        (rig.shell.read("issuer/public/revoked.jwt"), gateway(&rig, &format!("--monitor {}", front.0)));
    let mut revoking = rig.shell.command(&format!("credential revoke gate-17 --check {} --timeout 5", front.0));
    let mut revoking = revoking.stderr(std::process::Stdio::piped()).spawn().unwrap();
    // It speaks once it has signed its list.
    std::io::Read::read_exact(revoking.stderr.as_mut().unwrap(), &mut [0]).unwrap();
    rig.shell.write("issuer/public/revoked.jwt", &older);
    assert_eq!(revoking.wait().unwrap().code(), Some(6));
}

/// Returns what copies its latest list to that server.
fn issuer_served_from(rig: &Rig, web: &Shell) -> impl Fn() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    rig.shell.run(&format!("credential new-issuer metro --revocations http://{}", listener.local_addr().unwrap()), 0);
    fs::create_dir_all(web.path("issuer/public")).unwrap();
    let publish = || web.write(LIST, &rig.shell.read(LIST));
    publish();
    serve_list(listener, web);
    publish
}

#[test]
fn a_check_names_the_gateway_that_has_not_been_served_the_latest_list() {
    let (rig, front, web) = (Rig::start(1), Monitored::anywhere(), Shell::new());
    let publish = issuer_served_from(&rig, &web);
    let (issued, (_gateway, api)) = (issue(&rig, GATES), gateway(&rig, &format!("--monitor {}", front.0)));
    let (gate, backup) = (api.bearing(&issued["gate-17"].1), rig.shell.read(LIST));

    let is_done = rig.shell.command("credential revoke gate-17").status().unwrap().success();
    assert!(rig.shell.json(&format!("credential check {} --timeout 1", front.0), 6)["gateways"][&front.0].is_string());
    assert!(!is_done && status(&rig, &gate) != 401, "the command must not succeed while the device still pays");
    publish();
    rig.shell.run(&format!("credential check {} --timeout 100", front.0), 0);
    assert_eq!(status(&rig, &gate), 401);

    // A folder from a backup gives its next list the number that the gateway has.
    rig.shell.write(LIST, &backup);
    rig.shell.run("credential revoke gate-18", 6);
    rig.shell.run(&format!("credential check {} --timeout 1", front.0), 6);
}
