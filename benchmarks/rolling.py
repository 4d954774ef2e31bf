#!/usr/bin/env python3
"""A rolling restart under load: `ridgeline roll` restarts every validator while the lab offers fares and checks them.

    cargo build --release
    benchmarks/rolling.py [--shards 4] [--at-once 1] [--seconds 60] [--signal TERM] [--to OTHER/ridgeline]

Each shard gets its share of rush hour's load and accounts. It fails if any fare takes over 500 ms, or the load ends
before the roll does. With --to it rolls forward to that build and back again, and the limit is 300 ms.
The figures are in journal/decisions/deploying.md.
"""
import argparse
import json
import random
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from rush import FARES_PER_SHARD, MERCHANTS, WALLETS_PER_SHARD, Phase, print_phases

LIMIT_MS = 500
UPGRADE_LIMIT_MS = 300
WARM_S = 5


class Validators:
    """Plays systemd. Whoever connects to its socket and names a validator has it restarted."""

    def __init__(self, ridgeline, network, stop_with):
        self.ridgeline, self.network, self.stop_with = ridgeline, network, stop_with
        self.running = {folder.name: self.start(folder.name) for folder in (network / "validators").iterdir()}
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.bind(str(network / "restarts"))
        self.socket.listen(64)
        threading.Thread(target=self.serve, daemon=True).start()
        ask = "import socket, sys; s = socket.socket(socket.AF_UNIX); s.connect(sys.argv[1]); s.send(sys.argv[2].encode()); sys.exit(not s.recv(1))"
        self.command = shlex.join([sys.executable, "-Sc", ask, str(network / "restarts")]) + " $NAME"

    def start(self, name):
        folder = self.network / "validators" / name
        with open(folder / "node.log", "a") as log:
            return subprocess.Popen([self.ridgeline, "node", folder], stdout=log, stderr=log)

    def serve(self):
        while True:
            threading.Thread(target=self.restart, args=self.socket.accept()[:1], daemon=True).start()

    def restart(self, caller):
        with caller:
            name = caller.recv(100).decode()
            self.running[name].send_signal(self.stop_with)
            self.running[name].wait()
            self.running[name] = self.start(name)
            caller.send(b".")

    def stop(self):
        for process in self.running.values():
            process.kill()
        for process in self.running.values():
            process.wait()


def roll_to(validators: Validators, program: Path, options: list[str | Path]) -> subprocess.CompletedProcess[str]:
    """Every validator must come back with that program's build."""
    validators.ridgeline, build = program, subprocess.check_output([program, "--version"], text=True).split()[-1]
    return subprocess.run([program, "roll", "--build", build, *options], stdout=subprocess.PIPE, text=True)


def measure(args, scratch, validators, accounts):
    network, out = ["--dir", validators.network], scratch / "run"
    subprocess.run([validators.ridgeline, "status", "--wait", "120", *network], check=True, stdout=subprocess.DEVNULL)
    start = int(time.time()) + args.prepare
    load = ["--rate", FARES_PER_SHARD * args.shards, "--seconds", args.seconds, "--start-at", start, *accounts]
    command = [args.bin / "ridgeline-lab", "run", "--network", validators.network, "--out", out, *load]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as lab:
        time.sleep(start + WARM_S - time.time())
        options = ["--restart", validators.command, "--at-once", str(args.at_once), "--json", *network]
        if args.to:
            rolls = [roll_to(validators, program, options) for program in (args.to, validators.ridgeline)]
        else:
            rolls = [subprocess.run([validators.ridgeline, "roll", *options], stdout=subprocess.PIPE, text=True)]
        rolled_s = time.time() - start - WARM_S
        said = lab.communicate()[0]
    if lab.returncode or any(roll.returncode for roll in rolls):
        return said[-800:] + "".join(roll.stdout[-400:] for roll in rolls)
    restarted = [json.loads(roll.stdout.splitlines()[-1])["restarted"] for roll in rolls]
    if not all(restarted):
        return "a roll restarted nobody: --to must be another build"

    after_s, report = args.seconds - WARM_S - rolled_s, json.loads((out / "report.json").read_text())
    print(f"{' and '.join(map(str, restarted))} validators restarted in {rolled_s:.1f} s")
    rest = [Phase("rolling", rolled_s), Phase("after", after_s)] if after_s >= 1 else [Phase("rolling", args.seconds - WARM_S)]
    print_phases(out, [Phase("before", WARM_S), *rest], set())
    longest = report["wait_ms"]["max"]
    print(f"{report['verdict']}: {report['pays']['paid']} paid, {report['view_changes']} view changes, longest wait {longest} ms")
    if after_s < 1:
        return "the load ended before the roll did: give more --seconds"
    limit_ms = UPGRADE_LIMIT_MS if args.to else LIMIT_MS
    return None if longest is not None and longest <= limit_ms else f"a fare took over {limit_ms} ms"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--at-once", type=int, default=1, help="shards that roll side by side")
    parser.add_argument("--seconds", type=int, default=60, help="of load")
    parser.add_argument("--prepare", type=int, default=15, help="seconds in which the lab signs the fares")
    parser.add_argument("--signal", choices=["TERM", "KILL"], default="TERM", help="how a validator is stopped")
    parser.add_argument("--bin", type=Path, default=Path(__file__).parent.parent / "target/release")
    parser.add_argument("--to", type=Path, help="the `ridgeline` of another build, to roll to and back from")
    args = parser.parse_args()
    scratch, ridgeline = Path(tempfile.mkdtemp(prefix="rolling-")), args.bin / "ridgeline"
    try:
        accounts = ["--wallets", str(WALLETS_PER_SHARD * args.shards), "--merchants", str(MERCHANTS)]
        host = "127." + ".".join(str(random.randrange(1, 255)) for _ in range(3))
        options = ["--shards", str(args.shards), "--host", host, "--policy", "paused=true", *accounts]
        subprocess.run([ridgeline, "init", "--json", "--dir", scratch / "network", *options], check=True, stdout=subprocess.DEVNULL)
        validators = Validators(ridgeline, scratch / "network", signal.Signals["SIG" + args.signal])
        try:
            return measure(args, scratch, validators, accounts)
        finally:
            validators.stop()
    finally:
        shutil.rmtree(scratch)


if __name__ == "__main__":
    sys.exit(main())
