"""Plays packed rush hour once, and says what a fare costs its gateways once they are warm. It needs perf.

    python3 journal/trials/gateway_profile.py target/measure [FIRST_SYMBOL]

See journal/decisions/cheap-fares-at-the-gateway.md.
"""

import json
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

RUN = "run --shards 48 --wallets 4800000 --rate 60000 --seconds 14 --rtt-ms 20 --gateways 12 --gates 1000"
FARES_PER_S = 60_000
WARM_S, SPAN_S = 6, 6
PARTS = {
    "kernel": "kallsyms",
    "signatures": "lanes|dalek",
    "sha": "sha2",
    "tls": "rustls|aws_lc|aead|CRYPTO|aes",
    "allocation": "mi_|__rust_(de|re)?alloc|allocator",
    "copies": "mem(move|cpy|set|cmp)",
    "http": "hyper|http|axum|bytes::|atomic_waker|futures_channel|express",
    "tokio": "tokio|mio|futures|poll_fn",
    "clock": "clock|vdso|time::",
    "codecs": "serde|base64|borsh|bech32|encoding_rs|utf8",
    "tables": "btree|hash",
    "links": "ridgeline_net",
    "session": "ridgeline_(client|flow|protocol)|vec_deque",
    "gateway": "ridgeline_gateway|monitor|prometheus",
    "other": ".",
}


def say(command: str) -> str:
    return subprocess.run(command.split(), capture_output=True, text=True, check=False).stdout


def counts(pids: list[str]) -> Counter[str]:
    found: Counter[str] = Counter()
    for pid in pids:
        for task in Path(f"/proc/{pid}/task").iterdir():
            figures = map(int, (task / "schedstat").read_text().split())
            found.update(dict(zip(("ns", "queued ns", "turns"), figures, strict=True)))
        found["page faults"] += int(Path(f"/proc/{pid}/stat").read_text().split()[9])
    return found


def play(programs: Path, folder: str, first_symbol: int | None) -> None:
    command = [str(programs / "ridgeline-lab"), *RUN.split(), f"--out={folder}/run"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as lab:
        for line in lab.stderr or ():
            if "connecting the gates" in line:
                pids = say(f"pgrep -P {lab.pid} -f gateway.--listen").split()
                time.sleep(WARM_S)
                before, began = counts(pids), time.monotonic()
                say(f"perf record -q -F 499 -o {folder}/perf -p {','.join(pids)} sleep {SPAN_S}")
                spent, fares = counts(pids) - before, FARES_PER_S * (time.monotonic() - began)
                print("warm, a fare:", ", ".join(f"{name} {it / fares:.2f}" for name, it in spent.items()))
    report = json.loads(Path(f"{folder}/run/report.json").read_text())
    steal = max(it["steal"] for it in report["busy_cores"])
    waits = [report["wait_ms"][it] for it in ("p50", "p99", "max")]
    print(report["verdict"], waits, report["pays"]["unknown"], f"steal {steal:.1f}")
    print({name: round(it or 0) for name, it in report["cpu_us_per_transfer"].items()})
    rows = re.findall(r"([\d.]+)% +(\S.*)", say(f"perf report -i {folder}/perf --sort dso,sym --stdio"))
    parts: Counter[str] = Counter()
    for share, name in rows:
        parts[next(part for part, pattern in PARTS.items() if re.search(pattern, name))] += round(100 * float(share))
    print(", ".join(f"{part} {it / 100:.1f}" for part, it in parts.most_common()))
    if first_symbol is not None:
        for share, name in rows[first_symbol:][:32]:
            print(share, re.sub(r"<impl [^>]*>|\w+::(?=\w+::)| +", "", name.split("] ")[-1])[-34:])


if __name__ == "__main__":
    scratch = tempfile.mkdtemp(dir=Path(sys.argv[1]).parent)
    try:
        play(Path(sys.argv[1]).resolve(), scratch, int(sys.argv[2]) if sys.argv[2:] else None)
    finally:
        shutil.rmtree(scratch)
