"""What a host and a program's processes use, second by second, from /proc. Counters are totals so far."""

import json
import os
import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any
from urllib.request import ProxyHandler, build_opener

from .hosts import Run

PROC = Path("/proc")
TICKS_PER_S, PAGE_BYTES = os.sysconf("SC_CLK_TCK"), os.sysconf("SC_PAGE_SIZE")
METRICS = [
    "leading|window_entries|final_height|view_changes_total|certificates_total|sync_seconds_bucket",
    "gateway_connections|gateway_handshakes_total|archive_lag_seconds|archive_kept_lag_seconds",
]
METRIC = re.compile(rf"^ridgeline_((?:{'|'.join(METRICS)})(?:{{.*}})?) (\S+)$", re.MULTILINE)


def processes(parents: set[int]) -> Iterator[tuple[str, dict[str, float]]]:
    """They and their children, each named by its command, or a validator by its folder."""
    for folder in PROC.glob("[0-9]*"):
        # A process may end while it is being read.
        with suppress(OSError, IndexError):
            stat = (folder / "stat").read_text().rpartition(")")[2].split()
            if parents & {int(folder.name), int(stat[1])}:
                words = (folder / "cmdline").read_text().split("\0")
                io = dict(line.split(": ") for line in (folder / "io").read_text().splitlines())
                used = {
                    "pid": int(folder.name),
                    "cpu_s": (int(stat[11]) + int(stat[12])) / TICKS_PER_S,
                    "waited_s": int((folder / "schedstat").read_text().split()[1]) / 1e9,
                    "rss_bytes": int(stat[21]) * PAGE_BYTES,
                    "written_bytes": int(io["write_bytes"]),
                }
                yield Path(words[2]).name if words[1] == "node" else words[1], used


def scrape(address: str) -> dict[str, float]:
    """Those of a process's metrics that `figures` reads, without their prefix. None while it does not answer."""
    try:
        with build_opener(ProxyHandler({})).open(f"http://{address}/metrics", timeout=0.3) as answer:
            return {name: float(value) for name, value in METRIC.findall(answer.read().decode())}
    except OSError:
        return {}


def sample(parents: set[int], disk: Path) -> dict[str, Any]:
    user, nice, system, _, _, irq, softirq, steal = map(int, (PROC / "stat").read_text().split()[1:9])
    links = [line.replace(":", " ").split() for line in (PROC / "net/dev").read_text().splitlines()[2:]]
    return {
        "time": round(time.time(), 3),
        "busy_s": (user + nice + system + irq + softirq) / TICKS_PER_S,
        "steal_s": steal / TICKS_PER_S,
        "packets": {link[0]: int(link[2]) + int(link[10]) for link in links},
        "sent_bytes": {link[0]: int(link[9]) for link in links},
        "disk_bytes": shutil.disk_usage(disk).used,
        "processes": dict(processes(parents)),
    }


def watch(run: Run, commands: list[list[object]], monitors: dict[str, str]) -> None:
    """Runs them until the first ends, and adds a line a second to the results' usage.jsonl."""
    with open(run.results / "usage.jsonl", "a") as lines, ExitStack() as stack:
        running = [stack.enter_context(subprocess.Popen(list(map(str, command)))) for command in commands]
        for process in running:
            stack.callback(process.terminate)
        while running[0].poll() is None:
            used = sample({process.pid for process in running}, run.folder)
            metrics = {name: scrape(address) for name, address in monitors.items()}
            print(json.dumps({**used, "role": run.me.role, "metrics": metrics}), file=lines, flush=True)
            time.sleep(1 - time.time() % 1)
    if running[0].returncode:
        raise subprocess.CalledProcessError(running[0].returncode, running[0].args)
