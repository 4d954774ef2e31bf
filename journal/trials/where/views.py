"""Each change of view in a fleet's logs: when it came, where the leader was, and what it was suspected of."""

import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

SUSPECTED = re.compile(r"(\S+) .*suspecting seat (\d), the leader of view \d+: (.*) event=.* (epoch=\d+) view=(\d+)")
ENTERED = re.compile(r"(\S+) .*entered view .* (epoch=\d+) view=(\d+)")
# Suspicion lapses, so older reasons did not end the view.
LASTS_S = 1.5


def describe(hosts: list[Path]) -> Iterator[str]:
    """`hosts` are the results of one run."""
    start = next(json.loads(it.read_text())["start_at"] for host in hosts for it in host.glob("waits.json"))
    homes, ended = {}, defaultdict(list)
    suspicions = defaultdict(list)
    for log in (it for host in hosts for it in host.glob("shard-*.log")):
        _, shard, _, seat = log.stem.split("-")
        homes[shard, seat], text = log.parent.name, log.read_text()
        for when, leader, why, epoch, view in (it.groups() for it in map(SUSPECTED.match, text.splitlines()) if it):
            suspicions[shard, epoch, int(view)].append((datetime.fromisoformat(when).timestamp() - start, leader, why))
        for when, epoch, view in (it.groups() for it in map(ENTERED.match, text.splitlines()) if it):
            ended[shard, epoch, int(view) - 1].append(datetime.fromisoformat(when).timestamp() - start)
    for second, shard, epoch, view in sorted((min(times), *which) for which, times in ended.items()):
        recent = [it for it in suspicions[shard, epoch, view] if abs(it[0] - second) < LASTS_S]
        reasons = "; ".join(f"{count} {why}" for why, count in Counter(it[2] for it in recent).most_common())
        yield f"{second:.2f} shard {shard} view {view} on {homes[shard, recent[0][1]] if recent else '?'}: {reasons}"
