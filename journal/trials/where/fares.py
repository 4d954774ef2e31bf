"""Each followed fare's critical path: the marks that its receipt waited for, from the tap on."""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from .marks import Kind, Mark, Marks, Process

PHASES = (
    "gate's queue",
    "to the gateway",
    "in the gateway",
    "to the leader",
    "awaiting a block",
    "execute, propose",
    "to the follower",
    "follower's check",
    "sync",
    "votes",
    "second round",
    "back",
    "gateway's check",
    "to the gate",
    "gate's check",
)
VOTE, COMMIT = 1, 3
SEATS, QUORUM = 7, 5
# For each host, by how many µs its clock is ahead.
Offsets = dict[str, float]


@dataclass
class Fare:
    tap: int
    gate: Process
    # In ms, as the lab measured it. Infinite without a receipt.
    wait: float
    # The rest is empty if a mark is missing. When each phase ended, in ms since the tap, and in which process.
    ends: list[float] = field(default_factory=list)
    places: list[Process] = field(default_factory=list)
    shard: str = ""
    is_fast: bool = False
    is_direct: bool = False
    # Whether it was refused, or had to turn to another gateway, validator or block.
    was_diverted: bool = False
    was_refused: bool = False
    block_entries: int = 0
    window: int = 0
    # When each seat let its vote go, in ms since the proposal, earliest first.
    votes: list[float] = field(default_factory=list)

    @property
    def phases(self) -> list[float]:
        return [b - a for a, b in itertools.pairwise([0.0, *self.ends])]


def those(marks: list[Mark], kind: Kind, by: Process | None = None) -> list[Mark]:
    return [it for it in marks if it.kind == kind and by in (None, it.by)]


def through_block(block: list[Mark], settled: Mark, offsets: Offsets) -> list[Mark]:
    """From the block's beginning until the last thing that the gateway needs has been sent."""
    proposed = those(block, Kind.PROPOSED)[0]
    leader, is_fast, ballot_of = proposed.by, settled.small & 1, (settled.small >> 4 & 15) - 1
    released = [it for it in those(block, Kind.RELEASED) if it.small == VOTE]
    # The first from each seat, since a ballot may be repeated.
    heard = {it.value: it for it in reversed(those(block, Kind.HEARD, leader)) if it.small == VOTE}
    in_order = sorted(heard.values(), key=lambda it: it.time)
    if is_fast and ballot_of >= 0:
        vote = gathered = sent = next(it for it in released if it.by.seat == ballot_of)
    elif ballot_of >= 0:
        sent = next(it for it in those(block, Kind.RELEASED) if it.small == COMMIT and it.by.seat == ballot_of)
        gathered = those(block, Kind.LOCKED, sent.by)[0]
        # A follower does not mark the votes that it hears, so the fifth to leave stands for the one that it awaited.
        firsts = {it.by: it for it in reversed(released)}.values()
        vote = sorted(firsts, key=lambda it: it.time - offsets[it.by.host])[QUORUM - 1]
    else:
        last = in_order[(SEATS if is_fast else QUORUM) - 1]
        vote, sent = next(it for it in released if it.by.seat == last.value), those(block, Kind.FINAL, leader)[0]
        gathered = sent if is_fast else last
    got, checked = (proposed if vote.by == leader else those(block, it, vote.by)[0] for it in (Kind.GOT, Kind.CHECKED))
    return [proposed._replace(time=proposed.value), proposed, got, checked, vote, gathered, sent]


def trace(fare: Fare, own: list[Mark], marks: Marks, offsets: Offsets) -> None:
    def when(mark: Mark) -> float:
        return mark.time - offsets[mark.by.host]

    done = those(own, Kind.DONE)[0]
    answered = [it for it in those(own, Kind.ANSWERED) if it.time <= done.time][-1]
    # If two gateways answered, the gate took the first.
    settled = min(those(own, Kind.SETTLED), key=when)
    gateway = settled.by
    out = next(it for it in those(own, Kind.GATEWAY_OUT, gateway) if it.time >= settled.time)
    placed = max((it for it in those(own, Kind.PLACED) if it.small == settled.small >> 8), key=when)
    block = marks.of[placed.value]
    proposed = those(block, Kind.PROPOSED)[0]
    if changed_leader := not those(block, Kind.FINAL, proposed.by) and bool(those(block, Kind.FINAL)):
        # The change of view counts as its second round.
        through = [proposed._replace(time=proposed.value), *[proposed] * 5, min(those(block, Kind.FINAL), key=when)]
    else:
        through = through_block(block, settled, offsets)
    given = min(those(own, Kind.GIVEN), key=when)
    # One that a follower forwarded reaches its leader unmarked.
    arrived = next((it for it in those(own, Kind.VALIDATOR_IN, placed.by) if it.time <= placed.time), through[0])
    inward = [those(own, Kind.GATE)[0], those(own, Kind.GATEWAY_IN, given.by)[0], given, arrived]
    # A fare that has to be sent again after its block was final is charged for that on the way back.
    path = [*inward, *through, settled._replace(time=settled.value), out, answered, done]
    tap = fare.tap - offsets[fare.gate.host]
    fare.ends, fare.places = [(when(it) - tap) / 1e3 for it in path], [it.by for it in path]
    fare.shard, fare.is_fast, fare.is_direct = str(placed.by.shard), bool(settled.small & 1), settled.small & 0xF0 > 0
    fare.was_diverted = fare.was_refused or given.by != gateway or given.small != placed.by.seat
    fare.was_diverted |= changed_leader or len(those(own, Kind.PLACED)) > 1
    fare.window, fare.block_entries = divmod(through[1].small, 1 << 20)
    votes = {it.by: it for it in reversed(those(block, Kind.RELEASED)) if it.small == VOTE}
    fare.votes = sorted((when(it) - when(through[1])) / 1e3 for it in votes.values())


def taps(marks: Marks) -> Iterator[tuple[int, list[Mark]]]:
    """When each fare was due, with its marks."""
    for own in marks.of.values():
        for tap in those(own, Kind.TAP)[:1]:
            yield tap.time - tap.value, own


def follow(tap: int, own: list[Mark], marks: Marks, offsets: Offsets) -> Fare:
    wait = next((it.value / 1e3 for it in those(own, Kind.DONE) if it.small), math.inf)
    fare = Fare(tap, those(own, Kind.TAP)[0].by, wait, was_refused=bool(those(own, Kind.REFUSED)))
    if wait < math.inf:
        try:
            trace(fare, own, marks, offsets)
        except (IndexError, StopIteration, ValueError):
            fare.ends = []
    return fare
