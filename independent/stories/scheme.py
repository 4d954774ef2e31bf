"""Holds a record to docs/history.md, gates.md and reserves.md, and to the top-ups of paying-once.md."""

import collections
from collections.abc import Iterator

from once import UNUSED
from replay import Findings, legs_of
from wire import ACCOUNTS, OPENING

RESERVE, SHOP = "w118", "w119"
Kinds = dict[str, list[dict]]  # the record's rows, by `what`
Cases = Iterator[tuple[str, object]]


def by_shard(events: list[dict]) -> dict[int, list[dict]]:
    shards = collections.defaultdict(list)
    for event in events:
        shards[event["shard"]].append(event)
    return shards


def of_events(of: Kinds, sent: dict, settled: dict, feeds: dict) -> Cases:
    first, *others = of["all-events"]
    events = {it["id"]: it for it in first["events"]}
    if len(events) < len(first["events"]):
        yield "P139 an event comes twice", len(first["events"]) - len(events)
    for row in others:
        if by_shard(row["events"]) != by_shard(first["events"]):
            yield "P139, P140 two readers have other events", [row["source"], len(row["events"]), len(events)]
    for shard in by_shard(first["events"]).values():
        places = [settled[it["id"]][2:4] for it in shard if it["id"] in settled]
        if places != sorted(places):
            yield "P139 a shard's events are out of order", shard[0]["shard"]
    for id, (outcome, shard, height, *_) in settled.items():
        outcome = "declined" if outcome == "repeated" and "action" not in sent[id] else outcome
        if [events.get(id, {}).get(it) for it in ("outcome", "shard", "height")] != [outcome, shard, height]:
            yield "P139 an event is not as its receipt", [id, settled[id], events.get(id)]
    debited = {item[4] for items in feeds.values() for item in items if item[1] == "debit"}
    for id in debited ^ {id for id, it in events.items() if it["outcome"] == "paid"}:
        yield "P139 the events and the feeds differ", [id, events.get(id)]
    for id, it in events.items():
        signed = sent.get(id)
        if not signed or [it["payer"], *map(tuple, it["legs"])] != [signed["payer"], *legs_of(signed)]:
            yield "P139 an event is not what was signed", [it, signed]
        elif "bytes" in signed and id not in settled:
            yield "P57 an event has no receipt", it
    yield from (("P65 a gap in the events", row) for row in of["events"] if row["status"] == 409)


def of_top_ups(of: Kinds, sent: dict, settled: dict, feeds: dict) -> Cases:
    """A card carries no token. What it signs after a top-up was reported must run after that credit."""
    places = {(name, item[4]): at for name, items in feeds.items() for at, item in enumerate(items)}
    for row in of["top-up"]:
        outcome = row.get("settled", [None])[0]
        if row["status"] not in (504, None) and (row["status"] == 200) != (outcome in ("paid", "repeated")):
            yield "P135 a top-up's status is not its outcome", row
    for row in of["spent"]:
        rider = sent[row["fare"]]["payer"]
        credit, debit = places.get((rider, row["top_up"])), places.get((rider, row["fare"]))
        is_declined = settled.get(row["fare"], [None])[0] == "declined"
        if credit is None or is_declined or debit is not None and debit < credit:
            yield "P135 a top-up is reported before it can be spent", row


def of_gates(of: Kinds, sent: dict, settled: dict, feeds: dict) -> Cases:
    """Each gate has a price of its own. Staff refund only a part, so a fare that is refunded whole had no ride."""
    fares = {item[4]: sent[item[4]] for item in feeds[SHOP] if item[1] == "credit" and item[4] in sent}
    refunds = {item[4]: sent[item[4]] for item in feeds[SHOP] if item[1] == "debit" and item[4] in sent}
    left = {id: fare["amount"] for id, fare in fares.items()}
    for refund in refunds.values():
        payee, amount = refund["legs"][0]
        if fares.get(refund["fare"], {}).get("payer") == payee:
            left[refund["fare"]] -= amount
        else:
            yield "P134 a refund is of no paid fare, or to another account", refund
    yield from (
        ("P134 a fare is half returned", it) for it in refunds.values() if it["key"] == UNUSED and left.get(it["fare"])
    )
    for row in of["command"]:
        if row["line"].startswith("refund ") and row["code"] == 0 and row["answer"]["id"] not in refunds:
            yield "P130 a refund is reported, and not made", row
    rides, gifts, last = collections.Counter(), collections.Counter(), {}
    for row in of["tap"]:
        if row["said"] == "open":
            last[row["gate"]] = f"w{row['card']}", row["price"]
            rides[last[row["gate"]]] += 1
        if row["is_killed"]:
            gifts[last.pop(row["gate"], None)] += 1
        elif row["said"] != "open":
            last.pop(row["gate"], None)
    kept = collections.Counter((fare["payer"], fare["amount"]) for id, fare in fares.items() if left[id])
    for card in {*rides, *kept}:
        if kept[card] > rides[card]:
            yield "P133 a fare had no ride, and is not refunded", [card, kept[card], rides[card]]
        if kept[card] < rides[card] - gifts[card]:
            yield "P133 a ride had no fare", [card, kept[card], rides[card], gifts[card]]
    yield from (("P133 a gate never settles a fare", row) for row in of["unsettled"])


def of_books(of: Kinds, sent: dict, settled: dict, feeds: dict) -> Cases:
    closing, supply = of["closing"][-1]["balances"], sum(OPENING[it[0]] for it in ACCOUNTS)
    issued, redeemed = (sum(it[2] for it in feeds[RESERVE] if it[1] == kind) for kind in ("debit", "credit"))
    due = dict(issued=issued, redeemed=redeemed, in_transit=0, in_reserve=closing[RESERVE], supply=supply)
    due |= dict(outstanding=supply - (closing[RESERVE] or 0), outstanding_before=supply - OPENING["w"])
    for row in of["command"]:
        if row["line"].startswith("trial-balance") and (row["code"] or row["answer"] | due != row["answer"]):
            yield "P142 the trial balance is wrong", [row, due]
    for row in of["exported"]:
        if row["balances"] != closing:
            yield "P141 an export of the record has other balances", row


def check_scheme(of: Kinds, sent: dict, settled: dict, feeds: dict) -> Findings:
    found: Findings = collections.defaultdict(list)
    if of["all-events"] and len(feeds) == len(ACCOUNTS):
        for check in of_events, of_top_ups, of_gates, of_books:
            for promise, case in check(of, sent, settled, feeds):
                found[promise].append(case)
    found["P64 the events do not catch up"] = of["events-behind"]
    return found
