"""python speed.py NETWORK COUNT: times each kind of payment, alone and in a batch, on a running demo network."""

import sys
import time
from collections.abc import Callable
from statistics import median
from uuid import uuid4

from ridgeline import Client, Leg, Payment, Receipt, Signed

client, count = Client(sys.argv[1]), int(sys.argv[2])
wallets, shop = [client.demo_key(f"w{n}") for n in range(1000)], client.demo_key("m0")
riders = [it.address for it in wallets]
fares: list[Receipt] = []


def check(payment: Payment) -> None:
    assert payment.outcome == "paid" and payment.receipt, payment
    if payment.receipt.account != shop.address:
        fares.append(payment.receipt)


def keyed(n: int) -> Signed:
    return client.sign(shop, riders[n % 1000], 1, idempotency_key=str(uuid4()))


def eight_lines(n: int) -> Signed:
    legs = [Leg(riders[(8 * n + line) % 1000], 1) for line in range(8)]
    return client.sign_debit(shop, legs, idempotency_key=str(uuid4()))


def timed(numbers: range, sign: Callable[[int], Signed], top_ups: bool) -> float:
    began = time.monotonic()
    client.pay_all(map(sign, numbers), check, top_ups=top_ups)
    return time.monotonic() - began


JOBS: dict[str, Callable[[int], Signed]] = {
    "pay": lambda n: client.sign(wallets[n % 1000], shop.address, 1),
    "keyed pay": keyed,
    "top-up": keyed,
    "refund": lambda _: client.sign_refund(shop, fares.pop(), 1, idempotency_key="a"),
    "debit of 8 lines": eight_lines,
}
for name, job in JOBS.items():
    alone, cpu = median(timed(range(n, n + 1), job, name == "top-up") for n in range(100)), time.process_time()
    rate, cpu = count / timed(range(count), job, name == "top-up"), time.process_time() - cpu
    print(f"{name}: {alone * 1e3:.1f} ms alone; {rate:.0f} a second, {cpu / count * 1e6:.0f} µs of CPU each")
