"""What runs once (M10), by docs/system.md and docs/formats.md. The record must fill no bucket's memory."""

import collections

PROBE = 65_535  # the number that is always denied
Series = tuple | None


def series_of(signed: dict) -> tuple[Series, int]:
    """Within its account, and its number there. An order is a series of one."""
    nonce, action = bytes.fromhex(signed.get("nonce", "")), signed.get("action")
    if nonce.startswith(b"once:") and action is None:
        return ("transfer", signed["payee"], signed["amount"], signed["reference"]), 0
    if nonce.startswith(b"once:") and action == "debit":
        terms = (signed[it] for it in ("signer", "under", "expected", "close"))
        return ("debit", *terms, *map(tuple, signed["legs"])), 0
    if not nonce.startswith(b"next:") or action not in ("debit", "authorize"):
        return None, 0
    # Our authorizations have no reference, and that of a leg follows from its payee.
    number = int.from_bytes(nonce[8:10], "little")
    if action == "authorize":
        return ("authorize",), number
    return ("payees", signed["payees"]) if signed["expected"] is None else ("expected", signed["under"]), number


def check_orders(rows: list[dict]) -> dict[str, list]:
    """Of transfers. It goes by the feeds, since a client may never have learned that its order was paid."""
    found, paid = collections.defaultdict(list), collections.defaultdict(list)
    signed = (row for row in rows if row["what"] == "signed" and "action" not in row)
    orders = {row["id"]: (row["payer"], series) for row in signed if (series := series_of(row)[0])}
    feeds = {row["account"]: row["items"] for row in rows if row["what"] == "whole-feed"}
    forgotten = {orders[row["id"]] for row in rows if row["what"] == "crowded-out"}
    for place, kind, _, _, id in (item for items in feeds.values() for item in items):
        if kind == "debit" and id in orders:
            paid[orders[id]].append(place[:2])
    found["M10 an order is paid twice"] = [it for it in paid.items() if len(it[1]) > 1 + (it[0] in forgotten)]
    for row in rows:
        if "settled" in row and (order := orders.get(row["id"])) and order[0] in feeds:
            outcome, block = row["settled"][0], [row["generation"], row["settled"][2]]
            if outcome == "repeated" and not any(it <= block for it in paid[order]):
                found["M10 an order is said to be paid, and is not"].append(row)
            if outcome == "declined" and any(it < block for it in paid[order]):
                found["M10 an order that is paid is declined as if it were not"].append(row)
    return found
