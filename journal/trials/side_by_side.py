#!/usr/bin/env python3
"""One shard of rush hour on each of several builds at once, with blocks 30 ms apart: its validators' CPU and memory.

    journal/trials/side_by_side.py SECONDS NODE:LAB NODE:LAB ...

Each NODE is a `ridgeline`, and its LAB a `ridgeline-lab` that can drive it.
"""

import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ACCOUNTS = ["--wallets", "625000", "--merchants", "200"]
RATE = 1250
SETTINGS = {"shortest_block_interval_ms": 30, "longest_block_interval_ms": 15, "verify_threads": 0}


def mean_mb(pids: list[int], field: str) -> float:
    texts = (Path(f"/proc/{pid}/status").read_text() + Path(f"/proc/{pid}/smaps_rollup").read_text() for pid in pids)
    return sum(int(text.split(f"\n{field}:")[1].split()[0]) for text in texts) / len(pids) / 1000


def cpu_us(pids: list[int]) -> float:
    ticks = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13] for pid in pids)
    return sum(int(it) for pair in ticks for it in pair) * 1e6 / os.sysconf("SC_CLK_TCK")


def memory(pids: list[int]) -> str:
    return ", ".join(f"{field} {mean_mb(pids, field):.1f}" for field in ("VmHWM", "RssAnon", "RssFile", "Pss"))


def play(seconds: int, nth: int, programs: str) -> str:
    node, lab = programs.split(":")
    with tempfile.TemporaryDirectory() as folder:
        network, port = Path(folder, "network"), str(21_300 + 20 * nth)
        subprocess.run([node, "init", "-d", network, "--base-port", port, *ACCOUNTS], check=True, capture_output=True)
        running = {}
        try:
            for home in (network / "validators").iterdir():
                settings = (home / "node.toml").read_text()
                for key, value in SETTINGS.items():
                    settings = re.sub(rf"(?m)^{key} =.*", f"{key} = {value}", settings)
                (home / "node.toml").write_text(settings)
                running[home.name] = subprocess.Popen([node, "node", home], stderr=subprocess.DEVNULL)
            pids = [it.pid for name, it in running.items() if "gov" not in name]
            time.sleep(10)
            idle, before = memory(pids), cpu_us(pids)
            load = ["--rate", str(RATE), "--seconds", str(seconds), *ACCOUNTS]
            command = [lab, "run", "--network", str(network), "--out", f"{folder}/out", *load]
            done = subprocess.run(command, capture_output=True, text=True, check=False)
            each = (cpu_us(pids) - before) / RATE / seconds
            ending = done.stderr[-300:] if done.returncode else ""
            return f"{node}: {each:.0f} us a fare {ending}\n  idle, MB: {idle}\n  then: {memory(pids)}"
        finally:
            for process in running.values():
                process.kill()
                process.wait()


if __name__ == "__main__":
    with ThreadPoolExecutor() as pool:
        print(*pool.map(lambda it: play(int(sys.argv[1]), *it), enumerate(sys.argv[2:])), sep="\n")
