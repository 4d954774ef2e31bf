#!/usr/bin/env python3
"""The deployed set-up with a slow gateway, on a quiet machine of 32 cores. It prints a line for each run.

    journal/trials/slow_gateway.py target/release 1 gateway site+sparse noise:takeall

A run is parts with `+` between them. What follows a colon becomes the variable TRIAL, for `pulses.patch`.
"""

import csv
import json
import math
import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path

WARM_S = 5
GATEWAY, SEATS = "gateways,0", "all,0+4"
DEPLOYED = {"shards": 16, "wallets": 1_600_000, "rate": 20_000, "seconds": 25, "gateways": 4, "gates": 2000}
OPTIONS: dict[str, dict[str, int]] = {
    "sparse": {"rate": 1000},
    "noise": {"noise": 2, "patience-ms": 8000},
    "unhedged": {"spare-after-ms": 60_000},
    "late": {"spare-after-ms": 150},
    "short": {"seconds": 15},
    "small": {"shards": 2, "wallets": 40_000, "rate": 500, "gates": 50},
}
STUTTERS = {"gateway": [GATEWAY], "site": [GATEWAY, SEATS]}
CUT_OFF = {"noise": [SEATS], "lost": [SEATS, GATEWAY]}


def faults(parts: list[str], seconds: int, seed: int) -> str:
    draw = random.Random(seed)
    rows = [(500, f"pause,{GATEWAY},"), (501, f"resume,{GATEWAY},")]  # gates hedge only in a run with a gateway's fault
    for part in parts:
        for target in STUTTERS.get(part, []):
            at_ms = WARM_S * 1000
            while at_ms < (seconds - 1) * 1000:
                spell_ms = round(math.exp(draw.uniform(math.log(20), math.log(250))))
                rows += [(at_ms, f"pause,{target},"), (at_ms + spell_ms, f"resume,{target},")]
                at_ms += spell_ms + draw.randrange(40, 330)
        for target in CUT_OFF.get(part, []):
            rows += [(5200, f"isolate,{target},"), (seconds * 500, f"heal,{target.replace('0+4', 'faulted')},")]
    return "".join(["at_ms,action,shard,validators,arg\n", *(f"{at},{row}\n" for at, row in sorted(rows))])


def play(programs: Path, seed: int, run: str) -> str:
    names, _, trial = run.partition(":")
    parts = names.split("+")
    options = DEPLOYED | {name: value for part in parts for name, value in OPTIONS.get(part, {}).items()}
    with tempfile.TemporaryDirectory() as folder:
        out, plan = Path(folder, "out"), Path(folder, "faults.csv")
        plan.write_text(faults(parts, options["seconds"], seed))
        words = [f"--{name}={value}" for name, value in options.items()]
        words += [f"--seed={seed}", "--https", "--archives=2", "--sites=benchmarks/scorecard/four-sites.csv"]
        command = [str(programs / "ridgeline-lab"), "run", f"--out={out}", f"--faults={plan}", *words]
        done = subprocess.run(command, capture_output=True, text=True, env=os.environ | {"TRIAL": trial}, check=False)
        if done.returncode:
            return f"exit {done.returncode}: {(done.stdout + done.stderr)[-200:]}"
        report = json.loads((out / "report.json").read_text())
        with open(out / "requests.csv") as file:
            rows = [it for it in csv.DictReader(file) if it["op"] == "pay" and int(it["at_us"]) >= WARM_S * 1e6]
    ended = [it for it in rows if it["outcome"] in ("paid", "declined")]
    waits = sorted((int(it["answered_us"]) - int(it["at_us"])) / 1000 for it in ended)
    waits += [math.inf] * (len(rows) - len(ended))
    figures = "/".join(f"{waits[math.ceil(share * len(waits)) - 1]:.0f}" for share in (0.5, 0.99, 0.999, 1))
    lab, cpu = report["lab"], report["cpu_us_per_transfer"]
    return (
        f"{figures} ms, given up {len(rows) - len(ended)}, views {report['view_changes']}, hedges {lab['hedges']}, "
        f"declined {lab.get('declined_hedges', 0)}, left {lab['failovers']}, "
        f"us {cpu['validators']:.0f}+{cpu['gateways']:.0f}"
    )


if __name__ == "__main__":
    for each in sys.argv[3:]:
        print(f"{each}: {play(Path(sys.argv[1]), int(sys.argv[2]), each)}", flush=True)
