"""Wrong records, each planted in a copy of a storm's good one. The judge must notice each, under the right promise."""

import itertools
from collections.abc import Callable, Iterator
from functools import partial

from control import CONTROL
from judge import violations
from once import UNUSED, subject_of
from replay import legs_of
from scheme import RESERVE, SHOP
from telling import Unfit
from wire import KEYS

RULES = "P100 to P103 an outcome"
Plants = Iterator[tuple[str, str, list[dict]]]  # each one's name, the start of the finding that is due, and the record


def first_of(rows: list[dict], fits: Callable[[dict], object]) -> dict:
    if not (row := next(filter(fits, rows), None)):
        raise Unfit(f"the record has nothing for the plant of line {fits.__code__.co_firstlineno}")
    return row


def with_change(rows: list[dict], row: dict, **fields: object) -> list[dict]:
    return [it | fields if it is row else it for it in rows]


def change_that_was_read(rows: list[dict], change: str, shows: Callable[[dict, str], bool]) -> dict:
    """The last such change before a reading whose record of control `shows` it. A later one could hide any other."""
    signed = {row["id"]: row for row in rows if row["what"] == "signed" and row.get("change") == change}
    done = [row for row in rows if row.get("settled", [None])[0] == "done" and row["id"] in signed]
    read = first_of(
        rows,
        lambda it: any(record["id"] == CONTROL and shows(record, it["account"]) for record in it.get("records", ())),
    )
    block = read["generation"], read["block"][1]
    before = [it for it in done if (it["generation"], it["settled"][2]) <= block]
    before.sort(key=lambda it: (it["generation"], *it["settled"][2:4]), reverse=True)
    return signed[first_of(before, lambda it: signed[it["id"]]["payer"] == read["account"])["id"]]


