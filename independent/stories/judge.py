"""The close of a run, and the check of its record."""

import bisect
import collections
import concurrent.futures
import json
import random
import re
import time

from once import check_once
from replay import STATUS, legs_of, replay
from riders import Client
from scheme import check_scheme
from telling import Unfit, wait_for
from wire import ACCOUNTS, FINAL, OPENING


def violations(rows):
    """By promise. It goes by the record alone, which must end with every account's feed and closing balance."""
    found, of = collections.defaultdict(list), collections.defaultdict(list)
    for row in rows:
        of[row["what"]].append(row)
    sent = {row["id"]: row for row in of["signed"]}
    feeds = {row["account"]: row["items"] for row in of["whole-feed"]}
    settled, first_seen, entries, blocks = {}, {}, {}, {}

    for row in sorted((row for row in rows if "block" in row), key=lambda row: row["at"]):
        if blocks.setdefault(tuple(row["block"][:2]), row["block"][2]) != row["block"][2]:
            found["P3 two blocks at one height"].append(row)
        if (row["kind"], row["signatures"]) not in ((1, 7), (3, 5), (3, 6), (3, 7)):
            found["P1 not a final certificate"].append(row)
        if "settled" in row:
            first_seen.setdefault(row["id"], row["at"])
            if row["of"] != row["id"] or settled.setdefault(row["id"], row["settled"]) != row["settled"]:
                found["P7 two outcomes"].append(row)
            if entries.setdefault(tuple(row["settled"][1:4]), row["id"]) != row["id"]:
                found["P3 two transfers at one position"].append(row)
            if row["what"] == "pay" and row["status"] != STATUS.get(row["settled"][0], 402):
                found["P19 the status is not the outcome"].append(row)
    for row in of["pay"]:
        if row["status"] not in (*FINAL, 504, None):
            found["P19 a good transfer is turned away"].append(row)

    # Where each paid transfer stands in each account's feed.
    places, moved = collections.defaultdict(dict), collections.defaultdict(list)
    for account, items in feeds.items():
        balance = OPENING[account[0]]
        for at, (place, kind, amount, after, id) in enumerate(items):
            balance += amount if kind == "credit" else -amount
            if balance != after or at and place <= items[at - 1][0]:
                found["P58 a feed does not add up"].append([account, items[at]])
                balance = after
            places[account][id] = at + 1
            moved[id].append((kind, account, amount))
            if kind == "debit" and id in settled and settled[id][2] != place[1]:
                found["P2 a transfer has changed its place"].append([account, items[at], settled[id]])
            if "action" in sent.get(id, ()):
                continue  # `replay` checks the balance in an operation's receipt
            is_to_itself = id in sent and sent[id]["payee"] == account
            if kind == "debit" and id in settled and settled[id][4] != after + amount * is_to_itself:
                found["P17, P93 a receipt's balance is not the feed's"].append([account, items[at], settled[id]])
    if len(feeds) < len(ACCOUNTS):
        found["P64 the archive does not catch up"].append(f"{len(feeds)} of {len(ACCOUNTS)} feeds")
    else:
        for id in {*moved, *(id for id, it in settled.items() if it[0] == "paid")}:
            fare = sent.get(id)
            due = fare and sorted(
                half for to, units in legs_of(fare) for half in (("credit", to, units), ("debit", fare["payer"], units))
            )
            if sorted(moved[id]) != due or settled.get(id, ["paid"])[0] != "paid":
                found["P2, P5 not debited and credited exactly once"].append([id, settled.get(id), moved[id]])
    for row in of["whole-feed"]:
        if row["items"] != feeds[row["account"]]:
            found["P58, P140 a feed has changed"].append(row["account"])
    for row in of["live-feed"]:
        if row["account"] in feeds and row["items"] != feeds[row["account"]][: len(row["items"])]:
            found["P58 a live feed differs"].append(row["account"])
    closed = [row for row in of["statement"] if row["status"] == 200 and row["lines"][-1][0] == "closing"]
    for row in (row for row in of["statement"] if row["status"] == 200 and row["account"] in feeds):
        listed = [[kind, after, id] for _, kind, _, after, id in feeds[row["account"]]]
        start = len(closed[0]["lines"]) - 2 if closed and row["day"] else 0
        has_begun = not row["day"] or closed and row["asked"] > closed[0]["at"]
        if has_begun and row["lines"][1:-1] != listed[start : start + len(row["lines"]) - 2]:
            found["P60 a statement is not the feed's"].append(row["at"])
        if row["lines"][-1][0] == "closing" and row["lines"] != closed[0]["lines"]:
            found["P60 a closed day has changed"].append(row["at"])
    for row in of["lookup"]:
        ran = row["id"] in settled or row["id"] in moved
        if row["status"] == 404 and (ran if row["for_good"] else first_seen.get(row["id"], 2**63) < row["asked"]):
            found["P61, P62 not found, but final"].append(row)
        if row["status"] == 409:
            found["P65 a gap in an archive that has a key"].append(row)
    for row in of["absence"]:
        if row["status"] == 200 and (row["id"] in settled or row["id"] in moved):
            found["M9 an absence of a transfer that ran"].append(row)
    for row in of["payment"]:
        if row["status"] == 200 and sent[row["id"]]["payer"] in feeds and not moved.get(row["id"]):
            found["M9 a proof of a payment that was not made"].append(row)

    # Each client's answers, in its own order. `least` is how far into an account's feed it has seen.
    least, positions = collections.defaultdict(int), {name: [item[0][:2] for item in it] for name, it in feeds.items()}
    for row in rows:
        client, account = row.get("client"), row.get("account")
        if client and row.get("settled", [None])[0] == "paid":
            for party in sent[row["id"]]["payer"], *dict(legs_of(sent[row["id"]])):
                least[client, party] = max(least[client, party], places[party].get(row["id"], 0))
        elif row["what"] == "read" and row["status"] == 200 and account in feeds:
            depth = bisect.bisect_right(positions[account], [row["generation"], row["block"][1]])
            if row["balance"] != (feeds[account][depth - 1][3] if depth else OPENING[account[0]]):
                found["P31 a balance that the account did not have"].append(row)
            if client and depth < least[client, account]:
                found["P6 a read leaves out what its client has seen"].append(row)
            for item in feeds[account][least[client, account] : depth] if client else ():
                fare = sent.get(item[4])
                payees = dict(legs_of(fare)) if fare and item[1] == "debit" else [account]
                for party in (fare["payer"], *payees) if fare else ():
                    least[client, party] = max(least[client, party], places[party].get(item[4], 0))
        elif row["what"] == "history" and row["status"] == 200 and account in feeds:
            newest = [item[0] for item in feeds[account][: least[client, account]][-1:]]
            if [item[0] for item in row["items"][:1]] < newest:
                found["P59 history leaves out what its client has seen"].append(row)

    found.update(replay(rows) | check_once(rows) | check_scheme(of, sent, settled, feeds))
    found["P99 a receipt or a reading does not verify"] = of["unverified"]
    for row in of["closing"]:
        if None in row["balances"].values():
            found["P8 an account cannot be read once all faults have ended"].append(row["at"])
        elif sum(row["balances"].values()) != sum(OPENING[name[0]] for name in ACCOUNTS):
            found["P4 the balances do not add up to the supply"].append(sum(row["balances"].values()))
        for name, balance in row["balances"].items():
            if name in feeds and balance not in (None, feeds[name][-1][3] if feeds[name] else OPENING[name[0]]):
                found["P4 a closing balance is not the feed's"].append([name, balance])
    found["P4 the audit does not balance"] = [
        row for row in of["command"] if row["line"][:5] == "audit" and row["code"] == 7
    ]
    found["P79 a shard that is rolled back answers"] = of["answered-rolled-back"]
    found["P8 a process ended by itself"] = of["exit"] + of["panic"]
    found["P8, P9 not whole again once all faults have ended"] = of["not-whole"]
    return {promise: cases for promise, cases in found.items() if cases}


