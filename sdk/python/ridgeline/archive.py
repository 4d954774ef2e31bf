"""The questions of docs/history.md. Their answers are the gateway's word: `Client.look_up` proves any of them."""

import json
import time
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import UTC, date, datetime, timedelta
from typing import Any, Generic, Literal, TypeVar

from ._native import Link
from .errors import Error
from .gateway import Gateway

T = TypeVar("T")
# A gateway that is stopping answers a poll at once.
IDLE_PAUSE_S = 0.1
UNCHECKED = (
    "the gateway could not check its ends against proven balances, so it may lack movements;"
    " ask again, or pass accept_unchecked=True"
)


@dataclass(frozen=True)
class ArchivedTransfer:
    id: str
    leg: int | None
    outcome: Literal["paid", "declined", "expired"]
    payer: str
    payee: str
    amount: int
    reference: str
    time: datetime


@dataclass(frozen=True)
class Movement:
    cursor: str
    time: datetime
    kind: Literal["debit", "credit"]
    amount: int
    balance: int
    transfer: ArchivedTransfer | None


@dataclass(frozen=True)
class Page(Generic[T]):
    items: list[T]
    next: str | None
    as_of: datetime
    whole_since: datetime | None
    behind: bool
    unchecked: bool


@dataclass(frozen=True)
class ArchivedLeg:
    payee: str
    amount: int
    reference: str


@dataclass(frozen=True)
class ArchivedOperation:
    id: str
    account: str
    action: str
    outcome: Literal["paid", "done", "declined", "denied", "expired"]
    denial: str | None
    authorization: str | None
    legs: list[ArchivedLeg]
    time: datetime


@dataclass(frozen=True)
class Event:
    """It has a transfer or an operation, whatever its outcome was."""

    shard: int
    height: int
    transfer: ArchivedTransfer | None
    operation: ArchivedOperation | None


@dataclass(frozen=True)
class StatementLine:
    time: datetime
    kind: Literal["opening", "debit", "credit", "closing", "so far"]
    debit: int | None
    credit: int | None
    balance: int | None
    counterparty: str | None
    reference: str | None
    transfer: str | None
    paid_at: datetime | None
    unchecked: bool
    # When a recovered network opened, if the days began before that. They then lack the earlier network's movements.
    whole_since: datetime | None = None


def moment(microseconds: int) -> datetime:
    return datetime.fromtimestamp(0, UTC) + timedelta(microseconds=microseconds)


def time_in(cursor: str) -> int:
    """In microseconds since 1970."""
    return int(cursor.split("-")[0])


def expect(kind: type[T], value: object) -> T:
    if not isinstance(value, kind):
        raise TypeError(f"{type(value).__name__} in place of {kind.__name__}")
    return value


def record(kind: type[T], sent: dict[str, Any]) -> T:
    """It raises for a value of the wrong type, so call it while the answer is open."""

    def typed(name: str, value: Any) -> Any:
        if value is None or name == "items":
            return value
        if name in ("shard", "height", "leg", "amount", "balance", "debit", "credit"):
            return int(value)
        if name in ("time", "as_of", "whole_since", "paid_at"):
            if (at := datetime.fromisoformat(value)).tzinfo is None:
                raise ValueError(f"{value} has no zone")
            return at
        if name == "legs":
            return [record(ArchivedLeg, leg) for leg in expect(list, value)]
        if name == "operation":
            return record(ArchivedOperation, value)
        if name == "transfer" and kind is not StatementLine:
            return record(ArchivedTransfer, value)
        return expect(bool, value) if name in ("behind", "unchecked") else expect(str, value)

    return kind(**{name: typed(name, sent.get(name)) for name in kind.__annotations__})


