#!/usr/bin/env python3
"""Rush hour, healthy and otherwise. Runs one case in the lab, and prints the waits of each of its phases.

    cargo build --release
    benchmarks/rush.py CASE [--shards 48] [--seed 1] [--out DIR] [options of `ridgeline-lab run`]

Fewer shards make a smaller network with the same load on each. The figures are in docs/benchmarks.md.
"""
import argparse
import bisect
import itertools
import json
import math
import random
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

FARES_PER_SHARD, WALLETS_PER_SHARD, MERCHANTS = 1_250, 625_000, 9_000
# The first wallets are left out of the ordinary traffic, for the cases that need some of their own.
SPECIAL = 1_000


@dataclass
class Phase:
    name: str
    seconds: float
    # Rows of faults.csv without their time, each with its delay in ms from the start of the phase.
    faults: list = field(default_factory=list)
    load: float = 1
    # The share of all fares that goes to one merchant.
    favourite: float = 0
    # Payers besides the riders, each with its fares a second. Their waits are reported apart.
    hot: dict = field(default_factory=dict)
    # Each rider sends its fare again after so many ms, answered or not.
    resend_ms: float = 0
    # Each ride begins with one of these rows of a trace. A hold is captured a second later.
    ops: list[str] = field(default_factory=lambda: ["pay"])


def at_once(*rows):
    return [(0, row) for row in rows]


def flapping(seconds):
    down = ["pause,all,follower,"] * 2
    turns = [down if turn % 2 == 0 else ["resume,all,faulted,"] for turn in range(2 * seconds)]
    return [(500 * turn, row) for turn, rows in enumerate(turns) for row in rows]


WARM = Phase("healthy", 10)
CASES = {
    "healthy": [Phase("healthy", 60)],
    "short": [Phase("healthy", 30)],
    "shorter": [Phase("healthy", 15)],
    "five-minutes": [Phase(f"minute {minute + 1}", 60) for minute in range(5)],
    "followers": [
        WARM,
        Phase("one silent", 10, at_once("pause,all,follower,")),
        Phase("two silent", 10, at_once("pause,all,follower,")),
        Phase("they return", 10, at_once("resume,all,faulted,")),
        Phase("later", 10),
    ],
    "flapping": [WARM, Phase("two flapping", 10, flapping(10))],
    "slow-followers": [
        WARM,
        Phase("one 100 ms late", 10, at_once("delay,all,follower,100")),
        Phase("two 100 ms late", 10, at_once("delay,all,follower,100")),
    ],
    "far": [WARM, Phase("one silent", 10, at_once("pause,all,follower,"))],
    "leaders": [
        WARM,
        Phase("seats 0 and 1 paused", 2, at_once("pause,all,0+1,")),
        Phase("2 s later", 2),
        Phase("they return", 8, at_once("resume,all,faulted,")),
        Phase("leaders paused", 2, at_once("pause,all,leader,")),
        Phase("2 s later", 2),
        Phase("they return", 8, at_once("resume,all,faulted,")),
        Phase("leaders killed", 2, at_once("kill,all,leader,")),
        Phase("2 s later", 4),
    ],
    "empty-disks": [
        WARM,
        Phase("one dead", 5, at_once("kill,all,follower,")),
        Phase("it catches up", 15, at_once("restart,all,faulted,empty-disk")),
        Phase("later", 10),
    ],
    "restarts": [
        WARM,
        Phase("one dead", 5, at_once("kill,all,follower,")),
        Phase("it restarts", 15, at_once("restart,all,faulted,")),
        Phase("later", 10),
    ],
    "bad-leaders": [
        WARM,
        Phase("leaders censor", 8, at_once("lie,all,leader,censor")),
        Phase("honest again", 4, at_once("lie,all,faulted,honest")),
        Phase("leaders 150 ms late", 4, at_once("delay,all,leader,150")),
        Phase("4 s later", 4),
    ],
    "uneven": [
        WARM,
        Phase("one merchant gets 80%", 10, favourite=0.8),
        Phase("one payer, 4,000/s", 10, hot={"m0": 4_000}),
        Phase("five flood, 10,000/s each", 10, hot={f"w{wallet}": 10_000 for wallet in range(5)}),
    ],
    "double": [WARM, Phase("twice the load", 15, load=2), Phase("next 3 s", 3), Phase("then", 7)],
}
# Two followers that have not caught up yet, and two more that flap.
CASES["followers-then-flapping"] = CASES["followers"][:-1] + CASES["flapping"][1:]
OPTIONS = {"far": ["--rtt-ms", "20"]}


def starts_us(phases):
    return [round(start * 1e6) for start in itertools.accumulate((phase.seconds for phase in phases), initial=0)]


def arrivals(dice, per_s, start_us, end_us):
    at = start_us + dice.expovariate(per_s) * 1e6
    while at < end_us:
        yield int(at)
        at += dice.expovariate(per_s) * 1e6


