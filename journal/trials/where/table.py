"""The table of one stretch of a run. Times are in ms."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from statistics import fmean

from . import clocks, usage
from .fares import PHASES, SEATS, Fare, follow, taps
from .marks import Kind, Mark, Marks, Process

# A host or a thread is slow if it lost this much more of its time than is usual in the stretch.
WORSE_BY = 0.1
# The lab's links delay a message from the start of the turn that made it, and clocks are only so close.
SLACK_MS = 2
SYNC, BLOCK = PHASES.index("sync"), PHASES.index("awaiting a block")
WORKING = [PHASES.index(it) for it in ("awaiting a block", "execute, propose", "follower's check")]


def at(values: Iterable[float], *shares: float) -> list[float]:
    ordered = sorted(values) or [math.nan]
    return [ordered[min(int(len(ordered) * it), len(ordered) - 1)] for it in shares]


def shown(values: Iterable[float]) -> str:
    return "/".join(f"{it:.1f}" if abs(it) < 10 else f"{it:.0f}" for it in values)


def means(fares: list[Fare]) -> list[float]:
    return [fmean(column) for column in zip(*(it.phases for it in fares), strict=True)]


def phases(traced: list[Fare], typical: list[Fare], slowest: list[Fare]) -> Iterator[str]:
    """Means add up, where percentiles would not."""
    shards = defaultdict(list)
    for fare in traced:
        shards[fare.shard].append(fare)
    yield "phase: typical/slowest; own p50/p99; median ended in half/90%/all shards"
    for nth, (name, *both) in enumerate(zip(PHASES, means(typical), means(slowest), strict=True)):
        own = at((it.phases[nth] for it in traced), 0.5, 0.99)
        ended = at((at((it.ends[nth] for it in each), 0.5)[0] for each in shards.values()), 0.5, 0.9, 1)
        yield f"{name}: {shown(both)}; {shown(own)}; {shown(ended)}"
    sums = (f"{sum(means(each)):.1f} of {fmean(it.wait for it in each):.1f}" for each in (typical, slowest))
    backwards = fmean(min(it.phases) < -SLACK_MS for it in traced)
    yield f"sums {', '.join(sums)}; out of order {backwards:.1%}"
    tails = at((at((it.wait for it in each), 0.99)[0] for each in shards.values()), 0.5, 0.9, 1)
    votes = [at((it.votes[nth] for it in traced if len(it.votes) > nth), 0.5)[0] for nth in range(3, SEATS)]
    yield f"shards' p99 {shown(tails)}; 4th to 7th vote left {shown(votes)}"


def causes(traced: list[Fare], typical: list[Fare], slowest: list[Fare], processes: list[Process]) -> Iterator[str]:
    """Each slow fare is put down to the phase in which it lost most, and to the state of that phase's process then."""
    start, end = min(it.tap for it in traced), max(it.tap for it in traced)
    usual, entries = means(typical), at((it.block_entries for it in traced), 0.5)[0]
    usual_steal = at((it[1] for it in usage.of_hosts(processes, start, end).values()), 0.5)[0]
    usual_queue = at((usage.queued(it, start, end) for it in processes if it.shard), 0.5)[0]
    found: Counter[str] = Counter()
    hosts: Counter[str] = Counter()
    for fare in slowest:
        worst = max(range(len(PHASES)), key=lambda it: fare.phases[it] - usual[it])
        place, during = fare.places[worst], (fare.tap, fare.tap + 1e3 * fare.wait)
        stolen = usage.of_hosts([it for it in processes if it.host == place.host], *during).get(place.host, (0, 0))[1]
        if fare.was_diverted:
            why = "refused" if fare.was_refused else "diverted"
        elif stolen > usual_steal + WORSE_BY:
            why = "steal"
        elif usage.queued(place, *during) > usual_queue + WORSE_BY:
            why = "run queue"
        elif worst in WORKING and fare.block_entries > 3 * entries:
            why = "large block"
        else:
            why = "disk" if worst == SYNC else "waiting"
        found.update([why, f"{PHASES[worst]} ({why})"])
        hosts[place.host] += 1
    yield "slowest: " + ", ".join(f"{why} {count / len(slowest):.0%}" for why, count in found.most_common(10))
    if len(hosts) > 1:
        yield "on: " + ", ".join(f"{host} {count / len(slowest):.0%}" for host, count in hosts.most_common(3))