class Archive:
    """Each answer includes all that the client's read token has seen, and is added to that."""

    def __init__(self, gateway: Gateway, link: Link, timeout: float = 0) -> None:
        self._gateway, self._link, self._timeout = gateway, link, timeout

    def history(
        self,
        account: str,
        *,
        cursor: str | None = None,
        start: datetime | None = None,
        limit: int = 100,
        accept_gaps: bool = False,
        accept_unchecked: bool = False,
    ) -> Page[Movement]:
        """Debits and credits, newest first. A page's `next` is the next cursor."""
        deadline = time.monotonic() + self._timeout
        while True:
            page = self._page(Movement, account, "history", start, cursor=cursor, limit=limit)
            if accept_unchecked or not page.unchecked:
                return page if accept_gaps else self._without_gap(page)
            # A gateway waits only briefly for that check.
            if time.monotonic() >= deadline:
                raise Error("behind", UNCHECKED)
            time.sleep(IDLE_PAUSE_S)

    def feed(
        self, account: str, *, cursor: str | None = None, start: datetime | None = None, accept_gaps: bool = False
    ) -> Iterator[Movement]:
        """Each debit and credit once, oldest first, without end. Store each one's `cursor` as you handle it.

        It raises `gap` if the archive may lack some of them. Ask another then, or go on without those: `accept_gaps`.
        It raises `behind` if the archive has no more, and is not up to date. Ask another, or go on later.
        """
        while True:
            page = self._page(Movement, account, "feed", start, cursor=cursor, limit=1000)
            # The cursor of a feed that has given nothing yet has the time 0, which stands for the opening.
            micros = time_in(cursor) if cursor else 0
            since = start if start and not cursor else moment(micros or self._link.opened_at())
            if page.whole_since and since.astimezone(UTC) < page.whole_since and not accept_gaps:
                raise Error("gap", f"this archive may lack movements before {page.whole_since}; ask another")
            if page.behind and not page.items:
                raise Error("behind", f"this archive has nothing after {page.as_of}; ask another, or go on later")
            yield from page.items
            cursor = page.next or cursor
            if not page.items:
                time.sleep(IDLE_PAUSE_S)

    def events(self, *, cursor: str | None = None, accept_gaps: bool = False) -> Iterator[tuple[list[Event], str]]:
        """Every account's transfers and operations once, in batches, without end. Store the cursor of each batch.

        The cursor `now` leaves out the past. It takes the scope `history:all`, and raises as `feed` does.
        """
        while True:
            with self._gateway.get("events", cursor=cursor, accept_gaps=json.dumps(accept_gaps)) as answer:
                page = json.load(answer)
                self._link.hear(page["read_token"])
                events = [record(Event, item) for item in expect(list, page["items"])]
                cursor, is_idle = expect(str, page["next"]), not events and not page["more"]
                if is_idle and page["behind"]:
                    raise Error("behind", f"this archive has nothing after {page['as_of']}; go on later")
            if events:
                yield events, cursor
            elif is_idle:
                time.sleep(IDLE_PAUSE_S)

    def search(
        self,
        account: str,
        reference: str,
        *,
        outgoing: bool = False,
        cursor: str | None = None,
        accept_gaps: bool = False,
    ) -> Page[ArchivedTransfer]:
        """What was sent to the account with a reference, or by it. Anyone can use any: check outcome and amount."""
        query = {"reference": reference, "outgoing": json.dumps(outgoing), "cursor": cursor}
        page = self._page(ArchivedTransfer, account, "transfers", None, **query)
        return page if accept_gaps else self._without_gap(page)

    def statement(
        self,
        account: str,
        day: date,
        *,
        last_day: date | None = None,
        zone: str = "UTC",
        day_starts: str = "00:00",
        accept_unchecked: bool = False,
    ) -> Iterator[StatementLine]:
        """The lines, as they arrive. It is whole and checked once the loop ends without an error.

        With `accept_unchecked`, it is no error that the gateway could not hold the ends against proven balances.
        """
        query = {"last_day": last_day, "zone": zone, "day_starts": day_starts, "format": "jsonl"}
        line = None
        with self._gateway.get("accounts", account, "statements", str(day), **query) as answer:
            self._link.hear(answer.headers["Read-Token"])
            caveats = {
                "unchecked": answer.headers["Unchecked"] != "false",
                "whole_since": answer.headers["Whole-Since"],
            }
            for text in answer:
                if not text.endswith(b"\n"):
                    line = None
                    break
                yield (line := record(StatementLine, json.loads(text) | caveats))
        if line is None or line.kind not in ("closing", "so far"):
            raise Error("unreachable", "the statement broke off before its last line; ask again")
        if line.unchecked and not accept_unchecked:
            raise Error("behind", UNCHECKED)

    def _without_gap(self, page: Page[T]) -> Page[T]:
        reach = time_in(page.next) if page.next else self._link.opened_at()
        if page.whole_since and moment(reach) < page.whole_since:
            advice = "ask another, or pass accept_gaps=True"
            raise Error("gap", f"this archive may lack movements before {page.whole_since}; {advice}")
        return page

    def _page(self, kind: type[T], account: str, path: str, start: datetime | None, /, **query: object) -> Page[T]:
        query["from"] = start and start.astimezone(UTC).isoformat()
        with self._gateway.get("accounts", account, path, **query) as answer:
            page = json.load(answer)
            self._link.hear(page["read_token"])
            if page.get("next"):
                moment(time_in(page["next"]))
            return record(Page, page | {"items": [record(kind, item) for item in expect(list, page["items"])]})
