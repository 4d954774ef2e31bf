"""Clients that send idempotency keys and refunds (I1, I4), and the nonces of older tills and commands (M10)."""

import base64
import os
import random
import struct

from harness import Network
from holders import OWNERS, SIGNERS, Action, Holder, debit, listed, optional, text
from once import PROBE, UNUSED
from wire import KEYS, Account

KEYS_AN_ACCOUNT, FARES = 400, 150  # so that every row is free (I3)
NEVER_FORGOTTEN = 0xFFFFFF


def once_only() -> bytes:
    return b"once:" + os.urandom(11)


def dated(second: int) -> bytes:
    """1 asks for as much of the past as keys are kept. An older command that cannot read the archive sends 0."""
    return b"once:since" + struct.pack("<I", second) + os.urandom(2)


def serial(number: int) -> bytes:
    return b"next:" + NEVER_FORGOTTEN.to_bytes(3, "little") + struct.pack("<H", number) + os.urandom(6)


def order_nonce() -> bytes:
    return random.choice((once_only(), once_only(), dated(1), dated(0)))


def key_of(number: int) -> str:
    return f"{number:032x}"


def keyed(action: Action, key: str, days: int = 400, is_all: bool = False) -> Action:
    """Of a debit or an authorization."""
    (kind, *body), idempotency = action[0], bytes.fromhex(key) + struct.pack("<HB", days, 0)
    head = b"\3" + idempotency + bytes([is_all]) if kind == 1 else b"\4" + idempotency
    return head + bytes(body), action[1] | {"key": key, "all": is_all}


def paying_back(fare: dict, amount: int, under: str | None) -> Action:
    """A plain debit, as an older till sends it."""
    leg = KEYS[fare["payer"]].key + struct.pack("<Q", amount) + text(fare["id"])
    encoded = b"\1" + optional(under and bytes.fromhex(under)) + b"\0\0" + listed([leg])
    return encoded, debit(under, [(fare["payer"], amount)])[1] | {"fare": fare["id"], "share": fare["amount"]}


def refund(fare: dict, amount: int, under: str | None, key: str) -> Action:
    """Of a transfer."""
    (encoded, noted), body = paying_back(fare, amount, under), base64.b64decode(fare["bytes"])[:-64]
    return b"\5" + bytes.fromhex(key) + b"\0\0" + body + encoded[1:], noted | {"key": key}


class Office:
    """What all keyers know: what each has signed, and the fares that they refund."""

    def __init__(self) -> None:
        self.earlier: list[tuple[str, Account, Action, bool]] = []
        self.fares: list[dict] = []


class Keyer(Holder):
    """It signs under a key what a holder would. As often it signs anew what another has, or refunds a fare."""

    def __init__(self, network: Network, name: str, office: Office) -> None:
        super().__init__(network, name)
        self.office = office

    def sign_operation(self, account: str, signer: Account, action: Action, lasts: float = 110) -> dict:
        rng, earlier, nonce = self.rng, self.office.earlier, None
        if rng.random() < 0.3 and (drawn := self.draw_refund(account, signer, action[1]["under"])):
            account, signer, action, nonce = drawn
        elif earlier and rng.random() < 0.5:
            account, signer, action, is_order = rng.choice(earlier[-rng.choice((1, 3, 10, len(earlier))) :])
            nonce, it = order_nonce() if is_order else None, action[1]
            if "legs" in it and not is_order and rng.random() < 0.4:
                legs = [(payee, amount + (rng.random() < 0.2)) for payee, amount in it["legs"]]
                rng.shuffle(legs)
                signer, action = KEYS[account], keyed(debit(None, legs), it["key"], 7, it["all"])
        elif action[1]["action"] != "close":
            legs = action[1].get("legs", ())
            if is_order := bool(legs) and rng.random() < 0.1 and len(earlier) < 2000:
                nonce = order_nonce()
            else:
                key, is_all = key_of(rng.randrange(KEYS_AN_ACCOUNT)), len(legs) == 1 and rng.random() < 0.2
                action = keyed(action, key, rng.choice((1, 400)), is_all)
            earlier.append((account, signer, action, is_order))
        return super().sign_operation(account, signer, action, lasts, nonce)

    def draw_refund(
        self, account: str, signer: Account, under: str | None
    ) -> tuple[str, Account, Action, bytes | None] | None:
        """The ledger does not ask whether the fare was paid."""
        rng, fares = self.rng, self.office.fares
        if len(fares) < FARES and (not fares or rng.random() < 0.1):
            fares += [it for it in list(self.network.sent.values())[-30:] if it["payee"] in OWNERS][-1:]
        if not fares:
            return None
        fare = rng.choice(fares[-rng.choice((1, 3, FARES)) :])
        if fare["payee"] != account or signer.key.hex() not in SIGNERS:
            signer, under = KEYS[fare["payee"]], None
        number = rng.randrange(4)
        amount = -(-fare["amount"] // (1, 2, 2, 3)[number])
        if rng.random() < 0.25:
            return fare["payee"], signer, paying_back(fare, amount, under), serial(rng.choice((0, 0, 0, 1, PROBE)))
        key = key_of(number) if number else UNUSED
        return fare["payee"], signer, refund(fare, amount + (rng.random() < 0.1), under, key), None