def plants(rows: list[dict]) -> Plants:
    first, changed = partial(first_of, rows), partial(with_change, rows)
    signed = {row["id"]: row for row in rows if row["what"] == "signed" and "action" in row}
    settled = {row["id"]: row["settled"] for row in rows if "settled" in row and row["id"] in signed}

    def ended(row: dict, outcome: str) -> bool:
        return row["what"] == "signed" and settled.get(row["id"], [None])[0] == outcome

    def answered(row: dict, outcome: str, balance: int | None) -> list[dict]:
        told = {"settled": [outcome, *settled[row["id"]][1:4], balance], "status": 200}
        return [it | told if "settled" in it and it["id"] == row["id"] else it for it in rows]

    def terms(row: dict) -> dict:
        return signed[row["under"]]["terms"] if row["under"] else {}

    fare = first(lambda it: ended(it, "paid") and terms(it).get("reserve") is False and not terms(it)["payees"])
    card = signed[fare["under"]]
    yield "a stranger debits", RULES, changed(fare, signer="00" * 32)
    yield "a debit beyond the limit", RULES, changed(card, terms=terms(fare) | {"limit": 0})
    yield "a debit to other payees", RULES, changed(card, terms=terms(fare) | {"payees": "00" * 32})
    made_at = first(lambda it: "time" in it and it["id"] == card["id"])["time"]
    yield "a lapsed card pays", RULES, changed(card, terms=terms(fare) | {"until": made_at})
    yield "another total was expected", RULES, changed(fare, expected=2**40)
    yield "a debit after its expiry", RULES, changed(fare, expiry=0)
    yield "a card's wrong balance", "P105", answered(fare, "paid", 2**40)
    closing = first(lambda it: ended(it, "done") and it["action"] == "close" and not terms(it)["reserve"])
    yield "a card closes itself", RULES, changed(closing, signer=terms(closing)["key"])
    yield "an owner's close is denied", RULES, answered(closing, "not-authorized", None)
    capture = first(lambda it: ended(it, "paid") and terms(it).get("reserve"))
    yield "a capture is declined", RULES, answered(capture, "declined", None)
    yield "a capture shows the balance", "P105", answered(capture, "paid", 1)
    yield "a hold beyond the balance", RULES, changed(signed[capture["under"]], terms=terms(capture) | {"limit": 2**40})
    split = first(lambda it: ended(it, "paid") and len(legs_of(it)) > 1)
    feed = first_of(rows[::-1], lambda it: it["what"] == "whole-feed" and it["account"] == legs_of(split)[-1][0])
    yield "a leg is lost", "P2, P5", changed(feed, items=[it for it in feed["items"] if it[4] != split["id"]])
    read = first(lambda it: it.get("records"))
    oldest, *others = read["records"]
    yield "a record is lost", "P104 a reading", changed(read, records=others)
    yield "a wrong total", "P104 a reading", changed(read, records=[oldest | {"total": 2**40}, *others])
    yield "what is locked is available", "P104 a reading", changed(read, available=read["balance"])
    made = first(lambda it: it.get("client") and it.get("settled", [0])[0] == "done" and "terms" in signed[it["id"]])
    stale = {"client": made["client"], "account": signed[made["id"]]["payer"], "generation": 0, "records": []}
    stale["block"], after = [made["block"][0], 0, ""], rows.index(made) + 1  # later, it may have no record again
    yield "a stale read", "P104 a read leaves out", [*rows[:after], read | stale, *rows[after:]]
    yield "a second outcome", "P7", [*rows, made | {"settled": ["too-many", *made["settled"][1:]]}]
    yield "done, with 402", "P99 the status", changed(made, status=402)
    archived = first(lambda it: it["what"] == "archived-authorization")
    yield "an archived total is wrong", "P106", changed(archived, total=archived["total"] + 1)

    frozen = change_that_was_read(rows, "frozen", lambda record, _: record["used"] == 1)
    yield "a freeze is not kept", "P10", changed(frozen, to=False)
    yield "a stranger freezes", RULES, changed(frozen, signer="00" * 32)

    named = {row["id"] for row in rows if isinstance(row.get("detail"), str) and "settled" in row}
    again = first(lambda it: ended(it, "repeated") and it["id"] in named and "fare" not in it)
    yield "a new key is denied as repeated", RULES, changed(again, key="ff" * 16)
    yield "a repeat gets another denial", RULES, answered(again, "key-reused", None)
    naming = [it | {"detail": "00" * 32} if "settled" in it and it["id"] == again["id"] else it for it in rows]
    yield "a repeat names another payment", "I1, I4 a denial names", naming
    keyed = first(lambda it: ended(it, "paid") and "key" in it and "fare" not in it and it["payer"][0] == "m")
    plain = first(lambda it: ended(it, "paid") and it["payer"] == keyed["payer"] and not subject_of(it))
    yield "a key is paid twice", "I1 a key", changed(plain, key=keyed["key"], all=False, signer=keyed["signer"])
    by_owners = {"under": None, "key": keyed["key"], "all": False}
    both = [it | by_owners if it["what"] == "signed" and it["id"] in (keyed["id"], plain["id"]) else it for it in rows]
    yield "a key is paid twice by its owner", "I1 a key", both
    back = first(lambda it: ended(it, "paid") and "fare" in it and "key" in it)
    yield "a refund passes its fare", "I4", changed(back, share=back["legs"][0][1] - 1)
    excess = first(lambda it: ended(it, "exceeds-fare"))
    yield "a refund within its fare is denied", RULES, changed(excess, share=2**40)
    fares = {row["id"]: row for row in rows if row["what"] == "signed" and "action" not in row}

    def paid(row: dict) -> dict:
        return fares[row["id"]] if row["what"] == "pay" and row["status"] == 200 else {}

    order = paid(first(lambda it: paid(it) and subject_of(paid(it)) and paid(it)["payer"][0] == "m"))
    other = paid(first(lambda it: paid(it).get("payer") == order["payer"] and it["id"] != order["id"]))
    yield "an order is paid twice", "I1 a key or an order", changed(other, **order | {"id": other["id"]})
    refused = first(lambda it: it["what"] == "pay" and it.get("settled", [None])[0] == "repeated")
    yield "another order is refused", "M10 an order is said", changed(fares[refused["id"]], reference="another")
    declined = {"settled": ["declined", *refused["settled"][1:4], 0], "generation": 2**30}
    yield "a paid order shows as declined", "M10 an order that is paid", changed(refused, **declined)
    yield "a plain fare is refused as a repeat", RULES, changed(fares[refused["id"]], nonce="00" * 16)
    absence = first(lambda it: it["what"] == "absence")
    yield "a paid fare is absent", "M9", changed(absence, id=order["id"], status=200)
    yield "a refused fare is proven paid", "M9 a proof", changed(absence, what="payment", id=refused["id"], status=200)


