"""Where a fare's time goes. It needs programs that were built with `probe.patch`.

    export PYTHONPATH=journal/trials
    python3 -m where play target/release packed          # on one machine; the set-ups are in `SETUPS`
    python3 -m where pack /dev/shm/probe results/probe   # on each host of a fleet, with RIDGELINE_PROBE=/dev/shm/probe
    python3 -m where show 5:30,30:50 */results/probe
    python3 -m where views */results/first
    python3 -m where least benchmarks/scorecard/four-sites.csv
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import whole_path

from . import least, marks, table, views

SITE_LOST = whole_path.FAULTS.replace("15200", "25000").replace("5200", "15000")
FOUR_SITES = f"--sites {whole_path.SITES} --gateways 4 --spare-after-ms 50 --archives 2 --faults faults"
# The lab's options, each gateway's cores, and the stretches.
SETUPS = {
    "packed": ("--shards 48 --wallets 30000000 --rate 60000 --rtt-ms 20 --gateways 12 --gates 1000", 1, "5:20"),
    "deployed": (f"--shards 16 --wallets 1600000 --rate 20000 {FOUR_SITES} --gates 2000", 4, "5:14,14:30"),
    "small": (f"--shards 2 --wallets 20000 --rate 2000 {FOUR_SITES} --gates 200", 1, "5:14,14:30"),
}


def show(stretches: str, hosts: list[Path]) -> None:
    edges = [(int(it.partition(":")[0]), int(it.partition(":")[2])) for it in stretches.split(",")]
    print(*table.describe(marks.read(hosts), edges), sep="\n")


def play(programs: Path, setup: str) -> None:
    """Programs without the probe give only the lab's own figures, which is how its cost is found."""
    options, cores, stretches = SETUPS[setup]
    with tempfile.TemporaryDirectory(dir=programs) as folder, tempfile.TemporaryDirectory(dir="/dev/shm") as probe:
        Path(folder, "faults").write_text(SITE_LOST)
        command = f"{programs}/ridgeline-lab run --out run --https --seconds {stretches.rpartition(':')[2]} {options}"
        variables = {"RIDGELINE_PROBE": probe, "RIDGELINE_PROBE_ONE_IN": "32", "RIDGELINE_GATEWAY_CORES": str(cores)}
        lab = subprocess.run(command.split(), cwd=folder, env=os.environ | variables, capture_output=True, text=True)
        if not (report := Path(folder, "run/report.json")).exists():
            sys.exit(lab.stderr[-1200:])
        print(setup, *whole_path.figures(json.loads(report.read_text())), sep="\n")
        print(whole_path.waits(report.with_name("requests.csv"), whole_path.SETTLED_S)[0])
        if any(Path(probe).iterdir()):
            show(stretches, [Path(probe)])


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["play", programs, setup] if setup in SETUPS:
            play(Path(programs).resolve(), setup)
        case ["pack", source, target]:
            marks.pack(Path(source), Path(target))
        case ["show", stretches, *hosts] if hosts:
            show(stretches, [Path(it) for it in hosts])
        case ["least", sites]:
            print(*least.describe(Path(sites)), sep="\n")
        case ["views", *hosts] if hosts:
            print(*views.describe([Path(it) for it in hosts]), sep="\n")
        case _:
            sys.exit(__doc__)
