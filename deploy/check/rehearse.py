"""docs/deploying.md, step by step, with a folder and a loopback address for each host, and a real Prometheus.

systemd is not run. Its part is played here: the units that each host's target wants are started by their ExecStart.
"""
import json
import os
import random
import re
import shlex
import shutil
import urllib.parse
import urllib.request

import tools
from stage import DEPLOY, eventually

CUT_OFF = ["shard-0-seat-5", "shard-0-seat-6"]


def get(url):
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=30) as response:
            return response.read().decode()
    except OSError:
        return None


def write_topology(stage, hosts, front):
    def keygen(path):
        return json.dumps([stage.ridgeline("keygen", path)[0]["address"]])

    lines = ["shards = 1", "threshold = 1", f"operators = {keygen('operator.key')}"]
    lines += [f"access_keys = {keygen(f'{front}/access.key')}", f"archive_keys = {keygen(f'{front}/archive.key')}"]
    lines += [f"[[hosts]]\nname = '{host}'\nsite = 'site-{index // 2}'" for index, host in enumerate(hosts)]
    lines += [f"[[hosts]]\nname = '{front}'\nsite = 'site-0'\nruns = ['gateway', 'archive']"]
    return stage.files_of("\n".join(lines))


def found(stage, hosts, front):
    for host in hosts:
        keys = stage.run(stage.binary, "deploy", "keys", "--host", host, "--dir", host)
        (stage.folder / f"{host}.keys").write_text(keys)
    [made] = stage.ridgeline("deploy", "genesis", "--wallets", 100, *(f"{host}.keys" for host in hosts))
    for host in *hosts, front:
        shutil.copytree(stage.folder / "network", stage.folder / host, dirs_exist_ok=True)
    assert all(stage.ridgeline("deploy", "check", "--host", host, "--dir", host) == [made] for host in hosts)


def start_target(stage, units, host):
    started = {}
    for unit, instance in re.findall(r"Wants=([^@.]*@?)(.*)\.service", (units / "ridgeline.target").read_text()):
        text = (units / f"{unit}.service").read_text()
        command = re.search("ExecStart=(.*)", text)[1].replace("%i", instance).replace("%I", instance.replace("-", "/"))
        for there, here in ("/usr/local/bin/ridgeline", stage.binary), ("/var/lib/ridgeline", "."), ("0.0.0.0", host):
            command = command.replace(there, shlex.quote(str(here)))
        env = {**os.environ, **dict(re.findall("^Environment=(.*?)=(.*)", text, re.MULTILINE))}
        if instance in CUT_OFF:
            env |= {"LD_PRELOAD": str(stage.folder / "cut_off.so"), "CUT_WHILE": str(stage.folder / "cut")}
        started[instance] = stage.start(unit + instance, *shlex.split(command), cwd=stage.folder / host, env=env)
    return started


def rehearsal(stage, home):
    prometheus, promtool = (tools.debian(home, program, "prometheus") for program in ("prometheus", "promtool"))
    openssl = tools.debian(home, "openssl", "openssl", version="version")
    subnet = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
    *hosts, front = [f"{subnet}.{number}" for number in range(1, 10)]
    (stage.folder / front).mkdir()
    certify = "req -x509 -newkey rsa:2048 -nodes -subj /CN=gateway -keyout tls.key -out tls.crt"
    stage.run(*openssl, *certify.split(), cwd=stage.folder / front)
    out = write_topology(stage, hosts, front)
    found(stage, hosts, front)
    stage.run("cc", "-shared", "-fPIC", DEPLOY / "check/cut_off.c", "-o", "cut_off.so")
    running = {}
    for host in *hosts, front:
        running |= start_target(stage, out / "systemd" / host, host)
    options = [f"--config.file={out}/prometheus/prometheus.yml", "--storage.tsdb.path=tsdb", f"--web.listen-address={front}:9090"]
    stage.start("prometheus", *prometheus, *options)

    def query(expression):
        answer = get(f"http://{front}:9090/api/v1/query?query={urllib.parse.quote(expression)}")
        return [series["metric"] for series in json.loads(answer)["data"]["result"]] if answer else []

    def alerts(state):
        return {series["alertname"] for series in query(f'ALERTS{{severity="page", alertstate=~"{state}"}}')}

    targets = re.findall(r'targets: \["(.*?)"', (out / "prometheus/prometheus.yml").read_text())
    eventually("every process is ready", lambda: all(get(f"http://{target}/ready") for target in targets))
    for target in targets:
        stage.run(*promtool, "check", "metrics", input=get(f"http://{target}/metrics"))
    stage.ridgeline("pay", "--from", "w0", "--to", "m0", "--amount", 250, "--timeout", 100, "--dir", front)
    eventually("Prometheus has all 16, and nothing to page about", lambda: len(query("up == 1")) == 16 and not alerts(".*"))

    as_operator = ["--key", "operator.key", "--timeout", 100, "--dir", front]
    stage.ridgeline("admin", "suspend", *as_operator)
    (stage.folder / "cut").touch()
    (stage.folder / front / "tokens.json").write_text("{")
    troubles = {"ShardRefusesTransfers", "ShardOneFailureFromStopping", "TokensUnreadable"}
    eventually("a suspension, two cut-off validators and unreadable tokens are paged about", lambda: troubles <= alerts("firing"))
    eventually("all 16 answer meanwhile", lambda: len(query("up == 1")) == 16)
    (stage.folder / "cut").unlink()
    (stage.folder / front / "tokens.json").write_text("{}")
    stage.ridgeline("admin", "reopen", *as_operator)
    eventually("those pages end", lambda: not troubles & alerts(".*"))

    for seat in range(3):
        running[f"shard-0-seat-{seat}"].kill()
    eventually("the lost quorum is paged about", lambda: {"ShardHasNoQuorum", "ShardStalled"} <= alerts("firing"))
