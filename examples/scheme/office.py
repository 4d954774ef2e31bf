"""The back office. Each payment has an idempotency key and is noted once it is final, so any step may run again."""

import os
import re
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from pathlib import Path

from books import Books, Card, Ride
from gtfs import Tariff
from ridgeline import Authority, Balance, Client, Key, Leg, Payment, Signed

LONGEST_RIDE = timedelta(hours=4)
CLOCK_SKEW = timedelta(minutes=5)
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


def is_name(text: str) -> bool:
    return bool(re.fullmatch(r"\w[\w.-]{0,39}", text, re.ASCII))


def checked(name: str) -> str:
    if not is_name(name):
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
        """Opens an account if the rider has none, issues a card, and returns the account's address."""
        if not self._has_card(rider, card):
            self._issue(rider, self.books.account(rider) or self._open(rider, controller), card)
        return self._card(card).account

    def replace(self, lost: str, new: str) -> None:
        card = self._card(lost)
        is_issued = self._has_card(card.rider, new)
        if new == lost or (is_issued and self._card(new).lost is not None):
            raise ValueError("the new card needs a name of its own")
        self.books.lose_card(lost, time.time())
        self._check(card)
        try:
            self._close(Authority(card.account, None, key_of("riders", card.rider)), card.id)
            if not is_issued:
                self._issue(card.rider, card.account, new)
        except Refused as error:
            raise Refused(f"{error}. {lost} is listed as lost, and {new} is not issued. Mend it, and rerun") from error

    def denied_cards(self) -> Iterator[str]:
        """Those that a bus must refuse."""
        owing = self.books.riders_who_owe()
        for card in self.books.cards():
            if card.lost is None and card.rider not in owing:
                shown = self._balance(card.account)
                if not shown.control.frozen and any(it.id == card.id for it in shown.authorizations):
                    continue
            yield card.name

    def tap_in(self, tap: Tap) -> None:
        """It holds the highest fare, even at the cap: a repeat under the same key must have the same amount."""
        if self._is_known(tap):
            if self._ride(tap.ride).fare is not None:
                raise ValueError(f"the ride {tap.ride} has ended")
            if self._card(tap.card).lost is not None:
                raise Refused(f"denied: {tap.card} is lost")
            return
        card, now = self._card(tap.card), datetime.now(UTC)
        hold = self.client.sign_authorization(
            Authority(card.account, card.id, key_of("cards", card.name)),
            self.key.address,
            max(1, min(self.tariff.fare(tap.route, tap.stop), self.daily_cap)),
            payees=[self.clearing.address],
            hold=True,
            until=now + LONGEST_RIDE,
            reference=tap.ride,
            idempotency_key=f"scheme/hold/{tap.ride}",
            key_days=RIDE_KEY_DAYS,
        )
        held = self.send(hold)
        # A ride that is entered again keeps its day.
        stray = self.books.strays().get(tap.ride) if held.outcome == "repeated" else None
        self._add(tap, datetime.fromtimestamp(stray.time, UTC) if stray else now, id_of(held))

    def upload(self, tap: Tap, when: datetime) -> Ride:
        """A bus's tap, which has no exit."""
        if not self._is_known(tap):
            card = self._card(tap.card)
            self.tariff.fare(tap.route, tap.stop)
            if not (when.tzinfo and -CLOCK_SKEW < datetime.now(UTC) - when < timedelta(RIDE_KEY_DAYS)):
                raise ValueError(f"{when} is no time of the last {RIDE_KEY_DAYS} days, with a zone. Check the clock")
            self._check(card)
            self._add(tap, when, None)
        return self.finish(tap.ride)

    def finish(self, name: str, stop: str | None = None) -> Ride:
        """Prices a ride and charges it. Without a stop, it has the highest fare. What cannot be paid stays owed."""
        ride = self._ride(name)
        card = self._card(ride.card)
        if ride.fare is None:
            # The mandate outlives a card, so the ledger would not stop a lost card's offline taps.
            is_stolen = not ride.hold and card.lost is not None and ride.time >= card.lost
            fare = 0 if is_stolen else self._fare(ride, card, stop)
            ride = self.books.price(ride, stop, fare, self.daily_cap)
        if stop and ride.destination not in (stop, None):
            raise ValueError(f"the ride {name} has ended at {ride.destination}")
        if ride.payment is None:
            self._charge(ride, card)
        return self._ride(name)

    def _fare(self, ride: Ride, card: Card, stop: str | None) -> int:
        try:
            return self.tariff.fare(ride.route, ride.origin, stop)
        except ValueError:
            # A new feed may lack where it began. Its hold has the highest fare of that time.
            holds = [it.limit for it in self._balance(card.account).authorizations if it.id == ride.hold]
            if stop or not holds:
                raise
            return holds[0]

    def _charge(self, ride: Ride, card: Card) -> None:
        if not ride.charge:
            if ride.hold:
                self._close(Authority(card.account, ride.hold, self.key), ride.hold)
            return self.books.mark_paid(ride, "")
        # A hold that is overdue may have been released. Both ways have one key, so at most one pays.
        for under in filter(None, [ride.hold, card.mandate]):
            payment = self._debit(ride, Authority(card.account, under, self.key))
            if denial_of(payment) == "key-reused":
                # It has been paid another amount, which books that were restored may lack. The archive can only hint at
                # that amount. A key that is used pays nothing more, so a repeat proves it.
                for found in self.client.archive.search(self.clearing.address, ride.name, accept_gaps=True).items:
                    paid = replace(ride, charge=found.amount)
                    if found.amount and (repeat := self._debit(paid, Authority(card.account, under, self.key))):
                        return self.books.mark_paid(paid, id_of(repeat))
            if payment:
                return self.books.mark_paid(ride, id_of(payment))

    def _debit(self, ride: Ride, by: Authority) -> Payment:
        debit = self.client.sign_debit(
            by,
            [Leg(self.clearing.address, ride.charge or 0, ride.name)],
            close=by.id == ride.hold,
            idempotency_key=f"scheme/ride/{ride.name}",
            key_days=RIDE_KEY_DAYS,
        )
        return self.send(debit)

    def _open(self, rider: str, controller: str) -> str:
        client, owner, key = self.client, key_of("riders", rider), f"deposit/{rider}"
        if not client.top_up(self.clearing, owner.address, DEPOSITS, "deposit", idempotency_key=key, key_days=400):
            raise Refused("the clearing account has not paid the deposits. Top up its float")
        consent = self.send(client.sign_set_controller(owner, controller))
        if denial_of(consent) != "not-controller":
            id_of(consent)
        return owner.address

    def _issue(self, rider: str, account: str, card: str) -> None:
        owner, records = Authority(account, None, key_of("riders", rider)), self._balance(account).authorizations
        # A new key for the account closes its mandate too.
        mandates = (it.id for it in records if it.kind == "mandate" and it.key == self.key.address)
        mandate = next(mandates, None) or self._authorize(owner, self.key, f"mandate/{card}", [self.clearing.address])
        self.books.keep_rider(rider, account, mandate)
        self.books.add_card(card, rider, self._authorize(owner, key_of("cards", card), f"card/{card}"))

    def _check(self, card: Card) -> None:
        """If it was closed behind the office's back, nobody here knows when. So no more of its taps are charged.

        A new key closes the mandate too. That is how a theft is reported, so the card is lost from now on.
        """
        if card.lost is not None:
            return
        still_open = [it.id for it in self._balance(card.account).authorizations]
        if card.id not in still_open and card.mandate in still_open:
            self.books.forget_time_of_loss(card.name)
        elif card.id not in still_open:
            self.books.lose_card(card.name, time.time())

    def _balance(self, account: str) -> Balance:
        self.books.share_read_token(self.client)
        return self.client.balance(account)

    def _authorize(self, owner: Authority, key: Key, name: str, payees: list[str] | None = None) -> str:
        # The limit only bounds what a stolen key can take. It leaves room for the taps of a bus that was away for days.
        grant = self.client.sign_authorization(
            owner, key.address, 3 * self.daily_cap, payees=payees, period_s=86_400, idempotency_key=f"scheme/{name}"
        )
        return id_of(self.send(grant))

    def _close(self, by: Authority, authorization: str) -> None:
        closed = self.send(self.client.sign_close(by, authorization))
        if denial_of(closed) != "not-authorized":
            id_of(closed)

    def _add(self, tap: Tap, when: datetime, hold: str | None) -> None:
        rider, operator = self._card(tap.card).rider, self.tariff.operator(tap.route)
        day = self.day_of(when)
        ride = Ride(tap.ride, tap.card, rider, operator, tap.route, tap.stop, when.timestamp(), day, hold)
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

    def day_of(self, when: datetime) -> str:
        return when.astimezone(self.tariff.timezone).date().isoformat()
