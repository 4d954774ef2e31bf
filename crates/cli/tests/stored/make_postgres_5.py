#!/usr/bin/env python3
"""Has a release write a PostgreSQL archive with several partitions, the first of them in files, and packs up its dump.

tests/processes/stored_5.rs opens the result. See README.md.
"""

import argparse
import json
import signal
from pathlib import Path

from make import START, Network, dump, eventually, start_validators, store
from make_5 import ride


def write(network: Network, postgres: str) -> None:
    start_validators(network, "--shards 2 --standbys 0")
    archive = f"archive --database {postgres} --sign-after 1 --checkpoint-every 30000"
    archive += " --files history --partition-size 4"
    network.start("postgres", f"{archive} --keep 1s")
    for wallet in range(5, 10):
        network.json(f"pay --from w{wallet} --to m0 --amount {wallet} --reference early")
        network.count(f"w{wallet}", "m0", wallet)
    eventually("rows have moved to files", lambda: any(network.folder.glob("history/keys/*.parquet")))
    network.json(f"history m0 --database {postgres}")
    network.end(["postgres"], signal.SIGTERM)
    network.start("postgres", f"{archive} --keep 99years")
    (network.folder / "receipts").mkdir()
    ids = ride(network)
    balances = {network.json(f"balance {name}")["address"]: due for name, due in network.balances.items()}
    expected = {
        "build": network.text("--version").strip(),
        "day": str(START.date()),
        "statement": network.text(f"statement m0 {START.date()} --database {postgres}"),
        "history": network.json(f"history m0 --limit 100 --database {postgres}"),
        "receipts": network.receipts,
        "balances": balances,
    }
    dump(network, postgres)
    network.end(list(network.running), signal.SIGKILL)
    (network.folder / "expected.json").write_text(json.dumps(expected | ids, indent=1))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, help="the folder with the release's `ridgeline`")
    parser.add_argument("--postgres", required=True, metavar="URL", help="an empty database")
    parser.add_argument("--out", type=Path, required=True, help="the .tar.xz to make")
    args = parser.parse_args()
    store(args.binaries, args.out, lambda network: write(network, args.postgres))
