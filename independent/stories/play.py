#!/usr/bin/env python3
"""Holds real Ridgeline processes to the promises in ../promises-list.md. See ../README.md.

    play.py                 plays every story, three at a time
    play.py STORY...        plays those; --list names them
    play.py storm --seed 7 --seconds 300 --keep runs/storm-7

Every validator, gateway and archive is a process of its own, on a random loopback address. Every request of a client and
its answer goes into record.jsonl, which --keep keeps, with the logs. Run it from the project's root, after `make build`.
It needs Linux and Python 3.11. It prints one line a story, and exits with 0 if all are right, 1 if a promise is broken,
and 2 if a story could not be played. A story of a known issue is right if it fails in the known way.
"""

import argparse
import concurrent.futures
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time

import of_callers  # noqa: F401
import of_changes  # noqa: F401
import of_devices  # noqa: F401
import of_disks  # noqa: F401
import of_gates  # noqa: F401
import of_gateways  # noqa: F401
import of_history  # noqa: F401
import of_keys  # noqa: F401
import of_maintenance  # noqa: F401
import of_office  # noqa: F401
import of_operating  # noqa: F401
import of_privacy  # noqa: F401
import of_reads  # noqa: F401
import of_records  # noqa: F401
import of_recovery  # noqa: F401
import of_repeats  # noqa: F401
import of_restores  # noqa: F401
import of_riders  # noqa: F401
import of_rolling
import of_scheme  # noqa: F401
import of_seats  # noqa: F401
import of_upgrades
import storms  # noqa: F401
from harness import RIDGELINE, Network, Process
from judge import violations
from telling import OPEN, STORIES, Unfit


def play(name, options):
    folder = (
        os.path.abspath(os.path.join(options.keep, name)) if options.keep else tempfile.mkdtemp(prefix="ridgeline-")
    )
    os.makedirs(folder, exist_ok=True)
    network, began = Network(folder, options), time.time()
    try:
        if not os.access(RIDGELINE, os.X_OK):
            raise Unfit("target/release/ridgeline is missing: run this from the project's root, after `make build`")
        holds, seen = STORIES[name](network)
        code, line = (0, f"PASS {name}: {seen}") if holds else (1, f"FAIL {name}: {seen}")
        if name in OPEN:
            id, symptom = OPEN[name]
            if holds:
                code, line = 1, f"FAIL {name}: it passes, but {id} is listed as open: {seen}"
            elif symptom in seen:
                code, line = 0, f"EXPECTED FAILURE {name} ({id}): {seen}"
    except Unfit as why:
        code, line = 2, f"ERROR {name}: {why}"
    except Exception as why:
        code, line = 2, f"ERROR {name}: the script itself failed: {why!r}"
    finally:
        network.stop()
        if not options.keep:
            shutil.rmtree(folder, ignore_errors=True)
    if options.keep and code == 0:
        shutil.rmtree(os.path.join(folder, "network"), ignore_errors=True)
    print(f"{line} [seed {options.seed}, {time.time() - began:.0f} s]", flush=True)
    return code


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("stories", nargs="*", metavar="STORY")
    parser.add_argument("--list", action="store_true", help="name the stories")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the load and the storms' faults")
    parser.add_argument("--seconds", type=int, default=150, help="for which a storm blows")
    parser.add_argument("--jobs", type=int, default=3, help="stories at once")
    parser.add_argument(
        "--keep", metavar="FOLDER", help="keep each story's record and logs there, and its disks if it fails"
    )
    parser.add_argument(
        "--old-program", metavar="FILE", type=os.path.abspath, help="the last release's `ridgeline`, to upgrade from"
    )
    parser.add_argument("--old-sdk", metavar="FOLDER", type=os.path.abspath, help="its sdk/typescript, built")
    parser.add_argument("--check", metavar="RECORD", help="only check a kept record.jsonl of a storm again")
    options = parser.parse_args()
    if options.check:
        with open(options.check) as record:
            found = violations([json.loads(line) for line in record])
        print(
            "\n".join(f"{promise}: {json.dumps(case)}" for promise, cases in found.items() for case in cases) or "PASS"
        )
        return int(bool(found))
    if options.list:
        return print("\n".join(f"{name:28} {' '.join(it.__doc__.split())}" for name, it in STORIES.items()))
    if unknown := set(options.stories) - set(STORIES):
        parser.error(f"no such story: {', '.join(unknown)}")
    names = options.stories or list(STORIES)
    if not options.stories and not options.old_program:
        names = [name for name in names if STORIES[name].__module__ not in (of_upgrades.__name__, of_rolling.__name__)]
        print("NOT PLAYED, for want of --old-program:", *(name for name in STORIES if name not in names), flush=True)
    if len(names) == 1:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        return play(names[0], options)

    def apart(name):
        more = ["--seed", str(options.seed), "--seconds", str(options.seconds)] + ["--keep", options.keep] * bool(
            options.keep
        )
        more += ["--old-program", options.old_program] * bool(options.old_program)
        more += ["--old-sdk", options.old_sdk] * bool(options.old_sdk)
        return subprocess.run(
            [sys.executable, __file__, name, *more], preexec_fn=lambda: Process.PRCTL(1, signal.SIGTERM)
        ).returncode

    with concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
        codes = set(pool.map(apart, names))
    return 1 if 1 in codes else 2 if codes != {0} else 0


if __name__ == "__main__":
    sys.exit(main())
