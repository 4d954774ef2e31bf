#!/usr/bin/env python3
"""Takes the fix of a known bug out of the real code, and plays the simulator's seeds until one finds the bug again.

The seeds are the ordinary ones, with no script of the attack. It works on a copy of the sources under target/.

    model/rediscover.py                                  # each bug, until its first failing seed
    model/rediscover.py --seeds 0..20000 --all snapshot  # every failing seed of those, for the bugs with this word
"""
import argparse
import os
import re
import shutil
import subprocess
import sys

from weaken import ROOT, WEAKENINGS

COPY = ROOT / "target" / "rediscover"
BLOCK_TIME = "crates/protocol/src/block_time.rs"
BUGS = {name: WEAKENINGS[name] for name in ["a restart forgets the snapshot's view", "a snapshot drops the blocks above it"]}
BUGS["block time never goes back"] = [
    (BLOCK_TIME, "self >= parent || parent.since(self) > MIN_SETBACK", "self >= parent"),
    (BLOCK_TIME, " && !self.is_in_future(clock))", ")"),
]
BUGS["a leader that serves only its followers is kept"] = [
    ("crates/flow/src/detours.rs", "self.steps.debt(now) > self.borne()\n", "now == Moment::NEVER\n"),
]
BUGS["the highest final certificate is dropped"] = [
    ("crates/consensus/src/replica/follow.rs", "rfind(|&&key| key != (self.known_final, true))", "next_back()"),
]
BUGS["a leader may trickle credits"] = [
    ("crates/validator/src/relay/mod.rs", "is_overdue || outflow.lags(peer, chain, backlog_patience, now)", "is_overdue"),
]
BUGS["a leader that keeps the receipts is kept"] = [
    ("crates/validator/src/forwarder.rs", "self.last_answered.replace(id) != Some(id)", "self.last_answered.replace(id) != Some(id) && false"),
]
SEEDS_AT_A_TIME = 1000


def build(edits):
    """The simulator with these edits."""
    for folder in ["crates", "deploy", "fuzz"]:
        shutil.rmtree(COPY / folder, ignore_errors=True)
        shutil.copytree(ROOT / folder, COPY / folder, copy_function=shutil.copy)
    for file in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy(ROOT / file, COPY)
    for file, old, new in edits:
        text = (COPY / file).read_text()
        if text.count(old) != 1:
            sys.exit(f"{file} no longer has `{old}` exactly once: bring weaken.py up to date")
        (COPY / file).write_text(text.replace(old, new))
    quick = {"CARGO_PROFILE_RELEASE_LTO": "off", "CARGO_PROFILE_RELEASE_CODEGEN_UNITS": "16", "CARGO_PROFILE_RELEASE_DEBUG": "0"}
    command = ["cargo", "build", "--quiet", "--release", "--package", "ridgeline-lab", "--target-dir", "target"]
    run = subprocess.run(command, cwd=COPY, env=os.environ | quick, capture_output=True, text=True)
    if run.returncode:
        sys.exit(run.stderr)
    return COPY / "target" / "release" / "ridgeline-lab"


def failures(simulator, seeds, threads):
    """Each failing seed and what failed, lowest first."""
    for start in seeds[::SEEDS_AT_A_TIME]:
        end = min(start + SEEDS_AT_A_TIME, seeds.stop)
        command = [simulator, "sim", "--seeds", f"{start}..{end}", "--threads", str(threads)]
        run = subprocess.run(command, capture_output=True, text=True)
        if "It took" not in run.stdout:
            sys.exit(run.stderr)
        yield from sorted((int(seed), why) for seed, why in re.findall(r"^seed (\d+) FAILED: (.*)", run.stdout, re.M))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("word", nargs="?", default="", help="only the bugs with this in their name")
    parser.add_argument("--seeds", default="0..100000", type=lambda text: range(*map(int, text.split(".."))))
    parser.add_argument("--threads", default=os.cpu_count(), type=int)
    parser.add_argument("--all", action="store_true", help="go on after the first failing seed")
    options = parser.parse_args()

    missed = 0
    for name in (name for name in BUGS if options.word in name):
        print(name, flush=True)
        found = 0
        for seed, why in failures(build(BUGS[name]), options.seeds, options.threads):
            print(f"  seed {seed}: {why}", flush=True)
            found += 1
            if not options.all:
                break
        if not found:
            print("  MISSED")
            missed += 1
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
