"""What the example topology yields, before the tools that know those formats. Each is also shown a planted mistake."""
import json
import os
import re
import shutil

import tools
from stage import DEADLINE_S, DEPLOY, eventually

PLAIN = (DEPLOY / "topology.toml").read_text()
_before, _table = PLAIN.split("# [kubernetes]")
FOR_KUBERNETES = _before + "[kubernetes]" + _table.replace("\n# ", "\n")


def alerts(stage, home):
    promtool = tools.debian(home, "promtool", "prometheus")
    stage.run(*promtool, "test", "rules", DEPLOY / "prometheus/alerts.test.yml")
    for topology in PLAIN, FOR_KUBERNETES:
        out = stage.files_of(stage.with_own_keys(topology))
        stage.run(*promtool, "check", "config", out / "prometheus/prometheus.yml")
        shutil.rmtree(out)


def units(stage, home):
    analyze = tools.debian(home, "systemd-analyze", "systemd", "libsystemd-shared")

    def complaints(host):
        own_units = "".join(f"{folder}:" for folder in home.glob("systemd/**/lib/systemd/system"))
        target = (host / "ridgeline.target").read_text()
        # It exits with 0 after a mere warning, such as for a setting that it does not know.
        command = [*analyze, "verify", "ridgeline.target", *re.findall("Wants=(.*)", target)]
        return stage.run("sh", "-c", '"$@" || echo failed', "-", *command, env={**os.environ, "SYSTEMD_UNIT_PATH": f"{host}:{own_units}"})

    hosts = sorted((stage.files_of(stage.with_own_keys(PLAIN)) / "systemd").iterdir())
    shutil.copy(DEPLOY / "systemd/ridgeline-refund-service.service", hosts[0])
    with (hosts[0] / "ridgeline.target").open("a") as target:
        target.write("\n[Unit]\nWants=ridgeline-refund-service.service\n")
    for host in hosts:
        for unit in host.iterdir():
            unit.write_text(unit.read_text().replace("/usr/local/bin/ridgeline", str(stage.binary)))
        said = complaints(host)
        assert "ridgeline" not in said and "failed" not in said, said

    unit = hosts[-1] / "ridgeline-validator@.service"
    unit.write_text(unit.read_text().replace("Restart=", "Restrat="))
    assert "Restrat" in complaints(hosts[-1])


def manifests(stage, home):
    programs = tools.python(home)
    validate = [programs / "kubernetes-validate", "--strict"]
    files = sorted((stage.files_of(stage.with_own_keys(FOR_KUBERNETES)) / "kubernetes").iterdir())
    assert "WARN" not in stage.run(*validate, DEPLOY / "kubernetes/refund-service.yaml")
    said = stage.run(*validate, *files)
    to_json = "import json, sys, yaml; print(json.dumps([it for name in sys.argv[1:] for it in yaml.safe_load_all(open(name))]))"
    objects = json.loads(stage.run(programs / "python", "-c", to_json, *files))
    assert said.count(" passed for ") == len(objects) and "WARN" not in said, said

    (stage.folder / "bad.yaml").write_text(files[-1].read_text().replace("nodeSelector", "nodeSelecter"))
    stage.run(*validate, "bad.yaml", fails=True)

    pods = [it["spec"]["template"] for it in objects if it["kind"] == "StatefulSet" and not it["metadata"]["name"].startswith("archive")]
    budgets_keep_quorums([it["spec"] for it in objects if it["kind"] == "PodDisruptionBudget"], pods)
    topology = next(it for it in objects if it["kind"] == "ConfigMap")["data"]["topology.toml"]
    pods_make_their_keys(stage, topology, pods)
    gateway = next(it for it in objects if it["kind"] == "Deployment")["spec"]["template"]
    new_gateways_get_contacts(stage, gateway)
    for it in objects:
        if it["kind"] in ("Deployment", "StatefulSet"):
            links_lead_somewhere(it["spec"]["template"]["spec"])


def links_lead_somewhere(pod):
    script = " ".join(word for container in pod["initContainers"] for word in container["command"])
    for folder in re.findall(r"ln -sf (/[^/ ]+)/", script):
        for container in pod["containers"]:
            assert folder in [it["mountPath"] for it in container["volumeMounts"]], f"{container['name']} does not mount {folder}"


def new_gateways_get_contacts(stage, pod):
    secret, state = stage.folder / "secret", stage.folder / "state"
    secret.mkdir()
    state.mkdir()
    for name in "genesis.json", "access.key", "contacts":
        (secret / name).write_text(name)
    command = [word.replace("/secret", str(secret)) for word in pod["spec"]["initContainers"][0]["command"]]
    assert stage.start("gateway-keys", *command, cwd=state).wait(DEADLINE_S) == 0
    assert (state / "contacts").read_text() == "contacts"


def budgets_keep_quorums(budgets, pods):
    def selects(selector, pod):
        return selector["matchLabels"].items() <= pod["metadata"]["labels"].items()

    for pod in pods:
        # A pod under two budgets could never be evicted.
        [budget] = [budget for budget in budgets if selects(budget["selector"], pod)]
        if pod["metadata"]["labels"]["ridgeline/shard"] != "standby":
            shard = [other for other in pods if selects(budget["selector"], other)]
            zones = [other["spec"]["nodeSelector"]["topology.kubernetes.io/zone"] for other in shard]
            [apart] = pod["spec"]["affinity"]["podAntiAffinity"]["requiredDuringSchedulingIgnoredDuringExecution"]
            assert (len(shard), budget["minAvailable"], max(map(zones.count, zones))) == (7, 6, 2)
            assert [other for other in pods if selects(apart["labelSelector"], other)] == shard


def pods_make_their_keys(stage, topology, pods):
    """Runs each init container's script, with a folder for its volume."""
    (stage.folder / "topology.toml").write_text(topology)
    env = {**os.environ, "PATH": f"{stage.binary.parent}:{os.environ['PATH']}", "RIDGELINE_DIR": "."}
    scripts = {}
    for pod in pods:
        name = pod["metadata"]["labels"]["app.kubernetes.io/instance"]
        (stage.folder / name).mkdir()
        command = [word.replace("/etc/ridgeline", str(stage.folder)) for word in pod["spec"]["initContainers"][0]["command"]]
        scripts[name] = stage.start(name, *command, cwd=stage.folder / name, env=env)

    eventually("every pod shows its key", lambda: all("key" in (stage.folder / f"{name}.log").read_text() for name in scripts))
    stage.ridgeline("deploy", "genesis", "--wallets", 100, *(f"{name}.log" for name in scripts))
    assert all(script.poll() is None for script in scripts.values()), "a pod did not wait for the genesis"
    for name in scripts:
        shutil.copytree(stage.folder / "network", stage.folder / name, dirs_exist_ok=True)
    assert all(script.wait(DEADLINE_S) == 0 for script in scripts.values())
