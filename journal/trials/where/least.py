"""The least that a fare can spend on the network, in ms, if every ballot goes straight to whoever needs it."""

import csv
from collections.abc import Iterator
from pathlib import Path

from .fares import QUORUM, SEATS

OneWay = dict[tuple[str, str], float]


def read(path: Path) -> OneWay:
    one_way: OneWay = {}
    for a, b, round_trip in list(csv.reader(path.read_text().splitlines()))[1:]:
        one_way |= {(a, b): float(round_trip) / 2, (b, a): float(round_trip) / 2, (a, a): 0, (b, b): 0}
    return one_way


def trips(one_way: OneWay, gate: str, leader: str, seats: list[str]) -> float:
    """By seven votes or five commits, whichever is sooner. `seats` are the sites of those that run."""
    locks = {to: sorted(one_way[leader, it] + one_way[it, to] for it in seats)[QUORUM - 1] for to in seats}
    ways = [sorted(max(locks[it], one_way[leader, it]) + one_way[it, gate] for it in seats)[QUORUM - 1]]
    if len(seats) == SEATS:
        ways.append(max(one_way[leader, it] + one_way[it, gate] for it in seats))
    return one_way[gate, leader] + min(ways)


def describe(path: Path) -> Iterator[str]:
    """Over all sites of the gate, of the leader, and of the seat that has no fellow."""
    one_way = read(path)
    sites = sorted({a for a, _ in one_way})
    for name, left in (("healthy", sites), ("the first site is lost", sites[1:])):
        shards = [[it for it in left for _ in range(1 if it == lone else 2)] for lone in sites]
        each = sorted(trips(one_way, gate, leader, seats) for seats in shards for leader in seats for gate in left)
        yield f"{name}: median {each[len(each) // 2]:.0f}, longest {each[-1]:.0f}"