def subsets(traced: list[Fare], processes: list[Process]) -> str:
    """The waits by the kind of receipt, and of the fares on whose path no host lost much to steal."""
    watchers: dict[str, list[Process]] = defaultdict(list)
    for process in processes:
        watchers[process.host] += [process] if any(kind == Kind.HOST for kind, _ in process.totals) else []
    groups = defaultdict(list)
    for fare in traced:
        groups[f"{'fast' if fare.is_fast else 'commit'} {'direct' if fare.is_direct else 'by leader'}"].append(fare)
        on_path = [it for host in {place.host for place in fare.places} for it in watchers[host]]
        if all(it[1] < WORSE_BY for it in usage.of_hosts(on_path, fare.tap, fare.tap + 1e3 * fare.wait).values()):
            groups["little steal"].append(fare)
    return ", ".join(
        f"{name} {len(each) / len(traced):.0%} {shown(at((it.wait for it in each), 0.5, 0.99))}"
        for name, each in sorted(groups.items())
    )


def spent(traced: list[Fare], processes: list[Process], start: float, end: float) -> Iterator[str]:
    leaders = {it.places[BLOCK] for it in traced}
    validators = [it for it in processes if it.shard not in (None, "gov") and it.totals]
    groups = {"leaders": [it for it in validators if it in leaders]}
    groups["followers"] = [it for it in validators if it not in leaders]
    for nth, (name, group) in enumerate(groups.items()):
        each = [usage.of_validator(it, start, end) for it in group]
        if nth == 0:
            yield f"% {'/'.join(each[0])}"
        yield f"{name} x{len(each)} {shown(100 * fmean(it[use] for it in each) for use in each[0])}"
    kinds = defaultdict(list)
    for initial, shares in (it for each in processes if not each.shard for it in usage.threads(each, start, end)):
        kinds[initial].append(shares)
    running = (
        f"{name} x{len(kinds[it])} {shown(100 * fmean(column) for column in zip(*kinds[it], strict=True))}"
        for it, name in usage.THREADS.items()
        if kinds[it]
    )
    yield f"% running/queued: {', '.join(running)}"
    hosts = usage.of_hosts(processes, start, end)
    for name, serves in (("servers", True), ("others", False)):
        if group_of := [it for host, it in hosts.items() if serves == any(v.host == host for v in validators)]:
            busy, stolen = (shown(at((100 * it[n] for it in group_of), 0.5, 0.9, 1)) for n in range(2))
            yield f"{name} x{len(group_of)}, half/90%/all: busy {busy}, stolen {stolen}"


def stretch(marks: Marks, chosen: list[tuple[int, list[Mark]]], start: float, end: float) -> Iterator[str]:
    offsets, error = clocks.offsets([own for _, own in chosen], marks)
    fares = sorted((follow(tap, own, marks, offsets) for tap, own in chosen), key=lambda it: it.wait)
    paid = [it for it in fares if it.wait < math.inf]
    traced = [it for it in paid if it.ends]
    typical = [it for it in paid[len(paid) * 45 // 100 : len(paid) * 55 // 100] if it.ends]
    tail = paid[len(paid) * 99 // 100 :]
    slowest = [it for it in tail if it.ends]
    yield (
        f"{len(fares)} fares {shown(at((it.wait for it in fares), 0.5, 0.99, 1))}, unpaid {len(fares) - len(paid)},"
        f" untraced {len(paid) - len(traced)} ({len(tail) - len(slowest)} slow), clocks {error:.2f}"
    )
    if typical and slowest:
        yield (
            f"{subsets(traced, marks.processes)};"
            f" entries {shown(at((it.block_entries for it in traced), 0.5, 0.99))},"
            f" window {shown(at((it.window for it in traced), 0.01, 0.5))}"
        )
        yield from phases(traced, typical, slowest)
        yield from causes(traced, typical, slowest, marks.processes)
        yield from spent(traced, marks.processes, start, end)


def describe(marks: Marks, stretches: list[tuple[int, int]]) -> Iterator[str]:
    """Stretches are in seconds since the first tap."""
    fares = list(taps(marks))
    began = min(tap for tap, _ in fares)
    for first, last in stretches:
        start, end = began + first * 1e6, began + last * 1e6
        yield f"== {first} to {last} s"
        yield from stretch(marks, [it for it in fares if start <= it[0] < end], start, end)
