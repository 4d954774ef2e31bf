"""Paying and reading. The Rust client signs, sends and verifies."""

import json
import time
from base64 import b64decode
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime, timedelta
from functools import partial
from os import PathLike

from ._native import Batch, Key, Link, Signed, is_refund, may_open_for
from .archive import Archive
from .errors import Error
from .failures import Failures
from .gateway import Gateway
from .payment import DOUBTS, Payment, settled
from .proofs import Balance, Leg, Receipt, balance_of, proof_in, receipt_of, time_of

# A shard that should have forgotten a payment is still asked, since this clock may be ahead.
FORGOTTEN_PATIENCE = timedelta(seconds=2)
# An issuer makes too many top-ups to keep their keys for long.
TOP_UP_KEY_DAYS = 7
UNPROVEN = "the gateway says that it never ran, and nothing proves that"


@dataclass(frozen=True)
class Authority:
    """A card, a mandate or a hold, with its key. Its id is that of the operation that made it.

    Without an id, it is the account's controller, or its owner after a change of key.
    """

    account: str
    id: str | None
    key: Key


def keyed(key: str | None, days: int | None) -> tuple[str, int | None] | None:
    if key is None and days is not None:
        raise Error("malformed", "`key_days` needs an `idempotency_key`")
    return None if key is None else (key, days)


