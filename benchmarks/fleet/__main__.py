"""A checked run on separate machines. Give each step to all hosts at once, by ssh or whatever you have.

    export PYTHONPATH=benchmarks
    python3 -m fleet offer &
    python3 -m fleet prepare first --shards 8
    python3 -m fleet play first 1250:60       # servers and archives go on until you stop them
    python3 -m fleet check first
    python3 -m fleet clear first

Unless a host has the role `checker`, the first load host is that too.
The network's keys are offered to whoever asks, so keep the hosts private. See docs/benchmarks.md.
"""

import argparse
import re
import signal
import socket
import subprocess
import sys
from pathlib import Path

import rush

from . import figures, files, hosts, steps


def name(text: str) -> str:
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_-]*", text):
        raise argparse.ArgumentTypeError("a run's name has letters, digits, - and _")
    return text


def load(text: str) -> tuple[int, int]:
    if not re.fullmatch(r"[1-9][0-9]*:[1-9][0-9]*", text):
        raise argparse.ArgumentTypeError("give the fares a second for each shard, and the seconds, such as 1250:60")
    rate, seconds = text.split(":")
    return int(rate), int(seconds)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser("fleet", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add(
        "--hosts", type=Path, default="hosts.txt", metavar="FILE", help="lines of NAME SITE server|load|archive|checker"
    )
    add("--me", default=socket.gethostname(), metavar="NAME", help="this host [default: its own name]")
    add("--bin", type=Path, default="target/release", metavar="DIR", help="with ridgeline and ridgeline-lab")
    add("--work", type=Path, default="runs/fleet/work", metavar="DIR", help="for validators' disks, and records")
    add("--results", type=Path, default="runs/fleet/results", metavar="DIR", help="for reports and logs")
    add("--port", type=int, default=6999, help="at which hosts offer their files")
    step = parser.add_subparsers(dest="step", required=True).add_parser

    step("offer", help="hosts offer their work folders to the others, until stopped")
    prepare = step("prepare", help="the checker makes a network, and the others fetch their shares")
    play = step("play", help="servers and archives run, also after a power cut; load hosts run gates and a gateway")
    check = step("check", help="the checker waits for the load hosts, gathers the record and checks it")
    for each in (prepare, play, check, step("clear", help="delete the disks and the record, but not the results")):
        each.add_argument("run", type=name)
    prepare.add_argument("--shards", type=int, required=True)
    prepare.add_argument("--wallets-per-shard", type=int, default=rush.WALLETS_PER_SHARD, metavar="N")
    prepare.add_argument("--gates", type=int, default=7500, metavar="N", help="on each load host, with two files each")
    play.add_argument("loads", type=load, nargs="+", metavar="PER_SHARD:SECONDS")
    play.add_argument("--start-in", type=int, default=30, metavar="SECONDS", help="the time to start and to sign")
    play.add_argument("--day", action="store_true", help="uneven traffic, as from `ridgeline-lab day`, with this peak")
    play.add_argument("--seed", type=int, default=1)
    show = step("show", help="print waits in ms and usage, from results that you have copied to one machine")
    show.add_argument("folders", type=Path, nargs="+")
    show.add_argument("--at", type=int, nargs="+", default=[], metavar="S", help="the stretches' edges [every 5 s]")
    show.add_argument("--each", action="store_true", help="a line for each host, and not for each role")
    return parser.parse_args()


def carry_out(args: argparse.Namespace) -> int:
    if args.step == "show":
        print(*figures.describe(args.folders, args.at, args.each), sep="\n")
        return 0
    everyone = hosts.read(args.hosts)
    me = next((host for host in everyone if host.name == args.me), None)
    if me is None:
        raise ValueError(f"{args.hosts} has no host `{args.me}`: say which this is with --me")
    programs, work, results = (path.resolve() for path in (args.bin, args.work, args.results))
    run = hosts.Run(getattr(args, "run", ""), everyone, me, programs, work, results, args.port)
    match args.step:
        case "offer":
            files.offer(run)
        case "prepare":
            steps.prepare(run, args.shards, args.shards * args.wallets_per_shard, args.gates)
        case "play" if args.day and len(args.loads) > 1:
            raise ValueError("a day has one peak and one length: give one PER_SHARD:SECONDS")
        case "play":
            steps.play(run, args.loads, args.start_in, args.seed, args.day)
        case "check":
            return steps.check(run)
        case "clear":
            steps.clear(run)
    return 0


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    try:
        sys.exit(carry_out(parse()))
    except (OSError, ValueError, subprocess.CalledProcessError) as why:
        sys.exit(f"error: {why}")
