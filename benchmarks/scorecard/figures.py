"""From a run that passed the checker to a row's figure. What never happened takes for ever."""

import bisect
import csv
import itertools
import math
import statistics
from array import array
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any

import rush

from .play import CannotPlay, Failed, Run
from .table import LEAD_MS, Row

# The p99 at which a load counts as held, in ms.
HELD_MS = 100


class Waits:
    """Of one kind of request, in the order in which they were due."""

    def __init__(self) -> None:
        self.at_us, self.ms = array("q"), array("d")

    def between(self, start_us: int, end_us: int) -> Sequence[float]:
        return self.ms[bisect.bisect_left(self.at_us, start_us) : bisect.bisect_left(self.at_us, end_us)]


@dataclass(frozen=True)
class Window:
    phase: rush.Phase
    start_us: int
    end_us: int

    def has(self, at_ms: float) -> bool:
        return self.start_us <= 1000 * at_ms < self.end_us


def p99(waits: Sequence[float]) -> float:
    if not waits:
        raise Failed("there was nothing to measure")
    return sorted(waits)[math.ceil(0.99 * len(waits)) - 1]


def number(value: float | None) -> float:
    return math.inf if value is None else value


class Figures:
    """Each public method is a figure: of a window, or of the whole run if it takes none."""

    def __init__(self, run: Run) -> None:
        self.run = run
        self.riders, self.hot, self.reads = Waits(), Waits(), Waits()
        # The first of each fare, whether its tap or a resend brought it.
        receipts_us: dict[int, int] = {}
        with open(run.requests, newline="") as file:
            for row, op, at_us, answered_us, outcome, *_ in itertools.islice(csv.reader(file), 1, None):
                if op != "resend":
                    waits = self.reads if op == "read" else self.hot if int(row) in run.hot_rows else self.riders
                    # A fare that has expired could have been paid, and was not.
                    is_served = outcome not in ("unknown", "expired")
                    waits.at_us.append(int(at_us))
                    waits.ms.append((int(answered_us) - int(at_us)) / 1e3 if is_served else math.inf)
                if op != "read" and outcome not in ("unknown", "expired"):
                    fare = run.originals.get(int(row), int(row))
                    receipts_us[fare] = min(int(answered_us), receipts_us.get(fare, int(answered_us)))
        self.receipts_us = sorted(receipts_us.values())

    def _field(self, path: str) -> Any:
        value: Any = self.run.report
        for name in path.split("."):
            if value is None:
                raise Failed(f"the run has no {path}")
            if name not in value:
                raise CannotPlay(f"this build's report has no {path}")
            value = value[name]
        return value

    def _windows(self, after_s: float = 0) -> list[Window]:
        phases = self.run.case.phases
        skipped_us = round(1e6 * after_s + 1000 * LEAD_MS) if after_s else 0
        edges = itertools.pairwise(rush.starts_us(phases))
        return [Window(phase, start + skipped_us, end) for phase, (start, end) in zip(phases, edges, strict=True)]

    def p99(self, window: Window) -> float:
        return p99(self.riders.between(window.start_us, window.end_us))

    def longest(self, window: Window) -> float:
        return max(self.riders.between(window.start_us, window.end_us))

    def served_p99(self, window: Window) -> float:
        return p99([ms for ms in self.riders.between(window.start_us, window.end_us) if ms < math.inf] or [math.inf])

    def reads_p99(self, window: Window) -> float:
        return p99(self.reads.between(window.start_us, window.end_us))

    def hot_unpaid(self, window: Window) -> float:
        return self.hot.between(window.start_us, window.end_us).count(math.inf)

    def final_per_s(self, window: Window) -> float:
        first, last = (bisect.bisect_left(self.receipts_us, us) for us in (window.start_us, window.end_us))
        return 1e6 * (last - first) / (window.end_us - window.start_us)

    def percent_of_best_rate(self, window: Window) -> float:
        """Without the first half second of any phase, in which a shard may run ahead of its rate (M8)."""
        rates = [self.final_per_s(replace(it, start_us=it.start_us + 500_000)) for it in (window, *self._windows())]
        return 100 * rates[0] / max(rates)

    def restart_to_vote(self, window: Window) -> float:
        restarts = [number(it["vote_ms"]) for it in self._field("restarts") if window.has(it["started_ms"])]
        return max(restarts, default=math.inf)

    def credits_p99(self, window: Window) -> float:
        """Of the worst stretch of the report's plots."""
        return max(number(it["credit_ms"]["p99"]) for it in self._field("over_time") if window.has(it["from_ms"]))

    def drain_s(self, window: Window) -> float:
        decisions = [it for it in self._field("governance.decisions") if window.has(it["at_ms"])]
        return max(((number(it["done_ms"]) - it["at_ms"]) / 1e3 for it in decisions), default=math.inf)

    def _growth(self, name: str, window: Window) -> float:
        """The peak of a phase's last third, in percent of that of the third before. The first is for warming up."""
        values = [it[name] for it in self._field("footprints") if window.has(it["at_ms"])]
        if not (third := len(values) // 3):
            raise Failed("the phase is too short to show growth")
        return 100 * max(values[-third:]) / max(values[-2 * third : -third])

    def memory_growth(self, window: Window) -> float:
        return self._growth("rss_bytes", window)

    def disk_growth(self, window: Window) -> float:
        return self._growth("disk_bytes", window)

    def unpaid(self) -> float:
        return self.riders.ms.count(math.inf)

    def most_held(self) -> float:
        """The load of the last phase up to which every p99 was within the limit."""
        held = itertools.takewhile(lambda window: self.p99(window) <= HELD_MS, self._windows())
        return rush.FARES_PER_SHARD * self.run.case.shards * max((window.phase.load for window in held), default=0)

    def slowest_operation(self) -> float:
        """The worst p99 of a hold, a capture and a card's debit, as a multiple of that of the transfers beside them."""
        fare, *others = (number(self._field(f"wait_ms_by_op.{op}.p99")) for op in ("pay", "hold", "capture", "debit"))
        return max(others) / fare if math.isfinite(fare) else fare

    def busy_cores(self) -> float:
        return statistics.mean(it["machine"] for it in self._field("busy_cores")[1:-1])

    def view_changes_a_shard(self) -> float:
        return self._field("view_changes") / self.run.case.shards


def measure(figures: Figures, row: Row) -> tuple[float, str]:
    """Returns the figure, and the phase that gave it if there were several to choose from."""
    figure: Callable[..., float] | None = getattr(figures, row.figure, None)
    if figure is None:
        return number(figures._field(row.figure)) / row.unit, ""
    if "window" not in figure.__annotations__:
        return figure() / row.unit, ""
    each = [(figure(it) / row.unit, it.phase.name) for it in figures._windows(row.after_s) if row.covers(it.phase)]
    value, phase = row.worst(each)
    return value, phase if len(each) > 1 else ""
