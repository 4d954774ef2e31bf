"""The waits, and what the hosts used, in any stretch of a run."""

import bisect
import csv
import itertools
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

# By the second of the tap: how many fares waited for each number of ms, rounded up. Keys are text, as in JSON.
Tally = dict[str, Counter[str]]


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


def used(samples: list[dict[str, Any]]) -> str:
    """Processes count only if they ran throughout."""
    first, last = samples[0], samples[-1]
    seconds = last["time"] - first["time"]
    pairs = [(first["processes"][name], it) for name, it in last["processes"].items() if name in first["processes"]]
    pairs = [(before, after) for before, after in pairs if before["pid"] == after["pid"]]
    cores = [(after["cpu_s"] - before["cpu_s"]) / seconds for before, after in pairs]
    written = sum(after["written_bytes"] - before["written_bytes"] for before, after in pairs)
    busy, steal = ((last[name] - first[name]) / seconds for name in ("busy_s", "steal_s"))
    sent, received = (
        max((count - first[way].get(link, 0) for link, count in last[way].items() if link != "lo"), default=0)
        for way in ("sent_bytes", "received_bytes")
    )
    largest = max((it["rss_bytes"] for sample in samples for it in sample["processes"].values()), default=0)
    return (
        f"cores {busy:.2f} busy, {steal:.2f} stolen, {sum(cores):.2f} ours, {max(cores, default=0):.2f} the busiest; "
        f"{largest / 1e6:.0f} MB the largest; {written / seconds / 1e6:.1f} MB/s written; "
        f"Mbit/s {8e-6 * sent / seconds:.0f} out, {8e-6 * received / seconds:.0f} in"
    )


def describe(folders: list[Path], edges: list[int], without: list[int]) -> Iterator[str]:
    """`folders` are hosts' results of one run, the checker's among them."""
    checked = next((folder for folder in folders if (folder / "waits.json").exists()), None)
    if checked is None:
        raise ValueError("none of these folders has waits.json: name the results of the checker, after `check`")
    saved = json.loads((checked / "waits.json").read_text())
    yield f"The checker's verdict: {json.loads((checked / 'report.json').read_text())['verdict']}"
    tallies = [part for number, part in enumerate(saved["parts"]) if number not in without]
    logs = (log for folder in folders for log in folder.glob("usage.jsonl"))
    hosts = {log.parent: [json.loads(line) for line in log.read_text().splitlines()] for log in logs}
    for start, end in itertools.pairwise(edges or range(0, len(saved["parts"][0]) + 5, 5)):
        yield f"{start} to {end} s: {waits(tallies, start, end)}"
        for folder, samples in hosts.items():
            if len(within := [it for it in samples if start <= round(it["time"]) - saved["start_at"] <= end]) > 1:
                yield f"    {folder}: {used(within)}"
