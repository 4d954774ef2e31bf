"""Plays one case with one build's lab."""

import csv
import json
import os
import subprocess
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import rush

from .table import HERE, Case

# How a lab that lacks a command, an option, a fault or a lie says so, before it starts anything.
LACKS = ("unrecognized subcommand", "unexpected argument", "action is `", "op is `", "lie takes", "cannot be used with")


class CannotPlay(Exception):
    """This build, or this machine, lacks something that the row needs."""


class Failed(Exception):
    """The checker found a violation, or the run was void."""


@dataclass(frozen=True)
class Run:
    case: Case
    report: dict[str, Any]
    requests: Path
    hot_rows: set[int]
    originals: dict[int, int] = field(default_factory=dict)


def originals(trace: Path) -> dict[int, int]:
    """For the row of each resend, that of the pay which it repeats."""
    latest: dict[str, int] = {}
    found = {}
    with open(trace, newline="") as file:
        for number, row in enumerate(csv.DictReader(file)):
            if row["op"] == "pay":
                latest[row["from"]] = number
            elif row["op"] == "resend":
                found[number] = latest[row["from"]]
    return found


def call(*command: object, environment: dict[str, str] | None = None) -> str:
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, env=environment)
    if done.returncode == 0:
        return done.stdout
    lines = (done.stderr + done.stdout).splitlines()
    marks = ("error", "Void", "Violation", '    "')
    why = next((line for mark in marks for line in lines if line.startswith(mark)), f"exit code {done.returncode}")
    why = " ".join(why.split())
    if done.returncode == 2 and (lack := next((it for it in LACKS if it in why), None)):
        raise CannotPlay("this build's lab: " + why[why.index(lack) :].split(":")[0])
    if "ulimit -n" in why:
        raise CannotPlay("this machine allows too few open files")
    raise Failed(why)


def play(lab: Path, setup: str, case: Case, seed: int, folder: Path, more: list[str]) -> Run:
    """`folder` is empty. `more` are further options of the lab."""
    shards, wallets, hot_rows = case.shards, case.wallets_per_shard * case.shards, set[int]()
    if case.day:
        size = ["--shards", shards, "--wallets", wallets, "--seconds", round(case.phases[0].seconds)]
        call(lab, "day", "--out", folder, "--seed", seed, *size)
        load = ["--workload", folder]
    elif case.long:
        # A trace of so many fares would take minutes and gigabytes to write.
        (rate, seconds), *later = [(round(rush.FARES_PER_SHARD * shards * it.load), it.seconds) for it in case.phases]
        load = ["--shards", shards, "--wallets", wallets, "--rate", rate, "--seconds", seconds]
        load += [f"--then={step[0]}:{step[1]}" for step in later]
    else:
        load, hot_rows = rush.prepare(folder, case.phases, shards, seed, wallets)
    links = ["--sites", HERE / case.sites] if case.sites else ["--rtt-ms", case.rtt_ms]
    options = [*load, *links, "--seed", seed, *case.options, *more]
    if setup == "virtual":
        requests = folder / "requests.csv"
        report = call(lab, "virtual", "--json", "--requests", requests, *options)
    else:
        requests = folder / "run/requests.csv"
        # A deployed gateway has the cores that it ships with. The lab's default is one.
        cores = {"RIDGELINE_GATEWAY_CORES": "4"} if setup == "deployed" else {}
        call(lab, "run", "--out", folder / "run", *options, environment={**cores, **os.environ})
        report = (folder / "run/report.json").read_text()
    has_resends = any(phase.resend_ms for phase in case.phases)
    return Run(case, json.loads(report), requests, hot_rows, originals(folder / "trace.csv") if has_resends else {})
