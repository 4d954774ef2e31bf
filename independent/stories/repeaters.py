"""Clients that sign the same thing again and again (M10), and one that asks for absences (M9)."""

import base64
import os
import struct
import time

from harness import Network
from holders import Action, Holder, Holders
from once import PROBE, series_of
from riders import Client, timestamp
from wire import ACCOUNTS, KEYS, WALLETS, Account

PAYERS = ACCOUNTS[6:12] + ACCOUNTS[WALLETS:]
MOST = 1000  # of orders, and of series: together fewer than one bucket remembers
NEVER_FORGOTTEN = 0xFFFFFF
PROOFS = "absence", "payment"
Order = tuple[str, str, int, str]  # payer, payee, amount and reference


def once_only() -> bytes:
    return b"once:" + os.urandom(11)


def serial(number: int, since: int) -> bytes:
    return b"next:" + since.to_bytes(3, "little") + struct.pack("<H", number) + os.urandom(6)


class Orderer(Client):
    def sign_order(self, order: Order, lasts: float = 30) -> dict:
        return self.sign(*order[:3], lasts, order[3], once_only())

    def draw(self, orders: list[Order]) -> Order:
        """A new order. Some differ from an earlier one in one part alone."""
        rng = self.rng
        new = *rng.sample(PAYERS, 2), rng.randint(1, rng.choice((50, 50, 30_000))), f"order {len(orders)}"
        if not orders or rng.random() < 0.7:
            return new
        old, part = rng.choice(orders[-30:]), rng.randrange(4)
        return *old[:part], new[part], *old[part + 1 :]

    def repeat(self, orders: list[Order]) -> None:
        rng = self.rng
        while self.network.loaded:
            time.sleep(rng.uniform(0, 0.15))
            if not orders or rng.random() < 0.3 and len(orders) < MOST:
                orders.append(self.draw(orders))
            order = rng.choice(orders[-rng.choice((1, 1, 3, 30, MOST)) :])
            is_plain, lasts = rng.random() < 0.1, rng.choice((30, 30, 30, 110, 0.02))
            fare = self.sign(*order[:3], lasts, order[3]) if is_plain else self.sign_order(order, lasts)
            for _ in range(rng.choice((1, 1, 1, 2))):
                self.send(fare, rng.choice((1500,) * 4 + (1,)))


class Numberer(Holder):
    """Its operations have numbers, or run once only, also where that means nothing. It signs many a second time."""

    def __init__(self, network: Network, name: str, numbers: dict[tuple, int]) -> None:
        super().__init__(network, name)
        self.numbers = numbers
        self.earlier: list[tuple[str, Account, Action, bytes]] = []

    def sign_operation(self, account: str, signer: Account, action: Action, lasts: float = 110) -> dict:
        rng = self.rng
        if self.earlier and (rng.random() < 0.4 or len(self.numbers) >= MOST):
            account, signer, action, nonce = rng.choice(self.earlier[-rng.choice((1, 10, MOST)) :])
            return super().sign_operation(account, signer, action, lasts, nonce[:10] + os.urandom(6))
        is_once = rng.random() < 0.3
        like = {"nonce": (once_only() if is_once else serial(0, 0)).hex(), "signer": signer.key.hex(), **action[1]}
        series = account, series_of(like)[0]
        self.numbers[series] = number = max(0, self.numbers.get(series, 0) + rng.choice((-1, 0, 1, 1, 1, 2)))
        number = PROBE if series[1] and rng.random() < 0.03 else number
        nonce = once_only() if is_once else serial(number, rng.choice((0, NEVER_FORGOTTEN)))
        self.earlier.append((account, signer, action, nonce))
        return super().sign_operation(account, signer, action, lasts, nonce)


class Doubter(Holder):
    def ask_for(self, proof: str, fare: dict, wait_ms: int = 500) -> bool:
        address, expiry = KEYS[fare["payer"]].address, timestamp(fare["expiry"])
        path = f"/v1/accounts/{address}/{proof}s/{fare['id']}?expiry={expiry}&wait_ms={wait_ms}"
        if self.ask(proof, path, more_headers={"Signed-Bytes": fare["bytes"]}, id=fare["id"])["status"] != 200:
            return False
        absence = self.decode("absence", base64.b64decode(self.last_answer["bytes"]))
        self.proofs.append((proof, absence))
        if (absence.account, absence.id.hex(), absence.expiry) != (KEYS[fare["payer"]].key, fare["id"], fare["expiry"]):
            self.network.note("unverified", why="WrongSubject", proof=repr(absence))
        return True

    def doubt(self) -> None:
        """Asks about others' fares of every age, and about its own at the end of their grace, which it then sends."""
        rng, sender = self.rng, Client(self.network, None)
        while self.network.loaded:
            time.sleep(0.1)
            fares = list(self.network.sent.values())
            forgotten = [it for it in fares if it["expiry"] / 1e6 + 62 < time.time()]
            if fares and rng.random() < 0.7:
                self.ask_for(rng.choice(PROOFS), rng.choice(rng.random() < 0.8 and forgotten or fares), 200)
            else:
                fare = sender.sign(*rng.sample(PAYERS, 2), 1, rng.uniform(-63, -58))
                self.ask_for("absence", fare)
                sender.send(fare, 300)


def start_repeaters(network: Network, holders: Holders) -> None:
    orders: list[Order] = []
    numbers: dict[tuple, int] = {}
    for n in range(3):
        network.spawn(Orderer(network, f"orderer-{n}", network.options.seed).repeat, orders)
        holders.clients.append(numberer := Numberer(network, f"numberer-{n}", numbers))
        network.spawn(numberer.travel, holders.made)
    holders.clients.append(doubter := Doubter(network, "doubter"))
    network.spawn(doubter.doubt)
