#!/usr/bin/env python3
"""Has a release write a network that uses what format 5 added, kills it while it is suspended, and packs it up.

tests/processes/stored_5.rs opens the result. See README.md.
"""

import argparse
import json
import signal
from pathlib import Path

from make import MERCHANTS, START, WALLETS, Network, eventually, start_validators, store

# So that what is open now is still open whenever the network is.
FOR_EVER = "--valid-for 99years"


def operate(network: Network, name: str, line: str, code: int = 0) -> str:
    """Keeps the receipt, and what `verify` says of it. Returns the id."""
    network.json(f"{line} --receipt receipts/{name}.json", code)
    network.receipts[name] = network.json(f"verify receipts/{name}.json", code)
    # That depends on what the verifier has seen before.
    del network.receipts[name]["rests_on"]
    return str(network.receipts[name]["id"])


def spend(network: Network, name: str, line: str, payer: str, **legs: int) -> str:
    for payee, amount in legs.items():
        network.count(payer, payee, amount)
        line += f" --to {payee}={amount}"
    return operate(network, name, f"{line} --account {payer} --reference {name}")


def ride(network: Network) -> dict[str, str]:
    """Every kind of operation and outcome. Returns the ids that tests go on with."""
    card, lost, office = (network.json(f"keygen {name}.key")["address"] for name in ("card", "lost", "office"))
    ids = {
        "card": operate(network, "card", f"card issue --owner w0 --key {card} --limit 3000 --per 1day {FOR_EVER}"),
        "lost": operate(network, "lost", f"card issue --owner w0 --key {lost} --limit 500 {FOR_EVER}"),
        "mandate": operate(network, "mandate", f"mandate --owner w1 --key {office} --to m0 --limit 900 {FOR_EVER}"),
        "till": operate(network, "till", f"card issue --owner m0 --key {office} --limit 5000 {FOR_EVER}"),
    }
    by_card = f"--under {ids['card']} --signer card.key"
    ids["split"] = spend(network, "split", f"debit {by_card}", "w0", m0=200, m1=50)
    for name in "captured", "hold":
        hold = f"hold --account w0 {by_card} --key {office} --to m0,m1 --amount 900 --valid-for 4h --reference {name}"
        ids[name] = operate(network, name, hold)
    # The records travel in parcels, both ways.
    network.json("admin move --from 0 --to 1 --percent 100")
    network.json("admin move --from 1 --to 0 --percent 50")
    spend(network, "capture", f"capture {ids['captured']} --signer office.key", "w0", m0=300, m1=0)
    operate(network, "close", f"close {ids['lost']} --signer w0")
    operate(network, "denied", f"debit --account w0 --under {ids['lost']} --signer lost.key --to m0=1", code=3)
    operate(network, "declined", "pay --from w2 --to m0 --amount 1000000", code=3)
    operate(network, "sealed", f"pay --from w2 --to m0 --amount 250 --reference {'é' * 32} --save-transfer sealed.json")
    network.count("w2", "m0", 250)
    return ids


def keep_books(network: Network, ids: dict[str, str]) -> None:
    """A collection and a refund that are done, and a payout that is only prepared."""
    network.json(f"collect {ids['mandate']} --account w1 --signer office.key --to m0 --owed 500")
    network.count("w1", "m0", 500)
    till = f"--account m0 --under {ids['till']} --signer office.key"
    network.json(f"refund {ids['split']} {till} --amount 120 --idempotency-key case-1")
    network.count("m0", "w0", 120)
    (network.folder / "wages.csv").write_text("payee,amount,reference\nw3,1200,wages-3\nw4,3400,wages-4\n")
    network.json("payout prepare wages.csv --signer m2 --plan wages.plan")


def enrol(network: Network) -> None:
    """A token, an access key that only pays, and two devices, of which one is revoked."""
    token = network.json("token add books --scope balance:all,history:all")["token"]
    (network.folder / "books.token").write_text(token)
    network.json("admin grant-access " + network.json("keygen paying.key")["address"])
    (network.folder / "gates.csv").write_text("device,payees,max_amount\ngate,m0,500\nstolen,m0,500\n")
    network.json("credential new-issuer metro --revocations http://localhost:27399/revoked.jwt --payees m0")
    network.json(f"credential issue gates.csv --out credentials.csv {FOR_EVER}")
    network.json("credential revoke stolen")


def write(network: Network) -> None:
    start_validators(network, "--shards 2 --standbys 0")
    files = "--files history --partition-size 20 --keep 1s"
    network.start("archive", f"archive --sign-after 1 --checkpoint-every 30000 {files}")
    (network.folder / "receipts").mkdir()
    enrol(network)
    ids = ride(network)
    keep_books(network, ids)
    for wallet in range(5, WALLETS):
        for merchant in range(MERCHANTS):
            network.json(f"pay --from w{wallet} --to m{merchant} --amount {wallet}")
            network.count(f"w{wallet}", f"m{merchant}", wallet)
    eventually("rows have moved to files", lambda: any(network.folder.glob("history/keys/*.parquet")))
    expected = {
        "build": network.text("--version").strip(),
        "day": str(START.date()),
        "statement": network.text(f"statement m0 {START.date()}"),
        "history": network.json("history m0 --limit 100"),
        "receipts": network.receipts,
        "balances": {network.json(f"balance {name}")["address"]: due for name, due in network.balances.items()},
    }
    network.json("export export --archive network/archive.sqlite")
    network.json("admin suspend")
    network.freeze(network.running)
    network.end(list(network.running), signal.SIGKILL)
    expected["heights"] = network.heights()
    (network.folder / "expected.json").write_text(json.dumps(expected | ids, indent=1))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, help="the folder with the release's `ridgeline`")
    parser.add_argument("--out", type=Path, required=True, help="the .tar.xz to make")
    args = parser.parse_args()
    store(args.binaries, args.out, write)
