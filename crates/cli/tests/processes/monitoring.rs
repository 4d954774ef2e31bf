//! Metrics, health, readiness and logs of real processes, and the alert rules' claims about them.

use crate::books::Books;
use crate::rig::{Rig, eventually, seat};
use crate::service::{Service, gateway};
use crate::shell::private_host;
use fleet::Derived::{Merchant, Wallet};
use fleet::ValidatorId;
use node::NodeConfig;
use protocol::{Seat, ShardId};
use serde_json::Value;
use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::net::TcpStream;

const ALERTS: &str = include_str!("../../../../deploy/prometheus/alerts.yml");
const RUNBOOKS: &str = include_str!("../../../../docs/runbooks.md");
const MANUAL: &str = include_str!("../../../../docs/monitoring.md");
const GOVERNOR: ValidatorId = ValidatorId::Seated(ShardId::GOVERNANCE, Seat::new(0));

/// An address at which a process is monitored.
pub struct Monitored(pub String);

impl Monitored {
    pub fn anywhere() -> Self {
        Self(format!("{}:7500", private_host()))
    }

    fn validator(rig: &Rig, id: ValidatorId) -> Self {
        let (monitored, folder) = (Self::anywhere(), rig.network.folder(id));
        NodeConfig { monitor: Some(monitored.0.clone()), ..NodeConfig::load(&folder).unwrap() }.save(&folder).unwrap();
        monitored
    }

    fn get(&self, path: &str) -> Option<(u16, String)> {
        let agent: ureq::Agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().into();
        let mut response = agent.get(format!("http://{}{path}", self.0)).call().ok()?;
        Some((response.status().as_u16(), response.body_mut().read_to_string().ok()?))
    }

    /// Waits for it, and returns the whole answer.
    pub fn says(&self, path: &str, status: u16, phrase: &str) -> String {
        let mut answer = None;
        eventually(&format!("{}{path} is {status} with `{phrase}`", self.0), || {
            answer = self.get(path).filter(|(found, text)| *found == status && text.contains(phrase));
            answer.is_some()
        });
        answer.unwrap().1
    }

    pub fn figure(&self, series: &str) -> f64 {
        let text = self.says("/metrics", 200, series);
        text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok()).unwrap()
    }
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_')
}

/// Whether some line of `exposed` has the name and the labels that a selector such as `name{label="a|b"}` asks for.
fn is_exposed(name: &str, matchers: &str, exposed: &str) -> bool {
    let lines: Vec<_> = exposed.lines().filter(|line| words(line).next() == Some(name)).collect();
    let has = |matcher: &str| {
        let (label, values) = (words(matcher).next().unwrap(), matcher.split('"').nth(1).unwrap());
        let has_value = |value| lines.iter().any(|line| line.contains(&format!("{label}=\"{value}\"")));
        let lacks_label = || lines.iter().any(|line| !line.contains(&format!("{label}=")));
        values.split('|').all(|value| if value.is_empty() { lacks_label() } else { has_value(value) })
    };
    !lines.is_empty() && matchers.split_terminator(", ").all(has)
}

