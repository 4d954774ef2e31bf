use crate::rig::{LAB, Rig, assert_all_paid, expect_exit};
use fleet::{Accounts, Endpoints, Network, Plan, Supervisor, Tuning};
use std::process::Stdio;
use std::time::{Duration, UNIX_EPOCH};

#[test]
fn two_machines_share_the_load_on_a_network_that_neither_runs() {
    let rig = share_a_load("");

    let has_log = |part, shard| rig.path(&format!("out/record/part-{part}/log-{shard}")).exists();
    assert!(has_log(1, 0) && has_log(0, 1), "each part observes a shard");
    let merge = || rig.command("merge --out again --openings elsewhere/openings part-0 part-1").output().unwrap();
    expect_exit(&merge(), 0);

    let path = rig.path("elsewhere/openings/shard-0.bin");
    let mut file = std::fs::read(&path).unwrap();
    // The last two balances change, and their sum does not.
    let last = file.len() - 8;
    (file[last + 1], file[last - 39]) = (file[last + 1] + 1, file[last - 39] - 1);
    std::fs::write(path, file).unwrap();
    expect_exit(&merge(), 2);
}

#[test]
fn two_machines_offer_a_rising_load_and_each_lists_its_own_requests() {
    let rig = share_a_load("--then 1000:4");

    let report = rig.report();
    assert!((4_000..4_800).contains(&report["pays"]["paid"].as_u64().unwrap()), "{}", report["pays"]);
    assert_eq!(report["wait_ms"]["window_p99"][1][0], 5);
    let rows = |part| std::fs::read_to_string(rig.path(part).join("requests.csv")).unwrap().lines().count() - 1;
    assert_eq!(rows("part-0") + rows("part-1"), rig.requests().len());
}

fn share_a_load(more: &str) -> Rig {
    let rig = Rig::new();
    let accounts = Accounts::Derived { wallets: 1000, merchants: 20 };
    let plan = Plan {
        shards: 2,
        standbys: 0,
        accounts,
        endpoints: Endpoints::private_loopback(),
        config: Tuning::default(),
        government: Default::default(),
    };
    let network = Network::create(rig.path("elsewhere"), &plan, &|_| ()).unwrap();
    let supervisor = Supervisor::new(network, |_, folder| fleet::node_command(LAB.as_ref(), folder)).unwrap();
    supervisor.start_all(&|_| ()).and_then(|()| supervisor.wait_ready(Duration::from_secs(120), &|_| ())).unwrap();
    for file in ["genesis.json", "archives-access.key"] {
        std::fs::create_dir_all(rig.path("copy")).unwrap();
        std::fs::copy(rig.path("elsewhere").join(file), rig.path("copy").join(file)).unwrap();
    }

    let start = UNIX_EPOCH.elapsed().unwrap().as_secs() + 8;
    let load = format!(
        "--network copy --wallets 1000 --merchants 20 --rate 200 --seconds 2 --patience-ms 8000 --start-at {start}"
    );
    let parts = [0, 1].map(|part| {
        let mut command = rig.command(&format!("run --out part-{part} --part {part}/2 {load} {more}"));
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    });
    for part in parts {
        expect_exit(&part.wait_with_output().unwrap(), 0);
    }

    assert!(expect_exit(&rig.command("merge --out out part-0").output().unwrap(), 2).contains("had 2 parts"));
    expect_exit(&rig.command("merge --out out part-1 part-0").output().unwrap(), 0);
    assert_all_paid(&rig.report());
    assert!(rig.requests().iter().zip(0..).all(|(request, row)| request["row"] == row.to_string()));
    rig
}
