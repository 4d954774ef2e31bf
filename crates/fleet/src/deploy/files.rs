//! What systemd, Kubernetes and Prometheus are given. The texts are in `deploy/`; a `${name}` in them is filled in here.

use super::topology::{Kubernetes, Service};
use super::{Post, Topology};
use crate::ValidatorId;
use protocol::{SEATS, ShardId};
use std::path::PathBuf;

const GATEWAY_MONITOR_PORT: u16 = 8444;
const ARCHIVE_MONITOR_PORT: u16 = 8445;

macro_rules! text {
    ($path:literal) => {
        include_str!(concat!("../../../../deploy/", $path))
    };
}

type Files = Vec<(PathBuf, String)>;

/// Each with its path in a folder of their own.
pub fn files(topology: &Topology) -> Files {
    let mut files = match &topology.kubernetes {
        Some(kubernetes) => manifests(topology, kubernetes),
        None => units(topology),
    };
    files.push(("prometheus/prometheus.yml".into(), scrape_config(topology)));
    files.push(("prometheus/alerts.yml".into(), text!("prometheus/alerts.yml").into()));
    files
}

fn fill(template: &str, values: &[(&str, &dyn ToString)]) -> String {
    values.iter().fold(template.into(), |text, (name, value)| text.replace(&format!("${{{name}}}"), &value.to_string()))
}

fn units(topology: &Topology) -> Files {
    let archives = topology.archives();
    let mut files = Files::new();
    for host in &topology.hosts {
        let mut add =
            |name: &str, text: &str| files.push((["systemd", &host.name, name].iter().collect(), text.into()));
        let posts = topology.posts().iter().filter(|post| post.host == host.name);
        let mut wanted: Vec<_> = posts.map(|post| format!("ridgeline-validator@{}.service", post.id)).collect();
        let is_ipv6 = host.listen.as_ref().unwrap_or(&host.name).starts_with('[');
        let any = if is_ipv6 { "[::]" } else { "0.0.0.0" };
        add("ridgeline-clock.service", text!("systemd/ridgeline-clock.service"));
        if host.runs(Service::Validators) {
            add("ridgeline-validator@.service", text!("systemd/ridgeline-validator@.service"));
        }
        if host.runs(Service::Gateway) {
            add("ridgeline-gateway.service", &fill(text!("systemd/ridgeline-gateway.service"), &[("any", &any)]));
            wanted.push("ridgeline-gateway.service".into());
        }
        for (number, _) in (1..).zip(&archives).filter(|(_, archive)| archive.name == host.name) {
            add(
                "ridgeline-archive@.service",
                &fill(text!("systemd/ridgeline-archive@.service"), &[("number", &number), ("any", &any)]),
            );
            add("ridgeline-holds.service", text!("systemd/ridgeline-holds.service"));
            add("ridgeline-holds.timer", text!("systemd/ridgeline-holds.timer"));
            wanted.push("ridgeline-archive@1-1.service".into());
        }
        let wants = wanted.iter().map(|unit| format!("Wants={unit}")).collect::<Vec<_>>().join("\n");
        add("ridgeline.target", &fill(text!("systemd/ridgeline.target"), &[("host", &host.name), ("wants", &wants)]));
    }
    files
}

fn manifests(topology: &Topology, kubernetes: &Kubernetes) -> Files {
    let Kubernetes { namespace, image, storage_class, storage_gib, memory_mib, millicores } = kubernetes;
    let shared: [(_, &dyn ToString); _] = [
        ("namespace", namespace),
        ("image", image),
        ("storage_class", storage_class),
        ("storage_gib", storage_gib),
        ("memory_mib", memory_mib),
        ("millicores", millicores),
        ("port", &topology.first_port),
        ("monitor_port", &topology.first_monitor_port),
    ];
    let fill = |template, values: &[(&str, &dyn ToString)]| fill(&fill(template, &shared), values);
    let file = |name: &str, text| (PathBuf::from(format!("kubernetes/{name}.yaml")), text);

    let indented = topology.text.lines().map(|line| format!("    {line}")).collect::<Vec<_>>().join("\n");
    let mut files = vec![file("0-network", fill(text!("kubernetes/network.yaml"), &[("topology", &indented)]))];
    for shard in (0..=topology.shards.into()).map(ShardId::from_slot) {
        let values: [(_, &dyn ToString); _] = [("shard", &shard), ("all_but_one", &(SEATS - 1))];
        files.push(file(&format!("budget-{shard}"), fill(text!("kubernetes/budget.yaml"), &values)));
    }
    for Post { id, site, .. } in topology.posts() {
        let (shard, rivals) = match id {
            ValidatorId::Seated(shard, _) => (shard.to_string(), shard.to_string()),
            ValidatorId::Standby(_) => ("standby".into(), "none".into()),
        };
        let values: [(_, &dyn ToString); _] = [("name", id), ("shard", &shard), ("rivals", &rivals), ("site", site)];
        files.push(file(&id.to_string(), fill(text!("kubernetes/validator.yaml"), &values)));
    }
    let replicas = topology.running(Service::Gateway).len();
    if replicas > 0 {
        files.push(file("gateway", fill(text!("kubernetes/gateway.yaml"), &[("replicas", &replicas)])));
        files.push(("prometheus/gateway-pods.yml".into(), text!("prometheus/gateway-pods.yml").into()));
    }
    for number in 1..=topology.archives().len() {
        if number == 1 {
            files.push(file("archive-pods", fill(text!("kubernetes/archive-pods.yaml"), &[])));
            files.push(("prometheus/archive-pods.yml".into(), text!("prometheus/archive-pods.yml").into()));
        }
        let name = if number == 1 { "archive".into() } else { format!("archive{number}") };
        let values: [(_, &dyn ToString); _] = [("name", &name), ("number", &number)];
        files.push(file(&name, fill(text!("kubernetes/archive.yaml"), &values)));
    }
    files
}

fn scrape_config(topology: &Topology) -> String {
    let target = |address: &str, instance: &dyn ToString, site: &str| {
        format!(
            "\n      - {{ targets: [\"{address}\"], labels: {{ instance: \"{}\", site: \"{site}\" }} }}",
            instance.to_string()
        )
    };
    let of_service = |service, name: &str, port: u16| {
        let hosts = topology.running(service);
        match &topology.kubernetes {
            _ if hosts.is_empty() => "static_configs: []".into(),
            Some(Kubernetes { namespace, .. }) => {
                format!(
                    "dns_sd_configs: [{{ names: [\"{name}-pods.{namespace}.svc.cluster.local\"], type: A, port: {port} }}]"
                )
            }
            None => {
                let targets = hosts.iter().map(|host| target(&format!("{}:{port}", host.name), &host.name, &host.site));
                format!("static_configs:{}", targets.collect::<String>())
            }
        }
    };
    let validators: String = topology.posts().iter().map(|post| target(&post.monitor, &post.id, &post.site)).collect();
    let values: [(_, &dyn ToString); _] = [
        ("validators", &format!("static_configs:{validators}")),
        ("gateways", &of_service(Service::Gateway, "gateway", GATEWAY_MONITOR_PORT)),
        ("archives", &of_service(Service::Archive, "archive", ARCHIVE_MONITOR_PORT)),
    ];
    fill(text!("prometheus/prometheus.yml"), &values)
}
