"""Pays each operator what it has ever earned, less what it has had. So late taps and refunds net off."""

import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import UTC, datetime

from books import Ride
from office import LONGEST_RIDE, Office, Refused, denial_of, id_of
from ridgeline import Client, Error, Payment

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


def paid_out(client: Client, account: str) -> dict[str, list[int]]:
    """All of the account's debits until now, by reference. That of a refund is its fare's id, whoever has made it."""
    began = datetime.now(UTC)
    while (page := client.archive.history(account, limit=1000)).as_of < began:
        if page.behind:
            raise Error("behind", f"the archive has nothing after {page.as_of}")
        time.sleep(0.1)
    amounts: dict[str, list[int]] = defaultdict(list)
    while True:
        for line in page.items:
            if line.kind == "debit" and line.transfer:
                amounts[line.transfer.reference].append(line.amount)
        if page.next is None:
            return amounts
        page = client.archive.history(account, cursor=page.next, limit=1000)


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
    """Yields a line for each ride that stays owed, and for each operator."""
    if unnamed := [it for it in office.tariff.agencies if it not in operators]:
        raise ValueError(f"scheme.toml has no address for the operator {unnamed[0]!r}")
    for ride in office.books.rides():
        is_under_way = ride.hold and ride.fare is None and time.time() < ride.time + LONGEST_RIDE.total_seconds()
        try:
            if ride.payment is None and not is_under_way and (ride := office.finish(ride.name)).payment is None:
                yield f"{ride.rider} owes {ride.charge} for {ride.name}"
        except ValueError as error:
            yield f"{ride.name} has no price: {error}"

    debits, rides = paid_out(office.client, office.clearing.address), office.books.rides()
    refunds = office.books.keep_refunds({id: sum(debits[id]) for it in rides if (id := it.payment) and id in debits})
    earned = shares(rides)
    for ride in rides:
        if ride.payment:
            earned[ride.operator] -= refunds[ride.payment]
    for operator, address in operators.items():
        had = pay_up_to(office, operator, address, earned[operator], debits[f"settlement/{operator}"])
        # A read waits for every credit that the client has seen sent, by this run or in the archive.
        office.client.balance(address)
        yield f"{operator} has earned {earned[operator]}, and has been paid {had}"
