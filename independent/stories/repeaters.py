"""Clients that sign the same thing again and again (M10), and one that asks for absences (M9)."""

import base64
import time

from harness import Network
from holders import Controller, Holder, Holders
from keyers import Keyer, Office, once_only
from riders import Client, timestamp
from wire import ACCOUNTS, KEYS, WALLETS

PAYERS = ACCOUNTS[6:12] + ACCOUNTS[WALLETS:]
MOST = 1000  # orders
PROOFS = "absence", "payment"
Order = tuple[str, str, int, str]  # payer, payee, amount and reference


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
    office = Office()
    for n in range(3):
        network.spawn(Orderer(network, f"orderer-{n}", network.options.seed).repeat, orders)
        holders.clients.append(keyer := Keyer(network, f"keyer-{n}", office))
        network.spawn(keyer.travel, holders.made)
    for n in range(2):
        holders.clients.append(controller := Controller(network, f"controller-{n}"))
        network.spawn(controller.travel, holders.made)
    holders.clients.append(doubter := Doubter(network, "doubter"))
    network.spawn(doubter.doubt)
