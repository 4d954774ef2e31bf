#!/usr/bin/env python3
"""For runs on several machines: seats the validators, writes a load that rises in steps, and reads the waits back.

The commands around it, and the figures, are in journal/measurements/separate-machines.md.
"""
import argparse
import bisect
import itertools
import json
import math
import multiprocessing
import random
from collections import Counter, defaultdict
from pathlib import Path

from rush import MERCHANTS, WALLETS_PER_SHARD, arrivals, summary

SEATS, FIRST_PORT = 7, 7000


def seat(args):
    """Leaders and their successors are spread over the sites and hosts, and the seat that leads next is never in the same one."""
    sites = defaultdict(list)
    for host, site in map(str.split, args.hosts.read_text().splitlines()):
        sites[site].append(host)
    if len(sites) < 4 or sum(len(hosts) > 1 for hosts in sites.values()) < 3:
        raise SystemExit("it takes four sites, three of them with two hosts, to keep three of a shard out of one site, and two off one host")
    seated, leading = Counter(), Counter()
    for slot in range(args.shards + 1):
        # A site with one host, or else the most crowded, comes last, and gets one seat where the others get two.
        names = sorted(sites, key=lambda site: (len(sites[site]) < 2, sum(seated[host] for host in sites[site]) / len(sites[site])))
        taken = []
        for number in range(SEATS):
            site = names[(slot + number) % SEATS % 4]
            free = (host for host in sites[site] if host not in taken)
            host = min(free, key=lambda host: (leading[number, host], seated[host]))
            print(f"{host}:{FIRST_PORT + seated[host]} {site}")
            taken.append(host)
            seated[host] += 1
            leading[number, host] += 1


def one_second(seed, second, per_s, wallets):
    dice, rows = random.Random(f"{seed}/{second}"), []
    zipf = list(itertools.accumulate(1 / rank for rank in range(1, MERCHANTS + 1)))
    start = second * 1_000_000
    for at in arrivals(dice, per_s, start, start + 1_000_000):
        payer, payee = f"w{int(dice.random() * wallets)}", f"m{bisect.bisect(zipf, dice.random() * zipf[-1])}"
        rows.append((at, f"{at},pay,{payer},{payee},{100 + int(dice.random() * 301)}\n"))
        if dice.random() < 0.02:
            at = min(at + 100_000, start + 999_999)
            rows.append((at, f"{at},read,{payer},{dice.choice([payer, payee])},0\n"))
    rows.sort(key=lambda row: row[0])
    return "".join(text for _, text in rows)


def steps(args):
    wallets = WALLETS_PER_SHARD * args.shards
    rates = [rate * args.shards for rate in args.rates for _ in range(args.seconds)]
    args.out.mkdir(parents=True, exist_ok=True)
    (args.out / "genesis.json").write_text(json.dumps({"shards": args.shards, "wallets": wallets, "merchants": MERCHANTS}))
    with multiprocessing.Pool() as pool, open(args.out / "trace.csv", "w") as trace:
        trace.write("at_us,op,from,to,amount\n")
        trace.writelines(pool.starmap(one_second, [(args.seed, *step, wallets) for step in enumerate(rates)]))


def waits(args):
    left_out = set()
    if args.without:
        parts = json.loads((args.run / "report.json").read_text())["setup"]["parts"]
        with open(args.workload / "trace.csv") as trace:
            payers = (int(line.split(",")[2][1:]) for line in itertools.islice(trace, 1, None))
            left_out = {row for row, payer in enumerate(payers) if payer % parts in args.without}
    windows, final, width = defaultdict(list), Counter(), args.seconds * 1_000_000
    with open(args.run / "requests.csv") as requests:
        for line in itertools.islice(requests, 1, None):
            row, op, at, answered, outcome, _ = line.split(",", 5)
            if op == "pay" and int(row) not in left_out:
                windows[int(at) // width].append(math.inf if outcome == "unknown" else (int(answered) - int(at)) / 1e3)
                if outcome != "unknown":
                    final[int(answered) // width] += 1
    for number, window in sorted(windows.items()):
        print(
            f"from {number * args.seconds} s: {len(window) / args.seconds:.0f} offered/s,",
            f"{final[number] / args.seconds:.0f} final/s, {summary(window)},",
            f"{sum(wait > 1000 for wait in window)} over 1 s, {window.count(math.inf)} unknown",
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    command = commands.add_parser("seat", help="print a file for `ridgeline init --endpoints`")
    command.add_argument("hosts", type=Path, help="a file with a host and its site on each line")
    command.add_argument("--shards", type=int, required=True)
    command.set_defaults(action=seat)

    command = commands.add_parser("steps", help="write a folder for `ridgeline-lab run --workload`")
    command.add_argument("out", type=Path)
    command.add_argument("rates", type=int, nargs="+", help="each step's fares a second, for each shard")
    command.add_argument("--shards", type=int, required=True)
    command.add_argument("--seconds", type=int, required=True, help="of each step")
    command.add_argument("--seed", type=int, default=1)
    command.set_defaults(action=steps)

    command = commands.add_parser("waits", help="print a merged run's waits in ms, window by window")
    command.add_argument("run", type=Path)
    command.add_argument("--seconds", type=int, required=True, help="of each window")
    command.add_argument("--without", type=int, nargs="+", metavar="PART", help="leave these parts' gates out")
    command.add_argument("--workload", type=Path, help="the folder that `steps` wrote, which --without needs")
    command.set_defaults(action=waits)

    args = parser.parse_args()
    args.action(args)


if __name__ == "__main__":
    main()
