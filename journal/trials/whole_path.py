"""Plays one run of the lab, and says in a few lines where its fares' time went.

    python3 journal/trials/whole_path.py target/release packed+cores2

The set-ups and their variants are in `PARTS`. See journal/measurements/the-whole-path-together.md.
"""

import contextlib
import json
import math
import os
import shutil
import subprocess
import sys
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

SITES = Path(__file__).resolve().parents[2] / "benchmarks/scorecard/four-sites.csv"
FAULTS = """at_ms,action,shard,validators,arg
5200,isolate,all,0+4,
5200,isolate,gateways,0,
15200,heal,all,faulted,
15200,heal,gateways,0,
"""
# A later part replaces an earlier one's values. Keys in capitals are not options of the lab.
PARTS: dict[str, dict[str, Any]] = {
    "packed": {"shards": 48, "wallets": 4_800_000, "rate": 60_000, "seconds": 20, "rtt-ms": 20}
    | {"gateways": 12, "gates": 1000},
    "deployed": {"shards": 16, "wallets": 1_600_000, "rate": 20_000, "seconds": 30, "sites": SITES}
    | {"gateways": 4, "gates": 2000, "https": True, "spare-after-ms": 50, "archives": 2},
    "quarter": {"shards": 4, "wallets": 400_000, "rate": 5000, "gates": 500},
    "lost": {"FAULTS": FAULTS},
    "cut": {"FAULTS": "".join(row for row in FAULTS.splitlines(keepends=True) if "gateways" not in row)},
    "small": {"wallets": 480_000},
    "short": {"seconds": 12},
    "noise": {"noise": 2, "patience-ms": 8000},
    "cores2": {"CORES": 2},
    "cores4": {"CORES": 4},
    "first": {"NICE": {"gateway": -10}},
    "warm": {"rate": 15_000, "seconds": 5, "then": "60000:12"},
    "apart": {"set": ["shortest_block_interval_ms=60", "longest_block_interval_ms=60"]},
    "memory": {"UNDER": "/dev/shm"},
    "direct": {"gateways": None, "gates": None, "https": None, "spare-after-ms": None},
    "unhedged": {"spare-after-ms": None},
    "level": {"NICE": {"lab": 0}},
    "own": {"PLACES": {"lab": range(5), "gateway": range(5, 32), "val": range(5, 32)}},
    "parted": {"PLACES": {"lab": range(5), "gateway": range(5, 12), "val": range(12, 32)}},
    "gates": {"gates": 1540},
    "threads8": {"threads": 8},
    "fuller": {"rate": 8000, "gates": 800},
    "less": {"rate": 50_000},
    "four": {"gateways": 4, "gates": 3000, "CORES": 4},
}
# The waits of the taps from this second on are also given apart.
SETTLED_S = 5

# For each thread, its kind; and its nanoseconds on a processor, those in the queue for one, and its turns.
Threads = dict[Path, tuple[str, list[int]]]


def family(lab: int) -> dict[int, str]:
    """The kind of the lab's process, and of each that it has started."""
    kinds = {lab: "lab"}
    for folder in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):
            if int((folder / "stat").read_text().rpartition(")")[2].split()[1]) == lab:
                words = (folder / "cmdline").read_text().split("\0")
                kinds[int(folder.name)] = next((it for it in ("gateway", "archive", "noise") if it in words), "val")
    return kinds


def threads_of(kinds: dict[int, str]) -> Threads:
    found = {}
    for pid, kind in kinds.items():
        with contextlib.suppress(OSError):
            for task in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(OSError):
                    name = "main" if task.name == str(pid) else (task / "comm").read_text().rstrip("-0123456789\n")
                    name = kind if kind in ("archive", "noise") else f"{kind}/{name}"
                    found[task] = name, [int(it) for it in (task / "schedstat").read_text().split()]
    return found


def each_thread(kinds: dict[int, str], values: dict[str, Any]) -> list[tuple[int, Any]]:
    """The threads of the kinds that have a value, each with that."""
    chosen = [(pid, values[kind]) for pid, kind in kinds.items() if kind in values]
    return [(int(task.name), value) for pid, value in chosen for task in Path(f"/proc/{pid}/task").glob("*")]


