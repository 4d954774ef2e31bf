#!/usr/bin/env python3
"""The deployed set-up without faults, once for each argument, which becomes the variable TRIAL. One line for each run.

    journal/trials/calm.py target/measure '' 'floor=50' 'floor=50 --gateways 28 --gates 280'

What follows the first `--` of an argument goes to `ridgeline-lab run`. Packets are the whole machine's TCP segments.
"""

import csv
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

OPTIONS = {"--shards": "16", "--wallets": "1600000", "--rate": "20000", "--seconds": "15", "--archives": "2"}
OPTIONS |= {"--sites": "benchmarks/scorecard/four-sites.csv", "--gateways": "4", "--gates": "2000"}
WARM_US = 5_000_000


def counters() -> tuple[int, int]:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    switches = next(line for line in Path("/proc/stat").read_text().splitlines() if line.startswith("ctxt"))
    return int(values[names.index("OutSegs")]), int(switches.split()[1])


def play(build: Path, argument: str) -> str:
    trial, dashes, rest = argument.partition("--")
    words = (dashes + rest).split()
    options = [word for pair in (OPTIONS | dict(zip(words[::2], words[1::2], strict=True))).items() for word in pair]
    with tempfile.TemporaryDirectory() as folder:
        out, before = Path(folder, "out"), counters()
        command = [str(build / "ridgeline-lab"), "run", "--out", str(out), "--https", *options]
        done = subprocess.run(command, env=os.environ | {"TRIAL": trial}, capture_output=True, text=True, check=False)
        if done.returncode:
            return f"exit {done.returncode}: {(done.stdout + done.stderr)[-150:]}"
        report = json.loads((out / "report.json").read_text())
        with open(out / "requests.csv") as rows:
            pays = [row for row in csv.DictReader(rows) if row["op"] == "pay"]
    packets, switches = ((after - it) / len(pays) for it, after in zip(before, counters(), strict=True))
    served = [row for row in pays if row["outcome"] in ("paid", "declined")]
    waits = sorted(int(it["answered_us"]) - int(it["at_us"]) for it in served if int(it["at_us"]) >= WARM_US)
    p50, p99, p999 = (waits[int(share * len(waits))] / 1000 for share in (0.5, 0.99, 0.999))
    blocks = {(it["shard"], it["height"]) for it in served if int(it["at_us"]) >= WARM_US}
    seconds = max(int(it["at_us"]) for it in served) / 1e6 - WARM_US / 1e6
    apart = 1000 * seconds * len({shard for shard, _ in blocks}) / len(blocks)
    cpu = report["cpu_us_per_transfer"]
    syncs = report["sync_ms"]
    return (
        f"{p50:.1f}/{p99:.1f}/{p999:.0f} ms, lost {len(pays) - len(served)}, "
        f"us {cpu['validators']:.0f}+{cpu['gateways']:.0f}, blk {apart:.1f}, "
        f"syncs {syncs['count'] / len(pays):.2f} p99 {syncs['p99']:.1f}, pk {packets:.1f}, cs {switches:.1f}, "
        f"fast {report['pays']['fast_share']:.2f}, credit {report['credit_ms']['p99']:.0f}, "
        f"vc {report['view_changes']}, "
        f"MB {report['rss_bytes']['validators'] / 1e6:.0f}"
    )


if __name__ == "__main__":
    for argument in sys.argv[2:]:
        print(f"[{argument}]", play(Path(sys.argv[1]), argument), flush=True)