def close(network, patience=150, holders=None):
    """Once the faults have ended: everything must come back, and every account is read."""
    network.end_load()

    def is_at_rest():
        status = network.status()
        governance = status.get("governance")
        return governance and not governance["orders"] and all(shard["ready"] == 7 for shard in status["shards"])

    network.run("admin pause --timeout 60")
    if not wait_for(is_at_rest, patience):
        network.note("not-whole", status=network.status())
    clerk, answered = Client(network, None), {row["id"] for row in network.rows if "settled" in row}
    fares = list(network.sent.values())
    for fare in [fare for fare in fares if fare["id"] not in answered][-300:] + fares[-300:]:
        if fare["expiry"] / 1e6 + 50 > time.time():
            clerk.send(fare, 1000)
    if holders:
        holders.resend()
    wait_for(lambda: (audit := network.run("audit"))[0] == 0 and audit[1]["in_flight"] == 0, 60)
    time.sleep(2)
    deadline = time.time() + 60
    read = {
        name: wait_for(lambda: (row := clerk.read(name))["status"] == 200 and row, deadline - time.time())
        for name in ACCOUNTS
    }
    network.note("closing", balances={name: row["balance"] if row else None for name, row in read.items()})
    if wait_for(lambda: clerk.look_up("0" * 64, wait_ms=15_000)["status"] == 404, 90):
        for name in ACCOUNTS:
            clerk.follow(name, False)

        def look_up(fare):
            for_good = fare["expiry"] / 1e6 + 70 < time.time()
            Client(network, None).look_up(fare["id"], for_good, 0 if for_good else 15_000)

        with concurrent.futures.ThreadPoolExecutor(100) as pool:
            list(pool.map(look_up, random.sample(fares, min(len(fares), 600))))
        if holders:
            holders.close()
    for process in network.processes():
        if process.child and process.child.poll() not in (None, 0):
            process.kill()
        for line in re.findall(r".*panicked.*\n.*", process.said()):
            network.note("panic", name=process.name, said=line)
    if failed := [row for row in network.rows if row["what"] == "script-failed"]:
        raise Unfit(f"the script itself failed: {failed[0]}")
    return violations(network.rows)


def verdict(network, found):
    requests = collections.Counter(row["what"] for row in network.rows if "path" in row)
    paid = {row["id"] for row in network.rows if row.get("settled", [None])[0] == "paid"}
    faults = collections.Counter(row["kind"] for row in network.rows if row["what"] == "fault")
    done = sum(row["what"] == "command" and row["line"][:5] == "admin" and row["code"] == 0 for row in network.rows)
    counts = (
        f"{len(network.processes())} processes, {sum(requests.values())} requests {dict(requests)}, {len(paid)} paid"
    )
    closed = sum(row.get("lines", [[0]])[-1][0] == "closing" for row in network.rows)
    counts += (
        f", {closed} closed statements" * bool(closed)
        + f", {done} commands done, {sum(faults.values())} faults {dict(faults)}"
    )
    broken = "".join(
        f"{promise}: {len(cases)}, such as {json.dumps(cases[0])[:300]}; " for promise, cases in found.items()
    )
    return not found, broken + counts