class Client:
    """`folder` has genesis.json and access.key. History needs a `gateway` with an archive. Threads may share one."""

    def __init__(
        self,
        folder: str | PathLike[str],
        *,
        gateway: str | None = None,
        token: str | None = None,
        timeout: float = 10,
    ) -> None:
        if not 0 <= timeout <= 86_400:
            raise Error("malformed", "a timeout is in seconds, from 0 to 86400")
        self._link, self._patience = Link(folder), timedelta(seconds=timeout)
        self._gateway = None if gateway is None else Gateway(gateway, token, self._link, timeout)
        self._has_token = bool(token)

    @property
    def archive(self) -> Archive:
        return Archive(self._require_gateway(), self._link, self._patience.total_seconds())

    def read_token(self) -> str:
        """All that this client has seen final. Give it to another's `observe`.

        What lists have added to it is first held against the shards, so that a gateway's lie is not handed on.
        What cannot be checked now is marked as a gateway's word.
        """
        return self._link.checked_read_token()

    def observe(self, read_token: str) -> None:
        """Later answers include all that this token has seen."""
        self._link.observe(read_token.strip())

    def demo_key(self, name: str) -> Key:
        """Such as `w0` or `m0`, on a demo network only."""
        return self._link.demo_key(name)

    def sign(
        self,
        payer: Key | Authority,
        to: str,
        amount: int,
        reference: str = "",
        *,
        idempotency_key: str | None = None,
        key_days: int | None = None,
    ) -> Signed:
        """A payment that lasts 30 s. Nothing is sent: without a key, store its `bytes()` before you pay it.

        The account has one success for each `idempotency_key`, for 400 days or `key_days`, so it is safe to sign anew.
        """
        leg = Leg(to, amount, reference)
        if keyed(idempotency_key, key_days):
            return self.sign_debit(payer, [leg], idempotency_key=idempotency_key, key_days=key_days)
        if not isinstance(payer, Key):
            raise TypeError("a transfer takes the account's own Key; an Authority signs with sign_debit")
        return self._sign(payer, transfer=leg)

    def sign_authorization(
        self,
        by: Key | Authority,
        key: str,
        limit: int,
        *,
        payees: Sequence[str] | None = None,
        hold: bool = False,
        period_s: int = 0,
        shift_minutes: int = 0,
        until: datetime | None = None,
        reference: str = "",
        idempotency_key: str | None = None,
        key_days: int | None = None,
    ) -> Signed:
        """A card for the key with this address; with `payees`, a mandate; with `hold`, a hold.

        Its periods begin `shift_minutes` later than by UTC: 480 for a day at UTC-8.
        """
        if hold and until is None:
            raise Error("malformed", "a hold needs `until`, or only its key could ever release the money")
        if payees is not None and not payees:
            raise Error("malformed", "a mandate needs a payee. For a card, which may pay anyone, leave `payees` out")
        micros = until and round(until.timestamp() * 1e6)
        terms = {"key": key, "limit": limit, "payees": payees or (), "period_s": period_s, "reference": reference}
        more = {"reserve": hold, "until": micros, "keyed": keyed(idempotency_key, key_days)}
        return self._sign(by, authorize=terms | more | {"shift_minutes": shift_minutes})

    def sign_debit(
        self,
        by: Key | Authority,
        legs: Sequence[Leg],
        *,
        expected: int | None = None,
        close: bool = False,
        cash_out: bool = False,
        idempotency_key: str | None = None,
        key_days: int | None = None,
    ) -> Signed:
        """All of its 1 to 8 legs are paid, or none. With `close`, it captures a hold.

        With `cash_out`, its one leg is all that you found available, so under the same key any amount is a repeat.
        """
        if cash_out and idempotency_key is None:
            raise Error("malformed", "a cash-out needs an `idempotency_key`")
        terms = {"legs": legs, "expected": expected, "close": close, "all": cash_out}
        return self._sign(by, debit=terms | {"keyed": keyed(idempotency_key, key_days)})

    def sign_refund(self, by: Key | Authority, fare: str | Receipt, amount: int, *, idempotency_key: str) -> Signed:
        """`fare` is an id, for the archive to look up, or what `pay` or `verify` gave. It raises unless that was paid.

        The ledger pays each of a fare's keys once, and keeps its refunds within what it paid this account.
        A gate's fare is signed for only once it can open the gate no more, up to 35 s after its tap.
        """
        receipt = self.look_up(fare) if isinstance(fare, str) else fare
        if receipt is None:
            raise Error("not-found", f"the archive has no fare {fare}")
        merchant = by.account.lower() if isinstance(by, Authority) else by.address
        if receipt.outcome != "paid" or all(leg.payee != merchant for leg in receipt.legs):
            raise Error("invalid", f"the fare {receipt.id} paid nothing to {merchant}")
        proof = proof_in(receipt.file)
        time.sleep(may_open_for(proof).total_seconds())
        has_past = self._link.began_before_keys()
        try:
            self._require_no_plain_refund(merchant, receipt)
        except Error as error:
            # With no archive to ask, a network that has always counted refunds goes by its own count.
            if has_past or error.code not in ("no-archive", "forbidden" if self._has_token else "unauthorized"):
                raise
        if has_past:
            self._require_no_return(merchant, receipt)
        return self._sign(by, refund={"proof": list(proof), "amount": amount, "key": idempotency_key})

    def _require_no_plain_refund(self, merchant: str, fare: Receipt) -> None:
        """The ledger does not count a plain payment with the fare's id as its reference."""
        self._require_gateway()
        self._link.catch_up(merchant, self._patience)
        page = self.archive.search(merchant, fare.id, outgoing=True, accept_gaps=True)
        may_lack = page.next or (page.whole_since and page.whole_since > fare.time)
        receipts = (self.look_up(it.id) for it in page.items if it.outcome == "paid" and it.payee == fare.account)
        if may_lack or not all(it and is_refund(proof_in(it.file)) for it in receipts):
            raise Error("gap", DOUBTS["forgotten"])

    def _require_no_return(self, merchant: str, fare: Receipt) -> None:
        # The search then reaches every credit that the rider's balance shows.
        with suppress(Error):
            self._link.balance(fare.account, self._patience / 2)
        # The till of an older gate could be any account. A token for one account shows only the merchant's.
        unused = f"unused/{fare.id[:32]}"
        try:
            returns = self.archive.search(fare.account, unused, accept_gaps=True)
        except Error as error:
            if error.code != "forbidden":
                raise
            returns = self.archive.search(merchant, unused, outgoing=True, accept_gaps=True)
        if returns.next or any(it.outcome == "paid" for it in returns.items):
            raise Error("gap", DOUBTS["forgotten"])

    def sign_close(self, by: Key | Authority, authorization: str) -> Signed:
        return self._sign(by, close=authorization)

    def sign_set_key(self, by: Key | Authority, key: str, *, keep: bool = False, reference: str = "") -> Signed:
        """By the account's controller, or its owner if it has none. It closes all cards and mandates, unless `keep`."""
        return self._sign(by, control=({"key": (key, keep)}, reference))

    def sign_set_controller(self, by: Key | Authority, controller: str | None, *, reference: str = "") -> Signed:
        """From then on only the controller changes the account's control, and it can take the account over."""
        return self._sign(by, control=({"controller": controller}, reference))

    def sign_freeze(self, by: Authority, *, frozen: bool = True, reference: str = "") -> Signed:
        return self._sign(by, control=({"frozen": frozen}, reference))

    def sign_set_mandate_key(self, by: Key | Authority, mandate: str, key: str, *, reference: str = "") -> Signed:
        return self._sign(by, control=({"mandate_key": (mandate, key)}, reference))

    def pay(self, signed: Signed) -> Payment:
        """Sends a transfer or an operation. However often it is sent, it runs at most once.

        If a signal interrupts it, the outcome is unknown: pay the same `signed` again.
        """
        return self._pay(signed, is_top_up=False)

    def top_up(
        self,
        by: Key | Authority,
        to: str,
        amount: int,
        reference: str = "",
        *,
        idempotency_key: str,
        key_days: int = TOP_UP_KEY_DAYS,
    ) -> Payment:
        """It is `paid` or `repeated` only once the rider's shard shows the credit. Until then, call it again."""
        signed = self.sign(by, to, amount, reference, idempotency_key=idempotency_key, key_days=key_days)
        return self._pay(signed, is_top_up=True)

    def refund(self, by: Key | Authority, fare: str | Receipt, amount: int, *, idempotency_key: str) -> Payment:
        """Pays what `sign_refund` makes."""
        return self.pay(self.sign_refund(by, fare, amount, idempotency_key=idempotency_key))

    def _pay(self, signed: Signed, *, is_top_up: bool) -> Payment:
        sending = Batch()
        self._start(sending, 0, signed, is_top_up)
        return self._payment(signed, sending.next_ended()[1], is_top_up=is_top_up)

    def pay_all(
        self,
        batch: Iterable[Signed],
        ended: Callable[[Payment], object],
        *,
        concurrency: int = 256,
        top_ups: bool = False,
    ) -> None:
        """Tells `ended` of each outcome. It takes the next only when there is room, so a generator signs just in time.

        If `batch`, `ended` or a signal's handler raises, as at Ctrl-C, it takes no more, tells once of each that it has
        sent, and then raises the first error. With `top_ups`, each needs an idempotency key, and ends as `top_up` does.
        """
        if concurrency < 1:
            raise Error("malformed", "concurrency is at least 1")
        sending, waiting = Batch(), enumerate(batch)
        under_way: dict[int, Signed] = {}

        def send(tag: int, signed: Signed) -> None:
            self._start(sending, tag, signed, top_ups)
            under_way[tag] = signed

        def tell_one() -> None:
            tag, text = sending.next_ended()
            payment = self._payment(under_way.pop(tag), text, is_top_up=top_ups)
            # A second Ctrl-C ends a callback that hangs.
            failures.call(lambda: ended(payment), may_interrupt=failures.was_signalled)

        with Failures() as failures:
            while failures.first is None and (taken := failures.call(lambda: next(waiting, None), may_interrupt=True)):
                failures.call(partial(send, *taken))
                if len(under_way) >= concurrency:
                    failures.call(tell_one)
            for _ in range(len(under_way)):
                failures.call(tell_one)

    def balance(self, account: str) -> Balance:
        """Proven, recent, and including all that the read token has seen."""
        return balance_of(self._link.balance(account, self._patience))

    def verify(self, file: str | bytes) -> Receipt:
        """A receipt's file from anywhere, or its bare bytes. See for yourself what it proves."""
        return self._verify(file.encode() if isinstance(file, str) else file, is_from_archive=False)

    def _verify(self, data: bytes, *, is_from_archive: bool) -> Receipt:
        text = self._link.verify(data, self._later_committees, self._prove_block, is_from_archive, self._patience)
        return receipt_of(text)

    def look_up(self, id: str) -> Receipt | None:
        """The verified receipt of a transfer or an operation of any age. None is only the gateway's word."""
        return self._look_up(id)

    def _look_up(self, id: str, **hints: str) -> Receipt | None:
        for path in ("transfers", "operations"):
            try:
                with self._require_gateway().get(path, id, **hints) as answer:
                    shown = json.load(answer)["receipt"]
                    data = b64decode(shown.get("bytes", "") if path == "transfers" else shown)
                break
            except Error as error:
                if error.code == "not-found":
                    return None
                if (path, error.code) != ("transfers", "malformed"):
                    raise
        if not data:
            raise Error("forbidden", "a receipt of rules 4 shows its payer's balance, so it takes the payer's history")
        receipt = self._verify(data, is_from_archive=True)
        if receipt.id != id.lower():
            raise Error("bad-answer", "the gateway's receipt is of something else")
        return receipt

    def _sign(self, by: Key | Authority, **intent: object) -> Signed:
        key, under = (by.key, (by.account, by.id)) if isinstance(by, Authority) else (by, None)
        return self._link.sign(key, json.dumps([intent, under]))

    def _start(self, sending: Batch, tag: int, signed: Signed, is_top_up: bool) -> None:
        if is_top_up and not signed._has_key():
            raise Error("malformed", "a top-up needs an `idempotency_key`")
        is_for_the_archive = self._gateway is not None and signed._is_past_grace()
        patience = min(self._patience, FORGOTTEN_PATIENCE) if is_for_the_archive else self._patience
        sending.start(self._link, tag, signed, is_top_up, patience)

    def _payment(self, signed: Signed, text: str, *, is_top_up: bool = False) -> Payment:
        ended = json.loads(text)
        match ended.get("code"):
            case None:
                return settled(signed, receipt_of(text))
            case "invalid":
                return Payment(signed, "invalid", **ended)
            case "never-executed":
                return Payment(signed, "never-executed", **ended)
            case "unauthorized":
                return Payment(signed, "refused", **ended)
            # An archive's receipt would not show that it has landed.
            case _ if is_top_up:
                pass
            case code if code == "past-grace" or (code != "other-network" and signed._is_past_grace()):
                network, expiry = signed._validity()
                # A receipt of rules 4 is only for whoever has the signed fare.
                hints = {"expiry": time_of(expiry).isoformat(), "signature": bytes(signed)[-64:].hex()}
                try:
                    if receipt := self._look_up(signed.id, network=network, **hints):
                        return settled(signed, receipt)
                    ended = {"code": "not-found", "detail": UNPROVEN}
                except Error as error:
                    ended["detail"] += f" ({error})"
        return Payment(signed, "unknown", **ended)

    def _later_committees(self, shard: str, after: int) -> list[bytes]:
        try:
            with self._require_gateway().get("shards", shard, "committees", after=after) as answer:
                return [b64decode(it["bytes"]) for it in json.load(answer)["introductions"]]
        except Error as error:
            raise Error("stale", f"its keys are not known here, and no archive shows them ({error})") from error

    def _prove_block(self, shard: str, height: int, until: int) -> bytes:
        try:
            with self._require_gateway().get("shards", shard, "history-proof", height=height, until=until) as answer:
                return b64decode(json.load(answer)["bytes"])
        except Error as error:
            raise Error("retired-keys", f"its keys have left, and no archive shows its block ({error})") from error

    def _require_gateway(self) -> Gateway:
        if self._gateway is None:
            raise Error("no-archive", "this needs an archive: give the client a `gateway` that has one")
        return self._gateway
