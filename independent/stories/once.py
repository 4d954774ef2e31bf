"""Idempotency keys and refunds (I1, I4, I9), and the old nonces that stand for them (M10), by docs/system.md."""

import collections
import itertools

from wire import KEYS

PROBE = 65_535  # the number that is always denied
Subject = tuple[tuple, tuple]  # what a row is filed under within its account, and what a repeat must have too
STRANGER = {"not-authorized", "not-permitted", "wrong-payees"}
UNUSED = "00" * 16  # the gates' key


def number_of(signed: dict) -> int | None:
    nonce = bytes.fromhex(signed.get("nonce", ""))
    return int.from_bytes(nonce[8:10], "little") if nonce.startswith(b"next:") else None


def is_dated_by_an_archive(signed: dict) -> bool:
    nonce = bytes.fromhex(signed.get("nonce", ""))
    return nonce.startswith(b"once:since") and int.from_bytes(nonce[10:14], "little") not in (1, 2**32 - 1)


def is_promise(signed: dict) -> bool:
    """Whether it makes a hold for another key."""
    terms = signed.get("terms")
    return bool(terms and terms["reserve"]) and terms["key"] not in (signed["signer"], KEYS[signed["payer"]].key.hex())


def is_same(signed: dict, first: dict, time: int) -> bool:
    if (subject_of(signed) or (0, 0))[1] != (subject_of(first) or (0, 1))[1]:
        return False
    return not is_promise(signed) or life_of(first, first["time"]) + 60 >= life_of(signed, time)


def life_of(hold: dict, time: int) -> int:
    return min(max(hold["terms"]["until"] - time, 0) // 10**6, 2**32 - 1)


def may_follow(first: dict, later: dict, signed: dict[str, dict]) -> bool:
    """Whether it may be paid under the first's key: it is another signer's, of something else, and owed."""
    terms = signed.get(later.get("under", ""), {}).get("terms")
    is_owed = bool(terms and (terms["reserve"] or terms["payees"])) and not later.get("all") and "fare" not in later
    is_own = bool(terms and terms["reserve"]) and terms["key"] == KEYS[later["payer"]].key.hex()
    return is_owed and not is_own and first["signer"] != later["signer"] and subject_of(first) != subject_of(later)


def subject_of(signed: dict) -> Subject | None:
    """The reference of one of our legs follows from its payee, and is that of no transfer."""
    is_order = signed.get("nonce", "").startswith(b"once:".hex())
    if "action" not in signed:
        return (("transfer", signed["payee"], signed["amount"], signed["reference"]), ()) if is_order else None
    legs = tuple(sorted((payee, amount) for payee, amount in signed.get("legs", ()) if amount))
    if "fare" in signed:
        return ("refund", signed["fare"], (signed.get("key") or signed["nonce"])[-12:]), legs
    if "key" in signed and (it := signed.get("terms")):
        key = it["key"] if is_promise(signed) or not it["reserve"] else None
        terms = key, it["payees"], it["limit"], it["period_s"], it["reserve"]
        return ("key", signed["key"]), terms
    if "key" in signed:
        return ("key", signed["key"]), ("all", signed["legs"][0][0]) if signed["all"] else legs
    if not is_order or not legs:
        return None
    is_of_its_record = signed["close"] or signed["expected"] is not None
    return ("debit", legs, is_of_its_record and signed["under"], signed["expected"]), ()


class Rows:
    """One account's successes. None lapses within a run."""

    def __init__(self) -> None:
        self.firsts: dict[tuple, dict] = {}
        self.beside: dict[tuple, list[dict]] = collections.defaultdict(list)
        self.refunds: dict[str, list[dict]] = collections.defaultdict(list)

    def note(self, paid: dict, time: int) -> None:
        if (subject := subject_of(paid)) and subject[0] in self.firsts:
            self.beside[subject[0]].append(paid)
        elif subject:
            self.firsts[subject[0]] = paid | {"time": time}
        if "fare" in paid:
            self.refunds[paid["fare"]].append(paid)

    def denial(self, signed: dict, is_stranger: bool, is_owed: bool, time: int) -> tuple[str, str | int | None] | None:
        """What comes before every other reason, with the first id or the sum that its receipt must show."""
        subject, number = subject_of(signed), number_of(signed)
        if number == PROBE:
            return "repeated", None
        if not subject:
            return None
        refunds = self.refunds[signed["fare"]] if "fare" in signed else []
        if number is not None:
            why = "forgotten" if number else "repeated" if refunds else None
            return (why, None) if why and not is_stranger else None
        returns = (it for it in refunds if signed["key"] == UNUSED and number_of(it) == 0)
        first = self.firsts.get(subject[0]) or next(returns, None)
        if first and is_owed and "fare" not in signed and not is_same(signed, first, time):
            first = first if first["signer"] == signed["signer"] else None
        own = (it for it in self.beside[subject[0]] if it["signer"] == signed["signer"])
        same = (it for it in self.beside[subject[0]] if subject_of(it) == subject and not is_stranger)
        known = [*own, *same, *([first] if first else [])]
        seen = (it for it in known if not is_stranger or it["signer"] == signed["signer"])
        first = next(itertools.chain((it for it in seen if is_same(signed, it, time)), known), None)
        if first and (not is_stranger or first["signer"] == signed["signer"]):
            first_id = "key" in signed and first["id"] or None
            return ("repeated", first_id) if is_same(signed, first, time) else ("key-reused", None)
        if is_dated_by_an_archive(signed) and not is_stranger:
            return "forgotten", None
        refunded = sum(it["legs"][0][1] for it in refunds)
        if "fare" in signed and not is_stranger and refunded + signed["legs"][0][1] > signed["share"]:
            return "exceeds-fare", refunded
        return None


def check_once(rows: list[dict]) -> dict[str, list]:
    """It goes by the feeds, since a client may never have learned that it was paid."""
    found, paid = collections.defaultdict(list), collections.defaultdict(dict)
    signed = {row["id"]: row for row in rows if row["what"] == "signed"}
    scopes = {id: (row["payer"], subject[0]) for id, row in signed.items() if (subject := subject_of(row))}
    feeds = {row["account"]: row["items"] for row in rows if row["what"] == "whole-feed"}
    refunded: collections.Counter[tuple] = collections.Counter()
    for place, kind, amount, _, id in (item for items in feeds.values() for item in items):
        if kind == "debit" and id in scopes:
            paid[scopes[id]][id] = place[:2]
            if "fare" in signed[id]:
                refunded[signed[id]["payer"], signed[id]["fare"], signed[id]["share"]] += amount
    found["I1 a key or an order is paid twice"] = [
        (scope, ids)
        for scope, ids in paid.items()
        if not all(may_follow(signed[one], signed[later], signed) for one, later in itertools.combinations(ids, 2))
    ]
    found["I4 a fare's refunds pass it"] = [it for it in refunded.items() if it[1] > it[0][2]]
    for row in rows:
        if "settled" in row and (order := scopes.get(row["id"])) and order[1][0] == "transfer" and order[0] in feeds:
            outcome, block = row["settled"][0], [row["generation"], row["settled"][2]]
            if outcome == "repeated" and not any(it <= block for it in paid[order].values()):
                found["M10 an order is said to be paid, and is not"].append(row)
            if outcome == "declined" and any(it < block for it in paid[order].values()):
                found["M10 an order that is paid is declined as if it were not"].append(row)
    return found
