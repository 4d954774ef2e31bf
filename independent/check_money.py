"""The replay of the money, from receipts alone; and every account's history, held to the same receipts."""

import csv
from bisect import bisect_left
from collections import Counter, defaultdict

from dating import Dating
from facts import microseconds, movement
from formats import DECLINED, PAID, address
from verifier import balance_in

DAY = 86400 * 10**6


def place_of(settlement):
    """In its payer's history, through all the owners of its bucket."""
    return settlement.generation, settlement.height, settlement.index


def balances_of(facts, account):
    """The balance after none, one, two... of its movements, by our own arithmetic."""
    balances = [facts.openings[account]]
    for moved in facts.feeds[account]:
        balances.append(balances[-1] + (moved.amount if moved.kind == "credit" else -moved.amount))
    return balances


def closing_balances(facts):
    if not facts.rows["end"]:
        return
    replay, at_rest = dict(facts.openings), facts.time_of("at-rest")
    for receipt in facts.paid():
        replay[receipt.transfer.payer] -= receipt.transfer.amount
        replay[receipt.transfer.payee] += receipt.transfer.amount
    proven = {reading.account.account: balance_in(reading) for row, reading in facts.readings if row["asked"] > at_rest}
    for account, balance in replay.items():
        if proven.get(account) != balance:
            yield f"{address(account)} closes with {proven.get(account)}, and the receipts add up to {balance}"
    if sum(proven.values()) != sum(opening["total"] for opening in facts.genesis["openings"]):
        yield f"the closing balances add up to {sum(proven.values())}, which is not the supply"


def exactly_once(facts):
    """A feed has one debit and one credit for each paid receipt, and nothing else; and its balances add up."""
    if not facts.rows["end"]:
        return
    expected = Counter()
    for transfer, *_ in facts.paid():
        expected[transfer.payer, transfer.id, "debit", transfer.amount] += 1
        expected[transfer.payee, transfer.id, "credit", transfer.amount] += 1
    found = Counter((account, *moved[:3]) for account, feed in facts.feeds.items() for moved in feed)
    for entry in (expected - found) + (found - expected):
        account, transfer, kind, _ = entry
        yield f"{address(account)} has {found[entry]} {kind}s of {transfer.hex()}, and should have {expected[entry]}"
    for account in facts.openings:
        for moved, balance in zip(facts.feeds[account], balances_of(facts, account)[1:]):
            if moved.balance != balance or balance < 0:
                yield f"{address(account)} shows {moved.balance} after {moved.id.hex()}, and should show {balance}"
                break


def payer_balances(facts):
    """In the order of its receipts, each shows the payer's true balance, and a decline is for want of money."""
    by_payer = defaultdict(list)
    for seen in facts.settled().values():
        by_payer[seen.proof.transfer.payer].append(seen)
        if seen.proof.settlement.outcome == DECLINED and seen.proof.settlement.balance >= seen.proof.transfer.amount:
            yield f"line {seen.row['line']}: declined, though the payer had enough"
    for account, receipts in by_payer.items() if facts.rows["end"] else ():
        feed, balances, done = facts.feeds[account], balances_of(facts, account), 0
        for row, (transfer, settlement, *_) in sorted(receipts, key=lambda seen: place_of(seen.proof.settlement)):
            debit = next((i for i in range(done, len(feed)) if feed[i].kind == "debit"), len(feed))
            if settlement.outcome == PAID:
                done = debit + (2 if transfer.payee == account else 1)
                true = done <= len(feed) and feed[debit].id == transfer.id and balances[done] == settlement.balance
            else:  # only credits came since the last receipt, so these balances ascend
                done = bisect_left(balances, settlement.balance, done, debit)
                true = balances[done] == settlement.balance
            if not true:
                yield f"line {row['line']}: this receipt's place or balance does not fit the history of {address(account)}"
                break


def live_feed(facts):
    """Whoever followed a feed through the faults, from gateway to gateway, saw what the closing feed has."""
    pages = [row for row in facts.rows["live-feed"] if row["status"] == 200]
    if pages and facts.rows["end"]:
        seen = [movement(item) for row in pages for item in row["answer"]["items"]]
        if seen != facts.feeds[bytes.fromhex(pages[0]["account"])][: len(seen)]:
            yield "the feed that was followed live is not the beginning of the closing feed"


def statements(facts):
    dating = Dating(facts)
    for row in facts.rows["statement"]:
        account, midnight = bytes.fromhex(row["account"]), microseconds(row["day"] + "T00:00:00Z")
        lines = list(csv.DictReader(row["answer"].get("csv", "").splitlines()))
        told = [
            (line["transfer"], line["kind"], line["debit"] or line["credit"], line["balance"]) for line in lines[1:-1]
        ]
        today = facts.feeds[account][bisect_left(dating.bounds(account)[1], midnight) :]
        true = [(moved.id.hex(), moved.kind, str(moved.amount), str(moved.balance)) for moved in today]
        if not lines or told != true or lines[-1]["balance"] != str(balances_of(facts, account)[-1]):
            yield f"line {row['line']}: the statement of {address(account)} is not its history"
        elif row["at"] < midnight + DAY and lines[-1]["kind"] != "so far":
            yield f"line {row['line']}: the statement of a day that is not over ends with {lines[-1]['kind']}"
