"""What threads and hosts spent in a stretch of time."""

import bisect
from collections.abc import Iterator

from .marks import Kind, Process

Totals = list[tuple[int, int, int]]
VALIDATOR_USES = ("computing", "sending", "receiving", "writing", "on disk", "lent sync")
# By the first letter of a thread's name.
THREADS = {"h": "gateways' http", "p": "gateways' pay", "g": "gates"}


def rates(totals: Totals, start: float, end: float) -> tuple[float, float]:
    """Of both values, for each µs, between the readings that enclose the stretch."""
    first = totals[max(bisect.bisect_right(totals, (start,)) - 1, 0)]
    last = totals[min(bisect.bisect_left(totals, (end,)), len(totals) - 1)]
    span = max(last[0] - first[0], 1)
    return (last[1] - first[1]) / span, (last[2] - first[2]) / span


def threads(process: Process, start: float, end: float) -> Iterator[tuple[str, tuple[float, float]]]:
    """Each one's initial, and its shares of the time on a processor and in the queue for one."""
    for (kind, small), totals in process.totals.items():
        if kind == Kind.THREAD:
            yield chr(small & 0xFF), rates(totals, start, end)


def queued(process: Process, start: float, end: float) -> float:
    return max((shares[1] for _, shares in threads(process, start, end)), default=0.0)


def of_validator(process: Process, start: float, end: float) -> dict[str, float]:
    """Shares of its loop's time. A sync that is lent to another thread goes on beside the rest."""
    spent = [it for pair in range(3) for it in rates(process.totals[Kind.SPENT, pair], start, end)]
    shares = dict(zip(VALIDATOR_USES, spent, strict=True)) | {"run queue": queued(process, start, end)}
    return shares | {"asleep": 1 - sum(shares.values()) + shares["lent sync"]}


def of_hosts(processes: list[Process], start: float, end: float) -> dict[str, tuple[float, float]]:
    """The shares of each one's cores that were busy, and stolen."""
    found = {}
    for process in processes:
        for (kind, cores), totals in process.totals.items():
            if kind == Kind.HOST:
                busy, stolen = rates(totals, start, end)
                found[process.host] = busy * 1e4 / cores, stolen * 1e4 / cores
    return found
