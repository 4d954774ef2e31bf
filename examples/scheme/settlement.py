"""Pays each operator what it has ever earned, less what it has had. So late taps and refunds net off."""

import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta

from books import Ride, Stray
from office import LONGEST_RIDE, RIDE_KEY_DAYS, Office, Refused, denial_of, id_of, is_name
from ridgeline import Error, Payment
from ridgeline.archive import ArchivedTransfer, Movement, Page

MORE_THAN_ANY_BALANCE = 2**64 - 1


def shares(rides: list[Ride]) -> Counter[str]:
    """A rider's payments in a day are divided by the full fares of that day's rides, so all operators bear the cap."""
    days: dict[tuple[str, str], list[Ride]] = defaultdict(list)
    for ride in rides:
        if ride.fare:
            days[ride.rider, ride.day].append(ride)
    earned: Counter[str] = Counter()
    for day in days.values():
        paid, fares = sum(it.charge or 0 for it in day if it.payment), sum(it.fare or 0 for it in day)
        for ride in day:
            share = paid * (ride.fare or 0) // fares
            earned[ride.operator] += share
            paid, fares = paid - share, fares - (ride.fare or 0)
    return earned


def history(office: Office, until: datetime) -> list[Movement]:
    """Of the clearing account, on the archive's word. That may have deleted what an earlier run has read."""
    archive, account = office.client.archive, office.clearing.address

    def page_at(cursor: str | None) -> Page[Movement]:
        try:
            return archive.history(account, cursor=cursor, limit=1000)
        except Error as error:
            if error.code != "gap":
                raise
            page = archive.history(account, cursor=cursor, limit=1000, accept_gaps=True)
            if page.whole_since and page.whole_since.timestamp() > office.books.history_read_until():
                raise
            return page

    while (page := page_at(None)).as_of < until:
        if page.behind:
            raise Error("behind", f"the archive has nothing after {page.as_of}")
        time.sleep(0.1)
    lines = list(page.items)
    while page.next is not None:
        lines += (page := page_at(page.next)).items
    return lines


def proven(office: Office, listed: ArchivedTransfer) -> tuple[int, datetime]:
    """What it has paid, and when, by its receipt."""
    receipt = office.client.look_up(listed.id)
    if not (receipt and receipt.outcome == "paid" and receipt.account == listed.payer):
        raise Error("bad-answer", f"the archive lists the payment {listed.id}, and does not prove it")
    amounts = [it.amount for it in receipt.legs if (it.payee, it.reference) == (listed.payee, listed.reference)]
    if not amounts:
        raise Error("bad-answer", f"the payment {listed.id} is not what the archive lists")
    return sum(amounts), receipt.time


def catch_up(office: Office) -> dict[str, list[int]]:
    """Enters the refunds and fares that the books lack. Returns the amounts of all listed debits, by reference."""
    books, clearing, began = office.books, office.clearing.address, datetime.now(UTC)
    lines = history(office, began)
    # A ride is entered before it is paid, so the books are read second.
    rides, riders = books.rides(), {it.account: it.rider for it in books.cards()}
    fares, known = {it.payment for it in rides if it.payment}, {it.name for it in rides} | books.strays().keys()
    debits: dict[str, list[int]] = defaultdict(list)
    for line, it in ((line, line.transfer) for line in lines if line.transfer):
        if line.kind == "debit" and it.payer == clearing:
            debits[it.reference].append(line.amount)
            # A refund's reference is its fare's id, whoever has made it.
            if it.reference in fares and not books.has_refund(it.id, it.reference):
                books.add_refund(it.id, it.reference, proven(office, it)[0])
        elif it.payee == clearing and it.payer in riders and is_name(it.reference) and it.reference not in known:
            charge, when = proven(office, it)
            books.add_stray(Stray(it.reference, riders[it.payer], when.timestamp(), office.day_of(when), charge))
    books.keep_history_read(began.timestamp())
    return debits


def pay_up_to(office: Office, operator: str, address: str, earned: int, listed: list[int]) -> int:
    """Returns all that the operator has had. A payment's key is the sum of those before it, so each sum pays once.

    The books count only what the ledger has confirmed. The amounts that the archive has `listed` are hints.
    """
    reference, had = f"settlement/{operator}", office.books.settled(operator)

    def pay(amount: int) -> Payment:
        key = f"{reference}/{had}"
        return office.send(office.client.sign(office.clearing, address, amount, reference, idempotency_key=key))

    # The books may be behind. A key that is used pays nothing more, so other amounts are safe to try under it.
    while denial_of(pay(MORE_THAN_ANY_BALANCE)) == "key-reused":
        amount = next((it for it in {earned - had, *listed} if it > 0 and pay(it)), None)
        if amount is None:
            raise Refused(f"{operator} has had a payment that the archive does not list. Run this again")
        had += amount
        office.books.keep_settled(operator, had)
    if had < sum(listed):
        raise Refused(f"the archive lists payments to {operator} that neither the books nor the ledger's keys have")
    if earned > had:
        id_of(pay(earned - had))
        office.books.keep_settled(operator, earned)
    return max(earned, had)


def settle(office: Office, operators: dict[str, str]) -> Iterator[str]:
    """Yields a line for each ride that stays owed or that the books lack, and for each operator."""
    if unnamed := [it for it in office.tariff.agencies if it not in operators]:
        raise ValueError(f"scheme.toml has no address for the operator {unnamed[0]!r}")
    for ride in office.books.rides():
        is_under_way = ride.hold and ride.fare is None and time.time() < ride.time + LONGEST_RIDE.total_seconds()
        try:
            if ride.payment is None and not is_under_way and (ride := office.finish(ride.name)).payment is None:
                yield f"{ride.rider} owes {ride.charge} for {ride.name}"
        except ValueError as error:
            yield f"{ride.name} has no price: {error}"

    debits, rides, refunds = catch_up(office), office.books.rides(), office.books.refunds()
    for stray in office.books.strays().values():
        # Once its key has lapsed, entering it again would charge it again.
        if time.time() < stray.time + timedelta(RIDE_KEY_DAYS - 1).total_seconds():
            yield f"{stray.rider} has paid {stray.charge} for {stray.name}, which scheme.db lacks"
    earned = shares(rides)
    for ride in rides:
        if ride.payment:
            earned[ride.operator] -= refunds[ride.payment]
    for operator, address in operators.items():
        had = pay_up_to(office, operator, address, earned[operator], debits[f"settlement/{operator}"])
        # A read waits for every credit that the client has seen sent, by this run or in the archive.
        office.client.balance(address)
        yield f"{operator} has earned {earned[operator]}, and has been paid {had}"
