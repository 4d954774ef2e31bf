"""Wrong records, each planted in a copy of a storm's good one. The judge must notice each, under the right promise."""

from collections.abc import Callable, Iterator

from judge import violations
from once import subject_of
from replay import legs_of
from telling import Unfit

RULES = "P100 to P103 an outcome"


def plants(rows: list[dict]) -> Iterator[tuple[str, str, list[dict]]]:
    """Each one's name, the start of the finding that is due, and the record."""
    signed = {row["id"]: row for row in rows if row["what"] == "signed" and "action" in row}
    settled = {row["id"]: row["settled"] for row in rows if "settled" in row and row["id"] in signed}

    def first(fits: Callable[[dict], object]) -> dict:
        if not (row := next(filter(fits, rows), None)):
            raise Unfit(f"the record has nothing for the plant of line {fits.__code__.co_firstlineno}")
        return row

    def ended(row: dict, outcome: str) -> bool:
        return row["what"] == "signed" and settled.get(row["id"], [None])[0] == outcome

    def changed(row: dict, **fields: object) -> list[dict]:
        return [it | fields if it is row else it for it in rows]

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
    feed = first(lambda it: it["what"] == "whole-feed" and it["account"] == legs_of(split)[-1][0])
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

    frozen = first(lambda it: ended(it, "done") and it.get("change") == "frozen" and it["to"])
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
    yield "a key is paid twice", "I1 a key", changed(plain, key=keyed["key"], all=False)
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


def require_that_plants_are_noticed(rows: list[dict]) -> int:
    noticed = {name: any(it.startswith(due) for it in violations(wrong)) for name, due, wrong in plants(rows)}
    if not all(noticed.values()):
        raise Unfit(f"planted, and not noticed: {[name for name in noticed if not noticed[name]]}")
    return len(noticed)
