"""The back office. Each payment has an idempotency key and is noted once it is final, so any step may run again."""

import os
import re
import time
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

from books import Books, Card, Ride
from gtfs import Tariff
from ridgeline import Authority, Client, Key, Leg, Payment, Signed

LONGEST_RIDE = timedelta(hours=4)
# The ledger locks 5 units for each of a rider's controller, mandate and card.
DEPOSITS = 15
# Every ride has a key, and the ledger charges for keeping many. A step that broke off must run again within this time.
RIDE_KEY_DAYS = 30


class Refused(Exception):
    """The ledger's final answer. Nothing has changed."""


@dataclass(frozen=True)
class Tap:
    ride: str
    card: str
    route: str
    stop: str


def id_of(payment: Payment) -> str:
    """Of the operation that has succeeded, now or before. If nobody knows yet, `bool` raises."""
    if not payment or payment.receipt is None:
        raise Refused(f"{payment.outcome}: {payment.detail or 'too little is available'}")
    return payment.first or payment.receipt.id


def denial_of(payment: Payment) -> str | None:
    return payment.receipt.denial if payment.receipt else None


def checked(name: str) -> str:
    if not re.fullmatch(r"\w[\w.-]{0,39}", name, re.ASCII):
        raise ValueError(f"{name!r} is no name: use up to 40 letters, digits, dots and dashes")
    return name


def key_of(kind: str, name: str) -> Key:
    """The first call makes it. The file stands for a card's chip, or for the issuer's vault."""
    path = Path(kind, f"{checked(name)}.key")
    if not path.exists():
        path.parent.mkdir(exist_ok=True)
        draft = path.with_suffix(f".{os.urandom(8).hex()}")
        Key.generate().save(draft)
        os.link(draft, path)
        draft.unlink()
    return Key.load(path)


