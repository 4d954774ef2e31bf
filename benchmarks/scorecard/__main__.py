"""Plays the main job's targets, and prints each figure beside its target and the baseline's.

    make scorecard                                  # all three set-ups
    make scorecard SCORECARD="--headline --setup roomy"
    make scorecard SCORECARD="--row 'leader-*' --runs 3 --bin /path/to/another/build"

The last line is for scripts. The exit code is 1 if a run failed the checker or was void. See docs/benchmarks.md.
"""

import argparse
import json
import math
import os
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from fnmatch import fnmatch
from functools import partial
from pathlib import Path

from . import card, table
from .card import Card, Result
from .figures import Figures, measure
from .play import CannotPlay, Failed, play
from .table import Case, Row, Table

BUILD = Path(os.environ.get("CARGO_TARGET_DIR", table.HERE.parent.parent / "target")) / "release"


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser("scorecard", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--setup", action="append", choices=list(table.SHARDS), help="only this one; may be repeated")
    add("--row", action="append", metavar="NAME", help="only this one, or a pattern; may be repeated")
    add("--case", action="append", metavar="NAME", help="only the rows of this run; may be repeated")
    add("--headline", action="store_true", help="only the few runs that say most")
    add("--long", action="store_true", help="also the runs of ten minutes and more")
    add("--list", action="store_true", help="show the rows, and play nothing")
    add("--runs", type=int, default=1, metavar="N", help="play each so often, with one seed after another")
    add("--jobs", type=int, default=os.cpu_count(), metavar="N", help="virtual runs at a time [default: the cores]")
    add("--seed", type=int, default=1, metavar="S")
    add("--stretch", type=float, default=1, metavar="TIMES", help="make every phase so many times as long")
    add("--bin", type=Path, default=BUILD, metavar="DIR", help="the folder with ridgeline and ridgeline-lab")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of node.toml; may be repeated")
    add("--save", type=Path, metavar="FILE", help="keep the figures, in the form of baseline.json")
    add("--baseline", type=Path, default=table.HERE / "baseline.json", metavar="FILE", help="compare with these")
    add("--keep", type=Path, metavar="DIR", help="keep every run, with its plots, in this folder")
    args = parser.parse_args()
    if min(args.runs, args.jobs) < 1 or not 1 <= args.stretch <= 100:
        parser.error("--runs and --jobs must be at least 1, and --stretch from 1 to 100")
    if not args.list and not (args.bin / "ridgeline-lab").is_file():
        parser.error(f"{args.bin} has no ridgeline-lab: run `make build`, or name a build's folder with --bin")
    return args


def choose(whole: Table, args: argparse.Namespace) -> Table:
    def is_wanted(row: Row) -> bool:
        if args.row or args.case:
            patterns = [(row.name, it) for it in args.row or []] + [(row.case, it) for it in args.case or []]
            return any(fnmatch(name, pattern) for name, pattern in patterns)
        case = next(filter(row.is_of, whole.cases.values()))
        return case.headline if args.headline else args.long or not case.long

    needed = {name for row in whole.rows if is_wanted(row) for name in (row.name, row.minus)}
    return replace(whole, rows=[row for row in whole.rows if row.name in needed])


def play_once(chosen: Table, seed: int, args: argparse.Namespace, case: Case) -> dict[str, Result]:
    setup, rows = chosen.setup, [row for row in chosen.rows if row.is_of(case)]
    results = {}
    if args.keep:
        args.keep.mkdir(parents=True, exist_ok=True)
    folder = Path(tempfile.mkdtemp(prefix=f"{setup}-{case.name}-{seed}-".replace(":", "-"), dir=args.keep))
    began, settings = time.monotonic(), [f"--set={setting}" for setting in args.set]
    try:
        figures = Figures(play(args.bin.resolve() / "ridgeline-lab", setup, case, seed, folder, settings))
        for row in rows:
            try:
                value, phase = measure(figures, row)
                results[row.name] = Result([value], [phase if row.case == case.name else case.name])
            except (CannotPlay, Failed) as why:
                results[row.name] = without_figure(why)
        report = figures.run.report
        notes = report.get("warnings", [])
        if report.get("sync_ms", {}).get("count"):
            steal = max((second["steal"] for second in report["busy_cores"]), default=0)
            notes = [f"syncs: p99 {report['sync_ms']['p99']:.1f} ms; steal: at most {steal:.1f} cores", *notes]
    except (CannotPlay, Failed) as why:
        results, notes = {row.name: without_figure(why) for row in rows}, [str(why)]
    finally:
        if not args.keep:
            shutil.rmtree(folder)
    took = f"{setup} {case.name}, seed {seed}: {time.monotonic() - began:.0f} s"
    print(took, *notes[:3], sep="\n    ", file=sys.stderr)
    return results


def without_figure(why: CannotPlay | Failed) -> Result:
    return Result(failed=str(why)) if isinstance(why, Failed) else Result(unplayed=f"cannot play: {why}")


def play_all(chosen: Table, args: argparse.Namespace) -> dict[str, Result]:
    """The cases take turns, so that a slow spell of the machine does not fall on all runs of one."""
    results = {row.name: Result() for row in chosen.rows}
    units = [replace(row, name=f"unit of {row.name}", case=row.times) for row in chosen.rows if row.times]
    played = replace(chosen, rows=chosen.rows + units)
    cases = [case for case in chosen.cases.values() if any(row.is_of(case) for row in played.rows)]
    for seed in range(args.seed, args.seed + args.runs):
        once = {row.name: Result() for row in played.rows}
        with ThreadPoolExecutor(args.jobs if chosen.setup == "virtual" else 1) as pool:
            for some in pool.map(partial(play_once, played, seed, args), cases):
                for name, result in some.items():
                    once[name].add(result)
        for row in chosen.rows:
            new = once[row.name]
            if new.values:
                value, phase = row.worst(zip(new.values, new.phases, strict=True))
                new = replace(new, values=[value], phases=[phase])
                if row.minus:
                    base = once[row.minus]
                    new = replace(base, values=[value - it if math.isfinite(it) else it for it in base.values])
                if row.times:
                    base = once[f"unit of {row.name}"]
                    new = replace(base, values=[value / it if math.isfinite(it) else it for it in base.values])
            results[row.name].add(new)
    return results


def main() -> int:
    args, (kind, machine) = parse(), card.this_machine()
    tables = [choose(table.read(setup, args.stretch), args) for setup in args.setup or table.SHARDS]
    tables = [chosen for chosen in tables if chosen.rows]
    names = {name for chosen in tables for row in chosen.rows for name in (row.name, row.case)}
    for pattern in [*(args.row or []), *(args.case or [])]:
        if not any(fnmatch(name, pattern) for name in names):
            sys.exit(f"error: these set-ups have no row or case `{pattern}`: --list shows them")
    if args.list:
        for chosen in tables:
            print(*(f"{chosen.setup:8} {row.case:18} {row.name:26} {row.what}" for row in chosen.rows), sep="\n")
        return 0
    try:
        origin, baseline = card.load(args.baseline, kind)
    except (OSError, ValueError, KeyError, TypeError) as why:
        sys.exit(f"error: {args.baseline} is no saved scorecard ({why}): name one that --save wrote")
    scores, saved = Card(kind, baseline), dict[str, object]()
    method = f"runs: {args.runs}, from seed {args.seed}; phases stretched by {args.stretch:g}; settings: {args.set}"
    print(f"Machine   {machine}\nBuild     {args.bin}\nMethod    {method}\nBaseline  {origin}", flush=True)
    for chosen in tables:
        setup, rows, results = chosen.setup, chosen.rows, play_all(chosen, args)
        print("\n" + card.format_line(setup.upper(), "figure", "target", "baseline", "", ""))
        print(*(scores.line(setup, row, results[row.name]) for row in rows), sep="\n", flush=True)
        saved |= {f"{setup}/{name}": result.to_json() for name, result in results.items()}
        if args.save:
            whole_card = {"build": str(args.bin), "kind": kind, "machine": machine, "method": method, "results": saved}
            args.save.write_text(json.dumps([whole_card], indent=1) + "\n")
    if not (args.row or args.case or args.headline):
        others = [f"{row.what}: {row.elsewhere}" for row in table.all_rows() if row.elsewhere]
        print("\nNot played here:", *others, sep="\n    ")
    print("\n" + scores.last_line())
    return 1 if scores.verdicts["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())
