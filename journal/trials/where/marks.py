"""What `probe.patch` writes: a folder for each host, with a file of marks for each process."""

import gzip
import struct
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

LAYOUT = struct.Struct("<4Q")
CHUNK_BYTES = 1 << 16


class Kind(IntEnum):
    """As `Mark` in the patch."""

    TAP = 1
    GATE = 2
    GATEWAY_IN = 3
    GIVEN = 4
    VALIDATOR_IN = 5
    PLACED = 6
    SETTLED = 7
    GATEWAY_OUT = 8
    ANSWERED = 9
    DONE = 10
    PROPOSED = 11
    GOT = 12
    CHECKED = 13
    RELEASED = 14
    HEARD = 15
    LOCKED = 16
    FINAL = 17
    REFUSED = 18
    THREAD = 32
    SPENT = 33
    HOST = 34


@dataclass(eq=False)
class Process:
    host: str
    # A validator's folder, or else the command.
    name: str
    shard: str | None = None
    seat: int | None = None
    # Running totals, by their kind and small number: the time, and two values.
    totals: dict[tuple[int, int], list[tuple[int, int, int]]] = field(default_factory=lambda: defaultdict(list))


class Mark(NamedTuple):
    """Its time is in µs, by its host's clock."""

    time: int
    kind: int
    small: int
    value: int
    by: Process


@dataclass
class Marks:
    processes: list[Process] = field(default_factory=list)
    # By the key of a fare or of a block.
    of: dict[int, list[Mark]] = field(default_factory=lambda: defaultdict(list))


def written(path: Path) -> Iterator[bytes]:
    """A file is sparse after its last mark."""
    with gzip.open(path) if path.suffix == ".gz" else open(path, "rb") as file:
        while any(chunk := file.read(CHUNK_BYTES)):
            yield chunk


def pack(source: Path, target: Path) -> None:
    target.mkdir(parents=True, exist_ok=True)
    for path in source.glob("*.marks"):
        (target / f"{path.name}.gz").write_bytes(gzip.compress(b"".join(written(path)), 6))


def read(hosts: list[Path]) -> Marks:
    marks = Marks()
    for host in hosts:
        for path in host.glob("*.marks*"):
            process = Process(str(host), path.name.partition(".")[0])
            if process.name.startswith("shard-"):
                _, process.shard, _, seat = process.name.split("-")
                process.seat = int(seat)
            marks.processes.append(process)
            for chunk in written(path):
                for time, word, key, value in LAYOUT.iter_unpack(chunk):
                    if word & 0xFF >= Kind.THREAD:
                        process.totals[word & 0xFF, word >> 8].append((time, key, value))
                    elif time:
                        marks.of[key].append(Mark(time, word & 0xFF, word >> 8, value, process))
    return marks
