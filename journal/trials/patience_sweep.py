#!/usr/bin/env python3
"""Slow disks, long links, wrong clocks and liars on the virtual clock. See journal/decisions/one-rule-for-patience.md.

patience_sweep.py LAB disks|links|pairs|table [FILTER] [SEEDS]
"""

import itertools
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from typing import Any

LAB, KIND = sys.argv[1:3]
FILTER = sys.argv[3] if len(sys.argv) > 3 else ""
SEEDS = range(1, 1 + int(sys.argv[4]) if len(sys.argv) > 4 else 2)
PATIENT = "--policy stalled_after_ms=600000 --busy-patience-ms 100000 --patience-ms 100000"
LIES = ["equivocate", "withhold", "censor", "bad-state", "mute", "starve", "busy", "junk", "slander", "random"]
FAULTS = ["kill,", "pause,", "isolate,", "delay,70", "slow-disk,100", "clock,8000", *(f"lie,{it}" for it in LIES)]
SKEW = "500,clock,0,0+1+2+3,-2490 500,clock,0,4+5+6,2490"
# What else is wrong, and whose disks are slow.
DISKS = {
    "all": ("", "0+1+2+3+4+5+6"),
    "three followers": ("", "2+3+4"),
    "first three": ("", "0+1+2"),
    "two dead": ("2000,kill,0,5+6,", "3"),
    "two dead, leader": ("2000,kill,0,5+6,", "0"),
    "two paused": ("2000,pause,0,0+1,", "3"),
    "two mute": ("2000,lie,0,5+6,mute", "3"),
    "two mute next": ("2000,lie,0,1+2,mute", "3"),
    "two mute, leader": ("2000,lie,0,5+6,mute", "0"),
    "mute, dead": ("2000,lie,0,5,mute 2000,kill,0,6,", "3"),
    "one mute": ("2000,lie,0,5,mute", "2+3"),
    "two withhold": ("2000,lie,0,0+4,withhold", "1+2+3"),
    "two censor": ("2000,lie,0,0+1,censor", "3+4+5"),
    "clocks": (SKEW, "4+5+6"),
    "clocks, all": (SKEW, "0+1+2+3+4+5+6"),
    "clocks, two dead": (f"{SKEW} 2000,kill,0,5+6,", "4"),
    "clocks, two mute": (f"{SKEW} 2000,lie,0,5+6,mute", "4"),
}
Run = tuple[str, str]


def play(run: Run) -> dict[str, Any]:
    options, faults = run
    with tempfile.NamedTemporaryFile("w") as file:
        rows = sorted(faults.split(), key=lambda row: int(row.split(",")[0]))
        print("at_ms,action,shard,validators,arg", *rows, sep="\n", file=file, flush=True)
        command = [LAB, "virtual", "--json", "--shards", "1", "--faults", file.name, *options.split()]
        figures = json.loads(subprocess.run(command, capture_output=True, text=True, check=False).stdout)
    assert not figures["violations"], run
    return figures


def row(at: int, fault: str, seats: object) -> str:
    return f"{at},{fault.replace(',', f',0,{seats},')}"


def slow(rtt: int, sync: int, others: str, seats: str) -> Run:
    seconds = max(12, (sync + rtt) * 40 // 1000)
    options = f"--wallets 200 --merchants 20 --rate {min(50, 600 / seconds)} --seconds {seconds} --rtt-ms {rtt}"
    return f"{options} --from-ms 3000 {PATIENT}", f"{others} 3000,slow-disk,0,{seats},{sync}"


def brisk(faults: str) -> Run:
    return "--wallets 10000 --merchants 500 --seconds 5 --from-ms 2500 --rtt-ms 20", faults


def lines() -> dict[str, list[Run]]:
    if KIND == "disks":
        syncs = [1, 10, 30, 60, 100, 150, 240, 300, 450, 650, 900, 1400, 2000, 3000, 4500]
        print("The longest stop in syncs and round trips / changes of view, at syncs of", syncs)
        return {name: [slow(20, sync, *it) for sync in syncs] for name, it in DISKS.items()}
    if KIND == "links":
        grid = list(itertools.product([100, 250, 400], [1, 100, 650, 2000]))
        print("The same, at round trips and syncs of", grid)
        return {name: [slow(rtt, sync, *it) for rtt, sync in grid] for name, it in DISKS.items()}
    if KIND == "pairs":
        print("The longest wait in ms, with the second fault in the next seat and in seat 4:", FAULTS)
        seconds = [row(3000, it, seat) for it in FAULTS for seat in (1, 4)]
        return {first: [brisk(f"{row(3000, first, 0)} {second}") for second in seconds] for first in FAULTS}
    print("The longest wait in ms, in seats 0+1 and 0+4")
    return {it: [brisk(row(3000, it, seats)) for seats in ("0+1", "0+4")] for it in FAULTS}


def cell(run: Run, results: list[dict[str, Any]]) -> str:
    if KIND in ("pairs", "table"):
        waits = [it["wait_ms"]["max"] or float("inf") for it in results]
        return f"{max(waits):4.0f}" + (f" (seed {1 + waits.index(max(waits))})" if KIND == "table" else "")
    words = run[0].split()
    unit = int(run[1].split(",")[-1]) + int(words[words.index("--rtt-ms") + 1])
    stop, changes = (max(it[name] for it in results) for name in ("longest_stop_ms", "view_changes"))
    return f"{stop / unit:4.0f}/{changes:<2}" + ("!" if any(it["pays"]["unknown"] for it in results) else " ")


with ThreadPoolExecutor(6) as pool:
    for name, runs in lines().items():
        if FILTER in name:
            seeded = [[pool.submit(play, (f"{it[0]} --seed {seed}", it[1])) for seed in SEEDS] for it in runs]
            cells = [cell(run, [it.result() for it in results]) for run, results in zip(runs, seeded, strict=True)]
            print(f"{name:17}", *cells, flush=True)
