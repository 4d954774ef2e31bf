#!/usr/bin/env python3
"""Has a release write a network with every kind of file, kills it with work under way, and packs it up.

tests/processes/stored.rs opens the result. See README.md.
"""

import argparse
import json
import os
import random
import re
import shutil
import signal
import subprocess
import tarfile
import tempfile
import time
from collections.abc import Callable, Iterable
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
# Long past, so that whoever opens the network does so years later.
START = datetime(2020, 1, 6, 8, tzinfo=timezone.utc)
WALLETS, MERCHANTS = 24, 3
# Nothing happens unprompted, however slow the machine that opens it. A move takes many steps.
POLICY = "paused=true slow_ms=4000000000 dead_after_ms=600000 catch_up_limit_ms=600000 step_bytes=500"
# For the even seats, which so start from a snapshot. The odd ones replay all from the opening.
SMALL_LOGS = {"retain_bytes": 65536, "segment_bytes": 65536, "snapshot_every_bytes": 20000}


class Network:
    """The release's commands in one folder, and what the accounts must hold by our own count."""

    def __init__(self, program: Path, folder: Path, scratch: Path) -> None:
        subprocess.run(["cc", "-shared", "-fPIC", "-o", scratch / "elsewhere.so", HERE / "elsewhere.c"], check=True)
        self.program, self.folder, self.scratch = program, folder, scratch
        self.skew_s = int(START.timestamp() - time.time())
        self.env = {
            "LD_PRELOAD": str(scratch / "elsewhere.so"),
            "STORED_HOST": "127." + ".".join(str(random.randrange(1, 255)) for _ in range(3)),
            "STORED_SKEW_S": str(self.skew_s),
            "RIDGELINE_BOOKMARKS": str(scratch),
        }
        self.running: dict[str, subprocess.Popen[str]] = {}
        self.balances = {f"w{n}": 10_000 for n in range(WALLETS)} | {f"m{n}": 100_000_000 for n in range(MERCHANTS)}
        self.receipts: dict[str, Any] = {}

    def text(self, line: str, code: int = 0) -> str:
        done = subprocess.run(
            [self.program, *line.split()], cwd=self.folder, env=self.env, capture_output=True, text=True, check=False
        )
        assert done.returncode == code, f"ridgeline {line} exited with {done.returncode}: {done.stdout}{done.stderr}"
        return done.stdout

    def json(self, line: str, code: int = 0) -> Any:
        return json.loads(self.text(f"{line} --json", code).splitlines()[-1])

    def start(self, name: str, line: str) -> subprocess.Popen[str]:
        with open(self.scratch / f"{name}.log", "a") as log:
            self.running[name] = subprocess.Popen(
                [self.program, *line.split()],
                cwd=self.folder,
                env=self.env,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )
        return self.running[name]

    def freeze(self, names: Iterable[str]) -> None:
        for name in names:
            self.running[name].send_signal(signal.SIGSTOP)

    def end(self, names: list[str], how: signal.Signals) -> None:
        for name in names:
            self.running[name].send_signal(how)
        for name in names:
            self.running.pop(name).wait()

    def validators(self) -> list[Path]:
        return sorted(key.parent for key in self.folder.glob("network/validators/*/validator.key"))

    def heights(self) -> dict[str, int]:
        """`backup` starts from a copy of a disk, and says how far that reaches."""
        seated = [it for it in self.validators() if "seat" in it.name]
        return {it.name: self.json(f"backup {it} {self.scratch / it.name}")["height"] for it in seated}

    def count(self, payer: str, payee: str, amount: int) -> None:
        self.balances[payer] -= amount
        self.balances[payee] = self.balances.get(payee, 0) + amount

    def pay(self, name: str, payer: str, payee: str, amount: int, code: int = 0) -> None:
        saving = f"--reference {name} --receipt receipts/{name}.json --save-transfer transfers/{name}.json"
        self.receipts[name] = self.json(f"pay --from {payer} --to {payee} --amount {amount} {saving}", code)
        if code == 0:
            self.count(payer, payee, amount)

    def pay_through(self, sdk: Path, url: str) -> None:
        command = ["node", HERE / "fares.mjs", sdk, url, self.skew_s, WALLETS, MERCHANTS]
        for fare in subprocess.check_output(list(map(str, command)), cwd=self.folder, text=True).splitlines():
            payer, payee, amount = fare.split()
            self.count(payer, payee, int(amount))

    def wallet_in(self, shard: str) -> str:
        return next(f"w{n}" for n in range(WALLETS) if self.json(f"balance w{n}")["shard"] == shard)