def machine() -> list[int]:
    return [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]


def watch(lab: int, seconds: int, plan: dict[str, Any], lines: list[str]) -> None:
    """Begins half a second before the load, and compares its fifth second with its last but one."""
    began, kinds = time.monotonic() + 0.5, family(lab)
    for thread, nice in each_thread(kinds, plan.get("NICE", {})):
        with contextlib.suppress(OSError):
            os.setpriority(os.PRIO_PROCESS, thread, os.getpriority(os.PRIO_PROCESS, 0) + nice)
    for thread, places in each_thread(kinds, plan.get("PLACES", {})):
        with contextlib.suppress(OSError):
            os.sched_setaffinity(thread, places)
    gateways = {pid: kind for pid, kind in kinds.items() if kind == "gateway"}
    seen, whole = [], []
    for second in range(seconds):
        time.sleep(max(0, began + second - time.monotonic()))
        seen.append((time.monotonic(), threads_of(gateways)))
        if second in (SETTLED_S, seconds - 1):
            whole.append((time.monotonic(), machine(), threads_of(kinds)))
    (from_s, ticks_before, before), (to_s, ticks, after) = whole
    span = (to_s - from_s) * 1e9
    names = ("user", "nice", "sys", "idle", "iowait", "irq", "softirq", "steal")
    cores = {name: (b - a) * 1e7 / span for name, a, b in zip(names, ticks_before, ticks, strict=True)}
    lines.append("cores " + " ".join(f"{name} {it:.1f}" for name, it in cores.items() if it >= 0.05))
    for name, each in spent(before, after).items():
        ran, waited, turns = map(sum, zip(*each, strict=True))
        if ran + waited > span / 4:
            busiest = max(it[0] + it[1] for it in each) / span
            lines.append(
                f"{name} x{len(each)} run {ran / span:.1f} queued {waited / span:.1f}"
                f" us/turn {waited / turns / 1e3:.0f} top {busiest:.2f}"
            )
    shares = []
    for (from_s, before), (to_s, after) in zip(seen[:8], seen[1:], strict=False):
        if each := spent(before, after).get("gateway/http", []):
            span = (to_s - from_s) * 1e7 * len(each)
            shares.append(f"{sum(it[0] for it in each) / span:.0f}+{sum(it[1] for it in each) / span:.0f}")
    lines.append("http run+queued % " + " ".join(shares))


def spent(before: Threads, after: Threads) -> dict[str, list[list[int]]]:
    found = defaultdict(list)
    for task, (name, counts) in after.items():
        if task in before:
            found[name].append([b - a for a, b in zip(before[task][1], counts, strict=True)])
    return found


def ms(value: float | None) -> str:
    return "inf" if value is None or math.isinf(value) else f"{value:.0f}"


def spread(waits_us: list[float], shares: tuple[float, ...] = (0.5, 0.99)) -> str:
    waits_us.sort()
    return "/".join(ms(waits_us[min(int(len(waits_us) * it), len(waits_us) - 1)] / 1e3) for it in shares if waits_us)


