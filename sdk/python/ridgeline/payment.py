"""What a client learns of a transfer or an operation that it has sent."""

from dataclasses import dataclass
from typing import Literal

from ._native import Signed
from .errors import Error
from .proofs import Final, Receipt

# These denials say that the ledger cannot tell whether the same was paid before.
DOUBTS = {
    "gap": "an upgrade or a recovery may have left out its key; the owner must run `ridgeline reconcile`. "
    "Under a hold or a mandate, go by your own books, and send what is unpaid with no key",
    "forgotten": "this fare may have been paid back by a plain payment, which only `ridgeline refund` counts",
}
DECLINED_WITH_KEY = "too little is available; a new idempotency key may need up to 5 units more, as its deposit"


@dataclass(frozen=True)
class Payment:
    """After `unknown` or `refused`, pay the same `signed` again. Sign anew only under the same idempotency key."""

    signed: Signed
    outcome: Final | Literal["repeated", "invalid", "never-executed", "refused", "unknown"]
    receipt: Receipt | None = None
    code: str | None = None
    detail: str | None = None

    @property
    def first(self) -> str | None:
        """Of a repeat: the id of the payment that succeeded under its key, unless that was before rules 8."""
        return self.receipt.first if self.receipt else None

    def __bool__(self) -> bool:
        """Whether it was paid or done, now or before. Where nobody knows, there is no answer, and it raises."""
        if self.outcome in ("refused", "unknown"):
            raise Error(self.code or "other", f"it may have been paid, so pay the same bytes again: {self.detail}")
        return self.code is None


def settled(signed: Signed, receipt: Receipt) -> Payment:
    if receipt.denial == "repeated":
        return Payment(signed, "repeated", receipt)
    if receipt.denial in DOUBTS:
        return Payment(signed, "unknown", receipt, "gap", DOUBTS[receipt.denial])
    if receipt.outcome == "declined" and not receipt.denial and signed._has_key():
        return Payment(signed, "declined", receipt, "declined", DECLINED_WITH_KEY)
    code = None if receipt.outcome in ("paid", "done") else receipt.outcome
    return Payment(signed, receipt.outcome, receipt, code, receipt.denial)
