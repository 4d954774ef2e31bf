#!/usr/bin/env python3
"""Has a release write a network of rules 7, with all that must not be paid again, kills it in a move, and packs it up.

tests/processes/stored_7.rs opens the result. See README.md.
"""

import argparse
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from make import START, Network, eventually, start_validators, store
from make_5 import FOR_EVER, operate, spend

ORDERS = 8
WAGES = [(f"w{20 + line % 4}", 1 + line % 7) for line in range(192)]


def order(network: Network, number: int) -> None:
    line = f"pay --from w{number} --to m0 --amount 250 --reference order-{number} --state books"
    operate(network, f"order-{number}", line)
    network.count(f"w{number}", "m0", 250)


def ride(network: Network) -> dict[str, str]:
    """Orders by an owner, a card and a hold's key. Returns the ids that tests go on with."""
    card, office = (network.json(f"keygen {name}.key")["address"] for name in ("card", "office"))
    ids = {
        "card": operate(network, "card", f"card issue --owner w9 --key {card} --limit 5000 {FOR_EVER}"),
        "till": operate(network, "till", f"card issue --owner m0 --key {office} --limit 5000 {FOR_EVER}"),
        "split": spend(network, "split", "debit --signer w8 --state books", "w8", m0=200, m1=50),
    }
    by_card = f"--under {ids['card']} --signer card.key"
    ids["invoice"] = spend(network, "invoice", f"debit {by_card} --state books", "w9", m0=1200)
    for name in "captured", "hold":
        hold = f"hold --account w9 {by_card} --key {office} --to m0,m1 --amount 900 --valid-for 40h --reference {name}"
        ids[name] = operate(network, name, hold)
    capture = f"capture {ids['captured']} --signer office.key --state books"
    ids["capture"] = spend(network, "capture", capture, "w9", m0=300, m1=0)
    return ids


def refund(network: Network, ids: dict[str, str], fare: str, payer: str, amount: int, key: str) -> None:
    by_till = f"--account m0 --under {ids['till']} --signer office.key"
    network.json(f"refund {network.receipts[fare]['id']} {by_till} --amount {amount} --idempotency-key {key}")
    network.count("m0", payer, amount)


def return_by_a_till(network: Network, sdk: Path) -> str:
    """The example gate hears of w10's fare only after it has turned the rider away. Returns that fare's id."""
    token = network.json("token add gate --scope pay")["token"]
    gateway = network.start("gateway", "gateway --listen 127.0.0.1:0 --json")
    assert gateway.stdout
    url, merchant = json.loads(gateway.stdout.readline())["url"], network.json("address m0")["address"]
    gate = network.running["gate"] = subprocess.Popen(
        ["node", sdk / "dist/examples/gate.js", url, "network/genesis.json", "gate", merchant],
        cwd=network.folder,
        env=network.env | {"PATH": os.environ["PATH"], "RIDGELINE_TOKEN": token},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )

    def tap(wallet: int) -> str:
        assert gate.stdin and gate.stdout
        print(wallet, 250, file=gate.stdin, flush=True)
        network.count(f"w{wallet}", "m0", 250)
        return str(gate.stdout.readline().strip())

    assert tap(11) == "open"
    gateway.send_signal(signal.SIGSTOP)
    assert tap(10) != "open"
    gateway.send_signal(signal.SIGCONT)
    eventually("the fare is owed", lambda: any(network.folder.glob("gate/owed/*")))
    fare = next(network.folder.glob("gate/owed/*")).name.split("-")[-1]
    eventually("the till has given it back", lambda: network.json("balance w10")["balance"] == 10_000)
    network.count("m0", "w10", 250)
    eventually("the gate knows that", lambda: not any(network.folder.glob("gate/returning/*")))
    network.end(["gate", "gateway"], signal.SIGKILL)
    return fare


def prepare(network: Network, name: str, lines: list[tuple[str, int]]) -> str:
    """Returns the command that runs the payout."""
    rows = (f"{payee},{amount},{name}-{number}\n" for number, (payee, amount) in enumerate(lines))
    (network.folder / f"{name}.csv").write_text("payee,amount,reference\n" + "".join(rows))
    network.json(f"payout prepare {name}.csv --signer m2 --plan {name}.plan")
    return f"payout run {name}.csv --signer m2 --plan {name}.plan"


