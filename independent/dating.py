"""When a movement really happened. That is the time that it shows, unless we had set its shard's clocks wrong."""

from itertools import accumulate

from formats import shard_number
from verifier import anchored

SKEW = 5 * 10**6  # how far a block's time may be from a voter's clock (L6)
LONGEST_CREDIT = 60 * 10**6  # between healthy shards, from the sending of a transfer to the landing of its credit


def wrong_clocks_showing(facts, time, shard=None):
    """The faults in which wrong clocks, of this shard or of any, showed this time."""
    return [
        fault
        for fault in facts.rows["wrong-clocks"]
        if shard in (None, shard_number(fault["shard"]))
        and fault["began"] - SKEW <= time - fault["offset"] <= fault["at"] + SKEW
    ]


class Dating:
    def __init__(self, facts):
        self.facts, self.first_sent = facts, facts.first_sent()
        self.set_back = [
            fault for fault in facts.rows["wrong-clocks"] if fault["offset"] < 0 and fault["shard"] != "gov"
        ]
        self.block_times = {anchored(receipt).time for _, receipt in facts.receipts}
        self.block_times |= {reading.at.header.time for _, reading in facts.readings}

    def interval(self, moved):
        if moved.time > self.facts.time_of("end") and (faults := wrong_clocks_showing(self.facts, moved.time)):
            return min(fault["began"] for fault in faults) - SKEW, max(fault["at"] for fault in faults) + SKEW
        if moved.time in self.block_times:
            return moved.time, moved.time
        # Under clocks that are behind it shows the steady clock (archive.md), which is early and is no block's time.
        sent = self.first_sent.get(moved.id, 0)
        ends = [fault["at"] for fault in self.set_back if fault["began"] - LONGEST_CREDIT <= sent <= fault["at"]]
        return moved.time, max([moved.time, *ends])

    def bounds(self, account):
        """Two ascending lists: the earliest and the latest time of each of the account's movements."""
        intervals = [self.interval(moved) for moved in self.facts.feeds[account]]
        earliest = accumulate((low for low, _ in intervals), max)
        latest = accumulate((high for _, high in reversed(intervals)), min)
        return list(earliest), list(latest)[::-1]
