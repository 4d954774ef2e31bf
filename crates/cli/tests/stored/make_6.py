#!/usr/bin/env python3
"""Has a release write a network of rules 6, with the fingerprints of all that runs once, kills it, and packs it up.

tests/processes/stored_6.rs opens the result. See README.md.
"""

import argparse
import json
import signal
from pathlib import Path

from make import START, Network, start_validators, store
from make_5 import FOR_EVER, operate, spend

ORDERS = 8


def order(network: Network, number: int) -> None:
    operate(network, f"order-{number}", f"pay --from w{number} --to m0 --amount 250 --reference order-{number}")
    network.count(f"w{number}", "m0", 250)


def write(network: Network) -> None:
    start_validators(network, "--shards 2 --standbys 0")
    network.start("archive", "archive --sign-after 1 --checkpoint-every 30000")
    (network.folder / "receipts").mkdir()
    for number in range(ORDERS // 2):
        order(network, number)
    split = spend(network, "split", "debit --signer w8", "w8", m0=200, m1=50)
    office = network.json("keygen office.key")["address"]
    till = operate(network, "till", f"card issue --owner m0 --key {office} --limit 5000 {FOR_EVER}")
    by_till = f"--account m0 --under {till} --signer office.key"
    network.json(f"refund {split} {by_till} --amount 120 --idempotency-key case-1")
    network.count("m0", "w8", 120)
    (network.folder / "wages.csv").write_text("payee,amount,reference\nw9,1200,wages-9\n")
    network.json("payout prepare wages.csv --signer m2 --plan wages.plan")
    network.json("payout run wages.csv --signer m2 --plan wages.plan")
    network.count("m2", "w9", 1200)
    # The fingerprints travel in parcels, both ways.
    network.json("admin move --from 0 --to 1 --percent 100")
    network.json("admin move --from 1 --to 0 --percent 50")
    network.json("history m0")
    network.json("export export --archive network/archive.sqlite")
    for number in range(ORDERS // 2, ORDERS):
        order(network, number)
    expected = {
        "build": network.text("--version").strip(),
        "day": str(START.date()),
        "split": split,
        "till": till,
        "history": network.json("history m0 --limit 100"),
        "statement": network.text(f"statement m0 {START.date()}"),
        "receipts": network.receipts,
        "balances": {network.json(f"balance {name}")["address"]: due for name, due in network.balances.items()},
    }
    network.freeze(network.running)
    network.end(list(network.running), signal.SIGKILL)
    expected["heights"] = network.heights()
    (network.folder / "expected.json").write_text(json.dumps(expected, indent=1))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, help="the folder with the release's `ridgeline`")
    parser.add_argument("--out", type=Path, required=True, help="the .tar.xz to make")
    args = parser.parse_args()
    store(args.binaries, args.out, write)