def pay_half_of_the_wages(network: Network) -> dict[str, int]:
    """Returns what each payee is still due. The run gets a millisecond at a time."""
    run, total = network.start("payout", prepare(network, "wages", WAGES)), sum(amount for _, amount in WAGES)
    while True:
        run.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        if network.balances["m2"] - network.json("balance m2")["balance"] > total // 3:
            break
        run.send_signal(signal.SIGCONT)
        time.sleep(0.001)
    network.end(["payout"], signal.SIGKILL)
    time.sleep(2)
    due = {payee: sum(amount for to, amount in WAGES if to == payee) for payee, _ in WAGES}
    for payee in due:
        paid = network.json(f"balance {payee}")["balance"] - network.balances[payee]
        network.count("m2", payee, paid)
        due[payee] -= paid
    assert network.json("balance m2")["balance"] == network.balances["m2"] and sum(due.values()) > total // 5
    return due


def strike(network: Network) -> str:
    """Kills everything with a move under way, and an order that never ran. Returns that order."""
    order = f"pay --from {network.wallet_in('1')} --to m1 --amount 5 --reference unsettled --state books"
    network.freeze(f"shard-1-seat-{seat}" for seat in range(7))
    network.json("admin move --from 0 --to 1 --percent 60 --no-wait")
    network.json(f"{order} --timeout 2", code=6)
    assert network.json("status --timeout 3", code=7)["governance"]["orders"]
    network.freeze(network.running)
    network.end(list(network.running), signal.SIGKILL)
    return order


def write(network: Network, sdk: Path) -> None:
    start_validators(network, "--shards 2 --standbys 0")
    files = "--files history --partition-size 20 --keep 1s"
    network.start("archive", f"archive --sign-after 1 --checkpoint-every 30000 {files}")
    for name in "receipts", "backups":
        (network.folder / name).mkdir()
    for number in range(ORDERS // 2):
        order(network, number)
    ids = ride(network)
    refund(network, ids, "split", "w8", 120, "case-1")
    refund(network, ids, "order-0", "w0", 100, "case-2")
    refund(network, ids, "order-0", "w0", 150, "case-3")
    ids["returned"] = return_by_a_till(network, sdk)
    network.json(prepare(network, "bonus", [("w12", 1200)]))
    network.count("m2", "w12", 1200)
    # The records and fingerprints travel in parcels, both ways.
    network.json("admin move --from 0 --to 1 --percent 100")
    network.json("admin move --from 1 --to 0 --percent 50")
    network.json("history m0")
    network.json("export export --archive network/archive.sqlite")
    for number in range(ORDERS // 2, ORDERS):
        order(network, number)
    refund(network, ids, "order-4", "w4", 50, "case-4")
    due = pay_half_of_the_wages(network)
    eventually("rows have moved to files", lambda: any(network.folder.glob("history/keys/*.parquet")))
    for shard in range(2):
        network.json(f"backup network/validators/shard-{shard}-seat-0 backups/shard-{shard}-seat-0")
    expected = {
        "build": network.text("--version").strip(),
        "day": str(START.date()),
        "wages_due": due,
        "history": network.json("history m0 --limit 100"),
        "statement": network.text(f"statement m0 {START.date()}"),
        "receipts": network.receipts,
        "balances": {network.json(f"balance {name}")["address"]: due for name, due in network.balances.items()},
    }
    expected["unsettled"] = strike(network)
    expected["heights"] = network.heights()
    (network.folder / "expected.json").write_text(json.dumps(expected | ids, indent=1))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, help="the folder with the release's `ridgeline`")
    parser.add_argument("--sdk", type=Path, required=True, help="the release's sdk/typescript, after `make console`")
    parser.add_argument("--out", type=Path, required=True, help="the .tar.xz to make")
    args = parser.parse_args()
    store(args.binaries, args.out, lambda network: write(network, args.sdk.resolve()))
