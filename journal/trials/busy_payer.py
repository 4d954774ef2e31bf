#!/usr/bin/env python3
"""One merchant pays out many payments a second for 14 s, beside 5,000 riders a second in four shards.

    journal/trials/busy_payer.py [--lab PROGRAM] [--payments 6000] [--lie busy] [options of `ridgeline-lab run`]

It prints one line: the riders' waits in ms meanwhile, the merchant's, and the changes of leader.
"""

import argparse
import csv
import json
import math
import random
import subprocess
import sys
import tempfile
from pathlib import Path

SHARDS, WALLETS, MERCHANTS = 4, 200_000, 200
BEGINS_S, LIES_S, ENDS_S = 4, 10, 18


def summary(rows: list[dict[str, str]]) -> str:
    waits = sorted(
        (int(row["answered_us"]) - int(row["at_us"])) / 1000 if row["outcome"] == "paid" else math.inf for row in rows
    ) or [0]
    p50, p99 = waits[len(waits) // 2], waits[math.ceil(0.99 * len(waits)) - 1]
    return f"p50 {p50:.0f} p99 {p99:.0f} unpaid {waits.count(math.inf)}/{len(rows)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--lab", default="target/release/ridgeline-lab")
    parser.add_argument("--riders", type=int, default=5000)
    parser.add_argument("--payments", type=int, default=6000)
    parser.add_argument("--lie", help="told by each shard's leader and a follower")
    given, more = parser.parse_known_args()
    draw = random.Random(1)
    trace = [
        (draw.randrange(ENDS_S * 10**6), f"w{draw.randrange(WALLETS)}", f"m{draw.randrange(1, MERCHANTS)}")
        for _ in range(ENDS_S * given.riders)
    ] + [
        (draw.randrange(BEGINS_S * 10**6, ENDS_S * 10**6), "m0", f"w{draw.randrange(WALLETS)}")
        for _ in range((ENDS_S - BEGINS_S) * given.payments)
    ]
    trace.sort()
    with tempfile.TemporaryDirectory() as name:
        folder, out = Path(name), Path(name, "out")
        (folder / "genesis.json").write_text(json.dumps({"shards": SHARDS, "wallets": WALLETS, "merchants": MERCHANTS}))
        rows = (f"{at_us},pay,{payer},{payee},100\n" for at_us, payer, payee in trace)
        (folder / "trace.csv").write_text("at_us,op,from,to,amount\n" + "".join(rows))
        if given.lie:
            lies = (f"{LIES_S * 1000},lie,{shard},0+4,{given.lie}\n" for shard in range(SHARDS))
            (folder / "faults.csv").write_text("at_ms,action,shard,validators,arg\n" + "".join(lies))
        options = ["--out", str(out), "--workload", name, "--rtt-ms", "20", "--patience-ms", "5000", *more]
        done = subprocess.run([given.lab, "run", *options], capture_output=True, text=True, check=False)
        if not (out / "requests.csv").exists():
            sys.exit(f"the run exited with {done.returncode}: {(done.stdout + done.stderr)[-400:]}")
        with (out / "requests.csv").open() as file:
            pays = [(trace[int(row["row"])], row) for row in csv.DictReader(file)]
        views = json.loads((out / "report.json").read_text()).get("view_changes")
    riders = [row for (at_us, payer, _), row in pays if payer != "m0" and at_us >= BEGINS_S * 10**6]
    merchant = [row for (_, payer, _), row in pays if payer == "m0"]
    print(f"riders {summary(riders)} | merchant {summary(merchant)} | views {views} | exit {done.returncode}")


if __name__ == "__main__":
    main()