class Office:
    def __init__(self, client: Client, books: Books, tariff: Tariff, daily_cap: int) -> None:
        self.client, self.books, self.tariff, self.daily_cap = client, books, tariff, daily_cap
        # Every fare goes to the clearing account. The office's own key can take riders' money to nowhere else.
        self.clearing, self.key = Key.load("clearing.key"), Key.load("office.key")
        books.share_read_token(client)

    def send(self, signed: Signed) -> Payment:
        payment = self.client.pay(signed)
        self.books.share_read_token(self.client)
        return payment

    def join(self, rider: str, card: str, controller: str) -> str:
        """Opens an account with a mandate and a card, and returns its address."""
        if not self._has_card(rider, card):
            client, owner = self.client, key_of("riders", rider)
            key = f"deposit/{rider}"
            id_of(client.top_up(self.clearing, owner.address, DEPOSITS, "deposit", idempotency_key=key, key_days=400))
            consent = self.send(client.sign_set_controller(owner, controller))
            if denial_of(consent) != "not-controller":
                id_of(consent)
            mandate = self._authorize(owner, self.key, "mandate", payees=[self.clearing.address])
            self.books.add_rider(rider, owner.address, mandate)
            self._issue(rider, card)
        return self._card(card).account

    def replace(self, lost: str, new: str) -> None:
        card = self._card(lost)
        if new == lost:
            raise ValueError("the new card needs a name of its own")
        is_issued = self._has_card(card.rider, new)
        self.books.lose_card(lost, time.time())
        self._close(key_of("riders", card.rider), card.id)
        if not is_issued:
            self._issue(card.rider, new)

    def tap_in(self, tap: Tap) -> None:
        """It holds the most that the ride can cost. At the cap that is one unit, so the card is still checked."""
        if self._is_known(tap):
            return
        card, now = self._card(tap.card), datetime.now(UTC)
        left = self.daily_cap - self.books.charged(card.rider, self._day(now))
        hold = self.client.sign_authorization(
            Authority(card.account, card.id, key_of("cards", card.name)),
            self.key.address,
            max(1, min(self.tariff.fare(tap.route, tap.stop), left)),
            payees=[self.clearing.address],
            hold=True,
            until=now + LONGEST_RIDE,
            reference=tap.ride,
            idempotency_key=f"scheme/hold/{tap.ride}",
            key_days=RIDE_KEY_DAYS,
        )
        self._add(tap, now, id_of(self.send(hold)))

    def upload(self, tap: Tap, when: datetime) -> Ride:
        """A bus's tap, which has no exit."""
        if not self._is_known(tap):
            card = self._card(tap.card)
            self.tariff.fare(tap.route, tap.stop)
            self.books.share_read_token(self.client)
            if all(it.id != card.id for it in self.client.balance(card.account).authorizations):
                # If it was closed behind the office's back, nobody here knows when.
                self.books.lose_card(card.name, 0)
            self._add(tap, when, None)
        return self.finish(tap.ride)

    def finish(self, name: str, stop: str | None = None) -> Ride:
        """Prices a ride and charges it. Without a stop, it has the highest fare. What cannot be paid stays owed."""
        ride = self._ride(name)
        card = self._card(ride.card)
        if ride.fare is None:
            # The mandate outlives a card, so the ledger would not stop a lost card's offline taps.
            is_stolen = card.lost is not None and ride.time >= card.lost
            fare = 0 if is_stolen else self.tariff.fare(ride.route, ride.origin, stop)
            ride = self.books.price(ride, fare, self.daily_cap)
        if ride.payment is None:
            self._charge(ride, card)
        return self._ride(name)

    def _charge(self, ride: Ride, card: Card) -> None:
        if not ride.charge:
            if ride.hold:
                self._close(Authority(card.account, ride.hold, self.key), ride.hold)
            return self.books.mark_paid(ride, "")
        # A hold that is overdue may have been released. Both ways have one key, so at most one pays.
        for under in filter(None, [ride.hold, card.mandate]):
            debit = self.client.sign_debit(
                Authority(card.account, under, self.key),
                [Leg(self.clearing.address, ride.charge, ride.name)],
                close=under == ride.hold,
                idempotency_key=f"scheme/ride/{ride.name}",
                key_days=RIDE_KEY_DAYS,
            )
            if payment := self.send(debit):
                return self.books.mark_paid(ride, id_of(payment))

    def _issue(self, rider: str, card: str) -> None:
        id = self._authorize(key_of("riders", rider), key_of("cards", card), f"card/{card}")
        self.books.add_card(card, rider, id)

    def _authorize(self, owner: Key, key: Key, name: str, payees: list[str] | None = None) -> str:
        # The limit only bounds what a stolen key can take. It leaves room for the taps of a bus that was away for days.
        grant = self.client.sign_authorization(
            owner, key.address, 3 * self.daily_cap, payees=payees, period_s=86_400, idempotency_key=f"scheme/{name}"
        )
        return id_of(self.send(grant))

    def _close(self, by: Key | Authority, authorization: str) -> None:
        closed = self.send(self.client.sign_close(by, authorization))
        if denial_of(closed) != "not-authorized":
            id_of(closed)

    def _add(self, tap: Tap, when: datetime, hold: str | None) -> None:
        rider, operator = self._card(tap.card).rider, self.tariff.operator(tap.route)
        ride = Ride(tap.ride, tap.card, rider, operator, tap.route, tap.stop, when.timestamp(), self._day(when), hold)
        self.books.add_ride(ride)

    def _is_known(self, tap: Tap) -> bool:
        ride = self.books.ride(checked(tap.ride))
        if ride and tap != Tap(ride.name, ride.card, ride.route, ride.origin):
            raise ValueError(f"another ride has the name {tap.ride}")
        return ride is not None

    def _has_card(self, rider: str, name: str) -> bool:
        card = self.books.card(checked(name))
        if card and card.rider != rider:
            raise ValueError(f"the card {name} is {card.rider}'s")
        return card is not None

    def _card(self, name: str) -> Card:
        if card := self.books.card(name):
            return card
        raise ValueError(f"no card has the name {name}")

    def _ride(self, name: str) -> Ride:
        if ride := self.books.ride(name):
            return ride
        raise ValueError(f"no ride has the name {name}")

    def _day(self, when: datetime) -> str:
        return when.astimezone(self.tariff.timezone).date().isoformat()