def plants_of_a_scheme(rows: list[dict]) -> Plants:
    first, changed = partial(first_of, rows), partial(with_change, rows)
    signed = {row["id"]: row for row in rows if row["what"] == "signed"}
    settled = {row["id"]: row["settled"][0] for row in rows if "settled" in row}
    feeds = {row["account"]: row for row in rows if row["what"] == "whole-feed"}

    whole = first(lambda it: it["what"] == "all-events")
    events, other = whole["events"], first(lambda it: it["what"] == "all-events" and it is not whole)
    paid = first_of(events, lambda it: it["outcome"] == "paid" and it["id"] in settled)
    denied = first_of(events, lambda it: it["outcome"] == "key-reused")
    for name, due, wrong in (
        ("an event comes twice", "P139 an event comes", [*events, events[-1]]),
        ("events are out of order", "P139 a shard's", events[::-1]),
        ("a denial has no event", "P139 an event is not as", [it for it in events if it is not denied]),
        ("a denial shows as paid", "P139 the events and", with_change(events, denied, outcome="paid")),
        ("an event has other legs", "P139 an event is not what", with_change(events, paid, legs=[["m0", 2**40]])),
    ):
        yield name, due, changed(whole, events=wrong)
    lost = [it for it in rows if "settled" not in it or it["id"] != denied["id"]]
    yield "the archive lacks a receipt", "P57", lost
    yield "a reader misses an event", "P139, P140", changed(other, events=other["events"][1:])
    yield "the events have a gap", "P65", changed(first(lambda it: it["what"] == "events"), status=409)
    earlier = first(lambda it: it["what"] == "whole-feed" and it["account"] == RESERVE)
    yield "a new index has another feed", "P58, P140", changed(earlier, items=earlier["items"][1:])

    spent = first(lambda it: it["what"] == "spent" and settled.get(it["fare"]) == "paid")
    last = first_of(
        rows[::-1],
        lambda it: (
            it["what"] == "spent"
            and signed[it["fare"]]["payer"] == signed[spent["fare"]]["payer"]
            and signed[it["top_up"]]["expiry"] > signed[spent["fare"]]["expiry"] + 10**7
        ),
    )
    yield "a fare runs before its top-up", "P135 a top-up is reported", changed(spent, top_up=last["top_up"])
    yield "a top-up is reported, and not paid", "P135 a top-up is reported", changed(spent, top_up=denied["id"])
    reused = first(lambda it: it["what"] == "top-up" and it["status"] == 402)
    yield "a denied top-up is done", "P135 a top-up's status", changed(reused, status=200)
    tops = [signed[it[4]] for it in feeds[RESERVE]["items"] if it[1] == "debit"]
    yield "a top-up is paid twice", "I1 a key", changed(tops[0], key=tops[1]["key"])

    ride = first(lambda it: it["what"] == "tap" and it["said"] == "open" and not it["is_killed"])
    unridden = [it for it in rows if it["what"] != "tap" or (it["card"], it["price"]) != (ride["card"], ride["price"])]
    yield "a fare with no ride is kept", "P133 a fare had", unridden
    yield "a gate opens for nothing", "P133 a ride had", [*rows, ride | {"card": 0}]
    refunds = [signed[it[4]] for it in feeds[SHOP]["items"] if it[1] == "debit"]
    unused, by_hand = (
        first_of(refunds, lambda it: it["key"] == UNUSED),
        first_of(refunds, lambda it: it["key"] != UNUSED),
    )
    yield "an unpaid fare is refunded", "P134 a refund", changed(unused, fare="00" * 32)
    yield "a stranger gets a refund", "P134 a refund", changed(unused, legs=[["w0", unused["legs"][0][1]]])
    yield "a fare is returned in part", "P134 a fare", changed(unused, legs=[[unused["legs"][0][0], 1]])
    yield "staff and a gate both refund", "I4", changed(by_hand, fare=unused["fare"], share=unused["share"])
    reported = first(lambda it: it.get("line", "").startswith("refund ") and it["code"] == 0)
    yield "a refund is only reported", "P130", changed(reported, answer={"id": "00" * 32})

    books = first(lambda it: it.get("line", "").startswith("trial-balance"))
    yield "the trial balance is wrong", "P142", changed(books, answer=books["answer"] | {"issued": 0})
    exported = first(lambda it: it["what"] == "exported")
    yield "the record lacks a payment", "P141", changed(exported, balances=exported["balances"] | {"w0": -1})

    poor = first(lambda it: it["what"] == "pay" and it["status"] == 402 and it["settled"][4] is not None)
    blamed = [it | {"names_a_freeze": True} if "settled" in it and it["id"] == poor["id"] else it for it in rows]
    yield "a decline names a freeze that is none", "P137", blamed
    rekeyed = change_that_was_read(rows, "key", lambda record, account: record["card"] != KEYS[account].key.hex())
    yield "a new key is not kept", "P10", changed(rekeyed, to="00" * 32)


def require_that_plants_are_noticed(rows: list[dict]) -> int:
    is_of_a_scheme = any(row["what"] == "all-events" for row in rows)
    planted = itertools.chain(plants(rows), plants_of_a_scheme(rows) if is_of_a_scheme else ())
    noticed = {name: any(it.startswith(due) for it in violations(wrong)) for name, due, wrong in planted}
    if not all(noticed.values()):
        raise Unfit(f"planted, and not noticed: {[name for name in noticed if not noticed[name]]}")
    return len(noticed)
