"""What a run's stalls coincide with: stalls.py OUT LAB run --out OUT ... (Linux only).

Beside the run it times a small sync on OUT's disk, and samples the kernel's counters.
"""

import csv
import glob
import mmap
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple


class Sample(NamedTuple):
    at: float
    sync_ms: float
    overslept_ms: float
    saves: int
    totals: list[float]


def totals(device: int) -> list[float]:
    """MB written and discarded, and seconds in programs, in the kernel and stolen."""
    disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    cpu = [int(ticks) / 100 for ticks in Path("/proc/stat").read_text().split()[1:9]]
    return [int(disk[6]) / 2048, int(disk[13]) / 2048, cpu[0] + cpu[1], cpu[2] + cpu[5] + cpu[6], cpu[7]]


def probe(out: Path, samples: list[Sample]) -> None:
    page, saves = mmap.mmap(-1, 4096), 0
    with tempfile.NamedTemporaryFile(dir=out.parent) as named:
        file = os.open(named.name, os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
    while True:
        began = time.monotonic()
        os.pwrite(file, page, 0)
        synced = time.monotonic()
        time.sleep(0.02)
        overslept = time.monotonic() - synced - 0.02
        if len(samples) % 50 == 0:
            saves = len(glob.glob(f"{out}/network/*/*/data/snapshot-unfinished"))
        samples.append(Sample(began, (synced - began) * 1e3, overslept * 1e3, saves, totals(os.fstat(file).st_dev)))


def p99(values: list[float]) -> float:
    return sorted(values)[len(values) * 99 // 100]


def main() -> None:
    out, start = Path(sys.argv[1]), 0.0
    samples: list[Sample] = []
    threading.Thread(target=probe, args=(out, samples), daemon=True).start()
    with subprocess.Popen(sys.argv[2:], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as lab:
        for line in lab.stdout or []:
            if "connecting the gates" in line:
                start = time.monotonic()
            print(line, end="")
    waits: dict[int, list[float]] = defaultdict(list)
    with (out / "requests.csv").open() as rows:
        for _, op, at, answered, *_ in csv.reader(rows):
            if op == "pay":
                waits[int(at) // 5_000_000].append((float(answered or "inf") - int(at)) / 1e3)
    print("second p99 sync-mean sync-max overslept saves written/s discarded/s user kernel stolen")
    for span, fares in sorted(waits.items()):
        if seen := [it for it in samples if (it.at - start) // 5 == span]:
            syncs = [it.sync_ms for it in seen]
            rates = [(last - first) / 5 for first, last in zip(seen[0].totals, seen[-1].totals, strict=True)]
            waited = [p99(fares), sum(syncs) / len(syncs), max(syncs), max(it.overslept_ms for it in seen)]
            print(*(f"{it:.0f}" for it in [span * 5, *waited, seen[-1].saves, *rates]))
    loaded = [it for it in samples if 0 <= it.at - start < 5 * len(waits)]
    around = zip(loaded, loaded[1:], loaded[2:], strict=False)
    discarded = [after.totals[1] - before.totals[1] for before, it, after in around if it.sync_ms > 40]
    print(f"{len(discarded)} syncs over 40 ms, {sum(it > 50 for it in discarded)} beside a discard of over 50 MB")


if __name__ == "__main__":
    main()
