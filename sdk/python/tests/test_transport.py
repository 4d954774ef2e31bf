"""This SDK and the command, before a gateway that closes connections, restarts, or stands behind a proxy."""

import json
import os
import ssl
import subprocess
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import Mock, patch

from ridgeline import Error, Key
from ridgeline.gateway import Gateway

FORBIDDEN = json.dumps({"code": "forbidden", "status": 403, "detail": "the gateway itself"}).encode()


class Scripted(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        step = self.server.script.pop(0)
        self.server.calls.append((self.client_address, time.monotonic()))
        if step == "hang up":
            self.close_connection = True
            return
        body = FORBIDDEN if step == 403 else b"{}"
        self.send_response_only(step)
        self.send_header("Content-Length", str(len(body)))
        if step == 429:
            self.send_header("Retry-After", "2")
        self.end_headers()
        self.wfile.write(body)


class Transport(unittest.TestCase):
    def serve(self, *script):
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Scripted))
        server.script, server.calls = list(script), []
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}", server.calls

    def asker(self, url, timeout):
        gateway = Gateway(url, None, Mock(read_token=lambda: "none"), timeout)

        def ask():
            with gateway.get("genesis") as answer:
                return json.load(answer)

        return ask

    def test_it_keeps_its_connection_and_replaces_one_that_was_closed_while_idle(self):
        url, calls = self.serve(200, 200, "hang up", 200)
        ask = self.asker(url, timeout=0)
        self.assertEqual([ask(), ask(), ask()], [{}] * 3)
        self.assertEqual([caller == calls[0][0] for caller, _ in calls], [True, True, True, False])

    def test_it_and_the_command_outlast_a_restart_and_wait_as_long_as_a_proxy_asks(self):
        def by_sdk(url):
            with self.assertRaises(Error) as caught:
                self.asker(url, timeout=100)()
            return caught.exception.code

        def by_command(url):
            line = f"--json history {Key.generate().address} --gateway {url} --timeout 100"
            ended = subprocess.run([os.environ["RIDGELINE"], *line.split()], capture_output=True)
            return json.loads(ended.stdout)["code"]

        for ask in by_sdk, by_command:
            with self.subTest(ask.__name__):
                url, calls = self.serve("hang up", 502, 429, 403)
                self.assertEqual(ask(url), "forbidden")
                self.assertGreaterEqual(calls[3][1] - calls[2][1], 2)

    def test_it_gives_up_at_once_if_the_wait_would_outlast_its_timeout(self):
        url, calls = self.serve(429)
        with self.assertRaisesRegex(Error, "429"):
            self.asker(url, timeout=1)()
        self.assertEqual(len(calls), 1)

    def test_it_reads_the_authorities_once_and_names_a_closed_port(self):
        with patch.object(ssl.SSLContext, "load_default_certs") as load:
            ask = self.asker("https://127.0.0.1:1", timeout=0)
            for _ in range(3):
                with self.assertRaisesRegex(Error, "refused"):
                    ask()
        self.assertEqual(load.call_count, 1)