def eventually(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 100
    while not holds():
        assert time.monotonic() < deadline, f"waited in vain until {what}"
        time.sleep(0.1)


def start_validators(network: Network, seats: str) -> None:
    policy = " ".join(f"--policy {setting}" for setting in POLICY.split())
    size = f"{seats} --wallets {WALLETS} --merchants {MERCHANTS} --ignore-size"
    network.json(f"init {size} --archive --host localhost --base-port 27400 {policy}")
    for validator in network.validators():
        settings = {"verify_threads": 0} | (SMALL_LOGS if int(validator.name[-1]) % 2 == 0 else {})
        config = (validator / "node.toml").read_text()
        for name, value in settings.items():
            config = re.sub(rf"(?m)^{name} = .*", f"{name} = {value}", config)
        (validator / "node.toml").write_text(config)
        network.start(validator.name, f"node {validator}")
    network.json("status --wait 100")


def found(network: Network, postgres: str) -> str:
    """Starts the validators, two archives and a gateway, whose URL it returns."""
    start_validators(network, "--shards 3 --standbys 5")
    network.json("admin add-archive " + network.json("keygen postgres.key")["address"])
    network.start("sqlite", "archive --sign-after 1 --checkpoint-every 30000")
    network.start("postgres", f"archive --sign-after 1 --key postgres.key --database {postgres}")
    for name, scopes in ("gate", "pay"), ("books", "balance:all,history:all"):
        (network.folder / f"{name}.token").write_text(network.json(f"token add {name} --scope {scopes}")["token"])
    said = network.start("gateway", "gateway --listen 127.0.0.1:0 --json").stdout
    assert said
    return str(json.loads(said.readline())["url"])


def live(network: Network, sdk: Path, url: str) -> str:
    """Fares before and after a change of keys and a move. Returns the address of alice.key."""
    for name in "receipts", "transfers", "backups":
        (network.folder / name).mkdir()
    network.pay("old-keys", network.wallet_in("0"), "m0", 250)
    network.pay_through(sdk, url)
    network.json("admin replace 0/6 --with standby-0")
    network.json("admin move --from 2 --to 0 --percent 20")
    eventually("the old key is erased", lambda: network.running["shard-0-seat-6"].poll() is not None)
    alice = str(network.json("keygen alice.key")["address"])
    network.pay("new-keys", network.wallet_in("0"), alice, 900)
    network.pay("declined", network.wallet_in("1"), "m0", 1_000_000, code=3)
    network.pay("before-the-rescue", network.wallet_in("2"), "m0", 70)
    network.pay_through(sdk, url)
    network.json("backup network/validators/shard-1-seat-0 backups/shard-1-seat-0")
    network.json("admin drain 1 --draft drain.json")
    network.json("admin sign drain.json --key network/operators/operator-0.key")
    (network.folder / "network/contacts").write_text(network.text("contacts"))
    return alice


def dump(network: Network, postgres: str) -> None:
    """As plain statements, which need no psql. This archive is then behind the other."""
    network.json(f"history m0 --database {postgres}")
    network.end(["postgres"], signal.SIGTERM)
    sql = subprocess.check_output(["pg_dump", "--inserts", "--no-owner", "--no-privileges", postgres], text=True)
    (network.folder / "postgres.sql").write_text(re.sub(r"(?m)^\\(un)?restrict .*\n", "", sql))


def strike(network: Network, stranded: str) -> Any:
    """Kills everything with a credit, a replacement, a rescue and a move under way. Returns the pending orders."""
    payer = network.wallet_in("0")
    lost = [f"shard-2-seat-{seat}" for seat in (4, 5, 6)]
    network.end(lost, signal.SIGKILL)
    for name in lost:
        shutil.rmtree(network.folder / "network/validators" / name)
    network.pay("credit-in-flight", payer, stranded, 33)
    network.json(f"pay --from {stranded} --to m1 --amount 5 --timeout 2", code=6)
    # Its payer heard no outcome. But the four survivors have voted for it, so the rescue makes it final (G5).
    network.count(stranded, "m1", 5)

    def status() -> Any:
        return network.json("status --timeout 3", code=7)

    eventually("shard 2 is marked", lambda: status()["shards"][3]["assessed"]["verdict"] == "stalled")
    network.json("admin replace 1/3 --with standby-1 --no-wait")
    network.freeze(f"standby-{n}" for n in (2, 3, 4))
    network.json("admin rescue 2 --survivors 0,1,2,3 --vouch --no-wait")
    time.sleep(5)
    network.json("admin move --from 0 --to 1 --percent 80 --no-wait")
    network.freeze(f"shard-1-seat-{seat}" for seat in range(7))
    orders = status()["governance"]["orders"]
    network.freeze(network.running)
    network.end(list(network.running), signal.SIGKILL)
    return orders


def write(network: Network, sdk: Path, postgres: str) -> None:
    alice = live(network, sdk, found(network, postgres))
    dump(network, postgres)
    network.pay("after-the-dump", network.wallet_in("1"), "m0", 12)
    expected = {
        "build": network.text("--version").strip(),
        "alice": alice,
        "stranded": network.wallet_in("2"),
        "day": str(START.date()),
        "statement": network.text(f"statement m0 {START.date()}"),
        "history": network.json("history m0 --limit 100"),
    }
    addresses = {name: network.json(f"balance {name}")["address"] for name in network.balances}
    expected["orders"] = strike(network, expected["stranded"])
    expected["receipts"] = network.receipts
    expected["balances"] = {addresses[name]: balance for name, balance in network.balances.items()}
    expected["heights"] = network.heights()
    (network.folder / "expected.json").write_text(json.dumps(expected, indent=1))


def store(binaries: Path, out: Path, story: Callable[[Network], None]) -> None:
    if out.exists():
        raise SystemExit(f"{out} exists, and a stored network is never made anew")

    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as scratch:
        network = Network(binaries.resolve() / "ridgeline", Path(folder), Path(scratch))
        try:
            story(network)
        finally:
            network.end(list(network.running), signal.SIGKILL)
        with tarfile.open(out, "x:xz") as packed:
            for name in sorted(os.listdir(folder)):
                packed.add(network.folder / name, name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, help="the folder with the release's `ridgeline`")
    parser.add_argument("--sdk", type=Path, required=True, help="the release's sdk/typescript, after `make console`")
    parser.add_argument("--postgres", required=True, metavar="URL", help="an empty database")
    parser.add_argument("--out", type=Path, required=True, help="the .tar.xz to make")
    args = parser.parse_args()
    store(args.binaries, args.out, lambda network: write(network, args.sdk.resolve(), args.postgres))


if __name__ == "__main__":
    main()
