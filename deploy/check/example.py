"""docs/deploying.md, step by step, for the example topology, with a folder and a loopback address for each host.

systemd is not run. Its part is played here: the units that each host's target wants are started by their ExecStart.
"""
import json
import os
import random
import re
import shlex
import shutil
import subprocess
from pathlib import Path
from typing import Any

import tools
from stage import DEPLOY, Stage

# These hear nobody while the file `cut` exists.
CUT_OFF = ["shard-0-seat-5", "shard-0-seat-6"]
# A merchant's host, which no topology lists.
REFUNDS = "refunds"
# Who keeps each of the example's keys, in their order there. The operators work in `desk`.
KEY_FILES = [
    ["desk/operator-1.key"],
    ["desk/operator-2.key"],
    ["desk/operator-3.key"],
    ["archive-1/access.key", "archive-2/access.key"],
    ["desk/access.key"],
    ["front-1/access.key", "front-2/access.key", f"{REFUNDS}/access.key"],
    ["archive-1/archive.key"],
    ["archive-2/archive.key"],
]


class Example:
    """Hosts go by their names without `.example`, and processes by the instance or the host of their unit."""

    def __init__(self, stage: Stage, home: Path) -> None:
        self.stage, self.openssl = stage, tools.debian(home, "openssl", "openssl", version="version")
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.units: dict[str, tuple[str, Path, str]] = {}
        text = (DEPLOY / "topology.toml").read_text()
        subnet = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
        listed = re.findall(r'name = "(.*?)\.example"', text)
        self.hosts = {name: f"{subnet}.{number}" for number, name in enumerate([*listed, REFUNDS, "desk"], 1)}
        for name in self.hosts:
            (stage.folder / name).mkdir()
        self.keys = {files[0]: self.make_key(files) for files in KEY_FILES}
        self.merchant = self.make_key(["desk/shop.key"])
        for theirs, ours in zip(re.findall(r"toll1\w+", text), self.keys.values(), strict=True):
            text = text.replace(theirs, ours)
        self.out = stage.files_of(re.sub(r"([\w-]+)\.example", lambda found: self.hosts[found[1]], text))
        self.found([name for name in listed if not name.startswith(("front", "archive"))])
        for name in "front-1", "front-2", REFUNDS:
            self.certify(name, days=90)
        stage.run("cc", "-shared", "-fPIC", DEPLOY / "check/cut_off.c", "-o", "cut_off.so")
        for name in listed:
            self.start_target(name)

    def make_key(self, files: list[str]) -> str:
        address: str = self.stage.ridgeline("keygen", files[0])[0]["address"]
        for copy in files[1:]:
            shutil.copy(self.stage.folder / files[0], self.stage.folder / copy)
        return address

    def found(self, hosts: list[str]) -> None:
        stage = self.stage
        for name in hosts:
            keys = stage.run(stage.binary, "deploy", "keys", "--host", self.hosts[name], "--dir", name)
            (stage.folder / f"{name}.keys").write_text(keys)
        rows = [f"{address},10000\n" for address in (self.make_key(["desk/rider.key"]), self.merchant)]
        (stage.folder / "balances.csv").write_text("".join(rows))
        [made] = stage.ridgeline("deploy", "genesis", "--balances", "balances.csv", *(f"{name}.keys" for name in hosts))
        for name in self.hosts:
            shutil.copytree(stage.folder / "network", stage.folder / name, dirs_exist_ok=True)
        for name in hosts:
            assert stage.ridgeline("deploy", "check", "--host", self.hosts[name], "--dir", name) == [made]

    def certify(self, host: str, days: int) -> None:
        request = f"req -x509 -newkey rsa:2048 -nodes -subj /CN=gateway -days {days} -keyout tls.key -out tls.crt"
        self.stage.run(*self.openssl, *request.split(), cwd=self.stage.folder / host)

    def start_target(self, host: str) -> None:
        units = self.out / "systemd" / self.hosts[host]
        for unit, instance in re.findall(r"Wants=([^@.]*@?)(.*)\.service", (units / "ridgeline.target").read_text()):
            name = instance if "validator" in unit else host
            self.units[name] = host, units / f"{unit}.service", instance
            self.start(name)

    def start_refund_service(self) -> None:
        till = self.make_key([f"{REFUNDS}/till.key"])
        self.at_desk("pay", "--from", "desk/rider.key", "--to", self.merchant, "--amount", 250)
        terms = ["--key", till, "--limit", 100, "--per", "1day"]
        card = self.at_desk("card", "issue", "--owner", "desk/shop.key", *terms)["id"]
        self.units[REFUNDS] = REFUNDS, DEPLOY / "systemd/ridgeline-refund-service.service", ""
        self.start(REFUNDS, MERCHANT=self.merchant, CARD=card)

    def start(self, name: str, **settings: str) -> None:
        (host, unit, instance), stage = self.units[name], self.stage
        text = unit.read_text().replace("\\\n", " ")
        command = re.findall("ExecStart=(.*)", text)[0].replace("%i", instance)
        places = {"/usr/local/bin/ridgeline": str(stage.binary), "/var/lib/ridgeline": ".", "0.0.0.0": self.hosts[host]}
        for there, here in (places | {f"${{{key}}}": value for key, value in settings.items()}).items():
            command = command.replace(there, shlex.quote(here))
        env = {**os.environ, **dict(re.findall("^Environment=(.*?)=(.*)", text, re.MULTILINE))}
        env["RIDGELINE_BOOKMARKS"] = str(self.memory_of(name))
        self.memory_of(name).mkdir(parents=True, exist_ok=True)
        if name in CUT_OFF:
            env |= {"LD_PRELOAD": str(stage.folder / "cut_off.so"), "CUT_WHILE": str(stage.folder / "cut")}
        self.running[name] = stage.start(name, *shlex.split(command), cwd=stage.folder / host, env=env)

    def memory_of(self, name: str) -> Path:
        folder: Path = self.stage.folder / "run" / name
        return folder

    def kill(self, *names: str) -> None:
        for name in names:
            self.running[name].kill()
        for name in names:
            self.running.pop(name).wait()

    def at_desk(self, *arguments: object) -> Any:
        return self.stage.ridgeline(*arguments, "--timeout", 100, "--dir", "desk")[-1]

    def admin(self, *arguments: object) -> None:
        self.at_desk("admin", *arguments, "--key", "desk/operator-1.key", "--key", "desk/operator-2.key")

    def prometheus_config(self) -> Path:
        """With the refund service, as its comment says."""
        config: Path = self.out / "prometheus/prometheus.yml"
        target = json.dumps([{"targets": [f"{self.hosts[REFUNDS]}:8446"]}])
        config.write_text(config.read_text().replace("static_configs: []", f"static_configs: {target}"))
        return config
