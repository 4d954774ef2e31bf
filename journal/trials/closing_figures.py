"""Plays rows of the scorecard with one build, and prints each run and row in a few characters.

    python3 journal/trials/closing_figures.py target/release --setup deployed

The options after the build's folder are the scorecard's. See journal/measurements/closing-figures.md.
"""

import json
import math
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

BENCHMARKS = Path(__file__).resolve().parents[2] / "benchmarks"


def short(value: float | None) -> str:
    return "never" if value is None else f"{value:.0f}" if value >= 10 else f"{value:.2g}"


def line(report: dict[str, Any]) -> str:
    waits = "/".join(short(report["wait_ms"][it]) for it in ("p50", "p99", "max"))
    cpu = "+".join(short(report["cpu_us_per_transfer"].get(it) or 0) for it in ("validators", "gateways"))
    steal = max(it.get("steal", math.nan) for it in report["busy_cores"])
    sync = report.get("sync_ms", {}).get("p99")
    counts = f"unknown {report['pays']['unknown']} views {report['view_changes']}"
    return f"{waits} {counts} us {cpu} steal {steal:.1f} sync {'-' if sync is None else short(sync)}"


def main(programs: Path, options: list[str]) -> None:
    with tempfile.TemporaryDirectory(dir=programs.parent) as name:
        folder, saved = Path(name), Path(name) / "saved.json"
        command = [sys.executable, "-m", "scorecard", f"--bin={programs}", f"--keep={folder}", f"--save={saved}"]
        environment = os.environ | {"PYTHONPATH": str(BENCHMARKS)}
        played = subprocess.run([*command, *options], env=environment, capture_output=True, text=True)
        for report in sorted(folder.glob("*/run/report.json"), key=os.path.getmtime):
            print(report.parts[-3].rsplit("-", 2)[0].partition("-")[2], line(json.loads(report.read_text())))
        if not saved.exists():
            sys.exit(played.stderr[-600:])
        [card] = json.loads(saved.read_text())
        for row, result in card["results"].items():
            figures = ",".join(map(short, result["values"])) or str(result.get("failed", "unplayed"))[:80]
            if figures != "0":
                print(f"{row.partition('/')[2]}={figures}", end=" ")
        print(card["kind"])


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), sys.argv[2:])
