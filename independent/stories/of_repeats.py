"""Stories of orders that run once, proofs that a fare never ran, and top-ups of cards."""

import concurrent.futures
import time

from harness import Network, kill_at_once
from holders import Holders
from of_operating import judge
from repeaters import PROOFS, Doubter, Orderer
from riders import Client
from telling import Unfit, story, until, wait_for
from wire import KEYS

ORDERS, FREE = 2100, 1024


@story
def many_keys(network: Network) -> tuple[bool, str]:
    """An account keeps all of 2,100 orders through a move and a power cut. Each beyond 1,024 locks a unit."""
    network.start(2, archive=True, snapshot_every_bytes=300_000)
    orderer = Orderer(network, "orderer")

    def order(number: int) -> dict:
        client = Orderer(network, None)
        fare = client.sign_order(("m0", "w0", 1, f"order {number}"), 110)
        return until("an order has an outcome", lambda: client.settle(fare))

    def others(outcome: str) -> list[dict]:
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            return [row for row in pool.map(order, range(ORDERS)) if row["settled"][0] != outcome]

    unpaid = others("paid")
    network.must(f"admin place {KEYS['m0'].address} --to {1 - order(0)['settled'][1]}")
    kill_at_once(everyone := list(network.validators.values()))
    for validator in everyone:
        validator.lose_memory()
        validator.start()
    until("every validator is ready", network.is_whole)
    read = until("the account is read again", lambda: (row := orderer.read("m0"))["status"] == 200 and row)
    broken = {
        "I1 a new order is not paid": unpaid,
        "I5 an order is not refused": others("repeated"),
        "I3 the deposit is wrong": [read] * (read["balance"] - read["available"] != ORDERS - FREE),
    }
    return judge(network, broken, f"{ORDERS} orders were signed again")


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
