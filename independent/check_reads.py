"""Reads show a true balance, and include all that their client had seen."""

from bisect import bisect_left, bisect_right
from collections import defaultdict, namedtuple
from itertools import accumulate

from check_money import balances_of
from dating import Dating
from facts import movement
from formats import PAID, Receipt, bucket_of
from verifier import Token, balance_in, counts_with, oldest_listed, row_of

OLDEST_HEADER = 10 * 10**6

# What receipts say of a reading: its balance is `certain` and up to `forwarded` more, after `least` to `most` movements.
Proven = namedtuple("Proven", "certain forwarded least most")


def by_client(facts, *kinds):
    """Each named client's proofs, and its rows of these kinds, in its order. It does one thing at a time."""
    events = facts.receipts + facts.readings + [(row, None) for kind in kinds for row in facts.rows[kind]]
    clients = defaultdict(list)
    for row, proof in sorted(events, key=lambda event: event[0]["line"]):
        if row["client"]:
            clients[row["client"]].append((row, proof))
    return clients.values()


def sources_of(facts):
    """By account, and then by generation and sending shard: each movement's place there, running sums, and feed numbers.

    The sender is None for the owner's own blocks, in which a place is a height. Otherwise it is a position in a stream.
    """
    numbers = {(moved.id, moved.kind): n for feed in facts.feeds.values() for n, moved in enumerate(feed, 1)}
    changes = defaultdict(lambda: defaultdict(list))
    for transfer, settlement, *_ in facts.paid():
        debit, credit = (numbers.get((transfer.id, kind), 0) for kind in ("debit", "credit"))
        changes[transfer.payer][settlement.generation, None].append((settlement.height, debit, -transfer.amount))
        if (route := settlement.route).position is None:
            changes[transfer.payee][route.generation, None].append((settlement.height, credit, transfer.amount))
        else:
            changes[transfer.payee][route.generation, settlement.shard].append(
                (route.position, credit, transfer.amount)
            )
    for sources in changes.values():
        for source, listed in sources.items():
            places, in_feed, amounts = zip(*sorted(listed))
            sources[source] = places, [0, *accumulate(amounts)], [0, *in_feed, float("inf")]
    return changes


class Histories:
    def __init__(self, facts):
        self.feeds, self.openings, self.sources = facts.feeds, facts.openings, sources_of(facts)
        self.balances = {account: balances_of(facts, account) for account in facts.openings}
        dating = Dating(facts)
        self.first_sent, self.times = dating.first_sent, {account: dating.bounds(account) for account in facts.openings}
        self.ending_at = defaultdict(list)
        for account, feed in facts.feeds.items():
            for n, moved in enumerate(feed, 1):
                self.ending_at[account, moved.time].append(n)
        self.after = {
            (account, moved.id): n for account, feed in facts.feeds.items() for n, moved in enumerate(feed, 1)
        }

    def proven(self, reading):
        """From the heights and stream positions in receipts and in the reading. No date comes into it."""
        account, current = reading.account.account, reading.account.generation
        certain, forwarded, least, most = self.openings[account], 0, 0, len(self.feeds[account])
        for (generation, sender), (places, sums, in_feed) in self.sources[account].items():
            if generation > current:
                count = 0
            elif generation == current:
                reached = reading.at.header.height + 1 if sender is None else counts_with(reading, sender)[1]
                count = bisect_left(places, reached)
            elif sender is None or generation < oldest_listed(reading.account):
                count = len(places)  # an owner is struck from the list only once all its credits have landed (G2)
            else:
                forwarded += sums[-1]  # no receipt says where a credit lands that follows its bucket
                continue
            certain, least, most = certain + sums[count], max(least, in_feed[count]), min(most, in_feed[count + 1] - 1)
        return Proven(certain, forwarded, least, most)

    def lengths(self, reading):
        """How many of its account's movements a reading can include: by receipts, by dates and by its balance."""
        account, time, balance = reading.account.account, reading.at.header.time, balance_in(reading)
        (earliest, latest), proven = self.times[account], self.proven(reading)
        low, high = max(proven.least, bisect_left(latest, time)), min(proven.most, bisect_right(earliest, time))
        return [n for n in range(low, high + 1) if self.balances[account][n] == balance]

    def page_ends(self, account, page):
        """Where in its account's feed a page of history can end."""
        if not page:
            return [0]
        feed, ends = self.feeds[account], [n for n in self.ending_at[account, page[-1].time] if n >= len(page)]
        return [
            n
            for n in ends
            if all(
                told[1:] == true[1:] and told.id in (true.id, b"") for told, true in zip(page, feed[n - len(page) : n])
            )
        ]


