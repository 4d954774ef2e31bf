"""Figures beside their targets and the baseline's, and the files in which they are kept."""

import json
import math
import os
import statistics
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .table import KINDS, Row

# In the score, a figure counts as at most this many times its target, and as at least the inverse.
WIDEST_RATIO = 10
VERDICTS = ("met", "missed", "failed", "unplayed")


@dataclass
class Result:
    """Of one row in one set-up, over all its runs."""

    values: list[float] = field(default_factory=list)
    phases: list[str] = field(default_factory=list)
    failed: str | None = None
    unplayed: str | None = None

    def add(self, other: "Result") -> None:
        self.values += other.values
        self.phases += other.phases
        self.failed, self.unplayed = self.failed or other.failed, self.unplayed or other.unplayed

    def to_json(self) -> dict[str, Any]:
        values = [round(value, 2) if math.isfinite(value) else None for value in self.values]
        reasons = {name: why for name, why in (("failed", self.failed), ("unplayed", self.unplayed)) if why}
        return {"values": values, **reasons}

    @staticmethod
    def from_json(saved: dict[str, Any]) -> "Result":
        values = [math.inf if value is None else value for value in saved["values"]]
        return Result(values, [], saved.get("failed"), saved.get("unplayed"))

    def __str__(self) -> str:
        shown = [*map(show, self.values), *(["failed"] if self.failed else [])]
        return " ".join(shown) or "-"


def show(value: float) -> str:
    return "never" if math.isinf(value) else f"{value:.0f}" if abs(value) >= 30 else f"{round(value, 2):g}"


def this_machine() -> tuple[str, str]:
    """Its kind, and a description."""
    info = Path("/proc/cpuinfo").read_text().splitlines()
    model = next((line.partition(":")[2].strip() for line in info if line.startswith("model name")), "unknown")
    kind = "ifma" if any("avx512ifma" in line for line in info) else "avx2"
    return kind, f"{model}, {len(os.sched_getaffinity(0))} cores, {KINDS[kind]}"


def load(path: Path, kind: str) -> tuple[str, dict[str, Result]]:
    """What the file says of itself, and its results. The virtual clock's hold on any machine."""
    cards = sorted(json.loads(path.read_text()), key=lambda card: card["kind"] == kind)
    results = {
        name: Result.from_json(saved)
        for card in cards
        for name, saved in card["results"].items()
        if card["kind"] == kind or name.startswith("virtual/")
    }
    origins = [f"{card['build']} on {card['machine']}" for card in cards if card["kind"] in (kind, "any")]
    return "; ".join(dict.fromkeys(origins)) or "none for this kind of machine", results


@dataclass
class Card:
    kind: str
    baseline: dict[str, Result]
    verdicts: Counter[str] = field(default_factory=Counter)
    ratios: list[float] = field(default_factory=list)

    def line(self, setup: str, row: Row, result: Result) -> str:
        """Scores the row by the worst of its runs."""
        before = self.baseline.get(f"{setup}/{row.name}", Result())
        target = row.target(setup, self.kind, statistics.median(before.values) if before.values else None)
        if result.failed:
            verdict, note = "failed", result.failed
            self.ratios.append(WIDEST_RATIO)
        elif result.unplayed or target is None:
            verdict, note = "unplayed", result.unplayed or "its target is a share of a baseline that is missing"
        else:
            worst, phase = row.worst(zip(result.values, result.phases, strict=True))
            got, allowed = (target, worst) if row.at_least else (worst, target)
            verdict = "met" if got <= allowed else "missed"
            ratio = got / allowed if allowed else 1 if verdict == "met" else WIDEST_RATIO
            self.ratios.append(min(max(ratio, 1 / WIDEST_RATIO), WIDEST_RATIO))
            note = row.what + (f" (worst: {phase})" if phase else "")
        self.verdicts[verdict] += 1
        bound = "?" if target is None else (">= " if row.at_least else "<= ") + show(target)
        return format_line(row.name, str(result), bound, str(before), verdict, note)

    def last_line(self) -> str:
        score = f"{statistics.geometric_mean(self.ratios):.3f}" if self.ratios else "none"
        counts = " ".join(f"{verdict}={self.verdicts[verdict]}" for verdict in VERDICTS)
        return f"scorecard kind={self.kind} {counts} score={score}"


def format_line(name: str, figure: str, target: str, baseline: str, verdict: str, note: str) -> str:
    return f"{name:26} {figure:>17} {target:>10} {baseline:>17}  {verdict:8} {note}".rstrip()
