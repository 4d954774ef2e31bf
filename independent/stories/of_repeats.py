"""Stories of rules 6 and 7: orders that run once, proofs that a fare never ran, and top-ups of cards."""

import concurrent.futures
import struct
import time

from harness import Network, kill_at_once
from holders import Holder, Holders, debit
from of_operating import judge
from repeaters import PROOFS, Doubter, Orderer, serial
from riders import Client
from telling import Unfit, story, until, wait_for
from wire import KEYS

REMEMBERED = 2048


@story
def full_bucket(network: Network) -> tuple[bool, str]:
    """A bucket remembers its last 2,048 orders, through a move and a power cut, and refuses older ones by date."""
    network.start(2, archive=True, snapshot_every_bytes=300_000)
    orderer, holder = Orderer(network, "orderer"), Holder(network, "holder")

    def order(number: int) -> dict:
        client = Orderer(network, None)
        fare = client.sign_order(("m0", "w0", 1, f"order {number}"), 110)
        return until("an order has an outcome", lambda: client.settle(fare))

    def others(outcome: str) -> list[dict]:
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            return [row for row in pool.map(order, range(1, REMEMBERED + 1)) if row["settled"][0] != outcome]

    def dated(reference: str, since: float, outcome: str) -> list[dict]:
        fare = orderer.sign("m0", "w0", 1, 110, reference, b"once:since" + struct.pack("<I2x", int(since)))
        row = until("an order has an outcome", lambda: orderer.settle(fare))
        return [row] * (row["settled"][0] != outcome)

    first, unpaid = order(0), others("paid")
    network.note("crowded-out", id=first["id"])
    network.must(f"admin place {KEYS['m0'].address} --to {1 - first['settled'][1]}")
    kill_at_once(everyone := list(network.validators.values()))
    for validator in everyone:
        validator.lose_memory()
        validator.start()
    until("the account is read again", lambda: network.is_whole() and orderer.read("m0")["status"] == 200)
    not_refused = others("repeated")
    refund = holder.sign_operation("m0", KEYS["m0"], debit(None, [("w1", 1)]), nonce=serial(0, 0))
    refunded = until("a debit has an outcome", lambda: holder.settle(refund))
    broken = {
        "M10 a new order is not paid": unpaid,
        "M10 one of the last 2,048 orders is not refused": not_refused,
        "M10 a dated order runs again once it is forgotten": dated("order 0", first["asked"] - 1, "repeated"),
        "M10 an order of a later date is refused": dated("later", time.time(), "paid"),
        "M10 orders crowd a refund out": [refunded] * (refunded["status"] != 200),
    }
    return judge(network, broken, f"{REMEMBERED} orders were signed again; the one before is {order(0)['settled'][0]}")


@story
def absences(network: Network) -> tuple[bool, str]:
    """Validators sign what became of a fare past its grace, and nothing false, also after a move or a restart."""
    network.start(2, archive=True)
    holders = Holders(network)
    holders.clients.append(doubter := Doubter(network, "doubter"))
    rider, payer = Client(network, "rider"), network.wallet_in(0)
    paid, declined, unsent = (rider.sign(payer, "m0", amount, lasts=10) for amount in (1, 10**6, 2))
    if [rider.settle(it)["status"] for it in (paid, declined)] != [200, 402]:
        raise Unfit("the fares expired")
    early = [unsent] * doubter.ask_for("absence", unsent)
    time.sleep(unsent["expiry"] / 1e6 + 60 - time.time())
    is_proven = wait_for(lambda: doubter.ask_for("absence", unsent), 60)
    until("the shard forgets the fare", lambda: rider.send(paid, 500)["status"] == 504, 120)
    is_proven = is_proven and wait_for(lambda: doubter.ask_for("payment", paid), 30)

    def restart() -> None:
        kill_at_once(seats := network.seats("1"))
        for validator in seats:
            validator.start()
        until("every validator is ready", network.is_whole)

    for event in (lambda: None), lambda: network.must(f"admin place {KEYS[payer].address} --to 1"), restart:
        event()
        for fare in paid, declined, unsent:
            for proof in PROOFS:
                doubter.ask_for(proof, fare, 1000)
            rider.send(fare, 500)
    holders.verify()
    broken = {"M9 an absence of what may still run": early, "M9 a proof is not signed": [unsent] * (not is_proven)}
    return judge(network, broken, "a paid, a declined and an unsent fare were asked about")


@story
def top_ups_of_cards(network: Network) -> tuple[bool, str]:
    """Two wallets on far shards pass all their money to and fro with no read token. No decline may come in 500 ms."""
    network.one_way_ms = 20
    network.start(2, archive=True, steered=True)
    card, payer, payee = Client(network, None), network.wallet_in(0), network.wallet_in(1)
    card.pay(payee, payer, 10_000)
    ends, paid, hasty = time.time() + 20, 0, []
    while time.time() < ends:
        began, fare = time.time(), card.sign(payer, payee, 20_000, lasts=110)
        row = until("a fare has an outcome", lambda fare=fare: card.settle(fare))
        if row["status"] == 200:
            payer, payee, paid = payee, payer, paid + 1
        else:
            hasty += [row] * (row["at"] - began < 0.5)
            time.sleep(2)  # a shard that was late is not waited for until it answers again
    if paid < 10:
        raise Unfit(f"only {paid} fares were paid")
    return judge(network, {"Q9 a fare is declined while its top-up is on its way": hasty}, f"{paid} fares were paid")