def read_values(facts):
    """Twice: against the account's history at the header's time; and against receipts and the reading's own counts."""
    if not facts.rows["end"]:
        return
    histories = Histories(facts)
    for row, reading in facts.readings:
        certain, forwarded, *_ = histories.proven(reading)
        if not certain <= balance_in(reading) <= certain + forwarded:
            yield f"line {row['line']}: reads {balance_in(reading)}, and the receipts give {certain} (+{forwarded})"
        elif not histories.lengths(reading):
            yield f"line {row['line']}: reads {balance_in(reading)}, which the account did not have at that time"


def read_your_writes(facts):
    if not facts.rows["end"]:
        return
    histories = Histories(facts)
    for events in by_client(facts, "history", "command-read"):
        seen = defaultdict(int)  # by account: how many of its movements the client knows of
        for row, proof in events:
            if isinstance(proof, Receipt):
                for account in (proof.transfer.payer, proof.transfer.payee) if proof.settlement.outcome == PAID else ():
                    seen[account] = max(seen[account], histories.after.get((account, proof.transfer.id), 0))
                continue
            account = bytes.fromhex(row["account"])
            if proof:
                lengths = histories.lengths(proof)
            elif row["kind"] == "command-read" and row["code"] == 0:
                lengths = [
                    n for n, units in enumerate(histories.balances[account]) if units == row["lines"][0]["balance"]
                ]
            elif row.get("status") == 200:
                lengths = histories.page_ends(account, [movement(item) for item in reversed(row["answer"]["items"])])
            else:
                continue
            if not (enough := [n for n in lengths if n >= seen[account]]):
                yield f"line {row['line']}: {row['client']} knew {seen[account]} movements, and this shows {lengths}"
            elif row["kind"] != "history":
                seen[account] = min(enough)


def both_halves(facts):
    """Whoever has read a balance with one half of a transfer in it finds the other half in every later one (Q5).

    Not for a client that makes its own token: it does not see the gateway's visits to earlier owners.
    """
    if not facts.rows["end"]:
        return
    histories, transfers = Histories(facts), {receipt.transfer.id: receipt.transfer for receipt in facts.paid()}
    # By account and movement: when the first of it and all later ones was sent. What was not yet sent cannot have been read.
    first_of_the_rest = {
        account: list(accumulate((histories.first_sent.get(moved.id, 0) for moved in reversed(feed)), min))[::-1]
        for account, feed in facts.feeds.items()
    }
    for events in by_client(facts):
        read = defaultdict(int)  # by account: how many of its movements the client has seen in a balance
        for row, reading in events:
            if isinstance(reading, Receipt) or row["own_token"] or not (lengths := histories.lengths(reading)):
                continue
            account = reading.account.account
            sent_before = bisect_left(first_of_the_rest.get(account, []), row["asked"])
            for moved in facts.feeds[account][max(lengths) : sent_before]:
                if transfer := transfers.get(moved.id):
                    other = transfer.payer if moved.kind == "credit" else transfer.payee
                    if histories.after.get((other, moved.id), float("inf")) <= read[other]:
                        yield f"line {row['line']}: {row['client']} had read half of {moved.id.hex()}, and this lacks the other"
            read[account] = max(read[account], min(lengths))


def generations_in(proof):
    if not isinstance(proof, Receipt):
        return [(bucket_of(proof.account.account), proof.account.generation)]
    settlement, route = proof.settlement, proof.settlement.route
    return [
        (settlement.bucket, settlement.generation),
        *([(bucket_of(proof.transfer.payee), route.generation)] if route else []),
    ]


def freshness(facts):
    """By our own token, whichever one the client sent; by the generations that it has seen; and by the clock."""
    flushed = {directory.version: directory.flushed for _, directory in facts.directories}
    versions = sorted(flushed)
    for events in by_client(facts):
        token, generations = Token(), defaultdict(int)
        for row, proof in events:
            if isinstance(proof, Receipt):
                token.add_receipt(proof)
            else:
                header, lacking = proof.at.header, token.lacks(proof)
                if proof.account.generation < generations[bucket_of(proof.account.account)]:
                    lacking = "the bucket's generation"
                # The gateway's own directory is not shown. So this is the newest that we hold and the token covers.
                if known := bisect_right(versions, token.directory_version):
                    if header.height < row_of(flushed[versions[known - 1]], header.shard, 0):
                        lacking = "the height in the directory"
                if lacking:
                    yield f"line {row['line']}: the reading does not reach {lacking}, which {row['client']} had seen"
                token.add_reading(proof)
            for bucket, generation in generations_in(proof):
                generations[bucket] = max(generations[bucket], generation)
    for row, reading in facts.readings:
        if not row["asked"] - OLDEST_HEADER <= reading.at.header.time <= row["at"] + OLDEST_HEADER // 2:
            yield f"line {row['line']}: the header's time is {reading.at.header.time - row['asked']} microseconds off"
