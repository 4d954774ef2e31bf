"""Replays each account's operations by the rules of docs/payments.md, and holds receipts and readings to the result."""

import bisect
import collections

from control import CONTROL, OUTLIVED, Records, change, is_stopped, key_of, rights
from once import STRANGER, Rows, subject_of
from wire import KEYS, OPENING

DEPOSIT, LONGEST_HOLD_US = 5, 48 * 3600 * 10**6
KEY_DEPOSIT = "ff" * 32
STATUS = {"paid": 200, "done": 200, "expired": 410}  # any other outcome has 402
Findings = dict[str, list]


def legs_of(signed: dict) -> list[tuple[str, int]]:
    """Whom a transfer or an operation pays, and how much."""
    if "action" not in signed:
        return [(signed["payee"], signed["amount"])]
    return [(payee, amount) for payee, amount in signed.get("legs", ()) if amount]


def locked(records: Records) -> int:
    return sum(DEPOSIT + it["reserve"] * (it["limit"] - it["total"]) for it in records.values())


def charged(records: Records, record: dict, amount: int, time: int) -> Records:
    """The record after it is used, and its holds if it starts a new count, which leaves them out."""
    shift, period = record["period"] >> 48, record["period"]
    if record["period_s"]:
        period, soon = ((shift << 48) + (time // 10**6 + it - 60 * shift) // record["period_s"] for it in (0, 10))
        period = record["period"] if period < record["period"] <= soon else period
    if period == record["period"]:
        return {record["id"]: record | {"used": record["used"] + amount}}
    holds = {id: it | {"period": 0} for id, it in records.items() if it["card"] == record["id"]}
    return holds | {record["id"]: record | {"period": period, "used": amount}}


def is_card(record: dict) -> bool:
    return not record["reserve"] and not record["payees"]


def authorize(records: Records, signed: dict, time: int, available: int) -> tuple[str, Records]:
    card, terms = records.get(signed["under"]), signed["terms"]
    if card and not (is_card(card) and terms["reserve"] and terms["until"] <= time + LONGEST_HOLD_US):
        return "not-permitted", records
    if time > terms["until"] or card and time > card["until"]:
        return "lapsed", records
    changed = charged(records, card, terms["limit"], time) if card else {}
    if any(it["used"] > it["limit"] for it in changed.values()):
        return "over-limit", records
    others = [it for id, it in records.items() if id != CONTROL]
    is_full = len(others) >= 24 or sum(not it["reserve"] or it["period"] != OUTLIVED for it in others) >= 16
    if is_full or card and sum(it["card"] == card["id"] for it in others) >= 8:
        return "too-many", records
    period = 1 if card else signed.get("shift", 0) << 48
    made = terms | {"id": signed["id"], "card": signed["under"], "total": 0, "period": period, "used": 0}
    if terms["key"] == signed["signer"] == rights(records, signed["payer"])[0]:
        made["key"] = KEYS[signed["payer"]].key.hex()
    own = KEYS[signed["payer"]].key.hex()
    long = [it for it in (*others, made) if it["reserve"] and it["key"] != own and it["until"] > time + LONGEST_HOLD_US]
    if made in long and len(long) > 16:
        return "too-many", records
    if DEPOSIT + terms["reserve"] * terms["limit"] > available:
        return "declined", records
    return "done", records | changed | {signed["id"]: made}


def debit(records: Records, signed: dict, time: int, available: int) -> tuple[str, Records]:
    record, amount = records.get(signed["under"]), sum(amount for _, amount in signed["legs"])
    if not record:
        return "paid" if amount <= available else "declined", records
    changed = charged(records, record, amount, time)
    after = changed[record["id"]] | {"total": record["total"] + amount}
    obstacles = {
        "not-permitted": signed["close"] and not record["reserve"],
        "lapsed": time > record["until"] and not record["reserve"],
        "wrong-payees": record["payees"] not in (None, signed["payees"]),
        "unexpected-total": signed["expected"] not in (None, record["total"]),
        "over-limit": after["used"] > record["limit"],
        "declined": amount > available and not record["reserve"],
    }
    if first := next((reason for reason, applies in obstacles.items() if applies), None):
        return first, records
    return "paid", without(records, after) if signed["close"] else records | changed | {record["id"]: after}


def without(records: Records, closed: dict) -> Records:
    """A hold gives its card back what it has not paid, if the card still counts it."""
    rest, card = {id: it for id, it in records.items() if id != closed["id"]}, records.get(closed["card"])
    if card and closed["period"] == 1:
        rest[card["id"]] = card | {"used": card["used"] - closed["limit"] + closed["total"]}
    return rest


def close(records: Records, signed: dict, is_owner: bool, now: int) -> tuple[str, Records]:
    if not (record := records.get(signed["under"])):
        return "not-authorized", records
    is_its_key = signed["signer"] == key_of(record, records, signed["payer"])
    if (is_its_key or record["until"] < now) if record["reserve"] else is_owner:
        return "done", without(records, record)
    return "not-overdue" if is_owner else "not-permitted" if is_its_key else "not-authorized", records


def allowed(records: Records, signed: dict, time: int, balance: int) -> dict[str, Records]:
    """The right outcomes, each with the records after it. Only the close of a hold can have two."""
    available, (key, _, is_frozen) = balance - locked(records), rights(records, signed["payer"])
    if "action" not in signed:
        may_pay = key == KEYS[signed["payer"]].key.hex() and not is_frozen
        outcomes = ["paid" if may_pay and signed["amount"] <= available else "declined", "expired"]
        return dict.fromkeys(outcomes + ["repeated"] * bool(subject_of(signed)), records)  # see `check_once`
    is_owner = signed["signer"] == key
    if time > signed["expiry"]:
        return {"expired": records}
    if signed["action"] == "close":  # no receipt shows the steady clock, which is at most the block's time
        return dict(close(records, signed, is_owner, now) for now in (0, time))
    if signed["action"] == "control":
        outcome, after = change(records, signed)
        return {outcome: after} if locked(after) <= balance else {"declined": records}
    named = records.get(signed["under"])
    if not (named and key_of(named, records, signed["payer"]) == signed["signer"] if signed["under"] else is_owner):
        return {"not-authorized": records}
    outcome, after = (debit if signed["action"] == "debit" else authorize)(records, signed, time, available)
    if outcome in ("paid", "done", "declined") and is_stopped(records, signed):
        return {"frozen" if "key" in signed or "shift" in signed else "declined": records}
    return {outcome: after}


class Books:
    """One account. Its balances come from its feed, and its records from our own rules alone."""

    def __init__(self, name: str, feed: list[list], found: Findings) -> None:
        self.name, self.found = name, found
        self.rows = Rows()
        self.blocks = [tuple(item[0][:2]) for item in feed]
        self.balances = [OPENING[name[0]], *(item[3] for item in feed)]
        self.first_debit = {item[4]: at for at, item in reversed(list(enumerate(feed))) if item[1] == "debit"}
        self.changed_in: list[tuple] = []
        self.states: list[Records] = [{}]
        self.totals: collections.Counter[str] = collections.Counter()

    def records_after(self, block: tuple) -> Records:
        return self.states[bisect.bisect_right(self.changed_in, block)]

    def balances_before(self, id: str, block: tuple) -> list[int]:
        """What moved no money has no place in the feed, so it may have met any balance of its block."""
        if id in self.first_debit:
            return [self.balances[self.first_debit[id]]]
        return self.balances[bisect.bisect_left(self.blocks, block) : bisect.bisect_right(self.blocks, block) + 1]

    def denial(self, signed: dict, time: int, balance: int) -> tuple | None:
        """What comes late still hears that its key was used."""
        if "action" not in signed:
            return None
        records = self.states[-1]
        is_stranger = bool(STRANGER & set(allowed(records, signed | {"expiry": time}, time, balance)))
        named = records.get(signed["under"])
        is_promised = bool(named and not is_card(named) and named["key"] != KEYS[self.name].key.hex())
        is_owed = is_promised and not is_stranger and "legs" in signed and not signed.get("all")
        denial = self.rows.denial(signed, is_stranger, is_owed, time)
        has_used_key = denial and "key" in signed and denial[0] in ("repeated", "key-reused")
        return denial if time <= signed["expiry"] or has_used_key else None

    def allowed(self, signed: dict, time: int, balance: int) -> dict[str, Records]:
        otherwise = allowed(self.states[-1], signed, time, balance)
        return {denial[0]: self.states[-1]} if (denial := self.denial(signed, time, balance)) else otherwise

    def execute(self, signed: dict, row: dict) -> None:
        outcome, _, height, _, shown = row["settled"]
        if signed.get("asks_for_rules") and outcome == "declined":
            return  # `wrong_switches` judges whether its shard could still have the old rules
        block, records = (row["generation"], height), self.states[-1]
        cases = {it: self.allowed(signed, row.get("time", 0), it) for it in self.balances_before(row["id"], block)}
        if not (fitting := [balance for balance, outcomes in cases.items() if outcome in outcomes]):
            due = sorted({it for outcomes in cases.values() for it in outcomes})
            self.found["P100 to P103 an outcome is against the rules"].append([outcome, due, signed, row, records])
            return
        if "action" in signed:
            denial = self.denial(signed, row.get("time", 0), fitting[0])
            if row["detail"] != (denial and denial[1]):
                self.found["I1, I4 a denial names another payment or sum"].append([denial, signed, row])
            is_owner = signed["signer"] == rights(records, self.name)[0]
            may_show = outcome in ("paid", "declined") and (is_owner or is_card(records[signed["under"]]))
            may_show = may_show and not is_stopped(records, signed)
            spent = sum(amount for payee, amount in legs_of(signed) if payee != self.name) * (outcome == "paid")
            if shown not in ([balance - spent for balance in fitting] if may_show else [None]):
                self.found["P105 a receipt shows the wrong balance"].append([fitting, signed, row])
            self.totals[signed["under"]] += sum(amount for _, amount in legs_of(signed)) * (outcome == "paid")
            if outcome in ("paid", "done"):
                self.rows.note(signed, row.get("time", 0))
            self.changed_in.append(block)
            self.states.append(cases[fitting[0]][outcome])
        elif shown is not None and rights(records, self.name)[0] != KEYS[self.name].key.hex():
            self.found["C3 a replaced key is shown the balance"].append([signed, row])
        elif outcome == "declined" and rights(records, self.name)[0] == KEYS[self.name].key.hex():
            if row.get("names_a_freeze", False) != rights(records, self.name)[2]:
                self.found["P137 a decline is wrong about a freeze"].append([signed, row])

    def check_locks(self) -> None:
        for block, balance in dict(zip(self.blocks, self.balances[1:], strict=True)).items():
            if balance < locked(self.records_after(block)):
                self.found["P102 more is locked than the balance"].append([self.name, block, balance])

    def check_reading(self, row: dict) -> None:
        due = self.records_after((row["generation"], row["block"][1]))
        deposit = {it["id"]: it for it in row["records"] if it["id"] == KEY_DEPOSIT}  # `many-keys` checks its size
        shown = [it for it in row["records"] if it["id"] not in deposit]
        if shown != list(due.values()) or row["available"] != row["balance"] - locked(due | deposit):
            self.found["P104 a reading has the wrong records"].append([row, due])

    def check_archived(self, row: dict) -> None:
        if (row["open"], row["total"]) != (row["id"] in self.states[-1], self.totals[row["id"]]):
            self.found["P106 the archive has an authorization wrong"].append([row, self.totals[row["id"]]])


def replay(rows: list[dict]) -> Findings:
    found: Findings = collections.defaultdict(list)
    sent = {row["id"]: row for row in rows if row["what"] == "signed"}
    books = {row["account"]: Books(row["account"], row["items"], found) for row in rows if row["what"] == "whole-feed"}
    receipts = {row["id"]: row for row in rows if "settled" in row and row["id"] in sent}
    receipts |= {row["id"]: row for row in rows if "settled" in row and "time" in row}
    for row in sorted(receipts.values(), key=lambda row: (row["generation"], *row["settled"][2:4])):
        if (signed := sent[row["id"]])["payer"] in books:
            books[signed["payer"]].execute(signed, row)
    for account in books.values():
        account.check_locks()

    seen: dict[tuple, tuple] = collections.defaultdict(tuple)
    for row in rows:
        if row["what"] == "operate":
            if row["status"] not in ([STATUS.get(row["settled"][0], 402)] if "settled" in row else [504, None]):
                found["P99 the status is not the outcome"].append(row)
            if "settled" in row:
                party = row["client"], sent[row["id"]]["payer"]
                seen[party] = max(seen[party], (row["generation"], row["settled"][2]))
        elif row["what"] == "read" and "records" in row and row["account"] in books:
            books[row["account"]].check_reading(row)
            block, least = (row["generation"], row["block"][1]), seen[row["client"], row["account"]]
            records_after = books[row["account"]].records_after
            if row["client"] and block < least and records_after(block) != records_after(least):
                found["P104 a read leaves out an operation that its client has seen"].append(row)
        elif row["what"] == "archived-authorization" and row["account"] in books:
            books[row["account"]].check_archived(row)
    return found