def write_trace(folder, phases, shards, seed, wallets):
    """Like the lab's own traffic, but changing from phase to phase. Returns the rows of the hot payers."""
    dice = random.Random(seed)
    zipf = list(itertools.accumulate(1 / rank for rank in range(1, MERCHANTS + 1)))
    rows = []
    for phase, (start, end) in zip(phases, itertools.pairwise(starts_us(phases))):
        for at in arrivals(dice, FARES_PER_SHARD * shards * phase.load, start, end):
            payer = f"w{dice.randrange(SPECIAL, wallets)}"
            payee = "m1" if dice.random() < phase.favourite else f"m{bisect.bisect(zipf, dice.random() * zipf[-1])}"
            op = dice.choice(phase.ops) if phase.ops[1:] else phase.ops[0]
            rows.append((at, f"{op},{payer},{payee},{dice.randint(100, 400)}", False))
            if op == "hold" and at + 1_000_000 < end:
                rows.append((at + 1_000_000, f"capture,{payer},,100", False))
            if phase.resend_ms:
                rows.append((at + round(1000 * phase.resend_ms), f"resend,{payer},,", False))
            if dice.random() < 0.02:
                rows.append((min(at + 100_000, end), f"read,{payer},{dice.choice([payer, payee])},0", False))
        for payer, per_s in phase.hot.items():
            rows += [(at, f"pay,{payer},w{dice.randrange(SPECIAL, wallets)},1", True) for at in arrivals(dice, per_s, start, end)]
    rows.sort(key=lambda row: row[0])
    cards = any(phase.ops != ["pay"] for phase in phases)
    (folder / "genesis.json").write_text(json.dumps({"shards": shards, "wallets": wallets, "merchants": MERCHANTS, "cards": cards}))
    (folder / "trace.csv").write_text("at_us,op,from,to,amount\n" + "".join(f"{at},{rest}\n" for at, rest, _ in rows))
    return {number for number, (_, _, is_hot) in enumerate(rows) if is_hot}


def prepare(scratch, phases, shards, seed, wallets):
    """Returns the lab's options for these phases, and the rows of the hot payers."""
    options, hot_rows = [], set()
    if any(phase.load != 1 or phase.favourite or phase.hot or phase.resend_ms or phase.ops != ["pay"] for phase in phases):
        hot_rows = write_trace(scratch, phases, shards, seed, wallets)
        options += ["--workload", scratch]
    else:
        options += ["--shards", shards, "--wallets", wallets, "--merchants", MERCHANTS]
        options += ["--rate", FARES_PER_SHARD * shards, "--seconds", sum(phase.seconds for phase in phases)]
    timed = zip(starts_us(phases), phases)
    if faults := [f"{start // 1000 + delay},{row}\n" for start, phase in timed for delay, row in phase.faults]:
        (scratch / "faults.csv").write_text("at_ms,action,shard,validators,arg\n" + "".join(faults))
        options += ["--faults", scratch / "faults.csv"]
    return options, hot_rows


def summary(waits):
    waits = sorted(waits)
    p50, p99, p999 = (waits[min(len(waits) - 1, math.ceil(len(waits) * share) - 1)] for share in (0.5, 0.99, 0.999))
    return f"p50 {p50:.0f} p99 {p99:.0f} p99.9 {p999:.0f} max {waits[-1]:.0f}"


def print_phases(out, phases, hot_rows):
    starts = starts_us(phases)
    riders, hot, final = [[] for _ in phases], [[] for _ in phases], [0] * (len(phases) + 1)
    with open(out / "requests.csv") as requests:
        for line in itertools.islice(requests, 1, None):
            row, op, at, answered, outcome, _ = line.split(",", 5)
            if op == "pay":
                phase = min(bisect.bisect(starts, int(at)), len(phases)) - 1
                wait = math.inf if outcome == "unknown" else (int(answered) - int(at)) / 1e3
                (hot if int(row) in hot_rows else riders)[phase].append(wait)
                if outcome != "unknown":
                    final[bisect.bisect(starts, int(answered)) - 1] += 1
    for phase, waits, hot_waits, count in zip(phases, riders, hot, final):
        line = f"  {phase.name}: {summary(waits)}, {count / phase.seconds:.0f} final/s"
        if unknown := waits.count(math.inf):
            line += f", {unknown} unknown"
        if hot_waits:
            line += f"; the hot got {sum(map(math.isfinite, hot_waits)) / phase.seconds:.0f}/s"
        print(line)


def print_report(case, report):
    def ms(figure):
        return "inf" if figure is None else f"{figure:.1f}"

    waits, cpu, cores = report["wait_ms"], report["cpu_us_per_transfer"], report["busy_cores"][1:-1]
    print(
        f"{case} {report['verdict']}: p50 {ms(waits['p50'])} p99 {ms(waits['p99'])} p99.9 {ms(waits['p999'])}",
        f"max {ms(waits['max'])} window {ms(waits['worst_shard_window_p99'])} final/s {report['final_per_s']:.0f}",
        f"fast {report['pays']['fast_share']:.3f} credits {ms(report['credit_ms']['p99'])} reads {ms(report['read_ms']['p99'])}",
        f"cpu {cpu['validators']:.0f}+{cpu['clients']:.0f} cores {sum(it['machine'] for it in cores) / len(cores):.1f}",
        f"GB {report['rss_bytes']['validators'] / 1e9:.1f} views {report['view_changes']} moved {report['buckets_moved']}",
        f"blocks {report['checked']['blocks']}",
        *report["void"][:1],
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--shards", type=int, default=48)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--out", type=Path, help="keep the run, with its plots, in this folder")
    parser.add_argument("--lab", default=Path(__file__).parent.parent / "target/release/ridgeline-lab")
    args, lab_options = parser.parse_known_args()
    phases, scratch = CASES[args.case], Path(tempfile.mkdtemp(prefix="rush-"))
    try:
        out = args.out or scratch / "run"
        load, hot_rows = prepare(scratch, phases, args.shards, args.seed, WALLETS_PER_SHARD * args.shards)
        command = [args.lab, "run", "--out", out, "--seed", args.seed, *OPTIONS.get(args.case, []), *lab_options, *load]

        run = subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if run.returncode != 0:
            print(run.stdout[-800:])
        if (out / "report.json").exists():
            if len(phases) > 1:
                print_phases(out, phases, hot_rows)
            print_report(args.case, json.loads((out / "report.json").read_text()))
        return run.returncode
    finally:
        shutil.rmtree(scratch)


if __name__ == "__main__":
    sys.exit(main())
