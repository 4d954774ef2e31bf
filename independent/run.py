"""The independent check: plays seeds on real processes, and holds each record to the promises. See README.md."""

import argparse
import asyncio
import gc
import json
import pathlib
import resource
import shutil
import sys
from concurrent.futures import ProcessPoolExecutor

import checker
import planted
import record
import vectors
from driver import Run
from facts import Facts
from network import die_with_parent

VERDICTS = "PASSED", "VOID", "FAILED"
EXIT_CODES = {"PASSED": 0, "FAILED": 1, "VOID": 2}


def check(folder):
    gc.disable()  # millions of objects, of which none is garbage
    facts = Facts(record.read(folder / "record.jsonl.gz"))
    violations, counts = checker.violations(facts), checker.counts(facts)
    needed = checker.NEEDED + (checker.NEEDED_IF_STEERED if facts.rows["setup"][0]["steered"] else ())
    void = [f"none of: {name}" for name in needed if not counts.get(name)]
    if not violations and not void:
        void = list(planted.missed(facts))
        counts["plants"] = len(planted.plants_for(facts))
    verdict = "FAILED" if violations else "VOID" if void else "PASSED"
    report = {"verdict": verdict, "counts": counts, "violations": violations, "void": void}
    (folder / "report.json").write_text(json.dumps(report, indent=1) + "\n")
    lines = [f"{folder}: {verdict}", "  " + ", ".join(f"{count} {name}" for name, count in counts.items())]
    for name, found in violations.items():
        lines += [f"  {name}: {len(found)} violations", *(f"    {violation}" for violation in found[:5])]
    print("\n".join(lines + [f"  {reason}" for reason in void]), flush=True)
    return verdict


def play(seed, folder, binaries, one_way_ms):
    die_with_parent()
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    folder.mkdir(parents=True)
    asyncio.run(Run(seed, folder, binaries, one_way_ms).play())
    verdict = check(folder)
    if verdict == "PASSED":
        shutil.rmtree(folder / "network")
    return verdict


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2, 3])
    parser.add_argument("--jobs", type=int, default=1, help="seeds at once; each takes about 4 cores and 3 GB")
    parser.add_argument("--one-way-ms", type=int, default=0, help="between the validators of odd seeds")
    parser.add_argument("--binaries", type=pathlib.Path, default="target/release", help="ridgeline and ridgeline-lab")
    parser.add_argument("--out", type=pathlib.Path, default=f"runs/independent-{record.now() // 10**6}")
    parser.add_argument("--check", type=pathlib.Path, metavar="FOLDER", help="only check this seed's record again")
    options = parser.parse_args()
    cases = list(vectors.cases())
    if disagreed := [name for name, agreed in cases if not agreed]:
        sys.exit(f"our verifier and the test vectors disagree on: {disagreed}")
    print(f"our verifier agrees with {len(cases)} test vectors", flush=True)
    if options.check:
        return check(options.check)
    with ProcessPoolExecutor(options.jobs, max_tasks_per_child=1) as pool:
        out, binaries = options.out.resolve(), options.binaries.resolve()
        plays = [pool.submit(play, seed, out / f"seed-{seed}", binaries, options.one_way_ms) for seed in options.seeds]
        return max((played.result() for played in plays), key=VERDICTS.index)


if __name__ == "__main__":
    sys.exit(EXIT_CODES[main()])
