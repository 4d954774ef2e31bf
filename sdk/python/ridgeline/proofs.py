"""What the Rust verifier has proven, in Python's types."""

import json
from base64 import b64decode
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from typing import Any, Literal, NamedTuple

from . import _native

Final = Literal["paid", "done", "declined", "denied", "expired"]


def time_of(micros: int) -> datetime:
    return datetime.fromtimestamp(0, UTC) + timedelta(microseconds=min(micros, 253_402_300_799_000_000))  # year 9999


class Leg(NamedTuple):
    payee: str
    amount: int
    reference: str = ""


@dataclass(frozen=True)
class Receipt:
    """Its legs moved money only if the outcome is `paid`. `file` is the text that `ridgeline verify` reads."""

    id: str
    outcome: Final
    # A decline has one too, unless too little was available.
    denial: str | None
    account: str
    legs: list[Leg]
    time: datetime
    file: str = field(repr=False)
    # With the denial `repeated`: the id of what succeeded under this key, unless that was before rules 8.
    first: str | None = None
    # With `exceeds-fare`: the sum of the fare's refunds so far.
    refunded: int | None = None


def proof_in(file: str) -> bytes:
    return b64decode(json.loads(file)["proof"])


def receipt_of(file: str) -> Receipt:
    it = json.loads(file)["summary"]
    legs = [Leg(leg["payee"], leg["amount"], leg["reference"]) for leg in it.get("legs", [it])]
    account = it.get("payer") or it["account"]
    denial, first, refunded = _native.denial_in(proof_in(file)) if it["outcome"] != "paid" else (None, None, None)
    return Receipt(it["id"], it["outcome"], denial, account, legs, time_of(it["time"]), file, first, refunded)


@dataclass(frozen=True)
class Authorization:
    id: str
    kind: Literal["card", "mandate", "hold", "key-deposit"]
    key: str
    limit: int
    period_s: int
    until: datetime | None
    total: int


@dataclass(frozen=True)
class Control:
    """Who signs for an account, and who may freeze it. Keys are written as addresses."""

    key: str
    controller: str | None
    frozen: bool


@dataclass(frozen=True)
class Balance:
    account: str
    balance: int
    available: int
    authorizations: list[Authorization]
    control: Control


def balance_of(text: str) -> Balance:
    def record(until: int | None, **rest: Any) -> Authorization:
        return Authorization(until=None if until is None else time_of(until), **rest)

    it = json.loads(text)
    records = [record(**each) for each in it["authorizations"]]
    return Balance(it["account"], it["balance"], it["available"], records, Control(**it["control"]))


class Verifier:
    """Checks canonical bytes offline. It believes keys that have retired, and readings of any age."""

    def __init__(self, genesis: bytes) -> None:
        self._verifier = _native.Verifier(genesis)

    def admit(self, introduction: bytes) -> None:
        self._verifier.admit(introduction)

    def receipt(self, data: bytes) -> Receipt:
        return receipt_of(self._verifier.receipt(data))

    def balance(self, reading: bytes, attestation: bytes | None = None) -> Balance | None:
        """None for a true reading that shows no account."""
        text = self._verifier.balance(reading, attestation)
        return None if text is None else balance_of(text)
