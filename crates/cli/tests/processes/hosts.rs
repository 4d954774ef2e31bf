//! What hosts do to Ridgeline's processes and files, and the units that they are given.

use crate::books::Books;
use crate::rig::{Rig, SHARD, seats_of};
use rustix::process::{Pid, Signal, kill_process};

#[test]
fn validators_ignore_sighup() {
    let rig = Rig::start(1);
    for pid in seats_of(SHARD).map(|id| rig.validators.pid(id).unwrap()) {
        kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::HUP).unwrap();
    }
    Books::open().pay_until_all_seven_sign(&rig);
}

#[test]
fn units_listen_as_their_host_is_reached_wait_for_the_clock_and_stop_with_the_target() {
    let example = include_str!("../../../../deploy/topology.toml");
    let hosts = [
        ("[2001:db8::7]", "", "[::]"),
        ("six.example", ", listen = \"[::]\"", "[::]"),
        ("four.example", "", "0.0.0.0"),
    ];
    for (name, listen, any) in hosts {
        let runs = r#"runs = ["validators", "gateway", "archive"]"#;
        let host = format!("\nhosts = [{{ name = \"{name}\", site = \"far\", {runs}{listen} }},");
        let topology = fleet::deploy::Topology::parse(example.replace("\nhosts = [", &host)).unwrap();
        let files = fleet::deploy::files(&topology);
        for (unit, ports) in [("gateway", &[8443, 8444][..]), ("archive@", &[8445]), ("validator@", &[])] {
            let find =
                |unit| &files.iter().find(|it| it.0.ends_with(format!("{name}/ridgeline-{unit}.service"))).unwrap().1;
            let text = find(unit);
            assert!(ports.iter().all(|port| text.contains(&format!(" {any}:{port}"))), "{text}");
            assert!(
                text.contains("\nPartOf=ridgeline.target\n") && text.matches(" ridgeline-clock.service\n").count() == 2
            );
            assert!(find("clock").contains("NTPSynchronized"));
        }
    }
}
