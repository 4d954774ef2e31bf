"""python.py GATEWAY KIND ACCOUNT SIGNER TO_OR_FARE AMOUNT KEY: one keyed payment by the Python SDK."""

import json
import sys

from ridgeline import Authority, Client

gateway, kind, account, signer, to, amount, key = sys.argv[1:]
client = Client("network", gateway=gateway)
by = Authority(account, None, client.demo_key(signer))
if kind == "pay":
    ended = client.pay(client.sign(by, to, int(amount), idempotency_key=key))
else:
    ended = (client.refund if kind == "refund" else client.top_up)(by, to, int(amount), idempotency_key=key)
told = {"outcome": ended.outcome, "denial": ended.receipt and ended.receipt.denial}
print(json.dumps(told | {"id": ended.first or ended.receipt and ended.receipt.id}))
