"""python speed.py NETWORK COUNT...: times batches on a running demo network with 1,000 wallets."""

import sys
import time

from ridgeline import Client, Payment


def check(payment: Payment) -> None:
    assert payment.outcome == "paid", payment


client = Client(sys.argv[1])
wallets, shop = [client.demo_key(f"w{n}") for n in range(1000)], client.demo_key("m0").address
for count in map(int, sys.argv[2:]):
    before, began, cpu = client.balance(shop).balance, time.monotonic(), time.process_time()
    client.pay_all((client.sign(wallets[n % 1000], shop, 1) for n in range(count)), check)
    took, cpu = time.monotonic() - began, time.process_time() - cpu
    assert client.balance(shop).balance == before + count
    print(f"{count} payments: {count / took:.0f} a second, {cpu / count * 1e6:.0f} µs of CPU each")
