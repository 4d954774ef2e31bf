#!/usr/bin/env python3
"""The full network under a seeded random mix of faults, for long enough to see whether anything grows.

    cargo build --release
    benchmarks/soak.py --out DIR [--minutes 30] [--seed 1] [--shards 48] [--default-policy] [--reboots]
        [--wallets 1000000] [--rate 1500] [other options of `ridgeline-lab run`]

Every 30 s it notes each validator's memory, disk and file descriptors in DIR/samples.csv. The figures are in
journal/measurements/soak.md.
"""
import argparse
import collections
import csv
import itertools
import os
import random
import statistics
import subprocess
import sys
import time
from pathlib import Path

LIES = ["equivocate", "withhold", "censor", "bad-state", "forge-credit", "forge-payment", "stale-read", "slander", "random"]
# Governance replaces a liar whose proposals prove its lie. These are the standbys to allow for each: most liars never lead.
STANDBYS = {"equivocate": 1, "forge-credit": 1 / 3, "forge-payment": 1 / 3, "random": 1 / 3}
# From within what peers tolerate to a year, ahead and behind.
CLOCK_MS = [sign * ms for sign in (1, -1) for ms in (2_000, 20_000, 3_600_000, 365 * 86_400_000)]
# Each with its weight. Those that are sure to use up a standby are rare.
FAULTS = {
    "kill": 6, "empty-disk": 4, "old-disk": 4, "corrupt-disk": 4, "pause": 8, "isolate": 8, "split": 8, "gag": 4,
    "delay": 8, "clock": 8, "move": 2, "replace": 0.5, **{lie: 0.7 if lie == "equivocate" else 5 for lie in LIES},
}
SEATS = "0123456"
# These name a seat. A disk's rows must all find the same validator, whoever leads by then; and the checker takes no
# hashes from one that has ever lied, so the same two seats tell all of a shard's lies.
BY_SEAT = {"empty-disk", "old-disk", "corrupt-disk", "replace", *LIES}
# R4: one that is recovering still counts, so a shard rests between its bouts of at most two faults.
REST_MS, BOUT_MS = (45_000, 135_000), (2_000, 12_000)
SAMPLE_SECONDS = 30
SETTINGS = [
    "--set=shortest_block_interval_ms=100", "--set=snapshot_every_bytes=4000000",
    "--set=store.retain_bytes=6000000", "--set=store.segment_bytes=1048576",
]
# The policy stays on, but must not spend the standbys on those who will be back, nor mind a busy machine.
MILD_POLICY = ["--policy=dead_after_ms=40000", "--policy=slow_ms=2000"]
# The default policy replaces whoever is missed for 10 s. Allow a second for the return.
ABSENCES, LONG_ABSENCE_MS = {"kill", "pause", "isolate", "split", "gag"}, 9_000
# With `--reboots`, the share of the bouts in which three or more of a shard's machines lose power together.
POWER_CUTS = 1 / 6
Sample = collections.namedtuple("Sample", "name pid rss disk descriptors")


def rows_of(fault, who, rng):
    """The rows that begin a fault and those that end it, as (action, validators, arg). `faulted` if it is a role."""
    whom = who if who[0].isdigit() else "faulted"
    if fault in LIES:
        return [("lie", who, fault)], [("lie", whom, "honest")]
    return {
        "kill": ([("kill", who, "")], [("restart", whom, "")]),
        "empty-disk": ([("kill", who, "")], [("restart", who, fault)]),
        "corrupt-disk": ([("kill", who, "")], [("restart", who, fault)]),
        "old-disk": ([("save-disk", who, "")], [("restart", who, fault)]),
        "pause": ([("pause", who, "")], [("resume", whom, "")]),
        "delay": ([("delay", who, rng.choice([20, 100, 500]))], [("delay", whom, 0)]),
        "clock": ([("clock", who, rng.choice(CLOCK_MS))], [("clock", whom, 0)]),
        "replace": ([("replace", who, "")], []),
        "move": ([("move", "", rng.randint(1, 5))], []),
    }.get(fault, ([(fault, who, "")], [("heal", whom, "")]))


def bout(shard, traitors, rng):
    faults = rng.choices(list(FAULTS), list(FAULTS.values()), k=rng.randint(1, 2))
    if faults[0] in LIES and len(faults) == 2 and rng.random() < 0.5:
        faults[1] = faults[0]
    faults = [fault for fault in faults if (fault, shard) != ("move", "gov")]
    victims = ["leader", "follower"]
    if BY_SEAT.intersection(faults) or rng.random() < 0.25:
        victims = []
        for fault in (faults := sorted(faults, key=lambda fault: fault not in LIES)):
            victims.append(rng.choice([seat for seat in (traitors if fault in LIES else SEATS) if seat not in victims]))
    both = [rows_of(fault, who, rng) for fault, who in zip(faults, victims)]
    return [row for begin, _ in both for row in begin], list(dict.fromkeys(row for _, end in both for row in end))


def rebooted(rows):
    """The same rows, but every restart is without a bookmark. A row has one `arg`, so a harmed disk takes a second row."""
    for action, who, arg in rows:
        if action == "restart":
            yield action, who, "reboot"
        if action != "restart" or arg:
            yield action, who, arg


