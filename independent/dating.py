"""When a movement really happened. That is the time that it shows, unless we had set its shard's clocks wrong."""

from collections import defaultdict
from itertools import accumulate

from formats import shard_number
from verifier import anchored

SKEW = 5 * 10**6  # how far a block's time may be from a voter's clock (L6)
LONGEST_CREDIT = 60 * 10**6  # between healthy shards, from a debit to the landing of its credit


def wrong_clocks_showing(facts, time, shard=None):
    """The faults in which wrong clocks, of this shard or of any, showed this time."""
    return [
        fault
        for fault in facts.rows["wrong-clocks"]
        if shard in (None, shard_number(fault["shard"]))
        and fault["began"] - SKEW <= time - fault["offset"] <= fault["at"] + SKEW
    ]


def when_executed(settled, first_sent):
    """By id: between which two times of our own clock a transfer ran. No clock of the network's comes into it.

    A block is made after all that it and the blocks below it hold was sent, and before any receipt from it or above it.
    """
    logs, windows = defaultdict(list), {}
    for row, receipt in settled.values():
        settlement = receipt.settlement
        logs[settlement.shard].append((settlement.height, settlement.index, settlement.id, row["at"]))
    for log in logs.values():
        _, _, ids, received = zip(*sorted(log))
        after = accumulate((first_sent.get(transfer, 0) for transfer in ids), max)
        before = list(accumulate(reversed(received), min))[::-1]
        windows.update(zip(ids, zip(after, before)))
    return windows


class Dating:
    def __init__(self, facts):
        self.facts, self.first_sent = facts, facts.first_sent()
        self.settled = facts.settled()
        self.executed = when_executed(self.settled, self.first_sent)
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
        return moved.time, max([moved.time, *(fault["at"] for fault in self.setbacks_over(moved))])

    def ran_under_a_setback(self, transfer):
        """Whether its receipt shows a time that was long past when it ran."""
        return anchored(self.settled[transfer].proof).time <= self.executed[transfer][0] - 2 * SKEW

    def setbacks_over(self, moved):
        """The setbacks under which a movement may have been made. Its transfer may have been sent long before."""
        if moved.id not in self.settled:
            return []
        settlement, (after, before) = self.settled[moved.id].proof.settlement, self.executed[moved.id]
        if moved.kind == "credit" and settlement.route and settlement.route.position is not None:
            faults, before = self.set_back, before + LONGEST_CREDIT
        else:
            faults = [fault for fault in self.set_back if shard_number(fault["shard"]) == settlement.shard]
        return [fault for fault in faults if fault["began"] <= before and after <= fault["at"]]

    def bounds(self, account):
        """Two ascending lists: the earliest and the latest time of each of the account's movements."""
        intervals = [self.interval(moved) for moved in self.facts.feeds[account]]
        earliest = accumulate((low for low, _ in intervals), max)
        latest = accumulate((high for _, high in reversed(intervals)), min)
        return list(earliest), list(latest)[::-1]
