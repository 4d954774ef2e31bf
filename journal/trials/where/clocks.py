"""How far the hosts' clocks are apart. The quickest trips between two hosts are taken to be as long both ways."""

import math
from collections import defaultdict
from collections.abc import Iterator

from .fares import Offsets, those
from .marks import Kind, Mark, Marks

ROUNDS = 300
# With fewer trips one way, the quickest may still have waited.
FEWEST_TRIPS = 8


def trips(own: list[Mark], marks: Marks) -> Iterator[tuple[Mark, Mark]]:
    """Where a message of this fare or of its block left, and where it came."""
    given = those(own, Kind.GIVEN)
    if len(given) == 1:
        yield from ((given[0], it) for it in those(own, Kind.VALIDATOR_IN))
    for placed in those(own, Kind.PLACED)[:1] if len(those(own, Kind.PLACED)) == 1 else []:
        block = marks.of[placed.value]
        released = {(it.by.seat, it.small): it for it in reversed(those(block, Kind.RELEASED))}
        yield from ((left, came) for left in those(block, Kind.PROPOSED) for came in those(block, Kind.GOT))
        heard = those(block, Kind.HEARD)
        yield from ((released[it.value, it.small], it) for it in heard if (it.value, it.small) in released)
        for settled in those(own, Kind.SETTLED):
            sender = (settled.small >> 4 & 15) - 1, 1 if settled.small & 1 else 3
            left = those(block, Kind.FINAL) if sender[0] < 0 else [released[sender]] if sender in released else []
            yield from ((it, settled) for it in left[:1])


def offsets(fares: list[list[Mark]], marks: Marks) -> tuple[Offsets, float]:
    """By least squares over the pairs of hosts. With them comes the median by which a pair disagrees, in ms."""
    seen: dict[tuple[str, str], list[int]] = defaultdict(list)
    for left, came in (trip for own in fares for trip in trips(own, marks)):
        if left.by.host != came.by.host:
            seen[left.by.host, came.by.host].append(came.time - left.time)
    quickest = {pair: min(each) for pair, each in seen.items() if len(each) >= FEWEST_TRIPS}
    ahead: dict[str, dict[str, float]] = defaultdict(dict)
    for (source, target), there in quickest.items():
        if (back := quickest.get((target, source))) is not None:
            ahead[target][source] = (there - back) / 2
    found: Offsets = defaultdict(float)
    for _ in range(ROUNDS):
        for host, others in ahead.items():
            found[host] = math.fsum(found[other] + by for other, by in others.items()) / len(others)
    errors = sorted(abs(found[a] - found[b] - by) for a, others in ahead.items() for b, by in others.items())
    return found, errors[len(errors) // 2] / 1e3 if errors else 0.0