def power_cut(traitors, rng):
    """All come back, since a muster waits for all seven (R6). Either they are off for the bout, or the cut ends it, and
    one or two disks go back to its beginning."""
    seats = rng.sample(SEATS, rng.choice([3, 4, 5, 6, 7, 7, 7, 7]))
    olds = rng.choice([0, 0, 1, 2])
    if olds:
        # One that has lied may have signed more than its disk shows, and then counts as an old disk itself (R2). Three
        # of those stop a shard by design (R4), so the traitors that lose power are the first to get the old disks.
        seats.sort(key=lambda seat: seat not in traitors)
    old, rest = "+".join(seats[:olds]), "+".join(seats[olds:])
    cut, back = ("kill", "+".join(seats), ""), ("restart", rest, "")
    return ([("save-disk", old, "")], [cut, ("restart", old, "old-disk"), back]) if old else ([cut], [back])


def schedule(shards, seconds, seed, reboots):
    """The rows, and how many validators they keep away for long enough that the default policy may replace them."""
    rng, rows, long_absences = random.Random(seed), [], 0
    for shard in [*range(shards), "gov"]:
        at, traitors = 5_000 + rng.randrange(REST_MS[0] * 2), rng.sample(SEATS, 2)
        while (until := at + rng.randint(*BOUT_MS)) < 1000 * seconds:
            is_cut = reboots and rng.random() < POWER_CUTS
            begin, end = power_cut(traitors, rng) if is_cut else bout(shard, traitors, rng)
            if until - at >= LONG_ABSENCE_MS:
                long_absences += sum(action in ABSENCES for action, _, _ in begin)
            for when, some in ((at, begin), (until, rebooted(end) if reboots else end)):
                rows += [(when, action, shard, who, arg) for action, who, arg in some]
            at = until + rng.randint(*REST_MS)
    return sorted(rows, key=lambda row: row[0]), long_absences


def sample(lab):
    """(folder, pid, resident bytes, bytes on disk, file descriptors) of each process that the lab has started."""
    for process in Path("/proc").glob("[0-9]*"):
        try:
            fields = (process / "stat").read_text().rpartition(")")[2].split()
            if int(fields[1]) != lab:
                continue
            words = (process / "cmdline").read_text().split("\0")
            folder = next(Path(word) for word in words[1:] if word and (Path(word) / "node.toml").exists())
            disk = sum(file.stat().st_blocks * 512 for file in folder.glob("data/*"))
            rss = int(fields[21]) * os.sysconf("SC_PAGE_SIZE")
            yield folder, process.name, rss, disk, len(os.listdir(process / "fd"))
        except (OSError, StopIteration):
            continue  # It has just ended, or pruned a file.


def print_levels(path):
    """A restart would hide a leak, so memory is also shown for the seated validators that ran from start to end."""
    samples = collections.defaultdict(list)
    with open(path) as file:
        for second, name, pid, *use in itertools.islice(csv.reader(file), 1, None):
            samples[int(second)].append(Sample(name, pid, *map(int, use)))
    # The first and the last may have caught the network starting or stopping.
    samples = list(samples.items())[1:-1]
    if not samples:
        return
    lasting = set.intersection(*({it.pid for it in each if "standby" not in it.name} for _, each in samples))
    print(f"Median / most of a validator. {len(lasting)} were never restarted.\n")
    print("| Minute | Processes | Memory, MB | ...never restarted | Disk, MB | Descriptors |\n" + "|---" * 6 + "|")
    for second, each in samples[:: max(1, len(samples) // 14)]:
        columns = [
            [it.rss / 1e6 for it in each], [it.rss / 1e6 for it in each if it.pid in lasting],
            [it.disk / 1e6 for it in each], [it.descriptors for it in each],
        ]
        cells = (f"{statistics.median(it):.0f} / {max(it):.0f}" if it else "" for it in columns)
        print(f"| {second / 60:.0f} | {len(each)} |", " | ".join(cells), "|")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--minutes", type=int, default=30)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--shards", type=int, default=48)
    parser.add_argument("--wallets", type=int, default=1_000_000)
    parser.add_argument("--rate", type=int, default=1500, help="fares a second")
    parser.add_argument("--default-policy", action="store_true", help="leave governance's policy as it is by default")
    parser.add_argument("--reboots", action="store_true", help="every restart erases the bookmark, and shards lose power")
    parser.add_argument("--lab", default="target/release/ridgeline-lab")
    options, rest = parser.parse_known_args()

    out, seconds = options.out.resolve(), 60 * options.minutes
    out.mkdir(parents=True, exist_ok=True)
    rows, long_absences = schedule(options.shards, seconds, options.seed, options.reboots)
    with open(out / "faults.csv", "w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([("at_ms", "action", "shard", "validators", "arg"), *rows])
    standbys = 4 + round(sum(STANDBYS.get(row[4], 0) for row in rows)) + (long_absences if options.default_policy else 0)
    policy = [] if options.default_policy else MILD_POLICY
    lab = subprocess.Popen([
        options.lab, "run", f"--out={out / 'run'}", f"--faults={out / 'faults.csv'}", f"--shards={options.shards}",
        f"--seconds={seconds}", f"--seed={options.seed}", f"--standbys={standbys}",
        f"--wallets={options.wallets}", f"--rate={options.rate}", *SETTINGS, *policy, *rest,
    ])
    began = time.monotonic()
    with open(out / "samples.csv", "w", newline="", buffering=1) as file:
        samples = csv.writer(file, lineterminator="\n")
        samples.writerow(["second", "validator", "pid", "rss_bytes", "disk_bytes", "descriptors"])
        while lab.returncode is None:
            second = round(time.monotonic() - began)
            samples.writerows((second, it.relative_to(out / "run/network"), *use) for it, *use in sample(lab.pid))
            try:
                lab.wait(SAMPLE_SECONDS - (time.monotonic() - began) % SAMPLE_SECONDS)
            except subprocess.TimeoutExpired:
                pass
    print_levels(out / "samples.csv")
    return lab.returncode


if __name__ == "__main__":
    sys.exit(main())
