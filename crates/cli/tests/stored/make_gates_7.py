#!/usr/bin/env python3
"""Has both example gates of a release with tills write their folders, and packs those up with their network.

tests/processes/stored_gates.rs opens the result. See README.md.
"""

import argparse
import base64
import json
import os
import signal
import subprocess
import threading
import urllib.error
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from make import Network, eventually, start_validators, store
from make_5 import FOR_EVER

# Each has a wallet at each gate, and is what that gate's folder says of its fare.
RIDERS = ["owed", "change", "returned-unseen", "change-returned-unseen", "refunded-in-part", "paid-unseen", "unsent"]


class Link(ThreadingHTTPServer):
    """It stands before the gateway, and loses what it is told to."""

    def __init__(self, gateway: str) -> None:
        super().__init__(("127.0.0.1", 0), Exchange)
        self.gateway, self.loses = gateway, "nothing"
        self.last_payer = b""
        self.never_returned: list[bytes] = []


class Exchange(BaseHTTPRequestHandler):
    server: Link

    def do_POST(self) -> None:
        link, body = self.server, self.rfile.read(int(self.headers.get("content-length", 0)))
        signed = base64.b64decode(json.loads(body)["bytes"]) if body else b""
        is_fare, is_return = (bool(body) and kind in self.path for kind in ("transfers", "operations"))
        if is_fare:
            link.last_payer = signed[16:48]
        if is_fare and link.loses == "fares" or is_return and any(it in signed for it in link.never_returned):
            return self.send_error(502)
        request = urllib.request.Request(link.gateway + self.path, body or None, dict(self.headers))
        try:
            answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)
        except urllib.error.HTTPError as refusal:
            answer = refusal
        if is_fare and link.loses == "answers" or is_return and answer.status == 200:
            return self.send_error(502)
        self.send_response(answer.status)
        self.end_headers()
        self.wfile.write(answer.read())

    do_GET = do_POST

    def log_message(self, format: str, *args: Any) -> None:
        pass


def run_gate(network: Network, name: str, program: list[str], first: int, link: Link, till: str) -> dict[str, int]:
    """Returns what each wallet has ridden for."""
    settings = {"RIDGELINE_TOKEN": (network.folder / "gate.token").read_text(), "RIDGELINE_TILL": f"23:{till}"}
    url, merchant = f"http://127.0.0.1:{link.server_port}", network.json("address m0")["address"]
    gate = network.running[name] = subprocess.Popen(
        [*program, url, "network/genesis.json", name, merchant],
        cwd=network.folder,
        env=network.env | settings | {"PATH": os.environ["PATH"]},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )

    def files(part: str) -> list[Path]:
        return sorted((network.folder / name / part).iterdir())

    def tap(wallet: int, price: int, loses: str) -> str:
        assert gate.stdin and gate.stdout
        link.loses = loses
        print(wallet, price, file=gate.stdin, flush=True)
        while (said := gate.stdout.readline().strip()).startswith("late"):
            pass
        return str(said)

    ridden = {}
    for wallet, rider in enumerate(RIDERS[:5], first):
        assert tap(wallet, 300 if "change" in rider else 250, "answers") != "open"
        if rider in ("owed", "change"):
            link.never_returned.append(link.last_payer)
        link.loses = "nothing"
        eventually("it is owed", lambda: not files("unsettled"))
        ridden[f"w{wallet}"] = 250 if "change" in rider and tap(wallet, 250, "nothing") == "open" else 0
    address = network.json(f"address w{first + 4}")["address"]
    fare = next(it for it in files("owed") if it.name.startswith(address)).name.split("-")[-1]
    network.json(f"refund {fare} --account m0 --under {till} --signer w23 --amount 100 --idempotency-key case-1")
    eventually("the till has tried them all", lambda: len(files("returning")) == 2 and len(files("refunded")) == 1)
    assert tap(first + 5, 250, "answers") != "open" and tap(first + 6, 250, "fares") != "open"
    network.end([name], signal.SIGKILL)
    balances = [network.json(f"balance w{first + at}")["balance"] for at in range(len(RIDERS))]
    assert balances == [9750, 9700, 10_000, 9750, 9850, 9750, 10_000], balances
    return ridden | {f"w{first + at}": 0 for at in (5, 6)}


def write(network: Network, rust: Path, sdk: Path) -> None:
    start_validators(network, "--shards 1 --standbys 0")
    network.start("archive", "archive --sign-after 1")
    key = network.json("address w23")["address"]
    till = network.json(f"card issue --owner m0 --key {key} --limit 50000 {FOR_EVER}")["id"]
    (network.folder / "gate.token").write_text(network.json("token add gate --scope pay")["token"])
    said = network.start("gateway", "gateway --listen 127.0.0.1:0 --json").stdout
    assert said
    link = Link(json.loads(said.readline())["url"])
    threading.Thread(target=link.serve_forever, daemon=True).start()
    expected = {
        "till": till,
        "Rust": run_gate(network, "Rust", [str(rust)], 0, link, till),
        "TypeScript": run_gate(network, "TypeScript", ["node", str(sdk / "dist/examples/gate.js")], 10, link, till),
    }
    network.json("history m0")
    (network.folder / "expected.json").write_text(json.dumps(expected, indent=1))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, help="the folder with the release's `ridgeline`")
    parser.add_argument("--gate", type=Path, required=True, help="the release's example gate in Rust")
    parser.add_argument("--sdk", type=Path, required=True, help="the release's sdk/typescript, after `make console`")
    parser.add_argument("--out", type=Path, required=True, help="the .tar.xz to make")
    args = parser.parse_args()
    store(args.binaries, args.out, lambda network: write(network, args.gate.resolve(), args.sdk.resolve()))
