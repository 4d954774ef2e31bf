"""Plays one shard of 6,250,000 wallets with cards for ten minutes, then kills and restarts three validators in turn.

    python3 journal/trials/large_cards.py target/release /tmp/large

See journal/measurements/large-shards.md.
"""

import json
import subprocess
import sys
from pathlib import Path

HEALTHY_S = 600
LOAD = "--shards 1 --wallets 6250000 --cards --rate 4167 --seconds 640 --rtt-ms 20"
FAULTS = """at_ms,action,shard,validators,arg
600500,kill,0,follower,
601500,restart,0,faulted,
615500,kill,0,5,
616500,restart,0,faulted,
630500,kill,0,leader,
631500,restart,0,faulted,
"""


def summarize(run: Path) -> None:
    report = json.loads((run / "report.json").read_text())
    waits, cores = report["wait_ms"], report["busy_cores"]
    windows = [(float("inf") if p99 is None else round(p99, 1), at_s) for at_s, p99 in waits.pop("window_p99")]
    healthy = sorted((it for it in windows if it[1] < HEALTHY_S), reverse=True)
    print("healthy windows: worst", healthy[:10], "median", healthy[len(healthy) // 2])
    print("over 100:", sum(it[0] > 100 for it in healthy), "with kills:", windows[len(healthy) :])
    print("wait", waits)
    for name in ("verdict", "void", "warnings", "pays", "restarts", "view_changes", "sync_ms", "rss_bytes"):
        print(name, report[name])
    print("written", report["written_bytes_per_transfer"], "cpu", report["cpu_us_per_transfer"]["validators"])
    for name in ("steal", "machine"):
        each = [it[name] for it in cores]
        print(name, f"mean {sum(each) / len(each):.2f} most {max(each):.2f}")
    for name in ("largest_rss_bytes", "largest_disk_bytes"):
        spans = [report["footprints"][at : at + 20] for at in range(0, len(report["footprints"]), 20)]
        print(name, "MB, each 100 s:", [max(it[name] for it in span) // 10**6 for span in spans])


def play(programs: Path, folder: Path) -> None:
    folder.mkdir()
    (folder / "faults.csv").write_text(FAULTS)
    places = [f"--out={folder}/run", f"--faults={folder}/faults.csv"]
    subprocess.run([str(programs / "ridgeline-lab"), "run", *places, *LOAD.split()], check=False)
    summarize(folder / "run")


if __name__ == "__main__":
    play(Path(sys.argv[1]), Path(sys.argv[2]))
