"""The set-ups, cases and rows of `cases.toml` and `rows.toml`."""

import itertools
import tomllib
from collections.abc import Iterable
from dataclasses import dataclass, field
from fnmatch import fnmatch
from pathlib import Path
from typing import Any

import rush

HERE = Path(__file__).parent
# A phase begins this long before its faults, so that the fares which they catch in flight count in it.
LEAD_MS = 200
SHARDS = {"virtual": 2, "roomy": 4, "packed": 48, "deployed": 16}
# What every case of the deployed set-up has. 8,000 gates can each call a spare too, within `ulimit -n 20000`.
DEPLOYED = ["--gateways=4", "--gates=2000", "--https", "--spare-after-ms=50", "--archives=2"]
KINDS = {"ifma": "with AVX-512 IFMA", "avx2": "without AVX-512 IFMA"}
# How much longer a packed machine without IFMA may take, in the rows that allow it.
AVX2_ALLOWANCE = 1.4


@dataclass(frozen=True)
class Case:
    """One run of the lab."""

    name: str
    phases: list[rush.Phase]
    shards: int
    wallets_per_shard: int = rush.WALLETS_PER_SHARD
    rtt_ms: float = 20
    # A file of this folder, in place of `rtt_ms`.
    sites: str | None = None
    # Traffic and faults come from `ridgeline-lab day`.
    day: bool = False
    options: list[str] = field(default_factory=list)
    headline: bool = False
    # Its phases may differ only in their load.
    long: bool = False


@dataclass(frozen=True)
class Row:
    """One figure of one case, and its targets."""

    name: str
    what: str
    case: str = ""
    figure: str = ""
    # Patterns of the phases' names. The figure is that of the worst.
    phases: list[str] = field(default_factory=lambda: ["*"])
    # Leaves out the start of each phase, counted from its faults.
    after_s: float = 0
    unit: float = 1
    targets: dict[str, float] = field(default_factory=dict)
    at_least: bool = False
    avx2_allowance: bool = False
    # The target is a share of the baseline's figure.
    of_baseline: bool = False
    # The figure is the excess over this row's, in the same round of runs.
    minus: str | None = None
    # The figure is a multiple of the same one of this case, in the same round of runs.
    times: str | None = None
    # Why one machine cannot play it with the lab.
    elsewhere: str | None = None

    def target(self, setup: str, kind: str, baseline: float | None) -> float | None:
        target = self.targets[column(setup)]
        if self.of_baseline:
            return None if baseline is None else target * baseline
        return target * (AVX2_ALLOWANCE if self.avx2_allowance and (setup, kind) == ("packed", "avx2") else 1)

    def is_of(self, case: Case) -> bool:
        return self.case in (case.name, case.name.partition(":")[0])

    def worst(self, figures: Iterable[tuple[float, str]]) -> tuple[float, str]:
        """Each comes with where it was seen."""
        return min(figures) if self.at_least else max(figures)

    def covers(self, phase: rush.Phase) -> bool:
        return any(fnmatch(phase.name, pattern) for pattern in self.phases)


@dataclass(frozen=True)
class Table:
    """Of one set-up."""

    setup: str
    cases: dict[str, Case]
    rows: list[Row]


def column(setup: str) -> str:
    """The virtual clock is held to the roomy targets."""
    return "roomy" if setup == "virtual" else setup


def is_measured(row: Row, setup: str) -> bool:
    """The virtual clock does not follow governance's decisions, or credits over time."""
    return setup != "virtual" or not row.figure.startswith(("governance.", "drain", "credits_p99"))


def phases_of(entry: dict[str, Any], shards: int, lies: list[str], stretch: float) -> list[rush.Phase]:
    """An entry with `undo` is two phases: the fault, and `NAME undone`."""
    entry = dict(entry)
    name, seconds = entry.pop("name"), entry.pop("seconds") * stretch
    faults, undo, flap_ms = entry.pop("faults", []), entry.pop("undo", []), entry.pop("flap_ms", None)
    undone_seconds = entry.pop("undone_seconds", 3) * stretch
    if entry.pop("lies", False):
        told = zip([*range(shards), "gov"], itertools.cycle(lies))
        faults = [f"lie,{shard},{who},{lie}" for shard, lie in told for who in ("leader", "follower")]
        undo = ["lie,all,faulted,honest"]
    turns = [(0, faults)]
    if flap_ms:
        for begins_ms in range(2 * flap_ms, round(1000 * seconds) - flap_ms, 2 * flap_ms):
            turns += [(begins_ms - flap_ms, undo), (begins_ms, faults)]
    phases = [rush.Phase(name, seconds, [(LEAD_MS + ms, row) for ms, rows in turns for row in rows], **entry)]
    if undo:
        phases.append(rush.Phase(f"{name} undone", undone_seconds, [(LEAD_MS, row) for row in undo], **entry))
    return phases


def all_rows() -> list[Row]:
    return [Row(name, **entry) for name, entry in tomllib.loads((HERE / "rows.toml").read_text()).items()]


def read(setup: str, stretch: float = 1) -> Table:
    entries, cases = tomllib.loads((HERE / "cases.toml").read_text()), {}
    for name, entry in entries.items():
        if setup in entry.pop("setups", SHARDS):
            shards = entry.get("shards", SHARDS[setup])
            if setup == "deployed":
                entry |= {"sites": "four-sites.csv", "options": [*DEPLOYED, *entry.get("options", [])]}
            listed = entries[entry.pop("phases_of", name)]["phases"]
            variants = {f"{name}:{lie}": [lie] for lie in entry.pop("each_lie", [])} or {name: entry.pop("lies", [])}
            for variant, lies in variants.items():
                phases = [phase for each in listed for phase in phases_of(each, shards, lies, stretch)]
                cases[variant] = Case(variant, **{**entry, "shards": shards, "phases": phases})
    rows = [row for row in all_rows() if any(map(row.is_of, cases.values())) and column(setup) in row.targets]
    return Table(setup, cases, [row for row in rows if is_measured(row, setup)])
