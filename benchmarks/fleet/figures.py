"""The waits, and what the hosts used, in any stretch of a run."""

import bisect
import csv
import itertools
import json
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

# By the second of the tap: how many fares waited for each number of ms, rounded up. Keys are text, as in JSON.
Tally = dict[str, Counter[str]]
# A line of a host's usage.jsonl.
Sample = dict[str, Any]


def tally(requests: Path) -> Tally:
    seconds: Tally = defaultdict(Counter)
    with open(requests, newline="") as file:
        for _, op, at_us, answered_us, outcome, *_ in csv.reader(file):
            if op == "pay":
                is_served = outcome not in ("unknown", "expired")
                wait = math.ceil((int(answered_us) - int(at_us)) / 1000) if is_served else math.inf
                seconds[str(int(at_us) // 1_000_000)][str(wait)] += 1
    return seconds


def waits(tallies: list[Tally], start: int, end: int) -> str:
    counts: Counter[str] = Counter()
    for part, second in itertools.product(tallies, range(start, end)):
        counts.update(part.get(str(second), {}))
    if not counts:
        return "no fares"
    ordered = sorted(counts, key=float)
    ranks = list(itertools.accumulate(counts[wait] for wait in ordered))
    p50, p99, p999 = (ordered[bisect.bisect_left(ranks, ranks[-1] * it / 1000)] for it in (500, 990, 999))
    rate = ranks[-1] / (end - start)
    return f"{rate:.0f}/s, p50 {p50} p99 {p99} p99.9 {p999} max {ordered[-1]}, {counts['inf']} unpaid"


def used(samples: list[Sample]) -> dict[str, float]:
    """Processes count only if they ran throughout."""
    first, last = samples[0], samples[-1]
    seconds = last["time"] - first["time"]
    pairs = [(first["processes"][name], it) for name, it in last["processes"].items() if name in first["processes"]]
    pairs = [(before, after) for before, after in pairs if before["pid"] == after["pid"]]
    cores, waiting, written = (
        sum(after[name] - before[name] for before, after in pairs) / seconds
        for name in ("cpu_s", "waited_s", "written_bytes")
    )
    sent, packets = (
        max((count - first[way][link] for link, count in last[way].items() if link != "lo"), default=0)
        for way in ("sent_bytes", "packets")
    )
    return {
        "cores busy": (last["busy_s"] - first["busy_s"]) / seconds,
        "stolen": (last["steal_s"] - first["steal_s"]) / seconds,
        "ours": cores,
        "main threads waiting": waiting,
        "GB": sum(it["rss_bytes"] for it in last["processes"].values()) / 1e9,
        "MB/s written": written / 1e6,
        "Mbit/s sent": 8e-6 * sent / seconds,
        "packets a ms": packets / seconds / 1e3,
    }


def readings(samples: list[Sample], metric: str) -> Iterator[tuple[dict[str, float], str]]:
    """Each time that a process showed it: all that it showed then, and this metric's name with its labels."""
    shown = (metrics for sample in samples for metrics in sample["metrics"].values())
    return ((metrics, name) for metrics in shown for name in metrics if name.partition("{")[0] == metric)


def growth(hosts: list[list[Sample]], metric: str, label: str) -> Counter[str]:
    """Of a counter over all processes, by the value of a label."""
    grown: Counter[str] = Counter()
    for samples in hosts:
        for process, metrics in samples[-1]["metrics"].items():
            before = samples[0]["metrics"][process]
            for name in (name for name in metrics if name.startswith(metric) and name in before):
                grown["".join(re.findall(f'{label}="(.*?)"', name))] += int(metrics[name] - before[name])
    return grown


def signals(hosts: list[list[Sample]]) -> Iterator[str]:
    """What the processes said of themselves."""
    samples = list(itertools.chain(*hosts))
    if any((syncs := growth(hosts, "sync_seconds_bucket", "le")).values()):
        bounds = (min(float(le) for le, count in syncs.items() if count >= it * syncs["+Inf"]) for it in (0.5, 0.99))
        yield "syncs within {:g} / {:g} ms".format(*(1e3 * bound for bound in bounds))
    led = (
        it[name] for it, name in readings(samples, "window_entries") if it[name.replace("window_entries", "leading")]
    )
    if windows := sorted(led):
        yield f"windows from {windows[0]:.0f}, median {windows[len(windows) // 2]:.0f}"
        yield f"views entered {growth(hosts, 'view_changes_total', 'shard').total()}"
        yield f"blocks {growth(hosts, 'final_height', 'shard').total()}"
    if connections := [it[name] for host in hosts for it, name in readings(host[:1], "gateway_connections")]:
        yield f"connections {sum(connections):.0f}, handshakes {growth(hosts, 'gateway_handshakes', 'outcome').total()}"
    for metric, word in [("archive_kept_lag_seconds", "record"), ("archive_lag_seconds", "index")]:
        if lags := [it[name] for it, name in readings(samples, metric)]:
            yield f"{word} at most {max(lags):.1f} s behind"


def summary(hosts: list[list[Sample]]) -> str:
    """Each use is the sum of these hosts', with the most of one in brackets."""
    each = [used(samples) for samples in hosts]
    uses = (f"{name} {sum(it[name] for it in each):.1f} ({max(it[name] for it in each):.1f})" for name in each[0])
    return "; ".join([", ".join(uses), *signals(hosts)])


def describe(folders: list[Path], edges: list[int], each: bool) -> Iterator[str]:
    """`folders` are hosts' results of one run, the checker's among them."""
    saved = [json.loads(file.read_text()) for folder in folders for file in folder.glob("waits.json")]
    if not saved:
        raise ValueError("none of these folders has waits.json: name the results of the load hosts, after `play`")
    reports = [json.loads(file.read_text()) for folder in folders for file in folder.glob("report.json")]
    yield f"{len(saved)} load hosts. The checker's verdict: {reports[0]['verdict'] if reports else 'NOT CHECKED'}"
    tallies, start_at = [it["seconds"] for it in saved], saved[0]["start_at"]
    logs = (log for folder in folders for log in folder.glob("usage.jsonl"))
    hosts = {log.parent: [json.loads(line) for line in log.read_text().splitlines()] for log in logs}
    for start, end in itertools.pairwise(edges or range(0, len(tallies[0]) + 5, 5)):
        yield f"{start} to {end} s: {waits(tallies, start, end)}"
        groups = defaultdict(list)
        for folder, samples in hosts.items():
            if len(within := [it for it in samples if start <= round(it["time"]) - start_at <= end]) > 1:
                groups[str(folder) if each else within[0]["role"]].append(within)
        yield from (f"    {name}: {summary(group)}" for name, group in sorted(groups.items()))
