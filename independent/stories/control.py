"""An account's key and its controller, by docs/keys-and-control.md. They are one record, which comes first."""

from wire import KEYS

CONTROL = "fe" * 32
OUTLIVED, REKEYED = 2, "fd" * 32  # a hold's period after a new key, and the card of a mandate that has had another
Records = dict[str, dict]  # the open authorizations by id, oldest first


def rights(records: Records, account: str) -> tuple[str, str | None, bool]:
    """Its present key, its controller, and whether it is frozen."""
    record = records.get(CONTROL, {"card": KEYS[account].key.hex(), "payees": None, "used": 0})
    return record["card"], record["payees"], record["used"] == 1


def key_of(record: dict, records: Records, account: str) -> str:
    return rights(records, account)[0] if record["key"] == KEYS[account].key.hex() else record["key"]


def change(records: Records, signed: dict) -> tuple[str, Records]:
    """Whether the account has the deposit is for the caller to see."""
    account, what, to = signed["payer"], signed["change"], signed["to"]
    key, controller, is_frozen = rights(records, account)
    others = {id: it for id, it in records.items() if id != CONTROL}
    if signed["signer"] != (controller or key):
        return "not-controller" if signed["signer"] == key else "not-authorized", records
    if what == "frozen" and not controller or what == "controller" and is_frozen and not to:
        return "not-controller", records
    if what == "key":
        key, others = to, {id: it for id, it in others.items() if it["reserve"] or signed["keeps"]}
        others = others if signed["keeps"] else {id: it | {"period": OUTLIVED} for id, it in others.items()}
    elif what == "controller":
        controller = to
    elif what == "frozen":
        is_frozen = to
    elif (mandate := others.get(signed["mandate"])) and mandate["payees"] and not mandate["reserve"]:
        card = REKEYED if mandate["total"] and mandate["key"] != to else mandate["card"]
        others[mandate["id"]] = mandate | {"key": to, "card": card}
    else:
        return "not-authorized", records
    if key == KEYS[account].key.hex() and not controller:
        return "done", others
    record = dict(id=CONTROL, key="00" * 32, limit=0, period_s=0, until=2**64 - 1, reserve=True, total=0, period=0)
    return "done", {CONTROL: record | {"card": key, "payees": controller, "used": int(is_frozen)}} | others


def is_stopped(records: Records, signed: dict) -> bool:
    """Whether a freeze stands in the way of a debit or an authorization."""
    named = records.get(signed["under"])
    is_promised = named and named["reserve"] and named["key"] != KEYS[signed["payer"]].key.hex()
    return rights(records, signed["payer"])[2] and not is_promised
