"""What a gateway's read token can and cannot do to a client's own, on two real shards."""

import json
import os
import signal
import struct
import tempfile
import threading
import unittest
from base64 import urlsafe_b64decode, urlsafe_b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, chdir
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from urllib.request import urlopen

from ridgeline import Client
from test_network import PATIENCE, private_host, run, start

# No true token has these bytes, at any offset.
FALSE_HEIGHT = 0x1234_5678_9ABC


def text_of(prefix, data):
    return f"{prefix}.{urlsafe_b64encode(data).decode().rstrip('=')}"


def bytes_of(text):
    return urlsafe_b64decode(text[len("seen1.") :] + "==")


def boast(shard):
    return text_of("seen1", struct.pack("<IHQIIQ", 1, shard, FALSE_HEIGHT, 0, 0, 0))


def has_boast(text):
    return struct.pack("<Q", FALSE_HEIGHT) in bytes_of(text)


def setUpModule():
    global PIDS, WALLETS
    unittest.enterModuleContext(chdir(unittest.enterModuleContext(tempfile.TemporaryDirectory())))
    run(f"init --shards 3 --host {private_host()} --wallets 40 --ignore-size")
    PIDS = start("up --ignore-size", "ready")["pids"]
    WALLETS = {run(f"balance w{n} --timeout {PATIENCE}")["shard"]: f"w{n}" for n in range(30)}


class Hearsay(unittest.TestCase):
    def setUp(self):
        self.client = Client("network", timeout=PATIENCE)

    def test_no_word_hides_a_top_up_that_is_on_its_way(self):
        bank, rider = (self.client.demo_key(WALLETS[it]) for it in "01")
        self.assertTrue(self.client.pay(self.client.sign(bank, rider.address, 5)))
        seen = bytes_of(self.client.read_token())
        bounds, stream, (position, time, _) = seen[:-17 - 36], seen[-17 - 36 : -17], struct.unpack("<QQ?", seen[-17:])
        for lie in (position, time, True), (1 << 40, time, True), (1 << 40, time, False):
            self.client._link.hear(text_of("seen2", bounds + stream + struct.pack("<QQ?", *lie)))
            self.assertEqual(bytes_of(self.client._link.read_token()), seen)

    def commands_token_around(self, lie_about):
        """The bytes in its file after a payment, and the text after a list whose token is false."""
        state = self.enterContext(tempfile.TemporaryDirectory())
        run(f"pay --from {WALLETS['0']} --to {WALLETS['1']} --amount 5 --state {state} --timeout {PATIENCE}")
        [file] = Path(state).glob("read-token-*")
        seen = bytes_of(file.read_text().split()[0])
        lie = lie_about(seen)
        gateway = start("gateway --listen 127.0.0.1:0", "listening", self.addCleanup)["url"]
        with urlopen(f"{gateway}/v1/genesis") as answer:
            page = {"items": [], "as_of": "", "behind": False, "unchecked": False, "read_token": lie}
            body = json.dumps(json.load(answer) | page).encode()

        class Liar(BaseHTTPRequestHandler):
            def do_GET(self):
                self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + body)

        liar = self.enterContext(HTTPServer(("127.0.0.1", 0), Liar))
        threading.Thread(target=liar.serve_forever).start()
        self.addCleanup(liar.shutdown)
        rider = self.client.demo_key(WALLETS["1"]).address
        shown = run(f"history {rider} --gateway http://127.0.0.1:{liar.server_port} --state {state}")
        self.assertEqual(shown["items"], [])
        return seen, file.read_text().split()[0]

    def test_nor_does_it_in_the_commands_token_file(self):
        before, after = self.commands_token_around(lambda seen: text_of("seen2", seen[:-1] + b"\1"))
        self.assertEqual((before[-1], bytes_of(after)), (0, before))

    @unittest.expectedFailure
    def test_a_false_height_in_the_commands_token_file_can_be_taken_back(self):
        self.client.observe(self.commands_token_around(lambda _: boast(0))[1])
        self.assertFalse(has_boast(self.client.read_token()))

    def test_a_lie_about_a_shard_that_is_away_is_taken_back_by_whoever_gets_the_token(self):
        self.client.balance(self.client.demo_key(WALLETS["1"]).address)
        proven = self.client.read_token()
        self.client._link.hear(boast(0))
        with ExitStack() as outage:
            for pid in (pid for name, pid in PIDS.items() if name.startswith("shard-0-")):
                os.kill(pid, signal.SIGSTOP)
                outage.callback(os.kill, pid, signal.SIGCONT)
            stored = self.client.read_token()
        heir = Client("network", timeout=PATIENCE)
        heir.observe(stored)
        self.assertTrue(has_boast(heir._link.read_token()))
        self.assertEqual(next((it for it in (heir.read_token() for _ in range(10)) if not has_boast(it)), None), proven)
        # Its own gateway is still believed.
        heir._link.hear(proven)

    def test_reading_an_account_while_it_moves_makes_no_word_proven(self):
        account = self.client.demo_key(WALLETS["2"]).address
        # Governance owns no account, so no read waits for this.
        self.client._link.hear(boast(0xFFFF))
        with ThreadPoolExecutor() as pool:
            retired = pool.submit(run, f"admin retire 2 --timeout {PATIENCE}")
            while not retired.done():
                self.client.balance(account)
        self.assertEqual(retired.result()["event"], "done")
        self.assertFalse(all(has_boast(self.client.read_token()) for _ in range(10)))
