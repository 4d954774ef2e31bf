"""Pays each operator what it has ever earned, less what it has had. So late taps and refunds net off."""

import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import UTC, datetime

from books import Ride
from office import LONGEST_RIDE, Office, id_of
from ridgeline import Client, Error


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


def paid_out(client: Client, account: str) -> Counter[str]:
    """All of the account's debits until now, by reference. That of a refund is its fare's id, whoever has made it."""
    began = datetime.now(UTC)
    while (page := client.archive.history(account, limit=1000)).as_of < began:
        if page.behind:
            raise Error("behind", f"the archive has nothing after {page.as_of}")
        time.sleep(0.1)
    sums: Counter[str] = Counter()
    while True:
        for line in page.items:
            if line.kind == "debit" and line.transfer:
                sums[line.transfer.reference] += line.amount
        if page.next is None:
            return sums
        page = client.archive.history(account, cursor=page.next, limit=1000)


def settle(office: Office, operators: dict[str, str]) -> Iterator[str]:
    """Yields a line for each ride that stays owed, and for each operator."""
    if unnamed := [it for it in office.tariff.agencies if it not in operators]:
        raise ValueError(f"scheme.toml has no address for the operator {unnamed[0]!r}")
    for ride in office.books.rides():
        is_under_way = ride.hold and ride.fare is None and time.time() < ride.time + LONGEST_RIDE.total_seconds()
        if ride.payment is None and not is_under_way and (ride := office.finish(ride.name)).payment is None:
            yield f"{ride.rider} owes {ride.charge} for {ride.name}"

    debits, rides = paid_out(office.client, office.clearing.address), office.books.rides()
    earned = shares(rides)
    for ride in rides:
        if ride.payment:
            earned[ride.operator] -= debits[ride.payment]
    for operator, address in operators.items():
        reference = f"settlement/{operator}"
        had = debits[reference]
        due = max(0, earned[operator] - had)
        if due:
            # Two runs that have read the same sum use the same key, so only one of them pays.
            order = office.client.sign(office.clearing, address, due, reference, idempotency_key=f"{reference}/{had}")
            id_of(office.send(order))
        # A read waits for every credit that the client has seen sent, by this run or in the archive.
        office.client.balance(address)
        yield f"{operator} has earned {earned[operator]}, and has been paid {had + due}"