#[test]
fn real_processes_show_what_they_do_under_the_names_that_the_alerts_and_the_manual_use() {
    let rig = Rig::planned(|plan| plan.standbys = 1);
    let seats: Vec<_> = (0..7).map(|index| Monitored::validator(&rig, seat(index))).collect();
    let [governor, standby] = [GOVERNOR, ValidatorId::Standby(0)].map(|id| Monitored::validator(&rig, id));
    let [front, archive] = [(); 2].map(|()| Monitored::anywhere());
    crate::credentials::new_issuer(&rig);
    let (_gateway, api) = gateway(&rig, &format!("--anonymous pay --monitor {}", front.0));
    let _archive = Service::start(&rig, &format!("archive --monitor {}", archive.0));
    front.says("/ready", 503, "no shard");
    archive.says("/ready", 503, "it is behind");
    for process in [&front, &archive] {
        process.says("/health", 200, "healthy");
    }

    rig.validators.start_all(&|_| ()).unwrap();
    let all: Vec<_> = seats.iter().chain([&governor, &standby, &front, &archive]).collect();
    all.iter().for_each(|process| drop(process.says("/ready", 200, "ready")));
    Books::open().pay(&rig, &rig.fares(100));
    assert_eq!(api.pay(&rig.fare(Wallet(1), Merchant(1), 5)).status, 200);
    assert_eq!(api.pay(&rig.fare(Wallet(1), Merchant(1), 1 << 40)).status, 402);

    let in_all = |series| seats.iter().map(|seat| seat.figure(series)).sum::<f64>();
    // A client can make a receipt of ballots, before the leader has sent its own.
    eventually("all receipts are counted", || in_all(r#"ridgeline_receipts_total{shard="0"}"#) >= 102.0);
    assert!(in_all(r#"ridgeline_sync_seconds_count{shard="0"}"#) >= 7.0);
    eventually("one leads", || in_all(r#"ridgeline_leading{shard="0"}"#) == 1.0);
    for (outcome, count) in [("paid", 1.0), ("declined", 1.0), ("invalid", 0.0)] {
        assert_eq!(front.figure(&format!("ridgeline_gateway_transfers_total{{outcome=\"{outcome}\"}}")), count);
    }
    assert!(archive.figure(r#"ridgeline_archive_height{shard="0"}"#) > 0.0);
    governor.says("/metrics", 200, "ridgeline_governance_spare_standbys{shard=\"gov\"} 1\n");
    standby.says("/metrics", 200, "ridgeline_standing{standing=\"standby\"} 1\n");

    let version = String::from_utf8(rig.shell.command("--version").output().unwrap().stdout).unwrap();
    let build = format!("ridgeline_build_info{{build=\"{}\"", version.split_once(" build ").unwrap().1.trim());
    all.iter().for_each(|process| drop(process.says("/metrics", 200, &build)));

    let with_tls = Monitored::anywhere();
    crate::serving::certify(&rig, 4000);
    let options = format!("--listen 127.0.0.1:0 --tls-cert cert.pem --tls-key key.pem --monitor {}", with_tls.0);
    let _refunds = Service::start(&rig, &format!("refund-service --till m0 {options}"));
    let exposed: String =
        all.iter().copied().chain([&with_tls]).map(|process| process.says("/metrics", 200, "")).collect();
    for (at, _) in ALERTS.match_indices("ridgeline_") {
        let name = words(&ALERTS[at..]).next().unwrap();
        let matchers = ALERTS[at + name.len()..].strip_prefix('{').map_or("", |rest| &rest[..rest.find('}').unwrap()]);
        assert!(is_exposed(name, matchers, &exposed), "an alert needs {name}{{{matchers}}}, which nobody exposes");
    }
    let named = exposed.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next());
    let documented = words(MANUAL).filter(|word| word.starts_with("ridgeline_") || word.starts_with("process_"));
    assert_eq!(BTreeSet::from_iter(named), BTreeSet::from_iter(documented));

    let crowding = r#"ridgeline_governance_seats_in_a_site{of="0",shard="gov"}"#;
    assert_eq!(governor.figure(crowding), 0.0);
    for (index, site) in ["north", "south", "north", "north"].iter().enumerate() {
        crate::admin::admin(&rig, &format!("set-site 0/{index} {site}"));
    }
    governor.says("/metrics", 200, &format!("{crowding} 3\n"));
    // An alert goes by these where the leader is not scraped.
    for seat in &seats {
        eventually("it sees fast certificates", || {
            seat.figure(r#"ridgeline_certificates_total{kind="fast",shard="0"}"#) > 0.0
        });
    }

    // Without a quorum nobody is ready, and still nobody would be helped by a restart.
    rig.kill([seat(0), seat(1), seat(2)]);
    governor.says("/metrics", 200, "ridgeline_governance_stalled{of=\"0\",shard=\"gov\"} 1\n");
    seats[3].says("/ready", 503, "its last final block is");
    front.says("/ready", 503, "no shard");
    archive.says("/ready", 503, "it is behind");
    for process in [&seats[3], &front, &archive] {
        process.says("/health", 200, "healthy");
    }
}

#[test]
fn every_alert_has_a_test_and_points_to_a_section_of_the_runbooks() {
    let tests = include_str!("../../../../deploy/prometheus/alerts.test.yml");
    let anchor = |heading: &str| heading.to_lowercase().replace([',', '\''], "").replace(' ', "-");
    let sections: Vec<_> = RUNBOOKS.lines().filter_map(|line| line.strip_prefix("## ")).map(anchor).collect();
    let rules: Vec<_> = ALERTS.split("- alert: ").skip(1).collect();
    assert!(rules.len() > 10);
    for rule in rules {
        let name = rule.lines().next().unwrap();
        let section = rule.lines().find_map(|line| line.trim().strip_prefix("runbook: docs/runbooks.md#"));
        assert!(section.is_some_and(|it| sections.iter().any(|section| section == it)), "{name} points to {section:?}");
        assert!(tests.contains(&format!("- alertname: {name}\n")), "{name} has no test");
    }
}

#[test]
fn a_validator_that_is_alone_is_healthy_and_not_ready_whatever_is_sent_to_its_monitor() {
    let rig = Rig::stopped(1, |_| ());
    let monitored = Monitored::validator(&rig, seat(0));
    rig.restart([seat(0), seat(1)]);
    monitored.says("/ready", 503, "it is asking");

    let junk: [&[u8]; 4] = [b"", b"GET /metrics", b"\xff\x00 \r\n\r\n", &[b'a'; 20_000]];
    let _open = junk.map(|bytes| TcpStream::connect(&monitored.0).inspect(|mut it| drop(it.write_all(bytes))).unwrap());
    monitored.says("/elsewhere", 404, "/metrics");
    monitored.says("/health", 200, "healthy");

    // N2: only who asks for it pays for it.
    rig.status(seat(1));
    let has_thread = |id| {
        let threads = fs::read_dir(format!("/proc/{}/task", rig.validators.pid(id).unwrap())).unwrap().flatten();
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("comm")).ok()).any(|name| name == "monitor\n")
    };
    assert_eq!([seat(0), seat(1)].map(has_thread), [true, false]);

    let folder = rig.network.folder(seat(2));
    NodeConfig { monitor: Some(monitored.0.clone()), ..NodeConfig::load(&folder).unwrap() }.save(&folder).unwrap();
    rig.shell.says("node network/validators/shard-0-seat-2", 1, "cannot serve metrics on");
}

#[test]
fn every_line_of_a_json_log_is_an_object_and_events_have_names_and_numbers() {
    let rig = Rig::start(1);
    let [leader, follower, ..] = rig.leader_first(ShardId(0))[..] else { unreachable!() };
    rig.kill([follower]);
    let mut command = rig.shell.command(&format!("node network/validators/{follower}"));
    let log = fs::File::create(rig.shell.path("log")).unwrap();
    let mut node = command.env("RIDGELINE_LOG_FORMAT", "json").stderr(log).spawn().unwrap();
    eventually("it takes part", || rig.shell.read("log").contains("taking part"));
    rig.kill([leader]);
    eventually("it enters a view", || rig.shell.read("log").contains("entered-view"));
    node.kill().and_then(|()| node.wait()).unwrap();

    let lines: Vec<Value> = rig.shell.read("log").lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(lines.iter().all(|line| ["timestamp", "level", "message"].iter().all(|field| line[field].is_string())));
    let entered = lines.iter().find(|line| line["event"] == "entered-view").unwrap();
    assert!(entered["view"].as_u64() > Some(0) && entered["leader"].is_u64(), "{entered}");
}

#[test]
fn a_stuck_order_keeps_its_age_when_its_decision_is_no_longer_kept() {
    let rig = Rig::planned(crate::rig::overlook_standstills);
    let governor = Monitored::validator(&rig, GOVERNOR);
    rig.validators.start_all(&|_| ()).unwrap();
    rig.wait_ready();
    rig.kill((0..3).map(seat));
    let stuck = crate::admin::admin(&rig, "suspend --no-wait")["decision"]["number"].as_u64().unwrap();
    rig.wait_until_all_are_current(ShardId::GOVERNANCE);
    let (client, keys) = (rig.operators_client(), rig.network.operator_keys().unwrap());
    let first = rig
        .block_on(client.governance(crate::rig::DEADLINE))
        .unwrap()
        .state
        .draft(protocol::Action::Pause, protocol::Time(0));
    for sequence in first.sequence..first.sequence + 260 {
        let expiry = crate::rig::now() + crate::rig::DEADLINE;
        let mut signed = protocol::SignedCommand::unsigned(protocol::Command { sequence, expiry, ..first.clone() });
        keys.iter().for_each(|key| signed.sign(key));
        rig.block_on(client.command(signed, crate::rig::DEADLINE)).unwrap();
    }
    rig.wait_until_all_are_current(ShardId::GOVERNANCE);
    let state = rig.block_on(rig.client.governance(crate::rig::DEADLINE)).unwrap().state;
    assert!(state.decisions().all(|it| it.number > stuck));
    assert!(governor.figure(r#"ridgeline_governance_oldest_order_seconds{shard="gov"}"#) > 0.0);
}
