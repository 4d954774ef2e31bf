"""What a host and a program's processes use, second by second, from /proc. Counters are totals so far."""

import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

from .hosts import Run

PROC = Path("/proc")
TICKS_PER_S, PAGE_BYTES = os.sysconf("SC_CLK_TCK"), os.sysconf("SC_PAGE_SIZE")


def processes(parent: int) -> Iterator[tuple[str, dict[str, float]]]:
    """It and its children, each named by its command, or a validator by its folder."""
    for folder in PROC.glob("[0-9]*"):
        # A process may end while it is being read.
        with suppress(OSError, IndexError):
            stat = (folder / "stat").read_text().rpartition(")")[2].split()
            if parent in (int(folder.name), int(stat[1])):
                words = (folder / "cmdline").read_text().split("\0")
                io = dict(line.split(": ") for line in (folder / "io").read_text().splitlines())
                used = {
                    "pid": int(folder.name),
                    "cpu_s": (int(stat[11]) + int(stat[12])) / TICKS_PER_S,
                    "rss_bytes": int(stat[21]) * PAGE_BYTES,
                    "written_bytes": int(io["write_bytes"]),
                }
                yield Path(words[2]).name if words[1] == "node" else words[1], used


def sample(parent: int, disk: Path) -> dict[str, Any]:
    user, nice, system, _, _, irq, softirq, steal = map(int, (PROC / "stat").read_text().split()[1:9])
    links = [line.replace(":", " ").split() for line in (PROC / "net/dev").read_text().splitlines()[2:]]
    return {
        "time": round(time.time(), 3),
        "busy_s": (user + nice + system + irq + softirq) / TICKS_PER_S,
        "steal_s": steal / TICKS_PER_S,
        "received_bytes": {link[0]: int(link[1]) for link in links},
        "sent_bytes": {link[0]: int(link[9]) for link in links},
        "disk_bytes": shutil.disk_usage(disk).used,
        "processes": dict(processes(parent)),
    }


def watch(run: Run, command: list[object]) -> None:
    """Runs it to its end, and adds a line a second to the results' usage.jsonl."""
    with open(run.results / "usage.jsonl", "a") as lines, subprocess.Popen(list(map(str, command))) as process:
        try:
            while process.poll() is None:
                print(json.dumps(sample(process.pid, run.folder)), file=lines, flush=True)
                time.sleep(1 - time.time() % 1)
        finally:
            process.terminate()
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, process.args)
