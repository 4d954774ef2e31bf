"""Pays and reads on a Ridgeline network, and verifies every receipt and balance."""

from ._native import Key, Signed
from .archive import Archive, ArchivedLeg, ArchivedOperation, ArchivedTransfer, Event, Movement, Page, StatementLine
from .client import Authority, Client
from .errors import Error
from .payment import Payment
from .proofs import Authorization, Balance, Control, Leg, Receipt, Verifier

__all__ = [
    "Archive", "ArchivedLeg", "ArchivedOperation", "ArchivedTransfer", "Authority", "Authorization", "Balance",
    "Client", "Control", "Error", "Event", "Key", "Leg", "Movement", "Page", "Payment", "Receipt", "Signed",
    "StatementLine", "Verifier",
]
