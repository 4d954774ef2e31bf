#!/usr/bin/env python3
"""How fast an archive writes and answers, and how small its files are.

    cargo build --release --bin ridgeline --example history_bench
    benchmarks/history.py --out DIR [--scale 0.1] [--steps generate,index,read,export,read]

At scale 1 that is ten minutes of 100,000 fares a second, a third of them to one merchant. It needs 70 GB of disk, and
is meant for 8 cores: use `taskset`. The kernel is told every second to forget the index's files, so that its cache
does not stand in for the archive's own memory. The step `index` asks while it writes. `read` then asks a gateway. No
validators run, so those answers do not reach an account's newest movement. The figures are in docs/sizing.md.
"""

import argparse
import concurrent.futures
import contextlib
import datetime
import http.client
import json
import multiprocessing
import os
import random
import resource
import shutil
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

FULL_SIZE = {"fares": 60_000_000, "wallets": 6_000_000}
SAMPLES = 300


def say(**figures: object) -> None:
    print(json.dumps(figures), flush=True)


def childrens_cpu_s() -> float:
    """Of those that have ended."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def size_of(folder: Path) -> int:
    return sum(path.stat().st_size for path in folder.rglob("*"))


def keep_uncached(folder: Path, stop: threading.Event) -> None:
    while not stop.wait(1):
        for path in folder.rglob("*"):
            with contextlib.suppress(OSError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class Caller:
    def __init__(self, url: str) -> None:
        self.link = http.client.HTTPConnection(url.removeprefix("http://"))

    def begin(self, path: str) -> http.client.HTTPResponse:
        self.link.request("GET", f"/v1/{path}", headers={"Read-Token": "none"})
        response = self.link.getresponse()
        if response.status != 200:
            raise RuntimeError(f"{path}: {response.read()!r}")
        return response

    def time(self, question: str, paths: list[str]) -> list[bytes]:
        waits, answers = [], []
        for path in paths:
            began = time.monotonic()
            answers.append(self.begin(path).read())
            waits.append(round(1000 * (time.monotonic() - began), 1))
        waits.sort()
        say(question=question, p50_ms=waits[len(waits) // 2], p99_ms=waits[len(waits) * 99 // 100 - 1])
        return answers


def download_many(url: str, path: str) -> None:
    def download(_: int) -> None:
        response = Caller(url).begin(path)
        while response.read1(1 << 20):
            pass

    with concurrent.futures.ThreadPoolExecutor(50) as threads:
        list(threads.map(download, range(50)))


class Bench:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.out: Path = options.out.resolve()
        self.size = {name: round(full * options.scale) for name, full in FULL_SIZE.items()}
        self.index_folder = self.out / "archive.index"

    def library(self, *arguments: object) -> list[Any]:
        command = [self.options.build / "examples/history_bench", self.out, *map(str, arguments)]
        return [json.loads(line) for line in subprocess.check_output(command).splitlines()]

    @contextlib.contextmanager
    def uncached(self) -> Iterator[None]:
        stop = threading.Event()
        if not self.options.keep_kernel_cache:
            for folder in (self.index_folder / "tree", self.out / "files"):
                threading.Thread(target=keep_uncached, args=(folder, stop)).start()
        try:
            yield
        finally:
            stop.set()

    def generate(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = free.getsockname()[1]
        [traffic] = self.library(
            "generate", self.size["fares"], self.size["wallets"], self.options.shards, f"127.0.0.1:{port}"
        )
        (self.out / "traffic.json").write_text(json.dumps({**traffic, "validators_port": port}))
        (self.out / "access.key").unlink(missing_ok=True)
        subprocess.check_output([self.options.build / "ridgeline", "keygen", self.out / "access.key"])

    def index(self) -> None:
        for name in ("files", "archive.index", "archive.record"):
            shutil.rmtree(self.out / name, ignore_errors=True)
        with self.uncached():
            before = childrens_cpu_s()
            said = self.library("index", self.options.rate, self.size["fares"] // 2)
        samples = [it for it in said if "fares" in it]
        fares = samples[-1]["fares"]
        marks = [next(it for it in samples if it["fares"] >= fares * sixth / 6.01) for sixth in range(1, 7)]
        spans = zip([{"fares": 0, "seconds": 0}, *marks], marks, strict=False)
        say(
            fares=fares,
            fares_a_second=round(marks[-1]["fares"] / marks[-1]["seconds"]),
            in_each_sixth=[
                round((end["fares"] - it["fares"]) / (end["seconds"] - it["seconds"] or 0.5)) for it, end in spans
            ],
            us_a_fare=round(1e6 * (childrens_cpu_s() - before) / fares, 1),
            bytes_a_fare=size_of(self.index_folder) // fares,
            written_a_fare=said[-1]["written"] // fares,
            index_mb=size_of(self.index_folder) >> 20,
            peak_memory_mb=said[-1]["peak_memory_mb"],
        )
        for answer in (it for it in said if "question" in it):
            say(**answer)

    def export(self) -> None:
        with self.uncached():
            began, fares = time.monotonic(), self.size["fares"]
            self.library("export")
            sizes = {it.name: size_of(it) // fares for it in (self.out / "files").iterdir() if it.is_dir()}
            say(exported_a_second=round(fares / (time.monotonic() - began)), bytes_a_fare=sum(sizes.values()), **sizes)

    def read(self) -> None:
        flags = ["--json", "--listen=127.0.0.1:0", "--anonymous=history:all", f"--archive={self.index_folder}"]
        command = [self.options.build / "ridgeline", "gateway", f"--dir={self.out}", *flags]
        traffic, refusing = json.loads((self.out / "traffic.json").read_text()), socket.socket()
        refusing.bind(("127.0.0.1", traffic["validators_port"]))
        with refusing, self.uncached(), subprocess.Popen(command, stdout=subprocess.PIPE) as gateway:
            try:
                assert gateway.stdout
                self.ask(json.loads(gateway.stdout.readline())["url"], traffic)
                peak_kb = Path(f"/proc/{gateway.pid}/status").read_text().split("VmHWM:")[1].split()[0]
                say(gateways_peak_mb=int(peak_kb) // 1024)
            finally:
                gateway.kill()

    def ask(self, url: str, traffic: dict[str, Any]) -> None:
        caller = Caller(url)
        shop, began = f"accounts/{traffic['merchant']}", datetime.datetime.fromisoformat(traffic["began"])
        dates = [began + datetime.timedelta(seconds=random.uniform(2, traffic["seconds"] - 2)) for _ in range(SAMPLES)]
        pages = caller.time("a page from a date", [f"{shop}/history?from={it:%Y-%m-%dT%H:%M:%S.%fZ}" for it in dates])
        fares = [it["transfer"] for page in pages for it in json.loads(page)["items"]]
        some = random.sample(fares, SAMPLES)
        by_id = caller.time("an id", [f"transfers/{it['id']}" for it in some])
        by_reference = caller.time("a reference", [f"{shop}/transfers?reference={it['reference']}" for it in some])
        assert all(it["id"].encode() in answer for it, answer in zip(some * 2, by_id + by_reference, strict=True))
        riders = [f"accounts/{it['payer']}/feed" for it in random.sample(fares, SAMPLES)]
        assert all(json.loads(page)["items"] for page in caller.time("all of a rider's movements", riders))
        totals = caller.time("a day's totals", [f"{shop}/totals/{traffic['day']}"] * 100)[0].split()[-1].split(b",")

        statement, asked = f"{shop}/statements/{traffic['day']}?wait_ms=30000", time.monotonic()
        response, lines, tail = caller.begin(statement), 0, b""
        first_byte_ms = round(1000 * (time.monotonic() - asked))
        while piece := response.read(1 << 20):
            lines, tail = lines + piece.count(b"\n"), (tail + piece[-200:])[-200:]
        seconds = round((time.monotonic() - asked) * 1e6 / lines, 1)
        say(question="a statement", lines=lines, first_byte_ms=first_byte_ms, seconds_a_million=seconds)
        closing = tail.split()[-1].split(b",")
        assert (closing[1], closing[3], lines - 3) == (b"closing", totals[6], int(totals[5])), (closing, totals)

        crowd = multiprocessing.Process(target=download_many, args=(url, statement))
        crowd.start()
        try:
            time.sleep(5)
            caller.time("an id beside 50 statements", [f"transfers/{it['id']}" for it in random.sample(fares, SAMPLES)])
            assert crowd.is_alive(), "the statements have ended too soon"
        finally:
            crowd.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--build", type=Path, default=Path("target/release"))
    parser.add_argument("--steps", default="generate,index,read,export,read")
    parser.add_argument("--scale", type=float, default=1, help="of the fares and the wallets")
    parser.add_argument("--shards", type=int, default=48)
    parser.add_argument("--rate", type=float, default=100_000, help="fares a second; with inf, all are waiting")
    parser.add_argument("--keep-kernel-cache", action="store_true")
    bench = Bench(parser.parse_args())
    steps = {step.__name__: step for step in (bench.generate, bench.index, bench.read, bench.export)}
    for step in [steps[name] for name in bench.options.steps.split(",")]:
        say(step=step.__name__)
        step()


if __name__ == "__main__":
    main()
