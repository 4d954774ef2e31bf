"""What the archive says of time: when a movement was made, and when a transfer can no longer run."""

from collections import defaultdict
from itertools import pairwise

from check_finality import GRACE, SECOND
from dating import SKEW, Dating
from facts import microseconds
from formats import GOV, shard_number
from verifier import anchored

LONGEST_STEP = 20 * SECOND  # a longer one is a stall, which the steady clock misses (M3)
PATIENCE = 60 * SECOND
PROBER = "prober"


class Delays:
    """The most by which shards' steady clocks and closed expiries can be late. We do not see every block."""

    def __init__(self, facts):
        headers = {header for _, receipt in facts.receipts for header in (anchored(receipt), receipt.certified.header)}
        headers |= {reading.at.header for _, reading in facts.readings}
        start, end, times = facts.genesis["time"], facts.time_of("end"), defaultdict(list)
        for listed in facts.genesis["directory"]["committees"]:  # an added shard catches up with its first buckets
            times[shard_number(listed["scope"]["shard"])].append(start)
        for header in sorted(headers, key=lambda header: header.height):
            if max([start, *times[header.shard][-1:]]) <= header.time <= end:
                times[header.shard].append(header.time)
        self.stalls = [
            [(began, ended) for began, ended in pairwise(known) if ended - began > LONGEST_STEP]
            for shard, known in times.items()
            if shard != GOV
        ]
        self.jumps = [(row["began"], row["at"]) for row in facts.rows["wrong-clocks"] if row["shard"] != "gov"]

    def at(self, time):
        def total(stretches):
            return sum(min(ended, time) - began for began, ended in stretches if began < time)

        return max(map(total, self.stalls)) + total(self.jumps)


def movement_times(facts):
    """A movement shows its block's time. Under clocks that are behind, it shows the steady clock instead."""
    dating, delays = Dating(facts), Delays(facts)
    block_times = {
        receipt.transfer.id: header.time
        for _, receipt in facts.receipts
        if ((header := anchored(receipt)).shard, header.height) == (receipt.settlement.shard, receipt.settlement.height)
    }
    for moved in (moved for feed in facts.feeds.values() for moved in feed if moved.id in dating.executed):
        after, before = dating.executed[moved.id]
        setbacks = dating.setbacks_over(moved)
        earliest = after - SKEW - (delays.at(max(fault["at"] for fault in setbacks)) if setbacks else 0)
        if moved.kind == "credit" or moved.id not in block_times:  # no receipt shows its block
            right = earliest <= moved.time
        elif setbacks and block_times[moved.id] < after - SKEW:
            # After many jumps that range is wider than a small setback, so the block's own time is ruled out as well.
            believed = moved.time == block_times[moved.id] and dating.ran_under_a_setback(moved.id)
            right = earliest <= moved.time <= before + SKEW and not believed
        else:
            right = moved.time == block_times[moved.id]
        if not right:
            yield f"the {moved.kind} of {moved.id.hex()} shows {moved.time}, and its transfer ran from {after} to {before}"


def expiry_asked(row):
    return microseconds(row["path"].split("&expiry=")[1])


def denials_of(facts):
    """The look-ups that were answered "never executed"."""
    return [row for row in facts.rows["lookup"] if row["for_good"] and row["status"] == 404]


def never_executed(facts):
    """It is said only once the grace is over. And it is said within a minute of when stalls and wrong clocks allow.

    That no such transfer ever runs is held by `durability`.
    """
    for row in denials_of(facts):
        if row["at"] < expiry_asked(row) + GRACE - SKEW:
            yield f"line {row['line']}: a transfer is said never to run, and its grace is not over"
    delays = Delays(facts)
    last_refusals = {row["id"]: row for row in facts.rows["lookup"] if row["client"] == PROBER and row["status"] != 404}
    for row in last_refusals.values():
        if (late := row["asked"] - expiry_asked(row) - GRACE - delays.at(row["asked"])) > PATIENCE:
            yield f"line {row['line']}: {late // SECOND} s after it is due, the archive does not say that a transfer will never run"