def waits(requests: Path, from_s: int) -> list[str]:
    """A wait has three parts, which end at its block's last tap, at that block's first receipt, and at its own."""
    seconds: dict[int, list[float]] = defaultdict(list)
    blocks = defaultdict(list)
    with open(requests) as file:
        for line in file:
            _, op, at, answered, outcome, shard, _, _, height, _ = line.split(",", 9)
            if op == "pay":
                tap, has_receipt = int(at), outcome in ("paid", "declined")
                seconds[tap // 10**6].append(int(answered) - tap if has_receipt else math.inf)
                if has_receipt and tap >= from_s * 10**6:
                    blocks[shard, height].append((tap, int(answered)))
    inward: list[float] = []
    rounds: list[float] = []
    outward: list[float] = []
    for fares in blocks.values():
        last_tap, first_receipt = max(fares)[0], min(it[1] for it in fares)
        inward += [last_tap - it[0] for it in fares]
        rounds += [first_receipt - last_tap] * len(fares)
        outward += [it[1] - first_receipt for it in fares]
    settled = [wait for second, each in seconds.items() if second >= from_s for wait in each]
    apart_ms = 1e3 * (len(seconds) - from_s) * len({it[0] for it in blocks}) / max(1, len(blocks))
    return [
        f"from {from_s} s {spread(settled, (0.5, 0.99, 1))} in {spread(inward)} round {spread(rounds)}"
        f" out {spread(outward)} blocks {apart_ms:.0f} ms",
        *(
            f"p{share * 100:.0f} " + " ".join(spread(seconds[it], (share,)) for it in sorted(seconds))
            for share in (0.5, 0.99, 1)
        ),
    ]


def figures(report: dict[str, Any]) -> list[str]:
    def of(waits_ms: dict[str, Any] | None) -> str:
        return "/".join(ms(waits_ms.get(it)) for it in ("p50", "p99", "max")) if waits_ms else "-"

    pays, lab, busy = report["pays"], report["lab"], report["busy_cores"][: int(report["setup"]["seconds"])]
    lags = " ".join(f"{name} {of(it)}" for name, it in (report["archive_lag_ms"] or {}).items())
    cpu = " ".join(f"{name[:3]} {ms(it)}" for name, it in report["cpu_us_per_transfer"].items())
    steals = [it["steal"] for it in busy]
    return [
        f"{report['verdict']} wait {of(report['wait_ms'])} unknown {pays['unknown']}/{pays['offered']}"
        f" fast {pays['fast_share']:.2f} views {report['view_changes']} {str(report['void'] or '')[:200]}"
        + " ".join(f"{why[:30]}: {count}" for why, count in report["unknown_because"].items()),
        f"us {cpu} sync {of(report.get('sync_ms'))} {lags}",
        f"busy {sum(it['machine'] for it in busy) / len(busy):.1f}"
        f" steal {sum(steals) / len(busy):.2f}/{max(steals):.1f}"
        f" late {of(lab['late_ms'])} threads {lab['threads']} "
        + " ".join(f"{it} {lab.get(it)}" for it in ("hedges", "failovers", "queued")),
    ]


def play(programs: Path, name: str) -> None:
    plan = {key: value for part in name.split("+") for key, value in PARTS[part].items()}
    folder = Path(plan.get("UNDER", programs.parent)) / f"whole-path-{os.getpid()}"
    folder.mkdir()
    if "FAULTS" in plan:
        plan["faults"] = folder / "faults.csv"
        plan["faults"].write_text(plan["FAULTS"])
    command = [str(programs / "ridgeline-lab"), "run", f"--out={folder}/run"]
    for key, value in plan.items():
        if key.islower() and value is not None:
            values = value if isinstance(value, list) else [value]
            command += [f"--{key}" if it is True else f"--{key}={it}" for it in values]
    warm_s = plan["seconds"] if "then" in plan else 0
    seconds = plan["seconds"] + int(plan.get("then", ":0").partition(":")[2])
    environment = os.environ | {"RIDGELINE_GATEWAY_CORES": str(plan.get("CORES", 1))}
    lines: list[str] = []
    said = ""
    lab = subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    with lab:
        for line in lab.stderr or ():
            said += line
            if "connecting the gates" in line:
                threading.Thread(target=watch, args=(lab.pid, seconds, plan, lines)).start()
    try:
        report = json.loads((folder / "run/report.json").read_text())
        print(f"{name}:", *figures(report), sep="\n")
        print(*waits(folder / "run/requests.csv", max(SETTLED_S, warm_s)), *lines, sep="\n")
    except OSError:
        print(f"{name}: exit code {lab.returncode}", said[-1200:])
    finally:
        shutil.rmtree(folder)
        os.sync()


if __name__ == "__main__":
    play(Path(sys.argv[1]).resolve(), sys.argv[2])
